//! Puts one tag back, so that nobody sees half of it.
//!
//! A small tag goes back in one block. One that is too large for that, or that gains keys
//! meanwhile, is [closed](ClosedTag) until all its blocks have run.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use onetrip_commands::restore::{ClosedTag, GateState, Listing, RESTORING};
use onetrip_commands::shard_of_tag;
use onetrip_pacing::Uptime;
use onetrip_resp::Value;

use super::Patterns;
use super::commands::{TagKeys, Words, size, words};
use crate::backup::Request;
use crate::cli::choosing::{self, KEEP_TRYING, for_up_to};
use crate::cli::connection::{Rejection, Target};
use crate::cli::restore::writing::keep_trying;

/// No larger block is sent. These are within the limits of a request.
const BLOCK_BYTES: usize = 3 << 20;
const BLOCK_COMMANDS: usize = 8_000;
/// A block's token must outlast its repeats, whatever `once_ttl_s` is.
const TOKEN_LIFE: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
pub struct Putter<'a> {
    pub target: &'a Target,
    pub patterns: Patterns<'a>,
}

#[derive(PartialEq)]
enum Block {
    Ran,
    TooLarge,
    /// The tag has other keys than were listed.
    Outdated,
}

impl Putter<'_> {
    /// False if the tag needs [`Putter::put_closed`].
    pub fn try_in_one_block(&self, tag: &[u8], keys: &mut TagKeys) -> Result<bool> {
        let token = Listing::of(&self.list(tag, keys)?).token(rand::random());
        Ok(self.run(&keys.commands(), &token)? == Block::Ran)
    }

    /// Gives all the keys that the tag has now, and notes those that match.
    fn list(&self, tag: &[u8], keys: &mut TagKeys) -> Result<Vec<Bytes>> {
        let present: Vec<Bytes> =
            keep_trying(self.target, &Request::ListTag { tag: tag.to_vec().into() })?;
        let matching = present.iter().filter(|key| self.patterns.match_key(key));
        matching.for_each(|key| keys.note_present(key));
        Ok(present)
    }

    /// If this fails, the tag stays closed.
    pub fn put_closed(&self, tag: &[u8], keys: &mut TagKeys) -> Result<()> {
        let closed = ClosedTag::new(tag, self.patterns.hash(), rand::random());
        let shard =
            choosing::keep_trying(for_up_to(KEEP_TRYING), || self.close(tag, keys, closed))?;
        self.list(tag, keys)?;
        self.run_within_limits(&keys.commands(), &|| closed.token(rand::random()))?;
        self.open(shard, closed)
    }

    pub fn open(&self, shard: u16, closed: ClosedTag) -> Result<()> {
        let (from, to) = (GateState::TagClosed(closed), GateState::TagOpened { pass: closed.pass });
        // If the gate has moved on, then either a lost try has opened it or another run has it.
        keep_trying::<bool>(self.target, &Request::ChangeTagGate { shard, from, to }).map(drop)
    }

    /// Returns the tag's shard.
    fn close(&self, tag: &[u8], keys: &TagKeys, closed: ClosedTag) -> Result<u16> {
        let gates: Vec<GateState> = keep_trying(self.target, &Request::Gates)?;
        let shard = shard_of_tag(tag, gates.len() as u16);
        let (from, to) = (gates[usize::from(shard)], GateState::TagClosed(closed));
        ensure!(!gates.iter().any(|gate| gate.is_shut()), RESTORING);
        if let Some(other) = from.closed_tag() {
            self.patterns.check_may_finish(other, tag, keys)?;
        }
        let change = Request::ChangeTagGate { shard, from, to };
        ensure!(
            keep_trying::<bool>(self.target, &change)?,
            "another restore is using shard {shard}"
        );
        Ok(shard)
    }

    /// Only the leader can tell how much work a block is, so one that is too large is halved.
    fn run_within_limits(&self, commands: &[Words], new_token: &dyn Fn() -> Vec<u8>) -> Result<()> {
        if self.run(commands, &new_token())? == Block::Ran {
            return Ok(());
        }
        ensure!(commands.len() > 1, "one command is over the limits of a request");
        let mut halves = commands.chunks(commands.len().div_ceil(2));
        halves.try_for_each(|half| self.run_within_limits(half, new_token))
    }

    fn run(&self, commands: &[Words], token: &[u8]) -> Result<Block> {
        let bytes = || commands.iter().map(|command| size(command)).sum::<usize>();
        if commands.len() > BLOCK_COMMANDS || bytes() > BLOCK_BYTES {
            return Ok(Block::TooLarge);
        }
        let (began, life_ms) = (Uptime::now(), TOKEN_LIFE.as_millis().to_string());
        let block = [
            &[words(&[b"MULTI"])],
            commands,
            &[words(&[b"ONCE", token, b"PX", life_ms.as_bytes(), b"EXEC"])],
        ]
        .concat();
        let reply = self.target.keep_asking(for_up_to(KEEP_TRYING), |node| {
            ensure!(began.elapsed() < TOKEN_LIFE / 2, "a block has had no answer for too long");
            node.run(&block)
        });
        let is_too_large =
            |refusal: &Rejection| refusal.to_string().contains("is over the limit of");
        match reply {
            Err(error) if error.downcast_ref().is_some_and(is_too_large) => Ok(Block::TooLarge),
            reply => match reply? {
                Value::Nil => Ok(Block::Outdated),
                Value::Array(replies) => match replies.iter().find(|reply| reply.is_error("")) {
                    Some(error) => bail!("{error}"),
                    None => Ok(Block::Ran),
                },
                other => bail!("EXEC answered {other}"),
            },
        }
    }
}
