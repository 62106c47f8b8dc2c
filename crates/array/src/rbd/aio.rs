//! Requests to an image and to plain objects, which block no thread.
//!
//! A request owns its buffers until Ceph calls back, so its future can be dropped at any time.
#![allow(unsafe_code)]

use std::convert::Infallible;
use std::ffi::{CStr, c_int, c_void};
use std::ptr::null_mut;
use std::sync::mpsc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use tokio::sync::oneshot;

use super::client::{Client, Image, PoolName};
use super::fault::{Fault, unless_missing};
use super::library::{self, Callback, Handle, Librbd};

pub(super) const MAX_ATTRIBUTE_BYTES: usize = 2048;

/// A write to an image that has been started, and goes on whether or not this is polled.
pub(super) type Change = BoxFuture<'static, Result<(), Fault>>;

struct Request {
    api: &'static Librbd,
    incoming: Vec<u8>,
    outgoing: Bytes,
    _in_use: Option<mpsc::Sender<Infallible>>,
    done: oneshot::Sender<(i64, Vec<u8>)>,
}

/// librados and librbd each have their own kind of completion.
#[derive(Clone, Copy)]
enum Completion {
    Object,
    Image,
}

impl Completion {
    /// Ends a request, with Ceph's result unless `refusal` says why it never started.
    ///
    /// # Safety
    ///
    /// `handle` is a completion of this kind, and `request` is its leaked `Request`. Neither is used again.
    unsafe fn finish(self, handle: Handle, request: *mut c_void, refusal: Option<c_int>) {
        // SAFETY: as the caller promises.
        unsafe {
            let Request { api, incoming, done, _in_use, .. } =
                *Box::from_raw(request.cast::<Request>());
            let (code, release) = match self {
                Self::Object => {
                    ((api.rados_aio_get_return_value)(handle).into(), api.rados_aio_release)
                }
                Self::Image => ((api.rbd_aio_get_return_value)(handle) as i64, api.rbd_aio_release),
            };
            release(handle);
            let _ = done.send((refusal.map_or(code, i64::from), incoming));
        }
    }
}

unsafe extern "C" fn on_object(handle: Handle, request: *mut c_void) {
    // SAFETY: librados calls this once, with what `run` gave it.
    unsafe { Completion::Object.finish(handle, request, None) }
}

unsafe extern "C" fn on_image(handle: Handle, request: *mut c_void) {
    // SAFETY: librbd calls this once, with what `run` gave it.
    unsafe { Completion::Image.finish(handle, request, None) }
}

/// Ceph's result for a request that has been started, with the request's buffer.
type Answer = oneshot::Receiver<(i64, Vec<u8>)>;

