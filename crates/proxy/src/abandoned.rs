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
/// Of answered writes that are older, or beyond so many, only a [`Beginning`] is kept.
pub const PIPELINE_SPAN: Duration = Duration::from_secs(2);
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
    /// Set for the first of the writes that its connection had forgotten.
    beginning: Option<Box<Beginning>>,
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
    /// The repeat of an abandoned one, which is now forgotten. It may begin a long pipeline's.
    Repeat(Option<Resend>),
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
        if let Some(&first) = recent.forgotten.samples.first().filter(|_| *len < MOST_WRITES) {
            let (beginning, was_answered) = (Some(recent.forgotten.into()), own.clone());
            counts.entry(first).or_default().push(Count {
                writes: 1,
                at: now,
                beginning,
                was_answered,
            });
            *len += 1;
        }
        for write in recent.writes.into_iter().take(MOST_WRITES.saturating_sub(*len)) {
            let counts = counts.entry(write.fingerprint).or_insert_with(|| Vec::with_capacity(1));
            match counts.last_mut().filter(|it| it.was_answered.same_channel(&own)) {
                Some(count) => count.writes += 1,
                None => {
                    counts.push(Count {
                        writes: 1,
                        at: now,
                        beginning: None,
                        was_answered: own.clone(),
                    });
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
        let is_left = |it: &Count| !*it.was_answered.borrow();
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
        let Some(at) = counts.iter().position(|it| !is_open(it) && is_left(it)) else {
            return Finding::New;
        };
        let beginning = counts[at].beginning.take();
        counts[at].writes -= 1;
        if counts[at].writes == 0 {
            counts.remove(at);
            *len -= 1;
        }
        Finding::Repeat(beginning.map(|beginning| Resend { beginning, next: 1 }))
    }
}

/// The writes that one connection's library would send again if it gave up now.
#[derive(Default)]
pub struct Recent {
    writes: VecDeque<Write>,
    forgotten: Beginning,
}

/// The answered writes that a long pipeline has begun with. A client that never pauses looks the
/// same, and sends none of them again. So a match is checked anew each time its length has doubled.
#[derive(Default)]
struct Beginning {
    len: u64,
    /// The fingerprints of those at 0, 1, 2, 4, 8 and so on.
    samples: Vec<u64>,
}

impl Beginning {
    fn push(&mut self, fingerprint: u64) {
        self.samples.extend((self.len == 0 || self.len.is_power_of_two()).then_some(fingerprint));
        self.len += 1;
    }
}

/// How far a connection has got in sending such a beginning again.
pub struct Resend {
    beginning: Box<Beginning>,
    next: u64,
}

impl Resend {
    /// `None` unless the connection's next write belongs to it too.
    pub fn go_on(self, fingerprint: u64) -> Option<Resend> {
        let (Beginning { len, samples }, at) = (&*self.beginning, self.next);
        let is_next =
            at < *len && (!at.is_power_of_two() || samples[at.ilog2() as usize + 1] == fingerprint);
        is_next.then_some(Resend { next: at + 1, ..self })
    }
}

struct Write {
    id: u64,
    fingerprint: u64,
    at: Instant,
    was_refused: bool,
}

impl Recent {
    /// `first_owed` is the id of the oldest command whose reply has yet to be written.
    pub fn push(&mut self, id: u64, fingerprint: u64, first_owed: u64, now: Instant) {
        let oldest_owed = self.oldest_from(first_owed).unwrap_or(now);
        let is_full = self.writes.len() >= PIPELINE_WRITES;
        let surplus = self.writes.pop_front_if(|write| is_full && write.id < first_owed);
        let old = std::iter::from_fn(|| {
            self.writes.pop_front_if(|it| it.at + PIPELINE_SPAN < oldest_owed)
        });
        surplus.into_iter().chain(old).for_each(|write| self.forgotten.push(write.fingerprint));
        self.writes.push_back(Write { id, fingerprint, at: now, was_refused: false });
    }

    /// The write that was pushed last has been refused as a repeat.
    pub fn note_refusal(&mut self) {
        self.writes.back_mut().into_iter().for_each(|write| write.was_refused = true);
    }

    pub fn forget_refusals(&mut self) {
        self.writes.retain(|write| !write.was_refused);
    }

    /// Call as a connection that is owed nothing begins another call.
    pub fn clear(&mut self) {
        self.writes.clear();
        self.forgotten = Beginning::default();
        self.writes.shrink_to(16);
    }

    /// When the first write came that has this id or a later one.
    pub fn oldest_from(&self, id: u64) -> Option<Instant> {
        self.writes.get(self.writes.partition_point(|write| write.id < id)).map(|write| write.at)
    }

    /// Keeps those for which `may_have_run` holds, given their ids.
    pub fn retain(&mut self, may_have_run: impl Fn(u64) -> bool) {
        self.writes.retain(|write| may_have_run(write.id));
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.writes.capacity() * size_of::<Write>()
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
    assert!(matches!(findings, [Finding::Repeat(_), Finding::Repeat(_), Finding::New]));
}

#[test]
fn the_forgotten_beginning_of_a_pipeline_is_known_when_it_comes_again() {
    let (abandoned, now) = (Abandoned::default(), Instant::now());
    let refused = |fingerprints: &[u64]| {
        let mut recent = Recent::default();
        (0..100).for_each(|id| recent.push(id, id, id, now));
        recent.push(100, 100, 100, now + 2 * PIPELINE_SPAN);
        abandoned.add(recent, &Fate::default(), now);
        let Finding::Repeat(mut resend) = abandoned.take(0, true, now) else { return 0 };
        let is_refused = |it: &&u64| {
            resend = resend.take().and_then(|resend| resend.go_on(**it));
            resend.is_some()
        };
        1 + fingerprints[1..].iter().take_while(is_refused).count()
    };
    assert_eq!(refused(&Vec::from_iter(0..200)), 100);
    assert_eq!(refused(&[0, 7, 8, 9]), 1);
}
