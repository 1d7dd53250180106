//! Keeps clients from starving the links that share their thread.
//!
//! A runtime runs its ready tasks in order. With thousands of connections that all have input, one
//! pass would take as long as all that input does, which under overload grows to seconds:
//! heartbeats are missed, and the answers that would end the overload go unread. So connections
//! share an allowance of commands for each pass. Beyond it they queue, and their input waits in the
//! kernel, where it gathers into cheaper batches.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;

use crate::IoThread;

/// A few milliseconds of work.
const COMMANDS_A_PASS: usize = 1024;
/// While connections queue, they may have half of the time from pass to pass, up to this. Otherwise
/// a leader's long rounds would leave its own node's clients a fraction of what other nodes get.
const MOST_COMMANDS_A_PASS: usize = 4 * COMMANDS_A_PASS;
/// A pass calls more connections while they leave most of its allowance unused. A thread that also
/// runs a busy leader makes few passes, and connections with little input would wait for many.
const CALLED_A_PASS: [usize; 2] = [64, 512];
/// A turn takes at least one command, however costly. Once the turns of those called have taken
/// this long, the rest have theirs in the next pass.
const LONGEST_PASS: Duration = Duration::from_millis(20);
/// Several times what starting a command usually takes.
const COMMAND_TIME: Duration = Duration::from_micros(8);

/// How many commands so much work counts as, at least.
pub fn commands_in(time: Duration) -> usize {
    (time.as_micros() / COMMAND_TIME.as_micros()) as usize
}

/// The allowance that some connections of one network thread share, and their queue.
pub struct FairnessLimiter {
    state: Mutex<State>,
    running_low: Notify,
}

struct State {
    commands_left: usize,
    /// Those with the tickets from `called` on.
    queue: VecDeque<Waker>,
    called: u64,
    /// When the first of those last called began its turn.
    first_turn: Option<Instant>,
    /// Those that were called, and found the pass over.
    postponed: Vec<Waker>,
    /// How many commands each of those last called may start.
    share: usize,
    /// How many the last pass could call, and how many commands it allowed.
    most_called: usize,
    allowance: usize,
    /// When it began, if it had any to call.
    called_at: Option<Instant>,
}

/// A connection's place in the queue, while it has one.
#[derive(Default)]
pub struct Ticket(Option<u64>);

impl FairnessLimiter {
    /// For connections that run on `thread`.
    pub fn start(thread: &IoThread) -> Arc<FairnessLimiter> {
        let state = State {
            commands_left: COMMANDS_A_PASS,
            queue: VecDeque::new(),
            called: 0,
            first_turn: None,
            postponed: Vec::new(),
            share: 0,
            most_called: CALLED_A_PASS[0],
            allowance: COMMANDS_A_PASS,
            called_at: None,
        };
        let limiter =
            Arc::new(FairnessLimiter { state: Mutex::new(state), running_low: Notify::new() });
        thread.spawn(limiter.clone().end_passes());
        limiter
    }

    /// How many commands the connection may start now. If none, it is woken when it may.
    pub fn enter(&self, ticket: &mut Ticket, waker: &Waker) -> usize {
        let mut state = self.state.lock();
        match ticket.0 {
            Some(number) if number >= state.called => 0,
            Some(_) if state.first_turn.is_some_and(|began| began.elapsed() > LONGEST_PASS) => {
                state.postponed.push(waker.clone());
                self.running_low.notify_one();
                0
            }
            Some(_) => {
                state.first_turn.get_or_insert_with(Instant::now);
                ticket.0 = None;
                state.share
            }
            None if state.queue.is_empty() && state.commands_left > 0 => {
                state.commands_left.min(COMMANDS_A_PASS)
            }
            None => {
                ticket.0 = Some(state.called + state.queue.len() as u64);
                state.queue.push_back(waker.clone());
                self.running_low.notify_one();
                0
            }
        }
    }

    /// Runs `work`, each poll of which takes a turn.
    pub async fn in_turns<T>(&self, work: impl Future<Output = T>) -> T {
        let (mut work, mut ticket) = (pin!(work), Ticket::default());
        poll_fn(|cx| {
            if self.enter(&mut ticket, cx.waker()) == 0 {
                return Poll::Pending;
            }
            let began = Instant::now();
            let polled = work.as_mut().poll(cx);
            self.note_started(1 + commands_in(began.elapsed()));
            polled
        })
        .await
    }

