//! What [`ArrayOp`] promises, for any kind of array. Each check starts on an unfenced volume.

use std::ops::Range;

use tandem_cluster::harness::wait_until;
use tandem_protocol::{ArrayError, ArrayOp, HoleMap};

use super::{Array, Hold, is_broken, token, write};

const MIB: u64 = 1 << 20;

pub fn reads_return_what_was_written_or_zeroed(array: &impl Array) {
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    let mut data = vec![0; MIB as usize];
    fastrand::fill(&mut data);
    let request = ArrayOp::Write { offset: 512, data: data.clone().into(), durable: true };
    host.run(token, request).unwrap();
    host.run(token, write(20 * MIB - 512, 1, 1024)).unwrap();
    host.run(token, ArrayOp::Zero { offset: 1024, len: 512, unmap: true, durable: true }).unwrap();
    host.run(token, ArrayOp::Zero { offset: MIB, len: 19 * MIB, unmap: true, durable: false })
        .unwrap();
    host.run(token, ArrayOp::Flush).unwrap();

    data[512..1024].fill(0);
    data[MIB as usize - 512..].fill(0);
    assert!(host.read(token, 512, MIB) == data);
    assert!(host.read(token, 20 * MIB - 512, 1024) == [[0; 512], [1; 512]].concat());
}

pub fn a_trim_gives_space_back_and_zeroes_its_ragged_edges(array: &impl Array) {
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    (0..16).for_each(|n| drop(host.run(token, write(n * MIB, 1, MIB as usize)).unwrap()));
    host.run(token, ArrayOp::Flush).unwrap();
    let before = array.allocated_bytes();
    // The last was never written, and must not be allocated.
    let trims = [512..1024, MIB - 1536..15 * MIB + 512, 16 * MIB + 512..32 * MIB - 512];
    for Range { start, end } in trims.clone() {
        let trim = ArrayOp::Zero { offset: start, len: end - start, unmap: true, durable: true };
        host.run(token, trim).unwrap();
    }
    assert!(array.allocated_bytes() <= before - 13 * MIB);
    let mut expected = [vec![1; 16 << 20], vec![0; 16 << 20]].concat();
    trims.iter().for_each(|trim| expected[trim.start as usize..trim.end as usize].fill(0));
    assert!((0..32).flat_map(|n| host.read(token, n * MIB, MIB)).eq(expected.iter().copied()));

    let answer = host.run(token, ArrayOp::Holes { offset: 0, len: 32 * MIB }).unwrap();
    let holes = Vec::from_iter(HoleMap::decode(0..32 * MIB, &answer).holes());
    let is_zeros = |it: &Range<u64>| !expected[it.start as usize..it.end as usize].contains(&1);
    assert!(holes.iter().all(is_zeros));
}

/// Not for LIO, which has no GET LBA STATUS.
pub fn what_was_never_written_is_a_hole(array: &impl Array) {
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    host.run(token, write(9 * MIB, 1, 512)).unwrap();
    host.run(token, ArrayOp::Flush).unwrap();
    let answer = host.run(token, ArrayOp::Holes { offset: MIB, len: 31 * MIB }).unwrap();
    let holes = Vec::from_iter(HoleMap::decode(MIB..32 * MIB, &answer).holes());
    assert!(holes.iter().all(|it| !it.contains(&(9 * MIB))));
    assert!(holes.len() as u64 * HoleMap::UNIT_BYTES >= 27 * MIB, "{holes:?}");
}

pub fn zeros_that_may_not_be_unmapped_are_allocated(array: &impl Array) {
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    host.run(token, write(MIB, 1, 4096)).unwrap();
    host.run(token, ArrayOp::Zero { offset: 512, len: 8 * MIB, unmap: false, durable: true })
        .unwrap();
    assert!(array.allocated_bytes() >= 8 * MIB);
    assert!(host.read(token, MIB, 4096) == [0; 4096][..]);
}

