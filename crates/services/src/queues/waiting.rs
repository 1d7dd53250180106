//! A pop's time in line: it follows each key's leader, and decides whether to accept an offer.

use std::collections::HashMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::blocking::Source;
use onetrip_commands::restore::{Gate, GateState, Inspection, RESTORING};
use onetrip_commands::{Command, Reply, blocking};
use onetrip_driver::Uptime;
use onetrip_protocol::ids::NodeId;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::caller::Caller;
use super::contact::{Contact, SharedContact};
use super::waiters::{Call, Interruption, RETRY_AFTER, Waiters, final_reply};
use crate::line::SUSPECT_AFTER;
use crate::message::{Answer, Message, Standby, Wait};

/// How often a waiter that is in doubt reads its token, at the least.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A wait that ends sooner than this share of a timeout need not read its shard's gate.
const FIRST_LOOK_IN_A_TIMEOUT: u32 = 20;
const MAY_HAVE_MISSED_RESTORE: &str = "this node was out of touch as the wait began";

/// The node at which a pop has last joined each of its keys' lines.
pub(super) type JoinedAt = Arc<Mutex<HashMap<Source, NodeId>>>;

/// What a pop hears from its place in one key's line.
enum News {
    /// The key has an element. The place was taken at that time. Dropping the sender declines.
    Offer(Source, Uptime, oneshot::Sender<()>),
    /// The try of an accepted offer has found nothing.
    Missed,
    /// The place is lost, and is being taken again.
    Lost,
}

/// The gate of one of the pop's shards, and a time at which no restore had changed it yet.
pub(super) struct Sighting {
    pub gate: Option<GateState>,
    pub at: Uptime,
}

