//! A tokio runtime that is run a pass at a time, by whichever thread has it.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use onetrip_pacing::{Pacer, Round, Wait, run_on_any_core};
use onetrip_protocol::prefetch::{prefetch_at, prefetch_value};
use parking_lot::{Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::yield_now;

/// About the size of a Redis connection's task.
const TASK_BYTES: usize = 1 << 10;
/// Input arrives at any time, so a long gap between two reads holds up more of it. A gap counts as
/// one wait for each time that this fits in it.
const GAP_A_WAIT: Duration = Duration::from_micros(100);

/// What a task has to write.
#[derive(Clone, Copy, PartialEq)]
pub enum Output {
    /// Messages for another node.
    Link,
    /// Replies on a Redis connection.
    Replies,
}

pub struct Reactor {
    runtime: Runtime,
    state: Mutex<State>,
    /// Set during the passes of a round in which links must leave their queues alone.
    is_gathering: AtomicBool,
    pub pacer: Arc<Pacer>,
}

#[derive(Default)]
struct State {
    /// The tasks that have something to write, by [`Output`]. They are woken together.
    writers: [Vec<Waker>; 2],
    /// An empty list, to put in the place of one of those.
    spare: Vec<Waker>,
    /// When the first of the replies came.
    replies_since: Option<Instant>,
    /// A thread is running its tasks. That one makes the passes that others ask for meanwhile.
    is_taken: bool,
    is_write_due: [bool; 2],
    is_read_due: bool,
    /// The latest round in which it was to be read, and when it last was.
    round: Round,
    read_at: Option<Instant>,
    /// Set while its listener waits.
    idle: Option<Waker>,
}

thread_local! {
    /// Set while a listener waits, and taken by the first task that runs.
    static IDLE: Cell<Option<Waker>> = const { Cell::new(None) };
}

pin_project_lite::pin_project! {
    /// The same task, but each poll of it ends the listener's wait.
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

/// A runtime for a node. It has a thread for blocking work from the start, and gives none up, since
/// `spawn_blocking` panics if there is none and the system has none to give.
pub fn start_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    const STACK_BYTES: usize = 2 << 20;
    builder.thread_stack_size(STACK_BYTES).thread_keep_alive(Duration::MAX);
    let runtime = builder.enable_all().build()?;
    runtime.spawn_blocking(|| {});
    Ok(runtime)
}

impl Reactor {
    pub fn new(pacer: Arc<Pacer>) -> io::Result<Reactor> {
        // Tokio looks at its sockets after this many tasks, which ends a pass.
        let mut builder = Builder::new_current_thread();
        let runtime = start_runtime(builder.event_interval(1024).on_thread_start(run_on_any_core))?;
        Ok(Reactor { runtime, state: Mutex::default(), is_gathering: false.into(), pacer })
    }

    pub fn handle(&self) -> Handle {
        self.runtime.handle().clone()
    }

    /// Whether a link's task should leave what is queued until it is woken to write it.
    pub fn is_gathering(&self) -> bool {
        self.is_gathering.load(Relaxed)
    }

    /// It makes a system call only if the reactor's listener waits.
    pub fn wake(&self, output: Output, task: Waker) {
        let mut state = self.state.lock();
        state.writers[output as usize].push(task);
        if output == Output::Replies {
            state.replies_since.get_or_insert_with(Instant::now);
        }
        Reactor::end_idleness(state);
    }

    /// Runs the tasks that have input, unless that has been done in this round.
    pub fn read(&self, round: Round) {
        let mut state = self.state.lock();
        if state.round < round {
            (state.round, state.is_read_due) = (round, true);
            self.serve(state);
        }
    }

    /// Runs the tasks that have such output. False if there are none.
    pub fn write(&self, output: Output) -> bool {
        let mut state = self.state.lock();
        let has_writers = !state.writers[output as usize].is_empty();
        if has_writers {
            state.is_write_due[output as usize] = true;
            self.serve(state);
        }
        has_writers
    }

    /// Returns once a task has run, or has been given something to write and has written it.
    pub fn listen(&self) {
        let mut state = self.state.lock();
        if state.is_taken {
            // The last round has yet to end.
            drop(state);
            return std::thread::sleep(GAP_A_WAIT);
        }
        (state.is_taken, state.read_at) = (true, None);
        MutexGuard::unlocked(&mut state, || self.wait_for_work());
        (state.is_taken, state.is_write_due) = (false, [true; 2]);
        self.serve(state);
    }

    fn end_idleness(mut state: MutexGuard<State>) {
        let idle = state.idle.take();
        drop(state);
        idle.into_iter().for_each(Waker::wake);
    }

    fn wait_for_work(&self) {
        let mut has_waited = false;
        self.is_gathering.store(false, Relaxed);
        self.runtime.block_on(poll_fn(|cx| {
            let mut state = self.state.lock();
            let is_idle = state.writers.iter().all(Vec::is_empty) && !state.is_read_due;
            state.idle = (is_idle && !has_waited).then(|| cx.waker().clone());
            has_waited = true;
            IDLE.set(state.idle.clone());
            if state.idle.is_none() { Poll::Ready(()) } else { Poll::Pending }
        }));
    }

    /// Makes the passes that are due, or leaves them to the thread that has the reactor.
    fn serve(&self, mut state: MutexGuard<State>) {
        if std::mem::replace(&mut state.is_taken, true) {
            return Reactor::end_idleness(state);
        }
        while state.is_read_due || state.is_write_due.contains(&true) {
            for output in [Output::Link, Output::Replies] {
                if std::mem::take(&mut state.is_write_due[output as usize]) {
                    self.run_writers(&mut state, output);
                }
            }
            if std::mem::take(&mut state.is_read_due) {
                self.run_readers(&mut state);
            }
        }
        state.is_taken = false;
    }

    /// A pass runs the tasks that are ready, and then looks at the sockets and timers without
    /// waiting. So it takes a second to run the tasks that this wakes.
    fn run_readers(&self, state: &mut MutexGuard<State>) {
        let now = Instant::now();
        if let Some(gap) = state.read_at.replace(now).map(|before| now - before) {
            Wait::Socket.record_many(gap / 2, gap.div_duration_f32(GAP_A_WAIT).ceil() as u64);
        }
        self.is_gathering.store(true, Relaxed);
        MutexGuard::unlocked(state, || {
            self.runtime.block_on(async {
                yield_now().await;
                yield_now().await;
            })
        });
    }

    fn run_writers(&self, state: &mut MutexGuard<State>, output: Output) {
        if state.writers[output as usize].is_empty() {
            return;
        }
        let spare = std::mem::take(&mut state.spare);
        let mut tasks = std::mem::replace(&mut state.writers[output as usize], spare);
        let replies_since = state.replies_since.take_if(|_| output == Output::Replies);
        self.is_gathering.store(output != Output::Link, Relaxed);
        MutexGuard::unlocked(state, || {
            replies_since.inspect(|since| Wait::Reply.record(since.elapsed()));
            // A waker points to its task, which has left the processor's cache since it last ran.
            tasks.iter().for_each(|task| prefetch_at(task.data().cast(), TASK_BYTES));
            self.runtime.block_on(async {
                tasks.drain(..).for_each(Waker::wake);
                yield_now().await;
            })
        });
        state.spare = tasks;
    }
}

#[test]
fn a_listener_gives_its_reactor_up_to_the_first_round() {
    let pacer = Arc::new(Pacer::default());
    let reactor = Reactor::new(pacer).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| reactor.listen());
        while reactor.state.lock().idle.is_none() {}
        reactor.read(Round::default().next());
    });
    let state = reactor.state.lock();
    assert!(!state.is_taken && !state.is_read_due && state.read_at.is_some());
}
