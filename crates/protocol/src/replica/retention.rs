//! Decides how much of the log is kept for other members, once the store has no more need of it.
//!
//! Catching up from the log costs what a member missed, and a snapshot costs all the data. So the
//! log is kept for a member that is slow or away, for as long as the disk has room. Only the leader
//! knows who lacks what. It tells the followers, since any of them may lead by the time that the
//! member returns.
//!
//! None of this bears on safety: a member whose entries are gone is sent a snapshot.

use super::{Context, Replica};
use crate::ids::{Index, Now};
use crate::message::PeerBody;

/// An *allowance* is the `retained_log_bytes` that are kept in any case. Even on a disk that is
/// short of room, this many are kept for a follower that is catching up.
const CATCH_UP_ALLOWANCES: u64 = 8;
/// This many are kept for a follower that is being sent a snapshot. It needs all that is logged
/// meanwhile, or it would need another snapshot, and so on for ever.
const SNAPSHOT_ALLOWANCES: u64 = 64;
/// A leader's request holds for this many election timeouts, which is time enough to elect the
/// next.
const REQUEST_TIMEOUTS: u64 = 10;

/// A leader's request to keep the entries after an index.
#[derive(Clone, Copy)]
struct KeepRequest {
    after: Index,
    until_us: u64,
}

/// What a replica remembers about keeping the log for others.
#[derive(Default)]
pub struct Retention {
    requested: Option<KeepRequest>,
    /// When we next ask, if we lead.
    request_at_us: u64,
}

impl Replica {
    /// The entries up to `index` will never be needed here again. `disk_has_room` says whether the
    /// log may go on growing for the sake of others.
    pub fn handle_durable(&mut self, index: Index, disk_has_room: bool) {
        let (core, leader) = (&mut self.core, self.leader.as_ref());
        // A transferee would not notice its handoff entry inside a snapshot, so nothing is
        // compacted while we wait for it. The log does not grow meanwhile.
        if leader.is_some_and(|leader| leader.handoff().is_some()) {
            return;
        }
        let outage_bytes = if disk_has_room { core.settings.outage_log_bytes } else { 0 };
        let wanted = match leader {
            Some(leader) => leader.followers().furthest_behind(core),
            None => self.retention.requested.map(|request| request.after),
        };
        let needed = leader.and_then(|leader| leader.followers().slowest_live(core));
        let limit =
            wanted.filter(|_| outage_bytes > 0).into_iter().chain(needed).fold(index, Index::min);

        let allowance = core.settings.retained_log_bytes;
        let is_restoring = leader.is_some_and(|leader| leader.followers().is_restoring_one(core));
        let allowances = if is_restoring { SNAPSHOT_ALLOWANCES } else { CATCH_UP_ALLOWANCES };
        let most_bytes = allowance.saturating_mul(allowances).max(outage_bytes);
        let log = core.raft.log_mut();
        // What nobody needs goes beyond one allowance, and anything at all beyond `most_bytes`.
        let compacted = log.compact(limit, allowance).max(log.compact(index, most_bytes));
        self.applier.note_compaction(compacted);
    }

    pub(super) fn handle_keep_log(&mut self, after: Index, now: Now) {
        let until_us = now.mono_us + REQUEST_TIMEOUTS * self.core.settings.election_timeout_us;
        self.retention.requested = Some(KeepRequest { after, until_us });
    }

    /// Lets an old request lapse. A leader repeats its own once in each election timeout.
    pub(super) fn tick_retention(&mut self, cx: &mut Context) {
        let (core, retention) = (&self.core, &mut self.retention);
        retention.requested.take_if(|request| request.until_us <= cx.now.mono_us);
        if core.settings.outage_log_bytes > 0
            && cx.now.mono_us >= retention.request_at_us
            && let Some(after) =
                self.leader.as_ref().and_then(|leader| leader.followers().furthest_behind(core))
        {
            retention.request_at_us = cx.now.mono_us + core.settings.election_timeout_us;
            for &voter in core.committed.members.voters.iter().filter(|&&voter| voter != core.id) {
                core.tell_peer(cx, voter, PeerBody::KeepLog { after });
            }
            // We shall go by the same request if we become a follower.
            self.handle_keep_log(after, cx.now);
        }
    }
}
