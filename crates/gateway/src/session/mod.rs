//! What each command means, and a connection's state between commands.
//!
//! Commands are started in order, and most never wait: they take a place among the replies and go to
//! the client. The few that need an answer before the next command can start (a login, a script that
//! this gateway has not seen, an EXEC right behind its WATCH) suspend the session with `Session::after`.

mod describe;
mod greeting;
mod scripting;
mod transaction;
mod verbs;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Bytes;
use onetrip_client::{StreamId, moment};
use onetrip_commands::{Command, Once, Op, Reply, limits};
use onetrip_transport::{Access, BoxFuture, IoThread};

use self::transaction::{Block, Watches};
use self::verbs::{InBlock, Verb, wrong_arity};
use crate::gateway::Shared;
use crate::replies::{Purpose, Replies};
use crate::resp::{self, Parsed, ProtocolError, Version};
use crate::scan;

/// About what the client charges for a command beyond its program.
const COMMAND_OVERHEAD_BYTES: usize = 448;
const REQUEST_BYTES_BEFORE_LOGIN: usize = 4 << 10;

/// An error ends the command, and is its reply.
type Handled = Result<(), Reply>;
type Continuation = Box<dyn FnOnce(&mut Session) -> Handled + Send>;

struct Suspended {
    /// If set, `work` does not start until all earlier commands have been answered.
    behind_earlier: bool,
    work: BoxFuture<Continuation>,
}

pub struct Session {
    shared: Arc<Shared>,
    stream: StreamId,
    replies: Replies,
    version: Version,
    /// `None` until it has logged in.
    access: Option<Access>,
    name: Option<Bytes>,
    /// Set between MULTI and EXEC.
    block: Option<Block>,
    watches: Watches,
    suspended: Option<Suspended>,
    closing: bool,
}

impl Session {
    pub fn new(shared: Arc<Shared>, thread: IoThread) -> Session {
        Session {
            access: shared.security.users.anonymous(),
            shared,
            stream: StreamId::fresh(),
            replies: Replies::new(thread),
            version: Version::Resp2,
            name: None,
            block: None,
            watches: Watches::default(),
            suspended: None,
            closing: false,
        }
    }

    pub fn wants_commands(&self) -> bool {
        // Half of what the client takes for one shard, so that a deep pipeline is slowed down before it, or
        // anybody else, is refused.
        let bounds = self.shared.client.settings();
        let has_room = self.replies.len() < bounds.max_pending / 2
            && self.replies.held_bytes() < bounds.max_pending_bytes / 2;
        has_room && !self.closing && self.suspended.is_none()
    }

    pub fn is_closing(&self) -> bool {
        self.closing
    }

    /// Whether it is waiting for the cluster, rather than for its client.
    pub fn is_waiting(&self) -> bool {
        !self.replies.is_empty() || self.suspended.is_some()
    }

    pub fn is_logged_in(&self) -> bool {
        self.access.is_some()
    }

    pub fn request_limit_bytes(&self) -> usize {
        if self.is_logged_in() { limits::REQUEST_BYTES } else { REQUEST_BYTES_BEFORE_LOGIN }
    }

    pub fn held_bytes(&self) -> usize {
        self.replies.held_bytes()
            + self.watches.held_bytes()
            + self.block.as_ref().map_or(0, Block::held_bytes)
    }

    /// Whether a suspended command was only waiting for its turn, which has come.
    pub fn can_resume(&self) -> bool {
        self.suspended.as_ref().is_some_and(|suspended| suspended.behind_earlier) && self.replies.is_empty()
    }

    /// Carries on with a suspended command, as far as it can.
    pub fn resume(&mut self, cx: &mut Context) {
        while let Some(suspended) = &mut self.suspended {
            suspended.behind_earlier &= !self.replies.is_empty();
            if suspended.behind_earlier {
                return;
            }
            let Poll::Ready(continuation) = suspended.work.as_mut().poll(cx) else { return };
            self.suspended = None;
            let handled = continuation(self);
            self.finish(handled);
        }
    }

