//! Finds ports for a lab that no other lab on this machine uses.
//!
//! A port that is free now may belong to another lab's node that is starting or was killed. So a
//! lab also claims each block of ports, by binding an abstract socket that is named after it. The
//! kernel gives those back however the lab ends.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::process::{interrupted, wait_for};

/// Below the ports that the kernel gives to outgoing connections.
const SEARCHED: Range<usize> = 20_000..32_000;
/// Just enough for a lab of five nodes and its spare ports, so that 200 can run at once.
const BLOCK_PORTS: usize = 60;
/// How long a lab waits for others to give ports back. Most tests' labs end well within this.
const PATIENCE: Duration = Duration::from_secs(120);

/// No other lab is given these ports while this lives.
#[derive(Debug)]
pub struct Claim {
    pub base: u16,
    _blocks: Vec<UnixListener>,
}

impl Claim {
    /// `None` if another lab has claimed some of these ports, or something listens on one.
    pub fn at(base: u16, count: usize) -> Option<Claim> {
        let mut ports = usize::from(base)..usize::from(base) + count;
        let bind = |block| {
            let name = SocketAddr::from_abstract_name(format!("onetrip-lab-block-{block}"));
            UnixListener::bind_addr(&name.ok()?).ok()
        };
        let blocks = ports.start / BLOCK_PORTS..ports.end.div_ceil(BLOCK_PORTS);
        let _blocks = blocks.map(bind).collect::<Option<_>>()?;
        ports.all(is_free).then_some(Claim { base, _blocks })
    }

    /// Tries every block, from a random one on, so that a lab seldom gets the ports of one that has
    /// just ended.
    pub fn anywhere(count: usize) -> Result<Claim> {
        let first = SEARCHED.start.next_multiple_of(BLOCK_PORTS);
        let mut bases: Vec<_> = (first..SEARCHED.end).step_by(BLOCK_PORTS).collect();
        let start = rand::random_range(0..bases.len());
        bases.rotate_left(start);
        Claim::at_first_free(&bases, count)
    }

    /// Waits if all are taken, but not for ever: a test may hold one lab while it starts another.
    fn at_first_free(bases: &[usize], count: usize) -> Result<Claim> {
        let first_free = || bases.iter().find_map(|&base| Claim::at(base as u16, count));
        if let Some(claim) = first_free() {
            return Ok(claim);
        }
        eprintln!("note: waiting for other labs to give ports back");
        let claim = wait_for(PATIENCE, || {
            ensure!(!interrupted(), "interrupted");
            Ok(first_free())
        })?;
        claim.with_context(|| {
            format!(
                "found no {count} free ports in a row in {PATIENCE:?}; stop other labs, or choose \
                 the ports with --base-port"
            )
        })
    }
}

pub(super) fn is_free(port: usize) -> bool {
    u16::try_from(port).is_ok_and(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn claims_exclude_each_other_and_are_given_back() {
        let held = Claim::anywhere(2 * BLOCK_PORTS).unwrap();
        assert!(Claim::at(held.base + 2 * BLOCK_PORTS as u16 - 1, 1).is_none());
        // More in turn than there could be at once.
        for _ in 0..2 * SEARCHED.len() / BLOCK_PORTS {
            let other = Claim::anywhere(BLOCK_PORTS).unwrap();
            assert!(!(held.base..held.base + 2 * BLOCK_PORTS as u16).contains(&other.base));
        }
    }

    #[test]
    fn a_claim_waits_for_ports_to_be_given_back() {
        // No lab searches here, so only copies of this test compete for the block.
        let bases = [SEARCHED.start - 2 * BLOCK_PORTS];
        let held = Claim::at_first_free(&bases, 1).unwrap();
        let waiter = std::thread::spawn(move || Claim::at_first_free(&bases, 1).map(drop));
        std::thread::sleep(Duration::from_millis(50));
        assert!(!waiter.is_finished());
        drop(held);
        waiter.join().unwrap().unwrap();
    }
}
