//! MULTI, EXEC and WATCH. A block is gathered here, and goes to the client as one command.

use std::collections::HashSet;

use bytes::Bytes;
use onetrip_client::moment;
use onetrip_commands::{Command, Once, Op, Reply, Watch, limits};

use super::{Handled, Session, too_large};
use crate::replies::Purpose;

/// What an op takes in memory beyond its words.
const OP_OVERHEAD_BYTES: usize = 160;

#[derive(Default)]
pub struct Block {
    ops: Vec<Op>,
    bytes: usize,
    doomed: bool,
}

impl Block {
    pub fn doom(&mut self) {
        *self = Block { doomed: true, ..Block::default() };
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes + self.ops.len() * OP_OVERHEAD_BYTES
    }
}

#[derive(Default)]
pub struct Watches {
    keys: HashSet<Bytes>,
    key_bytes: usize,
    /// Those of `keys` whose mark has come back.
    marked: Vec<Watch>,
    /// A key could not be marked, so no EXEC can tell whether it has changed.
    broken: bool,
    /// Counts the times that all keys were unwatched, since marks may still be on their way then.
    round: u64,
    /// The first error among the keys of the WATCH that is being answered.
    error: Option<Reply>,
}

impl Watches {
    pub fn held_bytes(&self) -> usize {
        self.key_bytes
    }

    /// Returns the reply to the WATCH, with its last key.
    pub fn handle_mark(&mut self, key: Bytes, round: u64, last: bool, reply: Reply) -> Option<Reply> {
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
        let next = Watches { round: self.round + 1, error: self.error.take(), ..Watches::default() };
        std::mem::replace(self, next)
    }
}

impl Session {
    pub(super) fn multi(&mut self) -> Reply {
        if self.block.is_some() {
            return Reply::error("ERR MULTI calls can not be nested");
        }
        self.block = Some(Block::default());
        Reply::OK
    }

    pub(super) fn queue(&mut self, op: Op) -> Handled {
        let block = self.block.as_mut().expect("only called inside a MULTI");
        if !block.doomed {
            block.bytes += op.size();
            if block.bytes > limits::REQUEST_BYTES {
                return Err(too_large());
            }
            block.ops.push(op);
        }
        self.answer(Reply::Status(Bytes::from_static(b"QUEUED")))
    }

    pub(super) fn discard(&mut self) -> Reply {
        if self.block.take().is_none() {
            return Reply::error("ERR DISCARD without MULTI");
        }
        self.watches.take();
        Reply::OK
    }

    pub(super) fn exec(&mut self, once: Option<Once>) -> Handled {
        let block = self.block.take().ok_or_else(|| Reply::error("ERR EXEC without MULTI"))?;
        if self.watches.marked.len() < self.watches.keys.len() {
            return self.after_earlier(async {}, move |session, ()| session.run_block(block, once));
        }
        self.run_block(block, once)
    }

    fn run_block(&mut self, block: Block, once: Option<Once>) -> Handled {
        let watches = self.watches.take();
        if block.doomed {
            return Err(Reply::error("EXECABORT Transaction discarded because of previous errors."));
        }
        if watches.broken {
            return Err(Reply::error("TRYAGAIN a WATCH failed, so the transaction was discarded"));
        }
        self.submit(Command::block(&block.ops, &watches.marked, once.as_ref(), moment())?, Purpose::Answer);
        Ok(())
    }

    pub(super) fn watch(&mut self, keys: Vec<Bytes>) -> Handled {
        if self.block.is_some() {
            return self.answer(Reply::error("ERR WATCH inside MULTI is not allowed"));
        }
        let marks = self.new_marks(keys).inspect_err(|_| self.watches.broken = true)?;
        if marks.is_empty() {
            return self.answer(Reply::OK);
        }
        let (round, count) = (self.watches.round, marks.len());
        for (position, (key, command)) in marks.into_iter().enumerate() {
            self.submit(command, Purpose::Mark { key, round, last: position + 1 == count });
        }
        Ok(())
    }

    /// The commands that mark those of `keys` that are not watched yet.
    fn new_marks(&mut self, keys: Vec<Bytes>) -> Result<Vec<(Bytes, Command)>, Reply> {
        let (watches, mut marks) = (&mut self.watches, Vec::new());
        for key in keys {
            if watches.keys.contains(&key) {
                continue;
            }
            if watches.keys.len() >= limits::REQUEST_KEYS || watches.key_bytes >= limits::REQUEST_BYTES {
                return Err(Reply::error("ERR more keys are watched than one transaction may have"));
            }
            // A copy, so as not to keep the whole of the connection's input alive.
            let key = Bytes::copy_from_slice(&key);
            marks.push((key.clone(), Command::watch(&key, moment())?));
            watches.key_bytes += key.len();
            watches.keys.insert(key);
        }
        Ok(marks)
    }

    pub(super) fn unwatch(&mut self) -> Reply {
        // Inside a block it would run after EXEC has checked the keys, and so changes nothing.
        if self.block.is_none() {
            self.watches.take();
        }
        Reply::OK
    }
}
