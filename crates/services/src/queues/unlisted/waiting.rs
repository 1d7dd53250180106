//! A pop's time in line: it follows each key's leader, and decides whether to accept an offer.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::blocking::Source;
use onetrip_commands::restore::{Gate, RESTORING};
use onetrip_driver::Uptime;
use onetrip_protocol::ids::NodeId;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::contact::{Contact, SharedContact};
use crate::line::SUSPECT_AFTER;
use crate::message::{Answer, Message, Standby, Wait};
use crate::queues::caller::Caller;
use crate::queues::following::News;
use crate::queues::waiters::{Call, Interruption, RETRY_AFTER, Waiters};

/// The node at which a pop has last joined each of its keys' lines.
pub(super) type JoinedAt = Arc<Mutex<HashMap<Source, NodeId>>>;

impl Call {
    /// Gives the reply of the try that has served the pop.
    pub(super) async fn wait_in_lines(&mut self) -> Result<Bytes, Interruption> {
        let (mut places, (sender, mut news)) = (JoinSet::new(), mpsc::channel(1));
        let (attempt, joined_at) = (Arc::new(self.attempt.clone()), JoinedAt::default());
        for source in self.request.pop.sources() {
            let place = Place {
                waiters: self.waiters.clone(),
                preferred: self.request.pop.sources().take_while(|it| *it != source).collect(),
                wait: Wait { source, since: self.since, attempt: attempt.clone() },
                caller: self.caller.clone(),
                news: sender.clone(),
                joined_at: joined_at.clone(),
                contact: SharedContact::default(),
            };
            self.unlisted.contacts.push(place.contact.clone());
            places.spawn(async move { place.keep().await });
        }
        let _standbys = self.stand_by(&joined_at);
        tokio::select! {
            biased;
            Some(Ok(reply)) = places.join_next() => {
                let reply = Some(reply).filter(|reply| *reply != Gate::refusal());
                reply.ok_or(Interruption::Failed(RESTORING))
            }
            Err(interruption) = self.follow(&mut news) => Err(interruption),
        }
    }

    /// The standbys last until the tasks are dropped.
    fn stand_by(&self, joined_at: &JoinedAt) -> JoinSet<()> {
        let mut tasks = JoinSet::new();
        for (shard, sources) in self.waiters.by_shard(self.request.pop.sources()) {
            let standby = Arc::new(Standby { shard, sources, since: self.since });
            for region in 0..self.client().map().owners(shard).len() {
                tasks.spawn(self.waiters.clone().stand_by(
                    standby.clone(),
                    region,
                    joined_at.clone(),
                ));
            }
        }
        tasks
    }
}

/// A pop's place in the line for one key.
struct Place {
    waiters: Arc<Waiters>,
    wait: Wait,
    /// The keys that the pop prefers to this one.
    preferred: Vec<Source>,
    caller: Caller,
    news: mpsc::Sender<News>,
    joined_at: JoinedAt,
    contact: SharedContact,
}

impl Place {
    /// Follows the key's leader until it has served the wait.
    async fn keep(&self) -> Bytes {
        let shard = self.waiters.shard_of(&self.wait.source);
        loop {
            let leader = self.waiters.leader_of(shard);
            match self.wait_at(leader).await {
                Ok(reply) => return reply,
                Err(named) => self.waiters.note_other_leader(shard, leader, named),
            }
            // If other news is waiting, the next regular look will do.
            _ = self.news.try_send(News::Lost);
        }
    }

    /// The same, in a form that [`Place::keep`] can itself await.
    fn keep_anew(&self) -> Pin<Box<dyn Future<Output = Bytes> + Send + '_>> {
        _ = self.news.try_send(News::Lost);
        Box::pin(self.keep())
    }

    /// Yields at those of the preferred keys of whose offers this key's leader knows nothing.
    async fn yield_elsewhere(&self) {
        let leader_of = |source: &Source| self.waiters.leader_of(self.waiters.shard_of(source));
        let others =
            self.preferred.iter().filter(|it| leader_of(it) != leader_of(&self.wait.source));
        let others = others.cloned().collect();
        self.waiters.yield_to_older(others, self.wait.since, SUSPECT_AFTER / 2).await;
    }

    /// The error names the node to try next, if one is known.
    async fn wait_at(&self, leader: NodeId) -> Result<Bytes, Option<NodeId>> {
        let line = self.waiters.node.line_to(leader);
        line.wait_for_room().await;
        let joined = Uptime::now();
        let mut place = line.request(|number| Message::Join(number, self.wait.clone()));
        self.joined_at.lock().insert(self.wait.source.clone(), leader);
        let (shard, mut has_accepted) = (self.waiters.shard_of(&self.wait.source), false);
        loop {
            if !has_accepted {
                *self.contact.lock() = Some(Contact { shard, line: line.clone(), joined });
            }
            let answer = tokio::select! {
                biased;
                answer = place.next() => answer.ok_or(None)?,
                // The try may yet have a reply. But it may also be stuck behind a write that the
                // new leader holds back for this very pop.
                () = self.waiters.wait_for_other_leader(shard, leader), if has_accepted => {
                    return Ok(tokio::select! {
                        Some(Answer::Served(reply)) = async move { place.next().await } => reply,
                        reply = self.keep_anew() => reply,
                    });
                }
            };
            *self.contact.lock() = None;
            has_accepted = matches!(answer, Answer::Offer);
            match answer {
                Answer::Served(reply) => return Ok(reply),
                Answer::Elsewhere(named) => return Err(named),
                Answer::Clear | Answer::Leads | Answer::Following | Answer::Changed { .. } => {
                    return Err(None);
                }
                Answer::Missed => _ = self.news.send(News::Missed).await,
                Answer::Offer => {
                    let (acceptance, is_accepted) = oneshot::channel();
                    self.yield_elsewhere().await;
                    _ = self.news.send(News::Offer(joined, acceptance)).await;
                    if is_accepted.await.is_err() {
                        break;
                    }
                    line.send(&Message::Accept(place.number));
                }
            }
        }
        // It would hold up the line with every offer that it declined.
        drop(place);
        while !self.caller.may_take().await {
            sleep(RETRY_AFTER).await;
        }
        Err(Some(leader))
    }
}
