//! Answers a connection's read from this region's checkpoints, if they are fresh enough.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::transaction::{LastPeek, Seen, Step, StepReply, Wanted, keys_to_peek};
use onetrip_commands::{Command, Key, Placement, functions, limits};
use onetrip_driver::Uptime;
use onetrip_protocol::ids::{Index, ShardId};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::checkpoints::{Checkpoints, LEAST_GAP};
use super::freshness::{Freshness, Mark};
use super::view;
use crate::message::{Answer, Message, StaleRead};
use crate::node::Node;

/// Checkpoints are kept fresh for this long after they were last wanted.
const LINGER: Duration = Duration::from_secs(300);
/// Longer gaps would save little, and fewer reads of several shards would find their keys
/// unchanged.
const LONGEST_GAP: Duration = Duration::from_millis(250);
const GAPS_IN_AN_AGE: u32 = 10;
/// The leader is asked instead if this region takes longer.
const PATIENCE: Duration = Duration::from_millis(200);
/// How often a read of several shards may find that it needs further fields.
const MAX_ROUNDS: usize = 4;
/// Each shard is sent a copy of what such a read wants. All the copies may take this much.
const MAX_PEEKS_BYTES: usize = 1 << 20;

/// Reads for connections that have sent `READONLY ms`.
pub struct StaleReads {
    node: Arc<Node>,
    checkpoints: Arc<Checkpoints>,
    shards: Vec<Mutex<Freshness>>,
    /// The least age that was wanted since the last refresh, or `u64::MAX`.
    wanted_ms: AtomicU64,
    is_wanted: Notify,
    /// Reads that were answered in this region, and those that were not.
    counts: [AtomicU64; 2],
}

impl StaleReads {
    /// A call takes no older data, whatever its connection allows, since its code comes with that.
    pub const OLDEST_CODE: Duration = Duration::from_secs(1);

    pub(crate) fn new(node: Arc<Node>, checkpoints: Arc<Checkpoints>) -> StaleReads {
        let shards = (0..node.client.map().shards()).map(|_| Mutex::default()).collect();
        let (wanted_ms, (is_wanted, counts)) = (u64::MAX.into(), Default::default());
        StaleReads { node, checkpoints, shards, wanted_ms, is_wanted, counts }
    }

    /// Has checkpoints of that age kept ready for a while.
    pub fn expect(&self, max_age: Duration) {
        let age_ms = max_age.min(LONGEST_GAP * GAPS_IN_AN_AGE).as_millis() as u64;
        if age_ms < self.wanted_ms.load(Relaxed) {
            self.wanted_ms.fetch_min(age_ms, Relaxed);
            self.is_wanted.notify_one();
        }
    }

    /// Runs a user's commands that only read, as of one instant. That has every write which was
    /// complete `max_age` ago, or by `since`, and only committed data. Gives their encoded replies,
    /// or `None` if the leaders must be asked.
    pub async fn read(
        self: Arc<Self>,
        commands: Vec<Command>,
        max_age: Duration,
        since: Option<Uptime>,
    ) -> Option<Vec<Bytes>> {
        let has_call = commands.iter().any(functions::is_looked_up_by);
        let max_age = if has_call { max_age.min(StaleReads::OLDEST_CODE) } else { max_age };
        self.expect(max_age);
        let max_age = since.map_or(max_age, |since| max_age.min(since.elapsed()));
        let (count, date_ms) = (commands.len(), self.node.client.date_ms());
        let commands = Vec::from_iter(commands.into_iter().map(|it| it.dated(date_ms)));
        let read = async {
            let placement_of = |command: &Command| command.placement(self.shards.len() as u16);
            let placement = placement_of(&commands[0]);
            let (1, Placement::Shard(shard)) = (count, placement) else {
                let replies = Box::pin(self.read_several(commands.clone(), max_age)).await;
                return match placement {
                    _ if replies.as_ref().is_some_and(|it| it.len() == count) => replies,
                    Placement::Shard(shard)
                        if commands.iter().all(|it| placement_of(it) == placement) =>
                    {
                        Box::pin(self.read_in_place(shard, &commands, max_age)).await
                    }
                    _ => None,
                };
            };
            let (through, command) = (self.mark(shard, max_age)?.index, commands[0].clone());
            let reply = self.ask(StaleRead { shard, through, unchanged_after: None, command });
            Some(vec![reply.await?])
        };
        let replies = timeout(PATIENCE, read).await.ok().flatten().filter(|it| it.len() == count);
        // The region's data may be from before the function was loaded, or moved into the shards.
        let was_missed =
            |(command, reply): (&Command, &Bytes)| functions::was_missed_by(command, reply);
        let replies = replies.filter(|replies| !commands.iter().zip(replies).any(was_missed));
        self.counts[usize::from(replies.is_none())].fetch_add(count as u64, Relaxed);
        replies
    }

    /// How many reads were answered in this region, and how many were left to leaders.
    pub fn counts(&self) -> [u64; 2] {
        self.counts.each_ref().map(|count| count.load(Relaxed))
    }

    fn mark(&self, shard: ShardId, max_age: Duration) -> Option<Mark> {
        self.shards[usize::from(shard)].lock().latest().filter(|it| it.asked.elapsed() <= max_age)
    }

    async fn ask(&self, read: StaleRead) -> Option<Bytes> {
        let owner = self.node.owner(read.shard)?;
        if owner == self.node.identity.node {
            return self.checkpoints.read(read).await;
        }
        let line = Some(self.node.line_to(owner));
        let line = line.filter(|line| line.is_responsive() && !line.is_congested())?;
        match line.request(|number| Message::Read(number, read)).next().await? {
            Answer::Served(reply) => Some(reply),
            _ => None,
        }
    }

