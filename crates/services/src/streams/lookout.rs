//! Tells other nodes when the log of a replica here adds to the streams that they follow.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use onetrip_commands::stream_reads::News;
use onetrip_commands::{Cell, Key, header_cell, split_cell};
use onetrip_protocol::entry;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;

use crate::line::Line;
use crate::message::{Answer, Message};

/// The id of a line, and the number of a request on it.
type Seat = (u64, u64);
/// By the name of the key's header.
type Followers = HashMap<Cell, BTreeMap<Seat, Arc<Line>>>;

pub struct Lookout {
    /// By shard. Workers lock only these.
    followers: Vec<Mutex<Followers>>,
    keys: Mutex<BTreeMap<Seat, Key>>,
}

impl Lookout {
    pub fn new(shards: ShardId) -> Lookout {
        let followers = (0..shards).map(|_| Mutex::default()).collect();
        Lookout { followers, keys: Mutex::default() }
    }

    fn followers_of(&self, key: &Key) -> &Mutex<Followers> {
        &self.followers[usize::from(key.shard(self.followers.len() as ShardId))]
    }

    pub fn handle_follow(&self, line: &Arc<Line>, number: u64, key: Key) {
        let (seat, mut followers) = ((line.id, number), self.followers_of(&key).lock());
        followers.entry(header_cell(&key)).or_default().insert(seat, line.clone());
        drop(followers);
        self.keys.lock().insert(seat, key);
        line.send(&Message::Answer(number, Answer::Following));
    }

    pub fn handle_withdraw(&self, line: &Line, number: u64) {
        self.remove((line.id, number), (line.id, number));
    }

    pub fn handle_closed(&self, line: &Line) {
        self.remove((line.id, 0), (line.id, u64::MAX));
    }

    fn remove(&self, first: Seat, last: Seat) {
        let gone = Vec::from_iter(self.keys.lock().extract_if(first..=last, |_, _| true));
        for (seat, key) in gone {
            let (header, mut followers) = (header_cell(&key), self.followers_of(&key).lock());
            let is_last =
                |seats: &mut BTreeMap<_, _>| seats.remove(&seat).is_some() && seats.is_empty();
            if followers.get_mut(&header).is_some_and(is_last) {
                followers.remove(&header);
            }
        }
    }

    /// Runs on a worker's thread.
    pub fn note_entries<'a>(&self, shard: ShardId, entries: impl Iterator<Item = &'a [u8]>) {
        let followers = self.followers[usize::from(shard)].lock();
        if followers.is_empty() {
            return;
        }
        let mut by_header = HashMap::<_, (u32, bool)>::new();
        for (cell, value) in entries.flat_map(entry::effects) {
            if let Some((header, rest)) = split_cell(cell).filter(|it| followers.contains_key(it.0))
                && let Some(news) = News::of(rest, value)
            {
                let (entries, has_loss) = by_header.entry(header).or_default();
                *entries += u32::from(news == News::Entry);
                *has_loss |= news == News::Loss;
            }
        }
        for (header, (entries, has_loss)) in by_header {
            for (&(_, number), line) in &followers[header] {
                line.send(&Message::Answer(number, Answer::Changed { entries, has_loss }));
            }
        }
    }
}
