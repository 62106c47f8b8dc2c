//! One qcow2 image: serving it, and the record that a finished one has in its header.

use std::ffi::OsStr;
use std::fs::File;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::digest::Digest;
use super::header::{extension_in, with_extension};
use super::libnbd::Connection;

/// qcow2's unit of allocation. The header has the first to itself.
pub const CLUSTER_BYTES: usize = 64 << 10;

/// What a finished image says of itself. Those of release 0.6.0 have none.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The id of the checkpoint that it is a copy of.
    pub checkpoint: String,
    pub size_bytes: u64,
    pub digest: Digest,
}

pub fn open_to_write(image: &Path) -> Result<Connection> {
    serve(image, "--format=qcow2 --discard=unmap", None)
}

/// The connection has the data of the image's whole chain, and tells where that has zeros.
pub fn open_to_read(image: &Path) -> Result<Connection> {
    serve(image, "--read-only -f qcow2", Some("base:allocation"))
}

fn serve(image: &Path, options: &str, context: Option<&str>) -> Result<Connection> {
    // A server whose caller is killed before it has connected would wait for ever.
    let words = "setpriv --pdeathsig KILL qemu-nbd".split(' ').chain(options.split(' '));
    let words = words.map(OsStr::new).chain([image.as_os_str()]).map(OsStr::as_bytes);
    Connection::to_program(&Vec::from_iter(words), context)
}

pub fn is_zeros(cluster: &[u8]) -> bool {
    *cluster == [0; CLUSTER_BYTES][..cluster.len()]
}

/// Cuts a range that begins at a cluster into runs of clusters, and tells `each` whether every cluster of
/// the run has an extent whose flags are wanted, or none has.
pub fn cluster_runs(
    export: &Connection,
    range: Range<u64>,
    is_wanted: impl Fn(u32) -> bool,
    mut each: impl FnMut(Range<u64>, bool) -> Result<()>,
) -> Result<()> {
    let (cluster, mut done) = (CLUSTER_BYTES as u64, range.start);
    let mut pass = |end: u64, is_wanted| match end > done {
        true => each(std::mem::replace(&mut done, end)..end, is_wanted),
        false => Ok(()),
    };
    export.extents(range.clone(), |extent, flags| {
        if is_wanted(flags) {
            pass(extent.start / cluster * cluster, false)?;
            pass(extent.end.next_multiple_of(cluster).min(range.end), true)?;
        }
        Ok(())
    })?;
    pass(range.end, false)
}

/// Gives an image that nothing has open its record, and makes it durable. It then ends with a whole cluster,
/// because `qemu-img check` does not notice a cut within the last one.
pub fn finish(image: &Path, record: &Record) -> Result<()> {
    let file = File::options().read(true).write(true).open(image)?;
    file.set_len(file.metadata()?.len().next_multiple_of(CLUSTER_BYTES as u64))?;
    let header = with_extension(header_of(&file)?, &serde_json::to_vec(record)?);
    file.write_all_at(&header.context("qemu-img has made a header of an unknown form")?, 0)?;
    Ok(file.sync_all()?)
}

pub fn record_of(image: &Path) -> Result<Option<Record>> {
    let (header, damaged) = (header_of(&File::open(image)?)?, "its header is damaged");
    extension_in(&header).context(damaged)?.map(serde_json::from_slice).transpose().context(damaged)
}

fn header_of(file: &File) -> Result<Vec<u8>> {
    let mut header = vec![0; CLUSTER_BYTES];
    file.read_exact_at(&mut header, 0)?;
    Ok(header)
}
