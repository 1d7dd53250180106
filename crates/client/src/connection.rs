//! One connection to a node. It gives each message exactly one outcome, in the messages' order.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes, BytesMut};
use onetrip_commands::Reply;
use onetrip_commands::restore::{Gate, RESTORING};
use onetrip_resp::{Frame, encode, parse};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::Error;
use crate::clock::{Clock, Freezes, Mark};
use crate::dialer::{Dialer, Greeting};
use crate::error::intern;

/// No more is written while this much is unanswered, so that the rest waits where it can still be
/// called back, and a node has no cause to disconnect us for the size of our buffers.
const WINDOW_BYTES: usize = 2 << 20;
/// A send's time on its way counts against its deadline. So on a slow link the window is what
/// crosses it in this part of the timeout, but no less than [`STAMP_EVERY_BYTES`].
const WAY_PART: u32 = 4;
/// A message is preceded by a new SENT if the last is so far behind it, or so old.
const STAMP_EVERY_BYTES: usize = 32 << 10;
const STAMP_EVERY_MS: u64 = 10;
/// An idle connection reads its clock this often, or the drift would use up its writes' time.
const READ_CLOCK_EVERY: Duration = Duration::from_secs(60);
/// About what a command takes in a node, beyond its own bytes.
const OVERHEAD_BYTES: usize = 256;
const READ_BYTES: usize = 16 << 10;
const REPORT_SILENCE_EVERY: Duration = Duration::from_secs(1);
/// A node answers within its `request_timeout_ms`. It gets this much longer.
const PATIENCE: Duration = Duration::from_secs(5);

pub type Address = Arc<str>;
pub type ChainId = u64;
/// How one send of a message ended.
pub type Outcome = Result<Reply, Error>;

/// A command, or a block of them, in the Redis protocol.
#[derive(Clone)]
pub struct Message {
    pub bytes: Bytes,
    pub replies: usize,
    /// It is not written to a socket after this.
    pub send_by: Instant,
    /// Nor after this, since tokens expire during a suspend, and only the date counts that.
    pub send_by_date: SystemTime,
    /// Any freeze since then brings `send_by` forward.
    pub called: Mark,
}

/// What the router hears from the network.
pub enum Event {
    Outcomes(Vec<(ChainId, Outcome)>),
    /// A connection has waited a further second for a reply.
    Silent(Address),
    /// A connection has failed. It refuses all further messages.
    Broken(Address),
    Probed(Address, io::Result<Greeting>),
}

/// The connection is closed when its last clone is dropped.
#[derive(Clone)]
pub struct Connection {
    queue: mpsc::UnboundedSender<(ChainId, Message)>,
    hang_up: Arc<Notify>,
}

impl Connection {
    pub fn open(
        dialer: Arc<Dialer>,
        address: Address,
        keeps_order: bool,
        events: mpsc::UnboundedSender<Event>,
    ) -> Connection {
        let (sender, queue) = mpsc::unbounded_channel();
        let connection = Connection { queue: sender, hang_up: Arc::default() };
        let task = Task::new(address, events, queue, dialer.freezes.clone());
        tokio::spawn(task.run(dialer, keeps_order, connection.hang_up.clone()));
        connection
    }

    pub fn send(&self, chain: ChainId, message: Message) {
        _ = self.queue.send((chain, message));
    }

    /// Makes it fail now.
    pub fn hang_up(&self) {
        self.hang_up.notify_one();
    }
}

struct Task {
    address: Address,
    events: mpsc::UnboundedSender<Event>,
    queue: mpsc::UnboundedReceiver<(ChainId, Message)>,
    sent: VecDeque<Sent>,
    sent_bytes: usize,
    window_bytes: usize,
    request_timeout: Duration,
    clock: Option<Clock>,
    freezes: Arc<Freezes>,
    /// The last SENT, and how much has been written since.
    stamp_ms: u64,
    stamped_bytes: usize,
    /// The node has found the send that is being answered to be old.
    is_lagging: bool,
    /// So many of the queued messages are refused unsent. They would overtake one that was overdue.
    called_back: usize,
}

enum Sender {
    Chain(ChainId),
    /// A SENT, behind so many unanswered bytes.
    Stamp {
        ms: u64,
        bytes_ahead: usize,
    },
}

struct Sent {
    sender: Sender,
    bytes: usize,
    /// How many are still to come. Zero from the start if it was too late to write the message.
    replies: usize,
    outcome: Option<Outcome>,
}

impl Task {
    fn new(
        address: Address,
        events: mpsc::UnboundedSender<Event>,
        queue: mpsc::UnboundedReceiver<(ChainId, Message)>,
        freezes: Arc<Freezes>,
    ) -> Task {
        Task {
            address,
            events,
            queue,
            sent: VecDeque::new(),
            sent_bytes: 0,
            window_bytes: WINDOW_BYTES,
            request_timeout: Duration::ZERO,
            clock: None,
            freezes,
            stamp_ms: 0,
            stamped_bytes: usize::MAX,
            is_lagging: false,
            called_back: 0,
        }
    }

