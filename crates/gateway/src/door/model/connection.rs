//! A client's socket, and what a session does with its commands.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Waker};

use onetrip_commands::Key;
use onetrip_driver::{Error, Need, StreamId, Uptime, UserId};
use onetrip_protocol::settings::TICK_US;
use onetrip_resp::split_retry_after;
use rand::Rng;
use tokio::sync::oneshot;

use super::cluster::Request;
use super::{Clients, Command, Node, Outcome, TIMEOUT_MS, Tally};
use crate::deadlines::{Deadlines, Standing, Timed};
use crate::door::{Ask, Patience, Verdict, Visitor};
use crate::order::{Planned, Planner, Run, Traits};

/// Further commands wait at their sender, where no time runs.
const SOCKET_COMMANDS: usize = 1000;
const MOST_UNDER_WAY: usize = 4000;
/// A client that does not repeat is a bulk load with so many commands.
const LOAD_COMMANDS: usize = 64;
/// By when every command is answered: the timeout, its grace, and a tick of the sessions'.
const ANSWERED_IN_MS: u64 = TIMEOUT_MS + TIMEOUT_MS / 20 + TICK_US / 1000;

struct Slot {
    command: Command,
    arrived_ms: u64,
    outcome: Option<Outcome>,
    due: Option<Uptime>,
}

struct Held(u64, [Key; 1]);

impl Planned for Held {
    fn keys(&self) -> &[Key] {
        &self.1
    }

    fn is_ready(&self) -> bool {
        true
    }
}

pub struct Connection {
    number: usize,
    user: UserId,
    stream: StreamId,
    at_sender: VecDeque<Command>,
    socket: VecDeque<Slot>,
    call: Option<oneshot::Receiver<()>>,
    visitor: Visitor,
    deadlines: Deadlines,
    planner: Planner<Held>,
    replies: VecDeque<Slot>,
    first_ticket: u64,
    /// When its client last had a success.
    served_ms: u64,
}

impl Connection {
    pub fn new(number: usize, user: UserId, node: &Node) -> Connection {
        Connection {
            number,
            user,
            stream: user.fresh_stream(),
            at_sender: VecDeque::new(),
            socket: VecDeque::new(),
            call: None,
            visitor: Visitor::default(),
            deadlines: Deadlines::new(node.time().now),
            planner: Planner::default(),
            replies: VecDeque::new(),
            first_ticket: 0,
            served_ms: 0,
        }
    }

    pub fn send(&mut self, command: Command, now_ms: u64) {
        self.at_sender.push_back(command);
        self.fill_socket(now_ms);
    }

    fn fill_socket(&mut self, arrived_ms: u64) {
        while self.socket.len() < SOCKET_COMMANDS
            && let Some(command) = self.at_sender.pop_front()
        {
            self.socket.push_back(Slot { command, arrived_ms, outcome: None, due: None });
        }
    }

    pub fn take_outcome(&mut self, ticket: u64, outcome: Outcome) {
        if let Some(index) = ticket.checked_sub(self.first_ticket) {
            self.replies[index as usize].outcome = Some(outcome);
        }
    }

    pub fn take_turn(&mut self, node: &mut Node, waker: &Waker, of: &Clients, tally: &mut Tally) {
        loop {
            let has_taken = self.take_commands(node, waker, of, tally);
            if !self.answer(node, of, tally) && !has_taken {
                return;
            }
        }
    }

    /// True if it has taken any.
    fn take_commands(
        &mut self,
        node: &mut Node,
        waker: &Waker,
        clients: &Clients,
        tally: &mut Tally,
    ) -> bool {
        if let Some(call) = &mut self.call {
            if Pin::new(call).poll(&mut Context::from_waker(waker)).is_pending() {
                return false;
            }
            self.call = None;
            self.visitor.begin_turn();
        }
        if self.replies.len() >= MOST_UNDER_WAY || self.socket.is_empty() {
            self.visitor.end_turn();
            return false;
        }
        let (ask, time) = (self.ask(node, clients), node.time());
        let ticket = self.first_ticket + self.replies.len() as u64;
        let verdict = node.queue.ask(ask, time, &node.cluster.rooms);
        self.visitor.note(&verdict, ticket, time.now);
        let outcome = match verdict {
            Verdict::Wait(call) | Verdict::Gather(call) => {
                tally.waited += u64::from(!ask.was_called);
                self.call = Some(call);
                return true;
            }
            Verdict::Refuse(refusal) => {
                self.deadlines.note_refusal(ask.need == Need::Spare, time.now, time.timeout);
                Some(Err(refusal))
            }
            Verdict::Pass => None,
        };
        let slot = Slot { outcome, ..self.socket.pop_front().expect("it has asked") };
        let (has_passed, Command { shard, is_ordered, .. }) =
            (slot.outcome.is_none(), slot.command);
        self.replies.push_back(slot);
        self.fill_socket(node.now_ms);
        if has_passed {
            let traits = Traits { ticket, is_ordered, ..Traits::default() };
            let held = Held(ticket, [Key::user(&shard.to_le_bytes())]);
            if self.planner.admit(traits, held, self.first_ticket).is_some() {
                self.submit(ticket, node, clients);
            }
        }
        true
    }