    /// Runs one shard's commands one by one, since they are too much for one step. They show one
    /// instant only if none of their keys has changed since.
    async fn read_in_place(
        self: &Arc<Self>,
        shard: ShardId,
        commands: &[Command],
        max_age: Duration,
    ) -> Option<Vec<Bytes>> {
        let (through, mut asked) = (self.mark(shard, max_age)?.index, JoinSet::new());
        for (place, command) in commands.iter().cloned().enumerate() {
            let read = StaleRead { shard, through, unchanged_after: Some(through), command };
            let reads = self.clone();
            asked.spawn(async move { (place, reads.ask(read).await) });
        }
        let mut replies = vec![Bytes::new(); commands.len()];
        while let Some(answer) = asked.join_next().await {
            let (place, reply) = answer.ok()?;
            replies[place] = reply?;
        }
        Some(replies)
    }

    /// Peeks at each shard, and runs the commands on what was seen, as a leader would.
    async fn read_several(
        self: &Arc<Self>,
        requests: Vec<Command>,
        max_age: Duration,
    ) -> Option<Vec<Bytes>> {
        let (mut wanted, date_ms) = (Wanted::guess_freely(&requests[0]), requests[0].clock_ms());
        requests[1..].iter().for_each(|request| _ = wanted.add(&Wanted::guess_freely(request)));
        let keys = keys_to_peek(&requests, self.shards.len() as u16)?;
        for _ in 0..MAX_ROUNDS {
            let seen = self.peek(&keys, &wanted, date_ms, max_age).await?;
            let step = Step::Evaluate { requests: requests.clone(), seen, at: LastPeek::default() };
            let evaluate = move |executor: &mut _| {
                view::execute(&step.on(Vec::new(), date_ms), &BTreeMap::new(), date_ms, executor)
            };
            match StepReply::decode(&self.checkpoints.reply_by(evaluate).await?)? {
                StepReply::Evaluated { missing: None, replies, .. } => return Some(replies),
                StepReply::Evaluated { missing: Some(more), .. } if wanted.add(&more) => {}
                _ => break,
            }
        }
        None
    }

    /// The keys as of one instant, by the rule in [`super::freshness`].
    async fn peek(
        self: &Arc<Self>,
        keys: &BTreeMap<ShardId, Vec<Key>>,
        wanted: &Wanted,
        date_ms: u64,
        max_age: Duration,
    ) -> Option<Vec<Seen>> {
        let marks: Vec<_> = keys.keys().map(|&it| self.mark(it, max_age)).collect::<Option<_>>()?;
        let instant = marks.iter().map(|mark| mark.asked).min().filter(|_| !wanted.has_times())?;
        // One peek shows one instant by itself.
        let are_several = keys.len() > 1;
        let (mut peeks, mut room_bytes) = (JoinSet::new(), MAX_PEEKS_BYTES);
        for ((&shard, keys), Mark { index: through, .. }) in keys.iter().zip(marks) {
            let committed = || self.shards[usize::from(shard)].lock().committed_before(instant);
            let unchanged_after = if are_several { Some(committed()?) } else { None };
            let command = Step::Peek { wanted: wanted.of_keys(keys) }.on(keys.clone(), date_ms);
            room_bytes = room_bytes.checked_sub(command.program.len())?;
            let read = StaleRead { shard, through, unchanged_after, command };
            let reads = self.clone();
            peeks.spawn(async move { reads.ask(read).await });
        }
        let (mut all, mut room_bytes) = (Vec::new(), limits::TRANSACTION_BYTES);
        while let Some(reply) = peeks.join_next().await {
            let StepReply::Seen(seen) = StepReply::decode(&reply.ok()??)? else { return None };
            room_bytes = room_bytes.checked_sub(seen.size())?;
            // Only the leaders can tell whether the holder of a lock has committed.
            if seen.records_needed().next().is_some() {
                return None;
            }
            all.push(seen);
        }
        Some(all)
    }

    pub(crate) fn handle_fresh(&self, shard: ShardId, asked: Uptime, index: Index) {
        let mut freshness = self.shards[usize::from(shard)].lock();
        freshness.note(Mark { asked, index, answered: Uptime::now() });
    }

    pub(crate) async fn keep_refreshing(self: Arc<Self>) {
        // By each age, when it was last wanted.
        let mut ages = BTreeMap::<u64, Uptime>::new();
        loop {
            let wanted_ms = Some(self.wanted_ms.swap(u64::MAX, Relaxed));
            ages.extend(wanted_ms.filter(|&ms| ms < u64::MAX).map(|ms| (ms, Uptime::now())));
            ages.retain(|_, wanted| wanted.elapsed() < LINGER);
            let Some((&age_ms, _)) = ages.first_key_value() else {
                self.is_wanted.notified().await;
                continue;
            };
            let shards = 0..self.shards.len() as ShardId;
            for owner in BTreeSet::from_iter(shards.filter_map(|shard| self.node.owner(shard))) {
                let line = self.node.line_to(owner);
                line.send(&Message::Refresh(line.now_us()));
            }
            let gap = Duration::from_millis(age_ms) / GAPS_IN_AN_AGE;
            sleep(gap.clamp(LEAST_GAP, LONGEST_GAP)).await;
        }
    }
}
