//! Keeps histories on a machine whose power stays on.
//!
//! A recorder sends the lines of a history file. An empty line asks for one byte in reply, once
//! all before it is written. The port has no authentication: use it on a test network only.

use std::convert::Infallible;
use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::thread;

use anyhow::{Context, Result};

use super::file::write_line;
use super::{Event, Sink};

/// Far more than the largest read needs, even if each of its sectors came from another write.
const MAX_LINE_BYTES: u64 = 4 << 20;

/// Sends a history to a collector.
pub struct Sender(BufWriter<TcpStream>);

impl Sender {
    /// Connects to `address`, a host and a port.
    pub fn connect(address: &str) -> Result<Self> {
        let stream = TcpStream::connect(address).with_context(|| {
            format!("cannot reach {address}: start `tandem-lab chaos collect` there")
        })?;
        stream.set_nodelay(true)?;
        Ok(Self(BufWriter::new(stream)))
    }
}

impl Sink for Sender {
    fn put(&mut self, event: Event) -> io::Result<()> {
        write_line(&mut self.0, &event)
    }

    fn secure(&mut self) -> io::Result<()> {
        self.0.write_all(b"\n")?;
        self.0.flush()?;
        self.0.get_mut().read_exact(&mut [0])
    }
}

/// Writes each recorder's history to a new file in `folder`, until the process is ended.
pub fn serve(listener: &TcpListener, folder: &Path) -> Result<Infallible> {
    loop {
        let (stream, peer) = listener.accept()?;
        let path = folder.join(format!("{}-{:08x}.history", peer.ip(), fastrand::u32(..)));
        let file =
            File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        thread::spawn(move || {
            if let Err(error) = receive(&stream, file) {
                eprintln!("the history from {peer} stops here: {error}");
            }
        });
    }
}

fn receive(mut stream: &TcpStream, file: File) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let (mut lines, mut out) = (BufReader::new(stream), BufWriter::new(file));
    let mut line = Vec::new();
    loop {
        line.clear();
        (&mut lines).take(MAX_LINE_BYTES).read_until(b'\n', &mut line)?;
        match line.as_slice() {
            b"\n" => {}
            [.., b'\n'] => out.write_all(&line)?,
            _ => return out.flush(),
        }
        // A recorder that loses its power never closes the connection.
        if line == b"\n" || !lines.buffer().contains(&b'\n') {
            out.flush()?;
        }
        if line == b"\n" {
            stream.write_all(b"\n")?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Fact, Recorder, file};

    #[test]
    fn what_is_secured_is_in_the_collectors_file() {
        let folder = tempfile::tempdir().unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (address, path) = (listener.local_addr().unwrap(), folder.path().to_owned());
        thread::spawn(move || serve(&listener, &path));
        let recorder = Recorder::new(Sender::connect(&address.to_string()).unwrap());
        recorder.note(Fact::Damaged("d".into())).unwrap();
        recorder.secure().unwrap();
        let files: Vec<_> = folder.path().read_dir().unwrap().map(|f| f.unwrap().path()).collect();
        let facts: Vec<_> = file::merged(&files).unwrap().map(|e| e.unwrap().fact).collect();
        assert_eq!(facts, [Fact::Damaged("d".into()), Fact::Silence]);
    }
}
