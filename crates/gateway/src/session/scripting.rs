//! Makes a script that was given to any node known to all.
//!
//! A request always carries its script's source, so EVALSHA is turned into EVAL here.

use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Command, Once, Op, Reply, limits};
use onetrip_driver::{Client, Outcome, Recipient, Sent, UserId};
use onetrip_transport::Access;
use tokio::sync::mpsc;

use super::state::{Handled, Session};
use super::verbs::unknown_subcommand;
use crate::replies::{Purpose, reply_of};
use crate::scripts::Sha;

const MAX_EXISTS_SCRIPTS: usize = 1024;

impl Session {
    pub(super) fn script(&mut self, args: Vec<Bytes>) -> Handled {
        match (&args[0].to_ascii_uppercase()[..], &args[1..]) {
            (b"LOAD", [source]) => {
                self.require(Access::ReadWrite, "script load")?;
                let (command, sha) = (Command::store_script(source)?, Sha::of(source));
                // At once, so that an EVALSHA right behind it need not wait.
                self.shared.scripts.insert(sha, source, u64::MAX);
                self.submit(command, Purpose::Stored { sha, answers: true });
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
    pub(super) fn keep_script(&mut self, source: &[u8]) {
        if !self.may_write() || source.len() > limits::SCRIPT_BYTES {
            return;
        }
        let (sha, now_ms) = (Sha::of(source), self.shared.client.date_ms());
        if !self.shared.scripts.is_fresh(sha, now_ms)
            && let Ok(command) = Command::keep_script(source, now_ms)
        {
            self.shared.scripts.insert(sha, source, now_ms + limits::EVAL_SCRIPT_MS / 2);
            self.submit(command, Purpose::Stored { sha, answers: false });
        }
    }

    pub(super) fn handle_stored(&mut self, sha: Sha, reply: Reply) -> Reply {
        if reply.is_error() {
            self.shared.scripts.remove(sha);
        }
        reply
    }

    pub(super) fn find_script(&mut self, op: Op, once: Option<Once>) -> Handled {
        let Some(sha) = op.script_sha().and_then(|sha| Sha::parse(sha)) else {
            return self.run_script(op, once, None);
        };
        if let Some(source) = self.shared.scripts.get(sha) {
            return self.run_script(op, once, Some(source));
        }
        let fetch = self.client_of_user().submit(Command::fetch_script(sha.as_bytes()));
        self.after(fetch, move |session, outcome| {
            // Whatever became of the read, the script has not been sent.
            let unread = |_| Reply::error("TRYAGAIN the script could not be read from the cluster");
            let source = source_of(reply_of(outcome)).map_err(unread)?;
            source.iter().for_each(|source| session.shared.scripts.insert(sha, source, 0));
            session.run_script(op, once, source)
        })
    }

    fn run_script(&mut self, mut op: Op, once: Option<Once>, source: Option<Bytes>) -> Handled {
        match source {
            Some(source) => op.supply_script(source),
            // Not sent, or a ONCE token would be spent on this error, and the caller's EVAL
            // refused. In a batch it is sent, or a repeat could run it after the caller's EVAL.
            None if self.block.is_none() && (self.batch.is_none() || once.is_some()) => {
                return Err(Reply::error("NOSCRIPT No matching script. Please use EVAL."));
            }
            None => {}
        }
        self.run(op, once)
    }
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
