//! Both clients against a server that we did not write.
#![allow(clippy::unwrap_used)]

use std::process::{Child, Command};
use std::time::{Duration, Instant};

use tandem_guest::{Client, Error, Request, Stamp, Transfer, stamp};

const SIZE_BYTES: u64 = 16 << 20;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn over_each_front_end(test: impl Fn(Client, Server)) {
    for scheme in ["nbd+unix:///disk?socket=", "vhost-user:"] {
        let dir = tempfile::tempdir().unwrap();
        std::fs::File::create(dir.path().join("image")).unwrap().set_len(SIZE_BYTES).unwrap();
        let export = if scheme.starts_with("nbd") {
            "--nbd-server addr.type=unix,addr.path=socket --export nbd"
        } else {
            "--export vhost-user-blk,addr.type=unix,addr.path=socket"
        };
        let args = format!(
            "--blockdev file,node-name=disk,filename=image,discard=unmap \
             {export},id=e,node-name=disk,writable=on"
        );
        let mut command = Command::new("qemu-storage-daemon");
        let server = Server(command.current_dir(&dir).args(args.split(' ')).spawn().unwrap());
        let uri = format!("{scheme}{}/socket", dir.path().display());
        let started = Instant::now();
        let client = loop {
            match Client::connect(&uri, TIMEOUT) {
                Ok(client) => break client,
                Err(error) => assert!(started.elapsed() < TIMEOUT, "{error}"),
            }
            std::thread::sleep(Duration::from_millis(20));
        };
        test(client, server);
    }
}

fn stamp(sector: u64, version: u64) -> Stamp {
    Stamp { run: 1, disk: 0, sector, version }
}

#[test]
fn every_kind_of_request_has_its_effect() {
    over_each_front_end(|mut disk, _server| {
        assert_eq!(disk.size_bytes(), SIZE_BYTES);
        disk.write(0, &stamp(0, 1).sectors(4096)).unwrap();
        disk.call(Request::Write { offset: 512, data: &stamp(1, 2).sectors(1), fua: true })
            .unwrap();
        disk.zero(1024, 512).unwrap();
        disk.trim(8 << 20, 1 << 20).unwrap();
        disk.flush().unwrap();
        let versions = stamp::versions(&disk.read(0, 2 << 20).unwrap(), 1, 0, 0).unwrap();
        assert_eq!(versions[..3], [1, 2, 0]);
        assert_eq!(versions[3..], [1; 4093]);
    });
}

#[test]
fn transfers_move_data_between_buffers_and_the_disk_beside_other_requests() {
    over_each_front_end(|mut disk, _server| {
        let finish = |disk: &mut Client| {
            while disk.in_flight() > 0 {
                disk.wait(TIMEOUT);
                disk.poll(|answer| assert!(answer.result.is_ok())).unwrap();
            }
        };
        let (large, small) = (0..1 << 20, 1 << 20..(1 << 20) + 512);
        stamp(0, 1).fill(disk.buffer(0..small.end));
        disk.transfer(0, Transfer::Write { offset: 0, buffer: large, fua: false }).unwrap();
        disk.submit(1, Request::Flush).unwrap();
        let copied = stamp(2049, 2).sectors(1);
        disk.submit(2, Request::Write { offset: 2049 * 512, data: &copied, fua: false }).unwrap();
        disk.transfer(3, Transfer::Write { offset: 1 << 20, buffer: small, fua: true }).unwrap();
        finish(&mut disk);

        let at = |sector: usize| (4 << 20) + sector * 512;
        for (start, end) in [(0, 3), (3, 2047), (2047, 2050)] {
            let read = Transfer::Read { offset: start as u64 * 512, buffer: at(start)..at(end) };
            disk.transfer(start as u64, read).unwrap();
        }
        finish(&mut disk);
        let versions = stamp::versions(disk.buffer(at(0)..at(2050)), 1, 0, 0).unwrap();
        assert_eq!(versions, [vec![1; 2049], vec![2]].concat());
    });
}

#[test]
fn a_full_queue_pushes_back_and_every_request_completes_once() {
    over_each_front_end(|mut disk, _server| {
        let (mut done, mut was_busy) = (Vec::new(), false);
        let mut reap = |disk: &mut Client| {
            disk.wait(TIMEOUT);
            disk.poll(|answer| done.push(answer.result.map(|_| answer.tag).unwrap())).unwrap();
        };
        for tag in 0..3000 {
            let data = stamp(tag, 1).sectors(1);
            let write = Request::Write { offset: tag * 512, data: &data, fua: false };
            while let Err(Error::Busy) = disk.submit(tag, write) {
                was_busy = true;
                reap(&mut disk);
            }
        }
        while disk.in_flight() > 0 {
            reap(&mut disk);
        }
        done.sort_unstable();
        assert!(was_busy && done.into_iter().eq(0..3000));
        assert_eq!(
            stamp::versions(&disk.read(0, 3000 * 512).unwrap(), 1, 0, 0).unwrap(),
            [1; 3000]
        );
    });
}

#[test]
fn an_error_reply_is_not_a_lost_connection() {
    over_each_front_end(|mut disk, server| {
        assert!(matches!(disk.read(SIZE_BYTES, 512), Err(Error::Refused(_))));
        disk.read(0, 512).unwrap();
        drop(server);
        assert!(matches!(disk.read(0, 512), Err(Error::Lost(_))));
    });
}

#[test]
fn a_silent_server_times_the_handshake_out() {
    let dir = tempfile::tempdir().unwrap();
    let socket = dir.path().join("socket");
    let _listener = std::os::unix::net::UnixListener::bind(&socket).unwrap();
    for scheme in ["nbd+unix:///?socket=", "vhost-user:"] {
        let uri = format!("{scheme}{}", socket.display());
        let opened = Client::connect(&uri, Duration::from_millis(50));
        assert!(matches!(opened, Err(Error::Connect { .. })));
    }
}
