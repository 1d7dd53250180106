//! The cluster on a [network with real packets](crate::wan), where TCP feels distance and loss.
//!
//! One machine cannot carry a peak's writes, but it can carry their bytes. So plain SETs of large
//! values fill a link beside the reference workload, whose writes are the ones that are timed.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rand::prelude::*;

use super::harness::{Harness, percentile};
use crate::bench::{self, Load, Outcome, Series, Share, Window};
use crate::wan::{Bottleneck, Conditions, Counts, Network, Nodes, Traffic};
use crate::{local, process, resp};

const LOSSES_PERCENT: [f64; 4] = [0.0, 0.01, 0.1, 1.0];
const RATE: u32 = 5_000;
/// CUBIC's windows take time to shrink, so shorter runs flatter it.
const SECONDS: u32 = 50;
const WARMUP_S: u32 = 10;
/// Small nodes, so that five fit on one machine.
const SETTINGS: [&str; 6] = [
    "memory_mb=1200",
    "workers=2",
    "io_threads=2",
    "log_mb=512",
    "store_mb_per_s=40",
    "once_ttl_s=20",
];

/// With the reference workload's, that is what a leading node sends to one witness at the peak.
const FILL_BYTES_PER_S: f64 = 13e6;
const FILL_VALUE_BYTES: usize = 8_000;
const FILL_CONNECTIONS: usize = 8;
const FILL_KEYS_A_CONNECTION: usize = 500;

const NARROW: Bottleneck = Bottleneck { mbit_per_s: 100.0, queue: Duration::from_millis(50) };
const DEATH_AT_S: u32 = 5;
/// It opens every connection's window as a warm one's is.
const WARM_ROUTE: &str = "initcwnd 1000";

struct Story<'a> {
    label: &'a str,
    seconds: u32,
    route_options: &'a str,
    /// The regions that share the filling.
    fillers: &'a [usize],
    /// It is called as the warm-up begins.
    begin: &'a (dyn Fn(&Network) + Sync),
    /// It is called as the timed seconds begin.
    during: &'a (dyn Fn(&Network, Window) + Sync),
    pins_leaders: bool,
    kills_the_leader: bool,
}

pub(super) fn lossy_links(harness: &mut Harness) -> Result<()> {
    let (topology, leader) = (harness.topology(), harness.pinned_leaders().1);
    let asked = &harness.args.loss;
    for &loss_percent in if asked.is_empty() { &LOSSES_PERCENT[..] } else { asked } {
        let begin = |it: &Network| it.wire.set_all(Conditions { loss_percent, bottleneck: None });
        let label = format!("{loss_percent}% lost");
        let (outcome, _) = Story::new(&label, &[leader], &begin).tell(harness)?;
        expect_no_refusals(harness, &outcome);
        for (percent, most_ms) in [(50.0, 10.0), (99.0, 40.0)] {
            let over_floor = |region| {
                let times = outcome.series(region, Series::PlayerWrites);
                Some(percentile(&times, percent) - topology.floor_ms(region))
            };
            let figure = harness.by_region(format!("  p{percent} over the floor, ms"), over_floor);
            if loss_percent <= 0.1 {
                figure.at_most(|_| most_ms);
            }
        }
        harness.cpu_per_write("  ");
    }
    Ok(())
}

pub(super) fn lossy_region(harness: &mut Harness) -> Result<()> {
    let lossy = harness.pinned_leaders().1;
    let others = nearest_others(harness, lossy);
    let conditions = Conditions { loss_percent: 1.0, bottleneck: None };
    let begin = |network: &Network| {
        others.iter().for_each(|&other| network.wire.set_between(lossy, other, conditions));
    };
    let story =
        Story { pins_leaders: false, ..Story::new("one lossy region", &others[1..2], &begin) };
    let (outcome, _) = story.tell(harness)?;
    let status = &outcome.observed.samples.last().context("no node gave its status")?.status;
    harness.figure("  links that the status names", status.lossy_links.len() as f64).at_least(1.0);
    let there = status.nodes.iter().filter(|it| it.region == outcome.topology.regions[lossy]);
    let leads = there.map(|node| node.leads).sum::<u64>();
    harness.figure("  shards that it still leads", leads as f64).at_most(|_| 0.0);
    harness.series("  ", &outcome, Series::PlayerWrites, 50.0);
    harness.series("  ", &outcome, Series::PlayerWrites, 99.0);
    Ok(())
}

