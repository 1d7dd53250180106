//! Carries [receipts](Receipt) ahead of all else that nodes say to each other.
//!
//! A welcome has the dialer's, so that a dialer hears an objection before it sends anything. That
//! covers every connection that has carried data since a snapshot, since a revert breaks those. An
//! idle one survives it. So a link also sends the receiver's receipt, whenever that has changed, in
//! a frame of its own ahead of the next messages.

use std::sync::OnceLock;

use foldhash::HashMap;
use onetrip_protocol::codec::{self, Malformed};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::Receipt;
use parking_lot::RwLock;

use crate::frame::{self, HEADER_BYTES};

/// The first byte of a payload that is a receipt. No item begins with it.
const RECEIPT: u8 = 3;

type Check = Box<dyn Fn(NodeId, Receipt) + Send + Sync>;

/// A node's receipts for its peers, and its check of theirs.
#[derive(Default)]
pub struct Receipts {
    for_peers: RwLock<HashMap<NodeId, Receipt>>,
    check: OnceLock<Check>,
}

impl Receipts {
    /// Replaces what the peers are shown.
    pub fn set(&self, for_peers: impl Iterator<Item = (NodeId, Receipt)>) {
        let for_peers = for_peers.collect();
        *self.for_peers.write() = for_peers;
    }

    /// Has `check` called with each receipt that a peer shows. Nothing more is read from or written
    /// to that connection until it returns. Call this once, before any peer is dialled or served.
    pub fn check_with(&self, check: impl Fn(NodeId, Receipt) + Send + Sync + 'static) {
        assert!(self.check.set(Box::new(check)).is_ok(), "a node has one check");
    }

    pub(crate) fn for_peer(&self, node: NodeId) -> Option<Receipt> {
        self.for_peers.read().get(&node).copied()
    }

    pub(crate) fn check(&self, from: NodeId, receipt: Receipt) {
        self.check.get().inspect(|check| check(from, receipt));
    }
}

pub(crate) fn frame_of(receipt: Receipt) -> Vec<u8> {
    let mut frame = [&[0; HEADER_BYTES][..], &[RECEIPT]].concat();
    codec::encode_into(&receipt, &mut frame);
    frame::write_header(&mut frame);
    frame
}

/// `None` if the payload holds items.
pub(crate) fn parse(payload: &[u8]) -> Result<Option<Receipt>, Malformed> {
    payload.strip_prefix(&[RECEIPT]).map(codec::decode).transpose()
}
