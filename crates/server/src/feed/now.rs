//! Finds the cursor for "now": behind every write that has been acknowledged, and before any that
//! begins later.
//!
//! A replica's commit index will not do. A write on the fast path is acknowledged before it is
//! committed, a transaction before its other shards have written their part, and a flush before its
//! keys are deleted. So this waits for the transactions that hold locks and for flushes, and then
//! has each leader commit an entry, the *fence*, behind all that it has run.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onetrip_commands::Reply;
use onetrip_commands::changes::Pending;
use onetrip_commands::transaction::AttemptId;
use onetrip_driver::{Client, UserId};
use onetrip_protocol::ids::ShardId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Cursor, Feed, Place, beyond_the_log};
use crate::node::{Answer, Question, Server, ask_all_around_cuts};

/// Long enough for an election, and for the lock of a dead gateway to be released.
const KEEP_TRYING: Duration = Duration::from_secs(10);
const TRY_EVERY: Duration = Duration::from_millis(50);
const CHECK_WITHIN: Duration = Duration::from_secs(2);

pub async fn now(feed: &Feed, user: UserId) -> Result<Cursor, Reply> {
    let server = &feed.server;
    let client = server.client().expect("the gateway starts once there is a client");
    let find = async {
        let _permit = feed.finders.acquire(user).await;
        while !feed.retention.note_use(server).await {
            sleep(TRY_EVERY).await;
        }
        let scans = (0..client.map().shards()).map(|shard| outlast_pending(client.clone(), shard));
        JoinSet::from_iter(scans).join_all().await;
        fence_all(server, &Vec::from_iter(0..client.map().shards())).await
    };
    match timeout(KEEP_TRYING, find).await {
        Ok(places) => Ok(Cursor::new(client.map().cluster, places)),
        Err(_) => Err(Reply::error(
            "TRYAGAIN some shard has no leader, is overloaded, is being flushed or restored, or \
             does not hear this node; see `onetrip status`",
        )),
    }
}

/// Returns once the shard has committed all the deletions of its flush, and the releases of the
/// transactions that have keys in it now.
async fn outlast_pending(client: Client, shard: ShardId) {
    let (mut awaited, mut awaits_flush) = (None::<BTreeSet<AttemptId>>, true);
    loop {
        if let Some((is_flushing, mut holders)) = pending(&client, shard).await {
            holders.retain(|id| awaited.as_ref().is_none_or(|awaited| awaited.contains(id)));
            awaits_flush &= is_flushing;
            if awaited.insert(holders).is_empty() && !awaits_flush {
                return;
            }
        }
        sleep(TRY_EVERY).await;
    }
}

/// Whether the shard is being flushed, and the attempts that have keys there.
async fn pending(client: &Client, shard: ShardId) -> Option<(bool, BTreeSet<AttemptId>)> {
    let (mut page, mut holders) = (0, BTreeSet::new());
    loop {
        // A read with no keys is answered only once all that it has seen is committed.
        let done = client.submit_to_shard(shard, Pending::command(page)).await.ok()?;
        let pending = Pending::from_reply(&Reply::decode(&done.reply))?;
        holders.extend(pending.holders);
        let Some(next) = pending.next else { return Some((pending.is_flushing, holders)) };
        page = next;
    }
}

/// Fails if the cursor is beyond the end of one of these shards' logs. A replica that is behind it
/// may merely lag, but a fence is behind every entry that was ever committed.
pub async fn check_is_within_log(
    feed: &Feed,
    user: UserId,
    cursor: &Cursor,
    shards: &[ShardId],
) -> Result<(), Reply> {
    let find = async {
        let _permit = feed.finders.acquire(user).await;
        fence_all(&feed.server, shards).await
    };
    // Without a fence nothing is known, and the cursor stays where it is.
    let fences = timeout(CHECK_WITHIN, find).await.unwrap_or_default();
    let is_beyond = |&(&shard, fence): &(_, Place)| cursor.index(shard) >= Some(fence.index);
    match shards.iter().zip(fences).find(is_beyond) {
        Some((&shard, _)) => Err(Reply::error(beyond_the_log(shard))),
        None => Ok(()),
    }
}

/// The place of a committed fence in each of `shards`.
pub async fn fence_all(server: &Server, shards: &[ShardId]) -> Vec<Place> {
    let mut fences = BTreeMap::new();
    loop {
        let missing = shards.iter().copied().filter(|shard| !fences.contains_key(shard)).collect();
        for answer in ask_all_around_cuts(server, Question::Fence(missing)).await.into_values() {
            let Answer::Fences(committed) = answer else { continue };
            fences.extend(committed);
        }
        if let Some(places) = shards.iter().map(|shard| fences.get(shard).copied()).collect() {
            return places;
        }
        sleep(TRY_EVERY).await;
    }
}
