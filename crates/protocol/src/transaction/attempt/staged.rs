//! Attempts whose decision was [staged](onetrip_commands::transaction::Receipt) on locks that were
//! uncommitted.
//!
//! An early lock is answered only once it is committed, and a session's request is committed at
//! most once. So if its answer has the receipt that the decision names, that lock is committed, and
//! with any other answer it never is.

use onetrip_commands::transaction::{Change, Commit, Receipt, StepReply};

use super::{Answer, Phase};
use crate::client::{Failure, Path};
use crate::ids::ShardId;
use crate::sabotage::{Break, broken};
use crate::transaction::{Context, Coordinator, Serial};

/// A committed decision that holds only if these locks are committed too.
pub struct Staged {
    pub receipts: Vec<Receipt>,
    pub commit: Commit,
}

/// What became of an early lock.
pub enum LockEnd {
    Offered(Receipt),
    NotOffered,
    Unknown(Failure),
}

impl<T> Coordinator<T> {
    pub(super) fn note_lock_end(&mut self, serial: Serial, shard: ShardId, answer: &Answer) {
        self.attempt(serial).part(shard).end = Some(match answer {
            Ok((StepReply::Offered(receipt), _)) => LockEnd::Offered(receipt.clone()),
            Err(failure @ Failure::Unknown(_)) => LockEnd::Unknown(*failure),
            _ => LockEnd::NotOffered,
        });
    }

    /// Ends the attempt if it is staged, and the answers to its locks say enough.
    pub(super) fn conclude_staged(&mut self, cx: &mut Context<T>, serial: Serial) {
        let attempt = &self.attempts[&serial];
        let Some(Staged { receipts, .. }) = &attempt.staged else { return };
        let (mut is_lost, mut unknown) = (false, None);
        for receipt in receipts.iter().filter(|_| !broken(Break::StagedIsCommitted)) {
            match &attempt.parts[&receipt.key().shard(self.shards)].end {
                None => return,
                Some(LockEnd::Offered(given))
                    if given == receipt || broken(Break::AnyReceiptWillDo) => {}
                Some(LockEnd::Offered(_) | LockEnd::NotOffered) => is_lost = true,
                Some(LockEnd::Unknown(failure)) => unknown = Some(*failure),
            }
        }
        let attempt = self.attempt(serial);
        let commit = attempt.staged.take().expect("it was just seen").commit;
        attempt.phase = Phase::Locking;
        if is_lost {
            let attempt = self.dissolve(serial);
            self.cleanup.complete(
                cx,
                attempt.id,
                commit.write_back.into_iter().map(Change::without_update).collect(),
            );
            self.requeue(cx, &attempt.jobs);
        } else if let Some(failure) = unknown {
            // It may have committed, so its locks are left to a lock resolver.
            self.dissolve(serial)
                .jobs
                .into_iter()
                .for_each(|job| self.finish(cx, job, Err(failure)));
        } else {
            self.handle_commit(cx, serial, commit, Path::Ordered);
        }
    }
}
