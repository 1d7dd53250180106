//! The one byte format of messages, log entries and stored state.
//!
//! It is [postcard]: numbers are varints, and neither fields nor variants are named. So renaming a
//! field changes no byte, but reordering fields or variants makes stored data unreadable. Add a
//! variant only at the end.

use bytes::Bytes;
pub use onetrip_commands::take_varint;
use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

/// Bytes that are not the encoding of the expected type.
#[derive(Debug, thiserror::Error)]
#[error("malformed {what}")]
pub struct Malformed {
    /// The name of that type.
    pub what: &'static str,
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Append(buffer)).expect("writing to memory cannot fail");
}

/// Most of what is encoded is varints, and a call to copy so few bytes costs more than they do.
struct Append<'a>(&'a mut Vec<u8>);

impl Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        const LONGEST_VARINT_BYTES: usize = 10;
        if bytes.len() <= LONGEST_VARINT_BYTES {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    // Of the exact size, since spare room would cost `Bytes` a second allocation.
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let mut buffer = Vec::with_capacity(size.expect("counting cannot fail"));
    encode_into(value, &mut buffer);
    buffer.into()
}

/// Decodes one value from the front of `bytes`, and returns what follows it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    postcard::take_from_bytes(bytes).map_err(|_| Malformed { what: std::any::type_name::<T>() })
}

/// Decodes a value that must fill `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Malformed { what: std::any::type_name::<T>() }),
    }
}

/// Decodes the last field of a stored value, which an earlier release wrote without that field. If
/// the field is there and malformed, bytes are left over, or else it was cut short, which the
/// storage's checksums rule out.
pub(crate) fn appended<'de, T: Deserialize<'de> + Default, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

/// Appends a number as the messages have it: seven bits to a byte, the lowest first.
#[inline]
pub fn put_varint(buffer: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        buffer.push(number as u8 | 0x80);
        number >>= 7;
    }
    buffer.push(number as u8);
}

/// Encodes an `Option<Index>` in the bytes of an index alone. Logs begin at index 1, so zero is
/// free to stand for `None`.
pub(crate) mod optional_index {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::ids::Index;

    pub fn serialize<S: Serializer>(index: &Option<Index>, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(index.unwrap_or(0))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Index>, D::Error> {
        Index::deserialize(from).map(|index| (index > 0).then_some(index))
    }
}

/// Carries Raft's protobuf types inside ours.
pub(crate) mod proto {
    use protobuf::Message;
    use serde::de::{Deserialize, Deserializer, Error};
    use serde::ser::Serializer;

    pub fn serialize<M: Message, S: Serializer>(
        message: &M,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer
            .serialize_bytes(&message.write_to_bytes().expect("writing to memory cannot fail"))
    }

    pub fn deserialize<'de, M: Message, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<M, D::Error> {
        let bytes = bytes::Bytes::deserialize(deserializer)?;
        M::parse_from_carllerche_bytes(&bytes).map_err(D::Error::custom)
    }
}
