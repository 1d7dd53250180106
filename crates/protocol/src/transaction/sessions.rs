//! The two sessions that a client keeps with each shard.
//!
//! A plain write that meets a lock waits in the leader, and the session's later writes on that key wait
//! behind it. The step that unlocks the key must not be among them, so steps have a session of their own.

use onetrip_commands::{Command, Key};

use super::{Purpose, Ticket};
use crate::client::{Outbox, Role, ShardClient};
use crate::ids::{ClientId, NodeId, Now, Region};
use crate::message::{ClientBody, ToClient};
use crate::settings::ClientSettings;

/// Who gets a command's outcome.
pub enum Token<T> {
    Caller(T),
    Step(Ticket),
}

pub struct Sessions<T> {
    plain: ShardClient<Token<T>>,
    steps: ShardClient<Token<T>>,
}

impl<T> Sessions<T> {
    pub fn new(client: ClientId, region: Region, owners: Vec<NodeId>, settings: ClientSettings) -> Self {
        let for_steps = ClientSettings {
            // The coordinator answers its callers in time by itself, and needs each step's true outcome.
            give_up_after_us: u64::MAX / 2,
            hint_slots: settings.hint_slots / 64,
            ..settings.clone()
        };
        Sessions {
            plain: ShardClient::new(client, Role::Plain, region, owners.clone(), settings),
            steps: ShardClient::new(client, Role::Steps, region, owners, for_steps),
        }
    }

    pub fn set_owners(&mut self, owners: Vec<NodeId>) {
        self.plain.set_owners(owners.clone());
        self.steps.set_owners(owners);
    }

    /// Surveys are left out, since they never stop.
    pub fn pending(&self) -> usize {
        self.plain.pending() + self.steps.pending() - self.steps.pending_reads()
    }

    /// The node that leads the shard, as far as this client knows.
    pub fn leader(&self) -> Option<NodeId> {
        self.plain.leader()
    }

    /// Whether a plain command that `stream` sent on `key` is incomplete.
    pub fn is_busy(&self, stream: u64, key: &Key) -> bool {
        self.plain.is_busy(stream, key)
    }

    pub fn submit(
        &mut self,
        now: Now,
        stream: u64,
        command: Command,
        token: Token<T>,
        out: &mut Outbox<Token<T>>,
    ) {
        match token {
            Token::Caller(_) => self.plain.submit(now, stream, command, token, out),
            Token::Step(Ticket { purpose: Purpose::Attempt(_), .. }) => {
                self.steps.submit(now, stream, command, token, out);
            }
            // A leader may be full of writes that wait for a lock, so nothing that leads to unlocking is
            // refused. The coordinator bounds these.
            Token::Step(_) => self.steps.submit_unrefused(now, stream, command, token, out),
        }
    }

    pub fn handle(&mut self, now: Now, message: ToClient, out: &mut Outbox<Token<T>>) {
        let role = match &message.body {
            ClientBody::Executed { id, .. } | ClientBody::Recorded { id, .. } => Role::of_session(id.session),
            ClientBody::ReadValue { ticket, .. } | ClientBody::Probed { ticket, .. } => {
                Role::of_ticket(*ticket)
            }
            // The log's progress matters only to requests that have been sent.
            ClientBody::Matched { .. } | ClientBody::Committed { .. } if self.steps.pending() == 0 => {
                Role::Plain
            }
            _ => {
                self.steps.handle(now, message.clone(), out);
                Role::Plain
            }
        };
        match role {
            Role::Plain => self.plain.handle(now, message, out),
            Role::Steps => self.steps.handle(now, message, out),
        }
    }

    pub fn handle_reconnect(&mut self, now: Now, node: NodeId, out: &mut Outbox<Token<T>>) {
        self.plain.handle_reconnect(now, node, out);
        self.steps.handle_reconnect(now, node, out);
    }

    pub fn tick(&mut self, now: Now, out: &mut Outbox<Token<T>>) {
        self.plain.tick(now, out);
        self.steps.tick(now, out);
    }
}
