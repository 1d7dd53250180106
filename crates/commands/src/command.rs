//! What a client asks for, in the form that travels and is replayed.

use bytes::Bytes;

use crate::header::{self, Release, option};
use crate::key::Space;
use crate::keyspace::Slot;
use crate::op::check_script_size;
use crate::program::{self, Call, Program, kind};
use crate::wire::{Put, Reader};
use crate::{Cells, Key, Op, Reply, late, limits, sha1_hex, token};

/// One atomic step: a Redis command, a MULTI block or a script, with clocks and seeds resolved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    /// Every key that it may read or write, hidden ones included: sorted, distinct, and all in one
    /// shard by the time the protocol sees it. Two commands conflict if they share one. A leader
    /// [adds](Command::with_key) those that a script builds.
    pub keys: Vec<Key>,
    /// True if it can have no effects, so that it needs no log entry.
    pub read_only: bool,
    /// What to run. Opaque to the protocol, so witnesses never pay to parse it.
    pub program: Bytes,
}

/// All that a command may know of time and chance. The client fixes it, so replay sees the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Moment {
    /// Milliseconds since 1970.
    pub now_ms: u64,
    pub seed: u64,
}

/// Makes a command take effect at most once, and answers a repeat with the first reply.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Once {
    pub token: Bytes,
    /// How long the token is kept, with its [grace](crate::late).
    pub ttl_ms: u64,
}

impl Once {
    /// A token under which the application may go on making sends for `life_ms`.
    pub fn with_life(token: Bytes, life_ms: u64) -> Once {
        Once { token, ttl_ms: late::kept_ms(life_ms) }
    }
}

/// A key as WATCH found it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Watch {
    pub key: Bytes,
    /// The bulk string that [`Command::watch`] answered.
    pub mark: Bytes,
}

/// Where a command's keys are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// It has none, so the caller chooses the shard. Such a command is read-only.
    Anywhere,
    Shard(u16),
    /// It needs a transaction.
    Several,
}

impl Command {
    /// [`Op::parse`] and [`Command::single`] in one.
    pub fn parse<W: AsRef<[u8]>>(argv: &[W], moment: Moment) -> Result<Command, Reply> {
        let op =
            Op::parse(argv.iter().map(|word| Bytes::copy_from_slice(word.as_ref())).collect())?;
        Command::single(&op, None, moment)
    }

    pub fn single(op: &Op, once: Option<&Once>, moment: Moment) -> Result<Command, Reply> {
        Command::of_ops(kind::SINGLE, std::slice::from_ref(op), &[], once, (moment, None))
    }

    /// [`Command::single`] and [`Command::under`] in one, which writes the program only once.
    pub fn single_under(
        release: Release,
        op: &Op,
        once: Option<&Once>,
        moment: Moment,
    ) -> Result<Command, Reply> {
        Command::of_ops(kind::SINGLE, std::slice::from_ref(op), &[], once, (moment, Some(release)))
    }

    /// MULTI to EXEC. It answers an array, or [`Reply::NilArray`] if a watched key has changed.
    pub fn block(
        ops: &[Op],
        watches: &[Watch],
        once: Option<&Once>,
        moment: Moment,
    ) -> Result<Command, Reply> {
        Command::of_ops(kind::BLOCK, ops, watches, once, (moment, None))
    }

    /// WATCH of one key. It answers a bulk string, the [`Watch::mark`].
    ///
    /// It is a write: it leaves the mark on the key, present or absent, and any change wipes it
    /// off. So keys that nobody watches carry no version.
    pub fn watch(key: &[u8], moment: Moment) -> Result<Command, Reply> {
        limits::check("the key's size in bytes", key.len(), limits::KEY_BYTES)?;
        let mut program = vec![kind::WATCH];
        program.put_number(moment.now_ms);
        Ok(Command { keys: vec![Key::user(key)], read_only: false, program: program.into() })
    }

    /// SCRIPT LOAD. It answers the script's SHA-1, or why it does not compile.
    pub fn store_script(source: &[u8]) -> Result<Command, Reply> {
        check_script_size(source)?;
        let program = [&[kind::STORE], source].concat().into();
        Ok(Command {
            keys: vec![script_key(sha1_hex(source).as_bytes())],
            read_only: false,
            program,
        })
    }

    /// As [`Command::store_script`], for EVAL: it expires, unless it is stored for good too.
    pub fn keep_script(source: &[u8], now_ms: u64) -> Result<Command, Reply> {
        let mut program = vec![kind::KEEP];
        program.put_number(now_ms);
        program.extend_from_slice(source);
        Ok(Command { program: program.into(), ..Command::store_script(source)? })
    }

    /// Answers a stored script's source, or nil.
    pub fn fetch_script(sha: &[u8]) -> Command {
        // Another name could be that of the libraries of functions.
        Command::fetch(script_key(if sha.len() == 40 { sha } else { b"" }))
    }

