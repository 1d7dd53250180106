//! What a careless operator or a failing disk does to a node's data folder.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rand::prelude::*;

/// Where a node keeps the disks that it has given up on. It never reads them again.
const SET_ASIDE: &str = "set-aside";

/// The files of a node that is not running, relative to its folder.
fn files(root: &Path, below: &Path) -> Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in fs::read_dir(root.join(below))? {
        let entry = entry?;
        let path = below.join(entry.file_name());
        if !entry.file_type()?.is_dir() {
            found.push(path);
        } else if entry.file_name() != SET_ASIDE {
            found.extend(files(root, &path)?);
        }
    }
    found.sort();
    Ok(found)
}

/// Makes `to` a copy of the data folder `from`, whose node is stopped or paused.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    for file in files(from, Path::new(""))? {
        let target = to.join(&file);
        fs::create_dir_all(target.parent().expect("it is below `to`"))?;
        fs::copy(from.join(&file), target)
            .with_context(|| format!("cannot copy {}", file.display()))?;
    }
    Ok(())
}

/// The file in which a node keeps how far it has seen its peers' logs get. It is saved in the
/// background and promises nothing, so an earlier one stands for a node that was slow to save.
pub struct Marks(PathBuf, Vec<u8>);

impl Marks {
    pub fn read(folder: &Path) -> Result<Marks> {
        let path = folder.join("node");
        fs::read(&path).map(|bytes| Marks(path, bytes)).context("cannot read a node file")
    }

    /// Its node must be stopped.
    pub fn put_back(&self) -> Result<()> {
        fs::write(&self.0, &self.1).context("cannot write a node file")
    }
}

/// Damages one file, and says how. Large files are likelier to be hit, as on a real disk.
pub fn corrupt(folder: &Path, rng: &mut StdRng) -> Result<String> {
    let sized = |path: PathBuf| Ok((fs::metadata(folder.join(&path))?.len(), path));
    let files: Vec<(u64, PathBuf)> =
        files(folder, Path::new(""))?.into_iter().map(sized).collect::<Result<_>>()?;
    let (length, name) = files.choose_weighted(rng, |(length, _)| (*length as f64).powf(0.25))?;
    let (path, offset) = (folder.join(name), rng.random_range(0..*length));
    let file = OpenOptions::new().read(true).write(true).open(&path)?;
    let how = match rng.random_range(0..6) {
        0 => fs::remove_file(&path).map(|()| "deleted".to_string()),
        1 => file.set_len(offset).map(|()| format!("cut off at byte {offset}")),
        _ => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            byte[0] ^= 1 << rng.random_range(0..8);
            file.write_all_at(&byte, offset).map(|()| format!("a bit flipped at byte {offset}"))
        }
    }?;
    Ok(format!("{} ({length} bytes): {how}", name.display()))
}

/// Whether the node has given up on a disk since this was last asked. Deletes what it set aside.
pub fn take_set_aside(folder: &Path) -> bool {
    fs::remove_dir_all(folder.join(SET_ASIDE)).is_ok()
}
