//! Has the shards write back and unlock, once a decision can no longer be undone.

use std::collections::BTreeMap;

use onetrip_commands::Key;
use onetrip_commands::transaction::{AttemptId, Carried, Change, Step};

use super::Decisions;
use crate::ids::{Index, ShardId};
use crate::replica::leader::parked::Address;
use crate::replica::leader::transactions::mailbox::Mailbox;
use crate::replica::leader::transactions::shard_count;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::shard_message::ShardBody;

impl Decisions {
    /// Ends an attempt whose decision is logged in entry `index`. It has committed unless there is
    /// nothing to write back.
    pub fn end(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        id: AttemptId,
        index: Index,
        write_back: Vec<Change>,
    ) {
        let Some(decision) = self.remove(&id) else { return };
        let mut changes = by_shard(write_back, shard_count(cx).expect("it has been reviewed"));
        for &shard in decision.queued.iter().filter(|shard| !decision.granted.contains_key(shard)) {
            mailbox.send(core, cx, Address::of(shard), ShardBody::StopWaiting(id.clone()));
        }
        // A lock of a failed attempt may be queued or granted only now, and must be released too.
        if changes.is_empty()
            && let Some(failed) = self.entry(core, cx.now, &id)
        {
            (failed.is_over, failed.failed_at) = (true, Some(index));
        }
        for (shard, carried) in decision.granted {
            let release = Release::of(&carried, changes.remove(&shard).unwrap_or_default());
            release.send(core, cx, mailbox, Some(index), Address::of(shard), &id);
        }
    }

    /// Notes that the attempt's decision is staged in entry `index`.
    pub fn stage(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        id: &AttemptId,
        index: Index,
        write_back: Vec<Change>,
    ) {
        self.by_attempt.get_mut(id).expect("it has just run").staged = Some((index, write_back));
        self.release_if_confirmed(core, cx, mailbox, id);
    }

    /// Ends a staged attempt if all its locks have been confirmed.
    pub(super) fn release_if_confirmed(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        id: &AttemptId,
    ) {
        let (Some(decision), Some(shards)) = (self.by_attempt.get_mut(id), shard_count(cx)) else {
            return;
        };
        let is_confirmed =
            decision.unconfirmed.is_empty() || broken(Break::StagedReleaseUnconfirmed);
        let Some((index, write_back)) = decision.staged.take_if(|_| is_confirmed) else { return };
        self.remove(id);
        let after = (!broken(Break::StagedReleaseBeforeCommit)).then_some(index);
        for (shard, changes) in by_shard(write_back, shards) {
            let keys = changes.iter().map(|change| change.key.clone()).collect();
            Release { keys, changes }.send(core, cx, mailbox, after, Address::of(shard), id);
        }
    }
}

/// One shard's keys to unlock, and the changes to make to them first.
pub struct Release {
    keys: Vec<Key>,
    changes: Vec<Change>,
}

impl Release {
    /// The release of the lock that was granted with these values.
    pub fn of(carried: &[Carried], changes: Vec<Change>) -> Release {
        Release { keys: carried.iter().map(|value| value.key().clone()).collect(), changes }
    }

    /// Sends it once the decision's entry, `after`, is committed.
    pub fn send(
        self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        after: Option<Index>,
        to: Address,
        id: &AttemptId,
    ) {
        let step = Step::Release { id: id.clone(), changes: self.changes };
        let body = ShardBody::Release(step.on(self.keys, cx.now.wall_ms));
        mailbox.send_after(
            core,
            cx,
            after.filter(|_| !broken(Break::ReleaseBeforeCommit)),
            to,
            body,
        );
    }
}

fn by_shard(write_back: Vec<Change>, shards: u16) -> BTreeMap<ShardId, Vec<Change>> {
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    for change in write_back {
        changes.entry(change.key.shard(shards)).or_default().push(change);
    }
    changes
}
