//! Bare round trips over TCP: 4 KiB out and 8 bytes back, with no encryption and no flash. A
//! mirrored write cannot be quicker than one.
//!
//! Both ends sleep between messages, so a round trip includes the time to wake two threads.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};

use crate::report::Summary;

const MESSAGE_BYTES: usize = 4096;
/// A message begins with the time at which it was sent, and that is its answer.
const STAMP_BYTES: usize = size_of::<u64>();
const MEAN_GAP: Duration = Duration::from_millis(2);
const PATIENCE: Duration = Duration::from_secs(10);

/// Answers every caller until the process ends.
pub fn serve(address: SocketAddr) -> Result<()> {
    let listener = TcpListener::bind(address);
    answer_callers(&listener.with_context(|| format!("cannot listen on {address}"))?)
}

fn answer_callers(listener: &TcpListener) -> Result<()> {
    loop {
        let (mut caller, _) = listener.accept()?;
        std::thread::spawn(move || -> io::Result<()> {
            caller.set_nodelay(true)?;
            let mut message = [0; MESSAGE_BYTES];
            loop {
                caller.read_exact(&mut message)?;
                caller.write_all(&message[..STAMP_BYTES])?;
            }
        });
    }
}

/// Connections to some echoes.
pub(crate) struct Echoes(Vec<TcpStream>);

impl Echoes {
    pub fn connect(addresses: &[String]) -> Result<Self> {
        let connect = |address: &str| -> Result<TcpStream> {
            let address = address.to_socket_addrs()?.next().context("it has no address")?;
            let stream = TcpStream::connect_timeout(&address, PATIENCE)?;
            stream.set_nodelay(true)?;
            stream.set_read_timeout(Some(PATIENCE))?;
            stream.set_write_timeout(Some(PATIENCE))?;
            Ok(stream)
        };
        let hint = |address| format!("cannot reach {address}: run `tandem-lab bench-echo` there");
        let streams = addresses.iter().map(|it| connect(it).with_context(|| hint(it)));
        streams.collect::<Result<_>>().map(Self)
    }

    /// Sends to each in turn at random times, whether or not earlier messages have been answered.
    pub fn time(&self, span: Duration) -> Result<Summary> {
        let started = Instant::now();
        std::thread::scope(|scope| {
            let readers: Vec<_> =
                self.0.iter().map(|it| scope.spawn(move || time_answers(it, started))).collect();
            let sent = self.send(started, span);
            self.0.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Write)));
            sent.context("an echo has gone")?;
            let mut all = Vec::new();
            for reader in readers {
                let times = reader.join().map_err(|_| anyhow!("a thread crashed"))?;
                all.extend(times.context("an echo does not answer")?);
            }
            Ok(Summary::of(all))
        })
    }

    fn send(&self, started: Instant, span: Duration) -> io::Result<()> {
        let mut message = [0; MESSAGE_BYTES];
        for mut stream in self.0.iter().cycle().take_while(|_| started.elapsed() < span) {
            std::thread::sleep(MEAN_GAP.mul_f64(2.0 * fastrand::f64()));
            let nanos = started.elapsed().as_nanos() as u64;
            message[..STAMP_BYTES].copy_from_slice(&nanos.to_le_bytes());
            stream.write_all(&message)?;
        }
        Ok(())
    }
}

/// In microseconds, until the echo closes the connection.
fn time_answers(mut stream: &TcpStream, started: Instant) -> io::Result<Vec<f32>> {
    let (mut times, mut stamp) = (Vec::new(), [0; STAMP_BYTES]);
    loop {
        match stream.read_exact(&mut stamp) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(times),
            read => read?,
        }
        let sent = Duration::from_nanos(u64::from_le_bytes(stamp));
        times.push(started.elapsed().saturating_sub(sent).as_secs_f32() * 1e6);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_are_timed_if_there_is_an_echo() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || answer_callers(&listener));
        let time = |addresses: &[String]| {
            Echoes::connect(addresses).unwrap().time(Duration::from_millis(200)).unwrap()
        };
        assert!(time(&[address.clone(), address]).p50.is_some_and(|us| us > 0.0));
        assert_eq!(time(&[]).count, 0);
    }
}
