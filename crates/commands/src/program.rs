//! The format of [`crate::Command::program`]: a [`kind`], then what that kind needs.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use smallvec::SmallVec;

use crate::header::{self, Header, Release, option};
use crate::missing_code::Sender;
use crate::op::{Form, Op, Origin};
use crate::table::{COMMANDS, Spec, Verb};
use crate::turn::Turn;
use crate::wire::{Put, Reader};
use crate::{Moment, Once, Watch, late, limits};

pub mod kind {
    /// A [`super::Program`] of one op.
    pub const SINGLE: u8 = 0;
    /// A [`super::Program`] that answers with an array.
    pub const BLOCK: u8 = 1;
    /// The time. It marks the command's one key.
    pub const WATCH: u8 = 2;
    /// Nothing. It reads the command's one key.
    pub const FETCH: u8 = 3;
    /// The value for the command's one key.
    pub const STORE: u8 = 4;
    /// The value that the command's one key must have, if any, and its new value.
    pub const SWAP: u8 = 5;
    /// A [`crate::Scan`].
    pub const SCAN: u8 = 6;
    /// The time, and a script that the command's one key is to hold for a while.
    pub const KEEP: u8 = 7;
    /// The time, the token's life, a request's two fingerprints, and the error that the request met
    /// on its way.
    pub const REFUSED: u8 = 9;
    /// Nothing. It begins a [`crate::flush::Flush`].
    pub const FLUSH: u8 = 10;
    /// Nothing. It asks whether a flush is under way.
    pub const FLUSH_PROGRESS: u8 = 11;
    /// Nothing. It asks whether the command's one key, a token, has a reply.
    pub const TOKEN_USED: u8 = 40;
    /// Nothing. See [`crate::log_end`].
    pub const LOG_END: u8 = 41;
    /// Nothing. It asks for the size of the command's one key.
    pub const USAGE: u8 = 47;
    /// The time, and the waiters to [pass over](crate::turn::pass_over) in the command's one key.
    pub const PASS_OVER: u8 = 50;
    /// Whether a sorted set is meant. It asks for the [view](crate::turn::View) of its one key.
    pub const LINE: u8 = 51;
    /// The time, whether a sorted set is meant, and a [fold](crate::turn::Fold) of its one key.
    pub const FOLD: u8 = 52;
    /// A step of a [`crate::restore::Gate`].
    pub const RESTORE: u8 = 32;
    /// The number of a page of [`crate::changes::Pending`].
    pub const PENDING: u8 = 33;
    /// Nothing. It asks for the [number of keys](crate::count), or as a write counts some more.
    pub const COUNT: u8 = 36;
    /// Nothing. It asks for the [libraries](crate::functions::Current) of functions.
    pub const LIBRARIES: u8 = 60;
    /// An [edition](crate::functions::Edition), and its libraries for the shard to store.
    pub const OFFER: u8 = 61;
    /// An edition, which is to become that of all shards.
    pub const SWITCH: u8 = 62;
    /// A [`crate::transaction::Step`].
    pub const STEP: u8 = 8;
}

/// Takes the place of a verb's number.
const CONSTANT: u8 = 0xff;

/// What a command counts for against [`limits::REQUEST_WORDS`], beside its arguments.
const CALL_WORDS: usize = 4;

/// What counts against [`limits::REQUEST_WORDS`].
pub fn words(ops: &[Op], watches: &[Watch]) -> usize {
    let arguments = |op: &Op| if let Form::Call { argv, .. } = &op.0 { argv.len() - 1 } else { 0 };
    2 * watches.len() + ops.iter().map(|op| CALL_WORDS + arguments(op)).sum::<usize>()
}

pub type Args<'a> = SmallVec<[&'a [u8]; 8]>;

/// A user's request, borrowed from its bytes.
pub struct Program<'a> {
    pub is_block: bool,
    pub moment: Moment,
    /// How long to keep the ONCE token, if there is one. It is the last of the command's keys.
    pub token_life_ms: Option<u64>,
    pub release: Release,
    /// What is too large for one turn is left to a [job](crate::job), or else refused sooner and in
    /// other words.
    pub knows_jobs: bool,
    /// It is a blocking pop that leaves a loan, or the block that puts that pop's elements back.
    /// See [`crate::blocking`].
    pub has_loan: bool,
    /// It is a blocking pop [whose turn has come](crate::blocking::in_turn).
    pub has_waited: bool,
    /// It follows the call, if that is a blocking pop which waits in its keys' lines.
    pub(crate) turn: Option<Turn>,
    /// It is a [try](crate::stream_reads) of a read that waits for a stream's entries.
    pub awaits_entries: bool,
    /// See [`crate::Command::allow_division`].
    pub is_divisible: bool,
    /// For a block with a token: a hash of its commands as the application sent them.
    pub sent_hash: Option<u64>,
    /// Key names, each with the mark that it must still have.
    pub watches: Vec<(&'a [u8], &'a [u8])>,
    /// The bytes of `calls`. They hold no clock or seed, so ONCE compares these if it has no
    /// `sent_hash`.
    pub text: &'a [u8],
    pub calls: SmallVec<[Call<'a>; 1]>,
    /// It follows the call, if that is alone under ONCE and its code may be missing.
    pub sender: Option<Sender>,
}

