//! A batch's command under the application's own ONCE, whose script or function is missing.
//!
//! That error spends no token, so that the application can supply the code and send the command
//! again. But a repeat of the batch must not run it, behind commands that were sent after it. So
//! the batch [settles](crate::settling) the error under a token of its own.

use std::collections::BTreeMap;

use onetrip_commands::{Op, Reply};
use onetrip_driver::{Error, Sent};
use tokio::task::JoinSet;

use super::state::{Handled, Session};
use crate::settling::{Place, in_doubt};

/// It is settled at the command's place, and at place 0, so that a repeat usually asks only once.
const REFUSAL: &str = "refusal";
/// A repeat asks about so many places side by side, since a round trip for each would time it out.
const ASKED_AT_ONCE: usize = 512;

/// What a repeat has learned of its earlier sends' refusals.
#[derive(Default)]
pub(super) struct Refusals {
    /// There are no others before this place.
    known_before: usize,
    by_place: BTreeMap<usize, Reply>,
}

impl Refusals {
    /// Those from `first` up to the place `end`.
    async fn fetch(first: Place, end: usize) -> Result<Refusals, Reply> {
        let mut by_place = BTreeMap::new();
        if !first.header().is_settled(REFUSAL).await? {
            return Ok(Refusals { known_before: usize::MAX, by_place });
        }
        let mut answers = JoinSet::from_iter((first.number..end).map(|number| {
            let place = Place { number, ..first.clone() };
            async move {
                match place.is_settled(REFUSAL).await? {
                    true => place.settle(REFUSAL, in_doubt()).await.map(|it| Some((number, it))),
                    false => Ok(None),
                }
            }
        }));
        while let Some(answer) = answers.join_next().await {
            by_place.extend(answer.expect("a panic ends the process")?);
        }
        Ok(Refusals { known_before: end, by_place })
    }
}

impl Session {
    /// Goes on with a command under ONCE, unless an earlier send of its batch has refused it.
    pub(super) fn unless_refused(
        &mut self,
        then: impl FnOnce(&mut Session) -> Handled + Send + 'static,
    ) -> Handled {
        let Some(batch) = self.batch.as_mut().filter(|batch| batch.age.is_some()) else {
            return then(self);
        };
        if batch.place < batch.refusals.known_before {
            let refusal = batch.refusals.by_place.remove(&batch.place);
            return refusal.map_or_else(|| then(self), Err);
        }
        let end = (batch.place + ASKED_AT_ONCE).min(batch.count + 1);
        let sent = self.time_of_sending(false)?;
        self.shared.client.check_deadline(sent)?;
        self.after(Refusals::fetch(self.place(sent), end), |session, refusals| {
            if let Some(batch) = &mut session.batch {
                batch.refusals = refusals?;
            }
            session.unless_refused(then)
        })
    }

    /// Gives the answer to `op`, once its batch, if it has one, has kept that.
    pub(super) fn keep_refusal(
        &mut self,
        op: &Op,
        refusal: Reply,
    ) -> impl Future<Output = Result<Reply, Error>> + use<> {
        self.batch.iter_mut().for_each(|batch| batch.groups.note_sent(std::slice::from_ref(op)));
        let place = self.batch.is_some().then(|| self.place(Sent::own_work()));
        async move {
            let Some(place) = place else { return Ok(refusal) };
            let unkept = |_| Error::TryAgain("the command's refusal could not be stored");
            let header = place.header();
            let both = tokio::try_join!(
                header.first_reply(REFUSAL, Reply::OK),
                place.first_reply(REFUSAL, refusal)
            );
            both.map(|(_, refusal)| refusal).map_err(unkept)
        }
    }
}
