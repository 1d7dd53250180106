//! Changes to small files that a power cut can neither tear nor take back.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// Gives the file these contents in one step, so that a crash leaves the old ones or the new. Only
/// its owner may read it.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = draft_of(path);
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_dir(folder_of(path))
}

/// As [`replace_file`], in a folder that may hold anybody's files. Its draft takes a name that is
/// free, so each crash may leave another behind.
pub fn replace_operators_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut draft = tempfile::NamedTempFile::with_prefix_in(".onetrip-draft-", folder_of(path))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(path)?;
    sync_dir(folder_of(path))
}

/// Where [`replace_file`] writes first. A crash may leave that file behind.
pub fn draft_of(path: &Path) -> PathBuf {
    path.with_added_extension("new")
}

/// Deletes the file for good, if it is there.
pub fn remove_file(path: &Path) -> io::Result<()> {
    if path.try_exists()? {
        fs::remove_file(path)?;
        sync_dir(folder_of(path))?;
    }
    Ok(())
}

/// Makes the names in the folder durable.
pub fn sync_dir(dir: &Path) -> io::Result<()> {
    File::open(dir)?.sync_all()
}

/// The folder that holds `path`, even if that is a bare name.
pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Appends a checksum.
pub fn seal(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// What was [sealed](seal), if it is intact.
pub fn unseal(bytes: &[u8]) -> Option<&[u8]> {
    let (body, sum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *sum).then_some(body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_replaced_and_never_emptied() {
        let dir = tempfile::tempdir().unwrap();
        let (file, old) = (dir.path().join("file"), dir.path().join("old"));
        replace_file(&file, b"one").unwrap();
        fs::hard_link(&file, &old).unwrap();
        replace_file(&file, b"two").unwrap();
        assert_eq!([old, file].map(|it| fs::read_to_string(it).unwrap()), ["one", "two"]);
    }
}
