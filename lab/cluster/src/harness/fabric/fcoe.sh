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
