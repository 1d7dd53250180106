//! Bounds the memory that all of a process's jobs hold.
//!
//! A job learns its size only as it reads. So the oldest always reads on, which ends every wait,
//! and the others stop while they fill the room.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

/// The jobs that may take steps at one time.
const MOST_AT_ONCE: usize = 4;

/// That of this process.
pub static ROOM: Room = Room::new(usize::MAX);

/// Invariant: all jobs but the oldest hold at most its size together, and one step each.
pub struct Room(Mutex<State>);

struct State {
    size_bytes: usize,
    /// What each job holds, oldest first.
    held_bytes: BTreeMap<u64, usize>,
    begun: u64,
}

/// A job's place in the room, until it is dropped.
pub(super) struct Turn {
    room: &'static Room,
    number: u64,
}

impl Room {
    pub(super) const fn new(size_bytes: usize) -> Room {
        Room(Mutex::new(State { size_bytes, held_bytes: BTreeMap::new(), begun: 0 }))
    }

    /// Sets what all jobs but the oldest may hold.
    pub fn resize(&self, size_bytes: usize) {
        self.lock().size_bytes = size_bytes;
    }

    /// What all jobs hold now.
    pub fn held_bytes(&self) -> usize {
        self.lock().held_bytes.values().sum()
    }

    pub(super) fn enter(&'static self) -> Option<Turn> {
        let state = &mut *self.lock();
        (state.held_bytes.len() < MOST_AT_ONCE).then(|| {
            state.begun += 1;
            state.held_bytes.insert(state.begun, 0);
            Turn { room: self, number: state.begun }
        })
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Turn {
    /// Notes what the job holds now, and says whether it may read more.
    pub fn may_grow_from(&self, bytes: usize) -> bool {
        let State { size_bytes, held_bytes, .. } = &mut *self.room.lock();
        held_bytes.insert(self.number, bytes);
        held_bytes.keys().next() == Some(&self.number)
            || held_bytes.values().skip(1).sum::<usize>() < *size_bytes
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.room.lock().held_bytes.remove(&self.number);
    }
}
