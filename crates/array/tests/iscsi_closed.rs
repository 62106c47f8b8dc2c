//! A write that is in LIO's drive when its connection closes. The fence passes over it.
//!
//! These tests see what the client says of old sessions. `lab/e2e/tests/arrays/closed_connections.rs` sends the writes that wait for that.
#![allow(clippy::unwrap_used)]

mod common;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use common::{Host, Outcome, block_on, despite_silence, is_broken, token, write};
use tandem_array::{ArrayAdmin, ClientOptions, initiator_name};
use tandem_cluster::harness::{Cable, CableFault, Fabric, wait_for, wait_until};
use tandem_protocol::{ArrayError, ArrayOp, JOURNAL_BYTES, SessionsOf, Token, Volume, Window};

const DISK_BYTES: u64 = 32 << 20;
/// It starts at the second portal, since its connection number is odd. An even one starts at the first.
const OLD: Token = token(1, 1);

/// A LUN with two portals. Only a fabric's LIO can hold up one write.
struct Target {
    fabric: Fabric,
    volume: Volume,
    /// It leads to the second portal.
    cable: Cable,
}

impl Target {
    fn with_two_groups() -> Self {
        Self::start(2)
    }

    fn with_one_group() -> Self {
        Self::start(1)
    }

    fn start(second_portals_group: u8) -> Self {
        let (fabric, [first, second]) =
            Fabric::with_portals([1, second_portals_group], DISK_BYTES + JOURNAL_BYTES).unwrap();
        let cable = Cable::new(second).unwrap();
        let uri = format!("iscsi://{first}/{}/0?portal={}", Fabric::TARGET, cable.address());
        let admin = ArrayAdmin::new(ClientOptions::default());
        // A target that has just booted can be slow to take its first login.
        let inspect = || Ok(block_on(admin.inspect(&uri.parse().unwrap()))?);
        let identity = Some(wait_for("the target", inspect).unwrap().identity);
        let volume = Volume { uri, identity, journal_bytes: JOURNAL_BYTES };
        let volume = block_on(admin.adopt(&volume, DISK_BYTES, false)).unwrap().volume;
        Self { fabric, volume, cable }
    }

    fn host(&self, name: &str, token: Token) -> Host {
        let host = Some(name.parse().unwrap());
        let mut host =
            Host::on(self.volume.clone(), ClientOptions { host, ..ClientOptions::default() });
        host.fence(token);
        host
    }

    /// The host `old`, whose write through the second portal is in the drive.
    fn stalled_owner(&self) -> Host {
        let mut old = self.host("old", OLD);
        self.fabric.hold_writes().unwrap();
        old.submit(OLD, write(0, 1, 512));
        wait_until("a write in the drive", || self.fabric.has_held_a_write()).unwrap();
        old
    }

    fn kill_a_stalled_owner(&self) {
        drop(self.stalled_owner());
        self.fabric.wait_for_a_closing_connection().unwrap();
    }

    fn first_byte(&self) -> u8 {
        let (lun, mut byte) = (File::open(self.fabric.lun_path()).unwrap(), [0]);
        lun.read_exact_at(&mut byte, 0).map(|()| byte[0]).unwrap()
    }

    fn overwrite(&self, owner: &mut Host, token: Token) {
        let write = ArrayOp::Write { offset: 0, data: vec![2; 512].into(), durable: true };
        owner.run(token, write).unwrap();
        assert_eq!(self.first_byte(), 2);
    }

    /// Checks that the ending lasts as long as the stall, and spares the owner's present session.
    fn check_that_the_ending_waits(&self, owner: &mut Host, token: Token, whose: &SessionsOf) {
        // The first try silences a portal, and the second finds it silent.
        for _ in 0..2 {
            let why = owner.end_sessions(whose.clone()).unwrap_err().to_string();
            assert!(why.contains("silent"), "{why}");
        }
        assert_eq!(owner.read(token, 0, 512)[0], 0, "reads do not wait");
        self.fabric.release_writes().unwrap();
        wait_until("the ending", || owner.end_sessions(whose.clone()).is_ok()).unwrap();
        assert_eq!(self.first_byte(), 1, "the stalled write has landed by now");
        self.overwrite(owner, token);
    }
}

fn predecessor() -> SessionsOf {
    SessionsOf::Predecessor { host: "old".parse().unwrap(), initiator: initiator_name().into() }
}

fn the_ending_waits_for_a_killed_owners_write(target: &Target, next_owner: &str) {
    target.kill_a_stalled_owner();
    let mut owner = target.host(next_owner, token(2, 0));
    target.check_that_the_ending_waits(&mut owner, token(2, 0), &predecessor());
}

#[test]
fn the_ending_waits_for_a_stalled_write_of_a_closed_connection_on_lio() {
    the_ending_waits_for_a_killed_owners_write(&Target::with_two_groups(), "new");
}

