//! What befalls a cluster that is near its best rate, and what it must achieve all the same.

use clap::ValueEnum;

use super::rig::Rig;
use crate::bench::Span;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Name {
    /// Nothing, at 85% of the best rate. If this refuses, something else has taken the cores
    Control,
    /// One and a half times the best rate for 5 s
    SmallSurge,
    /// Three times the best rate for 5 s
    Surge,
    /// Ten times the best rate for 5 s, with all nodes on one core
    HugeSurge,
    /// As surge, with 256 shards, TLS and a password
    SecureSurge,
    /// As surge, with four connections a region
    DeepSurge,
    /// As surge, through BATCH
    BatchedSurge,
    /// A leading node is dead for 5 s, at 70%
    Death,
    /// The same with four connections a region
    DeepDeath,
    /// As death, at 85%
    BusyDeath,
    /// All nodes are killed and started again, at 85%
    Restart,
    /// A leading node keeps 40% of its core for 10 s, at 70%
    SlowLeader,
    /// The last region is cut off for 30 s, at 70%
    Cut,
    /// Nothing, with five local reads a write, at 70%
    LocalReads,
    /// With those reads, the load triples for 3 s
    LocalSurge,
    /// With those reads, the log stalls for 2 s, so that the leases lapse
    Lapse,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Cause {
    Nothing,
    /// So many times the best rate are offered.
    Surge(f64),
    Death,
    Restart,
    SlowLeader,
    Cut,
    Stall,
}

pub struct Story {
    pub rig: Rig,
    /// The steady load, as a share of the rig's best rate.
    pub share: f64,
    pub cause: Cause,
    pub during: Span,
}

impl Name {
    pub fn story(self) -> Story {
        let plain = Rig::default();
        let (surge, local) = (Cause::Surge(3.0), Rig { has_local_reads: true, ..plain });
        let deep = Rig { connections: Some(4), ..plain };
        let (rig, share, cause, seconds) = match self {
            Name::Control => (plain, 0.85, Cause::Nothing, 5),
            Name::SmallSurge => (plain, 0.7, Cause::Surge(1.5), 5),
            Name::Surge => (plain, 0.7, surge, 5),
            Name::HugeSurge => (Rig { shares_a_core: true, ..plain }, 0.5, Cause::Surge(10.0), 5),
            Name::SecureSurge => (Rig { is_secure: true, ..plain }, 0.7, surge, 5),
            Name::DeepSurge => (deep, 0.7, surge, 5),
            Name::BatchedSurge => (Rig { has_batches: true, ..plain }, 0.7, surge, 5),
            Name::Death => (plain, 0.7, Cause::Death, 5),
            Name::DeepDeath => (deep, 0.7, Cause::Death, 5),
            Name::BusyDeath => (plain, 0.85, Cause::Death, 5),
            Name::Restart => (plain, 0.85, Cause::Restart, 1),
            Name::SlowLeader => (plain, 0.7, Cause::SlowLeader, 10),
            Name::Cut => (plain, 0.7, Cause::Cut, 30),
            Name::LocalReads => (local, 0.7, Cause::Nothing, 5),
            Name::LocalSurge => (local, 0.7, Cause::Surge(2.1), 3),
            Name::Lapse => (local, 0.7, Cause::Stall, 2),
        };
        Story { rig, share, cause, during: Span { from: 2, to: 2 + seconds } }
    }
}
