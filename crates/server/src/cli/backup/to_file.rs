//! Writing a backup to one file, or to standard output.

use std::fs::{self, File};
use std::io::{self, BufWriter, IsTerminal, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use indicatif::HumanBytes;
use onetrip_protocol::ids::ShardId;
use onetrip_storage::durable::{folder_of, sync_dir};
use parking_lot::Mutex;

use super::attempts::{release, take};
use super::reading::{self, Sink};
use crate::backup::file::{Summary, Writer};
use crate::backup::folder::{Part, Unfinished, decompress};
use crate::cli::connection::Target;
use crate::cli::signals::Cleanup;

pub fn run(target: &Target, to: &Path) -> Result<Summary> {
    let manifest = write_new_file(to, |mut file| {
        let taken = take(target, None, |backup| {
            file.set_len(0)?;
            file.rewind()?;
            let mut writer = Writer::new(BufWriter::new(file), &backup.manifest.summary)?;
            read(target, backup, &mut writer)?;
            finish(writer).inspect_err(|_| release(target, backup.backup))
        });
        taken.context("no backup was made")
    })?;
    println!("backed up {} to {}", HumanBytes(to.metadata()?.len()), to.display());
    Ok(manifest.summary)
}

/// The file has another name until `write` has synced it, so half a backup is never taken for one.
pub fn write_new_file<T>(to: &Path, write: impl FnOnce(&File) -> Result<T>) -> Result<T> {
    super::check_is_new(to)?;
    let partial = to.with_added_extension("partial");
    let file = File::options().write(true).create_new(true).mode(0o600).open(&partial);
    let file = file.with_context(|| {
        format!("cannot create {}; if an interrupted backup left it, delete it", partial.display())
    })?;
    let written = write(&file).inspect_err(|_| drop(fs::remove_file(&partial)))?;
    super::check_is_new(to).with_context(|| format!("the backup is in {}", partial.display()))?;
    fs::rename(&partial, to)?;
    sync_dir(folder_of(to))?;
    Ok(written)
}

/// Half a backup lacks its last record, so no restore takes it.
pub fn run_to_stdout(target: &Target) -> Result<Summary> {
    ensure!(
        !io::stdout().is_terminal(),
        "a backup is not text; send the output to a file or a pipe"
    );
    let out = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut writer = None::<Output>;
    let taken = take(target, None, |backup| {
        let summary = &backup.manifest.summary;
        let writer = match &mut writer {
            Some(writer) => writer.start_again(summary).map(|()| writer)?,
            None => writer.insert(Writer::new(BufWriter::new(&out), summary)?),
        };
        read(target, backup, writer)
    });
    let whole = taken.and_then(|taken| finish(writer.expect("it has written")).map(|()| taken));
    Ok(whole.context("the output is not a whole backup")?.summary)
}

type Output<'a> = Writer<BufWriter<&'a File>>;

/// A file is never resumed, so after a failure or a signal the nodes need not keep its cells.
fn read(target: &Target, backup: &mut Unfinished, writer: &mut Output) -> Result<()> {
    let (asked, id) = (target.clone(), backup.backup);
    let _released = Cleanup::on_signal(move || release(&asked, id));
    reading::read(target, backup, &Mutex::new(writer)).inspect_err(|_| release(target, id))
}

fn finish(writer: Output) -> Result<()> {
    let file = writer.finish()?.into_inner().map_err(|error| error.into_error())?;
    if file.metadata()?.is_file() {
        file.sync_all()?;
    }
    Ok(())
}

impl Sink for Mutex<&mut Output<'_>> {
    fn store(&self, _: ShardId, _: usize, _: Part, frames: Vec<u8>) -> Result<()> {
        decompress(&frames).try_for_each(|chunk| {
            let chunk = chunk?;
            self.lock().add(&chunk).context("cannot write the file")
        })
    }
}
