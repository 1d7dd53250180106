//! BLPOP and its kin, when they are sent by themselves and so may wait.
//!
//! No command waits in a shard. A *try* runs such a pop once. If it finds nothing, it leaves its
//! token unused, so that it can be tried again.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keyspace::collection::Kind;
use crate::keyspace::{Header, Value, layout};
use crate::meter::Meter;
use crate::op::Form;
use crate::ops::{self, Pop};
use crate::table::Verb;
use crate::{Command, Key, Moment, Once, Op, Reply, limits};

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
    is_sorted_set: bool,
}

/// Whether this is the encoded reply of a try that found no element.
pub fn found_nothing(reply: &Bytes) -> bool {
    reply.len() == 1 && matches!(Reply::decode(reply), Reply::Nil | Reply::NilArray)
}

/// What a token keeps once its wait has ended with no element. It differs from [`found_nothing`],
/// since a pop that is answered so has not looked at its keys.
pub const ENDED: Reply = Reply::Array(Vec::new());

impl BlockingPop {
    /// `op` must [block](Op::blocks). The error is the reply to send.
    pub fn new(op: Op) -> Result<BlockingPop, Reply> {
        let Form::Call { spec, argv } = &op.0 else { unreachable!("it blocks") };
        limits::check("a blocking command's size in bytes", op.size(), limits::BLOCKING_BYTES)?;
        let args = Vec::from_iter(argv[1..].iter().map(|word| &word[..]));
        let pop = Pop::parse(spec.verb, &args).expect("it blocks")?;
        let (keys, undo) = match &pop {
            Pop::First { keys, verb: Verb::LPop, .. } => (*keys, Some(Verb::LPush)),
            Pop::First { keys, verb: Verb::RPop, .. } => (*keys, Some(Verb::RPush)),
            Pop::First { keys, .. } => (*keys, Some(Verb::ZAdd)),
            Pop::Move { keys, .. } => (&keys[..1], None),
        };
        limits::check("the number of keys to wait for", keys.len(), limits::BLOCKING_KEYS)?;
        let is_sorted_set = undo == Some(Verb::ZAdd);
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

    /// The command that puts the elements in `reply` back where they were, if there are any.
    pub fn undo(&self, reply: Reply, once: &Once, moment: Moment) -> Option<Command> {
        let (verb, mut words) = (self.undo?, Vec::new());
        flatten(reply, &mut words);
        let (key, taken) = words.split_first()?;
        // A member that has been added again meanwhile keeps its newer score.
        let option = (verb == Verb::ZAdd).then(|| Bytes::from_static(b"NX"));
        let head = [verb.spec().name.into(), key.clone()].into_iter().chain(option);
        // Reversing also puts each score before its member.
        let op = Op::parse(head.chain(taken.iter().rev().cloned()).collect()).ok()?;
        Command::single(&op, Some(once), moment).ok()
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
    /// Answers how many elements it has.
    pub fn length_command(&self) -> Command {
        let name = if self.is_sorted_set { Verb::ZCard } else { Verb::LLen }.spec().name;
        let key = self.key.user_name().expect("only users' keys are waited for");
        Command::parse(&[name.as_bytes(), key], Moment::default()).expect("the key was checked")
    }

    /// If the effect writes a key's header: how many elements that key now has for either kind of
    /// pop.
    pub fn lengths((cell, value): (&[u8], Option<&[u8]>)) -> impl Iterator<Item = (Source, usize)> {
        let key = layout::owner_of(cell).filter(|&(_, header_bytes)| header_bytes == cell.len());
        let lengths = key.map(|(key, _)| {
            let header = value.and_then(|value| Header::decode(&Bytes::copy_from_slice(value)));
            let (listed, sorted) = match header.unwrap_or_default().value {
                Value::List(ids) => (ids.len(), 0),
                Value::Collection(summary) if summary.kind == Kind::Sorted => (0, summary.members),
                _ => (0, 0),
            };
            let source = |is_sorted_set| Source { key: key.clone(), is_sorted_set };
            [(source(false), listed), (source(true), sorted)]
        });
        lengths.into_iter().flatten()
    }
}
