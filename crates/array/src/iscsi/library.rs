//! The part of libiscsi that we use. It is loaded on first use, so only hosts on a SAN need it.
#![allow(unsafe_code)]

#[cfg(test)]
mod header;

use std::ffi::{c_char, c_int, c_void};

use crate::dynamic::library;

/// Release 1.19 and later, which agree on everything in this file.
const NAMES: [&str; 5] =
    ["libiscsi.so.11", "libiscsi.so.10", "libiscsi.so.9", "libiscsi.so.8", "libiscsi.so.7"];

pub(super) const SESSION_NORMAL: c_int = 2;
pub(super) const DIGEST_CRC32C_OR_NONE: c_int = 2;
pub(super) const TRANSFER_NONE: c_int = 0;
pub(super) const TRANSFER_READ: c_int = 1;
pub(super) const TRANSFER_WRITE: c_int = 2;
pub(super) const RESIDUAL_UNDERFLOW: c_int = 1;
pub(super) const STATUS_REDIRECT: c_int = 0x101;
pub(super) const LUN_RESET: c_int = 5;
pub(super) const FUNCTION_COMPLETE: u32 = 0;
pub(super) const FUNCTION_UNSUPPORTED: u32 = 5;

/// `struct iscsi_context *`.
pub(super) type Handle = *mut c_void;
pub(super) type Callback = unsafe extern "C" fn(Handle, c_int, *mut c_void, *mut c_void);

/// How `struct scsi_task` starts.
#[repr(C)]
pub(super) struct Task {
    _request: [c_int; 4],
    _cdb: [u8; 16],
    pub residual_status: c_int,
    pub residual: usize,
    pub sense_response_code: u8,
    pub sense_key: c_int,
    pub sense_code: c_int,
}

library! {
    Libiscsi in NAMES;
    iscsi_create_context(*const c_char) -> Handle;
    iscsi_destroy_context(Handle) -> c_int;
    iscsi_get_error(Handle) -> *const c_char;
    iscsi_get_target_address(Handle) -> *const c_char;
    iscsi_set_targetname(Handle, *const c_char) -> c_int;
    iscsi_set_session_type(Handle, c_int) -> c_int;
    iscsi_set_header_digest(Handle, c_int) -> c_int;
    iscsi_set_isid_random(Handle, u32, u32) -> c_int;
    iscsi_set_initiator_username_pwd(Handle, *const c_char, *const c_char) -> c_int;
    iscsi_set_noautoreconnect(Handle, c_int);
    iscsi_connect_async(Handle, *const c_char, Callback, *mut c_void) -> c_int;
    iscsi_login_async(Handle, Callback, *mut c_void) -> c_int;
    iscsi_scsi_command_async(Handle, c_int, *mut Task, Callback, *mut c_void, *mut c_void) -> c_int;
    iscsi_task_mgmt_async(Handle, c_int, c_int, u32, u32, Callback, *mut c_void) -> c_int;
    iscsi_nop_out_async(Handle, Callback, *mut u8, c_int, *mut c_void) -> c_int;
    iscsi_get_fd(Handle) -> c_int;
    iscsi_which_events(Handle) -> c_int;
    iscsi_out_queue_length(Handle) -> c_int;
    iscsi_service(Handle, c_int) -> c_int;
    scsi_create_task(c_int, *const u8, c_int, c_int) -> *mut Task;
    scsi_task_add_data_in_buffer(*mut Task, c_int, *mut u8) -> c_int;
    scsi_task_add_data_out_buffer(*mut Task, c_int, *const u8) -> c_int;
    scsi_free_scsi_task(*mut Task);
}
