//! A holder's outlines, from the reply to the index that is built from them.
#![no_main]

use std::pin::pin;
use std::task::{Context, Waker};

use bytes::Bytes;
use tandem_log::index::{Index, Replay};
use tandem_log::outline::{Merge, Outlines};
use tandem_log::record::SECTOR_LIMIT;
use tandem_log::{Sector, Seq};

fn run(work: impl Future<Output = ()>) {
    assert!(pin!(work).poll(&mut Context::from_waker(Waker::noop())).is_ready());
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut seqs = Seq(0)..Seq(4096);
    let mut merge = Merge::new(seqs.clone());
    merge.add(Outlines(Bytes::copy_from_slice(input)));
    let outlines = merge.finish();
    assert!(outlines.windows(2).all(|pair| pair[0].seqs.end >= pair[1].seqs.start));

    let (mut replay, mut index) = (Replay::default(), Index::default());
    run(replay.push_all(&mut seqs, &outlines, 512, async || {}));
    while let Some(region) = replay.unsorted().and_then(|at| replay.take_region(at)) {
        run(region.sort(&mut index, async || {}));
    }
    assert!(index.pieces(Sector(0)..SECTOR_LIMIT).all(|it| it.version.seq() < seqs.start));
});
