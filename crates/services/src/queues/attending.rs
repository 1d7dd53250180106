//! A pop's time in its keys' lines, as its caller's node spends it.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::restore::{Gate, RESTORING};
use onetrip_commands::turn::{self, Wait};
use onetrip_commands::{Command, Placement};
use onetrip_driver::{Error, Pending, Sent, Uptime};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::version::Version;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::caller::Caller;
use super::following::News;
use super::waiters::{Call, Ending, Interruption, Limits, OUT_OF_TOUCH, RETRY_AFTER, final_reply};
use crate::line::Line;
use crate::message::{Answer, Guest, Message};
use crate::node::Node;

/// A node may be down for long, and every waiter tries it so often.
const ATTEND_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// A pop that has never found its keys empty waits so much longer before it holds pushes up. One
/// such hold serves all who wait, so this spaces them out.
const OVERTIME: Duration = Duration::from_millis(500);
const STUCK_AFTER: Duration = Duration::from_millis(250);
/// The ushers hear of a first try that has had no reply for so long.
const EXPECTED_AFTER: Duration = Duration::from_millis(500);
const LONGEST_LOOK_AFTER: Duration = Duration::from_secs(1);

/// What the tasks of one wait share.
struct Waiting {
    node: Arc<Node>,
    caller: Caller,
    wait: Mutex<Wait>,
    /// Every try after the first needs the consent of [`Call::follow`].
    news: mpsc::Sender<News>,
    /// No repeat will come for its places.
    has_ended: AtomicBool,
}

/// Tells an usher, as a visit is given up, if that is because the wait has ended.
struct Farewell<'a>(&'a Waiting, &'a Line, u64);

impl Drop for Farewell<'_> {
    fn drop(&mut self) {
        let Farewell(waiting, line, number) = *self;
        if waiting.has_ended.load(SeqCst) {
            line.send(&Message::Ended(number));
        }
    }
}

/// Keeps the node's usher from taking the pop for absent.
async fn announce(node: Arc<Node>, peer: NodeId, guest: Guest) {
    loop {
        let line = node.line_to(peer);
        line.wait_for_room().await;
        line.request(|number| Message::Expect(number, guest.clone())).next().await;
        sleep(ATTEND_AGAIN_AFTER).await;
    }
}

/// For the reply of a try, if others may have run too.
fn ending_with(reply: Bytes) -> Ending {
    if reply == Gate::refusal() { Err(Interruption::Failed(RESTORING)) } else { Ok(Ok(reply)) }
}

impl Call {
    pub(super) fn new_wait(&self) -> Wait {
        Wait::new(self.attempt.clone(), self.since.0).numbered(self.since.1 as u16)
    }

    /// What it is to the usher of each of its keys.
    fn guests(&self) -> impl Iterator<Item = Guest> + use<> {
        let (id, since) = (self.new_wait().id(), self.since);
        let spans_shards =
            self.attempt.placement(self.client().map().shards()) == Placement::Several;
        let sources = HashSet::<_>::from_iter(self.request.pop.sources());
        sources.into_iter().map(move |source| Guest { source, id, since, spans_shards })
    }

    pub(super) async fn try_and_wait_in_line(&mut self, limits: &mut Limits<'_>) -> Ending {
        let mut wait = self.new_wait();
        let mut first = self.client().submit_sent_at(wait.first_try(), self.request.sent);
        // A repeat may be in line already, and its try stuck behind a write that waits for it.
        let is_shared = self.request.token.shared().is_some();
        let patience = if is_shared { STUCK_AFTER } else { EXPECTED_AFTER };
        let outcome = match timeout(patience, &mut first).await {
            Ok(outcome) => outcome,
            Err(_) if is_shared => return self.wait_in_line(wait, Some(first), limits).await,
            Err(_) => {
                let _announcements = self.announce();
                first.await
            }
        };
        match outcome {
            Ok(done) if wait.note_reply(&done.reply) => {
                self.has_missed = true;
                self.wait_in_line(wait, None, limits).await
            }
            outcome => self.ending_by(outcome),
        }
    }

