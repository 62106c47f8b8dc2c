"""A flash file outside /var/lib/tandem works until the packaged daemon next starts, and never again.

An operator mounts a file system, and adds a file on it with `host drive add`, as docs/drives.md says. That works,
because a mount that is made while the daemon runs is writable in its sandbox. The operator lists the file in `flash`
and removes the old one. `doctor` and `status --check` find nothing wrong. At the daemon's next start, systemd makes
that mount read-only for it. The host then says that its flash "has failed", or that the drive "has turned read-only: mend
its file system or replace the drive". Both are healthy, and `doctor` still calls the file ok. Once every host has
restarted, as after a power cut, a disk with dirty data waits. `status` offers `host retire`, which would give that data
up. The control is the same with `ReadWritePaths=` in a drop-in, which no document mentions.

It breaks docs/drives.md ("Adding a drive", and "A missing file", which speak of a file on a file system of its own) and
promise 5, and the report is false.

Cause: `ProtectSystem=strict` in packaging/systemd/tandem-host.service, which leaves only the state directory
writable. `Medium::open` in crates/runtime/src/flash/open.rs takes the sandbox's EROFS for a failed drive. `drive` in
crates/tandem/src/doctor/machine.rs tests the user's right to write from outside the sandbox.

Remedy: let the unit write wherever its user may, with `ProtectSystem=full`. Or else document the drop-in, have
`host drive add` and `doctor` refuse a path that the unit's `ReadWritePaths` lacks, and name the sandbox in the message.
"""

# needs: seconds=400 cores=4 gib=4
from common import finish, say, wait
from site_kit import Site

NEW = "/mnt/nvme/flash"
DISK = "'nbd+unix:///d?socket=/run/tandem/d.nbd'"


def move_flash(s):
    for host in s.hosts:
        s.plug(host, "/dev/nvme", "400M", file_system=True)
        s.on(host, "mkdir -p /mnt/nvme && mount /dev/nvme /mnt/nvme && chown tandem: /mnt/nvme")
        s.on(
            "admin",
            f"tandem host drive add {host} {NEW} && tandem host drive remove {host} /var/lib/tandem/flash",
        )
    s.on("admin", f"sed -i s,/var/lib/tandem/flash,{NEW}, /etc/tandem/tandem.toml")
    for host in s.hosts:
        s.bundle(host)
        assert "FAILED" not in s.on(host, "tandem doctor")


def reads(s, seconds):
    return s.try_on("h1", f"timeout {seconds} qemu-io -r -f raw -c 'read -P 7 0 1M' {DISK}")[0] == 0


def survives_a_restart(has_drop_in):
    with Site(flash="192M", edit=lambda text: text + '[tuning]\nhold = "1h"\n') as s:
        move_flash(s)
        if has_drop_in:
            s.on_hosts(
                "mkdir /etc/systemd/system/tandem-host.service.d && cd $_"
                " && printf '[Service]\\nReadWritePaths=/mnt/nvme\\n' >flash.conf && systemctl daemon-reload"
            )
        s.on("admin", "tandem disk create d --size 64M && tandem disk attach d --host h1")
        assert wait(30, lambda: s.json("disk show d")["state"] == "write-back")
        s.on("h1", f"qemu-io -f raw -c 'write -P 7 0 1M' {DISK}")
        assert s.json("disk show d")["dirty_bytes"] == 1 << 20 and reads(s, 10)
        s.on_hosts("systemctl stop tandem-host")
        s.on_hosts("systemctl start tandem-host")
        if wait(40, lambda: reads(s, 5)):
            return True
        s.on_hosts(
            f"runuser -u tandem -- test -w {NEW} && findmnt -no OPTIONS /mnt/nvme | grep ^rw"
        )
        s.tell("admin", "tandem status")
        s.tell("h1", "tandem doctor")
        return False


assert survives_a_restart(has_drop_in=True)
say("control: with ReadWritePaths=, the disk serves its dirty data after the restart")
finish(
    not survives_a_restart(has_drop_in=False),
    "after a restart, every host calls its healthy flash failed, and the disk waits",
)
