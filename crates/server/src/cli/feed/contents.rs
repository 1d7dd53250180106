//! Prints a backup's keys as changes, so that one consumer can build its whole copy from one
//! stream.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use onetrip_commands::changes::{Change, StoredKeys};
use onetrip_commands::{glob, restore};
use onetrip_protocol::causes::Cause;
use onetrip_protocol::ids::ShardId;

use super::{Output, UNDELIVERED};
use crate::backup::file::Summary;
use crate::cli::feed_json::Changes;
use crate::cli::stored::{Checked, Wanted};
use crate::feed::Cursor;
use crate::feed::encode::{self, Position, Transaction};

const FLUSH_BYTES: usize = 1 << 20;

/// Checks a backup, and also gives where the feed goes on after it.
pub fn open(path: &Path) -> Result<(Checked, Cursor)> {
    let file = Checked::at(path, Wanted::First);
    let mut file = file.with_context(|| format!("cannot read {}", path.display()))?;
    file.plan.leave_unsettled();
    let no_cursor = || format!("{} was salvaged, or is older than the feed", path.display());
    file.summary.cursor().with_context(no_cursor).map(|cursor| (file, cursor))
}

/// Prints the keys as they were at the backup's place in the feed, for the shards of `cursor`.
pub fn print(
    file: &Checked,
    cursor: &Cursor,
    pattern: Option<&str>,
    out: &mut Output,
) -> Result<()> {
    let mut printer = Printer {
        cursor,
        pattern,
        summary: &file.summary,
        read: BTreeMap::new(),
        encoded: Vec::new(),
    };
    file.reopen()?;
    file.read_all("printing", &mut |name, value| {
        printer.add(name, value);
        if printer.encoded.len() < FLUSH_BYTES { Ok(()) } else { printer.flush(out) }
    })?;
    printer.flush(out)
}

struct Printer<'a> {
    cursor: &'a Cursor,
    pattern: Option<&'a str>,
    summary: &'a Summary,
    /// For each shard, its last key and how many changes it has had.
    read: BTreeMap<ShardId, (StoredKeys, u64)>,
    encoded: Vec<u8>,
}

impl Printer<'_> {
    fn add(&mut self, cell: &[u8], value: &[u8]) {
        let shard = restore::shard_of(cell, self.summary.shards)
            .filter(|&shard| self.cursor.index(shard).is_some());
        let Some(shard) = shard else { return };
        let (keys, count) = self.read.entry(shard).or_default();
        let cause = Cause { date_ms: self.summary.taken_ms, attempt: None };
        keys.read(cell, value, &mut |key: &[u8], change: Change| {
            if self.pattern.is_none_or(|pattern| glob::matches(pattern.as_bytes(), key)) {
                let position = Position { shard, index: 0, number: *count };
                let mut transaction = Transaction::default();
                transaction.begin(cause, position);
                encode::change(position, &transaction, key, change, &mut self.encoded);
            }
            *count += 1;
        });
    }

    fn flush(&mut self, out: &mut Output) -> Result<()> {
        let (mut rest, mut lines) = (&self.encoded[..], Vec::new());
        while !rest.is_empty() {
            Changes::new(&mut rest).convert(&mut lines)?;
        }
        self.encoded.clear();
        out.write_lines(&lines).context(UNDELIVERED)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;
    use crate::backup::file::Writer;
    use crate::cli::stored::CHANGED;

    #[test]
    fn a_backup_is_printed_only_with_its_own_cursor() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("latest");
        let take = |index| {
            let (indexes, histories) = (vec![index; 2], vec![7; 2]);
            let summary = Summary {
                cluster: 1,
                shards: 2,
                taken_ms: 0,
                indexes,
                histories,
                config: Default::default(),
            };
            Writer::new(File::create(&path).unwrap(), &summary).unwrap().finish().unwrap();
        };
        let mut out = Output::to_file(File::create(dir.path().join("out")).unwrap()).unwrap();
        take(9);
        let (file, cursor) = open(&path).unwrap();
        let share = cursor.split(2).unwrap().remove(1);
        print(&file, &share, None, &mut out).unwrap();
        take(5);
        assert_eq!(print(&file, &share, None, &mut out).unwrap_err().to_string(), CHANGED);
    }
}
