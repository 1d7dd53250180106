//! Passes the cache of cells between the replica's [`Leader`] and its [standby](super::Standby).

use super::leader::{Cache, Leader, placement};
use super::{Context, Core, Replica, Warmed};
use crate::ids::Index;
use crate::sabotage::{Break, broken};

impl Replica {
    /// Takes the leader out of office, and keeps its cache. Call it before any later leader's entry
    /// is applied.
    pub(super) fn stop_leading(&mut self, cx: &Context) -> Option<Leader> {
        let mut leader = self.leader.take()?;
        self.core.standby = leader.leave_cache(&self.core, cx.now);
        Some(*leader)
    }

    /// Follows the host's bound, and the chances of leading next.
    pub(super) fn tick_cache(&mut self, cx: &mut Context) {
        let (core, now_us) = (&mut self.core, cx.now.mono_us);
        core.cache_bytes = cx.surroundings.cache_bytes;
        let leader = core.known_leader().filter(|&leader| leader != core.id);
        if let Some(leader) = leader.filter(|_| core.standby.is_judgement_due(now_us)) {
            let may_lead_next = placement::may_lead_after(core, cx, leader.region());
            let leaders_bytes = core.cache_bytes.unwrap_or(core.settings.cache_bytes);
            core.standby.judge(now_us, may_lead_next, leaders_bytes, core.id.0);
        }
        core.standby.tick();
        let stored = core.raft.log().stored();
        let (cache, end) = cache_of(core, &mut self.leader);
        self.hot_cells.tick(cx, cache, end, stored);
    }

    /// A [`Task::Warm`](super::Task::Warm) is done.
    pub fn handle_warmed(&mut self, cx: &mut Context, mut warmed: Warmed) {
        if warmed.id.is_for_hot_cells() {
            let stored = self.core.raft.log().stored();
            let (cache, _) = cache_of(&mut self.core, &mut self.leader);
            return self.hot_cells.handle_warmed(cx, cache, &warmed, stored);
        }
        if self.holder.handle_warmed(&self.core, cx, warmed.id) {
            return;
        }
        let Some(leader) = &mut self.leader else {
            return self.core.standby.handle_warmed(&warmed);
        };
        // The entries that have left the tail since may have changed those cells.
        if warmed.id.stored != self.core.raft.log().stored() && !broken(Break::StaleDryRunCounts) {
            warmed.cells.clear();
        }
        let store = &warmed.over(cx.store);
        let cx = &mut Context { store, executor: cx.executor, out: cx.out, ..*cx };
        leader.handle_warmed(&mut self.core, cx, warmed.id);
    }
}

/// The leader's cache or the standby's, and the entry as of which it is.
fn cache_of<'a>(
    core: &'a mut Core,
    leader: &'a mut Option<Box<Leader>>,
) -> (Option<&'a mut Cache>, Index) {
    match leader {
        Some(leader) => {
            let (cache, end) = leader.cache(core);
            (Some(cache), end)
        }
        None => (core.standby.cache(), core.committed.index),
    }
}
