//! Redis commands, written as their words.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use onetrip_commands::restore::{Gate, RESTORING};
use onetrip_commands::{Command, Moment, Once, Op, Reply};

use crate::{Client, Error, Pending, StreamId};

/// The present by this machine's clock. A [`Client`] puts the cluster's date in its place.
pub fn moment() -> Moment {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Moment { now_ms: now.as_millis() as u64, seed: rand::random() }
}

/// An ordered sequence of commands, like a Redis connection but free to make.
///
/// Each method sends its command before it returns, without waiting for earlier ones. Commands on
/// the same key take effect in the order of the calls, whichever is awaited first.
#[derive(Clone)]
pub struct Pipeline {
    client: Client,
    stream: StreamId,
    /// Unless it is the cluster's.
    once_ttl: Option<Duration>,
}

impl Client {
    /// A new pipeline, whose commands have no order relative to those of any other.
    pub fn pipeline(&self) -> Pipeline {
        Pipeline { client: self.clone(), stream: StreamId::fresh(), once_ttl: None }
    }
}

impl Pipeline {
    /// Sets how long its ONCE tokens are kept. The default is [`Client::once_ttl`].
    pub fn keeping_tokens_for(self, once_ttl: Duration) -> Pipeline {
        Pipeline { once_ttl: Some(once_ttl), ..self }
    }

    /// Runs one command, such as `["INCRBY", "{ada}:gold", "5"]`. Scripts go by `EVAL`: a request
    /// always carries its script, so `EVALSHA` would save nothing here.
    pub fn call(&self, words: &[impl AsRef<[u8]>]) -> Answer {
        self.send(parse(words).and_then(|op| Command::single(&op, None, moment())))
    }

    /// Runs a command at most once for `token`, from any client, and answers a repeat with the
    /// first reply. This makes it safe to repeat after [`Error::Unknown`], or after the caller's
    /// own crash, for as long as [`Client::once_ttl`] from the first send.
    pub fn once(&self, token: impl AsRef<[u8]>, words: &[impl AsRef<[u8]>]) -> Answer {
        let once = self.token(token.as_ref());
        self.send(parse(words).and_then(|op| match op.script_sha() {
            // Not sent, or the token would be spent on this error, and the caller's EVAL refused.
            Some(_) => Err(Reply::error("NOSCRIPT No matching script. Please use EVAL.")),
            None => Command::single(&op, Some(&once), moment()),
        }))
    }

    /// Runs several commands as one atomic step, as MULTI and EXEC do, and answers an array of
    /// their replies. A `token` works as in [`Pipeline::once`].
    pub fn atomically<W: AsRef<[u8]>>(&self, token: Option<&[u8]>, commands: &[&[W]]) -> Answer {
        let once = token.map(|token| self.token(token));
        let ops: Result<Vec<Op>, Reply> = commands.iter().map(|words| parse(words)).collect();
        self.send(ops.and_then(|ops| Command::block(&ops, &[], once.as_ref(), moment())))
    }

    fn token(&self, token: &[u8]) -> Once {
        let life = self.once_ttl.unwrap_or_else(|| self.client.once_ttl());
        token_with_life(token, life)
    }

    fn send(&self, command: Result<Command, Reply>) -> Answer {
        Answer(command.map(|command| self.client.submit_on(self.stream, command)))
    }
}

fn token_with_life(token: &[u8], life: Duration) -> Once {
    Once::with_life(Bytes::copy_from_slice(token), life.as_millis().try_into().unwrap_or(u64::MAX))
}

fn parse(words: &[impl AsRef<[u8]>]) -> Result<Op, Reply> {
    Op::parse(words.iter().map(|word| Bytes::copy_from_slice(word.as_ref())).collect())
}

/// The reply to a command that is already on its way. Dropping this does not call the command back.
#[must_use = "the command runs anyway, but its reply is lost"]
pub struct Answer(Result<Pending, Reply>);

impl Future for Answer {
    type Output = Result<Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        Poll::Ready(match &mut self.0 {
            Err(Reply::Error(why)) => Err(Error::Invalid(why.clone())),
            Err(other) => Ok(other.clone()),
            Ok(pending) => read_reply(&ready!(Pin::new(pending).poll(cx))?.reply),
        })
    }
}

fn read_reply(encoded: &Bytes) -> Result<Reply, Error> {
    match Reply::decode(encoded) {
        Reply::Error(_) if *encoded == Gate::refusal() => Err(Error::TryAgain(RESTORING)),
        Reply::Error(why) => Err(Error::Failed(why)),
        reply => Ok(reply),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_life_that_is_too_long_to_count_is_endless() {
        assert_eq!(token_with_life(b"order", Duration::from_secs(1 << 61)).ttl_ms, u64::MAX);
    }

    #[test]
    fn a_command_that_a_restore_turns_away_may_be_tried_again() {
        assert_eq!(read_reply(&Gate::refusal()), Err(Error::TryAgain(RESTORING)));
        let own = "TRYAGAIN says a script that has written";
        assert_eq!(read_reply(&Reply::error(own).encode()), Err(Error::Failed(own.into())));
    }
}
