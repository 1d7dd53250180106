//! Nodes that come back from a crash on an old copy of their disk, of any age down to one fsync.
//!
//! Any crash may do so, whichever fault brought it about, as long as only a minority of regions
//! have yet to catch up. A stream of further crashes strikes just after a node has promised
//! something.

use onetrip_protocol::ids::NodeId;

use super::{Fault, Faults, Plan};
use crate::world::{Cue, Disk, Kind, World};

const CUES: &[Cue] = &[
    Cue::FastWrite,
    Cue::FastWrite,
    Cue::Handoff,
    Cue::VotersChanging,
    Cue::LeavingJoint,
    Cue::Sent(Kind::Recorded),
    Cue::Sent(Kind::Matched),
    Cue::Sent(Kind::Voted),
    Cue::Sent(Kind::RecordIds),
    Cue::Sent(Kind::Welcome),
];

impl Faults {
    /// Adds this to the other faults.
    pub fn begin_forgetting(&mut self, start_us: u64) {
        self.is_forgetful = true;
        self.agenda.plan(start_us, Plan::Forget);
        let crashes = [(Fault::Crash, 8), (Fault::CrashSeveral, 4), (Fault::CrashAll, 4)];
        self.ambush_faults.extend(crashes);
    }

    /// Has every node keep copies of its disk, and lies in ambush.
    pub(super) fn plan_to_forget(&mut self, world: &mut World) {
        world.machines.iter_mut().for_each(|machine| _ = machine.copies.get_or_insert_default());
        let later_us = |faults: &mut Faults, most_us| {
            world.env.now_us + faults.dice.between(most_us / 10..=most_us)
        };
        let (ambush_us, next_us) = (later_us(self, 1_000_000), later_us(self, 4_000_000));
        self.agenda.plan(ambush_us, Plan::Ambush(self.dice.pick(CUES)));
        self.agenda.plan(next_us, Plan::Forget);
    }

    /// Call with a node that has just crashed.
    pub(super) fn maybe_forget(&mut self, world: &mut World, node: NodeId) {
        if !self.is_forgetful || self.dice.chance(0.3) {
            return;
        }
        let machine = &world.machines[usize::from(node)];
        let copies = machine.copies.iter().flatten();
        // A disk that has gone back to before its first write has copies from its future.
        let is_usable = |copy: &&Disk| {
            copy.is_copy_of(&machine.disk) && (machine.disk.lsn > 0 || copy.lsn == 0)
        };
        let copies: Vec<_> = copies.filter(is_usable).collect();
        if copies.is_empty() || !self.disks.claim(world, node) {
            return;
        }
        let any = self.dice.below(copies.len());
        let mut copy = copies[self.dice.pick(&[copies.len() - 1, any, any])].copy(None);
        world.spare_note_if_needed(node, &mut copy);
        world.env.note(format_args!("n{node} goes back from {} to {}", machine.disk.lsn, copy.lsn));
        match self.dice.chance(0.75) {
            true => world.roll_back_unseen(node, copy),
            false => world.replace_disk(node, Some(copy)),
        }
    }
}
