use onetrip_commands::Cells;
use onetrip_protocol::replica::Store;
use rand::distr::Alphanumeric;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

type Values = fn(u32, usize) -> Vec<u8>;

fn json(number: u32, length: usize) -> Vec<u8> {
    let item = |id: u16| format!(r#"{{"id":{id},"kind":"sword","level":{}}},"#, id % 60);
    let ids = SmallRng::seed_from_u64(number.into()).random_iter();
    ids.flat_map(|id| item(id).into_bytes()).take(length).collect()
}

/// zstd would make these a fifth smaller, so their size shows whether it has run.
fn letters(number: u32, length: usize) -> Vec<u8> {
    SmallRng::seed_from_u64(number.into()).sample_iter(Alphanumeric).take(length).collect()
}

/// Stores so many values and reads some back. Gives the percentage of their size that they take.
fn percent_stored(disk: &Disk, count: u32, length: usize, value: Values) -> u64 {
    let (staged, before) = (disk.stage(), disk.stats().store_bytes);
    for number in 0..count {
        staged.write([(&number.to_be_bytes()[..], &value(number, length)[..])]).unwrap();
    }
    staged.make_durable().unwrap();
    let view = staged.view();
    view.allow_disk_reads(true);
    for number in (0..count).step_by(97) {
        assert_eq!(view.get(&number.to_be_bytes()).unwrap(), value(number, length));
    }
    // Or its deletion would be taken off the next set's size.
    _ = staged.keep();
    (disk.stats().store_bytes - before) * 100 / (u64::from(count) * length as u64)
}

fn open_large(dir: &Path) -> Arc<Disk> {
    Disk::open(dir, DiskSettings::new(1 << 30), Arc::new(|error| panic!("{error}"))).unwrap()
}

#[test]
fn values_that_compress_take_less_room_whatever_their_size() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open_large(dir.path());
    for (count, length) in [(20_000, 200), (5_000, 750), (40, 100_000)] {
        let percent = percent_stored(&disk, count, length, json);
        assert!(percent < 60, "values of {length} bytes take {percent}%");
    }
}

#[test]
fn compression_is_off_while_it_gains_little_and_comes_back_with_other_values() {
    let dir = tempfile::tempdir().unwrap();
    let disk = open_large(dir.path());
    assert!(percent_stored(&disk, 1_000, 4_000, letters) >= 100);
    assert!(percent_stored(&disk, 2_000, 4_000, json) < 60);
}
