//! Redis commands, written as their words.

use std::hash::BuildHasher;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use foldhash::quality::RandomState;
use onetrip_commands::{Key, Op, Reply, is_option, late, limits};
use onetrip_resp::encode;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::connection::Message;
use crate::request::{Fate, Request};
use crate::router::Submission;
use crate::stretch::Order;
use crate::{Client, Error};

/// A program may give the largest number for "never", which could not be added to a time.
const LONGEST_WAIT: Duration = Duration::from_secs(100 * 365 * 86_400);
/// The client's own tokens live at least this long, so that it can see a write through a failover.
const LEAST_OWN_LIFE: Duration = Duration::from_secs(60);
/// Even a token with no life at all must have time for its first send.
const LEAST_SEND_TIME: Duration = Duration::from_millis(500);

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
    /// Seeded anew for each pipeline, so that their tags differ.
    tags: RandomState,
    /// Unless it is the cluster's.
    once_ttl: Option<Duration>,
    order: Arc<Mutex<Order>>,
}

impl Client {
    /// A new pipeline, whose commands have no order relative to those of any other.
    pub fn pipeline(&self) -> Pipeline {
        Pipeline {
            client: self.clone(),
            tags: RandomState::default(),
            once_ttl: None,
            order: Arc::default(),
        }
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
        // Outside a block, a gateway answers these itself, and not in the encoding of a `Reply`.
        let is_gateways = |name: &W| ["ping", "echo"].iter().any(|it| is_option(name.as_ref(), it));
        let is_wrapped = !is_block && commands[0].first().is_some_and(is_gateways);
        match self.prepare(token, commands, is_block || is_wrapped) {
            Ok((mut submission, is_message)) => {
                submission.request.caller = Some(caller);
                let router = &self.client.0.submissions;
                let mut order = self.order.lock().expect("nothing panics under this lock");
                if is_message {
                    order.send_message(submission, router);
                } else {
                    let may_publish = || commands.iter().any(|words| may_publish(words));
                    order.send_call(submission, may_publish, router);
                }
            }
            Err(error) => _ = caller.send(Err(error)),
        }
        Answer { told, is_wrapped }
    }

    /// Also says whether it publishes, and has no key to keep its order by.
    fn prepare<W: AsRef<[u8]>>(
        &self,
        token: Option<&[u8]>,
        commands: &[&[W]],
        is_block: bool,
    ) -> Result<(Submission, bool), Error> {
        let ops = parse(commands)?;
        if !is_block && ops[0].blocks() {
            let why = "ERR a blocking pop would hold up the other calls on its connection; send it \
                       through a Redis library";
            return Err(Error::Invalid(why.into()));
        }
        let keys = || ops.iter().flat_map(Op::keys).map(|name| (name, Key::user(name)));
        let shards = self.client.0.rooms.len() as u16;
        let mut tags: Vec<_> = keys().map(|(_, key)| self.tags.hash_one(key.tag())).collect();
        tags.sort_unstable();
        tags.dedup();
        // A pipeline's messages share a tag, which keeps their order.
        let is_message = tags.is_empty() && ops.iter().any(Op::publishes);
        tags.extend(is_message.then(|| self.tags.hash_one(())));
        // The node keeps a token under the least of the tags.
        let least = keys().min_by(|(_, left), (_, right)| left.tag().cmp(right.tag()));
        let shard = least.as_ref().map_or(0, |(_, key)| key.shard(shards));
        let is_across = tags.len() > 1 && keys().any(|(_, key)| key.shard(shards) != shard);

        let is_bare_publish = !is_block && token.is_none() && ops[0].publication().is_some();
        // A script or a block with no key needs a token too, since it may publish.
        let writes = !is_bare_publish && ops.iter().any(Op::writes);
        let (now, settings) = (Instant::now(), self.client.settings());
        let patience = Duration::from_micros(settings.give_up_after_us).min(LONGEST_WAIT);
        let given = token.map(|token| self.given(token, patience));
        let once = given.or_else(|| writes.then(|| self.own()));
        let send_time = once.as_ref().map_or(patience, |once| once.send_time.min(patience));
        let send_by_date =
            SystemTime::now() + once.as_ref().map_or(LONGEST_WAIT, |once| once.send_time);
        let bytes = write(once.as_ref(), commands, is_block);
        let place = self.client.0.rooms[usize::from(shard)].enter(bytes.len(), settings);
        let replies = if is_block { commands.len() + 2 } else { 1 };
        let called = self.client.0.freezes.mark();
        let request = Request {
            message: Message { bytes, replies, send_by: now + send_time, send_by_date, called },
            token: once.map(|once| (once.token, least.map(|it| it.0.clone()).unwrap_or_default())),
            is_bare_publish,
            caller: None,
            hold: None,
            give_up_at: now + patience,
            fate: Fate::Unapplied,
            why: "no node has answered in time",
            _place: place.ok_or(Error::TryAgain("too many requests are waiting for this shard"))?,
        };
        let (pipeline, shard) = (self.tags.hash_one(()), (!is_across).then_some(shard));
        let has_untagged_key = keys().any(|(name, key)| key.tag().len() == name.len());
        Ok((Submission { pipeline, tags, has_untagged_key, shard, request }, is_message))
    }