pub(super) fn flickering_link(harness: &mut Harness) -> Result<()> {
    let leader = harness.pinned_leaders().1;
    let witness = nearest_others(harness, leader)[1];
    let losing = |loss_percent| Conditions { loss_percent, bottleneck: None };
    let begin = |network: &Network| network.wire.set_all(losing(0.1));
    let during = |network: &Network, window: Window| {
        for at_s in (5..window.end.duration_since(window.start).as_secs()).step_by(10) {
            for (after_s, loss_percent) in [(0.0, 100.0), (0.2, 0.1)] {
                window.sleep_until(at_s as f64 + after_s);
                network.wire.set_between(leader, witness, losing(loss_percent));
            }
        }
    };
    let fillers = [leader];
    let story = Story { during: &during, ..Story::new("one flickering link", &fillers, &begin) };
    let (outcome, _) = story.tell(harness)?;
    expect_no_refusals(harness, &outcome);
    for percent in [50.0, 90.0, 99.0] {
        harness.series("  ", &outcome, Series::PlayerWrites, percent);
    }
    Ok(())
}

fn expect_no_refusals(harness: &mut Harness, outcome: &Outcome) {
    let refused = outcome.all_regions(0..usize::MAX).map(|it| it.sends.refused.count());
    harness.figure("  refused sends", refused.sum::<u64>() as f64).at_most(|_| 0.0);
}

pub(super) fn narrow_link(harness: &mut Harness) -> Result<()> {
    let leader = harness.pinned_leaders().1;
    let witness = nearest_others(harness, leader)[1];
    let conditions = Conditions { loss_percent: 0.0, bottleneck: Some(NARROW) };
    let begin = |network: &Network| network.wire.set_between(leader, witness, conditions);
    let (outcome, traffic) = Story::new("one narrow link", &[leader], &begin).tell(harness)?;
    let Counts { packets, overflowed, bytes, .. } = traffic.counts[leader][witness];
    let dropped_percent = 100.0 * overflowed as f64 / packets as f64;
    harness.figure("  its packets that were dropped, %", dropped_percent).at_most(|_| 3.0);
    harness.figure("  it carried, Mbit/s", bytes as f64 * 8e-6 / f64::from(outcome.load.seconds));
    harness.series("  ", &outcome, Series::PlayerWrites, 99.0);
    Ok(())
}

pub(super) fn cold_failover(harness: &mut Harness) -> Result<()> {
    let fillers = &nearest_others(harness, harness.pinned_leaders().1)[..2];
    let mut warm_ms = None;
    for (label, route_options) in [("warm connections", WARM_ROUTE), ("cold connections", "")] {
        let story = Story::new(label, fillers, &|_| {});
        let story = Story { seconds: 15, route_options, kills_the_leader: true, ..story };
        let (outcome, _) = story.tell(harness)?;
        let survivors = outcome.regions().filter(|&region| region != outcome.leader_region());
        let slowest =
            survivors.map(|it| percentile(&outcome.series(it, Series::PlayerWrites), 100.0));
        let slowest_ms = slowest.fold(0.0, f64::max);
        let figure = harness.figure("  the slowest write of another region, ms", slowest_ms);
        match warm_ms {
            Some(warm_ms) => figure.at_most(|_| warm_ms),
            None => warm_ms = Some(slowest_ms),
        }
    }
    Ok(())
}

fn nearest_others(harness: &Harness, region: usize) -> Vec<usize> {
    let topology = harness.topology();
    let mut others = Vec::from_iter((0..topology.regions.len()).filter(|&it| it != region));
    others.sort_by_key(|&other| topology.one_way(region, other));
    others
}

impl<'a> Story<'a> {
    fn new(label: &'a str, fillers: &'a [usize], begin: &'a (dyn Fn(&Network) + Sync)) -> Self {
        Story {
            label,
            seconds: SECONDS,
            route_options: "",
            fillers,
            begin,
            during: &|_, _| {},
            pins_leaders: true,
            kills_the_leader: false,
        }
    }

