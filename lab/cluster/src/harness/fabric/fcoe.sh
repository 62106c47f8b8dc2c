# shellcheck shell=bash disable=SC2154
# Fibre Channel over Ethernet, between end points. Each fabric is a bridge.

port_name() { echo "20:00:52:54:00:00:0$1:0$2"; }
path() { (cd /sys/devices/virtual/net/"h$1f$2"/ctlr_*/host*/rport*/target*/*:0/block 2>/dev/null && echo *); }
# A login does that.
rescan() { :; }
link_down() { ip link set "s$1f$2" down; }
link_up() { ip link set "s$1f$2" up; }
# The fabric keeps what the port sends, and the port notices nothing.
hold_frames() { tc qdisc add dev "h$1f$2" root plug limit 16000000; }
held_bytes() { tc -s qdisc show dev "h$1f$2" | awk '/backlog/ { print $2 + 0 }'; }
deliver_frames() {
    tc qdisc change dev "h$1f$2" root plug release_indefinite
    until [ "$(held_bytes "$1" "$2")" = 0 ]; do sleep 0.1; done
    tc qdisc delete dev "h$1f$2" root
}

# Prints the fabric through which a host holds the reservation.
holding_fabric() { sed -n "s/.*Initiator: 20:00:52:54:00:00:0$1:0\(.\).*/\1/p" $DEVICE/pr/res_holder; }

connect() {
    # FCoE never sends a frame again, so none may be dropped.
    echo 100000 >/proc/sys/net/core/netdev_max_backlog
    echo 1 >/proc/sys/net/ipv6/conf/default/disable_ipv6
    for fabric in 1 2; do
        echo "link add fabric$fabric up type bridge mcast_snooping 0"
        for host in $(seq 0 "$hosts"); do
            echo "link add h${host}f$fabric address 52:54:00:00:0$host:0$fabric mtu 2500 up type veth peer s${host}f$fabric mtu 2500"
            echo "link set s${host}f$fabric master fabric$fabric up"
        done
    done | ip -batch -
    for port in /sys/class/net/h?f?; do
        echo "${port##*/}" >/sys/bus/fcoe/ctlr_create && echo VN2VN >"$(echo "$port"/ctlr_*)/mode"
    done
    for fabric in 1 2; do
        local group && group=/sys/kernel/config/target/fc/$(port_name 0 $fabric)/tpgt_1
        mkdir -p "$group/lun/lun_0" && ln -s $DEVICE "$group/lun/lun_0/disk"
        for host in $(seq "$hosts"); do
            local mapping && mapping=$group/acls/$(port_name "$host" $fabric)/lun_0
            mkdir -p "$mapping" && ln -s "$group/lun/lun_0" "$mapping/lun"
        done
    done
    for controller in /sys/bus/fcoe/devices/ctlr_*; do echo 1 >"$controller/enabled"; done
}

# Shows a host the LUN under the number 1 too, on the same ports.
map_again() {
    local group mapping adapter
    group=/sys/kernel/config/target/fc/$(port_name 0 "$2")/tpgt_1 && mapping=$group/acls/$(port_name "$1" "$2")/lun_1
    adapter=$(echo /sys/devices/virtual/net/"h$1f$2"/ctlr_*/host*)
    mkdir "$group/lun/lun_1" "$mapping" && ln -s $DEVICE "$group/lun/lun_1/disk" && ln -s "$group/lun/lun_1" "$mapping/lun" || return
    echo '- - 1' >"$adapter/scsi_host/${adapter##*/}/scan"
    until [ -b "/dev/$(basename "$adapter"/rport*/target*/*:1/block/*)" ]; do sleep 0.2; done
    ln -s "$adapter"/rport*/target*/*:1/block/* "/run/hosts/$1/block/"
}

# Destroys the LUN's backstore, and makes it again from its APTPL file, as a boot does.
restart_target() {
    local ports=/sys/kernel/config/target/fc
    cp /var/target/pr/aptpl_* /tmp/aptpl
    rm $ports/*/tpgt_1/acls/*/lun_0/lun $ports/*/tpgt_1/lun/lun_0/disk && rmdir $DEVICE && serve_lun || return
    tr -d '\0' </tmp/aptpl | awk '/^PR_REG_START/ { s = ""; next } /^PR_REG_END/ { print s; next } { s = s (s ? "," : "") $0 }' |
        while read -r line; do printf %s "$line" >$DEVICE/pr/res_aptpl_metadata; done
    for group in "$ports"/*/tpgt_1; do
        ln -s $DEVICE "$group/lun/lun_0/disk"
        for mapping in "$group"/acls/*/lun_0; do ln -s "$group/lun/lun_0" "$mapping/lun"; done
    done
}
