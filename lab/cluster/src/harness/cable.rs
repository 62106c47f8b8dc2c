//! A TCP relay that fails as a path to an array does.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use socket2::{SockFilter, SockRef};

/// How a [`Cable`] fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CableFault {
    /// Its connections are closed, as when a controller restarts.
    Closed,
    /// The client's packets are dropped, and neither end is told.
    Cut,
    /// Packets are acknowledged and nothing is passed on, as when a controller hangs.
    Silent,
}

/// Relays connections to a server. What it holds back during a fault is delivered afterwards.
pub struct Cable {
    listener: TcpListener,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    mended: Condvar,
}

#[derive(Default)]
struct State {
    fault: Option<CableFault>,
    clients: Vec<Arc<TcpStream>>,
    sent_bytes: usize,
    delay: Duration,
}

impl Cable {
    /// Listens on a free port of the loopback.
    pub fn new(server: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let cable = Self { listener: listener.try_clone()?, shared: Arc::default() };
        let shared = cable.shared.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten().map(Arc::new) {
                let mut state = shared.state.lock();
                if state.fault != Some(CableFault::Closed) {
                    state.clients.push(client.clone());
                    let shared = shared.clone();
                    thread::spawn(move || {
                        let _ = shared.relay(&client, server);
                        shared.state.lock().clients.retain(|it| !Arc::ptr_eq(it, &client));
                    });
                }
            }
        });
        Ok(cable)
    }

    /// Where clients connect.
    pub fn address(&self) -> SocketAddr {
        self.listener.local_addr().expect("it is bound")
    }

    /// How much it has passed on to the server.
    pub fn sent_bytes(&self) -> usize {
        self.shared.state.lock().sent_bytes
    }

    /// How many connections it carries.
    pub fn connections(&self) -> usize {
        self.shared.state.lock().clients.len()
    }

    /// Holds whatever it relays for this long, in each direction.
    pub fn delay_by(&self, delay: Duration) {
        self.shared.state.lock().delay = delay;
    }

    /// Makes it fail until [`Self::mend`].
    pub fn fail(&self, fault: CableFault) -> io::Result<()> {
        let mut state = self.shared.state.lock();
        state.fault = Some(fault);
        match fault {
            CableFault::Closed => {
                state.clients.iter().for_each(|it| drop(it.shutdown(Shutdown::Both)))
            }
            CableFault::Cut => {
                // The one instruction `ret #0`.
                let drop_all = [SockFilter::new(0x06, 0, 0, 0)];
                self.sockets(&state).try_for_each(|socket| socket.attach_filter(&drop_all))?;
            }
            CableFault::Silent => {}
        }
        Ok(())
    }

    /// Ends the fault.
    pub fn mend(&self) {
        let mut state = self.shared.state.lock();
        // It fails on a socket that has no filter.
        self.sockets(&state).for_each(|socket| drop(socket.detach_filter()));
        state.fault = None;
        self.shared.mended.notify_all();
    }

    fn sockets<'a>(&'a self, state: &'a State) -> impl Iterator<Item = SockRef<'a>> {
        state.clients.iter().map(SockRef::from).chain([SockRef::from(&self.listener)])
    }
}

impl Shared {
    fn relay(&self, client: &TcpStream, server: SocketAddr) -> io::Result<()> {
        let server = TcpStream::connect(server)?;
        client.set_nodelay(true).and(server.set_nodelay(true))?;
        thread::scope(|scope| {
            scope.spawn(|| self.pass(&server, client, |_| 0));
            self.pass(client, &server, |len| len)
        })
    }

    fn pass(
        &self,
        mut from: &TcpStream,
        mut to: &TcpStream,
        counted: fn(usize) -> usize,
    ) -> io::Result<()> {
        let mut buffer = [0; 16 << 10];
        loop {
            let len = from.read(&mut buffer).unwrap_or(0);
            let mut state = self.state.lock();
            self.mended
                .wait_while(&mut state, |it| it.fault.is_some_and(|it| it != CableFault::Closed));
            state.sent_bytes += counted(len);
            let delay = state.delay;
            drop(state);
            thread::sleep(delay);
            if len == 0 || to.write_all(&buffer[..len]).is_err() {
                return to.shutdown(Shutdown::Both);
            }
        }
    }
}
