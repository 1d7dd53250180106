//! BATCH, which makes the next commands of a connection safe to send again, whatever they are.
//!
//! A client cannot do that with a token for each write. If `SET a 1` is refused and the `SET a 2`
//! behind it runs, repeating the first would leave 1. So the commands run in [`Groups`]. One that
//! cannot join the group of its tags waits for all earlier replies, and after a failure nothing
//! more begins. The packages in `clients/` then need to know nothing of commands or keys.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Command, Once, Op, Reply, Watch, is_option, limits, parse_integer};
use onetrip_driver::{Uptime, moment};

use super::apart::block_of;
use super::block::Watches;
use super::groups::{Group, Groups};
use super::state::{Handled, Session};
use crate::members::Members;
use crate::replies::Purpose;

/// Leaves room in a group's token for its place.
const TOKEN_BYTES: usize = limits::TOKEN_BYTES / 2;
/// Stands for a reply that the client has from an earlier send.
pub(super) const SKIPPED: Reply = Reply::Status(Bytes::from_static(b"SKIPPED"));

#[derive(Default)]
pub(super) struct Batch {
    token: Bytes,
    count: usize,
    /// Of the command that is being handled. The BATCH itself has place 0.
    place: usize,
    /// How long after its first send this repeat was made.
    pub age: Option<Duration>,
    /// The client has the replies up to this place.
    answered: usize,
    /// This [round](Watches::round) of watches began on an earlier connection, or has ended with an
    /// earlier send.
    lost_watch: Option<u64>,
    /// A command has got TRYAGAIN or UNKNOWN, so the client will send the batch again.
    pub has_failed: bool,
    /// So many of the waiting replies are those of commands before this batch.
    earlier_replies: usize,
    pub groups: Groups,
    /// When the first command of the round arrived, which is when its groups count as sent.
    arrived_after: Option<Uptime>,
}

impl Batch {
    /// `BATCH token count [AGAIN ms answered [WAITED ms]] [LOSTWATCH]`. Also gives the age in
    /// milliseconds that its unanswered commands' tokens may have.
    fn parse(args: &[Bytes], watches: &Watches) -> Option<(Batch, u64)> {
        let number = |word: &Bytes| usize::try_from(parse_integer(word)?).ok();
        let [token, count, options @ ..] = args else { return None };
        let mut batch = Batch {
            token: Bytes::copy_from_slice(token),
            count: number(count)?,
            ..Batch::default()
        };
        let (mut options, mut age_ms) = (options, 0);
        if let [again, age, answered, rest @ ..] = options
            && is_option(again, "AGAIN")
        {
            (options, age_ms) = (rest, number(age)? as u64);
            (batch.age, batch.answered) = (Some(Duration::from_millis(age_ms)), number(answered)?);
            if let [option, waited_ms, rest @ ..] = options
                && is_option(option, "WAITED")
            {
                // The pop's token was unused then. Commands behind it may have used theirs.
                let is_last = batch.count.checked_sub(batch.answered) == Some(1);
                let unused_ms = number(waited_ms)? as u64 * u64::from(is_last);
                (options, age_ms) = (rest, age_ms.checked_sub(unused_ms)?);
            }
        }
        let is_lost = matches!(options, [option] if is_option(option, "LOSTWATCH"));
        batch.lost_watch = is_lost.then_some(watches.round);
        (token.len() <= TOKEN_BYTES && options.len() == usize::from(is_lost))
            .then_some((batch, age_ms))
    }

    /// Called as each of the connection's replies has its turn, with what it answers.
    pub fn note_reply(&mut self, answer: Option<&Reply>) {
        match self.earlier_replies.checked_sub(1) {
            Some(left) => self.earlier_replies = left,
            None => self.has_failed |= answer.is_some_and(invites_repeat),
        }
    }

    /// The place of the command that is being handled, unless the client has its reply already.
    pub fn unanswered_place(&self) -> Option<usize> {
        Some(self.place).filter(|&place| place > self.answered)
    }

