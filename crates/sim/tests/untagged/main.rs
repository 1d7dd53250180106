//! Pipelines on keys without tags, which run as chains. A chain is only a shortcut: each command
//! must answer as it would alone, and sooner.

mod compared;
mod stories;

use std::collections::BTreeMap;

use onetrip_commands::restore::{ClosedTag, Gate, GateState};
use onetrip_commands::{Command, Executor, Moment, Reply};
use onetrip_protocol::client::Failure;
use onetrip_protocol::transaction::Link;
use onetrip_sim::dice::Dice;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Hosts, Kind, Notice, World};

const SHARDS: u16 = 8;
/// The gateway of the connection that a test is about. It is far from the leaders.
const FAR: usize = 2;
/// No request from there takes longer, unless it has to wait.
const ROUND_TRIP_MS: u64 = 200;

/// A cluster, and the answers to what has been sent to it.
struct Cluster<'a> {
    world: World<'a>,
    sent: usize,
    answers: BTreeMap<usize, Reply>,
}

fn setup() -> Setup {
    Setup { shards: SHARDS, ..Setup::calm(3) }
}

fn in_cluster<T>(setup: Setup, story: impl FnOnce(&mut Cluster) -> T) -> T {
    let mut executor = Executor::default();
    let world = World::new(&setup, Dice::new(0), &mut executor, false);
    let mut cluster = Cluster { world, sent: 0, answers: BTreeMap::new() };
    cluster.wait(7_000);
    story(&mut cluster)
}

fn refusal() -> Reply {
    Reply::error("TRYAGAIN")
}

impl Cluster<'_> {
    fn now_ms(&self) -> u64 {
        self.world.env.now_us / 1000
    }

    fn wait(&mut self, ms: u64) {
        let until_us = self.world.env.now_us + ms * 1000;
        while self.world.env.now_us < until_us {
            self.world.run_until(until_us);
            // The world caps its count of events, at what a fault schedule needs.
            self.world.env.coverage = Default::default();
            for notice in std::mem::take(&mut self.world.env.notices) {
                let (ticket, reply) = match notice {
                    Notice::Answered(ticket, Ok(done)) if done.reply != Gate::refusal() => {
                        (ticket, Reply::decode(&done.reply))
                    }
                    Notice::Answered(ticket, Err(Failure::Unknown(why))) => {
                        (ticket, Reply::error(format!("UNKNOWN {why}")))
                    }
                    Notice::Answered(ticket, _) => (ticket, refusal()),
                    Notice::Broken(violation) => panic!("{violation:?}"),
                    _ => continue,
                };
                self.answers.insert(ticket, reply);
            }
        }
    }

    fn submit(&mut self, gateway: usize, place: (u64, Option<Link>), command: Command) -> usize {
        self.world.submit_linked(gateway, place, command, self.sent);
        self.sent += 1;
        self.sent - 1
    }

    fn command(&self, gateway: usize, line: &str) -> Command {
        let moment = Moment { now_ms: self.world.gateway_clock_ms(gateway), seed: 0 };
        match line.strip_prefix("MEMORY USAGE ") {
            Some(key) => Command::usage(key.as_bytes()).unwrap(),
            None => Command::parse(&Vec::from_iter(line.split(' ')), moment).unwrap(),
        }
    }

    /// Sends the lines at once on a new connection, as a chain or else in no order. Gives their
    /// tickets.
    fn send(&mut self, gateway: usize, lines: &[impl AsRef<str>], is_chain: bool) -> Vec<usize> {
        let (stream, mut link) = (self.sent as u64 + 1, is_chain.then_some(Link::First));
        let mut tickets = Vec::new();
        for line in lines {
            let command = self.command(gateway, line.as_ref());
            tickets.push(self.submit(gateway, (stream, link), command));
            link = link.and(Some(Link::After));
        }
        self.world.start_chains(gateway);
        tickets
    }

    fn has_answered(&self, tickets: &[usize]) -> bool {
        tickets.iter().all(|it| self.answers.contains_key(it))
    }

    fn replies(&mut self, tickets: &[usize]) -> Vec<Reply> {
        while !self.has_answered(tickets) {
            self.wait(5);
        }
        tickets.iter().map(|it| self.answers[it].clone()).collect()
    }

    /// Runs commands that need no order, from beside the leaders.
    fn prepare(&mut self, lines: &[impl AsRef<str>]) -> Vec<Reply> {
        let tickets = self.send(0, lines, false);
        let replies = self.replies(&tickets);
        assert!(!replies.iter().any(|it| matches!(it, Reply::Error(_))), "{replies:?}");
        replies
    }

    /// Gives the replies to a chain, and how many round trips it has taken.
    fn chain(&mut self, lines: &[impl AsRef<str>]) -> (Vec<Reply>, u64) {
        let (began_ms, tickets) = (self.now_ms(), self.send(FAR, lines, true));
        (self.replies(&tickets), (self.now_ms() - began_ms).div_ceil(ROUND_TRIP_MS))
    }

    /// Makes a hash that is too large to travel between shards.
    fn make_large_hash(&mut self, key: &str) {
        for field in 0..5 {
            self.prepare(&[format!("HSET {key} {field} {}", "x".repeat(900_000))]);
        }
    }

    fn close_tag(&mut self, tag: &str) {
        let shard = onetrip_commands::shard_of_tag(tag.as_bytes(), SHARDS);
        let closed = GateState::TagClosed(ClosedTag::new(tag.as_bytes(), 0, 1));
        let command = Gate::new(shard, SHARDS).change(GateState::Unused, closed);
        let ticket = self.submit(0, (0, None), command);
        self.replies(&[ticket]);
    }

    /// Loses what the leaders of different shards say to each other.
    fn cut_leaders_apart(&mut self) {
        let kinds = [Kind::LockNews, Kind::Release, Kind::Peek];
        self.world.env.network.add_filter(Filter::losing(&kinds, Hosts::ALL, Hosts::ALL));
    }

    /// Makes a sorted set that a job takes a while to copy, if the setup prefers jobs.
    fn make_board(&mut self, key: &str, members: usize) {
        let members = String::from_iter((0..members).map(|it| format!(" 0 {it}")));
        self.prepare(&[format!("ZADD {key}{members}")]);
    }
}

/// The lines for each of so many numbers, which take the place of `#`.
fn for_each(count: usize, lines: &[&str]) -> Vec<String> {
    let lines = (0..count).flat_map(|it| lines.iter().map(move |line| (it, line)));
    lines.map(|(number, line)| line.replace('#', &number.to_string())).collect()
}
