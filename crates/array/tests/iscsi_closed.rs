//! A write that is in LIO's drive when its connection closes. The fence passes over it.
#![allow(clippy::unwrap_used)]

mod common;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use common::{Host, block_on, token, write};
use tandem_array::{ArrayAdmin, ClientOptions, initiator_name};
use tandem_cluster::harness::{Fabric, Transport, wait_until};
use tandem_protocol::{ArrayOp, JOURNAL_BYTES, SessionsOf, Volume};

const DISK_BYTES: u64 = 32 << 20;
const CARRIER: (&str, &str) = ("tandem-scsi-carrier", env!("CARGO_BIN_EXE_tandem-scsi-carrier"));
/// Only a fabric's LIO can hold up one write. The forwarded ports of its hosts 3 and 4 become portals.
const OPEN_PORTALS: &str = "iscsiadm -m node --logout >/dev/null
    kill $(cat /run/hosts/[34]/listener); sleep 1
    cd /sys/kernel/config/target/iscsi/$IQN:target &&
    mkdir tpgt_1/np/0.0.0.0:7003 tpgt_2/np/0.0.0.0:7004";

#[test]
fn new_data_waits_for_a_stalled_write_of_a_closed_connection_on_lio() {
    let fabric =
        Fabric::start(Transport::Iscsi, 4, DISK_BYTES + JOURNAL_BYTES, &[CARRIER]).unwrap();
    fabric.run(OPEN_PORTALS).unwrap();
    let [first, second] = [3, 4].map(|host| fabric.carriers(host));
    let uri = format!("iscsi://{first}/iqn.2026-01.invalid.tandem:target/0?portal={second}");
    let admin = ArrayAdmin::new(ClientOptions::default());
    let identity = Some(block_on(admin.inspect(&uri.parse().unwrap())).unwrap().identity);
    let volume = Volume { uri, identity, journal_bytes: JOURNAL_BYTES };
    let volume = block_on(admin.adopt(&volume, DISK_BYTES, false)).unwrap().volume;
    let [mut old, mut new] = ["old", "new"].map(|name| {
        let host = Some(name.parse().unwrap());
        Host::on(volume.clone(), ClientOptions { host, ..ClientOptions::default() })
    });
    // An odd connection number starts at the second portal, and the taker's own is the first.
    old.fence(token(1, 1));
    fabric.hold_writes().unwrap();
    old.submit(token(1, 1), write(0, 1, 512));
    wait_until("a write in the drive", || fabric.has_held_a_write()).unwrap();
    drop(old);
    // LIO begins to free the connection's commands meanwhile.
    thread::sleep(Duration::from_secs(3));

    new.fence(token(2, 0));
    let whose = SessionsOf::Predecessor {
        host: "old".parse().unwrap(),
        initiator: initiator_name().into(),
    };
    // The first try silences the portal, and the second finds it silent.
    for _ in 0..2 {
        let why = new.end_sessions(whose.clone()).unwrap_err().to_string();
        assert!(why.contains(&second.to_string()), "{why}");
    }
    fabric.release_writes().unwrap();
    wait_until("the ending", || new.end_sessions(whose.clone()).is_ok()).unwrap();
    let lun = File::open(fabric.lun_path()).unwrap();
    let first_byte = || {
        let mut byte = [0];
        lun.read_exact_at(&mut byte, 0).map(|()| byte[0]).unwrap()
    };
    assert_eq!(first_byte(), 1, "the stalled write has landed by now");
    new.run(token(2, 0), ArrayOp::Write { offset: 0, data: vec![2; 512].into(), durable: true })
        .unwrap();
    assert_eq!(first_byte(), 2);
}
