//! Steps the node's sessions with a worker's shards.

use smallvec::SmallVec;

use super::joining::Joins;
use super::relay::Detour;
use super::{Host, News, Order, Route, Worker, take_each};
use crate::client::{Outbox, Role};
use crate::forwarding::{Forwarding, ToGateway};
use crate::ids::{NodeId, Now, ShardId};
use crate::message::{ClientBody, ToClient, ToReplica};
use crate::prefetch::{prefetch, prefetch_value};
use crate::transaction::{LineCheck, Sessions, Token};

type Probes = SmallVec<[(NodeId, u64); 4]>;

/// The node as a client of one shard.
pub struct Client<T> {
    pub(super) sessions: Sessions<T>,
    /// The node in whose lane it is listed as waiting for credit.
    pub(super) waits_for: Option<NodeId>,
    /// The round's newest probe of each session, for each node. It confirms the earlier reads too.
    probes: Probes,
    /// The checks that are to be answered once their lines are idle.
    watched: Vec<LineCheck>,
    /// Whether it is in [`Worker::unfinished`].
    is_unfinished: bool,
    /// The last [`News::Condition`].
    reported: (Option<NodeId>, usize),
    /// The last [`News::WaitsForKeys`].
    waits_for_keys: bool,
    detour: Detour,
    pub(super) joins: Joins<T>,
}

impl<T> Worker<T> {
    /// Takes an order of the dispatcher's.
    pub fn handle_order(&mut self, host: &mut impl Host<T>, shard: ShardId, order: Order<T>) {
        match order {
            Order::Open(mut sessions) => {
                self.client_out.lanes.open(sessions.most_credit());
                let (waits_for, probes, watched, is_unfinished, reported, detour, joins) =
                    Default::default();
                let client = Client {
                    sessions: *sessions,
                    waits_for,
                    probes,
                    watched,
                    is_unfinished,
                    reported,
                    waits_for_keys: false,
                    detour,
                    joins,
                };
                self.clients.insert(shard, client);
            }
            Order::Submit { stream, command, token } => {
                if let Some(client) = self.clients.get_mut(shard)
                    && !matches!(token, Token::Joined(_))
                {
                    for reads in client.joins.take_followed(stream, &command.0) {
                        self.send_apart(host, shard, reads);
                    }
                }
                self.step_sessions(host, shard, |sessions, now, out| {
                    sessions.submit(now, stream, command, token, out)
                })
            }
            Order::Check(check) => {
                let client = self.clients.get_mut(shard).expect("the sessions come first");
                match client.sessions.is_busy(check.line) {
                    true if check.waits() => client.watched.push(check),
                    is_busy => host.report(shard, News::Checked(check, is_busy)),
                }
            }
            Order::AgeIsInUse => {
                self.step_sessions(host, shard, |sessions, _, _| _ = sessions.age().note_use())
            }
            Order::Route(Route { owners, forward_to, gateways }) => {
                self.step_sessions(host, shard, |sessions, now, out| {
                    sessions.set_owners(owners);
                    sessions.forward_to(now, forward_to, out);
                    sessions.set_gateways(gateways);
                })
            }
            Order::Reconnect(node) => {
                self.sent_scripts.forget_replica((node, shard));
                self.step_sessions(host, shard, |sessions, now, out| {
                    sessions.handle_reconnect(now, node, out)
                })
            }
            Order::Follow(live) => {
                self.step_sessions(host, shard, |sessions, _, _| sessions.follow(&live))
            }
        }
    }

    /// Takes a message from one of the shard's replicas to this node's client.
    pub fn handle_answer(&mut self, host: &mut impl Host<T>, shard: ShardId, message: ToClient) {
        if self.are_sessions_parked {
            return self.local.answers.push((shard, message));
        }
        match &message.body {
            ClientBody::FromLeader(answer) => {
                return self.take_relayed_answer(host, (shard, message.from.node()), answer);
            }
            ClientBody::View(_) => {
                self.detour(shard).into_iter().for_each(|it| *it = Detour::default())
            }
            _ => {}
        }
        self.take_answer(host, shard, message);
    }

    pub(super) fn detour(&mut self, shard: ShardId) -> Option<&mut Detour> {
        self.clients.get_mut(shard).map(|client| &mut client.detour)
    }

