//! A schedule in which blocking pops wait, while others push, pop and delete, and leaders fail.
//!
//! The [`callers`] run the real [`Wait`](onetrip_commands::turn::Wait), and each node the real
//! [`ushers`]. Only the lines between them are stood in for. Every element is distinct and every
//! request has a token, so the [`judge`] knows at the end where each element has gone.

mod callers;
mod crowd;
mod judge;
mod ushers;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::awaited::TryId;
use onetrip_commands::blocking::{BlockingPop, ENDED, Source};
use onetrip_commands::limits::LINE_WAITERS;
use onetrip_commands::turn::Overflow;
use onetrip_commands::{Command, Executor, Moment, Once, Op, Reply};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::usher::{Seat, Usher};

use self::callers::{Caller, RETRY_US};
pub use self::crowd::serve_crowd;
use self::judge::{Kind, Record};
use self::ushers::{Guest, Mail};
use crate::assorted::draw_setup;
use crate::check::{Promise, Violation};
use crate::coverage::Stat;
use crate::dice::Dice;
use crate::ending::{TIMEOUT_US, settle_and_check, tend_nodes};
use crate::faults::Faults;
use crate::panics;
use crate::recorder::Recorder;
use crate::schedule::{Options, Report};
use crate::world::{Agenda, Notice, World};

/// The first two share a tag.
const KEYS: [&str; 4] = ["{q}a", "{q}b", "x", "y"];
const POLL_US: u64 = 10_000;
const REQUEST_TIMEOUT_US: u64 = 10_000_000;
const MAX_REQUESTS: usize = 300;
/// In a calm cluster, a waiter must be served within this.
const SERVED_WITHIN_US: u64 = 30_000_000;

/// What a command that is under way is for.
enum Purpose {
    /// It is a send of that request by its caller, made at that time.
    Own(usize, u64),
    /// The same by an usher, which has perhaps shown it to the leader too.
    Called(usize, u64, Guest, Option<TryId>),
    /// It reads that key's view for that node's usher.
    View(NodeId, usize, u64),
    /// It uses up that request's token, and so learns its fate.
    Closing(usize),
    /// It reads what is left in that key.
    Remains(usize),
    /// It replaces that overflow of that key, for that node's usher.
    Fold(NodeId, usize, Option<Overflow>),
    PassOver,
}

struct Pops<'a, 'w> {
    world: &'a mut World<'w>,
    dice: Dice,
    /// How many waiters a line lists.
    room: usize,
    sources: Vec<Source>,
    /// These two are by the request's number.
    records: Vec<Record>,
    callers: Vec<Caller>,
    /// By node and key, with the life of the node's process.
    ushers: BTreeMap<(NodeId, usize), (u32, Usher)>,
    guests: BTreeMap<Seat, Guest>,
    mail: Agenda<Mail>,
    /// By ticket, with their gateways and those ones' lives.
    pending: BTreeMap<usize, (usize, u32, Purpose)>,
    serial: usize,
    remains: BTreeMap<usize, Vec<usize>>,
}

fn op(words: &[&str]) -> Op {
    let words = words.iter().map(|word| Bytes::copy_from_slice(word.as_bytes()));
    Op::parse(words.collect()).expect("it is a command")
}

fn blocking_pop(keys: &[usize]) -> BlockingPop {
    let words = ["BLPOP"].into_iter().chain(keys.iter().map(|&key| KEYS[key])).chain(["0"]);
    BlockingPop::new(op(&Vec::from_iter(words))).expect("it is a blocking pop")
}

fn token(number: usize) -> Once {
    Once::with_life(format!("request{number}").into(), 3_600_000)
}

