//! Putting one question to every node.
//!
//! It goes over the control links, which are always up, so a poll takes one round trip.

use std::collections::BTreeMap;
use std::time::Duration;

use onetrip_protocol::ids::{NodeId, ShardId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::report::{DigestReport, NodeReport};
use crate::serve::{NodeMessage, Server};

/// On top of the longest round trip. A node that takes longer is reported down.
const PATIENCE: Duration = Duration::from_millis(1200);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    Report,
    /// Has the leaders of `start` order a digest under `id`, and asks for those that are ready.
    Digests {
        id: u64,
        start: Vec<ShardId>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Report(Box<NodeReport>),
    Digests(Vec<DigestReport>),
}

impl Question {
    pub fn answer(&self, server: &Server) -> Answer {
        match self {
            Question::Report => Answer::Report(Box::new(NodeReport::of(server))),
            Question::Digests { id, start } => {
                start.iter().for_each(|&shard| server.shards.request_digest(shard, *id));
                Answer::Digests(DigestReport::all_of(server, *id))
            }
        }
    }
}

/// The polls under way: one for each admin command or page that is waiting.
#[derive(Default)]
pub struct Polls(Mutex<BTreeMap<u64, mpsc::Sender<(NodeId, Answer)>>>);

impl Polls {
    pub fn deliver(&self, id: u64, from: NodeId, answer: Answer) {
        if let Some(poll) = self.0.lock().get(&id) {
            let _ = poll.try_send((from, answer));
        }
    }
}

/// Forgets a poll even if its caller has gone away.
struct Registration<'a>(&'a Polls, u64);

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1);
    }
}

/// The answers of the nodes that are up, this one included.
pub async fn ask_all(server: &Server, question: Question) -> BTreeMap<NodeId, Answer> {
    let outlook = server.outlook();
    let (id, (sender, mut receiver)) = (rand::random(), mpsc::channel(outlook.up.len() + 1));
    server.polls.0.lock().insert(id, sender);
    let _registration = Registration(&server.polls, id);
    for &node in outlook.up.iter().filter(|&&node| node != server.id) {
        server.send(node, &NodeMessage::Ask(id, question.clone()));
    }
    let mut answers = BTreeMap::from([(server.id, question.answer(server))]);
    let deadline = Instant::now() + outlook.longest_round_trip() + PATIENCE;
    while answers.len() < outlook.up.len() {
        let Ok(Some((node, answer))) = timeout_at(deadline, receiver.recv()).await else { break };
        answers.insert(node, answer);
    }
    answers
}
