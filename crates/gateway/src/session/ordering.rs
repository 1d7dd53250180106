//! Sends a connection's commands when the [planner](crate::order) says so.

use std::sync::Arc;

use onetrip_commands::{Command, Key, Reply, is_option};
use onetrip_driver::{Completion, Error, Intake, Link, Path, Recipient, Sent, StreamId};
use onetrip_protocol::version::Version;

use super::admission::OUT_OF_TOUCH;
use super::batch::BATCH_HAS_FAILED;
use super::loads::Loads;
use super::stale_reads::Tolerance;
use super::state::Session;
use crate::deadlines::Timed;
use crate::guards::Guards;
use crate::order::{Planned, Run, Traits};
use crate::replies::invites_repeat;
use crate::users::Order;

/// The commands of publishers and subscribers, who would lose messages with their connections.
const ALIKE_IN_BOTH_ORDERS: [&str; 10] = [
    "batch",
    "ping",
    "publish",
    "spublish",
    "subscribe",
    "psubscribe",
    "ssubscribe",
    "unsubscribe",
    "punsubscribe",
    "sunsubscribe",
];

/// A command that has its place among the replies, and has yet to be sent.
pub(super) struct Outgoing {
    pub command: Command,
    pub sent: Result<Sent, Error>,
    pub timed: Option<Timed>,
    pub recipient: Arc<dyn Recipient>,
    pub ticket: u64,
    pub is_ordered: bool,
    /// Set if it is a read that this region may answer.
    pub tolerance: Option<Tolerance>,
    /// With its place in its batch, if it is a member of a group.
    guards: Option<(Arc<Guards>, usize)>,
    /// Those that are right ahead of it.
    loads: Loads,
}

impl Planned for Outgoing {
    fn keys(&self) -> &[Key] {
        &self.command.keys
    }

    fn is_ready(&self) -> bool {
        self.guards.as_ref().is_none_or(|(guards, _)| guards.are_answered())
            && self.loads.are_answered()
    }
}

impl Outgoing {
    pub fn new(
        command: Command,
        (sent, timed): (Result<Sent, Error>, Option<Timed>),
        (recipient, ticket): (Arc<dyn Recipient>, u64),
    ) -> Outgoing {
        Outgoing {
            command,
            sent,
            timed,
            recipient,
            ticket,
            is_ordered: false,
            tolerance: None,
            guards: None,
            loads: Loads::default(),
        }
    }

    pub fn answer(&self, reply: &Reply) {
        self.recipient
            .complete(self.ticket, Ok(Completion { reply: reply.encode(), path: Path::Fast }));
    }

    /// Its reply, if it has one without being sent.
    fn known_reply(&self) -> Option<Reply> {
        self.guards.as_ref().and_then(|(guards, place)| guards.reply_at(*place))
    }

    fn refuse(&self, refusal: Error) {
        self.recipient.complete(self.ticket, Err(refusal));
    }
}

/// Submits each command behind the one before it, and refuses it if it depends on one that fails.
pub(super) fn submit_chain(intake: &Intake, stream: StreamId, chain: Vec<(Outgoing, bool)>) {
    // Whether the chain has begun, and whether the commands that depend on each other up to here
    // have one in it, or one that has failed.
    let (mut has_begun, mut has_one_to_depend_on, mut has_failed) = (false, false, false);
    for (it, is_dependent) in chain {
        (has_one_to_depend_on, has_failed) =
            (has_one_to_depend_on && is_dependent, has_failed && is_dependent);
        if let Some(reply) = it.known_reply().filter(|_| !has_failed) {
            has_failed = invites_repeat(&reply);
            it.answer(&reply);
            continue;
        }
        let sent = match if has_failed { Err(BATCH_HAS_FAILED) } else { it.sent.clone() } {
            Ok(sent) => sent,
            Err(refusal) => {
                has_failed = true;
                it.refuse(refusal);
                continue;
            }
        };
        let link = match has_begun {
            false => Link::First,
            true if has_one_to_depend_on => Link::Dependent,
            true => Link::After,
        };
        let is_taken =
            intake.send(stream, Some(link), it.command, sent, it.recipient, it.ticket).is_some();
        (has_begun, has_one_to_depend_on, has_failed) =
            (has_begun || is_taken, is_taken, !is_taken);
    }
}

impl Session {
    /// Until the cluster is finalized it behaves as release 0.5.0, where no user can choose.
    pub(super) fn order(&self) -> Order {
        self.order_given(self.own_order)
    }

    /// The same, if this were the connection's own choice.
    pub(super) fn order_given(&self, own: Option<Order>) -> Order {
        let of_user = || self.login.as_ref().map(|login| login.settings().order);
        let is_possible = self.shared.client.version().has(Version::V0_7);
        own.or_else(of_user).filter(|_| is_possible).unwrap_or(Order::Tag)
    }

    /// `CLIENT ORDER`. A client that is told `tag` may let its batches overtake each other, so it
    /// loses its connection at its first command on data once that is no longer true.
    pub(super) fn tell_order(&mut self) -> Reply {
        let order = self.order();
        self.told_tag_order = (order == Order::Tag).then(|| self.user());
        Reply::bulk(order.name())
    }

