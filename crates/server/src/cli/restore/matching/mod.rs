//! `restore --match`: puts some keys back as a backup has them, while the cluster serves.
//!
//! It sends ordinary commands, so the feed and every other reader see ordinary writes.

mod commands;
mod putting;
mod stream;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use onetrip_commands::changes::StoredKeys;
use onetrip_commands::restore::{ClosedTag, GateState};
use onetrip_commands::{Key, Scan, glob, key_of_cell};
use onetrip_protocol::codec;
use onetrip_protocol::ids::ShardId;
use onetrip_resp::Value;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use self::commands::{TagKeys, words};
use self::putting::Putter;
use super::fitting;
use super::writing::keep_trying;
use crate::backup::Request;
use crate::cli::choosing::{KEEP_TRYING, for_up_to};
use crate::cli::connection::Target;
use crate::cli::progress::progress_bar;
use crate::cli::signals::{is_told_to_stop, stop_on_signals};
use crate::cli::stored::Checked;
use crate::cli::threads::repeat_on;

/// All that matches is held in memory.
const MOST_BYTES: usize = 1 << 30;
const BLOCKS_AT_ONCE: usize = 64;
const STOPPED: &str = "stopped by a signal";

#[derive(Clone, Copy)]
struct Patterns<'a>(&'a [String]);

impl Patterns<'_> {
    fn match_key(self, key: &[u8]) -> bool {
        self.0.iter().any(|pattern| glob::matches(pattern.as_bytes(), key))
    }

    fn hash(self) -> u64 {
        xxh3_64(&codec::encode(&BTreeSet::from_iter(self.0)))
    }

    /// Whether one of them is `*{TAG}*`, with a backslash before each wildcard in the tag.
    fn match_all_in_braces(self, tag: &[u8]) -> bool {
        let escape = |byte| br"*?[\".contains(&byte).then_some(b'\\').into_iter().chain([byte]);
        let mut tags = self.0.iter().filter_map(|it| it.strip_prefix("*{")?.strip_suffix("}*"));
        tags.any(|it| it.bytes().eq(tag.iter().copied().flat_map(escape)))
    }

    /// Fails unless putting `keys` back mends all that another run may have left half done.
    fn check_may_finish(self, closed: ClosedTag, tag: &[u8], keys: &TagKeys) -> Result<()> {
        let covers =
            closed.patterns == self.hash() || self.match_all_in_braces(tag) && !keys.lacks_bare_key;
        ensure!(closed.is(tag) && covers, closed_by_another(closed));
        Ok(())
    }
}

fn closed_by_another(closed: ClosedTag) -> String {
    format!(
        "another restore has closed the tag {{{}}}. If it has broken off, run it again with the \
         same patterns. Or use --match '*{{TAG}}*', and also --match TAG if a key has just that name",
        closed.name()
    )
}

/// What a backup has of the keys that match, by tag.
pub struct Matches<'a> {
    patterns: Patterns<'a>,
    tags: BTreeMap<Vec<u8>, TagKeys>,
}

