//! What one Raft entry holds: many writes, laid out so that each reader decodes only its part.
//!
//! ```text
//! clients to acknowledge | operations on the protocol's state | effects on the cells
//! ```
//!
//! An entry crosses between regions once for each follower, so its bytes count four times. Lengths
//! are varints, a session is spelled out only by its first write in the entry, and a reply that a
//! token has just kept is not repeated.
//!
//! A write and its token, which are most of what is logged, are laid out by hand:
//!
//! ```text
//! write  = WRITE | session's number, or SPELLED_OUT and the session | seq | ending
//!        or NEXT_WRITE + session's number | seq, less that of the session's last write | ending
//! ending = seq - completed_below | twice the reply's length, plus one if a token has it
//!        | the reply, unless a token has it
//! token  = KEEP | its id | its header's short form
//! ```
//!
//! Entries are built by leaders and checksummed on the wire and on disk, so one that does not parse
//! is our bug.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut, Bytes};
use onetrip_commands::Effects;
use onetrip_commands::token::TokenId;
use onetrip_commands::transaction::AttemptName;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::causes::{Cause, Marks};
use crate::codec::{self, put_varint, take_varint};
use crate::deadline::RequestSet;
use crate::fence::Fence;
use crate::ids::{ClientId, Index, Region, Regions, ReplicaId, RequestId, Seq, SessionId};
use crate::inline_bytes::InlineBytes;
use crate::prefetch::{prefetch, prefetch_room};
use crate::replica::raft;
use crate::state::IncomingVoter;
use crate::token_headers::LastHeader;
use crate::tokens::TokenOp;

/// A change to the replicated [`State`](crate::state::State). Entries store the variants by number,
/// so a new one goes at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// A request ran, with this reply. It is left out if a `StoreReplies` follows at once.
    ///
    /// It must stay first, since entries have a shorter form of it under its number, `WRITE`.
    Write {
        /// Which request.
        id: RequestId,
        /// Its client has had the replies to all the session's writes below this.
        completed_below: Seq,
        /// The encoded reply, which a repeat of the request gets too.
        reply: InlineBytes,
    },
    /// Every write completed in an earlier term is in the log before this.
    Barrier,
    /// Whose answers clients count from here on.
    NameVoters {
        /// Each region's voter.
        voters: Vec<ReplicaId>,
        /// Set while one of them is being replaced.
        incoming: Option<IncomingVoter>,
    },
    /// The leader's last entry: `transferee` logs the rest of the term.
    Handoff {
        /// The next leader.
        transferee: ReplicaId,
        /// The replicas that are being sent the log as it grows, and how much of it each has
        /// confirmed.
        streaming: Vec<(ReplicaId, Index)>,
    },
    /// Changes which witnesses the tags of one home need.
    NameWitnesses {
        /// The home region.
        home: Region,
        /// A majority of the regions.
        witnesses: Regions,
    },
    /// The session's writes that are not logged yet never will be. The leader does this when one
    /// waits in vain for a write that it follows.
    CloseSession(SessionId),
    /// Drops all that is known of an idle session, and moves the horizon past its birth.
    ForgetSession(SessionId),
    /// See [`Marker::Digest`].
    Digest(u64),
    /// Those of these replies that the state holds leave it. The entry's effects put each in a
    /// cell.
    StoreReplies {
        /// Whose replies.
        session: SessionId,
        /// The numbers of their writes.
        seqs: RangeInclusive<Seq>,
    },
    /// The entry's effects delete the first of [`crate::state::State::needless_replies`].
    DeleteReplies {
        /// How many.
        count: usize,
    },
    /// The shard's age has reached this many milliseconds.
    Age(u64),
    /// A change to the ONCE tokens.
    Token(TokenOp),
    /// See [`Marker::Backup`].
    BackupMarker(u64),
    /// See [`Marker::BackupConfirmation`].
    BackupConfirmation(u64),
    /// Keys are about to be expired by this date.
    Expiring(u64),
    /// The leader's date is this far beyond the shard's age.
    DateLead(u64),
    /// Forgets all of an idle session but its name. It is dated in the future, so the
    /// horizon cannot move past it yet.
    RetireSession(SessionId),
    /// Begins a leader's first entry that has any data. See [`crate::lineage`].
    Nonce(u64),
    /// The entry's effects change the shard's gate. They go to the store at once, since that is
    /// where a node looks to say whether it is ready.
    GateChanged,
    /// Moves the [cutoff](crate::deadline::Replayable::cutoff). The times are by its term's clock.
    Cutoff {
        /// When it was logged.
        now_ms: u64,
        /// The new cutoff.
        until_ms: u64,
    },
    /// Until the next barrier, no writes but these are replayed.
    Backlog(RequestSet),
    /// Takes a write that cannot have completed out of that backlog.
    DropFromBacklog(RequestId),
    /// The fence from here on. No write comes before it in its entry.
    Fence(Box<Fence>),
    /// See [`crate::state::State::stalled`].
    Stalled(Vec<Bytes>),
    /// Another request's effects begin. See [`crate::causes`]. It needs version 0.7.
    Cause {
        /// How many effects the entry has had since its previous cause.
        after_effects: usize,
        /// The date, less that cause's.
        later_ms: u64,
        /// As in a [`Cause`].
        attempt: Option<AttemptName>,
    },
}

