//! The sources that clients have offered to one worker.

use foldhash::HashMap;

use super::{RELIED_ON_US, hash};
use crate::message::ScriptHash;

const KEPT_US: u64 = 2 * RELIED_ON_US;
/// Beyond this offers go unanswered, and their scripts travel whole.
const MOST_BYTES: usize = 2 << 20;
const OVERHEAD_BYTES: usize = 64;

#[derive(Default)]
pub struct HeldScripts {
    /// Each with the time of its last offer.
    sources: HashMap<ScriptHash, (Box<[u8]>, u64)>,
    bytes: usize,
    sweep_at_us: u64,
}

impl HeldScripts {
    /// Gives the hash under which exactly this source is now held, if it is. A source never takes
    /// another's place, so even two with one hash are not mistaken for each other.
    pub fn keep(&mut self, source: &[u8], now_us: u64) -> Option<ScriptHash> {
        let script = hash(source);
        if let Some((held, offered_us)) = self.sources.get_mut(&script) {
            *offered_us = now_us;
            return (**held == *source).then_some(script);
        }
        let bytes = self.bytes + source.len() + OVERHEAD_BYTES;
        (bytes <= MOST_BYTES).then(|| {
            self.bytes = bytes;
            self.sources.insert(script, (source.into(), now_us));
            script
        })
    }

    pub fn get(&self, script: ScriptHash) -> Option<&[u8]> {
        self.sources.get(&script).map(|(source, _)| &**source)
    }

    pub fn tick(&mut self, now_us: u64) {
        if now_us >= self.sweep_at_us {
            self.sweep_at_us = now_us + RELIED_ON_US;
            self.sources.retain(|_, (_, offered_us)| now_us < *offered_us + KEPT_US);
            self.bytes = self.sources.values().map(|(it, _)| it.len() + OVERHEAD_BYTES).sum();
        }
    }
}
