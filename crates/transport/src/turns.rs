//! Whose turn it is to write, among the connections of one link.
//!
//! When TCP loses a packet, all that follows on that connection waits a round trip for it, and the
//! connection slows down for many more. A link between regions therefore deals its batches to
//! several connections in turn. A loss then delays only that connection's share of them, and a
//! connection that has slowed down is passed over. Dealing whole batches adds no packets, as
//! dividing each batch by shard would. `journal/lossy-links.md` has the measurements.

use std::task::Waker;

use crate::IoThread;

/// How well a connection keeps up with what it is given, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flow {
    /// All that it was given is on its way.
    Clear,
    /// Some waits for TCP's windows.
    Backlogged,
    /// That has been so for a while.
    Congested,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct WriterId(usize);

#[derive(Default)]
pub struct Turns {
    writers: Vec<WriterState>,
    /// Invariant: no writer has a better flow than this one.
    current: usize,
}

struct WriterState {
    thread: IoThread,
    /// Set while its task waits for a turn with something to write.
    waker: Option<Waker>,
    flow: Flow,
}

impl Turns {
    pub fn add(&mut self, thread: IoThread) -> WriterId {
        self.writers.push(WriterState { thread, waker: None, flow: Flow::Clear });
        let id = WriterId(self.writers.len() - 1);
        self.set_flow(id, Flow::Clear);
        id
    }

    pub fn is_turn_of(&self, id: WriterId) -> bool {
        self.current == id.0
    }

    pub fn wait(&mut self, id: WriterId, task: &Waker) {
        self.writers[id.0].waker.get_or_insert_with(|| task.clone());
    }

    /// The task whose turn it is, unless it has been woken already.
    pub fn take_waker(&mut self) -> Option<(IoThread, Waker)> {
        let writer = self.writers.get_mut(self.current)?;
        writer.waker.take().map(|task| (writer.thread.clone(), task))
    }

    pub fn wake_all(&mut self) {
        self.writers.iter_mut().filter_map(|writer| writer.waker.take()).for_each(Waker::wake);
    }

    /// Gives the turn to the next of the writers that keep up best. It does not wake that one.
    pub fn pass(&mut self) {
        let count = self.writers.len();
        let others_first = (1..=count).map(|step| (self.current + step) % count);
        self.current = others_first.min_by_key(|&it| self.writers[it].flow).expect("a writer");
    }

    pub fn set_flow(&mut self, id: WriterId, flow: Flow) {
        self.writers[id.0].flow = flow;
        if self.writers[self.current].flow > self.best_flow() {
            self.pass();
            // Senders wake only the writer whose turn it was, and something may be queued.
            self.take_waker().into_iter().for_each(|(thread, task)| thread.wake(task));
        }
    }

    pub fn best_flow(&self) -> Flow {
        self.writers.iter().map(|writer| writer.flow).min().unwrap_or(Flow::Clear)
    }
}
