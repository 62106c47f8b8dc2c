//! A volume's fence on disk: one line, `EPOCH CONNECTION CRC`, of fixed width.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use tandem_log::Epoch;
use tandem_protocol::Token;

/// `None` if the volume has never been fenced.
pub(crate) fn load(path: &Path) -> io::Result<Option<Token>> {
    match fs::read_to_string(path) {
        Ok(line) => decode(&line).map(Some).ok_or_else(|| {
            io::Error::other("its .fence file is damaged; detach the disk, then delete the file")
        }),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}

/// Durable on return. A power loss leaves the old token or the new one.
pub(crate) fn store(path: &Path, token: Token) -> io::Result<()> {
    let line = encode(token);
    match OpenOptions::new().write(true).open(path) {
        // Within one sector and of the same length: atomic, and one sync where a rename takes two.
        Ok(file) => file.write_all_at(line.as_bytes(), 0).and_then(|()| file.sync_data()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let dir = path.parent().unwrap_or(Path::new("."));
            let mut file = tempfile::NamedTempFile::new_in(dir)?;
            file.write_all(line.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(path)?;
            File::open(dir)?.sync_all()
        }
        Err(error) => Err(error),
    }
}

fn encode(token: Token) -> String {
    let numbers = format!("{:020} {:020}", token.epoch.0, token.connection);
    format!("{numbers} {:08x}\n", crc_fast::checksum(Crc32Iscsi, numbers.as_bytes()))
}

fn decode(line: &str) -> Option<Token> {
    let mut numbers = line.split(' ').map(|word| word.parse().ok());
    let token = Token { epoch: Epoch(numbers.next()??), connection: numbers.next()?? };
    (encode(token) == line).then_some(token)
}