    /// Has the ushers expect the pop, until the tasks are dropped.
    fn announce(&self) -> JoinSet<()> {
        let (map, mut tasks) = (self.client().map(), JoinSet::new());
        for guest in self.guests() {
            for &peer in map.owners(guest.source.key.shard(map.shards())) {
                tasks.spawn(announce(self.waiters.node.clone(), peer, guest.clone()));
            }
        }
        tasks
    }

    /// `first` is the first try, if that is still under way.
    pub(super) async fn wait_in_line(
        &mut self,
        wait: Wait,
        first: Option<Pending>,
        limits: &mut Limits<'_>,
    ) -> Ending {
        let (node, caller) = (self.waiters.node.clone(), self.caller.clone());
        let ((sender, news), mut tasks) = (mpsc::channel(1), JoinSet::new());
        let (wait, has_ended) = (Mutex::new(wait), AtomicBool::new(false));
        let waiting = Arc::new(Waiting { node, caller, wait, news: sender, has_ended });
        self.guests().for_each(|guest| _ = tasks.spawn(waiting.clone().attend(guest)));
        let ending = self.follow_to_the_end(&waiting, (&mut tasks, news), first, limits).await;
        let may_return =
            matches!(ending, Err(Interruption::Failed(_))) && self.request.token.may_be_repeated();
        waiting.has_ended.store(!may_return, SeqCst);
        ending
    }

    async fn follow_to_the_end(
        &mut self,
        waiting: &Waiting,
        (tasks, mut news): (&mut JoinSet<Bytes>, mpsc::Receiver<News>),
        first: Option<Pending>,
        limits: &mut Limits<'_>,
    ) -> Ending {
        if let Some(first) = first {
            let outcome = tokio::select! {
                biased;
                Some(Ok(reply)) = tasks.join_next() => return ending_with(reply),
                outcome = first => outcome,
                Err(interruption) = self.follow(&mut news) => return Err(interruption),
            };
            match outcome {
                Ok(done) if waiting.wait.lock().note_reply(&done.reply) => self.has_missed = true,
                Ok(done) if self.open_tries > 0 => return ending_with(done.reply),
                Err(Error::TryAgain(why)) if self.open_tries > 0 => {
                    return Err(Interruption::Failed(why));
                }
                outcome => return self.ending_by(outcome),
            }
        }
        let (look, began, longest) = (self.request.pop.look(), limits.began, limits.longest);
        let overtime = if waiting.wait.lock().wants_look() { OVERTIME } else { Duration::ZERO };
        let look = timeout(limits.left().saturating_add(overtime), waiting.look_until_empty(look));
        let time_is_up = sleep(limits.left());
        let end = async {
            _ = tokio::join!(time_is_up, look);
            waiting.end(Uptime::now().min(began + longest + overtime)).await
        };
        let reply = tokio::select! {
            biased;
            Some(Ok(reply)) = tasks.join_next() => reply,
            why = &mut limits.interruption => return Err(Interruption::Failed(why)),
            Err(interruption) = self.follow(&mut news) => return Err(interruption),
            reply = end => reply.map_err(Interruption::Failed)?,
        };
        ending_with(reply)
    }

    /// Spares those behind it the ushers' patience, unless a repeat may come for its place.
    pub(super) fn leave_lines(&self) {
        let client = self.client();
        if client.version().has(Version::V0_7) && !self.request.token.may_be_repeated() {
            let id = self.new_wait().id();
            for source in self.request.pop.sources() {
                let command = turn::pass_over(&source.key, &[id], client.date_ms());
                tokio::spawn(client.submit_sent_at(command, Sent::own_work()));
            }
        }
    }
}

