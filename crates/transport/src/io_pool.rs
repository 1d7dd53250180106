//! The threads that do network IO.
//!
//! Each runs its own connections in rounds. A round first runs every task that has input, and then
//! the tasks that have been given something to write. So a socket is written once a round, with all
//! that the round produced.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use onetrip_pacing::{Pacer, run_on_any_core};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::task::{JoinHandle, yield_now};

/// The network threads. Clones share them.
#[derive(Clone)]
pub struct IoPool(Arc<Pool>);

struct Pool {
    threads: Vec<IoThread>,
    next: AtomicUsize,
}

impl IoPool {
    /// Starts `threads` threads for the life of the process. See [`Pacer`] for `batch_interval`.
    pub fn start(threads: usize, batch_interval: Duration) -> io::Result<IoPool> {
        let threads = (0..threads.max(1)).map(|number| IoThread::start(number, batch_interval));
        threads.collect::<io::Result<_>>().map(IoPool::of)
    }

    /// Uses the caller's tokio runtime instead of threads of our own.
    pub fn current() -> IoPool {
        IoPool::of(vec![IoThread { runtime: Handle::current(), writers: None }])
    }

    fn of(threads: Vec<IoThread>) -> IoPool {
        IoPool(Arc::new(Pool { threads, next: AtomicUsize::new(0) }))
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

/// One thread of the pool, or the runtime of a program that uses our client.
#[derive(Clone)]
pub struct IoThread {
    runtime: Handle,
    /// None on a runtime that is not ours, which has no rounds.
    writers: Option<Arc<Mutex<Writers>>>,
}

/// The tasks that have something to write at the end of the round. Tokio makes a system call for
/// each task that is woken from another thread. This makes one for all of them, and only if the
/// thread is idle.
#[derive(Default)]
struct Writers {
    tasks: Vec<Waker>,
    /// Starts a round. Set while the thread is idle.
    idle: Option<Waker>,
}

thread_local! {
    /// This thread's list, while it is at the end of a round. Only ever compared.
    static WRITING: Cell<*const Mutex<Writers>> = const { Cell::new(std::ptr::null()) };
    /// See [`Pacer::link_interval`].
    static LINK_INTERVAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// Starts a round. Set while the thread is idle, and taken by the first task that runs.
    static IDLE: Cell<Option<Waker>> = const { Cell::new(None) };
}

impl IoThread {
    fn start(number: usize, batch_interval: Duration) -> io::Result<IoThread> {
        // Tokio looks at its sockets after this many tasks, which is a system call.
        let runtime = Builder::new_current_thread()
            .enable_all()
            .event_interval(1024)
            .on_thread_start(run_on_any_core)
            .build()?;
        let (handle, writers) = (runtime.handle().clone(), Arc::<Mutex<Writers>>::default());
        // A task rather than the runtime's main future, so that it takes its turn among the others.
        let rounds = runtime.spawn(run_rounds(writers.clone(), batch_interval));
        std::thread::Builder::new()
            .name(format!("io-{number}"))
            .spawn(move || runtime.block_on(rounds))?;
        Ok(IoThread { runtime: handle, writers: Some(writers) })
    }

    /// Runs a task on this thread. The task shares it with sockets, so it must never block.
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(
        &self,
        task: F,
    ) -> JoinHandle<F::Output> {
        let mut task = Box::pin(task);
        self.runtime.spawn(poll_fn(move |cx| {
            IDLE.take().into_iter().for_each(Waker::wake);
            task.as_mut().poll(cx)
        }))
    }

    /// Whether the calling task, which runs on this thread, should write now. If not, it asks to be
    /// woken.
    pub(crate) fn is_writing(&self) -> bool {
        self.writers.as_ref().is_none_or(|writers| Arc::as_ptr(writers) == WRITING.get())
    }

    /// Puts off the calling task's write until the next round, if the thread is busy and the link
    /// has just been written. Call it only while the thread [is writing](Self::is_writing).
    ///
    /// A node of a large cluster has a dozen busy links, and a packet costs its network as much as
    /// several requests do. Writing each link every second round halves the packets, and delays no
    /// reading.
    pub(crate) fn postpones_write(&self, written_at: Instant, task: &Waker) -> bool {
        let is_recent = || written_at.elapsed() < LINK_INTERVAL.get();
        let writers = self.writers.as_ref().filter(|_| is_recent());
        writers.inspect(|writers| writers.lock().tasks.push(task.clone())).is_some()
    }

    /// Wakes a task of this thread at the end of its round. It is cheap from any thread.
    pub fn wake(&self, task: Waker) {
        let Some(writers) = self.writers.as_ref().filter(|_| !self.is_writing()) else {
            return task.wake();
        };
        let idle = {
            let mut writers = writers.lock();
            writers.tasks.push(task);
            writers.idle.take()
        };
        idle.into_iter().for_each(Waker::wake);
    }
}

async fn run_rounds(writers: Arc<Mutex<Writers>>, batch_interval: Duration) {
    let (mut pacer, mut tasks) = (Pacer::new(batch_interval), Vec::new());
    loop {
        if writers.lock().tasks.is_empty() {
            wait_for_work(&writers).await;
        } else {
            // This looks at the sockets without waiting.
            yield_now().await;
        }
        let_ready_tasks_run().await;
        std::mem::swap(&mut writers.lock().tasks, &mut tasks);
        WRITING.set(Arc::as_ptr(&writers));
        tasks.drain(..).for_each(Waker::wake);
        // Twice, since a link within the process hands what it is given to other writers.
        let_ready_tasks_run().await;
        let_ready_tasks_run().await;
        WRITING.set(std::ptr::null());
        pacer.end_round();
        LINK_INTERVAL.set(pacer.link_interval());
    }
}

/// Returns once a task has run or has been given something to write.
async fn wait_for_work(writers: &Mutex<Writers>) {
    let mut has_waited = false;
    poll_fn(|cx| {
        let mut writers = writers.lock();
        let waker = (!has_waited && writers.tasks.is_empty()).then(|| cx.waker().clone());
        has_waited = true;
        IDLE.set(waker.clone());
        writers.idle = waker;
        if writers.idle.is_some() { Poll::Pending } else { Poll::Ready(()) }
    })
    .await
}

/// Goes to the back of the runtime's queue. Unlike [`yield_now`], it makes no system call.
async fn let_ready_tasks_run() {
    let mut has_yielded = false;
    poll_fn(|cx| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
