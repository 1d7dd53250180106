//! Sets the wall clocks of a minority of the nodes, and of any gateway, wrong by any amount.

use onetrip_protocol::ids::NodeId;

use super::{Faults, Plan};
use crate::dice::Dice;
use crate::world::{Host, World};

const YEAR_MS: u64 = 365 * 86_400_000;

pub struct WrongClocks {
    /// Its own, so that the other faults do not depend on these.
    dice: Dice,
    /// The minority, which grows as it is needed.
    nodes: Vec<NodeId>,
    /// Wrong clocks that agree are the hardest to tell from right ones.
    common_error_ms: i64,
}

impl WrongClocks {
    fn draw_error_ms(dice: &mut Dice) -> i64 {
        dice.spread(100..=50 * YEAR_MS) as i64 * dice.pick(&[-1, 1])
    }
}

impl Faults {
    /// The first clock is wrong from its machine's start, or from `start_us` on.
    pub fn begin_wrong_clocks(&mut self, mut dice: Dice, start_us: u64) {
        self.agenda.plan(dice.pick(&[0, start_us]), Plan::StepClock);
        let common_error_ms = WrongClocks::draw_error_ms(&mut dice);
        self.clocks = Some(WrongClocks { dice, nodes: Vec::new(), common_error_ms });
    }

    pub(super) fn step_clock(&mut self, world: &mut World) {
        let Some(WrongClocks { dice, nodes, common_error_ms }) = &mut self.clocks else { return };
        self.agenda.plan(world.env.now_us + dice.spread(1_000..=4_000_000), Plan::StepClock);
        // Nodes come and go, but every region always has one.
        if nodes.len() < (world.env.setup.regions() - 1) / 2 {
            let leader = world.leader(0).map(|(node, _)| node).filter(|_| dice.chance(0.7));
            nodes.push(leader.unwrap_or_else(|| dice.below(world.machines.len()) as NodeId));
        }
        let node = dice.pick_from(nodes.iter().copied()).filter(|_| dice.chance(0.7));
        let host = node.map_or_else(|| Host::Gateway(dice.below(world.gateways.len())), Host::Node);
        let own_error_ms = WrongClocks::draw_error_ms(dice);
        let error_ms = dice.pick(&[0, own_error_ms, *common_error_ms, *common_error_ms]);
        world.env.note(format_args!("WALL CLOCK of {host} is {error_ms} ms ahead"));
        world.set_wall_error(host, error_ms);
    }
}
