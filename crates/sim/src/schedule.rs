//! One seed's run: faults under load, then calm, then the checks.

use onetrip_commands::Executor;
use onetrip_protocol::ids::ShardId;

use crate::check::settled::unsettled;
use crate::check::{self, Promise, Violation};
use crate::coverage::Coverage;
use crate::dice::Dice;
use crate::faults::Faults;
use crate::history::OpId;
use crate::panics;
use crate::setup::Setup;
use crate::workload::Workload;
use crate::world::{Notice, World};

/// The time that a calm cluster gets for each stage of settling.
const PATIENCE_US: u64 = 60_000_000;
const POLL_US: u64 = 100_000;
/// A client learns that its session has expired by being refused, so its first write after the faults may be.
const TRIES: usize = 3;

pub struct Report {
    pub verdict: Result<(), Violation>,
    pub coverage: Coverage,
    pub trace: Option<String>,
}

/// A pure function of the seed.
pub fn run(seed: u64, executor: &mut Executor, traced: bool) -> Report {
    let mut dice = Dice::new(seed);
    let setup = Setup::random(&mut dice);
    // Mostly, the cluster is given the time to found itself and to elect.
    let founded_us = setup.replica.election_timeout_us * 3;
    let first_fault_us = if dice.chance(0.1) { 0 } else { founded_us + dice.between(0..=500_000) };
    let heal_us = first_fault_us + dice.between(2_000_000..=7_000_000);
    let mut schedule = Schedule {
        workload: Workload::new(&setup, dice.fork(), founded_us / 2),
        faults: Faults::new(dice.fork(), first_fault_us),
        world: World::new(&setup, dice, executor, traced),
    };
    schedule.world.env.note(format_args!("{setup:?}"));
    let verdict = panics::catch(traced, || schedule.play(heal_us));
    let (coverage, trace) = schedule.world.finish();
    Report { verdict, coverage, trace }
}

struct Schedule<'a> {
    world: World<'a>,
    workload: Workload,
    faults: Faults,
}

impl Schedule<'_> {
    fn play(&mut self, heal_us: u64) -> Result<(), Violation> {
        self.run_until(heal_us)?;
        self.workload.stop();
        self.faults.heal(&mut self.world);
        let stragglers_us = self.world.env.network.quiet_at_us;
        let shards = 0..self.world.env.setup.shards;

        self.wait_for(|schedule| {
            let busy = schedule.world.gateways.iter().any(|gateway| gateway.pending() > 0);
            let serves = |shard| schedule.world.leader(shard).is_some_and(|(_, status)| status.serving);
            (busy || !shards.clone().all(serves)).then(|| unsettled(&schedule.world)).flatten()
        })?;
        let gateways = 0..self.world.gateways.len();
        let pairs = shards.clone().flat_map(|shard| gateways.clone().map(move |gateway| (shard, gateway)));
        self.insist(pairs.collect(), |workload, world, (shard, gateway)| {
            workload.write_to(world, shard, gateway)
        })?;
        self.run_until(stragglers_us)?;
        self.wait_for(|schedule| unsettled(&schedule.world))?;
        self.insist(shards.collect(), |workload, world, shard: ShardId| workload.read_all(world, shard))?;
        check::check(&self.workload.history)
    }

    /// Makes a call for each item, and fails unless it is acknowledged.
    fn insist<T: Copy>(
        &mut self,
        mut items: Vec<T>,
        call: impl Fn(&mut Workload, &mut World, T) -> Option<OpId>,
    ) -> Result<(), Violation> {
        for _ in 0..TRIES {
            let calls: Vec<_> =
                items.iter().map(|&item| call(&mut self.workload, &mut self.world, item)).collect();
            self.wait_for(|schedule| {
                let unanswered = schedule.workload.unanswered(&schedule.world);
                (unanswered > 0).then(|| format!("{unanswered} calls have no answer"))
            })?;
            let mut failed = calls
                .iter()
                .map(|call| call.is_some_and(|call| self.workload.history.acknowledged(call).is_none()));
            items.retain(|_| failed.next() == Some(true));
            if items.is_empty() {
                return Ok(());
            }
        }
        Err(Promise::Settles.broken("a calm cluster refuses requests"))
    }

    fn wait_for(&mut self, problem: impl Fn(&Self) -> Option<String>) -> Result<(), Violation> {
        let deadline_us = self.world.env.now_us + PATIENCE_US;
        while let Some(problem) = problem(self) {
            if self.world.env.now_us >= deadline_us {
                return Err(Promise::Settles.broken(problem));
            }
            self.run_until(self.world.env.now_us + POLL_US)?;
        }
        Ok(())
    }

    fn run_until(&mut self, until_us: u64) -> Result<(), Violation> {
        while self.world.env.now_us < until_us {
            let planned = [self.workload.next_us(), self.faults.next_us()];
            self.world.run_until(planned.into_iter().flatten().fold(until_us, u64::min));
            for notice in std::mem::take(&mut self.world.env.notices) {
                match notice {
                    Notice::Answered(ticket, result) => {
                        self.workload.handle_answer(&mut self.world, ticket.number, result)?;
                    }
                    Notice::Cued(cue, node) => self.faults.handle_cue(&mut self.world, cue, node),
                    Notice::Exited(node) => self.faults.handle_exit(&self.world, node),
                    Notice::Broken(violation) => return Err(violation),
                }
            }
            if self.faults.act(&mut self.world) {
                self.workload.stir(self.world.env.now_us);
            }
            self.workload.act(&mut self.world);
        }
        Ok(())
    }
}
