//! Redis commands, written as their words.

use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use onetrip_repeats::{Kind, Request, Table};
use tokio::sync::oneshot;

use crate::call::Call;
use crate::client::LONGEST_WAIT;
use crate::reply::Shape;
use crate::router::Submission;
use crate::{Client, Error, Reply};

/// Even a token with no life at all must have time for its first send.
const LEAST_SEND_TIME: Duration = Duration::from_millis(500);
/// A node keeps a token for half of its life more, within these bounds.
const LEAST_GRACE: Duration = Duration::from_secs(4);
const MOST_GRACE: Duration = Duration::from_secs(60);
/// The nodes' limits.
const REQUEST_BYTES: usize = 4 << 20;
const TOKEN_BYTES: usize = 256;

/// An ordered sequence of commands, like a Redis connection but free to make.
///
/// Each method starts its command before it returns, without waiting for earlier ones. Commands
/// that share a hash tag, and so all those on one key, take effect in the order of the calls,
/// whichever is awaited first. One with a key that has no tag keeps its place among all the others,
/// unless its user's setting says otherwise. A PUBLISH goes out once all earlier calls have been
/// answered, and a later script waits for it.
#[derive(Clone)]
pub struct Pipeline {
    client: Client,
    number: u64,
    /// Unless it is the cluster's.
    once_ttl: Option<Duration>,
}

impl Client {
    /// A new pipeline, whose commands have no order relative to those of any other.
    pub fn pipeline(&self) -> Pipeline {
        let number = self.0.next_pipeline.fetch_add(1, Relaxed);
        Pipeline { client: self.clone(), number, once_ttl: None }
    }
}

impl Pipeline {
    /// Has the tokens that it is given kept for this long, if the cluster's `once_ttl_s` is less.
    pub fn keeping_tokens_for(self, once_ttl: Duration) -> Pipeline {
        Pipeline { once_ttl: Some(once_ttl), ..self }
    }

    /// Runs one command on data, such as `["INCRBY", "{ada}:gold", "5"]`. A write gets a token of
    /// the client's own, so it is applied at most once for this call.
    pub fn call(&self, words: &[impl AsRef<[u8]>]) -> Answer {
        self.start(None, &[words], false)
    }

    /// Runs a command at most once for `token`, from any client, and answers a repeat with the
    /// first reply. This makes it safe to repeat after [`Error::Unknown`], or after the caller's
    /// own crash, for as long as [`Client::once_ttl`] from the first send.
    pub fn once(&self, token: impl AsRef<[u8]>, words: &[impl AsRef<[u8]>]) -> Answer {
        self.start(Some(token.as_ref()), &[words], false)
    }

    /// Runs several commands as one atomic step, as MULTI and EXEC do, and answers an array of
    /// their replies. A `token` works as in [`Pipeline::once`].
    pub fn atomically<W: AsRef<[u8]>>(&self, token: Option<&[u8]>, commands: &[&[W]]) -> Answer {
        self.start(token, commands, true)
    }

    fn start<W>(&self, token: Option<&[u8]>, commands: &[&[W]], is_block: bool) -> Answer
    where
        W: AsRef<[u8]>,
    {
        let (caller, told) = oneshot::channel();
        let (shared, copy) = (&self.client.0, |word: &W| Bytes::copy_from_slice(word.as_ref()));
        let commands =
            Vec::from_iter(commands.iter().map(|it| Vec::from_iter(it.iter().map(copy))));
        let view = shared.cluster.view();
        let prepared = self.prepare(&view.table, token, &commands, is_block).and_then(|request| {
            let room = &shared.rooms[request.slot().map_or(0, |slot| view.shard_of(slot))];
            let place = room.enter(request.bytes().len(), self.client.settings());
            Ok((
                place.ok_or(Error::TryAgain("too many requests are waiting for this shard"))?,
                request,
            ))
        });
        match prepared {
            Ok((_place, request)) => {
                let shapes = commands.iter().map(|words| Shape::of(words)).collect();
                let call =
                    Call { caller, shapes, is_block, is_script: request.is_script(), _place };
                _ = shared.submissions.send(Submission { pipeline: self.number, request, call });
            }
            Err(error) => _ = caller.send(Err(error)),
        }
        Answer(told)
    }

