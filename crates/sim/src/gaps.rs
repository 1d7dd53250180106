//! Measures for how long one fault, and then its end, keep healthy regions from writing.
//!
//! Settings are the defaults. Every gateway writes to every shard ten times a second: to a key of
//! its own, which can take the fast path, and to one that all share, which needs the log. A *gap*
//! is the time between two acknowledgements of one such series.

use onetrip_commands::{Command, Executor, Moment, shard_of_tag};
use onetrip_protocol::ids::{NodeId, Region, Regions};

use crate::dice::Dice;
use crate::lasting::Lasting;
use crate::setup::Setup;
use crate::world::{Host, Message, Notice, World};

const WRITE_EVERY_US: u64 = 100_000;
const LINGER_US: u64 = 1_500_000;
/// For how long a fault lasts at most, and its end is watched.
const WATCHED_US: u64 = 12_000_000;

/// What befalls one node, its region, or one link of that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// Its links close.
    Kill,
    PowerCut,
    Stop,
    Pause,
    HungLog,
    HungStore,
    CutRegion,
    /// The region is heard, and hears nothing.
    DeafRegion,
    /// It hears, and is not heard.
    MuteRegion,
    CutLink,
    CutLinkOneWay,
}

impl Fault {
    pub const ALL: [Fault; 11] = {
        use Fault::*;
        [
            Kill,
            PowerCut,
            Stop,
            Pause,
            HungLog,
            HungStore,
            CutRegion,
            DeafRegion,
            MuteRegion,
            CutLink,
            CutLinkOneWay,
        ]
    };

    fn cuts_links(self) -> bool {
        use Fault::*;
        matches!(self, CutRegion | DeafRegion | MuteRegion | CutLink | CutLinkOneWay)
    }

    /// Returns the regions that are owed service meanwhile.
    fn begin(self, world: &mut World, node: NodeId, dice: &mut Dice) -> Regions {
        world.env.note(format_args!("FAULT {self:?} n{node}"));
        let all = Regions::all(world.env.setup.regions());
        let region = world.machines[usize::from(node)].region;
        let others = all.without(Regions::NONE.with(region));
        let far = dice.pick_from(others.iter()).expect("there are several regions");
        let mut cut_off = |cut: fn(Region, Region) -> Lasting| {
            others.iter().for_each(|other| cut(region, other).begin(world));
            others
        };
        match self {
            Fault::CutRegion => return cut_off(Lasting::CutLink),
            Fault::DeafRegion => return cut_off(|to, from| Lasting::CutOneWay(from, to)),
            Fault::MuteRegion => return cut_off(Lasting::CutOneWay),
            Fault::Kill => {
                world.crash(node);
                world.hang_up(node);
            }
            Fault::PowerCut => world.cut_power(node),
            Fault::Stop => {
                world.ask_to_stop(node);
                // A real server stays for some round trips after its handoffs.
                let process = world.machines[usize::from(node)].process.as_mut();
                process.expect("it runs").stop_by_us = None;
            }
            Fault::Pause => world.pause(node),
            Fault::HungLog => Lasting::HungLog(node).begin(world),
            Fault::HungStore => Lasting::HungStore(node).begin(world),
            Fault::CutLink => Lasting::CutLink(region, far).begin(world),
            Fault::CutLinkOneWay if dice.chance(0.5) => {
                Lasting::CutOneWay(far, region).begin(world)
            }
            Fault::CutLinkOneWay => Lasting::CutOneWay(region, far).begin(world),
        }
        all
    }
}

/// The longest gaps of one run.
pub struct Gaps {
    /// Of those that began while the fault lasted.
    pub during_us: u64,
    /// Of those that began later, in any region.
    pub after_us: u64,
    pub trace: Option<String>,
}

struct Series {
    gateway: usize,
    key: String,
    acknowledged_us: Vec<u64>,
}

