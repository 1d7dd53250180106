//! Finds the keys on which the survivors disagree about what came first.
//!
//! One session's writes to a key have a known order. But a witness that was cut off, or whose term
//! has changed, may hold a write that never ran, and so may the log of a deposed leader. If such a
//! *rival* runs ahead of an acknowledged write, that may come out otherwise than its client was
//! told. Only a majority could tell the two apart, so a salvage names their keys.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_commands::Key;
use onetrip_protocol::ids::{SessionId, Term};

/// The places, among a shard's surviving replicas, of those that hold a write.
pub type Holders = BTreeSet<usize>;
/// Who has sent a write, and who holds it.
type Source = (SessionId, Holders);

#[derive(Default)]
pub struct Rivals {
    /// The term of the first entry that changes the key and is not known to be committed.
    uncommitted: BTreeMap<Key, Term>,
    /// The keys of each recorded write, with the term of its record.
    recorded: Vec<(Vec<Key>, Term, Source)>,
}

impl Rivals {
    pub fn note_uncommitted(&mut self, term: Term, keys: impl Iterator<Item = Key>) {
        keys.for_each(|key| _ = self.uncommitted.entry(key).or_insert(term));
    }

    pub fn note_recorded(&mut self, keys: &[Key], term: Term, source: Source) {
        self.recorded.push((keys.into(), term, source));
    }

    /// All the users' keys of each recorded write that has a rival.
    pub fn contested_keys(&self) -> BTreeSet<Vec<u8>> {
        let mut sources_by_key = BTreeMap::<&Key, BTreeSet<&Source>>::new();
        for (keys, _, source) in &self.recorded {
            keys.iter().for_each(|key| _ = sources_by_key.entry(key).or_default().insert(source));
        }
        let contested = self.recorded.iter().filter(|(keys, term, (session, holders))| {
            let is_rival = |other: &&Source| other.0 != *session || other.1.is_disjoint(holders);
            keys.iter().any(|key| {
                self.uncommitted.get(key).is_some_and(|logged_in| logged_in < term)
                    || sources_by_key[key].iter().any(is_rival)
            })
        });
        contested.flat_map(|(keys, ..)| keys).filter_map(Key::user_name).map(Vec::from).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_contested_unless_one_session_or_one_leader_has_ordered_them() {
        let keys = |names: &str| Vec::from_iter(names.bytes().map(|name| Key::user(&[name])));
        let mut rivals = Rivals::default();
        rivals.note_uncommitted(1, keys("e").into_iter());
        rivals.note_uncommitted(2, keys("f").into_iter());
        let records: [(_, &[usize]); 6] =
            [("ab", &[0]), ("a", &[1]), ("c", &[0, 1]), ("cd", &[1]), ("e", &[0]), ("f", &[0])];
        let session = |client| SessionId { client, born_ms: 0 };
        for (names, holders) in records {
            rivals.note_recorded(&keys(names), 2, (session(0), holders.iter().copied().collect()));
        }
        for term in [1, 2] {
            rivals.note_recorded(&keys("g"), term, (session(term), [0].into()));
        }
        assert_eq!(Vec::from_iter(rivals.contested_keys()).concat(), b"abeg");
    }
}
