//! A connection's state between commands, and the ways in which any command can be answered.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Command, Once, Op, Reply, limits};
use onetrip_driver::{Client, Error, Intake, Recipient, Sent, StreamId, Uptime, UserId};
use onetrip_protocol::deadline;
use onetrip_protocol::prefetch::prefetch_value;
use onetrip_transport::{Access, BoxFuture};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::Sleep;

use super::admission::{Lapse, OUT_OF_TOUCH};
use super::batch::Batch;
use super::block::{Block, Watches};
use super::blocking::Popping;
use super::bulk::Bulk;
use super::caching::Caching;
use super::kept::Kept;
use super::ordering::Outgoing;
use super::publishing::MessageTurns;
use super::pubsub::{Publisher, Subscriber};
use super::scripting::LookUps;
use super::sent::SendTimes;
use super::stale_reads::StaleMode;
use super::waiting::Doorway;
use super::watching::WatchLoop;
use crate::budget::Account;
use crate::command_counts::{CommandNumber, ThreadCounts};
use crate::deadlines::Deadlines;
use crate::limiters::Limiters;
use crate::order::Planner;
use crate::replies::{Purpose, Replies};
use crate::resp::{Parsed, RequestLimit, Version, reuse_words};
use crate::roster::Card;
use crate::shared::Shared;
use crate::users::{Login, Order};

pub(super) const SHUTTING_DOWN: &str = "this node is shutting down; use another";

/// The bytes bound the words too.
const USERS_LIMIT: RequestLimit = RequestLimit { bytes: limits::REQUEST_BYTES, words: usize::MAX };

/// An error ends the command, and is its reply.
pub(super) type Handled = Result<(), Reply>;

pub(super) type Continuation = Box<dyn FnOnce(&mut Session) -> Handled + Send>;

pub(super) struct Suspended {
    /// If set, `work` does not start until all earlier commands have been answered.
    pub(super) behind_earlier: bool,
    /// It is an EXEC, which ends the watch even if it never begins.
    pub(super) ends_watch: bool,
    pub(super) work: BoxFuture<Continuation>,
}

