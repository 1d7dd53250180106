//! Operations as Redis commands, and their replies as what each step saw.

use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::functions::{Current, Function, Libraries, Library};
use onetrip_commands::missing_code::is_refusal;
use onetrip_commands::transaction::ShardLock;
use onetrip_commands::{Command, Key, Moment, Once, Op, Reply, Scan, ScanPage, Watch};

use crate::history::{Action, History, KeyKind, KeySpec, OpId, Seen, Step};

/// The digits of an operation's number in a value.
const WIDTH: usize = 4;
/// Short enough for several lives in a schedule.
pub const SHARED_TOKEN_TTL_MS: u64 = 500;

/// The one shard that is ever flushed. No ledger may be there then, since ledgers never shrink.
pub const FLUSHED_SHARD: u16 = 0;

/// An operation's ONCE token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Token {
    /// Its own, under which it may be repeated.
    Own,
    /// A short-lived one that other operations use too. It is refused while the token lives, and
    /// never repeated.
    Shared,
}

/// The name of the one function, and of its library.
const FUNCTION: &str = "changes";

/// Answers as APPEND does.
const APPEND_TO_HASH: &str = "local n = redis.call('HLEN', KEYS[1]) \
    redis.call('HSET', KEYS[1], n, ARGV[1]) return (n + 1) * #ARGV[1]";

/// Appends to all its keys or to none, by a coin and the first key's length. So a replay gives
/// another reply if it meets another state or other random numbers. A length that it left alone is
/// negative.
const MAYBE_APPEND: &str = "local go = (redis.call('STRLEN', KEYS[1]) / #ARGV[1] + \
    math.random(0, 1)) % 2 == 0 \
    local lengths = {} \
    for i, key in ipairs(KEYS) do \
      lengths[i] = go and redis.call('APPEND', key, ARGV[1]) or -1 - redis.call('STRLEN', key) \
    end return lengths";

/// Costs more steps than a replay allows, and little time.
const DAWDLE: &str = "for _ = 1, 30000 do end ";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Form {
    /// Of one step.
    Plain,
    Block,
    /// A block whose first key is watched.
    Watched {
        mark: Bytes,
    },
    /// Of appends to text.
    Script {
        is_long: bool,
    },
    /// Within one tag. Each step but those on hashes is a script that is given another key.
    Built,
    /// Of reads of text.
    Mget,
    /// Of a lease that has run out, and is the only key of the only shard.
    Scan,
    /// Of the [`FLUSHED_SHARD`], among so many. Its steps clear every key that is there.
    Flush {
        shards: u16,
    },
    /// Of all these shards at once. Its steps clear every lease.
    FlushOfAll {
        shards: u16,
        sender: u64,
    },
    /// Reads the functions' ledger as FUNCTION LIST does.
    Listing,
    /// Appends to that ledger, if it has `position` entries.
    Switch {
        command: Command,
        position: usize,
    },
}

pub fn command(
    history: &History,
    operation: OpId,
    form: &Form,
    token: Option<Token>,
    own_token_ms: u64,
    moment: Moment,
) -> Command {
    let steps = &history.operations[operation].steps;
    let value = format!("{operation:0WIDTH$}");
    let once = token.map(|token| match token {
        Token::Own => Once { token: value.clone().into(), ttl_ms: own_token_ms },
        Token::Shared => Once { token: "shared".into(), ttl_ms: SHARED_TOKEN_TTL_MS },
    });
    let names = || steps.iter().map(|step| &*history.keys[step.key].name);
    let ops = || steps.iter().map(|&step| step_op(history, step, &value)).collect::<Vec<_>>();
    let command = match form {
        Form::Plain => Command::single(&ops()[0], once.as_ref(), moment),
        Form::Block => Command::block(&ops(), &[], once.as_ref(), moment),
        Form::Watched { mark } => {
            let key = history.keys[steps[0].key].name.clone().into();
            Command::block(&ops(), &[Watch { key, mark: mark.clone() }], None, moment)
        }
        Form::Script { is_long } => {
            let source = [if *is_long { DAWDLE } else { "" }, MAYBE_APPEND].concat();
            let count = steps.len().to_string();
            let words: Vec<_> =
                ["EVAL", &source, &count].into_iter().chain(names()).chain([&*value]).collect();
            Command::single(&op(&words), once.as_ref(), moment)
        }
        Form::Built => {
            let ops = Vec::from_iter(steps.iter().map(|&step| built_op(history, step, &value)));
            match &ops[..] {
                [op] => Command::single(op, once.as_ref(), moment),
                ops => Command::block(ops, &[], once.as_ref(), moment),
            }
        }
        Form::Flush { shards } => Ok(Flush::command(FLUSHED_SHARD, *shards)),
        Form::FlushOfAll { shards, sender } => Ok(ShardLock::flush_all(*shards, *sender)),
        Form::Listing => Ok(Current::fetch()),
        Form::Switch { command, .. } => Ok(command.clone()),
        Form::Scan => Ok(Scan { limit: 100, ..Scan::default() }.command()),
        Form::Mget => Command::single(
            &op(&["MGET"].into_iter().chain(names()).collect::<Vec<_>>()),
            once.as_ref(),
            moment,
        ),
    };
    command.expect("the workload stays within the limits")
}

