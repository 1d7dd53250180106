//! Decides how much of the log is kept for other members, once the store has no more need of it.
//!
//! Catching up from the log costs what a member missed, and a snapshot costs all the data. So the
//! log is kept for a member that is slow or away, up to a bound. For one that is being
//! [rebuilt](super::rebuilds) the only bound is the disk's room. Only the leader knows who lacks
//! what. It tells the followers, since any of them may lead by the time that the log is needed.
//!
//! None of this bears on safety: a member whose entries are gone is sent a snapshot.

use super::rebuilds::Rebuilds;
use super::{Context, Replica};
use crate::ids::{Index, Now, ReplicaId};
use crate::message::PeerBody;

/// An *allowance* is the `retained_log_bytes` that are kept in any case. Even on a disk that is
/// short of room, this many are kept for a follower that is catching up or being rebuilt.
const CATCH_UP_ALLOWANCES: u64 = 8;
/// A leader's request holds for this many election timeouts, which is time enough to elect the
/// next.
const REQUEST_TIMEOUTS: u64 = 10;

/// A leader's request to keep the log.
#[derive(Clone, Copy)]
struct KeepRequest {
    /// What a member that is away or slow has of it.
    after: Option<Index>,
    until_us: u64,
}

/// What a replica remembers about keeping the log for others.
#[derive(Default)]
pub struct Retention {
    requested: Option<KeepRequest>,
    pub rebuilds: Rebuilds,
    /// When we next ask, if we lead.
    request_at_us: u64,
    /// Our last request was for something.
    is_asking: bool,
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
            None => self.retention.requested.and_then(|request| request.after),
        };
        let needed = leader.and_then(|leader| leader.followers().slowest_live(core));
        let rebuilt = self.retention.rebuilds.needed_after(core);
        let limits = [wanted.filter(|_| outage_bytes > 0), needed, rebuilt];
        let limit = limits.into_iter().flatten().fold(index, Index::min);
        let hard_limit = rebuilt.filter(|_| disk_has_room).map_or(index, |after| after.min(index));

        let allowance = core.settings.retained_log_bytes;
        let most_bytes = allowance.saturating_mul(CATCH_UP_ALLOWANCES).max(outage_bytes);
        let log = core.raft.log_mut();
        // What nobody needs goes beyond one allowance. Beyond `most_bytes`, all goes but what a
        // rebuild needs and the disk has room for.
        let compacted = log.compact(limit, allowance).max(log.compact(hard_limit, most_bytes));
        self.applier.note_compaction(compacted);
    }

    /// The entries up to `index` are durable in the store, and so old that the values in them are
    /// to be erased. They stay only for a member that is being brought up to date now.
    ///
    /// Call it once in each round of erasure. A leader then also rids the expiry index of the names
    /// of keys that are gone.
    pub fn erase_log(&mut self, index: Index) {
        self.core.unswept_rounds += 1;
        let (core, leader) = (&mut self.core, self.leader.as_ref());
        // As in `handle_durable`.
        if leader.is_some_and(|leader| leader.handoff().is_some()) {
            return;
        }
        let needed = leader.and_then(|leader| leader.followers().slowest_live(core));
        let limits = [needed, self.retention.rebuilds.needed_after(core)];
        let limit = limits.into_iter().flatten().fold(index, Index::min);
        self.applier.note_compaction(core.raft.log_mut().compact_exactly(limit));
    }

    pub(super) fn handle_keep_log(
        &mut self,
        after: Option<Index>,
        rebuilds: Vec<(ReplicaId, Index)>,
        now: Now,
    ) {
        let until_us = now.mono_us + REQUEST_TIMEOUTS * self.core.settings.election_timeout_us;
        self.retention.requested = Some(KeepRequest { after, until_us });
        if self.leader.is_none() {
            self.retention.rebuilds.follow_leader(&self.core, rebuilds, now);
        }
    }

    /// Lets an old request lapse. A leader repeats its own once in each election timeout.
    pub(super) fn tick_retention(&mut self, cx: &mut Context) {
        let (core, retention) = (&mut self.core, &mut self.retention);
        retention.requested.take_if(|request| request.until_us <= cx.now.mono_us);
        let Some(followers) = self.leader.as_ref().map(|leader| leader.followers()) else {
            if retention.requested.is_none() {
                retention.rebuilds.clear();
            }
            return;
        };
        retention.rebuilds.tick(core, cx, followers);
        if cx.now.mono_us < retention.request_at_us {
            return;
        }
        let after = (core.settings.outage_log_bytes > 0).then(|| followers.furthest_behind(core));
        let (after, rebuilds) = (after.flatten(), retention.rebuilds.list());
        let is_asking = after.is_some() || !rebuilds.is_empty();
        // One more request, for nothing, frees the followers' logs before the last one would lapse.
        if std::mem::replace(&mut retention.is_asking, is_asking) || is_asking {
            retention.request_at_us = cx.now.mono_us + core.settings.election_timeout_us;
            for &voter in core.committed.members.voters.iter().filter(|&&voter| voter != core.id) {
                core.tell_peer(cx, voter, PeerBody::KeepLog { after, rebuilds: rebuilds.clone() });
            }
            // We shall go by the same request if we become a follower.
            self.handle_keep_log(after, rebuilds, cx.now);
        }
    }
}
