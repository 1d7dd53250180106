//! Users and their passwords.

use std::num::NonZeroU32;

use ring::{digest, pbkdf2};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use super::SecurityError;

const SCHEME: &str = "pbkdf2-sha256";
const ROUNDS: NonZeroU32 = NonZeroU32::new(100_000).unwrap();

/// Each level may do all that the ones before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    /// May read keys and the change feed.
    ReadOnly,
    /// May also write keys.
    ReadWrite,
    /// May also look after the cluster: add nodes, take backups.
    Admin,
}

/// A user, with one password.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct User {
    /// The name to log in with.
    pub name: String,
    /// What the user may do.
    pub access: Access,
    /// As printed by `onetrip password`.
    pub password_hash: PasswordHash,
}

/// A salted, slow hash, written as `pbkdf2-sha256:ROUNDS:SALT:HASH`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct PasswordHash {
    rounds: NonZeroU32,
    salt: String,
    hash: String,
}

impl PasswordHash {
    /// Hashes `password` with a fresh salt. It is slow on purpose.
    pub fn of(password: &[u8]) -> PasswordHash {
        let salt = hex::encode(rand::random::<[u8; 16]>());
        PasswordHash { rounds: ROUNDS, hash: derive(ROUNDS, &salt, password), salt }
    }

    /// A password is text without a NUL. Other bytes can have the hash of a password that they are
    /// not, since HMAC pads a short key with zeros and replaces a long one by its digest.
    pub fn is_password(bytes: &[u8]) -> bool {
        str::from_utf8(bytes).is_ok_and(|text| !text.contains('\0'))
    }

    /// A hash that takes no time, by which to know a password again that has been checked.
    pub fn fast_hash_of(&self, password: &[u8]) -> [u8; digest::SHA256_OUTPUT_LEN] {
        let hash = digest::digest(&digest::SHA256, &[self.salt.as_bytes(), password].concat());
        hash.as_ref().try_into().expect("it has that length")
    }

    /// Compares two hashes in constant time.
    pub fn are_equal(a: &[u8], b: &[u8]) -> bool {
        a.ct_eq(b).into()
    }

    /// Whether this is that password's hash. It is slow on purpose.
    pub fn matches(&self, password: &[u8]) -> bool {
        let hash = || derive(self.rounds, &self.salt, password);
        PasswordHash::is_password(password)
            && PasswordHash::are_equal(hash().as_bytes(), self.hash.as_bytes())
    }
}

fn derive(rounds: NonZeroU32, salt: &str, password: &[u8]) -> String {
    let mut hash = [0; digest::SHA256_OUTPUT_LEN];
    pbkdf2::derive(pbkdf2::PBKDF2_HMAC_SHA256, rounds, salt.as_bytes(), password, &mut hash);
    hex::encode(hash)
}

impl TryFrom<String> for PasswordHash {
    type Error = SecurityError;

    fn try_from(text: String) -> Result<PasswordHash, SecurityError> {
        match text.split(':').collect::<Vec<_>>()[..] {
            [SCHEME, rounds, salt, hash] if hash.len() == 2 * digest::SHA256_OUTPUT_LEN => {
                Ok(PasswordHash {
                    rounds: rounds.parse().map_err(|_| SecurityError::BadPasswordHash)?,
                    salt: salt.to_owned(),
                    hash: hash.to_ascii_lowercase(),
                })
            }
            _ => Err(SecurityError::BadPasswordHash),
        }
    }
}

impl From<PasswordHash> for String {
    fn from(PasswordHash { rounds, salt, hash }: PasswordHash) -> String {
        format!("{SCHEME}:{rounds}:{salt}:{hash}")
    }
}

impl std::fmt::Debug for PasswordHash {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("<password hash>")
    }
}
