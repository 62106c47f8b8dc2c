//! The part of librbd and librados that we use, as of Ceph 16. Loading the first loads the second.
#![allow(unsafe_code)]

use std::ffi::{c_char, c_int, c_void};

use crate::dynamic::library;

pub(super) const COMPARE_EQUAL: u8 = 1;
pub(super) const CREATE_EXCLUSIVE: c_int = 1;
pub(super) const FEATURE_EXCLUSIVE_LOCK: u64 = 1 << 2;
pub(super) const FEATURE_JOURNALING: u64 = 1 << 6;
pub(super) const FEATURE_MIGRATING: u64 = 1 << 9;
pub(super) const LOCK_EXCLUSIVE: c_int = 0;
pub(super) const THICK_PROVISION: c_int = 1;

/// A cluster, a pool, an image, an operation, a completion or an iterator.
pub(super) type Handle = *mut c_void;
pub(super) type Callback = unsafe extern "C" fn(Handle, *mut c_void);
pub(super) type Difference = unsafe extern "C" fn(u64, usize, c_int, *mut c_void) -> c_int;
pub(super) type Progress = unsafe extern "C" fn(u64, u64, *mut c_void) -> c_int;

/// `rbd_config_option_t`.
#[repr(C)]
#[derive(Clone, Copy)]
pub(super) struct Setting {
    pub name: *mut c_char,
    pub value: *mut c_char,
    pub source: c_int,
}

/// `rbd_image_watcher_t`.
#[repr(C)]
#[derive(Clone, Copy)]
pub(super) struct Watcher {
    pub address: *mut c_char,
    pub id: i64,
    pub cookie: u64,
}

/// `rbd_snap_info_t`.
#[repr(C)]
#[derive(Clone, Copy)]
pub(super) struct Snapshot {
    pub id: u64,
    pub size_bytes: u64,
    pub name: *mut c_char,
}

/// `rbd_image_info_t`.
#[repr(C)]
pub(super) struct ImageInfo {
    pub size_bytes: u64,
    pub object_bytes: u64,
    pub rest: [u64; 18],
}

/// `rbd_linked_image_spec_t`.
#[repr(C)]
pub(super) struct ParentImage {
    pub pool_id: i64,
    pub pool_name: *mut c_char,
    pub namespace: *mut c_char,
    pub id: *mut c_char,
    pub name: *mut c_char,
    pub is_in_trash: bool,
}

/// `rbd_snap_spec_t`.
#[repr(C)]
pub(super) struct ParentSnapshot {
    pub id: u64,
    pub kind: c_int,
    pub name: *mut c_char,
}

/// `rados_object_list_item`: three lengths and three strings, of which we read none.
pub(super) type Listed = [usize; 6];