    /// Appends the replies whose turn has come.
    pub fn write_replies(&mut self, cx: &Context, output: &mut Vec<u8>) {
        self.replies.collect(cx);
        while let Some((reply, purpose, version)) = self.replies.pop() {
            let answer = match purpose {
                Purpose::Answer => Some(reply),
                Purpose::Mark { key, round, last } => self.watches.handle_mark(key, round, last, reply),
                Purpose::Stored { sha, answers } => answers.then_some(self.handle_stored(sha, reply)),
            };
            answer.inspect(|answer| resp::encode(answer, version, output));
        }
    }

    pub fn handle(&mut self, request: Parsed) {
        let handled = match request {
            Parsed::Command(words) => self.dispatch(words),
            Parsed::TooLarge if self.is_logged_in() => Err(too_large()),
            Parsed::TooLarge => Err(login_required()),
        };
        self.finish(handled);
    }

    pub fn handle_protocol_error(&mut self, error: ProtocolError) {
        self.closing = true;
        self.finish(Err(Reply::error(format!("ERR Protocol error: {error}"))));
    }

    /// A command that is refused inside a MULTI dooms the whole block.
    fn finish(&mut self, handled: Handled) {
        if let Err(error) = handled {
            self.block.iter_mut().for_each(Block::doom);
            self.replies.push(error, self.version);
        }
    }

    fn dispatch(&mut self, mut words: Vec<Bytes>) -> Handled {
        if self.block.is_some() {
            // Words share the input buffer's memory, and a block would keep all of that alive uncounted.
            words.iter_mut().for_each(|word| *word = Bytes::copy_from_slice(word));
        }
        let Some(verb) = Verb::named(&words[0]) else {
            self.require(Access::ReadOnly, "")?;
            return self.start(Op::parse(words)?, None);
        };
        let about = verb.about();
        if !about.accepts(words.len()) {
            return Err(wrong_arity(about.name));
        }
        about.needs.map_or(Ok(()), |needs| self.require(needs, about.name))?;
        if self.block.is_some() && about.in_block == InBlock::Refused {
            return Err(Reply::error(format!("ERR '{}' is not allowed inside a transaction", about.name)));
        }
        let args = words.split_off(1);
        let reply = match verb {
            Verb::Auth => return self.auth(args),
            Verb::Hello => return self.hello(args),
            Verb::Once => return self.once(args),
            Verb::Exec => return self.exec(None),
            Verb::Watch => return self.watch(args),
            Verb::Script => return self.script(args),
            Verb::Onetrip => return self.admin(args),
            Verb::Scan => return self.answer_in_turn(scan::scan(self.shared.clone(), args)),
            Verb::DbSize => return self.answer_in_turn(scan::dbsize(self.shared.clone())),
            Verb::Ping => greeting::ping(args),
            Verb::Echo => Reply::bulk(&args[0]),
            Verb::Select => greeting::select(&args[0]),
            Verb::Client => self.client(&args),
            Verb::Command => describe::command(&args),
            Verb::Info => describe::info(&self.shared, &args),
            Verb::Multi => self.multi(),
            Verb::Discard => self.discard(),
            Verb::Unwatch => self.unwatch(),
            Verb::Reset => self.reset(),
            Verb::Quit => {
                self.closing = true;
                Reply::OK
            }
            // A web page can make a browser send these to a local port, with commands in the body.
            Verb::Post | Verb::Host => {
                self.closing = true;
                Reply::error("ERR this is a Redis port, not an HTTP one")
            }
        };
        if self.block.is_some() && about.in_block == InBlock::Queued {
            return self.queue(Op::constant(reply));
        }
        self.answer(reply)
    }

