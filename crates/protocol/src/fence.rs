//! The voters that a shard has agreed not to count, so that it need not wait for them either.
//!
//! Without a majority that has kept running, an election needs everybody: a silent voter and a
//! minority of old disks may have completed a write by themselves. That cannot be if the silent
//! voter has been kept out of every quorum. So a leader *fences* a dead voter in two steps, and
//! takes them back in reverse when it returns:
//!
//! ```text
//! counts ──► barred ══► barred and excused ──► barred ══► counts
//! ```
//!
//! A step `══►` waits until a majority, none of it barred, has the one before. So while any log
//! that could win an election excuses a voter, every leader's log bars it. Each replica goes by the
//! end of its own log, and need not know what is committed. Quorums keep their size throughout.

use serde::{Deserialize, Serialize};

use crate::ids::{Index, ReplicaId};

/// The fence, as of one entry of the log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    /// Invariant: a log that ends with a voter barred is not sent to it. Nor do its records
    /// complete a write, or its votes make a majority.
    pub barred: Vec<ReplicaId>,
    /// Those of `barred` that an election and a recovery by everybody can do without.
    pub excused: Vec<ReplicaId>,
    /// The members that have restarted in the term of the last barrier, each with the entry that
    /// has readmitted it. No write after that entry relies on a record of its earlier runs.
    pub readmitted: Vec<(ReplicaId, Index)>,
}

impl Fence {
    /// Whether it makes no difference to anybody.
    pub fn is_empty(&self) -> bool {
        self.barred.is_empty() && self.readmitted.is_empty()
    }

    /// The entry that has last readmitted `id`, if one has in this term.
    pub fn readmission_of(&self, id: ReplicaId) -> Option<Index> {
        self.readmitted.iter().find(|it| it.0 == id).map(|it| it.1)
    }
}
