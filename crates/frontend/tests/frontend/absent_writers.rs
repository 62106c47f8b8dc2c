//! The places, after a restart, of writers that were forked, or that the daemon cannot see.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use tempfile::{TempDir, tempdir};

use crate::gate::edit_record;
use crate::memory_host::{MemoryHost, export};
use crate::raw_nbd::RawNbd;
use crate::returning::restart;
use crate::writers::{NOT_PERMITTED, connected, refusal};

/// A process that makes connections for the test, itself or in workers that it forks.
struct Parent(Child);

impl Parent {
    const SCRIPT: &str = "
import os, socket, sys
def connect(count):
    sockets = [socket.socket(socket.AF_UNIX) for _ in range(int(count))]
    for it in sockets:
        it.connect(sys.argv[1])
    print(os.getpid(), *(it.detach() for it in sockets), flush=True)
workers, (gone, alive) = [], os.pipe()
for verb, count in map(str.split, sys.stdin):
    if verb == 'connect':
        connect(count)
    elif verb == 'end':
        while workers:
            os.kill(workers[-1], 9)
            os.waitpid(workers.pop(), 0)
        print(flush=True)
    elif pid := os.fork():
        workers.append(pid)
    else:
        os.close(alive)
        connect(count)
        os.read(gone, 1)
        os._exit(0)
";

    fn start(host: &MemoryHost) -> Self {
        let mut command = Command::new("python3");
        command.args(["-c", Self::SCRIPT]).arg(host.addresses("a").nbd_socket);
        Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap())
    }

    fn ask(&mut self, verb: &str, count: usize) -> Vec<i32> {
        writeln!(self.0.stdin.as_mut().unwrap(), "{verb} {count}").unwrap();
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        line.split_whitespace().map(|it| it.parse().unwrap()).collect()
    }

    fn sockets<const N: usize>(&mut self, verb: &str) -> [UnixStream; N] {
        let numbers = self.ask(verb, N);
        let pidfd = pidfd_open(Pid::from_raw(numbers[0]).unwrap(), PidfdFlags::empty()).unwrap();
        let copy = |fd| pidfd_getfd(&pidfd, fd, PidfdGetfdFlags::empty()).unwrap();
        std::array::from_fn(|it| copy(numbers[it + 1]).into())
    }

    fn fork<const N: usize>(&mut self) -> [RawNbd; N] {
        self.sockets("fork").map(RawNbd::open_on)
    }

    fn fork_guest(&mut self) -> RawNbd {
        let [socket] = self.sockets("fork");
        RawNbd::open_as_qemu_on(socket)
    }

    fn end_workers(&mut self) {
        self.ask("end", 0);
    }
}

impl Drop for Parent {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

fn write(client: &mut RawNbd) -> u32 {
    client.write(0, &[1; 512])
}

#[test]
fn a_forked_writer_leaves_one_place_however_many_connections_it_had() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut parent = Parent::start(&host);
    let mut connections = parent.fork::<2>();
    assert_eq!(connections.each_mut().map(write), [0; 2]);
    let host = restart(host, dir.path(), export("a", 1));
    parent.end_workers();
    assert_eq!(write(&mut RawNbd::open(&host, "a")), NOT_PERMITTED);
    let ([mut first], [mut second]) = (parent.fork(), parent.fork());
    assert_eq!([&mut first, &mut second].map(write), [0, NOT_PERMITTED]);
    drop((first, second));
    parent.end_workers();
    assert_eq!(write(&mut RawNbd::open(&host, "a")), 0);
}

#[test]
fn a_forked_guests_successor_waits_for_a_writer_and_its_place_is_kept_meanwhile() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut parent = Parent::start(&host);
    let mut guest = parent.fork_guest();
    assert_eq!(write(&mut guest), 0);
    let host = restart(host, dir.path(), export("a", 1));
    parent.end_workers();
    let [mut own] = parent.sockets("connect").map(RawNbd::open_on);
    assert_eq!(write(&mut own), 0);
    assert_eq!(write(&mut parent.fork_guest()), NOT_PERMITTED);
    own.0.shutdown(Shutdown::Both).unwrap();
    assert_eq!(write(&mut RawNbd::open(&host, "a")), NOT_PERMITTED);
    assert_eq!(write(&mut parent.fork_guest()), 0);
}

/// The next daemon knows the last one's clients only by their inodes, as in a new container.
fn restart_out_of_sight(host: MemoryHost, dir: &TempDir) -> MemoryHost {
    drop(host);
    edit_record(dir, |it| it["pid_namespace"] = "pid:[1]".into());
    MemoryHost::start(dir.path())
}

fn processes_have_inodes() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let numbers = release.split(|it: char| !it.is_ascii_digit());
    numbers.map_while(|it| it.parse::<u32>().ok()).ge([6, 9])
}

#[test]
fn a_reader_that_passes_for_a_guest_costs_an_unseen_guest_nothing() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut guest = connected("proxy", &host);
    assert!(guest.can("write"));
    let host = restart_out_of_sight(host, &dir);
    assert!(connected("proxy", &host).can("read"));
    let is_free = host.with(|it| it.frontends.is_free_to_leave(export("a", 1).disk));
    assert_eq!(is_free, !processes_have_inodes());
    guest.say("close");
    guest.connect(&host.addresses("a"));
    assert!(guest.can("write"));
}

#[test]
fn a_newcomers_first_write_shuts_an_unseen_writer_out_whenever_it_comes() {
    for (is_restarted, has_returned) in [(false, false), (true, false), (false, true)] {
        let dir = tempdir().unwrap();
        let mut host = MemoryHost::start(dir.path());
        let mut before = RawNbd::open(&host, "a");
        assert_eq!(write(&mut before), 0);
        host = restart_out_of_sight(host, &dir);
        let mut next = connected("qemu", &host);
        if is_restarted {
            host = restart(host, dir.path(), export("a", 1));
        }
        assert!(next.can("read"));
        if has_returned {
            assert_eq!(write(&mut RawNbd::open(&host, "a")), NOT_PERMITTED);
        }
        assert!(next.can("write"));
        drop((next, host));
        let host = MemoryHost::start(dir.path());
        if processes_have_inodes() {
            assert_eq!(write(&mut RawNbd::open(&host, "a")), NOT_PERMITTED);
            assert!(refusal(&host).contains("another client has taken the disk"));
        }
    }
}

#[test]
fn nobody_writes_between_an_unseen_writers_return_and_its_repeat() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut before = RawNbd::open(&host, "a");
    assert_eq!(write(&mut before), 0);
    let host = restart_out_of_sight(host, &dir);
    let mut again = RawNbd::open(&host, "a");
    assert_eq!(connected("qemu-io", &host).can("write"), !processes_have_inodes());
    assert_eq!(write(&mut again), 0);
    drop(again);
    assert!(connected("qemu-io", &host).can("write"));
}
