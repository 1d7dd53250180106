//! Collects one page of the feed, taking each shard from the nearest replica that can serve it.
//!
//! That is nearly always the one in this region. Another region is asked only while the local node
//! is down or stalled, or if it no longer has the entries.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use onetrip_commands::Reply;
use onetrip_protocol::codec;
use onetrip_protocol::health::Condition;
use onetrip_protocol::ids::{Index, NodeId, Region, ShardId, majority};
use onetrip_protocol::node::{ClusterMap, Member};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::page::{Form, Page, Progress};
use super::{Cursor, Feed, GAP, Place};
use crate::node::{NodeCall, NodeState, PageRequest, Server, Wanted};

/// About the most in one answer. Each node that is asked may add one log entry to it.
const PAGE_BYTES: usize = 4 << 20;
/// A node that takes longer is passed over.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// After this, changes that have been found wait no longer for shards that no replica has been able
/// to serve.
const HOLD_BACK: Duration = Duration::from_millis(500);
/// Well within the time after which the other end closes a connection.
const KEEP_IDLE: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Gathered {
    /// Encoded, from each node that had any.
    pub changes: Vec<Bytes>,
    pub count: usize,
    /// More has been committed than there was room for.
    pub has_more: bool,
    /// A shard that nobody could serve. The cursor stays where it was in that one.
    pub unreachable: Option<ShardId>,
    /// The shards in which the cursor is ahead of every replica that answered.
    pub ahead_in: Vec<ShardId>,
}

/// One shard, on its way from node to node.
struct Search {
    wanted: Wanted,
    asked: Vec<NodeId>,
    /// The regions whose replicas no longer have the entries.
    compacted_in: Vec<Region>,
    /// A node that is up did not answer, and may have them.
    is_in_doubt: bool,
    /// A replica has not got as far as the cursor.
    is_ahead: bool,
}

/// Moves `cursor` past the changes that it returns, and no further than `until`.
pub async fn gather(
    feed: &Arc<Feed>,
    cursor: &mut Cursor,
    until: Option<&Cursor>,
    (form, count): (Form, usize),
) -> Result<Gathered, Reply> {
    let (began, node_state) = (Instant::now(), feed.server.node_state());
    let map = node_state.map.as_ref().expect("the gateway starts once there is a map");
    let end_of = |shard| until.and_then(|until| until.place(shard));
    let search = |(shard, after): (ShardId, Place)| {
        // A cursor that seems to be past the end is checked too, since it may be of another log.
        let through = end_of(shard).map_or(Index::MAX, |end| end.index.max(after.index));
        let wanted = Wanted { shard, after, through };
        (end_of(shard) != Some(after)).then_some(Search {
            wanted,
            asked: vec![],
            compacted_in: vec![],
            is_in_doubt: false,
            is_ahead: false,
        })
    };
    let mut searches: Vec<_> = cursor.places().filter_map(search).collect();
    let (mut gathered, shards) = (Gathered::default(), searches.len());
    // A page may have no room for all shards, so none must always come last.
    searches.rotate_left(rand::random_range(0..=shards));
    while !searches.is_empty() {
        let mut by_node = BTreeMap::<NodeId, Vec<Search>>::new();
        for search in searches.drain(..) {
            let may_wait = gathered.count > 0
                && began.elapsed() > HOLD_BACK
                && search.compacted_in.is_empty()
                && !search.is_ahead;
            match search.next_node(&feed.server, &node_state, map).filter(|_| !may_wait) {
                Some(node) => by_node.entry(node).or_default().push(search),
                None if search.is_lost(map) => {
                    return Err(fell_behind(feed, search.wanted.shard));
                }
                None => {
                    gathered.unreachable = Some(search.wanted.shard);
                    gathered.ahead_in.extend(search.is_ahead.then_some(search.wanted.shard));
                }
            }
        }
        let mut calls = JoinSet::new();
        for (node, searches) in by_node {
            let share = |total: usize| (total * searches.len()).div_ceil(shards);
            let wanted = searches.iter().map(|search| search.wanted).collect();
            let (feed, request) = (
                feed.clone(),
                PageRequest { wanted, bytes: share(PAGE_BYTES), count: share(count) },
            );
            let form = form.clone();
            calls.spawn(async move {
                let page = timeout(ANSWER_WITHIN, ask(&feed, node, request, form))
                    .await
                    .ok()
                    .and_then(Result::ok);
                (node, page.filter(|page| page.progress.len() == searches.len()), searches)
            });
        }
        for (node, page, asked) in calls.join_all().await {
            for (at, mut search) in asked.into_iter().enumerate() {
                match page.as_ref().map(|page| page.progress[at]) {
                    Some(Progress::Reached { place, has_more }) => {
                        let shard = search.wanted.shard;
                        if end_of(shard).is_some_and(|end| end.index == place.index && end != place)
                        {
                            return Err(rolled_back(shard));
                        }
                        cursor.advance(shard, place);
                        gathered.has_more |= has_more;
                        continue;
                    }
                    Some(Progress::Restored) => return Err(restored()),
                    Some(Progress::OtherHistory) => return Err(rolled_back(search.wanted.shard)),
                    Some(Progress::Compacted) => {
                        search.compacted_in.extend(map.node(node).map(|node| node.region))
                    }
                    Some(Progress::Behind { keeps_up }) => {
                        search.is_ahead = true;
                        // The others need then only confirm the cursor. Changes from them would
                        // keep it ahead of this region.
                        if keeps_up {
                            search.wanted.through = search.wanted.after.index;
                        }
                    }
                    Some(Progress::Unable) => {}
                    None => search.is_in_doubt = true,
                }
                search.asked.push(node);
                searches.push(search);
            }
            if let Some(page) = page.filter(|page| page.count > 0) {
                gathered.count += page.count;
                gathered.changes.push(page.changes);
            }
        }
    }
    Ok(gathered)
}

