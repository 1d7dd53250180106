//! Notices when the proxy itself has been frozen, or kept from the processor.
//!
//! Its clients have meanwhile timed out, hung up and sent their writes again, and it finds all that
//! at once, in no order. So it first reads without taking any command, until it has seen each
//! hang-up and knows which writes have been [abandoned](crate::abandoned).
//!
//! That hold has rounds. In each, a [`Sentinel`] passes, so that the runtime has heard of all
//! input. Then every [`Reader`] is called, and the round ends when all have taken what there is.
//! The listener is a reader too. So after one round all who connected during the pause have been
//! accepted, and after two all have been read, however many they are, on any number of threads.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use onetrip_transport::Sentinel;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::task::coop::has_budget_remaining;
use tokio::time::{Instant, sleep};

/// A write takes about this long, so no library that works has a shorter timeout.
const SHORT_PAUSE: Duration = Duration::from_millis(100);
const LONG_PAUSE: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(40);
/// A busy machine has many short pauses, so their holds are as brief as can be.
const SHORT_ROUNDS: u32 = 2;
/// Those beyond two let in what a full socket has held back at its sender, with a hang-up behind.
const LONG_ROUNDS: u32 = 10;
const LONG_ROUND: Duration = Duration::from_millis(10);

/// What a hold follows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pause {
    Short,
    Long,
}

pub struct Pauses {
    state: Mutex<State>,
    /// The number of the latest call. It changes only under the lock of `state`.
    calls: watch::Sender<u64>,
    all_have_answered: Notify,
}

struct State {
    awake_at: Instant,
    /// The longest since the hold began, until its last round has ended.
    pause: Option<Pause>,
    /// How many rounds must yet begin.
    rounds_left: u32,
    readers: usize,
    /// How many of them have yet to answer the latest call.
    absent: usize,
}

impl Default for Pauses {
    fn default() -> Pauses {
        let (pause, rounds_left, readers, absent) = Default::default();
        let state = State { awake_at: Instant::now(), pause, rounds_left, readers, absent };
        Pauses {
            state: Mutex::new(state),
            calls: Default::default(),
            all_have_answered: Notify::new(),
        }
    }
}

impl Pauses {
    /// The pause that has just ended, if any. No command may be taken then. Every reader is polled
    /// again when that is over.
    pub fn hold(&self, now: Instant) -> Option<Pause> {
        let mut state = self.state.lock();
        let (pause, rounds) = match now - state.awake_at {
            length if length >= LONG_PAUSE => (Some(Pause::Long), LONG_ROUNDS),
            length if length >= SHORT_PAUSE => (Some(Pause::Short), SHORT_ROUNDS),
            _ => (None, 0),
        };
        (state.pause, state.rounds_left) = (state.pause.max(pause), state.rounds_left.max(rounds));
        state.awake_at = state.awake_at.max(now);
        state.pause
    }

    /// Keeps idleness from looking like a pause, and runs the rounds. It ends with the runtime.
    pub async fn watch(&self, mut sentinel: Sentinel) -> io::Result<()> {
        loop {
            while let Some(pause) = self.hold(Instant::now()) {
                sentinel = self.run_round(sentinel, pause).await?;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn run_round(&self, sentinel: Sentinel, pause: Pause) -> io::Result<Sentinel> {
        self.update(|state| state.rounds_left -= 1);
        if pause == Pause::Long {
            sleep(LONG_ROUND).await;
        }
        let sentinel = sentinel.pass().await?;
        self.update(|state| {
            state.absent = state.readers;
            self.calls.send_modify(|call| *call += 1);
        });
        while self.state.lock().absent > 0 {
            self.all_have_answered.notified().await;
        }
        self.update(|state| state.pause = state.pause.filter(|_| state.rounds_left > 0));
        if self.hold(Instant::now()).is_none() {
            self.calls.send_modify(|_| {});
        }
        Ok(sentinel)
    }

    fn note_answer(&self, state: &mut State) {
        state.absent -= 1;
        if state.absent == 0 {
            self.all_have_answered.notify_one();
        }
    }

    fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        change(&mut self.state.lock())
    }
}

/// A task that a round waits for, until it is dropped.
pub struct Reader {
    pauses: Arc<Pauses>,
    calls: watch::Receiver<u64>,
    /// The latest call that it has answered, or that came before it was made.
    answered: u64,
}

impl Reader {
    pub fn new(pauses: &Arc<Pauses>) -> Reader {
        pauses.update(|state| {
            state.readers += 1;
            let (calls, answered) = (pauses.calls.subscribe(), *pauses.calls.borrow());
            Reader { pauses: pauses.clone(), calls, answered }
        })
    }

    /// Runs `work`, which must wait only once it has taken all the input that it can.
    pub async fn run<T>(&mut self, work: impl Future<Output = T>) -> T {
        let (Reader { pauses, calls, answered }, mut work) = (self, pin!(work));
        loop {
            let call = *calls.borrow_and_update();
            let answering = poll_fn(|cx| {
                let polled = work.as_mut().poll(cx);
                if polled.is_pending() && *answered < call {
                    // The runtime also makes a task wait that has done much at once.
                    if has_budget_remaining() {
                        *answered = call;
                        pauses.update(|state| pauses.note_answer(state));
                    } else {
                        cx.waker().wake_by_ref();
                    }
                }
                polled
            });
            tokio::select! {
                biased;
                result = answering => return result,
                _ = calls.changed() => {}
            }
        }
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.pauses.update(|state| {
            state.readers -= 1;
            if self.answered < *self.calls.borrow() {
                self.pauses.note_answer(state);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpStream;

    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;
    use tokio::runtime::Builder;
    use tokio::task::JoinSet;

    use super::*;

    /// The runtime hears of one socket at a look.
    #[test]
    fn a_hold_outlasts_the_hang_ups_of_a_crowd_that_has_yet_to_be_accepted() {
        [SHORT_PAUSE, LONG_PAUSE].into_iter().for_each(hang_up_in_a_crowd_during);
    }

    fn hang_up_in_a_crowd_during(pause: Duration) {
        const CROWD: usize = 100;
        let mut builder = Builder::new_current_thread();
        builder.enable_all().max_io_events_per_tick(1);
        builder.build().unwrap().block_on(async {
            let pauses = Arc::new(Pauses::default());
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let connect = |_| TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let mut clients = Vec::from_iter((0..CROWD).map(connect));
            let (mut reader, mut tasks) = (Reader::new(&pauses), JoinSet::new());
            for number in 0..CROWD {
                if number == CROWD / 2 {
                    // The others have yet to be accepted when all hang up during a pause.
                    sleep(LONG_ROUND).await;
                    clients.clear();
                    assert!(pauses.hold(Instant::now() + pause).is_some());
                    let watched = pauses.clone();
                    tokio::spawn(async move { watched.watch(Sentinel::new()?).await });
                }
                let (mut socket, _) = reader.run(listener.accept()).await.unwrap();
                let (mut reader, pauses) = (Reader::new(&pauses), pauses.clone());
                tasks.spawn(async move {
                    reader.run(socket.read_u8()).await.unwrap_err();
                    // A machine so busy that the crowd takes longer than all the rounds' sleeps.
                    std::thread::sleep(LONG_ROUND);
                    pauses.hold(Instant::now()).is_some()
                });
            }
            drop(reader);
            assert_eq!(tasks.join_all().await, [true; CROWD]);
            let has_ended = poll_fn(|_| match pauses.hold(Instant::now()).is_some() {
                true => std::task::Poll::Pending,
                false => std::task::Poll::Ready(()),
            });
            Reader::new(&pauses).run(has_ended).await;
        });
    }
}
