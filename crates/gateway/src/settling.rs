//! Gives a batch's command one outcome, if it cannot run under a token as a command on data does.
//!
//! Everything here *settles* a value: it offers the value to a token, which keeps the first one
//! that it is offered. A read settles its reply. A send that wants to run an effect first settles a
//! random number, and has its [`Turn`] only if it gets its own back. It then settles the effect's
//! reply under that number, where the other sends look for it. If that reply is TRYAGAIN, they
//! compete for the next turn.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::{Command, Key, Once, Reply, limits};
use onetrip_driver::{Client, Sent, moment};
use tokio::time::{sleep, timeout};

use crate::replies::{is_try_again, reply_of};

/// Leaves room in the request for the token.
const SETTLED_BYTES: usize = limits::REQUEST_BYTES - 1024;
/// For how long an effect's reply waits to be settled. That goes on after it has been given.
pub const WAIT_FOR_REPORT: Duration = Duration::from_secs(2);
const REPORT_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// It is settled once any send has got to the end of its command's wait.
const WAITED: &str = "waited";
const ASK_ABOUT_A_WAIT_EVERY: Duration = Duration::from_secs(1);

/// The tokens of one place in a batch. They have the batch's token as their tag.
#[derive(Clone)]
pub struct Place {
    pub client: Client,
    pub batch: Bytes,
    pub number: usize,
    /// Of its command. A token refuses an offer with other words than its first one had.
    pub words: Arc<[Bytes]>,
    pub sent: Sent,
}

pub enum Claim {
    Won(Turn),
    /// Another send has had the turn, and has left this reply, if any.
    Lost(Option<Reply>),
}

/// The right to run an effect. Dropping it passes it on to the next send.
pub struct Turn(Option<Begun>);

/// A turn whose effect may have run. Dropping it leaves the other sends in doubt.
pub struct Begun {
    place: Place,
    holder: i64,
}

pub fn in_doubt() -> Reply {
    Reply::error("UNKNOWN an earlier send of this batch may have run this command")
}

impl Place {
    /// The tokens that all the commands of its batch share.
    pub fn header(&self) -> Place {
        Place { number: 0, words: Arc::default(), ..self.clone() }
    }

    /// The first reply that any send has got to a read, given this send's.
    pub async fn first_reply(mut self, name: &str, reply: Reply) -> Result<Reply, Reply> {
        // A read such as KEYS may take longer than a timeout.
        self.sent = Sent::own_work();
        let bytes = reply.size();
        if bytes <= SETTLED_BYTES && self.client.claim_room(&Key::user(&self.batch), bytes) {
            return self.settle(name, reply).await;
        }
        let stand_in = Reply::error(format!(
            "ERR this read's first reply was too large to keep for a repeat of its batch ({:x})",
            rand::random::<u64>()
        ));
        let first = self.settle(name, stand_in.clone()).await?;
        Ok(if first == stand_in { reply } else { first })
    }

    /// Calls `then` once this send or an earlier one has got to the end of `wait`. A client may
    /// give each send less time than that takes.
    pub async fn share_wait(self, wait: impl Future<Output = ()>, then: impl FnOnce()) {
        let now = || Place { sent: Sent::own_work(), ..self.clone() };
        let until_another_has = async {
            sleep(ASK_ABOUT_A_WAIT_EVERY).await;
            while now().is_settled(WAITED).await != Ok(true) {
                sleep(ASK_ABOUT_A_WAIT_EVERY).await;
            }
        };
        tokio::select! {
            () = wait => {}
            () = until_another_has => return then(),
        }
        then();
        _ = now().settle(WAITED, Reply::OK).await;
    }

    /// Competes with the batch's other sends for running an effect.
    pub async fn claim(&self) -> Result<Claim, Reply> {
        let (own, mut name) = (rand::random(), "turn".to_owned());
        loop {
            // It is made first, since the offer may be taken though we never hear of that.
            let turn = Turn(Some(Begun { place: self.clone(), holder: own }));
            let holder = match self.settle(&name, Reply::Int(own)).await {
                Ok(Reply::Int(holder)) => holder,
                Err(error) if is_try_again(&error) => {
                    turn.spend();
                    return Err(error);
                }
                Ok(error) | Err(error) => {
                    turn.pass_on().await;
                    return Err(error);
                }
            };
            if holder == own {
                return Ok(Claim::Won(turn));
            }
            turn.spend();
            let report = report_of(holder);
            if !self.is_settled(&report).await? {
                return Ok(Claim::Lost(None));
            }
            match self.settle(&report, in_doubt()).await? {
                reply if is_try_again(&reply) => name = format!("turn after {holder:x}"),
                reply => return Ok(Claim::Lost(Some(reply))),
            }
        }
    }

    pub async fn settle(&self, name: &str, value: Reply) -> Result<Reply, Reply> {
        let once = Once::with_life(self.token(name), self.client.longest_once_ttl_ms());
        let command = Command::settle(&self.batch, &once, &self.words, value, moment())?;
        match reply_of(self.client.submit_sent_at(command, self.sent).await) {
            Reply::Array(mut first) if !first.is_empty() => Ok(first.remove(0)),
            error => Err(error),
        }
    }

    pub async fn is_settled(&self, name: &str) -> Result<bool, Reply> {
        let question = Command::is_token_used(&self.token(name), &self.batch)?;
        match reply_of(self.client.submit_sent_at(question, self.sent).await) {
            Reply::Int(is_used) => Ok(is_used == 1),
            error => Err(error),
        }
    }

    fn token(&self, name: &str) -> Bytes {
        [&self.batch, format!(":{}:{name}", self.number).as_bytes()].concat().into()
    }
}

fn report_of(holder: i64) -> String {
    format!("reply of {holder:x}")
}

fn unused() -> Reply {
    Reply::error("TRYAGAIN the turn was not used")
}

impl Turn {
    /// Ends it without leaving a reply, so that no other send gets a turn.
    pub fn spend(mut self) {
        self.0 = None;
    }

    /// Fails if the effect may no longer run, since its send is overdue.
    pub fn check_deadline(&self) -> Result<(), Reply> {
        let Begun { place, .. } = self.0.as_ref().expect("it has not ended");
        Ok(place.client.check_deadline(place.sent)?)
    }

    /// As dropping it, but returns only when the next send is likely to get it.
    pub async fn pass_on(self) {
        self.begin().report(&unused()).await;
    }

    /// Call this before the effect runs.
    pub fn begin(mut self) -> Begun {
        self.0.take().expect("a turn ends only once")
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if let Some(begun) = self.0.take() {
            tokio::spawn(begun.insist(unused()));
        }
    }
}

impl Begun {
    /// Leaves the effect's reply for the other sends, even if the future is dropped.
    pub fn report(self, reply: &Reply) -> impl Future<Output = ()> + use<> {
        let reporting = tokio::spawn(self.insist(reply.clone()));
        async { _ = timeout(WAIT_FOR_REPORT, reporting).await }
    }

    /// The same with one try, for effects so common that their reports could prolong an overload.
    pub fn try_to_report(self, reply: Reply) {
        let place = Place { sent: Sent::own_work(), ..self.place };
        tokio::spawn(async move { place.settle(&report_of(self.holder), reply).await });
    }

    async fn insist(self, reply: Reply) {
        let (Begun { mut place, holder }, began) = (self, Instant::now());
        // No batch is repeated later than that.
        while began.elapsed() < place.client.once_ttl() / 2 {
            place.sent = Sent::own_work();
            if place.settle(&report_of(holder), reply.clone()).await.is_ok() {
                return;
            }
            sleep(REPORT_AGAIN_AFTER).await;
        }
    }
}
