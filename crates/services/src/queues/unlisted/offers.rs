//! The offers that a node has made, and the order in which their pops run.
//!
//! A pop takes from the first of its keys that has an element, whichever key was offered. So it
//! runs only after every older waiter for any of its keys has answered its own offer.

use std::collections::{BTreeMap, HashSet};
use std::time::Duration;

use onetrip_commands::awaited::WaiterId;
use onetrip_commands::blocking::Source;
use onetrip_driver::Uptime;

use super::serving::Place;
use crate::line::SUSPECT_AFTER;

/// A push shows in its shard's log within about this time.
pub const LOG_LAG: Duration = Duration::from_millis(25);

pub struct Offer {
    pub source: Source,
    /// All the places that its pop has at this node.
    pub places: Vec<(Source, WaiterId)>,
    pub made: Uptime,
    pub is_accepted: bool,
    /// Its pop prefers another key, which may have been filled together with this one.
    pub is_fallback: bool,
    /// Another leader may serve its pop.
    pub waits_elsewhere: bool,
}

/// In the order in which their waiters began.
#[derive(Default)]
pub struct Offers(BTreeMap<Place, Offer>);

impl Offers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, place: Place, offer: Offer) {
        self.0.insert(place, offer);
    }

    pub fn accept(&mut self, place: Place) {
        self.0.entry(place).and_modify(|offer| offer.is_accepted = true);
    }

    /// Takes out, in turn, the offers whose pops may run now, and those that will never be
    /// accepted.
    pub fn take_decided(&mut self, is_in_line: impl Fn(&WaiterId) -> bool) -> Vec<(Place, Offer)> {
        let (mut decided, mut held, now) = (Vec::new(), HashSet::new(), Uptime::now());
        for (place, offer) in &self.0 {
            let sources = offer.places.iter().map(|(source, _)| source);
            let may_run = offer.is_accepted
                && !(offer.is_fallback && now < offer.made + LOG_LAG)
                && sources.clone().all(|source| !held.contains(source));
            if may_run || now >= offer.made + SUSPECT_AFTER || !is_in_line(&place.1) {
                decided.push(*place);
            } else {
                held.extend(sources);
            }
        }
        decided.iter().filter_map(|place| self.0.remove_entry(place)).collect()
    }
}
