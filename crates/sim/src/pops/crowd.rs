//! A crowd on one key of a calm cluster. With no faults, it is certain who must get which element.

use super::Pops;
use crate::check::{Promise, Violation};
use crate::dice::Dice;
use crate::world::World;

const WAITERS: usize = 24;
/// The line lists so many, and the others are folded.
const ROOM: usize = 2;

/// Has the waiters come from all regions, and then their elements. Gives their number.
pub fn serve_crowd(world: &mut World) -> Result<usize, Violation> {
    let pops = &mut Pops::new(world, Dice::new(0), ROOM);
    for _ in 0..WAITERS {
        let gateway = pops.dice.below(pops.world.gateways.len());
        pops.begin_patient(gateway, false);
        pops.pass(20_000)?;
    }
    pops.pass(2_000_000)?;
    for _ in 0..WAITERS {
        pops.begin_patient(0, true);
        let pause_us = pops.dice.pick(&[0, 0, 30_000, 100_000]);
        pops.pass(pause_us)?;
    }
    pops.finish()?;
    match (0..WAITERS).find(|&it| pops.records[it].taken != Some(vec![WAITERS + it])) {
        Some(number) => Err(Promise::InTurn.broken(format!("waiter {number} is out of turn"))),
        None => Ok(WAITERS),
    }
}

impl Pops<'_, '_> {
    fn pass(&mut self, time_us: u64) -> Result<(), Violation> {
        let until_us = self.now_us() + time_us;
        while self.now_us() < until_us {
            self.step(None)?;
        }
        Ok(())
    }
}
