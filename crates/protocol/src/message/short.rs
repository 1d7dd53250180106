//! How requests and answers are encoded on a link between two nodes.
//!
//! A write and a read make about ten such messages between regions. Both ends know which node and
//! which client are speaking, and the item around a message has its length. So these forms leave
//! all that out. Any message reads back exactly as it was.
//!
//! ```text
//! request = WRITE + flags | execute? | (script | length)? | the request without its client's id
//!         | READ | view | the read without its client's id
//!         | any ToReplica
//! answer  = the replica's id without its node | body
//! body    = EXECUTED + flags | id | position | reply
//!         | VALUE + flags | ticket | position | logged_up_to | reply
//!         | any ClientBody
//! ```

use bytes::Bytes;
use serde::Deserialize;

use super::{Advice, ClientBody, ToClient, ToReplica, WriteResult};
use crate::codec::{self, encode_into};
use crate::ids::{ClientId, NodeId, ReplicaId};

// An enum's encoding begins with its variant's number, which is below these.
const WRITE: u8 = 0x80;
const READ: u8 = 0x90;
const EXECUTED: u8 = 0x80;
const VALUE: u8 = 0x90;

/// The receiver copies a request to put the client's id back. For a longer one that does not pay.
const LONGEST_SHORTENED_BYTES: usize = 4 << 10;
/// The low bytes of a replica's id. The others are its node.
const REPLICA_BYTES: usize = 6;

fn first_byte<const N: usize>(kind: u8, flags: [bool; N]) -> u8 {
    (0..N).fold(kind, |byte, bit| byte | u8::from(flags[bit]) << bit)
}

fn split_first_byte(bytes: &[u8]) -> Option<(u8, [bool; 3], &[u8])> {
    let (&byte, rest) = bytes.split_first()?;
    Some((byte & 0xf0, [0, 1, 2].map(|bit| byte >> bit & 1 == 1), rest))
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = codec::decode_prefix(bytes).ok()?;
    Some(value)
}

fn with_id<'a>(client: ClientId, rest: &[u8], scratch: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    scratch.clear();
    scratch.extend_from_slice(&client.to_le_bytes());
    scratch.extend_from_slice(Some(rest).filter(|it| it.len() <= LONGEST_SHORTENED_BYTES)?);
    Some(scratch)
}

impl ToReplica {
    /// Appends its form on a link from `client`.
    pub fn encode_short(&self, client: ClientId, out: &mut Vec<u8>) {
        const ID_BYTES: usize = size_of::<ClientId>();
        let is_usual = |request: &[u8]| {
            request.len() <= LONGEST_SHORTENED_BYTES && request.starts_with(&client.to_le_bytes())
        };
        let (before, script, after, record, execute) = match self {
            ToReplica::Write { request, record, execute } if is_usual(request) => {
                (request, None, &[][..], record, execute)
            }
            ToReplica::AbridgedWrite { before, script, after, record, execute }
                if is_usual(before) =>
            {
                (before, Some(script), &after[..], record, execute)
            }
            ToReplica::Read { read, view } if is_usual(read) => {
                encode_into(&(READ, view), out);
                return out.extend_from_slice(&read[ID_BYTES..]);
            }
            _ => return encode_into(self, out),
        };
        out.push(first_byte(WRITE, [*record, execute.is_some(), script.is_some()]));
        execute.inspect(|execute| encode_into(execute, out));
        script.inspect(|script| encode_into(&(script, before.len() - ID_BYTES), out));
        out.extend_from_slice(&before[ID_BYTES..]);
        out.extend_from_slice(after);
    }

    /// Undoes [`ToReplica::encode_short`]. A request is put together again in `scratch`.
    pub fn decode_short<'a>(
        bytes: &'a [u8],
        client: ClientId,
        scratch: &'a mut Vec<u8>,
    ) -> Option<ToReplica<&'a [u8]>> {
        match split_first_byte(bytes)? {
            (WRITE, [record, has_execute, has_script], mut rest) => {
                let execute = if has_execute { Some(take(&mut rest)?) } else { None };
                if !has_script {
                    return Some(ToReplica::Write {
                        request: with_id(client, rest, scratch)?,
                        record,
                        execute,
                    });
                }
                let (script, before) = take(&mut rest)?;
                let (before, after) = (with_id(client, before, scratch)?, rest);
                Some(ToReplica::AbridgedWrite { before, script, after, record, execute })
            }
            (READ, _, mut rest) => {
                let view = take(&mut rest)?;
                Some(ToReplica::Read { read: with_id(client, rest, scratch)?, view })
            }
            _ => codec::decode(bytes).ok(),
        }
    }
}

impl ToClient {
    /// Appends its form on a link from its replica's node.
    pub fn encode_short(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.from.0.to_le_bytes()[..REPLICA_BYTES]);
        match &self.body {
            ClientBody::Executed { id, result: WriteResult::Reply(reply), position, advice } => {
                let first = first_byte(EXECUTED, [advice.at_home, advice.hot]);
                encode_into(&(first, id, position), out);
                out.extend_from_slice(reply);
            }
            ClientBody::ReadValue {
                ticket,
                result: WriteResult::Reply(reply),
                position,
                logged_up_to,
                should_be_logged,
            } => {
                let first = first_byte(VALUE, [*should_be_logged]);
                encode_into(&(first, ticket, position, logged_up_to), out);
                out.extend_from_slice(reply);
            }
            body => encode_into(body, out),
        }
    }

    /// Undoes [`ToClient::encode_short`], for what has come from `node`.
    pub fn decode_short(bytes: &[u8], node: NodeId) -> Option<ToClient> {
        let ((low, bytes), mut from) = (bytes.split_at_checked(REPLICA_BYTES)?, [0; 8]);
        from[..REPLICA_BYTES].copy_from_slice(low);
        from[REPLICA_BYTES..].copy_from_slice(&node.to_le_bytes());
        // A copy, since the reply may be kept for long, and must not keep a whole frame alive.
        let reply = |rest: &[u8]| WriteResult::Reply(Bytes::copy_from_slice(rest));
        let body = match split_first_byte(bytes)? {
            (EXECUTED, [at_home, hot, _], mut rest) => {
                let ((id, position), advice) = (take(&mut rest)?, Advice { at_home, hot });
                ClientBody::Executed { id, result: reply(rest), position, advice }
            }
            (VALUE, [should_be_logged, ..], mut rest) => {
                let (ticket, position, logged_up_to) = take(&mut rest)?;
                let result = reply(rest);
                ClientBody::ReadValue { ticket, result, position, logged_up_to, should_be_logged }
            }
            _ => codec::decode(bytes).ok()?,
        };
        Some(ToClient { from: ReplicaId(u64::from_le_bytes(from)), body })
    }
}
