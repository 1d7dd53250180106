//! Takes a blocking pop from its first try to its answer, on its caller's node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::blocking::{self, BlockingPop};
use onetrip_commands::restore::Gate;
use onetrip_commands::{Command, Once, Reply};
use onetrip_driver::{Error, Outcome, Sent, Uptime, moment};
use onetrip_protocol::ids::{NodeId, ShardId};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::message::{Answer, Message, Wait};
use crate::node::Node;

pub(super) const RETRY_AFTER: Duration = Duration::from_millis(100);
/// How much later than its deadline a command is taken to be over, since clocks differ in speed.
const DEADLINE_MARGIN: Duration = Duration::from_secs(1);
/// The packages take a node that is silent for much longer to be dead.
const LONGEST_WAIT_IN_BATCH: Duration = Duration::from_secs(10);
/// They look for these words.
const STILL_WAITING: &str = "still waiting";
const STOPPING: &str = "this node is shutting down; use another";

/// The reply of a command that has run. `None` if it may be worth repeating.
pub(super) fn final_reply(outcome: Outcome) -> Option<Bytes> {
    Some(outcome.ok()?.reply).filter(|reply| *reply != Gate::refusal())
}

fn has_ended(reply: &Bytes) -> bool {
    *reply == blocking::ENDED.encode()
}

/// The blocking pops of this node's connections.
pub struct Waiters {
    node: Arc<Node>,
    /// Where each shard's leader is thought to be.
    leaders: Mutex<BTreeMap<ShardId, NodeId>>,
    last_serial: AtomicU64,
    count: AtomicUsize,
    is_stopping: watch::Sender<bool>,
}

/// One pop that is under way.
struct Call {
    pop: BlockingPop,
    attempt: Command,
    since: (u64, u64),
    waited: Option<Duration>,
    /// The token is the caller's, who may repeat the pop elsewhere to learn what it took.
    may_be_repeated: bool,
    caller: oneshot::Sender<Result<Bytes, Error>>,
}

/// Why a wait has ended without a reply. A pop may still be on its way then.
enum Interruption {
    TimedOut,
    Failed(&'static str),
}

impl Waiters {
    pub(crate) fn new(node: Arc<Node>) -> Waiters {
        let (leaders, last_serial, count, is_stopping) = Default::default();
        Waiters { node, leaders, last_serial, count, is_stopping }
    }

    /// Runs a pop that was sent no earlier than `sent`, and gives its encoded reply. Dropping the
    /// future says that the caller has gone.
    ///
    /// A pop in a batch gives how long its earlier sends have `waited`. It is told now and then to
    /// repeat itself, which shows its caller that the node is alive.
    pub async fn pop(
        self: Arc<Self>,
        pop: BlockingPop,
        once: Option<Once>,
        sent: Sent,
        waited: Option<Duration>,
    ) -> Result<Bytes, Error> {
        let may_be_repeated = once.is_some();
        let attempt = match pop.attempt(&once.unwrap_or_else(|| self.fresh_token()), moment()) {
            Ok(attempt) => attempt,
            Err(error) => return Ok(error.encode()),
        };
        let waited_ms = waited.map_or(0, |waited| waited.as_millis() as u64);
        let since = (
            self.node.client.date_ms().saturating_sub(waited_ms),
            self.last_serial.fetch_add(1, Relaxed),
        );
        let (caller, answer) = oneshot::channel();
        // A task of its own, since it must tidy up after a caller that has gone.
        tokio::spawn(async move {
            self.count.fetch_add(1, Relaxed);
            self.run(Call { pop, attempt, since, waited, may_be_repeated, caller }, sent).await;
            self.count.fetch_sub(1, Relaxed);
        });
        answer.await.expect("every call is answered")
    }

    /// How many pops are under way.
    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    /// Ends every wait, now and from now on.
    pub fn stop(&self) {
        self.is_stopping.send_replace(true);
    }

    fn fresh_token(&self) -> Once {
        let token = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
        Once::with_life(token, self.node.client.longest_once_ttl_ms())
    }

    async fn run(self: &Arc<Self>, mut call: Call, sent: Sent) {
        let failure = match self.wait(&mut call, sent).await {
            Ok(answer) => return self.answer(call, answer).await,
            Err(Interruption::TimedOut) => None,
            Err(Interruption::Failed(why)) if call.may_be_repeated => {
                return self.answer(call, Err(Error::Unknown(why))).await;
            }
            Err(Interruption::Failed(why)) => Some(Error::TryAgain(why)),
        };
        // This uses up the token, unless a pop has. Either way it gives the one reply that counts.
        let close =
            self.insist(call.attempt.refused_with(&blocking::ENDED).expect("it has a token"));
        tokio::pin!(close);
        match timeout(self.node.client.request_timeout(), &mut close).await {
            Ok(Some(reply)) => {
                let failure = failure.filter(|_| has_ended(&reply));
                self.answer(call, failure.map_or(Ok(reply), Err)).await
            }
            late => {
                _ = call.caller.send(Err(Error::Unknown("the shard did not end the wait in time")));
                if late.is_err()
                    && !call.may_be_repeated
                    && let Some(reply) = close.await
                {
                    self.put_back(&call.pop, &reply).await;
                }
            }
        }
    }