/// An entry at which every replica's host is shown the cells exactly as they are. The host's caller
/// chooses the id. A marker changes no state, and is the last thing in its entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Marker {
    /// The cells are to be hashed, so that replicas can be compared.
    Digest(u64),
    /// The cells are to be kept for a backup.
    Backup(u64),
    /// The leader has replied to nobody since that backup's marker, and all other shards have
    /// logged theirs meanwhile.
    BackupConfirmation(u64),
}

impl From<Marker> for Op {
    fn from(marker: Marker) -> Op {
        match marker {
            Marker::Digest(id) => Op::Digest(id),
            Marker::Backup(id) => Op::BackupMarker(id),
            Marker::BackupConfirmation(id) => Op::BackupConfirmation(id),
        }
    }
}

/// The first byte of an [`Op::Write`].
const WRITE: u8 = 0;
/// The first bytes of the short forms, which no variant's number reaches.
const KEEP: u8 = 0x7f;
const NEXT_WRITE: u8 = 0x80;

/// An entry numbers this many of its sessions, from 1. Any more are spelled out each time, to bound
/// the search.
const NUMBERED_SESSIONS: usize = 100;
/// In place of a session's number: the session itself follows.
const SPELLED_OUT: u8 = 0;

/// Gathers the contents of the leader's next entry.
#[derive(Default)]
pub struct Builder {
    clients: Vec<ClientId>,
    /// The last write of each numbered session.
    sessions: Vec<RequestId>,
    ops: Vec<u8>,
    kept: Kept,
    /// That token is an earlier write's, so no reply is compared with it.
    is_kept_by_another: bool,
    marks: Marks,
    effects: Vec<u8>,
}

/// The last [`TokenOp::Keep`] so far in an entry.
#[derive(Default)]
struct Kept {
    /// Where among the operations it ends, unless it has the short form.
    until: Option<usize>,
    header: LastHeader,
}

impl Kept {
    /// Bytes that end with its reply.
    fn bytes<'a>(&'a self, ops: &'a [u8]) -> &'a [u8] {
        self.until.map_or(self.header.get(), |until| &ops[..until])
    }
}

impl Builder {
    /// Has the replicas tell `client` when they hold this entry.
    pub fn notify(&mut self, client: ClientId) {
        if let Err(at) = self.clients.binary_search(&client) {
            self.clients.insert(at, client);
        }
    }

    /// Says that another request's token and reply follow. The entry's size must not tell whether
    /// two clients have had the same reply.
    pub fn begin_write(&mut self) {
        self.is_kept_by_another = true;
    }

    /// Adds an operation. Replicas apply them in this order.
    pub fn push_op(&mut self, op: &Op) {
        self.is_kept_by_another &= !matches!(op, Op::Token(TokenOp::Keep { .. }));
        let (id, completed_below, reply) = match op {
            Op::Write { id, completed_below, reply } => (id, completed_below, reply),
            Op::Token(TokenOp::Keep { id, header }) if LastHeader::has_short_form(header) => {
                self.ops.push(KEEP);
                self.ops.extend_from_slice(&id.0);
                self.kept.until = None;
                return self.kept.header.put(header, &mut self.ops);
            }
            _ => {
                codec::encode_into(op, &mut self.ops);
                if let Op::Token(TokenOp::Keep { .. }) = op {
                    self.kept.until = Some(self.ops.len());
                }
                return;
            }
        };
        let last_seq = match self.sessions.iter().position(|last| last.session == id.session) {
            Some(position) => {
                self.ops.push(NEXT_WRITE + position as u8 + 1);
                std::mem::replace(&mut self.sessions[position], *id).seq
            }
            None => {
                self.ops.extend([WRITE, SPELLED_OUT]);
                codec::encode_into(&id.session, &mut self.ops);
                if self.sessions.len() < NUMBERED_SESSIONS {
                    self.sessions.push(*id);
                }
                0
            }
        };
        put_varint(&mut self.ops, id.seq.wrapping_sub(last_seq));
        put_varint(&mut self.ops, id.seq.wrapping_sub(*completed_below));
        let is_kept = !self.is_kept_by_another && self.kept.bytes(&self.ops).ends_with(reply);
        put_varint(&mut self.ops, (reply.len() as u64) << 1 | u64::from(is_kept));
        if !is_kept {
            self.ops.extend_from_slice(reply);
        }
    }

