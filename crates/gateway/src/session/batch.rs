//! BATCH, which makes the next commands of a connection safe to send again, whatever they are.
//!
//! A client cannot do that with a token for each write. If `SET a 1` is refused and the `SET a 2`
//! behind it runs, repeating the first would leave 1. So the commands run in [`Groups`]. One that
//! cannot join the group of its tags waits for all earlier replies, and after a failure nothing
//! more begins. The packages in `clients/` then need to know nothing of commands or keys.
//!
//! From its first key with no tag on, or if it says ORDERED, a batch is [ordered](crate::order). It
//! forms the same groups, but their members are sent [one by one](crate::guards), each only if all
//! before it have run.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Key, Once, Op, Reply, is_option, limits, parse_integer};
use onetrip_driver::{Error, Sent, Uptime};
use onetrip_protocol::version::Version;
use onetrip_services::Sender;

use super::block::{Watches, lost_watch};
use super::groups::{Group, Groups};
use super::missing_code::Refusals;
use super::publishing::Row;
use super::pubsub::parse_sender;
use super::state::{Handled, Session};
use super::unsent::{Part, Unsent, Volley};
use super::verbs::Role;
use super::waiting::Entry;
use crate::replies::{Purpose, invites_repeat};
use crate::settling::Place;
use crate::users::Order;

const USAGE: &str = "BATCH token count [AGAIN ms answered [WAITED ms]] [LOSTWATCH] \
                     [ORDERED|BYUSER] [FROM id epoch] [SENT ms] [KEEP|KEPT]";
/// Leaves room in a group's token for its place.
const TOKEN_BYTES: usize = limits::TOKEN_BYTES / 2;
/// Stands for a reply that the client has from an earlier send.
pub(super) const SKIPPED: Reply = Reply::Status(Bytes::from_static(b"SKIPPED"));

/// See [`super::kept`].
#[derive(Clone, Copy, PartialEq)]
enum Keeping {
    /// Its commands are kept for a repeat.
    Keep,
    /// The same, and they do not follow, since an earlier send has left them.
    Kept,
}

#[derive(Default)]
pub(super) struct Batch {
    pub token: Bytes,
    pub count: usize,
    /// Of the command that is being handled. The BATCH itself has place 0.
    pub place: usize,
    /// How long after its first send this repeat was made.
    pub age: Option<Duration>,
    /// A command of this repeat that arrives later might find that its token has gone.
    latest_arrival: Option<Uptime>,
    /// When this send was made. See [`super::sent`].
    sent_ms: Option<u64>,
    keeping: Option<Keeping>,
    /// It is ordered if its user's setting says so, whatever its connection's does.
    goes_by_user: bool,
    sender: Option<Sender>,
    /// The client has the replies up to this place.
    pub answered: usize,
    /// This [round](Watches::round) of watches began on an earlier connection, or has ended with an
    /// earlier send.
    lost_watch: Option<u64>,
    /// A command has got TRYAGAIN or UNKNOWN, so the client will send the batch again.
    pub has_failed: bool,
    pub entry: Entry,
    /// It begins with a message, which has been refused. All the rest is then refused too, even
    /// MULTI and PING, so that the client knows that its next send may count as the first.
    pub is_void: bool,
    /// So many of the waiting replies are those of commands before this batch.
    earlier_replies: usize,
    /// The ticket of the BATCH's own reply.
    pub ticket: u64,
    pub groups: Groups,
    /// The batch lasts until these have been sent.
    pub unsent: Unsent,
    /// That of the verb that was handled last.
    pub role: Role,
    /// Of the command that is being handled, if it settles its reply or its turn.
    pub words: Arc<[Bytes]>,
    /// The latest row of messages.
    pub messages: Option<Row>,
    pub refusals: Refusals,
    /// One of its commands so far is a blocking pop.
    pub has_pop: bool,
    /// When the first command of the round arrived, which is when its groups count as sent.
    arrived_after: Option<Uptime>,
}

