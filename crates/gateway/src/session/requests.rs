//! Turns ops into requests whose repeats get their first replies.
//!
//! Two sends of the same words can become different ops, since scripts get known and libraries
//! change. So under a token, no refusal that depends on those is answered without asking the token.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::restore::Gate;
use onetrip_commands::{Command, Once, Op, Reply, Watch, functions, token};
use onetrip_driver::{Error, Outcome, Recipient, Sent, Uptime, moment};
use parking_lot::Mutex;

use super::missing_code::LoneCall;
use super::state::Session;
use crate::replies::{Purpose, invites_repeat};

const MAY_BE_REUSED: &str =
    "this ONCE token was used with another command, or with this call before its library changed";

pub(super) struct Request {
    pub command: Command,
    /// Asks the token by the fingerprint that release 0.4.0 gave it, if that differs.
    second_try: Option<Command>,
    libraries_in_use: Vec<Arc<Duration>>,
    /// It is a batch's lone script, whose own error must not invite a repeat.
    marks_own_error: bool,
    /// For a lone FCALL, the life of its token. One of version 0.4 covers the library's text too.
    call_token_life: Option<Duration>,
    lone_call: Option<LoneCall>,
    /// It has the FCALL of a user who may not write.
    has_demoted_call: bool,
    /// It only reads, and runs no script.
    is_plain_read: bool,
}

fn is_plain_read(op: &Op) -> bool {
    !op.writes() && !op.is_script()
}

impl Session {
    pub(super) fn single_of(&self, op: &Op, once: Option<&Once>) -> Result<Request, Reply> {
        let release = self.shared.client.version().release();
        let single = |op: &Op| Command::single_under(release, op, once, moment());
        let command = match single(op) {
            Err(error) if op.is_pasted_call() => {
                single(&op.by_hash())?.refused_with(&error).ok_or(error)?
            }
            command => command?,
        };
        let libraries_in_use = Vec::from_iter(op.libraries_in_use());
        let marks_own_error = self.batch.is_some() && op.is_script();
        let call_token_life = once
            .filter(|_| op.is_pasted_call() || op.calls_function())
            .map(|once| Duration::from_millis(once.ttl_ms));
        Ok(Request {
            command,
            second_try: None,
            libraries_in_use,
            marks_own_error,
            call_token_life,
            lone_call: LoneCall::of(op, once),
            has_demoted_call: op.is_demoted_call(),
            is_plain_read: is_plain_read(op),
        })
    }

    pub(super) fn block_of(
        &self,
        ops: &[Op],
        watches: &[Watch],
        once: Option<&Once>,
    ) -> Result<Request, Reply> {
        let release = self.shared.client.version().release();
        self.with_both_fingerprints(ops, |ops| {
            Command::block(ops, watches, once, moment()).map(|it| it.under(release))
        })
        .or_else(|error| self.refusal_of(ops, once, error))
    }

    /// A request that answers `error`, unless this block has run under the token.
    pub(super) fn refusal_of(
        &self,
        ops: &[Op],
        once: Option<&Once>,
        error: Reply,
    ) -> Result<Request, Reply> {
        if once.is_none() {
            return Err(error);
        }
        self.with_both_fingerprints(&Vec::from_iter(ops.iter().map(Op::by_hash)), |ops| {
            Command::block(ops, &[], once, moment())?.refused_with(&error).ok_or(error.clone())
        })
    }

    /// Release 0.4.0 took the fingerprint of a `#!lua` script only after rewriting it, and its
    /// folders and backups have such tokens.
    fn with_both_fingerprints(
        &self,
        ops: &[Op],
        command_of: impl Fn(&[Op]) -> Result<Command, Reply>,
    ) -> Result<Request, Reply> {
        let ask = || {
            let rewritten = Vec::from_iter(ops.iter().map(Op::as_rewritten));
            command_of(&rewritten).ok()?.refused_with(&Reply::error(token::REUSED))
        };
        Ok(Request {
            command: command_of(ops)?,
            second_try: ops.iter().any(Op::is_rewritten).then(ask).flatten(),
            libraries_in_use: ops.iter().filter_map(Op::libraries_in_use).collect(),
            marks_own_error: false,
            call_token_life: None,
            lone_call: None,
            has_demoted_call: ops.iter().any(Op::is_demoted_call),
            is_plain_read: ops.iter().all(is_plain_read),
        })
    }

    pub(super) fn submit_request(&mut self, request: Request, purpose: Purpose) {
        let (recipient, ticket) = self.replies.expect(purpose, self.version, &request.command);
        self.send_request(request, recipient, ticket);
    }

    /// Sends it in the place that the `index`th waiting reply has held.
    pub(super) fn submit_at(
        &mut self,
        index: usize,
        request: Result<Request, Reply>,
        purpose: Purpose,
    ) {
        match request {
            Ok(request) => {
                let (recipient, ticket) = self.replies.expect_at(index, purpose, &request.command);
                self.send_request(request, recipient, ticket);
            }
            Err(error) => self.replies.put_at(index, purpose, error),
        }
    }

