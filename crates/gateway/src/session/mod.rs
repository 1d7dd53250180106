//! What each command means, and a connection's state between commands.
//!
//! Commands are started in order, and most never wait: they take a place among the replies and go
//! to the client. The few that need an answer before the next command can start (a login, a script
//! that this gateway has not seen, an EXEC right behind its WATCH) suspend the session with
//! `Session::after`.

mod admission;
mod answering;
mod apart;
mod batch;
mod block;
mod blocking;
mod bulk;
mod caching;
mod channels;
mod clients;
mod cluster;
mod describe;
mod first_write;
mod functions;
mod giving_up;
mod groups;
mod handshake;
mod info;
mod inspecting;
mod kept;
mod loads;
mod long_replies;
mod missing_code;
mod ordering;
mod pasted_calls;
mod publishing;
mod pubsub;
mod requests;
mod roles;
mod scripting;
mod sent;
mod stale_reads;
mod state;
mod tokens;
mod transaction;
mod unsent;
mod verbs;
mod waiting;
mod watching;

use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{
    COMMANDS, Command, Once, Op, Reply, is_option, parse_integer, words_memory_bytes,
};
use onetrip_driver::{Sent, Uptime};
use onetrip_protocol::version::Version;
use onetrip_services::TopicKind;
use onetrip_transport::{Access, BoxFuture};
use tokio::time::timeout;

use self::batch::{SKIPPED, not_begun};
use self::block::Block;
pub use self::state::Session;
use self::state::{Handled, SHUTTING_DOWN, login_required, too_large};
pub use self::verbs::VERBS;
use self::verbs::{InBlock, Role, Verb, wrong_arity};
use crate::command_counts::CommandNumber;
use crate::replies::Purpose;
use crate::resp::{Parsed, ProtocolError};
use crate::{flush, pasted, scan};

/// How many `ONETRIP STATUS` commands one user has under way at most.
const WRITERS_POLLS: usize = 256;
const READERS_POLLS: usize = 16;
/// The packages take 15 s of silence for a dead node, so in a batch these waits are cut short.
const BATCHED_FEED_BLOCK_MS: i64 = 10_000;
const BATCHED_FLUSH_WAIT: Duration = Duration::from_secs(5);
const EXEC_WITH_ARGUMENTS: &str = "wrong number of arguments for 'exec' command";
const LOOK_FOR_A_DRAIN_EVERY: Duration = Duration::from_millis(200);

impl Session {
    /// Carries on with a suspended command, as far as it can.
    pub fn resume(&mut self, cx: &mut Context) {
        while let Some(suspended) = &mut self.suspended {
            if suspended.behind_earlier {
                if !self.replies.is_empty() {
                    return;
                }
                suspended.behind_earlier = false;
                if let Err(refusal) = self.check_may_begin() {
                    if self.suspended.take().is_some_and(|it| it.ends_watch) {
                        self.watches.take();
                    }
                    return self.finish(Err(refusal));
                }
                continue;
            }
            let Poll::Ready(continuation) = suspended.work.as_mut().poll(cx) else { return };
            self.suspended = None;
            self.now = Uptime::now();
            let (ticket, handled) = (self.replies.next_ticket(), continuation(self));
            self.finish(handled);
            // Some commands may take long, and the reads behind them have not waited in vain.
            if self.replies.has_own_answer_from(ticket) {
                self.note_served();
            }
        }
    }

    /// For a command that has waited until all before it were answered.
    fn check_may_begin(&mut self) -> Result<(), Reply> {
        if let Some(batch) = &mut self.batch {
            batch.groups.note_all_answered();
            if batch.has_failed {
                return Err(self.refusal_of_batch());
            }
        }
        // One that was admitted without the lease needs none.
        if self.has_lease { self.check_may_get_data() } else { Ok(()) }
    }