    async fn run(mut self, dialer: Arc<Dialer>, keeps_order: bool, hang_up: Arc<Notify>) {
        tokio::select! {
            () = hang_up.notified() => {}
            served = self.serve(&dialer, keeps_order) => if served.is_ok() { return },
        }
        _ = self.events.send(Event::Broken(self.address));
        let lost = |sent: Sent| match sent.sender {
            Sender::Chain(chain) => Some((chain, Err(Error::Unknown("the connection was lost")))),
            Sender::Stamp { .. } => None,
        };
        _ = self.events.send(Event::Outcomes(self.sent.into_iter().filter_map(lost).collect()));
        while let Some((chain, _)) = self.queue.recv().await {
            let unsent = Err(Error::TryAgain("the node could not be reached"));
            _ = self.events.send(Event::Outcomes(vec![(chain, unsent)]));
        }
    }

    async fn serve(&mut self, dialer: &Dialer, keeps_order: bool) -> io::Result<()> {
        let (socket, Greeting { request_timeout, clock, .. }) =
            dialer.dial(&self.address, keeps_order).await?;
        (self.request_timeout, self.clock) = (request_timeout, clock);
        let (mut reader, mut writer) = tokio::io::split(socket);
        let (mut input, mut output, mut is_flushed) = (BytesMut::new(), BytesMut::new(), true);
        let (mut heard_at, mut reports) = (Instant::now(), 0);
        loop {
            input.reserve(READ_BYTES);
            let write = async {
                match output.is_empty() {
                    true => writer.flush().await.map(|()| None),
                    false => writer.write(&output).await.map(Some),
                }
            };
            let report_at = match self.sent.is_empty() {
                true => heard_at + READ_CLOCK_EVERY,
                false => heard_at + REPORT_SILENCE_EVERY * (reports + 1),
            };
            tokio::select! {
                // What has arrived counts before a silence, in case this process was paused.
                biased;
                read = reader.read_buf(&mut input) => {
                    if read? == 0 {
                        return Err(ErrorKind::UnexpectedEof.into());
                    }
                    (heard_at, reports) = (Instant::now(), 0);
                    self.take_replies(&mut input)?;
                }
                written = write, if !is_flushed => match written? {
                    Some(0) => return Err(ErrorKind::WriteZero.into()),
                    Some(written) => output.advance(written),
                    None => is_flushed = true,
                },
                next = self.queue.recv(), if self.has_room() => {
                    let Some(next) = next else { return Ok(()) };
                    if self.sent.is_empty() {
                        (heard_at, reports) = (Instant::now(), 0);
                    }
                    self.take_messages(next, &mut output);
                    is_flushed = false;
                    self.take_replies(&mut input)?;
                }
                () = sleep_until(report_at), if !self.sent.is_empty() || self.clock.is_some() => {
                    if self.sent.is_empty() {
                        (heard_at, reports, is_flushed) = (Instant::now(), 0, false);
                        self.stamp(heard_at, &mut output);
                        continue;
                    }
                    reports += 1;
                    if REPORT_SILENCE_EVERY * reports > request_timeout + PATIENCE {
                        return Err(ErrorKind::TimedOut.into());
                    }
                    _ = self.events.send(Event::Silent(self.address.clone()));
                }
            }
        }
    }

    fn has_room(&self) -> bool {
        self.sent_bytes < self.window_bytes || self.called_back > 0
    }

    /// Says that what follows is sent now, unless the last SENT will do.
    fn stamp(&mut self, now: Instant, output: &mut BytesMut) {
        let Some(ms) = self.clock.map(|clock| clock.reached_by(now).as_millis() as u64) else {
            return;
        };
        if ms.abs_diff(self.stamp_ms) < STAMP_EVERY_MS && self.stamped_bytes < STAMP_EVERY_BYTES {
            return;
        }
        (self.stamp_ms, self.stamped_bytes) = (ms, 0);
        let mut bytes = Vec::new();
        encode(&mut bytes, &["SENT", &ms.to_string()]);
        output.extend_from_slice(&bytes);
        let sender = Sender::Stamp { ms, bytes_ahead: self.sent_bytes };
        self.sent.push_back(Sent { sender, bytes: 0, replies: 1, outcome: None });
    }

    fn hear(&mut self, reading: Option<Clock>, stamp_ms: u64, bytes_ahead: usize) {
        let Some((clock, reading)) = self.clock.as_mut().zip(reading) else { return };
        let (lag, longest_way) = (clock.hear(reading, stamp_ms), self.request_timeout / WAY_PART);
        let crossing_bytes =
            bytes_ahead.max(STAMP_EVERY_BYTES) as f64 * longest_way.div_duration_f64(lag);
        self.is_lagging = lag > longest_way;
        let least_bytes = if self.is_lagging { STAMP_EVERY_BYTES } else { self.window_bytes };
        self.window_bytes = (crossing_bytes as usize).clamp(least_bytes, WINDOW_BYTES);
    }

