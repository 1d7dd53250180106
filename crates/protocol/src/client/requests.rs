//! The incomplete requests of one shard, by id.
//!
//! Each is looked up once for every replica's answer. Ids rise by one, so a position in a queue finds it.

use std::collections::VecDeque;

use super::pending::{Id, Pending};

pub struct Requests<T> {
    writes: Run<T>,
    reads: Run<T>,
}

/// Invariant: it starts with an incomplete request, if it has any.
struct Run<T> {
    first: u64,
    places: VecDeque<Option<Box<Pending<T>>>>,
    len: usize,
}

impl<T> Default for Requests<T> {
    fn default() -> Requests<T> {
        let run = || Run { first: 0, places: VecDeque::new(), len: 0 };
        Requests { writes: run(), reads: run() }
    }
}

impl<T> Run<T> {
    fn place(&self, number: u64) -> usize {
        number.wrapping_sub(self.first) as usize
    }

    fn iter(&self, id: fn(u64) -> Id) -> impl Iterator<Item = (Id, &Pending<T>)> {
        (self.first..)
            .zip(&self.places)
            .filter_map(move |(number, place)| Some((id(number), place.as_deref()?)))
    }
}

impl<T> Requests<T> {
    fn run_of(&mut self, id: Id) -> (&mut Run<T>, u64) {
        match id {
            Id::Write(seq) => (&mut self.writes, seq),
            Id::Read(ticket) => (&mut self.reads, ticket),
        }
    }

    /// `id` must be the next of its kind.
    pub fn insert(&mut self, id: Id, pending: Pending<T>) {
        let (run, number) = self.run_of(id);
        if run.places.is_empty() {
            run.first = number;
        }
        assert_eq!(run.place(number), run.places.len());
        run.places.push_back(Some(Box::new(pending)));
        run.len += 1;
    }

    pub fn get(&self, id: Id) -> Option<&Pending<T>> {
        let (run, number) = match id {
            Id::Write(seq) => (&self.writes, seq),
            Id::Read(ticket) => (&self.reads, ticket),
        };
        run.places.get(run.place(number))?.as_deref()
    }

    pub fn get_mut(&mut self, id: Id) -> Option<&mut Pending<T>> {
        let (run, number) = self.run_of(id);
        run.places.get_mut(run.place(number))?.as_deref_mut()
    }

    pub fn remove(&mut self, id: Id) -> Option<Box<Pending<T>>> {
        let (run, number) = self.run_of(id);
        let pending = run.places.get_mut(run.place(number))?.take()?;
        run.len -= 1;
        while run.places.pop_front_if(|place| place.is_none()).is_some() {
            run.first += 1;
        }
        Some(pending)
    }

    pub fn len(&self) -> usize {
        self.writes.len + self.reads.len
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn read_count(&self) -> usize {
        self.reads.len
    }

    /// Oldest first, as are [`Requests::reads`].
    pub fn writes(&self) -> impl Iterator<Item = (Id, &Pending<T>)> {
        self.writes.iter(Id::Write)
    }

    pub fn reads(&self) -> impl Iterator<Item = (Id, &Pending<T>)> {
        self.reads.iter(Id::Read)
    }

    /// Writes first, in the order in which they must take effect.
    pub fn iter(&self) -> impl Iterator<Item = (Id, &Pending<T>)> {
        self.writes().chain(self.reads())
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Pending<T>> {
        self.writes.places.iter_mut().chain(&mut self.reads.places).filter_map(Option::as_deref_mut)
    }
}
