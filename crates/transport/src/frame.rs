//! The bytes on a connection. All integers are little-endian.
//!
//! ```text
//! frame = length: u32, crc32 of payload: u32, payload
//! item  = 4 * (shard + 1) + addressee: varint, length: varint, message
//! ```
//!
//! On a link a payload is a run of items, or a [receipt](crate::receipts). An empty one says "I
//! hear you".
//!
//! Most messages are shorter than 20 bytes, which is why an item's header is of varints.
//! [`NODE_CHANNEL`] plus one is zero.

use bytes::{Buf, Bytes, BytesMut};
use onetrip_protocol::codec::{self, Malformed, put_varint, take_varint};
use onetrip_protocol::forwarding::Forwarding;
use onetrip_protocol::ids::{ClientId, ShardId};
use onetrip_protocol::message::{ToClient, ToReplica};
use serde::Serialize;

use crate::Error;

/// Stands in for the shard in items that concern the node itself.
pub const NODE_CHANNEL: ShardId = ShardId::MAX;

pub(crate) const HEADER_BYTES: usize = 8;
pub(crate) const MAX_FRAME_BYTES: usize = 128 << 20;

/// Which part of the receiver an item is for, and so what kind of message it holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Addressee {
    /// The node itself, or its replica of the shard.
    Node = 0,
    /// Its client: an answer from a replica, or the cluster map.
    Client = 1,
    /// Its client, from another node's.
    Forwarding = 2,
}

/// Items on their way out. Reuse one: it keeps its memory.
#[derive(Clone, Debug, Default)]
pub struct Batch(Vec<u8>);

impl Batch {
    /// A batch of one message, for [`Addressee::Node`].
    pub fn of<T: Serialize + ?Sized>(shard: ShardId, message: &T) -> Batch {
        let mut batch = Batch::default();
        batch.push(shard, message);
        batch
    }

    /// Adds a message for [`Addressee::Node`].
    pub fn push<T: Serialize + ?Sized>(&mut self, shard: ShardId, message: &T) {
        self.push_for(Addressee::Node, shard, message);
    }

    /// Adds a message from the sender's `client` to the receiver's replica.
    pub fn push_request(&mut self, shard: ShardId, client: ClientId, message: &ToReplica) {
        push_item(&mut self.0, Addressee::Node, shard, |it| message.encode_short(client, it));
    }

    /// Adds a message from the sender's replica to the receiver's client.
    pub fn push_answer(&mut self, shard: ShardId, message: &ToClient) {
        push_item(&mut self.0, Addressee::Client, shard, |buffer| message.encode_short(buffer));
    }

    /// Adds a message from the sender's client to the receiver's.
    pub fn push_forwarding(&mut self, shard: ShardId, message: &Forwarding) {
        self.push_for(Addressee::Forwarding, shard, message);
    }

    pub(crate) fn push_for<T: Serialize + ?Sized>(
        &mut self,
        to: Addressee,
        shard: ShardId,
        message: &T,
    ) {
        push_item(&mut self.0, to, shard, |buffer| codec::encode_into(message, buffer));
    }

    /// Adds a message that is already encoded.
    pub fn push_encoded(&mut self, shard: ShardId, message: &[u8]) {
        push_item(&mut self.0, Addressee::Node, shard, |buffer| buffer.extend_from_slice(message));
    }

    /// Empties the batch, and keeps its memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// The memory that it has.
    pub fn capacity(&self) -> usize {
        self.0.capacity()
    }

    /// Whether it holds no message.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The encoded items, which are a frame's payload.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn first_shard(&self) -> Option<ShardId> {
        split_item(&self.0).map(|(item, _)| item.shard)
    }

    /// Runs of whole items, each cut as soon as it is over `bytes`. An item longer than that comes
    /// alone.
    pub(crate) fn pieces(&self, bytes: usize) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let mut after = if rest.len() > bytes { rest } else { &[] };
            while !after.is_empty() && rest.len() - after.len() <= bytes {
                let (item, next) = split_item(after)?;
                if item.message.len() > bytes && after.len() < rest.len() {
                    break;
                }
                after = next;
            }
            rest.split_off(..rest.len() - after.len()).filter(|piece| !piece.is_empty())
        })
    }
}

pub(crate) fn push_item(
    buffer: &mut Vec<u8>,
    to: Addressee,
    shard: ShardId,
    write: impl FnOnce(&mut Vec<u8>),
) {
    put_varint(buffer, u64::from(shard.wrapping_add(1)) << 2 | to as u64);
    // The length is known only afterwards. With two bytes left for it, only a short or a rare
    // message must move.
    buffer.extend([0, 0]);
    let start = buffer.len();
    write(buffer);
    let end = buffer.len();
    match end - start {
        length @ ..0x80 => {
            buffer[start - 2] = length as u8;
            buffer.remove(start - 1);
        }
        length @ ..0x4000 => {
            buffer[start - 2..start].copy_from_slice(&[length as u8 | 0x80, (length >> 7) as u8])
        }
        length => {
            let mut varint = Vec::new();
            put_varint(&mut varint, length as u64);
            buffer.splice(start - 2..start, varint);
        }
    }
}

/// Items as received. Invariant: their lengths add up, so walking them cannot fail.
#[derive(Clone, Debug)]
pub struct Frame(Bytes);

impl Frame {
    /// Checks that `payload` is a run of whole items. The messages themselves are not decoded.
    pub fn parse(payload: Bytes) -> Result<Frame, Malformed> {
        let mut rest = &payload[..];
        while !rest.is_empty() {
            (_, rest) = split_item(rest).ok_or(Malformed { what: "frame" })?;
        }
        Ok(Frame(payload))
    }

