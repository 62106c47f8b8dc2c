//! The fixed newstyle handshake, ending with `NBD_OPT_GO`.

use std::io::{self, Read, Write};

use bytes::{Buf, BufMut};
use tandem_nbd::{
    FLAG_FIXED_NEWSTYLE, INFO_EXPORT, OPT_GO, OPT_STRUCTURED_REPLY, OPTION_MAGIC, REP_ACK,
    REP_FLAG_ERROR, REP_INFO,
};

use crate::error::violation;

const MAX_REPLY_BYTES: u32 = 64 << 10;

/// Selects an export, and returns its size in bytes.
pub(super) fn negotiate(stream: &mut (impl Read + Write), export: &str) -> io::Result<u64> {
    let mut greeting = [0; 18];
    stream.read_exact(&mut greeting)?;
    if greeting[..16] != tandem_nbd::greeting(0)[..16] {
        return Err(violation("this is not a newstyle NBD server"));
    }

    let name_bytes = u16::try_from(export.len()).map_err(io::Error::other)?;
    let mut go = Vec::new();
    go.put_u32(FLAG_FIXED_NEWSTYLE);
    // As QEMU does. Each reply says which kind it is, so the server's answer does not matter.
    go.put_u64(OPTION_MAGIC);
    go.put_u32(OPT_STRUCTURED_REPLY);
    go.put_u32(0);
    stream.write_all(&std::mem::take(&mut go))?;
    read_reply(stream)?;
    go.put_u64(OPTION_MAGIC);
    go.put_u32(OPT_GO);
    go.put_u32(4 + u32::from(name_bytes) + 2);
    go.put_u32(name_bytes.into());
    go.put_slice(export.as_bytes());
    go.put_u16(0);
    stream.write_all(&go)?;

    let mut size_bytes = None;
    loop {
        let (kind, body) = read_reply(stream)?;
        let mut body = body.as_slice();
        match kind {
            REP_ACK => return size_bytes.ok_or_else(|| violation("the server gave no size")),
            REP_INFO if body.try_get_u16()? == INFO_EXPORT => {
                size_bytes = Some(body.try_get_u64()?)
            }
            _ if kind & REP_FLAG_ERROR != 0 => {
                let reason = String::from_utf8_lossy(body);
                return Err(io::Error::other(format!("the export was refused: {reason}")));
            }
            _ => {}
        }
    }
}

fn read_reply(stream: &mut impl Read) -> io::Result<(u32, Vec<u8>)> {
    let mut header = [0; 20];
    stream.read_exact(&mut header)?;
    let mut fields = &header[12..];
    let (kind, len) = (fields.get_u32(), fields.get_u32());
    if len > MAX_REPLY_BYTES {
        return Err(violation("the server's reply is too long"));
    }
    let mut body = vec![0; len as usize];
    stream.read_exact(&mut body)?;
    Ok((kind, body))
}