pub struct Session {
    pub(super) shared: Arc<Shared>,
    pub(super) card: Arc<Card>,
    command_counts: ThreadCounts,
    /// Chosen by who has logged in at the first command on data. It then stays, since order is kept
    /// only within a stream.
    pub(super) stream: Option<StreamId>,
    pub(super) intake: Arc<Intake>,
    pub(super) replies: Replies,
    pub(super) planner: Planner<Outgoing>,
    /// More commands are at hand, so those that the planner holds wait for them.
    pub(super) is_gathering: bool,
    /// The SCRIPT LOADs since the last command on keys.
    pub(super) loads: super::loads::Loads,
    /// Set by `CLIENT ORDER`, in place of its user's.
    pub(super) own_order: Option<Order>,
    /// `CLIENT ORDER` has answered `tag` for this user, and the client goes by that.
    pub(super) told_tag_order: Option<UserId>,
    pub(super) bulk: Bulk,
    pub(super) version: Version,
    /// `None` until it has logged in.
    pub(super) login: Option<Arc<Login>>,
    /// The node had its [lease](crate::lease) when the latest command was admitted.
    pub(super) has_lease: bool,
    /// A command has waited for the lease since the node last had it.
    pub(super) has_waited_for_lease: bool,
    /// The latest command may revoke this very connection's login.
    pub(super) is_changing_users: bool,
    /// Held from a read-only user's login until the connection ends.
    pub(super) readers_place: Option<OwnedSemaphorePermit>,
    pub(super) name: Option<Bytes>,
    /// Set between MULTI and EXEC.
    pub(super) block: Option<Block>,
    pub(super) watches: Watches,
    pub(super) watch_loop: Option<Box<WatchLoop>>,
    /// The ticket of that loop's EXEC, while it is under way.
    pub(super) watched_exec: Option<u64>,
    /// Its last change of the libraries is answered before this ticket.
    pub(super) changes_libraries_until: u64,
    /// When that change took effect and how long old code lasts, until a command has waited.
    pub(super) changed_libraries: Option<(Uptime, Duration)>,
    /// Its last try to fetch a script or the libraries has failed.
    pub(super) has_look_up_failed: bool,
    pub(super) look_ups: LookUps,
    /// Set while CLIENT TRACKING is on.
    pub(super) caching: Option<Box<Caching>>,
    /// Set from BATCH to its last command.
    pub(super) batch: Option<Box<Batch>>,
    /// Set from the first batch that is to be kept.
    pub(super) kept: Option<Box<Kept>>,
    /// Set from the first message that needs a turn.
    pub(super) message_turns: Option<Box<MessageTurns>>,
    pub(super) suspended: Option<Suspended>,
    /// Set from the first blocking pop.
    pub(super) popping: Option<Box<Popping>>,
    /// Set while data is held back for want of the lease.
    pub(super) lapse: Option<Box<Lapse>>,
    pub(super) publisher: Publisher,
    /// Set from the first change of subscriptions.
    pub(super) subscriber: Option<Box<Subscriber>>,
    /// Set from the first `READONLY ms`.
    pub(super) stale_mode: Option<Box<StaleMode>>,
    /// The command that is being handled may write, though it sends nothing in the stream.
    pub(super) writes_outside_stream: bool,
    /// The memory of the latest command, and of the block that it may have ended. Both are held
    /// while it is suspended.
    pub(super) command_bytes: usize,
    pub(super) closing: bool,
    /// Its connection has ended, so its replies go nowhere.
    pub(super) is_detached: bool,
    pub(super) doorway: Doorway,
    pub(super) deadlines: Deadlines,
    /// Set from the first command that is sent late.
    pub(super) give_up_timer: Option<Pin<Box<Sleep>>>,
    pub(super) send_times: SendTimes,
    /// The command that is being handled arrived after this, and was sent after it too if its
    /// client says when. `None` if nobody can tell.
    pub(super) arrived_after: Option<Uptime>,
    /// Invariant: it was read after the command that is being handled had been, and had ended any
    /// wait.
    pub now: Uptime,
}

impl Session {
    pub fn new(shared: Arc<Shared>, address: SocketAddr, limiters: &Limiters) -> Session {
        let session = Session {
            card: shared.roster.enter(StreamId::fresh().0, address),
            command_counts: limiters.command_counts.clone(),
            login: shared.users.anonymous(),
            shared,
            stream: None,
            intake: limiters.intake.clone(),
            replies: Replies::new(limiters.thread.clone()),
            planner: Planner::default(),
            is_gathering: false,
            loads: Default::default(),
            own_order: None,
            told_tag_order: None,
            bulk: Bulk::default(),
            version: Version::Resp2,
            has_lease: false,
            has_waited_for_lease: false,
            is_changing_users: false,
            readers_place: None,
            name: None,
            block: None,
            watches: Watches::default(),
            watch_loop: None,
            watched_exec: None,
            changes_libraries_until: 0,
            changed_libraries: None,
            has_look_up_failed: false,
            look_ups: LookUps::default(),
            caching: None,
            batch: None,
            kept: None,
            message_turns: None,
            suspended: None,
            popping: None,
            lapse: None,
            publisher: Publisher::default(),
            subscriber: None,
            stale_mode: None,
            writes_outside_stream: false,
            command_bytes: 0,
            closing: false,
            is_detached: false,
            doorway: Doorway::new(limiters.door.clone()),
            deadlines: Deadlines::new(Uptime::now()),
            give_up_timer: None,
            send_times: SendTimes::new(),
            arrived_after: None,
            now: Uptime::now(),
        };
        session.update_card();
        session
    }

    pub fn card(&self) -> &Card {
        &self.card
    }

    pub(super) fn count(&self, command: CommandNumber) {
        self.card.note_command(command, self.now);
        self.command_counts.note(command);
    }

    pub fn prefetch(&self) {
        self.replies.prefetch();
        prefetch_value(&*self.card);
    }

    pub fn wants_commands(&self) -> bool {
        self.has_room()
            && !self.replies.has_dropped()
            && !self.closing
            && self.suspended.is_none()
            && !self.has_unsent()
    }

