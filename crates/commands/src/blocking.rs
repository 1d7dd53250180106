//! BLPOP and its kin, when they are sent by themselves and so may wait.
//!
//! No command waits in a shard. A *try* runs such a pop once. If it finds nothing, it leaves its
//! token unused, so that it can be tried again.
//!
//! A try whose elements may have to go back leaves a *loan* on their key, and its reply is wrapped
//! in the [`Terms`] on which they can.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::header::{self, option};
use crate::key::{Space, nameless_tag};
use crate::keyspace::Value;
use crate::keyspace::collection::Kind;
use crate::meter::Meter;
use crate::op::Form;
use crate::ops::{self, Pop};
use crate::program::{Call, Program};
use crate::table::Verb;
use crate::{Command, Key, Moment, Once, Op, Release, Reply, Watch, limits, program, sha1_hex};

/// A pop may take more than one request may push, so a put-back is made in parts of about so much.
const PART_BYTES: usize = limits::REQUEST_BYTES - limits::VALUE_BYTES * 5 / 4;
const PART_ELEMENTS: usize = 500;

/// Begins a [drawn token](drawn_token).
const DRAWN: &[u8] = b"\0pop";

/// In a try's seed, above its node: see [`Terms::is_nameless`].
pub(crate) const NAMELESS: u64 = 1 << u16::BITS;

/// What a put-back answers if its key holds a value of another type. It leaves its token unused,
/// and is to be [deposited](crate::custody::deposit).
pub const OCCUPIED: Reply = Reply::Int(-1);

/// Such a command, whose arguments are right.
pub struct BlockingPop {
    op: Op,
    sources: Vec<Source>,
    /// The command that gives elements back. A move needs none, since it loses nothing.
    undo: Option<Verb>,
    /// `None` is for ever.
    pub timeout: Option<Duration>,
}

/// A key that is waited for.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Source {
    pub key: Key,
    /// Otherwise a list is waited for.
    pub(crate) is_sorted_set: bool,
}

/// Whether this is the encoded reply of a try that found no element.
pub fn found_nothing(reply: &Bytes) -> bool {
    reply.len() == 1 && matches!(Reply::decode(reply), Reply::Nil | Reply::NilArray)
}

/// What a leader answers to a first try that it has not run, since others wait for the elements.
pub const DEFERRED: Reply = Reply::Int(0);

/// What a token keeps once its wait has ended with no element. It differs from [`found_nothing`],
/// since a pop that is answered so has not looked at its keys.
pub const ENDED: Reply = Reply::Array(Vec::new());

/// What a try that has left a loan says of its key.
pub(crate) struct Terms {
    pub loan: u64,
    pub expire_at_ms: Option<u64>,
    /// The tokens of its put-backs, which last for a month, are not under the key's tag. The reply
    /// must say so, since every send of a put-back must have one token, also across an upgrade.
    pub is_nameless: bool,
}

impl Terms {
    /// No pop's own reply begins with an integer.
    pub fn wrap(self, reply: Reply) -> Reply {
        let expiry = self.expire_at_ms.map_or(Reply::Nil, |at_ms| Reply::Int(at_ms as i64));
        let mut items = vec![Reply::Int(self.loan as i64), expiry, reply];
        items.extend(self.is_nameless.then_some(Reply::Nil));
        Reply::Array(items)
    }

    fn split(encoded: &Bytes) -> (Option<Terms>, Reply) {
        let mut reply = Reply::decode(encoded);
        let Reply::Array(items) = &mut reply else { return (None, reply) };
        let [Reply::Int(loan), expiry, inner, mark @ ..] = &mut items[..] else {
            return (None, reply);
        };
        let expire_at_ms = if let Reply::Int(at_ms) = *expiry { Some(at_ms as u64) } else { None };
        let terms = Terms { loan: *loan as u64, expire_at_ms, is_nameless: !mark.is_empty() };
        (Some(terms), std::mem::replace(inner, Reply::Nil))
    }
}

/// Whether the try with this encoded reply has left a loan.
pub fn has_loan(reply: &Bytes) -> bool {
    Terms::split(reply).0.is_some()
}

/// What the caller is told of the encoded reply that its pop's token keeps.
pub fn answer_of(reply: &Bytes) -> Reply {
    Some(Terms::split(reply).1).filter(|it| *it != ENDED).unwrap_or(Reply::NilArray)
}

/// The same try, for a waiter whose turn has come. It passes over keys of another type, and yields
/// to no other waiter.
pub fn in_turn(attempt: &Command) -> Command {
    let mut attempt = attempt.clone();
    header::set_option(&mut attempt.program, option::HAS_WAITED);
    attempt
}

