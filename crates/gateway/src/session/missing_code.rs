//! A command under the application's own ONCE, whose script or function is missing.
//!
//! That error spends no token, so that the application can supply the code and send the command
//! again. But no other send that is under way may then run it. As a rule the token's shard
//! [sees to that](onetrip_commands::missing_code). For a batch's EVALSHA, and for all calls until
//! the upgrade from 0.5.0 is finalized, the batch [settles](crate::settling) the error under a
//! token of its own.
//!
//! Two sends may be under way at once, and only one may find a script. So they first settle whether
//! the script is known to the batch. If it is, no send refuses a call of it. If not, each call
//! settles at its own place whether it runs or is refused. A send leaves all that out if the script
//! was stored before the batch's first send, since no send can then have missed it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::missing_code::{NO_SCRIPT, Sender, is_refusal, overtaking_mark};
use onetrip_commands::{Command, Once, Op, Reply, token};
use onetrip_driver::{Completion, Error, Sent};
use tokio::task::JoinSet;
use tokio::time::{Sleep, sleep};

use super::batch::not_begun;
use super::state::{Handled, Session};
use crate::refusal_marks::{HOLD, RefusalMark, name_of_token};
use crate::scripts::Sha;
use crate::settling::{Place, in_doubt};
use crate::shared::Shared;

/// It is settled at the command's place, and at place 0, so that a repeat usually asks only once.
const REFUSAL: &str = "refusal";
/// A repeat asks about so many places side by side, since a round trip for each would time it out.
const ASKED_AT_ONCE: usize = 512;
/// A send forgets what it has learned of scripts beyond so many, and settles it again.
const REMEMBERED_SCRIPTS: usize = 256;
/// For so much longer than its repeat may an earlier send have been on its way to a node.
const LONGER_WAY: Duration = Duration::from_secs(1);
/// What a send that has the script offers, for the script and in place of a refusal.
const RUNS: Reply = Reply::Int(1);

/// What a send has learned of its batch's refusals.
#[derive(Default)]
pub(super) struct Refusals {
    /// There are no others before this place.
    known_before: usize,
    by_place: BTreeMap<usize, Reply>,
    /// Whether a send may refuse calls of these scripts.
    by_script: HashMap<Sha, bool>,
}

fn name_of(sha: Sha) -> String {
    format!("script {}", String::from_utf8_lossy(sha.as_bytes()))
}

impl Refusals {
    fn note_script(&mut self, sha: Sha, may_be_refused: bool) {
        if self.by_script.len() >= REMEMBERED_SCRIPTS {
            self.by_script.clear();
        }
        self.by_script.insert(sha, may_be_refused);
    }

