//! Sends blocks of assorted commands, and judges what can be judged without knowing their meaning.

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::{Command, Moment, Once, Op, Reply, Watch};
use onetrip_protocol::client::{Completion, Failure};

use super::lines::Lines;
use crate::check::{Promise, Violation};
use crate::dice::Dice;
use crate::recorder::Caller;
use crate::world::World;

/// Above those of the [`Recorder`](crate::recorder::Recorder) that ends the run.
const FIRST_TICKET: usize = 1_000_000;

struct Block {
    lines: Vec<Vec<String>>,
    watches: Vec<Watch>,
    has_token: bool,
    /// A key that this block alone increments, last of all. It counts how often the block ran.
    counter: Option<String>,
    reply: Option<Reply>,
    /// Sends that have not been refused for good.
    sends: usize,
}

enum Call {
    Block(usize),
    Watch { key: String, tag: usize },
    ReadCounter(usize),
    ReadQueue(usize),
    ReadLedger(usize),
}

pub struct Callers {
    dice: Dice,
    pub lines: Lines,
    /// By tag, the gateway that its player mostly uses.
    homes: Vec<usize>,
    blocks: Vec<Block>,
    /// By ticket, each with its gateway's life.
    unanswered: BTreeMap<usize, (Call, Caller, u32)>,
    next_ticket: usize,
    /// By tag, the jobs that its queue holds at the end.
    queues: BTreeMap<usize, Vec<Reply>>,
    /// The same for the entries of its ledger.
    ledgers: BTreeMap<usize, Vec<Reply>>,
}

