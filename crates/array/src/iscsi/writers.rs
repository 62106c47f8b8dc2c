//! Looking for another program that writes to a LUN.
//!
//! SCSI has no list of a LUN's initiators, and neither tgt nor LIO has a log page that counts writes. So this
//! reads a sample twice. It finds a busy writer, and proves nothing about a quiet one.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use super::initiator::login;
use super::probe::{on_own_thread, read_unless_bad};
use super::reservation::{Registrar, Reservations};
use super::scsi::Fault;
use super::uri::Lun;
use crate::AdminError;

const PIECE_BYTES: u64 = 64 << 10;
/// The first pieces are all read, since partition tables and superblocks are there.
const FIRST_PIECES: u64 = 256;
/// At most this many more are spread over the rest.
const SPREAD_PIECES: u64 = 256;
const READS_AT_ONCE: usize = 16;
const PAUSE: Duration = Duration::from_secs(1);

/// Refuses a LUN whose first `disk_bytes` are seen to change. It only reads, so the writer gets no error.
pub(super) async fn refuse_if_written(lun: Lun, disk_bytes: u64) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = login(lun).await?;
        // The trial of fencing refuses such a LUN, and says whose it is.
        let keys = Registrar { channel: &channel, abort: false }.keys().await;
        if keys.is_ok_and(|keys| keys.iter().any(|key| key.is_an_owners())) {
            return Ok(());
        }
        let digest = async |offset: u64| {
            let bytes = read_unless_bad(&channel, offset, PIECE_BYTES.min(disk_bytes - offset));
            Ok::<_, Fault>(bytes.await?.map(|it| tandem_log::checksum(&it)))
        };
        let read = || stream::iter(sample(disk_bytes)).map(&digest).buffered(READS_AT_ONCE);
        let before: Vec<_> = read().try_collect().await?;
        sleep(PAUSE).await;
        let after: Vec<_> = read().try_collect().await?;
        let changes = before.into_iter().zip(after).map(|pair| match pair {
            (Some(before), Some(after)) => before != after,
            _ => false,
        });
        match sample(disk_bytes).zip(changes).find(|(_, has_changed)| *has_changed) {
            None => Ok(()),
            Some((offset, _)) => Err(Fault::Unusable(format!(
                "something else is writing to it, near byte {offset}: stop that first, or use \
                 `tandem guest adopt` if it is a running libvirt guest"
            ))),
        }
    })
    .await
}

/// The offsets of the pieces to read.
fn sample(disk_bytes: u64) -> impl Iterator<Item = u64> {
    let pieces = disk_bytes.div_ceil(PIECE_BYTES);
    let stride = pieces.saturating_sub(FIRST_PIECES).div_ceil(SPREAD_PIECES).max(1);
    let spread = (FIRST_PIECES..pieces).step_by(stride as usize);
    (0..pieces.min(FIRST_PIECES)).chain(spread).map(|piece| piece * PIECE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sample_is_bounded_and_reaches_the_last_hundredth_of_any_disk() {
        for bytes in [512, 16 << 20, (40 << 20) + 512, 64 << 40] {
            let last = sample(bytes).last().unwrap();
            assert!(sample(bytes).count() <= 512);
            assert!(last < bytes && last + PIECE_BYTES >= bytes - bytes / 100, "{bytes}");
        }
    }
}
