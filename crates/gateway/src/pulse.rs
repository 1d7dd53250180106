//! Until when a socket is known to have had no input, without asking the kernel about each.
//!
//! At each beat, a network thread's [`Pulse`] notes the time and lets a [`Sentinel`] pass. By then
//! all input from before that time has called its socket's waker. So a socket whose waker has not
//! been called had no input at that time. Its [`Watch`] is that waker, and keeps the pulse's time
//! when it is called. Nothing here depends on how many sockets there are, on how long the thread
//! was away, or on when the socket's task gets to run.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use onetrip_driver::Uptime;
use onetrip_transport::{IoThread, Sentinel};
use parking_lot::Mutex;
use tokio::task::coop::has_budget_remaining;

/// What is not known of an arrival comes off the write's time, so it must be a small part of that.
const BEATS_IN_A_TIMEOUT: u32 = 100;
const LONGEST_BEAT: Duration = Duration::from_millis(100);

/// Invariant: input that arrived before this time has called its socket's waker, if the socket was
/// registered by then with the pulse's thread.
pub struct Pulse(Mutex<Uptime>);

impl Pulse {
    /// `timeout` gives the requests' present timeout.
    pub fn start(
        thread: &IoThread,
        timeout: impl Fn() -> Duration + Send + 'static,
    ) -> io::Result<Arc<Pulse>> {
        let (pulse, mut sentinel) =
            (Arc::new(Pulse(Mutex::new(Uptime::now()))), thread.sentinel()?);
        let weak = Arc::downgrade(&pulse);
        thread.spawn(async move {
            while let Some(pulse) = weak.upgrade() {
                tokio::time::sleep(LONGEST_BEAT.min(timeout() / BEATS_IN_A_TIMEOUT)).await;
                sentinel = pulse.beat(sentinel).await?;
            }
            io::Result::Ok(())
        });
        Ok(pulse)
    }

    async fn beat(&self, sentinel: Sentinel) -> io::Result<Sentinel> {
        let began = Uptime::now();
        sentinel.pass().await.inspect(|_| *self.0.lock() = began)
    }

    fn seen_until(&self) -> Uptime {
        *self.0.lock()
    }
}

/// Stands between one socket and its task. All of the socket's reads must go through it.
pub struct Watch {
    shared: Arc<Shared>,
    /// Made of `shared`.
    waker: Waker,
}

struct Shared {
    pulse: Arc<Pulse>,
    state: Mutex<(Input, Waker)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Input {
    Unknown,
    BeingRead,
    /// The last read found none, and the waker has not been called since.
    Awaited,
    CameAfter(Uptime),
}

impl Wake for Shared {
    fn wake(self: Arc<Shared>) {
        let (input, task) = &mut *self.state.lock();
        match input {
            Input::Awaited => *input = Input::CameAfter(self.pulse.seen_until()),
            Input::BeingRead => *input = Input::Unknown,
            Input::Unknown | Input::CameAfter(_) => {}
        }
        task.wake_by_ref();
    }
}

impl Watch {
    pub fn new(pulse: Arc<Pulse>) -> Watch {
        let state = Mutex::new((Input::Unknown, Waker::noop().clone()));
        let shared = Arc::new(Shared { pulse, state });
        Watch { waker: shared.clone().into(), shared }
    }

    /// Polls a read of the socket once.
    pub fn poll<T>(&self, cx: &mut Context, read: impl Future<Output = T>) -> Poll<T> {
        {
            let (input, task) = &mut *self.shared.state.lock();
            *input = Input::BeingRead;
            task.clone_from(cx.waker());
        }
        let polled = pin!(read).poll(&mut Context::from_waker(&self.waker));
        // The runtime also makes a task wait that has done much at once, whatever its socket holds.
        let is_empty = polled.is_pending() && has_budget_remaining();
        let (input, _) = &mut *self.shared.state.lock();
        *input =
            if is_empty && *input == Input::BeingRead { Input::Awaited } else { Input::Unknown };
        polled
    }

    /// What the next read gives arrived after this time, unless that is before the socket was
    /// registered. There is none unless the last read found nothing.
    pub fn empty_until(&self) -> Option<Uptime> {
        match self.shared.state.lock().0 {
            Input::Awaited => Some(self.shared.pulse.seen_until()),
            Input::CameAfter(time) => Some(time),
            Input::Unknown | Input::BeingRead => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::io::Write;
    use std::os::unix::net::UnixStream as Sender;

    use tokio::io::AsyncReadExt;
    use tokio::net::UnixStream;
    use tokio::runtime::Builder;

    use super::*;

    struct Watched {
        sender: Sender,
        socket: UnixStream,
        watch: Watch,
    }

    impl Watched {
        fn new(pulse: &Arc<Pulse>) -> Watched {
            let (sender, socket) = Sender::pair().unwrap();
            socket.set_nonblocking(true).unwrap();
            let socket = UnixStream::from_std(socket).unwrap();
            Watched { sender, socket, watch: Watch::new(pulse.clone()) }
        }

        fn read_a_byte(&mut self, cx: &mut Context) -> Poll<u8> {
            self.watch.poll(cx, self.socket.read_u8()).map(Result::unwrap)
        }
    }

    /// Runs the test on a runtime that hears of one socket at a look.
    fn with_one_event_a_look(test: impl AsyncFnOnce(Arc<Pulse>, Sentinel)) {
        let runtime = Builder::new_current_thread().enable_io().max_io_events_per_tick(1).build();
        let pulse = Arc::new(Pulse(Mutex::new(Uptime::now())));
        runtime.unwrap().block_on(async { test(pulse, Sentinel::new().unwrap()).await });
    }

    #[test]
    fn no_number_of_sockets_or_beats_makes_input_seem_younger() {
        with_one_event_a_look(async |pulse, mut sentinel| {
            let mut crowd = Vec::from_iter((0..100).map(|_| Watched::new(&pulse)));
            for one in &mut crowd {
                assert!(one.read_a_byte(&mut Context::from_waker(Waker::noop())).is_pending());
            }
            let all_empty = Uptime::now();
            sentinel = pulse.beat(sentinel).await.unwrap();
            let (busy, idle) = crowd.split_at_mut(99);
            busy.iter_mut().for_each(|one| one.sender.write_all(b"x").unwrap());
            let sent = Uptime::now();
            // Nobody reads meanwhile, as if the sockets' tasks were at the end of a long queue.
            for _ in 0..10 {
                sentinel = pulse.beat(sentinel).await.unwrap();
            }
            assert!(
                busy.iter().all(|it| (all_empty..sent).contains(&it.watch.empty_until().unwrap()))
            );
            assert!(idle[0].watch.empty_until().unwrap() > sent);
        });
    }

    #[test]
    fn a_read_that_the_runtime_puts_off_does_not_show_the_socket_to_be_empty() {
        with_one_event_a_look(async |pulse, _| {
            let mut one = Watched::new(&pulse);
            one.sender.write_all(&[0; 1_000]).unwrap();
            poll_fn(|cx| one.read_a_byte(cx)).await;
            let mut read = 1;
            while poll_fn(|cx| Poll::Ready(one.read_a_byte(cx))).await.is_ready() {
                read += 1;
            }
            assert!(read < 1_000);
            assert_eq!(one.watch.empty_until(), None);
        });
    }
}
