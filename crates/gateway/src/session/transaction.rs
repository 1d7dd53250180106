//! MULTI, EXEC and WATCH. A block is gathered here, and goes to the client as one command.

use bytes::Bytes;
use onetrip_commands::{Command, Once, Reply, limits};
use onetrip_driver::moment;

use super::batch::not_begun;
use super::block::Block;
use super::state::{Handled, Session};
use crate::replies::Purpose;

impl Session {
    pub(super) fn multi(&mut self) -> Reply {
        if self.block.is_some() {
            return Reply::error("ERR MULTI calls can not be nested");
        }
        self.block = Some(Block::default());
        Reply::OK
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
        let is_behind_its_tags = (self.batch.as_ref())
            .is_some_and(|batch| block.ops.iter().any(|op| batch.groups.is_under_way(op)));
        if is_behind_its_tags || self.watches.marked.len() < self.watches.keys.len() {
            return self.after_earlier(async {}, move |session, ()| session.run_block(block, once));
        }
        self.run_block(block, once)
    }

    /// As in Redis, an EXEC that is malformed still ends the block.
    pub(super) fn refuse_exec(&mut self) -> Handled {
        self.block = None;
        self.watches.take();
        Err(Reply::error(
            "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' \
             command",
        ))
    }

    fn run_block(&mut self, block: Block, once: Option<Once>) -> Handled {
        let watches = self.watches.take();
        if self.batch.as_ref().is_some_and(|batch| batch.has_failed) {
            return Err(not_begun());
        }
        if block.doomed {
            return Err(Reply::error(
                "EXECABORT Transaction discarded because of previous errors.",
            ));
        }
        if watches.broken {
            return Err(Reply::error("TRYAGAIN a WATCH failed, so the transaction was discarded"));
        }
        self.watched_exec = self.watch_loop.is_some().then(|| self.replies.next_ticket());
        if self.batch.is_some() {
            return self.exec_in_batch(block.ops, watches, once);
        }
        self.submit(
            Command::block(&block.ops, &watches.marked, once.as_ref(), moment())?,
            Purpose::Answer,
        );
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
            if watches.keys.len() >= limits::REQUEST_KEYS
                || watches.key_bytes >= limits::REQUEST_BYTES
            {
                return Err(Reply::error(
                    "ERR more keys are watched than one transaction may have",
                ));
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
