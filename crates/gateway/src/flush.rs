//! FLUSHDB and FLUSHALL, which are the same here.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::transaction::ShardLock;
use onetrip_commands::{Reply, is_option};
use onetrip_driver::Sent;

use crate::replies::reply_of;
use crate::shared::Shared;

const POLL: Duration = Duration::from_millis(20);
/// Sets this process's flushes apart from those of other nodes.
static SENDER: LazyLock<u64> = LazyLock::new(rand::random);

/// Whether these arguments ask to wait for [the deletions](wait_for_deletions).
pub fn is_sync(args: &[Bytes]) -> Result<bool, Reply> {
    match args {
        [] => Ok(true),
        [mode] if is_option(mode, "SYNC") => Ok(true),
        [mode] if is_option(mode, "ASYNC") => Ok(false),
        _ => Err(Reply::error("ERR syntax error")),
    }
}

/// The keys are gone once the shards have answered, though their cells are deleted later.
pub async fn flush(shared: Arc<Shared>, sent: Sent) -> Result<Reply, Reply> {
    let shards = shared.client.map().shards();
    check_all_serve(&shared, shards).await?;
    if let error @ Reply::Error(_) =
        reply_of(shared.client.submit_sent_at(ShardLock::flush_all(shards, *SENDER), sent).await)
    {
        return Err(error);
    }
    Ok(Reply::OK)
}

/// A flush that cannot have every shard should not keep the others locked.
async fn check_all_serve(shared: &Shared, shards: u16) -> Result<(), Reply> {
    let ask = |shard| shared.client.submit_to_shard(shard, Flush::progress_command());
    for answer in (0..shards).map(ask).collect::<Vec<_>>() {
        if let error @ Reply::Error(_) = reply_of(answer.await) {
            return Err(error);
        }
    }
    Ok(())
}

/// A shard that fails to answer is not waited for. Its flush has taken effect, and its next leader
/// will finish it. Nor is any waited for once this node is stopping, which would leave the caller
/// in doubt.
pub async fn wait_for_deletions(shared: Arc<Shared>) {
    let mut shards = Vec::from_iter(0..shared.client.map().shards());
    while !shards.is_empty() && !shared.draining.load(Relaxed) {
        let ask = |shard| (shard, shared.client.submit_to_shard(shard, Flush::progress_command()));
        for (shard, answer) in shards.drain(..).map(ask).collect::<Vec<_>>() {
            if reply_of(answer.await) == Reply::Int(1) {
                shards.push(shard);
            }
        }
        if !shards.is_empty() {
            tokio::time::sleep(POLL).await;
        }
    }
}
