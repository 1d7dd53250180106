//! Players who log in and read all their keys, and so take the place of others who leave.

use std::time::Instant;

use rand::Rng;

use super::PlayerGroup;
use crate::bench::recorder::{Extras, Op};
use crate::bench::tally::Series;
use crate::bench::workload::PlayerOp;

impl PlayerGroup {
    /// A busy player leaves as readily as any other, and may log in again later.
    pub(super) fn log_in(&mut self, due: Instant, now: Instant) {
        let rank = self.rng.random_range(0..self.ranks.len());
        let idle = self.rng.random_range(0..self.idle.len());
        std::mem::swap(&mut self.ranks[rank], &mut self.idle[idle]);
        let (player, keys) = (self.ranks[rank] as usize, self.load.shape.keys);
        for (op, series) in [
            (PlayerOp::GetStrings { keys }, Series::LoginStrings),
            (PlayerOp::GetInventory, Series::Logins),
        ] {
            self.begin(Op::Player(player, op), series, Extras::default(), due, now);
        }
    }
}
