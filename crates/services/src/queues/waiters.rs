//! Takes a blocking pop from its first try to its answer, on its caller's node.

use std::collections::BTreeSet;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::blocking::BlockingPop;
use onetrip_commands::restore::Gate;
use onetrip_commands::{Command, Once, Release, Reply, blocking, custody, late, limits};
use onetrip_driver::{Client, Error, Outcome, Sent, Uptime, moment};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::version::Version;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};

use super::caller::{Caller, PopEvent, PopRequest, PopToken};
use super::debts::{Debt, Debts};
use super::insisting::{insist, put_back, unless_error};
use super::unlisted::Unlisted;
use crate::node::Node;
use crate::sighting::Sighting;

pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(100);
/// The packages take a node that is silent for much longer to be dead.
const LONGEST_WAIT_IN_BATCH: Duration = Duration::from_secs(10);
/// For so long a pop tries to learn what it has taken, and then to put that back.
pub(super) const PERSISTENCE: Duration = Duration::from_millis(limits::PUT_BACK_MS);
/// A shard that stays down leaves ever more pops in doubt. Beyond so many, they persist only for as
/// long as a loan usually lasts.
const PERSISTING_POPS: usize = 20_000;
/// The packages look for these words.
const STILL_WAITING: &str = "still waiting";
const STOPPING: &str = "this node is shutting down; use another";
pub(super) const OUT_OF_TOUCH: &str = "this node was out of touch as the wait ended";
const FORGOTTEN: &str = "this node was out of touch for so long that the pop's token may be gone";
const DEPOSITED: &str = "WRONGTYPE the key holds a value of another type; what the pop has taken \
                         is kept, and goes back once that value has gone";

/// The reply of a command that has run. `None` if it may be worth repeating.
pub(crate) fn final_reply(outcome: Outcome) -> Option<Bytes> {
    Some(outcome.ok()?.reply).filter(|reply| *reply != Gate::refusal())
}

/// Uses up the pop's token, unless a try has.
fn closing(attempt: &Command) -> Command {
    attempt.refused_with(&blocking::ENDED).expect("it has a token")
}

/// A put-back's token outlasts every send that can have found the pop's, which is kept so long.
fn undo_life_ms(kept_ms: u64) -> u64 {
    kept_ms.saturating_add(limits::PUT_BACK_MS)
}

fn has_ended(reply: &Bytes) -> bool {
    *reply == blocking::ENDED.encode()
}

/// The blocking pops of this node's connections.
pub struct Waiters {
    pub(super) node: Arc<Node>,
    /// Where each shard's leader is thought to be.
    pub(super) leaders: Vec<watch::Sender<NodeId>>,
    pub(crate) debts: Arc<Debts>,
    last_serial: AtomicU64,
    count: AtomicUsize,
    persisting: Semaphore,
    /// How many stops are in force.
    stops: watch::Sender<usize>,
}

/// One pop that is under way.
pub(super) struct Call {
    pub waiters: Arc<Waiters>,
    pub request: PopRequest,
    pub attempt: Command,
    /// The cluster's as it began.
    release: Release,
    /// How long its token is kept.
    kept_ms: u64,
    pub since: (u64, u64),
    pub caller: Caller,
    /// Whatever has used the token did so after this time.
    pub unused_at: Uptime,
    /// How many tries may have run whose replies have not come.
    pub open_tries: usize,
    /// Its first try has found nothing.
    pub has_missed: bool,
    pub debt: Debt,
    pub seen: Sighting,
    pub unlisted: Unlisted,
}

/// What ends a wait, other than an element.
pub(super) struct Limits<'a> {
    pub began: Uptime,
    pub longest: Duration,
    /// Tells the caller that the pop waits, and gives the reason if it must stop.
    pub interruption: Pin<&'a mut (dyn Future<Output = &'static str> + Send)>,
}

impl Limits<'_> {
    pub fn left(&self) -> Duration {
        self.longest.saturating_sub(self.began.elapsed())
    }
}

/// How a wait has ended: with the outcome of a try, or without.
pub(super) type Ending = Result<Result<Bytes, Error>, Interruption>;

