//! A TCP relay that holds requests back, as a paused host or a slow network does.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};

/// Relays connections to a server. It starts wide open.
pub struct Valve {
    address: SocketAddr,
    shared: Arc<Shared>,
}

struct Shared {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    /// How many more bytes may go to the server.
    allowance: usize,
    governs_new: bool,
    governed: usize,
    /// The connections that have bytes waiting at the valve.
    holding: usize,
}

impl Valve {
    /// Listens on a free port of the loopback.
    pub fn new(server: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let state =
            Mutex::new(State { allowance: usize::MAX, governs_new: true, governed: 0, holding: 0 });
        let shared = Arc::new(Shared { state, changed: Condvar::new() });
        let valve = Self { address: listener.local_addr()?, shared: shared.clone() };
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let shared = shared.clone();
                thread::spawn(move || {
                    let governed = shared.state.lock().governs_new;
                    shared.state.lock().governed += usize::from(governed);
                    let _ = relay(client, server, governed.then_some(&shared));
                    shared.state.lock().governed -= usize::from(governed);
                });
            }
        });
        Ok(valve)
    }

    /// Where clients connect.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Lets about `bytes` more go to the server, and then shuts.
    pub fn allow(&self, bytes: usize) {
        self.shared.state.lock().allowance = bytes;
        self.shared.changed.notify_all();
    }

    /// Whether the allowance is used up.
    pub fn is_shut(&self) -> bool {
        self.shared.state.lock().allowance == 0
    }

    /// Whether it is shut, and bytes are waiting.
    pub fn is_holding(&self) -> bool {
        self.shared.state.lock().holding > 0
    }

    /// Lets connections made from now on pass freely.
    pub fn spare_new_connections(&self) {
        self.shared.state.lock().governs_new = false;
    }

    /// Whether every connection that was not spared has delivered all it had, and ended.
    pub fn is_drained(&self) -> bool {
        self.shared.state.lock().governed == 0
    }
}

fn relay(mut client: TcpStream, server: SocketAddr, valve: Option<&Shared>) -> io::Result<()> {
    let mut server = TcpStream::connect(server)?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let (mut to_client, mut from_server) = (client.try_clone()?, server.try_clone()?);
    let answers = thread::spawn(move || {
        let _ = io::copy(&mut from_server, &mut to_client);
        to_client.shutdown(Shutdown::Both)
    });
    let mut buffer = [0; 4096];
    while let Ok(len @ 1..) = client.read(&mut buffer) {
        if let Some(valve) = valve {
            let mut state = valve.state.lock();
            state.holding += 1;
            valve.changed.wait_while(&mut state, |state| state.allowance == 0);
            state.holding -= 1;
            state.allowance = state.allowance.saturating_sub(len);
        }
        server.write_all(&buffer[..len])?;
    }
    server.shutdown(Shutdown::Write)?;
    let _ = answers.join();
    Ok(())
}
