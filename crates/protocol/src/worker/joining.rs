//! Sends a few reads that a connection has pipelined on one tag as one request.
//!
//! A read that anything follows in its [line](crate::line) is logged with its reply, or its retry
//! could see a later state than its follower. A player's login would so write all of that player
//! to the log of every region. One block sees one state, and needs no logging.
//!
//! A block can meet a limit that none of its reads would meet alone. They are then sent apart, but
//! only if nothing has followed them meanwhile, since they might see its effects. Otherwise they
//! are refused, and no reads are joined for a while, so that their repeat succeeds.

use std::vec::Drain;

use foldhash::HashMap;
use onetrip_commands::{Command, Key, joined, limits};

use super::{Host, Order, Worker};
use crate::client::{Completion, Failure, TOO_MANY_LONG_READS};
use crate::deadline::NEVER_US;
use crate::ids::{Now, ShardId};
use crate::line::Line;
use crate::sabotage::{Break, broken};
use crate::transaction::Token;

/// The replies of so many `GET`s always fit in one.
const MOST_READS: usize = limits::REPLY_BYTES / limits::VALUE_BYTES - 1;
/// How many of the orders behind some reads are searched for one that follows them.
const LOOK_AHEAD: usize = 64;
const PAUSE_AFTER_FAILURE_US: u64 = 60_000_000;

/// Reads of one line that are under way as one request.
pub struct Joined<T> {
    number: u64,
    stream: u64,
    line: Line,
    reads: Vec<(Command, T)>,
}

/// What one shard's sessions know of their joined reads.
#[derive(Default)]
pub(super) struct Joins {
    begun: u64,
    /// The numbers of those that are still the last in their lines.
    last: HashMap<Line, u64>,
    paused_until_us: u64,
}

impl Joins {
    /// Call for each command that is submitted.
    pub(super) fn note_command(&mut self, stream: u64, command: &Command) {
        if !self.last.is_empty() {
            Line::all(stream, &command.keys).for_each(|line| _ = self.last.remove(&line));
        }
    }

    /// Gives each read its outcome, or returns them all if they are to be sent apart.
    pub(super) fn finish<T>(
        &mut self,
        now: Now,
        joined: Box<Joined<T>>,
        result: Result<Completion, Failure>,
        mut finish: impl FnMut(T, Result<Completion, Failure>),
    ) -> Option<Box<Joined<T>>> {
        let is_last = self.last.get(&joined.line) == Some(&joined.number);
        if is_last {
            self.last.remove(&joined.line);
        }
        let failure = match result.map(|done| (joined::part(&done.reply), done.path)) {
            Ok((Some(replies), path)) if replies.len() == joined.reads.len() => {
                let answered = joined.reads.into_iter().zip(replies);
                answered
                    .for_each(|((_, token), reply)| finish(token, Ok(Completion { reply, path })));
                return None;
            }
            Ok(_) => {
                self.paused_until_us = now.mono_us + PAUSE_AFTER_FAILURE_US;
                if is_last || broken(Break::JoinedReadsPartBehindWrite) {
                    return Some(joined);
                }
                Failure::TryAgain(TOO_MANY_LONG_READS)
            }
            Err(failure) => failure,
        };
        joined.reads.into_iter().for_each(|(_, token)| finish(token, Err(failure)));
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
        if self.time.now.mono_us < joins.paused_until_us {
            return None;
        }
        let (stream, _) = submitted(orders.as_slice().first()?)?;
        let reads = Vec::from_iter(orders.take(count).map(|(_, order)| match order {
            Order::Submit { command, token: Token::Caller(token), .. } => (command.0, token),
            _ => unreachable!("only callers' reads are joined"),
        }));
        let line = Line::of(stream, &block.keys[0]);
        joins.begun += 1;
        joins.last.insert(line, joins.begun);
        let token = Token::Joined(Box::new(Joined { number: joins.begun, stream, line, reads }));
        Some(Order::Submit { stream, command: (block, NEVER_US), token })
    }

    pub(super) fn send_apart(&mut self, host: &mut impl Host<T>, shard: ShardId, it: Joined<T>) {
        for (read, token) in it.reads {
            let (command, token) = ((read, NEVER_US), Token::Caller(token));
            self.handle_order(host, shard, Order::Submit { stream: it.stream, command, token });
        }
    }
}
