//! Joins a guest on another machine to one of this host's sockets.
//!
//! The caller sends the length of the socket's name in one byte, and then that name. All that
//! follows is copied both ways.

use std::ffi::OsStr;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::path::Path;

use anyhow::{Context, Result};

pub fn dial(machine: &str, socket: &str) -> io::Result<TcpStream> {
    let len = u8::try_from(socket.len()).map_err(io::Error::other)?;
    let mut stream = TcpStream::connect(machine)?;
    stream.write_all(&[&[len], socket.as_bytes()].concat())?;
    Ok(stream)
}

pub fn serve(address: SocketAddr, sockets: &Path) -> Result<()> {
    let listener = TcpListener::bind(address);
    answer_callers(&listener.with_context(|| format!("cannot listen on {address}"))?, sockets)
}

fn answer_callers(listener: &TcpListener, sockets: &Path) -> Result<()> {
    loop {
        let ((guest, _), sockets) = (listener.accept()?, sockets.to_owned());
        std::thread::spawn(move || join(&guest, &sockets));
    }
}

fn join(mut guest: &TcpStream, sockets: &Path) -> io::Result<()> {
    guest.set_nodelay(true)?;
    let mut len = [0];
    guest.read_exact(&mut len)?;
    let mut name = vec![0; len[0].into()];
    guest.read_exact(&mut name)?;
    let name =
        Path::new(OsStr::from_bytes(&name)).file_name().ok_or(io::ErrorKind::InvalidInput)?;
    let host = &UnixStream::connect(sockets.join(name))?;
    std::thread::scope(|scope| {
        scope.spawn(|| {
            copy(guest, host);
            host.shutdown(Shutdown::Both)
        });
        copy(host, guest);
        guest.shutdown(Shutdown::Both)
    })
}

/// Until either end closes or fails.
fn copy(mut from: impl Read, mut to: impl Write) {
    let mut buffer = vec![0; 64 << 10];
    while let Ok(len @ 1..) = from.read(&mut buffer)
        && to.write_all(&buffer[..len]).is_ok()
    {}
}

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn a_caller_reaches_only_the_sockets_in_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let sockets = dir.path().join("sockets");
        std::fs::create_dir(&sockets).unwrap();
        for path in [sockets.join("inside"), dir.path().join("outside")] {
            let socket = UnixListener::bind(path).unwrap();
            std::thread::spawn(move || socket.accept()?.0.write_all(b"hello"));
        }
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || answer_callers(&listener, &sockets));
        let greeting = |name| io::read_to_string(dial(&address, name).unwrap()).unwrap();
        assert_eq!([greeting("inside"), greeting("../outside")], ["hello", ""]);
    }
}
