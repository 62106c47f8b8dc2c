"""A packaged daemon that has about 1,170 disks never comes back from a restart or a crash. All of its guests hang.

systemd hands the stored sockets back with their names in one variable, LISTEN_FDNAMES. Linux refuses to start a
program that has a variable of over 128 KiB. Each disk has four names, of 112 bytes together, and each attachment that
ended in the last ten minutes has two more. So the start fails with "Argument list too long", before any of Tandem has
run. `Restart=always` keeps the store, and every further try fails likewise, as does `systemctl restart`. The sockets
stay open, so the guests wait in their backlog. Only `systemctl stop` and then `start` ends that, which
docs/upgrades.md says not to use. Nothing warns of it beforehand. The control is the same restart with 1,100 disks.

It breaks docs/upgrades.md: "The host's guests see a pause and no error", and the restart after a crash. The documents
give no such limit. The unit provides for 4,096 disks, and docs/drives.md gives a ledger room for 4,000 or 16,000.

Cause: `label` in crates/frontend/src/store.rs makes names of up to 32 bytes, and `SocketStore::keep` stores any number
of them. packaging/systemd/tandem-host.service allows 16,384, which fit only if a name has at most 7 bytes.

Remedy: give each socket a short name, such as a number, and find its disk from the address that it is bound to, which
`take` reads already. Have the daemon count the names' bytes, and store no more than fit.
"""

# needs: seconds=600 cores=4 gib=6
from common import finish, say, wait
from site_kit import Site


def add_disks(s, first, last):
    make = "tandem disk create d{} --size 16M && tandem disk attach d{} --host h1"
    s.on("admin", f"seq {first} {last} | xargs -P 16 -I{{}} sh -c '{make}' >/dev/null")
    assert wait(60, lambda: int(s.unit("h1", "NFileDescriptorStore")) == 4 * last), s.unit(
        "h1", "NFileDescriptorStore"
    )


def reads(s, seconds):
    io = "qemu-io -r -f raw -c 'read -P 7 0 64k' 'nbd+unix:///d1?socket=/run/tandem/d1.nbd'"
    return s.try_on("h1", f"timeout {seconds} {io}")[0] == 0


with Site(device="64G", edit=lambda text: text + '[tuning]\nhold = "1h"\n') as s:
    add_disks(s, 1, 1100)
    s.on("h1", "qemu-io -f raw -c 'write -P 7 0 64k' 'nbd+unix:///d1?socket=/run/tandem/d1.nbd'")
    s.on("h1", "systemctl restart tandem-host")
    assert reads(s, 90)
    say("control: with 1,100 disks the daemon restarts, and serves")
    assert s.settled(120), s.try_on("admin", "tandem status")

    add_disks(s, 1101, 1200)
    assert s.settled(120) and reads(s, 10)
    s.on("h1", "tandem doctor")
    say("with 1,200 disks, `status --check` and `doctor` find nothing wrong")
    s.tell("h1", "timeout 60 systemctl restart tandem-host")
    is_down = not reads(s, 30)
    failures = s.journal("h1").count("Argument list too long")
    say(
        f"30 s later, a read {'still waits' if is_down else 'works'}, and {failures} lines of the journal say: Argument list too long"
    )
    if is_down:
        s.tell("h1", "journalctl -u tandem-host -o cat -n 8")
        assert s.tell("h1", "timeout 60 systemctl restart tandem-host")[0] != 0
        s.on("h1", "systemctl stop tandem-host && systemctl start tandem-host")
        assert reads(s, 90)
        say("after `systemctl stop` and `start` it serves, with its data")
    finish(
        is_down and failures,
        f"with 1,200 disks, systemd cannot start the daemon again ({failures} lines of 'Argument list too long')",
    )
