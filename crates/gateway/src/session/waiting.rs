//! Takes a connection's commands through the [door](crate::door).
//!
//! A command asks by its first key, before anything is made of it. A block asks at its EXEC. A
//! batch can be refused only at its first command on data, and is then refused whole.

use std::sync::Arc;

use onetrip_commands::{Once, Op, Reply};
use onetrip_driver::{COMMAND_OVERHEAD_BYTES, Error, Need, Uptime};
use onetrip_protocol::ids::ShardId;
use tokio::sync::oneshot;

use super::state::{Handled, Session};
use crate::door::{Ask, Door, Patience, Verdict, Visitor};

/// A short command takes about so much input.
const LEAST_COMMAND_BYTES: usize = 32;

pub(super) struct Doorway {
    door: Arc<Door>,
    pub visitor: Visitor,
    /// Set while its command waits, or asks again.
    is_waiting: bool,
    /// That of its last command that has asked.
    shard: ShardId,
    /// The command that is being handled has waited in its socket at least since then.
    waiting_since: Option<Uptime>,
    /// How much input has been read beyond that command.
    behind_bytes: usize,
    /// It has asked as no load, and is not prompt only since it has commands under way.
    awaits_drain: bool,
    is_beyond_share: bool,
    /// A batch has had to wait after its beginning, and none has begun since. The next may find
    /// room only for its own beginning, so it is beyond the connection's share.
    has_overdrawn: bool,
    /// To drop it is to have the command that waits ask again.
    interruption: Option<oneshot::Sender<()>>,
}

impl Doorway {
    pub fn new(door: Arc<Door>) -> Doorway {
        Doorway {
            door,
            visitor: Visitor::default(),
            is_waiting: false,
            shard: 0,
            waiting_since: None,
            behind_bytes: 0,
            awaits_drain: false,
            is_beyond_share: false,
            has_overdrawn: false,
            interruption: None,
        }
    }

    pub fn is_in_debt(&self, now: Uptime) -> bool {
        self.door.is_in_debt(self.shard, now)
    }
}

/// How a batch has fared at the door.
#[derive(Clone, Default, PartialEq)]
pub(super) enum Entry {
    #[default]
    NotYet,
    Passed,
    Refused(Error),
}

impl Session {
    /// Says what is known of the next command's wait. See [`Ask::is_beyond_share`].
    pub fn set_wait(&mut self, since: Option<Uptime>, behind_bytes: usize, is_beyond_share: bool) {
        (self.doorway.waiting_since, self.doorway.is_beyond_share) = (since, is_beyond_share);
        (self.doorway.is_waiting, self.doorway.visitor.was_in_line) = (false, false);
        self.doorway.behind_bytes = behind_bytes;
    }

    pub fn is_at_door(&self) -> bool {
        self.doorway.is_waiting && self.suspended.as_ref().is_some_and(|it| !it.behind_earlier)
    }

    /// Its client has hung up behind a command at the door. A loader still wants its replies.
    pub fn note_hang_up(&mut self) {
        if !self.is_bulk_load() && self.deadlines.note_hang_up() {
            self.doorway.interruption = None;
        }
    }

    /// Whether its last command on data was refused for load.
    pub fn was_refused(&self) -> bool {
        self.doorway.visitor.was_refused
    }

    /// Call when replies have been written.
    pub fn time_replies(&mut self) {
        let is_news = self.doorway.visitor.note_answered(self.replies.first_ticket(), self.now);
        // Its command may now have an extra place.
        if self.doorway.visitor.was_in_line && (is_news || self.has_drained_beside_costly()) {
            self.doorway.interruption = None;
        }
    }

    /// Whether its command has been left with nothing ahead of it, and there are only extra places.
    fn has_drained_beside_costly(&self) -> bool {
        let (rooms, shard) = (self.intake.rooms(), self.doorway.shard);
        self.doorway.awaits_drain
            && self.replies.is_empty()
            && self.stream.is_some_and(|stream| {
                rooms.has_extra_room(shard, stream) && !rooms.has_room(shard, stream, Need::Write)
            })
    }

    /// Whether a command that has waited since then would be refused, unless it had room. It is
    /// taken to be for the same shard as the last.
    pub fn is_stale(&self, since: Uptime) -> bool {
        !self.is_patient() && self.doorway.door.is_stale(self.doorway.shard, since, self.now)
    }

