//! What one Raft entry holds: many writes, laid out so that each reader decodes only its part.
//!
//! ```text
//! clients to acknowledge | operations on the protocol's state | effects on the cells
//! ```
//!
//! Entries are built by leaders and checksummed on the wire and on disk, so one that does not parse is
//! our bug.

use bytes::{Buf, BufMut, Bytes};
use onetrip_commands::Effects;
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::ids::{ClientId, Index, Region, Regions, ReplicaId, RequestId, Seq, SessionId};
use crate::state::Twin;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    /// A request ran, with this reply.
    Write {
        id: RequestId,
        completed_below: Seq,
        reply: Bytes,
    },
    /// Every write completed in an earlier term is in the log before this.
    Barrier,
    /// Whose answers clients count from here on.
    NameVoters {
        voters: Vec<ReplicaId>,
        twin: Option<Twin>,
    },
    /// The leader's last entry: `heir` logs the rest of the term.
    Bequest {
        heir: ReplicaId,
        /// The replicas that are being sent the log as it grows, and how much of it each has confirmed.
        streaming: Vec<(ReplicaId, Index)>,
    },
    NameWitnesses {
        home: Region,
        witnesses: Regions,
    },
    CloseSession(SessionId),
    ForgetSession(SessionId),
    /// Every replica hashes its cells as of this entry.
    Digest(u64),
}

#[derive(Default)]
pub struct Builder {
    clients: Vec<ClientId>,
    ops: Vec<u8>,
    effects: Vec<u8>,
}

impl Builder {
    /// Has the replicas tell `client` when they hold this entry.
    pub fn notify(&mut self, client: ClientId) {
        if let Err(at) = self.clients.binary_search(&client) {
            self.clients.insert(at, client);
        }
    }

    pub fn push_op(&mut self, op: &Op) {
        codec::encode_into(op, &mut self.ops);
    }

    pub fn push_effects(&mut self, effects: &Effects) {
        for (cell, value) in effects {
            put_part(&mut self.effects, cell);
            match value {
                Some(value) => put_part(&mut self.effects, value),
                None => self.effects.put_u32_le(DELETED),
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.clients.len() * 8 + self.ops.len() + self.effects.len()
    }

    /// Returns the entry's data, and starts the next.
    pub fn finish(&mut self) -> Vec<u8> {
        let mut data = Vec::with_capacity(self.bytes() + 8);
        data.put_u32_le(self.clients.len() as u32 * 8);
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

const DELETED: u32 = u32::MAX;

fn put_part(buffer: &mut Vec<u8>, part: &[u8]) {
    buffer.put_u32_le(part.len() as u32);
    buffer.extend_from_slice(part);
}

fn take_part<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = data.get_u32_le();
    (length != DELETED).then(|| data.split_off(..length as usize).expect("a whole entry"))
}

/// Raft's own entries are empty, and have three empty parts.
fn parts(mut data: &[u8]) -> [&[u8]; 3] {
    if data.is_empty() {
        return [data; 3];
    }
    [take_part(&mut data).unwrap_or_default(), take_part(&mut data).unwrap_or_default(), data]
}

/// The part of a Raft entry that is ours: nothing, for a change of members.
pub fn data_of(entry: &raft::eraftpb::Entry) -> &[u8] {
    if entry.entry_type == raft::eraftpb::EntryType::EntryNormal { &entry.data } else { &[] }
}

pub fn clients(data: &[u8]) -> impl Iterator<Item = ClientId> {
    parts(data)[0].chunks_exact(8).map(|mut client| client.get_u64_le())
}

pub fn ops(data: &[u8]) -> impl Iterator<Item = Op> {
    let mut rest = parts(data)[1];
    std::iter::from_fn(move || {
        (!rest.is_empty()).then(|| {
            let op;
            (op, rest) = codec::decode_prefix(rest).expect("a whole operation");
            op
        })
    })
}

pub fn effects(data: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    let mut rest = parts(data)[2];
    std::iter::from_fn(move || {
        (!rest.is_empty()).then(|| (take_part(&mut rest).expect("a cell's name"), take_part(&mut rest)))
    })
}
