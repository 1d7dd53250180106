//! What a node knows of the waiters at other leaders, in case it comes to lead their shards.
//!
//! Their callers take round trips to join a new leader. Until they have, their *standbys* hold back
//! the writes and the younger waiters that would get ahead of them.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use onetrip_commands::awaited::{Awaited, WaiterId};
use onetrip_commands::blocking::Source;
use onetrip_protocol::ids::ShardId;

use super::serving::Place;
use crate::line::Line;
use crate::message::{Answer, Message, Standby};

#[derive(Default)]
pub struct Standbys {
    by_id: BTreeMap<WaiterId, Standby>,
    unanswered: BTreeMap<(ShardId, WaiterId), Arc<Line>>,
    by_source: HashMap<Source, BTreeMap<Place, Arc<Line>>>,
}

impl Standbys {
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn add(&mut self, awaited: &Awaited, line: &Arc<Line>, number: u64, standby: Standby) {
        let id = (line.id, number);
        for source in &standby.sources {
            awaited.join(source, id, standby.since.0);
            let places = self.by_source.entry(source.clone()).or_default();
            places.insert((standby.since, id), line.clone());
        }
        self.unanswered.insert((standby.shard, id), line.clone());
        self.by_id.insert(id, standby);
    }

    pub fn remove(&mut self, awaited: &Awaited, ids: RangeInclusive<WaiterId>) {
        for (id, Standby { shard, sources, since }) in self.by_id.extract_if(ids, |_, _| true) {
            self.unanswered.remove(&(shard, id));
            for source in sources {
                awaited.leave(&source, id);
                let places = self.by_source.get_mut(&source);
                if places.is_some_and(|it| it.remove(&(since, id)).is_some() && it.is_empty()) {
                    self.by_source.remove(&source);
                }
            }
        }
    }

    /// When the oldest of the key's waiters began that is still to join, unless its node is silent.
    pub fn oldest(&self, source: &Source) -> Option<(u64, u64)> {
        let mut places = self.by_source.get(source)?.iter();
        places.find(|(_, line)| line.is_responsive()).map(|(&(since, _), _)| since)
    }

    /// Tells the shard's waiters, each once, that this node leads it.
    pub fn call_in(&mut self, shard: ShardId) {
        for (id, line) in self.take_unanswered(shard) {
            line.send(&Message::Answer(id.1, Answer::Leads));
        }
    }

    /// For a shard that has moved to another node.
    pub fn send_away(&mut self, awaited: &Awaited, shard: ShardId) {
        for (id, line) in self.take_unanswered(shard) {
            line.send(&Message::Answer(id.1, Answer::Elsewhere(None)));
            self.remove(awaited, id..=id);
        }
    }

    fn take_unanswered(&mut self, shard: ShardId) -> Vec<(WaiterId, Arc<Line>)> {
        let all = (shard, (0, 0))..=(shard, (u64::MAX, u64::MAX));
        self.unanswered.extract_if(all, |_, _| true).map(|((_, id), line)| (id, line)).collect()
    }
}
