//! One connection between two nodes, which carries messages both ways, in order, until it closes.

use std::collections::{HashMap, VecDeque};
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_driver::Uptime;
use onetrip_protocol::codec;
use onetrip_protocol::ids::NodeId;
use onetrip_transport::{BoxFuture, Error, Stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::PUBLISHING_TURN;
use crate::message::{Answer, Message};

const PING_EVERY: Duration = Duration::from_millis(250);
/// A node that has answered no ping for this long is given no work that another could do.
pub const SUSPECT_AFTER: Duration = Duration::from_millis(1500);
/// The same in pings, which a node that stands still does not send.
const SILENT_AFTER_PINGS: u64 = (SUSPECT_AFTER.as_millis() / PING_EVERY.as_millis()) as u64;
/// On a sound line, the last ping that was answered is younger than this.
pub const LATELY: Duration = Duration::from_secs(1);
pub const CLOSE_AFTER_SILENCE: Duration = Duration::from_secs(5);
/// Senders that can wait do so while a line has this much unsent,
const CONGESTED_BYTES: usize = 1 << 20;
/// and the line closes at this much.
const MAX_UNSENT_BYTES: usize = 64 << 20;

/// Handles a message. The line reads no more until what it returns is done.
pub type Receiver = Arc<dyn Fn(&Arc<Line>, Message) -> Option<BoxFuture<()>> + Send + Sync>;

pub struct Line {
    /// A later line has a higher one.
    pub id: u64,
    pub peer: NodeId,
    /// It brings the peer's messages, and so outlasts that node's removal. Pub/sub closes it.
    pub is_for_messages: bool,
    made: Uptime,
    /// When the last ping that was answered had been sent.
    confirmed_us: AtomicU64,
    /// When an answer last ended a silence of [`LATELY`].
    steady_since_us: AtomicU64,
    /// How many of the regular pings have been sent since the last answer.
    unanswered: AtomicU64,
    has_received: AtomicBool,
    state: Mutex<State>,
    has_unsent: Notify,
    has_room: Notify,
    closing: Notify,
}

#[derive(Default)]
struct State {
    unsent: Vec<u8>,
    is_closed: bool,
    last_request: u64,
    /// The answers that each open request has yet to take, and who waits for them.
    requests: HashMap<u64, (VecDeque<Answer>, Option<Waker>)>,
}

impl Line {
    /// Messages can be sent at once. They wait until the line runs.
    pub fn new(peer: NodeId) -> Arc<Line> {
        Line::with(peer, false)
    }

    pub fn for_messages(peer: NodeId) -> Arc<Line> {
        Line::with(peer, true)
    }

    fn with(peer: NodeId, is_for_messages: bool) -> Arc<Line> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let (id, made) = (NEXT_ID.fetch_add(1, Relaxed), Uptime::now());
        let (confirmed_us, steady_since_us, unanswered, has_received) = Default::default();
        let (state, has_unsent, has_room, closing) = Default::default();
        Arc::new(Line {
            id,
            peer,
            is_for_messages,
            made,
            confirmed_us,
            steady_since_us,
            unanswered,
            has_received,
            state,
            has_unsent,
            has_room,
            closing,
        })
    }

    pub fn send(&self, message: &Message) {
        let mut state = self.state.lock();
        if state.unsent.len() > MAX_UNSENT_BYTES {
            drop(state);
            self.close();
        } else if !state.is_closed {
            codec::encode_into(message, &mut state.unsent);
            self.has_unsent.notify_one();
        }
    }

    /// Sends the request with a fresh number.
    pub fn request(&self, request: impl FnOnce(u64) -> Message) -> Asked<'_> {
        let number = {
            let state = &mut *self.state.lock();
            state.last_request += 1;
            state.requests.insert(state.last_request, Default::default());
            state.last_request
        };
        self.send(&request(number));
        Asked { line: self, number }
    }

    /// Waits until the line is not congested. Those that wait go on one after another.
    pub async fn wait_for_room(&self) {
        while self.is_congested() {
            self.has_room.notified().await;
        }
        self.has_room.notify_one();
    }

    pub fn close(&self) {
        let state = &mut *self.state.lock();
        (state.is_closed, state.unsent) = (true, Vec::new());
        state.requests.values_mut().filter_map(|(_, waker)| waker.take()).for_each(Waker::wake);
        self.has_room.notify_one();
        self.closing.notify_waiters();
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Whether all that was sent will be answered, unless the line closes by its silence.
    pub fn is_established(&self) -> bool {
        self.has_received.load(Relaxed) && !self.is_closed()
    }

    pub fn is_congested(&self) -> bool {
        self.state.lock().unsent.len() > CONGESTED_BYTES
    }

    /// All that the peer sent before this time has been received.
    pub fn heard_until(&self) -> Uptime {
        self.instant(self.confirmed_us.load(Relaxed))
    }

    /// The peer has answered promptly from this time until [`Line::heard_until`].
    pub fn steady_since(&self) -> Uptime {
        self.instant(self.steady_since_us.load(Relaxed))
    }

    /// Its answer moves [`Line::heard_until`] to the present, rounded down to a microsecond.
    pub fn ping(&self) {
        self.send(&Message::Ping(self.now_us()));
    }

    fn note_pong(&self, time_us: u64) {
        if self.heard_until().elapsed() >= LATELY {
            self.steady_since_us.store(self.now_us(), Relaxed);
        }
        self.confirmed_us.fetch_max(time_us, Relaxed);
        self.unanswered.store(0, Relaxed);
    }

    /// Whether the peer is to blame for a long silence, and not a pause of this node.
    pub fn has_fallen_silent(&self) -> bool {
        self.unanswered.load(Relaxed) > SILENT_AFTER_PINGS
    }

    pub fn is_responsive(&self) -> bool {
        self.heard_until().elapsed() < SUSPECT_AFTER
    }

    /// Whether the peer soon shows that it has received all that has been sent so far.
    pub async fn is_all_received(&self) -> bool {
        let sent = Uptime::now();
        sleep(SUSPECT_AFTER).await;
        self.heard_until() > sent
    }

    /// The time, for a message whose answer brings it back.
    pub fn now_us(&self) -> u64 {
        self.made.elapsed().as_micros() as u64
    }

    pub fn instant(&self, time_us: u64) -> Uptime {
        self.made + Duration::from_micros(time_us)
    }

    /// Carries messages until the line closes. With no `stream`, a node talks to itself.
    pub async fn run(self: &Arc<Self>, stream: Option<Stream>, receiver: &Receiver) {
        let carry = async {
            match stream {
                Some(stream) => self.exchange(stream, receiver).await,
                None => loop {
                    self.receive(&self.take_unsent().await, receiver).await?;
                },
            }
        };
        let ping = async {
            while !self.is_closed() {
                self.unanswered.fetch_add(1, Relaxed);
                self.ping();
                _ = timeout(PING_EVERY, self.closing.notified()).await;
            }
        };
        tokio::select! {
            Err(error) = carry => tracing::debug!(peer = self.peer, %error, "lost a line"),
            () = ping => {}
        }
        self.close();
    }

    async fn exchange(self: &Arc<Self>, stream: Stream, receiver: &Receiver) -> Result<(), Error> {
        let (mut input, mut output) = stream.split();
        let read = async {
            loop {
                self.receive(&input.recv_within(CLOSE_AFTER_SILENCE).await?, receiver).await?;
            }
        };
        let write = async {
            loop {
                output.send(&self.take_unsent().await).await?;
            }
        };
        tokio::select! { ended = read => ended, ended = write => ended }
    }

    async fn take_unsent(&self) -> Bytes {
        self.has_unsent.notified().await;
        let unsent = std::mem::take(&mut self.state.lock().unsent);
        self.has_room.notify_one();
        unsent.into()
    }

    /// Handles the messages of one chunk.
    pub async fn receive(
        self: &Arc<Self>,
        mut chunk: &[u8],
        receiver: &Receiver,
    ) -> Result<(), Error> {
        self.has_received.store(true, Relaxed);
        let (mut pause, mut turn_began) = (None, None);
        while !chunk.is_empty() {
            let (message, rest) = codec::decode_prefix(chunk)?;
            chunk = rest;
            if matches!(message, Message::Publish(_) | Message::PublishFrom(..))
                && turn_began.get_or_insert_with(Instant::now).elapsed() > PUBLISHING_TURN
            {
                tokio::task::yield_now().await;
                turn_began = Some(Instant::now());
            }
            match message {
                Message::Ping(time_us) => self.send(&Message::Pong(time_us)),
                Message::Pong(time_us) => self.note_pong(time_us),
                Message::Answer(number, answer) => {
                    if let Some((answers, waker)) = self.state.lock().requests.get_mut(&number) {
                        answers.push_back(answer);
                        waker.take().into_iter().for_each(Waker::wake);
                    }
                }
                message => pause = receiver(self, message).or(pause),
            }
        }
        if let Some(pause) = pause {
            pause.await;
        }
        Ok(())
    }
}

/// A request that has been sent. Dropping it before its last answer withdraws it.
pub struct Asked<'a> {
    line: &'a Line,
    pub number: u64,
}

impl Asked<'_> {
    /// `None` if the line closes first.
    pub async fn next(&mut self) -> Option<Answer> {
        poll_fn(|cx| {
            let State { requests, is_closed, .. } = &mut *self.line.state.lock();
            let Some((answers, waker)) = requests.get_mut(&self.number) else {
                return Poll::Ready(None);
            };
            let Some(answer) = answers.pop_front() else {
                *waker = Some(cx.waker().clone());
                return if *is_closed { Poll::Ready(None) } else { Poll::Pending };
            };
            if answer.is_last() {
                requests.remove(&self.number);
            }
            Poll::Ready(Some(answer))
        })
        .await
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        let is_unanswered = self.line.state.lock().requests.remove(&self.number).is_some();
        if is_unanswered {
            self.line.send(&Message::Withdraw(self.number));
        }
    }
}
