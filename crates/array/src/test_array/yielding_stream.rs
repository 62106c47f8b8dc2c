//! A stream that lets the thread's other tasks run after every few microseconds of its work.

use std::io;
use std::os::fd::OwnedFd;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Encrypting this much and copying it to the kernel takes about as long as sending a packet.
const SLICE_BYTES: usize = 8 << 10;

pub(super) struct YieldingStream<S> {
    stream: S,
    /// What lies under the stream. It is corked between slices, so that each need not be a packet.
    socket: OwnedFd,
    corked: bool,
    moved_bytes: usize,
}

impl<S> YieldingStream<S> {
    pub(super) fn new(stream: S, socket: OwnedFd) -> Self {
        Self { stream, socket, corked: false, moved_bytes: 0 }
    }

    fn poll_turn(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if self.moved_bytes < SLICE_BYTES {
            return Poll::Ready(());
        }
        self.moved_bytes = 0;
        pin!(tokio::task::yield_now()).poll(context)
    }

    fn cork(&mut self, corked: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.corked, corked) != corked {
            SockRef::from(&self.socket).set_tcp_cork(corked)?;
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for YieldingStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.poll_turn(context));
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.moved_bytes += buffer.filled().len() - before;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for YieldingStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_turn(context));
        if bytes.len() > SLICE_BYTES {
            self.cork(true)?;
        }
        let slice = &bytes[..bytes.len().min(SLICE_BYTES)];
        let len = ready!(Pin::new(&mut self.stream).poll_write(context, slice))?;
        self.moved_bytes += len;
        Poll::Ready(Ok(len))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.stream).poll_flush(context))?;
        Poll::Ready(self.cork(false))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