/// Why a wait has ended without a reply. A try may still be on its way then.
pub(super) enum Interruption {
    TimedOut,
    Failed(&'static str),
    /// The token has a reply.
    Served,
    /// It has none, but may have had one.
    Forgotten,
}

impl Waiters {
    pub(crate) fn new(node: Arc<Node>) -> Waiters {
        let map = node.client.map();
        let guess = |shard| node.owner(shard).unwrap_or(map.owners(shard)[0]);
        let leaders = (0..map.shards()).map(|shard| watch::Sender::new(guess(shard))).collect();
        let (debts, last_serial, count, stops) = Default::default();
        Waiters {
            node,
            leaders,
            debts,
            last_serial,
            count,
            persisting: Semaphore::new(PERSISTING_POPS),
            stops,
        }
    }

    /// Starts a pop, in a task of its own, since it must tidy up after a caller that has gone.
    pub fn pop(
        self: &Arc<Self>,
        request: PopRequest,
    ) -> Result<mpsc::UnboundedReceiver<PopEvent>, Reply> {
        let client = &self.node.client;
        let release = client.version().release();
        let once = request.token.shared().cloned().unwrap_or_else(|| {
            let token = blocking::drawn_token(self.node.identity.node, &rand::random::<[u8; 16]>());
            Once::with_life(token, client.longest_once_ttl_ms())
        });
        let mut attempt = request.pop.attempt(&once, moment())?;
        if !matches!(request.token, PopToken::OfApplication(_)) {
            request.pop.lend(&mut attempt, self.node.identity.node, release);
        }
        let serial = self.last_serial.fetch_add(1, Relaxed);
        let call = |caller| Call {
            waiters: self.clone(),
            debt: self.debts.entry(serial, &attempt.keys),
            attempt,
            release,
            kept_ms: once.ttl_ms,
            since: (client.date_ms(), serial),
            caller,
            unused_at: request.sent.time(),
            open_tries: 0,
            has_missed: false,
            unlisted: Unlisted::default(),
            seen: Sighting { gate: None, at: request.sent.time() },
            request,
        };
        self.start(|caller| {
            let mut call = call(caller);
            async move { call.run().await }
        })
    }

    /// Runs a command that may wait, and counts it meanwhile.
    pub(crate) fn start<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        run: impl FnOnce(Caller) -> F,
    ) -> Result<mpsc::UnboundedReceiver<PopEvent>, Reply> {
        let (sender, events) = mpsc::unbounded_channel();
        let (run, waiters) = (run(Caller(sender)), self.clone());
        // It is held until the pop is counted, so that no stop can miss it.
        let stops = self.stops.borrow();
        if *stops > 0 {
            return Err(Error::TryAgain(STOPPING).into());
        }
        self.count.fetch_add(1, Relaxed);
        tokio::spawn(async move {
            run.await;
            waiters.count.fetch_sub(1, Relaxed);
        });
        Ok(events)
    }

    /// Tells the caller that its command waits, and gives the reason if that must stop.
    pub(crate) fn interruption(
        &self,
        caller: &Caller,
        is_in_batch: bool,
    ) -> impl Future<Output = &'static str> + use<> {
        let time_to_repeat = sleep(if is_in_batch { LONGEST_WAIT_IN_BATCH } else { Duration::MAX });
        let (caller, mut stops) = (caller.clone(), self.stops.subscribe());
        async move {
            tokio::select! {
                biased;
                why = caller.gives_up() => why,
                () = async { _ = stops.wait_for(|&stops| stops > 0).await } => STOPPING,
                () = time_to_repeat => STILL_WAITING,
            }
        }
    }

    /// Makes sure that the pop takes nothing from now on, and puts back what it has taken. Its
    /// caller must never have got a reply, nor ask for one again.
    pub async fn give_up(
        &self,
        pop: &BlockingPop,
        once: &Once,
        sent: Sent,
    ) -> Result<Reply, Reply> {
        let client = &self.node.client;
        let run = |command| async move {
            unless_error(client.submit_despite_full_disks(command, sent).await?.reply)
        };
        let attempt = pop.attempt(once, moment())?;
        let giving_up = async {
            let reply = run(closing(&attempt)).await?;
            // Without a loan, an earlier release may have put it back already, under another token.
            if !blocking::has_loan(&reply) {
                return Ok(Reply::OK);
            }
            let parts = pop.undo(&attempt, &reply, undo_life_ms(once.ttl_ms));
            let left = put_back(&parts, run).await?;
            if left.is_empty() {
                return Ok(Reply::OK);
            }
            run(custody::deposit(left)).await?;
            Err(Reply::error(DEPOSITED))
        };
        let keys = Vec::from_iter(pop.sources().map(|source| source.key));
        tokio::select! {
            biased;
            never = self.announce_return(&keys) => match never {},
            outcome = giving_up => outcome,
        }
    }

    /// How many pops are under way.
    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }

    /// Ends every wait, and takes no more pops.
    pub fn stop(&self) {
        self.stops.send_modify(|stops| *stops += 1);
    }

    /// Ends every wait, and takes no pop for so long.
    pub fn stop_for(self: &Arc<Self>, time: Duration) {
        self.stop();
        let waiters = self.clone();
        tokio::spawn(async move {
            sleep(time).await;
            waiters.stops.send_modify(|stops| *stops -= 1);
        });
    }
}