impl Callers {
    pub fn new(mut dice: Dice, lines: Lines, gateways: usize) -> Callers {
        let homes = (0..lines.tags).map(|_| dice.below(gateways)).collect();
        let (blocks, unanswered, queues, ledgers) = Default::default();
        Callers {
            dice,
            lines,
            homes,
            blocks,
            unanswered,
            next_ticket: FIRST_TICKET,
            queues,
            ledgers,
        }
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// Whether a living gateway has yet to answer a call.
    pub fn is_owed(&self, world: &World) -> bool {
        let mut calls = self.unanswered.values();
        calls.any(|(_, caller, life)| world.gateways[caller.gateway].life == *life)
    }

    pub fn take_turn(&mut self, world: &mut World) {
        let (tag, anywhere) =
            (self.dice.below(self.homes.len()), self.dice.below(world.gateways.len()));
        if self.dice.chance(0.02) {
            self.homes[tag] = anywhere;
        }
        let gateway = if self.dice.chance(0.05) { anywhere } else { self.homes[tag] };
        let caller = Caller { gateway, stream: self.dice.between(1..=3) };
        match self.dice.below(40) {
            0..3 => {
                let key = self.lines.key(tag, "string");
                let watch = Command::watch(key.as_bytes(), self.moment(world, caller));
                self.submit(
                    world,
                    caller,
                    watch.expect("keys are short"),
                    Call::Watch { key, tag },
                );
            }
            3..7 => {
                let with_tokens = (0..self.blocks.len()).filter(|&it| self.blocks[it].has_token);
                if let Some(block) = self.dice.pick_from(with_tokens.rev().take(10)) {
                    self.send(world, block, Caller { gateway: anywhere, stream: 4 + block as u64 });
                }
            }
            7..15 => (0..self.dice.between(2..=5))
                .for_each(|_| self.add_block(world, tag, caller, Vec::new())),
            _ => self.add_block(world, tag, caller, Vec::new()),
        }
    }

    /// Call it only when nothing else is under way.
    pub fn read_counter(&mut self, world: &mut World, block: usize) {
        let (caller, counter) = (Caller { gateway: 0, stream: 0 }, &self.blocks[block].counter);
        let Some(counter) = counter.clone() else { return };
        let read = Command::parse(&["GET", &counter], self.moment(world, caller));
        self.submit(world, caller, read.expect("it is a command"), Call::ReadCounter(block));
    }

    /// Call it only when nothing else is under way, and before any counter is read.
    pub fn read_queue(&mut self, world: &mut World, tag: usize) {
        let (caller, queue) = (Caller { gateway: 0, stream: 0 }, Lines::queue(tag));
        let read = Command::parse(&["LRANGE", &queue, "0", "-1"], self.moment(world, caller));
        self.submit(world, caller, read.expect("it is a command"), Call::ReadQueue(tag));
    }

    pub fn has_read_queue(&self, tag: usize) -> bool {
        self.queues.contains_key(&tag)
    }

    /// Call it only when nothing else is under way, and before any counter is read.
    pub fn read_ledger(&mut self, world: &mut World, tag: usize) {
        let (caller, ledger) = (Caller { gateway: 0, stream: 0 }, Lines::ledger(tag));
        let read = Command::parse(&["XRANGE", &ledger, "-", "+"], self.moment(world, caller));
        self.submit(world, caller, read.expect("it is a command"), Call::ReadLedger(tag));
    }

    pub fn has_read_ledger(&self, tag: usize) -> bool {
        self.ledgers.contains_key(&tag)
    }

    /// A block that ran has one entry, with the id that it was told if it was answered.
    fn judge_entries(&self, block: usize, has_run: bool) -> Result<(), Violation> {
        let fields = Reply::Array(vec![Reply::bulk("block"), Reply::bulk(block.to_string())]);
        let ids = Vec::from_iter(self.ledgers.values().flatten().filter_map(|entry| match entry {
            Reply::Array(entry) if entry[1] == fields => Some(&entry[0]),
            _ => None,
        }));
        let told = match &self.blocks[block].reply {
            Some(Reply::Array(replies)) => replies.iter().nth_back(1),
            _ => None,
        };
        if ids.len() != usize::from(has_run) || told.is_some_and(|told| ids != [told]) {
            return Err(Promise::Durable
                .broken(format!("block {block} was told {told:?}, and has the ids {ids:?}")));
        }
        Ok(())
    }

    pub fn hear(
        &mut self,
        world: &mut World,
        ticket: usize,
        result: Result<Completion, Failure>,
    ) -> Result<(), Violation> {
        let Some((call, caller, _)) = self.unanswered.remove(&ticket) else { return Ok(()) };
        let result = result.map(|completion| Reply::decode(&completion.reply));
        match (call, result) {
            (Call::Block(block), result) => {
                world.env.note(format_args!("ANSWER block {block} {result:?}"));
                let judged = self.blocks[block].hear(result);
                judged.map_err(|why| Promise::AtMostOnce.broken(format!("block {block} {why}")))
            }
            (Call::Watch { key, tag }, Ok(Reply::Bulk(mark))) => {
                self.add_block(world, tag, caller, vec![Watch { key: key.into(), mark }]);
                Ok(())
            }
            (Call::ReadQueue(tag), Ok(Reply::Array(jobs))) => {
                self.queues.insert(tag, jobs);
                Ok(())
            }
            (Call::ReadLedger(tag), Ok(Reply::Array(entries))) => {
                self.ledgers.insert(tag, entries);
                Ok(())
            }
            (Call::ReadQueue(tag) | Call::ReadLedger(tag), Ok(reply))
                if !format!("{reply:?}").contains("TRYAGAIN") =>
            {
                Err(Promise::Durable
                    .broken(format!("the queue or ledger {tag} reads as {reply:?}")))
            }
            (Call::ReadCounter(block), Ok(count)) => {
                if self.lines.has_streams {
                    self.judge_entries(block, count != Reply::Nil)?;
                }
                let job = Reply::bulk(block.to_string());
                let queued = self.queues.values().flatten().filter(|it| **it == job).count();
                if self.lines.has_lists && queued != usize::from(count != Reply::Nil) {
                    let why = format!("block {block} has the count {count:?}, and {queued} jobs");
                    return Err(Promise::Atomic.broken(why));
                }
                let Block { reply, sends, .. } = &self.blocks[block];
                let promise = match &count {
                    Reply::Nil if reply.is_some() => Promise::Durable,
                    Reply::Nil => return Ok(()),
                    _ if *sends == 0 => Promise::RefusalIsFinal,
                    Reply::Bulk(runs) if runs == "1" => return Ok(()),
                    _ => Promise::AtMostOnce,
                };
                Err(promise.broken(format!("block {block} has the count {count:?}")))
            }
            _ => Ok(()),
        }
    }

    fn add_block(&mut self, world: &mut World, tag: usize, caller: Caller, watches: Vec<Watch>) {
        let (block, now_ms) = (self.blocks.len(), world.gateway_clock_ms(caller.gateway));
        let length = self.dice.pick(&[1, 1, 2, 3, 5]);
        let mut lines = Vec::from_iter((0..length).map(|_| self.lines.draw(tag, now_ms)));
        // Without one, a block may be a read.
        let counter = self.dice.chance(0.85).then(|| format!("{{t{tag}}}runs{block}"));
        if counter.is_some() && self.lines.has_lists {
            let own_tag = format!("{{t{tag}}}");
            let is_stray = |word: &str| word.starts_with('{') && !word.starts_with(&own_tag);
            let may_build =
                watches.is_empty() && !lines.iter().flatten().any(|word| is_stray(word));
            lines.extend(self.lines.queue_job(tag, block, may_build));
        }
        if counter.is_some() && self.lines.has_streams {
            lines.push(self.lines.record(tag, block));
        }
        lines.extend(counter.iter().map(|counter| vec!["INCR".into(), counter.clone()]));
        let has_token = counter.is_some() && watches.is_empty() && self.dice.chance(0.3);
        self.blocks.push(Block { lines, watches, has_token, counter, reply: None, sends: 0 });
        self.send(world, block, caller);
    }

    fn send(&mut self, world: &mut World, number: usize, caller: Caller) {
        let (moment, block) = (self.moment(world, caller), &mut self.blocks[number]);
        let ops = Vec::from_iter(block.lines.iter().map(|line| {
            Op::parse(line.iter().cloned().map(Bytes::from).collect()).expect("it is a command")
        }));
        let ttl_ms = world.env.setup.own_token_ms;
        let once = block.has_token.then(|| Once { token: number.to_string().into(), ttl_ms });
        let command = Command::block(&ops, &block.watches, once.as_ref(), moment);
        block.sends += 1;
        let (Caller { gateway, stream }, Block { lines, has_token, .. }) = (caller, block);
        world.env.note(format_args!(
            "SEND c{gateway} stream={stream} block {number} token={has_token} {lines:?}"
        ));
        self.submit(world, caller, command.expect("it is a block"), Call::Block(number));
    }

    fn submit(&mut self, world: &mut World, caller: Caller, command: Command, call: Call) {
        let life = world.gateways[caller.gateway].life;
        self.unanswered.insert(self.next_ticket, (call, caller, life));
        world.submit(caller.gateway, caller.stream, command, self.next_ticket);
        self.next_ticket += 1;
    }

    fn moment(&mut self, world: &World, caller: Caller) -> Moment {
        Moment { now_ms: world.gateway_clock_ms(caller.gateway), seed: self.dice.bits() }
    }
}

impl Block {
    fn hear(&mut self, result: Result<Reply, Failure>) -> Result<(), String> {
        match result {
            Ok(Reply::Array(replies)) => {
                if self.counter.is_some() && replies.last() != Some(&Reply::Int(1)) {
                    return Err(format!("counted {:?} runs", replies.last()));
                }
                let reply = Reply::Array(replies);
                let first = self.reply.get_or_insert_with(|| reply.clone());
                if *first != reply {
                    return Err(format!("was answered {first:?}, and its repeat {reply:?}"));
                }
            }
            Ok(Reply::NilArray) if !self.watches.is_empty() => self.sends -= 1,
            Ok(Reply::Error(text)) if text.starts_with("TRYAGAIN") => self.sends -= 1,
            Ok(reply) => return Err(format!("was answered {reply:?}")),
            Err(Failure::TryAgain(_)) => self.sends -= 1,
            Err(Failure::Unknown(_)) => {}
        }
        Ok(())
    }
}
