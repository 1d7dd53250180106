//! The session in which a client numbers its writes to one shard, and when it is replaced.
//!
//! A session is named by its client and its birth time, and is never registered: the shard learns
//! of it from its first write. The shard forgets idle sessions and refuses their writes from then
//! on, so the client starts a new session well before that could happen.

use onetrip_commands::Key;

use super::Role;
use crate::ids::{ClientId, Now, SessionId};
use crate::line::Line;
use crate::settings::{ClientSettings, TICK_US};

pub struct Session {
    id: SessionId,
    role: Role,
    /// None until it is first written in, and again once the shard has refused it.
    last_write_us: Option<u64>,
    /// The shard refuses new sessions born before this. Once known it runs on with the ticks, as
    /// the shard's does, or a client whose clock is far behind would be refused again and again.
    horizon_ms: Option<u64>,
}

impl Session {
    pub fn new(client: ClientId, role: Role) -> Session {
        Session {
            id: SessionId { client, born_ms: role.first_birth_ms(0) },
            role,
            last_write_us: None,
            horizon_ms: None,
        }
    }

    pub fn id(&self) -> SessionId {
        self.id
    }

    /// The lines that this session keeps in order for a command of `stream`. Steps are in none: the
    /// coordinator orders the transactions, and a release must not wait for a lock on another key.
    pub fn lines<'k>(&self, stream: u64, keys: &'k [Key]) -> impl Iterator<Item = Line> + use<'k> {
        Line::all(stream, if self.role == Role::Plain { keys } else { &[] })
    }

    /// Starts a new session if the shard has refused the old one, or might soon forget it.
    /// `is_drained` says that all its writes are complete.
    pub fn for_write(
        &mut self,
        now: Now,
        settings: &ClientSettings,
        is_drained: bool,
    ) -> SessionId {
        let is_idle = |last_us| now.mono_us > last_us + settings.rotate_idle_us && is_drained;
        if self.last_write_us.is_none_or(is_idle) {
            let earliest_ms =
                now.wall_ms.max(self.id.born_ms + 1).max(self.horizon_ms.unwrap_or(0));
            self.id.born_ms = self.role.first_birth_ms(earliest_ms);
        }
        self.last_write_us = Some(now.mono_us);
        self.id
    }

    /// The session, if a write would now be made in it too.
    pub fn if_in_use(&self, now: Now, settings: &ClientSettings) -> Option<SessionId> {
        let is_recent = |last_us| now.mono_us <= last_us + settings.rotate_idle_us;
        self.last_write_us.is_some_and(is_recent).then_some(self.id)
    }

    /// The shard has refused `session` for good. True if that is the current one.
    pub fn end(&mut self, session: SessionId, horizon_ms: Option<u64>) -> bool {
        self.horizon_ms = self.horizon_ms.max(horizon_ms);
        if session == self.id {
            self.last_write_us = None;
        }
        session == self.id
    }

    pub fn tick(&mut self) {
        if let Some(horizon_ms) = &mut self.horizon_ms {
            *horizon_ms = horizon_ms.saturating_add(TICK_US / 1000);
        }
    }
}
