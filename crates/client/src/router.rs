//! The task that owns a client's state. It sorts requests into chains, and finds their connections.

use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::Error;
use crate::chain::{Chain, Now};
use crate::connection::{ChainId, Connection, Event};
use crate::nodes::Nodes;
use crate::request::Request;

const TICK: Duration = Duration::from_millis(50);
/// For a send's way to its node, which the node's timeout does not count.
const SLACK: Duration = Duration::from_secs(1);
/// A chain with this many tags takes no more, so that one busy tag cannot gather all the others.
const MOST_TAGS: usize = 4096;
const BATCH: usize = 256;

/// A hash of a pipeline's number and a key's tag. Commands that share one keep their order.
pub type Tag = u64;
pub type PipelineId = u64;

pub struct Submission {
    pub pipeline: PipelineId,
    /// Distinct, and sorted.
    pub tags: Vec<Tag>,
    pub has_untagged_key: bool,
    /// `None` if its keys are in several shards.
    pub shard: Option<u16>,
    pub request: Request,
}

pub struct Router {
    nodes: Nodes,
    longest_pause: Duration,
    chains: HashMap<ChainId, Entry>,
    /// The newest chain with each tag.
    newest: HashMap<Tag, ChainId>,
    /// Those that have a chain.
    pipelines: HashMap<PipelineId, Chains>,
    next_id: ChainId,
}

/// The chains of one pipeline that its next command with an untagged key must follow.
#[derive(Default)]
struct Chains {
    by_tag: HashSet<ChainId>,
    /// The newest that began with such a command. Every later command must follow it.
    untagged: Option<ChainId>,
}

#[derive(Default)]
struct Entry {
    chain: Chain,
    pipeline: PipelineId,
    tags: Vec<Tag>,
    /// Its commands are ordered although they may share no tag, which takes a connection that does
    /// so. Pipelines hold each other up there, so a chain on the same keys avoids it.
    keeps_order: bool,
    shard: Option<u16>,
    /// That of its round.
    connection: Option<Connection>,
    /// How many older chains must be over before it begins.
    blockers: usize,
    /// The chains that it blocks.
    followers: Vec<ChainId>,
}

impl Router {
    pub fn new(nodes: Nodes, longest_pause: Duration) -> Router {
        let (chains, newest, pipelines) = Default::default();
        Router { nodes, longest_pause, chains, newest, pipelines, next_id: 0 }
    }

    /// Runs until nobody can submit any more, and all that was submitted has ended.
    pub async fn run(
        mut self,
        mut submissions: mpsc::UnboundedReceiver<Submission>,
        mut events: mpsc::UnboundedReceiver<Event>,
    ) {
        let (mut ticks, mut batch, mut is_open) = (interval(TICK), Vec::new(), true);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while is_open || !self.chains.is_empty() {
            tokio::select! {
                count = submissions.recv_many(&mut batch, BATCH), if is_open => {
                    is_open = count > 0;
                    let now = self.now();
                    // None is sent before all are in their chains, which can then still grow.
                    let ids = Vec::from_iter(batch.drain(..).filter_map(|it| self.submit(now, it)));
                    ids.into_iter().for_each(|id| self.advance(now, id));
                }
                Some(event) = events.recv() => self.handle(self.now(), event),
                _ = ticks.tick() => self.tick(self.now()),
            }
        }
    }

    fn now(&self) -> Now {
        let doubt = self.nodes.request_timeout + SLACK;
        Now { at: Instant::now(), doubt, longest_pause: self.longest_pause }
    }

    /// Returns the chain that has taken it.
    fn submit(&mut self, now: Now, submission: Submission) -> Option<ChainId> {
        let Submission { pipeline, tags, has_untagged_key, shard, mut request } = submission;
        // Calls that were held behind each other would otherwise take a tick each to be given up.
        if request.give_up_at <= now.at {
            request.fail();
            return None;
        }
        let follows_untagged = self.pipelines.entry(pipeline).or_default().untagged.is_some();
        let id = match follows_untagged || has_untagged_key && self.nodes.orders_untagged {
            true => self.chain_behind_all(pipeline, tags, shard),
            false => self.chain_by_tags(pipeline, tags, shard),
        };
        self.chains.get_mut(&id).expect("it was just found").chain.push(request);
        Some(id)
    }

    /// The commands that come while such a chain waits all join it, and go out together.
    fn chain_behind_all(
        &mut self,
        pipeline: PipelineId,
        tags: Vec<Tag>,
        shard: Option<u16>,
    ) -> ChainId {
        let chains = self.pipelines.entry(pipeline).or_default();
        if let Some(id) = chains.untagged
            && let Some(entry) = self.chains.get_mut(&id)
            && (entry.keeps_order || entry.tags == tags || !entry.chain.is_in_round())
        {
            entry.keeps_order |= entry.tags != tags;
            return id;
        }
        let id = self.next_id;
        self.next_id += 1;
        let earlier = Vec::from_iter(chains.by_tag.drain().chain(chains.untagged.replace(id)));
        self.chains.insert(id, Entry { pipeline, tags, shard, ..Entry::default() });
        self.block(id, &earlier);
        id
    }