    /// Those from `first` up to the place `end`.
    async fn fetch(first: Place, end: usize) -> Result<Refusals, Reply> {
        let mut by_place = BTreeMap::new();
        if !first.header().is_settled(REFUSAL).await? {
            return Ok(Refusals { known_before: usize::MAX, ..Refusals::default() });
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
        by_place.retain(|_, settled| *settled != RUNS);
        Ok(Refusals { known_before: end, by_place, ..Refusals::default() })
    }
}

impl Session {
    /// Goes on with a command under ONCE, unless an earlier send of its batch has refused it.
    pub(super) fn unless_refused(
        &mut self,
        then: impl FnOnce(&mut Session) -> Handled + Send + 'static,
    ) -> Handled {
        // The command that has failed may be the one that supplies its code.
        if self.batch.as_ref().is_some_and(|batch| batch.has_failed) {
            return Err(not_begun());
        }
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

    /// Goes on with an EVALSHA under ONCE whose script is at hand, once no other send of its batch
    /// can refuse it.
    pub(super) fn exclude_refusal(
        &mut self,
        sha: Sha,
        then: impl FnOnce(&mut Session) -> Handled + Send + 'static,
    ) -> Handled {
        let Some(batch) = &self.batch else { return then(self) };
        let may_be_refused = batch.refusals.by_script.get(&sha).copied();
        if self.was_stored_before_first_send(sha) || may_be_refused == Some(false) {
            return then(self);
        }
        let sent = self.time_of_sending(false)?;
        self.shared.client.check_deadline(sent)?;
        let place = self.place(sent);
        let settle = async move {
            if may_be_refused.is_none() && place.header().settle(&name_of(sha), RUNS).await? == RUNS
            {
                return Ok(None);
            }
            place.settle(REFUSAL, RUNS).await.map(Some)
        };
        self.after(settle, move |session, settled| {
            let settled = settled.map_err(|_| Error::TryAgain("the batch could not be asked"))?;
            session.batch.iter_mut().for_each(|it| it.refusals.note_script(sha, settled.is_some()));
            settled.filter(|it| *it != RUNS).map_or_else(|| then(session), Err)
        })
    }

    /// If so, no send of the command that is being handled can miss that script.
    pub(super) fn was_stored_before_first_send(&self, sha: Sha) -> bool {
        let age = self.batch.as_ref().and_then(|batch| batch.age).unwrap_or_default();
        (self.shared.scripts.stored_by(sha).zip(self.arrived_after))
            .is_some_and(|(stored, arrived)| stored < arrived && arrived - stored > age)
    }

    /// That of the command that is being handled.
    pub(super) fn sender(&mut self, op: &Op, once: &Once) -> Result<Sender, Error> {
        if let Some(batch) = &self.batch {
            return Ok(Sender::of_batch(&batch.token));
        }
        self.arrival_of_write()?;
        let (marks, token) = (self.shared.admin.refusal_marks(), name_of_token(op, once));
        let heard = self.arrived_after.and_then(|arrived| marks.heard_before(token, arrived));
        Ok(Sender::Alone { mark: rand::random_range(1..=u64::MAX), heard: heard.unwrap_or(0) })
    }

    /// Ends once the earlier sends of a repeated batch are past their deadlines. Any of them may
    /// lie in a paused node, and find a function that has been loaded since.
    pub(super) fn outlast_earlier_sends(&self) -> Sleep {
        let is_repeat = self.batch.as_ref().is_some_and(|batch| batch.age.is_some());
        let timeout = self.shared.admin.longest_request_timeout();
        sleep(if is_repeat { timeout + LONGER_WAY } else { Duration::ZERO })
    }

    /// Gives the answer to `op`, once its batch, if it has one, has kept that.
    pub(super) fn keep_refusal(
        &mut self,
        op: &Op,
        refusal: Reply,
    ) -> impl Future<Output = Result<Reply, Error>> + use<> {
        let sha = Sha::called_by(op);
        if let Some(batch) = &mut self.batch {
            batch.groups.note_sent(std::slice::from_ref(op));
            sha.inspect(|&sha| batch.refusals.note_script(sha, true));
        }
        let place = self.batch.is_some().then(|| self.place(Sent::own_work()));
        async move {
            let Some(place) = place else { return Ok(refusal) };
            let unkept = |_| Error::TryAgain("the command's refusal could not be stored");
            let header = place.header();
            let taken = Error::Unknown("another send of this batch has found the script");
            if let Some(sha) = sha
                && header.settle(&name_of(sha), Reply::Nil).await.map_err(unkept)? == RUNS
            {
                return Err(taken);
            }
            let both = tokio::try_join!(
                header.first_reply(REFUSAL, Reply::OK),
                place.first_reply(REFUSAL, refusal)
            );
            let (_, settled) = both.map_err(unkept)?;
            if settled == RUNS { Err(taken) } else { Ok(settled) }
        }
    }
}

/// What becomes of the reply to a call under ONCE outside a batch, whose code may be missing.
pub(super) struct LoneCall {
    /// The script that this send has not found.
    missing: Option<Sha>,
    /// What a refusal of this send leaves in its token.
    own: RefusalMark,
}

impl LoneCall {
    pub fn of(op: &Op, once: Option<&Once>) -> Option<LoneCall> {
        let Sender::Alone { mark, .. } = op.sender()? else { return None };
        let own = RefusalMark { token: name_of_token(op, once?), mark };
        Some(LoneCall { missing: Sha::called_by(op), own })
    }

    /// Whether this reply must go through [`LoneCall::refuse`].
    pub fn is_refused_by(&self, reply: &Reply) -> bool {
        is_refusal(reply)
            || overtaking_mark(reply).is_some()
            || self.missing.is_some() && *reply == Reply::error(token::REUSED)
    }

    pub async fn refuse(self, shared: Arc<Shared>, done: Completion) -> Result<Completion, Error> {
        let (client, reply) = (&shared.client, Reply::decode(&done.reply));
        let Some(sha) = self.missing.filter(|_| reply == Reply::error(token::REUSED)) else {
            let mark = overtaking_mark(&reply).unwrap_or(self.own.mark);
            shared.admin.spread_refusal_mark(RefusalMark { mark, ..self.own });
            sleep(HOLD).await;
            return Ok(done);
        };
        // Without the script, its token cannot tell whether it was spent on this call.
        let script = client.submit_sent_at(Command::fetch_script(sha.as_bytes()), Sent::own_work());
        match Reply::decode(&script.await?.reply) {
            Reply::Nil => Ok(Completion { reply: Reply::error(NO_SCRIPT).encode(), ..done }),
            _ => {
                Err(Error::Unknown("another send under this ONCE token may have found the script"))
            }
        }
    }
}