    pub fn handle(&mut self, request: Parsed) {
        if !matches!(request, Parsed::Nothing) {
            self.begin_tracked_command();
        }
        self.kept.iter_mut().for_each(|kept| kept.note_request(&request));
        let handled = match request {
            Parsed::Nothing => return,
            Parsed::SkippedWatch => return self.watches.broken = true,
            _ if let Some(batch) = self.batch.as_ref().filter(|batch| batch.is_void) => {
                if let Parsed::Command(words) = &request
                    && matches!(Verb::named(&words[0]), Some(Verb::Watch))
                {
                    self.watches.await_from(&batch.token);
                }
                Err(not_begun())
            }
            Parsed::Command(words) => {
                let block_bytes = self.block.as_ref().map_or(0, Block::held_bytes);
                self.command_bytes = words_memory_bytes(&words);
                let handled = self.admit(words);
                if self.block.is_none() {
                    self.command_bytes += block_bytes;
                }
                handled
            }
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
            let error = self.allow_for_demotion(error);
            self.block.iter_mut().for_each(|block| block.doom(&error));
            self.end_round_at(&error);
            self.replies.push(error, self.version);
        }
        if self.suspended.is_none() {
            if std::mem::take(&mut self.writes_outside_stream) {
                self.keep_stale_reads_behind();
            }
            self.advance_batch();
        }
    }

