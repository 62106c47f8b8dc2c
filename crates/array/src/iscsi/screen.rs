//! Reads a target's answers before libiscsi does.
//!
//! A SCSI Response has a response code as well as a status, and the status means nothing unless that
//! code is zero (RFC 7143, 11.4.2). libiscsi 1.19 drops the code, so a command that has failed can pass
//! for GOOD. It is therefore given one end of a pair of sockets in place of its TCP connection. The
//! screen copies bytes both ways, and gives such an answer a status that says what has happened.
//!
//! It answers the target's pings too. libiscsi would number its answer like the data of a write that it is sending, find
//! that number too old, and end the connection.
//!
//! It also keeps stale commands from leaving this host. The LUN may have no reservation left to stop them.

mod commands;

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Instant;

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, copy, sink};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::watch;
use tokio::time::{interval, timeout};

use self::commands::{Ping, pass_commands};
use crate::liveness;
use crate::scsi::{Fault, TARGET_FAILURE, field};

const BUFFER_BYTES: usize = 128 << 10;
const HEADER_BYTES: usize = 48;
const DIGEST_BYTES: usize = 4;
const STATUS_AT: usize = 3;
/// Where a PDU has its Target Transfer Tag. A ping that has all ones there wants no answer.
const TRANSFER_TAG: Range<usize> = 20..24;
const NOP_IN: u8 = 0x20;
const SCSI_RESPONSE: u8 = 0x21;
const LOGIN_RESPONSE: u8 = 0x23;
const DATA_IN: u8 = 0x25;
/// The flag of a Data-In that has its command's status.
const HAS_STATUS: u8 = 0x01;
/// Where a PDU has its Initiator Task Tag. A ping that has all ones there answers nothing.
const TASK_TAG: Range<usize> = 16..20;
/// The flags of the login response that begins the full feature phase: transit, and the next stage.
const LOGGED_IN: u8 = 0x83;

pub(super) struct Screen {
    target: TcpStream,
    library: UnixStream,
    connected_at: Instant,
    /// The URI has no user, so the login must not offer CHAP.
    pub(super) has_no_user: bool,
    pub(super) terms: Arc<Terms>,
}

/// What the target allows a session, which libiscsi keeps to itself.
#[derive(Default)]
pub(super) struct Terms {
    no_immediate_data: AtomicBool,
    /// Each header has a digest, now that the login is over.
    has_digests: AtomicBool,
    /// How many commands it has had room for since the login, by its MaxCmdSN. It wraps.
    granted: AtomicU32,
    /// Its TargetPortalGroupTag. A login replaces sessions only within that group.
    pub portal_group: OnceLock<u16>,
    /// How many commands it had room for when it answered the first one.
    pub window: OnceLock<u32>,
    /// It has closed or reset the connection.
    pub has_hung_up: AtomicBool,
}

impl Terms {
    pub(super) fn has_immediate_data(&self) -> bool {
        !self.no_immediate_data.load(Relaxed)
    }

    /// How many places of the command window are free, after this many commands.
    pub(super) fn free_places(&self, sent: u32) -> usize {
        self.granted.load(Relaxed).wrapping_sub(sent).cast_signed().try_into().unwrap_or(0)
    }
}

impl Screen {
    /// Waits until `socket` has connected. Also returns the socket that libiscsi is to use instead.
    pub(super) async fn on(socket: OwnedFd) -> io::Result<(Self, OwnedFd)> {
        let target = TcpStream::from_std(socket.into())?;
        timeout(liveness::CONNECT_WITHIN, target.writable()).await??;
        if let Some(error) = target.take_error()? {
            return Err(error);
        }
        liveness::discard_when_stale(target.as_fd())?;
        let (library, other_end) = UnixStream::pair()?;
        let (connected_at, terms) = (Instant::now(), Arc::default());
        Ok((
            Self { target, library, connected_at, has_no_user: false, terms },
            other_end.into_std()?.into(),
        ))
    }

