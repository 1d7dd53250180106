//! This gateway's copies of scripts. The originals are hidden keys in the store, and never change,
//! so a copy is never stale and losing one costs only a read.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Command, limits};
use onetrip_driver::{Client, Sent};
use parking_lot::{Mutex, RwLock};

use crate::replies::{Signal, invites_repeat, reply_of};
use crate::shared::Shared;

/// It also bounds the scripts whose storing is being repeated.
const MAX_CACHED_BYTES: usize = 16 << 20;
/// Each of those counts as so much more, which bounds their number.
const KEEPING_OVERHEAD_BYTES: usize = 16 << 10;
const KEEP_AGAIN_AFTER: Duration = Duration::from_millis(200);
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
pub struct Scripts {
    cache: RwLock<Cache>,
    keeping: Mutex<Keeping>,
}

/// The scripts that are being stored.
#[derive(Default)]
struct Keeping {
    /// Those who wait for the end of each one's next try.
    waiting: HashMap<Sha, Vec<Signal>>,
    bytes: usize,
}

#[derive(Default)]
struct Cache {
    scripts: HashMap<Sha, Script>,
    bytes: usize,
}

struct Script {
    source: Bytes,
    /// Until then we know that the original is there, with time to spare. `None` until it is known
    /// to have been stored at all.
    fresh_until_ms: Option<u64>,
}

impl Scripts {
    /// Its source, and whether that is known to have been stored.
    pub fn get(&self, sha: Sha) -> Option<(Bytes, bool)> {
        let cache = self.cache.read();
        cache.scripts.get(&sha).map(|it| (it.source.clone(), it.fresh_until_ms.is_some()))
    }

    pub fn is_fresh(&self, sha: Sha, now_ms: u64) -> bool {
        self.cache.read().scripts.get(&sha).is_some_and(|it| Some(now_ms) < it.fresh_until_ms)
    }

    pub fn insert(&self, sha: Sha, source: &[u8], fresh_until_ms: Option<u64>) {
        let cache = &mut *self.cache.write();
        // Only a program that makes up scripts as it goes gets here, and no order of eviction helps
        // it.
        if cache.bytes > MAX_CACHED_BYTES {
            *cache = Cache::default();
        }
        let script = cache.scripts.entry(sha).or_insert_with(|| {
            cache.bytes += source.len() + ENTRY_OVERHEAD_BYTES;
            Script { source: Bytes::copy_from_slice(source), fresh_until_ms }
        });
        script.fresh_until_ms = script.fresh_until_ms.max(fresh_until_ms);
    }

    /// Notes the end of a SCRIPT LOAD.
    pub fn note_loaded(&self, sha: Sha, has_succeeded: bool) {
        if !has_succeeded {
            return self.remove_unless_kept(sha);
        }
        self.cache.write().scripts.entry(sha).and_modify(|it| it.fresh_until_ms = Some(u64::MAX));
    }

    fn remove_unless_kept(&self, sha: Sha) {
        let mut cache = self.cache.write();
        if !self.keeping.lock().waiting.contains_key(&sha)
            && let Some(Script { source, .. }) = cache.scripts.remove(&sha)
        {
            cache.bytes -= source.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}

/// Stores an EVAL's script in the cluster, and tries until it has, whatever becomes of the
/// connection. `tried` is given after the next try.
pub fn keep(shared: &Arc<Shared>, client: Client, sha: Sha, source: &[u8], tried: Signal) {
    shared.scripts.insert(sha, source, None);
    let keeping = &mut *shared.scripts.keeping.lock();
    let waiting = keeping.waiting.entry(sha).or_insert_with(|| {
        keeping.bytes += source.len() + KEEPING_OVERHEAD_BYTES;
        tokio::spawn(store(shared.clone(), client, sha, Bytes::copy_from_slice(source)));
        Vec::new()
    });
    waiting.push(tried);
}

async fn store(shared: Arc<Shared>, client: Client, sha: Sha, source: Bytes) {
    let scripts = &shared.scripts;
    let has_failed = loop {
        let now_ms = client.date_ms();
        let command = Command::keep_script(&source, now_ms).expect("its size has been checked");
        let reply = reply_of(client.submit_sent_at(command, Sent::own_work()).await);
        if !reply.is_error() {
            scripts.insert(sha, &source, Some(now_ms + limits::EVAL_SCRIPT_MS / 2));
        }
        if !invites_repeat(&reply) {
            break reply.is_error();
        }
        if scripts.keeping.lock().bytes > MAX_CACHED_BYTES {
            break true;
        }
        let waiting = scripts.keeping.lock().waiting.insert(sha, Vec::new());
        waiting.into_iter().flatten().for_each(Signal::give);
        tokio::time::sleep(KEEP_AGAIN_AFTER).await;
    };
    scripts.keeping.lock().bytes -= source.len() + KEEPING_OVERHEAD_BYTES;
    let waiting = scripts.keeping.lock().waiting.remove(&sha);
    if has_failed {
        scripts.remove_unless_kept(sha);
    }
    waiting.into_iter().flatten().for_each(Signal::give);
}
