//! Machines that are frozen with all their clocks stopped, and the timestamps that tell them so.

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::Timestamp;

use super::network::Packet;
use super::{Host, Message, World};
use crate::coverage::Stat;

impl World<'_> {
    /// Pauses a node or a gateway with all its clocks stopped, until it is let go on.
    pub fn freeze(&mut self, host: Host) {
        self.set_paused(host, true);
        let started_us = self.clock_of(host).started_us;
        self.frozen.entry(host).or_insert((started_us, self.env.now_us));
    }

    /// Makes a suspend of the host's freeze: its clocks will have counted it when it goes on.
    pub fn end_suspend(&mut self, host: Host) {
        let (_, since_us) = self.frozen.remove(&host).expect("it sleeps");
        let slept_us = self.env.now_us - since_us;
        let clock = self.clock_of(host);
        clock.started_us += slept_us;
        clock.slept_us += slept_us;
    }

    pub(super) fn thaw(&mut self, host: Host) {
        let now_us = self.env.now_us;
        // It may have been restarted meanwhile.
        if let Some((started_us, since_us)) = self.frozen.remove(&host)
            && self.clock_of(host).started_us == started_us
        {
            self.env.coverage.count(Stat::Freezes);
            let clock = self.clock_of(host);
            clock.started_us += now_us - since_us;
            let error_ms = clock.wall_error_ms - (now_us - since_us) as i64 / 1000;
            self.set_wall_error(host, error_ms);
        }
    }

    /// What a node does before it or one of its gateways takes the packet.
    pub(super) fn hear_timestamp(&mut self, packet: &Packet) {
        let to = match packet.to {
            Host::Node(node) => Some(node),
            Host::Gateway(_) if matches!(packet.from, Host::Gateway(_)) => None,
            Host::Gateway(gateway) => self.env.setup.node_of(gateway),
        };
        let Some(machine) = to.and_then(|to| self.machines.get(usize::from(to))) else { return };
        let to = machine.id;
        let Some(process) = machine.process.as_ref().filter(|_| machine.backlog.is_none()) else {
            return;
        };
        let now = machine.clock.read(self.env.now_us);
        let heard = process
            .node
            .peer_clocks()
            .find_map(|(id, peer)| Some((peer, self.timestamp(packet, id)?)));
        let Some(mono_us) = heard.and_then(|(peer, stamp)| peer.catch_up_us(stamp, now)) else {
            return;
        };
        let (machine, env) = (&mut self.machines[usize::from(to)], &mut self.env);
        machine.clock.slept_us += mono_us - now.mono_us;
        *env.leaps.entry(to).or_default() += 1;
        if machine.process.as_mut().is_some_and(|it| it.long_freeze.is_shown_by(now, mono_us))
            && env.setup.regions() > 1
            && !env.setup.sleepers_go_on
        {
            env.note(format_args!("n{to} was frozen for long"));
            machine.exit(env);
            machine.start(env);
        }
    }

    /// The timestamp of `node`, if the packet can carry it. A real gateway is part of a node. Here
    /// any that runs may stand for that, unless the receiver is the first of the gateway's region.
    fn timestamp(&self, packet: &Packet, node: NodeId) -> Option<Timestamp> {
        let is_sender = match packet.from {
            Host::Node(from) => from == node,
            Host::Gateway(from) => Host::Node(self.gateways.get(from)?.region.into()) != packet.to,
        };
        let machine = self.machines.get(usize::from(node)).filter(|_| is_sender)?;
        if let Message::Heartbeat(heartbeat, _) = &packet.message {
            return Some(heartbeat.timestamp());
        }
        let process = machine.process.as_ref()?;
        let until_us = self.frozen.get(&Host::Node(node)).map_or(u64::MAX, |it| it.1);
        (machine.clock.started_us..=until_us).contains(&packet.sent_us).then(|| {
            Timestamp::new(process.node.boot().id, machine.clock.read(packet.sent_us).awake_us())
        })
    }
}
