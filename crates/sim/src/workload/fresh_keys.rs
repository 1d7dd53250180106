//! Flushes of all shards, among the writes by which those can be [judged](crate::check::flushes).

use crate::dice::Dice;
use crate::history::{Action, History, KeyId, KeyKind, KeySpec, OpId, Step};
use crate::recorder::Recorder;
use crate::redis::Form;
use crate::setup::Setup;

/// A flush names every key, so they are all made at the start.
const KEYS: usize = 240;
const TAGS: usize = 8;
const MAX_FLUSHES: usize = 12;
/// Reads look at this many of the latest writes.
const RECENT_WRITES: usize = 8;

pub struct FreshKeys {
    unwritten: Vec<KeyId>,
    /// The keys of each write.
    written: Vec<Vec<KeyId>>,
    flush_chance: f64,
    flushes: usize,
}

impl FreshKeys {
    pub fn new(setup: &Setup, history: &mut History, dice: &mut Dice) -> FreshKeys {
        let (first, scope) =
            (history.keys.len(), if setup.hardships.local_reads { "global:" } else { "" });
        history.keys.extend((0..KEYS).map(|number| KeySpec {
            name: format!("{{{scope}f{}}}{number}", dice.below(TAGS)),
            kind: KeyKind::Lease,
        }));
        FreshKeys {
            unwritten: (first..history.keys.len()).collect(),
            written: Vec::new(),
            flush_chance: dice.pick(&[0.02, 0.05, 0.15]),
            flushes: 0,
        }
    }

    /// Adds a write, a read or a flush. `None` once the keys are used up.
    pub fn draw(
        &mut self,
        shards: u16,
        gateway: usize,
        recorder: &mut Recorder,
        dice: &mut Dice,
    ) -> Option<OpId> {
        let left = self.unwritten.len().checked_sub(1 + dice.below(3))?;
        if self.flushes < MAX_FLUSHES && dice.chance(self.flush_chance) {
            self.flushes += 1;
            return Some(recorder.add_flush_of_all(shards, gateway));
        }
        let (action, mut keys) = if self.written.is_empty() || dice.chance(0.4) {
            self.written.push(self.unwritten.split_off(left));
            (Action::Swap { until_ms: None }, self.written.last()?.clone())
        } else {
            let recent = &self.written[self.written.len().saturating_sub(RECENT_WRITES)..];
            let writes = (0..=dice.below(4)).map(|_| &recent[dice.below(recent.len())]);
            let mut keys = Vec::from_iter(writes.flatten().copied());
            keys.truncate(dice.pick(&[1, usize::MAX]));
            (Action::Read, keys)
        };
        keys.sort_unstable();
        keys.dedup();
        let steps = keys.into_iter().map(|key| Step { key, action }).collect();
        Some(recorder.add_operation(steps, Form::Block, false, None))
    }
}