    /// Each message with its shard. The messages share the frame's memory.
    pub fn items(&self) -> impl Iterator<Item = (ShardId, Bytes)> {
        self.slices().map(|(shard, message)| (shard, self.0.slice_ref(message)))
    }

    /// As [`Frame::items`], borrowed, which spares the reference counting.
    pub fn slices(&self) -> impl Iterator<Item = (ShardId, &[u8])> {
        self.addressed().map(|item| (item.shard, item.message))
    }

    /// Cuts the frame into runs of items that have the same `receiver`, and gives each run with
    /// that receiver and its number of items. Items that have none are left out. A sender queues a
    /// whole batch at a time, so runs are usually as long as its batches.
    pub fn cut<R: Copy + PartialEq>(
        &self,
        receiver: impl Fn(&Item) -> Option<R>,
        mut take: impl FnMut(R, Frame, usize),
    ) {
        let (mut rest, mut start, mut items, mut current) = (&self.0[..], 0, 0, None);
        loop {
            let split = split_item(rest);
            let next = split.as_ref().and_then(|(item, _)| receiver(item));
            if next != current {
                let end = self.0.len() - rest.len();
                current.inspect(|&it| take(it, Frame(self.0.slice(start..end)), items));
                (start, items, current) = (end, 0, next);
            }
            let Some((_, after)) = split else { return };
            (rest, items) = (after, items + 1);
        }
    }

    /// Every item in order, whoever it is for.
    pub fn addressed(&self) -> impl Iterator<Item = Item<'_>> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let item;
            (item, rest) = split_item(rest)?;
            Some(item)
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
        for (shard, message) in
            self.slices().take(dropped).chain(items.filter(|&(s, m)| keep(s, m)))
        {
            kept.push_encoded(shard, message);
        }
        kept.into()
    }

    /// Starts to fetch its first items, which another thread may have received.
    pub fn prefetch(&self) {
        onetrip_protocol::prefetch::prefetch(&self.0);
    }

    /// The length of its payload.
    pub fn size_bytes(&self) -> usize {
        self.0.len()
    }
}

impl From<Batch> for Frame {
    fn from(batch: Batch) -> Frame {
        Frame(batch.0.into())
    }
}

/// One message of a frame.
pub struct Item<'a> {
    /// The part of the receiver that it is for.
    pub to: Addressee,
    /// The shard that it is about, or [`NODE_CHANNEL`].
    pub shard: ShardId,
    /// The message, still encoded.
    pub message: &'a [u8],
}

#[inline]
fn split_item(mut bytes: &[u8]) -> Option<(Item<'_>, &[u8])> {
    let (address, length) = (take_varint(&mut bytes)?, take_varint(&mut bytes)?);
    let to =
        *[Addressee::Node, Addressee::Client, Addressee::Forwarding].get(address as usize & 3)?;
    let shard = ShardId::try_from(address >> 2).ok()?.wrapping_sub(1);
    let (message, rest) = bytes.split_at_checked(length.try_into().ok()?)?;
    Some((Item { to, shard, message }, rest))
}

/// Fills in the header of `frame`, which is room for one followed by the payload.
pub(crate) fn write_header(frame: &mut [u8]) {
    let (header, payload) = frame.split_at_mut(HEADER_BYTES);
    let length = u32::try_from(payload.len()).expect("links and streams bound their frames");
    header[..4].copy_from_slice(&length.to_le_bytes());
    header[4..].copy_from_slice(&crc32fast::hash(payload).to_le_bytes());
}

/// Drops the empty frames at the front of `input`, of which [padding](crate::warming) has many.
pub(crate) fn skip_empty(input: &mut BytesMut) -> &mut BytesMut {
    let headers = input.as_chunks::<HEADER_BYTES>().0.iter();
    let empty = headers.take_while(|&&header| header == [0; HEADER_BYTES]).count();
    input.advance(empty * HEADER_BYTES);
    input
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_cut_wherever_the_receiver_changes() {
        let mut batch = Batch::default();
        [0, 10, 11, 20, 0, 21, 12].iter().for_each(|&shard| batch.push(shard, &"message"));
        let mut runs = Vec::new();
        Frame::from(batch).cut(
            |item| Some(item.shard / 10).filter(|&tens| tens > 0),
            |to, run, items| runs.push((to, Vec::from_iter(run.slices().map(|it| it.0)), items)),
        );
        assert_eq!(
            runs,
            [(1, vec![10, 11], 2), (2, vec![20], 1), (2, vec![21], 1), (1, vec![12], 1)]
        );
    }

    /// So the previous release takes padding too.
    #[test]
    fn zeros_are_empty_frames() {
        let mut empty = [1; HEADER_BYTES];
        write_header(&mut empty);
        assert_eq!(empty, [0; HEADER_BYTES]);
        let mut input = BytesMut::zeroed(4 * HEADER_BYTES - 1);
        assert_eq!(skip_empty(&mut input).len(), HEADER_BYTES - 1);
    }

    #[test]
    fn items_read_back_at_each_size_of_header() {
        let lengths = [0, 127, 128, 16_383, 16_384, 1 << 21];
        let items = [0, 30, 31, 5_000, NODE_CHANNEL]
            .map(|shard| lengths.map(|length| (shard, vec![0x80; length])));
        let mut batch = Batch::default();
        items.iter().flatten().for_each(|(shard, message)| batch.push_encoded(*shard, message));
        let frame = Frame::parse(batch.0.into()).unwrap();
        assert!(
            frame
                .slices()
                .eq(items.iter().flatten().map(|(shard, message)| (*shard, &message[..])))
        );
    }
}
