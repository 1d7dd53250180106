//! Messages that a script or a block publishes.
//!
//! They travel in front of its encoded reply, and the gateway that gets the reply sends them on. So
//! they go out once the write is complete, and only once, however often it was run or replayed. A
//! token keeps the reply without them, so a repeat publishes nothing.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::table::{Spec, Verb};
use crate::wire::{Put, Reader};
use crate::{Reply, limits};

/// No encoded reply begins with this.
const MARK: u8 = 0x80;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// It is of SPUBLISH, whose channels are apart from the others.
    pub is_sharded: bool,
    pub channel: Bytes,
    pub payload: Bytes,
}

impl Publication {
    pub(crate) fn new(spec: &Spec, channel: &[u8], payload: &[u8]) -> Result<Publication, Reply> {
        limits::check("the channel's size in bytes", channel.len(), limits::KEY_BYTES)?;
        limits::check("the message's size in bytes", payload.len(), limits::VALUE_BYTES)?;
        let [channel, payload] = [channel, payload].map(Bytes::copy_from_slice);
        Ok(Publication { is_sharded: spec.verb == Verb::SPublish, channel, payload })
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Published>() + self.channel.len() + self.payload.len()
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    pub publication: Publication,
    /// The item of a block's reply that should be replaced by the number of receivers.
    pub counted_at: Option<usize>,
    /// The command of a block that has published it, or zero under version 0.4.
    #[serde(skip)]
    pub position: usize,
}

/// The positions follow the list of messages, which so keeps the form of release 0.4.0.
pub(crate) fn attach(published: &[Published], with_positions: bool, reply: Bytes) -> Bytes {
    if published.is_empty() {
        return reply;
    }
    let mut messages = postcard::to_stdvec(published).expect("writing to memory cannot fail");
    if with_positions {
        published.iter().for_each(|it| messages.put_number(it.position as u64));
    }
    let mut out = vec![MARK];
    out.put_bytes(&messages);
    out.extend_from_slice(&reply);
    out.into()
}

/// The encoded messages and the reply behind them, if there are any.
pub(crate) fn split(encoded: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut reader = Reader(encoded.strip_prefix(&[MARK])?);
    Some((reader.bytes()?, reader.0))
}

/// Whether an encoded reply has messages.
pub fn are_in(reply: &[u8]) -> bool {
    split(reply).is_some()
}

/// Takes the messages off an encoded reply.
pub fn detach(reply: &mut Bytes) -> Vec<Published> {
    let Some((messages, rest)) = split(reply) else { return Vec::new() };
    let (mut published, positions): (Vec<Published>, _) =
        postcard::take_from_bytes(messages).expect("a leader has encoded them");
    let mut positions = Reader(positions);
    published.iter_mut().for_each(|it| it.position = positions.number().unwrap_or(0) as usize);
    *reply = reply.slice_ref(rest);
    published
}

#[test]
fn pins_published() {
    let mut pins = onetrip_pins::Pins::new("published", &[onetrip_pins::DATA, onetrip_pins::WIRE]);
    pins.stored::<Published>("Published");
    pins.check();
}
