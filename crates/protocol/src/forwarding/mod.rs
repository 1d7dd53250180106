//! A gateway's requests to a shard that another node of its region owns.
//!
//! Writes of different sessions to one key conflict, and a load balancer sends a player's writes to
//! any gateway. So each shard has one *owner* in each region, the node that holds its replica. The
//! other gateways forward their requests to it, and it runs them all in its session.
//!
//! An owner may die, or be paused and wake much later. So a forwarded write also has an [`Origin`]:
//! a number in a session of the gateway's, and the numbers of the writes that its connection
//! pipelined before it. The leader logs the origin with the write, runs no origin twice, and runs
//! none ahead of those that it names. Any number of copies of a write are therefore safe, and the
//! gateway may at any time *take it back*, which is to send it again in its own session. It waits
//! for nobody to do so, and its caller sees no error.
//!
//! Invariant: a write is sent to an owner at most once, as its first copy. So if the owner refuses
//! it before it has been taken back, it will never run.
//!
//! A copy carries its [deadline](crate::deadline) by the owner's clock, so nothing is forwarded
//! until the owner has shown that clock.

mod message;
mod table;
mod watch;

use std::collections::BTreeSet;

use onetrip_commands::Command;
use smallvec::SmallVec;

pub use self::message::{Ending, Forward, ForwardId, Forwarding, OwnersTime, ToGateway, ToOwner};
use self::table::{Entry, Table};
use self::watch::OwnerWatch;
use crate::client::{Admission, Completion, Failure, Outbox, Refusal, Role, Session};
use crate::credits::Backlog;
use crate::deadline::is_ahead;
use crate::ids::{ClientId, NodeId, Now, Seq, ShardId};
use crate::line::Line;
use crate::memory::{Held, Part};
use crate::message::Origin;
use crate::prefetch::prefetch;
use crate::remote_clock::RemoteClock;
use crate::sabotage::{Break, broken};
use crate::settings::ClientSettings;

/// The most requests that one check asks about.
const CHECKED_PER_TICK: usize = 256;
/// See [`Forwarder::backlog`].
const LAGS_BEYOND: usize = 16;

/// One gateway's forwarded requests to one shard. `T` is a token that the caller gets back with
/// each result.
pub struct Forwarder<T> {
    client: ClientId,
    settings: ClientSettings,
    owner: OwnerWatch,
    owners_clock: RemoteClock,
    session: Session,
    next_number: Seq,
    table: Table<T>,
    /// How many entries are with the owner. Invariant: none while no owner is trusted.
    with_owner: usize,
    /// The entries that have been taken back, and are yet to be sent again. Invariant: they count
    /// as local.
    unsent: BTreeSet<Seq>,
    copies_sent: u64,
    /// Nothing is sent again while this many local copies are under way. Those copies cannot be
    /// refused, so this is what slows them down: it halves when one does not run, and grows by one
    /// when one does.
    resend_window: usize,
    /// How many entries have a session.
    logged: usize,
    /// Copies for the gateway's own session, in order.
    local: Vec<LocalCopy>,
    memory: Held,
    /// It only counts the entries, and how fast they end.
    flow: Admission,
}

/// A request that the gateway's own session is to run.
pub struct LocalCopy {
    /// The request, as an owner would be sent it.
    pub forward: Forward,
    /// False if an earlier copy may yet run.
    pub may_refuse: bool,
}

impl<T> Forwarder<T> {
    /// One that has no owner yet.
    pub fn new(client: ClientId, shard: ShardId, settings: ClientSettings) -> Self {
        Forwarder {
            client,
            settings,
            owner: OwnerWatch::new(shard),
            owners_clock: RemoteClock::default(),
            // Origins share the shard's table of sessions with the gateway's own, so they need
            // another name.
            session: Session::new(!client, Role::Plain),
            next_number: 1,
            table: Table::default(),
            with_owner: 0,
            unsent: BTreeSet::new(),
            copies_sent: 0,
            resend_window: usize::MAX,
            logged: 0,
            local: Vec::new(),
            memory: Held::new(Part::Requests, 0),
            flow: Admission::default(),
        }
    }

