//! QEMU's machine protocol.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use tandem_cluster::harness::{TIMEOUT, wait_guarded};

pub struct Qmp(BufReader<UnixStream>);

impl Qmp {
    /// `is_alive` ends the wait for a QEMU that could not start.
    pub fn connect(path: &Path, is_alive: impl FnMut() -> Result<()>) -> Result<Self> {
        let socket = wait_guarded("QEMU to listen", is_alive, || Ok(UnixStream::connect(path)?))?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        let mut qmp = Self(BufReader::new(socket));
        qmp.call("qmp_capabilities", json!({}))?;
        Ok(qmp)
    }

    /// Like [`Self::call`], but this and every later call give up after `limit`.
    pub fn call_within(&mut self, limit: Duration, command: &str) -> Result<Value> {
        self.0.get_ref().set_read_timeout(Some(limit))?;
        self.call(command, json!({}))
    }

    /// Skips the greeting and any events on the way to the answer.
    pub fn call(&mut self, command: &str, arguments: Value) -> Result<Value> {
        let request = json!({"execute": command, "arguments": arguments});
        self.0.get_ref().write_all(request.to_string().as_bytes())?;
        for line in (&mut self.0).lines() {
            let mut message: Value = serde_json::from_str(&line?)?;
            ensure!(message["error"].is_null(), "{command}: {message}");
            if let Some(answer) = message.get_mut("return") {
                return Ok(answer.take());
            }
        }
        bail!("QEMU exited during {command}")
    }
}