    /// Runs it on a fresh network and cluster. The traffic is that of the timed seconds.
    fn tell(&self, harness: &mut Harness) -> Result<(Outcome, Traffic)> {
        let (pinning, leader) = harness.pinned_leaders();
        let settings =
            SETTINGS.map(String::from).into_iter().chain(self.pins_leaders.then_some(pinning));
        let settings = Vec::from_iter(settings.chain(harness.args.set.iter().cloned()));
        let server = harness.server()?;
        let (network, dir) =
            (Network::new(&harness.topology(), self.route_options)?, harness.scratch()?);
        let mut nodes =
            Nodes::start(&network, &server, dir.path(), &local::parse_settings(&settings)?)?;
        let (cluster, load) = (nodes.cluster.clone(), harness.load(RATE, self.seconds));
        let load = Load { warmup: WARMUP_S, ..load };
        eprintln!("-- {}: {} writes/s for {} s", self.label, load.rate, load.seconds);

        let meanwhile = |window: Window| {
            (self.begin)(&network);
            std::thread::scope(|scope| {
                let fills = Vec::from_iter((0..FILL_CONNECTIONS).map(|number| {
                    let gateway = &cluster.nodes[self.fillers[number % self.fillers.len()]].resp;
                    scope.spawn(move || fill(gateway, number, window.end))
                }));
                window.sleep_until(0.0);
                network.wire.take_traffic();
                (self.during)(&network, window);
                if self.kills_the_leader {
                    window.sleep_until(DEATH_AT_S.into());
                    nodes.kill(leader);
                }
                window.sleep_until(load.seconds.into());
                let traffic = network.wire.take_traffic();
                // Every player is read back now.
                network.wire.set_all(Conditions::default());
                let filled = fills.into_iter().map(|it| it.join().expect("filling does not panic"));
                Ok((traffic, filled.sum::<Result<usize>>()?))
            })
        };
        let ran = network.players.run(|| bench::run(&cluster, &load, &Share::default(), meanwhile));
        nodes.check_all_run()?;
        let (outcome, (traffic, filled)) = ran?;
        harness.keep_report(self.label, &outcome)?;
        let filled_mb = (filled * FILL_VALUE_BYTES) as f64 / 1e6;
        let label = format!("{}: SETs beside the players, MB/s", self.label);
        harness.figure(label, filled_mb / f64::from(load.warmup + load.seconds));
        harness.figure("  the wire's own lateness at p99, ms", percentile(&traffic.lateness, 99.0));
        Ok((outcome, traffic))
    }
}

/// Sends one connection's share of the filling until `end`, and counts the SETs that succeeded.
fn fill(gateway: &str, connection: usize, end: Instant) -> Result<usize> {
    let stream = TcpStream::connect(gateway)?;
    stream.set_nodelay(true)?;
    let round_bytes = FILL_VALUE_BYTES * FILL_CONNECTIONS;
    let every = Duration::from_secs_f64(round_bytes as f64 / FILL_BYTES_PER_S);
    let (mut rng, mut due) = (SmallRng::seed_from_u64(connection as u64), Instant::now());
    let send = || {
        let (mut value, mut command) = (vec![0; FILL_VALUE_BYTES], Vec::new());
        for number in (0..FILL_KEYS_A_CONNECTION).cycle() {
            rng.fill_bytes(&mut value);
            command.clear();
            let key = format!("{{fill:{connection}:{number}}}");
            resp::encode(&mut command, &[b"SET", key.as_bytes(), &value]);
            if due >= end || process::interrupted() || (&stream).write_all(&command).is_err() {
                break;
            }
            due += every;
            std::thread::sleep(due - Instant::now());
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(send);
        let replies = BufReader::new(&stream).lines().map_while(Result::ok);
        let succeeded = scope.spawn(|| replies.filter(|reply| reply == "+OK").count());
        Window { start: end, end }.sleep_until(0.0);
        // This also ends a write that waits for a node which has fallen behind.
        _ = stream.shutdown(Shutdown::Both);
        Ok(succeeded.join().expect("counting does not panic"))
    })
}
