//! Changes the functions in the steps that a gateway takes. Each change is an entry in their
//! [ledger](KeyKind::Functions), so the checks of ledgers see any call of code that is out of date.

use onetrip_commands::Reply;
use onetrip_commands::functions::Current;
use onetrip_protocol::client::{Completion, Failure};

use super::{Caller, Recorder};
use crate::coverage::Stat;
use crate::history::{Action, KeyKind, KeySpec, OpId, Step};
use crate::redis::{self, Form};
use crate::world::World;

/// What a change is waiting for.
pub(super) enum Change {
    Listing,
    /// Each of its offers has an entry. One that fails is never removed, so no switch follows.
    Offer {
        switch: OpId,
    },
}

impl Recorder {
    /// The step by which an operation calls the function.
    pub fn call(&mut self) -> Step {
        let keys = &mut self.history.keys;
        let key = keys.iter().position(|key| key.kind == KeyKind::Functions).unwrap_or_else(|| {
            keys.push(KeySpec { name: "functions".into(), kind: KeyKind::Functions });
            keys.len() - 1
        });
        Step { key, action: Action::Read }
    }

    /// Begins a change, which goes on as its answers are recorded.
    pub fn change_functions(&mut self, world: &mut World, gateway: usize) {
        let steps = vec![self.call()];
        let listing = self.add_operation(steps, Form::Listing, false, None);
        let ticket = self.send(world, listing, self.fresh_caller(gateway));
        self.changes.insert(ticket, Change::Listing);
    }

    /// Whether the answer to this ticket only prepares a change.
    pub fn prepares_change(&self, ticket: usize) -> bool {
        self.changes.contains_key(&ticket)
    }

    fn fresh_caller(&self, gateway: usize) -> Caller {
        Caller { gateway, stream: 1 << 24 | self.calls.len() as u64 }
    }

    pub(super) fn go_on_changing(
        &mut self,
        world: &mut World,
        ticket: usize,
        result: &Result<Completion, Failure>,
    ) {
        let (Ok(done), true) = (result, self.is_connected(world, ticket)) else { return };
        let gateway = self.calls[ticket].caller.gateway;
        match self.changes.remove(&ticket) {
            Some(Change::Listing) => {
                let Ok(current) = Current::from_reply(Reply::decode(&done.reply)) else { return };
                let (switch, shards) = (self.history.operations.len(), world.map.shards());
                let (form, offers) = redis::change_of_functions(&current, switch, shards);
                let steps = vec![Step { action: Action::Append, ..self.call() }];
                self.add_operation(steps, form, false, None);
                for offer in offers {
                    let ticket = self.send_unrecorded(world, offer, self.fresh_caller(gateway));
                    self.changes.insert(ticket, Change::Offer { switch });
                }
            }
            Some(Change::Offer { switch }) => {
                assert_eq!(Reply::decode(&done.reply), Reply::OK);
                let is_own =
                    |it: &Change| matches!(it, Change::Offer { switch: of } if *of == switch);
                if !self.changes.values().any(is_own) {
                    world.env.coverage.count(Stat::FunctionChanges);
                    self.send(world, switch, self.fresh_caller(gateway));
                }
            }
            None => {}
        }
    }

    pub(super) fn has_lost_switch(&self, operation: OpId, completion: &Completion) -> bool {
        matches!(self.manners[operation].form, Form::Switch { .. })
            && Reply::decode(&completion.reply) == Reply::Nil
    }
}
