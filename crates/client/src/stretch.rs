//! Holds a message back until its pipeline's earlier calls have been answered.
//!
//! Its subscribers may read what those have written, whatever their tags. A call that may publish
//! waits in turn for the messages ahead of it, and every call waits for such a call to be sent.

use std::sync::{Arc, Mutex};

use tokio::sync::mpsc::UnboundedSender;

use crate::router::Submission;

const UNPOISONED: &str = "nothing panics under this lock";

type Router = UnboundedSender<Submission>;

/// The calls that wait for one message, or `None` once that has been answered.
type Followers = Arc<Mutex<Option<Vec<Submission>>>>;

/// What a pipeline's next call must wait for.
#[derive(Default)]
pub struct Order {
    stretch: Arc<Stretch>,
    of_last_message: Followers,
    /// Those of the message that the last call which may publish had to follow.
    latest_held: Followers,
}

/// A call keeps this until it is answered. Dropping it sends what has waited for that.
pub enum Hold {
    Call { _stretch: Arc<Stretch> },
    Message { followers: Followers, router: Router },
}

impl Order {
    pub fn send_message(&mut self, mut message: Submission, router: &Router) {
        self.of_last_message = Arc::new(Mutex::new(Some(Vec::new())));
        let followers = self.of_last_message.clone();
        message.request.hold = Some(Hold::Message { followers, router: router.clone() });
        let ended = std::mem::take(&mut self.stretch);
        *ended.0.lock().expect(UNPOISONED) =
            Some(End { message, router: router.clone(), next: self.stretch.clone() });
    }

    /// `may_publish` is asked only while a message is unanswered.
    pub fn send_call(
        &mut self,
        mut call: Submission,
        may_publish: impl FnOnce() -> bool,
        router: &Router,
    ) {
        call.request.hold = Some(Hold::Call { _stretch: self.stretch.clone() });
        let follows_a_message = self.of_last_message.lock().expect(UNPOISONED).is_some();
        if follows_a_message && may_publish() {
            // The last message waits for any calls that are held elsewhere.
            self.latest_held = self.of_last_message.clone();
        }
        match &mut *self.latest_held.lock().expect(UNPOISONED) {
            Some(followers) => followers.push(call),
            None => _ = router.send(call),
        }
    }
}

impl Drop for Hold {
    /// It sends under the lock, so that no new call gets ahead of them.
    fn drop(&mut self) {
        if let Hold::Message { followers, router } = self {
            let mut followers = followers.lock().expect(UNPOISONED);
            followers.take().into_iter().flatten().for_each(|call| _ = router.send(call));
        }
    }
}

/// The calls between two messages. Each holds it until it is answered, and so does the stretch
/// before it. Dropping it sends the message that ends it.
#[derive(Default)]
pub struct Stretch(Mutex<Option<End>>);

struct End {
    message: Submission,
    router: Router,
    next: Arc<Stretch>,
}

impl Stretch {
    fn take_end(&mut self) -> Option<End> {
        self.0.get_mut().ok()?.take()
    }
}

impl Drop for Stretch {
    /// A loop, since thousands of messages in a row would overflow the stack.
    fn drop(&mut self) {
        let mut end = self.take_end();
        while let Some(End { message, router, next }) = end {
            _ = router.send(message);
            end = Arc::into_inner(next).and_then(|mut next| next.take_end());
        }
    }
}
