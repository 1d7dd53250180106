//! Pins the protocol's messages, and what its replicas store.

use onetrip_commands::Effects;
use onetrip_pins::{DATA, Pins, WIRE};
use onetrip_protocol::codec;
use onetrip_protocol::entry::{self, Builder, Op};
use onetrip_protocol::forwarding::Forwarding;
use onetrip_protocol::ids::{ReplicaId, RequestId, SessionId};
use onetrip_protocol::lineage::Lineage;
use onetrip_protocol::message::{PeerMessage, Read, Request, ToClient, ToReplica};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::replica::{StreamedRecord, split_stream};
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_protocol::tokens::TokenOp;

#[test]
fn pins_messages() {
    let mut pins = Pins::new("messages", &[WIRE]);
    pins.sent::<ToReplica>("ToReplica");
    pins.sent::<Read>("Read");
    pins.sent::<ToClient>("ToClient");
    pins.sent::<PeerMessage>("PeerMessage");
    pins.sent::<Forwarding>("Forwarding");
    pins.check();
}

#[test]
fn pins_short_forms() {
    let mut pins = Pins::new("short-forms", &[WIRE]);
    for (label, mut request) in pins.samples::<ToReplica>() {
        if let ToReplica::Write { request: bytes, .. }
        | ToReplica::AbridgedWrite { before: bytes, .. }
        | ToReplica::Read { read: bytes, .. } = &mut request
        {
            *bytes = [&5u64.to_le_bytes()[..], bytes].concat().into();
        }
        let (mut short, mut scratch) = (Vec::new(), Vec::new());
        request.encode_short(5, &mut short);
        (0..short.len())
            .for_each(|cut| _ = ToReplica::decode_short(&short[..cut], 5, &mut scratch));
        let decoded = ToReplica::decode_short(&short, 5, &mut scratch).unwrap();
        assert_eq!(codec::encode(&decoded), codec::encode(&request));
        pins.bytes("short-request", &label, short);
    }
    for (label, answer) in pins.samples::<ToClient>() {
        let mut short = Vec::new();
        answer.encode_short(&mut short);
        (0..short.len()).for_each(|cut| _ = ToClient::decode_short(&short[..cut], 0));
        assert_eq!(ToClient::decode_short(&short, answer.from.node()), Some(answer));
        pins.bytes("short-answer", &label, short);
    }
    pins.check();
}

#[test]
fn pins_replica_state() {
    let mut pins = Pins::new("replica", &[DATA, WIRE]);
    for (label, mut state) in pins.samples::<State>() {
        if !state.stalled.is_empty() && !state.fence.is_empty() {
            pins.bytes("StalledState", &label, codec::encode(&state));
        }
        state.stalled.clear();
        pins.bytes("FencedState", &label, codec::encode(&state));
        state.fence = Default::default();
        pins.bytes("State", &label, codec::encode(&state));
    }
    pins.keep_released("type State ");
    for root in ["State", "FencedState", "StalledState"] {
        pins.reads(root, |bytes| codec::decode::<State>(bytes).is_ok());
    }
    pins.constant("state-cell", STATE_CELL);
    // A witness's record is its term and these bytes.
    pins.stored::<Request>("Request");
    pins.sent::<ClusterMap>("ClusterMap");
    pins.reads("ClusterMap", |bytes| ClusterMap::decode_stored(bytes).is_ok());

    // Feed cursors hold history ids too.
    let mut lineage = Lineage::default();
    lineage.extend(7, &entry_of(&[Op::Nonce(9)]));
    let (cell, ended) = lineage.extend(8, &[]).unwrap();
    pins.constant("history", [&cell[..], &ended].concat());
    pins.check();
}

#[test]
fn pins_stream_of_records() {
    let mut pins = Pins::new("stream", &[DATA]);
    let record = StreamedRecord { shard: 258, replica: ReplicaId(7), term: 300, body: b"request" };
    let mut batch = Vec::new();
    (0..2).for_each(|_| record.encode_into(&mut batch));
    pins.bytes("batch", "two", batch);
    pins.reads("batch", |bytes| {
        let found = split_stream([bytes.to_vec().into()]).unwrap_or_default();
        found.into_iter().eq([((258, ReplicaId(7)), vec![(300, "request".into()); 2])])
    });
    pins.check();
}

#[test]
fn pins_entries() {
    let mut pins = Pins::new("entries", &[DATA, WIRE]);
    let mut ops = Vec::new();
    for (label, op) in pins.samples::<Op>() {
        pins.bytes("op", &label, entry_of(std::slice::from_ref(&op)));
        ops.push(op);
    }
    pins.reads("op", |data| entry::ops(data).count() == 1);

    // A session is spelled out once, and a reply that a token has just kept is not repeated.
    let keep = ops.into_iter().find(|op| matches!(op, Op::Token(TokenOp::Keep { .. }))).unwrap();
    let write = |seq, reply: &[u8]| Op::Write {
        id: RequestId { session: SessionId { client: 5, born_ms: 300 }, seq },
        completed_below: 200,
        reply: reply.into(),
    };
    let ops = [write(201, b"first"), keep, write(202, &[0x10, 0x01])];
    let effects: Effects = vec![(b"set".into(), Some("value".into())), (b"deleted".into(), None)];
    let mut builder = Builder::default();
    builder.notify(5);
    ops.iter().for_each(|op| builder.push_op(op));
    builder.push_effects(&effects);
    pins.bytes("entry", "writes", builder.finish());
    pins.reads("entry", |data| {
        let written = effects.iter().map(|(cell, value)| (&cell[..], value.as_deref()));
        entry::clients(data).eq([5])
            && entry::ops(data).eq(ops.clone())
            && entry::effects(data).eq(written)
    });

    // A token's header is written by how it differs from the last.
    let Op::Token(TokenOp::Keep { id, .. }) = ops[1] else { unreachable!() };
    let keep = |header: &[u8]| Op::Token(TokenOp::Keep { id, header: header.into() });
    let ops = [keep(b"a life, one time: +OK"), keep(b"a life, two time: :12"), write(201, b":12")];
    // Releases before 0.7.0 compared more of it, which their readers do not rely on.
    pins.keep_released("bytes tokens two ");
    pins.bytes("tokens", "two-by-their-times", entry_of(&ops));
    pins.reads("tokens", |data| entry::ops(data).eq(ops.clone()));
    pins.check();
}

fn entry_of(ops: &[Op]) -> Vec<u8> {
    let mut builder = Builder::default();
    ops.iter().for_each(|op| builder.push_op(op));
    builder.finish()
}
