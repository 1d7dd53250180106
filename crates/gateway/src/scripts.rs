//! This gateway's copies of scripts. The originals are hidden keys in the store, and never change,
//! so a copy is never stale and losing one costs only a read.

use std::collections::HashMap;

use bytes::Bytes;
use parking_lot::RwLock;

const MAX_CACHED_BYTES: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// A script's SHA-1 in lower-case hex.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Sha([u8; 40]);

impl Sha {
    pub fn of(source: &[u8]) -> Sha {
        Sha::parse(onetrip_commands::sha1_hex(source).as_bytes()).expect("a SHA-1 has 40 digits")
    }

    pub fn parse(text: &[u8]) -> Option<Sha> {
        let mut digits: [u8; 40] = text.try_into().ok()?;
        digits.make_ascii_lowercase();
        Some(Sha(digits))
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

#[derive(Default)]
pub struct Scripts(RwLock<Cache>);

#[derive(Default)]
struct Cache {
    scripts: HashMap<Sha, Script>,
    bytes: usize,
}

struct Script {
    source: Bytes,
    /// Until then we know that the original is there, with time to spare.
    fresh_until_ms: u64,
}

impl Scripts {
    pub fn get(&self, sha: Sha) -> Option<Bytes> {
        self.0.read().scripts.get(&sha).map(|script| script.source.clone())
    }

    pub fn is_fresh(&self, sha: Sha, now_ms: u64) -> bool {
        self.0.read().scripts.get(&sha).is_some_and(|script| now_ms < script.fresh_until_ms)
    }

    pub fn insert(&self, sha: Sha, source: &[u8], fresh_until_ms: u64) {
        let mut cache = self.0.write();
        // Only a program that makes up scripts as it goes gets here, and no order of eviction helps
        // it.
        if cache.bytes > MAX_CACHED_BYTES {
            *cache = Cache::default();
        }
        if cache
            .scripts
            .insert(sha, Script { source: Bytes::copy_from_slice(source), fresh_until_ms })
            .is_none()
        {
            cache.bytes += source.len() + ENTRY_OVERHEAD_BYTES;
        }
    }

    pub fn remove(&self, sha: Sha) {
        let mut cache = self.0.write();
        if let Some(Script { source, .. }) = cache.scripts.remove(&sha) {
            cache.bytes -= source.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}
