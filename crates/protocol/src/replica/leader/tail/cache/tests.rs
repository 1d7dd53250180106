use std::collections::BTreeMap;

use super::*;
use crate::replica::leader::testing::Leading;
use crate::settings::TICK_US;

/// Reads a cell as the leader does, and says whether the cache had it.
fn read(cache: &mut Cache, cell: u32, value_bytes: usize) -> bool {
    let was_here = cache.get(&cell.to_le_bytes()).is_some();
    if !was_here {
        cache.note_read(&cell.to_le_bytes(), Some(&vec![0; value_bytes]));
    }
    was_here
}

#[test]
fn it_never_gives_a_stale_value_nor_grows_beyond_its_bound() {
    let (mut cache, mut newest) = (Cache::new(0, 1), BTreeMap::<Vec<u8>, Vec<u8>>::new());
    let mut hits = 0;
    for turn in 0..200_000u64 {
        let draw = |salt: u8, end: u64| FixedState::default().hash_one((turn, salt)) % end;
        let (cell, bytes_before) = (draw(0, 500).to_string().into_bytes(), cache.bytes());
        match draw(1, 1000) {
            0 => cache.set_bound([0, 300, 20_000, 100_000, 10 << 20][draw(2, 5) as usize]),
            1..50 => {
                cache.note_write(&cell, None);
                newest.remove(&cell);
            }
            50..400 => {
                let length = [0, 8, 8, 9, 750, 750, MAX_VALUE_BYTES + 1][draw(2, 7) as usize];
                let value: Vec<u8> = turn.to_le_bytes().into_iter().cycle().take(length).collect();
                cache.note_write(&cell, Some(&value));
                newest.insert(cell, value);
            }
            _ => match (cache.get(&cell).flatten(), newest.get(&cell)) {
                (None, Some(value)) => cache.note_read(&cell, Some(value)),
                (found, expected) => {
                    assert_eq!(found, expected.map(|value| &value[..]), "turn {turn}");
                    hits += usize::from(found.is_some());
                }
            },
        }
        assert!(cache.bytes() <= cache.max_bytes.max(bytes_before), "turn {turn}");
    }
    assert!(hits > 10_000);
}

#[test]
fn it_shrinks_to_a_lower_bound_by_degrees() {
    let mut cache = Cache::new(1_000_000, 1);
    (0..10_000).for_each(|cell| _ = read(&mut cache, cell, 100));
    cache.set_bound(10_000);
    assert!(cache.bytes() > 900_000);
    (0..100).for_each(|_| cache.set_bound(10_000));
    assert!(cache.bytes() <= 10_000);
}

#[test]
fn an_idle_leader_gives_memory_back_within_a_second() {
    let Leading { mut host, mut leader } = Leading::serving();
    let cell = |number: u32| (number.to_le_bytes().into(), Some(vec![0; 10].into()));
    leader.shard.tail.log_effects((0..20_000).map(cell).collect());
    assert!(leader.shard.tail.cache_bytes() > 700_000);
    host.core.cache_bytes = Some(10_000);
    (0..1_000_000 / TICK_US).for_each(|_| host.step(|core, cx| leader.tick(core, cx)));
    assert!(leader.shard.tail.cache_bytes() <= 10_000);
}

#[test]
fn credit_does_not_delay_a_large_drop_of_the_bound() {
    let mut cache = Cache::new(1_000_000, 1);
    (0..10_000).for_each(|turn| _ = read(&mut cache, turn % 1000, 750));
    (0..1000 / MAX_SWEPT).for_each(|_| cache.set_bound(400_000));
    assert!(cache.bytes() <= 450_000);
}

#[test]
fn cells_that_are_only_written_evict_nothing() {
    let mut cache = Cache::new(100_000, 1);
    (0..500).for_each(|cell| _ = read(&mut cache, cell, 100));
    (1000..100_000u32).for_each(|item| cache.note_write(&item.to_le_bytes(), Some(&[0; 200])));
    assert!((0..500).all(|cell| read(&mut cache, cell, 100)));
}

#[test]
fn a_small_cell_outlasts_a_large_one_that_is_read_as_often() {
    let mut cache = Cache::new(100_000, 1);
    for _ in 0..2 {
        read(&mut cache, 0, 10);
        read(&mut cache, 1, 750);
    }
    (2..450).for_each(|cell| _ = read(&mut cache, cell, 750));
    assert_eq!((read(&mut cache, 0, 10), read(&mut cache, 1, 750)), (true, false));
}

#[test]
fn a_value_that_keeps_changing_its_length_evicts_nothing_and_takes_little_room() {
    for max_bytes in [100_000, 100_000_000] {
        let mut cache = Cache::new(max_bytes, 1);
        (0..600).for_each(|cell| _ = read(&mut cache, cell, 100));
        for turn in 0..100_000 {
            cache.note_write(&0u32.to_le_bytes(), Some(&vec![0; 100 + turn % 2]));
        }
        assert!(cache.bytes() < 200_000);
        assert!((0..600).all(|cell| read(&mut cache, cell, 100)));
    }
}
