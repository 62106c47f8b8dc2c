//! Volumes on the test array, which compares tokens itself. [`wire`] has its protocol.

mod dial;
mod link;
mod yielding_stream;

use std::collections::HashMap;
use std::ops::Range;
use std::rc::Rc;
use std::{fmt, io};

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use tandem_log::Epoch;
use tandem_protocol::{
    ArrayError, ArrayOp, DiskOnVolume, Growth, MAX_ARRAY_BYTES, OpId, SessionsOf, Token, Volume,
    VolumeId,
};

use self::dial::dial;
use self::link::ArrayConnection;
use crate::backend::{Backend, Connect, OnHost, Session};
use crate::recheck::Recheck;
use crate::types::{has_port, is_volume_name};
use crate::wire::{self, Answer, Call, Request, Response};
use crate::{AdminError, Adopted, ArrayStats, BadUri, ClientOptions, VolumeFault, VolumeInfo};

/// A host's connections to test arrays, by address.
#[derive(Default)]
pub(crate) struct Links(HashMap<String, Rc<ArrayConnection>>);

/// One test array, for calls that each have a connection of their own.
pub(crate) struct TestArray {
    pub address: String,
    pub options: ClientOptions,
}

/// `tandem://HOST:PORT/NAME`: the file `NAME.raw` of a test array.
pub(crate) struct TestVolume {
    array: TestArray,
    name: String,
    identity: Option<VolumeId>,
}

impl TestVolume {
    /// Parses what follows `tandem://`.
    pub(crate) fn parse(
        text: &str,
        identity: Option<VolumeId>,
        options: &ClientOptions,
    ) -> Result<Self, BadUri> {
        let (address, name) = text.split_once('/').ok_or(BadUri("names no volume"))?;
        if !has_port(address) {
            return Err(BadUri("has no port"));
        }
        if !is_volume_name(name) {
            return Err(BadUri("needs a name of letters, digits, '-', '_' and '.'"));
        }
        let array = TestArray { address: address.to_owned(), options: options.clone() };
        Ok(Self { array, name: name.to_owned(), identity })
    }

    pub(crate) async fn create(&self, size_bytes: u64) -> Result<VolumeInfo, AdminError> {
        self.array.volume_call(Call::Create { volume: self.name.clone(), size_bytes }).await
    }

    pub(crate) async fn inject(&self, fault: VolumeFault) -> Result<(), AdminError> {
        self.array.call(Call::Inject { volume: self.name.clone(), fault }, |_| Some(())).await
    }

    /// `None` if the range has a bad sector.
    async fn read(&self, Range { start, end }: Range<u64>) -> Result<Option<Bytes>, AdminError> {
        let peek = Call::Peek { volume: self.name.clone(), offset: start, len: end - start };
        match self.array.exchange(peek).await? {
            Ok(Answer::Data(data)) => Ok(Some(data)),
            Ok(_) => Err(self.array.wrong_answer()),
            Err(ArrayError::Medium) => Ok(None),
            Err(error) => Err(refused(&error)),
        }
    }
}

impl fmt::Display for TestVolume {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "tandem://{}/{}", self.array.address, self.name)
    }
}

#[async_trait]
impl Backend for TestVolume {
    fn to_stored(&self) -> String {
        self.to_string()
    }

    async fn inspect(&self) -> Result<VolumeInfo, AdminError> {
        self.array.volume_call(Call::Inspect { volume: self.name.clone() }).await
    }

    async fn adopt(&self, journal: Range<u64>, _: bool) -> Result<Adopted, AdminError> {
        let (uri, identity) = (self.to_stored(), self.identity.clone());
        let volume = Volume { uri, identity, journal_bytes: journal.end - journal.start };
        let fence_epoch = self.inspect().await?.fence.epoch;
        Ok(Adopted { volume, fence_epoch, warnings: Vec::new(), objection: None })
    }

    async fn grow(&self, from: &Volume, size_bytes: u64) -> Result<Growth, AdminError> {
        let end = size_bytes + from.journal_bytes;
        let (volume, identity) = (self.name.clone(), self.identity.clone());
        self.array.volume_call(Call::Grow { volume, identity, size_bytes: end }).await?;
        let (from, volume) = (from.clone(), from.clone());
        Ok(Growth { size_bytes, from, volume, moves_journal_until: Some(end) })
    }

    async fn read_spare(&self, journal: Range<u64>) -> Result<(Vec<u8>, Option<u64>), AdminError> {
        let mut ring = Vec::new();
        for offset in journal.clone().step_by(MAX_ARRAY_BYTES as usize) {
            let data = self.read(offset..journal.end.min(offset + MAX_ARRAY_BYTES)).await?;
            ring.extend_from_slice(&data.ok_or_else(|| refused(&ArrayError::Medium))?);
        }
        Ok((ring, None))
    }

    async fn peek(
        &self,
        [first, second]: [Range<u64>; 2],
    ) -> Result<(Token, [Option<Bytes>; 2]), AdminError> {
        let bytes = [self.read(first).await?, self.read(second).await?];
        Ok((self.inspect().await?.fence, bytes))
    }

