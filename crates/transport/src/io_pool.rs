//! The runtimes that do network IO. [`crate::rounds`] runs them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::Waker;
use std::time::Duration;

use onetrip_pacing::Pacer;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::reactor::{EndingIdleness, Output, Reactor};
use crate::{Sentinel, rounds};

/// A node's sockets and their tasks. Clones share them.
#[derive(Clone)]
pub struct IoPool(Arc<Pool>);

struct Pool {
    threads: Vec<IoThread>,
    next: AtomicUsize,
    pacer: Arc<Pacer>,
    reactors: &'static [Reactor],
}

impl IoPool {
    /// Starts `threads` runtimes, each with its listener, for the life of the process. See
    /// [`Pacer`] for `batch_interval`.
    pub fn start(threads: usize, batch_interval: Duration) -> io::Result<IoPool> {
        let pacer = Arc::new(Pacer::new(batch_interval));
        let reactors = (0..threads.max(1)).map(|_| Reactor::new(pacer.clone()));
        let reactors = &*reactors.collect::<io::Result<Vec<_>>>()?.leak();
        let threads = reactors
            .iter()
            .map(|it| IoThread { runtime: it.handle(), reactor: Some(it) })
            .collect();
        for (number, reactor) in reactors.iter().enumerate() {
            let listener = std::thread::Builder::new().name(format!("io-{number}"));
            listener.spawn(|| rounds::listen(reactor))?;
        }
        Ok(IoPool(Arc::new(Pool { threads, next: AtomicUsize::new(0), pacer, reactors })))
    }

    /// Uses the caller's tokio runtime instead of threads of our own.
    pub fn current() -> IoPool {
        let threads = vec![IoThread { runtime: Handle::current(), reactor: None }];
        let (next, pacer, reactors) = Default::default();
        IoPool(Arc::new(Pool { threads, next, pacer, reactors }))
    }

    /// What times the rounds of these threads, and of those that they feed.
    pub fn pacer(&self) -> &Arc<Pacer> {
        &self.0.pacer
    }

    /// How many listeners are at work now.
    pub fn busy_threads(&self) -> usize {
        if self.0.pacer.has_rounds() { 0 } else { self.0.reactors.len() }
    }

    pub(crate) fn reactors(&self) -> &[Reactor] {
        self.0.reactors
    }

    /// All of its threads. There is at least one.
    pub fn threads(&self) -> &[IoThread] {
        &self.0.threads
    }

    /// Each thread in turn.
    pub fn pick(&self) -> &IoThread {
        &self.0.threads[self.pick_number()]
    }

    /// As [`IoPool::pick`], but it gives the thread's place in [`IoPool::threads`].
    pub(crate) fn pick_number(&self) -> usize {
        self.0.next.fetch_add(1, Ordering::Relaxed) % self.0.threads.len()
    }

    /// The task shares its thread with sockets, so it must never block.
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(
        &self,
        task: F,
    ) -> JoinHandle<F::Output> {
        self.pick().spawn(task)
    }
}

/// A share of the pool's sockets and tasks, which run one at a time. Any of the system's threads
/// may be the one that runs them.
#[derive(Clone)]
pub struct IoThread {
    runtime: Handle,
    /// None on a runtime that is not ours, which has no rounds.
    reactor: Option<&'static Reactor>,
}

impl IoThread {
    /// Runs a task on this thread. The task shares it with sockets, so it must never block.
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(
        &self,
        task: F,
    ) -> JoinHandle<F::Output> {
        self.runtime.spawn(EndingIdleness { task })
    }

    /// Whether the calling task should write to its link now. If not, it is woken to ask again.
    /// `since_last` is the time since the last write, unless gathering more would save no packet.
    pub(crate) fn may_write_link(&self, since_last: Option<Duration>, task: &Waker) -> bool {
        let Some(reactor) = self.reactor.filter(|_| since_last.is_some()) else { return true };
        let is_gathering = reactor.is_gathering();
        match is_gathering {
            true => reactor.wake(Output::Link, task.clone()),
            false => reactor.pacer.count_link_write(),
        }
        !is_gathering
    }

    /// A sentinel for this thread's sockets.
    pub fn sentinel(&self) -> io::Result<Sentinel> {
        let _inside = self.runtime.enter();
        Sentinel::new()
    }

    /// For a library that spawns tasks of its own.
    pub(crate) fn runtime(&self) -> &Handle {
        &self.runtime
    }

    pub(crate) fn is_short_of_cores(&self) -> bool {
        self.reactor.is_some_and(|reactor| reactor.pacer.is_short_of_cores())
    }

    /// Wakes a task of this thread when it is time to write replies. It is cheap from any thread.
    pub fn wake(&self, task: Waker) {
        self.wake_for(Output::Replies, task);
    }

    /// The same for a link's task.
    pub(crate) fn wake_link(&self, task: Waker) {
        self.wake_for(Output::Link, task);
    }

    fn wake_for(&self, output: Output, task: Waker) {
        match self.reactor {
            Some(reactor) => reactor.wake(output, task),
            None => task.wake(),
        }
    }
}
