//! What the other nodes make of a gap in a node's pulses.
//!
//! Fifty pulses a second would be most of a schedule's events. So none is sent, and each observer's
//! real [`Pulses`] is shown a steady series that stops, whenever a fault or a story says so.

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{PULSE_US, Pulse, Pulses};

use super::World;
use super::hosting::Chore;

const STEADY_PULSES: u64 = 150;

impl World<'_> {
    /// `node` sends one more pulse now, and none for `gap_us` or for good. Whether it really stops
    /// is another matter.
    pub fn miss_pulses(&mut self, node: NodeId, gap_us: Option<u64>) {
        let (env, region) = (&mut self.env, self.machines[usize::from(node)].region);
        let (timeout_us, regions) = (env.setup.replica.election_timeout_us, env.setup.regions());
        for machine in self.machines.iter().filter(|it| it.id != node) {
            let Some(process) = &machine.process else { continue };
            let (mut pulses, last_us) = (Pulses::new(timeout_us), STEADY_PULSES * PULSE_US);
            for number in 1..=STEADY_PULSES {
                pulses.hear(number * PULSE_US, node, Pulse { series: 0 });
            }
            pulses.follow((process.node.geography(), regions), |_| Some(region));
            let due_us = pulses.due_us().expect("it was steady");
            if gap_us.is_some_and(|gap_us| last_us + gap_us <= due_us) {
                continue;
            }
            let heard_us = env.now_us
                + env.setup.rtt_ms[usize::from(region)][usize::from(machine.region)] * 500;
            for now_us in (last_us..due_us).step_by(PULSE_US as usize).chain([due_us]) {
                pulses.check(now_us, |it| {
                    machine.tell_replicas(env, heard_us + now_us - last_us, || Chore::Suspected(it))
                });
            }
            gap_us.inspect(|gap_us| {
                machine.tell_replicas(env, heard_us + gap_us, || Chore::PulseHeard(node))
            });
        }
    }
}
