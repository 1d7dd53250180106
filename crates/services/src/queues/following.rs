//! Decides whether a pop that waits may be tried again, and follows its token and its shard's gate.

use std::time::Duration;

use onetrip_commands::{Reply, blocking};
use onetrip_driver::Uptime;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::caller::Caller;
use super::waiters::{Call, Interruption, RETRY_AFTER};
use crate::sighting::read;

/// How often a waiter that is in doubt reads its token, at the least.
const LOOK_EVERY: Duration = Duration::from_secs(5);
/// A wait that ends sooner than this share of a timeout need not read its shard's gate.
const FIRST_LOOK_IN_A_TIMEOUT: u32 = 20;

/// What a pop hears from its place in one key's line.
pub(super) enum News {
    /// The key has an element. The place was taken at that time. Dropping the sender declines.
    Offer(Uptime, oneshot::Sender<()>),
    /// The try of an accepted offer has found nothing.
    Missed,
    /// The place is lost, and is being taken again.
    Lost,
}

async fn until_consent_is_withheld(caller: &Caller) {
    sleep(RETRY_AFTER).await;
    while caller.may_take().await {
        sleep(RETRY_AFTER).await;
    }
}

impl Call {
    /// Ends only if the wait must.
    pub(super) async fn follow(
        &mut self,
        news: &mut mpsc::Receiver<News>,
    ) -> Result<(), Interruption> {
        let (mut has_accepted, mut is_lost) = (false, false);
        loop {
            self.note_debt();
            let (longest, look_every) = (self.client().request_timeout(), self.look_every());
            let token_after = if is_lost { Duration::ZERO } else { look_every };
            let until_look = [
                self.seen.gate.is_none().then(|| (longest / FIRST_LOOK_IN_A_TIMEOUT, self.seen.at)),
                self.is_in_doubt().then_some((token_after, self.unused_at)),
            ];
            let [gate_in, token_in] = until_look.map(|due| {
                due.map_or(Duration::MAX, |(after, last)| after.saturating_sub(last.elapsed()))
            });
            let mut heard = timeout(gate_in.min(token_in), news.recv()).await.ok().flatten();
            if heard.is_none() {
                let look = async {
                    match gate_in < token_in {
                        true => self.look_at_gate().await,
                        false => self.look_at_token().await.map(|()| is_lost = false),
                    }
                };
                // The read may be stuck behind a write that waits for us to accept an offer.
                tokio::select! {
                    looked = look => looked?,
                    Some(news) = news.recv() => heard = Some(news),
                }
            }
            match heard {
                None => {}
                Some(News::Lost) => {
                    self.unlisted.has_failed_try |= has_accepted;
                    is_lost = true;
                }
                Some(News::Missed) => {
                    self.open_tries -= 1;
                    (has_accepted, self.unlisted.has_failed_try) = (false, false);
                }
                Some(News::Offer(joined, acceptance)) => {
                    // Younger waiters wait for the answer, and a node that has no majority may
                    // never finish a read. Its caller then withholds its consent.
                    let caller = self.caller.clone();
                    let is_ready = tokio::select! {
                        looked = self.look_before_try(joined) => looked.map(|()| true)?,
                        () = until_consent_is_withheld(&caller) => false,
                    };
                    // The offer waits for us, but must not for a connection that is stuck.
                    if is_ready && timeout(longest / 2, caller.may_take()).await == Ok(true) {
                        self.open_tries += 1;
                        self.note_debt();
                        has_accepted = true;
                        _ = acceptance.send(());
                    }
                }
            }
        }
    }

    async fn look_before_try(&mut self, joined: Uptime) -> Result<(), Interruption> {
        // A restore keeps the gates shut for a timeout, and ends the waits in line.
        if joined >= self.seen.at + self.client().request_timeout() / 2 {
            self.look_at_gate().await?;
        }
        // The try's stamp must lie within the life of any use of the token.
        if !self.is_in_doubt() || self.unused_at.elapsed() >= 2 * self.look_every() {
            self.look_at_token().await?;
        }
        Ok(())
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
        let (asked, is_used) = read(self.client(), blocking::is_token_used(&self.attempt)).await;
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
        let client = self.client().clone();
        self.seen.renew(&client, &self.attempt.keys[0]).await.map_err(Interruption::Failed)
    }
}
