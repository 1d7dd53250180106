//! What passes between a blocking pop and the connection that has sent it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use onetrip_commands::blocking::BlockingPop;
use onetrip_commands::{Once, Reply};
use onetrip_driver::{Error, Sent};
use tokio::sync::{mpsc, oneshot};

/// A blocking pop as a connection has received it.
pub struct PopRequest {
    /// The command.
    pub pop: BlockingPop,
    /// What it runs under.
    pub token: PopToken,
    /// Its first try's deadline counts from this.
    pub sent: Sent,
    /// In a batch: how long ago that was first sent. Such a pop is told now and then to repeat
    /// itself, which shows its caller that the node is alive.
    pub batch_age: Option<Duration>,
    /// Another pop of its batch is ahead of it, and may have waited for most of that time.
    pub follows_a_pop: bool,
}

/// Whose token a pop is under. That decides what becomes of an element that is not handed over.
pub enum PopToken {
    /// The node draws one, and puts the element back.
    Drawn,
    /// The element is kept for a repeat, unless the flag says that the batch was given up.
    OfBatch(Once, Arc<AtomicBool>),
    /// The element is kept for a repeat.
    OfApplication(Once),
}

impl PopToken {
    /// The token, if other sends may use it too.
    pub(super) fn shared(&self) -> Option<&Once> {
        match self {
            PopToken::Drawn => None,
            PopToken::OfBatch(once, _) | PopToken::OfApplication(once) => Some(once),
        }
    }

    pub(super) fn may_be_repeated(&self) -> bool {
        match self {
            PopToken::Drawn => false,
            PopToken::OfBatch(_, is_given_up) => !is_given_up.load(SeqCst),
            PopToken::OfApplication(_) => true,
        }
    }
}

/// What a pop tells its connection. Dropping the receiver says that the caller has gone.
pub enum PopEvent {
    /// Its first try has found nothing. Sending a reason ends the wait with an error.
    Waits(oneshot::Sender<&'static str>),
    /// Send if the caller is still there and may take an element, and otherwise drop it.
    Asks(oneshot::Sender<()>),
    /// The last event.
    Ends(Result<Reply, Error>, Handover),
}

/// Goes with a pop's reply. Dropping it says that the caller cannot have got that reply.
pub struct Handover(oneshot::Sender<()>);

impl Handover {
    /// All of the reply has been written to the caller's socket.
    pub fn complete(self) {
        _ = self.0.send(());
    }
}

/// The pop's end of those events.
#[derive(Clone)]
pub struct Caller(pub(super) mpsc::UnboundedSender<PopEvent>);

impl Caller {
    /// Says that the pop waits, and gives the reason once the caller ends that wait.
    pub(super) async fn gives_up(&self) -> &'static str {
        let (sender, reason) = oneshot::channel();
        _ = self.0.send(PopEvent::Waits(sender));
        reason.await.unwrap_or("the caller has gone")
    }

    pub async fn may_take(&self) -> bool {
        let (sender, answer) = oneshot::channel();
        _ = self.0.send(PopEvent::Asks(sender));
        answer.await.is_ok()
    }

    /// Whether the answer was written to the caller's socket.
    pub async fn hand_over(&self, answer: Result<Reply, Error>) -> bool {
        let (sender, is_written) = oneshot::channel();
        _ = self.0.send(PopEvent::Ends(answer, Handover(sender)));
        is_written.await.is_ok()
    }
}
