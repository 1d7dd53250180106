//! Makes a script that was given to any node known to all.
//!
//! A request always carries its script's source, so EVALSHA is turned into EVAL here.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::missing_code::NO_SCRIPT;
use onetrip_commands::{Command, Once, Op, Reply, limits};
use onetrip_driver::{Client, Outcome, Recipient, Sent, UserId};
use onetrip_protocol::version::Version;
use onetrip_transport::Access;
use tokio::sync::mpsc;

use super::block::Missing;
use super::state::{Handled, Session};
use super::verbs::unknown_subcommand;
use crate::replies::{Purpose, reply_of};
use crate::scripts::{self, Sha};
use crate::settling::in_doubt;

const MAX_EXISTS_SCRIPTS: usize = 1024;

/// What a connection has looked up since it last read input, or waited for anything else. The
/// commands that it has were sent before that, so the answers hold for them too.
#[derive(Default)]
pub(super) struct LookUps {
    missing_scripts: Vec<Sha>,
    pub has_libraries: bool,
}

impl Session {
    pub fn forget_look_ups(&mut self) {
        self.look_ups = LookUps::default();
    }

    pub(super) fn script(&mut self, args: Vec<Bytes>) -> Handled {
        match (&args[0].to_ascii_uppercase()[..], &args[1..]) {
            (b"LOAD", [source]) => {
                self.require(Access::ReadWrite, "script load")?;
                let (command, sha) = (Command::store_script(source)?, Sha::of(source));
                // At once, so that an EVALSHA right behind it need not wait.
                self.shared.scripts.insert(sha, source, None);
                self.submit(command, Purpose::Loaded(sha));
                Ok(())
            }
            (b"EXISTS", shas) if (1..=MAX_EXISTS_SCRIPTS).contains(&shas.len()) => {
                let fetches = shas.iter().map(|sha| Command::fetch_script(sha)).collect();
                let client = self.shared.client.clone();
                self.answer_in_turn(exist(client, self.user(), fetches))
            }
            _ => Err(unknown_subcommand("SCRIPT", &args[0], "LOAD and EXISTS")),
        }
    }

    /// As in Redis, a script that has been run by EVAL can be run by EVALSHA for a good while.
    pub(super) fn keep_script(&mut self, source: &[u8]) -> Handled {
        if !self.may_write() || source.len() > limits::SCRIPT_BYTES {
            return Ok(());
        }
        let sha = Sha::of(source);
        if !self.shared.scripts.is_fresh(sha, self.shared.client.date_ms()) {
            self.time_of_sending(true)?;
            let tried = self.replies.expect_signal(Purpose::Withheld(None), self.version);
            let kept = scripts::keep_for_eval(self.shared.clone(), self.client_of_user(), source);
            tokio::spawn(async move {
                kept.await;
                tried.give();
            });
        }
        Ok(())
    }

    pub(super) fn find_script(&mut self, op: Op, once: Option<Once>) -> Handled {
        let Some(sha) = Sha::called_by(&op) else {
            return self.run_script(op, once, None);
        };
        match self.shared.scripts.get(sha) {
            // If it ran before the script is stored, its repeat could get NOSCRIPT at another node.
            Some((source, false)) if once.is_some() => {
                self.keep_script(&source)?;
                self.after_earlier(async {}, move |session, ()| {
                    match session.shared.scripts.get(sha) {
                        Some((_, false)) => {
                            Err(Reply::error("TRYAGAIN the script is not stored yet"))
                        }
                        _ => session.find_script(op, once),
                    }
                })
            }
            Some((source, _)) => self.run_script(op, once, Some(source)),
            None if self.look_ups.missing_scripts.contains(&sha) => self.run_script(op, once, None),
            None => {
                let (client, fetch) =
                    (self.client_of_user(), Command::fetch_script(sha.as_bytes()));
                let fetch = |sent| async move {
                    source_of(reply_of(client.submit_sent_at(fetch, sent).await))
                };
                self.look_up(fetch, move |session, source| {
                    source.iter().for_each(|it| session.shared.scripts.insert(sha, it, Some(0)));
                    session.look_ups.missing_scripts.extend(source.is_none().then_some(sha));
                    session.run_script(op, once, source)
                })
            }
        }
    }