    /// `None` if these may be sent now. Otherwise give the call to [`Session::ask_again`].
    pub(super) fn ask_door(
        &mut self,
        ops: &[Op],
        once: Option<&Once>,
    ) -> Result<Option<oneshot::Receiver<()>>, Reply> {
        let token = once.map(|once| &once.token[..]);
        if let Some(Entry::Refused(refusal)) = self.batch.as_ref().map(|batch| &batch.entry) {
            return Err(refusal.clone().into());
        }
        let is_open = self.doorway.door.is_open() && !self.doorway.is_beyond_share;
        let ask = (!is_open).then(|| self.ask_of(ops, token)).flatten();
        self.doorway.awaits_drain = ask.is_some_and(|it| !it.is_prompt && it.need != Need::Spare);
        let verdict = ask.map_or(Verdict::Pass, |ask| self.doorway.door.ask(ask, self.now));
        self.doorway.is_waiting = matches!(verdict, Verdict::Wait(_) | Verdict::Gather(_));
        self.doorway.visitor.note(&verdict, self.replies.next_ticket(), self.now);
        match verdict {
            Verdict::Pass => {
                self.doorway.has_overdrawn &= self.has_batch_begun();
                self.batch.iter_mut().for_each(|batch| batch.entry = Entry::Passed);
                Ok(None)
            }
            Verdict::Wait(call) | Verdict::Gather(call) => {
                self.doorway.has_overdrawn |= self.has_batch_begun();
                Ok(Some(call))
            }
            Verdict::Refuse(refusal) => {
                let is_load = self.is_bulk_load() && self.is_patient();
                self.deadlines.note_refusal(
                    is_load,
                    self.now,
                    self.shared.client.request_timeout(),
                );
                match &mut self.batch {
                    Some(batch) => batch.entry = Entry::Refused(refusal.clone()),
                    None => token.iter().for_each(|token| self.shared.refused_tokens.note(token)),
                }
                Err(refusal.into())
            }
        }
    }

    /// `then` must begin with [`Session::ask_door`].
    pub(super) fn ask_again(
        &mut self,
        call: oneshot::Receiver<()>,
        then: impl FnOnce(&mut Session) -> Handled + Send + 'static,
    ) -> Handled {
        let (interruption, interrupted) = oneshot::channel();
        self.doorway.interruption = Some(interruption);
        let wait = async {
            tokio::select! { biased; _ = call => true, _ = interrupted => false }
        };
        self.after(wait, |session, is_called| {
            session.has_lease &= session.has_right_at(session.now);
            session.doorway.is_beyond_share = false;
            match is_called {
                true => session.doorway.visitor.begin_turn(),
                false => session.doorway.visitor.was_in_line = false,
            }
            then(session)
        })
    }

    /// `None` if they need no leader, or are about to be refused for another reason.
    fn ask_of(&mut self, ops: &[Op], token: Option<&[u8]>) -> Option<Ask> {
        let key = ops.iter().filter(|op| !op.publishes()).flat_map(Op::keys).next()?;
        let writes = ops.iter().any(Op::writes);
        let is_doomed = !self.has_lease
            || self.shared.is_draining()
            || self.batch.as_ref().is_some_and(|batch| batch.has_failed);
        if is_doomed || !writes && self.may_read_nearby() {
            return None;
        }
        self.note_repeats(token.is_some());
        let (shard, stream) = (self.intake.shard_of(key), self.stream());
        self.doorway.shard = shard;
        let is_local = !writes && self.intake.rooms().are_reads_free(shard);
        self.look_for_bulk_load(|it| {
            !is_local && !it.intake.rooms().has_room(shard, stream, Need::Spare)
        });
        let has_begun = self.has_batch_begun();
        let need = match writes {
            _ if self.is_bulk_load() && !self.repeats() && !is_local => Need::Spare,
            true => Need::Write,
            false => Need::Read,
        };
        let since = *self.doorway.waiting_since.get_or_insert(self.now);
        let patience = match !self.is_patient() && !has_begun {
            true if self.is_repeat(token) && !ops[0].blocks() && !is_local => {
                Patience::Repeat(since)
            }
            true => Patience::Since(since),
            false => Patience::Full,
        };
        let Doorway { visitor, behind_bytes, is_beyond_share, has_overdrawn, .. } = &self.doorway;
        let (bytes, under_way) = (ops.iter().map(Op::size).sum::<usize>(), self.replies.len());
        Some(Ask {
            shard,
            stream,
            need,
            patience,
            last_chance: self.last_chance(writes),
            user: self.user(),
            bytes: bytes + COMMAND_OVERHEAD_BYTES,
            weight: 1 + behind_bytes / (bytes + LEAST_COMMAND_BYTES) + under_way,
            was_called: visitor.was_in_line,
            has_turn: visitor.has_turn() || has_begun,
            is_beyond_share: *is_beyond_share || *has_overdrawn && !has_begun,
            is_prompt: visitor.is_prompt(need, under_way, self.now),
            follows_refusal: visitor.was_refused,
        })
    }

    fn has_batch_begun(&self) -> bool {
        self.batch.as_ref().is_some_and(|batch| batch.entry == Entry::Passed)
    }

    fn is_repeat(&self, token: Option<&[u8]>) -> bool {
        match &self.batch {
            Some(batch) => batch.age.is_some(),
            None => token.is_some_and(|token| self.shared.refused_tokens.has(token)),
        }
    }

    fn last_chance(&self, writes: bool) -> Uptime {
        let timeout = self.shared.client.request_timeout();
        self.deadlines.last_chance(self.timed(writes), self.now, timeout)
    }
}
