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
}

pub(crate) fn attach(published: &[Published], reply: Bytes) -> Bytes {
    if published.is_empty() {
        return reply;
    }
    let mut out = vec![MARK];
    out.put_bytes(&postcard::to_stdvec(published).expect("writing to memory cannot fail"));
    out.extend_from_slice(&reply);
    out.into()
}

/// The encoded messages and the reply behind them, if there are any.
pub(crate) fn split(encoded: &[u8]) -> Option<(&[u8], &[u8])> {
    let mut reader = Reader(encoded.strip_prefix(&[MARK])?);
    Some((reader.bytes()?, reader.0))
}

/// Takes the messages off an encoded reply.
pub fn detach(reply: &mut Bytes) -> Vec<Published> {
    let Some((messages, rest)) = split(reply) else { return Vec::new() };
    let published = postcard::from_bytes(messages).expect("a leader has encoded them");
    *reply = reply.slice_ref(rest);
    published
}

#[test]
fn pins_published() {
    let mut pins = onetrip_pins::Pins::new("published", &[onetrip_pins::DATA, onetrip_pins::WIRE]);
    pins.stored::<Published>("Published");
    pins.check();
}
