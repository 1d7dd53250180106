//! Everything that one client keeps for one shard: its two sessions, and what it forwards to the
//! shard's owner.
//!
//! A plain write that meets a lock waits in the leader, and the session's later writes on that key
//! wait behind it. The step that unlocks the key must not be among them, so steps have a session of
//! their own. They are never forwarded, or one gateway's step could wait behind another's in the
//! same way.

use onetrip_commands::Command;

use super::local_reads::{LocalReads, Read};
use super::{Purpose, Ticket};
use crate::client::{Failure, HeardAge, Outbox, Role, ShardClient, owners_stream};
use crate::credits::{Backlog, Intake};
use crate::deadline::NEVER_US;
use crate::forwarding::{Forwarder, Forwarding, LocalCopy, ToGateway, ToOwner};
use crate::ids::{ClientId, NodeId, Now, Region, ShardId};
use crate::line::Line;
use crate::message::{ClientBody, ToClient};
use crate::prefetch::prefetch_value;
use crate::sabotage::{Break, broken};
use crate::settings::{ClientSettings, LiveSettings};
use crate::version::Version;
use crate::worker::{Joined, News};

/// Who gets a command's outcome.
pub enum Token<T> {
    /// The client's caller, by its own token.
    Caller(T),
    /// The client's [`Coordinator`](super::Coordinator).
    Step(Ticket),
    /// The callers of several reads.
    Joined(Joined),
}

/// Chooses the way of each of one client's commands to one shard.
pub struct Sessions<T> {
    client: ClientId,
    local: LocalReads<Token<T>>,
    forwarder: Forwarder<Token<T>>,
    plain: ShardClient<Token<T>>,
    steps: ShardClient<Token<T>>,
    intake: Intake,
}

impl<T> Sessions<T> {
    /// For a client in `region`. `owners` are the nodes that should hold the shard, by region.
    pub fn new(
        client: ClientId,
        region: Region,
        shard: ShardId,
        owners: Vec<NodeId>,
        settings: ClientSettings,
    ) -> Self {
        let for_steps = ClientSettings {
            // The coordinator answers its callers in time by itself, and needs each step's true
            // outcome.
            give_up_after_us: u64::MAX / 2,
            callers_timeout_us: Some(settings.give_up_after_us),
            hint_slots: settings.hint_slots / 64,
            ..settings.clone()
        };
        Sessions {
            client,
            local: LocalReads::new(client),
            forwarder: Forwarder::new(client, shard, settings.clone()),
            plain: ShardClient::new(client, Role::Plain, region, owners.clone(), settings),
            steps: ShardClient::new(client, Role::Steps, region, owners, for_steps),
            intake: Intake::default(),
        }
    }

    /// Takes up the cluster's settings.
    pub fn follow(&mut self, live: &LiveSettings) {
        self.forwarder.settings_mut().follow(live);
        self.plain.settings_mut().follow(live);
        let steps = self.steps.settings_mut();
        steps.callers_timeout_us = Some(live.request_timeout_us);
        steps.follow(&LiveSettings {
            request_timeout_us: steps.give_up_after_us,
            raised_timeout: None,
            ..*live
        });
    }

    /// Says which nodes should now hold the shard, by region.
    pub fn set_owners(&mut self, owners: Vec<NodeId>) {
        self.plain.set_owners(owners.clone());
        self.steps.set_owners(owners);
    }

    /// Names the node that plain commands are forwarded to. With none, they run in this client's
    /// own session.
    pub fn forward_to(&mut self, now: Now, owner: Option<NodeId>, out: &mut Outbox<Token<T>>) {
        self.forwarder.set_owner(now, owner, out);
        self.run_local_copies(now, out);
    }

    /// Says how many gateways this client is the owner for, its own among them.
    pub fn set_gateways(&mut self, count: usize) {
        self.plain.set_gateways(count);
    }

    /// How many requests are incomplete. Ledger scans are left out, since they never stop.
    pub fn pending(&self) -> usize {
        self.local.pending()
            + self.forwarder.pending()
            + self.plain.pending()
            + self.steps.pending()
            - self.steps.pending_reads()
    }

    /// The node that leads the shard, as far as this client knows.
    pub fn leader(&self) -> Option<NodeId> {
        self.plain.leader()
    }

