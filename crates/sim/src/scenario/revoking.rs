//! Removing nodes, and then a user. Only n0 is told of each change, and passes it on.

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{ConfigText, MapChange, Node};

use super::stage::{Stage, TIMEOUT_US};
use crate::check::{Promise, Violation};
use crate::operator::Signal;

/// The gateway's lease on the users.
const LEASE_US: u64 = 5_000_000;

impl Stage<'_> {
    /// What `onetrip node remove` does.
    pub(super) fn remove(&mut self, node: NodeId) -> Result<(), Violation> {
        let name = format!("n{node}");
        for change in [MapChange::Drain { name: name.clone() }, MapChange::Remove { name }] {
            assert!(self.world.change_map(&change), "{change:?} is refused");
            self.world.show_map(0);
            let is_unneeded =
                self.run(TIMEOUT_US, |world| Signal::Unneeded.is_given(world, node))?;
            assert!(is_unneeded, "some shard still needs n{node}");
        }
        Ok(())
    }

    /// What `onetrip user remove` does, if the nodes that it cannot reach are in a minority of the
    /// regions or have been removed.
    pub(super) fn revoke(&mut self) -> Result<(), Violation> {
        self.world.map = self.world.map.with_config(ConfigText("revoked".into()));
        self.world.show_map(0);
        self.run(Node::SEATED_FOR_US + LEASE_US, |_| false).map(drop)
    }

    /// Prints the nodes that would give data to a password.
    pub(super) fn print_leases(&mut self) -> Result<(), Violation> {
        let mut holders = Vec::new();
        for machine in &self.world.machines {
            let Some(process) = &machine.process else { continue };
            let now = machine.clock.read(self.world.env.now_us);
            let confirmed_us = process.node.map_confirmed_us(now.awake_us());
            if confirmed_us.is_none_or(|at_us| at_us + LEASE_US <= now.mono_us) {
                continue;
            }
            if machine.map().is_some_and(|map| map.config != self.world.map.config) {
                let detail = format!("n{} goes by the old users", machine.id);
                return Err(Promise::Revocation.broken(detail));
            }
            holders.push(format!("n{}", machine.id));
        }
        self.print(format!("leases on the users: {}", holders.join(", ")));
        Ok(())
    }
}