    /// Another descriptor of the connection, which keeps that open after the screen has gone.
    pub(super) fn copy_socket(&self) -> io::Result<OwnedFd> {
        self.target.as_fd().try_clone_to_owned()
    }

    /// Ends before it sends anything more, if this process has been paused. Otherwise `watch` wakes it in time.
    pub(super) async fn run(self) -> Result<Infallible, Fault> {
        let mut ran_at = self.connected_at;
        let mut relay = pin!(self.relay());
        poll_fn(|context| match std::mem::replace(&mut ran_at, Instant::now()).elapsed() {
            pause if pause < liveness::STALE_AFTER => relay.as_mut().poll(context),
            pause => {
                Poll::Ready(Err(Fault::Lost(format!("this host stood still for {pause:.0?}"))))
            }
        })
        .await
    }

    /// If the target closes the connection, libiscsi learns that after the last of its answers.
    async fn relay(mut self) -> Result<Infallible, Fault> {
        let socket = self.copy_socket()?;
        let (mut from_target, mut to_target) = self.target.split();
        let (from_library, mut to_library) = self.library.split();
        let (pings, mut unanswered) = watch::channel(None);
        let commands = async {
            // A connection that has broken fails to read too.
            let mut from_library = BufReader::with_capacity(BUFFER_BYTES, from_library);
            if self.has_no_user {
                let _ = withdraw_chap(&mut from_library, &mut to_target).await;
            }
            let _ = pass_commands(&mut from_library, &mut to_target, &mut unanswered, &self.terms)
                .await;
            Ok(())
        };
        let answers = async {
            let mut answers = Answers { terms: self.terms.clone(), ..Answers::default() };
            let mut buffer = Vec::with_capacity(BUFFER_BYTES);
            loop {
                let read = from_target.read_buf(&mut buffer).await;
                let is_reset = |it: &io::Error| it.kind() == io::ErrorKind::ConnectionReset;
                let has_hung_up = read.as_ref().map_or_else(is_reset, |len| *len == 0);
                answers.terms.has_hung_up.store(has_hung_up, Relaxed);
                if read? == 0 {
                    break;
                }
                answers.check(&mut buffer)?;
                if let Some(ping) = answers.ping.take() {
                    pings.send_replace(Some(ping));
                }
                to_library.write_all(&buffer).await?;
                buffer.clear();
            }
            Ok::<_, Fault>(to_library.shutdown().await?)
        };
        tokio::try_join!(commands, answers, watch(&socket)).map(|((), (), never)| never)
    }
}

/// Passes on the first request of a login, with no offer of CHAP.
///
/// tgt ends an older session of the same name only at the end of the security stage. libiscsi goes
/// through that stage only if it has a user, and LIO would then take up its offer of CHAP.
async fn withdraw_chap(
    library: &mut (impl AsyncRead + Unpin),
    target: &mut (impl AsyncWrite + Unpin),
) -> Result<(), Fault> {
    let mut header = [0; HEADER_BYTES];
    library.read_exact(&mut header).await?;
    let mut offer = vec![0; (field(&header, 5, 3)? as usize).next_multiple_of(4)];
    library.read_exact(&mut offer).await?;
    let keys = offer.split(|byte| *byte == 0).filter(|key| !key.is_empty());
    let keys =
        keys.map(|key| if key.starts_with(b"AuthMethod=") { b"AuthMethod=None" } else { key });
    let mut text: Vec<u8> = keys.flat_map(|key| key.iter().chain(&[0])).copied().collect();
    header[5..8].copy_from_slice(&(text.len() as u32).to_be_bytes()[1..]);
    text.resize(text.len().next_multiple_of(4), 0);
    Ok(target.write_all(&[&header[..], &text].concat()).await?)
}

