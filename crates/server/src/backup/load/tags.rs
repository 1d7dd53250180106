//! A node's part in `restore --match`, which [closes](ClosedTag) a tag that it cannot put back in
//! one block.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use onetrip_commands::restore::{ClosedTag, GateState};
use onetrip_commands::{Key, Reply, Scan, ScanPage, shard_of_tag, tag_cell};
use onetrip_driver::Sent;
use onetrip_protocol::ids::ShardId;

use super::{Gates, KEEP_TRYING, Runner};
use crate::node::Server;

/// Most tags are small, and a page reads on beyond its tag. Each further page is twice as long.
const FIRST_PAGE_KEYS: u32 = 16;
const LOCK_POLL: Duration = Duration::from_millis(20);

pub async fn gates(server: &Server) -> Result<Vec<GateState>> {
    Gates::of(server)?.states().await
}

/// False if the gate is in neither state.
pub async fn change(
    server: &Server,
    sent: Sent,
    shard: ShardId,
    (from, to): (GateState, GateState),
) -> Result<bool> {
    let gates = Gates::of(server)?;
    let is_about_a_tag = matches!(to, GateState::TagClosed(_) | GateState::TagOpened { .. });
    ensure!(shard < gates.shards && is_about_a_tag && !from.is_shut(), "that is no tag's gate");
    Ok(gates.runner.run_in_time(gates.gate(shard).change(from, to), sent).await? == Reply::OK)
}

pub async fn list(server: &Server, tag: &[u8]) -> Result<Vec<Bytes>> {
    list_under(server, shard_of_tag(tag, server.config.shards()), &tag_cell(tag)).await
}

/// A gate has only the start of a long tag, and the tag's keys have the rest.
pub async fn name(server: &Server, shard: ShardId, closed: ClosedTag) -> Result<Option<Vec<u8>>> {
    let keys = list_under(server, shard, &closed.cell_prefix()).await?;
    Ok(keys.iter().map(|key| Key::user(key).tag().to_vec()).find(|tag| closed.is(tag)))
}

/// The keys of the tags whose cells begin with `prefix`, with those that have only a loan.
async fn list_under(server: &Server, shard: ShardId, prefix: &[u8]) -> Result<Vec<Bytes>> {
    let gates = Gates::of(server)?;
    ensure!(shard < gates.shards, "there is no shard {shard}");
    let gate = gates.gate(shard);
    let is_under = |key: &Bytes| tag_cell(Key::user(key).tag()).starts_with(prefix);
    let (from, of_type) = (prefix.to_vec().into(), Some(Scan::ANY_OR_LENT.into()));
    let mut scan = Scan { from, limit: FIRST_PAGE_KEYS, pattern: None, of_type };
    let (mut keys, mut moved_at) = (Vec::new(), Instant::now());
    loop {
        let reply = gates.runner.run_all(vec![gate.scan(&scan)]).await?.remove(0);
        let Ok(page) = ScanPage::from_reply(reply) else {
            ensure!(moved_at.elapsed() < KEEP_TRYING, "a transaction holds a key of the tag");
            tokio::time::sleep(LOCK_POLL).await;
            continue;
        };
        keys.extend(page.keys.into_iter().filter(is_under));
        let Some(next) = page.next.filter(|next| next.starts_with(prefix)) else {
            return Ok(keys);
        };
        (scan.from, scan.limit, moved_at) = (next, scan.limit.saturating_mul(2), Instant::now());
    }
}