pub fn invalid_requests_fail_and_harm_nothing(array: &impl Array) {
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    for request in [
        write(1, 1, 512),
        write(0, 1, 100),
        write(0, 1, MIB as usize + 512),
        write(1 << 50, 1, 512),
        ArrayOp::Read { offset: u64::MAX - 511, len: 1024 },
        ArrayOp::Zero { offset: 0, len: u64::MAX - 511, unmap: true, durable: false },
    ] {
        assert!(is_broken(&host.run(token, request)));
    }
    assert!(host.read(token, 0, 512) == [0; 512][..]);
}

pub fn nothing_works_before_a_fence(array: &impl Array) {
    let mut host = array.host();
    assert!(is_broken(&host.run(token(1, 0), write(0, 1, 512))));
    host.fence(token(1, 0));
    assert!(is_broken(&host.run(token(2, 0), ArrayOp::Probe)));
    assert!(host.read(token(1, 0), 0, 512) == [0; 512][..]);
}

pub fn a_fenced_host_can_do_nothing(array: &impl Array) {
    let (mut old, mut new) = (array.host(), array.host());
    old.fence(token(1, 7));
    old.run(token(1, 7), ArrayOp::Probe).unwrap();
    new.fence(token(2, 0));
    for request in [
        write(0, 1, 512),
        ArrayOp::Probe,
        ArrayOp::Read { offset: 0, len: 512 },
        ArrayOp::Zero { offset: 0, len: 512, unmap: true, durable: false },
        ArrayOp::Flush,
        ArrayOp::Fence,
    ] {
        assert_eq!(old.run(token(1, 7), request), Err(ArrayError::Fenced));
    }
    assert_eq!(old.run(token(1, 8), ArrayOp::Fence), Err(ArrayError::Fenced));
    assert!(new.read(token(2, 0), 0, 512) == [0; 512][..]);
}

pub fn a_host_can_fence_its_own_old_connection(array: &impl Array) {
    let mut host = array.host();
    host.fence(token(1, 0));
    host.fence(token(1, 1));
    assert!(host.run(token(1, 0), write(0, 1, 512)).is_err());
    assert!(host.read(token(1, 1), 0, 512) == [0; 512][..]);
}

pub fn a_token_cannot_move_to_another_connection(array: &impl Array) {
    let (mut first, mut second) = (array.host(), array.host());
    first.fence(token(1, 0));
    assert_eq!(second.run(token(1, 0), ArrayOp::Fence), Err(ArrayError::TokenUsed));
    assert!(is_broken(&second.run(token(1, 0), ArrayOp::Flush)));
}

pub fn the_fence_outlives_its_owner(array: &impl Array) {
    let mut owner = array.host();
    owner.fence(token(5, 0));
    owner.release(token(5, 0));
    drop(owner);
    assert_eq!(array.host().run(token(4, 9), ArrayOp::Fence), Err(ArrayError::Fenced));
    array.host().fence(token(5, 1));
}

pub fn nothing_in_flight_lands_after_a_fence(array: &impl Array) {
    let (mut old, mut new) = (array.host(), array.host());
    for epoch in (1..20).step_by(2) {
        let (stale, fresh) = (token(epoch, 0), token(epoch + 1, 0));
        old.fence(stale);
        let ops: Vec<_> =
            (0..256).map(|n| old.submit(stale, write(n % 16 * 4096, 1, 4096))).collect();
        new.fence(fresh);
        new.run(fresh, write(0, 2, 16 * 4096)).unwrap();
        ops.into_iter().for_each(|op| drop(old.wait(op)));
        assert!(new.read(fresh, 0, 16 * 4096).iter().all(|&byte| byte == 2));
        old.release(stale);
        new.release(fresh);
    }
}

