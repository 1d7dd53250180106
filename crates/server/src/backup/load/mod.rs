//! Writing a backup's cells into a cluster, as ordinary replicated writes.
//!
//! A restore takes every shard's [`Gate`] through these steps, and begins none before all shards
//! have finished the last:
//!
//! 1. Unless it is to replace the data, it *reserves* the gate, which keeps users out, and then
//!    checks that the shard has no keys.
//! 2. It sets the gate to *clearing*.
//! 3. It deletes what the shard holds, after which the gate is *loading*.
//! 4. It writes the cells, and notes beside the first gate which parts of the backup are in.
//! 5. It sets the gate to *done*, which lets users in.
//!
//! So users see the shard as it was, a refusal, or all of the shard's part of the backup. The gates
//! show how far a restore had got when it broke off, and another of the same file carries on from
//! there.
//!
//! The first shard's gate decides between attempts, and whether one may still be given up. An
//! attempt takes it before any other. Once that gate is clearing, none opens until a restore is
//! whole.

pub mod tags;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use onetrip_commands::functions::Current;
use onetrip_commands::restore::{Contents, Gate, GateState, Inspection};
use onetrip_commands::{Command, Reply};
use onetrip_driver::{Client, Sent};
use onetrip_protocol::ids::ShardId;
use serde::{Deserialize, Serialize};

use super::NOT_JOINED;
use crate::node::{Answer, Question, Server, ask_all, redis_addresses};
use crate::shards::chunks;

const KEEP_TRYING: Duration = Duration::from_secs(30);
const NO_ANSWER: &str = "a shard does not answer, and users may be kept out until you try again";
const HAS_KEYS: &str = "this cluster already has keys; nothing was changed. Pass --replace to \
                        delete them all and restore the backup in their place";
/// A node finishes a restore even if the tool that asked for that has died.
const IS_RESTORED: &str = "this cluster already has keys, and the last restore into it ran to its \
                           end; nothing was changed. Pass --replace to delete them all and \
                           restore this backup in their place";
pub const OVERTAKEN: &str = "another restore has begun here";
/// One request clears the shards for about this long.
const CLEAR_FOR: Duration = Duration::from_secs(5);

/// What a cluster is like before a restore.
#[derive(Serialize, Deserialize)]
pub struct Readiness {
    pub first_gate: GateState,
    /// Some shard keeps a ONCE token.
    pub has_tokens: bool,
    /// A send may take effect for this long after it has reached a node.
    pub request_timeout_ms: u64,
}

/// What the operator's tool is to do next.
#[derive(Serialize, Deserialize)]
pub enum Begun {
    /// Ask again: what the cluster held is still being cleared away.
    NotYet,
    /// Write all the cells, and then finish.
    Write { restore: u64 },
    /// An earlier run wrote all the cells, and broke off while it was letting users in.
    Finish { restore: u64 },
}

pub async fn prepare(server: &Server) -> Result<Readiness> {
    let gates = Gates::of(server)?;
    let (first_gate, date_ms) = (gates.states().await?[0], gates.runner.date_ms());
    let has_tokens = ask_all(server, Question::Report).await.into_values().any(|answer| {
        matches!(answer, Answer::Report(it) if it.replicas.iter().any(|it| it.status.has_tokens))
    });
    let request_timeout_ms = server.cluster_config().longest_request_timeout_ms(date_ms);
    Ok(Readiness { first_gate, has_tokens, request_timeout_ms })
}

/// Readies every shard for the backup whose checksum is `file`.
pub async fn begin(
    server: &Server,
    sent: Sent,
    file: u64,
    replaces: Option<GateState>,
) -> Result<Begun> {
    Gates { sent, ..Gates::of(server)? }.begin(file, replaces, rand::random()).await
}

pub async fn write(server: &Server, restore: u64, chunks: Vec<(ShardId, Bytes)>) -> Result<()> {
    let gates = Gates::of(server)?;
    let command = |(shard, chunk): &(ShardId, Bytes)| {
        ensure!(*shard < gates.shards, "there is no shard {shard}");
        Ok(gates.gate(*shard).write(restore, chunks::parse(chunk)?))
    };
    match gates.run_all_ok(chunks.iter().map(command).collect::<Result<_>>()?).await {
        // Another run with the same file has written all the cells.
        Err(_) if gates.states().await?.contains(&GateState::Done { restore }) => Ok(()),
        outcome => outcome,
    }
}

pub async fn libraries(server: &Server) -> Result<Current> {
    let replies = Gates::of(server)?.runner.run_all(vec![Current::fetch_behind_gate()]).await?;
    let current = replies.into_iter().next().map(Current::from_reply);
    current.and_then(Result::ok).context("the libraries of functions cannot be read")
}

/// By shard: the Redis address of its node in this region, where its cells are best sent.
pub async fn owners(server: &Server) -> Result<Vec<Option<String>>> {
    let map = server.node_state().map.clone().context(NOT_JOINED)?;
    let addresses = redis_addresses(server).await;
    let hosts = map.hosts_in(server.config.region());
    let address = |shard| addresses.get(hosts.get(usize::from(shard))?).cloned();
    Ok((0..map.shards()).map(address).collect())
}

