//! Who may log in. The node replaces the list whenever the cluster's changes.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Instant;

use onetrip_driver::UserId;
use onetrip_transport::{Access, LogLimiter, PasswordHash, User};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::FairSemaphore;
use crate::budget::Account;

/// Slow hashes run one at a time, off the IO threads, so that guessing costs the node one core at
/// most. Guesses at one user's password from one address wait among themselves.
static SLOW_HASHING: LazyLock<FairSemaphore<(IpAddr, UserId)>> =
    LazyLock::new(|| FairSemaphore::new(1));

/// No user of the cluster can have this name.
pub(crate) const REPAIR_USER: &str = "@node";

/// What a failed login is told, after `TRYAGAIN`, by a node that may have missed a change of users.
pub const UNKNOWN_LOGIN: &str = "the user name or password is wrong, or too new for this node, \
                                 which has not heard from a majority of regions lately";

/// As in Redis, this is who a connection is if the cluster has no users.
pub const DEFAULT_USER: &str = "default";

/// How one user's commands are treated.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct UserSettings {
    /// Which of a connection's commands take effect in order.
    pub order: Order,
    /// Whether a write needs a token.
    pub tokens: Tokens,
}

/// See [`UserSettings::order`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    /// As below, and a command with a key that has no tag keeps its place among all the others.
    #[default]
    Connection,
    /// Those that share a tag, or a key that has none.
    Tag,
}

/// See [`UserSettings::tokens`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tokens {
    /// It does not.
    #[default]
    Optional,
    /// A write outside `ONCE` and `BATCH` is refused.
    Required,
}

impl Order {
    /// Every value.
    pub const ALL: [Order; 2] = [Order::Connection, Order::Tag];

    /// What users call it.
    pub fn name(self) -> &'static str {
        ["connection", "tag"][self as usize]
    }
}

impl Tokens {
    /// Every value.
    pub const ALL: [Tokens; 2] = [Tokens::Optional, Tokens::Required];

    /// What users call it.
    pub fn name(self) -> &'static str {
        ["optional", "required"][self as usize]
    }
}

/// The users of one node's Redis port. Until the first [`Users::replace`], nobody gets in.
#[derive(Default)]
pub struct Users {
    logins: RwLock<Vec<Arc<Login>>>,
    for_repairs: OnceLock<Arc<Login>>,
    failures: LogLimiter,
}

/// One way in: a user's password, or the lack of any.
pub(crate) struct Login {
    /// `None` for the way into a cluster that has no users.
    user: Option<User>,
    /// A fast hash of the password, once it has been seen. Thousands of connections log in at once
    /// after a restart, and the slow hash is only there to protect the files.
    known: OnceLock<[u8; 32]>,
    /// These two are shared by the passwords of one user.
    id: UserId,
    pub account: Arc<Account>,
    /// Its user's settings. Each command reads them, and they change under open connections.
    orders_by_tag: AtomicBool,
    requires_tokens: AtomicBool,
    is_revoked: AtomicBool,
    revocation: Notify,
}

impl Users {
    /// Ends the connections of every password that is no longer listed. A user with two passwords
    /// is listed twice. With no users, everybody is an admin if the port `may_be_open`, and
    /// otherwise nobody gets in. The `settings` are by the users' names.
    pub fn replace(
        &self,
        users: &[User],
        settings: &BTreeMap<String, UserSettings>,
        may_be_open: bool,
    ) {
        let mut logins = self.logins.write();
        let mut old = std::mem::take(&mut *logins);
        let open = (users.is_empty() && may_be_open).then_some(None);
        for user in users.iter().cloned().map(Some).chain(open) {
            let login = match old.iter().position(|login| login.user == user) {
                Some(at) => old.swap_remove(at),
                None => Arc::new(Login::new(user, old.iter().chain(&*logins))),
            };
            let own = settings.get(login.name().unwrap_or(DEFAULT_USER));
            let UserSettings { order, tokens } = own.copied().unwrap_or_default();
            login.orders_by_tag.store(order == Order::Tag, Ordering::SeqCst);
            login.requires_tokens.store(tokens == Tokens::Required, Ordering::SeqCst);
            logins.push(login);
        }
        for login in old {
            login.is_revoked.store(true, Ordering::SeqCst);
            login.revocation.notify_waiters();
        }
    }

    /// Lets in whoever has this password, for repairs. The node shows it only on its own machine.
    pub fn allow_repairs(&self, password: &str) {
        let password_hash = PasswordHash::of(password.as_bytes());
        let user = User { name: REPAIR_USER.into(), access: Access::Admin, password_hash };
        self.for_repairs.get_or_init(|| Arc::new(Login::new(Some(user), [].iter())));
    }

    /// The way in that needs no password, if there is one.
    pub(crate) fn anonymous(&self) -> Option<Arc<Login>> {
        self.logins.read().first().filter(|login| login.user.is_none()).cloned()
    }

    pub(crate) fn admits_nobody(&self) -> bool {
        self.logins.read().is_empty()
    }

    /// `None`, with a line in the log, if the name or the password is wrong.
    pub(crate) async fn log_in(
        &self,
        name: &[u8],
        password: &[u8],
        from: SocketAddr,
    ) -> Option<Arc<Login>> {
        let is_named = |login: &&Arc<Login>| login.name().is_none_or(|it| it.as_bytes() == name);
        let mut named: Vec<_> = self
            .logins
            .read()
            .iter()
            .chain(self.for_repairs.get())
            .filter(is_named)
            .cloned()
            .collect();
        // A password that has been seen must not wait for the slow hash of the user's other one.
        named.sort_by_key(|login| login.known.get().is_none());
        for login in &named {
            if login.accepts(password, from.ip()).await && !login.is_revoked() {
                return Some(login.clone());
            }
        }
        if let Some(left_out) = self.failures.admit(Instant::now()) {
            // A name that is no user's may be a password that was put in its place.
            let user = named.first().and_then(|login| login.name()).unwrap_or("(no such user)");
            tracing::warn!(%from, user, left_out, "failed login: wrong user name or password");
        }
        None
    }
}