    pub(super) fn take_answer(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        message: ToClient,
    ) {
        if let ClientBody::Script { script, is_held } = message.body {
            let node = message.from.node();
            if self.sent_scripts.hear((node, shard), script, is_held) {
                self.handle_order(host, shard, Order::Reconnect(node));
            }
            return;
        }
        if let ClientBody::Credit(grant) = message.body {
            let (now_us, node) = (self.time.now.mono_us, message.from.node());
            self.client_out.lanes.shard = shard;
            return self.client_out.lanes.handle_grant(now_us, node, grant);
        }
        let is_age = matches!(message.body, ClientBody::Age(_));
        self.step_sessions(host, shard, |sessions, now, out| sessions.handle(now, message, out));
        if is_age && let Some(client) = self.clients.get_mut(shard) {
            host.report(shard, News::Age(*client.sessions.age()));
        }
    }

    /// Takes a message from the gateway of the node `from`.
    pub fn handle_forwarding(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        from: NodeId,
        message: Forwarding,
    ) {
        let is_room = matches!(message, Forwarding::ToGateway(ToGateway::Room(_)));
        self.step_sessions(host, shard, |sessions, now, out| {
            sessions.handle_forwarding(now, from, message, out)
        });
        if is_room && let Some(client) = self.clients.get_mut(shard) {
            client.sessions.take_room().into_iter().for_each(|news| host.report(shard, news));
        }
    }

    /// Starts to fetch from memory what these orders will need. The sessions must not be parked.
    pub fn prefetch_for_orders(&mut self, orders: &[(ShardId, Order<T>)]) {
        assert!(!self.are_sessions_parked);
        if !orders.is_empty() {
            self.client_out.encoder.prefetch();
        }
        orders.iter().for_each(|&(shard, _)| self.prefetch_sessions(shard));
        let commands = orders.iter().filter_map(|(shard, order)| match order {
            Order::Submit { stream, command: (command, _), .. } => {
                Some((self.clients.get(*shard)?, *stream, command))
            }
            _ => None,
        });
        for (.., command) in commands.clone() {
            prefetch(&command.keys);
            prefetch(&command.program);
        }
        commands
            .for_each(|(it, stream, command)| it.sessions.prefetch_for_command(stream, command));
    }

    /// Starts to fetch what [`Worker::handle_answer`] will need.
    pub fn prefetch_for_answers(&mut self, answers: &[(ShardId, ToClient)]) {
        answers.iter().for_each(|&(shard, _)| self.prefetch_sessions(shard));
        for is_whole in [false, true] {
            for (shard, answer) in answers {
                let client = self.clients.get(*shard);
                client.inspect(|it| it.sessions.prefetch_for_answer(answer, is_whole));
            }
        }
    }

    fn prefetch_sessions(&mut self, shard: ShardId) {
        let (word, bit) = (&mut self.prefetched[usize::from(shard / 64) % 8], 1 << (shard % 64));
        if std::mem::replace(word, *word | bit) & bit == 0
            && let Some(client) = self.clients.get(shard)
        {
            prefetch_value(&client.probes);
            prefetch_value(&client.watched);
            client.sessions.prefetch_fields();
        }
    }

    /// Starts to fetch what [`Worker::handle_forwarding`] will need.
    pub fn prefetch_for_forwarding(&self, shard: ShardId, message: &Forwarding) {
        self.clients.get(shard).inspect(|it| it.sessions.prefetch_for_forwarding(message));
    }

    /// The sum of [`Sessions::pending`].
    pub fn pending(&self) -> usize {
        self.clients.iter().map(|(_, client)| client.sessions.pending()).sum()
    }

