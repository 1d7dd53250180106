//! Takes a read that may wait from its first try to its answer, on its caller's node.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use onetrip_commands::stream_reads::{BlockingRead, still_waits};
use onetrip_commands::{Command, Once, Reply, blocking};
use onetrip_driver::{Client, Error, Sent, Uptime, moment};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::lobby::{Lobby, Place};
use crate::node::Node;
use crate::queues::{Caller, PopEvent, RETRY_AFTER, Waiters};

/// What `$` stood for is kept for a read's repeats for no longer than this beyond a token's life.
const LONGEST_NOTE_MS: u64 = 3_600_000;

/// A read as a connection has received it.
pub struct ReadRequest {
    /// The command.
    pub read: BlockingRead,
    /// What its tries run under.
    pub token: Option<Once>,
    /// What all its sends have in common, if it may be repeated and its user may write.
    pub repeats_share: Option<Once>,
    /// What its `$` stands for, once a send on this connection has found that out.
    pub ids: Arc<OnceLock<Reply>>,
    /// That of its user.
    pub client: Client,
    /// Its first try's deadline counts from this.
    pub sent: Sent,
    /// As [`PopRequest::batch_age`](crate::PopRequest::batch_age).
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
            let mut call = Call { place: lobby.enter(keys, group).await, caller, request, began };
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
        self.request.ids.get().inspect(|ids| self.request.read.set_ids(ids));
        if !self.request.read.needs_ids() {
            return self.attempt(token.as_ref(), true, sent).await;
        }
        let reply = self.attempt(None, true, sent).await?;
        let Some(shared) = self.request.repeats_share.clone().filter(|_| still_waits(&reply))
        else {
            return Ok(self.keep_ids(reply));
        };
        // A repeat must not pass over the entries that have come since the first send.
        let ReadRequest { read, client, .. } = &self.request;
        let wait_ms = read.timeout.map_or(LONGEST_NOTE_MS, |it| it.as_millis() as u64);
        let life_ms = client.longest_once_ttl_ms() + wait_ms.min(LONGEST_NOTE_MS);
        let note =
            blocking::note(&read.attempt(Some(&shared), true, moment())?, "ids", &reply, life_ms);
        let first = submit(client, note, Sent::own_work()).await?;
        let first = self.keep_ids(first);
        if !still_waits(&first) || first == reply && token.is_none() {
            return Ok(first);
        }
        self.attempt(token.as_ref(), true, Sent::own_work()).await
    }

    async fn wait(&mut self, waiters: &Waiters) -> Result<Reply, Reply> {
        if self.time_left().is_zero() && self.request.token.is_none() {
            return Ok(Reply::NilArray);
        }
        let (token, caller) = (self.request.token.clone(), self.caller.clone());
        let interruption = waiters.interruption(&caller, self.request.batch_age.is_some());
        tokio::pin!(interruption);
        // Another send may yet be served.
        let may_be_repeated = token.is_some() || self.request.batch_age.is_some();
        let stopped = if may_be_repeated { Error::Unknown } else { Error::TryAgain };
        let mut failing_since = None;
        loop {
            let left = self.time_left();
            let pause = async {
                match failing_since {
                    Some(_) => sleep(RETRY_AFTER).await,
                    None => self.place.sleep(left).await,
                }
                // A group must deliver nothing to a caller that is known to have gone.
                while !caller.may_take().await {
                    sleep(RETRY_AFTER).await;
                }
            };
            tokio::select! {
                biased;
                why = &mut interruption => return Err(stopped(why).into()),
                () = pause => {}
            }
            let waits = !self.time_left().is_zero();
            let error = match self.attempt(token.as_ref(), waits, Sent::own_work()).await {
                Ok(reply) if !still_waits(&reply) => return Ok(reply),
                Ok(_) => {
                    failing_since = None;
                    continue;
                }
                Err(error) => error,
            };
            // With no token, a second try could be given other entries than one that has run.
            let may_have_run =
                matches!(&error, Reply::Error(text) if !text.starts_with("TRYAGAIN"));
            let failing_for = failing_since.get_or_insert_with(Uptime::now).elapsed();
            if may_have_run && self.request.read.group.is_some()
                || !waits && failing_for >= self.request.client.request_timeout()
            {
                return Err(error);
            }
        }
    }
}