    /// Its settings, of which the cluster changes some.
    pub(crate) fn settings_mut(&mut self) -> &mut ClientSettings {
        &mut self.settings
    }

    /// Names the node to forward to, or none to have the gateway's own session run everything.
    pub fn set_owner(&mut self, now: Now, node: Option<NodeId>, out: &mut Outbox<T>) {
        if node != self.owner.node() {
            self.owner.set_node(node);
            self.owners_clock.forget();
            self.take_all_back();
            self.send_again(now, out);
        }
    }

    /// Whether there is an owner, and it has been answering.
    pub fn has_owner(&self) -> bool {
        self.owner.trusted().is_some() && self.owners_clock.is_known()
    }

    /// Whether requests are forwarded to that node.
    pub fn is_owner(&self, node: NodeId) -> bool {
        self.owner.trusted() == Some(node)
    }

    /// How many requests are incomplete.
    pub fn pending(&self) -> usize {
        self.table.len()
    }

    /// It lags if more are overdue than would wait for a lock or two.
    pub(crate) fn backlog(&self, now: Now) -> Backlog {
        let is_overdue = |it: &Entry<T>| now.mono_us >= it.began_us + self.settings.retry_after_us;
        let is_lagging = self.table.iter().nth(LAGS_BEYOND).is_some_and(|(_, it)| is_overdue(it));
        Backlog { is_lagging, ..self.flow.backlog() }
    }

    /// Whether a command of that line may yet run.
    pub fn is_busy(&self, line: Line) -> bool {
        self.table.has(line)
    }

    /// A command is about to be submitted.
    pub(crate) fn prefetch_for_command(&self) {
        prefetch(std::slice::from_ref(self));
        self.table.prefetch_next();
    }

    /// The request with this number is about to end.
    pub(crate) fn prefetch(&self, number: Seq) {
        prefetch(std::slice::from_ref(self));
        self.table.get(number).inspect(|&entry| prefetch(std::slice::from_ref(entry)));
    }

    /// The caller must give these to its own session, and their endings to
    /// [`Forwarder::handle_local`].
    pub fn take_local(&mut self) -> Vec<LocalCopy> {
        std::mem::take(&mut self.local)
    }

    /// Forwards a command. `stays_local` keeps it from the owner, because it must run behind one
    /// that is in the gateway's own session.
    pub fn submit(
        &mut self,
        now: Now,
        (stream, command, deadline_us): (u64, Command, u64),
        token: T,
        stays_local: bool,
        out: &mut Outbox<T>,
    ) {
        if !self.table.has_room(&self.settings, now, stream, &command.keys) {
            return out.done.push((token, Err(Refusal::TooManyWaiting.into())));
        }
        let number = self.next_number;
        self.next_number += 1;
        let mut is_local = stays_local || !self.has_owner();
        let lines: SmallVec<_> = Line::all(stream, &command.keys).collect();
        for earlier in self.table.predecessors(&lines, number) {
            let entry = self.table.get(earlier).expect("a predecessor is pending");
            // By another route it could reach the leader first, and be turned away.
            is_local |= entry.is_local;
            // A read leaves no trace, so if it had to be sent again it could see this command's
            // effects.
            if entry.session.is_none() && !broken(Break::ForwardedReadNotLogged) {
                self.log_read(now, earlier, out);
            }
        }
        let is_write = !command.read_only;
        let entry = Entry {
            token: Some(token),
            stream,
            command,
            lines,
            session: None,
            named_session: self.session.if_in_use(now, &self.settings).filter(|_| !is_write),
            is_local,
            sent_as: 0,
            began_us: now.mono_us,
            deadline_us,
            checked_us: 0,
        };
        self.table.insert(number, entry);
        self.flow.note_begun();
        self.with_owner += usize::from(!is_local);
        if is_write {
            self.log(now, number);
        }
        self.send(now, number, true, out);
    }

    /// Fails the line's last command, if it is a read that is not logged and whose token
    /// `is_unwanted`.
    pub fn give_up_read(
        &mut self,
        line: Line,
        is_unwanted: impl Fn(&T) -> bool,
        out: &mut Outbox<T>,
    ) {
        for number in self.table.predecessors(&[line], Seq::MAX) {
            let entry = self.table.get(number).expect("a predecessor is pending");
            if entry.session.is_none() && entry.token.as_ref().is_some_and(&is_unwanted) {
                self.finish(number, Err(Failure::READ_TIMED_OUT), out);
            }
        }
    }

