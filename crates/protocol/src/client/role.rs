//! Which of a client's two sessions with a shard a request belongs to.
//!
//! Both sessions carry the client's id, because that is where replicas send their answers. So the
//! two must never choose the same birth time or the same ticket for a read, and the client must be
//! able to tell from an answer which of them it is for. This module alone knows how the numbers are
//! divided between the roles. Replicas only compare them and send them back.
//!
//! The role is not a field of [`SessionId`](crate::ids::SessionId), because that type is part of
//! every stored log entry and witness record, which must stay readable.

use crate::message::ClientBody;

/// What a session is used for. [`crate::transaction::Sessions`] says why there are two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// Commands whose keys are all in this shard.
    Plain,
    /// The steps of transactions that span shards.
    Steps,
}

/// No client lives to send this many plain reads to one shard.
const FIRST_STEP_TICKET: u64 = 1 << 48;

impl Role {
    /// The role whose request `answer` is about, or `None` if it is news of the whole shard.
    pub fn of_answer(answer: &ClientBody) -> Option<Role> {
        match *answer {
            ClientBody::Executed { id, .. } | ClientBody::Recorded { id, .. } => {
                Some(Role::of_birth(id.born_ms))
            }
            ClientBody::ReadValue { ticket, .. } | ClientBody::Probed { ticket, .. } => {
                Some(Role::of_ticket(ticket))
            }
            ClientBody::Age(_) | ClientBody::Local { .. } => Some(Role::Plain),
            ClientBody::Matched { .. }
            | ClientBody::Committed { .. }
            | ClientBody::View(_)
            | ClientBody::Candidacy(_)
            | ClientBody::Script { .. }
            | ClientBody::Credit(_)
            | ClientBody::WaitingForKeys
            | ClientBody::FromLeader(_)
            | ClientBody::Full => None,
        }
    }

    pub(crate) fn of_ticket(ticket: u64) -> Role {
        if ticket < FIRST_STEP_TICKET { Role::Plain } else { Role::Steps }
    }

    /// The roles take alternate milliseconds.
    pub(super) fn of_birth(born_ms: u64) -> Role {
        if born_ms.is_multiple_of(2) { Role::Plain } else { Role::Steps }
    }

    /// The first birth time from `earliest_ms` on that a session of this role may have.
    pub(super) fn first_birth_ms(self, earliest_ms: u64) -> u64 {
        if Role::of_birth(earliest_ms) == self { earliest_ms } else { earliest_ms + 1 }
    }

    /// The ticket of this role's first read. Later ones count up from it.
    pub(super) fn first_ticket(self) -> u64 {
        match self {
            Role::Plain => 1,
            Role::Steps => FIRST_STEP_TICKET + 1,
        }
    }
}
