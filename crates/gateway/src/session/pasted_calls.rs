//! FCALL and changes of the libraries, by the node's [copies](crate::pasted) of those.

use onetrip_commands::functions::Libraries;
use onetrip_commands::functions::pasted::{Stage, failing_call};
use onetrip_commands::{Once, Op, Reply};
use onetrip_driver::{Completion, Sent};

use super::block::Missing;
use super::functions::Call;
use super::state::{Handled, Session};
use crate::libraries::Edit;
use crate::pasted::{self, COPY_LIFE, LibrariesCopy, outlast_earlier_calls};
use crate::replies::Purpose;

impl Session {
    pub(super) fn call_by_copy(&mut self, call: Call, once: Option<Once>) -> Handled {
        if self.block.is_some() {
            let stand_in = self.failing(&call, "")?;
            self.block.as_mut().expect("it is in a block").note_missing(Missing::Library(call));
            return self.start(stand_in, None);
        }
        self.with_libraries(self.current_libraries([&call]), move |session, copy| {
            if copy.pasted.stage >= Stage::Copied {
                return session.call_by_name(&call, once);
            }
            let op = copy.pasted.call(&call.args, call.is_read_only, copy.in_use.clone());
            match (op, once) {
                (Err(Reply::Error(error)), Some(once)) => session.refuse_call(&call, &once, &error),
                (Err(_), None) if session.batch.is_some() => {
                    session.start(session.script_in_place_of(&call, &copy)?, None)
                }
                (op, once) => session.start(op?, once),
            }
        })
    }

    /// Answers a call under ONCE that cannot run, and leaves its token unspent, so that it can be
    /// sent again once its library is loaded. But an earlier send may have found other libraries.
    /// So we wait until that would have run, and give its reply if it has.
    fn refuse_call(&mut self, call: &Call, once: &Once, error: &str) -> Handled {
        self.time_of_sending(true)?;
        let op = self.failing(call, error)?;
        let request = self.single_of(&op, Some(once))?;
        let refusal = self.keep_refusal(&op, Reply::error(error));
        let question = request.command.is_own_token_used().expect("it is under ONCE");
        let (recipient, ticket) =
            self.replies.expect(Purpose::Answer, self.version, &request.command);
        let (repeat, recipient) = self.attend_to(request, recipient, ticket);
        let (shared, client) = (self.shared.clone(), self.client_of_user());
        let earlier_sends_are_overdue = self.outlast_earlier_sends();
        let answer = async move {
            let is_used = |done: &Completion| Reply::decode(&done.reply) != Reply::Int(0);
            let mut found = client.submit(question.clone()).await?;
            if !is_used(&found) {
                tokio::join!(outlast_earlier_calls(&shared), earlier_sends_are_overdue);
                found = client.submit(question).await?;
            }
            if is_used(&found) {
                return client.submit_sent_at(repeat, Sent::own_work()).await;
            }
            Ok(Completion { reply: refusal.await?.encode(), ..found })
        };
        tokio::spawn(async move { recipient.complete(ticket, answer.await) });
        Ok(())
    }

    /// A call that cannot run becomes a script too. An earlier send may have found other libraries,
    /// so only the token can say what the answer is.
    pub(super) fn script_in_place_of(
        &self,
        call: &Call,
        copy: &LibrariesCopy,
    ) -> Result<Op, Reply> {
        if copy.pasted.stage >= Stage::Copied {
            return self.op_of(call);
        }
        match copy.pasted.call(&call.args, call.is_read_only, copy.in_use.clone()) {
            Err(Reply::Error(error)) => self.failing(call, &error),
            op => op,
        }
    }

    fn failing(&self, call: &Call, error: &str) -> Result<Op, Reply> {
        failing_call(&call.args, !call.is_read_only && self.may_write(), error)
    }

    /// The node's copy, if that is current and has these calls' functions or has just been fetched.
    pub(super) fn current_libraries<'a>(
        &self,
        calls: impl IntoIterator<Item = &'a Call>,
    ) -> Option<LibrariesCopy> {
        let copy = self.shared.libraries.current(&self.shared.client)?;
        let is_known = |call: &Call| copy.pasted.libraries.has_function(&call.args[0]);
        (self.look_ups.has_libraries || calls.into_iter().all(is_known)).then_some(copy)
    }

    /// Goes on with the `current` copy, or else with a new one.
    pub(super) fn with_libraries(
        &mut self,
        current: Option<LibrariesCopy>,
        then: impl FnOnce(&mut Session, LibrariesCopy) -> Handled + Send + 'static,
    ) -> Handled {
        if self.replies.first_ticket() < self.changes_libraries_until {
            return self.after_earlier(async {}, |session, ()| session.fetch_libraries(then));
        }
        match current {
            Some(copy) => then(self, copy),
            None => self.fetch_libraries(then),
        }
    }

    fn fetch_libraries(
        &mut self,
        then: impl FnOnce(&mut Session, LibrariesCopy) -> Handled + Send + 'static,
    ) -> Handled {
        let (shared, client) = (self.shared.clone(), self.client_of_user());
        self.look_up(
            |sent| pasted::fetch_copy(shared, client, sent),
            |session, copy| {
                session.look_ups.has_libraries = true;
                then(session, copy)
            },
        )
    }

    pub(super) fn change_pasted_libraries(
        &mut self,
        sent: Sent,
        success: Reply,
        prepare: impl Future<Output = Result<Edit, Reply>> + Send + 'static,
    ) -> Handled {
        let (shared, client) = (self.shared.clone(), self.client_of_user());
        let change = async move {
            match pasted::change(&shared, &client, sent, &prepare.await?).await? {
                // Programs meet "already exists" at every start, and it need not wait. A node whose
                // copy lacks a function fetches another.
                Err(Reply::Error(text)) if text.starts_with("ERR Library '") => {
                    Err(Reply::Error(text))
                }
                outcome => Ok(outcome.map(|()| success)),
            }
        };
        let shared = self.shared.clone();
        self.answer_change(change, COPY_LIFE, async move { outlast_earlier_calls(&shared).await })
    }

    /// `None` once the shards have them.
    pub(super) fn fetch_pasted_libraries(
        &self,
    ) -> impl Future<Output = Result<Option<Libraries>, Reply>> + use<> {
        let (copies, client) = (self.shared.libraries.clone(), self.client_of_user());
        async move {
            if copies.stage() >= Stage::Copied {
                return Ok(None);
            }
            let pasted = copies.fetch(client.clone(), Sent::own_work()).await?.pasted;
            let serves =
                pasted.stage < Stage::Copied && !pasted::has_nothing_to_move(&pasted, &client);
            Ok(serves.then(|| pasted.libraries.clone()))
        }
    }
}
