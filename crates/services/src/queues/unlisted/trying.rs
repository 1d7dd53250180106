//! A pop's first try and its last.

use std::time::Duration;

use onetrip_commands::restore::{Gate, RESTORING};
use onetrip_commands::{Reply, blocking};
use onetrip_driver::{Error, Sent, Uptime};
use onetrip_protocol::version::Version;
use tokio::time::{Instant, sleep, timeout};

use crate::line::SUSPECT_AFTER;
use crate::queues::waiters::{
    Call, Ending, Interruption, Limits, OUT_OF_TOUCH, RETRY_AFTER, final_reply,
};

const LOOK_AHEAD: Duration = Duration::from_secs(1);

impl Call {
    /// If the upgrade is finalized meanwhile, the pop goes on in its keys' lines.
    pub async fn try_and_wait_unlisted(&mut self, limits: &mut Limits<'_>) -> Ending {
        let (tried, left) = (limits.began, limits.longest);
        let time_is_up = sleep(left);
        let is_deferred = match self.try_now(self.attempt.clone(), self.request.sent).await? {
            Ok(reply) if blocking::found_nothing(&reply) => false,
            Ok(reply) if reply == blocking::DEFERRED.encode() => true,
            answer => return Ok(answer),
        };
        self.has_missed = true;
        self.note_debt();
        let look = is_deferred.then(|| self.finds_keys_empty(time_is_up.deadline()));
        let is_nil = async {
            match look {
                Some(look) => look.await,
                None => true,
            }
        };
        let time_is_up = async { tokio::join!(time_is_up, is_nil).1 };
        let version = self.client().version().clone();
        let (waiters, since) = (self.waiters.clone(), self.since);
        let sources = self.request.pop.sources().collect();
        let finalizing = async {
            while !version.has(Version::V0_7) {
                sleep(5 * RETRY_AFTER).await;
            }
            waiters.stand_by_everywhere(sources, since).await
        };
        tokio::select! {
            biased;
            served = self.wait_in_lines() => served.map(Ok),
            why = &mut limits.interruption => Err(Interruption::Failed(why)),
            is_nil = time_is_up => {
                if is_nil && !self.may_have_missed_element(tried) {
                    return Err(Interruption::TimedOut);
                }
                let looked_for = if is_deferred { 2 * SUSPECT_AFTER } else { Duration::ZERO };
                self.try_at_last(Uptime::now().min(tried + left + looked_for)).await
            }
            _standbys = finalizing => self.wait_in_line(self.new_wait(), None, limits).await,
        }
    }

    /// A pop that was deferred may be answered with nil only if it then finds its keys empty. It
    /// looks shortly before its time is up, once the offers that have deferred it have ended.
    fn finds_keys_empty(&self, time_is_up: Instant) -> impl Future<Output = bool> + use<> {
        let until_look = time_is_up.duration_since(Instant::now()).saturating_sub(LOOK_AHEAD);
        let sources = self.request.pop.sources().filter(|_| until_look < SUSPECT_AFTER).collect();
        let yielded = self.waiters.yield_to_older(sources, self.since, SUSPECT_AFTER);
        let (client, look) = (self.client().clone(), self.request.pop.look());
        async move {
            tokio::join!(sleep(until_look), yielded);
            let outcome = timeout(SUSPECT_AFTER, client.submit(look)).await;
            outcome.ok().and_then(final_reply) == Some(Reply::Int(0).encode())
        }
    }

    /// For a pop whose keys may have had an element when its wait `ended`. A busy key may never be
    /// empty, since there is always an offer under way. So this takes one out of turn.
    async fn try_at_last(&mut self, ended: Uptime) -> Ending {
        // A node that reaches no shard fails here, where it is sure to have taken nothing more.
        let left = self.client().request_timeout().saturating_sub(ended.elapsed());
        timeout(left, self.look_at_gate()).await.or(Err(Interruption::Failed(OUT_OF_TOUCH)))??;
        if self.is_in_doubt() && self.unused_at.elapsed() >= self.life()
            || !self.caller.may_take().await
        {
            return Err(Interruption::Failed(OUT_OF_TOUCH));
        }
        let attempt = blocking::in_turn(&self.attempt);
        self.debt.set(Some(self.unused_at));
        match self.try_now(attempt, Sent::after(ended)).await? {
            Ok(reply) if blocking::found_nothing(&reply) => Err(Interruption::TimedOut),
            Ok(reply) if reply == Gate::refusal() => Err(Interruption::Failed(RESTORING)),
            // Its leader has heard that the upgrade is finalized, and this node has not.
            Ok(reply) if reply == blocking::DEFERRED.encode() => {
                Err(Interruption::Failed(OUT_OF_TOUCH))
            }
            Ok(reply) => Ok(Ok(reply)),
            Err(Error::TryAgain(why) | Error::Unknown(why)) => Err(Interruption::Failed(why)),
        }
    }
}
