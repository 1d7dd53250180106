//! The old leader's half of a [handoff](crate::replica::handoff).

use super::placement;
use super::replication::{Demand, Sender};
use super::tail::Tail;
use crate::entry::Op;
use crate::ids::{Index, Now, ReplicaId};
use crate::replica::raft::Flow;
use crate::replica::{Context, Core, Milestone};

/// A leader's wait for its transferee to take over. It logs nothing more, and steps down when the
/// transferee is heard from or the wait is over.
pub struct OutgoingHandoff {
    transferee: ReplicaId,
    /// How much of the log the transferee had at the last tick.
    matched: Index,
    until_us: u64,
}

impl OutgoingHandoff {
    /// Logs this leader's last entry, which names the transferee.
    pub fn begin(
        core: &mut Core,
        cx: &mut Context,
        tail: &mut Tail,
        sender: &mut Sender,
        transferee: ReplicaId,
    ) -> OutgoingHandoff {
        assert_ne!(transferee, core.id);
        let cause = placement::cause(core, cx, transferee.region());
        core.report(cx, Milestone::HandingOff { to: transferee.node(), cause });
        tail.close(core, cx.now);
        let demand = Demand { is_urgent: true, ..Demand::default() };
        sender.flush(core, cx.now, demand, &mut tail.references);
        // The transferee need not probe the followers that have been sent our whole log.
        let index = tail.open_index(core);
        let is_streaming = |id: ReplicaId| {
            let progress = core.raft.progress(id).filter(|it| it.flow == Flow::Streaming)?;
            (id == core.id || progress.next == index).then_some((id, progress.matched))
        };
        let streaming = core.committed.members.all().filter_map(is_streaming).collect();
        tail.log(core, Op::Handoff { transferee, streaming });
        tail.close_for_good(core, cx.now);
        let until_us = cx.now.mono_us + core.settings.election_timeout_us;
        OutgoingHandoff { transferee, matched: matched(core, transferee), until_us }
    }

    /// Who is to take over.
    pub fn transferee(&self) -> ReplicaId {
        self.transferee
    }

    /// Whether the transferee should have been heard from by now. It may have taken over all the
    /// same, so the old leader must step down and never go on.
    pub fn is_overdue(&self, now: Now) -> bool {
        now.mono_us >= self.until_us
    }

    /// Gives more time to a transferee that is still taking a backlog. An election would need that
    /// backlog sent too.
    pub fn tick(&mut self, core: &Core, now: Now) {
        let before = std::mem::replace(&mut self.matched, matched(core, self.transferee));
        if before < self.matched && self.matched < core.raft.last_index() {
            self.until_us = now.mono_us + 2 * core.settings.election_timeout_us;
        }
    }
}

fn matched(core: &Core, id: ReplicaId) -> Index {
    core.raft.progress(id).map_or(0, |progress| progress.matched)
}