/// How many keys the pop looks at before `key`. `None` unless it is a pop from that key.
pub(crate) fn rank_of_source(program: &Program, key: &Key) -> Option<usize> {
    let [Call::Run(spec, args)] = &program.calls[..] else { return None };
    let pop = Pop::parse(spec.verb, args)?.ok()?;
    pop.sources().iter().position(|&name| Some(name) == key.user_name())
}

/// The token of a pop whose caller at `node` gave none. Nobody else can ask what that pop has
/// taken, so its shard keeps the token for as long as the node is out of reach.
pub fn drawn_token(node: u16, name: &[u8]) -> Bytes {
    [DRAWN, &node.to_be_bytes(), name].concat().into()
}

/// The node that has drawn this token, if it is such a one.
pub(crate) fn drawer_of(key: &Key) -> Option<u16> {
    let rest = key.is_token().then(|| key.name().strip_prefix(DRAWN))??;
    rest.first_chunk().copied().map(u16::from_be_bytes)
}

/// A token that every send of the pop has in common, for one `purpose`.
fn derived_token(attempt: &Command, purpose: &str, life_ms: u64) -> Once {
    let token = attempt.keys.last().expect("a try has a token").as_bytes();
    Once::with_life(format!("{}:{purpose}", sha1_hex(token)).into(), life_ms)
}

/// Keeps `value` for `life_ms`, unless the pop has a note for that `purpose` already. It answers
/// the value that is kept.
pub fn note(attempt: &Command, purpose: &str, value: &Reply, life_ms: u64) -> Command {
    let once = derived_token(attempt, purpose, life_ms);
    let key = attempt.keys[0].user_name().expect("hidden keys sort last");
    // It is never run. It gives the note the tag of one of the pop's keys.
    let op = call(Verb::Exists, [Bytes::copy_from_slice(key)]);
    let moment = Moment { now_ms: attempt.clock_ms(), seed: 0 };
    let command = Command::single(&op, Some(&once), moment).expect("it is within the limits");
    command.refused_with(value).expect("it has a token")
}

/// The same command, with its token under a tag that does not name the user's key. So a token with
/// a long life keeps no deleted name on the disks.
pub fn nameless(mut command: Command) -> Command {
    let token = command.keys.last_mut().expect("it has a token");
    *token = Key::hidden(Space::Token, &nameless_tag(token.tag()), token.name());
    command
}

/// Answers 1 if the token of the try has a reply, and else 0.
pub fn is_token_used(attempt: &Command) -> Command {
    let program = Bytes::from_static(&[program::kind::TOKEN_USED]);
    Command { keys: Vec::from_iter(attempt.keys.last().cloned()), read_only: true, program }
}

fn call(verb: Verb, args: impl IntoIterator<Item = Bytes>) -> Op {
    Op::parse([verb.spec().name.into()].into_iter().chain(args).collect()).expect("it is valid")
}

impl BlockingPop {
    /// `op` must [block](Op::blocks). The error is the reply to send.
    pub fn new(op: Op) -> Result<BlockingPop, Reply> {
        let Form::Call { spec, argv } = &op.0 else { unreachable!("it blocks") };
        limits::check("a blocking command's size in bytes", op.size(), limits::BLOCKING_BYTES)?;
        let args = Vec::from_iter(argv[1..].iter().map(|word| &word[..]));
        let pop = Pop::parse(spec.verb, &args).expect("it blocks")?;
        let undo = match &pop {
            Pop::First { verb: Verb::LPop, .. } => Some(Verb::LPush),
            Pop::First { verb: Verb::RPop, .. } => Some(Verb::RPush),
            Pop::First { .. } => Some(Verb::ZAdd),
            Pop::Move { .. } => None,
        };
        let (keys, is_sorted_set) = (pop.sources(), pop.is_of_sorted_sets());
        limits::check("the number of keys to wait for", keys.len(), limits::BLOCKING_KEYS)?;
        let sources =
            keys.iter().map(|key| Source { key: Key::user(key), is_sorted_set }).collect();
        let timeout_ms = ops::timeout_ms(spec, &args, &Meter::default())?;
        let timeout = (timeout_ms > 0).then(|| Duration::from_millis(timeout_ms));
        // A copy, since the words may keep a connection's whole input alive.
        let argv = argv.iter().map(|word| Bytes::copy_from_slice(word)).collect();
        Ok(BlockingPop { op: Form::Call { spec, argv }.into(), sources, undo, timeout })
    }

    pub fn sources(&self) -> impl Iterator<Item = Source> {
        self.sources.iter().cloned()
    }

    pub fn attempt(&self, once: &Once, moment: Moment) -> Result<Command, Reply> {
        Command::single(&self.op, Some(once), moment)
    }

    /// Answers how many of its sources exist.
    pub fn look(&self) -> Command {
        let keys = self.sources.iter().map(|source| Bytes::copy_from_slice(source.name()));
        Command::single(&call(Verb::Exists, keys), None, Moment::default()).expect("the pop fits")
    }