impl Batch {
    /// See [`USAGE`]. Also gives the age in milliseconds that its unanswered commands' tokens may
    /// have.
    fn parse(args: &[Bytes], watches: &Watches) -> Option<(Batch, u64)> {
        let number = |word: &Bytes| usize::try_from(parse_integer(word)?).ok();
        let [token, count, options @ ..] = args else { return None };
        let mut batch = Batch {
            token: Bytes::copy_from_slice(token),
            count: number(count)?,
            ..Batch::default()
        };
        let (mut options, mut age_ms) = (options, 0);
        let mut take = |name, values: usize| {
            options.first().filter(|word| is_option(word, name))?;
            Some(&options.split_off(..=values)?[1..])
        };
        if let Some([age, answered]) = take("AGAIN", 2) {
            age_ms = number(age)? as u64;
            (batch.age, batch.answered) = (Some(Duration::from_millis(age_ms)), number(answered)?);
            if let Some([waited_ms]) = take("WAITED", 1) {
                // The pop's token was unused then. Commands behind it may have used theirs.
                let is_last = batch.count.checked_sub(batch.answered) == Some(1);
                age_ms = age_ms.checked_sub(number(waited_ms)? as u64 * u64::from(is_last))?;
            }
        }
        batch.lost_watch = take("LOSTWATCH", 0).map(|_| watches.round);
        batch.groups.is_ordered = take("ORDERED", 0).is_some();
        batch.goes_by_user = !batch.groups.is_ordered && take("BYUSER", 0).is_some();
        if let Some([id, epoch]) = take("FROM", 2) {
            batch.sender = Some(parse_sender(id, epoch)?);
        }
        if let Some([sent_ms]) = take("SENT", 1) {
            batch.sent_ms = Some(number(sent_ms)? as u64);
        }
        batch.keeping = (take("KEEP", 0).map(|_| Keeping::Keep))
            .or_else(|| take("KEPT", 0).map(|_| Keeping::Kept));
        (token.len() <= TOKEN_BYTES && options.is_empty()).then_some((batch, age_ms))
    }

    /// Called before each of its commands, since a client may stall in the middle of a send.
    pub fn note_arrival(&mut self, after: Option<Uptime>) {
        self.has_failed |= self.latest_arrival.zip(after).is_some_and(|(latest, it)| it > latest);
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
    pub fn goes_on(&self) -> bool {
        self.place < self.count
    }
}

pub(super) const BATCH_HAS_FAILED: Error =
    Error::TryAgain("another command of this batch has failed");

pub(super) fn not_begun() -> Reply {
    BATCH_HAS_FAILED.into()
}

impl Session {
    /// It answers TRYAGAIN only as it ends the connection, since its commands would otherwise run
    /// with no token, and be repeated.
    pub(super) fn begin_batch(&mut self, args: &[Bytes]) -> Handled {
        if self.batch.is_some() || self.block.is_some() {
            return Err(Reply::error("ERR BATCH is not allowed inside a batch or a transaction"));
        }
        let (mut batch, age_ms) = Batch::parse(args, &self.watches).ok_or_else(|| {
            Reply::error(format!("ERR use {USAGE}, with a token of at most {TOKEN_BYTES} bytes"))
        })?;
        batch.groups.is_ordered |=
            batch.goes_by_user && self.order_given(None) == Order::Connection;
        batch.groups.is_ordered &= self.shared.client.version().has(Version::V0_7);
        self.note_repeats(true);
        batch.sent_ms.into_iter().for_each(|sent_ms| self.note_sent(sent_ms));
        let acceptance = batch.sent_ms.map_or(Reply::OK, |_| self.read_clock());
        // The other half of the tokens' life is for the way to this machine.
        let age = Duration::from_millis(age_ms);
        let unread_for = self.arrived_after.map_or(Duration::ZERO, |after| self.now - after);
        let oldest = self.shared.client.once_ttl_of(age + unread_for) / 2;
        let is_late = age_ms > 0 && age > oldest;
        batch.latest_arrival = batch.age.map(|_| self.now + oldest.saturating_sub(age));
        (batch.has_failed, batch.earlier_replies) = (is_late, self.replies.len());
        batch.ticket = self.replies.next_ticket();
        if let Some(keeping) = batch.keeping {
            let kept = self.kept.get_or_insert_default();
            if keeping == Keeping::Kept && !kept.replay(&batch.token, batch.count) {
                self.closing = true;
                return Err(Reply::error("TRYAGAIN this batch is not kept; send all of it again"));
            }
            kept.begin(batch.token.clone(), batch.ticket);
        }
        // This send comes to that WATCH again, which does not guard the blocks ahead of it.
        self.watches.awaited_from.take_if(|token| *token == batch.token);
        let sent_after = self.arrived_after.unwrap_or(self.card.since);
        let sender = batch.sender.or(self.publisher.own_sender);
        let purpose = sender.map_or(Purpose::Answer, |sender| Purpose::From(sender, sent_after));
        self.batch = Some(Box::new(batch));
        let reply = if is_late {
            Reply::error("ERR it is too late to repeat this batch, since its tokens may have gone")
        } else {
            acceptance
        };
        self.replies.push_for(purpose, reply, self.version);
        Ok(())
    }

