//! One life of a process on a real folder, whose [`Image`] is kept up to date from its calls.
//!
//! When the process is to die, the image is taken, and nothing that it does later counts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use onetrip_storage::StorageError;
use parking_lot::Mutex;

use crate::calls::unwatched;
use crate::image::{FOLDERS, FileId, Image, is_folder};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Call {
    Sync,
    Rename,
    Delete,
    DropCache,
    Advise,
    Open,
    List,
    Stat,
    Read,
    Write,
    AskForRoom,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The process dies before the call.
    Death,
    /// The call is an fsync that fails, at which the process exits.
    FailedSync,
    /// The call fails with this error. So do all later ones like it, if it lasts.
    Error { errno: i32, lasts: bool },
}

/// A fault that strikes once so many calls of one kind have passed.
#[derive(Clone, Copy, Debug)]
pub struct Plan {
    pub fault: Fault,
    pub call: Call,
    /// Only files that have this in their path count. A folder's path ends in `/.`.
    pub file: &'static str,
    pub after: u32,
}

/// How much of the disk is free.
#[derive(Clone, Copy)]
pub enum Room {
    /// Other programs take whatever the node gives back, and give way to it.
    Always(u64),
    /// What the node's files leave of so many bytes. Once that is nothing, writes fail.
    Within(u64),
}

/// Called before each call, on its thread.
type Spy = Arc<dyn Fn(Call, &Path) + Send + Sync>;

static MACHINES: Mutex<Vec<(PathBuf, Weak<Machine>)>> = Mutex::new(Vec::new());

thread_local! {
    /// The machine that last made one of this thread's calls fail.
    static FAILED_BY: RefCell<Weak<Machine>> = const { RefCell::new(Weak::new()) };
}

/// For a panic that a node takes for a failure of its disk: it exits before anything unwinds. False
/// unless a call of this thread's was made to fail.
pub fn exit_after_fault(error: &StorageError) -> bool {
    let Some(machine) = FAILED_BY.take().upgrade() else { return false };
    machine.state.lock().exited_with = Some(error.clone());
    machine.kill();
    true
}

pub struct Machine {
    root: PathBuf,
    state: Mutex<State>,
    _dir: tempfile::TempDir,
}

#[derive(Default)]
struct State {
    image: Image,
    /// By inode. The handles keep the numbers from being reused, and deleted files readable.
    open: BTreeMap<u64, (FileId, File)>,
    plan: Option<Plan>,
    room: Option<Room>,
    spy: Option<Spy>,
    has_struck: bool,
    is_dead: bool,
    exited_with: Option<StorageError>,
}

impl Machine {
    pub fn boot(image: Image, plan: Option<Plan>) -> Arc<Machine> {
        let _dir = tempfile::tempdir().unwrap();
        let (root, mut open) = (_dir.path().canonicalize().unwrap(), BTreeMap::new());
        unwatched(|| {
            for (name, id) in &image.names {
                match is_folder(name) {
                    true => fs::create_dir(root.join(name)).unwrap(),
                    false => fs::write(root.join(name), &image.files[id].cached).unwrap(),
                }
                let file = File::open(root.join(name)).unwrap();
                open.insert(file.metadata().unwrap().ino(), (*id, file));
            }
        });
        let state = Mutex::new(State { image, open, plan, ..State::default() });
        let machine = Arc::new(Machine { root, state, _dir });
        let mut machines = MACHINES.lock();
        machines.retain(|(_, machine)| machine.strong_count() > 0);
        machines.push((machine.root.clone(), Arc::downgrade(&machine)));
        machine
    }