impl Call {
    pub fn client(&self) -> &Client {
        &self.waiters.node.client
    }

    /// Whether only the token can say if the pop has taken anything.
    pub fn is_in_doubt(&self) -> bool {
        self.open_tries > 0 || self.request.token.shared().is_some()
    }

    /// Must be called before a try can run.
    pub fn note_debt(&self) {
        self.debt.set((self.open_tries > 0 || !self.has_missed).then_some(self.unused_at));
    }

    /// The token's life, also if another send has used it under a lower setting.
    pub fn life(&self) -> Duration {
        let life_ms = self.kept_ms - late::grace_ms(self.kept_ms);
        self.client().once_ttl().min(Duration::from_millis(life_ms))
    }

    /// Whether a token that was just found unused may have been used, and dropped since.
    pub fn may_be_forgotten(&self) -> bool {
        self.unused_at.elapsed().as_millis() as u64 >= late::kept_ms(self.life().as_millis() as u64)
    }

    async fn run(&mut self) {
        self.note_debt();
        let ending = self.try_and_wait().await;
        self.debt.set(Some(self.unused_at));
        // A repeat may still be waiting elsewhere.
        let spares_token =
            matches!(ending, Err(Interruption::Forgotten)) && self.request.token.may_be_repeated();
        let failure = match ending {
            Ok(answer) => return self.answer(answer).await,
            Err(Interruption::Failed(why)) if self.request.token.may_be_repeated() => {
                if self.caller.hand_over(Err(Error::Unknown(why))).await
                    || self.request.token.may_be_repeated()
                {
                    return;
                }
                None
            }
            Err(Interruption::Failed(why)) => Some(Error::TryAgain(why)),
            Err(_) => None,
        };
        self.leave_lines();
        let close = self.close(spares_token);
        tokio::pin!(close);
        match timeout(self.client().request_timeout(), &mut close).await {
            Ok(Ok(reply)) if has_ended(&reply) => self.answer(failure.map_or(Ok(reply), Err)).await,
            Ok(answer) => self.answer(answer).await,
            Err(_) => {
                let error = Error::Unknown("the shard did not end the wait in time");
                if let (_, Ok(reply)) = tokio::join!(self.caller.hand_over(Err(error)), close) {
                    self.put_back(&reply).await;
                }
            }
        }
    }

    async fn try_and_wait(&mut self) -> Ending {
        let batch_age = self.request.batch_age;
        let interruption = pin!(self.waiters.interruption(&self.caller, batch_age.is_some()));
        let waited_ms = match batch_age.unwrap_or_default().as_millis() as u64 {
            1.. if self.request.follows_a_pop => {
                self.since.0.saturating_sub(self.began_ms().await?)
            }
            age_ms => age_ms,
        };
        self.since.0 = self.since.0.saturating_sub(waited_ms);
        let longest = self.request.pop.timeout.unwrap_or(Duration::MAX);
        let left = longest.saturating_sub(Duration::from_millis(waited_ms));

        let mut limits = Limits { began: Uptime::now(), longest: left, interruption };
        let ending = match self.client().version().has(Version::V0_7) {
            true => self.try_and_wait_in_line(&mut limits).await,
            false => self.try_and_wait_unlisted(&mut limits).await,
        };
        if matches!(ending, Err(Interruption::Failed(STILL_WAITING))) && self.request.follows_a_pop
        {
            _ = timeout(LONGEST_WAIT_IN_BATCH / 5, self.began_ms()).await;
        }
        ending
    }

