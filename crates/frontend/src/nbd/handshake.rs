//! From the greeting to the start of transmission.

use bytes::{Buf, BufMut};
use tandem_nbd::{
    FLAG_CAN_MULTI_CONN, FLAG_FIXED_NEWSTYLE, FLAG_HAS_FLAGS, FLAG_NO_ZEROES, FLAG_READ_ONLY,
    FLAG_SEND_FAST_ZERO, FLAG_SEND_FLUSH, FLAG_SEND_FUA, FLAG_SEND_TRIM, FLAG_SEND_WRITE_ZEROES,
    INFO_BLOCK_SIZE, INFO_EXPORT, OPT_ABORT, OPT_EXPORT_NAME, OPT_GO, OPT_INFO, OPT_LIST,
    OPT_LIST_META_CONTEXT, OPT_SET_META_CONTEXT, OPT_STRUCTURED_REPLY, OPTION_HEADER_BYTES,
    OPTION_MAGIC, OPTION_REPLY_MAGIC, REP_ACK, REP_ERR_INVALID, REP_ERR_UNKNOWN, REP_ERR_UNSUP,
    REP_INFO, REP_META_CONTEXT, REP_SERVER,
};
use tandem_protocol::{Context, Export, MAX_REQUEST_BYTES};

use super::Violation;
use super::contexts::Query;
use crate::connection::SECTOR_BYTES;

/// Twice the longest name that the protocol allows.
const MAX_OPTION_BYTES: u32 = 8 << 10;
const PREFERRED_BLOCK_BYTES: u32 = 4096;

const TRANSMISSION_FLAGS: u16 = FLAG_HAS_FLAGS
    | FLAG_SEND_FLUSH
    | FLAG_SEND_FUA
    | FLAG_SEND_TRIM
    | FLAG_SEND_WRITE_ZEROES
    | FLAG_CAN_MULTI_CONN
    | FLAG_SEND_FAST_ZERO;
const READ_ONLY_FLAGS: u16 =
    FLAG_HAS_FLAGS | FLAG_READ_ONLY | FLAG_SEND_FLUSH | FLAG_CAN_MULTI_CONN;

/// What follows a step of the handshake.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// More options.
    Negotiate,
    /// Requests.
    Transmit,
    /// Nothing.
    Abort,
}

/// The server's side of the handshake.
#[derive(Debug, Default)]
pub struct Handshake {
    client_flags: Option<u32>,
    contexts: Vec<Context>,
    is_structured: bool,
    wants_block_status: bool,
}

impl Handshake {
    /// What the server says first: two magic numbers, and that it is fixed newstyle without zeros.
    pub const GREETING: &[u8] = &tandem_nbd::greeting(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES);

    /// Whether the client has asked for structured replies.
    pub fn is_structured(&self) -> bool {
        self.is_structured
    }

    /// Whether the client has asked for a metadata context, which only a checkpoint's export has.
    pub fn wants_block_status(&self) -> bool {
        self.wants_block_status
    }

    /// The metadata contexts that it has selected.
    pub(super) fn contexts(&self) -> &[Context] {
        &self.contexts
    }

    /// Handles the message at the start of `input` and appends its answer to `reply`. Returns the
    /// message's length and what follows it, or `None` if it has not all arrived.
    pub fn step(
        &mut self,
        mut input: &[u8],
        export: &Export,
        reply: &mut Vec<u8>,
    ) -> Result<Option<(usize, Step)>, Violation> {
        let Some(client_flags) = self.client_flags else {
            let Ok(flags) = input.try_get_u32() else { return Ok(None) };
            if flags & !(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES) != 0 {
                return Err(Violation::ClientFlags(flags));
            }
            self.client_flags = Some(flags);
            return Ok(Some((size_of::<u32>(), Step::Negotiate)));
        };
        if input.len() < OPTION_HEADER_BYTES {
            return Ok(None);
        }
        let (magic, option, len) = (input.get_u64(), input.get_u32(), input.get_u32());
        if magic != OPTION_MAGIC {
            return Err(Violation::OptionMagic(magic));
        }
        if len > MAX_OPTION_BYTES {
            return Err(Violation::OptionTooLong(len));
        }
        let Some(data) = input.get(..len as usize) else { return Ok(None) };
        self.wants_block_status |= option == OPT_SET_META_CONTEXT;
        let Self { is_structured, contexts, .. } = self;
        let step =
            Answer { option, export, reply, is_structured, contexts }.to(data, client_flags)?;
        Ok(Some((OPTION_HEADER_BYTES + data.len(), step)))
    }
}

/// The answer to one option.
struct Answer<'a> {
    option: u32,
    export: &'a Export,
    reply: &'a mut Vec<u8>,
    is_structured: &'a mut bool,
    contexts: &'a mut Vec<Context>,
}

