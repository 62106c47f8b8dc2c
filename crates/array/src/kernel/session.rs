//! One path to one LUN, through a carrier of its own. It needs a tokio `LocalSet`.

use std::cell::{RefCell, RefMut};
use std::convert::Infallible;
use std::io::ErrorKind;
use std::rc::Rc;

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::sync::{Notify, SetOnce};

use super::Wwid;
use crate::carrier::messages::{self, MAX_COMMANDS, Path, Reply, Request};
use crate::lun::Link;
use crate::lun::traffic::{ChannelId, Completion, Tag, Traffic};
use crate::scsi::Fault;

/// A channel takes a third of this for its reads and writes, and as much for its other commands.
const WINDOW: usize = 96;
const _: () = assert!(2 * WINDOW.div_ceil(3) < MAX_COMMANDS);

/// Dropping it closes the connection. The carrier keeps the path's lock until the kernel has returned its commands.
pub(crate) struct Session {
    pub(super) address: String,
    transfer_bytes: u64,
    state: Rc<State>,
}

#[derive(Default)]
struct State {
    traffic: RefCell<Traffic>,
    resets: RefCell<Vec<Tag>>,
    /// There may be something to send.
    wake: Notify,
    ended: SetOnce<()>,
}

impl Wwid {
    /// Starts a carrier, and returns its first reply.
    async fn ask(&self, request: Request) -> Result<(UnixStream, Reply), Fault> {
        let socket = self.carrier.display();
        let mut stream =
            UnixStream::connect(&self.carrier).await.map_err(|error| match error.kind() {
                ErrorKind::NotFound => Fault::Unusable(format!(
                    "there is no {socket}: run `systemctl enable --now tandem-scsi.socket`"
                )),
                ErrorKind::PermissionDenied => {
                    Fault::Unusable(format!("this account may not use {socket}: run this as root"))
                }
                _ => Fault::Lost(format!("cannot connect to {socket}: {error}")),
            })?;
        stream.write_all(&messages::encode(&request)).await?;
        let reply = next_reply(&mut stream).await?;
        Ok((stream, reply))
    }

    /// This machine's paths to the LUN.
    pub(crate) async fn paths(&self) -> Result<Vec<Path>, Fault> {
        match self.ask(Request::Paths { wwid: self.name.clone() }).await?.1 {
            Reply::Paths(paths) => Ok(paths),
            _ => Err(unexpected()),
        }
    }

    pub(super) async fn check_unused(&self) -> Result<(), Fault> {
        match self.ask(Request::CheckUnused { wwid: self.name.clone() }).await?.1 {
            Reply::Unused => Ok(()),
            _ => Err(unexpected()),
        }
    }
}

async fn next_reply(from: &mut (impl AsyncRead + Unpin)) -> Result<Reply, Fault> {
    let (mut header, ended) = ([0; 4], |_| Fault::Lost("its carrier has ended".into()));
    from.read_exact(&mut header).await.map_err(ended)?;
    let mut body = messages::buffer_for(header)?;
    from.read_exact(&mut body).await.map_err(ended)?;
    match messages::decode(&body)? {
        Reply::Lost(why) => Err(Fault::Lost(why)),
        Reply::Refused(why) => Err(Fault::Unusable(why)),
        reply => Ok(reply),
    }
}

fn unexpected() -> Fault {
    Fault::Lost("its carrier has answered out of order".into())
}

impl Session {
    /// Succeeds once the path has answered a new command. If it `may_change` the LUN, that was under the path's lock.
    pub(super) async fn open(lun: &Wwid, path: &Path, may_change: bool) -> Result<Rc<Self>, Fault> {
        let (wwid, address) = (lun.name.clone(), path.address.clone());
        let request = Request::Open { wwid, address: address.clone(), may_change };
        let (mut stream, Reply::Opened { transfer_bytes }) = lun.ask(request).await? else {
            return Err(unexpected());
        };
        let state = Rc::new(State::default());
        let session = Self { address, transfer_bytes, state: state.clone() };
        tokio::task::spawn_local(async move {
            let (replies, requests) = stream.split();
            tokio::select! {
                // A session that has ended sends nothing more.
                biased;
                _ = state.ended.wait() => {}
                Err(fault) = state.receive(BufReader::new(replies)) => state.end(&fault),
                Err(fault) = state.send(requests) => state.end(&fault),
            }
        });
        Ok(session.into())
    }

    pub(super) fn end(&self, fault: &Fault) {
        self.state.end(fault);
    }
}

impl State {
    fn end(&self, fault: &Fault) {
        if self.ended.set(()).is_ok() {
            self.traffic.borrow_mut().end_all(fault);
        }
    }

    fn next_request(&self) -> Option<Request> {
        let reset = self.resets.borrow_mut().pop().map(|Tag(tag)| Request::Reset { tag });
        reset.or_else(|| {
            let (Tag(tag), _, command) = self.traffic.borrow_mut().next(WINDOW)?;
            Some(Request::Run { tag, command })
        })
    }

    async fn send(&self, mut to: impl AsyncWrite + Unpin) -> Result<Infallible, Fault> {
        loop {
            match self.next_request() {
                Some(request) => to.write_all(&messages::encode(&request)).await?,
                None => self.wake.notified().await,
            }
        }
    }

    async fn receive(&self, mut from: impl AsyncRead + Unpin) -> Result<Infallible, Fault> {
        loop {
            let (tag, answer) = match next_reply(&mut from).await? {
                Reply::Answer { tag, answer } => (tag, answer.into_result()),
                Reply::Reset { tag, failure: None } => (tag, Ok(Bytes::new())),
                Reply::Reset { tag, failure: Some(why) } => {
                    let what = "it has refused LOGICAL UNIT RESET, or has not answered in time";
                    (tag, Err(Fault::Lost(format!("{what} ({why})"))))
                }
                _ => return Err(unexpected()),
            };
            self.traffic.borrow_mut().answer(Tag(tag), answer);
            self.wake.notify_one();
        }
    }
}

impl Link for Session {
    /// The kernel logs in again by itself, and multipathd may take any unit attention.
    const MAY_MISS_EVENTS: bool = true;

    fn traffic(&self) -> RefMut<'_, Traffic> {
        self.state.traffic.borrow_mut()
    }

    fn wake(&self) {
        self.state.wake.notify_one();
    }

    fn reset(&self, channel: ChannelId) -> Result<Completion, Fault> {
        let (tag, _, completion) = self.traffic().reset(channel)?;
        self.state.resets.borrow_mut().push(tag);
        Ok(completion)
    }

    fn has_immediate_data(&self) -> bool {
        false
    }

    fn transfer_bytes(&self) -> u64 {
        self.transfer_bytes
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.end(&Fault::Lost("the session has ended".into()));
    }
}
