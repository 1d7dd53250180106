//! Requests that are sent together until each has a reply that is final. It does no IO.
//!
//! docs/clients.md has the rules that this follows.

use std::io::Write;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use onetrip_resp::{encode, split_retry_after};
use smallvec::SmallVec;
use tokio::time::Instant;

use crate::clock::{Freezes, Moment};
use crate::cluster::Counts;
use crate::link::{Address, error_in, invites_repeat};
use crate::request::{Kind, Request};
use crate::subscriptions::PING;

/// A batch takes no more requests once it has this size, counting so much more for each command.
const FULL_BYTES: usize = 4 << 20;
const COMMAND_BYTES: usize = 256;
/// A longer batch may be overdue once it has crossed a slow link, so the node keeps it.
const KEEP_BYTES: usize = 16 << 10;
const STILL_WAITING: &str = "UNKNOWN still waiting";
const MAY_BE_PUBLISHED: &str = "ERR an earlier send of this batch may have published this message";
const DENIAL: &str = "NOPERM this user has no permissions to run ";

/// Names a batch among those of all the plans of one repeater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    /// As it was given to the plan.
    pub pipeline: u64,
    pub(crate) batch: u64,
}

/// What a batch may hold, and how it is sent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Form {
    Plain,
    /// Each send is a first one, and has only those that all earlier sends had refused.
    Messages,
    /// They go without BATCH, and are safe to send again.
    Subscriptions,
    /// It has one request of this kind.
    Alone(Kind),
    /// It puts back what a pop has taken. Nobody waits for its reply.
    GivingUp,
}

impl Form {
    pub fn of(kind: Kind) -> Form {
        match kind {
            Kind::Free | Kind::Keyed | Kind::Ordered => Form::Plain,
            Kind::Message => Form::Messages,
            Kind::Subscription => Form::Subscriptions,
            Kind::Watch | Kind::Setting | Kind::Pop | Kind::Waiting => Form::Alone(kind),
        }
    }
}

/// When a node must keep the order of all of a batch's commands, whatever their tags.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Order {
    Always,
    /// If its user's setting says so as it arrives. It has a key with no tag.
    ByUser,
}

/// Some requests of one pipeline.
pub struct Batch {
    pub(crate) key: Key,
    pub(crate) form: Form,
    /// Batches for one node share a link if they have the same lane.
    pub lane: u16,
    pub(crate) order: Option<Order>,
    /// That of its first key.
    pub(crate) slot: Option<u16>,
    /// The batches whose reads must not see a later state than its own.
    pub(crate) trails: SmallVec<[Key; 1]>,
    pub(crate) publishes: bool,
    /// It has a message, a script or an unknown command.
    pub(crate) may_publish: bool,
    pub(crate) ends_watch: bool,
    pub(crate) may_take_long: bool,
    pub(crate) is_unknown: bool,
    pub(crate) settings: Vec<Vec<Bytes>>,
    pub(crate) opened: Instant,
    /// Patience counts from here.
    pub(crate) progress_at: Instant,
    /// For how long from then a caller's own token lets it be sent.
    pub(crate) send_limit: Option<(Moment, Duration)>,
    pub(crate) tries: Tries,
    bytes: Vec<u8>,
    commands: usize,
    members: SmallVec<[Member; 1]>,
    unanswered: usize,
}

/// What has become of a batch's sends so far.
#[derive(Default)]
pub(crate) struct Tries {
    token: [u8; 32],
    first: Option<Moment>,
    pub last_at: Option<Instant>,
    /// That of the first send.
    pub cluster: Option<u64>,
    /// The age at which a blocking pop was last known to be waiting.
    waited_ms: u64,
    /// The link whose node keeps the commands.
    pub kept_by: Option<u64>,
    /// The latest error, if it has not merely said that a pop is waiting.
    pub problem: Option<String>,
    /// How many have failed in a row, and since when on the node that was used last.
    pub failures: u32,
    pub failing_since: Option<Instant>,
    /// The nodes that have failed it.
    pub tried: Vec<Address>,
}