    /// Puts an operation that is no write or token before all the others.
    pub fn begin_with(&mut self, op: &Op) {
        let encoded = codec::encode(op);
        self.ops.splice(..0, encoded.iter().copied());
        self.kept.until.iter_mut().for_each(|until| *until += encoded.len());
    }

    /// Says what has made the effects that follow.
    pub fn push_cause(&mut self, cause: Cause) {
        codec::encode_into(&self.marks.next(cause), &mut self.ops);
    }

    /// Adds writes to cells. Replicas apply them in this order.
    pub fn push_effects(&mut self, effects: &Effects) {
        self.marks.count(effects.len());
        for (cell, value) in effects {
            put_part(&mut self.effects, cell);
            match value {
                Some(value) => put_part(&mut self.effects, value),
                None => put_varint(&mut self.effects, DELETED),
            }
        }
    }

    /// The effects so far, as [`effect_list`] will find them in the entry.
    pub fn effects(&self) -> &[u8] {
        &self.effects
    }

    /// Starts to fetch the memory for a write with about so many bytes of effects.
    pub fn prefetch(&self, bytes: usize) {
        prefetch(&self.clients);
        prefetch(&self.sessions);
        prefetch_room(&self.ops, 64);
        prefetch_room(&self.effects, bytes);
    }

    /// About how long the entry is so far.
    pub fn bytes(&self) -> usize {
        self.clients.len() * 8 + self.ops.len() + self.effects.len()
    }

    /// Returns the entry's data, and starts the next.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut data = Vec::with_capacity(self.bytes() + 8);
        put_length(&mut data, self.clients.len() * 8);
        self.sessions.clear();
        (self.kept, self.marks) = Default::default();
        self.clients.drain(..).for_each(|client| data.put_u64_le(client));
        put_part(&mut data, &self.ops);
        data.extend_from_slice(&self.effects);
        for buffer in [&mut self.ops, &mut self.effects] {
            buffer.clear();
            buffer.shrink_to(64 << 10);
        }
        data
    }
}

/// In place of a value's length. A true length is written as one more.
const DELETED: u64 = 0;

/// Adds the length of a name or a value.
pub(crate) fn put_length(buffer: &mut Vec<u8>, length: usize) {
    put_varint(buffer, length as u64 + 1);
}

fn put_part(buffer: &mut Vec<u8>, part: &[u8]) {
    put_length(buffer, part.len());
    buffer.extend_from_slice(part);
}

#[inline]
fn take_part<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(data);
    (length != DELETED).then(|| data.split_off(..length as usize - 1).expect("a whole entry"))
}

#[inline]
fn take_number(data: &mut &[u8]) -> u64 {
    take_varint(data).expect("a whole entry")
}

fn take_value<T: DeserializeOwned>(data: &mut &[u8]) -> T {
    let value;
    (value, *data) = codec::decode_prefix(data).expect("a whole operation");
    value
}

/// Raft's own entries are empty, and have three empty parts.
fn parts(mut data: &[u8]) -> [&[u8]; 3] {
    if data.is_empty() {
        return [data; 3];
    }
    [take_part(&mut data).unwrap_or_default(), take_part(&mut data).unwrap_or_default(), data]
}

/// The part of a Raft entry that is ours: nothing, for a change of members.
pub fn data_of(entry: &raft::Entry) -> &[u8] {
    if entry.entry_type == raft::EntryType::EntryNormal { &entry.data } else { &[] }
}

/// The clients that a replica tells once it has this entry on disk.
pub fn clients(data: &[u8]) -> impl Iterator<Item = ClientId> {
    parts(data)[0].chunks_exact(8).map(|mut client| client.get_u64_le())
}