    /// This call may be the caller's last repeat, at the very end of the token's life. So our own
    /// repeats must fit well into the grace for which a token is kept beyond that. A client that
    /// is set to repeat for longer than any grace allows has its tokens kept for that much longer.
    fn given(&self, token: &[u8], patience: Duration) -> Once {
        let life = self.once_ttl.unwrap_or_else(|| self.client.once_ttl()).min(LONGEST_WAIT);
        let grace = |life_ms| Duration::from_millis(late::grace_ms(late::kept_ms(life_ms)));
        let extra = patience.min(life / 2).saturating_sub(grace(u64::MAX) / 2);
        let send_time = (life.min(grace(life.as_millis() as u64)) / 2).max(LEAST_SEND_TIME) + extra;
        Once { token: Bytes::copy_from_slice(token), life: life + extra, send_time }
    }

    fn own(&self) -> Once {
        let life = self.client.once_ttl().max(LEAST_OWN_LIFE);
        let token = Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
        Once { token, life, send_time: life / 2 }
    }
}

struct Once {
    token: Bytes,
    /// Every send states it, since the cluster's setting may have changed since we heard of it.
    life: Duration,
    /// For how long after the call it may be sent.
    send_time: Duration,
}

fn parse<W: AsRef<[u8]>>(commands: &[&[W]]) -> Result<Vec<Op>, Error> {
    let bytes = commands.iter().copied().flatten().map(|word| word.as_ref().len()).sum();
    let ops = limits::check("the request's size in bytes", bytes, limits::REQUEST_BYTES);
    let ops = ops.and_then(|()| commands.iter().map(|command| op_of(command)).collect());
    ops.map_err(|error| match error {
        Reply::Error(why) => Error::Invalid(why),
        other => unreachable!("{other:?} is no error"),
    })
}

/// A script's source does not tell, since it may put a command's name together.
fn may_publish<W: AsRef<[u8]>>(command: &[W]) -> bool {
    op_of(command).is_ok_and(|op| op.publishes() || op.is_script())
}

fn op_of<W: AsRef<[u8]>>(command: &[W]) -> Result<Op, Reply> {
    Op::parse(command.iter().map(|word| Bytes::copy_from_slice(word.as_ref())).collect())
}

fn write<W: AsRef<[u8]>>(once: Option<&Once>, commands: &[&[W]], is_block: bool) -> Bytes {
    let life_ms = once.map(|once| once.life.as_millis().to_string()).unwrap_or_default();
    let mut last: Vec<&[u8]> =
        once.map_or(Vec::new(), |once| vec![b"ONCE", &once.token, b"PX", life_ms.as_bytes()]);
    let mut bytes = Vec::new();
    if is_block {
        encode(&mut bytes, &["MULTI"]);
        commands.iter().for_each(|words| encode(&mut bytes, words));
        last.push(b"EXEC");
    } else {
        last.extend(commands[0].iter().map(W::as_ref));
    }
    bytes.reserve(last.iter().map(|word| word.len() + 16).sum());
    encode(&mut bytes, &last);
    bytes.into()
}

/// The reply to a command that is already on its way. Dropping this does not call the command back.
#[must_use = "the command runs anyway, but its reply is lost"]
pub struct Answer {
    told: oneshot::Receiver<Result<Reply, Error>>,
    /// The caller's one command went as a block.
    is_wrapped: bool,
}

impl Future for Answer {
    type Output = Result<Reply, Error>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Self::Output> {
        let stopped = Error::Unknown("the runtime that the client ran on has shut down");
        Pin::new(&mut self.told).poll(cx).map(|told| match told.unwrap_or(Err(stopped))? {
            Reply::Array(mut replies) if self.is_wrapped => match replies.remove(0) {
                Reply::Error(why) => Err(Error::Failed(why)),
                reply => Ok(reply),
            },
            reply => Ok(reply),
        })
    }
}
