//! Carries [receipts](Receipt) ahead of all else that nodes say to each other.
//!
//! A welcome has the dialer's, so that a dialer hears an objection before it sends anything. That
//! covers every connection that has carried data since a snapshot, since a revert breaks those. An
//! idle one survives it. So a link also sends the receiver's receipt, whenever that has changed, in
//! a frame of its own ahead of the next messages. It sends its own node's [`Timestamp`] likewise,
//! and behind a welcome.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use onetrip_protocol::codec::{self, Malformed};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{Receipt, Timestamp};
use parking_lot::RwLock;
use serde::Serialize;

use crate::frame::{self, HEADER_BYTES};

/// The first byte of a payload that is a receipt. No item begins with it.
const RECEIPT: u8 = 3;
/// The same for a timestamp.
const TIMESTAMP: u8 = 11;

/// The clock of a node, as its links use it.
pub trait Timekeeper: Send + Sync {
    /// What is to go ahead of the messages that are sent now.
    fn show(&self) -> Timestamp;
    /// Takes a peer's timestamp. No message behind it is delivered until this returns.
    fn hear(&self, from: NodeId, stamp: Timestamp);
}

type Check = Box<dyn Fn(NodeId, Receipt) + Send + Sync>;

/// A node's receipts for its peers, and its check of theirs.
#[derive(Default)]
pub struct Receipts {
    for_peers: RwLock<HashMap<NodeId, Receipt>>,
    check: OnceLock<Check>,
    timekeeper: OnceLock<Arc<dyn Timekeeper>>,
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

    /// Has links carry timestamps from now on. Call this once.
    pub fn keep_time_with(&self, timekeeper: Arc<dyn Timekeeper>) {
        assert!(self.timekeeper.set(timekeeper).is_ok(), "a node has one clock");
    }

    /// `None` until the node has one.
    pub fn timekeeper(&self) -> Option<&dyn Timekeeper> {
        self.timekeeper.get().map(Arc::as_ref)
    }

    pub(crate) fn for_peer(&self, node: NodeId) -> Option<Receipt> {
        self.for_peers.read().get(&node).copied()
    }

    pub(crate) fn check(&self, from: NodeId, receipt: Receipt) {
        self.check.get().inspect(|check| check(from, receipt));
    }
}

pub(crate) fn frame_of(receipt: Receipt) -> Vec<u8> {
    marked_frame(RECEIPT, &receipt)
}

pub(crate) fn frame_of_timestamp(stamp: Timestamp) -> Vec<u8> {
    marked_frame(TIMESTAMP, &stamp)
}

pub(crate) fn marked_frame(first_byte: u8, content: &impl Serialize) -> Vec<u8> {
    let mut frame = Vec::with_capacity(64);
    frame.extend([0; HEADER_BYTES]);
    frame.push(first_byte);
    codec::encode_into(content, &mut frame);
    frame::write_header(&mut frame);
    frame
}

/// `None` if the payload is no timestamp.
pub(crate) fn parse_timestamp(payload: &[u8]) -> Result<Option<Timestamp>, Malformed> {
    payload.strip_prefix(&[TIMESTAMP]).map(codec::decode).transpose()
}

/// `None` if the payload is no receipt.
pub(crate) fn parse(payload: &[u8]) -> Result<Option<Receipt>, Malformed> {
    payload.strip_prefix(&[RECEIPT]).map(codec::decode).transpose()
}
