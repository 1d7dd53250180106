//! The task that owns a client's state. It sorts requests into chains, and finds their connections.

use std::time::Duration;

use foldhash::HashMap;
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

pub struct Submission {
    /// Distinct.
    pub tags: Vec<Tag>,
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
    next_id: ChainId,
}

#[derive(Default)]
struct Entry {
    chain: Chain,
    tags: Vec<Tag>,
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
        let (chains, newest) = Default::default();
        Router { nodes, longest_pause, chains, newest, next_id: 0 }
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
                    batch.drain(..).for_each(|submission| self.submit(now, submission));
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

    /// Chains run on different connections, so a command that links several must wait until all
    /// but its own are over.
    fn submit(&mut self, now: Now, Submission { tags, shard, mut request }: Submission) {
        // Calls that were held behind each other would otherwise take a tick each to be given up.
        if request.give_up_at <= now.at {
            return request.fail();
        }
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
        for blocker in &earlier {
            self.chains.get_mut(blocker).expect("its tags go with it").followers.push(id);
        }
        let entry = self.chains.entry(id).or_insert_with(|| Entry { shard, ..Entry::default() });
        entry.blockers += earlier.len();
        entry.tags.extend(tags.into_iter().filter(|&tag| self.newest.insert(tag, id) != Some(id)));
        entry.chain.push(request);
        self.advance(now, id);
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
            let Entry { chain, connection, shard, .. } = entry;
            if !chain.is_in_round() {
                let pick = || self.nodes.connection(*shard, id, chain.failed_rounds());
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
        let Entry { tags, followers, .. } = self.chains.remove(&id).expect("it was just found");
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
