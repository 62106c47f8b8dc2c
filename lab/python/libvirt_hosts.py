"""A real libvirtd for a host, with the packaged hook and example domain, as in lab/e2e/tests/guests/libvirt.rs."""
from common import *
from shell_guest import QEMU, TOOLS, initrd
DISK = "example-root"
class Libvirtd:
    def __init__(self, c, host):
        self.root = c.dir / host; self.uri = f"qemu+unix:///system?socket={self.root}/run/libvirt/libvirt-sock"
        self.p = subprocess.Popen([*"setpriv --pdeathsig KILL unshare --mount --uts --pid --mount-proc --kill-child".split(),
                                   os.path.abspath("lab/e2e/tests/guests/run-libvirtd"), host, self.root, c.dir, c.binary], stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert wait(60, lambda: self.virsh("list")[0])
    def __enter__(self): return self
    def __exit__(self, *_): self.p.kill(); self.p.wait()
    def virsh(self, line, timeout=120):
        """Whether it succeeded, and what it said."""
        done = subprocess.run(["virsh", "--keepalive-interval=0", "--connect", self.uri, line], capture_output=True, text=True, timeout=timeout)
        return done.returncode == 0, " ".join((done.stdout + done.stderr).split())[-220:]
def domain(c, example="domain.xml", edit=lambda xml: xml):
    """The example, changed only to run the tests' kernel under emulation."""
    boot = f"<kernel>{TOOLS}/guest/vmlinuz</kernel><initrd>{initrd()}</initrd><cmdline>console=ttyS0 quiet no_timer_check maxcpus=1 job=churn</cmdline></os>"
    console = f"<serial type='file'><source path='/run/console'/></serial><emulator>{QEMU}</emulator>"
    xml = open("packaging/libvirt/" + example).read().replace("type='kvm'", "type='qemu'").replace(">1024<", ">256<").replace("</os>", boot)
    (c.dir / example).write_text(edit(xml.replace("<console type='pty'/>", console))); return c.dir / example
