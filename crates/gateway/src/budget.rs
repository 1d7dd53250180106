//! The one budget for all the memory that Redis connections make a node hold.
//!
//! Nobody has a fixed quota. A user may hold as much as is still free, as in a switch's shared
//! buffer (Choudhury and Hahne's dynamic thresholds). So one user gets half of the budget, several
//! that want more settle at equal parts, and some is always left for the next.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use onetrip_commands::Reply;
use onetrip_protocol::memory::{Held, Part};
use tokio::sync::{Mutex, Notify};
use tokio::task::spawn_blocking;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

/// Those who may not write hold only this part of what is free.
const READERS_PART: usize = 4;
/// A connection is not charged for its first bytes, so ordinary ones never touch the shared counts.
/// With thousands of connections that falls to what any short request needs.
const UNCHARGED_BYTES: [usize; 2] = [4 << 10, 32 << 10];
/// What a pop's wait for one key takes at its own node. The nodes of the key's shard take less.
const WAITED_KEY_BYTES: usize = 6 << 10;

pub struct Budget {
    limit_bytes: usize,
    held_bytes: AtomicUsize,
    connections: AtomicUsize,
}

/// What one user holds. Connections that have not logged in have one account between them.
#[derive(Default)]
pub struct Account {
    pub may_write: bool,
    held_bytes: AtomicUsize,
    /// The part of those that its waiting pops hold.
    waiters_bytes: AtomicUsize,
    /// How many of its reservations are in use, the turn to make the next, and word of their end.
    reservations: AtomicUsize,
    turn: Mutex<()>,
    released: Notify,
    /// Held by the work that it runs aside.
    aside: Arc<Mutex<()>>,
}

impl Account {
    pub fn new(may_write: bool) -> Arc<Account> {
        Arc::new(Account { may_write, ..Account::default() })
    }

    /// Runs work that is too long for a network thread. A user has only one such at a time.
    pub async fn run_aside<T: Send + 'static>(
        &self,
        longest_wait: Duration,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Reply> {
        let turn =
            timeout(longest_wait, self.aside.clone().lock_owned()).await.map_err(too_many)?;
        let work = move || {
            onetrip_pacing::run_on_any_core();
            (work(), turn).0
        };
        Ok(spawn_blocking(work).await.expect("a panic ends the process"))
    }
}

fn too_many(_: Elapsed) -> Reply {
    Reply::error("TRYAGAIN too many such commands are waiting")
}

enum Holder {
    Connection,
    Reservation,
    /// Nobody waits for it to end, since it may never.
    Waiter,
}

/// Bytes of the budget that are given back when it is dropped.
pub struct Permit {
    budget: Arc<Budget>,
    account: Arc<Account>,
    bytes: usize,
    holder: Holder,
    /// It counts what is not charged too.
    held: Held,
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Arc<Budget> {
        Arc::new(Budget { limit_bytes, held_bytes: 0.into(), connections: 0.into() })
    }

    /// An empty permit for one connection's buffers.
    pub fn connect(self: &Arc<Budget>, account: Arc<Account>) -> Permit {
        self.connections.fetch_add(1, Relaxed);
        self.permit(account, Holder::Connection, 0)
    }

    fn permit(self: &Arc<Budget>, account: Arc<Account>, holder: Holder, bytes: usize) -> Permit {
        let held = Held::new(Part::Connections, 0);
        let mut permit = Permit { budget: self.clone(), account, bytes: 0, holder, held };
        permit.set_bytes(bytes);
        permit
    }

    /// Room for a pop's places in the lines of so many keys. The first comes with its connection.
    /// Half of the allowance is left to the connections.
    pub fn admit_waiter(
        self: &Arc<Budget>,
        account: Arc<Account>,
        keys: usize,
    ) -> Result<Permit, Reply> {
        let bytes = keys.saturating_sub(1) * WAITED_KEY_BYTES;
        if bytes > 0
            && account.waiters_bytes.load(Relaxed) + bytes > self.allowance_bytes(&account) / 2
        {
            return Err(Reply::error(
                "TRYAGAIN this user's pops wait for too many keys at this node; see memory_mb",
            ));
        }
        account.waiters_bytes.fetch_add(bytes, Relaxed);
        Ok(self.permit(account, Holder::Waiter, bytes))
    }

    /// The most that `account` may hold while the others hold what they do now.
    pub fn allowance_bytes(&self, account: &Account) -> usize {
        let (all, own) = (self.held_bytes.load(Relaxed), account.held_bytes.load(Relaxed));
        let parts = 1 + if account.may_write { 1 } else { READERS_PART };
        self.limit_bytes.saturating_sub(all.saturating_sub(own)) / parts
    }

    /// Room for up to `most` answers of `each_bytes` that a command gathers before it has a reply,
    /// and for how many that is. It waits in turn for the first. The others take only what is to
    /// spare, and half of the allowance is left to the connections.
    pub async fn reserve(
        self: &Arc<Budget>,
        account: &Arc<Account>,
        (each_bytes, most): (usize, usize),
        longest_wait: Duration,
    ) -> Result<(Permit, usize), Reply> {
        let fitting_in = |parts| {
            let part_bytes = self.allowance_bytes(account) / parts;
            usize::saturating_sub(part_bytes, account.held_bytes.load(Relaxed)) / each_bytes.max(1)
        };
        let reservation = async {
            let _turn = account.turn.lock().await;
            while account.reservations.load(Relaxed) > 0 && fitting_in(2) == 0 {
                account.released.notified().await;
            }
            account.reservations.fetch_add(1, Relaxed);
            let count = fitting_in(8).min(most).max(1);
            (self.permit(account.clone(), Holder::Reservation, count * each_bytes), count)
        };
        timeout(longest_wait, reservation).await.map_err(too_many)
    }
}

