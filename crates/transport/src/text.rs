//! Reading the files that people write: configs, topologies, passwords and certificates.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::process::Command;

use nix::sys::memfd::{MemFdCreateFlag, memfd_create};
use onetrip_dial::read_text;
use onetrip_protocol::codec;
use parking_lot::Mutex;

/// Names the descriptor at which a process that has replaced itself finds [`PIPES`].
const PIPES_VARIABLE: &str = "ONETRIP_PIPES_FD";

/// What each pipe has given, by its path. A second read would find it empty, or wait for ever.
static PIPES: Mutex<BTreeMap<Vec<u8>, String>> = Mutex::new(BTreeMap::new());

/// The text of a file, without the byte order mark that some editors put in front of it. A pipe is
/// read once, and gives the same text from then on.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    if path.is_file() {
        return read_text(File::open(path)?);
    }
    let (mut pipes, name) = (PIPES.lock(), path.as_os_str().as_bytes());
    if !pipes.contains_key(name) {
        pipes.insert(name.into(), read_text(File::open(path)?)?);
    }
    Ok(pipes[name].clone())
}

/// Passes what pipes have given to the program that is about to replace this process. It may hold
/// secrets, so it goes through memory. The file must stay open until then.
pub fn pass_on_pipes(successor: &mut Command) -> io::Result<File> {
    let fd = memfd_create(c"pipes", MemFdCreateFlag::empty())?;
    // SAFETY: the descriptor is new, and has no other owner.
    let mut memory = unsafe { File::from_raw_fd(fd) };
    memory.write_all(&codec::encode(&*PIPES.lock()))?;
    memory.rewind()?;
    successor.env(PIPES_VARIABLE, memory.as_raw_fd().to_string());
    Ok(memory)
}

/// Takes what [`pass_on_pipes`] has left for this process, if anything. Call it once, before any
/// file is opened.
pub fn inherit_pipes() -> io::Result<()> {
    let Ok(fd) = std::env::var(PIPES_VARIABLE) else { return Ok(()) };
    let fd = fd.parse().map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    // SAFETY: the descriptor was left open for this call alone.
    unsafe { File::from_raw_fd(fd) }.read_to_end(&mut bytes)?;
    *PIPES.lock() = codec::decode(&bytes).map_err(io::Error::other)?;
    Ok(())
}
