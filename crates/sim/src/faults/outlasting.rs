//! Holds sends under ONCE back for longer than their tokens are kept, while other gateways take
//! the repeats. Random outages are seldom long enough for that.

use super::{Faults, Plan};
use crate::world::{Filter, Host, Hosts, Kind, World};

impl Faults {
    pub fn begin_outlasting(&mut self, start_us: u64) {
        self.agenda.plan(start_us + self.dice.between(0..=1_000_000), Plan::Outlast);
    }

    pub(super) fn outlast_tokens(&mut self, world: &mut World) {
        let kept_us = world.env.setup.own_token_ms * 1000;
        let end_us = world.env.now_us + self.dice.between(kept_us..=2 * kept_us);
        let gateway = Host::Gateway(self.dice.below(world.gateways.len()));
        let gateway = Hosts::from_iter([gateway]);
        let filters: [&[(&[Kind], Hosts, Hosts)]; 5] = [
            // The sends wait in their gateway, or on their way.
            &[(&[], gateway, Hosts::ALL), (&[], Hosts::ALL, gateway)],
            &[(&[], gateway, Hosts::ALL)],
            // They wait in the witnesses.
            &[(&[Kind::Execute], gateway, Hosts::ALL), (&[Kind::Orphans], Hosts::ALL, Hosts::ALL)],
            // They wait on their way to an owner, or in it.
            &[(&[Kind::Forward, Kind::Execute, Kind::Record], gateway, Hosts::ALL)],
            // They wait for their stamps.
            &[(&[Kind::Age], Hosts::ALL, gateway)],
        ];
        let holds = self.dice.chance(0.5);
        for &(kinds, from, to) in self.dice.pick(&filters) {
            self.filter(world, Filter { holds, ..Filter::losing(kinds, from, to) }, end_us);
        }
    }
}
