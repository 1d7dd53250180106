//! Reads old entries back. For a follower that has fallen behind, other threads do it.
//!
//! A shard's entries lie scattered among those of all others, so a page of small ones takes
//! hundreds of reads. A leader that waited for those would go silent, and be deposed.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use onetrip_protocol::ids::{Index, ShardId};
use onetrip_protocol::replica::LogReader;
use onetrip_protocol::replica::raft::Entry;
use parking_lot::Mutex;

use super::catalog;
use super::shared::Shared;

const THREADS: usize = 4;
/// A third of a share of the cores, and a lower priority on the disk. No player waits for these
/// reads.
const NICER_BY: i32 = 5;
/// For each replica: one for every follower that it can have.
const MOST_PAGES: usize = 8;
/// A page that is not collected in this time was for a follower that has gone.
const KEPT_FOR: Duration = Duration::from_secs(2);

/// Empty if its entries were compacted before they could be read.
type Page = OnceLock<(Vec<Entry>, Instant)>;

struct FetchRequest {
    shard: ShardId,
    from: Index,
    until: Index,
    max_bytes: u64,
    page: Weak<Page>,
}

/// The threads end with the last clone of this. Each replica has at most [`MOST_PAGES`] requests
/// waiting.
#[derive(Clone)]
pub struct Fetchers(mpsc::Sender<FetchRequest>);

impl Fetchers {
    pub fn start(shared: &Arc<Shared>) -> Fetchers {
        let (requests, waiting) = mpsc::channel::<FetchRequest>();
        let waiting = Arc::new(Mutex::new(waiting));
        for _ in 0..THREADS {
            let (shared, waiting) = (Arc::downgrade(shared), waiting.clone());
            let next_request = move || waiting.lock().recv();
            let serve = move || {
                onetrip_pacing::lower_priority(NICER_BY);
                while let Ok(request) = next_request() {
                    if let Some((page, shared)) = request.page.upgrade().zip(shared.upgrade()) {
                        let entries = fetch(&shared, &request);
                        page.get_or_init(|| (entries, Instant::now()));
                    }
                }
            };
            thread::Builder::new()
                .name("log-read".into())
                .spawn(serve)
                .expect("the system can start a thread");
        }
        Fetchers(requests)
    }
}

/// The replica carries on meanwhile, so a failure is damage only if the log still claims the
/// entries afterwards. The writer gives that claim up before it deletes them.
fn fetch(shared: &Shared, request: &FetchRequest) -> Vec<Entry> {
    let record_that_has_them = || {
        catalog::read_replica(&shared.engine, request.shard).filter(|record| {
            let span = record.entries.span();
            span.first <= request.from && request.until <= span.next
        })
    };
    let Some(record) = record_that_has_them() else { return Vec::new() };
    let read = record.entries.read(&shared.engine, request.from..request.until, request.max_bytes);
    read.unwrap_or_else(|error| match record_that_has_them() {
        Some(now) if now.cells == record.cells => shared.alarm.halt(error),
        _ => Vec::new(),
    })
}

pub struct Reader {
    shared: Arc<Shared>,
    shard: ShardId,
    fetchers: Fetchers,
    /// Each with its first index. Only committed entries are asked for, so a page is never out of
    /// date.
    pages: Mutex<VecDeque<(Index, Arc<Page>)>>,
    /// The entries that the store lacked at the start. The replica takes them all as it opens, so
    /// none goes stale.
    prefetched: Mutex<VecDeque<Entry>>,
}

impl Reader {
    pub fn new(
        shared: Arc<Shared>,
        shard: ShardId,
        fetchers: Fetchers,
        prefetched: VecDeque<Entry>,
    ) -> Reader {
        Reader { shared, shard, fetchers, pages: Mutex::default(), prefetched: prefetched.into() }
    }
}

impl LogReader for Reader {
    fn entries(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry> {
        let mut prefetched = self.prefetched.lock();
        if prefetched.front().is_some_and(|entry| entry.index == from)
            && prefetched.back().is_some_and(|entry| entry.index < until)
        {
            // They are in memory already, so a bound on their size would save nothing.
            return std::mem::take(&mut *prefetched).into();
        }
        let Shared { engine, alarm, .. } = &*self.shared;
        let record =
            catalog::read_replica(engine, self.shard).expect("a replica is removed after it stops");
        record
            .entries
            .read(engine, from..until, max_bytes)
            .unwrap_or_else(|error| alarm.halt(error))
    }

    fn entries_if_ready(&self, from: Index, until: Index, max_bytes: u64) -> Vec<Entry> {
        let mut pages = self.pages.lock();
        pages.retain(|(first, page)| {
            *first == from || page.get().is_none_or(|(_, at)| at.elapsed() < KEPT_FOR)
        });
        let ready = pages.iter().position(|(first, page)| *first == from && page.get().is_some());
        let (_, page) = ready.and_then(|at| pages.remove(at)).unwrap_or_default();
        let found = page
            .get()
            .iter()
            .flat_map(|(entries, _)| entries)
            .take_while(|entry| entry.index < until)
            .cloned()
            .collect::<Vec<_>>();

        let from = from + found.len() as Index;
        if from < until && pages.len() < MOST_PAGES && pages.iter().all(|(first, _)| *first != from)
        {
            let page = Arc::default();
            let request = FetchRequest {
                shard: self.shard,
                from,
                until,
                max_bytes,
                page: Arc::downgrade(&page),
            };
            self.fetchers.0.send(request).expect("the threads outlive their senders");
            pages.push_back((from, page));
        }
        found
    }
}