    /// The nodes that may pass a message on to the leader.
    pub fn possible_relays(&self) -> impl Iterator<Item = NodeId> {
        self.plain.possible_relays()
    }

    /// Whether a plain command of that line is incomplete.
    pub fn is_busy(&self, line: Line) -> bool {
        self.plain.is_busy(line) || self.forwarder.is_busy(line) || self.local.is_busy(line)
    }

    /// Calls [`ShardClient::age`]. A command under ONCE must be stamped by the age of its token's
    /// shard before it is submitted.
    pub fn age(&mut self) -> &mut HeardAge {
        self.plain.age()
    }

    /// Sends a caller's command or a transaction's step. Its outcome will be in `out.done`, now or
    /// after a later call. With the command comes its [deadline](crate::deadline).
    pub fn submit(
        &mut self,
        now: Now,
        stream: u64,
        command: (Command, u64),
        token: Token<T>,
        out: &mut Outbox<Token<T>>,
    ) {
        match token {
            Token::Caller(_)
            | Token::Joined(_)
            | Token::Step(Ticket { purpose: Purpose::Plain(_), .. }) => {
                if self.local.wants(&command.0) {
                    return self.local.push(now, Read { stream, command: command.0, token });
                }
                if self.local.pending() > 0 && !broken(Break::WriteOvertakesLocalRead) {
                    for line in Line::all(stream, &command.0.keys) {
                        let reads = self.local.take_line(line);
                        self.send_to_leader(now, reads, out);
                    }
                }
                self.submit_plain(now, stream, command, token, out);
            }
            Token::Step(Ticket { purpose: Purpose::Attempt(_), .. }) => {
                self.steps.submit(now, stream, command, token, out);
            }
            // It waits if its token is locked, like a plain write, so no release may follow it.
            Token::Step(Ticket { purpose: Purpose::Refusal(_), .. }) => {
                self.plain.submit_unrefused(now, stream, command, token, out);
            }
            Token::Step(Ticket { purpose: Purpose::Survey(..), .. }) => {
                self.plain.submit(now, stream, command, token, out);
            }
            // A leader may be full of writes that wait for a lock, so nothing that leads to
            // unlocking is refused. The coordinator bounds these.
            Token::Step(_) => self.steps.submit_unrefused(now, stream, command, token, out),
        }
    }

    /// Gives up the block of joined reads that the line ends with. Whatever came behind it would
    /// have it logged with its reply.
    pub(crate) fn give_up_joined(&mut self, now: Now, line: Line, out: &mut Outbox<Token<T>>) {
        let is_joined = |token: &Token<T>| matches!(token, Token::Joined(_));
        self.plain.forget_read(line, is_joined);
        self.forwarder.give_up_read(line, is_joined, out);
        let mut reads = self.local.take_line(line);
        reads.pop_back_if(|read| is_joined(&read.token));
        self.send_to_leader(now, reads, out);
    }

    fn send_to_leader(
        &mut self,
        now: Now,
        reads: impl IntoIterator<Item = Read<Token<T>>>,
        out: &mut Outbox<Token<T>>,
    ) {
        for Read { stream, command, token } in reads {
            self.submit_plain(now, stream, (command, NEVER_US), token, out);
        }
    }

    /// Whether [`Sessions::ask_holder`] may have something to send.
    pub fn has_local_reads_to_ask(&self) -> bool {
        self.local.has_unasked()
    }

    /// Offers the region's replica the reads that are due. Call it at the end of a round, so that a
    /// pipeline's reads go together.
    pub fn ask_holder(&mut self, now: Now, out: &mut Outbox<Token<T>>) {
        if let Some(node) = self.plain.local_voter() {
            let is_busy = |line| self.plain.is_busy(line) || self.forwarder.is_busy(line);
            self.local.ask(now, node, is_busy, out);
        }
    }

