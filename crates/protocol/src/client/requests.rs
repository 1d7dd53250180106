//! The incomplete requests of one shard, by id.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::slice::from_ref;

use super::pending::{Id, Pending};
use crate::prefetch::prefetch;

/// Values under numbers that rise, with few gaps, so that a position in a queue finds each.
///
/// Invariant: the queue starts with a value, if it has any.
pub struct Numbered<V> {
    first: u64,
    places: VecDeque<Option<Box<V>>>,
    len: usize,
    /// The memory for the next value, so that it can be fetched ahead.
    next: Box<MaybeUninit<V>>,
}

impl<V> Default for Numbered<V> {
    fn default() -> Numbered<V> {
        Numbered { first: 0, places: VecDeque::new(), len: 0, next: Box::new_uninit() }
    }
}

impl<V> Numbered<V> {
    fn place(&self, number: u64) -> usize {
        number.wrapping_sub(self.first) as usize
    }

    /// `number` must be above the last.
    pub fn insert(&mut self, number: u64, value: V) {
        if self.places.is_empty() {
            self.first = number;
        }
        assert!(number >= self.first + self.places.len() as u64);
        self.places.resize_with(self.place(number), || None);
        let memory = std::mem::replace(&mut self.next, Box::new_uninit());
        self.places.push_back(Some(Box::write(memory, value)));
        self.len += 1;
    }

    /// A value is about to be inserted.
    pub fn prefetch_next(&self) {
        prefetch(from_ref(&*self.next));
        self.places.back().inspect(|&place| prefetch(from_ref(place)));
    }

    /// Starts to fetch a value's place in the queue, or else the whole value.
    #[inline]
    fn prefetch(&self, number: u64, is_whole: bool) {
        match self.places.get(self.place(number)) {
            Some(place) if !is_whole => prefetch(from_ref(place)),
            Some(Some(value)) => prefetch(from_ref(&**value)),
            _ => {}
        }
    }

    pub fn oldest(&self) -> Option<u64> {
        (self.len > 0).then_some(self.first)
    }

    pub fn get(&self, number: u64) -> Option<&V> {
        self.places.get(self.place(number))?.as_deref()
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut V> {
        self.places.get_mut(self.place(number))?.as_deref_mut()
    }

    pub fn remove(&mut self, number: u64) -> Option<Box<V>> {
        let value = self.places.get_mut(self.place(number))?.take()?;
        self.len -= 1;
        while self.places.pop_front_if(|place| place.is_none()).is_some() {
            self.first += 1;
        }
        Some(value)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Lowest number first.
    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        (self.first..)
            .zip(&self.places)
            .filter_map(|(number, place)| Some((number, place.as_deref()?)))
    }

    fn values_mut(&mut self) -> impl Iterator<Item = &mut V> {
        self.places.iter_mut().filter_map(Option::as_deref_mut)
    }
}

/// Writes and reads are numbered apart, so each kind has a queue of its own.
pub struct Requests<T> {
    writes: Numbered<Pending<T>>,
    reads: Numbered<Pending<T>>,
}

impl<T> Default for Requests<T> {
    fn default() -> Requests<T> {
        Requests { writes: Numbered::default(), reads: Numbered::default() }
    }
}

impl<T> Requests<T> {
    /// `id` must be the next of its kind.
    pub fn insert(&mut self, id: Id, pending: Pending<T>) {
        match id {
            Id::Write(seq) => self.writes.insert(seq, pending),
            Id::Read(ticket) => self.reads.insert(ticket, pending),
        }
    }

    pub fn get(&self, id: Id) -> Option<&Pending<T>> {
        match id {
            Id::Write(seq) => self.writes.get(seq),
            Id::Read(ticket) => self.reads.get(ticket),
        }
    }

    #[inline]
    pub fn prefetch(&self, id: Id, is_whole: bool) {
        match id {
            Id::Write(seq) => self.writes.prefetch(seq, is_whole),
            Id::Read(ticket) => self.reads.prefetch(ticket, is_whole),
        }
    }

    /// A read or a write is about to be inserted.
    pub fn prefetch_next(&self, is_read: bool) {
        if is_read { &self.reads } else { &self.writes }.prefetch_next();
    }

    pub fn oldest_write(&self) -> Option<u64> {
        self.writes.oldest()
    }

    pub fn oldest_read(&self) -> Option<u64> {
        self.reads.oldest()
    }

    pub fn has_write(&self, seq: u64) -> bool {
        self.writes.get(seq).is_some()
    }

    pub fn get_mut(&mut self, id: Id) -> Option<&mut Pending<T>> {
        match id {
            Id::Write(seq) => self.writes.get_mut(seq),
            Id::Read(ticket) => self.reads.get_mut(ticket),
        }
    }

    pub fn remove(&mut self, id: Id) -> Option<Box<Pending<T>>> {
        match id {
            Id::Write(seq) => self.writes.remove(seq),
            Id::Read(ticket) => self.reads.remove(ticket),
        }
    }

    pub fn len(&self) -> usize {
        self.writes.len() + self.reads.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn read_count(&self) -> usize {
        self.reads.len()
    }

    /// Oldest first, as are [`Requests::reads`].
    pub fn writes(&self) -> impl Iterator<Item = (Id, &Pending<T>)> {
        self.writes.iter().map(|(seq, pending)| (Id::Write(seq), pending))
    }

    pub fn reads(&self) -> impl Iterator<Item = (Id, &Pending<T>)> {
        self.reads.iter().map(|(ticket, pending)| (Id::Read(ticket), pending))
    }

    /// Writes first, in the order in which they must take effect.
    pub fn iter(&self) -> impl Iterator<Item = (Id, &Pending<T>)> {
        self.writes().chain(self.reads())
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Pending<T>> {
        self.writes.values_mut().chain(self.reads.values_mut())
    }
}
