//! Writes whose clients have hung up on them.
//!
//! Many libraries give up a connection after a few seconds without a reply, and send the same
//! commands on another. Nothing tells that from a new call with the same words. To run it could
//! apply it twice, and to give it the first one's reply could lose it. So it gets UNKNOWN, which is
//! true in both cases, and which libraries leave to the application. It gets that only once the
//! first can no longer take effect, since that must not land behind the application's next write.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use onetrip_repeats::Request;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::connection::Wait;

/// Longer than a library goes on trying.
const KEPT_FOR: Duration = Duration::from_secs(120);
const MOST_WRITES: usize = 1 << 18;
/// A library sends a whole pipeline again, of which so old a beginning may have been answered.
const PIPELINE_SPAN: Duration = Duration::from_secs(2);
const PIPELINE_WRITES: usize = 1 << 16;

pub const REFUSAL: &str = "UNKNOWN a connection has hung up on this same write, which may or may \
                           not have been applied, so it was not sent again";

#[derive(Default)]
pub struct Abandoned {
    hasher: RandomState,
    has_any: AtomicBool,
    writes: Mutex<Writes>,
}

#[derive(Default)]
struct Writes {
    /// By fingerprint, for each connection that has abandoned such writes.
    counts: HashMap<u64, Vec<Count>>,
    /// How many counts there are.
    len: usize,
    pruned_at: Option<Instant>,
}

struct Count {
    writes: u32,
    at: Instant,
    /// Whether the client has had its replies after all. It is closed once that is final.
    was_answered: watch::Receiver<bool>,
}

/// Of a connection that has hung up. Drop it once none of its writes can take effect any more.
#[derive(Default)]
pub struct Fate(watch::Sender<bool>);

impl Fate {
    /// It had closed only its own half, so it will send nothing again.
    pub fn note_answered(&self) {
        self.0.send_replace(true);
    }
}

/// What a write may be.
pub enum Finding {
    New,
    /// The repeat of an abandoned one, which is now forgotten.
    Repeat,
    /// Ask again after this.
    Later(Wait),
}

impl Abandoned {
    pub fn fingerprint(&self, client: IpAddr, request: &Request) -> u64 {
        let mut hasher = self.hasher.build_hasher();
        client.hash(&mut hasher);
        request.hash_meaning(&mut hasher);
        hasher.finish()
    }

    pub fn add(&self, recent: Recent, fate: &Fate, now: Instant) {
        let Writes { counts, len, .. } = &mut *self.writes.lock();
        let own = fate.0.subscribe();
        for write in recent.0.into_iter().take(MOST_WRITES.saturating_sub(*len)) {
            let counts = counts.entry(write.fingerprint).or_insert_with(|| Vec::with_capacity(1));
            match counts.last_mut().filter(|it| it.was_answered.same_channel(&own)) {
                Some(count) => count.writes += 1,
                None => {
                    counts.push(Count { writes: 1, at: now, was_answered: own.clone() });
                    *len += 1;
                }
            }
        }
        self.has_any.store(*len > 0, Relaxed);
    }

    /// Unless it `may_wait`, only the connections whose fate is final count.
    pub fn take(&self, fingerprint: u64, may_wait: bool, now: Instant) -> Finding {
        if !self.has_any.load(Relaxed) {
            return Finding::New;
        }
        let is_left = |it: &Count| it.writes > 0 && !*it.was_answered.borrow();
        let Writes { counts, len, pruned_at } = &mut *self.writes.lock();
        if pruned_at.is_none_or(|at| now - at > KEPT_FOR / 16) {
            counts.retain(|_, counts| {
                counts.retain(|it| is_left(it) && now - it.at < KEPT_FOR);
                !counts.is_empty()
            });
            counts.shrink_to_fit();
            (*len, *pruned_at) = (counts.values().map(Vec::len).sum(), Some(now));
            self.has_any.store(*len > 0, Relaxed);
        }
        let Some(counts) = counts.get_mut(&fingerprint) else { return Finding::New };
        let is_open = |it: &Count| it.was_answered.has_changed().is_ok();
        if let Some(open) = counts.iter().find(|it| may_wait && is_open(it)) {
            let mut fate = open.was_answered.clone();
            return Finding::Later(Box::pin(async move { while fate.changed().await.is_ok() {} }));
        }
        let Some(count) = counts.iter_mut().find(|it| !is_open(it) && is_left(it)) else {
            return Finding::New;
        };
        count.writes -= 1;
        Finding::Repeat
    }
}

/// The writes that one connection's library would send again if it gave up now.
#[derive(Default)]
pub struct Recent(VecDeque<Write>);

struct Write {
    id: u64,
    fingerprint: u64,
    at: Instant,
}

impl Recent {
    /// `first_owed` is the id of the oldest command whose reply has yet to be written.
    pub fn push(&mut self, id: u64, fingerprint: u64, first_owed: u64, now: Instant) {
        let oldest_owed = self.oldest_from(first_owed).unwrap_or(now);
        let is_full = self.0.len() >= PIPELINE_WRITES;
        self.0.pop_front_if(|write| is_full && write.id < first_owed);
        while self.0.pop_front_if(|write| write.at + PIPELINE_SPAN < oldest_owed).is_some() {}
        self.0.push_back(Write { id, fingerprint, at: now });
    }

    /// Call as a connection that is owed nothing begins another call.
    pub fn clear(&mut self) {
        self.0.clear();
        self.0.shrink_to(16);
    }

    /// When the first write came that has this id or a later one.
    pub fn oldest_from(&self, id: u64) -> Option<Instant> {
        self.0.get(self.0.partition_point(|write| write.id < id)).map(|write| write.at)
    }

    /// Keeps those for which `may_have_run` holds, given their ids.
    pub fn retain(&mut self, may_have_run: impl Fn(u64) -> bool) {
        self.0.retain(|write| may_have_run(write.id));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.0.capacity() * size_of::<Write>()
    }
}

#[test]
fn a_write_waits_for_the_fate_of_each_that_it_may_repeat() {
    let (abandoned, now) = (Abandoned::default(), Instant::now());
    let [half_closed, gone] = [1, 2].map(|writes| {
        let (mut recent, fate) = (Recent::default(), Fate::default());
        (0..writes).for_each(|id| recent.push(id, 7, 0, now));
        abandoned.add(recent, &fate, now);
        fate
    });
    assert!(matches!(abandoned.take(8, true, now), Finding::New));
    assert!(matches!(abandoned.take(7, false, now), Finding::New));
    drop(gone);
    assert!(matches!(abandoned.take(7, true, now), Finding::Later(_)));
    half_closed.note_answered();
    drop(half_closed);
    let findings = [(); 3].map(|()| abandoned.take(7, true, now));
    assert!(matches!(findings, [Finding::Repeat, Finding::Repeat, Finding::New]));
}
