//! Addresses that no other cluster on this machine has.
//!
//! A cluster claims a block of 1,024 addresses: in 127.128.0.0/9, or with namespaces the same block
//! of 10.128.0.0/9. The claim is a symbolic link to its directory, which only one can create, and
//! which lasts from `up` to `down` even if every process is killed meanwhile.

use std::fs;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};

use super::Service;

pub(super) const PREFIX_BITS: u32 = 22;
const BLOCKS: u16 = 1 << (PREFIX_BITS - 9);
const BLOCK_ADDRESSES: u32 = 1 << (32 - PREFIX_BITS);

/// One of the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Block(pub u16);

impl Block {
    /// Not under `TMPDIR`, on which two users of this machine may disagree.
    fn claim_path(self) -> PathBuf {
        format!("/tmp/tandem-addresses-{}", self.0).into()
    }

    pub fn is_claimed_by(self, dir: &Path) -> bool {
        fs::read_link(self.claim_path()).is_ok_and(|claimant| claimant == dir)
    }

    /// Returns whether `dir` has the claim now.
    pub fn claim(self, dir: &Path) -> Result<bool> {
        match std::os::unix::fs::symlink(dir, self.claim_path()) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(self.is_claimed_by(dir)),
            made => made.map(|()| true).context("cannot write in /tmp"),
        }
    }

    pub fn release(self, dir: &Path) -> Result<()> {
        if self.is_claimed_by(dir) {
            fs::remove_file(self.claim_path())?;
        }
        Ok(())
    }
}

/// Where a cluster's processes are.
#[derive(Clone, Copy)]
pub(super) struct Network {
    pub block: Block,
    pub netns: bool,
}

impl Network {
    /// Claims `preferred` if it is free, and otherwise any block.
    pub fn claim(dir: &Path, preferred: Option<Block>, netns: bool) -> Result<Self> {
        let first = fastrand::u16(..BLOCKS);
        let others = (first..BLOCKS).chain(0..first).map(Block);
        for block in preferred.into_iter().chain(others) {
            let network = Self { block, netns };
            if block.is_claimed_by(dir) || !network.is_in_use() && block.claim(dir)? {
                return Ok(network);
            }
        }
        bail!(
            "no block of addresses is free: run `tandem-lab local down` on clusters that are done"
        )
    }

    /// Whether something that made no claim, such as the machine's real network, is there.
    fn is_in_use(self) -> bool {
        if self.netns {
            let routes = fs::read_to_string("/proc/net/route").unwrap_or_default();
            return routes.lines().any(|route| self.collides_with(route));
        }
        let bound = TcpListener::bind(self.socket(Service::Etcd, Service::Etcd.last_port()));
        bound.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
    }

    /// A route to all of 10.0.0.0/8 or more does not count, or no block would be free.
    fn collides_with(self, route: &str) -> bool {
        let field = |index| {
            let hex = route.split_whitespace().nth(index)?;
            u32::from_str_radix(hex, 16).ok().map(u32::from_be)
        };
        field(1).zip(field(7)).is_some_and(|(destination, mask)| {
            let shared = mask & !(BLOCK_ADDRESSES - 1);
            mask.leading_ones() > 8 && destination & shared == self.nth(0).to_bits() & shared
        })
    }

    fn nth(self, index: u32) -> Ipv4Addr {
        let first = Ipv4Addr::new(if self.netns { 10 } else { 127 }, 128, 0, 0).to_bits();
        Ipv4Addr::from_bits(first + u32::from(self.block.0) * BLOCK_ADDRESSES + index)
    }

    /// Host N has the block's Nth address.
    pub fn address(self, service: Service) -> Ipv4Addr {
        self.nth(match service {
            Service::Host(number) => number.into(),
            Service::Etcd => BLOCK_ADDRESSES - 4,
            Service::Array => BLOCK_ADDRESSES - 3,
        })
    }

    /// The machine's own address on a cluster's bridge.
    pub fn outside_address(self) -> Ipv4Addr {
        self.nth(BLOCK_ADDRESSES - 2)
    }

    pub fn socket(self, service: Service, port: u16) -> SocketAddrV4 {
        SocketAddrV4::new(self.address(service), port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clusters_that_want_the_same_block_at_once_get_different_ones() {
        let wanted = Some(Block(fastrand::u16(..BLOCKS)));
        let dirs: Vec<_> = (0..16).map(|_| tempfile::tempdir().unwrap()).collect();
        let mut blocks: Vec<_> = std::thread::scope(|scope| {
            let claims: Vec<_> = (dirs.iter())
                .map(|dir| scope.spawn(move || Network::claim(dir.path(), wanted, false)))
                .collect();
            claims.into_iter().map(|claim| claim.join().unwrap().unwrap().block).collect()
        });
        blocks.iter().zip(&dirs).for_each(|(block, dir)| block.release(dir.path()).unwrap());
        blocks.sort_by_key(|block| block.0);
        blocks.dedup();
        assert_eq!(blocks.len(), dirs.len());
    }

    #[test]
    fn a_block_that_the_machine_routes_elsewhere_is_avoided() {
        let route = |to: [u8; 4], mask: [u8; 4]| {
            let [to, mask] = [to, mask].map(u32::from_ne_bytes);
            format!("eth0 {to:08X} 00000000 0001 0 0 0 {mask:08X} 0 0 0")
        };
        let network = Network { block: Block(1), netns: true };
        assert!(network.collides_with(&route([10, 128, 5, 0], [255, 255, 255, 0])));
        assert!(network.collides_with(&route([10, 128, 0, 0], [255, 255, 0, 0])));
        assert!(!network.collides_with(&route([10, 128, 8, 0], [255, 255, 255, 0])));
        assert!(!network.collides_with(&route([0, 0, 0, 0], [0, 0, 0, 0])));
    }
}