    async fn wait(
        self: &Arc<Self>,
        call: &mut Call,
        sent: Sent,
    ) -> Result<Result<Bytes, Error>, Interruption> {
        let longest = call.pop.timeout.unwrap_or(Duration::MAX);
        let time_is_up = sleep(longest.saturating_sub(call.waited.unwrap_or_default()));
        let time_to_repeat = sleep(call.waited.map_or(Duration::MAX, |_| LONGEST_WAIT_IN_BATCH));
        match self.node.client.submit_sent_at(call.attempt.clone(), sent).await {
            Ok(done) if blocking::found_nothing(&done.reply) => {}
            Err(Error::Unknown(why)) => return Err(Interruption::Failed(why)),
            outcome => return Ok(outcome.map(|done| done.reply)),
        }
        let (mut lines, has_lost_line) = (JoinSet::new(), Arc::new(Notify::new()));
        for source in call.pop.sources() {
            let wait = Wait { source, since: call.since, attempt: call.attempt.clone() };
            lines.spawn(self.clone().wait_in_line(wait, has_lost_line.clone()));
        }
        let mut is_stopping = self.is_stopping.subscribe();
        tokio::select! {
            biased;
            Some(Ok(reply)) = lines.join_next() => Ok(Ok(reply)),
            reply = self.find_lost_reply(&call.attempt, &has_lost_line) => Ok(Ok(reply)),
            () = call.caller.closed() => Err(Interruption::Failed("the caller has gone")),
            _ = is_stopping.wait_for(|&is| is) => Err(Interruption::Failed(STOPPING)),
            () = time_is_up => Err(Interruption::TimedOut),
            () = time_to_repeat => Err(Interruption::Failed(STILL_WAITING)),
        }
    }

    /// Follows the key's leader until it has served the wait.
    async fn wait_in_line(self: Arc<Self>, wait: Wait, has_lost_line: Arc<Notify>) -> Bytes {
        let shard = wait.source.key.shard(self.node.client.map().shards());
        loop {
            let leader =
                *self.leaders.lock().entry(shard).or_insert_with(|| self.node.owner(shard));
            let line = self.node.line_to(leader);
            let named = match line.ask(|number| Message::Wait(number, wait.clone())).await {
                Some(Answer::Served(reply)) => return reply,
                Some(Answer::Elsewhere(named)) => named,
                None => {
                    has_lost_line.notify_one();
                    None
                }
            };
            let map = self.node.client.map();
            let next = named.or_else(|| map.owners(shard).choose(&mut rand::rng()).copied());
            // Another waiter may have found the leader meanwhile.
            if let Some(known) = self.leaders.lock().get_mut(&shard).filter(|it| **it == leader) {
                *known = next.expect("a shard has owners");
            }
        }
    }

    /// A leader whose line is lost may have run the pop, and may yet until its deadline. So the pop
    /// is repeated at once, and again after that time.
    async fn find_lost_reply(&self, attempt: &Command, has_lost_line: &Notify) -> Bytes {
        let mut is_in_doubt = false;
        loop {
            let quiet = self.node.client.request_timeout() + DEADLINE_MARGIN;
            let quiet = if is_in_doubt { quiet } else { Duration::MAX };
            is_in_doubt = timeout(quiet, has_lost_line.notified()).await.is_ok();
            match self.insist(attempt.clone()).await {
                Some(reply) if !blocking::found_nothing(&reply) => return reply,
                reply => is_in_doubt |= reply.is_none(),
            }
        }
    }

    async fn answer(&self, call: Call, answer: Result<Bytes, Error>) {
        let answer = answer.map(|it| if has_ended(&it) { Reply::NilArray.encode() } else { it });
        if let Err(Ok(reply)) = call.caller.send(answer)
            && !call.may_be_repeated
        {
            self.put_back(&call.pop, &reply).await;
        }
    }

    /// Returns what a pop has taken for a caller that will never hear of it.
    async fn put_back(&self, pop: &BlockingPop, reply: &Bytes) {
        if let Some(undo) = pop.undo(Reply::decode(reply), &self.fresh_token(), moment())
            && self.insist(undo).await.is_none_or(|reply| Reply::decode(&reply).is_error())
        {
            tracing::warn!("could not put back an element whose caller had gone");
        }
    }

    /// Repeats a command that has a token, for as long as that token surely lasts.
    async fn insist(&self, command: Command) -> Option<Bytes> {
        let began = Uptime::now();
        loop {
            let sent =
                Some(Uptime::now()).filter(|&it| it - began < self.node.client.once_ttl())?;
            let outcome = self.node.client.submit_sent_at(command.clone(), Sent::after(sent)).await;
            if let Some(reply) = final_reply(outcome) {
                return Some(reply);
            }
            sleep(RETRY_AFTER).await;
        }
    }
}
