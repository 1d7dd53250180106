//! Keeps leaders and voters on the move, so that the other faults meet them halfway.
//!
//! An ordinary schedule has one or two handoffs, and no clock wrong enough to expire an abort.

use onetrip_commands::limits::ABORT_RECORD_MS;

use super::{Fault, Faults, Plan};
use crate::world::{Cue, Host, World};

impl Faults {
    pub fn begin_unrest(&mut self, start_us: u64) {
        self.agenda.plan(start_us, Plan::Unsettle(self.dice.pick(&[30_000, 150_000, 600_000])));
    }

    pub(super) fn unsettle(&mut self, world: &mut World, longest_gap_us: u64) {
        let (now_us, victim) = (world.env.now_us, self.draw_victim(world));
        self.agenda.plan(
            now_us + self.dice.between(1_000..=longest_gap_us),
            Plan::Unsettle(longest_gap_us),
        );
        world.env.note(format_args!("UNREST at n{victim}"));
        match self.dice.below(30) {
            0 | 1 => self.strike(world, Fault::MoveShards, victim),
            2 => {
                let gateway = Host::Gateway(self.dice.below(world.gateways.len()));
                let error_ms = 2 * ABORT_RECORD_MS as i64 * self.dice.pick(&[-1, 0, 1]);
                world.set_date_error(self.dice.pick(&[Host::Node(victim), gateway]), error_ms);
            }
            3 => world.env.awaited.push(Cue::Handoff),
            _ => {
                let until_us = now_us + self.dice.between(50_000..=200_000);
                world.machines[usize::from(victim)].unwilling_until_us = until_us;
            }
        }
    }
}
