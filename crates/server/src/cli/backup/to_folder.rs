//! Writing a backup to a folder, where an interrupted one can be resumed.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use indicatif::HumanBytes;
use onetrip_protocol::ids::ShardId;
use onetrip_storage::durable::sync_dir;

use super::attempts::{note_taken, now_ms, release, take};
use super::following;
use super::reading::{self, Sink};
use crate::backup::file::Summary;
use crate::backup::folder::{
    self, Folder, MANIFEST, Manifest, Part, UNFINISHED, Unfinished, Unread,
};
use crate::backup::objects::NoConditionalWrites;
use crate::backup::points::Points;
use crate::backup::{Request, Sources};
use crate::cli::connection::Target;
use crate::cli::signals::{is_told_to_stop, stop_on_signals};
use crate::cli::times::show;

pub fn run(target: &Target, path: &Path) -> Result<Summary> {
    let folder = open(path)?;
    take_whole(target, &folder, |backup| write(target, backup, &folder))
}

/// Takes the backup unless the folder has it, and then adds restore points until a signal comes.
pub fn follow(target: &Target, path: &Path) -> Result<()> {
    // A wrong address or password is told at once.
    target.ask(|_| Ok(()))?;
    let folder = open(path)?;
    let take_base = || match folder.load::<Manifest>(MANIFEST)? {
        Some((manifest, _)) => Ok(manifest.summary),
        None => {
            take_whole(target, &folder, |backup| write_while_following(target, backup, &folder))
                .inspect(|base| note_taken(target, base.taken_ms))
        }
    };
    let base = loop {
        match take_base() {
            // Its requests have been repeated for a while already, so this needs no pause.
            Err(error) if folder.may_recover_from(&error) => {
                eprintln!("waiting for S3: {}", error.root_cause())
            }
            base => break base?,
        }
    };
    stop_on_signals();
    eprintln!("adding the cluster's changes to {folder}, until SIGINT or SIGTERM");
    let on_stored = |point: &Summary| note_taken(target, point.taken_ms);
    let last = following::follow(target, (&folder, &base), is_told_to_stop, on_stored)?;
    println!("{folder} reaches from {} to {}", show(base.taken_ms), show(last.taken_ms));
    Ok(())
}

/// A large backup takes longer than the nodes keep their logs, so its points are added meanwhile.
fn write_while_following(target: &Target, backup: &mut Unfinished, folder: &Folder) -> Result<()> {
    let (base, is_written) = (backup.manifest.summary.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        // Whatever makes this fail is met again when the following goes on.
        scope.spawn(|| {
            let is_to_stop = || is_written.load(Relaxed);
            if let Err(error) = following::follow(target, (folder, &base), is_to_stop, |_| {}) {
                eprintln!("note: no more points are added until the backup is whole: {error:#}");
            }
        });
        let written = write(target, backup, folder);
        is_written.store(true, Relaxed);
        written
    })
}

fn take_whole(
    target: &Target,
    folder: &Folder,
    mut write: impl FnMut(&mut Unfinished) -> Result<()>,
) -> Result<Summary> {
    let earlier = find_unfinished(target, folder).context("nothing was changed")?;
    // No other file may come first, or the folder would look like somebody else's. After a failure
    // the nodes go on keeping the cells, if a run could resume from them.
    let write = |backup: &mut Unfinished| {
        if backup.manifest.parts.iter().all(Vec::is_empty) {
            folder.begin(backup).inspect_err(|_| release(target, backup.backup))?;
        }
        write(backup)
    };
    let manifest =
        take(target, earlier, write).map_err(|error| match error.is::<NoConditionalWrites>() {
            true => error,
            false => error
                .context(format!("the backup to {folder} broke off; run it again to resume it")),
        })?;
    let tidy = || {
        folder.delete_other_parts(&manifest)?;
        Points::after(folder, &manifest.summary).delete_others()?;
        folder.delete(vec![UNFINISHED.into()])
    };
    if let Err(error) = tidy() {
        eprintln!("note: the backup is whole, but has files that it does not need: {error:#}");
    }
    let bytes = manifest.parts.iter().flatten().map(|part| part.bytes).sum();
    println!("backed up {} to {folder}", HumanBytes(bytes));
    Ok(manifest.summary)
}

fn open(path: &Path) -> Result<Folder> {
    let open = || {
        if folder::as_url(path).is_none() {
            std::fs::create_dir_all(path)?;
            sync_dir(&path.join(".."))?;
        }
        Folder::open(path)
    };
    open().with_context(|| format!("cannot use {}", path.display()))
}

/// Fails unless the folder is empty, or has an unfinished backup of this cluster.
fn find_unfinished(target: &Target, folder: &Folder) -> Result<Option<Unfinished>> {
    ensure!(
        folder.get(MANIFEST)?.is_none(),
        "a backup exists already in {folder}. Choose another name"
    );
    let Some((mut earlier, _)) = folder.load::<Unfinished>(UNFINISHED)? else {
        ensure!(folder.is_empty()?, "{folder} is not empty. Choose another name");
        return Ok(None);
    };
    let renew = Request::Renew { backup: earlier.backup };
    let sources: Sources = target.ask(|node| node.backup(&renew))?;
    ensure!(
        sources.cluster == earlier.manifest.summary.cluster,
        "{folder} holds an unfinished backup of another cluster. Choose another name"
    );
    for (shard, fault) in folder.faults(&earlier.manifest)? {
        eprintln!("note: {fault}, so its shard is read again");
        earlier.manifest.parts[usize::from(shard)].clear();
        earlier.unread[usize::from(shard)] = Unread::whole_shard(0);
    }
    let age_s = now_ms().saturating_sub(earlier.manifest.summary.taken_ms) / 1000;
    eprintln!("resuming the backup of the cluster as it was {age_s} s ago");
    Ok(Some(earlier))
}

fn write(target: &Target, backup: &mut Unfinished, folder: &Folder) -> Result<()> {
    reading::read(target, backup, folder)?;
    folder.finish(&backup.manifest)
}

impl Sink for Folder {
    fn form_of(&self, frame: Bytes) -> Result<Bytes> {
        Folder::form_of(self, frame)
    }

    fn store(&self, shard: ShardId, number: usize, part: Part, frames: Vec<u8>) -> Result<()> {
        self.put(&part.name(shard, number), frames)
    }

    /// If this fails, a run that resumes has more to do, and that is all.
    fn checkpoint(&self, backup: &Unfinished) {
        _ = self.put(UNFINISHED, folder::encode(backup, backup.manifest.summary.format()));
    }
}