    /// The next command of a repeat that has not brought its own, if one is being handled.
    pub fn next_kept_request(&mut self) -> Option<Parsed> {
        self.kept.as_mut()?.next_request()
    }

    pub fn is_closing(&self) -> bool {
        self.closing
    }

    /// Whether it is waiting for the cluster, rather than for its client.
    pub fn is_waiting(&self) -> bool {
        !self.replies.is_empty() || self.suspended.is_some()
    }

    pub fn is_logged_in(&self) -> bool {
        self.login.is_some()
    }

    pub fn login(&self) -> Option<&Arc<Login>> {
        self.login.as_ref()
    }

    pub fn request_limit(&self) -> RequestLimit {
        if self.is_logged_in() { USERS_LIMIT } else { RequestLimit::BEFORE_LOGIN }
    }

    pub fn held_bytes(&self) -> usize {
        // A round's requests under way count its scripts already.
        let unsent_bytes = self.batch.as_ref().map_or(0, |batch| batch.unsent.held_bytes);
        self.replies.held_bytes().max(unsent_bytes)
            + self.watches.held_bytes()
            + self.kept.as_ref().map_or(0, |kept| kept.held_bytes())
            + self.block.as_ref().map_or(0, Block::held_bytes)
            + self.batch.as_ref().map_or(0, |batch| batch.groups.held_bytes())
            + self.subscriber.as_ref().map_or(0, |subscriber| subscriber.held_bytes())
            + if self.suspended.is_some() { self.command_bytes } else { 0 }
    }

    /// Whether a suspended command was only waiting for its turn, which has come.
    pub fn can_resume(&self) -> bool {
        self.suspended.as_ref().is_some_and(|suspended| suspended.behind_earlier)
            && self.replies.is_empty()
    }

    pub(super) fn run(&mut self, mut op: Op, once: Option<Once>) -> Handled {
        match op.apply_script_flags() {
            Err(Reply::Error(error)) if self.block.is_some() => op.fail_script(&error),
            applied => applied?,
        }
        if self.block.is_some() {
            return self.queue(op);
        }
        if op.blocks() {
            self.check_token(once.is_some() || self.batch.is_some())?;
            self.writes_outside_stream = true;
            return self.pop_or_wait(op, once);
        }
        if op.waits_for_entries() {
            return self.read_or_wait(op, once);
        }
        if let Some(publication) = op.publication().filter(|_| once.is_none()) {
            self.note_words(&op.into_words());
            return self.publish_in_turn(publication?);
        }
        if self.batch.is_some() {
            return self.gather(op, once);
        }
        self.submit_request(self.single_of(&op, once.as_ref())?, Purpose::Answer);
        reuse_words(op.into_words());
        Ok(())
    }

    pub(super) fn submit(&mut self, command: Command, purpose: Purpose) {
        let (recipient, ticket) = self.replies.expect(purpose, self.version, &command);
        self.send(command, recipient, ticket);
    }

    pub(super) fn send(&mut self, command: Command, recipient: Arc<dyn Recipient>, ticket: u64) {
        self.send_until(command, None, (recipient, ticket));
    }

    /// See [`Sent::until`].
    pub(super) fn send_until(
        &mut self,
        command: Command,
        latest_deadline: Option<Uptime>,
        (recipient, ticket): (Arc<dyn Recipient>, u64),
    ) {
        let sent = self.time_of_sending(command.read_only).map(|sent| sent.until(latest_deadline));
        let timed = self.timed(!command.read_only);
        let outgoing = Outgoing::new(command, (sent, timed), (recipient, ticket));
        if let Err(refusal) = self.check_token_of(&outgoing.command) {
            return outgoing.answer(&refusal);
        }
        if let Some(caching) = &mut self.caching {
            let is_last = ticket + 1 == self.replies.next_ticket();
            caching.note_request(&outgoing.command, ticket, self.batch.as_deref(), is_last);
        }
        self.send_in_turn(outgoing);
    }

