//! Does to the stream of witness records what witnesses do, and says what must be left of it.

use std::collections::BTreeMap;

use onetrip_protocol::ids::ShardId;
use onetrip_protocol::replica::{StreamBatch, StreamedRecord};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::model::Model;

/// A batch's number serves as its time.
pub struct Stream {
    random: SmallRng,
    /// The first batch of this life, and the next.
    first: u64,
    next: u64,
    /// In some lives records linger, so that purges copy them.
    release_chance: f64,
    /// What each replica has said. One that has said nothing needs all batches.
    needs: BTreeMap<ShardId, Option<u64>>,
}

impl Stream {
    pub fn new(seed: u64, found: &Model) -> Stream {
        let records = found.replicas.values().flat_map(|replica| &replica.streamed);
        let first = records.map(|(number, _)| number + 1).max().unwrap_or(1);
        let mut random = SmallRng::seed_from_u64(!seed);
        let release_chance = if random.random() { 0.3 } else { 0.02 };
        Stream { random, first, next: first, release_chance, needs: BTreeMap::new() }
    }

    /// Adds its records to `model` too.
    pub fn next_batch(&mut self, model: &mut Model) -> StreamBatch {
        let (mut records, mut needs, number) = (Vec::new(), Vec::new(), self.next);
        self.next += 1;
        for (&shard, replica) in &mut model.replicas {
            let need = self.needs.get(&shard).copied().unwrap_or(Some(self.first));
            if self.random.random_bool(0.1) {
                let mut body = vec![0; self.random.random_range(0..300)];
                self.random.fill(&mut body[..]);
                let record =
                    StreamedRecord { shard, replica: replica.id, term: number, body: &body };
                record.encode_into(&mut records);
                replica.streamed.push((number, body.into()));
                needs.extend(need.is_none().then_some((shard, Some(number))));
            } else if let Some(since) =
                need.filter(|_| self.random.random_bool(self.release_chance))
            {
                let later = self.random.random_range(since..=number);
                needs.push((shard, self.random.random_bool(0.5).then_some(later)));
            }
        }
        self.needs.extend(needs.iter().copied());
        StreamBatch { records: records.into(), made_us: number, needs }
    }

    pub fn drop_needless(&mut self, model: &mut Model) {
        self.needs.retain(|shard, _| model.replicas.contains_key(shard));
        let need = |shard| self.needs.get(shard).copied().unwrap_or(Some(0));
        let since = model.replicas.keys().filter_map(need).min().unwrap_or(u64::MAX);
        for replica in model.replicas.values_mut() {
            replica.streamed.retain(|&(number, _)| number >= since);
        }
    }
}
