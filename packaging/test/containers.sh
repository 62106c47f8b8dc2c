# Fresh Debian machines, as systemd containers on a network of their own. `run` sources this.

declare -A address=([admin]=192.0.2.9 [h1]=192.0.2.11 [h2]=192.0.2.12 [h3]=192.0.2.13 [old]=192.0.2.20)
declare -A container=()
network=tandem-packages-$$

# Makes the image that every machine starts as, unless it is there. It has no part of Tandem, and
# no package that Tandem needs, but apt's cache has those, since the machines reach no mirror.
make_image() {
    [[ ! -d $image ]] || return 0
    local release mirror draft=$image.draft
    release=$(. /etc/os-release && echo "$VERSION_CODENAME")
    mirror=$(apt-get indextargets --format '$(REPO_URI)' "Codename: $release" 'Origin: Debian' | sed -n 1p)
    rm -rf "$draft"
    debootstrap --variant=minbase --include=systemd,systemd-sysv,dbus,openssh-server "$release" "$draft" "$mirror"
    local apt=(systemd-nspawn --quiet --register=no --keep-unit --pipe -D "$draft" -E DEBIAN_FRONTEND=noninteractive apt-get -qq --yes)
    echo 'APT::Install-Recommends "false";' >"$draft/etc/apt/apt.conf.d/90-no-recommends"
    "${apt[@]}" update
    "${apt[@]}" install qemu-system-x86 qemu-utils etcd-client
    "${apt[@]}" clean
    "${apt[@]}" install --download-only etcd-server libiscsi7
    ssh-keygen -q -N '' -t ed25519 -f "$draft/root/.ssh/id_ed25519"
    cp "$draft"/root/.ssh/{id_ed25519.pub,authorized_keys}
    printf 'StrictHostKeyChecking no\nLogLevel error\n' >"$draft/root/.ssh/config"
    echo '127.0.0.1 localhost' >"$draft/etc/hosts"
    for name in "${!address[@]}"; do echo "${address[$name]} $name"; done >>"$draft/etc/hosts"
    : >"$draft/etc/machine-id"
    mv "$draft" "$image"
}

make_network() {
    ip netns add "$network"
    ip -n "$network" link add switch up type bridge
}

# boot NAME
boot() {
    local name=$1 root=$work/$1 netns=$network-$1
    ip netns add "$netns"
    ip -n "$network" link add "$name" up master switch type veth peer name eth0 netns "$netns"
    ip -n "$netns" address add "${address[$name]}/24" dev eth0
    ip -n "$netns" link set eth0 up
    ip -n "$netns" link set lo up
    cp -a "$image" "$root"
    echo "$name" >"$root/etc/hostname"
    # Each needs a control group of its own, which systemd would give it if it ran this machine.
    (
        for hierarchy in $(control_groups); do
            mkdir -p "$hierarchy/$netns" && echo $BASHPID >"$hierarchy/$netns/cgroup.procs"
        done
        exec systemd-nspawn --quiet --boot --register=no --keep-unit --console=passive -D "$root" \
            --network-namespace-path="/run/netns/$netns" --system-call-filter='io_uring_setup io_uring_enter io_uring_register' \
            --bind-ro="$work/media:/media"
    ) &>"$work/$name.log" &
    container[$name]=$!
    eventually "$name to boot" on "$name" systemctl is-active ssh
}

# The hierarchies that systemd keeps its units in.
control_groups() {
    findmnt --noheadings --list --types cgroup2,cgroup --output TARGET,FSTYPE,OPTIONS |
        awk '$1 ~ "^/sys/fs/cgroup" && ($2 == "cgroup2" || $3 ~ /name=systemd/) { print $1 }'
}

# on NAME COMMAND...: runs a line of shell there, as root in root's home.
on() {
    local init
    init=$(pgrep --parent "${container[$1]}" --exact systemd) || return
    nsenter --target "$init" --mount --uts --ipc --net --pid env -i HOME=/root LOGNAME=root \
        PATH=/usr/local/bin:/usr/sbin:/usr/bin DEBIAN_FRONTEND=noninteractive bash -eo pipefail -c "cd; ${*:2}"
}

remove_machines() {
    local name hierarchy
    for name in "${!container[@]}"; do
        pkill -KILL --parent "${container[$name]}" || true
        wait "${container[$name]}" || true
        ip netns delete "$network-$name"
        for hierarchy in $(control_groups); do
            find "$hierarchy/$network-$name" -depth -type d -delete || true
        done
    done
    ip netns delete "$network" 2>/dev/null || true
}
