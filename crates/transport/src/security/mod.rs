//! Who may connect, and what they may then do.

mod authority;
mod blocking;
mod screen;
mod tls;
mod users;

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Deserializer, Serialize, de};
use subtle::ConstantTimeEq;

pub use authority::{Authority, Certificate};
pub use blocking::MaybeTls;
pub(crate) use screen::Screen;
pub use tls::{ClientTls, NodeTls};
pub use users::{Access, PasswordHash, User, Users};

/// One node's defences. The default has none, which suits loopback alone.
#[derive(Clone, Default)]
pub struct Security {
    pub tls: Option<NodeTls>,
    /// Known to the nodes alone. It tells them from clients where there are no certificates to do so.
    pub cluster_secret: Option<Secret>,
    pub users: Users,
}

impl Security {
    /// Whether a dialer has passed every test of membership that this cluster has. If it has none, then
    /// anyone is a member, unless that would be a way round the users' passwords.
    pub(crate) fn is_member(&self, certified: bool, secret: Option<&Secret>) -> bool {
        match (&self.tls, &self.cluster_secret) {
            (None, None) => self.users.anonymous().is_some(),
            (tls, expected) => {
                (tls.is_none() || certified) && (expected.is_none() || expected.as_ref() == secret)
            }
        }
    }
}

/// A password or key. It never prints, and compares in constant time.
#[derive(Clone, Serialize)]
#[serde(transparent)]
pub struct Secret(String);

impl Secret {
    pub fn new(text: impl Into<String>) -> Secret {
        Secret(text.into())
    }

    /// 160 random bits, in hex.
    pub fn random() -> Secret {
        Secret(hex(&rand::random::<[u8; 20]>()))
    }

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

#[derive(Debug, thiserror::Error)]
pub enum SecurityError {
    #[error("cannot use {path}: {reason}")]
    BadFile { path: PathBuf, reason: String },
    #[error("cannot make a certificate: {0}")]
    Issuing(#[from] rcgen::Error),
    #[error("the certificates and key do not fit together: {0}")]
    BadCertificates(String),
    #[error(
        "a password hash must look like pbkdf2-sha256:ROUNDS:SALT:HASH; make one with `onetrip password`"
    )]
    BadPasswordHash,
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}
