//! What a connection remembers for its next EXEC: the commands since MULTI, and the watched keys.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};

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
    /// A hash of its commands' keys. A block and its repeat have the same, even if one is doomed.
    outline: DefaultHasher,
}

pub enum Missing {
    /// The source of an EVALSHA.
    Source(Bytes),
    /// The library of this call.
    Library(Call),
}

impl Block {
    /// Call with each command on data, before anything can refuse it.
    pub fn note_keys(&mut self, op: &Op) {
        op.keys().count().hash(&mut self.outline);
        op.keys().for_each(|key| key.hash(&mut self.outline));
    }

    pub fn doom(&mut self, error: &Reply) {
        let has_met_passing_failure = self.has_met_passing_failure || invites_repeat(error);
        let outline = self.outline.clone();
        *self = Block { doomed: true, has_met_passing_failure, outline, ..Block::default() };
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
    /// The token of a batch that has a WATCH which has not begun, and may be left to its repeat.
    pub awaited_from: Option<Bytes>,
    /// Counts the times that all keys were unwatched, since marks may still be on their way then.
    pub round: u64,
    /// The first error among the keys of the WATCH that is being answered.
    pub error: Option<Reply>,
    last_exec: Option<Box<WatchedExec>>,
}

/// A watched EXEC that is unanswered, or has got TRYAGAIN or UNKNOWN. After TRYAGAIN, a cluster
/// client sends the block again by itself, and that must not run unguarded.
struct WatchedExec {
    /// Of its reply, until that has come.
    ticket: Option<u64>,
    outline: u64,
    marked: Vec<Watch>,
    held_bytes: usize,
}

/// No key has an empty mark. So these ops get their token's reply, or else are aborted.
pub fn lost_watch(ops: &[Op]) -> Watch {
    let key = ops.iter().flat_map(Op::keys).next().cloned().unwrap_or_default();
    Watch { key, mark: Bytes::new() }
}

impl Watches {
    /// No block may run until the batch with that token is sent again, or its WATCH begins.
    pub fn await_from(&mut self, token: &Bytes) {
        self.broken |= self.awaited_from.replace(token.clone()).is_some_and(|it| it != token);
    }

    pub fn held_bytes(&self) -> usize {
        let kept_bytes = self.last_exec.as_ref().map_or(0, |exec| exec.held_bytes);
        self.key_bytes + self.keys.len() * WATCH_OVERHEAD_BYTES + kept_bytes
    }

    /// As [`Watches::take`], for the block whose reply will have this ticket. If it has no WATCH of
    /// its own and repeats a [`WatchedExec`], it gets that one's marks.
    pub fn take_for(&mut self, block: &Block, ticket: u64) -> Watches {
        let mut taken = self.take();
        let is_watched = taken.broken || !taken.keys.is_empty();
        let earlier = taken.last_exec.take();
        if is_watched {
            let marked =
                if taken.broken { vec![lost_watch(&block.ops)] } else { taken.marked.clone() };
            let (outline, held_bytes) = (block.outline.finish(), taken.held_bytes());
            self.last_exec =
                Some(Box::new(WatchedExec { ticket: Some(ticket), outline, marked, held_bytes }));
        } else if let Some(mut exec) =
            earlier.filter(|it| it.ticket.is_none() && it.outline == block.outline.finish())
        {
            (taken.marked, exec.ticket) = (exec.marked.clone(), Some(ticket));
            self.last_exec = Some(exec);
        }
        taken
    }

    /// Call with each answer, and its ticket.
    pub fn note_answer(&mut self, ticket: u64, answer: &Reply) {
        if let Some(mut exec) = self.last_exec.take_if(|exec| exec.ticket == Some(ticket)) {
            exec.ticket = None;
            self.last_exec = invites_repeat(answer).then_some(exec);
        }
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
            // Release 0.5.0 has kept the mark in this form, since it may have been taken too late.
            Reply::Array(_) => return self.handle_mark(key, round, last, Reply::bulk("")),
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
        self.broken |= self.awaited_from.is_some();
        let next =
            Watches { round: self.round + 1, error: self.error.take(), ..Watches::default() };
        std::mem::replace(self, next)
    }
}