    /// Gives the entry an origin session, so that its next copy is logged.
    fn log(&mut self, now: Now, number: Seq) {
        let session = self.session.for_write(now, &self.settings, self.logged == 0);
        let entry = self.table.get_mut(number).expect("it is pending");
        assert!(entry.session.replace(session).is_none(), "a request has one origin for good");
        self.logged += 1;
    }

    /// Has a logged copy of a read take the place of the one that is under way.
    fn log_read(&mut self, now: Now, number: Seq, out: &mut Outbox<T>) {
        self.log(now, number);
        if !self.unsent.contains(&number) {
            self.send(now, number, true, out);
        }
    }

    /// Sends one copy of the request, to the owner or to the gateway's own session.
    fn send(&mut self, now: Now, number: Seq, may_refuse: bool, out: &mut Outbox<T>) {
        let entry = self.table.get(number).expect("only pending requests are sent");
        let session = entry.session.unwrap_or(self.session.id());
        // The writes of a session that has expired are committed or never will be, so they need no
        // following.
        let mut follows = self.predecessors(number);
        follows.retain(|earlier| {
            self.table.get(*earlier).is_some_and(|it| it.session == Some(session))
        });
        let (completed_below, _) = self.table.iter().next().expect("this one is pending");
        let id = ForwardId { number, is_logged: entry.session.is_some() };
        let has_origin = id.is_logged || entry.named_session.is_some() || !follows.is_empty();
        let origin =
            has_origin.then_some(Origin { session, seq: number, completed_below, follows });
        let sent_us = self.settings.sent_us(entry.deadline_us);
        let deadline_us = self.owners_clock.corrected_us(sent_us, entry.deadline_us);
        let deadline = match self.owners_clock.reached_by(deadline_us) {
            Some((owner, ms)) if !entry.is_local => {
                OwnersTime { owner, us: ms.saturating_mul(1000) }
            }
            _ => OwnersTime { owner: self.client, us: entry.deadline_us },
        };
        let (stream, command) = (entry.stream, entry.command.clone());
        let forward = Forward { id, stream, origin, command, deadline };
        if entry.is_local {
            self.local.push(LocalCopy { forward, may_refuse });
        } else {
            assert!(may_refuse, "only a first copy goes to the owner");
            let owner =
                self.owner.trusted().expect("all is taken back from an owner that is not trusted");
            out.to_owners.push((owner, ToOwner::Forward(self.client, forward)));
        }
        self.copies_sent += 1;
        let entry = self.table.get_mut(number).expect("it is pending");
        (entry.sent_as, entry.checked_us) = (self.copies_sent, now.mono_us);
    }

    fn predecessors(&self, number: Seq) -> SmallVec<[Seq; 2]> {
        let entry = self.table.get(number).expect("it is pending");
        self.table.predecessors(&entry.lines, number)
    }

    /// Gives up on the request's newest copy, and on those with the owner that it must follow.
    fn take_back(&mut self, number: Seq) {
        let mut unvisited = vec![number];
        while let Some(number) = unvisited.pop() {
            let entry = self.table.get_mut(number).expect("it is pending");
            self.with_owner -= usize::from(!std::mem::replace(&mut entry.is_local, true));
            entry.named_session = None;
            self.unsent.insert(number);
            let is_with_owner =
                |earlier: &Seq| self.table.get(*earlier).is_some_and(|it| !it.is_local);
            unvisited.extend(self.predecessors(number).into_iter().filter(is_with_owner));
        }
    }

    fn take_all_back(&mut self) {
        let with_owner =
            self.table.iter().filter(|(_, entry)| !entry.is_local).map(|(number, _)| number);
        for number in with_owner.take(self.with_owner).collect::<Vec<_>>() {
            self.take_back(number);
        }
        assert_eq!(self.with_owner, 0);
    }