    fn prepare(
        &self,
        table: &Table,
        token: Option<&[u8]>,
        commands: &[Vec<Bytes>],
        is_block: bool,
    ) -> Result<Request, Error> {
        check(table, token, commands).map_err(Error::Invalid)?;
        let (mut last, mut send_time) = (Vec::new(), None);
        if let Some(token) = token {
            let (life, time) = self.life_and_send_time();
            // Every send states the life, since the cluster's setting may have changed.
            let (token, life_ms) = (Bytes::copy_from_slice(token), life.as_millis().to_string());
            (last, send_time) =
                (vec!["ONCE".into(), token, "PX".into(), life_ms.into()], Some(time));
        }
        let mut request = if is_block {
            let mut block = Request::block();
            commands.iter().for_each(|words| block.queue(table, words));
            last.push("EXEC".into());
            block.end_block(&last);
            block
        } else if token.is_some() && Request::single(table, &commands[0]).kind() == Kind::Free {
            Request::single(table, &commands[0])
        } else {
            last.extend_from_slice(&commands[0]);
            Request::single(table, &last)
        };
        if matches!(request.kind(), Kind::Pop | Kind::Waiting) {
            let why = "ERR a blocking pop would hold up the other calls on its connection; send it \
                       through a Redis library";
            return Err(Error::Invalid(why.into()));
        }
        send_time.into_iter().for_each(|time| request.limit_sends(&self.client.0.cluster, time));
        Ok(request)
    }

    /// This call may be the caller's last repeat, at the very end of the token's life. So our own
    /// repeats must fit well into the grace for which a token is kept beyond that. A client that
    /// is set to repeat for longer than any grace allows has its tokens kept for that much longer.
    fn life_and_send_time(&self) -> (Duration, Duration) {
        let life = self.once_ttl.unwrap_or_else(|| self.client.once_ttl()).min(LONGEST_WAIT);
        let extra = self.client.0.patience.min(life / 2).saturating_sub(MOST_GRACE / 2);
        let grace = (life / 2).clamp(LEAST_GRACE, MOST_GRACE);
        (life + extra, (life.min(grace) / 2).max(LEAST_SEND_TIME) + extra)
    }
}

/// Refuses what a node would, and what would change a connection that other calls share.
fn check(table: &Table, token: Option<&[u8]>, commands: &[Vec<Bytes>]) -> Result<(), String> {
    let limit = |what, bytes: usize, limit| match bytes > limit {
        true => Err(format!("ERR {what} size in bytes is over the limit of {limit}")),
        false => Ok(()),
    };
    limit("the token's", token.map_or(0, <[u8]>::len), TOKEN_BYTES)?;
    limit("the request's", commands.iter().flatten().map(Bytes::len).sum(), REQUEST_BYTES)?;
    commands.iter().try_for_each(|words| {
        let name = words.first().ok_or("ERR a command needs a name")?;
        let is_harmless =
            ["ping", "echo"].iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes()));
        if table.is_gateways(name) && !is_harmless {
            let name = String::from_utf8_lossy(name);
            return Err(format!(
                "ERR '{name}' is no command on data; send it through a Redis library"
            ));
        }
        table.refusal_of(words).map_or(Ok(()), Err)
    })
}

/// The reply to a command that is already on its way. Dropping this does not call the command back.
#[must_use = "the command runs anyway, but its reply is lost"]
pub struct Answer(oneshot::Receiver<Result<Reply, Error>>);

impl Future for Answer {
    type Output = Result<Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let stopped = Error::Unknown("the runtime that the client ran on has shut down");
        Pin::new(&mut self.0).poll(cx).map(|told| told.unwrap_or(Err(stopped)))
    }
}