    pub(super) fn send_in_stream(
        &mut self,
        command: Command,
        sent: Sent,
        (recipient, ticket): (Arc<dyn Recipient>, u64),
    ) {
        self.note_token(&command);
        let stream = self.stream();
        self.intake.send(stream, None, command, sent, recipient, ticket);
        self.look_for_bulk_load(|_| false);
    }

    /// When the command that is being handled counts as sent, or why it may not be sent now.
    pub(super) fn time_of_sending(&mut self, is_read: bool) -> Result<Sent, Error> {
        if self.shared.draining.load(Relaxed) {
            return Err(Error::TryAgain(SHUTTING_DOWN));
        }
        // It may have waited since it was admitted.
        self.has_lease &= self.has_right_at(self.now);
        if !self.has_lease {
            self.shared.client.note_refused(1);
            return Err(Error::TryAgain(OUT_OF_TOUCH));
        }
        if is_read { Ok(Sent::after(self.now)) } else { self.arrival_of_write() }
    }

    /// A time before which the write that is being handled had not arrived. If none is known, none
    /// would be for any later write, so the connection is closed.
    pub(super) fn arrival_of_write(&mut self) -> Result<Sent, Error> {
        self.closing |= self.arrived_after.is_none();
        self.arrived_after.map(Sent::after).ok_or(Error::TryAgain(deadline::REFUSAL))
    }

    pub(super) fn may_write(&self) -> bool {
        self.login.as_ref().is_some_and(|login| login.may_write())
    }

    pub fn account(&self) -> Arc<Account> {
        self.login.as_ref().map_or(&self.shared.unauthenticated, |login| &login.account).clone()
    }

    pub(super) fn user(&self) -> UserId {
        self.login.as_ref().map_or(UserId::NODE, |login| login.user_id())
    }

    pub(super) fn stream(&mut self) -> StreamId {
        let stream = self.stream.unwrap_or_else(|| self.user().fresh_stream());
        *self.stream.insert(stream)
    }

    /// For commands that are sent outside the connection's stream.
    pub(super) fn client_of_user(&self) -> Client {
        self.shared.client.of_user(self.user())
    }

    pub(super) fn answer(&mut self, reply: Reply) -> Handled {
        self.replies.push(reply, self.version);
        Ok(())
    }

    pub(super) fn require(&self, needed: Access, what: &str) -> Handled {
        match &self.login {
            None => Err(login_required()),
            Some(login) if login.access() >= needed => Ok(()),
            Some(_) => Err(Reply::error(format!(
                "NOPERM this user has no permissions to run '{what}' commands"
            ))),
        }
    }

    /// Starts no further command until `work` is done and `then` has run.
    pub(super) fn after<T: Send + 'static>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(&mut Session, T) -> Handled + Send + 'static,
    ) -> Handled {
        let work = Box::pin(async move {
            let result = work.await;
            Box::new(|session: &mut Session| then(session, result)) as Continuation
        });
        self.forget_look_ups();
        self.suspended = Some(Suspended { behind_earlier: false, ends_watch: false, work });
        Ok(())
    }

    /// As [`Session::after`], but first lets all earlier commands finish, so that `work` sees their
    /// effects.
    pub(super) fn after_earlier<T: Send + 'static>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(&mut Session, T) -> Handled + Send + 'static,
    ) -> Handled {
        self.after(work, then)?;
        self.suspended.iter_mut().for_each(|suspended| suspended.behind_earlier = true);
        Ok(())
    }

    pub(super) fn queue(&mut self, op: Op) -> Handled {
        let block = self.block.as_mut().expect("only called inside a MULTI");
        if !block.doomed {
            block.bytes += op.size();
            if block.bytes > limits::REQUEST_BYTES {
                return Err(too_large());
            }
            block.push(op);
        }
        self.answer(Reply::Status(Bytes::from_static(b"QUEUED")))
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.shared.roster.leave(&self.card);
    }
}

pub(super) fn login_required() -> Reply {
    Reply::error("NOAUTH Authentication required.")
}

pub(super) fn too_large() -> Reply {
    let limit = limits::REQUEST_BYTES;
    Reply::error(format!(
        "ERR the request's size in bytes is over the limit of {limit}; nothing was changed"
    ))
}