    /// A stream's commands on a tag stay in order because each goes the way of any that is
    /// incomplete.
    fn submit_plain(
        &mut self,
        now: Now,
        stream: u64,
        (command, deadline_us): (Command, u64),
        token: Token<T>,
        out: &mut Outbox<Token<T>>,
    ) {
        if now.mono_us >= deadline_us && !command.read_only {
            return out.done.push((token, Err(Failure::OVERDUE)));
        }
        // A read may be answered however late it is.
        let deadline_us = if command.read_only { NEVER_US } else { deadline_us };
        let lines = || Line::all(stream, &command.keys);
        let stays_local = !self.forwarder.has_owner()
            || lines().any(|line| self.plain.is_busy(line))
                && !broken(Break::ForwardOvertakesLocal);
        // Our own session lives as long as we do, so a command that only ever goes there needs no
        // origin.
        if stays_local
            && (self.forwarder.pending() == 0 || !lines().any(|line| self.forwarder.is_busy(line)))
        {
            self.intake.note_command(now.mono_us, self.client);
            return self.plain.submit(now, stream, (command, deadline_us), token, out);
        }
        self.forwarder.submit(now, (stream, command, deadline_us), token, stays_local, out);
        self.run_local_copies(now, out);
    }

    /// Carries requests from the forwarder to our own session, and their endings back, until there
    /// are no more.
    fn run_local_copies(&mut self, now: Now, out: &mut Outbox<Token<T>>) {
        loop {
            for LocalCopy { forward, may_refuse } in self.forwarder.take_local() {
                self.plain.run_forwarded(now, self.client, forward, may_refuse, out);
            }
            let own = out.to_gateways.extract_if(.., |(gateway, _)| *gateway == self.client);
            let endings: Vec<_> = own.collect();
            if endings.is_empty() {
                return;
            }
            for (_, message) in endings {
                let ToGateway::Ended(id, ending) = message else {
                    unreachable!("we never check on ourselves")
                };
                self.forwarder.handle_local(now, id, ending, out);
            }
        }
    }

    /// Takes a message from the gateway of the node `from`.
    pub fn handle_forwarding(
        &mut self,
        now: Now,
        from: NodeId,
        message: Forwarding,
        out: &mut Outbox<Token<T>>,
    ) {
        match message {
            Forwarding::ToOwner(message) => {
                if let ToOwner::Forward(gateway, _) = message {
                    self.intake.note_command(now.mono_us, gateway);
                }
                self.plain.handle_gateway(now, message, out)
            }
            Forwarding::ToGateway(ToGateway::Room(room)) if self.forwarder.is_owner(from) => {
                self.intake.hear_owner(now.mono_us, room)
            }
            Forwarding::ToGateway(ToGateway::WaitingForKeys) => {
                self.plain.hear_of_wait_for_keys(now)
            }
            Forwarding::ToGateway(message) => self.forwarder.handle(now, from, message, out),
        }
        self.run_local_copies(now, out);
    }

    /// Takes a message from one of the shard's replicas.
    pub fn handle(&mut self, now: Now, message: ToClient, out: &mut Outbox<Token<T>>) {
        if let ClientBody::Local { ticket, answer } = message.body {
            let declined = self.local.handle(now, ticket, answer, out);
            return self.send_to_leader(now, declined, out);
        }
        let role = Role::of_answer(&message.body);
        // News of the whole shard is for both sessions. But the log's progress matters only to
        // requests that have been sent, and usually no step has.
        let is_progress =
            matches!(message.body, ClientBody::Matched { .. } | ClientBody::Committed { .. });
        if role.is_none() && !(is_progress && self.steps.pending() == 0) {
            self.steps.handle(now, message.clone(), out);
        }
        match role {
            Some(Role::Plain) | None => self.plain.handle(now, message, out),
            Some(Role::Steps) => self.steps.handle(now, message, out),
        }
        if !out.to_gateways.is_empty() {
            self.run_local_copies(now, out);
        }
    }

    pub(crate) fn prefetch_fields(&self) {
        prefetch_value(&self.forwarder);
        prefetch_value(&self.plain);
    }

    pub(crate) fn prefetch_for_command(&self, stream: u64, command: &Command) {
        match self.forwarder.has_owner() {
            true => self.forwarder.prefetch_for_command(),
            false => self.plain.prefetch_for_command(stream, command),
        }
    }

    pub(crate) fn prefetch_for_answer(&self, answer: &ToClient, is_whole: bool) {
        self.plain.prefetch_for_answer(answer, is_whole);
    }

