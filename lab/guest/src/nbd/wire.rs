//! NBD's numbers, under the names that its specification gives them.
//!
//! The daemon has its own, so that a wrong one there is not matched by the client that tests it.
#![allow(missing_docs)]

pub const GREETING: &[u8] = b"NBDMAGICIHAVEOPT";
pub const FIXED_NEWSTYLE: u32 = 1;
pub const OPT_GO: u32 = 7;
pub const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
pub const REP_ACK: u32 = 1;
pub const REP_INFO: u32 = 3;
pub const REP_IS_ERROR: u32 = 1 << 31;
pub const INFO_EXPORT: u16 = 0;

pub const REQUEST_MAGIC: u32 = 0x2560_9513;
pub const REQUEST_BYTES: usize = 28;
pub const REPLY_MAGIC: u32 = 0x6744_6698;
pub const REPLY_BYTES: usize = 16;

pub const CMD_READ: u16 = 0;
pub const CMD_WRITE: u16 = 1;
pub const CMD_FLUSH: u16 = 3;
pub const CMD_TRIM: u16 = 4;
pub const CMD_WRITE_ZEROES: u16 = 6;