library! {
    Librbd in ["librbd.so.1"];
    rados_create(*mut Handle, *const c_char) -> c_int;
    rados_conf_read_file(Handle, *const c_char) -> c_int;
    rados_conf_set(Handle, *const c_char, *const c_char) -> c_int;
    rados_connect(Handle) -> c_int;
    rados_shutdown(Handle);
    rados_cluster_fsid(Handle, *mut c_char, usize) -> c_int;
    rados_getaddrs(Handle, *mut *mut c_char) -> c_int;
    rados_buffer_free(*mut c_char);
    rados_blocklist_add(Handle, *const c_char, u32) -> c_int;
    rados_mon_command(Handle, *const *const c_char, usize, *const c_char, usize, *mut *mut c_char, *mut usize, *mut *mut c_char, *mut usize) -> c_int;
    rados_wait_for_latest_osdmap(Handle) -> c_int;
    rados_ioctx_create(Handle, *const c_char, *mut Handle) -> c_int;
    rados_ioctx_create2(Handle, i64, *mut Handle) -> c_int;
    rados_ioctx_destroy(Handle);
    rados_ioctx_get_pool_name(Handle, *mut c_char, u32) -> c_int;
    rados_ioctx_get_namespace(Handle, *mut c_char, u32) -> c_int;
    rados_ioctx_selfmanaged_snap_set_write_ctx(Handle, u64, *const u64, c_int) -> c_int;
    rados_ioctx_get_id(Handle) -> i64;
    rados_ioctx_set_namespace(Handle, *const c_char);
    rados_set_pool_full_try(Handle);
    rados_stat(Handle, *const c_char, *mut u64, *mut c_void) -> c_int;
    rados_remove(Handle, *const c_char) -> c_int;
    rados_setxattr(Handle, *const c_char, *const c_char, *const c_char, usize) -> c_int;
    rados_rmxattr(Handle, *const c_char, *const c_char) -> c_int;
    rados_getxattrs(Handle, *const c_char, *mut Handle) -> c_int;
    rados_getxattrs_next(Handle, *mut *const c_char, *mut *const c_char, *mut usize) -> c_int;
    rados_getxattrs_end(Handle);
    rados_list_lockers(Handle, *const c_char, *const c_char, *mut c_int, *mut u8, *mut usize, *mut u8, *mut usize, *mut u8, *mut usize, *mut u8, *mut usize) -> isize;
    rados_break_lock(Handle, *const c_char, *const c_char, *const c_char, *const c_char) -> c_int;
    rados_object_list_begin(Handle) -> Handle;
    rados_object_list_end(Handle) -> Handle;
    rados_object_list_cursor_free(Handle, Handle);
    rados_object_list_slice(Handle, Handle, Handle, usize, usize, *mut Handle, *mut Handle);
    rados_object_list(Handle, Handle, Handle, usize, *const c_char, usize, *mut Listed, *mut Handle) -> c_int;
    rados_object_list_free(usize, *mut Listed);
    rados_create_write_op() -> Handle;
    rados_release_write_op(Handle);
    rados_write_op_create(Handle, c_int, *const c_char);
    rados_write_op_cmpxattr(Handle, *const c_char, u8, *const c_char, usize);
    rados_write_op_setxattr(Handle, *const c_char, *const c_char, usize);
    rados_write_op_exec(Handle, *const c_char, *const c_char, *const u8, usize, *mut c_int);
    rados_write_op_operate(Handle, Handle, *const c_char, *mut c_void, c_int) -> c_int;
    rados_aio_create_completion2(*mut c_void, Callback, *mut Handle) -> c_int;
    rados_aio_get_return_value(Handle) -> c_int;
    rados_aio_release(Handle);
    rados_aio_getxattr(Handle, *const c_char, Handle, *const c_char, *mut u8, usize) -> c_int;
    rados_aio_exec(Handle, *const c_char, Handle, *const c_char, *const c_char, *const u8, usize, *mut u8, usize) -> c_int;
    rados_aio_write_op_operate(Handle, Handle, Handle, *const c_char, *mut c_void, c_int) -> c_int;
    rados_aio_read(Handle, *const c_char, Handle, *mut u8, usize, u64) -> c_int;
    rados_aio_write(Handle, *const c_char, Handle, *const u8, usize, u64) -> c_int;
    rbd_open(Handle, *const c_char, *mut Handle, *const c_char) -> c_int;
    rbd_open_by_id(Handle, *const c_char, *mut Handle, *const c_char) -> c_int;
    rbd_open_read_only(Handle, *const c_char, *mut Handle, *const c_char) -> c_int;
    rbd_open_by_id_read_only(Handle, *const c_char, *mut Handle, *const c_char) -> c_int;
    rbd_snap_set_by_id(Handle, u64) -> c_int;
    rbd_close(Handle) -> c_int;
    rbd_get_id(Handle, *mut c_char, usize) -> c_int;
    rbd_get_data_pool_id(Handle) -> i64;
    rbd_get_features(Handle, *mut u64) -> c_int;
    rbd_get_overlap(Handle, *mut u64) -> c_int;
    rbd_get_parent(Handle, *mut ParentImage, *mut ParentSnapshot) -> c_int;
    rbd_linked_image_spec_cleanup(*mut ParentImage);
    rbd_snap_spec_cleanup(*mut ParentSnapshot);
    rbd_diff_iterate2(Handle, *const c_char, u64, u64, u8, u8, Difference, *mut c_void) -> c_int;
    rbd_stat(Handle, *mut ImageInfo, usize) -> c_int;
    rbd_get_stripe_count(Handle, *mut u64) -> c_int;
    rbd_get_stripe_unit(Handle, *mut u64) -> c_int;
    rbd_get_block_name_prefix(Handle, *mut c_char, usize) -> c_int;
    rbd_get_size(Handle, *mut u64) -> c_int;
    rbd_config_image_list(Handle, *mut Setting, *mut c_int) -> c_int;
    rbd_config_image_list_cleanup(*mut Setting, c_int);
    rbd_watchers_list(Handle, *mut Watcher, *mut usize) -> c_int;
    rbd_watchers_list_cleanup(*mut Watcher, usize);
    rbd_snap_list(Handle, *mut Snapshot, *mut c_int) -> c_int;
    rbd_snap_list_end(*mut Snapshot);
    rbd_lock_acquire(Handle, c_int) -> c_int;
    rbd_is_exclusive_lock_owner(Handle, *mut c_int) -> c_int;
    rbd_resize2(Handle, u64, bool, Progress, *mut c_void) -> c_int;
    rbd_aio_create_completion(*mut c_void, Callback, *mut Handle) -> c_int;
    rbd_aio_get_return_value(Handle) -> isize;
    rbd_aio_release(Handle);
    rbd_aio_read(Handle, u64, usize, *mut u8, Handle) -> c_int;
    rbd_aio_write(Handle, u64, usize, *const u8, Handle) -> c_int;
    rbd_aio_write_zeroes(Handle, u64, usize, Handle, c_int, c_int) -> c_int;
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;

    use super::*;
    use crate::dynamic::headers::{assert_all, has_shape};

    #[test]
    fn each_declaration_agrees_with_the_headers() {
        let numbers = [
            ("LIBRADOS_CMPXATTR_OP_EQ", COMPARE_EQUAL as usize),
            ("LIBRADOS_CREATE_EXCLUSIVE", CREATE_EXCLUSIVE as usize),
            ("RBD_FEATURE_EXCLUSIVE_LOCK", FEATURE_EXCLUSIVE_LOCK as usize),
            ("RBD_FEATURE_JOURNALING", FEATURE_JOURNALING as usize),
            ("RBD_FEATURE_MIGRATING", FEATURE_MIGRATING as usize),
            ("RBD_LOCK_MODE_EXCLUSIVE", LOCK_EXCLUSIVE as usize),
            ("RBD_WRITE_ZEROES_FLAG_THICK_PROVISION", THICK_PROVISION as usize),
            ("sizeof(rbd_config_option_t)", size_of::<Setting>()),
            ("offsetof(rbd_config_option_t, name)", offset_of!(Setting, name)),
            ("offsetof(rbd_config_option_t, value)", offset_of!(Setting, value)),
            ("sizeof(rados_object_list_item)", size_of::<Listed>()),
            ("sizeof(rbd_linked_image_spec_t)", size_of::<ParentImage>()),
            (
                "offsetof(rbd_linked_image_spec_t, pool_namespace)",
                offset_of!(ParentImage, namespace),
            ),
            ("offsetof(rbd_linked_image_spec_t, image_id)", offset_of!(ParentImage, id)),
            ("sizeof(rbd_image_info_t)", size_of::<ImageInfo>()),
            ("offsetof(rbd_image_info_t, obj_size)", offset_of!(ImageInfo, object_bytes)),
            ("sizeof(rbd_snap_spec_t)", size_of::<ParentSnapshot>()),
            ("sizeof(rbd_snap_info_t)", size_of::<Snapshot>()),
            ("offsetof(rbd_snap_info_t, size)", offset_of!(Snapshot, size_bytes)),
            ("sizeof(rbd_image_watcher_t)", size_of::<Watcher>()),
            ("offsetof(rbd_image_watcher_t, addr)", offset_of!(Watcher, address)),
        ];
        let numbers = numbers.map(|(theirs, ours)| format!("{theirs} == {ours}"));
        let callbacks = ["rados", "rbd"].map(|it| format!(r#"shape({it}_callback_t()) == "vpp""#));
        let functions = SIGNATURES.iter().map(has_shape);
        assert_all(&["rbd/librbd.h"], functions.chain(numbers).chain(callbacks));
    }
}