pub enum Call<'a> {
    /// The arguments are of a number that the command accepts.
    Run(&'static Spec, Args<'a>),
    /// An encoded reply.
    Constant(&'a [u8]),
}

pub fn encode(
    kind: u8,
    ops: &[Op],
    watches: &[Watch],
    once: Option<&Once>,
    (moment, release): (Moment, Option<Release>),
) -> Vec<u8> {
    let mut out = Vec::with_capacity(40 + ops.iter().map(Op::size).sum::<usize>());
    // Most requests draw no random numbers, and a zero takes one byte.
    let draws = |op: &Op| matches!(op.0, Form::Call { spec, .. } if spec.draws());
    let moment = Moment { seed: if ops.iter().any(draws) { moment.seed } else { 0 }, ..moment };
    let options = if once.is_some() { option::HAS_TOKEN } else { 0 }
        | if ops.iter().any(Op::is_script) { option::HAS_SCRIPT } else { 0 };
    Header::write(&mut out, kind, moment, options, ops.iter().any(Op::may_set_resp));
    release.inspect(|&release| header::put_release(&mut out, release));
    if let Some(once) = once {
        out.put_number(once.ttl_ms);
        out.extend_from_slice(&late::UNSTAMPED);
        if kind == kind::BLOCK {
            out.put_number(ops.iter().fold(0, |hash, op| op.hash_as_sent(hash)));
        }
    }
    out.put_number(watches.len() as u64);
    for watch in watches {
        out.put_bytes(&watch.key);
        out.put_bytes(&watch.mark);
    }
    out.put_number(ops.len() as u64);
    for op in ops {
        match &op.0 {
            Form::Call { spec, argv } => {
                out.push(spec.verb as u8);
                out.put_number(argv.len() as u64 - 1);
                argv[1..].iter().for_each(|arg| out.put_bytes(arg));
            }
            Form::Constant(reply, _) => {
                out.push(CONSTANT);
                out.put_bytes(&reply.encode());
            }
        }
    }
    match (kind, once, ops) {
        (kind::SINGLE, Some(_), [Op(_, Origin { sender: Some(sender), .. })]) => {
            postcard::to_extend(sender, out).expect("writing to memory cannot fail")
        }
        _ => out,
    }
}

impl<'a> Program<'a> {
    /// The keys that it watches, and those that its commands name.
    pub fn declared_keys(&self) -> impl Iterator<Item = &'a [u8]> {
        let named = self.calls.iter().filter_map(|call| match call {
            Call::Run(spec, args) => Some(spec.key_indexes(args).ok()?.map(|index| args[index])),
            Call::Constant(_) => None,
        });
        self.watches.iter().map(|&(name, _)| name).chain(named.flatten())
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Program<'a>> {
        let fits = bytes.len() <= limits::REQUEST_BYTES + header::RELEASE_BYTES;
        let reader = &mut Reader(fits.then_some(bytes)?);
        let header = Header::read(reader).filter(|it| i64::try_from(it.moment.now_ms).is_ok())?;
        let Header { is_block, moment, release, .. } = header;
        let token_life_ms = match header.has(option::HAS_TOKEN) {
            false => None,
            true => Some((reader.number()?, reader.take(late::STAMP_BYTES)?).0),
        };
        let sent_hash =
            if is_block && token_life_ms.is_some() { Some(reader.number()?) } else { None };
        // A word of one byte takes many in memory, so their number is checked before each list is
        // built.
        let mut words = 0;
        let mut count = |reader: &mut Reader, each: u64| {
            let count = reader.number()?;
            words = count.checked_mul(each)?.checked_add(words)?;
            (words <= limits::REQUEST_WORDS as u64).then_some(count)
        };
        let mut watches = Vec::new();
        for _ in 0..count(reader, 2)? {
            watches.push((reader.bytes()?, reader.bytes()?));
        }
        let (text, mut calls) = (reader.0, SmallVec::new());
        for _ in 0..count(reader, CALL_WORDS as u64)? {
            calls.push(match reader.byte()? {
                CONSTANT => Call::Constant(reader.bytes()?),
                verb => {
                    let (spec, mut args) = (COMMANDS.get(usize::from(verb))?, Args::new());
                    for _ in 0..count(reader, 1).filter(|&count| spec.accepts(count as usize))? {
                        args.push(reader.bytes()?);
                    }
                    Call::Run(spec, args)
                }
            });
        }
        let text = &text[..text.len() - reader.0.len()];
        let (mut sender, mut turn) = (None, None);
        if !reader.0.is_empty() && !is_block && token_life_ms.is_some() {
            if matches!(&calls[..], [Call::Run(spec, _)] if spec.blocks()) {
                (turn, reader.0) = take_some(reader.0)?;
            } else {
                (sender, reader.0) = take_some(reader.0)?;
            }
        }
        let whole = reader.0.is_empty() && (is_block || calls.len() == 1);
        whole.then_some(Program {
            is_block,
            moment,
            token_life_ms,
            release,
            knows_jobs: header.has(option::KNOWS_JOBS),
            has_loan: header.has(option::HAS_LOAN),
            has_waited: !is_block && header.has(option::HAS_WAITED),
            turn,
            awaits_entries: header.has(option::AWAITS_ENTRIES),
            is_divisible: is_block && header.has(option::IS_DIVISIBLE),
            sent_hash,
            watches,
            text,
            calls,
            sender,
        })
    }
}