/// See [`Gate::note`]. A restore that is no longer under way has no bits, and finds out when it
/// writes.
pub async fn note(server: &Server, restore: u64, bits: &[u8]) -> Result<Bytes> {
    let gates = Gates::of(server)?;
    let reply = gates.runner.run_all(vec![gates.gate(0).note(restore, bits)]).await?.pop();
    Ok(if let Some(Reply::Bulk(bits)) = reply { bits } else { Bytes::new() })
}

pub async fn finish(server: &Server, restore: u64, file: u64) -> Result<()> {
    let gates = Gates::of(server)?;
    let (loading, done) = (GateState::Loading { restore, file }, GateState::Done { restore });
    let open = |shard| gates.gate(shard).change(loading, done);
    gates.run_all_ok((0..gates.shards).map(open).collect()).await
}

/// What runs the gates' commands. After an error, any of them may have run, or may yet.
trait Runner {
    /// The replies, in order.
    async fn run_all(&self, commands: Vec<Command>) -> Result<Vec<Reply>>;

    /// Runs the command by the deadline of the request that asks for it, or never.
    async fn run_in_time(&self, command: Command, sent: Sent) -> Result<Reply>;
}

struct Gates<'a, R = Client> {
    runner: &'a R,
    shards: u16,
    /// That of the request which is being served.
    sent: Sent,
}

impl Gates<'_> {
    fn of(server: &Server) -> Result<Gates<'_>> {
        let client = server.client().context(NOT_JOINED)?;
        Ok(Gates { runner: client, shards: server.config.shards(), sent: Sent::own_work() })
    }
}