    pub(super) fn send_request(
        &mut self,
        request: Request,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) {
        // A cache must hear of each change after the state that it was given.
        if request.is_plain_read && self.caching.is_none() {
            self.replies.note_read(ticket, &request.command);
        }
        let latest_deadline = self.latest_deadline(&request);
        let (command, recipient) = self.attend_to(request, recipient, ticket);
        self.send_until(command, latest_deadline, (recipient, ticket));
    }

    /// The earliest among the copies of the libraries which it uses.
    fn latest_deadline(&self, request: &Request) -> Option<Uptime> {
        let earliest = request.libraries_in_use.iter().min()?;
        Some(self.shared.libraries.latest_deadline(earliest))
    }

    /// The command to send, and a recipient that makes its outcome the answer for `recipient`.
    pub(super) fn attend_to(
        &self,
        request: Request,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) -> (Command, Arc<dyn Recipient>) {
        // No leader holds a read to a deadline.
        let read_sent = (self.latest_deadline(&request).filter(|_| request.command.read_only))
            .map(|deadline| Sent::after(self.now).until(Some(deadline)));
        let Request {
            command,
            second_try,
            libraries_in_use,
            marks_own_error,
            call_token_life,
            lone_call,
            has_demoted_call,
            ..
        } = request;
        let no_permission = has_demoted_call.then(|| self.refusal_of_demoted_call());
        if second_try.is_none()
            && libraries_in_use.is_empty()
            && !marks_own_error
            && call_token_life.is_none()
            && lone_call.is_none()
            && no_permission.is_none()
        {
            return (command, recipient);
        }
        let (client, thread) = (self.client_of_user(), self.replies.thread().clone());
        let call = call_token_life.map(|life| {
            let may_be_earlier =
                self.shared.earlier_releases.may_have_had(life, &self.shared.client);
            (life, may_be_earlier, self.shared.clone())
        });
        let lone_call = lone_call.map(|call| (call, self.shared.clone()));
        let finish = on_outcome(move |mut outcome| {
            if let Some(sent) = read_sent {
                outcome = client.check_deadline(sent).and(outcome);
            }
            let is_reused = |reply: &Bytes| Reply::decode(reply) == Reply::error(token::REUSED);
            if let Some((life, may_be_earlier, shared)) = call
                && outcome.as_ref().is_ok_and(|done| is_reused(&done.reply))
            {
                thread.spawn(async move {
                    if may_be_earlier
                        || shared.earlier_releases.may_have_restored(life, &shared.client).await
                    {
                        outcome = Err(Error::Unknown(MAY_BE_REUSED));
                    }
                    recipient.complete(ticket, outcome);
                });
                return;
            }
            if let (Some((call, shared)), Ok(done)) = (lone_call, &outcome)
                && call.is_refused_by(&Reply::decode(&done.reply))
            {
                let refusal = call.refuse(shared, done.clone());
                thread.spawn(async move { recipient.complete(ticket, refusal.await) });
                return;
            }
            if let (Some(refusal), Ok(done)) = (no_permission, &mut outcome)
                && functions::refuses_writer(&Reply::decode(&done.reply))
            {
                done.reply = refusal.encode();
                return recipient.complete(ticket, outcome);
            }
            match (&mut outcome, second_try) {
                (Ok(done), Some(ask)) if is_reused(&done.reply) => {
                    thread.spawn(async move {
                        let outcome = client.submit_sent_at(ask, Sent::own_work()).await;
                        recipient.complete(ticket, outcome);
                    });
                    return;
                }
                (Ok(done), _) if marks_own_error => mark_own_error(&mut done.reply),
                (Err(Error::Unknown(_)), _) => {
                    // It may yet run, until its deadline.
                    thread.spawn(async move {
                        tokio::time::sleep(client.request_timeout()).await;
                        drop(libraries_in_use);
                    });
                }
                _ => {}
            }
            recipient.complete(ticket, outcome);
        });
        (command, finish)
    }
}

/// A script that has run may have returned any error, and no repeat would get another.
pub(super) fn as_final(answer: Reply) -> Reply {
    match &answer {
        Reply::Error(text) if invites_repeat(&answer) => {
            Reply::error(format!("ERR the script returned: {text}"))
        }
        _ => answer,
    }
}

/// The same for an encoded reply, which may have messages in front. Of a leader's refusals, only
/// that of a closed gate comes as a reply.
fn mark_own_error(encoded: &mut Bytes) {
    let reply = Reply::decode(encoded);
    if invites_repeat(&reply) && *encoded != Gate::refusal() {
        let messages = &encoded[..encoded.len() - reply.encode().len()];
        *encoded = [messages, &as_final(reply).encode()].concat().into();
    }
}

/// The recipient of one outcome. `take` runs on any thread, and must not submit or block.
pub(super) fn on_outcome(take: impl FnOnce(Outcome) + Send + 'static) -> Arc<dyn Recipient> {
    struct OnOutcome<F>(Mutex<Option<F>>);

    impl<F: FnOnce(Outcome) + Send + 'static> Recipient for OnOutcome<F> {
        fn complete(&self, _: u64, outcome: Outcome) {
            self.0.lock().take().expect("a command has one outcome")(outcome);
        }
    }
    Arc::new(OnOutcome(Mutex::new(Some(take))))
}