    pub fn holding(path: &Path) -> Option<Arc<Machine>> {
        MACHINES.lock().iter().rev().find(|(root, _)| path.starts_with(root))?.1.upgrade()
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    pub fn is_dead(&self) -> bool {
        self.state.lock().is_dead
    }

    pub fn has_struck(&self) -> bool {
        self.state.lock().has_struck
    }

    /// See [`exit_after_fault`].
    pub fn exited_with(&self) -> Option<StorageError> {
        self.state.lock().exited_with.clone()
    }

    pub fn call_off_the_fault(&self) {
        self.state.lock().plan = None;
    }

    /// With `None`, it is the real disk's.
    pub fn set_room(&self, room: Option<Room>) {
        self.state.lock().room = room;
    }

    pub fn free_bytes(&self) -> Option<u64> {
        self.tell_spy(Call::AskForRoom, &self.root);
        let room = self.state.lock().room?;
        Some(match room {
            Room::Always(bytes) => bytes,
            Room::Within(bytes) => bytes.saturating_sub(self.used_bytes()),
        })
    }

    pub fn used_bytes(&self) -> u64 {
        let files = |folder| fs::read_dir(self.root.join(folder)).into_iter().flatten().flatten();
        let sizes = FOLDERS.into_iter().flat_map(files).flat_map(|file| file.metadata());
        unwatched(|| sizes.map(|facts| facts.len()).sum())
    }

    pub fn spy(&self, spy: impl Fn(Call, &Path) + Send + Sync + 'static) {
        self.state.lock().spy = Some(Arc::new(spy));
    }

    fn tell_spy(&self, call: Call, path: &Path) {
        let spy = self.state.lock().spy.clone();
        spy.inspect(|spy| spy(call, path));
    }

    /// Returns what the process left, also if it was dead already.
    pub fn kill(&self) -> Image {
        let mut state = self.state.lock();
        unwatched(|| state.die(&self.root));
        state.image.clone()
    }

    /// Makes the call, or returns its error.
    pub fn call<T>(
        self: &Arc<Self>,
        call: Call,
        path: &Path,
        real: impl FnOnce() -> T,
    ) -> Result<T, i32> {
        self.tell_spy(call, path);
        let mut state = self.state.lock();
        if let (Call::Write, Some(Room::Within(bytes))) = (call, state.room)
            && self.used_bytes() > bytes
        {
            return Err(libc::ENOSPC);
        }
        match state.strike(call, path) {
            Some(Fault::Error { errno, .. }) => {
                FAILED_BY.set(Arc::downgrade(self));
                return Err(errno);
            }
            Some(Fault::Death) => state.die(&self.root),
            Some(Fault::FailedSync) => {
                state.die(&self.root);
                let id = state.id_of(path).unwrap();
                state.image.files.get_mut(&id).unwrap().fail_to_sync();
            }
            None => {}
        }
        match call {
            Call::Sync if !state.is_dead => state.sync(&self.root, path),
            Call::DropCache if !state.is_dead => state.drop_cache(path),
            // No image is taken while a name changes.
            Call::Rename | Call::Delete => return Ok(real()),
            _ => {}
        }
        drop(state);
        Ok(real())
    }
}

impl State {
    fn strike(&mut self, call: Call, path: &Path) -> Option<Fault> {
        let name = || if path.is_dir() { path.join(".") } else { path.to_owned() };
        let plan = self.plan.as_mut().filter(|plan| {
            !self.is_dead && plan.call == call && name().to_string_lossy().contains(plan.file)
        })?;
        if plan.after > 0 {
            plan.after -= 1;
            return None;
        }
        let fault = plan.fault;
        self.plan.take_if(|_| !matches!(fault, Fault::Error { lasts: true, .. }));
        self.has_struck = true;
        Some(fault)
    }

    fn die(&mut self, root: &Path) {
        if !std::mem::replace(&mut self.is_dead, true) {
            self.list(root);
            self.open.keys().copied().collect::<Vec<_>>().into_iter().for_each(|it| self.read(it));
        }
    }

    fn sync(&mut self, root: &Path, path: &Path) {
        if path.is_dir() {
            self.list(root);
            self.image.sync_folder(path.strip_prefix(root).unwrap());
            self.open.retain(|_, (id, _)| self.image.files.contains_key(id));
        } else if let Ok(facts) = path.metadata() {
            let id = self.note(path, facts.ino());
            self.image.names.insert(path.strip_prefix(root).unwrap().into(), id);
            self.read(facts.ino());
            self.image.files.get_mut(&id).unwrap().sync();
        }
    }

    fn drop_cache(&mut self, path: &Path) {
        let Some(id) = self.id_of(path) else { return };
        self.read(path.metadata().unwrap().ino());
        let file = self.image.files.get_mut(&id).unwrap();
        if file.drop_cache() {
            File::options().write(true).open(path).unwrap().write_all_at(&file.cached, 0).unwrap();
        }
    }

    fn list(&mut self, root: &Path) {
        self.image.names.clear();
        for folder in FOLDERS {
            for entry in fs::read_dir(root.join(folder)).into_iter().flatten().map(Result::unwrap) {
                let id = self.note(&entry.path(), entry.metadata().unwrap().ino());
                self.image.names.insert(Path::new(folder).join(entry.file_name()), id);
            }
        }
    }

    fn id_of(&self, path: &Path) -> Option<FileId> {
        Some(self.open.get(&path.metadata().ok()?.ino())?.0)
    }

    fn note(&mut self, path: &Path, inode: u64) -> FileId {
        let new = || {
            let id = self.image.files.keys().last().map_or(0, |last| last + 1);
            self.image.files.entry(id).or_default();
            (id, File::open(path).unwrap())
        };
        self.open.entry(inode).or_insert_with(new).0
    }

    fn read(&mut self, inode: u64) {
        let (id, file) = &self.open[&inode];
        let bytes = &mut self.image.files.get_mut(id).unwrap().cached;
        bytes.resize(file.metadata().unwrap().len() as usize, 0);
        // A folder has no bytes, and a file may be cut meanwhile.
        let count = file.read_at(bytes, 0).unwrap_or(0);
        bytes.truncate(count);
    }
}