impl<R: Runner> Gates<'_, R> {
    async fn begin(&self, file: u64, replaces: Option<GateState>, attempt: u64) -> Result<Begun> {
        let states = self.states().await?;
        let under_way = match states[0] {
            GateState::Done { restore } => {
                states.iter().filter_map(|state| state.under_way()).find(|it| it.0 == restore)
            }
            first => first.under_way(),
        };
        let clearing = GateState::Clearing { restore: attempt, file };
        match under_way {
            Some((restore, earlier_file)) if earlier_file == file => {
                return self.carry_on(restore, file).await;
            }
            _ if replaces == Some(states[0]) || states[0] == GateState::Awaiting => {
                self.take_first(states[0], clearing).await?
            }
            Some(_) => bail!(
                "this cluster has a part of another backup; nothing was changed. Restore that \
                 file again, with the same --leave-out if it had one, or pass --replace"
            ),
            None => match self.decide(&states, attempt, clearing).await {
                Ok(true) => {}
                undecided => {
                    // Its failure comes first, since it may leave users kept out.
                    self.abandon(states[0], attempt).await?;
                    return undecided.map(|_| Begun::NotYet);
                }
            },
        }
        self.carry_on(attempt, file).await
    }

    /// Shuts the other gates for a restore that has the first, and then empties the shards.
    async fn carry_on(&self, restore: u64, file: u64) -> Result<Begun> {
        let is_ours = |state: GateState| state.under_way() == Some((restore, file));
        loop {
            let states = self.states().await?;
            if states.contains(&GateState::Done { restore }) {
                return Ok(Begun::Finish { restore });
            }
            if states.iter().copied().all(is_ours) {
                break;
            }
            // If we have it after the others were read, none of those states is a later attempt's.
            ensure!(is_ours(self.states().await?[0]), OVERTAKEN);
            let others = (0..self.shards).zip(states).skip(1).filter(|&(_, state)| !is_ours(state));
            let clearing = GateState::Clearing { restore, file };
            let shut = others.map(|(shard, state)| self.gate(shard).change(state, clearing));
            self.runner.run_all(shut.collect()).await?;
        }
        let (began, mut left) = (Instant::now(), Vec::from_iter(0..self.shards));
        loop {
            let steps = left.iter().map(|&shard| self.gate(shard).clear(restore));
            let replies = self.runner.run_all(steps.collect()).await?;
            let unfinished = left.iter().zip(&replies).filter(|(_, reply)| **reply != Reply::OK);
            left = unfinished.map(|(&shard, _)| shard).collect();
            if left.is_empty() {
                return Ok(Begun::Write { restore });
            }
            // After an error, the next request finds out what has become of the gates.
            if !replies.contains(&Reply::Int(1)) || began.elapsed() > CLEAR_FOR {
                return Ok(Begun::NotYet);
            }
        }
    }

    fn gate(&self, shard: ShardId) -> Gate {
        Gate::new(shard, self.shards)
    }

    /// By shard.
    async fn states(&self) -> Result<Vec<GateState>> {
        let starts: Vec<_> = (0..self.shards).map(|shard| (shard, Bytes::new())).collect();
        Ok(self.inspect(&starts).await?.into_iter().map(|found| found.state).collect())
    }

    /// Takes the gates from their `states` to reserved, and the first on to `clearing`. False if
    /// the shards are not settled yet.
    async fn decide(
        &self,
        states: &[GateState],
        attempt: u64,
        clearing: GateState,
    ) -> Result<bool> {
        // The first look spares a cluster in use from having its users turned away.
        if !self.are_empty().await? {
            return Ok(false);
        }
        let reserved = GateState::Reserved { attempt };
        let (first, mut states) = (states[0], states.to_vec());
        loop {
            // If we have it after the others were read, none of those states is a later attempt's.
            self.take_first(first, reserved).await?;
            let reserve = |shard| self.gate(shard).change(states[usize::from(shard)], reserved);
            let replies = self.runner.run_all((1..self.shards).map(reserve).collect()).await?;
            if replies.iter().all(|reply| *reply == Reply::OK) {
                break;
            }
            // The attempt that we overtook has taken some. If both gave up, users would get in.
            let earlier = std::mem::replace(&mut states, self.states().await?);
            ensure!(states != earlier, "a shard cannot be reserved; see `onetrip status`");
        }
        if !self.are_empty().await? {
            return Ok(false);
        }
        self.take_first(reserved, clearing).await.map(|()| true)
    }

    /// Only these changes begin a restore, so a request that was given up must not make them. All
    /// later steps belong to a restore that keeps users out until somebody finishes it.
    async fn take_first(&self, from: GateState, to: GateState) -> Result<()> {
        let reply = self.runner.run_in_time(self.gate(0).change(from, to), self.sent).await?;
        ensure!(reply == Reply::OK, OVERTAKEN);
        Ok(())
    }

    /// Lets users in again, unless a restore is decided or another attempt has begun since the
    /// first gate was found as `before`.
    async fn abandon(&self, before: GateState, attempt: u64) -> Result<()> {
        let states = self.states().await?;
        let open = |shard| {
            let state = states[usize::from(shard)];
            matches!(state, GateState::Reserved { .. })
                .then(|| self.gate(shard).change(state, GateState::Abandoned { attempt }))
        };
        if [before, GateState::Reserved { attempt }].contains(&states[0]) {
            self.runner.run_all(Vec::from_iter(open(0))).await?;
        }
        // If it is open now, then whoever had reserved the others has lost it for good.
        if !self.states().await?[0].is_shut() {
            self.runner.run_all((1..self.shards).filter_map(open).collect()).await?;
        }
        Ok(())
    }

    /// Fails if a shard has keys. False if one is not settled yet.
    async fn are_empty(&self) -> Result<bool> {
        let mut places: Vec<_> = (0..self.shards).map(|shard| (shard, Bytes::new())).collect();
        let mut are_settled = true;
        while !places.is_empty() {
            let found = self.inspect(&places).await?;
            for ((shard, _), found) in std::mem::take(&mut places).into_iter().zip(found) {
                match found.contents {
                    Contents::Empty => {}
                    Contents::EmptySoFar(next) => places.push((shard, next)),
                    Contents::Unsettled => are_settled = false,
                    Contents::Keys if matches!(found.state, GateState::Done { .. }) => {
                        bail!(IS_RESTORED)
                    }
                    Contents::Keys => bail!(HAS_KEYS),
                }
            }
        }
        Ok(are_settled)
    }

    async fn inspect(&self, places: &[(ShardId, Bytes)]) -> Result<Vec<Inspection>> {
        let commands = places.iter().map(|(shard, from)| self.gate(*shard).inspect(from));
        let replies = self.runner.run_all(commands.collect()).await?;
        let found = replies.iter().map(Inspection::from_reply).collect::<Option<_>>();
        found.context("could not look into every shard")
    }

    async fn run_all_ok(&self, commands: Vec<Command>) -> Result<()> {
        let replies = self.runner.run_all(commands).await?;
        ensure!(replies.iter().all(|reply| *reply == Reply::OK), OVERTAKEN);
        Ok(())
    }
}

impl Runner for Client {
    async fn run_in_time(&self, command: Command, sent: Sent) -> Result<Reply> {
        Ok(Reply::decode(&self.submit_sent_at(command, sent).await?.reply))
    }

    /// The client may have room for only some of the commands at a time.
    async fn run_all(&self, commands: Vec<Command>) -> Result<Vec<Reply>> {
        let (started, mut replies) = (Instant::now(), vec![None; commands.len()]);
        loop {
            let unanswered = (0..commands.len()).filter(|&at| replies[at].is_none());
            let submit =
                |at: usize| (at, self.submit_sent_at(commands[at].clone(), Sent::own_work()));
            for (at, pending) in unanswered.map(submit).collect::<Vec<_>>() {
                match pending.await {
                    Ok(done) => replies[at] = Some(Reply::decode(&done.reply)),
                    Err(_) if started.elapsed() < KEEP_TRYING => {}
                    Err(error) => return Err(error).context(NO_ANSWER),
                }
            }
            if replies.iter().all(Option::is_some) {
                return Ok(replies.into_iter().flatten().collect());
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}
