//! Holds the gateway's own commands to their [`Role`]s.

use bytes::Bytes;
use onetrip_commands::{Command, Reply};
use onetrip_driver::{Completion, Sent};
use onetrip_transport::BoxFuture;

use super::batch::SKIPPED;
use super::requests::on_outcome;
use super::state::{Handled, Session};
use super::verbs::Role;
use crate::replies::Purpose;
use crate::settling::{Claim, Place, in_doubt};

/// The name under which a read settles its reply.
const REPLY: &str = "reply";

impl Session {
    /// Ties what the command settles to its words, in case its batch's token is used by mistake for
    /// other commands.
    pub(super) fn note_words(&mut self, words: &[Bytes]) {
        self.batch.iter_mut().for_each(|batch| batch.words = words.into());
    }

    /// Called before a verb runs. Returns the answer, if it is not to run.
    pub(super) fn take_role(&mut self, role: Role) -> Result<Option<Reply>, Reply> {
        if let Some(batch) = &mut self.batch {
            batch.role = role;
            if !matches!(role, Role::Anew | Role::Data) {
                match batch.unanswered_place() {
                    None => return Ok(Some(SKIPPED)),
                    Some(_) if batch.has_failed => return Err(self.refusal_of_batch()),
                    Some(_) if role == Role::Unrepeated && batch.age.is_some() => {
                        return Err(in_doubt());
                    }
                    Some(_) => {}
                }
            }
        }
        if matches!(role, Role::Effect | Role::Unrepeated) {
            let sent = self.arrival_of_write()?;
            self.shared.client.check_deadline(sent)?;
        }
        Ok(None)
    }

    /// Runs a verb's `work` once all earlier commands have been answered, and answers its reply.
    pub(super) fn answer_in_turn(
        &mut self,
        work: impl Future<Output = Result<Reply, Reply>> + Send + 'static,
    ) -> Handled {
        self.in_turn(work, Session::answer)
    }

    /// The same, but a reply that is no error goes to `then`. In a batch, that may be the reply of
    /// an earlier send.
    pub(super) fn in_turn(
        &mut self,
        work: impl Future<Output = Result<Reply, Reply>> + Send + 'static,
        then: impl FnOnce(&mut Session, Reply) -> Handled + Send + 'static,
    ) -> Handled {
        let work: BoxFuture<_> = if let Some(place) = self.place_of_read() {
            Box::pin(async move { place.first_reply(REPLY, work.await?).await })
        } else if self.batch.as_ref().is_some_and(|batch| batch.role == Role::Effect) {
            let claim = self.claim()?;
            Box::pin(async move {
                let turn = match claim.await? {
                    Claim::Won(turn) => turn,
                    Claim::Lost(reply) => return reply.ok_or_else(in_doubt),
                };
                let begun = turn.begin();
                // A repeat needs the reply most when this connection has been lost.
                let finishing = tokio::spawn(async move {
                    let reply = work.await.unwrap_or_else(|error| error);
                    begun.report(&reply).await;
                    reply
                });
                finishing.await.map_err(|_| in_doubt())
            })
        } else {
            Box::pin(work)
        };
        self.after_earlier(work, |session, reply| match reply? {
            error if error.is_error() => Err(error),
            reply => then(session, reply),
        })
    }

    /// Runs an effect that needs the session, and no waiting.
    pub(super) fn answer_effect(
        &mut self,
        effect: impl FnOnce(&mut Session) -> Result<Reply, Reply> + Send + 'static,
    ) -> Handled {
        if self.batch.is_none() || !self.may_write() {
            self.take_role(Role::Unrepeated)?;
            let reply = effect(self)?;
            return self.answer(reply);
        }
        let claim = self.claim()?;
        self.after_earlier(claim, |session, claim| match claim? {
            Claim::Lost(reply) => session.answer(reply.ok_or_else(in_doubt)?),
            Claim::Won(turn) => {
                let reply = effect(session).unwrap_or_else(|error| error);
                session.after(turn.begin().report(&reply), |session, ()| session.answer(reply))
            }
        })
    }

    /// Sends a verb's read of one key. Such reads do not wait for each other.
    pub(super) fn answer_read(&mut self, key: Bytes, read: Command) -> Handled {
        if self.batch.as_ref().is_some_and(|batch| batch.groups.is_key_under_way(&key)) {
            return self.after_earlier(async {}, |session, ()| session.answer_read(key, read));
        }
        match self.place_of_read() {
            Some(_) => {
                self.batch.iter_mut().for_each(|batch| batch.groups.hold_back_tag_of(&key));
                self.submit_settled(read, Purpose::Answer, REPLY.into(), std::convert::identity);
            }
            None => self.submit(read, Purpose::Answer),
        }
        Ok(())
    }

    /// Sends a command of a batch, whose reply is the first that any send has settled under `name`.
    /// This send offers what `offer` makes of its own.
    pub(super) fn submit_settled(
        &mut self,
        command: Command,
        purpose: Purpose,
        name: String,
        offer: fn(Reply) -> Reply,
    ) {
        let place = self.place(Sent::own_work());
        let (recipient, ticket) = self.replies.expect(purpose, self.version, &command);
        let thread = self.replies.thread().clone();
        let settle = on_outcome(move |outcome| match outcome {
            Ok(Completion { reply, path }) if !Reply::decode(&reply).is_error() => {
                thread.spawn(async move {
                    let first = place.first_reply(&name, offer(Reply::decode(&reply))).await;
                    let reply = first.unwrap_or_else(|error| error).encode();
                    recipient.complete(ticket, Ok(Completion { reply, path }));
                });
            }
            failure => recipient.complete(ticket, failure),
        });
        self.send(command, settle, ticket);
    }

    /// Where to keep the reply of the verb that is being handled, if it is a read whose repeat
    /// could see its batch's later writes.
    fn place_of_read(&self) -> Option<Place> {
        let goes_on = self.batch.as_ref().is_some_and(|it| it.role == Role::Read && it.goes_on());
        (goes_on && self.may_write()).then(|| self.place(Sent::own_work()))
    }

    /// Competes for running the verb that is being handled.
    fn claim(&mut self) -> Result<impl Future<Output = Result<Claim, Reply>> + use<>, Reply> {
        let sent = self.arrival_of_write()?;
        let (place, may_have_run) = (self.place(sent), self.may_have_met_earlier_release());
        Ok(async move {
            Ok(match place.claim().await? {
                // An earlier release has run effects without a turn.
                Claim::Won(turn) if may_have_run => {
                    turn.spend();
                    Claim::Lost(None)
                }
                claim => claim,
            })
        })
    }
}
