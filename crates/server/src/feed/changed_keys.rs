//! Follows the names of all changed keys, while any of this node's connections tracks its reads.
//!
//! It keeps close behind the logs, so it asks nobody to keep them.

use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::log_end;
use onetrip_driver::Client;
use onetrip_gateway::Tracking;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ShardId, Term};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep, timeout};

use super::{Cursor, Feed, Form, gather, now};

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// For so long it keeps its thread from the thread's connections.
const SLICE: Duration = Duration::from_millis(2);
/// No cache is left unchecked for much longer than this.
const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// So that a client which connects again and again need not wait each time.
const LINGER: Duration = Duration::from_secs(10);

/// Runs for ever.
pub async fn follow_while_wanted(feed: Arc<Feed>) {
    let tracking = &feed.server.tracking;
    loop {
        tracking.wait_until_wanted().await;
        if follow(&feed, tracking).await.is_none() && tracking.is_in_use() {
            tracing::warn!("closing the tracking connections, since some changes cannot be read");
        }
        tracking.end_following();
    }
}

/// `None` if it has lost its place.
async fn follow(feed: &Arc<Feed>, tracking: &Tracking) -> Option<()> {
    let shards = Vec::from_iter(0..feed.server.config.shards());
    let places = timeout(2 * GIVE_UP_AFTER, now::fence_all(&feed.server, &shards)).await.ok()?;
    let mut cursor = Cursor::new(0, places);
    tracking.begin_following();
    let (mut used_at, mut current_at) = (Instant::now(), Instant::now());
    let client = feed.server.client()?;
    let mut due = JoinSet::from_iter(shards.iter().map(|&shard| due_entry(client.clone(), shard)));
    while used_at.elapsed() < LINGER {
        let page = gather::gather(feed, &mut cursor, None, (Form::Keys, u32::MAX as usize));
        let page =
            timeout(GIVE_UP_AFTER.checked_sub(current_at.elapsed())?, page).await.ok()?.ok()?;
        let invalidate = |key: Option<&[u8]>| match key {
            Some(key) => tracking.invalidate(key),
            None => tracking.invalidate_all(),
        };
        visit_in_slices(&page.changes, current_at + GIVE_UP_AFTER, invalidate).await?;
        while let Some(found) = due.try_join_next() {
            let (shard, _) = found.ok().filter(|&(shard, index)| index <= cursor.index(shard))?;
            due.spawn(due_entry(client.clone(), shard));
        }
        if !page.has_more {
            current_at = page.unreachable.map_or(Instant::now(), |_| current_at);
            sleep(LOOK_EVERY).await;
        }
        if tracking.is_in_use() {
            used_at = Instant::now();
        }
    }
    Some(())
}

/// `None` if it has not visited all the names in time. With thousands of listeners, one page could
/// take minutes.
async fn visit_in_slices(
    changes: &[impl AsRef<[u8]>],
    until: Instant,
    mut visit: impl FnMut(Option<&[u8]>),
) -> Option<()> {
    let mut rested_at = Instant::now();
    for names in changes {
        let mut names = names.as_ref();
        while !names.is_empty() {
            let key;
            (key, names) = codec::decode_prefix(names).ok()?;
            visit(key);
            if rested_at.elapsed() > SLICE {
                until.checked_duration_since(Instant::now())?;
                yield_now().await;
                rested_at = Instant::now();
            }
        }
    }
    Some(())
}

/// An entry that the shard's leader has had for [`GIVE_UP_AFTER`], if it answers. Writes go on
/// completing while a log is stalled, and to its followers that log looks merely idle.
async fn due_entry(client: Client, shard: ShardId) -> (ShardId, Option<Index>) {
    let earlier = ask_log_end(&client, shard).await;
    sleep(GIVE_UP_AFTER).await;
    let ends = earlier.zip(ask_log_end(&client, shard).await);
    (shard, ends.and_then(|((term, index), (later_term, _))| (term == later_term).then_some(index)))
}

async fn ask_log_end(client: &Client, shard: ShardId) -> Option<(Term, Index)> {
    let done = client.submit(log_end::command(shard, client.map().shards())).await.ok()?;
    log_end::from_reply(&done.reply)
}

#[tokio::test]
async fn a_page_whose_listeners_take_too_long_is_given_up_halfway() {
    let (mut names, mut visited) = (Vec::new(), 0);
    (0..100).for_each(|_| codec::encode_into(&Some(&b"key"[..]), &mut names));
    let slowly = |_: Option<&[u8]>| {
        std::thread::sleep(2 * SLICE);
        visited += 1;
    };
    assert_eq!(visit_in_slices(&[names], Instant::now() + 10 * SLICE, slowly).await, None);
    assert!((1..=6).contains(&visited), "{visited}");
}
