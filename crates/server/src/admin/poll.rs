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
use crate::backup::{CutAnswer, CutQuestion};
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
    Cut(CutQuestion),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    Report(Box<NodeReport>),
    Digests(Vec<DigestReport>),
    Cut(CutAnswer),
}

impl Question {
    pub async fn answer(self, server: &Server) -> Answer {
        match self {
            Question::Report => Answer::Report(Box::new(NodeReport::of(server))),
            Question::Digests { id, start } => {
                start.iter().for_each(|&shard| server.shards.request_digest(shard, id));
                Answer::Digests(DigestReport::all_of(server, id))
            }
            Question::Cut(question) => Answer::Cut(question.answer(server).await),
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
    ask_each(server, server.outlook().up.iter().map(|&node| (node, question.clone())).collect()).await
}

/// The answers that came in time.
pub async fn ask_each(server: &Server, questions: Vec<(NodeId, Question)>) -> BTreeMap<NodeId, Answer> {
    let asked = questions.len();
    let (id, (sender, mut receiver)) = (rand::random(), mpsc::channel(asked + 1));
    server.polls.0.lock().insert(id, sender);
    let _registration = Registration(&server.polls, id);
    let (own, others): (Vec<_>, Vec<_>) = questions.into_iter().partition(|&(node, _)| node == server.id);
    for (node, question) in others {
        server.send(node, &NodeMessage::Ask(id, question));
    }
    let mut answers = BTreeMap::new();
    for (node, question) in own {
        answers.insert(node, question.answer(server).await);
    }
    let deadline = Instant::now() + server.outlook().longest_round_trip() + PATIENCE;
    while answers.len() < asked {
        let Ok(Some((node, answer))) = timeout_at(deadline, receiver.recv()).await else { break };
        answers.insert(node, answer);
    }
    answers
}
