//! A TCP relay that can stop in the middle of a request, as a paused host does.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use parking_lot::{Condvar, Mutex};

/// Relays one connection.
pub struct Valve {
    pub address: SocketAddr,
    /// How many more bytes may go to the array.
    allowance: Arc<(Mutex<usize>, Condvar)>,
}

impl Valve {
    pub fn new(array: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let allowance = Arc::new((Mutex::new(usize::MAX), Condvar::new()));
        let valve = Self { address: listener.local_addr().unwrap(), allowance: allowance.clone() };
        thread::spawn(move || -> io::Result<()> {
            let (mut host, mut array) = (listener.accept()?.0, TcpStream::connect(array)?);
            host.set_nodelay(true).and(array.set_nodelay(true))?;
            let (mut to_host, mut from_array) = (host.try_clone()?, array.try_clone()?);
            thread::spawn(move || {
                let _ = io::copy(&mut from_array, &mut to_host);
                to_host.shutdown(Shutdown::Both)
            });
            let mut buffer = [0; 4096];
            while let len @ 1.. = host.read(&mut buffer)? {
                let mut left = allowance.0.lock();
                allowance.1.wait_while(&mut left, |left| *left == 0);
                *left = left.saturating_sub(len);
                drop(left);
                array.write_all(&buffer[..len])?;
            }
            array.shutdown(Shutdown::Both)
        });
        valve
    }

    /// Lets about `bytes` more through.
    pub fn allow(&self, bytes: usize) {
        *self.allowance.0.lock() = bytes;
        self.allowance.1.notify_all();
    }

    pub fn is_shut(&self) -> bool {
        *self.allowance.0.lock() == 0
    }
}