    fn ask(&self, node: &Node, clients: &Clients) -> Ask {
        let (slot, time) = (&self.socket[0], node.time());
        let (timed, at_hand, under_way) =
            (timed(slot, node), self.socket.len(), self.replies.len());
        let need = match timed.writes {
            _ if !clients.repeat && at_hand + under_way >= LOAD_COMMANDS => Need::Spare,
            true => Need::Write,
            false => Need::Read,
        };
        Ask {
            shard: slot.command.shard,
            stream: self.stream,
            need,
            patience: match clients.repeat {
                true if slot.command.is_repeat => Patience::Repeat(timed.arrived_after),
                true => Patience::Since(timed.arrived_after),
                false => Patience::Full,
            },
            last_chance: self.deadlines.last_chance(Some(timed), time.now, time.timeout),
            user: self.user,
            bytes: onetrip_driver::COMMAND_OVERHEAD_BYTES,
            weight: at_hand + under_way,
            was_called: self.visitor.was_in_line,
            has_turn: self.visitor.has_turn(),
            is_beyond_share: false,
            is_prompt: self.visitor.is_prompt(need, under_way, time.now),
            follows_refusal: self.visitor.was_refused,
        }
    }

    fn submit(&mut self, ticket: u64, node: &mut Node, clients: &Clients) {
        let (slot, time) = (&mut self.replies[(ticket - self.first_ticket) as usize], node.time());
        match self.deadlines.standing(timed(slot, node), time.now, time.timeout) {
            Standing::Prompt => {}
            Standing::Late(due) => slot.due = Some(due),
            Standing::Overdue => return slot.outcome = Some(Err(Error::TryAgain("overdue"))),
        }
        let request = Request {
            caller: (self.number, ticket),
            shard: slot.command.shard,
            deadline_ms: slot.command.writes.then_some(slot.arrived_ms + TIMEOUT_MS),
            cost_us: clients.cost_us,
        };
        node.cluster.submit(node.now_ms, self.stream, request);
    }

    /// True if it has answered any.
    fn answer(&mut self, node: &mut Node, clients: &Clients, tally: &mut Tally) -> bool {
        let (first, time) = (self.first_ticket, node.time());
        loop {
            let is_gathering = self.call.is_none()
                && !self.socket.is_empty()
                && self.replies.len() < MOST_UNDER_WAY;
            while !is_gathering && let Some(run) = self.planner.release(self.first_ticket) {
                match run {
                    Run::ByTag(it) => self.submit(it.0, node, clients),
                    Run::Chain(all) => all.iter().for_each(|it| self.submit(it.0.0, node, clients)),
                    Run::Refused(_) => unreachable!("it has no batches"),
                }
            }
            let Some(slot) = self.replies.front_mut() else { break };
            if let (None, Some(due)) = (&slot.outcome, slot.due) {
                let end = self.deadlines.give_up_at(due, slot.command.writes, time.timeout);
                slot.outcome = (time.now >= end).then_some(Err(Error::Unknown("given up")));
                let end_ms = (end - node.start).as_millis() as u64;
                node.later.entry(end_ms).or_default().push((self.number, None));
            }
            let Some(outcome) = slot.outcome.take() else { break };
            self.assert_none_is_overdue(node.now_ms);
            let slot = self.replies.pop_front().expect("it has an outcome");
            self.first_ticket += 1;
            self.hear(node, (slot.command, outcome), clients, tally);
        }
        self.visitor.note_answered(self.first_ticket, time.now);
        self.first_ticket > first
    }

    /// The client has a reply.
    fn hear(
        &mut self,
        node: &mut Node,
        (command, outcome): (Command, Outcome),
        clients: &Clients,
        tally: &mut Tally,
    ) {
        let Err(Error::TryAgain(why) | Error::Unknown(why)) = outcome else {
            self.deadlines.note_served(node.time().now);
            (self.served_ms, tally.served) = (node.now_ms, tally.served + 1);
            return tally.slowest_ms = tally.slowest_ms.max(node.now_ms - command.first_sent_ms);
        };
        match command.is_repeat {
            true => tally.refused_repeats += 1,
            false => (tally.refused, tally.last_refusal_ms) = (tally.refused + 1, node.now_ms),
        }
        if clients.repeat {
            let least_ms = split_retry_after(why).1.map_or(100, |it| it.as_millis() as u64);
            let due_ms = node.now_ms + node.dice.random_range(least_ms..2 * least_ms);
            let repeat = Command { is_repeat: true, ..command };
            node.later.entry(due_ms).or_default().push((self.number, Some(repeat)));
        }
    }

    /// Replies come in order, so a write can be late too, if it is behind a read.
    pub fn assert_none_is_overdue(&self, now_ms: u64) {
        let Some(slot) = self.replies.front().or(self.socket.front()) else { return };
        let is_timed_from_arrival = slot.command.writes && self.served_ms < now_ms;
        let since_ms = slot.arrived_ms.max(if is_timed_from_arrival { 0 } else { self.served_ms });
        let waited_ms = now_ms - since_ms;
        assert!(waited_ms <= ANSWERED_IN_MS, "a command has had no answer for {waited_ms} ms");
    }
}

fn timed(slot: &Slot, node: &Node) -> Timed {
    Timed { arrived_after: node.at(slot.arrived_ms), writes: slot.command.writes }
}
