//! Passwords and keys in memory.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, de};
use subtle::ConstantTimeEq;

/// A password or key. It never prints, and compares in constant time.
#[derive(Clone, Serialize)]
#[serde(transparent)]
pub struct Secret(String);

impl Secret {
    /// Wraps a password or key.
    pub fn new(text: impl Into<String>) -> Secret {
        Secret(text.into())
    }

    /// 160 random bits, in hex.
    pub fn random() -> Secret {
        Secret(hex::encode(rand::random::<[u8; 20]>()))
    }

    /// The secret itself. Never log it.
    pub fn expose(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl<'de> Deserialize<'de> for Secret {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Secret, D::Error> {
        // The usual error would quote the value.
        String::deserialize(deserializer)
            .map(Secret)
            .map_err(|_| de::Error::custom("a secret must be a string"))
    }
}

impl PartialEq for Secret {
    fn eq(&self, other: &Secret) -> bool {
        self.expose().ct_eq(other.expose()).into()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("<secret>")
    }
}
