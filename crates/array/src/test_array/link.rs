//! The one connection to a test array, which all of a host's volumes there share.
//!
//! Nothing is ever sent twice. The array ties each token to the connection that fenced with it, so
//! whatever is sent under an old token on a new connection fails there.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::rc::Rc;

use tandem_protocol::{ArrayError, OpId, Token};
use tokio::sync::Notify;

use super::dial::dial;
use crate::backend::Complete;
use crate::wire::{self, Answer, Call, FrameReader, FrameWriter, Request, RequestClass, Response};
use crate::{ClientOptions, liveness};

pub(super) struct ArrayConnection {
    window: RefCell<Window>,
    /// There may be something to send.
    wake: Notify,
    /// The array has lost a command, or has stopped reading this connection.
    stuck: Notify,
    complete: Complete,
}

#[derive(Default)]
struct Window {
    queued: [VecDeque<(OpId, Call)>; RequestClass::COUNT],
    used_bytes: [u32; RequestClass::COUNT],
    sent: HashMap<u64, Sent>,
    next_id: u64,
}

struct Sent {
    op: OpId,
    /// Its volume and token.
    sender: Option<(String, Token)>,
    class: RequestClass,
    window_bytes: u32,
    answer_bytes: u64,
}

impl Window {
    /// The most urgent request that fits, which from now on counts as sent.
    fn next(&mut self) -> Option<Request> {
        let (op, call) =
            self.queued.iter_mut().zip(self.used_bytes).find_map(|(queue, used)| {
                queue.pop_front_if(|(_, call)| {
                    used + call.window_bytes() <= RequestClass::WINDOW_BYTES
                })
            })?;
        let (class, window_bytes) = (call.class(), call.window_bytes());
        let answer_bytes = match &call {
            Call::Io { op, .. } => op.answer_bytes(),
            _ => 0,
        };
        self.used_bytes[class as usize] += window_bytes;
        self.next_id += 1;
        let sender = call.sender().map(|(volume, token)| (volume.to_owned(), token));
        self.sent.insert(self.next_id, Sent { op, sender, class, window_bytes, answer_bytes });
        Some(Request { id: self.next_id, call })
    }

    fn answered(&mut self, id: u64) -> Option<Sent> {
        let sent = self.sent.remove(&id)?;
        self.used_bytes[sent.class as usize] -= sent.window_bytes;
        Some(sent)
    }

    fn has_calls_from(&self, volume: &str, token: Token) -> bool {
        let sent = self.sent.values().filter_map(|sent| sent.sender.as_ref());
        let queued = self.queued.iter().flatten().filter_map(|(_, call)| call.sender());
        sent.map(|(volume, token)| (&**volume, *token))
            .chain(queued)
            .any(|it| it == (volume, token))
    }

    fn into_ops(self) -> impl Iterator<Item = OpId> {
        let queued = self.queued.into_iter().flatten().map(|(op, _)| op);
        self.sent.into_values().map(|sent| sent.op).chain(queued)
    }
}

impl ArrayConnection {
    pub(super) fn spawn(address: String, options: ClientOptions, complete: Complete) -> Rc<Self> {
        let (window, wake, stuck) = Default::default();
        let link = Rc::new(Self { window, wake, stuck, complete });
        tokio::task::spawn_local(link.clone().run(address, options));
        link
    }

    pub(super) fn submit(&self, op: OpId, call: Call) {
        self.window.borrow_mut().queued[call.class() as usize].push_back((op, call));
        self.wake.notify_one();
    }

    /// The array itself tracks tokens, so the connection stays unless this one's calls never end.
    pub(super) fn release(self: &Rc<Self>, volume: String, token: Token) {
        let link = self.clone();
        tokio::task::spawn_local(async move {
            tokio::time::sleep(liveness::LINGER_AFTER_RELEASE).await;
            if link.window.borrow().has_calls_from(&volume, token) {
                link.stuck.notify_waiters();
            }
        });
    }

    async fn run(self: Rc<Self>, address: String, options: ClientOptions) {
        let outage_logged = Cell::new(false);
        loop {
            while self.window.borrow().queued.iter().all(VecDeque::is_empty) {
                self.wake.notified().await;
            }
            let connection = dial(&address, &options, async |reader, writer| {
                if outage_logged.replace(false) {
                    tracing::info!(address, "the array is back");
                }
                tokio::select! {
                    ended = self.receive(reader) => ended,
                    ended = self.send(writer) => ended,
                }
            });
            let Err(error) = tokio::select! {
                ended = connection => ended,
                () = self.stuck.notified() => Err(io::Error::other("it never answered a command")),
            };
            if !outage_logged.replace(true) {
                tracing::warn!(address, %error, "no connection to the array");
            }
            let error =
                ArrayError::Broken(format!("no connection to the array at {address}: {error}"));
            for op in self.window.take().into_ops() {
                (self.complete)(op, Err(error.clone()));
            }
            tokio::time::sleep(liveness::REDIAL_AFTER).await;
        }
    }

    async fn send(&self, mut writer: FrameWriter) -> io::Result<Infallible> {
        loop {
            let next = self.window.borrow_mut().next();
            if let Some(request) = next {
                writer.send(&request).await?;
            } else {
                writer.flush().await?;
                self.wake.notified().await;
            }
        }
    }

    async fn receive(&self, mut reader: FrameReader) -> io::Result<Infallible> {
        loop {
            let Response { id, result } = reader.receive().await?;
            let sent = self.window.borrow_mut().answered(id);
            let sent = sent.ok_or_else(|| wire::invalid("it answered what nobody asked"))?;
            let result = result.and_then(|answer| match answer {
                Answer::Data(data) if data.len() as u64 == sent.answer_bytes => Ok(data),
                _ => Err(ArrayError::Broken("the array's answer does not fit the request".into())),
            });
            (self.complete)(sent.op, result);
            self.wake.notify_one();
        }
    }
}
