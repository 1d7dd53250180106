//! Sends a few reads that a connection has pipelined on one tag as one request.
//!
//! A read that anything follows in its [line](crate::line) is logged with its reply, or its retry
//! could see a later state than its follower. A player's login would so write all of that player
//! to the log of every region. One block sees one state, and needs no logging.
//!
//! A block can meet a limit that none of its reads would meet alone, and they are then sent apart.
//! That must come before anything that follows them in their line, or they might see its effects.
//! So they are also sent apart as soon as a follower comes, and the block is then given up.

use std::vec::Drain;

use foldhash::{HashMap, HashSet};
use onetrip_commands::{Command, Key, joined, limits};

use super::{Host, Order, Worker};
use crate::client::{Completion, Failure};
use crate::deadline::NEVER_US;
use crate::ids::ShardId;
use crate::line::Line;
use crate::sabotage::{Break, broken};
use crate::transaction::Token;

/// The replies of so many `GET`s always fit in one.
const MOST_READS: usize = limits::REPLY_BYTES / limits::VALUE_BYTES - 1;
/// How many of the orders behind some reads are searched for one that follows them.
const LOOK_AHEAD: usize = 64;
/// A line's reads are joined in vain at most once in this time.
const PAUSE_US: u64 = 1_000_000;

/// Names a block of joined reads.
pub struct Joined {
    line: Line,
    number: u64,
}

/// Reads of one line that are under way as one request.
pub(super) struct Reads<T> {
    number: u64,
    stream: u64,
    all: Vec<(Command, T)>,
}

/// What one shard's sessions know of their joined reads.
pub(super) struct Joins<T> {
    begun: u64,
    /// Invariant: nothing has been submitted behind them in their lines.
    under_way: HashMap<Line, Reads<T>>,
    /// The lines whose reads have lately been sent apart.
    paused: HashSet<Line>,
    paused_until_us: u64,
}

impl<T> Default for Joins<T> {
    fn default() -> Joins<T> {
        let (under_way, paused) = Default::default();
        Joins { begun: 0, under_way, paused, paused_until_us: 0 }
    }
}

impl<T> Joins<T> {
    /// The reads that must be sent apart before this command is submitted.
    pub(super) fn take_followed(&mut self, stream: u64, command: &Command) -> Vec<Reads<T>> {
        if self.under_way.is_empty() || broken(Break::JoinedReadsPartBehindWrite) {
            return Vec::new();
        }
        let take = |line| self.under_way.remove(&line).inspect(|_| _ = self.paused.insert(line));
        Line::all(stream, &command.keys).filter_map(take).collect()
    }

    fn may_join(&mut self, now_us: u64, line: Line) -> bool {
        if now_us >= self.paused_until_us {
            (self.paused, self.paused_until_us) = (HashSet::default(), now_us + PAUSE_US);
        }
        !self.under_way.contains_key(&line) && !self.paused.contains(&line)
    }

    /// Gives each read its outcome, or returns them all if they are to be sent apart.
    pub(super) fn finish(
        &mut self,
        Joined { line, number }: Joined,
        result: Result<Completion, Failure>,
        mut finish: impl FnMut(T, Result<Completion, Failure>),
    ) -> Option<Reads<T>> {
        self.under_way.get(&line).filter(|reads| reads.number == number)?;
        let reads = self.under_way.remove(&line)?;
        match result.map(|done| (joined::part(&done.reply), done.path)) {
            Ok((Some(replies), path)) if replies.len() == reads.all.len() => {
                let answered = reads.all.into_iter().zip(replies);
                answered
                    .for_each(|((_, token), reply)| finish(token, Ok(Completion { reply, path })));
            }
            Ok(_) => {
                self.paused.insert(line);
                return Some(reads);
            }
            Err(failure) => {
                reads.all.into_iter().for_each(|(_, token)| finish(token, Err(failure)))
            }
        }
        None
    }
}