    /// The answer to a command that is left to the repeat. Each of a batch that was refused for
    /// load says when to return, since a client may go by any.
    pub(super) fn refusal_of_batch(&self) -> Reply {
        match self.batch.as_ref().map(|batch| &batch.entry) {
            Some(Entry::Refused(refusal)) => refusal.clone().into(),
            _ => not_begun(),
        }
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
        self.note_ops_to_order(std::slice::from_ref(&op));
        let batch = self.batch.as_mut().expect("only called in a batch");
        if batch.groups.is_under_way(&op) {
            return self.after_earlier(async {}, |session, ()| session.gather(op, once));
        }
        if once.is_some() {
            batch.groups.note_submitted(std::slice::from_ref(&op));
            let request = self.single_of(&op, once.as_ref())?;
            self.submit_request(request, Purpose::Answer);
            return Ok(());
        }
        if batch.groups.is_empty() {
            batch.arrived_after = self.arrived_after;
        }
        batch.groups.add(op, self.command_bytes, batch.place);
        Ok(())
    }

    /// Call before asking whether they must wait for their tags.
    pub(super) fn note_ops_to_order(&mut self, ops: &[Op]) {
        let mut keys = ops.iter().flat_map(Op::keys);
        self.note_keys_to_order(|| keys.any(|name| Key::user(name).is_untagged()));
    }

    /// Makes the application's own MULTI block a group by itself, and gives its token.
    pub(super) fn enter_block(&mut self, ops: &[Op], watches: &mut Watches) -> Option<Once> {
        if self.batch.as_ref().is_some_and(|batch| batch.lost_watch == Some(watches.round)) {
            watches.marked = vec![lost_watch(ops)];
        }
        let batch = self.batch.as_mut()?;
        batch.groups.note_submitted(ops);
        // The block reads its watched keys, and its repeat must not find a later write there.
        watches.keys.iter().for_each(|key| batch.groups.hold_back_tag_of(key));
        let place = batch.place;
        self.token_for(ops, place)
    }

    /// Whether the command that is being handled is of a batch, whose client has its reply already.
    pub(super) fn is_answered(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| batch.unanswered_place().is_none())
    }

    /// Whether this is a repeat, of which a release before 0.5.0 may have had an earlier send.
    pub(super) fn may_have_met_earlier_release(&self) -> bool {
        let age = self.batch.as_ref().and_then(|batch| batch.age);
        age.is_some_and(|age| self.shared.earlier_releases.may_have_had(age, &self.shared.client))
    }

    /// The tokens of the command that is being handled, which is none on data.
    pub(super) fn place(&self, sent: Sent) -> Place {
        let batch = self.batch.as_ref().expect("only called in a batch");
        Place {
            client: self.client_of_user(),
            batch: batch.token.clone(),
            number: batch.place,
            words: batch.words.clone(),
            sent,
        }
    }

    /// A user may have had more rights at an earlier send, so NOPERM is not final in a repeat.
    pub(super) fn allow_for_demotion(&mut self, error: Reply) -> Reply {
        let is_repeat = self.batch.as_ref().is_some_and(|batch| batch.age.is_some());
        let Reply::Error(text) = &error else { return error };
        if !is_repeat || !text.starts_with("NOPERM ") {
            return error;
        }
        if let Some(block) = &mut self.block {
            block.has_met_passing_failure = true;
        } else if !self.is_answered() {
            // As at a first send's NOPERM. The commands before it must get their replies.
            self.send_round();
            return Reply::error(format!("UNKNOWN an earlier send may have run, but now: {text}"));
        }
        error
    }

