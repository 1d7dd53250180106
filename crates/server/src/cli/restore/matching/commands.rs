//! The ordinary commands that make one tag's keys as a backup has them.

use std::collections::BTreeMap;

use onetrip_commands::changes::{Change, score_text};

use super::stream::Stream;

/// A command takes no more fields once it has this many words or bytes.
const COMMAND_WORDS: usize = 64;
const COMMAND_BYTES: usize = 16 << 10;

pub type Words = Vec<Vec<u8>>;

pub fn words(words: &[&[u8]]) -> Words {
    words.iter().map(|word| word.to_vec()).collect()
}

/// At least what the words take in a request.
pub fn size(words: &[Vec<u8>]) -> usize {
    words.iter().map(|word| word.len() + 16).sum()
}

#[derive(Default)]
pub struct TagKeys {
    keys: BTreeMap<Vec<u8>, Contents>,
    /// The backup has a key whose whole name is the tag, and no pattern matches it.
    pub lacks_bare_key: bool,
}

/// Empty for a key that the backup lacks.
#[derive(Default)]
struct Contents {
    writes: Vec<Words>,
    stream: Option<Stream>,
    expires_ms: Option<u64>,
}

impl TagKeys {
    /// Returns about how much memory it takes.
    pub fn add(&mut self, key: &[u8], change: Change) -> usize {
        if let Change::Staged(_) = change {
            return 0;
        }
        let contents = self.keys.entry(key.into()).or_default();
        if let Change::Set { expires_ms: Some(expires_ms), .. } | Change::Expire { expires_ms } =
            change
        {
            contents.expires_ms = Some(expires_ms);
        }
        let mut write = match change {
            Change::Set { value, .. } => words(&[b"SET", key, value]),
            Change::SetField { field, value } => words(&[b"HSET", key, field, value]),
            Change::AddMember { member } => words(&[b"SADD", key, member]),
            Change::SetScore { member, score } => {
                words(&[b"ZADD", key, score_text(score).as_bytes(), member])
            }
            Change::SetElement { value, .. } => words(&[b"RPUSH", key, value]),
            Change::Stream(change) => {
                return contents.stream.get_or_insert_default().add(key, change);
            }
            // They are listed, so that a new type cannot be left out and so deleted.
            Change::Expire { .. }
            | Change::Persist
            | Change::Delete
            | Change::Expired
            | Change::DeleteField { .. }
            | Change::RemoveMember { .. }
            | Change::RemoveScored { .. }
            | Change::RemoveElement { .. }
            | Change::KeepElements { .. }
            | Change::Staged(_)
            | Change::Unstage
            | Change::Switch { .. } => return 0,
        };
        let memory_bytes = size(&write) + write.len() * size_of::<Vec<u8>>();
        match contents.writes.last_mut() {
            Some(last) if last.len() < COMMAND_WORDS && size(last) < COMMAND_BYTES => {
                last.extend(write.drain(2..))
            }
            _ => contents.writes.push(write),
        }
        memory_bytes
    }

    /// The cluster has this key, so it is deleted unless the backup has it too.
    pub fn note_present(&mut self, key: &[u8]) {
        self.keys.entry(key.into()).or_default();
    }

    pub fn names(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.keys.keys().map(Vec::as_slice)
    }

    /// How many of them the backup lacks.
    pub fn deleted(&self) -> usize {
        self.keys
            .values()
            .filter(|contents| contents.writes.is_empty() && contents.stream.is_none())
            .count()
    }

    /// About how much they take, before compression.
    pub fn written_bytes(&self) -> u64 {
        let writes = self.keys.values().flat_map(|contents| &contents.writes);
        let of_streams =
            self.keys.iter().filter_map(|(key, it)| Some(it.stream.as_ref()?.commands(key)));
        writes
            .map(|write| size(write))
            .chain(of_streams.flatten().map(|write| size(&write)))
            .sum::<usize>() as u64
    }

    /// A key's time to live comes last, since the next write would make an expired key again.
    pub fn commands(&self) -> Vec<Words> {
        let mut commands = Vec::new();
        for (key, Contents { writes, stream, expires_ms }) in &self.keys {
            commands.push(words(&[b"DEL", key]));
            commands.extend_from_slice(writes);
            commands.extend(stream.iter().flat_map(|stream| stream.commands(key)));
            commands.extend(
                expires_ms.map(|ms| words(&[b"PEXPIREAT", key, ms.to_string().as_bytes()])),
            );
        }
        commands
    }
}
