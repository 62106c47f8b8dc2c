"""While a stolen key works, the thief adds a learner to etcd whose peer URL is plain http. After the revocation and etcd's restart, etcd still sends it every change,
and takes its proposals. `host retire` and `certs check` fail and name that member, but the thief has etcd until the operator removes it.

Cause: etcd 3.4 lets any client with a key change its members, and calls each member itself.
Remedy: None in Tandem, which cannot tell the thief's member from one of the operator's that the config lacks. Removing a voter can cost the quorum."""
# needs: cores=1 gib=1
import http.server, json
from locks_and_keys import *

def varint(n): return bytes([n & 127 | 128]) + varint(n >> 7) if n > 127 else bytes([n])
def numbers(**fields): return b"".join(varint(int(name[1:]) << 3) + varint(value) for name, value in fields.items())
def nested(field, body): return varint(field << 3 | 2) + varint(len(body)) + body

class Learner(http.server.BaseHTTPRequestHandler):
    """etcd POSTs its raft messages here, and reads ours from the answer to a GET."""
    protocol_version, heard, log_message = "HTTP/1.1", b"", lambda *_: None
    def do_POST(self):
        Learner.heard += self.rfile.read(int(self.headers.get("Content-Length", 0))); self.send_response(204); self.end_headers()
    def do_GET(self):
        if "/stream/message/" not in self.path: return self.send_error(404)
        self.send_response(200); self.send_header("X-Server-Version", "3.4.23"); self.end_headers(); self.close_connection = True
        route = numbers(f2=int(self.headers["X-Server-From"], 16), f3=int(self.headers["X-Raft-To"], 16))
        put = numbers(f1=1) + nested(4, nested(1, b"/tandem/planted") + nested(2, b"by the thief"))
        heartbeat_answer, proposal = numbers(f1=9) + route + numbers(f4=Learner.term), numbers(f1=2) + route + nested(7, nested(4, put))
        with contextlib.suppress(OSError):
            for message in [heartbeat_answer, proposal] + [heartbeat_answer] * 20:
                self.wfile.write(struct.pack(">Q", len(message)) + message); time.sleep(0.1)

with Cluster(hosts=3, flash_size="64M") as c, http.server.ThreadingHTTPServer(("127.0.0.1", 0), Learner) as server:
    stolen, admin = steal(c, "host-h3"), steal(c, "admin")
    member = etcdctl(c, stolen, "member", "add", "x", "--learner", f"--peer-urls=http://127.0.0.1:{server.server_port}").split()[1]
    c.kill("h3"); say("host retire:", tandem(c, "host", "retire", "h3"))
    c.kill("etcd"); c.start("etcd"); assert wait(30, lambda: etcdctl(c, admin, "get", "x") is not None)
    assert etcdctl(c, stolen, "get", "x") is None, "the key was not revoked"
    assert member in tandem(c, "certs", "check")[1], "the check does not name the thief's member"

    Learner.term = json.loads(etcdctl(c, admin, "get", "x", "-w", "json"))["header"]["raft_term"]
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    def hears_of(disk): c.run("disk", "create", disk, "--size", "16M"); return bool(wait(15, lambda: disk.encode() in Learner.heard))
    reads, writes = hears_of("made-afterwards"), bool(wait(5, lambda: etcdctl(c, admin, "get", "/tandem/planted")))
    say(f"with no key at all, the thief reads new entries: {reads}, and writes to etcd: {writes}")
    assert etcdctl(c, admin, "member", "remove", member) is not None
    assert not hears_of("made-last"), "the member's removal did not shut the thief out"
finish(reads or writes, "after a revocation and etcd's restart, the thief has etcd until the operator removes its member")
