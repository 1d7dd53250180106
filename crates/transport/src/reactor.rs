//! A tokio runtime that is run a pass at a time, by whichever thread has it.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use onetrip_pacing::{Pacer, Wait, run_on_any_core};
use onetrip_protocol::prefetch::{prefetch_at, prefetch_value};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::yield_now;

/// About the size of a Redis connection's task.
const TASK_BYTES: usize = 1 << 10;

/// What a task has to write.
#[derive(Clone, Copy, PartialEq)]
pub enum Output {
    Link,
    Replies,
}

pub struct Reactor {
    runtime: Runtime,
    writers: Mutex<Writers>,
    pub pacer: Arc<Pacer>,
}

/// The tasks that have something to write. They are woken together, when it is time to.
#[derive(Default)]
struct Writers {
    links: Vec<Waker>,
    replies: Vec<Waker>,
    /// When the first of `replies` came.
    replies_since: Option<Instant>,
    /// Set during [`Reactor::wait_for_work`].
    idle: Option<Waker>,
}

thread_local! {
    /// Set during [`Reactor::wait_for_work`], and taken by the first task that runs.
    static IDLE: Cell<Option<Waker>> = const { Cell::new(None) };
}

pin_project_lite::pin_project! {
    /// The same task, but each poll of it ends [`Reactor::wait_for_work`].
    pub struct EndingIdleness<F> {
        #[pin]
        pub task: F,
    }
}

impl<F: Future> Future for EndingIdleness<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context) -> Poll<F::Output> {
        IDLE.take().into_iter().for_each(Waker::wake);
        prefetch_value(&self.task);
        self.project().task.poll(cx)
    }
}

impl Reactor {
    pub fn new(pacer: Arc<Pacer>) -> io::Result<Reactor> {
        // Tokio looks at its sockets after this many tasks, which ends a pass.
        let runtime = Builder::new_current_thread()
            .enable_all()
            .event_interval(1024)
            .on_thread_start(run_on_any_core)
            .build()?;
        Ok(Reactor { runtime, writers: Mutex::default(), pacer })
    }

    pub fn handle(&self) -> Handle {
        self.runtime.handle().clone()
    }

    /// It makes a system call only if the reactor is idle.
    pub fn wake(&self, output: Output, task: Waker) {
        let mut writers = self.writers.lock();
        if output == Output::Link {
            writers.links.push(task);
        } else {
            writers.replies_since.get_or_insert_with(Instant::now);
            writers.replies.push(task);
        }
        let idle = writers.idle.take();
        drop(writers);
        idle.into_iter().for_each(Waker::wake);
    }

    /// Runs the tasks that are ready, and then looks at the sockets and timers without waiting.
    /// The tasks that this wakes run in the next pass.
    pub fn pass(&self) {
        self.runtime.block_on(yield_now());
    }

    /// A pass in which the links are written, and then the replies if that is the `last` output
    /// wanted. False, with nothing done, if there are none.
    pub fn write(&self, last: Output, tasks: &mut Vec<Waker>) -> bool {
        let mut writers = self.writers.lock();
        tasks.append(&mut writers.links);
        let mut replies_since = None;
        if last == Output::Replies {
            tasks.append(&mut writers.replies);
            replies_since = writers.replies_since.take();
        }
        drop(writers);
        if tasks.is_empty() {
            return false;
        }
        replies_since.inspect(|since| Wait::Reply.record(since.elapsed()));
        // A waker points to its task, which has left the processor's cache since it last ran.
        tasks.iter().for_each(|task| prefetch_at(task.data().cast(), TASK_BYTES));
        self.runtime.block_on(async {
            tasks.drain(..).for_each(Waker::wake);
            yield_now().await;
        });
        true
    }

    /// Returns once a task has run or has been given something to write.
    ///
    /// A thread may begin to wait just as the reactor is given to another, and it then has other
    /// reactors to serve. So as soon as two threads wait for one reactor, both return.
    pub fn wait_for_work(&self) {
        let mut has_waited = false;
        self.runtime.block_on(poll_fn(|cx| {
            let mut writers = self.writers.lock();
            let is_idle = writers.links.is_empty() && writers.replies.is_empty();
            let waker = (is_idle && !has_waited).then(|| cx.waker().clone());
            has_waited = true;
            IDLE.set(waker.clone());
            let earlier = std::mem::replace(&mut writers.idle, waker);
            if writers.idle.is_none() {
                return Poll::Ready(());
            }
            earlier.into_iter().for_each(Waker::wake);
            Poll::Pending
        }));
    }
}

#[test]
fn a_thread_that_has_lost_its_reactor_does_not_go_on_waiting_for_it() {
    let reactor = Arc::new(Reactor::new(Arc::default()).unwrap());
    let (tell, returned) = std::sync::mpsc::channel();
    for (reactor, tell) in std::iter::repeat_n((reactor, tell), 2) {
        std::thread::spawn(move || {
            reactor.wait_for_work();
            tell.send(())
        });
    }
    (0..2).for_each(|_| returned.recv_timeout(std::time::Duration::from_secs(60)).unwrap());
}
