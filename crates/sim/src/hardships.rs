//! Conditions that only some schedules have, because they are costly to simulate or crowd out other
//! cases.

use crate::dice::Dice;

/// The default is none of them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hardships {
    pub seven_regions: bool,
    /// Each replica and each gateway draws settings of its own whenever it starts.
    pub mixed_settings: bool,
    /// The protocol's inner [`Bounds`](onetrip_protocol::bounds::Bounds) are tiny, and keys' hashes
    /// collide.
    pub small_bounds: bool,
    /// Scripts are postponed at random, as on a thread that is short of time.
    pub busy_threads: bool,
    /// Many messages are repeated, and some arrive up to 15 s late: several terms and sessions
    /// later.
    pub stragglers: bool,
    /// Requests come ten times as often, mostly to one shard.
    pub dense_load: bool,
    /// Faults go on for half a minute, an outage may last 18 s, and more nodes are added.
    pub long_faults: bool,
    /// Which of two things a [heavy](Hardships::is_heavy) schedule keeps: deep queues in its
    /// gateways, or else logs with room for a write or two. No system could carry the one through
    /// the other in the time that a cluster is given to settle: 700 writes take 700 round trips.
    pub deep_queues: bool,
    /// One shard has all the leases and nothing else, and is flushed now and then. It is never
    /// drawn, only asked for.
    pub flushes: bool,
    /// In place of the players' operations, each key is written once, and all shards are flushed
    /// now and then. It is only asked for.
    pub flushes_of_all: bool,
    /// Most operations call a function too, and the functions are changed now and then. It is only
    /// asked for.
    pub functions: bool,
    /// Half the operations within one tag go through scripts that build their keys' names. It too
    /// is only asked for.
    pub built_keys: bool,
    /// Some pipelines must keep their order across tags.
    pub chains: bool,
    /// Players read several of their keys in one pipeline.
    pub logins: bool,
    /// Tokens last only a little longer than their repeats go on, and some sends are held back
    /// beyond that. The schedule draws it by itself.
    pub outlasted_tokens: bool,
    /// Home regions read under leases, and players read far more. It is only asked for.
    pub local_reads: bool,
}

impl Hardships {
    /// In a `harsh` schedule each is far more likely, so that they also meet one another.
    pub fn random(dice: &mut Dice, harsh: bool) -> Hardships {
        let mut draw =
            |usual: f64, if_harsh: f64| dice.chance(if harsh { if_harsh } else { usual });
        Hardships {
            seven_regions: draw(0.1, 0.4),
            mixed_settings: draw(0.15, 0.5),
            small_bounds: draw(0.3, 0.8),
            busy_threads: draw(0.2, 0.5),
            stragglers: draw(0.05, 0.3),
            dense_load: draw(0.02, 0.25),
            long_faults: draw(0.01, 0.15),
            deep_queues: draw(0.5, 0.5),
            flushes: false,
            flushes_of_all: false,
            functions: false,
            built_keys: false,
            chains: false,
            logins: false,
            outlasted_tokens: false,
            local_reads: false,
        }
    }

    /// Whether it has five times the usual number of operations, and so values that are five times
    /// as long.
    pub fn is_heavy(&self) -> bool {
        self.dense_load || self.long_faults
    }

    /// Keeps a schedule short, however the dice fall.
    pub fn max_operations(&self) -> usize {
        if self.is_heavy() {
            1_500
        } else if self.local_reads {
            700
        } else {
            300
        }
    }
}
