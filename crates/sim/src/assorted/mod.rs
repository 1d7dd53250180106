//! A schedule whose clients send commands of many shapes, while dates jump and leaders fail.
//!
//! The usual workload has a few shapes, whose every reply can be judged. Here the replies are only
//! compared: a replay must give those of the first run, a repeat those of the first send, and all
//! replicas must hold the same cells. Most blocks also count how often they ran. With lists,
//! those also queue a job, which must be in some queue at the end as often as its block ran. With
//! streams, they add an entry to a ledger, where it must have the id that their client was told.

mod callers;
mod lines;

use onetrip_commands::Executor;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::settings::WritePath;

use self::callers::Callers;
use self::lines::Lines;
use crate::check::{Promise, Violation};
use crate::dice::Dice;
use crate::ending::{TIMEOUT_US, settle_and_check};
use crate::faults::Faults;
use crate::hardships::Hardships;
use crate::panics;
use crate::recorder::Recorder;
use crate::schedule::{Options, Report};
use crate::setup::{Setup, Weather};
use crate::world::{Host, Notice, World};

const MAX_BLOCKS: usize = 400;

pub fn run(seed: u64, executor: &mut Executor, options: Options) -> Report {
    let mut dice = Dice::new(seed);
    let is_focused = dice.chance(0.7);
    let mut setup = draw_setup(&mut dice, options, is_focused);
    if options.jobs {
        setup.prefer_jobs();
    }
    executor.simulate_load(setup.hardships.busy_threads.then(|| dice.bits()));
    let start_us = setup.listen_us + setup.replica.election_timeout_us * 3;
    let first_fault_us = start_us + dice.between(500_000..=1_500_000);
    let heal_us = first_fault_us + dice.between(3_000_000..=18_000_000);
    let mut faults = Faults::new(dice.fork(), first_fault_us);
    if is_focused {
        faults.focus_on_failovers();
    }
    faults.add_those_of(options, first_fault_us);
    let has_room = !setup.hardships.mixed_settings && setup.replica.tail_bytes > 1 << 20;
    let lines = Lines::new(dice.fork(), has_room, options);
    let mut callers = Callers::new(dice.fork(), lines, setup.gateways.len());
    setup.finalized_us = options.draw_finalized_us(seed, first_fault_us..=heal_us);
    let mut world = World::new(&setup, dice.fork(), executor, options.traced);
    world.env.note(format_args!("{setup:?}"));
    let verdict = panics::catch(options.traced, || {
        world.run_until(start_us);
        play(&mut world, &mut callers, &mut faults, dice, heal_us)?;
        world.env.awaited.clear();
        world.heal();
        await_answers(&mut world, &mut callers)?;
        settle_and_check(&mut world, &mut Recorder::default())?;
        for tag in (0..callers.lines.tags).filter(|_| options.lists) {
            while !callers.has_read_queue(tag) {
                callers.read_queue(&mut world, tag);
                await_answers(&mut world, &mut callers)?;
            }
        }
        for tag in (0..callers.lines.tags).filter(|_| options.streams) {
            while !callers.has_read_ledger(tag) {
                callers.read_ledger(&mut world, tag);
                await_answers(&mut world, &mut callers)?;
            }
        }
        // A few at a time, since a gateway's queue may be tiny.
        for blocks in Vec::from_iter(0..callers.blocks()).chunks(6) {
            blocks.iter().for_each(|&block| callers.read_counter(&mut world, block));
            await_answers(&mut world, &mut callers)?;
        }
        Ok(())
    });
    let (coverage, trace) = world.finish();
    Report { verdict, coverage, trace, fingerprint: None }
}

/// A focused schedule has little that keeps a write from the fast path, so that many are replayed.
pub fn draw_setup(dice: &mut Dice, options: Options, is_focused: bool) -> Setup {
    let Options { harsh, local_reads, .. } = options;
    let hardships = Hardships::random(&mut dice.fork(), harsh);
    let mut setup = Setup::random(
        dice,
        Hardships { dense_load: false, long_faults: false, local_reads, ..hardships },
    );
    if is_focused {
        let Weather { miss_chance, batching_chance, .. } = setup.weather;
        let (jitter_us, loss_chance) = (dice.pick(&[0, 3_000]), dice.pick(&[0.0, 0.0, 0.03]));
        setup.weather =
            Weather { miss_chance, batching_chance, jitter_us, loss_chance, ..Weather::CALM };
        (setup.replica.write_path, setup.client.write_path) = (WritePath::Best, WritePath::Best);
        setup.replica.session_ttl_ms = 600_000;
    }
    if dice.chance(0.8) {
        (setup.replica.tail_bytes, setup.replica.witness_bytes) = (32 << 20, 32 << 20);
        setup.client.max_pending = 32_768;
    }
    setup.replica.tail_bytes = setup.replica.tail_bytes.max(40_000);
    setup.replica.cache_bytes = dice.pick(&[300, 1_000, 3_000, 20_000, 1 << 20]);
    Setup { clock_skew_ms: dice.pick(&[0, 20, 200, 2_000]), outage_chance: 0.0, ..setup }
}

fn play(
    world: &mut World,
    callers: &mut Callers,
    faults: &mut Faults,
    mut dice: Dice,
    until_us: u64,
) -> Result<(), Violation> {
    let gap_us = dice.pick(&[30_000, 100_000, 300_000]);
    let jump_chance = dice.pick(&[0.0, 0.02, 0.2]);
    let mut turn_us = world.env.now_us;
    while world.env.now_us < until_us {
        world.run_until(faults.next_us().unwrap_or(until_us).min(turn_us).min(until_us));
        for notice in std::mem::take(&mut world.env.notices) {
            match notice {
                Notice::Answered(ticket, result) => callers.hear(world, ticket, result)?,
                Notice::Cued(cue, node) => faults.handle_cue(world, cue, node),
                Notice::Exited(node) => faults.handle_exit(world, node),
                Notice::Broken(violation) => return Err(violation),
            }
        }
        faults.act(world);
        if world.env.now_us < turn_us {
            continue;
        }
        turn_us = world.env.now_us + dice.spread(gap_us / 10..=gap_us);
        if callers.blocks() < MAX_BLOCKS {
            callers.take_turn(world);
        }
        // By about a key's life, so that two hosts often disagree on whether it is over.
        if dice.chance(jump_chance) {
            let gateway = Host::Gateway(dice.below(world.gateways.len()));
            let node = Host::Node(dice.below(world.machines.len()) as NodeId);
            let error_ms = dice.spread(1..=2 * callers.lines.longest_ttl_ms) as i64;
            world.set_date_error(dice.pick(&[gateway, node]), error_ms * dice.pick(&[-1, 0, 1]));
        }
    }
    Ok(())
}

fn await_answers(world: &mut World, callers: &mut Callers) -> Result<(), Violation> {
    let deadline_us = world.env.now_us + TIMEOUT_US;
    while callers.is_owed(world) {
        if world.env.now_us >= deadline_us {
            return Err(Promise::Settles.broken("calls hang"));
        }
        for node in 0..world.machines.len() as NodeId {
            world.start(node);
            world.show_map(node);
        }
        world.run_until(world.env.now_us + 50_000);
        for notice in std::mem::take(&mut world.env.notices) {
            match notice {
                Notice::Answered(ticket, result) => callers.hear(world, ticket, result)?,
                Notice::Broken(violation) => return Err(violation),
                Notice::Cued(..) | Notice::Exited(_) => {}
            }
        }
    }
    Ok(())
}
