//! `onetrip backup`.

mod attempts;
mod following;
mod reading;
mod to_file;
mod to_folder;

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nix::sys::stat::{Mode, umask};
use onetrip_storage::durable::{folder_of, sync_dir};

pub use self::to_file::write_new_file;
use super::connection::Target;
use crate::backup::folder::Folder;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A file that does not exist yet, or with a final / an empty folder, or s3://BUCKET/PREFIX/.
    /// In the last two, an interrupted backup is resumed. With `-`, it goes to standard output
    #[arg(long, value_name = "PATH")]
    to: PathBuf,
    /// Also writes the cursor from which `onetrip feed` gives the changes that the backup lacks,
    /// to another file that must not exist yet
    #[arg(long, value_name = "FILE")]
    cursor: Option<PathBuf>,
    /// Goes on adding the cluster's changes to the folder until SIGINT or SIGTERM, so that it can
    /// be restored to any time since. If the folder has a backup already, it goes on from there
    #[arg(long, conflicts_with = "cursor")]
    follow: bool,
}

pub fn run(Args { target, to, cursor: cursor_path, follow }: Args) -> Result<()> {
    let stdout = Path::new("-");
    ensure!(
        cursor_path.as_deref() != Some(stdout),
        "--cursor needs a file; the cursor is printed anyway"
    );
    let file = Some(&to).filter(|to| *to != stdout && !Folder::is_named_by(to));
    ensure!(
        !file.is_some_and(|file| file.is_dir()),
        "{} exists already; nothing was changed. To write into that folder, add a final /",
        to.display()
    );
    ensure!(
        !follow || Folder::is_named_by(&to),
        "--follow needs a folder; end --to with a /, or give s3://BUCKET/PREFIX/"
    );
    [file, cursor_path.as_ref()].into_iter().flatten().try_for_each(|path| check_is_new(path))?;
    if let Some(path) = &cursor_path {
        ensure!(
            Some(full_name(path)?) != full_name(&to).ok(),
            "--to and --cursor name the same file; nothing was changed"
        );
    }
    let summary = match file {
        Some(file) => to_file::run(&target, file)?,
        None if to == stdout => to_file::run_to_stdout(&target)?,
        None if follow => return for_the_owner_only(|| to_folder::follow(&target, &to)),
        None => for_the_owner_only(|| to_folder::run(&target, &to))?,
    };
    attempts::note_taken(&target, summary.taken_ms);
    let cursor = summary.cursor().expect("a new backup has its markers");
    match to == stdout {
        true => eprintln!("the change feed goes on from {cursor}"),
        false => println!("the change feed goes on from {cursor}"),
    }
    let Some(path) = cursor_path else { return Ok(()) };
    // It replaces nothing, whatever has taken the name meanwhile. A torn cursor fails its checksum.
    let write = || {
        let mut file = File::create_new(&path)?;
        writeln!(file, "{cursor}")?;
        file.sync_data()?;
        sync_dir(folder_of(&path))
    };
    write().with_context(|| format!("the backup is whole, but cannot write {}", path.display()))
}

fn check_is_new(path: &Path) -> Result<()> {
    ensure!(
        path.symlink_metadata().is_err(),
        "{} exists already; nothing was changed. Choose another name",
        path.display()
    );
    Ok(())
}

/// No other user may read the files and folders that `create` makes.
fn for_the_owner_only<T>(create: impl FnOnce() -> T) -> T {
    let former = umask(Mode::S_IRWXG | Mode::S_IRWXO);
    let created = create();
    umask(former);
    created
}

/// Of a file that need not exist.
fn full_name(path: &Path) -> Result<PathBuf> {
    let folder = folder_of(path).canonicalize();
    let folder = folder.with_context(|| format!("cannot write {}", path.display()))?;
    Ok(folder.join(path.file_name().unwrap_or_default()))
}
