//! The number of keys, for INFO.
//!
//! No shard keeps a count, so it takes a walk. Monitoring asks every few seconds and some libraries
//! ask on each new connection, so the walk runs in the background, one at a time, and a long one is
//! followed by a longer pause. In a large store only one shard is walked to its end, since keys are
//! spread evenly over shards.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::Scan;
use onetrip_driver::Client;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::replies::page;

/// Beyond this many keys, the count is estimated.
const EXACT_KEYS: u64 = 1_000_000;
/// Nobody waits for a walk that has taken this long.
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// A walk that took longer than that is not repeated for this many times as long.
const PAUSE_PER_WALK: u32 = 10;

#[derive(Clone, Copy, Default)]
pub struct Count {
    pub keys: u64,
    /// Those of them that have a time to live.
    pub expiring: u64,
    pub is_estimate: bool,
}

#[derive(Default)]
struct State {
    /// With when its walk began.
    last: Option<(Count, Instant)>,
    walking_since: Option<Instant>,
    paused_until: Option<Instant>,
}

#[derive(Default)]
pub struct KeyCounter(watch::Sender<State>);

impl KeyCounter {
    /// The latest count and its age. `None` until a walk has ended.
    pub fn latest(&self) -> Option<(Count, Duration)> {
        self.0.borrow().last.map(|(count, began)| (count, began.elapsed()))
    }
}

/// Has the keys counted again if the count is older than `max_age`, and gives that a moment to end.
pub async fn refresh(key_count: &Arc<KeyCounter>, client: &Client, max_age: Duration) {
    let (state, now) = (&key_count.0, Instant::now());
    let must_begin = state.send_if_modified(|state| {
        let is_due = state.walking_since.is_none()
            && state.last.is_none_or(|(_, began)| now >= began + max_age)
            && state.paused_until.is_none_or(|until| now >= until);
        state.walking_since = state.walking_since.or(is_due.then_some(now));
        is_due
    });
    if must_begin {
        let (key_count, client) = (key_count.clone(), client.clone());
        tokio::spawn(async move {
            let count = walk(&client).await;
            key_count.0.send_modify(|state| {
                state.last = count.map(|count| (count, now)).or(state.last);
                state.walking_since = None;
                state.paused_until =
                    (now.elapsed() > WAIT_TIMEOUT).then(|| now + now.elapsed() * PAUSE_PER_WALK);
            });
        });
    }
    let Some(began) = state.borrow().walking_since else { return };
    let mut changes = state.subscribe();
    _ = timeout_at(
        began + WAIT_TIMEOUT,
        changes.wait_for(|state| state.walking_since != Some(began)),
    )
    .await;
}

/// `None` if a shard does not answer.
async fn walk(client: &Client) -> Option<Count> {
    let step = Scan { limit: u32::MAX, count_only: true, ..Scan::default() };
    let ask = |shard, from| {
        (shard, client.submit_to_shard(shard, Scan { from, ..step.clone() }.command()))
    };
    let shards = client.map().shards();
    let mut walks: VecDeque<_> = (0..shards).map(|shard| ask(shard, Bytes::new())).collect();
    let (mut counts, mut seen, mut abandoned) =
        (vec![Count::default(); shards.into()], 0, Vec::new());
    let mut last_to_end = 0;
    while let Some((shard, asked)) = walks.pop_front() {
        let (page, count) = (page(asked).await.ok()?, &mut counts[usize::from(shard)]);
        (count.keys, count.expiring) = (count.keys + page.count, count.expiring + page.expiring);
        seen += page.count;
        match page.next {
            Some(next) if seen < EXACT_KEYS || walks.is_empty() => {
                walks.push_back(ask(shard, next))
            }
            Some(_) => abandoned.push(usize::from(shard)),
            None => last_to_end = usize::from(shard),
        }
    }
    for &shard in &abandoned {
        counts[shard] =
            std::cmp::max_by_key(counts[shard], counts[last_to_end], |count| count.keys);
    }
    Some(Count {
        keys: counts.iter().map(|count| count.keys).sum(),
        expiring: counts.iter().map(|count| count.expiring).sum(),
        is_estimate: !abandoned.is_empty(),
    })
}
