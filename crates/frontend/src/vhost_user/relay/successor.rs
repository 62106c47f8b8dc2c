//! Handing a VMM's connection to the daemon that follows the relay's own.
//!
//! The relay connects to the attachment's own address, as any VMM may. That is its proof: the
//! address stamps the connection with the generation that the VMM had, so a guest that was forced
//! out meanwhile gets errors. The relay then sets the device up with ordinary vhost-user messages,
//! which is all the state that two releases have to agree on. Last, it sends the VMM's socket, and
//! the new daemon's relay carries on with that. So relays never form a chain.

use std::io::{self, Read};
use std::os::unix::net::UnixStream;
use std::path::Path;

use vhost::vhost_user::message::FrontendReq;

use super::message::{Message, Received};

/// A connection to the attachment's address, which a daemon may not have accepted yet.
pub struct Successor(UnixStream);

/// A [`Successor`] that has answered.
pub struct Ready(UnixStream);

impl Successor {
    /// Never waits. Its socket becomes readable when a daemon answers, or refuses it.
    pub fn call(address: &Path) -> io::Result<Self> {
        let socket = UnixStream::from(mio::net::UnixStream::connect(address)?);
        socket.set_nonblocking(false)?;
        ping().packet().write(&socket)?;
        Ok(Self(socket))
    }

    pub fn socket(&self) -> &UnixStream {
        &self.0
    }

    pub fn greet(self) -> io::Result<Ready> {
        Received::read(&self.0).map(|_| Ready(self.0))
    }
}

impl Ready {
    /// After an error, the VMM's connection is still this relay's. `hand_over` must send that connection's socket.
    ///
    /// There is no timeout. Once the new daemon may be serving the rings, this relay must not tell
    /// the VMM that they have stopped.
    pub fn take_over(
        mut self,
        setup: Vec<Message>,
        hand_over: impl FnOnce(&UnixStream) -> io::Result<()>,
    ) -> io::Result<()> {
        // The reply to the last message shows that the daemon has accepted all the others.
        for message in setup.into_iter().chain([ping()]) {
            message.packet().write(&self.0)?;
            if message.expects_reply(false) {
                Received::read(&self.0)?;
            }
        }
        hand_over(&self.0)?;
        // The new relay hangs up here once it has the VMM's socket. If this one hung up first, that
        // could be taken for the VMM's doing.
        let _ = self.0.read(&mut [0]);
        Ok(())
    }
}

fn ping() -> Message {
    Message::new(FrontendReq::GET_FEATURES, &[])
}