/// The stream and the command of an order to submit one.
fn submitted<T>((_, order): &(ShardId, Order<T>)) -> Option<(u64, &Command)> {
    let Order::Submit { stream, command: (command, _), .. } = order else { return None };
    Some((*stream, command))
}

/// The same for a caller's read.
fn read<T>(order: &(ShardId, Order<T>)) -> Option<(u64, &Command)> {
    let is_callers = matches!(order.1, Order::Submit { token: Token::Caller(_), .. });
    submitted(order).filter(|(_, command)| is_callers && command.read_only)
}

/// The block for the reads that `orders` begin with, and their number, if they are to be joined.
fn block_of_first<T>(orders: &[(ShardId, Order<T>)]) -> Option<(Command, usize)> {
    let [first, second, ..] = orders else { return None };
    let (stream, command) = read(first).filter(|_| first.0 == second.0)?;
    read(second).filter(|it| it.0 == stream)?;
    let tag = command.keys.first()?.tag();
    let has_tag = |key: &Key| key.tag() == tag;
    let is_within_line = |(other, command): (u64, &Command)| {
        other == stream && !command.keys.is_empty() && command.keys.iter().all(has_tag)
    };
    let run = orders.iter().take(MOST_READS).take_while(|it| read(it).is_some_and(is_within_line));
    let (reads, rest) = orders.split_at(Some(run.count()).filter(|&count| count > 1)?);
    // They would be logged anyway.
    let mut later = rest.iter().take(LOOK_AHEAD).filter_map(submitted);
    if later.any(|(other, command)| other == stream && command.keys.iter().any(has_tag)) {
        return None;
    }
    let block = joined::join(reads.iter().map(|it| read(it).expect("it was counted").1))?;
    Some((block, reads.len()))
}

impl<T> Worker<T> {
    /// Takes orders of the dispatcher's.
    pub fn handle_orders(
        &mut self,
        host: &mut impl Host<T>,
        mut orders: Drain<(ShardId, Order<T>)>,
    ) {
        while let Some(&(shard, _)) = orders.as_slice().first() {
            let block = block_of_first(orders.as_slice());
            let order = block.and_then(|block| self.join(shard, block, &mut orders));
            let order = order.unwrap_or_else(|| orders.next().expect("it is there").1);
            self.handle_order(host, shard, order);
        }
    }

    /// Takes the block's reads out of `orders`, and makes one order of them.
    fn join(
        &mut self,
        shard: ShardId,
        (block, count): (Command, usize),
        orders: &mut Drain<(ShardId, Order<T>)>,
    ) -> Option<Order<T>> {
        let joins = &mut self.clients.get_mut(shard)?.joins;
        let (stream, _) = submitted(orders.as_slice().first()?)?;
        let line = Line::of(stream, &block.keys[0]);
        if !joins.may_join(self.time.now.mono_us, line) {
            return None;
        }
        let all = Vec::from_iter(orders.take(count).map(|(_, order)| match order {
            Order::Submit { command, token: Token::Caller(token), .. } => (command.0, token),
            _ => unreachable!("only callers' reads are joined"),
        }));
        joins.begun += 1;
        joins.under_way.insert(line, Reads { number: joins.begun, stream, all });
        let token = Token::Joined(Joined { line, number: joins.begun });
        Some(Order::Submit { stream, command: (block, NEVER_US), token })
    }

    pub(super) fn send_apart(&mut self, host: &mut impl Host<T>, shard: ShardId, it: Reads<T>) {
        let line = Line::of(it.stream, &it.all[0].0.keys[0]);
        self.step_sessions(host, shard, |it, now, out| it.give_up_joined(now, line, out));
        for (read, token) in it.all {
            let (command, token) = ((read, NEVER_US), Token::Caller(token));
            self.handle_order(host, shard, Order::Submit { stream: it.stream, command, token });
        }
    }
}