impl Answer<'_> {
    fn to(mut self, data: &[u8], client_flags: u32) -> Result<Step, Violation> {
        match self.option {
            OPT_EXPORT_NAME if !self.is_ours(data) => return Err(Violation::UnknownExport),
            OPT_EXPORT_NAME => {
                self.reply.put_u64(self.export.size_bytes);
                self.reply.put_u16(self.flags());
                self.reply.put_bytes(0, if client_flags & FLAG_NO_ZEROES == 0 { 124 } else { 0 });
                return Ok(Step::Transmit);
            }
            OPT_ABORT => {
                self.put(REP_ACK, &[]);
                return Ok(Step::Abort);
            }
            OPT_LIST if data.is_empty() => {
                let name = self.export.name.as_bytes();
                self.put(REP_SERVER, &[&(name.len() as u32).to_be_bytes(), name]);
                self.put(REP_ACK, &[]);
            }
            OPT_STRUCTURED_REPLY if data.is_empty() => {
                *self.is_structured = true;
                self.put(REP_ACK, &[]);
            }
            OPT_LIST | OPT_STRUCTURED_REPLY => {
                self.put(REP_ERR_INVALID, &[b"this option carries no data"])
            }
            OPT_LIST_META_CONTEXT | OPT_SET_META_CONTEXT
                if self.export.generation.is_checkpoint() =>
            {
                self.name_contexts(data)
            }
            OPT_INFO | OPT_GO => return Ok(self.describe(data)),
            _ => self.put(REP_ERR_UNSUP, &[]),
        }
        Ok(Step::Negotiate)
    }

    fn describe(&mut self, data: &[u8]) -> Step {
        let Some(name) = requested_name(data) else {
            self.put(REP_ERR_INVALID, &[b"the option's lengths do not add up"]);
            return Step::Negotiate;
        };
        if !self.is_ours(name) {
            self.refuse_name();
            return Step::Negotiate;
        }
        let (size, flags) = (self.export.size_bytes.to_be_bytes(), self.flags().to_be_bytes());
        self.put(REP_INFO, &[&INFO_EXPORT.to_be_bytes(), &size, &flags]);
        let limits = [SECTOR_BYTES as u32, PREFERRED_BLOCK_BYTES, MAX_REQUEST_BYTES as u32];
        let limits = limits.map(u32::to_be_bytes);
        self.put(REP_INFO, &[&INFO_BLOCK_SIZE.to_be_bytes(), limits.as_flattened()]);
        self.put(REP_ACK, &[]);
        if self.option == OPT_GO { Step::Transmit } else { Step::Negotiate }
    }

    /// Lists contexts, or selects them. Even a selection that fails replaces the last one.
    fn name_contexts(&mut self, data: &[u8]) {
        let is_list = self.option == OPT_LIST_META_CONTEXT;
        if !is_list {
            self.contexts.clear();
        }
        let Some(query) = Query::decode(data) else {
            return self.put(REP_ERR_INVALID, &[b"the option's lengths do not add up"]);
        };
        if !is_list && !*self.is_structured {
            return self.put(REP_ERR_INVALID, &[b"ask for structured replies first"]);
        }
        if !self.is_ours(query.export_name) {
            return self.refuse_name();
        }
        for (context, name) in query.matches(self.export, is_list) {
            // A list gives no numbers.
            let number = if is_list { 0 } else { context as u32 };
            self.put(REP_META_CONTEXT, &[&number.to_be_bytes(), name.as_bytes()]);
            self.contexts.extend((!is_list).then_some(context));
        }
        self.put(REP_ACK, &[]);
    }

    fn refuse_name(&mut self) {
        self.put(REP_ERR_UNKNOWN, &[b"this socket serves only ", self.export.name.as_bytes()]);
    }

    fn flags(&self) -> u16 {
        if self.export.is_read_only() { READ_ONLY_FLAGS } else { TRANSMISSION_FLAGS }
    }

    /// The empty name means the default export.
    fn is_ours(&self, name: &[u8]) -> bool {
        name.is_empty() || name == self.export.name.as_bytes()
    }

    fn put(&mut self, kind: u32, parts: &[&[u8]]) {
        self.reply.put_u64(OPTION_REPLY_MAGIC);
        self.reply.put_u32(self.option);
        self.reply.put_u32(kind);
        self.reply.put_u32(parts.iter().map(|part| part.len() as u32).sum());
        parts.iter().for_each(|part| self.reply.put_slice(part));
    }
}

/// The name in an info or go option. The list of wishes after it only has to be well formed.
fn requested_name(mut data: &[u8]) -> Option<&[u8]> {
    let name_bytes = data.try_get_u32().ok()?;
    let (name, mut wishes) = data.split_at_checked(name_bytes as usize)?;
    let count = wishes.try_get_u16().ok()?;
    (wishes.len() == usize::from(count) * size_of::<u16>()).then_some(name)
}