impl Call {
    /// Gives the reply of the try that has served the pop.
    pub(super) async fn wait_in_lines(&mut self) -> Result<Bytes, Interruption> {
        let (mut places, (sender, news)) = (JoinSet::new(), mpsc::channel(1));
        let (attempt, joined_at) = (Arc::new(self.attempt.clone()), JoinedAt::default());
        for source in self.request.pop.sources() {
            let place = Place {
                waiters: self.waiters.clone(),
                wait: Wait { source, since: self.since, attempt: attempt.clone() },
                caller: self.caller.clone(),
                news: sender.clone(),
                joined_at: joined_at.clone(),
                contact: SharedContact::default(),
            };
            self.contacts.push(place.contact.clone());
            places.spawn(async move { place.keep().await });
        }
        let _standbys = self.stand_by(&joined_at);
        tokio::select! {
            biased;
            Some(Ok(reply)) = places.join_next() => {
                let reply = Some(reply).filter(|reply| *reply != Gate::refusal());
                reply.ok_or(Interruption::Failed(RESTORING))
            }
            Err(interruption) = self.follow(news) => Err(interruption),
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

    async fn follow(&mut self, mut news: mpsc::Receiver<News>) -> Result<(), Interruption> {
        let mut has_accepted = false;
        loop {
            let (longest, look_every) = (self.client().request_timeout(), self.look_every());
            let until_look = [
                self.seen.gate.is_none().then(|| (longest / FIRST_LOOK_IN_A_TIMEOUT, self.seen.at)),
                self.is_in_doubt().then_some((look_every, self.unused_at)),
            ];
            let [gate_in, token_in] = until_look.map(|due| {
                due.map_or(Duration::MAX, |(after, last)| after.saturating_sub(last.elapsed()))
            });
            match timeout(gate_in.min(token_in), news.recv()).await.ok().flatten() {
                None if gate_in < token_in => self.look_at_gate().await?,
                None => self.look_at_token().await?,
                Some(News::Lost) => {
                    self.has_failed_try |= has_accepted;
                    self.look_at_token().await?;
                }
                Some(News::Missed) => {
                    self.open_tries -= 1;
                    (has_accepted, self.has_failed_try) = (false, false);
                }
                Some(News::Offer(source, joined, acceptance)) => {
                    self.yield_to_older(self.preferred_elsewhere(&source), SUSPECT_AFTER / 2).await;
                    // A restore keeps the gates shut for a timeout, and ends the waits in line.
                    if joined >= self.seen.at + longest / 2 {
                        self.look_at_gate().await?;
                    }
                    // The try's stamp must lie within the life of any use of the token.
                    if !self.is_in_doubt() || self.unused_at.elapsed() >= 2 * look_every {
                        self.look_at_token().await?;
                    }
                    if self.caller.may_take().await {
                        self.open_tries += 1;
                        has_accepted = true;
                        _ = acceptance.send(());
                    }
                }
            }
        }
    }

    /// The keys that the pop prefers to `offered`, and of whose offers its leader knows nothing.
    fn preferred_elsewhere(&self, offered: &Source) -> Vec<Source> {
        let leader_of = |source: &Source| self.waiters.leader_of(self.waiters.shard_of(source));
        let preferred = self.request.pop.sources().take_while(|source| source != offered);
        preferred.filter(|source| leader_of(source) != leader_of(offered)).collect()
    }

    /// Waits until the older waiters to whom these keys' elements are on offer have been served.
    pub(super) fn yield_to_older(
        &self,
        sources: Vec<Source>,
        longest: Duration,
    ) -> impl Future<Output = ()> + use<> {
        let mut questions = JoinSet::new();
        for (shard, sources) in self.waiters.by_shard(sources) {
            questions.spawn(self.waiters.clone().yield_at(shard, sources, self.since));
        }
        async move { _ = timeout(longest, questions.join_all()).await }
    }

    fn look_every(&self) -> Duration {
        LOOK_EVERY.min(self.life() / 2)
    }

    /// Renews [`Call::unused_at`].
    async fn look_at_token(&mut self) -> Result<(), Interruption> {
        if !self.is_in_doubt() {
            self.unused_at = Uptime::now();
            return Ok(());
        }
        let (asked, is_used) = self.read(blocking::is_token_used(&self.attempt)).await;
        if is_used != Reply::Int(0) {
            return Err(Interruption::Served);
        }
        if self.may_be_forgotten() {
            return Err(Interruption::Forgotten);
        }
        self.unused_at = asked;
        Ok(())
    }

    /// Fails if a restore may have begun since the first try.
    pub(super) async fn look_at_gate(&mut self) -> Result<(), Interruption> {
        let shards = self.client().map().shards();
        let gate = Gate::new(self.attempt.keys[0].shard(shards), shards);
        let (asked, reply) = self.read(gate.state()).await;
        let gate = Inspection::from_reply(&reply).map(|inspection| inspection.state);
        let seen = &self.seen;
        if gate.is_none_or(GateState::is_incomplete) || seen.gate.is_some() && seen.gate != gate {
            return Err(Interruption::Failed(RESTORING));
        }
        let is_late = seen.gate.is_none() && seen.at.elapsed() >= self.client().request_timeout();
        if is_late && gate != Some(GateState::Unused) {
            return Err(Interruption::Failed(MAY_HAVE_MISSED_RESTORE));
        }
        self.seen = Sighting { gate, at: asked };
        Ok(())
    }

    /// Also gives a time before the read.
    async fn read(&self, command: Command) -> (Uptime, Reply) {
        loop {
            let asked = Uptime::now();
            if let Some(reply) = final_reply(self.client().submit(command.clone()).await) {
                return (asked, Reply::decode(&reply));
            }
            sleep(RETRY_AFTER).await;
        }
    }
}

/// A pop's place in the line for one key.
struct Place {
    waiters: Arc<Waiters>,
    wait: Wait,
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
                Answer::Clear | Answer::Leads => return Err(None),
                Answer::Missed => _ = self.news.send(News::Missed).await,
                Answer::Offer => {
                    let (acceptance, is_accepted) = oneshot::channel();
                    let source = self.wait.source.clone();
                    _ = self.news.send(News::Offer(source, joined, acceptance)).await;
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