    fn once(&mut self, mut args: Vec<Bytes>) -> Handled {
        let once = Once { token: args.remove(0), ttl_ms: self.shared.limits.once_ttl_ms };
        match Verb::named(&args[0]) {
            Some(Verb::Exec) if args.len() == 1 => self.exec(Some(once)),
            _ if self.block.is_some() => Err(Reply::error(
                "ERR ONCE inside MULTI is not allowed; end the block with ONCE <token> EXEC",
            )),
            Some(verb) => Err(Reply::error(format!("ERR ONCE cannot be used with '{}'", verb.about().name))),
            None => self.start(Op::parse(args)?, Some(once)),
        }
    }

    fn admin(&mut self, args: Vec<Bytes>) -> Handled {
        if !args[0].eq_ignore_ascii_case(b"status") {
            self.require(Access::Admin, "onetrip")?;
        }
        let admin = self.shared.admin.clone();
        self.answer_in_turn(async move { Ok(admin.call(args).await) })
    }

    /// Starts a command on data, as soon as its script is at hand if it has one.
    fn start(&mut self, op: Op, once: Option<Once>) -> Handled {
        if op.writes() {
            self.require(Access::ReadWrite, "write")?;
        }
        if op.script_sha().is_some() {
            return self.find_script(op, once);
        }
        if let Some(source) = op.script_source() {
            self.keep_script(source);
        }
        self.run(op, once)
    }

    fn run(&mut self, op: Op, once: Option<Once>) -> Handled {
        if self.block.is_some() {
            return self.queue(op);
        }
        self.submit(Command::single(&op, once.as_ref(), moment())?, Purpose::Answer);
        Ok(())
    }

    fn submit(&mut self, command: Command, purpose: Purpose) {
        let (recipient, ticket) =
            self.replies.expect(purpose, self.version, command.program.len() + COMMAND_OVERHEAD_BYTES);
        if self.shared.draining.load(Relaxed) {
            let why = onetrip_client::Error::TryAgain("this node is shutting down; use another");
            return recipient.complete(ticket, Err(why));
        }
        self.shared.client.submit_to(self.stream, command, recipient, ticket);
    }

    fn answer(&mut self, reply: Reply) -> Handled {
        self.replies.push(reply, self.version);
        Ok(())
    }

    fn require(&self, needed: Access, what: &str) -> Handled {
        match self.access {
            None => Err(login_required()),
            Some(access) if access >= needed => Ok(()),
            Some(_) => {
                Err(Reply::error(format!("NOPERM this user has no permissions to run '{what}' commands")))
            }
        }
    }

    /// Starts no further command until `work` is done and `then` has run.
    fn after<T: Send + 'static>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(&mut Session, T) -> Handled + Send + 'static,
    ) -> Handled {
        let work = Box::pin(async move {
            let result = work.await;
            Box::new(|session: &mut Session| then(session, result)) as Continuation
        });
        self.suspended = Some(Suspended { behind_earlier: false, work });
        Ok(())
    }

    /// As [`Session::after`], but first lets all earlier commands finish, so that `work` sees their effects.
    fn after_earlier<T: Send + 'static>(
        &mut self,
        work: impl Future<Output = T> + Send + 'static,
        then: impl FnOnce(&mut Session, T) -> Handled + Send + 'static,
    ) -> Handled {
        self.after(work, then)?;
        self.suspended.iter_mut().for_each(|suspended| suspended.behind_earlier = true);
        Ok(())
    }

    fn answer_in_turn(
        &mut self,
        work: impl Future<Output = Result<Reply, Reply>> + Send + 'static,
    ) -> Handled {
        self.after_earlier(work, |session, reply| session.answer(reply?))
    }
}

fn login_required() -> Reply {
    Reply::error("NOAUTH Authentication required.")
}

fn too_large() -> Reply {
    let limit = limits::REQUEST_BYTES;
    Reply::error(format!("ERR the request's size in bytes is over the limit of {limit}; nothing was changed"))
}