impl Waiting {
    /// Reads the pop's keys until it has once found them all empty.
    async fn look_until_empty(&self, look: Command) {
        let mut pause = RETRY_AFTER;
        while self.wait.lock().wants_look() {
            sleep(pause).await;
            if let Some(reply) = final_reply(self.node.client.submit(look.clone()).await) {
                self.wait.lock().note_look(&reply);
            }
            pause = LONGEST_LOOK_AFTER.min(pause + pause / 4);
        }
    }

    /// Whether a try may be made for an offer to a place that was taken at `joined`.
    async fn may_try(&self, joined: Uptime) -> bool {
        let (acceptance, is_accepted) = oneshot::channel();
        _ = self.news.send(News::Offer(joined, acceptance)).await;
        is_accepted.await.is_ok()
    }

    /// Tries until the wait, whose time was up at `ended`, has an element or its nil.
    async fn end(&self, ended: Uptime) -> Result<Bytes, &'static str> {
        let client = &self.node.client;
        self.wait.lock().note_time_up();
        loop {
            let left = client.request_timeout().saturating_sub(ended.elapsed());
            if left.is_zero() || timeout(left, self.may_try(Uptime::now())).await != Ok(true) {
                return Err(OUT_OF_TOUCH);
            }
            let attempt = self.wait.lock().next_try();
            let refusal = match client.submit_sent_at(attempt, Sent::after(ended)).await {
                Ok(done) if self.wait.lock().note_reply(&done.reply) => None,
                Ok(done) => return Ok(done.reply),
                Err(Error::TryAgain(why)) => Some(why),
                Err(Error::Unknown(why)) => return Err(why),
            };
            _ = timeout(left, self.news.send(News::Missed)).await;
            sleep(RETRY_AFTER).await;
            refusal.map_or(Ok(()), Err)?;
        }
    }

    /// Keeps the pop a guest at every node that may lead the key's shard, until one has served it.
    async fn attend(self: Arc<Self>, guest: Guest) -> Bytes {
        let (mut visits, mut visited, mut named) = (JoinSet::new(), BTreeSet::new(), None);
        loop {
            let map = self.node.client.map();
            let owners = map.owners(guest.source.key.shard(map.shards()));
            for node in owners.iter().copied().chain(named.take()) {
                if visited.insert(node) {
                    let (waiting, guest) = (self.clone(), guest.clone());
                    visits.spawn(async move { (node, waiting.visit(node, guest).await) });
                }
            }
            match timeout(ATTEND_AGAIN_AFTER, visits.join_next()).await {
                Ok(Some(Ok((_, Ok(reply))))) => return reply,
                Ok(Some(Ok((node, Err(leader))))) => {
                    visited.remove(&node);
                    named = leader;
                }
                _ => {}
            }
        }
    }

    /// The error names a leader that the map does not, if the node knows of one.
    async fn visit(&self, node: NodeId, guest: Guest) -> Result<Bytes, Option<NodeId>> {
        let line = self.node.line_to(node);
        line.wait_for_room().await;
        let joined = Uptime::now();
        let (mut asked, mut has_accepted) = (line.request(|it| Message::Attend(it, guest)), false);
        let farewell = Farewell(self, &line, asked.number);
        let named = loop {
            match asked.next().await {
                Some(Answer::Served(reply)) => return Ok(reply),
                Some(Answer::Offer) if self.may_try(joined).await => {
                    has_accepted = true;
                    line.send(&Message::Take(asked.number, self.wait.lock().next_try()));
                }
                Some(Answer::Missed) => {
                    has_accepted = false;
                    _ = self.news.send(News::Missed).await;
                }
                Some(Answer::Elsewhere(named)) => break named,
                _ => break None,
            }
        };
        drop((farewell, asked));
        if has_accepted {
            // If other news is waiting, the next regular look will do.
            _ = self.news.try_send(News::Lost);
        }
        if line.is_closed() {
            sleep(ATTEND_AGAIN_AFTER).await;
        }
        // It would hold up the line with every offer that it declined.
        while !self.caller.may_take().await {
            sleep(RETRY_AFTER).await;
        }
        Err(named)
    }
}