    /// Sends what has been taken back in the gateway's own session.
    ///
    /// Whatever stopped a request's last copy may have stopped the earlier copies of those that it
    /// follows. So it waits until each of those has ended or been sent since, or a long pipeline
    /// would be turned away for ever.
    fn send_again(&mut self, now: Now, out: &mut Outbox<T>) {
        for number in self.unsent.clone() {
            if self.local_under_way() >= self.resend_window {
                return;
            }
            let sent_as = |number| self.table.get(number).expect("it is pending").sent_as;
            let is_on_its_way =
                |earlier| !self.unsent.contains(&earlier) && sent_as(earlier) > sent_as(number);
            if self.predecessors(number).into_iter().all(is_on_its_way) {
                self.unsent.remove(&number);
                self.send(now, number, false, out);
            }
        }
    }

    fn local_under_way(&self) -> usize {
        self.table.len() - self.with_owner - self.unsent.len()
    }

    /// Takes a message from the node `from`, which is or was the owner.
    pub fn handle(&mut self, now: Now, from: NodeId, message: ToGateway, out: &mut Outbox<T>) {
        // An owner that is cut off from the shard refuses everything, so a refusal is no sign of
        // health.
        let is_progress = !matches!(
            message,
            ToGateway::Ended(_, Ending::Refused(_) | Ending::NotRun) | ToGateway::Room(_)
        );
        if is_progress && self.owner.node() == Some(from) {
            self.owner.note_working();
        }
        match message {
            ToGateway::Ended(id, ending) => self.end_copy(now, id, false, ending, out),
            ToGateway::Room(_) | ToGateway::WaitingForKeys => {}
            ToGateway::Working { missing, now: OwnersTime { owner, us }, date_ms } => {
                if self.owner.node() == Some(from) {
                    let timeout_us = self.settings.give_up_after_us;
                    self.owners_clock.hear(now, (owner, us / 1000), date_ms, timeout_us);
                }
                for id in missing {
                    self.end_copy(now, id, false, Ending::NotRun, out);
                }
            }
        }
    }

    /// Takes the ending of a [`LocalCopy`].
    pub fn handle_local(&mut self, now: Now, id: ForwardId, ending: Ending, out: &mut Outbox<T>) {
        self.resend_window = match ending {
            Ending::NotRun => (self.resend_window.min(self.local_under_way()) / 2).max(1),
            _ if self.unsent.is_empty() && self.local_under_way() <= 1 => usize::MAX,
            _ => self.resend_window.saturating_add(1),
        };
        self.end_copy(now, id, true, ending, out);
    }

    fn end_copy(
        &mut self,
        now: Now,
        id: ForwardId,
        is_local: bool,
        ending: Ending,
        out: &mut Outbox<T>,
    ) {
        let Some(entry) = self.table.get_mut(id.number) else { return };
        if entry.session.is_some() != id.is_logged {
            // The logged copy left up to a round trip later, and all the connection's replies would
            // wait for it. The entry stays until it ends, for later commands to follow.
            if let Ending::Done { reply, path } = ending
                && entry.session.is_some()
                && entry.session == entry.named_session
                && let Some(token) = entry.token.take()
            {
                out.done.push((token, Completion { reply, path }.into_result()));
            }
            return;
        }
        let is_newest_copy = entry.is_local == is_local;
        let result = match ending {
            Ending::Done { reply, path } => Completion { reply, path }.into_result(),
            Ending::Refused(why) if is_newest_copy || broken(Break::LateRefusalIsFinal) => {
                Err(why.into())
            }
            Ending::NotRun if is_newest_copy => return self.take_back(id.number),
            Ending::ShouldBeLogged if is_newest_copy => return self.log_read(now, id.number, out),
            Ending::Refused(_) | Ending::NotRun | Ending::ShouldBeLogged => return,
            Ending::OriginExpired { horizon_ms } => {
                entry.session.inspect(|&session| _ = self.session.end(session, Some(horizon_ms)));
                Err(if entry.command.read_only {
                    Failure::READ_SESSION_ENDED
                } else {
                    Failure::FORGOTTEN
                })
            }
        };
        self.finish(id.number, result, out);
    }