impl Search {
    /// In each region the shard's owner comes first. While the shard moves, another node there
    /// still has it.
    fn next_node(
        &self,
        server: &Server,
        node_state: &NodeState,
        map: &ClusterMap,
    ) -> Option<NodeId> {
        let (here, owners) = (server.nearest_copy(), map.owners(self.wanted.shard));
        let is_left = |node: &&Member| {
            map.has_data(node.region)
                && !self.asked.contains(&node.id)
                && !self.compacted_in.contains(&node.region)
        };
        let rank = |node: &&Member| {
            let is_stalled = node_state.health.condition(node.id) > Condition::Slow;
            let (is_away, is_other) = (node.region != here, !owners.contains(&node.id));
            (is_stalled, is_away, is_other, node_state.geography.distance_us(here, node.region))
        };
        node_state
            .up
            .iter()
            .filter_map(|&node| map.node(node))
            .filter(is_left)
            .min_by_key(rank)
            .map(|node| node.id)
    }

    /// Whether to say that the entries are gone, once no node is left to ask. A node that is down
    /// is not waited for.
    fn is_lost(&self, map: &ClusterMap) -> bool {
        self.compacted_in.len() >= majority(map.copies()) && !self.is_in_doubt
    }
}

fn fell_behind(feed: &Feed, shard: ShardId) -> Reply {
    Reply::error(format!(
        "{GAP} this cursor has fallen behind the feed's retention: the next changes of shard \
         {shard} are no longer kept. {}. Start again from a new backup, or from now",
        feed.retention.describe(&feed.server)
    ))
}

fn rolled_back(shard: ShardId) -> Reply {
    Reply::error(format!(
        "{GAP} this cursor is from another history of shard {shard}, so the cluster has gone back \
         to an earlier copy of its disks. Start again from a new backup, or from now"
    ))
}

fn restored() -> Reply {
    Reply::error(format!(
        "{GAP} a backup was restored into this cluster after this cursor was taken. Start again \
         from a new backup, or from now"
    ))
}

async fn ask(feed: &Arc<Feed>, node: NodeId, request: PageRequest, form: Form) -> Result<Page> {
    if node == feed.server.id {
        return Ok(request.answer(feed, form).await);
    }
    let idle = {
        let mut all = feed.connections.lock();
        all.retain(|(_, used, _)| used.elapsed() < KEEP_IDLE);
        all.iter().rposition(|&(to, ..)| to == node).map(|at| all.remove(at).2)
    };
    let mut stream = match idle {
        Some(stream) => stream,
        None => feed.server.endpoint.open_calls(node).await?,
    };
    let call = match form {
        Form::Feed(None) => NodeCall::ReadFeed(request),
        Form::Feed(Some(pattern)) => NodeCall::ReadMatchingFeed { request, pattern },
        Form::Keys => NodeCall::ReadChangedKeys(request),
        Form::Backup => NodeCall::ReadChanges(request),
    };
    stream.send(&codec::encode(&call)).await?;
    let answer = stream.recv().await?;
    feed.connections.lock().push((node, Instant::now(), stream));
    Ok(Page::decode(answer)?)
}
