//! Tracks the members that are being rebuilt, and so need all that is logged meanwhile.
//!
//! A *rebuild* begins when the host starts to copy the store for a member, and ends when that
//! member has caught up from the log. If any of that log were compacted, the member would need
//! another snapshot, and under a steady load another after that, for ever. A member that only waits
//! for its copy needs no log, since the copy will be of a later store. A long copy moves on to
//! later indexes as it goes, and needs only the log after the one that it has reached.
//!
//! A dead or stuck member must not keep the log growing. The host fails a transfer that stands
//! still, and we give up a member that confirms nothing after it.

use std::collections::BTreeMap;

use super::leader::Followers;
use super::raft::Flow;
use super::{Context, Core, Milestone};
use crate::ids::{Index, Now, ReplicaId};

/// A member that confirms nothing for this many election timeouts is given up. That is a minute by
/// default, so that a pause or a restart does not waste a long copy.
const STUCK_TIMEOUTS: u64 = 120;
/// A copy that has broken off is waited for as long as it had taken, but for at least this many.
const BROKEN_TIMEOUTS: u64 = 10;

struct Rebuild {
    /// The member needs the entries after this one.
    after: Index,
    /// When its copy began, or we last heard of it from the leader.
    began_us: u64,
    /// When we give it up, unless it gets further.
    until_us: u64,
}

impl Rebuild {
    fn new(core: &Core, after: Index, now: Now) -> Rebuild {
        Rebuild { after, began_us: now.mono_us, until_us: now.mono_us + patience_us(core) }
    }
}

fn patience_us(core: &Core) -> u64 {
    STUCK_TIMEOUTS * core.settings.election_timeout_us
}

/// A follower has the leader's list, so that it can go on with the rebuilds if it comes to lead.
#[derive(Default)]
pub struct Rebuilds(BTreeMap<ReplicaId, Rebuild>);

impl Rebuilds {
    /// A leader's copy for `to` is as of `index`, or is about to begin. Returns the entry after
    /// which the log is kept, or `None` if the member needs no snapshot.
    pub fn note_progress(
        &mut self,
        core: &mut Core,
        cx: &mut Context,
        to: ReplicaId,
        index: Option<Index>,
    ) -> Option<Index> {
        let after = index.unwrap_or(core.raft.log().stored()).min(core.raft.commit_index());
        let pending = core.raft.advance_snapshot(to, after)?;
        let mut rebuild = Rebuild::new(core, after, cx.now);
        match self.0.get(&to) {
            Some(earlier) if index.is_some() => rebuild.began_us = earlier.began_us,
            Some(earlier) if earlier.after != pending => _ = report_if_late(core, cx, to, earlier),
            _ => {}
        }
        self.0.insert(to, rebuild);
        Some(after)
    }

    /// The transfer to `to` has failed, but may be resumed. If only its last answer was lost, the
    /// rebuild goes on.
    pub fn note_failure(&mut self, core: &Core, to: ReplicaId, now: Now) {
        if core.raft.progress(to).is_some_and(|it| matches!(it.flow, Flow::Snapshot(_)))
            && let Some(rebuild) = self.0.get_mut(&to)
        {
            let least_us = BROKEN_TIMEOUTS * core.settings.election_timeout_us;
            let taken_us = now.mono_us - rebuild.began_us;
            rebuild.until_us = rebuild.until_us.min(now.mono_us + taken_us.max(least_us));
        }
    }

    /// Takes the leader's list in place of ours.
    pub fn follow_leader(&mut self, core: &Core, list: Vec<(ReplicaId, Index)>, now: Now) {
        let others = list.into_iter().filter(|&(id, _)| id != core.id);
        self.0 = others.map(|(id, after)| (id, Rebuild::new(core, after, now))).collect();
    }

    /// Forgets them all, for a replica that neither leads nor hears of them any more.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Has a leader follow each member's progress, and end the rebuilds that are over.
    pub fn tick(&mut self, core: &mut Core, cx: &mut Context, followers: &Followers) {
        self.0.retain(|&id, rebuild| {
            let Some(progress) = core.raft.progress(id) else { return false };
            match progress.flow {
                _ if followers.is_caught_up(core, id) && lacks_little(core, progress.matched) => {
                    false
                }
                // Raft has asked for a snapshot anew, and the member has yet to say what it has.
                Flow::Snapshot(index) if index != rebuild.after => {
                    !report_if_late(core, cx, id, rebuild) && cx.now.mono_us < rebuild.until_us
                }
                Flow::Probing | Flow::Streaming if progress.matched <= rebuild.after => {
                    cx.now.mono_us < rebuild.until_us
                }
                Flow::Snapshot(_) | Flow::Probing | Flow::Streaming => {
                    rebuild.after = rebuild.after.max(progress.matched);
                    rebuild.until_us = cx.now.mono_us + patience_us(core);
                    true
                }
            }
        });
    }

    /// Each member, with the entry after which it needs the log.
    pub fn list(&self) -> Vec<(ReplicaId, Index)> {
        self.0.iter().map(|(&id, rebuild)| (id, rebuild.after)).collect()
    }

    /// The entry after which some rebuild needs our log. One that has lost a part needs none of it.
    pub fn needed_after(&self, core: &Core) -> Option<Index> {
        let all = self.0.values().map(|rebuild| rebuild.after);
        all.filter(|&after| after >= core.raft.log().compacted()).min()
    }
}

/// Whether all that a member lacks is kept in any case. A member counts as caught up by time, and a
/// busy shard can log far more than that in the time allowed.
fn lacks_little(core: &Core, matched: Index) -> bool {
    core.raft.log().stored_bytes_after(matched) <= core.settings.retained_log_bytes
}

/// For a member that needs another snapshot. The operator must know if that is for want of log.
fn report_if_late(core: &mut Core, cx: &mut Context, id: ReplicaId, rebuild: &Rebuild) -> bool {
    let is_late = rebuild.after < core.raft.log().compacted();
    if is_late {
        core.counters.late_snapshots += 1;
        core.report(cx, Milestone::SnapshotTooLate { to: id });
    }
    is_late
}
