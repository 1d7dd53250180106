//! `restore --match`: puts some keys back as a backup has them, while the cluster serves.
//!
//! It sends ordinary commands, so the feed and every other reader see ordinary writes. The keys of
//! one tag go back in one block, unless they are too large for that.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use onetrip_commands::changes::{Change, StoredKeys, score_text};
use onetrip_commands::{Key, glob, key_of_cell};
use onetrip_protocol::ids::ShardId;
use onetrip_resp::Value;
use parking_lot::Mutex;

use crate::cli::choosing::{KEEP_TRYING, for_up_to};
use crate::cli::connection::{Rejection, Target};
use crate::cli::progress::progress_bar;
use crate::cli::stored::Checked;
use crate::cli::threads::repeat_on;

/// All that matches is held in memory.
const MOST_BYTES: usize = 1 << 30;
/// A block ends with the command that takes it past either of these.
const BLOCK_BYTES: usize = 2 << 20;
const BLOCK_COMMANDS: usize = 2_000;
const BLOCKS_AT_ONCE: usize = 64;

type Words = Vec<Vec<u8>>;

/// What a backup has of the keys that match, by tag.
pub struct Matches<'a> {
    patterns: &'a [String],
    tags: BTreeMap<Vec<u8>, Tag>,
}

#[derive(Default)]
struct Tag {
    /// They are all deleted first.
    keys: BTreeSet<Vec<u8>>,
    writes: Vec<Words>,
    /// These come last, since a key whose time has passed would be made again by the next write.
    expiries: Vec<Words>,
}

fn words(words: &[&[u8]]) -> Words {
    words.iter().map(|word| word.to_vec()).collect()
}

fn size(command: &Words) -> usize {
    command.iter().map(|word| word.len() + 48).sum()
}

impl Tag {
    /// Returns about how much memory it takes.
    fn add(&mut self, key: &[u8], change: Change) -> usize {
        if let Change::Staged(_) = change {
            return 0;
        }
        if let Change::Set { expires_ms: Some(at_ms), .. } | Change::Expire { expires_ms: at_ms } =
            change
        {
            self.expiries.push(words(&[b"PEXPIREAT", key, at_ms.to_string().as_bytes()]));
        }
        self.keys.insert(key.into());
        size(self.writes.push_mut(match change {
            Change::Set { value, .. } => words(&[b"SET", key, value]),
            Change::SetField { field, value } => words(&[b"HSET", key, field, value]),
            Change::AddMember { member } => words(&[b"SADD", key, member]),
            Change::SetScore { member, score } => {
                words(&[b"ZADD", key, score_text(score).as_bytes(), member])
            }
            Change::SetElement { value, .. } => words(&[b"RPUSH", key, value]),
            _ => return 0,
        }))
    }

    fn into_blocks(self) -> Vec<Vec<Words>> {
        let deletions = self.keys.iter().map(|key| words(&[b"DEL", key]));
        let (mut blocks, mut bytes) = (Vec::<Vec<Words>>::new(), 0);
        for command in deletions.chain(self.writes).chain(self.expiries) {
            if blocks.last().is_none_or(|last| last.len() == BLOCK_COMMANDS || bytes > BLOCK_BYTES)
            {
                bytes = 0;
                blocks.push(Vec::new());
            }
            bytes += size(&command);
            blocks.last_mut().expect("one was begun").push(command);
        }
        blocks
    }
}

impl<'a> Matches<'a> {
    pub fn find(backup: &Checked, patterns: &'a [String]) -> Result<Matches<'a>> {
        let (mut tags, mut bytes) = (BTreeMap::<Vec<u8>, Tag>::new(), 0);
        let mut shards = BTreeMap::<ShardId, StoredKeys>::new();
        let is_wanted = |name: &[u8]| patterns.iter().any(|it| glob::matches(it.as_bytes(), name));
        backup.read_all("searching", &mut |cell, value| {
            let key = key_of_cell(cell).filter(|key| key.user_name().is_some_and(is_wanted));
            let Some(key) = key else { return Ok(()) };
            let keys = shards.entry(key.shard(backup.summary.shards.max(1))).or_default();
            keys.read(cell, value, &mut |name, change| {
                bytes += tags.entry(key.tag().into()).or_default().add(name, change);
            });
            ensure!(bytes < MOST_BYTES, "over 1 GiB matches; put it back in several runs");
            Ok(())
        })?;
        // A mistyped pattern, or the wrong backup, must not delete what the cluster has.
        for pattern in patterns {
            let mut keys = tags.values().flat_map(|tag| &tag.keys);
            let is_used = keys.any(|key| glob::matches(pattern.as_bytes(), key));
            ensure!(is_used, "no key in the backup matches {pattern:?}");
        }
        Ok(Matches { patterns, tags })
    }

    pub fn keys(&self) -> u64 {
        self.tags.values().map(|tag| tag.keys.len() as u64).sum()
    }

    /// Also deletes the keys that match and that the backup lacks.
    pub fn put_back(mut self, target: &Target) -> Result<()> {
        let restored = self.keys();
        for pattern in self.patterns {
            let list = [words(&[b"KEYS", pattern.as_bytes()])];
            let listed = target.ask(|node| node.run(&list));
            let listed = listed.context("nothing was changed, since the keys cannot be listed")?;
            let Value::Array(keys) = listed else { bail!("KEYS answered {listed}") };
            for key in keys.iter().filter_map(Value::bytes) {
                self.tags.entry(Key::user(key).tag().into()).or_default().keys.insert(key.into());
            }
        }
        let (deleted, bar) = (self.keys() - restored, progress_bar(self.tags.len(), "tags"));
        let tags = Mutex::new(self.tags);
        repeat_on(BLOCKS_AT_ONCE, || {
            let Some((_, tag)) = tags.lock().pop_first() else { return Ok(false) };
            tag.into_blocks().iter().try_for_each(|block| run_within_limits(target, block))?;
            bar.inc(1);
            Ok(true)
        })
        .context("only some of the keys are back; run the restore again")?;
        bar.finish_and_clear();
        let (restored, deleted) = (HumanCount(restored), HumanCount(deleted));
        println!("put back {restored} keys, and deleted {deleted} that the backup lacks");
        Ok(())
    }
}

/// Only the leader can tell how much work a block is, so one that it finds too large is halved.
fn run_within_limits(target: &Target, block: &[Words]) -> Result<()> {
    let is_too_large = |refusal: &Rejection| refusal.to_string().contains("is over the limit of");
    match run_once(target, block) {
        Err(error) if block.len() > 1 && error.downcast_ref().is_some_and(is_too_large) => {
            let mut halves = block.chunks(block.len().div_ceil(2));
            halves.try_for_each(|half| run_within_limits(target, half))
        }
        outcome => outcome,
    }
}

fn run_once(target: &Target, block: &[Words]) -> Result<()> {
    let exec = words(&[b"ONCE", &rand::random::<[u8; 16]>(), b"EXEC"]);
    let block = [&[words(&[b"MULTI"])], block, &[exec]].concat();
    match target.keep_asking(for_up_to(KEEP_TRYING), |node| node.run(&block))? {
        Value::Array(replies) => match replies.iter().find(|reply| reply.is_error("")) {
            Some(error) => bail!("{error}"),
            None => Ok(()),
        },
        other => bail!("EXEC answered {other}"),
    }
}