/// Returns once the connection has been closed or has broken. It sends nothing, and discards what arrives.
pub(super) async fn outlast_connection(socket: OwnedFd) -> Result<(), Fault> {
    let (mut stream, mut sink) = (TcpStream::from_std(socket.try_clone()?.into())?, sink());
    tokio::select! {
        read = copy(&mut stream, &mut sink) => Ok(read.map(drop)?),
        Err(fault) = watch(&socket) => Err(fault),
    }
}

async fn watch(socket: &OwnedFd) -> Result<Infallible, Fault> {
    let mut checks = interval(liveness::CHECK_EVERY);
    loop {
        checks.tick().await;
        liveness::check(socket.as_fd())?;
        liveness::discard_when_stale(socket.as_fd())?;
    }
}

fn digest(pdu: &[u8]) -> u32 {
    crc_fast::checksum(Crc32Iscsi, &pdu[..HEADER_BYTES]) as u32
}

/// Follows the target's PDUs through a stream of bytes. We never ask for data digests.
#[derive(Default)]
struct Answers {
    /// What has come of the present PDU's header and, in a login response, of its text.
    pdu: Vec<u8>,
    /// What is still to come of the PDU before it.
    skip_bytes: usize,
    has_agreed_on_digests: bool,
    digest_bytes: usize,
    /// How each byte of that PDU's digest is to change, the next one lowest.
    digest_change: u32,
    /// The CmdSN of the session's first command.
    first_number: u32,
    /// The last ping that wants an answer, until that is passed on.
    ping: Option<Ping>,
    terms: Arc<Terms>,
}

impl Answers {
    fn check(&mut self, mut bytes: &mut [u8]) -> Result<(), Fault> {
        while !bytes.is_empty() {
            let (skipped, taken);
            (skipped, bytes) = bytes.split_at_mut(self.skip_bytes.min(bytes.len()));
            self.skip_bytes -= skipped.len();
            for byte in skipped.iter_mut().take(DIGEST_BYTES) {
                *byte ^= self.digest_change as u8;
                self.digest_change >>= 8;
            }

            let seen = self.pdu.len();
            (taken, bytes) = bytes.split_at_mut((self.wanted_bytes()? - seen).min(bytes.len()));
            self.pdu.extend_from_slice(taken);
            self.amend(taken, seen);
            if self.pdu.len() == self.wanted_bytes()? {
                self.skip_bytes = self.whole_bytes()? - self.pdu.len();
                self.examine()?;
                self.pdu.clear();
            }
        }
        Ok(())
    }

    fn opcode(&self) -> u8 {
        self.pdu[0] & 0x3f
    }

    /// How much of the present PDU must be seen, as far as is known yet.
    fn wanted_bytes(&self) -> Result<usize, Fault> {
        match self.pdu.len() >= HEADER_BYTES && self.opcode() == LOGIN_RESPONSE {
            true => self.whole_bytes(),
            false => Ok(HEADER_BYTES),
        }
    }

    fn whole_bytes(&self) -> Result<usize, Fault> {
        // No answer has any, and libiscsi would lose its place in the stream.
        if self.pdu[4] != 0 {
            return Err(Fault::Lost("its answer has additional headers".into()));
        }
        let data_bytes = field(&self.pdu, 5, 3)? as usize;
        Ok(HEADER_BYTES + self.digest_bytes + data_bytes.next_multiple_of(4))
    }

    fn is_target_failure(&self) -> bool {
        self.opcode() == SCSI_RESPONSE && self.pdu[2] != 0
    }

    /// Whether the present PDU ends a command or a ping, which frees its place in the window.
    fn is_last_answer(&self) -> bool {
        match self.opcode() {
            SCSI_RESPONSE => true,
            DATA_IN => self.pdu[1] & HAS_STATUS != 0,
            NOP_IN => self.pdu[TASK_TAG] != [0xff; 4],
            _ => false,
        }
    }

