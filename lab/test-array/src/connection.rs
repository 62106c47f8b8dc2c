//! One caller's requests and their answers.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use tandem_protocol::{ArrayError, ArrayOp, Token};
use tandem_tls::{Certificate, Credentials};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::Array;
use crate::faults::Loss;
use crate::landing::Job;
use crate::store::Store;
use tandem_array::wire::{Answer, Call, FrameReader, FrameWriter, Request, RequestClass, Response};
use tandem_array::{ArrayStats, VolumeInfo};

/// Never used twice in one run of the array.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ConnectionId(pub u64);

/// Who is asking.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Claim {
    pub token: Token,
    pub connection: ConnectionId,
}

/// The way to answer one request. It keeps the request's place in the window until the answer is
/// written, which bounds every queue that a request passes through.
pub(crate) struct Reply {
    id: u64,
    window: OwnedSemaphorePermit,
    outbox: mpsc::UnboundedSender<(Response, OwnedSemaphorePermit)>,
    lost: bool,
}

impl Reply {
    fn answer(self, result: Result<Answer, ArrayError>) {
        if self.lost {
            return;
        }
        // The connection may be gone.
        let _ = self.outbox.send((Response { id: self.id, result }, self.window));
    }

    pub(crate) fn data(self, result: Result<Bytes, ArrayError>) {
        self.answer(result.map(Answer::Data));
    }

    pub(crate) fn done(self, result: Result<(), ArrayError>) {
        self.data(result.map(|()| Bytes::new()));
    }
}

/// Returns when the connection has ended and none of its requests is left in the array.
pub(crate) async fn serve(
    array: &Array,
    connection: ConnectionId,
    (reader, writer): (FrameReader, FrameWriter),
    caller: Option<Certificate>,
) {
    let (outbox, mut answers) = mpsc::unbounded_channel();
    let Err(error) = tokio::select! {
        ended = receive(array, connection, reader, outbox) => ended,
        ended = send(writer, &mut answers) => ended,
        () = Credentials::until_barred(array.credentials.as_ref(), caller.as_ref()) => {
            Err(std::io::Error::other("its certificate is no longer trusted"))
        }
    };
    tracing::debug!(?connection, %error, "a connection ended");
    // As on a real array, what it has already sent still lands, unless it is fenced.
    while answers.recv().await.is_some() {}
}

async fn receive(
    array: &Array,
    connection: ConnectionId,
    mut reader: FrameReader,
    outbox: mpsc::UnboundedSender<(Response, OwnedSemaphorePermit)>,
) -> io::Result<Infallible> {
    let windows = [(); RequestClass::COUNT]
        .map(|()| Arc::new(Semaphore::new(RequestClass::WINDOW_BYTES as usize)));
    loop {
        let Request { id, call } = reader.receive().await?;
        let window = windows[call.class() as usize].clone().acquire_many_owned(call.window_bytes());
        let window = window.await.map_err(io::Error::other)?;
        dispatch(
            array,
            connection,
            call,
            Reply { id, window, outbox: outbox.clone(), lost: false },
        );
    }
}

async fn send(
    mut writer: FrameWriter,
    answers: &mut mpsc::UnboundedReceiver<(Response, OwnedSemaphorePermit)>,
) -> io::Result<Infallible> {
    while let Some((response, _window)) = answers.recv().await {
        writer.send(&response).await?;
        if answers.is_empty() {
            writer.flush().await?;
        }
    }
    Err(io::ErrorKind::BrokenPipe.into())
}

fn dispatch(array: &Array, connection: ConnectionId, call: Call, reply: Reply) {
    let class = call.class();
    match call {
        Call::Io { volume, identity, token, op } => {
            let volume = match array.store.volume(&volume) {
                Ok(volume) => volume,
                Err(error) => return reply.done(Err(error)),
            };
            let loss = volume.faults.lock().next_loss();
            if loss == Some(Loss::Request) {
                return;
            }
            let reply = Reply { lost: loss == Some(Loss::Answer), ..reply };
            let job = Job { volume, identity, claim: Claim { token, connection }, op, reply };
            match job.op {
                ArrayOp::Read { .. } => array.reads.submit(job, class),
                ArrayOp::Write { .. } | ArrayOp::Zero { .. } => array.writes.submit(job, class),
                _ => array.landing.begin(job, Instant::now()),
            }
        }
        Call::Create { volume, size_bytes } => {
            administer(array, reply, move |store| store.create(&volume, size_bytes));
        }
        Call::Grow { volume, identity, size_bytes } => {
            administer(array, reply, move |store| {
                store.volume(&volume)?.grow(identity, size_bytes)
            });
        }
        Call::Inspect { volume } => administer(array, reply, move |store| store.inspect(&volume)),
        Call::Peek { volume, offset, len } => {
            let volume = array.store.volume(&volume);
            tokio::task::spawn_blocking(move || {
                reply.data(volume.and_then(|it| it.peek(offset, len)))
            });
        }
        Call::Inject { volume, fault } => {
            reply.done(array.store.volume(&volume).map(|it| it.faults.lock().inject(fault)));
        }
        Call::Stats => reply.answer(Ok(Answer::Stats(ArrayStats {
            uptime: array.started.elapsed(),
            writes: array.writes.stats(),
            reads: array.reads.stats(),
        }))),
    }
}

fn administer(
    array: &Array,
    reply: Reply,
    work: impl FnOnce(&Store) -> Result<VolumeInfo, ArrayError> + Send + 'static,
) {
    let store = array.store.clone();
    tokio::task::spawn_blocking(move || reply.answer(work(&store).map(Answer::Volume)));
}