pub fn a_write_paused_halfway_does_not_land_after_a_fence(array: &impl Array) {
    let ((mut old, valve), mut new) = (array.holdable_host(), array.host());
    old.fence(token(1, 0));
    // On Ceph this opens the connection that the next write will use.
    old.run(token(1, 0), write(0, 1, 512)).unwrap();
    valve.allow(100_000);
    let paused = old.submit(token(1, 0), write(0, 1, MIB as usize));
    wait_until("a pause", || valve.is_shut()).unwrap();
    new.fence(token(2, 0));
    new.run(token(2, 0), write(0, 2, MIB as usize)).unwrap();
    valve.allow(usize::MAX);
    assert!(old.wait(paused).is_err());
    assert!(new.read(token(2, 0), 0, MIB).iter().all(|&byte| byte == 2));
}

pub fn what_is_never_answered_ends_once_its_token_is_released(array: &impl Array) {
    let (mut host, valve) = array.holdable_host();
    host.fence(token(1, 0));
    host.run(token(1, 0), write(0, 1, 512)).unwrap();
    valve.allow(0);
    let lost = host.submit(token(1, 0), write(0, 1, MIB as usize));
    wait_until("a pause", || valve.is_shut()).unwrap();
    valve.spare_new_connections();
    host.release(token(1, 0));
    assert!(is_broken(&host.wait(lost)));
    host.fence(token(1, 1));
}

pub fn of_racing_takers_the_highest_wins(array: &impl Array) {
    let mut hosts = [array.host(), array.host(), array.host(), array.host()];
    for round in 0..10 {
        let mut tokens = [1, 2, 3, 4].map(|n| token(4 * round + n, 0));
        fastrand::shuffle(&mut tokens);
        let fences: Vec<_> = hosts
            .iter_mut()
            .zip(tokens)
            .map(|(host, it)| host.submit(it, ArrayOp::Fence))
            .collect();
        let mut outcomes: Vec<_> =
            hosts.iter_mut().zip(fences).map(|(host, op)| host.wait(op)).collect();
        // A volume's first fence has up to two more steps, and the takers race in each.
        for _ in 0..if round == 0 { 2 } else { 0 } {
            let probes: Vec<_> = (0..hosts.len())
                .filter(|n| outcomes[*n].as_ref().is_err_and(ArrayError::is_step_of_a_fence))
                .map(|n| (n, hosts[n].submit(tokens[n], ArrayOp::Probe)))
                .collect();
            probes.into_iter().for_each(|(n, op)| outcomes[n] = hosts[n].wait(op));
        }
        for ((host, token), fenced) in hosts.iter_mut().zip(tokens).zip(outcomes) {
            let is_highest = token.epoch.0 == 4 * round + 4;
            assert!(fenced.is_ok() || !is_highest, "{fenced:?}");
            assert_eq!(host.run(token, write(0, 1, 512)).is_ok(), is_highest);
            host.release(token);
        }
    }
}

/// Makes a test of each check. `$start` gives an [`Array`]. With `by`, another macro is given the list.
#[macro_export]
macro_rules! contract_tests {
    (by $make:path, $($start:expr)?) => {
        $make!($($start)? =>
            reads_return_what_was_written_or_zeroed
            a_trim_gives_space_back_and_zeroes_its_ragged_edges
            zeros_that_may_not_be_unmapped_are_allocated
            invalid_requests_fail_and_harm_nothing
            nothing_works_before_a_fence
            a_fenced_host_can_do_nothing
            a_host_can_fence_its_own_old_connection
            a_token_cannot_move_to_another_connection
            the_fence_outlives_its_owner
            a_write_paused_halfway_does_not_land_after_a_fence
            what_is_never_answered_ends_once_its_token_is_released
            of_racing_takers_the_highest_wins
        );
    };
    ($start:expr) => {
        $crate::contract_tests!(by $crate::contract_tests, $start);
    };
    ($start:expr => $($check:ident)*) => {$(
        #[test]
        fn $check() {
            let array = $start;
            $crate::common::contract::$check(&array);
        }
    )*};
}
