//! Makes a node's disk hang or slow down, from outside the server.
//!
//! Every node runs with `disk.c` preloaded, which reads its faults from a file in memory that the
//! lab writes. The library is such a file too, so nothing depends on where the lab was built or on
//! what its folder allows.

use std::ffi::CStr;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::FileExt;
use std::process::Command;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/disk.so"));
/// Where `disk.c` has the fields of its `struct faults`.
const HANGS_AT: u64 = 0;
const SYNC_DELAY_AT: u64 = 4;

/// The faults of one node's disk. They outlast its process, as a real disk's would.
pub(super) struct DiskFaults {
    library: File,
    faults: File,
}

impl DiskFaults {
    pub fn new() -> io::Result<DiskFaults> {
        Ok(DiskFaults {
            library: in_memory(c"disk.so", LIBRARY)?,
            faults: in_memory(c"faults", &[0; 8])?,
        })
    }

    /// Call once the rest of the environment is set. Whatever that preloads comes after ours.
    pub fn attach(&self, command: &mut Command) {
        let set =
            command.get_envs().find(|(name, _)| *name == "LD_PRELOAD").and_then(|(_, value)| value);
        let others =
            set.map(Into::into).or_else(|| std::env::var_os("LD_PRELOAD")).unwrap_or_default();
        command.env("LD_PRELOAD", format!("{} {}", path_of(&self.library), others.display()));
        command.env("ONETRIP_LAB_DISK", path_of(&self.faults));
    }

    pub fn hang(&self) -> io::Result<()> {
        self.faults.write_all_at(&1u32.to_ne_bytes(), HANGS_AT)
    }

    pub fn delay_syncs(&self, by_us: u32) -> io::Result<()> {
        self.faults.write_all_at(&by_us.to_ne_bytes(), SYNC_DELAY_AT)
    }

    pub fn end_hang(&self) -> io::Result<()> {
        self.faults.write_all_at(&0u32.to_ne_bytes(), HANGS_AT)
    }
}

fn in_memory(name: &CStr, contents: &[u8]) -> io::Result<File> {
    // SAFETY: `name` is a C string.
    let fd = unsafe { libc::memfd_create(name.as_ptr(), libc::MFD_CLOEXEC) };
    if fd < 0 {
        return Err(io::Error::last_os_error());
    }
    // SAFETY: the descriptor is new, so nothing else owns it.
    let mut file = unsafe { File::from_raw_fd(fd) };
    file.write_all(contents)?;
    Ok(file)
}

/// A name by which a child can open it.
fn path_of(file: &File) -> String {
    format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd())
}