    /// Call before each command.
    pub(super) fn check_told_order(&mut self, name: &[u8]) -> Result<(), Reply> {
        if self.told_tag_order.is_some_and(|user| user == self.user() && self.order() != Order::Tag)
            && !ALIKE_IN_BOTH_ORDERS.iter().any(|it| is_option(name, it))
        {
            self.closing = true;
            return Err(
                Error::TryAgain("this connection's order has changed; connect again").into()
            );
        }
        Ok(())
    }

    /// `CLIENT ORDER CONNECTION|TAG`
    pub(super) fn set_order(&mut self, name: &[u8]) -> Result<Reply, Reply> {
        let order = Order::ALL.into_iter().find(|order| is_option(name, order.name()));
        let order = order.ok_or_else(|| Reply::error("ERR use CLIENT ORDER CONNECTION or TAG"))?;
        (self.own_order, self.told_tag_order) = (Some(order), None);
        Ok(Reply::OK)
    }

    /// Whether a command with these keys keeps its place among all of the connection's. Once one of
    /// a batch does, so do all the rest, which must not run if it is left to the repeat.
    pub(super) fn note_keys_to_order(&mut self, has_untagged: impl FnOnce() -> bool) -> bool {
        let is_ordered = self.batch.as_ref().is_some_and(|batch| batch.groups.is_ordered)
            || has_untagged() && self.order() == Order::Connection;
        self.batch.iter_mut().for_each(|batch| batch.groups.is_ordered = is_ordered);
        is_ordered
    }

    /// Says whether more commands are at hand, which should join those that are held.
    pub fn set_gathering(&mut self, is_gathering: bool) {
        self.is_gathering = is_gathering;
    }

    pub(super) fn send_in_turn(&mut self, mut it: Outgoing) {
        let members = self.replies.members_at(it.ticket);
        // Whatever must stay behind a group waits for all its parts.
        if it.command.keys.is_empty() || members.is_some_and(|members| members.is_divided) {
            return self.send_by_tag(it);
        }
        if it.command.keys.iter().all(Key::is_script) {
            it.recipient = self.loads.add(it.recipient);
            return self.send_by_tag(it);
        }
        it.loads = std::mem::take(&mut self.loads);
        let places = members.map(|members| (members.waiting[0].0, members.waiting.back()));
        let span =
            places.and_then(|(first, last)| Some((last?.0 - first) as u64)).filter(|&it| it > 0);
        it.guards =
            members.and_then(|members| Some((members.guards.clone()?, members.waiting[0].0)));
        it.is_ordered = self.note_keys_to_order(|| it.command.keys.iter().any(Key::is_untagged));
        it.tolerance = self.tolerance_of(&it.command, it.ticket);
        let batch =
            self.batch.as_ref().map(|batch| batch.ticket).filter(|&first| first <= it.ticket);
        let traits = Traits {
            ticket: it.ticket,
            is_ordered: it.is_ordered,
            span,
            batch,
            may_be_stale: it.tolerance.is_some(),
            goes_alone: self.shared.client.needs_leaders_consent(&it.command),
        };
        self.note_token(&it.command);
        match self.planner.admit(traits, it, self.replies.first_ticket()) {
            Some(it) => self.send_by_tag(it),
            // No shard can tell it of a crowd before all that it gathers is sent.
            None => self.look_for_bulk_load(|_| true),
        }
    }

    /// Call before each reply is popped.
    pub(super) fn send_held(&mut self) {
        while (!self.is_gathering || self.planner.has_due())
            && self.has_room_to_release()
            && let Some(run) = self.planner.release(self.replies.first_ticket())
        {
            self.send_run(run);
        }
    }

    /// Whether some commands have yet to start under the present login.
    pub(super) fn holds_commands(&self) -> bool {
        self.planner.first_held().is_some()
    }

    fn send_run(&mut self, mut run: Run<Outgoing>) {
        if !self.may_get_data() {
            let withdraw = |it: &mut Outgoing| it.sent = Err(Error::TryAgain(OUT_OF_TOUCH));
            match &mut run {
                Run::ByTag(it) => withdraw(it),
                Run::Chain(chain) => chain.iter_mut().for_each(|(it, _)| withdraw(it)),
                Run::Refused(_) => {}
            }
        }
        match run {
            Run::ByTag(it) => self.send_by_tag(it),
            Run::Refused(run) => run.iter().for_each(|it| it.refuse(BATCH_HAS_FAILED)),
            Run::Chain(mut chain) => {
                chain.iter_mut().for_each(|(it, _)| self.hold_to_deadline(it));
                let Some(chain) = self.unless_read_nearby(chain) else { return };
                self.note_chain(chain.len());
                let stream = self.stream();
                submit_chain(&self.intake, stream, chain);
            }
        }
    }

    fn send_by_tag(&mut self, mut it: Outgoing) {
        self.hold_to_deadline(&mut it);
        match (it.known_reply(), it.sent.clone()) {
            (Some(reply), _) => it.answer(&reply),
            (_, Err(refusal)) => it.refuse(refusal),
            (_, Ok(sent)) if self.stale_mode.is_some() => self.send_in_stale_mode(it, sent),
            (_, Ok(sent)) => self.send_in_stream(it.command, sent, (it.recipient, it.ticket)),
        }
    }
}