    /// Takes `first`, and as many more as are queued and fit into the window.
    fn take_messages(&mut self, first: (ChainId, Message), output: &mut BytesMut) {
        let (mut next, now, date) = (Some(first), Instant::now(), SystemTime::now());
        while let Some((chain, message)) = next {
            let is_in_time = now + self.freezes.lost_since(message.called) < message.send_by
                && date < message.send_by_date
                && self.called_back == 0;
            self.called_back = self.called_back.saturating_sub(1);
            let mut bytes = 0;
            if is_in_time {
                self.stamp(now, output);
                output.extend_from_slice(&message.bytes);
                bytes = message.bytes.len() + OVERHEAD_BYTES;
                self.stamped_bytes = self.stamped_bytes.saturating_add(message.bytes.len());
            }
            let replies = if is_in_time { message.replies } else { 0 };
            self.sent.push_back(Sent {
                sender: Sender::Chain(chain),
                bytes,
                replies,
                outcome: None,
            });
            self.sent_bytes += bytes;
            next = self.has_room().then(|| self.queue.try_recv().ok()).flatten();
        }
    }

    fn take_replies(&mut self, input: &mut BytesMut) -> io::Result<()> {
        let mut outcomes = Vec::new();
        let parsed = loop {
            if let Some(sent) = self.sent.pop_front_if(|sent| sent.replies == 0) {
                self.sent_bytes -= sent.bytes;
                let unsent = Err(Error::TryAgain("it could not be sent in time"));
                if self.is_lagging && matches!(sent.outcome, Some(Err(Error::TryAgain(_)))) {
                    self.called_back = self.queue.len();
                }
                if let Sender::Chain(chain) = sent.sender {
                    outcomes.push((chain, sent.outcome.unwrap_or(unsent)));
                }
                continue;
            }
            let (frame, length) = match parse(input) {
                Ok(Some(parsed)) => parsed,
                other => break other.map(drop),
            };
            let Some(sent) = self.sent.front_mut() else {
                break Err(io::Error::other("a reply to nothing"));
            };
            sent.replies -= 1;
            if let Sender::Stamp { ms, bytes_ahead } = sent.sender {
                self.hear(Clock::read(&frame, &self.freezes), ms, bytes_ahead);
            } else if sent.outcome.is_none()
                && (sent.replies == 0 || matches!(frame, Frame::Error(_)))
            {
                // A refusal inside a block aborts it, and says more than the EXECABORT behind it.
                sent.outcome = Some(outcome_of(&frame));
            }
            input.advance(length);
        };
        if !outcomes.is_empty() {
            _ = self.events.send(Event::Outcomes(outcomes));
        }
        parsed
    }
}

/// After `HELLO COMPACT`, whatever has run answers with its encoded reply in a bulk string. So a
/// script cannot pass off an error of its own for a refusal.
fn outcome_of(frame: &Frame<&[u8]>) -> Outcome {
    match frame {
        Frame::Bulk(encoded) => match Reply::decode(&Bytes::copy_from_slice(encoded)) {
            Reply::Error(_) if **encoded == Gate::refusal() => Err(Error::TryAgain(RESTORING)),
            Reply::Error(why) => Err(Error::Failed(why)),
            reply => Ok(reply),
        },
        // The gateway itself answers a PUBLISH.
        _ if let Some(count) = frame.int() => Ok(Reply::Int(count)),
        Frame::Error(_) => {
            let text = frame.to_string();
            Err(match text.split_once(' ') {
                Some(("TRYAGAIN", why)) => Error::TryAgain(intern(why)),
                Some(("UNKNOWN", why)) => Error::Unknown(intern(why)),
                _ => Error::Invalid(text),
            })
        }
        _ => Err(Error::Unknown("the node's reply was not understood")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_whose_time_passed_in_a_suspend_is_not_written() {
        let (events, queue) = (mpsc::unbounded_channel().0, mpsc::unbounded_channel().1);
        let freezes = Arc::<Freezes>::default();
        let mut task = Task::new("".into(), events, queue, freezes.clone());
        let (hour, mut output) = (Duration::from_secs(3600), BytesMut::new());
        let [before_a_freeze, after_it] = [1, 3].map(|hours| {
            freezes.hear(hours * 3_600_000);
            freezes.mark()
        });
        for (text, send_by_date, called) in [
            ("late", SystemTime::now() - hour, after_it),
            ("frozen", SystemTime::now() + hour, before_a_freeze),
            ("due", SystemTime::now() + hour, after_it),
        ] {
            let (bytes, send_by) = (text.into(), Instant::now() + hour);
            let message = Message { bytes, replies: 1, send_by, send_by_date, called };
            task.take_messages((0, message), &mut output);
        }
        assert_eq!(output, "due");
    }

    #[test]
    fn a_restores_refusal_may_be_tried_again_but_a_scripts_own_error_is_final() {
        let ran = |encoded: Bytes| outcome_of(&Frame::Bulk(&encoded));
        assert_eq!(ran(Gate::refusal()), Err(Error::TryAgain(RESTORING)));
        let own = "TRYAGAIN says a script that has written";
        assert_eq!(ran(Reply::error(own).encode()), Err(Error::Failed(own.into())));
    }
}
