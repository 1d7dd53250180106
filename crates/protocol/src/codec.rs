//! The one byte format of messages, log entries and stored state.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Debug, thiserror::Error)]
#[error("malformed {what}")]
pub struct Malformed {
    pub what: &'static str,
}

pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("writing to memory cannot fail");
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // Of the exact size, since spare room would cost `Bytes` a second allocation.
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let mut buffer = Vec::with_capacity(size.expect("counting cannot fail"));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Decodes one value from the front of `bytes`, and returns what follows it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed { what: std::any::type_name::<T>() })
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed { what: std::any::type_name::<T>() }),
    }
}

/// Carries Raft's protobuf types inside ours.
pub(crate) mod proto {
    use protobuf::Message;
    use serde::de::{Deserialize, Deserializer, Error};
    use serde::ser::Serializer;

    pub fn serialize<M: Message, S: Serializer>(message: &M, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&message.write_to_bytes().expect("writing to memory cannot fail"))
    }

    pub fn deserialize<'de, M: Message, D: Deserializer<'de>>(deserializer: D) -> Result<M, D::Error> {
        let bytes = bytes::Bytes::deserialize(deserializer)?;
        M::parse_from_carllerche_bytes(&bytes).map_err(D::Error::custom)
    }
}
