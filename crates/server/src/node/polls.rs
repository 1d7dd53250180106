//! Matches other nodes' answers to the questions that wait for them.

use std::collections::BTreeMap;

use onetrip_protocol::ids::NodeId;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::message::Answer;

/// The polls under way: one for each admin command or page that is waiting.
#[derive(Default)]
pub struct Polls(Mutex<BTreeMap<u64, mpsc::Sender<(NodeId, Answer)>>>);

impl Polls {
    /// Passes the answers with this `id` to `answers`, for as long as the result lives.
    pub fn register(&self, id: u64, answers: mpsc::Sender<(NodeId, Answer)>) -> Registration<'_> {
        self.0.lock().insert(id, answers);
        Registration(self, id)
    }

    pub fn deliver(&self, id: u64, from: NodeId, answer: Answer) {
        if let Some(poll) = self.0.lock().get(&id) {
            let _ = poll.try_send((from, answer));
        }
    }
}

/// Forgets a poll even if its caller has gone away.
pub struct Registration<'a>(&'a Polls, u64);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}
