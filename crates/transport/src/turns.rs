//! Which of a link's connections carries the next batch.
//!
//! TCP's rate falls with the square root of its losses, and a machine whose host is busy loses
//! packets. One connection between two regions can then carry less than players send, and queues
//! for seconds. So such a link has spare connections, which take the batches while those before
//! them are backlogged. A healthy link uses only its first, and so keeps its messages in order.
//! `journal/lossy-links.md` has the measurements.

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

/// The writers of one link, one for each of its connections.
#[derive(Default)]
pub struct Turns {
    writers: Vec<WriterState>,
    /// Invariant: it is the first of the writers with the best flow.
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

    /// Returns the best flow among all the writers.
    pub fn set_flow(&mut self, id: WriterId, flow: Flow) -> Flow {
        self.writers[id.0].flow = flow;
        let flows = self.writers.iter().map(|writer| writer.flow);
        let (best_flow, best) = flows.zip(0..).min().expect("that writer is one");
        if std::mem::replace(&mut self.current, best) != best {
            // Senders wake only the writer whose turn it is, and something may be queued already.
            self.take_waker().into_iter().for_each(|(thread, task)| thread.wake_link(task));
        }
        best_flow
    }
}