    /// Called before `error` is answered, since the gathered commands' replies come first.
    pub(super) fn end_round_at(&mut self, error: &Reply) {
        let Some(batch) = &mut self.batch else { return };
        if !invites_repeat(error) {
            return self.send_round();
        }
        // A repeat would not end the round here, so these groups must not run.
        batch.has_failed = true;
        batch.is_void |= batch.place == 1 && batch.age.is_none() && batch.messages.is_some();
        for _ in batch.groups.take_round().iter().flat_map(|group| &group.ops) {
            self.replies.push(not_begun(), self.version);
        }
    }

    /// Called when a command has been handled.
    pub(super) fn advance_batch(&mut self) {
        let Some(batch) = &mut self.batch else { return };
        batch.place += 1;
        batch.words = Arc::default();
        if batch.place > batch.count {
            self.send_round();
            self.batch.take_if(|batch| batch.unsent.parts.is_empty());
            self.kept.iter_mut().for_each(|kept| kept.end(self.replies.next_ticket()));
        }
    }

    /// A connection that is closing may lack some of the round, and so sends none of it.
    pub(super) fn send_round(&mut self) {
        let Some(batch) = self.batch.as_mut().filter(|it| !it.groups.is_empty() && !self.closing)
        else {
            return;
        };
        let (held_bytes, answered) = (batch.groups.held_bytes(), batch.answered);
        let (round, is_repeat) = (batch.groups.take_round(), batch.age.is_some());
        let arrived_after = std::mem::replace(&mut self.arrived_after, batch.arrived_after);
        let first = round[0].places[0];
        let count = round.iter().map(|group| group.ops.len()).sum();
        let writes = round.iter().flat_map(|group| &group.ops).any(Op::writes);
        let is_whole_batch = round.len() == 1 && count == batch.count;
        let is_one_by_one = batch.groups.is_ordered && !is_whole_batch;
        let with_token = |group: Group| (self.token_for(&group.ops, group.places[0]), group);
        let round = Vec::from_iter(round.into_iter().map(with_token));
        let mut parts = match is_one_by_one {
            true => self.parts_one_by_one(round, answered),
            false => Part::of_groups(round, answered),
        };
        // Every repeat must get further.
        parts.sort_by_key(|&(needed, ..)| needed);
        let mut by_place = Vec::from_iter((0..count).map(|_| None));
        let mut volley = Volley::default();
        for (_, place, part) in parts {
            let is_due = !volley.is_full;
            volley.add(&part, &self.shared.client);
            by_place[place - first] = Some((is_due.then(|| self.request_of(&part)), part));
        }
        for entry in by_place {
            let ticket = self.replies.next_ticket();
            match entry {
                Some((Some(request), part)) => {
                    let purpose = part.into_purpose((answered, is_repeat), self.arrived_after);
                    match request {
                        Ok(request) => self.submit_request(request, purpose),
                        Err(error) => self.replies.push_for(purpose, error, self.version),
                    }
                    continue;
                }
                Some((None, part)) => {
                    let unsent = &mut self.batch.as_mut().expect("it has the round").unsent;
                    unsent.held_bytes = unsent.held_bytes.max(held_bytes);
                    unsent.parts.push_back((ticket, self.arrived_after, part));
                }
                None => {}
            }
            // It may change what its own group has just read.
            self.caching.iter_mut().filter(|_| writes).for_each(|it| it.drop_all_before(ticket));
            // Its request's reply replaces this, unless the client has that already.
            self.replies.push(SKIPPED, self.version);
        }
        self.arrived_after = arrived_after;
    }

    /// Reads need a token only if more of the batch follows, since their repeat could then see its
    /// later writes. A function that only reads now may have written in an earlier send.
    pub(super) fn token_for(&self, ops: &[Op], place: usize) -> Option<Once> {
        let batch = self.batch.as_ref().expect("only called in a batch");
        let is_last = batch.place > batch.count || batch.place == place && !batch.goes_on();
        let may_have_written = batch.age.is_some() && ops.iter().any(Op::is_pasted_call);
        let needs_one =
            ops.iter().any(Op::writes) || (!is_last || may_have_written) && self.may_write();
        needs_one.then(|| self.once_at(&batch.token, place))
    }

    pub(super) fn once_at(&self, token: &[u8], place: impl Display) -> Once {
        let token = [token, format!(":{place}").as_bytes()].concat();
        Once::with_life(token.into(), self.shared.client.longest_once_ttl_ms())
    }
}