struct Member {
    id: u64,
    bytes: Range<usize>,
    commands: usize,
    writes: bool,
    is_answered: bool,
    /// Some send may have applied it.
    is_in_doubt: bool,
    /// It has got NOPERM, and must not run at a repeat for which its user has more rights.
    is_denied: bool,
}

/// What the next send depends on.
pub(crate) struct Terms {
    pub link: u64,
    /// What the link's clock has surely reached, unless its node is of 0.5.0.
    pub stamp_ms: Option<u64>,
    pub has_watch: bool,
    pub has_lost_watch: bool,
    /// The link is a subscriber's in RESP2, which refuses BATCH and all that has an effect.
    pub is_bare: bool,
    /// The id and the epoch of its messages, if it may have any.
    pub sender: Option<[u64; 2]>,
}

/// One send of a batch, as its replies come.
#[derive(Default)]
pub(crate) struct Send {
    pub awaits_header: bool,
    pub stamp_ms: u64,
    /// The members whose replies are to come, last first, each with how many.
    members: SmallVec<[(usize, usize); 1]>,
    /// The first error among the commands of the block that is being answered.
    queueing_error: Option<Bytes>,
}

impl Send {
    pub fn is_over(&self) -> bool {
        !self.awaits_header && self.members.is_empty()
    }

    /// Counts a reply. Returns its member, if it is the last of that member's.
    pub fn count(&mut self, reply: &Bytes) -> Option<usize> {
        let (member, left) = self.members.last_mut().expect("the send is not over");
        let member = *member;
        *left -= 1;
        if *left > 0 {
            if self.queueing_error.is_none() && reply[0] == b'-' {
                self.queueing_error = Some(reply.clone());
            }
            return None;
        }
        self.members.pop();
        Some(member)
    }
}

pub(crate) fn error_reply(text: &str) -> Bytes {
    format!("-{}\r\n", text.replace(['\r', '\n'], " ")).into()
}

fn in_doubt(why: &str) -> Bytes {
    error_reply(&format!("UNKNOWN it may or may not have been applied: {why}"))
}

impl Batch {
    pub(crate) fn new(key: Key, form: Form, now: Instant) -> Batch {
        Batch {
            key,
            form,
            lane: 0,
            order: None,
            slot: None,
            trails: SmallVec::new(),
            publishes: false,
            may_publish: false,
            ends_watch: false,
            may_take_long: false,
            is_unknown: false,
            settings: Vec::new(),
            opened: now,
            progress_at: now,
            send_limit: None,
            tries: Tries::default(),
            bytes: Vec::new(),
            commands: 0,
            members: SmallVec::new(),
            unanswered: 0,
        }
    }

    /// That of its first key.
    pub fn slot(&self) -> Option<u16> {
        self.slot
    }

    /// Whether a node would make the later batches of its link wait for it.
    pub fn may_hold_up_its_link(&self) -> bool {
        self.order.is_some() || self.publishes || self.slot.is_none()
    }

    pub(crate) fn len(&self) -> usize {
        self.members.len()
    }

    pub(crate) fn may_take(&self, request: &Request) -> bool {
        let fits = match (self.form, Form::of(request.kind)) {
            (Form::Alone(_), _) => false,
            (Form::Plain, Form::Messages) => true,
            (own, wanted) => own == wanted,
        };
        fits && self.bytes.len() + self.commands * COMMAND_BYTES < FULL_BYTES
    }

    pub(crate) fn add(&mut self, request: Request, now: Instant) {
        let Request { id, commands, writes, mut bytes, .. } = request;
        let start = self.bytes.len();
        match start {
            0 => self.bytes = bytes,
            _ => self.bytes.append(&mut bytes),
        }
        let (is_answered, is_in_doubt, is_denied) = Default::default();
        let bytes = start..self.bytes.len();
        self.members.push(Member {
            id,
            bytes,
            commands,
            writes,
            is_answered,
            is_in_doubt,
            is_denied,
        });
        (self.commands, self.unanswered) = (self.commands + commands, self.unanswered + 1);
        self.slot = self.slot.or(request.slot);
        self.publishes |= request.publishes;
        self.may_publish |= request.publishes || request.is_script || request.kind == Kind::Waiting;
        self.ends_watch |= request.ends_watch;
        self.may_take_long |= request.may_take_long;
        self.is_unknown |= request.is_unknown;
        self.settings.extend(request.settings);
        let limits = self.send_limit.into_iter().chain(request.send_limit);
        self.send_limit = limits.min_by_key(|&(from, within)| from.at + within);
        self.note_progress(now);
    }