    /// Answers 1 if a request has run under the ONCE `token` on the tag of `key`, and else 0.
    pub fn is_token_used(token: &[u8], key: &[u8]) -> Result<Command, Reply> {
        limits::check("the key's size in bytes", key.len(), limits::KEY_BYTES)?;
        Ok(Command::is_used(token_key(Key::user(key).tag(), token)?))
    }

    /// The same question about this request's own token, if it has one.
    pub fn is_own_token_used(&self) -> Option<Command> {
        self.keys.last().filter(|key| key.is_token()).cloned().map(Command::is_used)
    }

    fn is_used(token: Key) -> Command {
        let program = Bytes::from_static(&[kind::TOKEN_USED]);
        Command { keys: vec![token], read_only: true, program }
    }

    /// Keeps `reply` under a token on the tag of `key`, unless the token has one already. It
    /// answers an array of the one that the token then has, or an error if that was kept for other
    /// `words`.
    pub fn settle(
        key: &[u8],
        once: &Once,
        words: &[Bytes],
        reply: Reply,
        moment: Moment,
    ) -> Result<Command, Reply> {
        let block = Command::block(&[Op::constant(words, reply)], &[], Some(once), moment)?;
        Ok(Command { keys: vec![token_key(Key::user(key).tag(), &once.token)?], ..block })
    }

    /// Answers the value of one of the cluster's own keys, or nil.
    pub fn system_get(name: &str) -> Command {
        Command::fetch(system_key(name))
    }

    /// The value that [`Command::system_get`] would find in these cells.
    pub fn system_value(name: &str, cells: &dyn Cells) -> Option<Bytes> {
        Slot::load(&system_key(name), cells).hidden_string().ok()?
    }

    /// Sets one of the cluster's own keys if its value is `expected`. It answers OK if it did, and
    /// else the value that it found, or nil.
    pub fn system_swap(name: &str, expected: Option<&[u8]>, value: &[u8]) -> Command {
        Command::swap(system_key(name), expected, value)
    }

    pub(crate) fn swap(key: Key, expected: Option<&[u8]>, value: &[u8]) -> Command {
        let mut program = vec![kind::SWAP, expected.is_some().into()];
        program.put_bytes(expected.unwrap_or_default());
        program.extend_from_slice(value);
        Command { keys: vec![key], read_only: false, program: program.into() }
    }

    /// What to send in place of a request that could not be brought to run, if it has a ONCE token.
    ///
    /// An earlier send may have run, and a later one may yet, so only the token can say what the
    /// answer is. This answers the token's first reply, which is `error` if it had none.
    pub fn refused_with(&self, error: &Reply) -> Option<Command> {
        let request = Program::decode(&self.program)?;
        let (ttl_ms, key) = (request.token_life_ms?, self.keys.last()?);
        let mut program = vec![kind::REFUSED];
        program.put_number(request.moment.now_ms);
        program.put_number(ttl_ms);
        program.extend_from_slice(&token::fingerprint(&request));
        program.put_bytes(&token::old_fingerprint(&request));
        program.extend_from_slice(&error.encode());
        Some(Command { keys: vec![key.clone()], read_only: false, program: program.into() })
    }

    /// Whether it is a user's command or block, not a WATCH or a transaction's step, and these
    /// effects of it change one of the user's keys, not just a token.
    pub fn changed_users_key(&self, effects: &crate::Effects) -> bool {
        let is_users = |cell| {
            crate::keyspace::layout::owner_of(cell)
                .is_some_and(|(key, _)| key.user_name().is_some())
        };
        program::is_users_program(&self.program) && effects.iter().any(|(cell, _)| is_users(cell))
    }

    /// Whether it has a script or a read, whose answer a client may keep.
    pub fn may_read(&self) -> bool {
        let reads =
            |call: &Call| matches!(call, Call::Run(spec, _) if !spec.writes || spec.is_script());
        self.read_only || Program::decode(&self.program).is_none_or(|it| it.calls.iter().any(reads))
    }

    /// Whether it has a script, which may use other keys with the tags of those that it declares.
    pub fn has_script(&self) -> bool {
        let is_script = |call: &Call| matches!(call, Call::Run(spec, _) if spec.is_script());
        Program::decode(&self.program).is_some_and(|it| it.calls.iter().any(is_script))
    }

    /// Whether it is a block that has watched keys.
    pub fn has_watches(&self) -> bool {
        Program::decode(&self.program).is_some_and(|it| !it.watches.is_empty())
    }

    /// As [`CommandRef::announces_span`](crate::CommandRef::announces_span).
    pub fn announces_span(&self) -> bool {
        !self.read_only && crate::spans::is_announced_by(&self.program)
    }

    /// The time that its client put in it, or zero if it has none.
    pub fn clock_ms(&self) -> u64 {
        clock_ms(&self.program)
    }

    /// The same command as if it had been made at `date_ms`. Its client calls this before it first
    /// sends it, since the clock that made it may be wrong.
    pub fn dated(mut self, date_ms: u64) -> Command {
        /// Saves a copy of nearly every command.
        const SAME_MS: u64 = 10;
        if let Some((&kind @ (kind::SINGLE | kind::BLOCK | kind::WATCH | kind::KEEP), body)) =
            self.program.split_first()
            && let mut body = Reader(body)
            && body.number().is_some_and(|made_ms| made_ms.abs_diff(date_ms) > SAME_MS)
        {
            let mut program = Vec::with_capacity(self.program.len());
            program.push(kind);
            program.put_number(date_ms);
            program.extend_from_slice(body.0);
            self.program = program.into();
        }
        self
    }

