//! A power cut or a failed write while a snapshot's cells go straight into tables.

use std::collections::BTreeMap;
use std::sync::Arc;

use onetrip_commands::Cells;
use onetrip_protocol::replica::Store;
use onetrip_storage::{Disk, DiskSettings, Staged, StorageError};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::image::Image;
use crate::machine::{Call, Fault, Machine, Plan};

const PIECES: u8 = 40;
const CELLS_A_PIECE: u8 = 100;

/// On so small a disk a table takes a megabyte, or ten pieces.
fn open(machine: &Machine) -> Arc<Disk> {
    let settings = DiskSettings { disk_bytes: 128 << 20, ..DiskSettings::new(8 << 20) };
    Disk::open(machine.root(), settings, Arc::new(|error| panic!("{error}"))).unwrap()
}

/// One cell of each piece is large enough for a blob file.
fn cells_of(piece: u8) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut random = SmallRng::seed_from_u64(piece.into());
    let cell = |number| {
        let mut value = vec![0; if number == 7 && piece.is_multiple_of(8) { 33_000 } else { 1000 }];
        random.fill_bytes(&mut value);
        (vec![b'k', piece, number], value)
    };
    (0..CELLS_A_PIECE).map(cell).collect()
}

/// Each piece also changes one cell of the piece before it, and deletes another.
fn copy(disk: &Disk, staged: &Staged, from: u8) -> Result<(), StorageError> {
    for piece in from..PIECES {
        let cells = cells_of(piece);
        staged.append(&Vec::from_iter(cells.iter().map(|it| (&it.0[..], &it.1[..]))))?;
        if let Some(last) = piece.checked_sub(1) {
            staged.write([(&[b'k', last, 1][..], &b"changed"[..])])?;
            staged.delete([&[b'k', last, 2][..]])?;
        }
        staged.set_note(&[piece + 1])?;
        if piece.is_multiple_of(7) {
            disk.flush()?;
        }
    }
    staged.settle()
}

fn assert_is_whole(staged: &Staged) {
    let mut expected = BTreeMap::from_iter((0..PIECES).flat_map(cells_of));
    for piece in 0..PIECES - 1 {
        expected.insert(vec![b'k', piece, 1], b"changed".into());
        expected.remove(&vec![b'k', piece, 2]);
    }
    let (view, mut found) = (staged.view(), BTreeMap::new());
    view.allow_disk_reads(true);
    view.scan(b"k", b"l", &mut |cell, value| found.insert(cell.into(), value.into()).is_none());
    assert!(found == expected, "{} cells differ from the {}", found.len(), expected.len());
}

fn has_open_table(machine: &Machine) -> bool {
    let files = std::fs::read_dir(machine.root().join("store")).unwrap();
    files.flatten().any(|file| file.path().extension().is_some_and(|it| it == "staged"))
}

#[test]
fn a_copy_that_loses_power_resumes_from_its_note_and_lacks_nothing() {
    let mut resumed_from = Vec::new();
    for after in (0..).step_by(2) {
        let plan = Plan { fault: Fault::Death, call: Call::Sync, file: "/store/", after };
        let machine = Machine::boot(Image::default(), Some(plan));
        let disk = open(&machine);
        copy(&disk, &disk.stage(), 0).unwrap();
        if !machine.has_struck() {
            break;
        }
        let mut image = machine.kill();
        image.cut_power(&mut SmallRng::seed_from_u64(after.into()));

        let machine = Machine::boot(image, None);
        let disk = open(&machine);
        assert!(!has_open_table(&machine));
        if let Some((staged, note)) = disk.take_unfinished().pop() {
            staged.retain(b"k"..&[b'k', note[0]]).unwrap();
            copy(&disk, &staged, note[0]).unwrap();
            assert_is_whole(&staged);
            resumed_from.push(note[0]);
        }
    }
    assert!(resumed_from.iter().any(|&piece| piece > PIECES / 2), "{resumed_from:?}");
}

#[test]
fn cells_that_have_lost_a_table_are_never_made_durable() {
    let fault = Fault::Error { errno: libc::ENOSPC, lasts: false };
    let plan = Plan { fault, call: Call::Write, file: ".staged", after: 1 };
    let machine = Machine::boot(Image::default(), Some(plan));
    let disk = open(&machine);
    let staged = disk.stage();
    assert!(copy(&disk, &staged, 0).is_err() && staged.is_broken());
    assert!(staged.set_note(b"all").is_err() && staged.make_durable().is_err());
    drop(staged);
    assert!(!has_open_table(&machine));

    let staged = disk.stage();
    copy(&disk, &staged, 0).unwrap();
    assert_is_whole(&staged);
}
