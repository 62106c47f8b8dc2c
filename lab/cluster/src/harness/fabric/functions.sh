# shellcheck shell=bash disable=SC2154
# For the guest's shell. There are two fabrics, and each host has a port on both. Host 0 is the target.
# `$hosts` comes from the kernel's command line. `fcoe.sh` and `iscsi.sh` have what depends on the transport.

WWID=naa.6001405abcd000100000000000000000
DEVICE=/sys/kernel/config/target/core/iblock_0/disk

# Each of these takes a host's number and a fabric's.
state() { cat "/sys/block/$(path "$1" "$2")/device/state"; }
cut_link() { link_down "$@" && until [ "$(state "$1" "$2")" != running ]; do sleep 0.1; done; }
mend_link() { link_up "$@" && until [ "$(state "$1" "$2")" = running ]; do sleep 0.1; done; }
# The kernel gives up a path whose link has been cut, and fails its commands.
lose_path() {
    local device && device=$(path "$1" "$2")
    echo 1 >"/sys/block/$device/device/delete" && rm "/run/hosts/$1/block/$device"
}
find_path() {
    link_up "$@"
    until [ -b "/dev/$(path "$1" "$2")" ]; do rescan; sleep 0.2; done
    ln -sf "$(realpath "/sys/block/$(path "$1" "$2")")" "/run/hosts/$1/block/"
}

# The host's carriers go on seeing the path as running, as they do for a moment after it has failed.
hide_state() { echo running >/tmp/running && among_carriers "$1" mount --bind /tmp/running "/sys/block/$(path "$1" "$2")/device/state"; }
show_state() { among_carriers "$1" umount "/sys/block/$(path "$1" "$2")/device/state"; }
register() { sg_turs -n 8 "/dev/$(path "$1" "$2")"; sg_persist -n --out --register-ignore --param-aptpl -S "$3" "/dev/$(path "$1" "$2")"; }

carriers() { while read -r pid; do [ ! -d "/proc/$pid" ] || echo "$pid"; done <"/run/hosts/$1/pids"; }
among_carriers() { nsenter --mount --target "$(cat "/run/hosts/$1/listener")" "${@:2}"; }
# Counts a host's threads that are in SG_IO.
commands_in_kernel() { for pid in $(carriers "$1"); do cat /proc/"$pid"/task/*/syscall 2>/dev/null; done | grep -c '^16 .* 0x2285 ' || true; }
clear_reservations() { register 1 1 1 && sg_persist -n --out --clear -K 1 "/dev/$(path 1 1)"; } >/dev/null

# map_paths UUID: puts a device above host 1's paths.
map_paths() {
    dmsetup --noudevsync create map --uuid "$1" \
        --table "0 $(cat /sys/block/vda/size) multipath 0 0 1 1 service-time 0 2 0 /dev/$(path 1 1) /dev/$(path 1 2)"
}
unmap_paths() { dmsetup --noudevsync remove --retry map; }
# start_multipathd SETTING: has multipathd look after such a map. There is no udev to tell it of the paths.
start_multipathd() {
    printf 'defaults {\nfind_multipaths no\npolling_interval 1\nverbosity 1\n%s\n}\n' "$1" >/etc/multipath.conf
    mkdir -p /run/udev/data
    for fabric in 1 2; do
        printf 'I:1\nE:ID_SERIAL=3%s\nE:ID_WWN=1\n' "${WWID#naa.}" >"/run/udev/data/b$(cat "/sys/block/$(path 1 $fabric)/dev")"
    done
    DM_DISABLE_UDEV=1 multipathd -d >/dev/ttyS0 2>&1 &
    disown
    until multipathd show maps 2>/dev/null | grep -q dm-; do sleep 0.2; done
}
stop_multipathd() {
    local pid && pid=$(cat /run/multipathd.pid)
    kill "$pid" && while [ -d "/proc/$pid" ]; do sleep 0.1; done
    dmsetup --noudevsync remove_all
}

# Runs systemd in a container that has all paths, for the units in /etc/systemd/system. Both accounts are in one group.
start_systemd() {
    printf '%s:x:%s:900::/:/bin/false\n' tandem 900 qemu 901 >>/etc/passwd && echo tandem:x:900: >>/etc/group
    install -D /programs/tandem-scsi-carrier /usr/libexec/tandem-scsi-carrier && echo $WWID >/etc/tandem/luns
    # No other unit is wanted, and emulation makes each slow.
    rm -rf /lib/systemd/system /lib/systemd/system-generators && tr -d - </proc/sys/kernel/random/uuid >/etc/machine-id
    printf '[Unit]\nDefaultDependencies=no\n' >/etc/systemd/system/sysinit.target
    container=test unshare --mount --pid --fork --mount-proc --kill-child sh -c \
        'mount -t tmpfs none /run && exec /lib/systemd/systemd --unit=tandem-scsi.socket --log-target=kmsg' >/dev/null 2>&1 &
    systemd=$! && disown
    until [ -S /proc/$systemd/root/run/tandem-scsi.sock ]; do sleep 0.2; done
}
under_systemd() { nsenter --mount --target $systemd setpriv --reuid "$1" --regid tandem --clear-groups "${@:2}"; }
stop_systemd() { kill -9 $systemd; }

# on HOST COMMAND...: runs a command that sees only that host's paths and files.
on() {
    # shellcheck disable=SC2016
    unshare --mount sh -c 'mount --bind $0/block /sys/block && mount --bind $0/etc /etc/tandem &&
        mount --bind $0/locks /run/tandem-scsi && exec "$@"' "/run/hosts/$1" "${@:2}"
}

serve_lun() {
    mkdir -p /var/target/{pr,alua} /etc/target/pr $DEVICE
    echo udev_path=/dev/vda >$DEVICE/control && echo 1 >$DEVICE/enable
    echo "${aborts_have_status:-1}" >$DEVICE/attrib/emulate_tas
    echo abcd0001 >$DEVICE/wwn/vpd_unit_serial
    echo 1 >$DEVICE/attrib/emulate_tpws && echo 1 >$DEVICE/attrib/unmap_zeroes_data
}

# Starts a carrier for each connection to the port 7000 + HOST, as a host's systemd does for its socket.
serve_carriers() {
    local home=/run/hosts/$1
    mkdir -p "$home"/{block,etc,locks} /etc/tandem /run/tandem-scsi && touch "$home/pids"
    for fabric in 1 2; do find_path "$1" $fabric; done
    echo $WWID >"$home/etc/luns"
    on "$1" sh -c 'echo $$ >$0 && exec "$@"' "$home/listener" \
        systemd-socket-activate --listen 0.0.0.0:$((7000 + $1)) --accept --inetd --setenv PATH \
        /busybox/sh -c "echo \$\$ >>$home/pids; exec tandem-scsi-carrier" >"$home/log" 2>&1 &
    disown
    until netstat -ltn | grep -q ":$((7000 + $1)) "; do sleep 0.1; done
}

# Holds a host's commands back before they reach its kernel, and waits until it has none there.
freeze_carriers() {
    for pid in $(carriers "$1"); do
        kill -STOP "$pid"
        while grep -sh ^State: /proc/"$pid"/task/*/status | grep -qv stopped; do sleep 0.1; done
    done
}
thaw_carriers() { for pid in $(carriers "$1"); do kill -CONT "$pid"; done; }

start() {
    serve_lun && connect
    for host in $(seq "$hosts"); do serve_carriers "$host"; done
    # A path whose link is down keeps its commands for this long.
    for port in /sys/class/fc_remote_ports/*; do [ ! -d "$port" ] || echo 600 >"$port/dev_loss_tmo"; done
}