    /// Chains run on different connections, so a command that links several must wait until all
    /// but its own are over.
    fn chain_by_tags(
        &mut self,
        pipeline: PipelineId,
        tags: Vec<Tag>,
        shard: Option<u16>,
    ) -> ChainId {
        let mut earlier: Vec<_> =
            tags.iter().filter_map(|tag| self.newest.get(tag)).copied().collect();
        let is_new_tag = earlier.len() < tags.len();
        earlier.sort_unstable();
        earlier.dedup();
        let is_only_one = earlier.len() == 1;
        let joined = earlier.pop_if(|id| {
            let entry = &self.chains[id];
            entry.followers.is_empty()
                && (is_only_one || entry.blockers > 0)
                && (entry.tags.len() < MOST_TAGS || is_only_one && !is_new_tag)
        });
        let id = joined.unwrap_or(self.next_id);
        self.next_id += 1;
        let new = || Entry { pipeline, shard, ..Entry::default() };
        let entry = self.chains.entry(id).or_insert_with(new);
        entry.tags.extend(tags.into_iter().filter(|&tag| self.newest.insert(tag, id) != Some(id)));
        self.pipelines.entry(pipeline).or_default().by_tag.insert(id);
        self.block(id, &earlier);
        id
    }

    fn block(&mut self, id: ChainId, earlier: &[ChainId]) {
        for blocker in earlier {
            self.chains.get_mut(blocker).expect("it is forgotten as it ends").followers.push(id);
        }
        self.chains.get_mut(&id).expect("it was just found").blockers += earlier.len();
    }

    fn handle(&mut self, now: Now, event: Event) {
        match event {
            Event::Outcomes(outcomes) => {
                for (id, outcome) in outcomes {
                    if let Err(Error::Unknown(_)) = outcome {
                        self.nodes.refresh_soon(now.at);
                    }
                    let entry = self.chains.get_mut(&id).expect("a chain outlasts its rounds");
                    entry.chain.handle(now, outcome);
                    self.advance(now, id);
                }
            }
            Event::Silent(address) => self.nodes.handle_silent(now.at, address),
            Event::Broken(address) => self.nodes.handle_broken(now.at, address),
            Event::Probed(address, result) => self.nodes.handle_probed(now.at, &address, result),
        }
    }

    fn tick(&mut self, now: Now) {
        self.nodes.tick(now.at);
        let due = self.chains.iter_mut().filter_map(|(&id, entry)| {
            entry.chain.give_up(now);
            (!entry.chain.is_in_round()).then_some(id)
        });
        due.collect::<Vec<_>>().into_iter().for_each(|id| self.advance(now, id));
    }

    /// Sends what the chain has to send. If it is over, its followers go on.
    fn advance(&mut self, now: Now, first: ChainId) {
        let (mut next, mut freed) = (Some(first), Vec::new());
        while let Some(id) = next.take().or_else(|| freed.pop()) {
            let Some(entry) = self.chains.get_mut(&id).filter(|entry| entry.blockers == 0) else {
                continue;
            };
            let Entry { chain, connection, shard, keeps_order, .. } = entry;
            if !chain.is_in_round() {
                let pick =
                    || self.nodes.connection(*shard, *keeps_order, id, chain.failed_rounds());
                *connection = chain.is_ready(now).then(pick).flatten();
            }
            match connection {
                Some(connection) if chain.is_ready(now) => {
                    chain.send(now, |message| connection.send(id, message))
                }
                None if chain.is_ready(now) => {
                    _ = self.nodes.rejection().map(|why| chain.reject(why))
                }
                _ => {}
            }
            if chain.is_over(now) {
                self.remove(id, &mut freed);
            }
        }
    }

    fn remove(&mut self, id: ChainId, freed: &mut Vec<ChainId>) {
        let Entry { pipeline, tags, followers, .. } =
            self.chains.remove(&id).expect("it was just found");
        if let Some(chains) = self.pipelines.get_mut(&pipeline) {
            chains.by_tag.remove(&id);
            chains.untagged.take_if(|untagged| *untagged == id);
            if chains.by_tag.is_empty() && chains.untagged.is_none() {
                self.pipelines.remove(&pipeline);
            }
        }
        for tag in tags {
            if self.newest.get(&tag) == Some(&id) {
                self.newest.remove(&tag);
            }
        }
        for follower in followers {
            self.chains.get_mut(&follower).expect("it is blocked").blockers -= 1;
            freed.push(follower);
        }
    }
}
