//! Takes a read that may wait from its first try to its answer, on its caller's node.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use onetrip_commands::stream_reads::{BlockingRead, still_waits};
use onetrip_commands::{Command, Once, Reply, blocking, late};
use onetrip_driver::{Client, Error, Sent, Uptime, moment};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::lobby::{Lobby, Place};
use crate::node::Node;
use crate::queues::{Caller, PopEvent, RETRY_AFTER, Waiters};
use crate::sighting::Sighting;

/// What `$` stood for is kept for a read's repeats for no longer than this beyond a token's life.
const LONGEST_NOTE: Duration = Duration::from_secs(3_600);
/// A wait that ends sooner need not read its shard's gate.
const FIRST_LOOK_AFTER: Duration = Duration::from_secs(1);
/// However short its token's life, a read is tried no more often than this without a signal.
const SHORTEST_SLEEP: Duration = Duration::from_millis(500);
const UNANSWERED: &str = "the stream's shard did not answer";
const FORGOTTEN: &str = "this node was out of touch for longer than the ONCE token is kept";

/// A read as a connection has received it.
pub struct ReadRequest {
    /// The command.
    pub read: BlockingRead,
    /// What its tries run under.
    pub token: Option<Once>,
    /// What all its sends have in common, if it may be repeated.
    pub repeats_share: Option<Once>,
    /// What its `$` stands for, once a send on this connection has found that out.
    pub ids: Arc<OnceLock<Reply>>,
    /// That of its user.
    pub client: Client,
    /// Its first try's deadline counts from this.
    pub sent: Sent,
    /// In a batch: how long its earlier sends have waited.
    pub batch_age: Option<Duration>,
}

/// The reads of this node's connections that may wait for entries.
pub struct Readers {
    lobby: Arc<Lobby>,
    waiters: Arc<Waiters>,
    /// Each read has a clone until its first try is over.
    starting: Arc<()>,
}

impl Readers {
    pub(crate) fn new(node: Arc<Node>, waiters: Arc<Waiters>) -> Readers {
        Readers { lobby: Arc::new(Lobby::new(node)), waiters, starting: Arc::default() }
    }

    /// How many pops and reads are blocked. A read counts only once its `$` is fixed.
    pub fn blocked(&self) -> usize {
        self.waiters.count().saturating_sub(Arc::strong_count(&self.starting) - 1)
    }

    /// Starts a read. It deals with its connection as a blocking pop does, and counts as one.
    pub fn read(&self, request: ReadRequest) -> Result<mpsc::UnboundedReceiver<PopEvent>, Reply> {
        let (lobby, waiters) = (self.lobby.clone(), self.waiters.clone());
        let starting = self.starting.clone();
        self.waiters.start(|caller| async move {
            let began = Uptime::now();
            let (keys, group) = (request.read.keys.clone(), request.read.group.clone());
            let seen = Sighting { gate: None, at: request.sent.time() };
            let place = lobby.enter(keys, group).await;
            let mut call = Call { place, caller, request, began, seen };
            let mut answer = call.first_try().await.unwrap_or_else(|error| error);
            if still_waits(&answer) {
                drop(starting);
                answer = call.wait(&waiters).await.unwrap_or_else(|error| error);
            }
            drop(call.place);
            call.caller.hand_over(Ok(answer)).await;
        })
    }
}

struct Call {
    request: ReadRequest,
    caller: Caller,
    place: Place,
    began: Uptime,
    seen: Sighting,
}

async fn submit(client: &Client, command: Command, sent: Sent) -> Result<Reply, Reply> {
    Ok(Reply::decode(&client.submit_sent_at(command, sent).await?.reply))
}

impl Call {
    fn time_left(&self) -> Duration {
        let waited = self.began.elapsed() + self.request.batch_age.unwrap_or_default();
        self.request.read.timeout.unwrap_or(Duration::MAX).saturating_sub(waited)
    }

    async fn attempt(
        &mut self,
        token: Option<&Once>,
        waits: bool,
        sent: Sent,
    ) -> Result<Reply, Reply> {
        let attempt = self.request.read.attempt(token, waits, moment())?;
        self.place.try_with(submit(&self.request.client, attempt, sent)).await
    }

    fn keep_ids(&mut self, reply: Reply) -> Reply {
        if still_waits(&reply) {
            self.request.read.set_ids(self.request.ids.get_or_init(|| reply.clone()));
        }
        reply
    }

    /// The reply of a try that is like the first send's, whichever send this is.
    async fn first_try(&mut self) -> Result<Reply, Reply> {
        let (token, sent) = (self.request.token.clone(), self.request.sent);
        if !self.request.read.needs_ids() {
            return self.attempt(token.as_ref(), true, sent).await;
        }
        let Some(shared) = self.request.repeats_share.clone() else {
            let reply = self.attempt(None, true, sent).await?;
            return Ok(self.keep_ids(reply));
        };
        let ids = match self.request.ids.get().cloned() {
            // So long a wait may have outlived its note.
            Some(ids) if self.request.batch_age >= Some(LONGEST_NOTE) => {
                self.note_ids(&shared, &ids).await?
            }
            Some(ids) => ids,
            None => {
                let ReadRequest { read, client, .. } = &self.request;
                let last_ids = submit(client, read.last_ids(moment())?, sent).await?;
                if !still_waits(&last_ids) {
                    return Ok(last_ids);
                }
                self.note_ids(&shared, &last_ids).await?
            }
        };
        if !still_waits(&self.keep_ids(ids.clone())) {
            return Ok(ids);
        }
        self.attempt(token.as_ref(), true, sent).await
    }

