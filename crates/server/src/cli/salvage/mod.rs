//! `onetrip salvage`: makes a backup from the folders of stopped nodes, when no majority is left.

mod replaying;
mod rivals;
mod shard;

use std::fs::File;
use std::io::BufWriter;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use onetrip_protocol::ids::{ShardId, majority};
use onetrip_protocol::node::ClusterMap;
use onetrip_storage::StoppedDisk;
use parking_lot::Mutex;

use self::shard::Findings;
use super::backup::write_new_file;
use super::progress::progress_bar;
use super::stored::{Checked, Wanted};
use super::threads::repeat_on;
use super::times::show;
use crate::backup::file::{Summary, Writer};
use crate::backup::folder::Folder;
use crate::backup::last_commit;
use crate::serve::StoppedNode;

const SHARDS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// The backup to write, which must not exist yet
    #[arg(long, value_name = "FILE")]
    to: PathBuf,
    /// The data folders of all the nodes that are left. They must be stopped
    #[arg(value_name = "DATA_DIR", required = true)]
    folders: Vec<PathBuf>,
}

struct Survivor {
    node: StoppedNode,
    disk: StoppedDisk,
    /// When its log was last written.
    written_ms: u64,
    /// The node had noted no such time, so that is the time of its files.
    is_dated_by_files: bool,
}

impl Survivor {
    fn open(path: &Path) -> Result<Survivor> {
        let (node, disk) = (StoppedNode::open(path)?, StoppedDisk::open(path)?);
        let noted_ms = last_commit::noted_ms(&disk);
        let written_ms = noted_ms.map_or_else(|| newest_file_ms(&path.join("log")), Ok)?;
        Ok(Survivor { node, disk, written_ms, is_dated_by_files: noted_ms.is_none() })
    }
}

fn newest_file_ms(folder: &Path) -> Result<u64> {
    folder.read_dir()?.try_fold(0, |newest_ms: u64, file| {
        let written = file?.metadata()?.modified()?.duration_since(UNIX_EPOCH)?;
        Ok(newest_ms.max(written.as_millis() as u64))
    })
}

pub fn run(Args { to, folders }: Args) -> Result<()> {
    ensure!(!Folder::is_named_by(&to), "--to must name a file, and not a folder or a URL");
    let beside = onetrip_storage::durable::folder_of(&to).canonicalize().unwrap_or_default();
    ensure!(
        !folders.iter().flat_map(|it| it.canonicalize()).any(|it| beside.starts_with(it)),
        "--to names a file inside a data folder; nothing was changed. Choose another place"
    );
    let open = |path: &PathBuf| {
        let unusable = || format!("no backup was made, since {} cannot be used", path.display());
        Survivor::open(path).with_context(unusable)
    };
    super::signals::tidy_on_signals();
    let mut report = Vec::new();
    write_new_file(&to, |file| {
        let survivors = folders.iter().map(open).collect::<Result<Vec<_>>>()?;
        let maps = survivors.iter().map(|survivor| &survivor.node.map);
        let map = maps.max_by_key(|map| map.version).expect("a folder is required");
        ensure!(
            survivors.iter().all(|survivor| survivor.node.map.cluster == map.cluster),
            "no backup was made, since the folders belong to different clusters"
        );
        let findings = write(&survivors, map, file).context("no backup was made")?;
        report = describe(&survivors, map, &findings);
        Ok(())
    })?;
    let plan = Checked::at(&to, Wanted::Last)?.plan;
    println!("wrote {} keys to {}", HumanCount(plan.keys), to.display());
    println!("{} transactions were under way, and were finished or undone", plan.transactions);
    report.iter().for_each(|line| println!("{line}"));
    Ok(())
}

