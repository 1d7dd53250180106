//! Reads a client's message, and fetches from memory what the replica will need for it.
//!
//! A request finds its shard's state, a slot in a table and a cell one after another, and each is a
//! wait for memory. So a worker takes several requests through each of those steps together, and
//! their waits overlap. None of this changes any state.

use onetrip_commands::{CommandRef, is_users_program};

use super::Replica;
use super::leader::{LogMark, Sought};
use crate::codec;
use crate::message::{Read, RequestView, ToReplica};
use crate::prefetch::prefetch_value;

/// The request that a client's message carries.
pub enum Carried<'a> {
    /// A write.
    Write(RequestView<'a>),
    /// A read.
    Read(Read),
    /// The message has none, or it is malformed.
    Nothing,
}

impl<'a> Carried<'a> {
    /// Decodes it.
    #[inline]
    pub fn by(message: &ToReplica<&'a [u8]>) -> Carried<'a> {
        match *message {
            ToReplica::Write { request, .. } | ToReplica::ReadersWrite { request, .. } => {
                RequestView::parse(request).map_or(Carried::Nothing, Carried::Write)
            }
            ToReplica::Read { read, .. } | ToReplica::ReadersRead { read, .. } => {
                codec::decode(read).map_or(Carried::Nothing, Carried::Read)
            }
            _ => Carried::Nothing,
        }
    }
}

impl<B> ToReplica<B> {
    fn is_for_witness(&self) -> bool {
        matches!(self, ToReplica::Write { record: true, .. })
    }

    fn is_for_leader(&self) -> bool {
        !matches!(self, ToReplica::Write { execute: None, .. } | ToReplica::Probe { .. })
    }
}

/// A replica that a message will probably leave with nothing for [`Replica::flush`] to do.
pub enum Calm {
    /// The message concerns neither Raft nor the leader.
    AsWitness,
    /// It is a user's plain request, and the leader's log was as this shows.
    AsLeader(LogMark),
}

impl Replica {
    /// Most requests need no flush, which would fetch nearly all of a replica from memory. A wrong
    /// guess here costs only the wait for the next tick.
    pub(crate) fn calm_before<B>(&self, message: &ToReplica<B>, carried: &Carried) -> Option<Calm> {
        let program = match carried {
            // A record concerns Raft only while an append waits for one.
            _ if !message.is_for_leader() => {
                return (!self.held.has_appends()).then_some(Calm::AsWitness);
            }
            Carried::Write(write) => write.command.program,
            Carried::Read(read) => &read.command.program,
            Carried::Nothing => return None,
        };
        self.leader.as_ref().filter(|_| is_users_program(program))?.calm().map(Calm::AsLeader)
    }

    /// Whether the message has indeed left nothing to flush.
    pub(crate) fn is_still(&self, before: Calm) -> bool {
        match before {
            Calm::AsWitness => true,
            Calm::AsLeader(mark) => self.leader.as_ref().and_then(|it| it.calm()) == Some(mark),
        }
    }

    /// The first step, which fetches the replica's own fields.
    pub(crate) fn prefetch_fields<B>(&self, message: &ToReplica<B>) {
        let core = &self.core;
        prefetch_value(&core.id);
        prefetch_value(&core.standing);
        prefetch_value(&self.held);
        prefetch_value(&self.leader);
        prefetch_value(&core.committed.index);
        core.raft.prefetch_term();
        if message.is_for_witness() {
            prefetch_value(&core.settings.regions);
            prefetch_value(&core.counters.witness_accepts);
            prefetch_value(&core.witness);
            core.committed.prefetch_sessions();
        }
    }

    /// The same for its leader, which lies elsewhere.
    pub(crate) fn prefetch_leader<B>(&self, message: &ToReplica<B>) {
        if message.is_for_leader()
            && let Some(leader) = &self.leader
        {
            prefetch_value(&self.core.settings);
            prefetch_value(&self.core.tokens.index);
            leader.prefetch_fields();
        }
    }

    /// The second step, which fetches the slots of the request's keys in the tables.
    pub(crate) fn prefetch_slots<B>(&self, message: &ToReplica<B>, carried: &Carried) -> Sought {
        let (keys, program) = match carried {
            Carried::Write(write) => {
                let CommandRef { keys, program, .. } = &write.command;
                if message.is_for_witness() {
                    self.core.witness.prefetch(keys, program.len());
                    self.core.committed.prefetch_session(write.id.session);
                }
                (&keys[..], *program)
            }
            Carried::Read(Read { command, .. }) => (&command.keys[..], &command.program[..]),
            Carried::Nothing => return Sought::default(),
        };
        let leader = message.is_for_leader().then_some(&self.leader).and_then(Option::as_ref);
        leader.map(|leader| leader.prefetch_slots(&self.core, keys, program)).unwrap_or_default()
    }

    /// The third step fetches the names of the leader's cells, and the fourth their values.
    pub(crate) fn prefetch_cells(&self, sought: &Sought, is_whole: bool) {
        if !sought.is_empty()
            && let Some(leader) = &self.leader
        {
            leader.prefetch_cells(sought, is_whole);
        }
    }
}
