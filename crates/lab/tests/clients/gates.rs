//! Has a leader refuse one chosen command and serve the others, as it does for `restore --match`.

use onetrip_commands::restore::{ClosedTag, GateState};
use onetrip_lab::resp::{Client, Value};
use onetrip_protocol::codec;
use serde::de::DeserializeOwned;

use crate::Cluster;

/// The numbers of the restore's requests, which are pinned.
const BEGIN_RESTORE: u8 = 5;
const GATES: u8 = 16;
const CHANGE_TAG_GATE: u8 = 17;

fn ask<T: DeserializeOwned>(cluster: &Cluster, request: &[u8]) -> T {
    codec::decode(&send(cluster, request)).unwrap()
}

fn send(cluster: &Cluster, request: &[u8]) -> Vec<u8> {
    let mut node = Client::connect(&cluster.node(0).resp).unwrap();
    match node.call(&[&b"ONETRIP"[..], b"BACKUP", request]).unwrap() {
        Value::Bulk(answer) => answer.to_vec(),
        other => panic!("{other:?}"),
    }
}

fn set_all(cluster: &Cluster, to: GateState) {
    for (shard, from) in (0u16..).zip(ask::<Vec<GateState>>(cluster, &[GATES])) {
        assert!(ask::<bool>(cluster, &codec::encode(&(CHANGE_TAG_GATE, shard, from, to))));
    }
}

/// From now on, every command that names this tag gets `TRYAGAIN`.
pub fn close_tag(cluster: &Cluster, tag: &str) {
    set_all(cluster, GateState::TagClosed(ClosedTag::new(tag.as_bytes(), 0, 1)));
}

/// From now on, every command on data does. The cluster must be empty.
pub fn close_all(cluster: &Cluster) {
    send(cluster, &codec::encode(&(BEGIN_RESTORE, 1u64, None::<GateState>)));
}

pub fn open_tag(cluster: &Cluster) {
    set_all(cluster, GateState::TagOpened { pass: 1 });
}

/// The words `ONCE token`, behind which any command gets `TRYAGAIN`, since the token has the pass
/// of a restore that is over.
pub fn refused_once(cluster: &Cluster) -> String {
    close_tag(cluster, "closed");
    open_tag(cluster);
    let token = ClosedTag::new(b"closed", 0, 1).token(0);
    format!("ONCE \"{}\"", String::from_iter(token.iter().map(|byte| format!("\\x{byte:02x}"))))
}
