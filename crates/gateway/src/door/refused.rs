//! The ONCE tokens that this node has lately refused for load.
//!
//! A repeat has the very bytes of its first send, so only this tells them apart. A newer token
//! takes the place of an older one, and a mistake only changes who goes first.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use foldhash::quality::SeedableRandomState;
use onetrip_protocol::memory::{Held, Part};

pub struct RefusedTokens {
    /// Made at the first refusal. Each has a part of a token's hash, or zero.
    places: OnceLock<(Box<[AtomicU16]>, Held)>,
    count: usize,
    hasher: SeedableRandomState,
}

impl RefusedTokens {
    pub fn new(bytes: usize, hasher: SeedableRandomState) -> RefusedTokens {
        let count = (bytes / size_of::<AtomicU16>()).max(1);
        RefusedTokens { places: OnceLock::new(), count, hasher }
    }

    pub fn note(&self, token: &[u8]) {
        let (places, _) = self.places.get_or_init(|| {
            let held = Held::new(Part::Connections, self.count * size_of::<AtomicU16>());
            ((0..self.count).map(|_| 0.into()).collect(), held)
        });
        let (index, mark) = self.locate(token);
        places[index].store(mark, Relaxed);
    }

    pub fn has(&self, token: &[u8]) -> bool {
        self.places.get().is_some_and(|(places, _)| {
            let (index, mark) = self.locate(token);
            places[index].load(Relaxed) == mark
        })
    }

    fn locate(&self, token: &[u8]) -> (usize, u16) {
        let hash = self.hasher.hash_one(token);
        ((hash >> u16::BITS) as usize % self.count, (hash as u16).max(1))
    }
}
