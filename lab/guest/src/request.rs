//! Requests and their answers.

use crate::Refusal;

/// What a guest can ask of a disk. Offsets and lengths are in bytes.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs)]
pub enum Request<'a> {
    Read {
        offset: u64,
        len: u32,
    },
    /// virtio has no `fua`, so there it is a write and then a flush, with one completion.
    Write {
        offset: u64,
        data: &'a [u8],
        fua: bool,
    },
    Flush,
    Trim {
        offset: u64,
        len: u32,
    },
    Zero {
        offset: u64,
        len: u32,
    },
}

/// The server's answer to one request.
#[derive(Clone, Copy, Debug)]
pub struct Completion<'a> {
    /// What the caller submitted the request with.
    pub tag: u64,
    /// The data of a read, nothing for other requests, or the server's error.
    pub result: Result<&'a [u8], Refusal>,
}
