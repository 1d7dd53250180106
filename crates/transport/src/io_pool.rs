//! The threads that do network IO.
//!
//! A wake-up or a system call costs as much as several requests do, so a busy thread works in slots:
//! when it runs out of work it sleeps to the end of the slot, and then finds a batch waiting on every
//! socket. An idle thread waits for its sockets in the usual way and answers at once.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle};
use tokio::task::JoinHandle;

#[derive(Clone)]
pub struct IoPool(Arc<Pool>);

struct Pool {
    threads: Vec<IoThread>,
    next: AtomicUsize,
}

impl IoPool {
    /// Starts `threads` threads for the life of the process, with slots of `pace`. Zero turns pacing off.
    pub fn start(threads: usize, pace: Duration) -> io::Result<IoPool> {
        let threads = (0..threads.max(1)).map(|number| IoThread::start(number, pace));
        Ok(IoPool::of(threads.collect::<io::Result<_>>()?))
    }

    /// Uses the caller's tokio runtime instead of threads of our own.
    pub fn current() -> IoPool {
        IoPool::of(vec![IoThread { runtime: Handle::current(), bell: None }])
    }

    fn of(threads: Vec<IoThread>) -> IoPool {
        IoPool(Arc::new(Pool { threads, next: AtomicUsize::new(0) }))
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

#[derive(Clone)]
pub struct IoThread {
    runtime: Handle,
    bell: Option<Arc<Mutex<Bell>>>,
}

/// Tasks that other threads want woken. Tokio makes a system call for each task woken from outside;
/// this makes one for all that gather before the thread next runs.
#[derive(Default)]
struct Bell {
    tasks: Vec<Waker>,
    ringer: Option<Waker>,
}

thread_local! {
    /// The bell of the IO thread that this is, if any. Only ever compared.
    static OWN_BELL: Cell<*const Mutex<Bell>> = const { Cell::new(std::ptr::null()) };
}

impl IoThread {
    fn start(number: usize, pace: Duration) -> io::Result<IoThread> {
        let mut builder = Builder::new_current_thread();
        // Tokio looks at its sockets after this many tasks, which is a system call.
        builder.enable_all().event_interval(1024);
        if !pace.is_zero() {
            builder.on_thread_park(move || pacing::before_wait(pace)).on_thread_unpark(pacing::after_wait);
        }
        let runtime = builder.build()?;
        let bell = Arc::new(Mutex::new(Bell::default()));
        let thread = IoThread { runtime: runtime.handle().clone(), bell: Some(bell.clone()) };
        std::thread::Builder::new().name(format!("io-{number}")).spawn(move || {
            onetrip_pacing::prefer_short_turns();
            OWN_BELL.set(Arc::as_ptr(&bell));
            runtime.spawn(answer_bell(bell));
            runtime.block_on(std::future::pending::<()>());
        })?;
        Ok(thread)
    }

    pub fn spawn<F: Future<Output: Send> + Send + 'static>(&self, task: F) -> JoinHandle<F::Output> {
        self.runtime.spawn(task)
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

async fn answer_bell(bell: Arc<Mutex<Bell>>) {
    let mut tasks = Vec::new();
    poll_fn(|cx| {
        {
            let mut bell = bell.lock();
            std::mem::swap(&mut bell.tasks, &mut tasks);
            bell.ringer = Some(cx.waker().clone());
        }
        tasks.drain(..).for_each(Waker::wake);
        Poll::Pending
    })
    .await
}

mod pacing {
    use super::{Cell, Duration, Instant};

    thread_local! {
        static SLOT_BEGAN: Cell<Instant> = Cell::new(Instant::now());
        static WAIT_BEGAN: Cell<Instant> = Cell::new(Instant::now());
        static LAST_WAIT: Cell<Duration> = const { Cell::new(Duration::MAX) };
    }

    pub fn before_wait(pace: Duration) {
        let pace = onetrip_pacing::slot(pace);
        // If the last wait was long, sleeping would gather nothing and only add a wake-up.
        if LAST_WAIT.get() < pace / 2 {
            std::thread::sleep(pace.saturating_sub(SLOT_BEGAN.get().elapsed()));
        }
        WAIT_BEGAN.set(Instant::now());
    }

    pub fn after_wait() {
        let now = Instant::now();
        LAST_WAIT.set(now - WAIT_BEGAN.get());
        SLOT_BEGAN.set(now);
    }
}
