//! The gateway's connections, for CLIENT LIST and CLIENT KILL.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use bytes::Bytes;
use onetrip_driver::Uptime;
use parking_lot::Mutex;

use crate::command_counts::CommandNumber;

#[derive(Default)]
pub struct Roster(Mutex<BTreeMap<u64, Arc<Card>>>);

/// What other connections may see of one.
pub struct Card {
    pub id: u64,
    pub address: SocketAddr,
    pub since: Uptime,
    pub details: Mutex<Details>,
    commands: AtomicU64,
    last_command: AtomicUsize,
    /// Counted from `since`.
    last_command_s: AtomicU64,
    is_killed: AtomicBool,
    waker: OnceLock<Waker>,
}

#[derive(Default)]
pub struct Details {
    pub name: Option<Bytes>,
    /// `None` until it has logged in.
    pub user: Option<String>,
    pub is_resp3: bool,
    pub library: Option<Bytes>,
    pub library_version: Option<Bytes>,
}

impl Roster {
    pub fn enter(&self, id: u64, address: SocketAddr) -> Arc<Card> {
        let card = Arc::new(Card {
            id,
            address,
            since: Uptime::now(),
            details: Mutex::default(),
            commands: 0.into(),
            last_command: usize::MAX.into(),
            last_command_s: 0.into(),
            is_killed: false.into(),
            waker: OnceLock::new(),
        });
        self.0.lock().insert(id, card.clone());
        card
    }

    pub fn leave(&self, card: &Card) {
        self.0.lock().remove(&card.id);
    }

    /// Oldest first.
    pub fn cards(&self) -> Vec<Arc<Card>> {
        self.0.lock().values().cloned().collect()
    }
}

impl Card {
    /// Only the connection itself calls this.
    pub fn note_command(&self, command: CommandNumber, now: Uptime) {
        self.commands.store(self.commands.load(Relaxed) + 1, Relaxed);
        self.last_command.store(command.0, Relaxed);
        self.last_command_s.store((now - self.since).as_secs(), Relaxed);
    }

    pub fn set_waker(&self, waker: &Waker) {
        self.waker.get_or_init(|| waker.clone());
    }

    pub fn kill(&self) {
        self.is_killed.store(true, Relaxed);
        self.wake();
    }

    pub fn wake(&self) {
        self.waker.get().inspect(|waker| waker.wake_by_ref());
    }

    pub fn is_killed(&self) -> bool {
        self.is_killed.load(Relaxed)
    }

    /// Its line in CLIENT LIST.
    pub fn line(&self) -> String {
        let text = |word: &Option<Bytes>| {
            String::from_utf8_lossy(word.as_deref().unwrap_or_default()).into_owned()
        };
        let (details, age) = (self.details.lock(), self.since.elapsed().as_secs());
        format!(
            "id={} addr={} name={} age={age} idle={} flags=N db=0 cmd={} user={} resp={} \
             lib-name={} lib-ver={} tot-cmds={}\n",
            self.id,
            self.address,
            text(&details.name),
            age.saturating_sub(self.last_command_s.load(Relaxed)),
            CommandNumber(self.last_command.load(Relaxed)).name().unwrap_or("NULL"),
            details.user.as_deref().unwrap_or_default(),
            if details.is_resp3 { 3 } else { 2 },
            text(&details.library),
            text(&details.library_version),
            self.commands.load(Relaxed),
        )
    }
}
