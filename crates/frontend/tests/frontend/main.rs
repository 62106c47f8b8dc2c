//! The front ends, over real sockets, in front of disks that live in memory.
#![allow(clippy::unwrap_used)]

mod absent_writers;
mod company;
mod descriptors;
mod gate;
mod guest_memory;
mod hostile_vmm;
mod killed_relay;
mod memory_host;
mod nbd_tools;
mod nbd_wire;
mod raw_nbd;
mod raw_vhost;
mod recognition;
mod returning;
mod scheduling;
mod sockets;
mod systemd;
mod vhost_relay;
mod vhost_user;
mod writers;