    pub(crate) fn note_progress(&mut self, now: Instant) {
        self.progress_at = now;
    }

    pub(crate) fn is_one_command(&self) -> bool {
        self.commands == 1
    }

    pub(crate) fn is_answered(&self) -> bool {
        self.unanswered == 0
    }

    pub(crate) fn has(&self, id: u64) -> bool {
        self.members.binary_search_by_key(&id, |member| member.id).is_ok()
    }

    pub(crate) fn held_bytes(&self) -> usize {
        self.bytes.capacity() + self.members.capacity() * size_of::<Member>() + size_of::<Batch>()
    }

    pub(crate) fn writes(&self) -> bool {
        self.members.iter().any(|member| member.writes)
    }

    /// Whether a write without a reply may have been applied.
    pub(crate) fn is_in_doubt(&self) -> bool {
        self.members.iter().any(|it| it.writes && it.is_in_doubt && !it.is_answered)
    }

    /// For how long a refusal for load has asked us to stay away.
    pub(crate) fn retry_after(&self) -> Option<Duration> {
        split_retry_after(self.tries.problem.as_ref()?).1
    }

    /// Has the next send count as the first. No send so far may have had an effect.
    pub(crate) fn forget_sends(&mut self) {
        (self.tries.first, self.tries.kept_by) = (None, None);
    }

    /// Appends a send to `out`. The stamp must be older than this call, so that a pause between the
    /// two makes the send overdue.
    pub(crate) fn write(&mut self, terms: Terms, freezes: &Freezes, out: &mut Vec<u8>) -> Send {
        let is_bare = terms.is_bare
            || self.form == Form::Subscriptions
            || self.form == Form::Alone(Kind::Setting) && self.is_one_command();
        let is_whole = !is_bare && self.form != Form::Messages;
        let places =
            (0..self.members.len()).filter(|&at| is_whole || !self.members[at].is_answered);
        let members = SmallVec::from_iter(places.rev().map(|at| (at, self.members[at].commands)));
        let stamp_ms = terms.stamp_ms.unwrap_or(0);
        let send = Send { awaits_header: !is_bare, stamp_ms, members, queueing_error: None };
        self.tries.problem = None;
        if !is_whole {
            self.forget_sends();
        }
        if !is_bare && self.write_header(&terms, freezes, &send, out) {
            return send;
        }
        for member in send.members.iter().rev().map(|&(at, _)| &self.members[at]) {
            match member.commands {
                _ if !member.is_denied => out.extend_from_slice(&self.bytes[member.bytes.clone()]),
                1 => encode(out, &["NOPERM"]),
                count => {
                    let stand_ins = ["MULTI"].into_iter().chain(vec!["NOPERM"; count - 2]);
                    stand_ins.chain(["DISCARD"]).for_each(|name| encode(out, &[name]));
                }
            }
            if self.form == Form::Subscriptions {
                out.extend_from_slice(PING);
            }
        }
        send
    }