pub fn run(seed: u64, executor: &mut Executor, options: Options) -> Report {
    let mut dice = Dice::new(seed);
    let is_focused = dice.chance(0.7);
    let mut setup = draw_setup(&mut dice, options, is_focused);
    (setup.client.give_up_after_us, setup.replica.request_timeout_us) =
        (REQUEST_TIMEOUT_US, REQUEST_TIMEOUT_US);
    (setup.hardships.mixed_settings, setup.finalized_us) = (false, 0);
    (setup.replica.tail_bytes, setup.replica.witness_bytes) = (32 << 20, 32 << 20);
    setup.clock_skew_ms = setup.clock_skew_ms.min(20);
    let start_us = setup.listen_us + setup.replica.election_timeout_us * 3;
    let first_fault_us = start_us + dice.between(1_000_000..=4_000_000);
    let heal_us = first_fault_us + dice.between(3_000_000..=12_000_000);
    let mut faults = Faults::new(dice.fork(), first_fault_us);
    if is_focused {
        faults.focus_on_failovers();
    }
    faults.add_those_of(options, first_fault_us);
    executor.simulate_load(None);
    *executor = std::mem::take(executor).heeding(Arc::default());
    let mut world = World::new(&setup, dice.fork(), executor, options.traced);
    world.env.note(format_args!("{setup:?}"));
    let verdict = panics::catch(options.traced, || {
        world.run_until(start_us);
        let room = dice.pick(&[1, 2, LINE_WAITERS]);
        let mut pops = Pops::new(&mut world, dice.fork(), room);
        pops.play(&mut faults, heal_us)?;
        pops.finish()?;
        settle_and_check(pops.world, &mut Recorder::default())
    });
    let (coverage, trace) = world.finish();
    *executor = std::mem::take(executor).heeding(Arc::default());
    Report { verdict, coverage, trace, fingerprint: None }
}

impl<'a, 'w> Pops<'a, 'w> {
    fn new(world: &'a mut World<'w>, dice: Dice, room: usize) -> Self {
        let sources = Vec::from_iter(blocking_pop(&[0, 1, 2, 3]).sources());
        world.env.watched = sources.clone();
        sources.iter().for_each(|it| world.env.executor.awaited().set_attended(it, true));
        let (records, callers, ushers, guests, mail, pending, serial, remains) = Default::default();
        Pops {
            world,
            dice,
            room,
            sources,
            records,
            callers,
            ushers,
            guests,
            mail,
            pending,
            serial,
            remains,
        }
    }

    fn now_us(&self) -> u64 {
        self.world.env.now_us
    }

    fn moment(&self, gateway: usize) -> Moment {
        Moment { now_ms: self.world.gateway_clock_ms(gateway), seed: 0 }
    }

    fn submit(&mut self, gateway: usize, stream: u64, command: Command, purpose: Purpose) {
        self.serial += 1;
        self.pending.insert(self.serial, (gateway, self.world.gateways[gateway].life, purpose));
        self.world.submit(gateway, stream, command, self.serial);
    }

    fn play(&mut self, faults: &mut Faults, until_us: u64) -> Result<(), Violation> {
        let (gap_us, keys) = (self.dice.pick(&[100_000, 300_000]), self.dice.pick(&[1, 2, 4, 4]));
        let mut turn_us = self.now_us();
        while self.now_us() < until_us {
            self.step(Some(faults))?;
            faults.act(self.world);
            if self.now_us() >= turn_us && self.records.len() < MAX_REQUESTS {
                turn_us = self.now_us() + self.dice.spread(gap_us / 10..=gap_us);
                self.begin_requests(keys);
            }
        }
        Ok(())
    }

    /// Lets a little time pass, and acts on all that has come of it.
    fn step(&mut self, mut faults: Option<&mut Faults>) -> Result<(), Violation> {
        let fault_us = faults.as_ref().and_then(|faults| faults.next_us());
        let due_us = fault_us.into_iter().chain(self.mail.next_us()).min().unwrap_or(u64::MAX);
        self.world.run_until(due_us.min(self.now_us() + POLL_US));
        for notice in std::mem::take(&mut self.world.env.notices) {
            match (notice, &mut faults) {
                (Notice::Answered(ticket, result), _) => {
                    if let Some((_, _, purpose)) = self.pending.remove(&ticket) {
                        self.hear(purpose, result.ok().map(|done| done.reply));
                    }
                }
                (Notice::Cued(cue, node), Some(faults)) => faults.handle_cue(self.world, cue, node),
                (Notice::Exited(node), Some(faults)) => faults.handle_exit(self.world, node),
                (Notice::Broken(violation), _) => return Err(violation),
                (Notice::Cued(..) | Notice::Exited(_), None) => {}
            }
        }
        let is_lost = |_: &_, it: &mut (usize, u32, _)| self.world.gateways[it.0].life != it.1;
        for (_, (_, _, purpose)) in Vec::from_iter(self.pending.extract_if(.., is_lost)) {
            self.hear(purpose, None);
        }
        (0..self.callers.len()).for_each(|number| self.tick_caller(number));
        self.tick_ushers();
        Ok(())
    }

