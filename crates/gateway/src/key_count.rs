//! The number of keys, for DBSIZE and INFO. Each shard [keeps its own](onetrip_commands::count).
//!
//! Monitoring asks every few seconds and some libraries ask on each new connection, and INFO must
//! answer even while a shard does not. So its count runs in the background, one at a time.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::Reply;
use onetrip_commands::count::{Count, Totals};
use onetrip_driver::{Client, Sent};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::replies::reply_of;
use crate::shared::Shared;

/// INFO does not wait for a count that has taken this long.
const INFO_TIMEOUT: Duration = Duration::from_secs(2);
const DBSIZE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

#[derive(Default)]
struct State {
    /// With when its count began.
    last: Option<(Totals, Instant)>,
    counting_since: Option<Instant>,
}

#[derive(Default)]
pub struct KeyCounter {
    state: watch::Sender<State>,
    /// Held by the caller that has shards count their old keys. More would only add to the load.
    advancing: Mutex<()>,
}

impl KeyCounter {
    /// The latest count and its age. `None` until one has ended.
    pub fn latest(&self) -> Option<(Totals, Duration)> {
        self.state.borrow().last.map(|(totals, began)| (totals, began.elapsed()))
    }
}

pub async fn dbsize(shared: Arc<Shared>, client: Client) -> Result<Reply, Reply> {
    match timeout(DBSIZE_TIMEOUT, count(&shared, &client)).await {
        Ok(totals) => Ok(Reply::Int(totals?.keys as i64)),
        Err(_) => Err(Reply::error(
            "TRYAGAIN the keys are being counted for the first time since an upgrade or a \
             restore; send DBSIZE again to go on with that",
        )),
    }
}

/// Has the keys counted again if the count is older than `max_age`, and gives that a moment to end.
pub async fn refresh(shared: &Arc<Shared>, max_age: Duration) {
    let (state, now) = (&shared.key_count.state, Instant::now());
    let must_begin = state.send_if_modified(|state| {
        let is_due = state.counting_since.is_none()
            && state.last.is_none_or(|(_, began)| now >= began + max_age);
        state.counting_since = state.counting_since.or(is_due.then_some(now));
        is_due
    });
    if must_begin {
        let shared = shared.clone();
        tokio::spawn(async move {
            let totals = count(&shared, &shared.client).await.ok();
            shared.key_count.state.send_modify(|state| {
                state.last = totals.map(|totals| (totals, now)).or(state.last);
                state.counting_since = None;
            });
        });
    }
    let Some(began) = state.borrow().counting_since else { return };
    let mut changes = state.subscribe();
    let ended = changes.wait_for(|state| state.counting_since != Some(began));
    _ = timeout_at(began + INFO_TIMEOUT, ended).await;
}

/// A transaction is answered before it has written its keys back. So a shard's count is believed
/// only once the transactions that held its keys at first have all gone.
async fn count(shared: &Shared, client: &Client) -> Result<Totals, Reply> {
    let (mut sum, mut began) = (Totals::default(), Instant::now());
    let mut waiting: Vec<_> = (0..client.map().shards()).map(|shard| (shard, None)).collect();
    loop {
        let ask = |(shard, awaited)| (shard, awaited, client.submit_to_shard(shard, Count::ask()));
        let mut uncounted = Vec::new();
        for (shard, mut awaited, asked) in waiting.drain(..).map(ask).collect::<Vec<_>>() {
            let Count { totals, holders } = Count::from_reply(reply_of(asked.await))?;
            if let Some(mut holders) = holders {
                holders.sort_by(|left, right| left.key().cmp(right.key()));
                awaited.get_or_insert_with(|| holders.clone()).retain(|holder| {
                    holders.binary_search_by_key(&holder.key(), |other| other.key()).is_ok()
                });
            }
            uncounted.extend(totals.is_none().then_some(shard));
            match totals.filter(|_| awaited.as_ref().is_some_and(Vec::is_empty)) {
                Some(Totals { keys, expiring }) => {
                    sum = Totals { keys: sum.keys + keys, expiring: sum.expiring + expiring }
                }
                None => waiting.push((shard, awaited)),
            }
        }
        if waiting.is_empty() {
            return Ok(sum);
        } else if !uncounted.is_empty() {
            advance(shared, uncounted).await?;
            began = Instant::now();
        } else if began.elapsed() > client.request_timeout() {
            return Err(Reply::error(
                "TRYAGAIN a transaction has kept some keys from being counted",
            ));
        }
        sleep(POLL).await;
    }
}

/// Has these shards count all the keys that they have never counted, side by side.
async fn advance(shared: &Shared, shards: Vec<u16>) -> Result<(), Reply> {
    let (_turn, client) = (shared.key_count.advancing.lock().await, &shared.client);
    let step = |shard| {
        (
            shard,
            client.submit_sent_at(Count::advance(shard, client.map().shards()), Sent::own_work()),
        )
    };
    let mut steps: VecDeque<_> = shards.into_iter().map(step).collect();
    while let Some((shard, asked)) = steps.pop_front() {
        match reply_of(asked.await) {
            Reply::Int(0) => {}
            Reply::Error(why) => {
                return Err(Reply::error(format!("TRYAGAIN the keys could not be counted: {why}")));
            }
            _ => steps.push_back(step(shard)),
        }
    }
    Ok(())
}
