//! Keys that are kept still for reads of several shards, which would keep finding them changed.
//!
//! A peek may *pin* its keys until its check. Plain writes on them wait meanwhile. Unlike a lock, a
//! pin is shared by any number of reads, and is not logged. It is no part of why a read is right:
//! the check still asks whether the keys are [unchanged](super::peeked), so a pin may end at any
//! time, and whatever does not heed it only costs the read another round.
//!
//! All pins lapse when the date reaches the end of a *period*, or overlapping ones would starve the
//! writes. Leaders agree on the date, so that spoils the same rounds in all shards, and a round
//! that lies within one period holds however many shards it has.
//!
//! Periods take turns. In a *readers' period*, the pins of a read that has failed for long are
//! *firm*: transactions' early locks wait for them too. In the period after it, the keys whose
//! writes were kept waiting to its end are pinned by no new read.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::{Command, Key};

use crate::ids::Now;
use crate::replica::leader::parked::{Blocker, Parked};
use crate::settings::ReplicaSettings;

/// The longest that a write waits. A round pins its keys for up to two round trips between regions.
const PERIOD_MS: u64 = 1_000;
/// A read that its client has had for this long gets firm pins.
const FIRM_AFTER_MS: u64 = 3_000;
/// One that it has had for this long has had a whole turn of periods, and spares no key.
const SPARES_FOR_MS: u64 = 2 * PERIOD_MS;
/// What a pin is charged beyond its key's bytes.
const PIN_OVERHEAD: usize = 96;

/// The pins of the present period.
#[derive(Default)]
pub struct Pins {
    /// The numbers of the peeks that have pinned each key. No list is empty.
    peeks_by_key: BTreeMap<Key, Vec<u64>>,
    /// Those of the peeks whose pins are firm.
    firm: BTreeSet<u64>,
    /// The keys that are left to their writers, and the period in which they are.
    spared: (BTreeSet<Key>, u64),
    /// Of all that were made in this period.
    bytes: usize,
    until_us: Option<u64>,
}

fn is_readers(period: u64) -> bool {
    period.is_multiple_of(2)
}

impl Pins {
    /// Pins the keys of the peek with that `number`, if there is room. It has the date of its
    /// read's arrival.
    pub fn pin(&mut self, settings: &ReplicaSettings, now: Now, peek: &Command, number: u64) {
        if self.bytes > settings.tail_bytes / 16 {
            return;
        }
        self.until_us.get_or_insert(now.mono_us + 1000 * (PERIOD_MS - now.wall_ms % PERIOD_MS));
        let period = now.wall_ms / PERIOD_MS;
        let waited_ms = now.wall_ms.saturating_sub(peek.clock_ms());
        if is_readers(period) && waited_ms >= FIRM_AFTER_MS {
            self.firm.insert(number);
        }
        let (spared, spared_in) = &self.spared;
        let spares = period == *spared_in && waited_ms < SPARES_FOR_MS;
        for key in peek.keys.iter().filter(|key| !spares || !spared.contains(key)) {
            self.peeks_by_key.entry(key.clone()).or_default().push(number);
            self.bytes += PIN_OVERHEAD + key.as_bytes().len();
        }
    }

    /// Ends the pins of peek `number`.
    pub fn unpin(&mut self, keys: &[Key], number: u64, parked: &mut Parked) {
        for key in keys {
            let Some(peeks) = self.peeks_by_key.get_mut(key) else { continue };
            peeks.retain(|&peek| peek != number);
            if peeks.is_empty() {
                self.peeks_by_key.remove(key);
                parked.wake(&Blocker::Pin(key.clone()));
            }
        }
    }

    /// The first of the keys that is pinned.
    pub fn first_among<'k>(&self, keys: &'k [Key]) -> Option<&'k Key> {
        keys.iter().find(|key| self.peeks_by_key.contains_key(key))
    }

    /// The first of them that has a firm pin.
    pub fn first_firm_among<'k>(&self, keys: &'k [Key]) -> Option<&'k Key> {
        let is_firm = |peeks: &Vec<u64>| peeks.iter().any(|peek| self.firm.contains(peek));
        keys.iter().find(|key| self.peeks_by_key.get(key).is_some_and(is_firm))
    }

    /// Ends all pins if their period is over.
    pub fn tick(&mut self, now: Now, parked: &mut Parked) {
        if self.until_us.is_some_and(|until_us| now.mono_us >= until_us) {
            let keys = std::mem::take(self).peeks_by_key.into_keys();
            self.spared.1 = now.wall_ms / PERIOD_MS;
            for key in keys {
                let pin = Blocker::Pin(key.clone());
                if parked.waits_for(&pin) && !is_readers(self.spared.1) {
                    self.spared.0.insert(key);
                }
                parked.wake(&pin);
            }
        }
    }
}
