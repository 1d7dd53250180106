//! Users and their passwords.

use std::num::NonZeroU32;
use std::sync::{Arc, OnceLock};

use ring::{digest, pbkdf2};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;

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
    /// One of the cluster's nodes. No user can be given this.
    Member,
}

/// One of a config's `[[users]]`.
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

    fn matches(&self, password: &[u8]) -> bool {
        let hash = || derive(self.rounds, &self.salt, password);
        PasswordHash::is_password(password) && hash().as_bytes().ct_eq(self.hash.as_bytes()).into()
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

/// All of a cluster's users. With none, everybody is an admin.
#[derive(Clone, Default)]
pub struct Users(Arc<[Account]>);

struct Account {
    user: User,
    /// A fast hash of the password, once it has been seen. Thousands of connections log in at once
    /// after a restart, and the slow hash is only there to protect the file.
    known: OnceLock<digest::Digest>,
}

/// Slow hashes run one at a time, off the IO threads, so that guessing costs the node one core at
/// most.
static SLOW_HASHING: Semaphore = Semaphore::const_new(1);

impl Users {
    /// The accounts of these users.
    pub fn new(users: Vec<User>) -> Users {
        Users(users.into_iter().map(|user| Account { user, known: OnceLock::new() }).collect())
    }

    /// What may be done without logging in.
    pub fn anonymous(&self) -> Option<Access> {
        self.0.is_empty().then_some(Access::Admin)
    }

    /// The user's place in the list.
    pub fn number_of(&self, name: &[u8]) -> Option<usize> {
        self.0.iter().position(|account| account.user.name.as_bytes() == name)
    }

    /// What each user may do, in the order of the list.
    pub(crate) fn accesses(&self) -> impl Iterator<Item = Access> {
        self.0.iter().map(|account| account.user.access)
    }

    /// What the user may do, or `None` if the name or the password is wrong.
    pub async fn login(&self, name: &[u8], password: &[u8]) -> Option<Access> {
        if self.0.is_empty() {
            return self.anonymous();
        }
        let account = &self.0[self.number_of(name)?];
        let hash = &account.user.password_hash;
        let fast = digest::digest(&digest::SHA256, &[hash.salt.as_bytes(), password].concat());
        if account.known.get().is_none() {
            let permit = Arc::new(SLOW_HASHING.acquire().await);
            // The hash runs on if the connection is closed meanwhile, so it must keep the turn too.
            let (hash, password, kept_permit) = (hash.clone(), password.to_vec(), permit.clone());
            let matches = move || {
                let _permit = kept_permit;
                hash.matches(&password)
            };
            if account.known.get().is_none() && tokio::task::spawn_blocking(matches).await.ok()? {
                account.known.get_or_init(|| fast);
            }
        }
        bool::from(account.known.get()?.as_ref().ct_eq(fast.as_ref()))
            .then_some(account.user.access.min(Access::Admin))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn bytes_with_a_passwords_hash_neither_log_in_nor_lock_its_user_out() {
        let long = "x".repeat(100);
        let digest = digest::digest(&digest::SHA256, long.as_bytes());
        for (password, alias) in [("secret", &b"secret\0"[..]), (&long, digest.as_ref())] {
            let password_hash = PasswordHash::of(password.as_bytes());
            let user = User { name: "u".into(), access: Access::ReadOnly, password_hash };
            let users = Users::new(vec![user]);
            assert_eq!(users.login(b"u", alias).await, None);
            assert_eq!(users.login(b"u", password.as_bytes()).await, Some(Access::ReadOnly));
        }
    }
}
