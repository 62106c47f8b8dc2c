# shellcheck shell=bash disable=SC2154
# The kernel's iSCSI initiator, on the loopback. Each path has a portal of its own, 127.0.HOST.FABRIC.

IQN=iqn.2026-01.invalid.tandem

path() {
    local connection && connection=$(grep -lx "127.0.$1.$2" /sys/class/iscsi_connection/*/persistent_address) &&
        (cd "${connection%/*}"/device/../target*/*:0/block 2>/dev/null && echo *)
}
rescan() { iscsiadm -m session --rescan >/dev/null 2>&1; }
hold_frames() { ip rule add pref 5 to "127.0.$1.$2" blackhole; }
deliver_frames() { ip rule delete to "127.0.$1.$2" blackhole 2>/dev/null || true; }
# The target is not told.
link_down() { hold_frames "$@" && ss --kill dst "127.0.$1.$2" >/dev/null; }
link_up() { deliver_frames "$@"; }
holding_fabric() {
    ! grep -q "$IQN:h$1" "$DEVICE/pr/res_holder" || sed -n 's/.*Portal Group Tag: \(.\).*/\1/p' "$DEVICE/pr/res_pr_holder_tg_port"
}

# open_portal GROUP PORT
open_portal() {
    local group=/sys/kernel/config/target/iscsi/$IQN:target/tpgt_$1
    mkdir -p "$group/lun/lun_0" "$group/np/0.0.0.0:$2"
    [ ! -e "$group/lun/lun_0/disk" ] || return 0
    ln -s "$DEVICE" "$group/lun/lun_0/disk"
    for setting in authentication=0 generate_node_acls=1 cache_dynamic_acls=1 demo_mode_write_protect=0; do
        echo "${setting#*=}" >"$group/attrib/${setting%=*}"
    done
    echo 1 >"$group/enable"
}

connect() {
    ip rule add pref 10 lookup local && ip rule delete pref 0
    for fabric in 1 2; do open_portal $fabric 326$fabric; done
    mkdir -p /etc/iscsi/ifaces /var/lock && echo "InitiatorName=$IQN:guest" >/etc/iscsi/initiatorname.iscsi
    # A silent path stays up, and one that is down keeps its commands.
    printf '%s\n' 'node.conn[0].timeo.noop_out_'{interval,timeout}' = 0' 'node.session.timeo.replacement_timeout = 600' >/etc/iscsi/iscsid.conf
    iscsid
    for host in $(seq "$hosts"); do
        printf 'iface.%s\n' 'transport_name = tcp' "initiatorname = $IQN:h$host" >"/etc/iscsi/ifaces/h$host"
        for fabric in 1 2; do
            local node=(iscsiadm -m node -T "$IQN:target" -p "127.0.$host.$fabric:326$fabric" -I "h$host")
            "${node[@]}" -o new && "${node[@]}" --login
        done
    done
}