    /// A command that has failed has no reply.
    fn hear(&mut self, purpose: Purpose, reply: Option<Bytes>) {
        let reply = reply.filter(|reply| !Reply::decode(reply).is_error());
        match (purpose, reply) {
            (Purpose::Own(number, sent_us), reply) => self.hear_own(number, sent_us, reply),
            (Purpose::Called(number, sent_us, guest, shown), None) => self
                .mail
                .plan(self.now_us() + RETRY_US, Mail::Failed(number, sent_us, guest, shown)),
            (Purpose::Called(number, sent_us, guest, shown), reply) => {
                self.hear_called((number, sent_us), guest, shown, reply)
            }
            (Purpose::View(node, key, asked_us), reply) => {
                self.hear_view(node, key, asked_us, reply)
            }
            (Purpose::Fold(node, key, seen), _) => {
                let now_us = self.now_us();
                self.usher(node, key).handle_folded(now_us, seen)
            }
            (Purpose::Closing(number), Some(reply)) => self.note_outcome(number, &reply),
            (Purpose::Remains(key), Some(reply)) => {
                self.remains.insert(key, judge::elements(&Reply::decode(&reply)));
            }
            (Purpose::Closing(_) | Purpose::Remains(_) | Purpose::PassOver, _) => {}
        }
    }

    fn wait_for(
        &mut self,
        longest_us: u64,
        what: &str,
        mut is_done: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        let (deadline_us, mut waiting_since_us) = (self.now_us() + longest_us, BTreeMap::new());
        while !is_done(self) {
            if self.now_us() >= deadline_us {
                return Err(Promise::Settles.broken(what));
            }
            tend_nodes(self.world, &mut waiting_since_us);
            let again_us = self.now_us() + 200_000;
            while self.now_us() < again_us {
                self.step(None)?;
            }
        }
        Ok(())
    }

    /// Heals, lets every wait end that can, learns each element's fate, and judges.
    fn finish(&mut self) -> Result<(), Violation> {
        self.world.env.awaited.clear();
        self.world.heal();
        self.wait_for(TIMEOUT_US, "calls hang", |it| it.callers.iter().all(Caller::is_idle))?;
        self.wait_for(SERVED_WITHIN_US, "a pop waits beside an element", |pops| {
            let has_elements =
                |&key: &usize| pops.remains.get(&key).is_none_or(|it| !it.is_empty());
            let mut waits = pops.records.iter().zip(&pops.callers).filter(|it| !it.1.has_ended());
            let is_served = !waits.any(|(record, _)| record.keys.iter().any(has_elements));
            pops.read_remains();
            is_served
        })?;
        (0..self.callers.len()).for_each(|number| self.end_caller(number));
        self.wait_for(TIMEOUT_US, "tokens cannot be read", |pops| {
            let open = (0..pops.records.len()).filter(|&it| pops.records[it].taken.is_none());
            let open = Vec::from_iter(open.take(6));
            for &number in open.iter().filter(|_| pops.pending.is_empty()).collect::<Vec<_>>() {
                let closing = pops.callers[number].command.refused_with(&ENDED);
                pops.submit(0, 0, closing.expect("it has a token"), Purpose::Closing(number));
            }
            open.is_empty() && pops.pending.is_empty()
        })?;
        self.remains.clear();
        self.wait_for(TIMEOUT_US, "keys cannot be read", |pops| {
            let is_read = pops.remains.len() == KEYS.len();
            if !is_read {
                pops.read_remains();
            }
            is_read && pops.pending.is_empty()
        })?;
        let served = self.records.iter().filter(|it| it.has_waited() && it.count_taken() > 0);
        self.world.env.coverage.add(Stat::WaitersServed, served.count() as u64);
        let nils = self.records.iter().filter(|it| matches!(it.kind, Kind::Wait(_)) && it.is_nil());
        self.world.env.coverage.add(Stat::WaitsTimedOut, nils.count() as u64);
        judge::check(&self.records, &self.remains)
    }

    fn read_remains(&mut self) {
        if self.pending.values().all(|it| !matches!(it.2, Purpose::Remains(_))) {
            for (key, name) in KEYS.into_iter().enumerate() {
                let read = Command::single(&op(&["LRANGE", name, "0", "-1"]), None, self.moment(0));
                self.submit(0, 0, read.expect("it is small"), Purpose::Remains(key));
            }
        }
    }
}
