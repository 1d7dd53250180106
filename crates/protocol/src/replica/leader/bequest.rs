//! The old leader's half of a [succession](crate::replica::succession).

use raft::ProgressState;

use super::parked::Work;
use super::{Leader, Phase};
use crate::codec;
use crate::entry::Op;
use crate::ids::{ClientId, Now, ReplicaId};
use crate::message::{Execute, ToReplica};
use crate::replica::{Context, Core, Milestone};

impl Leader {
    /// Logs our last entry of this term. Raft goes on sending the log, and requests are parked.
    pub(super) fn bequeath(&mut self, core: &mut Core, cx: &mut Context, heir: ReplicaId) {
        core.report(cx, Milestone::HandingOver { to: heir.node() });
        self.tail.close(core, cx.now);
        self.sender.flush(core, cx.now, false);
        let (raft, index) = (&core.raft.raft, self.tail.open_index(core));
        let is_streaming = |id: ReplicaId| {
            let progress = raft.prs().get(id.0).filter(|pr| pr.state == ProgressState::Replicate)?;
            (id == core.id || progress.next_idx == index).then_some((id, progress.matched))
        };
        let streaming = core.committed.members.all().filter_map(is_streaming).collect();
        self.tail.log(core, Op::Bequest { heir, streaming });
        self.tail.close(core, cx.now);
        self.phase = Phase::Bequeathed { heir, until_us: cx.now.mono_us + core.settings.election_timeout_us };
    }

    pub fn heir(&self) -> Option<ReplicaId> {
        if let Phase::Bequeathed { heir, .. } = self.phase { Some(heir) } else { None }
    }

    /// Whether the heir should have been heard from. It may have begun all the same, so we never go on.
    pub fn has_waited_for_heir(&self, now: Now) -> bool {
        matches!(self.phase, Phase::Bequeathed { until_us, .. } if now.mono_us >= until_us)
    }

    /// The requests that have yet to run, as their clients sent them.
    pub fn into_unserved(self) -> impl Iterator<Item = (ClientId, ToReplica)> {
        let view = self.view.version;
        self.parked.into_work().map(move |work| {
            let client = work.session().client;
            let message = match work {
                Work::Read(read) => ToReplica::Read { read, view },
                Work::Write { request, witnesses } => {
                    let execute = Some(Execute { view, witnesses });
                    ToReplica::Write { request: codec::encode(&request), record: false, execute }
                }
            };
            (client, message)
        })
    }
}