    /// Changes the bytes of the present PDU, from the one at `start`, into what libiscsi is to see.
    fn amend(&self, bytes: &mut [u8], start: usize) {
        for (at, byte) in (start..HEADER_BYTES).zip(bytes) {
            if at == STATUS_AT && self.is_target_failure() {
                *byte = TARGET_FAILURE;
            } else if TRANSFER_TAG.contains(&at) && self.opcode() == NOP_IN {
                *byte = 0xff;
            }
        }
    }

    fn examine(&mut self) -> Result<(), Fault> {
        let (expected, last) = (field(&self.pdu, 28, 4)? as u32, field(&self.pdu, 32, 4)? as u32);
        let is_login = self.opcode() == LOGIN_RESPONSE;
        if is_login {
            let mut keys = self.pdu[HEADER_BYTES..].split(|byte| *byte == 0);
            if keys.clone().any(|key| key == b"ImmediateData=No") {
                self.terms.no_immediate_data.store(true, Relaxed);
            }
            let group = keys.clone().find_map(|key| key.strip_prefix(b"TargetPortalGroupTag="));
            if let Some(group) = group.and_then(|it| str::from_utf8(it).ok()?.parse().ok()) {
                let _ = self.terms.portal_group.set(group);
            }
            self.has_agreed_on_digests |= keys.any(|key| key == b"HeaderDigest=CRC32C");
            if self.pdu[1] & LOGGED_IN == LOGGED_IN && self.has_agreed_on_digests {
                self.digest_bytes = DIGEST_BYTES;
                self.terms.has_digests.store(true, Relaxed);
            }
            self.first_number = expected;
        } else if self.is_target_failure() || self.opcode() == NOP_IN {
            let sent = *self.pdu.first_chunk().ok_or(Fault::Short)?;
            let mut passed = sent;
            self.amend(&mut passed, 0);
            if self.digest_bytes > 0 {
                // A digest that was wrong stays wrong.
                self.digest_change = digest(&sent) ^ digest(&passed);
            }
            if self.opcode() == NOP_IN && passed != sent {
                self.ping = Some(Ping(sent));
            }
        }
        // A window never shrinks (RFC 7143, 4.2.2.1).
        let granted = last.wrapping_sub(self.first_number).wrapping_add(1);
        if self.is_last_answer() {
            self.terms.window.get_or_init(|| granted.wrapping_sub(1));
        }
        if is_login || self.terms.free_places(granted) == 0 {
            self.terms.granted.store(granted, Relaxed);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Duration;
    use std::{net, os::unix, thread};

    use socket2::{SockFilter, SockRef};

    use super::*;

    const PAST_THE_LIMIT: Duration = Duration::from_secs(2).saturating_add(liveness::STALE_AFTER);

    /// A screen that runs only within `run_until`.
    struct Wire {
        runtime: tokio::runtime::Runtime,
        screen: tokio::task::JoinHandle<Result<Infallible, Fault>>,
        library: unix::net::UnixStream,
        initiator: net::SocketAddr,
        target: net::TcpStream,
    }

    impl Wire {
        fn new() -> Self {
            let listener = net::TcpListener::bind("127.0.0.1:0").unwrap();
            let socket = net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            socket.set_nonblocking(true).unwrap();
            let (target, initiator) = listener.accept().unwrap();
            target.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            let (screen, library) = runtime.block_on(Screen::on(socket.into())).unwrap();
            let library = unix::net::UnixStream::from(library);
            library.set_nonblocking(false).unwrap();
            Self { screen: runtime.spawn(screen.run()), runtime, library, initiator, target }
        }

        fn run_until(&self, is_done: impl Fn() -> bool) {
            self.runtime.block_on(async {
                while !is_done() && !self.screen.is_finished() {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            });
        }

        /// Has the kernel send a command, and lose it, until the target's filter is detached.
        fn lose_a_command(&mut self) {
            let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
            SockRef::from(&self.target).attach_filter(&[drop_all]).unwrap();
            self.library.write_all(b"write").unwrap();
            self.run_until(|| self.has_unacknowledged_bytes());
        }

        fn has_unacknowledged_bytes(&self) -> bool {
            let ports = [self.initiator, self.target.local_addr().unwrap()];
            let [from, to] = ports.map(|it| format!(":{:04X}", it.port()));
            std::fs::read_to_string("/proc/net/tcp").unwrap().lines().any(|line| {
                let fields: Vec<_> = line.split_whitespace().collect();
                fields[1].ends_with(&from)
                    && fields[2].ends_with(&to)
                    && !fields[4].starts_with("00000000")
            })
        }
    }

    /// Its probes tell the target if the other end has gone.
    fn gets_a_command(mut target: &net::TcpStream) -> bool {
        let _ = SockRef::from(target).detach_filter();
        liveness::keep_alive(target.as_fd()).unwrap();
        matches!(target.read(&mut [0]), Ok(1))
    }

    #[test]
    fn a_session_that_has_ended_sends_nothing_more() {
        let mut wire = Wire::new();
        wire.lose_a_command();
        drop(wire.runtime);
        assert!(!gets_a_command(&wire.target));
    }

    #[test]
    fn the_kernel_gives_up_the_commands_of_a_paused_process() {
        let mut wire = Wire::new();
        wire.lose_a_command();
        thread::sleep(2 * PAST_THE_LIMIT);
        assert!(!gets_a_command(&wire.target));
    }

    #[test]
    fn a_process_that_wakes_from_a_pause_does_not_send_what_it_had_ready() {
        let mut wire = Wire::new();
        wire.library.write_all(b"write").unwrap();
        thread::sleep(PAST_THE_LIMIT);
        wire.run_until(|| rustix::io::ioctl_fionread(&wire.target).unwrap() > 0);
        assert!(!gets_a_command(&wire.target));
    }

    #[test]
    fn a_target_that_stops_reading_for_a_while_keeps_its_session() {
        const BYTES: u64 = 64 << 20;
        let wire = Wire::new();
        let (mut library, target) = (wire.library.try_clone(), wire.target.try_clone().unwrap());
        thread::spawn(move || library.as_mut().unwrap().write_all(&vec![0; BYTES as usize]));
        let reader = thread::spawn(move || {
            thread::sleep(2 * PAST_THE_LIMIT);
            io::copy(&mut target.take(BYTES), &mut io::sink())
        });
        wire.run_until(|| reader.is_finished());
        assert_eq!(reader.join().unwrap().unwrap(), BYTES);
    }

    fn pdu(start: [u8; 3], digest_bytes: usize, data: &[u8]) -> Vec<u8> {
        let mut pdu = [&start[..], &[0], &(data.len() as u32).to_be_bytes()].concat();
        pdu.resize(HEADER_BYTES + digest_bytes, 0xff);
        pdu.extend(data);
        pdu.resize(pdu.len().next_multiple_of(4), 0);
        pdu
    }

    /// What libiscsi gets of a stream that comes in pieces of this size.
    fn screened(stream: &[u8], step: usize) -> Result<Vec<u8>, Fault> {
        let (mut stream, mut answers) = (stream.to_vec(), Answers::default());
        stream.chunks_mut(step).try_for_each(|it| answers.check(it)).map(|()| stream)
    }

    /// The same, for a stream that is all there.
    fn screened_whole(mut stream: Vec<u8>) -> Option<Vec<u8>> {
        let (mut has_agreed, mut digest_bytes, mut rest) = (false, 0, &mut stream[..]);
        while rest.len() > STATUS_AT {
            let (opcode, sent) = (rest[0] & 0x3f, rest.first_chunk::<HEADER_BYTES>().copied());
            if opcode == SCSI_RESPONSE && rest[2] != 0 {
                rest[STATUS_AT] = TARGET_FAILURE;
            }
            if opcode == NOP_IN {
                rest.iter_mut()
                    .take(TRANSFER_TAG.end)
                    .skip(TRANSFER_TAG.start)
                    .for_each(|it| *it = 0xff);
            }
            let Some(header) = sent else { break };
            if header[4] != 0 {
                return None;
            }
            let change = (digest(&header) ^ digest(rest)).to_le_bytes();
            let digest = rest[HEADER_BYTES..].iter_mut().take(digest_bytes);
            digest.zip(change).for_each(|(byte, change)| *byte ^= change);
            let data_bytes = u32::from_be_bytes([0, header[5], header[6], header[7]]) as usize;
            let whole_bytes = HEADER_BYTES + digest_bytes + data_bytes.next_multiple_of(4);
            let Some((pdu, next)) = rest.split_at_mut_checked(whole_bytes) else { break };
            if opcode == LOGIN_RESPONSE {
                let mut keys = pdu[HEADER_BYTES..].split(|byte| *byte == 0);
                has_agreed |= keys.any(|key| key == b"HeaderDigest=CRC32C");
                if has_agreed && header[1] & LOGGED_IN == LOGGED_IN {
                    digest_bytes = DIGEST_BYTES;
                }
            }
            rest = next;
        }
        Some(stream)
    }

    #[test]
    fn a_garbled_stream_in_any_pieces_is_judged_as_the_whole_would_be() {
        let truth = [
            pdu([LOGIN_RESPONSE, 0x04, 0], 0, b"HeaderDigest=CRC32C\0"),
            pdu([LOGIN_RESPONSE, 0x87, 0], 0, &[]),
            pdu([DATA_IN, 0x80, 0], 4, &pdu([SCSI_RESPONSE, 0x80, 1], 4, &[1])),
            pdu([SCSI_RESPONSE, 0x80, 0], 4, &[0; 3]),
            pdu([SCSI_RESPONSE, 0x80, 0], 4, &[]),
        ];
        let (mut rng, mut faults) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..100_000 {
            let mut pdus = truth.clone();
            for _ in 0..rng.usize(..4) {
                let values =
                    [0, 1, 4, NOP_IN, SCSI_RESPONSE, LOGIN_RESPONSE, LOGGED_IN, rng.u8(..)];
                pdus[rng.usize(..truth.len())][rng.usize(..8)] = rng.choice(values).unwrap();
            }
            pdus[rng.usize(..truth.len())][rng.usize(TRANSFER_TAG)] = rng.u8(..);
            let stream = pdus.concat();
            let passed = screened(&stream, rng.usize(1..200)).ok();
            assert_eq!(passed, screened_whole(stream.clone()), "{stream:02x?}");
            faults += usize::from(passed != Some(stream));
        }
        assert!((10_000..90_000).contains(&faults), "{faults}");
    }

    #[test]
    fn only_a_real_response_code_is_noticed_however_the_stream_is_cut() {
        for (text, digest_bytes) in [("A=B\0HeaderDigest=CRC32C\0", 4), ("HeaderDigest=None\0", 0)]
        {
            let failure = |status| {
                let mut pdu = pdu([SCSI_RESPONSE, 0x80, 1], 0, &[]);
                pdu[STATUS_AT] = status;
                [&pdu[..], &digest(&pdu).to_le_bytes()[..digest_bytes]].concat()
            };
            let harmless = [
                pdu([LOGIN_RESPONSE, 0x04, 0], 0, text.as_bytes()),
                pdu([LOGIN_RESPONSE, 0x87, 0], 0, &[]),
                pdu([DATA_IN, 0x80, 0], digest_bytes, &failure(0).repeat(3)[..141]),
                pdu([SCSI_RESPONSE, 0x80, 0], digest_bytes, &[]),
            ];
            let stream =
                |status| [harmless.concat(), failure(status), harmless[3].clone()].concat();
            for step in 1..=stream(0).len() {
                assert_eq!(screened(&stream(0), step), Ok(stream(TARGET_FAILURE)));
            }
        }
    }
}
