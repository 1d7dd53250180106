//! Writing a backup's cells into a new cluster, as ordinary replicated writes.
//!
//! A restore takes every shard's [`Gate`] through these steps, and begins none before all shards
//! have finished the last:
//!
//! 1. It *reserves* the gate, which keeps users out, and then checks that the shard is empty.
//! 2. It sets the gate to *loading*, and then writes the cells.
//! 3. It sets the gate to *done*, which lets users in.
//!
//! So users see an empty shard, a refusal, or all of the shard's part of the backup. The gates show
//! how far a restore had got when it broke off, and another of the same file carries on from there.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use onetrip_client::Client;
use onetrip_commands::restore::{Contents, Gate, GateState, Inspection};
use onetrip_commands::{Command, Reply};
use onetrip_protocol::ids::ShardId;
use serde::{Deserialize, Serialize};

use crate::node::Server;
use crate::shards::chunks;

const KEEP_TRYING: Duration = Duration::from_secs(30);
const HAS_KEYS: &str = "this cluster already has keys; nothing was changed. Restore into a new one";

/// What the operator's tool is to do next.
#[derive(Serialize, Deserialize)]
pub enum Begun {
    /// Ask again: deleted keys are still being cleared away. Nothing has been written.
    NotYet,
    /// Write all the cells, and then finish.
    Write { restore: u64, shards: u16 },
    /// An earlier run wrote all the cells, and broke off while it was letting users in.
    Finish { restore: u64 },
}

/// Readies every shard for the backup whose checksum is `file`.
pub async fn begin(server: &Server, file: u64) -> Result<Begun> {
    let gates = Gates::of(server)?;
    let states = gates.states().await?;
    let attempt = rand::random();
    let mut restore = attempt;
    if let Some(&GateState::Loading { restore: earlier, file: earlier_file }) =
        states.iter().find(|state| state.is_loading())
    {
        ensure!(
            earlier_file == file,
            "this cluster has a part of another backup; nothing was changed. Restore that file \
             again, or start the cluster from empty data folders"
        );
        restore = earlier;
        if states.contains(&GateState::Done { restore }) {
            return Ok(Begun::Finish { restore });
        }
    }

    let unready: Vec<_> = (0..).zip(states).filter(|(_, state)| !state.is_loading()).collect();
    let readied = gates.ready(&unready, attempt, GateState::Loading { restore, file }).await;
    if let Ok(true) = readied {
        return Ok(Begun::Write { restore, shards: gates.shards });
    }
    let abandoned = gates.abandon(&unready, attempt).await;
    readied?;
    abandoned.map(|()| Begun::NotYet)
}

pub async fn write(server: &Server, restore: u64, chunks: Vec<(ShardId, Bytes)>) -> Result<()> {
    let gates = Gates::of(server)?;
    let command = |(shard, chunk): &(ShardId, Bytes)| {
        ensure!(*shard < gates.shards, "there is no shard {shard}");
        Ok(gates.gate(*shard).write(restore, chunks::parse(chunk)?))
    };
    gates.run_all_ok(chunks.iter().map(command).collect::<Result<_>>()?).await
}

pub async fn finish(server: &Server, restore: u64, file: u64) -> Result<()> {
    let gates = Gates::of(server)?;
    let (loading, done) = (GateState::Loading { restore, file }, GateState::Done { restore });
    let open = |shard| gates.gate(shard).change(loading, done);
    gates.run_all_ok((0..gates.shards).map(open).collect()).await
}

struct Gates<'a> {
    client: &'a Client,
    shards: u16,
}