    /// Has the try leave a loan to `node`, unless it is a move. All nodes must know `release`.
    pub fn lend(&self, attempt: &mut Command, node: u16, release: Release) {
        if self.undo.is_some() {
            // A pop draws no random numbers, and the form of a program has no other room.
            let mark = if release >= Release::V0_7 { NAMELESS } else { 0 };
            program::set_seed(&mut attempt.program, u64::from(node) | mark);
            header::set_option(&mut attempt.program, option::HAS_LOAN);
        }
    }

    /// The commands that put the elements in the try's encoded `reply` back where they were, if
    /// they are run in this order. Each runs once in `life_ms`, whoever sends it.
    pub fn undo(&self, attempt: &Command, reply: &Bytes, life_ms: u64) -> Vec<Command> {
        let ((terms, reply), mut words) = (Terms::split(reply), Vec::new());
        flatten(reply, &mut words);
        // Reversing also puts each score before its member.
        words.reverse();
        let Some((key, verb)) = words.pop().zip(self.undo) else { return Vec::new() };
        // A member that has been added again meanwhile keeps its newer score.
        let option = (verb == Verb::ZAdd).then(|| Bytes::from_static(b"NX"));
        let mut elements = words.chunks(if verb == Verb::ZAdd { 2 } else { 1 });
        let mut parts = Vec::new();
        while elements.len() > 0 {
            let (mut args, mut bytes) =
                (Vec::from_iter([key.clone()].into_iter().chain(option.clone())), 0);
            for element in elements.by_ref().take(PART_ELEMENTS) {
                args.extend_from_slice(element);
                bytes += key.len() + element.iter().map(Bytes::len).sum::<usize>();
                if bytes >= PART_BYTES {
                    break;
                }
            }
            let once = derived_token(attempt, &format!("undo:{}", parts.len()), life_ms);
            parts.push(
                put_back(call(verb, args), &key, terms.as_ref(), &once).dated(attempt.clock_ms()),
            );
        }
        parts
    }
}

fn put_back(push: Op, key: &Bytes, terms: Option<&Terms>, once: &Once) -> Command {
    let Some(Terms { loan, expire_at_ms, is_nameless }) = terms else {
        return Command::single(&push, Some(once), Moment::default()).expect("a part fits");
    };
    let expire =
        expire_at_ms.map(|at_ms| call(Verb::PExpireAt, [key.clone(), at_ms.to_string().into()]));
    let ops = Vec::from_iter([push].into_iter().chain(expire));
    let watch = Watch { key: key.clone(), mark: Bytes::copy_from_slice(&loan.to_be_bytes()) };
    let mut undo =
        Command::block(&ops, &[watch], Some(once), Moment::default()).expect("a part fits");
    header::set_option(&mut undo.program, option::HAS_LOAN);
    if *is_nameless { nameless(undo) } else { undo }
}

/// How many elements the value has as a list, and as a sorted set.
pub(crate) fn lengths_of(value: &Value) -> [usize; 2] {
    match value {
        Value::List(ids) => [ids.len(), 0],
        Value::Collection(summary) if summary.kind == Kind::Sorted => [0, summary.members],
        _ => [0, 0],
    }
}

fn flatten(reply: Reply, words: &mut Vec<Bytes>) {
    match reply {
        Reply::Array(items) => items.into_iter().for_each(|item| flatten(item, words)),
        Reply::Bulk(bytes) => words.push(bytes),
        Reply::Double(digits) => words.push(digits.into()),
        _ => {}
    }
}

impl Source {
    /// The key as a list, and as a sorted set.
    pub fn both(key: Key) -> [Source; 2] {
        [false, true].map(|is_sorted_set| Source { key: key.clone(), is_sorted_set })
    }

    fn name(&self) -> &[u8] {
        self.key.user_name().expect("only users' keys are waited for")
    }

    /// Whether the try with this encoded reply has taken from another key.
    pub fn is_passed_over_in(&self, reply: &Bytes) -> bool {
        let Reply::Array(items) = answer_of(reply) else { return false };
        matches!(items.first(), Some(Reply::Bulk(key)) if key != self.name())
    }

    /// Whether the try would rather take from another key.
    pub fn is_fallback_of(&self, attempt: &Command) -> bool {
        Program::decode(&attempt.program).and_then(|it| rank_of_source(&it, &self.key)) > Some(0)
    }

    /// Answers how many elements it has.
    pub fn length_command(&self) -> Command {
        let name = if self.is_sorted_set { Verb::ZCard } else { Verb::LLen }.spec().name;
        Command::parse(&[name.as_bytes(), self.name()], Moment::default())
            .expect("the key was checked")
    }
}
