use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::{Key, header_cell};

use super::*;
use crate::replica::Task;
use crate::replica::leader::testing::{Host, Leading};
use crate::settings::TICK_US;

/// Reads a cell as the leader does, and says whether the cache had it.
fn read(cache: &mut Cache, cell: u32, value_bytes: usize) -> bool {
    let was_here = cache.get(&cell.to_le_bytes()).is_some();
    if !was_here {
        cache.note_read(&cell.to_le_bytes(), Some(&vec![0; value_bytes]));
    }
    was_here
}

/// Lets so much time pass that the next read of each cell counts as another use.
fn age(cache: &mut Cache) {
    (0..2 * YOUNG_TICKS).for_each(|_| cache.tick());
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
            1..5 => cache.tick(),
            5..50 => {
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
    for _ in 0..10 {
        (0..1000).for_each(|cell| _ = read(&mut cache, cell, 750));
        age(&mut cache);
    }
    assert!(cache.bytes() > 750_000);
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
    for _ in 0..3 {
        read(&mut cache, 0, 10);
        read(&mut cache, 1, 750);
        age(&mut cache);
    }
    // Others come, are used for a while, and leave.
    for first in (2..450).step_by(4) {
        for _ in 0..3 {
            (first..first + 4).for_each(|cell| _ = read(&mut cache, cell, 750));
            age(&mut cache);
        }
    }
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

#[test]
fn no_bulk_load_scan_or_run_of_logins_evicts_the_active_cells() {
    let header = |number: u32| header_cell(&Key::user(&number.to_le_bytes()));
    let load = |cache: &mut Cache, number, value_bytes| {
        cache.note_read(&header(number), None);
        cache.get(&header(number));
        cache.note_write(&header(number), Some(&vec![0; value_bytes]));
    };
    type Flood<'a> = &'a dyn Fn(&mut Cache, u32);
    let floods: [Flood; 4] = [
        &|cache, number| load(cache, number, 20),
        &|cache, number| load(cache, number, 750),
        &|cache, number| (0..3).for_each(|_| _ = read(cache, number, 20)),
        &|cache, number| _ = read(cache, number, 750),
    ];
    for flood in floods {
        let mut cache = Cache::new(1_000_000, 1);
        let use_active = |cache: &mut Cache| {
            let misses = (0..2000).filter(|&cell| !read(cache, cell, [20, 750][cell as usize % 2]));
            (misses.count(), age(cache)).0
        };
        (0..8).for_each(|_| _ = use_active(&mut cache));
        assert_eq!(use_active(&mut cache), 0);
        for number in 10_000..300_000 {
            flood(&mut cache, number);
            if number % 100 == 0 {
                cache.tick();
            }
        }
        assert_eq!(use_active(&mut cache), 0);
    }
}

#[test]
fn a_cell_that_is_used_seldom_gets_in_during_a_flood() {
    let mut cache = Cache::new(1_000_000, 1);
    (0..20_000).for_each(|cell| _ = read(&mut cache, cell, 20));
    age(&mut cache);
    (0..20_000).for_each(|cell| _ = read(&mut cache, cell, 20));
    let mut flood = 1 << 20..;
    let hits = (0..40).map(|_| {
        flood.by_ref().take(2000).for_each(|cell| _ = read(&mut cache, cell, 20));
        read(&mut cache, u32::MAX, 20)
    });
    assert!(hits.skip(20).all(|is_hit| is_hit));
}

#[test]
fn a_large_value_takes_no_memory_until_its_second_use() {
    let mut cache = Cache::new(1_000_000, 1);
    (0..3).for_each(|_| assert!(!read(&mut cache, 7, 750)));
    assert_eq!(cache.bytes(), 0);
    age(&mut cache);
    assert_eq!([(); 2].map(|()| read(&mut cache, 7, 750)), [false, true]);
}

#[test]
fn a_new_key_with_a_large_value_is_kept_only_while_most_of_the_room_is_free() {
    let mut cache = Cache::new(100_000, 0);
    let is_kept = Vec::from_iter((0..100u8).map(|number| {
        let cell = onetrip_commands::header_cell(&onetrip_commands::Key::user(&[number]));
        cache.note_read(&cell, None);
        cache.note_write(&cell, Some(&[7; 750]));
        cache.get(&cell) == Some(Some(&[7; 750]))
    }));
    assert!(is_kept[..20].iter().all(|&it| it) && !is_kept[40..].contains(&true));
}

#[test]
fn the_listed_cells_come_back_after_a_restart_unless_they_were_written_meanwhile() {
    let header = |number: u32| header_cell(&Key::user(&number.to_be_bytes()));
    let (mut host, mut cache) = (Host::new(), Cache::new(10 << 20, 1));
    (0..6000).for_each(|number| cache.note_read(&header(number), Some(b"old")));
    cache.note_read(&header(6000), None);
    age(&mut cache);
    (0..5000).chain([6000]).for_each(|number| assert!(cache.get(&header(number)).is_some()));
    let mut hot = HotCells::new(CellNames::default(), 0, 0);
    let names = loop {
        host.now.mono_us += TICK_US;
        host.step(|_, cx| hot.tick(cx, Some(&mut cache), 9, 9));
        if let Some(Task::SaveHotCells(names)) = host.out.tasks.pop() {
            break names.sorted();
        }
    };

    assert_eq!(names.as_bytes().len(), 5000 * (2 + header(0).len()));

    let store = BTreeMap::from_iter((0..6000).map(|it| (header(it), Bytes::from("old"))));
    let (mut cache, mut hot) = (Cache::new(10 << 20, 2), HotCells::new(names, host.now.mono_us, 0));
    host.step(|_, cx| hot.tick(cx, Some(&mut cache), 9, 8));
    assert!(host.out.tasks.is_empty(), "the store may lack what was written before");
    cache.update(&header(1), None, false);
    host.step(|_, cx| hot.tick(cx, Some(&mut cache), 10, 9));
    cache.update(&header(2), Some(b"new"), false);
    while let Some(Task::Warm(warm)) = host.out.tasks.pop() {
        let warmed = warm.run(&mut host.executor, &store);
        host.step(|_, cx| hot.handle_warmed(cx, Some(&mut cache), &warmed, 9));
    }
    let cached = (0..6000).filter(|&number| cache.get(&header(number)).is_some());
    assert!(cached.eq([0].into_iter().chain(3..5000)));
}