    /// Whether more commands follow the one that is being handled.
    fn goes_on(&self) -> bool {
        self.place < self.count
    }
}

pub(super) fn invites_repeat(reply: &Reply) -> bool {
    let Reply::Error(text) = reply else { return false };
    text.starts_with("TRYAGAIN ") || text.starts_with("UNKNOWN ")
}

pub(super) fn not_begun() -> Reply {
    Reply::error("TRYAGAIN another command of this batch has failed")
}

impl Session {
    /// It never answers TRYAGAIN, since its commands would then run with no token, and be repeated.
    pub(super) fn begin_batch(&mut self, args: &[Bytes]) -> Handled {
        if self.batch.is_some() || self.block.is_some() {
            return Err(Reply::error("ERR BATCH is not allowed inside a batch or a transaction"));
        }
        let (mut batch, age_ms) = Batch::parse(args, &self.watches).ok_or_else(|| {
            Reply::error(format!(
                "ERR use BATCH token count [AGAIN ms answered] [LOSTWATCH], with a token of at most {TOKEN_BYTES} bytes"
            ))
        })?;
        // The other half of the tokens' life is for the way to this machine.
        let age = Duration::from_millis(age_ms);
        let unread_for = self.arrived_after.map_or(Duration::ZERO, |after| self.now - after);
        let is_late = age_ms > 0 && age > self.shared.client.once_ttl_of(age + unread_for) / 2;
        (batch.has_failed, batch.earlier_replies) = (is_late, self.replies.len());
        self.batch = Some(Box::new(batch));
        self.answer(if is_late {
            Reply::error("ERR it is too late to repeat this batch, since its tokens may have gone")
        } else {
            Reply::OK
        })
    }

    /// Adds a command on data to its group, as soon as it may join one. With a token of its own, it
    /// is a group by itself, and its ONCE has ended the round.
    pub(super) fn gather(&mut self, op: Op, once: Option<Once>) -> Handled {
        let batch = self.batch.as_mut().expect("only called in a batch");
        if batch.has_failed || self.closing {
            return Err(not_begun());
        }
        if !batch.groups.is_empty() && !batch.groups.has_room(&op, self.command_bytes) {
            self.send_round();
            return self.gather(op, once);
        }
        if batch.groups.is_under_way(&op) {
            return self.after_earlier(async {}, |session, ()| session.gather(op, once));
        }
        if once.is_some() {
            batch.groups.note_sent(std::slice::from_ref(&op));
            self.submit(Command::single(&op, once.as_ref(), moment())?, Purpose::Answer);
            return Ok(());
        }
        if batch.groups.is_empty() {
            batch.arrived_after = self.arrived_after;
        }
        batch.groups.add(op, self.command_bytes, batch.place);
        Ok(())
    }

    /// Runs the application's own MULTI block, which is a group by itself.
    pub(super) fn exec_in_batch(
        &mut self,
        ops: Vec<Op>,
        Watches { marked: mut watches, round, .. }: Watches,
        once: Option<Once>,
    ) -> Handled {
        let batch = self.batch.as_mut().expect("only called in a batch");
        let Some(place) = batch.unanswered_place() else { return self.answer(SKIPPED) };
        if batch.lost_watch == Some(round) {
            // No key has an empty mark. So the block gets its token's reply, or else is aborted.
            let key = ops.iter().flat_map(Op::keys).next().cloned().unwrap_or_default();
            watches = vec![Watch { key, mark: Bytes::new() }];
        }
        batch.groups.note_sent(&ops);
        let once = once.or_else(|| self.token_for(&ops, place));
        self.submit(Command::block(&ops, &watches, once.as_ref(), moment())?, Purpose::Answer);
        Ok(())
    }

