//! The check's clients and judge without its nemesis, beside faults that somebody else deals.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;

use super::clients::{Clients, World};
use super::history::{Clock, History};
use super::judge::{self, Coverage};
use super::{ROUND, VIOLATIONS_SHOWN, features, health};
use crate::cluster::Node;
use crate::local::Lab;
use crate::process::wait_for;
use crate::resp::Client;

/// The fewest among which there is one of each kind.
const TEAMS: usize = 12;
/// It follows the work, and so judges what an upgrade promises only once it is finalized.
const LAST_ROUND: Duration = Duration::from_secs(10);

/// Plays rounds until `work` ends, and fails if a reply broke a promise. No wait is judged.
/// Also returns a description of what was. The clients are in `regions`.
pub fn check_beside<T>(
    lab: &Lab,
    regions: &[String],
    work: impl FnOnce() -> Result<T>,
) -> Result<(T, String)> {
    let timeout = health::request_timeout(lab)?;
    thread::scope(|scope| {
        let (working, ended) = mpsc::channel();
        let rounds = scope.spawn(move || play_rounds(lab, regions, timeout, &ended));
        let result = work();
        drop(working);
        let coverage = rounds.join().expect("a client panicked");
        Ok((result?, coverage?.to_string()))
    })
}

fn play_rounds(
    lab: &Lab,
    regions: &[String],
    timeout: Duration,
    ended: &Receiver<()>,
) -> Result<Coverage> {
    let (clock, mut rng) = (Clock::start(), StdRng::seed_from_u64(rand::random()));
    let mut all_clients = Clients::new(TEAMS, 0, StdRng::from_rng(&mut rng));
    let (mut coverage, mut breaches, mut goes_on) = (Coverage::default(), 0, true);
    let mut has_ended = false;
    while goes_on {
        let mut cluster = lab.cluster()?;
        cluster.nodes.retain(|node| regions.contains(&node.region));
        let orders_untagged =
            cluster.nodes.iter().filter(|it| it.pid.is_some()).all(orders_untagged);
        ensure!(
            orders_untagged || !has_ended,
            "the finalized cluster does not order untagged keys"
        );
        let mut world =
            World::new(clock, timeout.as_micros() as u64, regions.to_vec(), cluster.nodes);
        world.orders_untagged = orders_untagged;
        let (groups, (features, mut violations)) = thread::scope(|scope| {
            let features = scope.spawn(|| features::play(&world, StdRng::from_rng(&mut rng)));
            let clients = scope.spawn(|| all_clients.play(&world));
            if has_ended {
                thread::sleep(LAST_ROUND);
                goes_on = false;
            } else {
                let waited = ended.recv_timeout(Duration::from_micros(ROUND));
                has_ended = waited != Err(RecvTimeoutError::Timeout);
            }
            world.end();
            let done = wait_for(health::PATIENCE, || Ok(clients.is_finished().then_some(())));
            world.abandon();
            ensure!(done?.is_some(), "the clients' last requests were never answered");
            let groups = clients.join().expect("a client panicked");
            Ok((groups, features.join().expect("a client panicked")))
        })?;
        let history = History { groups, features, ..History::default() };
        coverage.add(&history);
        violations.extend(judge::judge(&history));
        violations.iter().take(VIOLATIONS_SHOWN).for_each(|it| eprintln!("BROKEN {it}"));
        breaches += violations.len();
    }
    ensure!(breaches == 0, "the clients saw {breaches} breaches of promises");
    coverage.shortfall(false).map_or(Ok(coverage), |violation| Err(violation.into()))
}

fn orders_untagged(node: &Node) -> bool {
    let info = Client::connect(&node.resp).and_then(|mut it| it.call(&["INFO", "onetrip"]));
    info.is_ok_and(|info| {
        String::from_utf8_lossy(info.bytes().unwrap_or_default()).contains("order:connection")
    })
}
