//! Picks the runs of one thread that are noted.
//!
//! Each second begins by picking every run, and the odds halve after each few picks. So a quiet
//! thread is counted exactly, and a busy one pays for a few hundred runs a second.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::{Activity, Sample};
use crate::keyspace::{Header, layout};
use crate::{Cells, Command, Outcome, usage};

const PICKS_AT_EACH_ODDS: u32 = 32;
/// A request or a reply of this size is always noted.
const LARGE_BYTES: usize = 16 << 10;
const MOST_KEYS: usize = 8;

pub struct Sampler {
    activity: Arc<Activity>,
    dice: fastrand::Rng,
    second_ends: Instant,
    picks: u32,
}

impl Sampler {
    pub fn new(activity: Arc<Activity>) -> Sampler {
        Sampler { activity, dice: fastrand::Rng::new(), second_ends: Instant::now(), picks: 0 }
    }

    /// `cells` are those that the command has just run on.
    #[inline]
    pub fn offer(
        &mut self,
        (command, outcome): (&Command, &Outcome),
        began: Instant,
        is_costly: bool,
        cells: &dyn Cells,
    ) {
        let Outcome::Done { reply, .. } = outcome else { return };
        if began >= self.second_ends {
            (self.second_ends, self.picks) = (began + Duration::from_secs(1), 0);
        }
        let bytes = command.program.len().max(reply.len());
        let one_in = 1u64 << (self.picks / PICKS_AT_EACH_ODDS);
        if is_costly || bytes >= LARGE_BYTES {
            self.note(command, (began, is_costly), (1.0, bytes), cells);
        } else if self.dice.u64(..) & (one_in - 1) == 0 {
            self.picks += 1;
            self.note(command, (began, false), (one_in as f64, bytes), cells);
        }
    }

    #[cold]
    fn note(
        &self,
        command: &Command,
        (began, is_costly): (Instant, bool),
        (weight, moved_bytes): (f64, usize),
        cells: &dyn Cells,
    ) {
        let took = began.elapsed();
        let users_keys = command.keys.iter().filter(|key| key.user_name().is_some());
        let count = users_keys.clone().count();
        let guess = |key| {
            let header = cells.get(&layout::inline_header_cell(key));
            let header = header.and_then(|header| Header::decode(&header)).unwrap_or_default();
            (key, usage::rough_bytes(&header.value).max(moved_bytes / count))
        };
        // Keys are loaded from the last on, so the command has read these even if it was halted.
        let keys = Vec::from_iter(users_keys.rev().take(MOST_KEYS).map(guess));
        if !keys.is_empty() {
            self.activity.note(Sample { command, took, weight, is_costly, keys });
        }
    }
}
