//! The threads that do network IO.
//!
//! Each connection belongs to one of several runtimes, which are the desks of a [`Crew`].

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Poll, Waker};
use std::time::Duration;

use onetrip_pacing::{Crew, Desk, Visit};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::{JoinHandle, yield_now};

#[derive(Clone)]
pub struct IoPool(Arc<Pool>);

struct Pool {
    threads: Vec<IoThread>,
    next: AtomicUsize,
}

impl IoPool {
    /// Starts `threads` threads for the life of the process, with slots of `pace`. Zero turns pacing off.
    pub fn start(threads: usize, pace: Duration) -> io::Result<IoPool> {
        let desks: Vec<_> = (0..threads.max(1)).map(|_| IoDesk::new()).collect::<io::Result<_>>()?;
        let pool = IoPool::of(desks.iter().map(IoDesk::handle).collect());
        Crew::start("io", desks, move || onetrip_pacing::network_slot(pace)).map(|_| pool)
    }

    /// Uses the caller's tokio runtime instead of threads of our own.
    pub fn current() -> IoPool {
        IoPool::of(vec![IoThread { runtime: Handle::current(), bell: None }])
    }

    fn of(threads: Vec<IoThread>) -> IoPool {
        IoPool(Arc::new(Pool { threads, next: AtomicUsize::new(0) }))
    }

    pub fn threads(&self) -> &[IoThread] {
        &self.0.threads
    }

    /// Each thread in turn.
    pub fn pick(&self) -> &IoThread {
        &self.0.threads[self.0.next.fetch_add(1, Ordering::Relaxed) % self.0.threads.len()]
    }

    /// The task shares its thread with sockets, so it must never block.
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(&self, task: F) -> JoinHandle<F::Output> {
        self.pick().spawn(task)
    }
}

/// One runtime of the pool. Only one thread runs it at a time, though not always the same.
#[derive(Clone)]
pub struct IoThread {
    runtime: Handle,
    bell: Option<Arc<Mutex<Bell>>>,
}

/// Tasks that other threads want woken. Tokio makes a system call for each task woken from outside;
/// this makes one for all that gather, and none while the runtime is visited on rounds.
#[derive(Default)]
struct Bell {
    tasks: Vec<Waker>,
    ringer: Option<Waker>,
}

thread_local! {
    /// The bell of the runtime that this thread is running, if any. Only ever compared.
    static OWN_BELL: Cell<*const Mutex<Bell>> = const { Cell::new(std::ptr::null()) };
    /// Whether a task has run since this was cleared, and who is waiting for that.
    static HAS_WORKED: Cell<bool> = const { Cell::new(false) };
    static AWAITING_WORK: Cell<Option<Waker>> = const { Cell::new(None) };
}

impl IoThread {
    pub fn spawn<F: Future<Output: Send> + Send + 'static>(&self, task: F) -> JoinHandle<F::Output> {
        let mut task = Box::pin(task);
        self.runtime.spawn(poll_fn(move |cx| {
            if !HAS_WORKED.replace(true) {
                AWAITING_WORK.take().into_iter().for_each(Waker::wake);
            }
            task.as_mut().poll(cx)
        }))
    }

    /// Wakes a task that runs on this thread, cheaply from any thread.
    pub fn wake(&self, task: Waker) {
        let Some(bell) = self.bell.as_ref().filter(|bell| Arc::as_ptr(bell) != OWN_BELL.get()) else {
            return task.wake();
        };
        let ringer = {
            let mut bell = bell.lock();
            bell.tasks.push(task);
            bell.ringer.take()
        };
        if let Some(ringer) = ringer {
            ringer.wake();
        }
    }
}

struct IoDesk {
    runtime: Runtime,
    bell: Arc<Mutex<Bell>>,
}

impl IoDesk {
    fn new() -> io::Result<IoDesk> {
        // Tokio looks at its sockets after this many tasks, which is a system call.
        let mut builder = Builder::new_current_thread();
        let runtime = builder
            .enable_all()
            .event_interval(1024)
            .on_thread_start(onetrip_pacing::run_anywhere)
            .build()?;
        Ok(IoDesk { runtime, bell: Arc::default() })
    }

    fn handle(&self) -> IoThread {
        IoThread { runtime: self.runtime.handle().clone(), bell: Some(self.bell.clone()) }
    }

    fn run(&self, main: impl Future<Output = ()>) {
        HAS_WORKED.set(false);
        OWN_BELL.set(Arc::as_ptr(&self.bell));
        self.runtime.block_on(main);
        OWN_BELL.set(std::ptr::null());
    }

    fn answer_bell(&self, ringer: Option<Waker>, tasks: &mut Vec<Waker>) {
        {
            let mut bell = self.bell.lock();
            std::mem::swap(&mut bell.tasks, tasks);
            bell.ringer = ringer;
        }
        tasks.drain(..).for_each(Waker::wake);
    }
}

impl Desk for IoDesk {
    /// Swapped with a bell's list, so that neither is allocated again.
    type Tools = Vec<Waker>;

    fn tools() -> Vec<Waker> {
        Vec::new()
    }

    fn wait(&mut self, tasks: &mut Vec<Waker>) {
        self.run(poll_fn(|cx| {
            if HAS_WORKED.get() {
                return Poll::Ready(());
            }
            AWAITING_WORK.set(Some(cx.waker().clone()));
            self.answer_bell(Some(cx.waker().clone()), tasks);
            Poll::Pending
        }));
    }

    fn visit(&mut self, tasks: &mut Vec<Waker>) -> Visit {
        self.run(async {
            // Each yield runs the tasks that are ready and then looks at the sockets, without waiting.
            // The bell comes in between, so that a link is written once for all that the visit queues.
            yield_now().await;
            self.answer_bell(None, tasks);
            yield_now().await;
        });
        if HAS_WORKED.get() { Visit::Worked } else { Visit::Idle }
    }

    fn has_been_handed_work(&self) -> bool {
        !self.bell.lock().tasks.is_empty()
    }
}
