//! Writing a backup's cells into a new cluster, as ordinary replicated writes.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use onetrip_client::Client;
use onetrip_commands::restore::Gate;
use onetrip_commands::{Command, Reply, Scan, ScanPage};
use onetrip_protocol::ids::ShardId;

use crate::node::Server;
use crate::shards::chunks;

const KEEP_TRYING: Duration = Duration::from_secs(30);

/// Checks that the cluster has no keys, and admits the restore `id` to every shard. Returns the
/// number of shards.
pub async fn begin(server: &Server, id: u64) -> Result<u16> {
    let (client, shards) = (client(server)?, server.config.shards());
    let mut unscanned: Vec<(ShardId, Bytes)> =
        (0..shards).map(|shard| (shard, Bytes::new())).collect();
    while !unscanned.is_empty() {
        let step = |(shard, from)| {
            let scan = Scan { from, limit: 1000, count_only: true, ..Scan::default() };
            (shard, client.submit_to_shard(shard, scan.command()))
        };
        for (shard, pending) in unscanned.drain(..).map(step).collect::<Vec<_>>() {
            let Ok(page) = ScanPage::from_reply(Reply::decode(&pending.await?.reply)) else {
                bail!("could not look into shard {shard}");
            };
            ensure!(
                page.count == 0,
                "this cluster already has keys; nothing was changed. Restore into a new one"
            );
            unscanned.extend(page.next.map(|from| (shard, from)));
        }
    }
    run_all(client, (0..shards).map(|shard| Gate::new(shard, shards, id).open()).collect()).await?;
    Ok(shards)
}

pub async fn write(server: &Server, id: u64, chunks: Vec<(ShardId, Bytes)>) -> Result<()> {
    let shards = server.config.shards();
    let command = |(shard, chunk): &(ShardId, Bytes)| {
        ensure!(*shard < shards, "there is no shard {shard}");
        Ok(Gate::new(*shard, shards, id).write(chunks::parse(chunk)?))
    };
    run_all(client(server)?, chunks.iter().map(command).collect::<Result<_>>()?).await
}

pub async fn finish(server: &Server, id: u64) -> Result<()> {
    let shards = server.config.shards();
    run_all(
        client(server)?,
        (0..shards).map(|shard| Gate::new(shard, shards, id).close()).collect(),
    )
    .await
}

fn client(server: &Server) -> Result<&Client> {
    server.client().context("this node has not joined its cluster yet")
}

/// The client may have room for only some of them at a time.
async fn run_all(client: &Client, mut commands: Vec<Command>) -> Result<()> {
    let started = Instant::now();
    loop {
        let submit = |command: Command| (client.submit(command.clone()), command);
        for (pending, command) in commands.drain(..).map(submit).collect::<Vec<_>>() {
            match pending.await {
                Ok(done) => {
                    ensure!(
                        Reply::decode(&done.reply) == Reply::OK,
                        "another restore has begun here"
                    )
                }
                Err(_) if started.elapsed() < KEEP_TRYING => commands.push(command),
                Err(error) => return Err(error.into()),
            }
        }
        if commands.is_empty() {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
