//! How a [`PeerMessage`] is encoded.
//!
//! Nearly all of them are Raft's appends, heartbeats and acknowledgements. As protobuf, each would
//! repeat the ids of both replicas, and its entries would be copied through a buffer of their own
//! for each follower. So those that use only Raft's usual fields have a shorter form. Any message
//! reads back exactly as it was.

use crate::replica::raft::{Entry, EntryType, Message, MessageType};
use bytes::Bytes;
use protobuf::ProtobufEnum;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ids::{Index, ReplicaId, Term};
use crate::message::{PeerBody, PeerMessage, Recipient};

/// Borrowed for encoding, and owned after decoding.
#[derive(Serialize, Deserialize)]
enum Form<Body, Entries> {
    Usual {
        to: ReplicaId,
        kind: u8,
        term: Term,
        log_term: Term,
        index: Index,
        commit: Index,
        entries: Entries,
    },
    Other(Recipient, Body),
}

/// Encodes each one's term, data and context. Their indexes follow the message's.
struct UsualEntries<'a>(&'a [Entry]);
type DecodedEntries = Vec<(Term, Bytes, Bytes)>;

impl Serialize for UsualEntries<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.iter().map(|entry| (entry.term, &entry.data, &entry.context)))
    }
}

/// Whether [`Form::Usual`] says all of it. The patterns name every field, so that a new one cannot
/// be lost unseen.
fn is_usual(message: &Message) -> bool {
    let Message {
        msg_type: _,
        to: _,
        from: _,
        term: _,
        log_term: _,
        index,
        entries,
        commit: _,
        commit_term: 0,
        snapshot,
        request_snapshot: 0,
        reject: false,
        reject_hint: 0,
        context,
        deprecated_priority: 0,
        priority: 0,
        unknown_fields: _,
        cached_size: _,
    } = message
    else {
        return false;
    };
    let is_usual_entry = |(entry, distance): (&Entry, Index)| {
        let Entry {
            entry_type,
            term: _,
            index: at,
            data: _,
            context: _,
            sync_log,
            unknown_fields: _,
            cached_size: _,
        } = entry;
        *entry_type == EntryType::EntryNormal && *at == index.wrapping_add(distance) && !sync_log
    };
    snapshot.is_none() && context.is_empty() && entries.iter().zip(1..).all(is_usual_entry)
}

impl Serialize for PeerMessage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let form = match (self.to, &self.body) {
            (Recipient::Replica(to), PeerBody::Raft(raft))
                if (raft.from, raft.to) == (self.from.0, to.0) && is_usual(raft) =>
            {
                let Message { term, log_term, index, commit, .. } = *raft;
                let kind = raft.msg_type as u8;
                Form::Usual {
                    to,
                    kind,
                    term,
                    log_term,
                    index,
                    commit,
                    entries: UsualEntries(&raft.entries),
                }
            }
            (to, body) => Form::Other(to, body),
        };
        (self.from, form).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for PeerMessage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<PeerMessage, D::Error> {
        let (from, form): (ReplicaId, Form<PeerBody, DecodedEntries>) =
            Deserialize::deserialize(deserializer)?;
        match form {
            Form::Other(to, body) => Ok(PeerMessage { from, to, body }),
            Form::Usual { to, kind, term, log_term, index, commit, entries } => {
                let msg_type = MessageType::from_i32(kind.into())
                    .ok_or_else(|| D::Error::custom("no such kind"))?;
                let entries =
                    entries.into_iter().zip(1..).map(|((term, data, context), distance)| Entry {
                        term,
                        index: index.wrapping_add(distance),
                        data,
                        context,
                        ..Entry::default()
                    });
                let entries = entries.collect();
                let mut raft = Message {
                    msg_type,
                    term,
                    log_term,
                    index,
                    commit,
                    entries,
                    ..Message::default()
                };
                (raft.from, raft.to) = (from.0, to.0);
                Ok(PeerMessage { from, to: Recipient::Replica(to), body: PeerBody::Raft(raft) })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn an_append_is_short_and_any_change_to_it_reads_back() {
        let changes: [fn(&mut Message); _] = [
            |_| {},
            |raft| raft.msg_type = MessageType::MsgHeartbeat,
            |raft| raft.entries[1].context = "c".into(),
            |raft| raft.from += 2,
            |raft| raft.to += 2,
            |raft| raft.index += 1,
            |raft| raft.commit_term = 1,
            |raft| raft.mut_snapshot().mut_metadata().index = 1,
            |raft| raft.request_snapshot = 1,
            |raft| raft.reject = true,
            |raft| raft.reject_hint = 1,
            |raft| raft.context = "context".into(),
            |raft| raft.priority = 1,
            |raft| raft.entries[1].entry_type = EntryType::EntryConfChangeV2,
        ];
        let (from, to) = (ReplicaId::new(1, 0, 7), ReplicaId::new(2, 1, 8));
        for (number, change) in changes.into_iter().enumerate() {
            let entry =
                |term, index| Entry { term, index, data: "data".into(), ..Entry::default() };
            let mut raft =
                Message { from: from.0, to: to.0, term: 4, log_term: 2, ..Message::default() };
            (raft.msg_type, raft.index, raft.commit) = (MessageType::MsgAppend, 9, 8);
            raft.entries = vec![entry(3, 10), entry(4, 11)].into();
            change(&mut raft);
            let message =
                PeerMessage { from, to: Recipient::Replica(to), body: PeerBody::Raft(raft) };
            let bytes = codec::encode(&message);
            assert_eq!(codec::decode::<PeerMessage>(&bytes).unwrap(), message);
            assert_eq!(bytes.len() < 40, number < 3);
        }
    }
}
