//! Takes a connection's commands through the [door](crate::door).
//!
//! A command asks by its first key, before anything is made of it. A block asks at its EXEC. A
//! batch can be refused only at its first command on data, and is then refused whole.

use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::{Once, Op, Reply};
use onetrip_driver::{Error, Need, Uptime};
use tokio::sync::oneshot;

use super::state::{Handled, Session};
use crate::door::{Ask, Door, Patience, Rank, Verdict};

/// A connection that is called may send so many commands before it queues again.
const TURN_COMMANDS: usize = 16;
/// Longer than any round trip, and shorter than the backlog that a shard's sessions hold.
const PROMPT_WITHIN: Duration = Duration::from_millis(500);

pub(super) struct Doorway {
    pub door: Arc<Door>,
    /// Set while its command waits, or asks again.
    is_waiting: bool,
    rank: Option<Rank>,
    /// Its last command on data was refused.
    was_refused: bool,
    turn_left: usize,
    /// The command that is being handled has waited in its socket at least since then.
    waiting_since: Option<Uptime>,
    is_beyond_share: bool,
    /// A batch has had to wait after its beginning, and none has begun since. The next may find
    /// room only for its own beginning, so it is beyond the connection's share.
    has_overdrawn: bool,
    /// The ticket of a command that is being timed, and when it passed.
    timed: Option<(u64, Uptime)>,
    /// The last of those was answered in [`PROMPT_WITHIN`].
    was_prompt: bool,
    /// To drop it is to have the command that waits ask again.
    interruption: Option<oneshot::Sender<()>>,
}

impl Doorway {
    pub fn new(door: Arc<Door>) -> Doorway {
        Doorway {
            door,
            has_overdrawn: false,
            timed: None,
            was_prompt: false,
            interruption: None,
            is_waiting: false,
            rank: None,
            was_refused: false,
            turn_left: 0,
            waiting_since: None,
            is_beyond_share: false,
        }
    }

    pub fn end_turn(&mut self) {
        self.turn_left = 0;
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
    pub fn set_wait(&mut self, since: Option<Uptime>, is_beyond_share: bool) {
        (self.doorway.waiting_since, self.doorway.is_beyond_share) = (since, is_beyond_share);
        (self.doorway.is_waiting, self.doorway.rank) = (false, None);
    }

    pub fn is_at_door(&self) -> bool {
        self.doorway.is_waiting && self.suspended.as_ref().is_some_and(|it| !it.behind_earlier)
    }

    /// Its input has ended behind a command at the door. A loader still wants its replies.
    pub fn note_hang_up(&mut self) {
        if !self.is_bulk_load() && self.deadlines.note_hang_up() {
            self.doorway.interruption = None;
        }
    }

    /// Whether its last command on data was refused for load.
    pub fn was_refused(&self) -> bool {
        self.doorway.was_refused
    }

    /// Call when replies have been written.
    pub fn time_replies(&mut self) {
        let first = self.replies.first_ticket();
        if let Some((_, at)) = self.doorway.timed.take_if(|(ticket, _)| *ticket < first) {
            self.doorway.was_prompt = self.now < at + PROMPT_WITHIN;
        }
    }

    /// See [`Ask::is_prompt`].
    fn is_prompt(&self) -> bool {
        let Doorway { timed, was_prompt, .. } = self.doorway;
        self.replies.is_empty()
            || was_prompt && timed.is_none_or(|(_, at)| self.now < at + PROMPT_WITHIN)
    }

    /// Whether a command that has waited since then would be refused, unless it had room.
    pub fn is_stale(&self, since: Uptime) -> bool {
        !self.is_patient() && self.doorway.door.is_stale(since, self.now)
    }

    /// `None` if these may be sent now. Otherwise give the call to [`Session::ask_again`].
    pub(super) fn ask_door(
        &mut self,
        ops: &[Op],
        once: Option<&Once>,
    ) -> Result<Option<oneshot::Receiver<()>>, Reply> {
        let (rank, token) = (self.doorway.rank.take(), once.map(|once| &once.token[..]));
        if let Some(Entry::Refused(refusal)) = self.batch.as_ref().map(|batch| &batch.entry) {
            return Err(refusal.clone().into());
        }
        let is_open = self.doorway.door.is_open() && !self.doorway.is_beyond_share;
        let ask = (!is_open).then(|| self.ask_of(ops, token, rank)).flatten();
        let verdict = ask.map_or(Verdict::Pass, |ask| self.doorway.door.ask(ask, self.now));
        self.doorway.is_waiting = matches!(verdict, Verdict::Wait(..));
        match verdict {
            Verdict::Pass => {
                self.doorway.was_refused = false;
                self.doorway.timed.get_or_insert((self.replies.next_ticket(), self.now));
                self.doorway.turn_left = self.doorway.turn_left.saturating_sub(1);
                self.doorway.has_overdrawn &= self.has_batch_begun();
                self.batch.iter_mut().for_each(|batch| batch.entry = Entry::Passed);
                Ok(None)
            }
            Verdict::Wait(rank, call) => {
                self.doorway.rank = rank;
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
                self.doorway.was_refused = true;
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
            tokio::select! { biased; _ = call => {} _ = interrupted => {} }
        };
        self.after(wait, |session, ()| {
            session.has_lease &= session.has_right_at(session.now);
            (session.doorway.turn_left, session.doorway.is_beyond_share) = (TURN_COMMANDS, false);
            then(session)
        })
    }

    /// `None` if they need no leader, or are about to be refused for another reason.
    fn ask_of(&mut self, ops: &[Op], token: Option<&[u8]>, rank: Option<Rank>) -> Option<Ask> {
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
        let is_local = !writes && self.intake.are_reads_free(shard);
        self.look_for_bulk_load(|it| !is_local && !it.intake.has_room(shard, stream, Need::Spare));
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
        let has_turn = self.doorway.turn_left > 0 || has_begun;
        let user = self.user();
        let is_beyond_share =
            self.doorway.is_beyond_share || self.doorway.has_overdrawn && !has_begun;
        let is_prompt = self.is_prompt();
        Some(Ask {
            shard,
            stream,
            need,
            patience,
            last_chance: self.last_chance(writes),
            user,
            rank,
            has_turn,
            is_beyond_share,
            is_prompt,
            follows_refusal: self.doorway.was_refused,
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
        self.timed(writes).map_or(self.now, |it| self.deadlines.last_chance(it, self.now, timeout))
    }
}
