use super::*;
use crate::scsi::Query;

const WINDOW: usize = 64;

fn write() -> Command {
    Command::write(0, vec![1; 512].into())
}

fn give(traffic: &mut Traffic, channel: ChannelId, command: Command) -> Completion {
    let queue = Queue::of(&command);
    traffic.enqueue(channel, command, queue).unwrap()
}

/// Sends all that fits in a window whose places come back only with answers.
fn send(traffic: &mut Traffic) -> Vec<Tag> {
    std::iter::from_fn(|| Some(traffic.next(WINDOW - traffic.unanswered.len())?.0)).collect()
}

fn stall(traffic: &mut Traffic, lun: u16) -> Vec<Tag> {
    let channel = traffic.open(lun).unwrap();
    (0..100).for_each(|_| drop(give(traffic, channel, write())));
    send(traffic)
}

#[test]
fn stalled_luns_take_ever_smaller_shares_and_leave_places_for_a_fence() {
    let mut traffic = Traffic::default();
    let shares: Vec<_> = (0..9).map(|lun| stall(&mut traffic, lun).len()).collect();
    assert_eq!(shares, [16, 12, 9, 7, 5, 4, 3, 0, 0]);
    let channel = traffic.open(9).unwrap();
    let _keys = give(&mut traffic, channel, Command::query(Query::Keys));
    assert_eq!(send(&mut traffic).len(), 1);
}

#[test]
fn a_lun_gets_no_new_channel_until_its_writes_are_answered_and_its_unsent_ones_are_dropped() {
    let mut traffic = Traffic::default();
    for tag in stall(&mut traffic, 1) {
        assert_eq!(traffic.open(1), Err(Fault::Unsuitable));
        assert!(traffic.open(2).is_ok());
        traffic.answer(tag, Err(Fault::Conflict));
    }
    assert!(traffic.open(1).is_ok());
    assert_eq!(send(&mut traffic), []);
}

#[test]
fn a_deferred_error_ends_only_its_luns_channel_even_if_an_earlier_channels_read_takes_it() {
    let (mut traffic, error) = (Traffic::default(), Fault::Deferred { key: 3, code: 0x0c00 });
    let [old, other] = [1, 2].map(|lun| traffic.open(lun).unwrap());
    let _read = give(&mut traffic, old, Command::read(0, 512));
    let (tags, new) = (send(&mut traffic), traffic.open(1).unwrap());
    traffic.answer(tags[0], Err(error.clone()));
    assert_eq!(traffic.sent_and_answered(new), Err(error));
    assert_eq!(traffic.sent_and_answered(other), Ok(Some(0)));
}

#[test]
fn a_hearing_waits_only_for_its_own_channels_earlier_commands() {
    let mut traffic = Traffic::default();
    stall(&mut traffic, 1);
    let channel = traffic.open(2).unwrap();
    let _earlier = give(&mut traffic, channel, write());
    let mut hearing = traffic.hear_out(channel).unwrap();
    let _later = give(&mut traffic, channel, write());
    let tags = send(&mut traffic);
    assert!(hearing.try_recv().is_err());
    traffic.answer(tags[0], Ok(Bytes::new()));
    assert!(hearing.try_recv().is_ok());
}

#[test]
fn the_answer_to_an_earlier_channels_reset_does_not_complete_a_later_ones() {
    let mut traffic = Traffic::default();
    let [(old, ..), (new, _, mut done)] = [(); 2].map(|()| {
        let channel = traffic.open(1).unwrap();
        traffic.reset(channel).unwrap()
    });
    traffic.answer(old, Ok(Bytes::new()));
    assert!(done.try_recv().is_err());
    traffic.answer(new, Ok(Bytes::new()));
    assert!(done.try_recv().is_ok());
}

#[test]
fn news_that_the_targets_luns_have_changed_reaches_every_lun_before_its_next_write() {
    let mut traffic = Traffic::default();
    let [told, other] = [1, 2].map(|lun| traffic.open(lun).unwrap());
    let _read = give(&mut traffic, told, Command::read(0, 512));
    let tags = send(&mut traffic);
    traffic.answer(tags[0], Err(LUNS_CHANGED));
    assert_eq!(traffic.enqueue(other, write(), Queue::Writes).err(), Some(LUNS_CHANGED));
    let _writes = [told, other].map(|channel| give(&mut traffic, channel, write()));
    assert_eq!(send(&mut traffic).len(), 2);
}
