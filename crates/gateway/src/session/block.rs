//! What a connection remembers for its next EXEC: the commands since MULTI, and the watched keys.

use std::collections::HashSet;

use bytes::Bytes;
use onetrip_commands::{Op, Reply, Watch, words_memory_bytes};

use super::functions::Call;
use crate::replies::invites_repeat;

/// What a watched key takes in memory beyond its name: its places in two lists, and its mark.
const WATCH_OVERHEAD_BYTES: usize = 192;

#[derive(Default)]
pub struct Block {
    pub ops: Vec<Op>,
    /// What some of the ops still lack, by their positions. EXEC supplies it, so that whether a
    /// command is queued depends on its words alone, and a call goes by the libraries of that time.
    pub missing: Vec<(usize, Missing)>,
    /// What the ops add to a request without that.
    pub bytes: usize,
    memory_bytes: usize,
    pub doomed: bool,
    /// It was doomed by a failure that an earlier send of it need not have met.
    pub has_met_passing_failure: bool,
}

pub enum Missing {
    /// The source of an EVALSHA.
    Source(Bytes),
    /// The library of this call.
    Library(Call),
}

impl Block {
    pub fn doom(&mut self, error: &Reply) {
        let has_met_passing_failure = self.has_met_passing_failure || invites_repeat(error);
        *self = Block { doomed: true, has_met_passing_failure, ..Block::default() };
    }

    /// Says what the next op lacks.
    pub fn note_missing(&mut self, missing: Missing) {
        if !self.doomed {
            self.memory_bytes += 2 * size_of::<(usize, Missing)>()
                + match &missing {
                    Missing::Source(source) => source.len(),
                    Missing::Library(call) => words_memory_bytes(&call.args),
                };
            self.missing.push((self.ops.len(), missing));
        }
    }

    pub fn calls(&self) -> impl Iterator<Item = &Call> {
        self.missing.iter().filter_map(|(_, missing)| match missing {
            Missing::Library(call) => Some(call),
            Missing::Source(_) => None,
        })
    }

    pub fn push(&mut self, op: Op) {
        self.memory_bytes += op.memory_bytes();
        self.ops.push(op);
    }

    pub fn held_bytes(&self) -> usize {
        self.memory_bytes + self.ops.capacity() * size_of::<Op>()
    }
}

#[derive(Default)]
pub struct Watches {
    pub keys: HashSet<Bytes>,
    pub key_bytes: usize,
    /// Those of `keys` whose mark has come back.
    pub marked: Vec<Watch>,
    /// A key could not be marked, so no EXEC can tell whether it has changed.
    pub broken: bool,
    /// Counts the times that all keys were unwatched, since marks may still be on their way then.
    pub round: u64,
    /// The first error among the keys of the WATCH that is being answered.
    pub error: Option<Reply>,
}

impl Watches {
    pub fn held_bytes(&self) -> usize {
        self.key_bytes + self.keys.len() * WATCH_OVERHEAD_BYTES
    }

    /// Returns the reply to the WATCH, with its last key.
    pub fn handle_mark(
        &mut self,
        key: Bytes,
        round: u64,
        last: bool,
        reply: Reply,
    ) -> Option<Reply> {
        match reply {
            Reply::Bulk(mark) if round == self.round => {
                self.marked.push(Watch { key, mark: Bytes::copy_from_slice(&mark) });
            }
            Reply::Bulk(_) => {}
            error => {
                self.broken |= round == self.round;
                self.error.get_or_insert(error);
            }
        }
        last.then(|| self.error.take().unwrap_or(Reply::OK))
    }

    /// Unwatches all keys, and returns them as they were.
    pub fn take(&mut self) -> Watches {
        let next =
            Watches { round: self.round + 1, error: self.error.take(), ..Watches::default() };
        std::mem::replace(self, next)
    }
}