/// The form of the operation that appends to the functions' ledger, and what must be sent first.
pub fn change_of_functions(
    current: &Current,
    operation: OpId,
    shards: u16,
) -> (Form, Vec<Command>) {
    let before = ledger_in(current);
    let ledger = format!("{}{operation:0WIDTH$}", before.escape_ascii());
    let code = format!("redis.register_function('{FUNCTION}', function() return '{ledger}' end)");
    let (description, flags) = (Some(ledger.into()), vec!["no-writes".into()]);
    let functions = vec![Function { name: FUNCTION.into(), description, flags }];
    let next = Libraries([(FUNCTION.into(), Library { source: code.into(), functions })].into());
    let change = current.replacement(&next, shards, operation as u64);
    (Form::Switch { command: change.switch, position: before.len() / WIDTH }, change.offers)
}

fn ledger_in(current: &Current) -> Bytes {
    let library = current.libraries.0.get(FUNCTION);
    library.and_then(|it| it.functions[0].description.clone()).unwrap_or_default()
}

fn step_op(history: &History, step: Step, value: &str) -> Op {
    step_as(history, step, value, op)
}

/// The script is given a key that no other operation has, so the witnesses see no conflict.
fn built_op(history: &History, step: Step, value: &str) -> Op {
    let KeySpec { name, kind } = &history.keys[step.key];
    if *kind == KeyKind::Hash {
        return step_op(history, step, value);
    }
    let given = format!("{{{}}}given{value}", Key::user(name.as_bytes()).tag().escape_ascii());
    let verb = if step.action.writes() { "EVAL" } else { "EVAL_RO" };
    let script = [verb, "return redis.call(unpack(ARGV))", "1", &given];
    step_as(history, step, value, |words| op(&[&script, words].concat()))
}

/// Gives the words of the step's command to `op`.
fn step_as(history: &History, step: Step, value: &str, op: impl Fn(&[&str]) -> Op) -> Op {
    let key = &*history.keys[step.key].name;
    match (history.keys[step.key].kind, step.action) {
        (KeyKind::Functions, _) => op(&["FCALL_RO", FUNCTION, "0"]),
        (KeyKind::Hash, Action::Read) => op(&["HGETALL", key]),
        (KeyKind::Hash, Action::Length) => op(&["HLEN", key]),
        (KeyKind::Hash, Action::Append) => op(&["EVAL", APPEND_TO_HASH, "1", key, value]),
        (KeyKind::Hash, Action::Create) => op(&["HSETNX", key, "0", value]),
        (_, Action::Read) => op(&["GET", key]),
        (_, Action::Length) => op(&["STRLEN", key]),
        (_, Action::Append) => op(&["APPEND", key, value]),
        (_, Action::Create) => op(&["SETNX", key, value]),
        (_, Action::Swap { until_ms: None }) => op(&["GETSET", key, value]),
        (_, Action::Swap { until_ms: Some(ms) }) => {
            op(&["SET", key, value, "GET", "PXAT", &ms.to_string()])
        }
        (_, Action::Take) => op(&["GETDEL", key]),
        (_, Action::Clear) => unreachable!("only a flush clears"),
    }
}