fn take_some<T: DeserializeOwned>(bytes: &[u8]) -> Option<(Option<T>, &[u8])> {
    postcard::take_from_bytes(bytes).ok().map(|(it, rest)| (Some(it), rest))
}

/// Whether it is a user's command or block, and not a WATCH, a transaction's step or the like.
#[inline]
pub fn is_users_program(bytes: &[u8]) -> bool {
    matches!(bytes.first(), Some(&(kind::SINGLE | kind::BLOCK)))
}

/// The command of a program that has exactly one, and its arguments, which are not checked.
fn only_call(bytes: &[u8]) -> Option<(&'static Spec, Reader<'_>)> {
    let mut reader = Reader(bytes);
    if Header::read(&mut reader).filter(|header| !header.is_block)?.has(option::HAS_TOKEN) {
        let (_life_ms, _stamp) = (reader.number()?, reader.take(late::STAMP_BYTES)?);
    }
    let (&[0, 1, verb], _arguments) = (reader.take(3)?, reader.number()?) else { return None };
    Some((COMMANDS.get(usize::from(verb))?, reader))
}

/// Sets [`Program::knows_jobs`], unless that is sure to make no difference.
pub fn allow_jobs(program: &mut Bytes) {
    let matters = match only_call(program) {
        Some((spec, _)) => spec.may_need_job() || spec.is_script(),
        None => program.first() == Some(&kind::BLOCK),
    };
    if matters {
        header::set_option(program, option::KNOWS_JOBS);
    }
}

/// Replaces the seed of a user's program.
pub fn set_seed(program: &mut Bytes, seed: u64) {
    let mut reader = Reader(&program[1..]);
    let (Some(now_ms), Some(_seed)) = (reader.number(), reader.number()) else { return };
    let mut bytes = vec![program[0]];
    bytes.put_number(now_ms);
    bytes.put_number(seed);
    bytes.extend_from_slice(reader.0);
    *program = bytes.into();
}

/// A guess at what a program will do, from its first bytes.
pub struct Glance<'a> {
    pub writes: bool,
    /// The first field that it uses of a hash.
    pub field: Option<&'a [u8]>,
}

impl Glance<'_> {
    pub fn at(program: &[u8]) -> Glance<'_> {
        let Some((spec, mut args)) = only_call(program) else {
            return Glance { writes: true, field: None };
        };
        let field = match spec.verb {
            Verb::HSet | Verb::HGet | Verb::HDel | Verb::HExists | Verb::HIncrBy => {
                args.bytes().and_then(|_key| args.bytes()).filter(|field| field.len() <= 64)
            }
            _ => None,
        };
        Glance { writes: spec.writes, field }
    }
}

/// The source of a user's program's first script. Only a block with one is decoded.
pub fn first_script(bytes: &[u8]) -> Option<&[u8]> {
    let has_source = |spec: &Spec| spec.is_script() && !spec.calls_function();
    Header::read(&mut Reader(bytes)).filter(|header| header.has(option::HAS_SCRIPT))?;
    if let Some((spec, mut args)) = only_call(bytes) {
        return args.bytes().filter(|_| has_source(spec));
    }
    Program::decode(bytes)?.calls.iter().find_map(|call| match call {
        Call::Run(spec, args) if has_source(spec) => args.first().copied(),
        _ => None,
    })
}

pub fn malformed() -> crate::Reply {
    crate::Reply::error("ERR malformed request; is the client of the same version as the server?")
}