    /// Ends a turn in which so many commands were started.
    pub fn note_started(&self, commands: usize) {
        let mut state = self.state.lock();
        state.commands_left = state.commands_left.saturating_sub(commands);
        // Early, so that under an ordinary load nobody ever queues.
        if state.commands_left < COMMANDS_A_PASS / 2 {
            self.running_low.notify_one();
        }
    }

    async fn end_passes(self: Arc<Self>) {
        loop {
            self.running_low.notified().await;
            // This ends the pass: it returns once the ready tasks have run, and the sockets have
            // been looked at.
            yield_now().await;
            let mut state = self.state.lock();
            let used = state.allowance - state.commands_left;
            let took = state.called_at.map_or(Duration::ZERO, |at| at.elapsed());
            state.allowance = commands_in(took / 2).clamp(COMMANDS_A_PASS, MOST_COMMANDS_A_PASS);
            let fitting = match state.postponed.is_empty() {
                true => state.most_called * (state.allowance / 4 * 3) / used.max(1),
                false => 0,
            };
            state.most_called = fitting.clamp(CALLED_A_PASS[0], CALLED_A_PASS[1]);
            let postponed = state.postponed.len().min(state.most_called);
            let count = state.queue.len().min(state.most_called - postponed);
            state.share = (state.allowance / (postponed + count).max(1)).min(COMMANDS_A_PASS);
            (state.commands_left, state.first_turn) = (state.allowance, None);
            state.called_at = (!state.queue.is_empty()).then(Instant::now);
            state.called += count as u64;
            state.postponed.drain(..).for_each(Waker::wake);
            state.queue.drain(..count).for_each(Waker::wake);
            if !state.queue.is_empty() {
                self.running_low.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::IoPool;

    #[tokio::test]
    async fn endless_input_on_many_connections_leaves_short_passes_and_starves_none() {
        let limiter = FairnessLimiter::start(IoPool::current().pick());
        let started: Arc<[AtomicUsize]> = (0..2000).map(|_| AtomicUsize::new(0)).collect();
        for connection in 0..started.len() {
            let (limiter, started, mut ticket) =
                (limiter.clone(), started.clone(), Ticket::default());
            tokio::spawn(poll_fn(move |cx| {
                let commands = limiter.enter(&mut ticket, cx.waker());
                if commands > 0 {
                    limiter.note_started(commands);
                    started[connection].fetch_add(commands, Relaxed);
                    cx.waker().wake_by_ref();
                }
                Poll::<()>::Pending
            }));
        }
        let total = || started.iter().map(|count| count.load(Relaxed)).sum::<usize>();
        // When our own turns began. A pass's allowance goes by the length of the one before.
        let mut turns = vec![Instant::now()];
        for _ in 0..500 {
            let before = total();
            yield_now().await;
            turns.push(Instant::now());
            let longest = turns[turns.len().saturating_sub(5)].elapsed();
            let allowance = commands_in(longest / 2).clamp(COMMANDS_A_PASS, MOST_COMMANDS_A_PASS);
            assert!(total() - before <= 2 * allowance);
        }
        assert!(started.iter().all(|count| count.load(Relaxed) > 0));
    }

    #[tokio::test]
    async fn costly_turns_are_spread_over_passes_and_all_are_had() {
        let limiter = FairnessLimiter::start(IoPool::current().pick());
        let done = Arc::new(AtomicUsize::new(0));
        for _ in 0..20 {
            let (limiter, done) = (limiter.clone(), done.clone());
            let costly = async move {
                std::thread::sleep(LONGEST_PASS + COMMAND_TIME);
                done.fetch_add(1, Relaxed);
            };
            tokio::spawn(async move { limiter.in_turns(costly).await });
        }
        for _ in 0..500 {
            let before = done.load(Relaxed);
            yield_now().await;
            assert!(done.load(Relaxed) - before <= 2);
        }
        assert_eq!(done.load(Relaxed), 20);
    }
}