#[test]
fn the_ending_waits_for_a_stalled_write_of_the_owners_earlier_run_on_lio() {
    the_ending_waits_for_a_killed_owners_write(&Target::with_two_groups(), "old");
}

#[test]
fn the_ending_waits_on_lio_although_the_disk_has_no_identity_on_record() {
    let mut target = Target::with_two_groups();
    target.volume.identity = None;
    the_ending_waits_for_a_killed_owners_write(&target, "new");
}

/// The owner goes on under its second name, so its own login ends nothing.
fn the_ending_waits_for_the_owners_broken_session(target: &Target, portal_comes_back: bool) {
    let mut owner = target.stalled_owner();
    target.cable.fail(CableFault::Closed).unwrap();
    target.fabric.wait_for_a_closing_connection().unwrap();
    assert!(is_broken(&owner.run(OLD, ArrayOp::Probe)));
    if portal_comes_back {
        target.cable.mend();
    }
    owner.release(OLD);
    owner.fence(token(1, 2));
    target.check_that_the_ending_waits(&mut owner, token(1, 2), &SessionsOf::EarlierTokens);
}

#[test]
fn the_ending_waits_for_a_stalled_write_of_the_owners_broken_session_on_lio() {
    the_ending_waits_for_the_owners_broken_session(&Target::with_two_groups(), true);
}

#[test]
fn the_ending_waits_on_lio_although_the_broken_sessions_portal_is_down_if_its_group_has_another() {
    the_ending_waits_for_the_owners_broken_session(&Target::with_one_group(), false);
}

/// A login under its first name at the other portal would end the session that it uses.
#[test]
fn a_restarted_owner_spares_its_new_session_if_lios_portals_are_in_one_group() {
    let target = Target::with_one_group();
    drop(target.host("old", OLD));
    let mut owner = target.host("old", token(2, 0));
    owner.must_end_sessions(predecessor());
    target.overwrite(&mut owner, token(2, 0));
}

/// The second taker's disk could as well be another of the dead host's.
#[test]
fn the_ending_waits_for_a_portal_of_lio_that_another_taker_has_silenced() {
    let target = Target::with_two_groups();
    target.kill_a_stalled_owner();
    target.host("first", token(2, 0)).end_sessions(predecessor()).unwrap_err();
    let mut second = target.host("second", token(3, 0));
    target.check_that_the_ending_waits(&mut second, token(3, 0), &predecessor());
}

/// LIO looks for the session that a login replaces only after it has admitted that login.
#[test]
fn a_second_name_that_lio_no_longer_admits_has_not_ended() {
    let target = Target::with_one_group();
    let (group, name) = (Fabric::portal_group(1), initiator_name());
    target.fabric.admit_only(1, &[name, &format!("{name}.second")]).unwrap();
    let mut new = target.host("new", token(2, 0));
    let second = format!("{group}/acls/{name}.second");
    target.fabric.run(&format!("rm {second}/lun_0/disk && rmdir {second}/lun_0 {second}")).unwrap();

    let all = SessionsOf::Host { host: "old".parse().unwrap(), initiator: name.into() };
    for whose in [predecessor(), all] {
        let why = despite_silence(|| new.end_sessions(whose.clone())).unwrap_err().to_string();
        assert!(why.contains(&format!("admits {name}.second")), "{why}");
    }
}

fn with_access_lists() -> Target {
    let (target, name) = (Target::with_one_group(), initiator_name());
    target.fabric.admit_only(1, &[name, &format!("{name}.second")]).unwrap();
    target
}

fn window(host: &mut Host, token: Token) -> Window {
    Window::from_answer(&host.run(token, ArrayOp::Probe).unwrap()).unwrap()
}

/// The host `old` with a write in the drive, and the window of that write's session.
fn stalled_owner_and_its_window(target: &Target) -> (Host, Window) {
    let mut old = target.stalled_owner();
    let window = window(&mut old, OLD);
    (old, window)
}

fn end_hidden(host: &mut Host, window: &Window) -> Outcome {
    despite_silence(|| host.end_sessions(SessionsOf::Hidden(window.clone())))
}

#[test]
fn a_successor_sees_that_lio_may_hide_a_dead_owners_session_if_its_window_has_changed() {
    let target = with_access_lists();
    let (old, window) = stalled_owner_and_its_window(&target);
    assert_eq!((window.commands, window.group), (64, Some(1)), "those are LIO's defaults");
    let mut bystander = Host::on(target.volume.clone(), ClientOptions::default());
    end_hidden(&mut bystander, &window).unwrap();

    target.fabric.change_windows(1, 256).unwrap();
    target.fabric.wait_for_a_closing_connection().unwrap();
    drop(old);
    // LIO takes no further change before the first has ended.
    let list = format!("{}/acls/{}", Fabric::portal_group(1), window.initiator);
    target.fabric.run(&format!("(echo 64 >{list}/cmdsn_depth &)")).unwrap();

    let mut new = target.host("new", token(2, 0));
    new.must_end_sessions(predecessor());
    let why = end_hidden(&mut new, &window).unwrap_err().to_string();
    assert!(why.contains("from 64 to 256"), "{why}");
}