    /// Returns whether the node has the commands already.
    fn write_header(
        &mut self,
        terms: &Terms,
        freezes: &Freezes,
        send: &Send,
        out: &mut Vec<u8>,
    ) -> bool {
        let age = self.tries.first.map(|first| freezes.since(first));
        if age.is_none() {
            hex::encode_to_slice(rand::random::<[u8; 16]>(), &mut self.tries.token)
                .expect("it fits");
            self.tries.first = Some(freezes.now());
        }
        let answered = self.members.iter().take_while(|it| it.is_answered).map(|it| it.commands);
        let count: usize = send.members.iter().map(|(_, commands)| commands).sum();
        let mut line = SmallVec::<[u8; 160]>::from_slice(b"BATCH ");
        line.extend_from_slice(&self.tries.token);
        let mut add = |name: &str, numbers: &[u64]| {
            line.extend_from_slice(name.as_bytes());
            for &number in numbers {
                line.push(b' ');
                line.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
            }
        };
        add("", &[count as u64]);
        if let Some(age) = age {
            let age_ms = (age.as_millis() as u64).max(self.tries.waited_ms);
            add(" AGAIN", &[age_ms, answered.sum::<usize>() as u64]);
            if self.tries.waited_ms > 0 {
                add(" WAITED", &[self.tries.waited_ms]);
            }
        }
        if self.ends_watch && terms.has_watch && (age.is_some() || terms.has_lost_watch) {
            add(" LOSTWATCH", &[]);
        }
        let is_kept = self.tries.kept_by.take() == Some(terms.link);
        if let Some(stamp_ms) = terms.stamp_ms {
            match self.order {
                Some(Order::Always) => add(" ORDERED", &[]),
                Some(Order::ByUser) => add(" BYUSER", &[]),
                None => {}
            }
            if let Some(sender) = terms.sender {
                add(" FROM", &sender);
            }
            add(" SENT", &[stamp_ms]);
            if self.form != Form::Messages && self.bytes.len() > KEEP_BYTES {
                add(if is_kept { " KEPT" } else { " KEEP" }, &[]);
                self.tries.kept_by = Some(terms.link);
            }
        }
        encode(out, &SmallVec::<[&[u8]; 16]>::from_iter(line.split(|&byte| byte == b' ')));
        is_kept
    }

    /// Takes a member's reply. Returns its id and that reply, if this is its first that is final.
    pub(crate) fn take_reply(
        &mut self,
        send: &mut Send,
        (place, mut reply): (usize, Bytes),
        freezes: &Freezes,
        now: Instant,
    ) -> Option<(u64, Bytes)> {
        let (queueing_error, member) = (send.queueing_error.take(), &mut self.members[place]);
        if member.is_answered {
            return None;
        }
        if let Some(error) = error_in(&reply) {
            let cause = queueing_error.as_deref().and_then(error_in).unwrap_or(error);
            let is_unknown = error.starts_with("UNKNOWN ");
            member.is_in_doubt |= is_unknown;
            if error == STILL_WAITING {
                let age = self.tries.first.map(|first| freezes.since(first)).unwrap_or_default();
                (self.tries.waited_ms, self.progress_at) = (age.as_millis() as u64, now);
                return None;
            } else if is_unknown && self.form == Form::Messages || error == MAY_BE_PUBLISHED {
                reply = in_doubt(error);
            } else if invites_repeat(error) {
                // The first tells why the others have failed.
                self.tries.problem.get_or_insert_with(|| error.into());
                return None;
            } else if member.is_in_doubt && member.writes && cause.starts_with("NOAUTH Auth") {
                reply = in_doubt(cause);
            } else {
                member.is_denied = cause.starts_with(DENIAL);
                self.tries.kept_by.take_if(|_| member.is_denied);
                if error.starts_with("EXECABORT ") && cause != error {
                    reply = error_reply(&format!(
                        "EXECABORT Transaction discarded because of: {cause}"
                    ));
                }
            }
        }
        (member.is_answered, self.unanswered) = (true, self.unanswered - 1);
        (self.progress_at, self.tries.failures, self.tries.failing_since) = (now, 0, None);
        Some((member.id, reply))
    }

    /// Takes a send whose remaining replies will never come. A message gets its answer now.
    pub(crate) fn lose(&mut self, send: &Send, why: &str, mut answer: impl FnMut(u64, Bytes)) {
        self.tries.problem = Some(why.into());
        for &(place, _) in send.members.iter().rev() {
            let member = &mut self.members[place];
            member.is_in_doubt = true;
            if self.form == Form::Messages && !std::mem::replace(&mut member.is_answered, true) {
                self.unanswered -= 1;
                answer(member.id, in_doubt(why));
            }
        }
    }