fn op(words: &[&str]) -> Op {
    let argv = words.iter().map(|word| Bytes::copy_from_slice(word.as_bytes())).collect();
    Op::parse(argv).expect("the workload's commands are well formed")
}

/// None if no run of the operation could have given that reply.
pub fn read_reply(
    history: &History,
    operation: OpId,
    form: &Form,
    reply: &Reply,
) -> Option<Vec<Seen>> {
    let steps = &history.operations[operation].steps;
    let replies = match (form, reply) {
        (Form::Plain | Form::Built, reply) if steps.len() == 1 => std::slice::from_ref(reply),
        (Form::Flush { .. } | Form::FlushOfAll { .. }, reply) => {
            return (*reply == Reply::OK).then(|| vec![Seen::Cleared; steps.len()]);
        }
        (Form::Listing, reply) => {
            let ledger = Reply::Bulk(ledger_in(&Current::from_reply(reply.clone()).ok()?));
            return seen(KeyKind::Text, Action::Read, &ledger).map(|it| vec![it]);
        }
        (&Form::Switch { position, .. }, reply) => {
            return (*reply == Reply::OK).then(|| vec![Seen::AppendedAt(position)]);
        }
        (Form::Scan, Reply::Bulk(page)) => {
            let page: ScanPage = onetrip_protocol::codec::decode(page).ok()?;
            return page.keys.is_empty().then(|| vec![Seen::Holder(None)]);
        }
        (Form::Watched { .. }, Reply::NilArray) => return Some(Vec::new()),
        (_, Reply::Array(replies)) if replies.len() == steps.len() => replies,
        _ => return None,
    };
    steps
        .iter()
        .zip(replies)
        .map(|(step, reply)| seen(history.keys[step.key].kind, step.action, reply))
        .collect()
}

fn seen(kind: KeyKind, action: Action, reply: &Reply) -> Option<Seen> {
    let entries = |bytes: i64| {
        usize::try_from(bytes).ok().filter(|bytes| bytes % WIDTH == 0).map(|bytes| bytes / WIDTH)
    };
    Some(match (kind, action, reply) {
        (KeyKind::Lease, _, Reply::Nil) => Seen::Holder(None),
        (KeyKind::Lease, _, Reply::Bulk(value)) => Seen::Holder(Some(number(value)?)),
        (KeyKind::Functions, _, error) if is_refusal(error) => Seen::Ledger(Vec::new()),
        (_, Action::Read, Reply::Nil) => Seen::Ledger(Vec::new()),
        (_, Action::Read, Reply::Bulk(text)) => {
            Seen::Ledger(text.chunks(WIDTH).map(number).collect::<Option<_>>()?)
        }
        (_, Action::Read, Reply::Map(fields)) => {
            let mut ledger = vec![None; fields.len()];
            for field in fields {
                let (Reply::Bulk(position), Reply::Bulk(value)) = field else { return None };
                *ledger.get_mut(number(position)?)? = number(value);
            }
            Seen::Ledger(ledger.into_iter().collect::<Option<_>>()?)
        }
        (KeyKind::Hash, Action::Length, &Reply::Int(fields)) => {
            Seen::Length(fields.try_into().ok()?)
        }
        (_, Action::Length, &Reply::Int(bytes)) => Seen::Length(entries(bytes)?),
        (_, Action::Append, &Reply::Int(bytes @ 1..)) => Seen::AppendedAt(entries(bytes)? - 1),
        (_, Action::Append, &Reply::Int(bytes)) => Seen::Length(entries(-1 - bytes)?),
        (_, Action::Create, Reply::Int(1)) => Seen::AppendedAt(0),
        (_, Action::Create, Reply::Int(0)) => Seen::NotEmpty,
        _ => return None,
    })
}

fn number(digits: &[u8]) -> Option<usize> {
    str::from_utf8(digits).ok()?.parse().ok()
}
