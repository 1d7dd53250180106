//! Keeps a node's reads asleep between their tries, and wakes them when their streams grow.
//!
//! A new entry wakes every plain read of its stream, but only the oldest sleeper of each group. If
//! a group has too few sleepers, its reads whose tries are under way are marked to try again, since
//! those tries may have come before the entry.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Key, Reply};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{interval, sleep, timeout};

use crate::message::{Answer, Message};
use crate::node::Node;

/// So often a stream that nobody reads is given up, and the node that it is followed at is checked.
const REVIEW_EVERY: Duration = Duration::from_secs(2);
const FOLLOW_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A first try waits so long for its streams to be followed, which spares it a second.
const FOLLOWED_WITHIN: Duration = Duration::from_millis(20);
/// A read is tried so often without a signal. The replica may be behind or cut off, and nothing
/// signals a group that is set back, or a large stream that is renamed.
const TRY_EVERY: Duration = Duration::from_secs(2);
const TRY_UNFOLLOWED_EVERY: Duration = Duration::from_millis(250);

pub struct Lobby {
    node: Arc<Node>,
    rooms: Mutex<HashMap<Key, Room>>,
    last_number: AtomicU64,
}

/// The reads of one stream.
#[derive(Default)]
struct Room {
    is_followed: watch::Sender<bool>,
    was_entered: bool,
    /// By their group, and then oldest first.
    reads: HashMap<Option<Bytes>, BTreeMap<u64, Arc<Bell>>>,
}

#[derive(Default)]
struct Bell {
    is_asleep: AtomicBool,
    /// It has rung since the read's last try began.
    has_rung: AtomicBool,
    ringing: Notify,
}

impl Bell {
    fn ring(&self) {
        self.has_rung.store(true, SeqCst);
        self.ringing.notify_waiters();
    }
}

/// Wakes so many of one group's sleepers.
fn wake(bells: &BTreeMap<u64, Arc<Bell>>, count: usize) {
    let sleepers = bells.values().filter(|bell| bell.is_asleep.swap(false, SeqCst));
    if sleepers.take(count).inspect(|bell| bell.ring()).count() < count {
        bells.values().for_each(|bell| bell.ring());
    }
}

impl Room {
    fn hear(&self, entries: usize, has_loss: bool) {
        for (group, bells) in &self.reads {
            match group {
                Some(_) => wake(bells, if has_loss { usize::MAX } else { entries }),
                None if entries > 0 => wake(bells, usize::MAX),
                None => {}
            }
        }
    }
}

/// One read's place in the rooms of its streams.
pub struct Place {
    lobby: Arc<Lobby>,
    keys: Vec<Key>,
    group: Option<Bytes>,
    number: u64,
    bell: Arc<Bell>,
    followed: Vec<watch::Receiver<bool>>,
    /// It was woken, and has not completed a try since.
    owes_try: bool,
}

impl Lobby {
    pub fn new(node: Arc<Node>) -> Lobby {
        Lobby { node, rooms: Mutex::default(), last_number: AtomicU64::default() }
    }

    /// Call before the first try.
    pub async fn enter(self: &Arc<Self>, keys: Vec<Key>, group: Option<Bytes>) -> Place {
        let (number, bell) = (self.last_number.fetch_add(1, SeqCst), Arc::<Bell>::default());
        let join = |key: &Key| {
            let mut rooms = self.rooms.lock();
            let room = rooms.entry(key.clone()).or_insert_with(|| {
                tokio::spawn(self.clone().keep_following(key.clone()));
                Room::default()
            });
            room.was_entered = true;
            room.reads.entry(group.clone()).or_default().insert(number, bell.clone());
            room.is_followed.subscribe()
        };
        let followed = keys.iter().map(join).collect();
        let mut place =
            Place { lobby: self.clone(), keys, group, number, bell, followed, owes_try: false };
        let all_are_followed = async {
            for is_followed in &mut place.followed {
                _ = is_followed.wait_for(|&it| it).await;
            }
        };
        _ = timeout(FOLLOWED_WITHIN, all_are_followed).await;
        place
    }

    /// Lasts as long as the key's room.
    async fn keep_following(self: Arc<Self>, key: Key) {
        let mut review = interval(REVIEW_EVERY);
        let follow = async {
            loop {
                self.follow(&key).await;
                self.rooms.lock()[&key].is_followed.send_replace(false);
                sleep(FOLLOW_AGAIN_AFTER).await;
            }
        };
        let close = async {
            loop {
                review.tick().await;
                let mut rooms = self.rooms.lock();
                let room = rooms.get_mut(&key).expect("only this task removes it");
                if !std::mem::take(&mut room.was_entered) && room.reads.is_empty() {
                    return drop(rooms.remove(&key));
                }
            }
        };
        tokio::select! { () = follow => {}, () = close => {} }
    }

    /// Ends when another node should be asked.
    async fn follow(&self, key: &Key) {
        let choose = || {
            let (map, up) = (self.node.client.map(), self.node.host.nodes_up());
            let shard = key.shard(map.shards());
            let owners = self.node.owner(shard).into_iter().chain(map.owners(shard).to_vec());
            owners.into_iter().find(|owner| up.contains(owner))
        };
        let Some(owner) = choose() else { return };
        let line = self.node.line_to(owner);
        let mut asked = line.request(|number| Message::Follow(number, key.clone()));
        loop {
            let answer = timeout(REVIEW_EVERY, asked.next()).await;
            if answer.is_err() && (choose() != Some(owner) || !line.is_responsive()) {
                return;
            }
            let room = &self.rooms.lock()[key];
            match answer {
                Ok(Some(Answer::Following)) => {
                    // Anything may have happened since the last tries.
                    room.hear(usize::MAX, true);
                    room.is_followed.send_replace(true);
                }
                Ok(Some(Answer::Changed { entries, has_loss })) => {
                    room.hear(entries as usize, has_loss);
                }
                Ok(_) => return,
                Err(_) => {}
            }
        }
    }
}

impl Place {
    /// Makes one try.
    pub async fn try_with<T>(
        &mut self,
        attempt: impl Future<Output = Result<T, Reply>>,
    ) -> Result<T, Reply> {
        self.bell.has_rung.store(false, SeqCst);
        attempt.await.inspect(|_| self.owes_try = false)
    }

    /// Ends when the read should be tried again, which is after `longest` at the latest.
    pub async fn sleep(&mut self, longest: Duration) {
        let is_followed = self.followed.iter().all(|it| *it.borrow());
        let longest = longest.min(if is_followed { TRY_EVERY } else { TRY_UNFOLLOWED_EVERY });
        let ringing = self.bell.ringing.notified();
        self.bell.is_asleep.store(true, SeqCst);
        if !self.bell.has_rung.load(SeqCst) {
            _ = timeout(longest, ringing).await;
        }
        self.bell.is_asleep.store(false, SeqCst);
        self.owes_try = true;
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        // The entry that it was woken for must not wait for the next regular try.
        let passes_on = self.group.is_some() && (self.owes_try || self.bell.has_rung.load(SeqCst));
        let mut rooms = self.lobby.rooms.lock();
        for key in &self.keys {
            let Some(reads) = rooms.get_mut(key).map(|room| &mut room.reads) else { continue };
            let Some(bells) = reads.get_mut(&self.group) else { continue };
            bells.remove(&self.number);
            if bells.is_empty() {
                reads.remove(&self.group);
            } else if passes_on {
                wake(bells, 1);
            }
        }
    }
}