/// One run, which is a pure function of the seed and the fault.
pub fn measure(seed: u64, fault: Fault, executor: &mut Executor, traced: bool) -> Gaps {
    let mut dice = Dice::new(seed);
    let setup = draw_setup(&mut dice);
    let mut world = World::new(&setup, dice.fork(), executor, traced);
    world.env.note(format_args!("{setup:?}"));
    world.run_until(6_000_000);
    let mut all = Vec::new();
    for (gateway, shard) in (0..setup.gateways.len()).flat_map(|it| [(it, 0), (it, 1)]) {
        for stem in [format!("own{gateway}"), "shared".into()] {
            let mut keys = (0..).map(|number| format!("{stem}-{number}"));
            let key = keys.find(|key| shard_of_tag(key.as_bytes(), setup.shards) == shard);
            let key = key.expect("keys are endless");
            all.push(Series { gateway, key, acknowledged_us: Vec::new() });
        }
    }
    write(&mut world, &mut all, dice.between(3_000_000..=4_000_000));

    let leader = world.leader(0).filter(|_| dice.chance(0.7)).map(|(node, _)| node);
    let node = leader.unwrap_or_else(|| dice.below(world.machines.len()) as NodeId);
    let began_us = world.env.now_us;
    let owed = fault.begin(&mut world, node, &mut dice);
    if fault == Fault::Stop {
        write(&mut world, &mut all, LINGER_US);
        world.ask_to_stop(node);
    }
    let shorter_us = dice.between(0..=WATCHED_US / 3);
    write(&mut world, &mut all, dice.pick(&[shorter_us, WATCHED_US]));

    let ended_us = world.env.now_us;
    world.env.note(format_args!("HEAL"));
    world.heal();
    reconnect(&mut world, fault, node);
    for _ in 0..WATCHED_US / WRITE_EVERY_US {
        world.start(node);
        write(&mut world, &mut all, WRITE_EVERY_US);
    }

    let (mut during_us, mut after_us) = (0, 0);
    for series in &all {
        let from_us =
            if owed.contains(setup.gateways[series.gateway]) { began_us } else { ended_us };
        let later = series.acknowledged_us.iter().copied().filter(|&at_us| at_us > from_us);
        let times_us: Vec<_> =
            [from_us].into_iter().chain(later).chain([world.env.now_us]).collect();
        for pair in times_us.windows(2) {
            let longest_us = if pair[0] < ended_us { &mut during_us } else { &mut after_us };
            if pair[1] - pair[0] > (*longest_us).max(2_000_000) {
                world.env.note(format_args!("GAP c{} {} {pair:?}", series.gateway, series.key));
            }
            *longest_us = (*longest_us).max(pair[1] - pair[0]);
        }
    }
    Gaps { during_us, after_us, trace: world.finish().1 }
}

/// TCP loses nothing without a new connection, of which clients are told.
fn reconnect(world: &mut World, fault: Fault, victim: NodeId) {
    if !fault.cuts_links() {
        return;
    }
    let cut = world.machines[usize::from(victim)].region;
    for (node, region) in world.machines.iter().map(|it| (it.id, it.region)).collect::<Vec<_>>() {
        for (gateway, &other) in world.env.setup.gateways.iter().enumerate() {
            if (region == cut) != (other == cut) {
                world.env.send(Host::Node(node), Host::Gateway(gateway), Message::Connect(None));
            }
        }
    }
}

/// Three, five or seven regions, at the reference distances or at random ones.
fn draw_setup(dice: &mut Dice) -> Setup {
    let regions = dice.pick(&[3, 5, 5, 7]);
    let mut setup = Setup { shards: 2, clock_drift: 10, ..Setup::calm(regions) };
    if dice.chance(0.5) {
        for (a, b) in (0..regions).flat_map(|a| (0..a).map(move |b| (a, b))) {
            setup.rtt_ms[a][b] = dice.between(20..=250);
            setup.rtt_ms[b][a] = setup.rtt_ms[a][b];
        }
    }
    if dice.chance(0.3) {
        setup.bootstrap_nodes = setup.bootstrap_nodes.repeat(2);
    }
    if dice.chance(0.3) {
        setup.replica.leader_regions = Regions::NONE.with(0);
    }
    setup
}

fn write(world: &mut World, all: &mut [Series], for_us: u64) {
    let end_us = world.env.now_us + for_us;
    while world.env.now_us < end_us {
        let round = (world.env.now_us / 1000) as usize * all.len();
        for (number, series) in all.iter().enumerate() {
            let moment = Moment { now_ms: world.gateway_clock_ms(series.gateway), seed: 0 };
            let command = Command::parse(&["SET", &series.key, "v"], moment).expect("it is valid");
            world.submit(series.gateway, (round + number) as u64, command, round + number);
        }
        let until_us = end_us.min(world.env.now_us + WRITE_EVERY_US).next_multiple_of(1000);
        while world.env.now_us < until_us {
            world.run_until(until_us);
            for notice in std::mem::take(&mut world.env.notices) {
                match notice {
                    Notice::Answered(ticket, Ok(_)) => {
                        all[ticket % all.len()].acknowledged_us.push(world.env.now_us)
                    }
                    Notice::Exited(node) => world.hang_up(node),
                    Notice::Broken(violation) => panic!("{violation}"),
                    _ => {}
                }
            }
        }
    }
}