    fn dispatch(&mut self, mut words: Vec<Bytes>) -> Handled {
        if self.block.is_some() || self.batch.is_some() {
            // Words share the input buffer's memory, and a block or a batch would keep all of that
            // alive uncounted.
            words.iter_mut().for_each(|word| *word = Bytes::copy_from_slice(word));
        }
        self.check_told_order(&words[0])?;
        let verb = Verb::named(&words[0]);
        // Replaced code must not see what follows its change. Changes in a row wait together.
        if let Some((changed_at, life)) =
            self.changed_libraries.take_if(|_| verb != Some(Verb::Function))
        {
            let wait = pasted::outlast_old_code(changed_at, life);
            return self.after(wait, |session, ()| session.admit(words));
        }
        self.check_subscriber_may_run(verb, &words[0])?;
        let Some(verb) = verb else {
            self.require(Access::ReadOnly, "")?;
            return self.start(Op::parse(words)?, None);
        };
        let about = verb.about();
        // A function joins a batch's groups, as the script that it becomes.
        if !matches!(verb, Verb::FCall | Verb::FCallRo) {
            self.send_round();
            // A WATCH or a READONLY must come behind the round. A MULTI must never be given up.
            if let Some(all_are_sent) = self.wait_for_unsent().filter(|_| verb != Verb::Multi) {
                return self.after(all_are_sent, |session, _| session.admit(words));
            }
        }
        self.count(CommandNumber(COMMANDS.len() + verb as usize));
        if verb == Verb::Exec && words.len() > 1 {
            return self.refuse_exec(EXEC_WITH_ARGUMENTS);
        }
        if !about.accepts(words.len()) {
            return Err(wrong_arity(about.name));
        }
        let allowed = about.needs.map_or(Ok(()), |needs| self.require(needs, about.name));
        self.watches.broken |= verb == Verb::Watch && allowed.is_err() && self.is_logged_in();
        // A client takes its block for ended, whatever the answer.
        if allowed.is_err()
            && verb == Verb::Once
            && is_option(&words[words.len() - 1], "exec")
            && self.block.take().is_some()
        {
            self.watches.take();
        }
        allowed?;
        if self.block.is_some() && about.in_block == InBlock::Refused {
            return Err(Reply::error(format!(
                "ERR '{}' is not allowed inside a transaction",
                about.name
            )));
        }
        let is_queued = self.block.is_some() && about.in_block == InBlock::Queued;
        let queued_words = is_queued.then(|| words.clone());
        let role = about.role(&words[1..]);
        self.writes_outside_stream =
            matches!(verb, Verb::FlushDb | Verb::FlushAll | Verb::GiveUp | Verb::Function);
        if matches!(role, Role::Read | Role::Effect) {
            self.note_words(&words);
        }
        words.remove(0);
        let args = words;
        if self.block.is_none()
            && let Some(answer) = self.take_role(role)?
        {
            return self.answer(answer);
        }
        let reply = match verb {
            Verb::Auth => return self.auth(args),
            Verb::Hello => return self.hello(args),
            Verb::Once => return self.once(args),
            Verb::OnceUsed => {
                let read = Command::is_token_used(&args[0], &args[1])?;
                return self.answer_read(args[1].clone(), read);
            }
            Verb::Batch => return self.begin_batch(&args),
            Verb::GiveUp => return self.give_up_pop(args),
            Verb::Exec => return self.exec(None),
            Verb::Watch => return self.watch_in_turn(args),
            Verb::Function => return self.function(args),
            Verb::FCall | Verb::FCallRo => return self.fcall(args, verb == Verb::FCallRo, None),
            Verb::Client if is_option(&args[0], "tracking") => {
                return self.set_tracking(&args[1..]);
            }
            Verb::Client if role == Role::Effect && self.block.is_none() => {
                return self.answer_effect(move |session| session.client(&args));
            }
            Verb::Script => return self.script(args),
            Verb::Onetrip => return self.admin(args),
            Verb::Feed => return self.feed(args),
            Verb::SlowLog => return self.slow_log(&args),
            Verb::Memory => return self.memory(&args),
            Verb::Config => self.config(&args)?,
            Verb::Scan => {
                let (shared, client) = (self.shared.clone(), self.client_of_user());
                return self.answer_with_keys(scan::scan(shared, client, self.account(), args));
            }
            Verb::DbSize => {
                return self.answer_in_turn(crate::key_count::dbsize(
                    self.shared.clone(),
                    self.client_of_user(),
                ));
            }
            Verb::RandomKey => {
                let (shared, client) = (self.shared.clone(), self.client_of_user());
                return self.answer_with_keys(scan::random_key(shared, client, self.account()));
            }
            Verb::Keys => {
                return self.answer_with_keys(scan::keys(self.client_of_user(), args[0].clone()));
            }
            Verb::FlushDb | Verb::FlushAll => return self.flush(&args),
            Verb::Info if self.block.is_none() => return self.info(args),
            Verb::Subscribe => return self.subscribe(TopicKind::Channel, &args),
            Verb::PSubscribe => return self.subscribe(TopicKind::Pattern, &args),
            Verb::SSubscribe => return self.subscribe(TopicKind::ShardChannel, &args),
            Verb::Unsubscribe => return self.unsubscribe(TopicKind::Channel, &args),
            Verb::PUnsubscribe => return self.unsubscribe(TopicKind::Pattern, &args),
            Verb::SUnsubscribe => return self.unsubscribe(TopicKind::ShardChannel, &args),
            Verb::PubSub => {
                let described = self.describe_pubsub(args);
                return self.after(described, |it, reply| {
                    it.check_may_get_data()?;
                    it.answer_or_queue(queued_words, reply?)
                });
            }
            Verb::Ping if self.is_only_subscriber() && args.len() <= 1 => {
                Reply::Array(vec![Reply::bulk("pong"), Reply::bulk(args.concat())])
            }
            Verb::Ping => handshake::ping(args),
            Verb::Sent => self.sent(&args)?,
            Verb::Echo => Reply::bulk(&args[0]),
            Verb::Wait => self.copies(&args)?,
            Verb::Select => handshake::select(&args[0]),
            Verb::Client => self.client(&args)?,
            Verb::Command => describe::command(&args)?,
            Verb::Info => info::info(&self.shared, self.order(), &args, &[]),
            Verb::Cluster => cluster::cluster(&self.shared, &args)?,
            Verb::ReadOnlyMode => self.read_only(&args)?,
            Verb::ReadWriteMode => self.read_write(),
            // It asks a node to serve a key that is not its own, which every node does anyway.
            Verb::Asking => Reply::OK,
            Verb::Multi => self.multi(),
            Verb::Discard => self.discard(),
            Verb::Unwatch => self.unwatch(),
            Verb::Reset if self.holds_commands() => {
                return self.after_earlier(async {}, |session, ()| {
                    let reply = session.reset();
                    session.answer(reply)
                });
            }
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
        self.answer_or_queue(queued_words, reply)
    }

    fn answer_or_queue(&mut self, queued_words: Option<Vec<Bytes>>, reply: Reply) -> Handled {
        match queued_words {
            Some(words) => self.queue(Op::constant(&words, reply)),
            None => self.answer(reply),
        }
    }

    /// WAIT. Its reply follows those of the earlier writes, each of which is on the disks of a
    /// majority of regions by then. Nothing tells a gateway of further copies, so it never waits.
    fn copies(&self, args: &[Bytes]) -> Result<Reply, Reply> {
        let problem = match (parse_integer(&args[0]), parse_integer(&args[1])) {
            (None, _) => "value is not an integer or out of range",
            (_, None) => "timeout is not an integer or out of range",
            (_, Some(..0)) => "timeout is negative",
            _ => return Ok(Reply::Int(self.shared.client.map().owners(0).len() as i64 / 2)),
        };
        Err(Reply::error(format!("ERR {problem}")))
    }

    fn once(&mut self, mut args: Vec<Bytes>) -> Handled {
        let mut life_ms = self.shared.client.longest_once_ttl_ms();
        if let [_, option, given_ms, _, ..] = &args[..]
            && is_option(option, "px")
        {
            // A library may ask for a life that the cluster has raised since.
            let given_ms = parse_integer(given_ms).and_then(|ms| u64::try_from(ms).ok());
            let malformed = "PX must be a whole number of milliseconds";
            life_ms = match given_ms {
                Some(given_ms) => life_ms.max(given_ms),
                None if self.block.is_some() && Verb::named(&args[3]) == Some(Verb::Exec) => {
                    return self.refuse_exec(malformed);
                }
                None => return Err(Reply::error(format!("ERR {malformed}"))),
            };
            args.drain(1..3);
        }
        let once = Once::with_life(args.remove(0), life_ms);
        match Verb::named(&args[0]) {
            Some(Verb::Exec) if args.len() == 1 => self.exec(Some(once)),
            Some(Verb::Exec) => self.refuse_exec(EXEC_WITH_ARGUMENTS),
            _ if self.block.is_some() => Err(Reply::error(
                "ERR ONCE inside MULTI is not allowed; end the block with ONCE <token> EXEC",
            )),
            // Its token may have gone while a pop behind it waited.
            _ if self.is_answered() => self.answer(SKIPPED),
            Some(verb @ (Verb::FCall | Verb::FCallRo)) => {
                self.fcall(args.split_off(1), verb == Verb::FCallRo, Some(once))
            }
            Some(verb) => {
                Err(Reply::error(format!("ERR ONCE cannot be used with '{}'", verb.about().name)))
            }
            None => self.start(Op::parse(args)?, Some(once)),
        }
    }

    fn admin(&mut self, args: Vec<Bytes>) -> Handled {
        if [&b"status"[..], b"top"].iter().any(|name| args[0].eq_ignore_ascii_case(name)) {
            return self.answer_in_turn(self.poll(self.shared.admin.call(args, Sent::own_work())));
        }
        self.require(Access::Admin, "onetrip")?;
        self.is_changing_users = args[0].eq_ignore_ascii_case(b"user");
        let sent = self.arrival_of_write()?;
        let answer = self.shared.admin.call(args, sent);
        self.answer_in_turn(async { Ok(answer.await) })
    }

    /// Runs a question to all nodes, once there is room for their answers.
    fn poll<T: Send>(
        &self,
        ask: BoxFuture<T>,
    ) -> impl Future<Output = Result<T, Reply>> + Send + use<T> {
        let (shared, account) = (self.shared.clone(), self.account());
        async move {
            // It asks every node, so it is charged for more than the memory of their reports.
            let at_once = if account.may_write { WRITERS_POLLS } else { READERS_POLLS };
            let wanted = (shared.budget.allowance_bytes(&account) / 2 / at_once, 1);
            let _room =
                shared.budget.reserve(&account, wanted, shared.client.request_timeout()).await?;
            Ok(ask.await)
        }
    }

    fn flush(&mut self, args: &[Bytes]) -> Handled {
        self.check_token(self.batch.is_some())?;
        let (is_sync, sent) = (flush::is_sync(args)?, self.arrival_of_write()?);
        self.in_turn(flush::flush(self.shared.clone(), sent), move |session, reply| {
            if !is_sync {
                return session.answer(reply);
            }
            let longest = if session.batch.is_some() { BATCHED_FLUSH_WAIT } else { Duration::MAX };
            let deleted = timeout(longest, flush::wait_for_deletions(session.shared.clone()));
            session.after(deleted, |session, _| session.answer(reply))
        })
    }

    fn feed(&mut self, mut args: Vec<Bytes>) -> Handled {
        for [option, ms] in args.as_chunks_mut().0 {
            let is_long = |ms| ms == 0 || ms > BATCHED_FEED_BLOCK_MS;
            if self.batch.is_some()
                && is_option(option, "block")
                && parse_integer(ms).is_some_and(is_long)
            {
                *ms = BATCHED_FEED_BLOCK_MS.to_string().into();
            }
        }
        let (shared, user) = (self.shared.clone(), self.user());
        // It may block for a minute, and a node that is stopping would wait for it.
        let read = async move {
            let mut read = shared.admin.feed(user, args);
            loop {
                match timeout(LOOK_FOR_A_DRAIN_EVERY, &mut read).await {
                    Ok(parts) => {
                        return Ok(Reply::Array(parts?.into_iter().map(Reply::Bulk).collect()));
                    }
                    Err(_) if shared.draining.load(Relaxed) => {
                        return Err(Reply::error(format!("TRYAGAIN {SHUTTING_DOWN}")));
                    }
                    Err(_) => {}
                }
            }
        };
        self.in_turn(read, |session, parts| {
            let Reply::Array(parts) = parts else { return session.answer(parts) };
            for part in parts {
                session.replies.push_for(Purpose::Encoded, part, session.version);
            }
            Ok(())
        })
    }

    /// Starts a command on data, as soon as its script is at hand if it has one.
    fn start(&mut self, op: Op, once: Option<Once>) -> Handled {
        // A call has been counted as a verb.
        op.number().filter(|_| !op.calls_function()).inspect(|&it| self.count(CommandNumber(it)));
        self.block.iter_mut().for_each(|block| block.note_keys(&op));
        if op.writes() {
            self.require(Access::ReadWrite, "write")?;
        }
        if !self.shared.client.version().has(Version::V0_7) {
            op.refusal_until_upgraded().map_or(Ok(()), Err)?;
        }
        if once.is_none() {
            self.count_from_last_pop(&op);
        }
        // A MULTI is never cut short: it would be refused with EXECABORT, which does not invite a
        // repeat. Nor is a batch's message refused, which its repeat might not publish.
        match self.block.is_some() || op.publishes() {
            true => self.start_admitted(op, once),
            false => self.start_at_door(op, once),
        }
    }

    fn start_at_door(&mut self, op: Op, once: Option<Once>) -> Handled {
        match self.ask_door(std::slice::from_ref(&op), once.as_ref())? {
            Some(call) => self.ask_again(call, |session| session.start_at_door(op, once)),
            None => self.start_admitted(op, once),
        }
    }

    fn start_admitted(&mut self, op: Op, once: Option<Once>) -> Handled {
        if op.script_sha().is_some() {
            return match once {
                Some(_) => self.unless_refused(|session| session.find_script(op, once)),
                None => self.find_script(op, None),
            };
        }
        if let Some(source) = op.script_source().filter(|_| !op.is_pasted_call()) {
            self.keep_script(source)?;
        }
        self.run(op, once)
    }
}
