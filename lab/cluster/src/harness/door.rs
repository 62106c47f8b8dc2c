//! A TCP relay that turns some connections away, and keeps those that it has.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::Mutex;

/// Relays connections to a server. It starts open.
pub struct Door {
    address: SocketAddr,
    state: Arc<Mutex<State>>,
}

/// What a [`Door`] does when a client sends certain bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reaction {
    /// It passes them on, and shuts.
    Shut,
    /// It closes that connection.
    HangUp,
    /// It drops them, and says nothing.
    Ignore,
}

#[derive(Default)]
struct State {
    is_shut: bool,
    trigger: Option<(&'static [u8], Reaction)>,
    admitted: usize,
}

impl Door {
    /// Listens on a free port of the loopback.
    pub fn new(server: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let door = Self { address: listener.local_addr()?, state: Arc::default() };
        let state = door.state.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten().filter(|_| !state.lock().is_shut) {
                state.lock().admitted += 1;
                let state = state.clone();
                thread::spawn(move || relay(client, server, &state));
            }
        });
        Ok(door)
    }

    /// Where clients connect.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// How many connections it has let in.
    pub fn admitted(&self) -> usize {
        self.state.lock().admitted
    }

    /// Closes every new connection at once.
    pub fn shut(&self) {
        self.state.lock().is_shut = true;
    }

    /// Reacts whenever a client sends these bytes in one piece.
    pub fn react_to(&self, bytes: &'static [u8], reaction: Reaction) {
        self.state.lock().trigger = Some((bytes, reaction));
    }

    /// Lets new connections in, and reacts to nothing.
    pub fn open(&self) {
        let mut state = self.state.lock();
        (state.is_shut, state.trigger) = (false, None);
    }
}

fn relay(mut client: TcpStream, server: SocketAddr, state: &Mutex<State>) -> io::Result<()> {
    let mut server = TcpStream::connect(server)?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let (mut to_client, mut from_server) = (client.try_clone()?, server.try_clone()?);
    thread::spawn(move || {
        let _ = io::copy(&mut from_server, &mut to_client);
        to_client.shutdown(Shutdown::Both)
    });
    let mut buffer = vec![0; 1 << 16];
    while let Ok(len @ 1..) = client.read(&mut buffer) {
        let sent = &buffer[..len];
        let mut state = state.lock();
        let seen =
            state.trigger.filter(|(bytes, _)| sent.windows(bytes.len()).any(|it| it == *bytes));
        match seen.map(|(_, reaction)| reaction) {
            Some(Reaction::Shut) => state.is_shut = true,
            Some(Reaction::HangUp) => break,
            Some(Reaction::Ignore) => continue,
            None => {}
        }
        drop(state);
        server.write_all(sent)?;
    }
    server.shutdown(Shutdown::Write)
}