    /// Answers all that is left with an error. A `rejection` is one that no repeat would get past.
    pub(crate) fn give_up(
        &mut self,
        rejection: Option<&str>,
        counts: &Counts,
        mut answer: impl FnMut(u64, Bytes),
    ) {
        let why =
            rejection.or(self.tries.problem.as_deref()).unwrap_or("no node has answered in time");
        let reason = why.split_once(' ').filter(|_| invites_repeat(why)).map_or(why, |it| it.1);
        let refusal =
            error_reply(&rejection.map_or_else(|| format!("TRYAGAIN {reason}"), String::from));
        let unknown = in_doubt(reason);
        for member in self.members.iter_mut().filter(|it| !it.is_answered) {
            let is_in_doubt = member.writes && member.is_in_doubt;
            (if is_in_doubt { &counts.unknown } else { &counts.refused }).fetch_add(1, Relaxed);
            answer(member.id, if is_in_doubt { &unknown } else { &refusal }.clone());
        }
    }

    /// The batch that puts back what this one has taken, if it is a pop that may have.
    pub(crate) fn giving_up(&self, key: Key, now: Instant) -> Option<Batch> {
        let (Form::Alone(Kind::Pop), Some(_)) = (self.form, self.tries.first) else { return None };
        let end_of_count = self.bytes.iter().position(|&byte| byte == b'\r')?;
        let count: usize = str::from_utf8(&self.bytes[1..end_of_count]).ok()?.parse().ok()?;
        let (mut bytes, token) = (Vec::new(), str::from_utf8(&self.tries.token).ok()?);
        write!(bytes, "*{}\r\n$6\r\nGIVEUP\r\n${}\r\n{token}", count + 2, token.len()).ok()?;
        bytes.extend_from_slice(&self.bytes[end_of_count..]);
        let mut batch = Batch::new(key, Form::GivingUp, now);
        batch.add(Request { bytes, commands: 1, slot: self.slot, ..Request::empty() }, now);
        Some(batch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REFUSED: Option<&str> = Some("TRYAGAIN busy; retry after 2000 ms");
    const UNKNOWN: Option<&str> = Some("UNKNOWN no quorum");
    const LOST: Option<&str> = None;

    /// Sends one command once for each failure, and gives it up. Returns what its caller is told.
    fn answer_after(failures: [Option<&str>; 3], writes: bool) -> Bytes {
        let (now, freezes) = (Instant::now(), Freezes::default());
        let mut batch = Batch::new(Key { pipeline: 0, batch: 0 }, Form::Plain, now);
        batch.add(Request { commands: 1, writes, ..Request::empty() }, now);
        let mut first_token = None;
        for failure in failures {
            let (link, stamp_ms, has_watch, has_lost_watch, is_bare, sender) = Default::default();
            let terms = Terms { link, stamp_ms, has_watch, has_lost_watch, is_bare, sender };
            let mut out = Vec::new();
            let mut send = batch.write(terms, &freezes, &mut out);
            let words = Vec::from_iter(str::from_utf8(&out).unwrap().lines().skip(2).step_by(2));
            assert_eq!(words.contains(&"AGAIN"), first_token.is_some());
            assert_eq!(first_token.get_or_insert_with(|| words[1].to_owned()), words[1]);
            match failure.map(error_reply) {
                Some(it) => assert_eq!(batch.take_reply(&mut send, (0, it), &freezes, now), None),
                None => batch.lose(&send, "lost", |_, _| panic!("it can be repeated")),
            }
            assert_eq!(batch.retry_after(), (failure == REFUSED).then_some(Duration::from_secs(2)));
        }
        let mut answers = Vec::new();
        batch.give_up(None, &Counts::default(), |_, answer| answers.push(answer));
        assert_eq!(answers.len(), 1);
        answers.remove(0)
    }

    #[test]
    fn repeats_keep_their_token_and_only_a_write_that_no_send_can_apply_is_refused() {
        for number in 0..27 {
            let failures = [1, 3, 9].map(|digit| [REFUSED, UNKNOWN, LOST][number / digit % 3]);
            let expected = if failures == [REFUSED; 3] { "-TRYAGAIN " } else { "-UNKNOWN " };
            assert!(answer_after(failures, true).starts_with(expected.as_bytes()), "{failures:?}");
            assert!(answer_after(failures, false).starts_with(b"-TRYAGAIN "), "{failures:?}");
        }
    }
}