    pub(crate) fn prefetch_for_forwarding(&self, message: &Forwarding) {
        match message {
            Forwarding::ToOwner(ToOwner::Forward(gateway, forward)) => {
                let stream = owners_stream(*gateway, forward.stream);
                self.plain.prefetch_for_command(stream, &forward.command)
            }
            Forwarding::ToGateway(ToGateway::Ended(id, ..)) => self.forwarder.prefetch(id.number),
            _ => {}
        }
    }

    /// A link to `node` has come up. What was sent on its last one may be lost.
    pub fn handle_reconnect(&mut self, now: Now, node: NodeId, out: &mut Outbox<Token<T>>) {
        self.plain.handle_reconnect(now, node, out);
        self.steps.handle_reconnect(now, node, out);
    }

    /// Call this every [`TICK_US`](crate::settings::TICK_US).
    pub fn tick(&mut self, now: Now, out: &mut Outbox<Token<T>>) {
        let is_on = self.plain.settings_mut().tries_local_reads();
        let late = self.local.tick(now, self.plain.local_voter().filter(|_| is_on), out);
        self.send_to_leader(now, late, out);
        self.plain.tick(now, out);
        self.plain.ask_for_age(now, out);
        self.plain.ask_for_leaders_clock(now, out);
        self.steps.tick(now, out);
        self.plain.share_silence(&mut self.steps);
        self.forwarder.tick(now, out);
        self.run_local_copies(now, out);
        self.share_room(now, out);
    }

    fn share_room(&mut self, now: Now, out: &mut Outbox<Token<T>>) {
        let Sessions { plain, steps, forwarder, .. } = self;
        let may_tell = plain.settings_mut().version.has(Version::V0_7);
        let own = Backlog { is_lagging: plain.lags(now), ..plain.backlog(now) };
        let mut backlog = own.and(Backlog { silent_us: 0, ..steps.backlog(now) });
        if !may_tell {
            // No owner says how much room it has, so the gateway judges by its own requests.
            backlog = backlog.and(forwarder.backlog(now));
        }
        let backlog = (!plain.is_down(now)).then_some(backlog);
        self.intake.set_timeout_us(plain.settings_mut().give_up_after_us);
        if let Some(leader) = plain.leader() {
            self.intake.note_leader(now.mono_us, leader, &mut out.lanes);
        }
        self.intake.tick(now.mono_us, self.client, backlog, |gateway, room| {
            out.to_gateways.extend(may_tell.then_some((gateway, ToGateway::Room(room))))
        });
    }

    /// What this node's gateway has yet to be told of the shard's room.
    pub(crate) fn take_room(&mut self) -> Option<News> {
        let (room, own) = (self.intake.take_news()?, self.plain.settings_mut().own_node);
        Some(News::Room {
            room,
            has_lease: self.local.has_lease(),
            is_led_here: self.leader() == own,
        })
    }

    /// Whether the leader has lately said that a request waits only for its own keys.
    pub(crate) fn serves_other_keys(&self, now: Now) -> bool {
        self.plain.serves_other_keys(now)
    }

    /// See [`ClientSettings::most_credit`].
    pub(crate) fn most_credit(&mut self) -> Option<u64> {
        self.plain.settings_mut().most_credit
    }

    /// The node whose credit some requests wait for.
    #[inline]
    pub(crate) fn waits_for(&self) -> Option<NodeId> {
        self.plain.waits_for().or_else(|| self.steps.waits_for())
    }

    /// When the first of them to go began, and what they all cost. Steps go before all others,
    /// since their transactions hold locks meanwhile.
    pub(crate) fn unsent(&self) -> Option<(u64, u64)> {
        let (plain, steps) = (self.plain.unsent(), self.steps.unsent());
        steps.map(|(_, cost)| (0, cost + plain.map_or(0, |it| it.1))).or(plain)
    }

    /// Sends the steps, and the other requests that had begun by that time, while there is credit.
    pub(crate) fn send_unsent(&mut self, now: Now, began_by_us: u64, out: &mut Outbox<Token<T>>) {
        self.steps.send_unsent(now, u64::MAX, out);
        self.plain.send_unsent(now, began_by_us, out);
    }
}