    /// Gives the ids that the first send has noted, since a repeat must not pass over the entries
    /// that have come since.
    async fn note_ids(&self, shared: &Once, ids: &Reply) -> Result<Reply, Reply> {
        let ReadRequest { read, client, sent, .. } = &self.request;
        let wait = read.timeout.unwrap_or(LONGEST_NOTE).min(LONGEST_NOTE);
        let life_ms = client.longest_once_ttl_ms().max(shared.ttl_ms) + wait.as_millis() as u64;
        let attempt = read.attempt(Some(shared), true, moment())?;
        submit(client, blocking::note(&attempt, "ids", ids, life_ms), *sent).await
    }

    /// The token's life, also if another send has used it under a lower setting.
    fn token_life(&self) -> Option<Duration> {
        let kept_ms = self.request.token.as_ref()?.ttl_ms;
        let life = Duration::from_millis(kept_ms - late::grace_ms(kept_ms));
        Some(life.min(self.request.client.once_ttl()))
    }

    /// Ends when the next try is due and may be made.
    async fn pause(&mut self, has_failed: bool) -> Result<(), &'static str> {
        let client = self.request.client.clone();
        if has_failed {
            sleep(RETRY_AFTER).await;
        } else {
            // With its gate known, a wait can outlast an outage even if there was once a restore.
            if self.seen.gate.is_none() && self.began.elapsed() >= FIRST_LOOK_AFTER {
                self.seen.renew(&client, &self.request.read.keys[0]).await?;
            }
            let look_at_token = self.token_life().map(|life| (life / 2).max(SHORTEST_SLEEP));
            self.place.sleep(self.time_left().min(look_at_token.unwrap_or(Duration::MAX))).await;
        }
        // A group must deliver nothing to a caller that is known to have gone.
        while !self.caller.may_take().await {
            sleep(RETRY_AFTER).await;
        }
        if self.seen.at.elapsed() >= client.request_timeout() / 2 {
            self.seen.renew(&client, &self.request.read.keys[0]).await?;
        }
        Ok(())
    }

    /// This node may have been held up for any length of time, so each try is bound by what the
    /// last one has shown: that its token was unused, and that no restore had begun.
    async fn wait(&mut self, waiters: &Waiters) -> Result<Reply, Reply> {
        if self.time_left().is_zero() && self.request.token.is_none() {
            return Ok(Reply::NilArray);
        }
        let (token, caller) = (self.request.token.clone(), self.caller.clone());
        let (client, is_in_group) =
            (self.request.client.clone(), self.request.read.group.is_some());
        let interruption = waiters.interruption(&caller, self.request.batch_age.is_some());
        tokio::pin!(interruption);
        // Another send may yet be served.
        let may_be_repeated = token.is_some() || self.request.batch_age.is_some();
        let stopped = if may_be_repeated { Error::Unknown } else { Error::TryAgain };
        let longest = self.time_left().saturating_add(client.request_timeout());
        let answer_by = Uptime::now() + longest;
        let overdue = sleep(longest);
        tokio::pin!(overdue);
        let (mut unused_at, mut has_failed) = (self.request.sent.time(), false);
        loop {
            tokio::select! {
                biased;
                why = &mut interruption => return Err(stopped(why).into()),
                () = &mut overdue => return Err(stopped(UNANSWERED).into()),
                paused = self.pause(has_failed) => paused.map_err(stopped)?,
            }
            // Its stamp must lie within the life of any use of the token.
            let (asked, waits) = (Uptime::now(), !self.time_left().is_zero());
            let stamped = self.token_life().map_or(asked, |life| asked.min(unused_at + life));
            client.check_deadline(Sent::after(stamped)).map_err(|_| stopped(FORGOTTEN))?;
            let before_restore = self.seen.at + client.request_timeout();
            let sent = Sent::after(stamped).until(Some(before_restore.min(answer_by)));
            let outcome = tokio::select! {
                biased;
                outcome = self.attempt(token.as_ref(), waits, sent) => outcome,
                () = &mut overdue => {
                    let stopped = if is_in_group { Error::Unknown } else { stopped };
                    return Err(stopped(UNANSWERED).into());
                }
            };
            has_failed = outcome.is_err();
            match outcome {
                Ok(reply) if !still_waits(&reply) => return Ok(reply),
                Ok(_) => {
                    unused_at = asked;
                    // Only a write is kept from running later than that.
                    if Uptime::now() < before_restore {
                        self.seen.at = asked;
                    }
                }
                // With no token, a second try could be given other entries than one that has run.
                Err(Reply::Error(text)) if is_in_group && !text.starts_with("TRYAGAIN") => {
                    return Err(Reply::Error(text));
                }
                Err(_) => {}
            }
        }
    }
}
