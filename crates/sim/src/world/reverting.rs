//! Machines that are reverted with their memory, and the receipts by which their peers object.

use onetrip_protocol::ids::NodeId;

use super::World;
use super::env::Event;
use super::message::Host;
use super::network::Packet;

/// Every chore that a process has planned falls due within this.
const CHORES_DUE_US: u64 = 5_000_000;

impl World<'_> {
    /// Puts the node back to how it is in `past`, its process included. No state machine can be
    /// copied, so `past` is a second world that has run as this one did, up to the snapshot.
    /// Unless its `clocks_too` go back, they count the time since as if it had been paused.
    pub fn revert(&mut self, node: NodeId, mut past: World, clocks_too: bool) {
        let taken_us = past.env.now_us;
        past.show_receipts_to(node);
        past.pause(node);
        let until_us = past.env.now_us + CHORES_DUE_US;
        while past.env.now_us < until_us {
            past.env.notices.clear();
            past.run_until(until_us);
        }
        let mut machine = past.machines.swap_remove(node.into());
        let present = &mut self.machines[usize::from(node)];
        // What the present process has planned is dropped, as are the packets that the past awaits.
        let life = present.life + 1;
        for event in machine.backlog.take().expect("only a running node is reverted") {
            if let Event::Node { local, life: planned_in, .. } = event
                && planned_in == machine.life
            {
                self.env.agenda.plan(self.env.now_us, Event::Node { node, life, local });
            }
        }
        (machine.life, machine.rolled_back, machine.is_reverted) = (life, true, true);
        machine.lost_lsn = u64::MAX;
        if clocks_too {
            self.frozen.insert(Host::Node(node), (machine.clock.started_us, taken_us));
        }
        *present = machine;
        self.thaw(Host::Node(node));
    }

    /// What a link does before it delivers the packet. False if that ends one of its two nodes.
    pub(super) fn exchange_receipts(&mut self, packet: &Packet) -> bool {
        if !self.machines.iter().any(|machine| machine.is_reverted) {
            return true;
        }
        let (Some(from), Some(to)) = (self.node_of(packet.from), self.node_of(packet.to)) else {
            return true;
        };
        self.show_receipt(from, to) && self.show_receipt(to, from)
    }

    /// Shows the node the receipts that its links would have, had they not waited for a revert.
    fn show_receipts_to(&mut self, node: NodeId) {
        (0..self.machines.len()).for_each(|peer| _ = self.show_receipt(peer, node.into()));
    }

    /// A real gateway is part of a node.
    fn node_of(&self, host: Host) -> Option<usize> {
        match host {
            Host::Node(node) => Some(node.into()),
            Host::Gateway(gateway) => {
                let region = self.gateways.get(gateway)?.region;
                self.machines.iter().position(|machine| machine.region == region)
            }
        }
    }

    fn show_receipt(&mut self, shown_by: usize, checked_by: usize) -> bool {
        let Some(peer) = &self.machines[shown_by].process else { return true };
        let receipt = peer.node.receipts().find(|&(node, _)| usize::from(node) == checked_by);
        let (from, machine) = (self.machines[shown_by].id, &mut self.machines[checked_by]);
        let Some(process) = &mut machine.process else { return true };
        if receipt
            .is_none_or(|(_, it)| !process.told.is_contradicted_by(from, it, machine.disk.lsn))
        {
            return true;
        }
        self.machines[checked_by].give_up_disk(&mut self.env, "it was reverted with its memory");
        false
    }
}