    /// What to answer in place of running a FLUSHDB. It has no token, so its repeat would delete
    /// what the first send's later commands have written.
    pub(super) fn instead_of_flush(&self) -> Option<Reply> {
        let batch = self.batch.as_ref()?;
        if batch.unanswered_place().is_none() {
            return Some(SKIPPED);
        }
        (batch.age.is_some() && batch.goes_on()).then(|| {
            Reply::error(
                "ERR this FLUSHDB may or may not have run, and is not repeated ahead of other commands; send it by itself",
            )
        })
    }

    /// Called before `error` is answered, since the gathered commands' replies come first.
    pub(super) fn end_round_at(&mut self, error: &Reply) {
        let Some(batch) = &mut self.batch else { return };
        if !invites_repeat(error) {
            return self.send_round();
        }
        // A repeat would not end the round here, so these groups must not run.
        batch.has_failed = true;
        for _ in batch.groups.take_round().iter().flat_map(|group| &group.ops) {
            self.replies.push(not_begun(), self.version);
        }
    }

    /// Called when a command has been handled.
    pub(super) fn advance_batch(&mut self) {
        let Some(batch) = &mut self.batch else { return };
        batch.place += 1;
        if batch.place > batch.count {
            self.send_round();
            self.batch = None;
        }
    }

    /// A connection that is closing may lack some of the round, and so sends none of it.
    pub(super) fn send_round(&mut self) {
        let Some(batch) = self.batch.as_mut().filter(|it| !it.groups.is_empty() && !self.closing)
        else {
            return;
        };
        let (round, answered) = (batch.groups.take_round(), batch.answered);
        let arrived_after = std::mem::replace(&mut self.arrived_after, batch.arrived_after);
        let first = round[0].places[0];
        let count = round.iter().map(|group| group.ops.len()).sum();
        let mut by_place = Vec::from_iter((0..count).map(|_| None));
        for Group { ops, places } in round {
            if places.iter().all(|&place| place <= answered) {
                continue;
            }
            let once = self.token_for(&ops, places[0]);
            // Only a block's token is blind to whether the script of an EVALSHA is known.
            if let Some(once) = once.as_ref().filter(|_| ops.len() > 1 || ops[0].is_script()) {
                let (at, block) = (places[0] - first, block_of(&ops, once));
                let members = Members {
                    blocks: vec![ops.len()],
                    answered,
                    waiting: places.into_iter().zip(ops).collect(),
                    token: once.token.clone(),
                    arrived_after: self.arrived_after,
                };
                by_place[at] = Some((block, Purpose::Group(Box::new(members))));
                continue;
            }
            let has_failed = (ops.len() > 1).then(Arc::default);
            for (op, place) in ops.iter().zip(places) {
                let single = Command::single(op, once.as_ref(), moment());
                let purpose = has_failed.clone().map_or(Purpose::Answer, Purpose::OrderedRead);
                by_place[place - first] = Some((single, purpose));
            }
        }
        for request in by_place {
            match request {
                Some((Ok(command), purpose)) => self.submit(command, purpose),
                Some((Err(error), purpose)) => self.replies.push_for(purpose, error, self.version),
                // A group's reply replaces this for its other commands.
                None => self.replies.push(SKIPPED, self.version),
            }
        }
        self.arrived_after = arrived_after;
    }

    /// Reads need a token only if more of the batch follows, since their repeat could then see its
    /// later writes.
    pub(super) fn token_for(&self, ops: &[Op], place: usize) -> Option<Once> {
        let batch = self.batch.as_ref().expect("only called in a batch");
        let is_last = batch.place > batch.count || batch.place == place && !batch.goes_on();
        let needs_one = ops.iter().any(Op::writes) || !is_last && self.may_write();
        needs_one.then(|| self.once_at(&batch.token, place))
    }

    pub(super) fn once_at(&self, token: &[u8], place: impl Display) -> Once {
        let token = [token, format!(":{place}").as_bytes()].concat();
        Once::with_life(token.into(), self.shared.client.longest_once_ttl_ms())
    }
}