    /// Fetches the code that a command needs. After a failure, a command has only the timeout that
    /// counts from its arrival, or a pipeline would take the sum of its commands' timeouts.
    pub(super) fn look_up<
        T: Send + 'static,
        F: Future<Output = Result<T, Reply>> + Send + 'static,
    >(
        &mut self,
        fetch: impl FnOnce(Sent) -> F,
        then: impl FnOnce(&mut Session, T) -> Handled + Send + 'static,
    ) -> Handled {
        let sent = self.time_of_sending(!self.has_look_up_failed)?;
        self.shared.client.check_deadline(sent)?;
        let earlier = std::mem::take(&mut self.look_ups);
        self.after(fetch(sent), |session, fetched| {
            session.look_ups = earlier;
            session.has_look_up_failed = fetched.is_err();
            then(session, fetched.map_err(unread)?)
        })
    }

    fn run_script(&mut self, mut op: Op, once: Option<Once>, source: Option<Bytes>) -> Handled {
        if let (Some(once), None, Some(sha)) = (&once, &self.batch, Sha::called_by(&op))
            && !self.was_stored_before_first_send(sha)
            && self.shared.client.version().has(Version::V0_7)
        {
            op.set_sender(self.sender(&op, once)?);
        }
        match (&once, &source, Sha::called_by(&op)) {
            (Some(_), Some(_), Some(sha)) => {
                self.exclude_refusal(sha, |session| session.send_script(op, once, source))
            }
            _ => self.send_script(op, once, source),
        }
    }

    fn send_script(&mut self, mut op: Op, once: Option<Once>, source: Option<Bytes>) -> Handled {
        let is_grouped = self.batch.is_some() && once.is_none();
        match (source, &mut self.block) {
            (Some(source), Some(block)) => block.note_missing(Missing::Source(source)),
            (Some(source), None) => op.supply_script(source),
            // Not sent, or a ONCE token would be spent on this error, and the caller's EVAL
            // refused. In a batch it is sent, or a repeat could run it after the caller's EVAL.
            (None, None) if !is_grouped && op.sender().is_none() => {
                let refusal = self.keep_refusal(&op, Reply::error(NO_SCRIPT));
                let answer = self.replies.expect_signal(Purpose::Answer, self.version);
                tokio::spawn(async {
                    answer.give_reply(&refusal.await.unwrap_or_else(Reply::from))
                });
                return Ok(());
            }
            (None, _) => {}
        }
        match op.apply_script_flags() {
            // In earlier releases this error ended the round, but only if the script was known. So
            // nobody can tell which groups an earlier send has formed.
            Err(_) if is_grouped && self.may_have_met_earlier_release() => return Err(in_doubt()),
            Err(Reply::Error(error)) if is_grouped => op.fail_script(&error),
            applied => applied?,
        }
        self.run(op, once)
    }
}

/// Whatever became of the read, the script has not been sent.
fn unread(failure: Reply) -> Reply {
    let why = match &failure {
        Reply::Error(text) => text.split_once(' ').map_or(&**text, |(_, why)| why),
        _ => "the reply was not understood",
    };
    Reply::error(format!("TRYAGAIN the script could not be read from the cluster: {why}"))
}

async fn exist(client: Client, user: UserId, fetches: Vec<Command>) -> Result<Reply, Reply> {
    let (sender, mut findings) = mpsc::unbounded_channel();
    let (finder, mut found) = (Arc::new(Finder(sender)), vec![Reply::Nil; fetches.len()]);
    for (position, fetch) in (0..).zip(fetches) {
        client.submit_to(user.fresh_stream(), fetch, Sent::own_work(), finder.clone(), position);
    }
    for _ in 0..found.len() {
        let (position, exists) = findings.recv().await.expect("the finder is still here");
        found[position] = Reply::Int(exists?.into());
    }
    Ok(Reply::Array(found))
}

/// Drops each source as it comes. Nobody would be charged for those that waited for a slower shard.
struct Finder(mpsc::UnboundedSender<(usize, Result<bool, Reply>)>);

impl Recipient for Finder {
    fn complete(&self, position: u64, outcome: Outcome) {
        _ = self.0.send((position as usize, source_of(reply_of(outcome)).map(|it| it.is_some())));
    }
}

fn source_of(reply: Reply) -> Result<Option<Bytes>, Reply> {
    match reply {
        Reply::Bulk(source) => Ok(Some(source)),
        Reply::Nil => Ok(None),
        error => Err(error),
    }
}
