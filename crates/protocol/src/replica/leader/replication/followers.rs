//! Judges which followers are up, and which of them keep up with the log.
//!
//! A follower is *up* if we have heard from it within an election timeout. It is *caught up* if it
//! is also being streamed to, and has all that was committed about an election timeout ago. Going
//! by time suits any load, which a number of entries would not. These judgements decide only where
//! things go and how much log is kept, never what is safe.

use std::collections::BTreeMap;

use crate::ids::{Index, Now, ReplicaId};
use crate::replica::Core;
use crate::replica::raft::{Flow, Progress};
use crate::settings::TICK_US;

/// What the leader has seen of its followers.
pub struct Followers {
    heard_us: BTreeMap<ReplicaId, u64>,
    /// The commit index as it was every half an election timeout, newest first.
    marks: [Index; 8],
    mark_at_us: u64,
    /// Where our log began when we took over. A member that we have not heard from may lack all
    /// after it.
    first_compacted: Index,
    /// When we took over.
    began_us: u64,
    /// The time of the last tick.
    now_us: u64,
}

impl Followers {
    /// Takes every member for up at first, except the old leader, whose silence we have heard for
    /// ourselves.
    pub fn new(core: &Core, now: Now, old_leader: Option<(ReplicaId, u64)>) -> Followers {
        let members = core.committed.members.all();
        Followers {
            heard_us: members.map(|id| (id, now.mono_us)).chain(old_leader).collect(),
            marks: [core.committed.index; 8],
            mark_at_us: now.mono_us,
            first_compacted: core.raft.log().compacted(),
            began_us: now.mono_us,
            now_us: now.mono_us,
        }
    }

    /// Notes a message from a follower.
    pub fn heard(&mut self, from: ReplicaId, now: Now) {
        self.heard_us.insert(from, now.mono_us);
    }

    /// Brings the judgements up to date, and tells Raft whom to stream to.
    pub fn tick(&mut self, core: &mut Core, now: Now) {
        self.now_us = now.mono_us;
        if now.mono_us >= self.mark_at_us {
            self.mark_at_us = now.mono_us + core.settings.election_timeout_us / 2;
            self.marks.rotate_right(1);
            self.marks[0] = core.committed.index;
        }
        self.heard_us.retain(|&id, _| core.committed.members.contains(id));
        for id in core.committed.members.all() {
            self.heard_us.entry(id).or_insert(now.mono_us);
            if self.is_up(core, id) {
                core.raft.resume_stream(id);
            } else {
                core.raft.report_unreachable(id);
            }
        }
    }

    /// For how long `id` had been silent at the last tick.
    pub fn silence_us(&self, id: ReplicaId) -> u64 {
        self.heard_us.get(&id).map_or(0, |&heard_us| self.now_us.saturating_sub(heard_us))
    }

    /// Whether `id` is this replica, or has been heard from lately.
    pub fn is_up(&self, core: &Core, id: ReplicaId) -> bool {
        id == core.id || self.silence_us(id) < core.settings.election_timeout_us
    }

    /// Whether a named witness has missed a heartbeat. Writes that need it wait for the log.
    pub fn is_a_witness_silent(&self, core: &Core) -> bool {
        let is_named = |region| core.committed.witnesses.iter().any(|it| it.contains(region));
        let is_silent = |&&id: &&ReplicaId| id != core.id && self.silence_us(id) > 3 * TICK_US;
        self.heard_us.keys().filter(is_silent).any(|id| is_named(id.region()))
    }

    /// Whether we have led for so long that all who count as up have really answered us.
    pub fn are_all_tested(&self, core: &Core) -> bool {
        self.now_us >= self.began_us + core.settings.election_timeout_us
    }

    /// Whether anything has been committed lately.
    pub fn is_log_moving(&self, core: &Core) -> bool {
        self.marks[1] < core.committed.index
    }

    /// Whether `id` is up, and at most an election timeout behind.
    pub fn is_caught_up(&self, core: &Core, id: ReplicaId) -> bool {
        self.is_streaming_beyond(core, id, self.marks[1])
    }

    /// Whether `id` is up, and at most four election timeouts behind.
    pub fn is_nearly_caught_up(&self, core: &Core, id: ReplicaId) -> bool {
        self.is_streaming_beyond(core, id, self.marks[self.marks.len() - 1])
    }

    fn is_streaming_beyond(&self, core: &Core, id: ReplicaId, index: Index) -> bool {
        let keeps_up = |it: Progress| it.flow == Flow::Streaming && it.matched >= index;
        id == core.id || self.is_up(core, id) && core.raft.progress(id).is_some_and(keeps_up)
    }

    /// How much of the log the member has that is furthest behind, of those that are away or not
    /// keeping up, and that our log could still bring up to date.
    pub fn furthest_behind(&self, core: &Core) -> Option<Index> {
        let behind = fed_from_log(core).filter(|&(id, _)| !self.is_caught_up(core, id));
        let held = behind.map(|(_, matched)| matched.unwrap_or(self.first_compacted));
        held.filter(|&index| index >= core.raft.log().compacted()).min()
    }

    /// The index up to which the slowest member has the log, of those that are up and need no
    /// snapshot.
    pub fn slowest_live(&self, core: &Core) -> Option<Index> {
        let live = fed_from_log(core).filter(|&(id, _)| self.is_up(core, id));
        live.map(|(_, matched)| matched.unwrap_or(0)).min()
    }
}

/// The members that are not known to need a snapshot, each with what it has confirmed, if anything.
fn fed_from_log(core: &Core) -> impl Iterator<Item = (ReplicaId, Option<Index>)> {
    let progress = core.raft.all_progress().filter(|(_, it)| !matches!(it.flow, Flow::Snapshot(_)));
    progress.map(|(id, it)| (id, Some(it.matched).filter(|&matched| matched > 0)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::{Host, at, voter};
    use crate::settings::ReplicaSettings;

    #[test]
    fn only_a_named_witness_counts_as_silent() {
        let core = &mut Host::new().core;
        let mut followers = Followers::new(core, at(0), None);
        followers.heard(voter(1), at(3 * TICK_US));
        followers.tick(core, at(4 * TICK_US));
        assert!(followers.is_a_witness_silent(core));
        // The last two regions are nobody's witnesses.
        followers.heard(voter(2), at(4 * TICK_US));
        assert!(!followers.is_a_witness_silent(core));
    }

    #[test]
    fn a_silent_follower_goes_down_and_one_that_confirms_nothing_falls_behind() {
        let mut host = Host::new();
        let mut followers = Followers::new(&host.core, at(0), None);
        host.commit();
        let (core, timeout_us) = (&mut host.core, ReplicaSettings::new(5).election_timeout_us);
        followers.tick(core, at(0));
        assert!(followers.is_caught_up(core, voter(1)) && followers.is_up(core, voter(2)));

        followers.heard(voter(1), at(timeout_us));
        followers.tick(core, at(timeout_us));
        assert!(!followers.is_up(core, voter(2)));
        assert!(
            !followers.is_caught_up(core, voter(1))
                && followers.is_nearly_caught_up(core, voter(1))
        );
    }
}
