//! Copies a folder as it was at one instant, even while an open disk changes it.
//!
//! Files that are copied one after another may come from different instants: a manifest from before
//! a compaction, say, without a table that the compaction has since deleted. No crash leaves that.
//! So the whole folder is read until two readings in a row agree. Each file then held those bytes
//! from its first reading to its second, and so all of them did at the instant between the two.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// By path within the folder: a file's bytes, or `None` for a folder.
type Reading = BTreeMap<PathBuf, Option<Vec<u8>>>;

/// Of an open disk, this is what a killed process would leave.
pub fn copy_folder(from: &Path) -> tempfile::TempDir {
    assert!(from.is_dir());
    let mut previous = None;
    let image = loop {
        let mut reading = Reading::new();
        match read_into(&mut reading, from, Path::new("")) {
            Ok(()) if previous.as_ref() == Some(&reading) => break reading,
            Ok(()) => previous = Some(reading),
            Err(error) if error.kind() == io::ErrorKind::NotFound => previous = None,
            Err(error) => panic!("cannot read {}: {error}", from.display()),
        }
    };
    let to = tempfile::tempdir().unwrap();
    for (path, bytes) in image {
        match bytes {
            Some(bytes) => fs::write(to.path().join(path), bytes).unwrap(),
            None => fs::create_dir(to.path().join(path)).unwrap(),
        }
    }
    to
}

fn read_into(reading: &mut Reading, root: &Path, folder: &Path) -> io::Result<()> {
    for file in fs::read_dir(root.join(folder))? {
        let file = file?;
        let path = folder.join(file.file_name());
        if file.file_type()?.is_dir() {
            read_into(reading, root, &path)?;
            reading.insert(path, None);
        } else {
            reading.insert(path, Some(fs::read(file.path())?));
        }
    }
    Ok(())
}

/// The writer does as RocksDB does, so at every instant `CURRENT` names a table that is whole.
#[test]
fn a_copy_of_a_changing_folder_is_as_the_folder_once_was() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name);
    let table = |number: u32| number.to_string().repeat(10_000);
    let switch_to = |number: u32| {
        fs::write(path(&number.to_string()), table(number)).unwrap();
        fs::write(path("next"), number.to_string()).unwrap();
        fs::rename(path("next"), path("CURRENT")).unwrap();
    };
    switch_to(0);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for number in 1..500 {
                switch_to(number);
                fs::remove_file(path(&(number - 1).to_string())).unwrap();
            }
        });
        while !writer.is_finished() {
            let copy = copy_folder(dir.path());
            let read = |name: &str| fs::read_to_string(copy.path().join(name)).unwrap();
            let current = read("CURRENT");
            assert!(read(&current) == table(current.parse().unwrap()));
        }
    });
}