impl<'a> Matches<'a> {
    pub fn find(backup: &Checked, patterns: &'a [String]) -> Result<Matches<'a>> {
        let (mut tags, mut bytes) = (BTreeMap::<Vec<u8>, TagKeys>::new(), 0);
        let mut shards = BTreeMap::<ShardId, StoredKeys>::new();
        let is_wanted = |name: &[u8]| Patterns(patterns).match_key(name);
        backup.read_all("searching", &mut |cell, value| {
            let Some(key) = key_of_cell(cell) else { return Ok(()) };
            if !key.user_name().is_some_and(is_wanted) {
                let tag = key.tag();
                if key.user_name() == Some(tag) && Patterns(patterns).match_all_in_braces(tag) {
                    tags.entry(tag.into()).or_default().lacks_bare_key = true;
                }
                return Ok(());
            }
            let keys = shards.entry(key.shard(backup.summary.shards.max(1))).or_default();
            keys.read(cell, value, &mut |name, change| {
                bytes += tags.entry(key.tag().into()).or_default().add(name, change);
            });
            ensure!(bytes < MOST_BYTES, "over 1 GiB matches; put it back in several runs");
            Ok(())
        })?;
        // A mistyped pattern, or the wrong backup, must not delete what the cluster has.
        for pattern in patterns {
            let mut keys = tags.values().flat_map(TagKeys::names);
            let is_used = keys.any(|key| glob::matches(pattern.as_bytes(), key));
            ensure!(is_used, "no key in the backup matches {pattern:?}");
        }
        tags.retain(|_, keys| keys.names().len() > 0);
        Ok(Matches { patterns: Patterns(patterns), tags })
    }

    pub fn keys(&self) -> u64 {
        self.tags.values().map(|keys| keys.names().len() as u64).sum()
    }

    /// Also deletes the keys that match and that the backup lacks.
    pub fn put_back(mut self, target: &Target) -> Result<()> {
        // A wrong address or password is told at once.
        target.ask(|_| Ok(()))?;
        let (putter, restored) = (Putter { target, patterns: self.patterns }, self.keys());
        // No shard lists its keys while it has a closed tag.
        let mut finished = self.finish_closed_tags(putter)?;
        self.list_keys(target).context("the keys cannot be listed, so none was changed")?;
        self.tags.retain(|tag, _| !finished.contains_key(tag));
        stop_on_signals();
        self.put_all(putter).context("only some of the keys are back; run the restore again")?;
        self.tags.append(&mut finished);
        let deleted = HumanCount(self.tags.values().map(|keys| keys.deleted() as u64).sum());
        let restored = HumanCount(restored);
        println!("put back {restored} keys, and deleted {deleted} that the backup lacks");
        Ok(())
    }

    /// Puts back the tags that an earlier run has left closed, and takes them out.
    fn finish_closed_tags(&mut self, putter: Putter) -> Result<BTreeMap<Vec<u8>, TagKeys>> {
        let mut finished = BTreeMap::new();
        let gates: Vec<GateState> = keep_trying(putter.target, &Request::Gates)?;
        for (shard, gate) in (0..).zip(gates) {
            let Some(closed) = gate.closed_tag() else { continue };
            let tag = match self.tags.keys().find(|tag| closed.is(tag)) {
                // That run was deleting the tag.
                None => keep_trying(putter.target, &Request::NameTag { shard, closed })?,
                known => known.cloned(),
            };
            let Some(tag) = tag else {
                ensure!(closed.patterns == self.patterns.hash(), closed_by_another(closed));
                putter.open(shard, closed)?;
                continue;
            };
            let mut keys = self.tags.remove(&tag).unwrap_or_default();
            self.patterns.check_may_finish(closed, &tag, &keys)?;
            putter.put_closed(&tag, &mut keys)?;
            finished.insert(tag, keys);
        }
        Ok(finished)
    }

    /// A key that a pop has emptied must be deleted too, or the pop's element could be put back.
    fn list_keys(&mut self, target: &Target) -> Result<()> {
        let of_type: &[&[u8]] = &[b"TYPE", Scan::ANY_OR_LENT];
        for pattern in self.patterns.0 {
            let mut cursor = b"0".to_vec();
            loop {
                let scan: &[&[u8]] =
                    &[b"SCAN", &cursor, b"MATCH", pattern.as_bytes(), b"COUNT", b"10000"];
                let scan = [words(&[scan, of_type].concat())];
                let page = target.keep_asking(for_up_to(KEEP_TRYING), |node| node.run(&scan));
                // The node that gave the cursor has restarted.
                if page.as_ref().is_err_and(|why| why.to_string().starts_with("invalid cursor")) {
                    cursor = b"0".to_vec();
                    continue;
                }
                let page = page?;
                let Value::Array(page) = page else { bail!("SCAN answered {page}") };
                let [next, Value::Array(keys)] = &page[..] else { bail!("SCAN answered {page:?}") };
                for key in keys.iter().filter_map(Value::bytes) {
                    self.tags.entry(Key::user(key).tag().into()).or_default().note_present(key);
                }
                cursor = next.bytes().context("SCAN answered no cursor")?.into();
                if cursor == b"0" {
                    break;
                }
            }
        }
        Ok(())
    }

    fn put_all(&mut self, putter: Putter) -> Result<()> {
        let bar = progress_bar(self.tags.len(), "tags");
        let (tags, to_close) = (Mutex::new(self.tags.iter_mut()), Mutex::new(Vec::new()));
        repeat_on(BLOCKS_AT_ONCE, || {
            let Some((tag, keys)) = tags.lock().next() else { return Ok(false) };
            ensure!(!is_told_to_stop(), STOPPED);
            match putter.try_in_one_block(tag, keys)? {
                true => bar.inc(1),
                false => to_close.lock().push((tag, keys)),
            }
            Ok(true)
        })?;
        for (tag, keys) in to_close.into_inner() {
            ensure!(!is_told_to_stop(), STOPPED);
            let name = tag.escape_ascii();
            fitting::check_tag(putter.target, tag, keys.written_bytes())
                .with_context(|| format!("the tag {{{name}}} was left as it is"))?;
            let put = putter.put_closed(tag, keys);
            put.with_context(|| format!("the tag {{{name}}} may be closed"))?;
            bar.inc(1);
        }
        bar.finish_and_clear();
        Ok(())
    }
}

#[test]
fn keys_are_listed_again_if_the_cursors_node_has_restarted() {
    let target = super::tests::node_answering([
        b"*2\r\n$1\r\n7\r\n*0\r\n".into(),
        b"-ERR invalid cursor: it is too old, or its node has restarted\r\n".into(),
        b"*2\r\n$1\r\n0\r\n*1\r\n$3\r\nada\r\n".into(),
    ]);
    let mut matches = Matches { patterns: Patterns(&["*".into()]), tags: BTreeMap::new() };
    matches.list_keys(&target).unwrap();
    assert_eq!(matches.keys(), 1);
}