    /// Lets a [job](crate::job) do it, if it is too large for one turn.
    pub fn allow_jobs(&mut self) {
        if !self.read_only {
            program::allow_jobs(&mut self.program);
        }
    }

    /// The same command or block, with the results of `release`, which every node must know.
    pub fn under(mut self, release: Release) -> Command {
        header::set_release(&mut self.program, release);
        self
    }

    /// The release whose results it has, if it is a user's command or block.
    pub fn release(&self) -> Option<Release> {
        header::Header::read(&mut Reader(&self.program)).map(|header| header.release)
    }

    /// Says of a block that its commands were not sent as one. It then fails as a whole, and is to
    /// be run in parts, if waiters should be served between two of them.
    pub fn allow_division(&mut self) {
        if self.program.first() == Some(&kind::BLOCK) {
            header::set_option(&mut self.program, option::IS_DIVISIBLE);
        }
    }

    /// The same command with one more key, which it [turned out to need](crate::Outcome::Unnamed).
    pub fn with_key(&self, key: Key) -> Command {
        let mut command = self.clone();
        let position = command.keys.binary_search(&key).expect_err("it lacked the key");
        command.keys.insert(position, key);
        command
    }

    /// The same with any number more.
    pub fn with_keys(mut self, keys: Vec<Key>) -> Command {
        self.keys.extend(keys);
        self.keys.sort();
        self.keys.dedup();
        self
    }

    pub fn placement(&self, shards: u16) -> Placement {
        let mut homes = self.keys.iter().map(|key| key.shard(shards));
        match homes.next() {
            None => Placement::Anywhere,
            Some(first) if homes.all(|shard| shard == first) => Placement::Shard(first),
            Some(_) => Placement::Several,
        }
    }

    pub(crate) fn fetch(key: Key) -> Command {
        Command { keys: vec![key], read_only: true, program: Bytes::from_static(&[kind::FETCH]) }
    }

    fn of_ops(
        kind: u8,
        ops: &[Op],
        watches: &[Watch],
        once: Option<&Once>,
        (moment, release): (Moment, Option<Release>),
    ) -> Result<Command, Reply> {
        limits::check(
            "the number of arguments",
            program::words(ops, watches),
            limits::REQUEST_WORDS,
        )?;
        let mut keys = Vec::with_capacity(ops.len() + usize::from(once.is_some()));
        for op in ops {
            op.keys().for_each(|name| keys.push(Key::user(name)));
        }
        let mut token = None;
        if let Some(once) = once {
            // Watched keys have no say in where the token lives: a repeat may watch others, or
            // none.
            let tag = keys.iter().map(Key::tag).min().unwrap_or_default();
            token = Some(token_key(tag, &once.token)?);
        }
        let program = program::encode(kind, ops, watches, once, (moment, release));
        let release_bytes = if release > Some(Release::V0_5) { header::RELEASE_BYTES } else { 0 };
        let bytes = program.len() - release_bytes;
        limits::check("the request's size in bytes", bytes, limits::REQUEST_BYTES)?;

        let read_only = token.is_none() && (keys.is_empty() || !ops.iter().any(Op::writes));
        keys.extend(watches.iter().map(|watch| Key::user(&watch.key)));
        keys.sort_unstable();
        keys.dedup();
        limits::check("the number of keys", keys.len(), limits::REQUEST_KEYS)?;
        keys.extend(token);
        // `Bytes` would make a second allocation to remember a `Vec`'s spare room.
        Ok(Command { keys, read_only, program: program.into_boxed_slice().into() })
    }
}

fn token_key(tag: &[u8], token: &[u8]) -> Result<Key, Reply> {
    limits::check("the ONCE token's size in bytes", token.len(), limits::TOKEN_BYTES)?;
    Ok(Key::hidden(Space::Token, tag, token))
}

/// See [`Command::clock_ms`].
pub(crate) fn clock_ms(program: &[u8]) -> u64 {
    match program.split_first() {
        Some((
            &(kind::SINGLE | kind::BLOCK | kind::WATCH | kind::KEEP | kind::STEP | kind::REFUSED),
            body,
        )) => Reader(body).number().unwrap_or(0),
        _ => 0,
    }
}

/// Scripts share 256 tags, which spreads them over the shards.
pub(crate) fn script_key(sha: &[u8]) -> Key {
    // Longer than a SHA-1 is enough to match none.
    let sha = sha[..sha.len().min(41)].to_ascii_lowercase();
    Key::hidden(Space::Script, &sha[..sha.len().min(2)], &sha)
}

/// The empty tag is in shard 0, however many shards there are.
fn system_key(name: &str) -> Key {
    Key::hidden(Space::System, b"", name.as_bytes())
}
