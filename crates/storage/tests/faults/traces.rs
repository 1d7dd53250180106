//! Searches a folder's files for what should have been erased.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use foldhash::HashSet;
use onetrip_protocol::ids::ReplicaId;
use onetrip_protocol::replica::ApplyBatch;
use onetrip_storage::{Disk, NewReplica};

use crate::calls::unwatched;
use crate::image::{FOLDERS, Image};
use crate::machine::Machine;
use crate::model::{self, Wrong};
use crate::room::wait_until;
use crate::workload::small_disk;

/// The first bytes of a value, which are random.
pub type Trace = [u8; 16];

pub fn of(value: &[u8]) -> Option<Trace> {
    value.first_chunk().copied()
}

/// A file that is being replaced could escape one look.
pub fn find(root: &Path, traces: &HashSet<Trace>) -> Option<PathBuf> {
    let has_one = |path: &PathBuf| {
        let bytes = fs::read(path).unwrap_or_default();
        bytes.array_windows().any(|trace| traces.contains(trace))
    };
    let files = |folder: &&str| fs::read_dir(root.join(folder)).unwrap().flatten();
    let look = || FOLDERS.iter().flat_map(files).map(|file| file.path()).find(has_one);
    unwatched(|| look().or_else(look))
}

/// Runs rounds of erasure until no file has any of these.
pub fn erase(disk: &Disk, root: &Path, traces: &HashSet<Trace>) -> Result<(), Wrong> {
    let (began, mut round) = (Instant::now(), 0);
    while let Some(file) = find(root, traces) {
        if began.elapsed() > Duration::from_secs(120) {
            return Err(Wrong::Silently(format!("{} is not erased", file.display())));
        }
        round += 1;
        disk.erase(round)?;
        std::thread::sleep(Duration::from_millis(200));
    }
    Ok(())
}

#[test]
fn a_value_that_a_backup_has_kept_is_erased_though_a_restart_ends_the_backup() {
    let open = |machine: &Machine| {
        Disk::open(machine.root(), small_disk(), Arc::new(|error| panic!("{error}"))).unwrap()
    };
    let machine = Machine::boot(Image::default(), None);
    let (disk, (name, value)) = (open(&machine), model::snapshot_cell(0, model::LARGE_COPY, 1));
    let state = Some(model::state(0, 0, 0));
    disk.create(&[NewReplica { state, ..NewReplica::empty(0, ReplicaId::new(1, 0, 0)) }]).unwrap();
    let cells = disk.load(0).unwrap().unwrap().cells;
    let write = |value: Option<Vec<u8>>| {
        let (packs, (tell, frozen)) =
            (vec![(name.clone(), value.map(Into::into))], mpsc::channel());
        disk.apply_batch(cells, ApplyBatch { packs, ..ApplyBatch::default() }, Arc::new(drop));
        disk.freeze(cells, move |cells| _ = tell.send(cells));
        frozen.recv().inspect(|_| disk.flush().unwrap()).unwrap()
    };
    let _backup = write(Some(value.clone()));
    write(None);
    disk.compact();
    let tables = || {
        let files = fs::read_dir(machine.root().join("store")).unwrap().flatten();
        files.filter(|file| file.path().extension() == Some("sst".as_ref())).count()
    };
    wait_until("the value and its tombstone share a table", || tables() == 1);

    let (machine, traces) = (Machine::boot(machine.kill(), None), HashSet::from_iter(of(&value)));
    let disk = open(&machine);
    assert!(find(machine.root(), &traces).is_some());
    erase(&disk, machine.root(), &traces).unwrap();
}
