//! Gives each replica its part of the node's stream of witness records, after a restart.

use std::collections::BTreeSet;

use bytes::Bytes;
use onetrip_protocol::ids::{ReplicaId, ShardId, Term};
use onetrip_protocol::replica::raft::Entry;
use onetrip_protocol::replica::{StreamedRecords, split_stream};

use super::segments::Span;
use crate::StorageError;

/// The stream as it was when the log was opened. The writer keeps all of that until each of the
/// replicas has run and given it up, or is removed.
pub struct FoundStream {
    pub span: Span,
    replicas: BTreeSet<(ShardId, ReplicaId)>,
    /// `None` until the first of them asks.
    untaken: Option<StreamedRecords>,
}

impl FoundStream {
    pub fn new(span: Span, replicas: BTreeSet<(ShardId, ReplicaId)>) -> FoundStream {
        FoundStream { span, replicas, untaken: None }
    }

    /// Each replica may ask only once, so that the memory goes when the last has opened.
    pub fn take(
        &mut self,
        replica: (ShardId, ReplicaId),
        read: impl FnOnce(Span) -> Result<Vec<Entry>, StorageError>,
    ) -> Result<Vec<(Term, Bytes)>, StorageError> {
        if !self.replicas.contains(&replica) {
            return Ok(Vec::new());
        }
        if self.untaken.is_none() {
            let split = split_stream(read(self.span)?.into_iter().map(|batch| batch.data));
            let damaged = |_| StorageError::Corrupt("the witness records cannot be read".into());
            let mut all = split.map_err(damaged)?;
            all.retain(|replica, _| self.replicas.contains(replica));
            self.untaken = Some(all);
        }
        let untaken = self.untaken.as_mut().expect("it has been read");
        let records = untaken.get_mut(&replica).map(std::mem::take);
        assert!(records.as_ref().is_none_or(|it| !it.is_empty()), "a replica is loaded twice");
        Ok(records.unwrap_or_default())
    }
}