impl Permit {
    /// Notes what the connection holds now. False if it has grown too large, and must be closed.
    pub fn hold(&mut self, bytes: usize) -> bool {
        self.held.set(bytes);
        let connections = self.budget.connections.load(Relaxed);
        let [least, most] = UNCHARGED_BYTES;
        let uncharged_bytes = (self.budget.limit_bytes / 4 / connections).clamp(least, most);
        let has_grown = bytes.saturating_sub(uncharged_bytes) > self.bytes;
        self.set_bytes(bytes.saturating_sub(uncharged_bytes));
        if !has_grown {
            return true;
        }
        // A modest one is spared for longer, or a hog could have others closed in its place.
        let allowed_bytes = self.budget.allowance_bytes(&self.account);
        let is_modest = self.bytes <= allowed_bytes / connections;
        let spared_bytes = if is_modest { allowed_bytes / 2 } else { 0 };
        self.account.held_bytes.load(Relaxed) <= allowed_bytes + spared_bytes
    }

    /// Whether the connection should let its commands end before it starts more, so that it is
    /// slowed down and need not be closed.
    pub fn is_tight(&self) -> bool {
        self.is_tight_with(self.bytes)
    }

    /// Whether its user would be short of room if the connection held so much.
    pub fn is_tight_with(&self, bytes: usize) -> bool {
        bytes > 0
            && self.account.held_bytes.load(Relaxed) - self.bytes + bytes
                > self.budget.allowance_bytes(&self.account) / 4 * 3
    }

    pub fn is_charged(&self) -> bool {
        self.bytes > 0
    }

    fn set_bytes(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.bytes, bytes));
        if change != 0 {
            self.budget.held_bytes.fetch_add(change, Relaxed);
            self.account.held_bytes.fetch_add(change, Relaxed);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let bytes = self.bytes;
        self.set_bytes(0);
        match self.holder {
            Holder::Connection => _ = self.budget.connections.fetch_sub(1, Relaxed),
            Holder::Reservation => {
                self.account.reservations.fetch_sub(1, Relaxed);
                self.account.released.notify_one();
            }
            Holder::Waiter => _ = self.account.waiters_bytes.fetch_sub(bytes, Relaxed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT_BYTES: usize = 160 << 20;

    /// The connections of one user that are not closed, of so many that each want `bytes`.
    fn crowd(budget: &Arc<Budget>, may_write: bool, count: usize, bytes: usize) -> Vec<Permit> {
        let account = Account::new(may_write);
        let held = |mut permit: Permit| permit.hold(bytes).then_some(permit);
        (0..count).filter_map(|_| held(budget.connect(account.clone()))).collect()
    }

    #[test]
    fn many_connections_that_each_hold_little_are_bounded_too() {
        let open = crowd(&Budget::new(LIMIT_BYTES), false, 18_000, UNCHARGED_BYTES[1]);
        assert!(open.len() * UNCHARGED_BYTES[1] < LIMIT_BYTES);
    }

    #[test]
    fn each_greedy_user_leaves_room_for_the_next_and_all_of_it_comes_back() {
        let budget = Budget::new(LIMIT_BYTES);
        let crowds = [false, true, true, false].map(|it| crowd(&budget, it, 200, 1 << 20));
        assert_eq!(crowds.each_ref().map(Vec::len), [33, 66, 33, 6]);
        assert!(crowds[1][0].is_tight());
        drop(crowds);
        assert_eq!((budget.held_bytes.load(Relaxed), budget.connections.load(Relaxed)), (0, 0));
    }

    #[test]
    fn pops_on_many_keys_are_refused_until_others_have_ended() {
        let (budget, account) = (Budget::new(LIMIT_BYTES), Account::new(true));
        let admit = |keys| budget.admit_waiter(account.clone(), keys).ok();
        let admitted = Vec::from_iter((0..2_000).map_while(|_| admit(128)));
        assert_eq!(admitted.len(), LIMIT_BYTES / 4 / (127 * WAITED_KEY_BYTES));
        assert!(admit(1).is_some());
        drop(admitted);
        assert!(admit(128).is_some());
        let _buffers = budget.permit(account.clone(), Holder::Connection, LIMIT_BYTES / 2);
        assert!(admit(2).is_some(), "only other pops count against it");
    }

    #[tokio::test]
    async fn a_reservation_waits_only_for_its_own_users() {
        let (budget, [busy, other]) = (Budget::new(LIMIT_BYTES), [false; 2].map(Account::new));
        let reserve =
            |account, ms| budget.reserve(account, (9 << 20, 9), Duration::from_millis(ms));
        let first = reserve(&busy, 0).await.unwrap();
        assert!(reserve(&busy, 1).await.is_err() && reserve(&other, 0).await.is_ok());
        let (second, ()) = tokio::join!(reserve(&busy, 60_000), async { drop(first) });
        assert_eq!(second.unwrap().1, 1);
    }
}
