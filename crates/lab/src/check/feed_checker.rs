//! Holds the change feed to its promise in each round.
//!
//! A backup is taken while the clients play. From then on two consumers each build a copy from that
//! backup and the feed alone. One follows throughout the faults, and is itself stopped, killed and
//! moved from node to node. The other reads everything only afterwards, from whatever logs the
//! faults have left. Both must equal the store.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use rand::prelude::*;

use super::clients::World;
use super::history::{History, Request, Time};
use super::op::Op;
use crate::cluster::Node;
use crate::feed::{Consumer, Copy, read_store};
use crate::local::Lab;
use crate::resp::Client;

pub struct FeedChecker<'a> {
    lab: &'a Lab,
    follower: Consumer,
    latecomer: Consumer,
    /// Writes that were sent after this are not in the backup.
    backed_up: Time,
    rng: StdRng,
}

impl FeedChecker<'_> {
    /// Takes the backup. No fault may be in force.
    pub fn begin<'a>(lab: &'a Lab, world: &World, mut rng: StdRng) -> Result<FeedChecker<'a>> {
        let dir = lab.dir().join("feed");
        _ = fs::remove_dir_all(&dir);
        fs::create_dir(&dir)?;
        let (backup, node) = (dir.join("backup"), world.shuffled_gateways(&mut rng).remove(0));
        let output = lab.onetrip(&node.name, &["backup", &format!("--to={}", backup.display())])?;
        ensure!(output.status.success(), "no backup: {}", String::from_utf8_lossy(&output.stderr));
        let consumer = |name| Consumer { cursor: dir.join(name), backup: Some(backup.clone()) };
        let (follower, latecomer) = (consumer("follower"), consumer("latecomer"));
        Ok(FeedChecker { lab, follower, latecomer, backed_up: world.clock.now(), rng })
    }

    /// Follows the feed until the world ends.
    pub fn follow(&mut self, world: &World) -> Result<Copy> {
        let mut copy = Copy::default();
        while !world.is_over() {
            let nodes = world.shuffled_gateways(&mut self.rng);
            let running =
                self.follower.start(&self.lab.cluster()?, &nodes, true, copy, Copy::take_line)?;
            let until = world.clock.now() + self.rng.random_range(1_000_000..12_000_000);
            while world.clock.now() < until && !world.is_over() {
                sleep(Duration::from_millis(50));
            }
            let kills = self.rng.random_bool(0.3);
            copy = if kills { running.kill() } else { running.stop() }?;
            // Its first cursor comes after the backup's keys.
            copy.allows_repeats |= kills || !self.follower.cursor.exists();
            sleep(Duration::from_millis(self.rng.random_range(0..2000)));
        }
        Ok(copy)
    }

    /// Judges the follower's copy and a new one, once the cluster has settled. Returns how many
    /// changes each had.
    pub fn judge(mut self, world: &World, followed: Copy, history: &History) -> Result<u64> {
        let nodes = world.shuffled_gateways(&mut self.rng);
        let mut copies = [followed, Copy::default()];
        // A key that expires, or a write in doubt that lands, while the store is read proves
        // nothing.
        self.catch_up(&mut copies, &nodes)?;
        let before = copies.each_ref().map(|copy| copy.positions().clone());
        let store =
            read_store(&mut Client::connect(&nodes[0].resp)?).context("cannot read the store")?;
        let read_ms = SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64;
        self.catch_up(&mut copies, &nodes)?;
        for ((who, copy), before) in ["follower", "latecomer"].into_iter().zip(&copies).zip(before)
        {
            let is_settled = |key: &Vec<u8>| before.get(key) == copy.positions().get(key);
            if let Some(key) = copy.differences(&store, read_ms).into_iter().find(is_settled) {
                let (name, copied, stored) =
                    (key.escape_ascii(), copy.keys.get(&key), store.get(&key));
                bail!(
                    "the {who}'s copy of {name} is {:.300}, but the store has {:.300}",
                    format!("{copied:?}"),
                    format!("{stored:?}")
                );
            }
            self.judge_writes(copy, history).with_context(|| format!("the {who}'s feed"))?;
        }
        Ok(copies[1].changes)
    }

    fn catch_up(&self, copies: &mut [Copy; 2], nodes: &[Node]) -> Result<()> {
        let cluster = self.lab.cluster()?;
        for (consumer, copy) in [&self.follower, &self.latecomer].into_iter().zip(copies) {
            *copy = consumer.catch_up(&cluster, nodes, std::mem::take(copy))?;
        }
        Ok(())
    }

    /// The last state cannot show a change that was overwritten. But some writes set a value that
    /// no other does.
    fn judge_writes(&self, copy: &Copy, history: &History) -> Result<()> {
        for group in &history.groups {
            for request in group.requests.iter().filter(|request| request.sent() > self.backed_up) {
                let (Op::Swap(_, value) | Op::SetMany(_, value) | Op::Lease { holder: value, .. }) =
                    &request.op
                else {
                    continue;
                };
                // Transactions across shards that commit together show only what the last of them
                // left.
                let must_be_there = request.answer().is_some() && !group.keys.spread;
                let mut transaction = None;
                for slot in request.op.slots() {
                    // So do the commands of one batch.
                    let overwrites = |later: &Request| {
                        later.pipeline.0 == request.pipeline.0
                            && later.pipeline.1 > request.pipeline.1
                            && !later.op.is_read()
                            && !later.is_refused()
                            && later.op.slots().contains(&slot)
                    };
                    let is_merged =
                        request.attempts[0].is_proxied && group.requests.iter().any(overwrites);
                    let (key, must_be_there) = (group.keys.name(slot), must_be_there && !is_merged);
                    let change = copy.first_set(&key, value);
                    let is_there = change.is_some();
                    if let Some(change) = change {
                        let id = change.transaction.as_ref().filter(|_| change.time.is_some());
                        ensure!(
                            id.is_some() && *transaction.get_or_insert(id) == id,
                            "it has {key} in no transaction, or in another than the rest: {request}"
                        );
                    }
                    ensure!(is_there || !must_be_there, "it skipped a change of {key}: {request}");
                    ensure!(
                        !is_there || !request.is_refused(),
                        "it has a refused change of {key}: {request}"
                    );
                }
            }
        }
        Ok(())
    }
}
