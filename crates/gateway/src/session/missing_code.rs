//! A batch's command under the application's own ONCE, whose script or function is missing.
//!
//! That error spends no token, so that the application can supply the code and send the command
//! again. But a repeat of the batch must not run it, behind commands that were sent after it. So
//! the batch [settles](crate::settling) the error under a token of its own.

use onetrip_commands::{Op, Reply};
use onetrip_driver::{Error, Sent};

use super::batch::Batch;
use super::state::{Handled, Session};
use crate::settling::{Place, in_doubt};

/// It is settled at the command's place, and at place 0, so that a repeat usually asks only once.
const REFUSAL: &str = "refusal";

impl Session {
    /// Goes on with a command under ONCE, unless an earlier send of its batch has refused it.
    pub(super) fn unless_refused(
        &mut self,
        then: impl FnOnce(&mut Session) -> Handled + Send + 'static,
    ) -> Handled {
        let may_be = |batch: &Batch| batch.age.is_some() && !batch.has_no_refusals;
        if !self.batch.as_deref().is_some_and(may_be) {
            return then(self);
        }
        let sent = self.time_of_sending(false)?;
        self.shared.client.check_deadline(sent)?;
        let place = self.place(sent);
        let has_others = async move {
            let has_any = Place { number: 0, ..place.clone() }.is_settled(REFUSAL).await?;
            match has_any && place.is_settled(REFUSAL).await? {
                true => Err(place.settle(REFUSAL, in_doubt()).await?),
                false => Ok(has_any),
            }
        };
        self.after(has_others, |session, has_others| {
            let has_others = has_others?;
            session.batch.iter_mut().for_each(|batch| batch.has_no_refusals = !has_others);
            then(session)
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
            let header = Place { number: 0, ..place.clone() };
            let both = tokio::try_join!(
                header.first_reply(REFUSAL, Reply::OK),
                place.first_reply(REFUSAL, refusal)
            );
            both.map(|(_, refusal)| refusal).map_err(unkept)
        }
    }
}