#[test]
fn a_window_is_compared_only_in_its_own_portal_group_of_lio() {
    let target = Target::with_two_groups();
    let window = window(&mut target.host("old", OLD), OLD);
    let mut new = target.host("new", token(2, 0));
    end_hidden(&mut new, &window).unwrap();
    // It is as if the session's portal had led to a third group then.
    let why = end_hidden(&mut new, &Window { group: Some(3), ..window }).unwrap_err().to_string();
    assert!(why.contains("not in the session's portal group"), "{why}");
}

/// Returns how the ending goes once the owner has given the socket of its stalled write up.
fn lose_a_path(target: &Target, owner: &mut Host, fault: CableFault) -> Outcome {
    target.cable.fail(fault).unwrap();
    wait_until("the session's end", || is_broken(&owner.run(OLD, ArrayOp::Probe))).unwrap();
    owner.release(OLD);
    owner.fence(token(1, 2));
    let has_socket = |why: &ArrayError| why.to_string().contains("still holds a connection");
    let end = || match despite_silence(|| owner.end_sessions(SessionsOf::EarlierTokens)) {
        Err(why) if has_socket(&why) => Err(why.into()),
        ended => Ok(ended),
    };
    wait_for("the socket's end", end).unwrap()
}

fn an_owner_that_loses_a_hidden_sessions_path_waits_for_a_vouch(fault: CableFault) {
    let target = with_access_lists();
    let mut owner = target.stalled_owner();
    target.fabric.change_windows(1, 256).unwrap();
    target.fabric.wait_for_a_closing_connection().unwrap();
    let why = lose_a_path(&target, &mut owner, fault).unwrap_err().to_string();
    assert!(why.contains("from 64 to 256"), "{why}");
    owner.end_sessions(SessionsOf::Vouched).unwrap();
    owner.must_end_sessions(SessionsOf::EarlierTokens);
}

#[test]
fn an_owner_waits_if_lio_hides_a_session_whose_path_then_hangs() {
    an_owner_that_loses_a_hidden_sessions_path_waits_for_a_vouch(CableFault::Silent);
}

#[test]
fn an_owner_waits_if_lio_hides_a_session_whose_path_is_then_cut() {
    an_owner_that_loses_a_hidden_sessions_path_waits_for_a_vouch(CableFault::Cut);
}

#[test]
fn an_owner_waits_if_lio_hides_a_session_whose_connection_a_proxy_then_closes() {
    an_owner_that_loses_a_hidden_sessions_path_waits_for_a_vouch(CableFault::Closed);
}

/// The write never reaches the target.
#[test]
fn a_path_that_is_cut_with_a_write_unanswered_holds_up_nothing_if_lios_window_is_unchanged() {
    let target = with_access_lists();
    let mut owner = target.host("old", OLD);
    target.cable.fail(CableFault::Cut).unwrap();
    owner.submit(OLD, write(0, 1, 512));
    lose_a_path(&target, &mut owner, CableFault::Cut).unwrap();
    target.overwrite(&mut owner, token(1, 2));
}

/// A stalled owner whose access list has been deleted, and generated anew with the same window.
fn lose_an_access_list(target: &Target) -> Host {
    let (old, window) = stalled_owner_and_its_window(target);
    target.fabric.replace_access_list(1, &window.initiator).unwrap();
    target.fabric.wait_for_a_closing_connection().unwrap();
    old
}

#[test]
fn each_successor_hears_that_lio_has_deleted_a_dead_owners_access_list_until_one_has_fenced() {
    let target = with_access_lists();
    drop(lose_an_access_list(&target));
    for epoch in [2, 3] {
        let mut new = Host::on(target.volume.clone(), ClientOptions::default());
        assert_eq!(new.run(token(epoch, 0), ArrayOp::Fence), Err(ArrayError::LostFence));
    }
}

#[test]
fn an_owner_waits_if_lio_deletes_the_access_list_of_a_session_that_a_proxy_then_closes() {
    let target = with_access_lists();
    let mut owner = lose_an_access_list(&target);
    let why = lose_a_path(&target, &mut owner, CableFault::Closed).unwrap_err();
    assert!(matches!(why, ArrayError::HiddenSession(_)), "{why}");
    owner.end_sessions(SessionsOf::Vouched).unwrap();
    owner.must_end_sessions(SessionsOf::EarlierTokens);
}