/// The entry's operations, in order.
pub fn ops(data: &[u8]) -> impl Iterator<Item = Op> {
    let all = parts(data)[1];
    let (mut rest, mut kept) = (all, Kept::default());
    let mut sessions = SmallVec::<[RequestId; 16]>::new();
    std::iter::from_fn(move || {
        let (number, follows_last) = match *rest {
            [] => return None,
            [first @ NEXT_WRITE..=u8::MAX, ref after @ ..] => {
                rest = after;
                (first - NEXT_WRITE, true)
            }
            [WRITE, number, ref after @ ..] => {
                rest = after;
                (number, false)
            }
            [KEEP, ref after @ ..] => {
                let (&id, after) = after.split_first_chunk().expect("a whole id");
                (rest, kept.until) = (after, None);
                let header = kept.header.take(&mut rest).expect("a whole header").into();
                return Some(Op::Token(TokenOp::Keep { id: TokenId(id), header }));
            }
            _ => {
                let op = take_value(&mut rest);
                if let Op::Token(TokenOp::Keep { .. }) = op {
                    kept.until = Some(all.len() - rest.len());
                }
                return Some(op);
            }
        };
        let position = usize::from(number).checked_sub(1).unwrap_or_else(|| {
            sessions.push(RequestId { session: take_value(&mut rest), seq: 0 });
            sessions.len() - 1
        });
        let last = &mut sessions[position];
        last.seq = take_number(&mut rest).wrapping_add(if follows_last { last.seq } else { 0 });
        let id = *last;
        let completed_below = id.seq.wrapping_sub(take_number(&mut rest));
        let reply = match take_number(&mut rest) as usize {
            shared if shared & 1 == 1 => {
                let bytes = kept.bytes(all);
                &bytes[bytes.len() - (shared >> 1)..]
            }
            own => rest.split_off(..own >> 1).expect("a whole reply"),
        };
        Some(Op::Write { id, completed_below, reply: reply.into() })
    })
}

/// Each effect: a cell's name, and its value unless it is deleted.
pub fn effects(data: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    let mut rest = parts(data)[2];
    std::iter::from_fn(move || (!rest.is_empty()).then(|| take_effect(&mut rest)))
}

/// The part of an entry's data that holds its effects.
pub fn effect_bytes(data: &[u8]) -> &[u8] {
    parts(data)[2]
}

/// The same, sharing the entry's memory.
pub fn effect_list(data: &Bytes) -> Bytes {
    data.slice_ref(effect_bytes(data))
}

/// Takes the first effect off an [`effect_list`].
#[inline]
pub fn take_effect<'a>(list: &mut &'a [u8]) -> (&'a [u8], Option<&'a [u8]>) {
    (take_part(list).expect("a cell's name"), take_part(list))
}

#[cfg(test)]
mod tests {
    use onetrip_commands::Key;

    use super::*;

    #[test]
    fn entries_read_back_as_built_whatever_their_sessions_and_lengths() {
        let mut builder = Builder::default();
        for sessions in [1, 3, NUMBERED_SESSIONS as u64, 300] {
            let write = |turn: u64| Op::Write {
                id: RequestId {
                    session: SessionId { client: sessions, born_ms: turn % sessions },
                    seq: turn ^ 6,
                },
                completed_below: [0, turn, u64::MAX][turn as usize % 3],
                reply: vec![7; turn as usize % 350][..].into(),
            };
            let keep = |turn: u64| {
                Op::Token(TokenOp::Keep {
                    id: TokenId::of(&Key::user(b"k")),
                    header: [
                        &(turn * 40).to_le_bytes(),
                        &[7; 400][..[0, 7, 8, 20, 56, 57, 400][turn as usize % 7]],
                    ]
                    .concat()[..]
                        .into(),
                })
            };
            let logged: Vec<Op> =
                (0..700).flat_map(|turn| [write(turn), keep(turn), Op::Age(turn)]).collect();
            let values =
                [0, 126, 127, 16_382, 16_383].map(|length| Some(Bytes::from(vec![1; length])));
            let changes: Effects =
                values.into_iter().chain([None]).map(|value| (vec![9], value)).collect();
            logged.iter().for_each(|op| builder.push_op(op));
            builder.push_effects(&changes);
            builder.notify(sessions);

            let data = builder.finish();
            assert!(clients(&data).eq([sessions]));
            assert!(ops(&data).eq(logged));
            assert!(
                effects(&data)
                    .eq(changes.iter().map(|(cell, value)| (&cell[..], value.as_deref())))
            );
        }
    }
}
