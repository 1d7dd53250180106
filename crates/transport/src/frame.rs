//! The bytes on a connection. All integers are little-endian.
//!
//! ```text
//! frame = length: u32, crc32 of payload: u32, payload
//! item  = shard: u16, length: u32, message
//! ```
//!
//! On a link a payload is a run of items, and an empty one says "I hear you".

use bytes::{Buf, Bytes, BytesMut};
use onetrip_protocol::codec::{self, Malformed};
use onetrip_protocol::ids::ShardId;
use serde::Serialize;

use crate::Error;

/// Stands in for the shard in items that concern the node itself.
pub const NODE_CHANNEL: ShardId = ShardId::MAX;

pub(crate) const HEADER_BYTES: usize = 8;
const ITEM_HEADER_BYTES: usize = 6;
pub(crate) const MAX_FRAME_BYTES: usize = 128 << 20;

/// Items on their way out. Reuse one: it keeps its memory.
#[derive(Clone, Debug, Default)]
pub struct Batch(Vec<u8>);

impl Batch {
    pub fn of<T: Serialize + ?Sized>(shard: ShardId, message: &T) -> Batch {
        let mut batch = Batch::default();
        batch.push(shard, message);
        batch
    }

    pub fn push<T: Serialize + ?Sized>(&mut self, shard: ShardId, message: &T) {
        push_item(&mut self.0, shard, |buffer| codec::encode_into(message, buffer));
    }

    /// Adds a message that is already encoded.
    pub fn push_encoded(&mut self, shard: ShardId, message: &[u8]) {
        push_item(&mut self.0, shard, |buffer| buffer.extend_from_slice(message));
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn first_shard(&self) -> Option<ShardId> {
        split_item(&self.0).map(|(shard, ..)| shard)
    }

    /// Runs of whole items, each cut as soon as it is over `bytes`. An item longer than that comes alone.
    pub(crate) fn pieces(&self, bytes: usize) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let mut after = if rest.len() > bytes { rest } else { &[] };
            while !after.is_empty() && rest.len() - after.len() <= bytes {
                let (_, item, next) = split_item(after)?;
                if item.len() > bytes && after.len() < rest.len() {
                    break;
                }
                after = next;
            }
            rest.split_off(..rest.len() - after.len()).filter(|piece| !piece.is_empty())
        })
    }
}

pub(crate) fn push_item(buffer: &mut Vec<u8>, shard: ShardId, write: impl FnOnce(&mut Vec<u8>)) {
    buffer.extend_from_slice(&shard.to_le_bytes());
    buffer.extend_from_slice(&[0; 4]);
    let start = buffer.len();
    write(buffer);
    let length = (buffer.len() - start) as u32;
    buffer[start - 4..start].copy_from_slice(&length.to_le_bytes());
}

/// Items as received. Invariant: their lengths add up, so walking them cannot fail.
#[derive(Clone, Debug)]
pub struct Frame(Bytes);

impl Frame {
    pub fn parse(payload: Bytes) -> Result<Frame, Malformed> {
        let mut rest = &payload[..];
        while !rest.is_empty() {
            (_, _, rest) = split_item(rest).ok_or(Malformed { what: "frame" })?;
        }
        Ok(Frame(payload))
    }

    /// Each message with its shard. The messages share the frame's memory.
    pub fn items(&self) -> impl Iterator<Item = (ShardId, Bytes)> {
        self.slices().map(|(shard, message)| (shard, self.0.slice_ref(message)))
    }

    /// As [`Frame::items`], borrowed, which spares the reference counting.
    pub fn slices(&self) -> impl Iterator<Item = (ShardId, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (shard, message, after) = split_item(rest)?;
            rest = after;
            Some((shard, message))
        })
    }

    /// The items that `keep` returns true for. It is asked once about each, in order.
    pub(crate) fn filtered(self, mut keep: impl FnMut(ShardId, &[u8]) -> bool) -> Frame {
        let mut items = self.slices();
        let Some(dropped) = items.position(|(shard, message)| !keep(shard, message)) else {
            drop(items);
            return self;
        };
        let mut kept = Batch::default();
        for (shard, message) in self.slices().take(dropped).chain(items.filter(|&(s, m)| keep(s, m))) {
            kept.push_encoded(shard, message);
        }
        kept.into()
    }

    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

impl From<Batch> for Frame {
    fn from(batch: Batch) -> Frame {
        Frame(batch.0.into())
    }
}

fn split_item(bytes: &[u8]) -> Option<(ShardId, &[u8], &[u8])> {
    let (mut header, rest) = bytes.split_at_checked(ITEM_HEADER_BYTES)?;
    let shard = header.get_u16_le();
    let (message, rest) = rest.split_at_checked(header.get_u32_le() as usize)?;
    Some((shard, message, rest))
}

/// Fills in the header of `frame`, which is room for one followed by the payload.
pub(crate) fn seal(frame: &mut [u8]) {
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    header[..4].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
}

/// Takes one frame's payload off the front of `input`, if all of it has arrived.
pub(crate) fn take_payload(input: &mut BytesMut, limit: usize) -> Result<Option<Bytes>, Error> {
    let Some(mut header) = input.get(..HEADER_BYTES) else { return Ok(None) };
    let (bytes, checksum) = (header.get_u32_le() as usize, header.get_u32_le());
    if bytes > limit {
        return Err(Error::FrameTooLarge { bytes, limit });
    }
    if input.len() < HEADER_BYTES + bytes {
        return Ok(None);
    }
    input.advance(HEADER_BYTES);
    let payload = input.split_to(bytes).freeze();
    if crc32fast::hash(&payload) != checksum {
        return Err(Error::BadChecksum);
    }
    Ok(Some(payload))
}