    pub(super) fn tick_sessions_with(&mut self, host: &mut impl Host<T>, shard: ShardId) {
        self.step_sessions(host, shard, |sessions, now, out| sessions.tick(now, out));
        let Some(client) = self.clients.get_mut(shard) else { return };
        client.sessions.take_room().into_iter().for_each(|news| host.report(shard, news));
        let waits_for_keys = client.sessions.serves_other_keys(self.time.now);
        if std::mem::replace(&mut client.waits_for_keys, waits_for_keys) != waits_for_keys {
            host.report(shard, News::WaitsForKeys(waits_for_keys));
        }
        if let Some(question) = client.detour.take_question(self.time.now.mono_us) {
            let own = self.own.map(|(node, _)| node);
            for node in client.sessions.possible_relays().filter(|&node| Some(node) != own) {
                host.send_request(node, shard, question.clone());
            }
        }
        let (leader, pending) = (client.sessions.leader(), client.sessions.pending());
        if std::mem::replace(&mut client.reported, (leader, pending)) != (leader, pending) {
            host.report(shard, News::Condition { leader, pending });
        }
    }

    /// Sends the round's local reads and probes, and answers the checks whose lines are now idle.
    pub(super) fn finish_sessions(&mut self, host: &mut impl Host<T>) {
        for place in 0..self.unfinished.len() {
            let shard = self.unfinished[place];
            if self.clients.get(shard).is_some_and(|it| it.sessions.has_local_reads_to_ask()) {
                self.step_sessions(host, shard, |sessions, now, out| sessions.ask_holder(now, out));
            }
        }
        self.serve_lanes(host);
        let own = self.own.map(|(node, _)| node);
        for shard in self.unfinished.drain(..) {
            let client = self.clients.get_mut(shard).expect("sessions never end");
            client.is_unfinished = false;
            for (node, ticket) in client.probes.drain(..) {
                let probe = ToReplica::Probe { ticket };
                match own == Some(node) {
                    true => self.local.send_request(shard, probe, self.time.now.mono_us),
                    false => host.send_request(node, shard, probe),
                }
            }
            let idle = client.watched.extract_if(.., |check| !client.sessions.is_busy(check.line));
            idle.for_each(|check| host.report(shard, News::Checked(check, false)));
        }
    }

    pub(super) fn step_sessions(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        call: impl FnOnce(&mut Sessions<T>, Now, &mut Outbox<Token<T>>),
    ) {
        let Some(client) = self.clients.get_mut(shard) else { return };
        let (now, own, out) = (self.time.now, self.own.map(|(node, _)| node), &mut self.client_out);
        out.lanes.shard = shard;
        call(&mut client.sessions, now, out);
        if let Some(node) = client.sessions.waits_for()
            && client.waits_for.replace(node) != Some(node)
        {
            out.lanes.wait(node, shard);
        }
        take_each(&mut out.to_nodes, |(node, message)| match message {
            ToReplica::Probe { ticket } => add_probe(&mut client.probes, node, ticket),
            _ if own == Some(node) => self.local.send_request(shard, message, now.mono_us),
            _ => {
                if let Some((relay, copy)) = client.detour.copy(now.mono_us, node, &message) {
                    host.send_request(relay, shard, copy);
                }
                let send = |message| host.send_request(node, shard, message);
                self.sent_scripts.abridge((node, shard), message, now.mono_us, send)
            }
        });
        take_each(&mut out.to_owners, |(node, it)| host.send_to_owner(node, shard, it));
        take_each(&mut out.to_gateways, |(to, it)| host.send_to_gateway(to, shard, it));
        let mut to_part = Vec::new();
        take_each(&mut out.done, |(token, result)| match token {
            Token::Joined(joined) => {
                let finish = |token, result| host.finish(shard, token, result);
                to_part.extend(client.joins.finish(joined, result, finish));
            }
            Token::Caller(token) => host.finish(shard, token, result),
            Token::Step(ticket) => host.report(shard, News::Step(ticket, result)),
        });
        let has_work = !client.probes.is_empty()
            || !client.watched.is_empty()
            || client.sessions.has_local_reads_to_ask();
        if has_work && !std::mem::replace(&mut client.is_unfinished, true) {
            self.unfinished.push(shard);
        }
        to_part.into_iter().for_each(|reads| self.send_apart(host, shard, reads));
    }
}

fn add_probe(probes: &mut Probes, node: NodeId, ticket: u64) {
    let series = (node, Role::of_ticket(ticket));
    match probes.iter_mut().find(|(node, ticket)| (*node, Role::of_ticket(*ticket)) == series) {
        Some((_, earlier)) => *earlier = ticket.max(*earlier),
        None => probes.push((node, ticket)),
    }
}