    fn finish(&mut self, number: Seq, result: Result<Completion, Failure>, out: &mut Outbox<T>) {
        let entry = self.table.remove(number).expect("it is pending");
        self.with_owner -= usize::from(!entry.is_local);
        self.flow.note_answer();
        self.unsent.remove(&number);
        self.logged -= usize::from(entry.session.is_some());
        if self.table.len() == 0 {
            assert_eq!(
                (self.with_owner, self.unsent.len(), self.logged, self.table.bytes()),
                (0, 0, 0, 0)
            );
        }
        out.done.extend(entry.token.map(|token| (token, result)));
    }

    /// Checks on the owner, takes requests back from a silent one, and tells the callers of very
    /// late requests that they failed. Call it every [`TICK_US`](crate::settings::TICK_US).
    pub fn tick(&mut self, now: Now, out: &mut Outbox<T>) {
        self.session.tick();
        self.memory.set(self.table.bytes());
        self.flow.tick();
        let is_silent = self.owner.tick(self.with_owner > 0);
        if !self.has_owner() {
            self.take_all_back();
        }
        self.send_again(now, out);
        let timeout_us = self.settings.retry_after_us.min(self.settings.give_up_after_us);
        let old =
            self.table.iter().take_while(|(_, entry)| now.mono_us >= entry.began_us + timeout_us);
        let mut overdue = Vec::new();
        for number in old.map(|(number, _)| number).collect::<Vec<_>>() {
            let entry = self.table.get_mut(number).expect("just listed");
            if now.mono_us >= entry.began_us + self.settings.give_up_after_us
                && !is_ahead(entry.deadline_us, now)
            {
                if entry.session.is_none() {
                    self.finish(number, Err(Failure::READ_TIMED_OUT), out);
                    continue;
                }
                // It stays until its end is known, so that nothing behind it can overtake it.
                let failure = if entry.command.read_only {
                    Failure::READ_TIMED_OUT
                } else {
                    Failure::timed_out()
                };
                out.done.extend(entry.token.take().map(|token| (token, Err(failure))));
            }
            // It may have been lost on the way, or its ending may. Asking costs less than sending
            // it again.
            let is_due = now.mono_us >= entry.checked_us + self.settings.retry_after_us;
            if is_due && !entry.is_local && overdue.len() < CHECKED_PER_TICK {
                entry.checked_us = now.mono_us;
                overdue.push(ForwardId { number, is_logged: entry.session.is_some() });
            }
        }
        let wants_clock = self.owners_clock.take_turn_to_ask(now);
        if let Some(owner) = self.owner.node()
            && (is_silent || wants_clock || !overdue.is_empty())
        {
            out.to_owners.push((owner, ToOwner::Check(self.client, overdue)));
        }
    }
}

#[cfg(test)]
mod tests {
    use onetrip_commands::Moment;

    use super::*;

    #[test]
    fn many_overdue_requests_show_that_the_shard_lags() {
        for (count, lags) in [(LAGS_BEYOND, false), (100, true)] {
            let (mut forwarder, mut out) =
                (Forwarder::new(7, 0, Default::default()), Outbox::default());
            for stream in 0..count as u64 {
                let set = Command::parse(&["SET", "gold", "1"], Moment::default()).unwrap();
                forwarder.submit(Now::default(), (stream, set, 10_000_000), (), false, &mut out);
            }
            let at = |mono_us| forwarder.backlog(Now { mono_us, ..Now::default() });
            assert_eq!([at(300_000).is_lagging, at(1_000_000).is_lagging], [false, lags]);
            assert_eq!(at(0).unanswered, count as u64);
        }
    }

    #[test]
    fn a_forwarded_write_is_not_given_up_before_its_deadline_when_the_timeout_is_lowered() {
        let (mut forwarder, mut out) =
            (Forwarder::new(7, 0, Default::default()), Outbox::default());
        let set = Command::parse(&["SET", "gold", "1"], Moment::default()).unwrap();
        forwarder.submit(Now::default(), (0, set, 10_000_000), (), false, &mut out);
        forwarder.settings_mut().give_up_after_us = 1_000_000;
        for (mono_us, answers) in [(9_999_999, 0), (10_000_000, 1)] {
            forwarder.tick(Now { mono_us, ..Now::default() }, &mut out);
            assert_eq!(out.done.len(), answers);
        }
    }
}
