//! This gateway's copies of scripts. The originals are hidden keys in the store, and never change,
//! so a copy is never stale and losing one costs only a read.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Command, Op, limits};
use onetrip_driver::{Client, Sent, Uptime};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{OnceCell, watch};
use tokio::time::{sleep, timeout};

use crate::replies::{invites_repeat, reply_of};
use crate::shared::Shared;

/// It also bounds the scripts whose storing is being repeated.
const MAX_CACHED_BYTES: usize = 16 << 20;
/// Each of those counts as so much more, which bounds their number.
const KEEPING_OVERHEAD_BYTES: usize = 16 << 10;
const KEEP_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A script that is still not stored after this is given to the other nodes too.
const SHARE_AFTER: Duration = Duration::from_secs(2);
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

    /// That of an EVALSHA, unless it is malformed.
    pub fn called_by(op: &Op) -> Option<Sha> {
        Sha::parse(op.script_sha()?)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// One node's copies of scripts, and those that it has yet to store.
#[derive(Default)]
pub struct Scripts {
    cache: RwLock<Cache>,
    keeping: Mutex<Keeping>,
}

/// The scripts that are being stored.
#[derive(Default)]
struct Keeping {
    tries: HashMap<Sha, Tries>,
    bytes: usize,
}

struct Tries {
    failures: watch::Sender<()>,
    /// The source, and a cell that is set once the other nodes have been given it.
    sharing: Arc<(Bytes, OnceCell<()>)>,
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
    /// When it first became known to have been stored.
    stored_by: Option<Uptime>,
}

impl Script {
    fn note_fresh_until(&mut self, fresh_until_ms: Option<u64>) {
        self.fresh_until_ms = self.fresh_until_ms.max(fresh_until_ms);
        self.stored_by = self.stored_by.or_else(|| fresh_until_ms.map(|_| Uptime::now()));
    }
}

impl Scripts {
    /// Its source, and whether that is known to have been stored.
    pub(crate) fn get(&self, sha: Sha) -> Option<(Bytes, bool)> {
        let cache = self.cache.read();
        cache.scripts.get(&sha).map(|it| (it.source.clone(), it.fresh_until_ms.is_some()))
    }

    /// A time by which it had been stored.
    pub(crate) fn stored_by(&self, sha: Sha) -> Option<Uptime> {
        self.cache.read().scripts.get(&sha)?.stored_by
    }

    pub(crate) fn is_fresh(&self, sha: Sha, now_ms: u64) -> bool {
        self.cache.read().scripts.get(&sha).is_some_and(|it| Some(now_ms) < it.fresh_until_ms)
    }

    pub(crate) fn insert(&self, sha: Sha, source: &[u8], fresh_until_ms: Option<u64>) {
        let cache = &mut *self.cache.write();
        // Only a program that makes up scripts as it goes gets here, and no order of eviction helps
        // it.
        if cache.bytes > MAX_CACHED_BYTES {
            *cache = Cache::default();
        }
        let script = cache.scripts.entry(sha).or_insert_with(|| {
            cache.bytes += source.len() + ENTRY_OVERHEAD_BYTES;
            Script { source: Bytes::copy_from_slice(source), fresh_until_ms, stored_by: None }
        });
        script.note_fresh_until(fresh_until_ms);
    }

    /// Notes the end of a SCRIPT LOAD.
    pub(crate) fn note_loaded(&self, sha: Sha, has_succeeded: bool) {
        if !has_succeeded {
            return self.remove_unless_kept(sha);
        }
        self.cache.write().scripts.entry(sha).and_modify(|it| it.note_fresh_until(Some(u64::MAX)));
    }

    /// Stores an EVAL's script in the cluster, and tries until it has. The result changes with each
    /// try that fails, and is closed after the last.
    pub fn keep(self: &Arc<Self>, client: Client, source: &[u8]) -> watch::Receiver<()> {
        let sha = Sha::of(source);
        self.insert(sha, source, None);
        let keeping = &mut *self.keeping.lock();
        let tries = keeping.tries.entry(sha).or_insert_with(|| {
            keeping.bytes += source.len() + KEEPING_OVERHEAD_BYTES;
            let source = Bytes::copy_from_slice(source);
            tokio::spawn(store(self.clone(), client, sha, source.clone()));
            Tries {
                failures: watch::Sender::default(),
                sharing: Arc::new((source, OnceCell::new())),
            }
        });
        tries.failures.subscribe()
    }

    fn remove_unless_kept(&self, sha: Sha) {
        let mut cache = self.cache.write();
        if !self.keeping.lock().tries.contains_key(&sha)
            && let Some(Script { source, .. }) = cache.scripts.remove(&sha)
        {
            cache.bytes -= source.len() + ENTRY_OVERHEAD_BYTES;
        }
    }
}

/// [Keeps](Scripts::keep) a script. The future ends when its EVAL may be answered: once the script
/// is stored, or a try has failed and the other nodes keep it too, since this one may die.
pub fn keep_for_eval(
    shared: Arc<Shared>,
    client: Client,
    source: &[u8],
) -> impl Future<Output = ()> + use<> {
    let (sha, mut failures) = (Sha::of(source), shared.scripts.keep(client, source));
    async move {
        _ = timeout(SHARE_AFTER, failures.clone().changed()).await;
        let unstored = shared.scripts.keeping.lock().tries.get(&sha).map(|it| it.sharing.clone());
        if let Some(sharing) = unstored {
            let (source, done) = &*sharing;
            done.get_or_init(|| shared.admin.share_script(source.clone())).await;
            _ = failures.changed().await;
        }
    }
}

async fn store(scripts: Arc<Scripts>, client: Client, sha: Sha, source: Bytes) {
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
        scripts.keeping.lock().tries[&sha].failures.send_replace(());
        sleep(KEEP_AGAIN_AFTER).await;
    };
    scripts.keeping.lock().bytes -= source.len() + KEEPING_OVERHEAD_BYTES;
    // Dropping it lets the waiting EVALs go on, so it must outlive the removal.
    let _tries = scripts.keeping.lock().tries.remove(&sha);
    if has_failed {
        scripts.remove_unless_kept(sha);
    }
}
