//! Telling an array that is gone from one that is slow.
//!
//! A slow or paused array's kernel still acknowledges packets, so only silence at that level
//! counts. `TCP_USER_TIMEOUT` alone will not do: it also fires when the peer merely stops reading.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};

/// How often to call `check`.
pub(crate) const CHECK_EVERY: Duration = Duration::from_millis(500);
/// How long a TCP handshake may take: two SYNs, after which the kernel's backoff grows long.
pub(crate) const CONNECT_WITHIN: Duration = Duration::from_millis(2500);
/// Keeps a caller that retries at once from spinning on a dead array.
pub(crate) const REDIAL_AFTER: Duration = Duration::from_millis(100);
/// How long commands may stay unanswered after their token's release. Then they count as lost, and
/// their connection is closed.
pub(crate) const LINGER_AFTER_RELEASE: Duration = Duration::from_secs(5);

/// How long a command may wait on this host, for a network or a process that stands still, and yet be sent.
pub(crate) const STALE_AFTER: Duration = Duration::from_secs(6);

const SILENCE_MS: u32 = 4000;

/// Has the kernel notice a dead peer while the connection is idle.
pub fn keep_alive(socket: BorrowedFd<'_>) -> io::Result<()> {
    let second = Duration::from_secs(1);
    let keepalive = TcpKeepalive::new().with_time(second).with_interval(second).with_retries(4);
    let socket = SockRef::from(&socket);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_thin_linear_timeouts(true)?;
    socket.set_tcp_keepalive(&keepalive)
}

/// Fails if what was sent goes unanswered. Keepalive is off then, and the kernel would back off
/// for up to two minutes, long after a partition has healed.
pub(crate) fn check(socket: BorrowedFd<'_>) -> io::Result<()> {
    let info = tcp_info(socket)?;
    if info.tcpi_last_ack_recv > SILENCE_MS && info.tcpi_retransmits.max(info.tcpi_probes) >= 2 {
        return Err(io::Error::new(io::ErrorKind::TimedOut, "its machine has gone silent"));
    }
    Ok(())
}

/// Has the kernel discard what it has yet to deliver when the socket is closed, even by SIGKILL, and when that
/// is overdue, even if this process is paused. Each call gives a peer that has merely stopped reading more time.
pub(crate) fn discard_when_stale(socket: BorrowedFd<'_>) -> io::Result<()> {
    let info = tcp_info(socket)?;
    let is_window_shut = info.tcpi_unacked == 0 && info.tcpi_backoff > 0;
    let shut_for_ms = if is_window_shut { info.tcpi_last_data_sent } else { 0 };
    let socket = SockRef::from(&socket);
    socket.set_linger(Some(Duration::ZERO))?;
    socket.set_tcp_user_timeout(Some(STALE_AFTER + Duration::from_millis(shut_for_ms.into())))
}

#[allow(unsafe_code)]
fn tcp_info(socket: BorrowedFd<'_>) -> io::Result<libc::tcp_info> {
    let mut len = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct is all integers, and the kernel writes at most `len` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let into = (&raw mut info).cast();
        match libc::getsockopt(socket.as_raw_fd(), libc::SOL_TCP, libc::TCP_INFO, into, &mut len) {
            0 => Ok(info),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
