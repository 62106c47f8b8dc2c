//! An NBD client that sends whatever it is told to.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

use bytes::{Buf, BufMut};
use tandem_frontend::Addresses;

use crate::memory_host::{MemoryHost, TIMEOUT};

pub const READ: u16 = 0;
pub const WRITE: u16 = 1;
pub const DISCONNECT: u16 = 2;
pub const TRIM: u16 = 4;
pub const WRITE_ZEROES: u16 = 6;

pub fn option(code: u32, data: &[u8]) -> Vec<u8> {
    [b"IHAVEOPT", &code.to_be_bytes()[..], &(data.len() as u32).to_be_bytes(), data].concat()
}

pub fn header(kind: u16, offset: u64, len: u32) -> Vec<u8> {
    let mut header = Vec::new();
    header.put_u32(0x2560_9513);
    header.put_u32(kind.into());
    header.put_u64(!offset);
    header.put_u64(offset);
    header.put_u32(len);
    header
}

pub struct RawNbd(pub UnixStream);

impl RawNbd {
    /// Stops before the first option.
    pub fn greet(host: &MemoryHost, name: &str) -> Self {
        Self::greet_on(UnixStream::connect(host.addresses(name).nbd_socket).unwrap())
    }

    fn greet_on(socket: UnixStream) -> Self {
        let mut client = Self(socket);
        client.0.set_read_timeout(Some(TIMEOUT)).unwrap();
        assert!(client.receive(18).starts_with(b"NBDMAGIC"));
        client.send(&3u32.to_be_bytes());
        client
    }

    pub fn open(host: &MemoryHost, name: &str) -> Self {
        Self::greet(host, name).choose(name)
    }

    pub fn open_structured(host: &MemoryHost, name: &str) -> Self {
        let mut client = Self::greet(host, name);
        client.send(&option(8, &[]));
        assert_eq!(client.receive(20)[12..], [0, 0, 0, 1, 0, 0, 0, 0]);
        client.choose(name)
    }

    /// The next chunk's flags and type, its cookie and its payload.
    pub fn chunk(&mut self) -> ([u16; 2], u64, Vec<u8>) {
        let header = self.receive(20);
        let mut header = &header[..];
        assert_eq!(header.get_u32(), 0x668e_33ef);
        (
            [header.get_u16(), header.get_u16()],
            header.get_u64(),
            self.receive(header.get_u32() as usize),
        )
    }

    /// Opens the default export on a connection that the caller has made.
    pub fn open_on(socket: UnixStream) -> Self {
        Self::greet_on(socket).choose("")
    }

    /// Asks for metadata contexts first, as only a QEMU does.
    pub fn open_as_qemu_on(socket: UnixStream) -> Self {
        let mut client = Self::greet_on(socket);
        client.send(&option(10, &[0; 8]));
        let len = (&client.receive(20)[16..]).get_u32();
        client.receive(len as usize);
        client.choose("")
    }

    pub fn open_at(addresses: &Addresses) -> Self {
        Self::open_on(UnixStream::connect(&addresses.nbd_socket).unwrap())
    }

    fn choose(self, name: &str) -> Self {
        let mut client = self;
        client.send(&option(1, name.as_bytes()));
        client.receive(10);
        client
    }

    pub fn send(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).unwrap();
    }

    pub fn receive(&mut self, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.0.read_exact(&mut bytes).unwrap();
        bytes
    }

    /// The error number in the next reply.
    pub fn reply(&mut self) -> u32 {
        let reply = self.receive(16);
        let mut reply = &reply[..];
        assert_eq!(reply.get_u32(), 0x6744_6698);
        reply.get_u32()
    }

    pub fn ask(&mut self, kind: u16, offset: u64, len: u32) -> u32 {
        self.send(&header(kind, offset, len));
        self.reply()
    }

    pub fn send_write(&mut self, offset: u64, data: &[u8]) {
        self.send(&[&header(WRITE, offset, data.len() as u32), data].concat());
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> u32 {
        self.send_write(offset, data);
        self.reply()
    }

    pub fn read(&mut self, offset: u64, len: u32) -> Vec<u8> {
        assert_eq!(self.ask(READ, offset, len), 0);
        self.receive(len as usize)
    }

    pub fn is_closed(&mut self) -> bool {
        match self.0.read(&mut [0]) {
            Ok(count) => count == 0,
            Err(error) => error.kind() == std::io::ErrorKind::ConnectionReset,
        }
    }
}
