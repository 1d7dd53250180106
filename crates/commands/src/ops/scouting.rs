//! Finds all the keys that a script builds in one run.
//!
//! A run that meets a key which its request does not name is thrown away, and the request starts
//! again with that key. If it stopped at the first, the work would grow as the square of their
//! number. So it goes on as a *scout*, on such keys as they are stored. It heeds neither their
//! locks nor their deadlines, which is safe since all that it yields is a guess at their names.

use std::collections::BTreeMap;

use super::{Answer, Scope};
use crate::keyspace::{Fields, Header, Slot};
use crate::table::Spec;
use crate::{Cells, Key};

pub struct Scout<'a> {
    cells: &'a dyn Cells,
    /// The unnamed keys so far, each as the run has left it once it has been read.
    pub(super) keys: BTreeMap<Key, Option<(Header, Fields)>>,
}

impl<'a> Scout<'a> {
    pub fn new(cells: &'a dyn Cells) -> Scout<'a> {
        Scout { cells, keys: BTreeMap::new() }
    }

    pub fn into_keys(self) -> Vec<Key> {
        self.keys.into_keys().collect()
    }
}

impl Scope<'_, '_> {
    /// As [`Scope::run`], for a command of which the scout has some keys.
    pub fn scout(&mut self, spec: &'static Spec, args: &[&[u8]]) -> Answer {
        let mut keys = Vec::from_iter(spec.key_indexes(args)?.map(|at| Key::user(args[at])));
        keys.sort_unstable();
        keys.dedup();
        let cells = self.scout.as_ref().expect("it has found a key").cells;
        let mut slots = Vec::from_iter(keys.iter().map(|key| Slot::load(key, cells)));
        self.exchange(&mut slots);
        let mut scope = Scope::new(&mut slots, self.meter, self.moment, self.date);
        let answer = scope.run(spec, args);
        self.moment = scope.moment;
        self.exchange(&mut slots);
        answer
    }

    /// Swaps what the run has made of these keys with what `slots` hold.
    fn exchange(&mut self, slots: &mut [Slot]) {
        for slot in slots {
            let named = self.slots.binary_search_by(|own| own.key.cmp(slot.key));
            let (header, edits) = match (named, &mut self.scout) {
                (Ok(index), _) => {
                    let own = &mut self.slots[index];
                    (&mut own.header, &mut own.edits)
                }
                (Err(_), scout) => {
                    let state = scout.as_mut().and_then(|scout| scout.keys.get_mut(slot.key));
                    let (header, edits) = state.expect("it was noted").get_or_insert_with(|| {
                        _ = self.meter.charge_store(slot.load_steps());
                        (slot.header.clone(), Fields::new())
                    });
                    (header, edits)
                }
            };
            std::mem::swap(header, &mut slot.header);
            std::mem::swap(edits, &mut slot.edits);
        }
    }
}
