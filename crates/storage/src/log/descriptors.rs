//! Bounds how many of the log's files are open.
//!
//! raft-engine holds a handle on every file, and a log that is kept for an absent node or for the
//! change feed may have thousands. So a handle only remembers how to open its file.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

/// The files that were opened last.
pub struct Descriptors {
    most: usize,
    open: Mutex<VecDeque<Arc<File>>>,
}

/// A file that is open while it is among the [`Descriptors`], or while somebody holds it.
pub struct LazyFile {
    path: PathBuf,
    may_write: bool,
    file: Mutex<Weak<File>>,
    descriptors: Arc<Descriptors>,
}

impl Descriptors {
    pub fn new(most: usize) -> Arc<Descriptors> {
        Arc::new(Descriptors { most, open: Mutex::default() })
    }

    /// Takes over `file`, which is open at `path`.
    pub fn adopt(self: &Arc<Self>, file: File, path: &Path, may_write: bool) -> LazyFile {
        let file = Mutex::new(Arc::downgrade(&self.keep(file)));
        LazyFile { path: path.into(), may_write, file, descriptors: self.clone() }
    }

    fn keep(&self, file: File) -> Arc<File> {
        let file = Arc::new(file);
        let _closed_after_the_lock = {
            let mut open = self.open.lock();
            open.push_back(file.clone());
            (open.len() > self.most).then(|| open.pop_front())
        };
        file
    }
}

impl LazyFile {
    /// The log never uses a name twice, so this is the same file or fails. A writer must hold on to
    /// it, since a failed write may be reported only to the descriptor that made it.
    pub fn get(&self) -> io::Result<Arc<File>> {
        let mut known = self.file.lock();
        if let Some(file) = known.upgrade() {
            return Ok(file);
        }
        let file = File::options().read(true).write(self.may_write).open(&self.path)?;
        let file = self.descriptors.keep(file);
        *known = Arc::downgrade(&file);
        Ok(file)
    }
}

impl Drop for LazyFile {
    /// An open file keeps its space, even once it is deleted.
    fn drop(&mut self) {
        // Held until the lock is released, since closing may be slow.
        let Some(own) = self.file.get_mut().upgrade() else { return };
        self.descriptors.open.lock().retain(|file| !Arc::ptr_eq(file, &own));
    }
}
