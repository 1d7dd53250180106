//! One connection to a node. It gives each message exactly one outcome, in the messages' order.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::{Buf, Bytes, BytesMut};
use onetrip_commands::Reply;
use onetrip_commands::restore::{Gate, RESTORING};
use onetrip_resp::{Frame, parse};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::Error;
use crate::dialer::{Dialer, Greeting};
use crate::error::intern;

/// No more is written while this much is unanswered, so that the rest waits where it can still be
/// called back, and a node has no cause to disconnect us for the size of our buffers.
const WINDOW_BYTES: usize = 2 << 20;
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
        events: mpsc::UnboundedSender<Event>,
    ) -> Connection {
        let (sender, queue) = mpsc::unbounded_channel();
        let connection = Connection { queue: sender, hang_up: Arc::default() };
        let task = Task { address, events, queue, sent: VecDeque::new(), sent_bytes: 0 };
        tokio::spawn(task.run(dialer, connection.hang_up.clone()));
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
}

struct Sent {
    chain: ChainId,
    bytes: usize,
    /// How many are still to come. Zero from the start if it was too late to write the message.
    replies: usize,
    outcome: Option<Outcome>,
}

impl Task {
    async fn run(mut self, dialer: Arc<Dialer>, hang_up: Arc<Notify>) {
        tokio::select! {
            () = hang_up.notified() => {}
            served = self.serve(&dialer) => if served.is_ok() { return },
        }
        _ = self.events.send(Event::Broken(self.address));
        let lost = |sent: Sent| (sent.chain, Err(Error::Unknown("the connection was lost")));
        _ = self.events.send(Event::Outcomes(self.sent.into_iter().map(lost).collect()));
        while let Some((chain, _)) = self.queue.recv().await {
            let unsent = Err(Error::TryAgain("the node could not be reached"));
            _ = self.events.send(Event::Outcomes(vec![(chain, unsent)]));
        }
    }

    async fn serve(&mut self, dialer: &Dialer) -> io::Result<()> {
        let (socket, Greeting { request_timeout, .. }) = dialer.dial(&self.address).await?;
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
            let report_at = heard_at + REPORT_SILENCE_EVERY * (reports + 1);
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
                next = self.queue.recv(), if self.sent_bytes < WINDOW_BYTES => {
                    let Some(next) = next else { return Ok(()) };
                    if self.sent.is_empty() {
                        (heard_at, reports) = (Instant::now(), 0);
                    }
                    self.take_messages(next, &mut output);
                    is_flushed = false;
                    self.take_replies(&mut input)?;
                }
                () = sleep_until(report_at), if !self.sent.is_empty() => {
                    reports += 1;
                    if REPORT_SILENCE_EVERY * reports > request_timeout + PATIENCE {
                        return Err(ErrorKind::TimedOut.into());
                    }
                    _ = self.events.send(Event::Silent(self.address.clone()));
                }
            }
        }
    }

    /// Takes `first`, and as many more as are queued and fit into the window.
    fn take_messages(&mut self, first: (ChainId, Message), output: &mut BytesMut) {
        let (mut next, now, date) = (Some(first), Instant::now(), SystemTime::now());
        while let Some((chain, message)) = next {
            let is_in_time = now < message.send_by && date < message.send_by_date;
            if is_in_time {
                output.extend_from_slice(&message.bytes);
            }
            let replies = if is_in_time { message.replies } else { 0 };
            let bytes = message.bytes.len() + OVERHEAD_BYTES;
            self.sent.push_back(Sent { chain, bytes, replies, outcome: None });
            self.sent_bytes += bytes;
            next = (self.sent_bytes < WINDOW_BYTES).then(|| self.queue.try_recv().ok()).flatten();
        }
    }

    fn take_replies(&mut self, input: &mut BytesMut) -> io::Result<()> {
        let mut outcomes = Vec::new();
        let parsed = loop {
            if let Some(sent) = self.sent.pop_front_if(|sent| sent.replies == 0) {
                self.sent_bytes -= sent.bytes;
                let unsent = Err(Error::TryAgain("it could not be sent in time"));
                outcomes.push((sent.chain, sent.outcome.unwrap_or(unsent)));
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
            // A refusal inside a block aborts it, and says more than the EXECABORT that follows.
            if sent.outcome.is_none() && (sent.replies == 0 || matches!(frame, Frame::Error(_))) {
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
        let mut task =
            Task { address: "".into(), events, queue, sent: VecDeque::new(), sent_bytes: 0 };
        let (hour, mut output) = (Duration::from_secs(3600), BytesMut::new());
        for (text, send_by_date) in
            [("late", SystemTime::now() - hour), ("due", SystemTime::now() + hour)]
        {
            let send_by = Instant::now() + hour;
            task.take_messages(
                (0, Message { bytes: text.into(), replies: 1, send_by, send_by_date }),
                &mut output,
            );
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
