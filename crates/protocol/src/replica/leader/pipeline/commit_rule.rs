//! Chooses what a client must hear before it may believe a reply.
//!
//! A reply may be believed once it would survive this leader's death. That is always so when its
//! log entry is committed, which is the *ordered path*. The *fast path* is sooner: the client
//! believes the reply once a quorum of witnesses has the request. That is safe if a successor,
//! which may have none of our uncommitted entries, would
//!
//! 1. ask for this term's records,
//! 2. judge the request by a quorum that the client has waited for, and
//! 3. find the same values when it replays the request.

use onetrip_commands::transaction::Step;

use crate::ids::{Index, Regions, majority};
use crate::message::{CommitRule, Quorum, Read, Request};
use crate::replica::Core;
use crate::replica::leader::fencer;
use crate::replica::leader::shard::{HomeSet, Shard};
use crate::replica::leader::tail::tokens;
use crate::sabotage::{Break, broken};
use crate::settings::{ReplicaSettings, WritePath};

/// The rule for a reply that is final only when its entry is committed.
pub fn ordered(settings: &ReplicaSettings) -> CommitRule {
    match settings.write_path {
        WritePath::Direct | WritePath::Best => CommitRule::Ordered,
        WritePath::Raft | WritePath::Textbook => CommitRule::LeaderOnly,
    }
}

/// The rule for a write that a successor could replay. `is_open` is the first of the three
/// conditions above, and `homes` are all those that a successor might find for the write's tags.
pub fn for_write(
    core: &mut Core,
    shard: &Shard,
    is_open: bool,
    request: &Request,
    homes: HomeSet,
) -> CommitRule {
    let (keys, committed) = (&request.command.keys, core.committed.index);
    let write_path = core.settings.write_path;
    let mut conflict = shard.conflicts.last(keys, request.id.session, request.id.seq, committed);
    let followed = (request.id.session, &request.follows[..]);
    conflict =
        conflict.max(shard.conflicts.last_copy(request.origin.as_ref(), followed, committed));
    if Step::is_step(&request.command) && !broken(Break::StepIgnoresLockChange) {
        conflict = conflict.max(shard.conflicts.last_lock(keys, committed));
    }
    let conflict = conflict.filter(|_| !broken(Break::LeaderIgnoresConflicts));

    if !is_open {
        core.counters.slow_new_leader += 1;
    } else if conflict.is_some() && write_path != WritePath::Best
        || tokens::depend_on_uncommitted_drop(core, &shard.tail, keys)
    {
        core.counters.slow_conflict += 1;
    } else if matches!(write_path, WritePath::Textbook | WritePath::Best) {
        let mut quorum = homes.quorum(shard.tail.state());
        // A successor might go by the old witnesses or the new, so both must have the write. If an
        // old one is dead, the ordered path completes it. But if one is only slow, and the log has
        // stalled before the change could commit, nothing else would.
        let former = shard.views.former_witnesses(homes.regions(), committed);
        if !former.is_empty() && !broken(Break::NewWitnessesAlone) {
            quorum.named = quorum.named.union(former);
            core.counters.slow_quorum_changing += 1;
        }
        core.counters.slow_conflict += u64::from(conflict.is_some());
        // Once the entry that it conflicts with is committed, a successor finds the same values.
        return conflict
            .map_or(CommitRule::Fast(quorum), |index| CommitRule::FastAfter(quorum, index));
    }
    ordered(&core.settings)
}

/// Keeps [barred and restarted](fencer) witnesses out of a write's `rule`. `first_view` is the
/// entry of the view in which the write was first sent.
#[inline]
pub fn within_fence(
    core: &Core,
    shard: &Shard,
    first_view: Index,
    mut rule: CommitRule,
) -> CommitRule {
    let state = shard.tail.state();
    if !state.fence.is_empty()
        && let CommitRule::Fast(quorum) | CommitRule::FastAfter(quorum, _) = &mut rule
    {
        let unfit = fencer::unfit_witnesses(core, state, first_view);
        let fit = Regions::all(core.settings.regions).without(unfit);
        if !quorum.is_met_by(fit) {
            return ordered(&core.settings);
        }
        if !unfit.is_empty() && !quorum.is_met_by(quorum.named) {
            quorum.named = fit;
        }
    }
    rule
}

/// The rule for a read that has seen only committed values, apart from its own session's writes. It
/// needs no log entry, only a majority's word that our term is not over. `None` for any other read.
pub fn for_read(core: &Core, shard: &Shard, is_open: bool, read: &Read) -> Option<CommitRule> {
    let (keys, committed) = (&read.command.keys, core.committed.index);
    let copy =
        shard.conflicts.last_copy(read.origin.as_ref(), (read.session, &read.follows), committed);
    let conflict = shard.conflicts.last(keys, read.session, read.began_at, committed).or(copy);
    // A read with no keys scans the shard, and may have seen any uncommitted write.
    let is_settled = !keys.is_empty() && (conflict.is_none() || broken(Break::ReadUncommitted));
    let quorum = Quorum { named: Regions::NONE, at_least: majority(core.settings.regions) as u8 };
    (is_open && is_settled).then_some(CommitRule::Fast(quorum))
}