/// Returns what was found of each shard, if anything.
fn write(survivors: &[Survivor], map: &ClusterMap, file: &File) -> Result<Vec<Option<Findings>>> {
    let summary = Summary {
        cluster: map.cluster,
        shards: map.shards(),
        taken_ms: survivors.iter().map(|survivor| survivor.written_ms).max().unwrap_or(0),
        // It is no cut of the logs, so no feed can go on from it.
        indexes: Vec::new(),
        histories: Vec::new(),
        config: map.config.clone(),
    };
    let writer = Mutex::new(Writer::new(BufWriter::new(file), &summary)?);
    let (shards, bar) = (Mutex::new(0..map.shards()), progress_bar(map.shards().into(), "shards"));
    let findings = Mutex::new(Vec::from_iter((0..map.shards()).map(|_| None)));
    repeat_on(SHARDS_AT_ONCE, || {
        let Some(shard) = shards.lock().next() else { return Ok(false) };
        let found = shard::salvage(survivors, shard, &|chunk| Ok(writer.lock().add(chunk)?));
        findings.lock()[usize::from(shard)] = found.with_context(|| format!("in shard {shard}"))?;
        bar.inc(1);
        Ok(true)
    })?;
    bar.finish_and_clear();
    writer.into_inner().finish()?.into_inner().map_err(|error| error.into_error())?.sync_all()?;
    Ok(findings.into_inner())
}

/// Says what is uncertain.
fn describe(
    survivors: &[Survivor],
    map: &ClusterMap,
    findings: &[Option<Findings>],
) -> Vec<String> {
    let found = || findings.iter().flatten();
    let mut lines = Vec::from_iter(survivors.iter().map(|it| {
        let doubt = if it.is_dated_by_files {
            " (by its files, whose times a copy may have changed)"
        } else {
            ""
        };
        format!("{} last wrote to its log at {}{doubt}", it.node.name, show(it.written_ms))
    }));
    let uncommitted: u64 = found().map(|shard| shard.uncommitted_entries).sum();
    let replayed: u64 = found().map(|shard| shard.replayed).sum();
    lines.push(format!(
        "it includes {uncommitted} log entries that were not known to be committed, and {replayed} \
         writes that only witnesses held; some of those may never have been acknowledged"
    ));
    let shards_that = |is: &dyn Fn(&Option<Findings>) -> bool| -> Vec<ShardId> {
        (0..).zip(findings).filter(|(_, found)| is(found)).map(|(shard, _)| shard).collect()
    };
    let is_minority = |found: &Findings| found.regions < majority(map.copies());
    let few = shards_that(&|found| found.as_ref().is_some_and(is_minority)).len();
    lines.push(format!(
        "UNCERTAIN: {few} of {} shards come from a minority of regions. Acknowledged writes that \
         had not reached these nodes may be missing: usually the last second's, but all since a \
         node was cut off or fell behind. A transaction across shards from that time may be torn",
        map.shards()
    ));
    let mut name = |keys: Vec<&Vec<u8>>, why: &str| {
        if !keys.is_empty() {
            lines.push(format!("UNCERTAIN: witnesses held writes to {} keys {why}:", keys.len()));
            lines.extend(keys.iter().map(|key| format!("  {}", key.escape_ascii())));
        }
    };
    name(
        found().flat_map(|shard| &shard.unreplayed_keys).collect(),
        "that could not be run, and may be missing",
    );
    name(
        found().flat_map(|shard| &shard.contested_keys).collect(),
        "whose order these folders do not tell, so one that was never acknowledged may have taken \
         the place of one that was",
    );
    lines.extend(found().filter_map(|shard| shard.closed_tag).map(|tag| {
        format!(
            "UNCERTAIN: `restore --match` had put back only a part of the tag {{{}}}",
            tag.name()
        )
    }));
    let absent = shards_that(&Option::is_none);
    if !absent.is_empty() {
        lines.push(format!(
            "MISSING: no folder holds the shards {absent:?}, so the backup has none of their keys. \
             If other nodes are left, run this again with their folders too"
        ));
    }
    lines
}
