//! Where leaders and witnesses go as load rises and nodes slow down, with default settings and
//! three nodes a region.

mod outages;
mod overflow;
mod slow;
mod spreading;
mod stops;

use onetrip_commands::{Command, Executor, Moment};
use onetrip_protocol::health::{Condition, Health};
use onetrip_protocol::ids::{NodeId, Region, Regions};
use onetrip_sim::dice::Dice;
use onetrip_sim::lasting::Lasting;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, Notice, Slowness, World};

const SECOND_US: u64 = 1_000_000;
const SHARDS: u16 = 24;
const US_EAST: Region = 0;
const US_WEST: Region = 1;
const EU: Region = 2;
/// The first node of us-east.
const VICTIM: NodeId = 0;
/// The second.
const NEIGHBOUR: NodeId = 1;
/// A node that led all its shards would be well past busy, and one that leads half has room for
/// more.
const PEAK: f32 = 0.6;

fn with_cluster(story: impl FnOnce(&mut World)) {
    with_setup(Setup::calm(5), story);
}

fn with_setup(setup: Setup, story: impl FnOnce(&mut World)) {
    let bootstrap_nodes = (0..5).flat_map(|region| [region; 3]).collect();
    let (setup, mut executor) =
        (Setup { shards: SHARDS, bootstrap_nodes, ..setup }, Executor::default());
    let mut world = World::new(&setup, Dice::new(0), &mut executor, false);
    run(&mut world, 20);
    story(&mut world);
}

/// Returns how many times a shard's lead moved.
fn run(world: &mut World, seconds: u64) -> usize {
    let (until_us, mut moves) = (world.env.now_us + seconds * SECOND_US, 0);
    let mut last = leaders(world);
    while world.env.now_us < until_us {
        world.run_until(until_us.min(world.env.now_us + SECOND_US / 4));
        for notice in std::mem::take(&mut world.env.notices) {
            assert!(!matches!(notice, Notice::Broken(_)));
        }
        for (last, now) in last.iter_mut().zip(leaders(world)).filter(|(_, now)| now.is_some()) {
            moves += usize::from(std::mem::replace(last, now) != now);
        }
    }
    moves
}

fn leaders(world: &World) -> Vec<Option<NodeId>> {
    (0..SHARDS).map(|shard| Some(world.leader(shard)?.0)).collect()
}

/// How many shards each node of the region leads.
fn led_in(world: &World, region: Region) -> Vec<usize> {
    let (leaders, nodes) =
        (leaders(world), world.machines.iter().filter(|machine| machine.region == region));
    nodes
        .map(|machine| leaders.iter().filter(|&&leader| leader == Some(machine.id)).count())
        .collect()
}

fn led_by_region(world: &World) -> [usize; 5] {
    [0, 1, 2, 3, 4].map(|region| led_in(world, region).iter().sum())
}

fn health_seen_by(world: &World, node: NodeId) -> Health {
    let machine = &world.machines[usize::from(node)];
    machine.process.as_ref().unwrap().node.health(machine.clock.read(world.env.now_us).awake_us())
}

fn at_peak(story: impl FnOnce(&mut World)) {
    with_cluster(|world| {
        world.env.load = PEAK;
        run(world, 10);
        story(world);
    });
}

fn write_for_a_twentieth_of_a_second(world: &mut World, tags: u16) {
    for tag in 0..tags {
        let moment = Moment { now_ms: world.gateway_clock_ms(0), seed: 0 };
        world.submit(0, 1, Command::parse(&["SET", &tag.to_string(), "v"], moment).unwrap(), 0);
    }
    let until_us = world.env.now_us + SECOND_US / 20;
    while world.env.now_us < until_us {
        world.run_until(until_us);
        world.env.notices.clear();
    }
}
