"""A cluster that is installed from the packages as docs/install.md says, on systemd containers.

It needs root, `systemd-container` and `debootstrap`, and mount and network namespaces of its own, as
lab/known-issues/run gives. The machines reach no network, so first run this file by itself, from the project's
folder. That makes the packages and the machines' image in $PACKAGES_CACHE, or else in target/site.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from common import say, wait

CACHE = Path(os.environ.get("PACKAGES_CACHE", "target/site")).resolve()
TANDEM = os.path.abspath(os.environ.get("TANDEM", "target/release/tandem"))
ADDRESS = {"admin": "192.0.2.9", "h1": "192.0.2.11", "h2": "192.0.2.12", "h3": "192.0.2.13"}
OUTSIDE = "192.0.2.1"  # the script's own address
PACKAGES = "qemu-utils etcd-client libnbd0 libnbd-bin libiscsi7 procps librbd1 qemu-system-x86 libvirt-daemon-system"


def sh(line):
    return subprocess.run(line, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def prepare():
    sh(f"DPKG_DEB_COMPRESSOR_TYPE=none packaging/build-deb {TANDEM} {TANDEM}-lab {CACHE}/debs")
    image = CACHE / "image"
    if image.exists():
        return
    mirror = sh(
        "apt-get indextargets --format '$(REPO_URI)' 'Codename: bookworm' 'Origin: Debian'"
    ).split()[0]
    sh(
        f"debootstrap --variant=minbase --include=systemd,systemd-sysv,dbus bookworm {image} {mirror}"
    )
    (image / "etc/apt/apt.conf.d/90-no-recommends").write_text('APT::Install-Recommends "false";\n')
    apt = f"systemd-nspawn -q --register=no --keep-unit --pipe -D {image} -E DEBIAN_FRONTEND=noninteractive apt-get -qq --yes"
    sh(
        f"{apt} update && {apt} install {PACKAGES} && {apt} clean && {apt} install --download-only etcd-server"
    )
    (image / "etc/machine-id").write_text("")


class Site:
    """The machine `admin`, and the hosts h1 to h3. `edit` changes the example config's text."""

    def __init__(
        self, edit=lambda text: text, debs="debs", flash="256M", device=None, binds=(), etcd_only=()
    ):
        """With `device`, each host's flash is a sparse block device of that size, as in production."""
        self.edit, self.debs, self.flash, self.device, self.binds, self.loops = (
            edit,
            debs,
            flash,
            device,
            binds,
            [],
        )
        self.etcd_only = etcd_only
        self.hosts, self.nspawn, self.init = ["h1", "h2", "h3"], {}, {}

    def __enter__(self):
        assert (CACHE / "image").exists(), "run site_kit.py first"
        self.dir = Path(tempfile.mkdtemp(prefix="run.", dir=CACHE))
        self.tag = "tandem-" + self.dir.name[4:]
        sh(f"ip link add switch up type bridge && ip address add {OUTSIDE}/24 dev switch")
        try:
            for name in ADDRESS:
                self.boot(name)
            self.install()
        except BaseException:
            self.__exit__()
            raise
        return self

    def hierarchies(self):
        lines = sh(
            "findmnt --noheadings --list --types cgroup2,cgroup --output TARGET,FSTYPE,OPTIONS"
        ).splitlines()
        return [
            it.split()[0]
            for it in lines
            if it.startswith("/sys/fs/cgroup") and (" cgroup2 " in it or "name=systemd" in it)
        ]

    def root(self, name):
        """The machine's files."""
        return self.dir / name / "root"

    def boot(self, name):
        d = self.dir / name
        if not d.exists():
            sh(
                f"mkdir -p {d}/upper {d}/work {d}/root && mount -t overlay root -o lowerdir={CACHE}/image,upperdir={d}/upper,workdir={d}/work {d}/root"
            )
            sh(
                f"ip netns add {name} && ip link add {name} up master switch type veth peer name eth0 netns {name}"
            )
            sh(
                f"ip -n {name} address add {ADDRESS[name]}/24 dev eth0 && ip -n {name} link set eth0 up && ip -n {name} link set lo up"
            )
            # systemd sets this on a real machine, and cannot in a container.
            sh(f"ip netns exec {name} sysctl -w net.unix.max_dgram_qlen=512")
            (d / "root/etc/hostname").write_text(name + "\n")
            (d / "root/etc/hosts").write_text(
                "127.0.0.1 localhost\n" + "".join(f"{a} {n}\n" for n, a in ADDRESS.items())
            )
        groups = "".join(
            f"mkdir -p {it}/{self.tag}-{name} && echo $$ >{it}/{self.tag}-{name}/cgroup.procs; "
            for it in self.hierarchies()
        )
        binds = "".join(f" --bind={it}" for it in self.binds)
        line = (
            f"{groups} exec systemd-nspawn --quiet --boot --register=no --keep-unit --console=passive -D {d}/root --machine {self.tag.replace('_', '')}-{name}"
            f" --hostname {name} --network-namespace-path=/run/netns/{name} --system-call-filter='io_uring_setup io_uring_enter io_uring_register'"
            f" --bind-ro={CACHE}/debs:/media/debs --bind-ro={CACHE}/{self.debs}:/media/first{binds}"
        )
        self.nspawn[name] = subprocess.Popen(
            line,
            shell=True,
            stdin=subprocess.DEVNULL,
            stdout=open(d / "console", "a"),
            stderr=subprocess.STDOUT,
        )

        def init():
            return subprocess.run(
                ["pgrep", "--parent", str(self.nspawn[name].pid), "--exact", "systemd"],
                capture_output=True,
                text=True,
            ).stdout.strip()

        self.init[name] = wait(30, init)
        assert self.init[name] and wait(
            60, lambda: self.try_on(name, "systemctl is-active dbus.socket")[0] == 0
        ), f"{name} did not boot"

    def reboot(self, name, is_power_cut=False):
        self.switch_off(name, is_power_cut)
        self.boot(name)

    def switch_off(self, name, is_power_cut=False):
        if is_power_cut:
            os.kill(int(self.init[name]), signal.SIGKILL)
        else:
            self.try_on(name, "systemctl poweroff")
        self.nspawn[name].wait(200)

    def define_guest(self, host, name, disk, front_end):
        """A guest of libvirt's that counts on its disk, as the user libvirt-qemu. $INITRD is from lab/e2e/tests/guests/build-initrd."""
        folder = self.root(host) / "srv/guest"
        if not folder.exists():
            folder.mkdir()
            shutil.copy(".tools/guest/vmlinuz", folder)
            shutil.copy(os.environ.get("INITRD", "target/known-issues-initrd"), folder / "initrd")
            # A container has no control groups or extended attributes to give libvirt.
            self.on(
                host,
                "chmod -R a+rX /srv/guest; printf 'cgroup_controllers = []\\nnamespaces = []\\nremember_owner = 0\\n' >>/etc/libvirt/qemu.conf; systemctl restart libvirtd",
            )
        text = (
            self.root(host)
            / "usr/share/tandem/examples"
            / {"vhost": "domain.xml", "nbd": "domain-nbd.xml"}[front_end]
        ).read_text()
        boot = "<kernel>/srv/guest/vmlinuz</kernel><initrd>/srv/guest/initrd</initrd><cmdline>console=ttyS0 quiet no_timer_check maxcpus=1 job=count</cmdline></os>"
        console = f"<serial type='file'><source path='/var/log/libvirt/qemu/{name}.console' append='on'/></serial><memballoon model='none'/>"
        for old, new in (
            ("'kvm'", "'qemu'"),
            ("example-root", disk),
            (">example<", f">{name}<"),
            (">1024<", ">192<"),
            ("</os>", boot),
            ("<console type='pty'/>", console),
        ):
            text = text.replace(old, new)
        (self.root(host) / f"root/{name}.xml").write_text(text)
        self.on(host, f"virsh define {name}.xml")

    def console(self, host, guest):
        file = self.root(host) / f"var/log/libvirt/qemu/{guest}.console"
        return file.read_text(errors="replace") if file.exists() else ""

    def works(self, host, guest, seconds=60):
        """Whether the guest makes three more writes."""
        goal = self.console(host, guest).count("progress") + 3
        return bool(wait(seconds, lambda: self.console(host, guest).count("progress") >= goal))

    def argv(self, name, line):
        return [
            "nsenter",
            "--target",
            self.init[name],
            "--mount",
            "--uts",
            "--ipc",
            "--net",
            "--pid",
            "env",
            "-i",
            "HOME=/root",
            "LOGNAME=root",
            "PATH=/usr/local/bin:/usr/sbin:/usr/bin",
            "DEBIAN_FRONTEND=noninteractive",
            "bash",
            "-eo",
            "pipefail",
            "-c",
            f"cd; {line}",
        ]

    def try_on(self, name, line, timeout=600):
        """Runs a line of shell there, as root. Returns its status and its output."""
        done = subprocess.run(
            self.argv(name, line),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            timeout=timeout,
        )
        return done.returncode, done.stdout.strip()

    def on(self, name, line):
        code, text = self.try_on(name, line)
        assert code == 0, f"{name}$ {line} -> {code}\n{text[-3000:]}"
        return text

    def tell(self, name, line):
        code, text = self.try_on(name, line)
        say(f"{name}$ {line} -> {code}\n    " + text[-2500:].replace("\n", "\n    "))
        return code, text

    def on_hosts(self, line):
        runs = [
            subprocess.Popen(
                self.argv(it, line),
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
            )
            for it in self.hosts
        ]
        for run in runs:
            text = run.communicate()[0]
            assert run.returncode == 0, f"{line}\n{text[-3000:]}"

    def json(self, line):
        return json.loads(self.on("admin", f"tandem {line} --json 2>/dev/null"))

    def bundle(self, host):
        tar = subprocess.run(
            self.argv(
                "admin", f"tandem host bundle {ADDRESS[host] if host in self.etcd_only else host}"
            ),
            stdout=subprocess.PIPE,
            check=True,
        ).stdout
        subprocess.run(self.argv(host, "tar -xC /etc/tandem"), input=tar, check=True)

    def plug(self, host, node, size, file_system=False):
        """Gives a host a blank drive that belongs to the daemon's user. Returns the file behind it."""
        folder = Path(tempfile.mkdtemp())
        sh(f"mount -t tmpfs -o size=1G drive {folder} && truncate -s {size} {folder}/drive")
        self.loops.append((loop := sh(f"losetup --find --show {folder}/drive").strip(), folder))
        if file_system:
            sh(f"mkfs.ext4 -q {loop}")
        number = os.stat(loop).st_rdev
        self.on(
            host,
            f"mknod -m 600 {node} b {os.major(number)} {os.minor(number)} && chown tandem {node}",
        )
        return folder / "drive"

    def install(self):
        self.on("admin", "apt-get install --yes /media/first/tandem_*.deb")
        text = (self.root("admin") / "usr/share/tandem/examples/tandem.toml").read_text()
        text = text.replace(
            'flash_size = "4G"',
            'polling = "never"' + (f'\nflash_size = "{self.flash}"' * (not self.device)),
        )
        text = text.replace("/var/lib/tandem/flash", "/dev/flash") if self.device else text
        (self.root("admin") / "etc/tandem/tandem.toml").write_text(self.edit(text))
        self.on_hosts("apt-get install --yes etcd-server /media/first/*.deb")
        for host in self.hosts:
            self.bundle(host)
            if self.device:
                self.plug(host, "/dev/flash", self.device)
        self.on_hosts(
            "cp /etc/tandem/etcd.env /etc/default/etcd; [ ! -d /var/lib/tandem ] || runuser -u tandem touch /var/lib/tandem/flash"
        )
        self.on_hosts(
            "if [ -e /etc/tandem/host.env ]; then systemctl restart etcd tandem-array tandem-host; else tandem certs accept; systemctl restart etcd; fi"
        )
        self.on("h1", "systemctl enable tandem-array")
        assert self.settled(), self.try_on("admin", "tandem status")

    def settled(self, seconds=60):
        return bool(
            wait(
                seconds,
                lambda: self.try_on("admin", "tandem status --check --ignore-slowness")[0] == 0,
            )
        )

    def journal(self, name, unit="tandem-host"):
        return self.on(name, f"journalctl --no-pager --output cat --unit {unit}")

    def unit(self, name, field, unit="tandem-host"):
        return self.on(name, f"systemctl show --value --property {field} {unit}")

    def __exit__(self, *_):
        for name, run in self.nspawn.items():
            if run.poll() is None and self.init.get(name):
                os.kill(int(self.init[name]), signal.SIGKILL)
        for name, run in self.nspawn.items():
            run.wait(60)
            subprocess.run(
                f"umount --lazy {self.root(name)}; ip link del {name}; ip netns del {name}",
                shell=True,
            )
            for it in self.hierarchies():
                subprocess.run(f"find {it}/{self.tag}-{name} -depth -type d -delete", shell=True)
        for loop, folder in self.loops:
            subprocess.run(f"losetup --detach {loop}; umount --lazy {folder}", shell=True)
        sh("ip link del switch")
        shutil.rmtree(self.dir, ignore_errors=True)


if __name__ == "__main__":
    prepare()