impl Login {
    fn new<'a>(user: Option<User>, mut others: impl Iterator<Item = &'a Arc<Login>>) -> Login {
        let who = |user: &Option<User>| user.as_ref().map(|it| (it.name.clone(), it.access));
        let same = others.find(|other| who(&other.user) == who(&user));
        let may_write = user.as_ref().is_none_or(|user| user.access >= Access::ReadWrite);
        Login {
            id: same.map_or_else(|| UserId::fresh(may_write), |other| other.id),
            account: same.map_or_else(|| Account::new(may_write), |other| other.account.clone()),
            user,
            known: OnceLock::new(),
            orders_by_tag: AtomicBool::new(false),
            requires_tokens: AtomicBool::new(false),
            is_revoked: AtomicBool::new(false),
            revocation: Notify::new(),
        }
    }

    pub fn name(&self) -> Option<&str> {
        self.user.as_ref().map(|user| &*user.name)
    }

    pub fn access(&self) -> Access {
        self.user.as_ref().map_or(Access::Admin, |user| user.access)
    }

    pub fn settings(&self) -> UserSettings {
        let index = |flag: &AtomicBool| usize::from(flag.load(Ordering::SeqCst));
        UserSettings {
            order: Order::ALL[index(&self.orders_by_tag)],
            tokens: Tokens::ALL[index(&self.requires_tokens)],
        }
    }

    pub fn may_write(&self) -> bool {
        self.access() >= Access::ReadWrite
    }

    pub fn user_id(&self) -> UserId {
        self.id
    }

    /// Whether it rests on a password that a node which is cut off cannot know to be still valid.
    pub fn has_clusters_password(&self) -> bool {
        self.user.is_some() && !self.is_for_repairs()
    }

    /// Whether it rests on the password in the node's data folder, which any copy of that has too.
    pub fn is_for_repairs(&self) -> bool {
        self.name() == Some(REPAIR_USER)
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::SeqCst)
    }

    pub async fn revoked(self: Arc<Self>) {
        let revocation = self.revocation.notified();
        if !self.is_revoked() {
            revocation.await;
        }
    }

    async fn accepts(&self, password: &[u8], from: IpAddr) -> bool {
        let Some(User { password_hash: hash, .. }) = &self.user else { return true };
        let fast = hash.fast_hash_of(password);
        if self.known.get().is_none() {
            let permit = Arc::new(SLOW_HASHING.acquire((from, self.id)).await);
            // The hash runs on if the connection is closed meanwhile, so it must keep the turn too.
            let (hash, password, kept_permit) = (hash.clone(), password.to_vec(), permit.clone());
            let matches = move || {
                let _permit = kept_permit;
                hash.matches(&password)
            };
            if self.known.get().is_none()
                && tokio::task::spawn_blocking(matches).await.unwrap_or(false)
            {
                self.known.get_or_init(|| fast);
            }
        }
        self.known.get().is_some_and(|known| PasswordHash::are_equal(known, &fast))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn user(password: &str) -> User {
        let password_hash = PasswordHash::of(password.as_bytes());
        User { name: "u".into(), access: Access::ReadOnly, password_hash }
    }

    async fn log_in(users: &Users, password: &[u8]) -> Option<Arc<Login>> {
        users.log_in(b"u", password, ([127, 0, 0, 1], 1).into()).await
    }

    #[tokio::test]
    async fn bytes_with_a_passwords_hash_neither_log_in_nor_lock_its_user_out() {
        let users = Users::default();
        let long = "x".repeat(100);
        let digest = ring::digest::digest(&ring::digest::SHA256, long.as_bytes());
        for (password, alias) in [("secret", &b"secret\0"[..]), (&long, digest.as_ref())] {
            users.replace(&[user(password)], &BTreeMap::new(), true);
            assert!(log_in(&users, alias).await.is_none());
            assert!(log_in(&users, password.as_bytes()).await.is_some());
        }
    }

    #[tokio::test]
    async fn guesses_from_another_address_do_not_hold_up_a_first_login() {
        let (users, mut logins) = (Arc::new(Users::default()), tokio::task::JoinSet::new());
        users.replace(&[user("secret")], &BTreeMap::new(), true);
        for (password, host) in [("guess", 2); 8].into_iter().chain([("secret", 3)]) {
            let (users, from) = (users.clone(), ([127, 0, 0, host], 1).into());
            logins.spawn(async move { users.log_in(b"u", password.as_bytes(), from).await });
        }
        assert!(logins.join_all().await[..4].iter().any(Option::is_some));
    }

    #[tokio::test]
    async fn only_the_ways_in_that_have_gone_are_revoked() {
        let (users, both) = (Users::default(), [user("old"), user("new")]);
        users.replace(&[], &BTreeMap::new(), false);
        assert!(users.anonymous().is_none() && log_in(&users, b"any").await.is_none());
        users.replace(&[], &BTreeMap::new(), true);
        let anonymous = users.anonymous().unwrap();

        users.replace(&both, &BTreeMap::new(), true);
        let (old, new) = (log_in(&users, b"old").await, log_in(&users, b"new").await);
        users.replace(&both[1..], &BTreeMap::new(), true);
        let revoked = [anonymous, old.unwrap(), new.unwrap()].map(|login| login.is_revoked());
        assert_eq!(revoked, [true, true, false]);
    }
}