    pub async fn try_now(&mut self, attempt: Command, sent: Sent) -> Ending {
        let outcome = self.client().submit_sent_at(attempt, sent).await;
        self.ending_by(outcome)
    }

    /// For the outcome of a try of its own.
    pub fn ending_by(&mut self, outcome: Outcome) -> Ending {
        if let Err(Error::Unknown(why)) = outcome {
            self.open_tries += 1;
            return Err(Interruption::Failed(why));
        }
        Ok(outcome.map(|done| done.reply))
    }

    /// When the pop began to wait, according to the first of its sends that has asked this.
    async fn began_ms(&self) -> Result<u64, Interruption> {
        let wait_ms = self.request.pop.timeout.unwrap_or_default().as_millis() as u64;
        let life_ms = self.client().longest_once_ttl_ms().saturating_add(wait_ms);
        let note =
            blocking::note(&self.attempt, "began", &Reply::Int(self.since.0 as i64), life_ms);
        let note = if self.release >= Release::V0_7 { blocking::nameless(note) } else { note };
        let reply = final_reply(self.client().submit_sent_at(note, Sent::own_work()).await);
        match reply.as_ref().map(Reply::decode) {
            Some(Reply::Int(began_ms)) => Ok(began_ms as u64),
            _ => Err(Interruption::Failed("the shard did not say when the wait began")),
        }
    }

    /// Uses up the token, unless a try has. Either way it gives the one reply that counts.
    async fn close(&self, spares_token: bool) -> Result<Bytes, Error> {
        if !self.is_in_doubt() {
            return Ok(blocking::ENDED.encode());
        }
        let permit = self.waiters.persisting.try_acquire();
        let until = Uptime::now()
            + if permit.is_ok() { PERSISTENCE } else { Duration::from_millis(limits::LOAN_MS) };
        let ask = async |command| {
            insist(&self.waiters.node, command, until).await.ok_or(Error::Unknown(FORGOTTEN))
        };
        let closing = closing(&self.attempt);
        let reply = if spares_token { blocking::ENDED.encode() } else { ask(closing).await? };
        if !has_ended(&reply) || !(spares_token || self.may_be_forgotten()) {
            return Ok(reply);
        }
        // A wait that has spanned the finalizing may have had tries of both releases.
        let releases = BTreeSet::from([self.release, self.client().version().release()]);
        for release in releases.into_iter().filter(|_| self.open_tries > 0) {
            let (attempt, node) =
                (self.attempt.clone().under(release), self.waiters.node.identity.node);
            let reply = ask(custody::receipt(&attempt, node, self.since, &blocking::ENDED)).await?;
            if !has_ended(&reply) {
                return Ok(reply);
            }
        }
        Err(Error::Unknown(FORGOTTEN))
    }

    async fn answer(&self, answer: Result<Bytes, Error>) {
        let told = answer.clone().map(|reply| blocking::answer_of(&reply));
        if !self.caller.hand_over(told).await
            && let Ok(reply) = answer
        {
            self.put_back(&reply).await;
        }
    }

    /// Returns what the pop has taken, unless a repeat may come for it.
    async fn put_back(&self, reply: &Bytes) {
        let PopRequest { pop, token, .. } = &self.request;
        // Another send of a batch may have put it back, up to a token's life before this one came.
        let from = token.shared().map_or_else(Uptime::now, |_| self.unused_at);
        if token.may_be_repeated() {
            return;
        }
        let run = |command| async move {
            let reply = insist(&self.waiters.node, command, from + PERSISTENCE).await;
            if reply.as_ref().is_none_or(|it| Reply::decode(it).is_error()) {
                tracing::warn!("could not put back an element whose caller had gone");
            }
            Ok(reply.unwrap_or_default())
        };
        let parts = pop.undo(&self.attempt, reply, undo_life_ms(self.kept_ms));
        if let Ok(left @ [_, ..]) = put_back(&parts, run).await {
            _ = run(custody::deposit(left)).await;
        }
    }
}