    async fn fence(&self, token: Token) -> Result<(), AdminError> {
        let (volume, identity) = (self.name.clone(), self.identity.clone());
        match self.array.exchange(Call::Io { volume, identity, token, op: ArrayOp::Fence }).await? {
            Ok(_) | Err(ArrayError::Fenced | ArrayError::TokenUsed) => Ok(()),
            Err(error) => Err(refused(&error)),
        }
    }

    async fn zero(
        &self,
        parts: Vec<Range<u64>>,
        epoch: Epoch,
        _: Recheck,
    ) -> Result<(), AdminError> {
        let token = Token { epoch, connection: 0 };
        let zero = |Range { start: offset, end }| ArrayOp::Zero {
            offset,
            len: end - offset,
            unmap: false,
            durable: true,
        };
        let call =
            |op| Call::Io { volume: self.name.clone(), identity: self.identity.clone(), token, op };
        let ops = [ArrayOp::Fence].into_iter().chain(parts.into_iter().map(zero));
        let answer = self.array.exchange_all(ops.map(call).collect()).await?;
        answer.map(drop).map_err(|error| refused(&error))
    }

    /// Its fence binds only Tandem's hosts, so there is nothing to undo.
    async fn give_back(&self, _: Epoch, _: Recheck) -> Result<(), AdminError> {
        Ok(())
    }

    /// It never forgets its fence.
    async fn write_first_superblock(
        &self,
        _: [u64; 2],
        _: Bytes,
        _: Recheck,
    ) -> Result<bool, AdminError> {
        Ok(false)
    }
}

impl Connect for OnHost<'_, TestVolume, Links> {
    fn prepare(&mut self, _: DiskOnVolume) -> LocalBoxFuture<'static, ()> {
        Box::pin(async {})
    }

    fn session(&mut self, _: DiskOnVolume, token: Token) -> Rc<dyn Session> {
        let TestVolume { array: TestArray { address, options }, name, identity } = &self.volume;
        let link = self.shared.0.entry(address.clone()).or_insert_with(|| {
            ArrayConnection::spawn(address.clone(), options.clone(), self.host.complete.clone())
        });
        let (volume, identity) = (name.clone(), identity.clone());
        Rc::new(TestSession { link: link.clone(), volume, identity, token })
    }

    /// The array compares the token of every request, and never forgets its fence.
    fn end_sessions(
        &mut self,
        _: SessionsOf,
        _: Option<String>,
    ) -> LocalBoxFuture<'static, Result<(), ArrayError>> {
        Box::pin(async { Ok(()) })
    }
}

struct TestSession {
    link: Rc<ArrayConnection>,
    volume: String,
    identity: Option<VolumeId>,
    token: Token,
}

impl Session for TestSession {
    fn submit(self: Rc<Self>, op: OpId, request: ArrayOp) {
        let identity =
            self.identity.as_ref().filter(|_| matches!(request, ArrayOp::Fence)).cloned();
        let (volume, token) = (self.volume.clone(), self.token);
        self.link.submit(op, Call::Io { volume, identity, token, op: request });
    }

    fn release(self: Rc<Self>) {
        self.link.release(self.volume.clone(), self.token);
    }
}

impl TestArray {
    pub(crate) async fn stats(&self) -> Result<ArrayStats, AdminError> {
        self.call(Call::Stats, |answer| match answer {
            Answer::Stats(stats) => Some(stats),
            _ => None,
        })
        .await
    }

    async fn volume_call(&self, call: Call) -> Result<VolumeInfo, AdminError> {
        self.call(call, |answer| match answer {
            Answer::Volume(info) => Some(info),
            _ => None,
        })
        .await
    }

    async fn call<T>(
        &self,
        call: Call,
        expected: fn(Answer) -> Option<T>,
    ) -> Result<T, AdminError> {
        let answer = self.exchange(call).await?.map_err(|error| refused(&error))?;
        expected(answer).ok_or_else(|| self.wrong_answer())
    }

    async fn exchange(&self, call: Call) -> Result<Result<Answer, ArrayError>, AdminError> {
        self.exchange_all(vec![call]).await
    }

    /// Makes calls in turn on one connection, to which a token is bound. Returns the first refusal, or the last answer.
    async fn exchange_all(
        &self,
        calls: Vec<Call>,
    ) -> Result<Result<Answer, ArrayError>, AdminError> {
        let exchange = dial(&self.address, &self.options, async |mut reader, mut writer| {
            let mut result = Ok(Answer::Data(Bytes::new()));
            for (id, call) in (0..).zip(calls) {
                writer.send(&Request { id, call }).await?;
                writer.flush().await?;
                result = reader.receive::<Response>().await?.result;
                if result.is_err() {
                    break;
                }
            }
            Ok(result)
        });
        exchange.await.map_err(|source| self.unreachable(source))
    }

    fn unreachable(&self, source: io::Error) -> AdminError {
        AdminError::Unreachable { address: self.address.clone(), source }
    }

    fn wrong_answer(&self) -> AdminError {
        self.unreachable(wire::invalid("it answered another question"))
    }
}

fn refused(error: &ArrayError) -> AdminError {
    AdminError::Refused(error.to_string())
}
