//! Bytes that need no allocation when they are few.

use std::fmt;
use std::ops::Deref;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// As many as fit without making the type larger than it is for holding a [`Bytes`].
const INLINE_BYTES: usize = 38;
const _: () = assert!(size_of::<InlineBytes>() == 40);

/// A write's reply or a token's record. Every replica takes one of each out of the log for every
/// write, and most are a few bytes long. It is encoded exactly as a [`Bytes`] is.
#[derive(Clone)]
pub struct InlineBytes(Form);

#[derive(Clone)]
enum Form {
    Inline { len: u8, bytes: [u8; INLINE_BYTES] },
    Shared(Bytes),
}

impl From<&[u8]> for InlineBytes {
    fn from(source: &[u8]) -> InlineBytes {
        let mut bytes = [0; INLINE_BYTES];
        let Some(used) = bytes.get_mut(..source.len()) else {
            return InlineBytes(Form::Shared(Bytes::copy_from_slice(source)));
        };
        used.copy_from_slice(source);
        InlineBytes(Form::Inline { len: source.len() as u8, bytes })
    }
}

impl From<Bytes> for InlineBytes {
    fn from(bytes: Bytes) -> InlineBytes {
        if bytes.len() > INLINE_BYTES { InlineBytes(Form::Shared(bytes)) } else { bytes[..].into() }
    }
}

impl From<&InlineBytes> for Bytes {
    fn from(source: &InlineBytes) -> Bytes {
        match &source.0 {
            Form::Inline { .. } => Bytes::copy_from_slice(source),
            Form::Shared(bytes) => bytes.clone(),
        }
    }
}

impl Default for InlineBytes {
    fn default() -> InlineBytes {
        Bytes::new().into()
    }
}

impl Deref for InlineBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Form::Inline { len, bytes } => &bytes[..usize::from(*len)],
            Form::Shared(bytes) => bytes,
        }
    }
}

impl PartialEq for InlineBytes {
    fn eq(&self, other: &InlineBytes) -> bool {
        **self == **other
    }
}

impl fmt::Debug for InlineBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for InlineBytes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for InlineBytes {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<InlineBytes, D::Error> {
        <&[u8]>::deserialize(deserializer).map(InlineBytes::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn it_is_stored_as_bytes_are_at_every_length() {
        for len in 0..=2 * INLINE_BYTES as u8 {
            let bytes: Bytes = (1..=len).collect();
            let (inline, stored) = (InlineBytes::from(bytes.clone()), codec::encode(&bytes));
            assert_eq!(codec::encode(&inline), stored);
            assert_eq!(Bytes::from(&codec::decode::<InlineBytes>(&stored).unwrap()), bytes);
        }
    }
}