fn check_is_hidden(host: &mut Host, whose: SessionsOf) {
    let ended = despite_silence(|| host.end_sessions(whose.clone()));
    assert!(matches!(ended, Err(ArrayError::HiddenSession(_))), "{whose:?}: {ended:?}");
}

#[test]
fn giving_a_lun_up_does_not_end_the_wait_for_an_access_list_that_lio_has_deleted() {
    let target = with_access_lists();
    let mut owner = lose_an_access_list(&target);
    lose_a_path(&target, &mut owner, CableFault::Closed).unwrap_err();
    target.cable.mend();
    owner.release(token(1, 2));
    check_is_hidden(&mut owner, SessionsOf::ThisRun);
    owner.fence(token(3, 0));
    check_is_hidden(&mut owner, SessionsOf::EarlierTokens);
}

/// The neighbour never fences again, so it knows nothing of the deletion.
#[test]
fn a_neighbours_ending_does_not_end_the_wait_for_an_access_list_that_lio_has_deleted() {
    let (target, name) = (with_access_lists(), initiator_name());
    let (group, device) = (Fabric::portal_group(1), "/sys/kernel/config/target/core/rd_mcp_0/disk");
    let (lun, mapping) = (format!("{group}/lun/lun_1"), format!("{group}/acls/{name}/lun_1"));
    for line in [
        format!("mkdir -p {device} && echo rd_pages=256 >{device}/control"),
        format!("echo 1 >{device}/enable && echo abcd0002 >{device}/wwn/vpd_unit_serial"),
        format!("mkdir {lun} && ln -s {device} {lun}/disk"),
        format!("mkdir {mapping} && ln -s {lun} {mapping}/disk"),
    ] {
        target.fabric.run(&line).unwrap();
    }
    let first = target.volume.uri.split('/').nth(2).unwrap();
    let uri = format!("iscsi://{}/{}/1?portal={first}", target.cable.address(), Fabric::TARGET);
    let neighbour = Volume { uri, identity: None, journal_bytes: 0 };

    let (mut owner, shared) = stalled_owner_and_its_window(&target);
    owner.at(&neighbour).fence(OLD);
    assert_eq!(window(&mut owner, OLD), shared);
    // The cable passes the neighbour's write on, and keeps its answer.
    target.cable.delay_by(Duration::from_millis(800));
    let sent = target.cable.sent_bytes() + 4096;
    let unanswered = owner.submit(OLD, write(0, 1, 4096));
    wait_until("the neighbour's write", || target.cable.sent_bytes() >= sent).unwrap();
    target.cable.fail(CableFault::Silent).unwrap();
    target.cable.delay_by(Duration::ZERO);
    target.fabric.run(&format!("rm {mapping}/disk && rmdir {mapping}")).unwrap();
    target.fabric.replace_access_list(1, name).unwrap();
    target.fabric.wait_for_a_closing_connection().unwrap();
    lose_a_path(&target, owner.at(&target.volume), CableFault::Closed).unwrap_err();
    assert!(is_broken(&owner.wait(unanswered)));
    target.cable.mend();

    owner.at(&neighbour).release(OLD);
    owner.must_end_sessions(SessionsOf::ThisRun);
    check_is_hidden(owner.at(&target.volume), SessionsOf::EarlierTokens);
}

/// The fence has removed the dead owner's key, the new list has the old window, and the login skips a session that LIO is
/// closing by itself. See journal/hidden-sessions.md.
#[test]
fn still_open_a_stalled_write_lands_on_new_data_if_lio_replaces_its_access_list_after_the_fence() {
    let target = with_access_lists();
    let (old, window) = stalled_owner_and_its_window(&target);
    drop(old);
    target.fabric.wait_for_a_closing_connection().unwrap();
    let mut new = target.host("new", token(2, 0));
    target.fabric.replace_access_list(1, &window.initiator).unwrap();
    target.fabric.wait_for("grep -q lio_tpg_close_session /proc/[0-9]*/stack").unwrap();

    new.must_end_sessions(predecessor());
    new.must_end_sessions(SessionsOf::Hidden(window));
    target.overwrite(&mut new, token(2, 0));
    target.fabric.release_writes().unwrap();
    wait_until("the stalled write", || target.first_byte() == 1).unwrap();
}

/// A restart drops the reservation too, and must need no operator.
#[test]
fn a_restart_of_lio_does_not_pass_for_a_deleted_access_list() {
    let target = Target::with_one_group();
    drop(target.host("old", OLD));
    let link = Fabric::portal_group(1) + "/lun/lun_0/disk";
    let restart = format!("rm {link} && rmdir $DEVICE && serve_lun && ln -s $DEVICE {link}");
    target.fabric.run(&restart).unwrap();
    let mut new = Host::on(target.volume.clone(), ClientOptions::default());
    assert_eq!(new.run(token(2, 0), ArrayOp::Fence), Err(ArrayError::FirstFence));
}
