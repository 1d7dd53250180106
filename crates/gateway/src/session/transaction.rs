//! MULTI, EXEC and WATCH. A block is gathered here, and goes to the client as one command.

use bytes::Bytes;
use onetrip_commands::{Command, Once, Op, Reply, limits, sha1_hex};
use onetrip_driver::moment;
use onetrip_transport::Access;

use super::batch::SKIPPED;
use super::block::{Block, Missing, Watches};
use super::state::{Handled, Session, too_large};
use super::verbs::Role;
use crate::pasted::LibrariesCopy;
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
        self.note_ops_to_order(&block.ops);
        let is_behind_its_tags = self.batch.as_ref().is_some_and(|batch| {
            block.ops.iter().any(|op| batch.groups.is_under_way(op))
                || self.watches.keys.iter().any(|key| batch.groups.is_key_under_way(key))
        });
        let lacks_marks = self.watches.marked.len() < self.watches.keys.len();
        if (is_behind_its_tags || lacks_marks) && !self.is_answered() {
            self.after_earlier(async {}, move |session, ()| session.run_block(block, once))?;
            self.suspended.iter_mut().for_each(|suspended| suspended.ends_watch = true);
            return Ok(());
        }
        self.run_block(block, once)
    }

    /// As in Redis, an EXEC that is malformed still ends the block.
    pub(super) fn refuse_exec(&mut self, why: &str) -> Handled {
        self.block = None;
        self.watches.take();
        Err(Reply::error(format!("EXECABORT Transaction discarded because of: {why}")))
    }

    fn run_block(&mut self, block: Block, once: Option<Once>) -> Handled {
        let watches = match self.batch {
            // Its repeat says LOSTWATCH.
            Some(_) => self.watches.take(),
            None => self.watches.take_for(&block, self.replies.next_ticket()),
        };
        if self.is_answered() {
            return self.answer(SKIPPED);
        }
        if self.batch.as_ref().is_some_and(|batch| batch.has_failed) {
            return Err(self.refusal_of_batch());
        }
        if block.has_met_passing_failure {
            return Err(Reply::error("TRYAGAIN a command of the transaction could not be queued"));
        }
        if block.doomed {
            return Err(Reply::error(
                "EXECABORT Transaction discarded because of previous errors.",
            ));
        }
        if watches.broken {
            return Err(Reply::error("TRYAGAIN a WATCH failed, so the transaction was discarded"));
        }
        self.take_block_to_door(block, watches, once)
    }

    fn take_block_to_door(
        &mut self,
        block: Block,
        watches: Watches,
        once: Option<Once>,
    ) -> Handled {
        if let Some(call) = self.ask_door(&block.ops, once.as_ref())? {
            return self.ask_again(call, |it| it.take_block_to_door(block, watches, once));
        }
        if block.calls().next().is_none() {
            return self.send_block(block, watches, once, None);
        }
        let current = self.current_libraries(block.calls());
        self.with_libraries(current, move |session, copy| {
            session.send_block(block, watches, once, Some(&copy))
        })
    }

    fn send_block(
        &mut self,
        Block { mut ops, missing, .. }: Block,
        mut watches: Watches,
        once: Option<Once>,
        copy: Option<&LibrariesCopy>,
    ) -> Handled {
        let supplied = self.supply(&mut ops, missing, copy);
        // A leader has no receivers counted under a token, but only a ONCE needs equal replies.
        let counts = self.batch.is_some() && once.is_none();
        let counted = Vec::from_iter((0..ops.len()).filter(|&at| counts && ops[at].publishes()));
        let purpose = if counted.is_empty() { Purpose::Answer } else { Purpose::Counted(counted) };
        // The verbs inside a block take no role, but a cache must know of the ONCE.
        if let Some(batch) = self.batch.as_mut().filter(|_| once.is_some()) {
            batch.role = Role::Data;
        }
        let once = once.or(self.enter_block(&ops, &mut watches));
        let request = match supplied {
            Ok(()) => self.block_of(&ops, &watches.marked, once.as_ref())?,
            Err(error) => self.refusal_of(&ops, once.as_ref(), error)?,
        };
        self.watched_exec = self.watch_loop.is_some().then(|| self.replies.next_ticket());
        self.submit_request(request, purpose);
        Ok(())
    }

    /// Gives the ops what they lack, and stops as soon as they are too large for a request.
    fn supply(
        &self,
        ops: &mut [Op],
        missing: Vec<(usize, Missing)>,
        copy: Option<&LibrariesCopy>,
    ) -> Handled {
        let mut bytes = 0;
        for (position, missing) in missing {
            let op = &mut ops[position];
            match missing {
                Missing::Source(source) => {
                    op.supply_script(source);
                    if let Err(Reply::Error(error)) = op.apply_script_flags() {
                        op.fail_script(&error);
                    }
                }
                Missing::Library(call) => {
                    let script = self.script_in_place_of(&call, copy.expect("it has calls"))?;
                    if script.writes() {
                        self.require(Access::ReadWrite, "write")?;
                    }
                    *op = script;
                }
            }
            bytes += op.size();
            if bytes > limits::REQUEST_BYTES {
                return Err(too_large());
            }
        }
        Ok(())
    }

    pub(super) fn watch(&mut self, keys: Vec<Bytes>) -> Handled {
        if self.block.is_some() {
            return self.answer(Reply::error("ERR WATCH inside MULTI is not allowed"));
        }
        // An earlier write would wipe the marks off, if it is run apart or left to the repeat.
        if let Some(batch) = &self.batch
            && (batch.has_failed || keys.iter().any(|key| batch.groups.is_key_under_way(key)))
        {
            self.watches.await_from(&batch.token);
            return self.after_earlier(async {}, |session, ()| {
                session.watches.awaited_from = None;
                session.watch(keys)
            });
        }
        let marks = self.new_marks(keys).inspect_err(|_| self.watches.broken = true)?;
        if marks.is_empty() {
            return self.answer(Reply::OK);
        }
        let (round, count) = (self.watches.round, marks.len());
        // The commands behind it may get an earlier send's replies, so it needs that send's marks.
        let keeps_marks = self.batch.as_ref().is_some_and(|batch| batch.goes_on());
        // An earlier release has kept none, though the replies behind the WATCH may be its own.
        let is_lost = self.is_answered() || self.may_have_met_earlier_release();
        // No key has an empty mark.
        let offer: fn(Reply) -> Reply =
            if is_lost { |_| Reply::bulk("") } else { std::convert::identity };
        for (position, (key, command)) in marks.into_iter().enumerate() {
            self.batch.iter_mut().for_each(|batch| batch.groups.hold_back_for_watch_of(&key));
            let name = keeps_marks.then(|| sha1_hex(&key));
            let purpose = Purpose::Mark { key, round, last: position + 1 == count };
            match name {
                Some(name) => self.submit_settled(command, purpose, name, offer),
                None => self.submit(command, purpose),
            }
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