impl Gates<'_> {
    fn of(server: &Server) -> Result<Gates<'_>> {
        let client = server.client().context("this node has not joined its cluster yet")?;
        Ok(Gates { client, shards: server.config.shards() })
    }

    fn gate(&self, shard: ShardId) -> Gate {
        Gate::new(shard, self.shards)
    }

    /// By shard.
    async fn states(&self) -> Result<Vec<GateState>> {
        let starts: Vec<_> = (0..self.shards).map(|shard| (shard, Bytes::new())).collect();
        Ok(self.inspect(&starts).await?.into_iter().map(|found| found.state).collect())
    }

    /// Takes these gates from their states to `loading`. False if their shards are not settled yet.
    async fn ready(
        &self,
        unready: &[(ShardId, GateState)],
        attempt: u64,
        loading: GateState,
    ) -> Result<bool> {
        // The first look spares a cluster in use from having its users turned away.
        if !self.are_empty(unready).await? {
            return Ok(false);
        }
        let reserved = GateState::Reserved { attempt };
        let reserve = |&(shard, state): &(_, _)| self.gate(shard).change(state, reserved);
        self.run_all_ok(unready.iter().map(reserve).collect()).await?;
        if !self.are_empty(unready).await? {
            return Ok(false);
        }
        // The first shard goes alone, so that two restores at once cannot each get some shards.
        let (first, rest) = unready.split_at(unready.len().min(1));
        for shards in [first, rest] {
            let load = |&(shard, _): &(_, _)| self.gate(shard).change(reserved, loading);
            self.run_all_ok(shards.iter().map(load).collect()).await?;
        }
        Ok(true)
    }

    /// Lets users in again wherever this attempt has reserved a gate, or one that broke off had.
    async fn abandon(&self, unready: &[(ShardId, GateState)], attempt: u64) -> Result<()> {
        let (states, mut commands) = (self.states().await?, Vec::new());
        for &(shard, before) in unready {
            let now = states[usize::from(shard)];
            if let GateState::Reserved { attempt: holder } = now
                && (holder == attempt || now == before)
            {
                commands.push(self.gate(shard).change(now, GateState::Abandoned { attempt }));
            }
        }
        self.run_all(commands).await.map(drop)
    }

    /// Fails if any of these shards has keys. False if one is not settled yet.
    async fn are_empty(&self, shards: &[(ShardId, GateState)]) -> Result<bool> {
        let mut places: Vec<_> = shards.iter().map(|&(shard, _)| (shard, Bytes::new())).collect();
        let mut are_settled = true;
        while !places.is_empty() {
            let found = self.inspect(&places).await?;
            for ((shard, _), found) in std::mem::take(&mut places).into_iter().zip(found) {
                match found.contents {
                    Contents::Empty => {}
                    Contents::EmptySoFar(next) => places.push((shard, next)),
                    Contents::Unsettled => are_settled = false,
                    Contents::Keys => bail!(HAS_KEYS),
                }
            }
        }
        Ok(are_settled)
    }

    async fn inspect(&self, places: &[(ShardId, Bytes)]) -> Result<Vec<Inspection>> {
        let commands = places.iter().map(|(shard, from)| self.gate(*shard).inspect(from));
        let replies = self.run_all(commands.collect()).await?;
        let found = replies.iter().map(Inspection::from_reply).collect::<Option<_>>();
        found.context("could not look into every shard")
    }

    async fn run_all_ok(&self, commands: Vec<Command>) -> Result<()> {
        let replies = self.run_all(commands).await?;
        ensure!(replies.iter().all(|reply| *reply == Reply::OK), "another restore has begun here");
        Ok(())
    }

    /// The replies, in order. The client may have room for only some of the commands at a time.
    async fn run_all(&self, commands: Vec<Command>) -> Result<Vec<Reply>> {
        let (started, mut replies) = (Instant::now(), vec![None; commands.len()]);
        loop {
            let unanswered = (0..commands.len()).filter(|&at| replies[at].is_none());
            let submit = |at: usize| (at, self.client.submit(commands[at].clone()));
            for (at, pending) in unanswered.map(submit).collect::<Vec<_>>() {
                match pending.await {
                    Ok(done) => replies[at] = Some(Reply::decode(&done.reply)),
                    Err(_) if started.elapsed() < KEEP_TRYING => {}
                    Err(error) => return Err(error.into()),
                }
            }
            if replies.iter().all(Option::is_some) {
                return Ok(replies.into_iter().flatten().collect());
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}