/// Runs one request, and returns its count and its buffer.
async fn run(
    client: &Client,
    (kind, what): (Completion, &'static str),
    buffers: (usize, Bytes),
    start: impl FnOnce(Handle, *mut u8, *const u8) -> c_int,
) -> Result<(usize, Vec<u8>), Fault> {
    outcome(what, begin(client, kind, buffers, start)).await
}

async fn outcome(what: &'static str, answer: Answer) -> Result<(usize, Vec<u8>), Fault> {
    let (code, incoming) = answer.await.expect("a request is freed only by finishing");
    Ok((Fault::check(what, code)?, incoming))
}

/// Starts one request. `start` is given the completion, a buffer of `incoming_bytes`, and `outgoing`.
fn begin(
    client: &Client,
    kind: Completion,
    (incoming_bytes, outgoing): (usize, Bytes),
    start: impl FnOnce(Handle, *mut u8, *const u8) -> c_int,
) -> Answer {
    let (api, _in_use) = (client.api, client.in_use.clone());
    let (done, result) = oneshot::channel();
    let request = Box::into_raw(Box::new(Request {
        api,
        incoming: vec![0; incoming_bytes],
        outgoing,
        _in_use,
        done,
    }));
    let (create, callback): (_, Callback) = match kind {
        Completion::Object => (api.rados_aio_create_completion2, on_object),
        Completion::Image => (api.rbd_aio_create_completion, on_image),
    };
    // SAFETY: making a completion cannot fail. Either Ceph takes the request and calls back, or it
    // returns an error and does not.
    unsafe {
        let mut handle = null_mut();
        create(request.cast(), callback, &mut handle);
        if let refusal @ ..0 =
            start(handle, (*request).incoming.as_mut_ptr(), (*request).outgoing.as_ptr())
        {
            kind.finish(handle, request.cast(), Some(refusal));
        }
    }
    result
}

impl Client {
    /// `None` if the object does not exist.
    pub(super) async fn read_attribute(
        &self,
        object: &CStr,
        name: &CStr,
    ) -> Result<Option<String>, Fault> {
        // SAFETY: the handle is live, it copies the names, and the buffer has that size.
        let start = |done, into, _| unsafe {
            (self.api.rados_aio_getxattr)(
                self.pool,
                object.as_ptr(),
                done,
                name.as_ptr(),
                into,
                MAX_ATTRIBUTE_BYTES,
            )
        };
        let read = run(
            self,
            (Completion::Object, "read the fence"),
            (MAX_ATTRIBUTE_BYTES, Bytes::new()),
            start,
        );
        Ok(unless_missing(read.await)?
            .map(|(len, text)| String::from_utf8_lossy(&text[..len]).into_owned()))
    }

    /// Calls a method of Ceph's class `rbd` that only reads, on an image's header in this pool or another.
    pub(super) async fn ask_header(
        &self,
        pool: Option<&PoolName>,
        header: &CStr,
        method: &CStr,
        input: Bytes,
    ) -> Result<Vec<u8>, Fault> {
        const MOST_BYTES: usize = 16 << 10;
        let (pool, len) = (pool.map_or(Ok(self.pool), |it| self.other_pool(it))?, input.len());
        let (header, class, method) = (header.as_ptr(), c"rbd".as_ptr(), method.as_ptr());
        // SAFETY: the handle is live, it copies the names, and the buffers have those sizes.
        let start = |done, into, from| unsafe {
            (self.api.rados_aio_exec)(
                pool, header, done, class, method, from, len, into, MOST_BYTES,
            )
        };
        let what = (Completion::Object, "read the header of the image or of a parent");
        let (len, mut answer) = run(self, what, (MOST_BYTES, input), start).await?;
        answer.truncate(len);
        Ok(answer)
    }

    /// Makes an object of a clone with this content, unless it exists. The clone's snapshots get it too,
    /// except for those `left_out`, which are its oldest, with the newest of them first.
    pub(super) fn copy_up(
        &self,
        pool: &PoolName,
        object: &CStr,
        data: &[u8],
        left_out: &[u64],
    ) -> Change {
        let api = self.api;
        // SAFETY: the handles are live, and it copies the names and the data. A request that has been started no
        // longer needs its operation.
        let start = |pool, done| unsafe {
            let (op, class, method) = ((api.rados_create_write_op)(), c"rbd", c"copyup");
            (api.rados_write_op_exec)(
                op,
                class.as_ptr(),
                method.as_ptr(),
                data.as_ptr(),
                data.len(),
                null_mut(),
            );
            let code =
                (api.rados_aio_write_op_operate)(op, pool, done, object.as_ptr(), null_mut(), 0);
            (api.rados_release_write_op)(op);
            code
        };
        let answer = self.after_snapshots(pool, left_out, |pool| {
            begin(self, Completion::Object, (0, Bytes::new()), |done, _, _| start(pool, done))
        });
        async { outcome("copy an object from the parent", answer?).await.map(drop) }.boxed()
    }

    /// What has never been written reads as zeros.
    pub(super) async fn read(
        &self,
        object: &CStr,
        offset: u64,
        len: usize,
    ) -> Result<Vec<u8>, Fault> {
        // SAFETY: the handle is live, it copies the name, and the buffer has that size.
        let start = |done, into, _| unsafe {
            (self.api.rados_aio_read)(self.pool, object.as_ptr(), done, into, len, offset)
        };
        let read = run(self, (Completion::Object, "read the journal"), (len, Bytes::new()), start);
        Ok(unless_missing(read.await)?.map_or_else(|| vec![0; len], |(_, data)| data))
    }

    pub(super) async fn write(&self, object: &CStr, offset: u64, data: Bytes) -> Result<(), Fault> {
        let len = data.len();
        // SAFETY: the handle is live, it copies the name, and the data has that size.
        let start = |done, _, from| unsafe {
            (self.api.rados_aio_write)(self.pool, object.as_ptr(), done, from, len, offset)
        };
        run(self, (Completion::Object, "write the journal"), (0, data), start).await.map(drop)
    }
}

impl Image {
    pub(super) async fn read(&self, offset: u64, len: usize) -> Result<Vec<u8>, Fault> {
        let api = self.client.api;
        // SAFETY: the handle is live, and the buffer has that size.
        let start =
            |done, into, _| unsafe { (api.rbd_aio_read)(self.handle, offset, len, into, done) };
        match run(&self.client, (Completion::Image, "read"), (len, Bytes::new()), start).await? {
            (count, data) if count == len => Ok(data),
            _ => Err(Fault::Unusable("it has been made smaller than its disk".into())),
        }
    }

    pub(super) fn write(&self, offset: u64, data: Bytes) -> Change {
        let (api, len) = (self.client.api, data.len());
        // SAFETY: the handle is live, and the data has that size.
        let start =
            |done, _, from| unsafe { (api.rbd_aio_write)(self.handle, offset, len, from, done) };
        outcome("write", begin(&self.client, Completion::Image, (0, data), start))
            .map_ok(drop)
            .boxed()
    }

    /// Unlike a discard, this zeroes every sector, however small a part of an object it is.
    pub(super) fn zero(&self, offset: u64, len: usize, unmap: bool) -> Change {
        let (api, flags) = (self.client.api, if unmap { 0 } else { library::THICK_PROVISION });
        // SAFETY: the handle is live.
        let start = |done, _, _| unsafe {
            (api.rbd_aio_write_zeroes)(self.handle, offset, len, done, flags, 0)
        };
        let answer = begin(&self.client, Completion::Image, (0, Bytes::new()), start);
        outcome("write zeros", answer).map_ok(drop).boxed()
    }
}
