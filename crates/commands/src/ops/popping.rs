//! The commands that pop from the first of several keys, or from one list onto another. They are
//! made of calls on single keys.
//!
//! The blocking forms are here too. They never wait here: see [`crate::blocking`].

use super::{Answer, Scope, at_least, floats};
use crate::meter::Meter;
use crate::table::{Spec, Verb};
use crate::{Reply, text};

/// A command on one key: the key, the verb, and the arguments after the key.
type KeyCall<'w> = (&'w [u8], Verb, Vec<&'w [u8]>);

/// What one of these commands asks for.
pub enum Pop<'w> {
    /// `verb` with `count`, on the first of the keys that exists.
    First { keys: &'w [&'w [u8]], verb: Verb, count: Option<&'w [u8]> },
    /// The source and the destination, and for each whether its head is meant.
    Move { keys: [&'w [u8]; 2], at_head: [bool; 2] },
}

fn is_first(word: &[u8], names: [&str; 2]) -> Result<bool, Reply> {
    let position = names.iter().position(|name| text::is(word, name));
    position.map(|position| position == 0).ok_or_else(text::syntax_error)
}

impl<'w> Pop<'w> {
    /// `None` for any other verb. The command must accept this many arguments. A timeout is passed
    /// over.
    pub fn parse(verb: Verb, args: &'w [&'w [u8]]) -> Option<Result<Pop<'w>, Reply>> {
        use Verb::*;
        let (_, before_last) = args.split_last()?;
        let first = |verb| Ok(Pop::First { keys: before_last, verb, count: None });
        let moving = |at_head| Pop::Move { keys: [args[0], args[1]], at_head };
        let ends = ["LEFT", "RIGHT"];
        Some(match verb {
            BLPop => first(LPop),
            BRPop => first(RPop),
            BZPopMin => first(ZPopMin),
            BZPopMax => first(ZPopMax),
            RPopLPush | BRPopLPush => Ok(moving([false, true])),
            LMove | BLMove => is_first(args[2], ends)
                .and_then(|from_head| Ok(moving([from_head, is_first(args[3], ends)?]))),
            LMPop => Pop::listed(args, ends, [LPop, RPop]),
            BLMPop => Pop::listed(&args[1..], ends, [LPop, RPop]),
            ZMPop => Pop::listed(args, ["MIN", "MAX"], [ZPopMin, ZPopMax]),
            BZMPop => Pop::listed(&args[1..], ["MIN", "MAX"], [ZPopMin, ZPopMax]),
            _ => return None,
        })
    }

    /// The arguments of LMPOP and ZMPOP, where each of the two `ends` has its verb.
    fn listed(args: &'w [&'w [u8]], ends: [&str; 2], verbs: [Verb; 2]) -> Result<Pop<'w>, Reply> {
        let keys = at_least(1, args[0], "numkeys should be greater than 0")?;
        let Some((keys, [end, options @ ..])) = args[1..].split_at_checked(keys) else {
            return Err(text::syntax_error());
        };
        let verb = verbs[usize::from(!is_first(end, ends)?)];
        let (count, rest) = match options {
            [name, count, rest @ ..] if text::is(name, "COUNT") => (*count, rest),
            rest => (&b"1"[..], rest),
        };
        at_least(1, count, "count should be greater than 0")?;
        if !rest.is_empty() {
            return Err(text::syntax_error());
        }
        Ok(Pop::First { keys, verb, count: Some(count) })
    }

    /// The keys that it may take elements from.
    pub fn sources(&self) -> &[&'w [u8]] {
        match self {
            Pop::First { keys, .. } => keys,
            Pop::Move { keys, .. } => &keys[..1],
        }
    }

    /// How many elements it takes from a key that has enough.
    pub fn most_taken(&self) -> usize {
        match self {
            Pop::First { count: Some(count), .. } => {
                text::integer(count).map_or(1, |it| it as usize)
            }
            _ => 1,
        }
    }

    /// Otherwise its sources are lists.
    pub fn is_of_sorted_sets(&self) -> bool {
        matches!(self, Pop::First { verb: Verb::ZPopMin | Verb::ZPopMax, .. })
    }

    pub(super) fn run(&self, scope: &mut Scope) -> Answer {
        match *self {
            Pop::First { keys, verb, count } => pop_first(scope, keys, verb, count),
            Pop::Move { keys, at_head } => move_element(scope, keys, at_head),
        }
    }

    /// Calls that read whatever it may read of its keys.
    pub fn likely_calls(&self) -> Vec<KeyCall<'w>> {
        match *self {
            Pop::First { keys, verb, count } => {
                keys.iter().map(|&key| (key, verb, Vec::from_iter(count))).collect()
            }
            Pop::Move { keys: [source, destination], at_head: [from_head, to_head] } => vec![
                (source, if from_head { Verb::LPop } else { Verb::RPop }, Vec::new()),
                (destination, if to_head { Verb::LPush } else { Verb::RPush }, vec![b""]),
            ],
        }
    }
}

/// Of a command that blocks. Zero is for ever.
pub fn timeout_ms(spec: &Spec, args: &[&[u8]], meter: &Meter) -> Result<u64, Reply> {
    let is_first = matches!(spec.verb, Verb::BLMPop | Verb::BZMPop);
    floats::timeout_ms(args[if is_first { 0 } else { args.len() - 1 }], meter)
}

pub fn run(scope: &mut Scope, spec: &Spec, args: &[&[u8]]) -> Answer {
    let pop = Pop::parse(spec.verb, args).expect("it is one of these commands")?;
    if spec.blocks() {
        timeout_ms(spec, args, scope.meter)?;
    }
    pop.run(scope)
}

fn pop_first(scope: &mut Scope, keys: &[&[u8]], verb: Verb, count: Option<&[u8]>) -> Answer {
    for &key in keys {
        if !scope.slot(key)?.exists() {
            continue;
        }
        let args = Vec::from_iter([key].into_iter().chain(count));
        let popped = match scope.run(verb.spec(), &args)? {
            // These pairs are nested even in RESP2.
            Reply::Pairs(pairs) => {
                let pairs = pairs.into_iter().map(|pair| Reply::Array(<[_; 2]>::from(pair).into()));
                vec![Reply::Array(pairs.collect())]
            }
            Reply::Array(member_and_score) if count.is_none() => member_and_score,
            elements => vec![elements],
        };
        return Ok(Reply::Array([Reply::bulk(key)].into_iter().chain(popped).collect()));
    }
    Ok(Reply::NilArray)
}

fn move_element(
    scope: &mut Scope,
    [source, destination]: [&[u8]; 2],
    [from_head, to_head]: [bool; 2],
) -> Answer {
    let [index, first_kept, last_kept] =
        if from_head { ["0", "1", "-1"] } else { ["-1", "0", "-2"] }.map(str::as_bytes);
    let Reply::Bulk(element) = scope.run(Verb::LIndex.spec(), &[source, index])? else {
        return Ok(Reply::Nil);
    };
    // The push comes first. It may find another type, and a list of one element that is rotated
    // must not lose its time to live.
    scope.run(if to_head { Verb::LPush } else { Verb::RPush }.spec(), &[destination, &element])?;
    scope.run(Verb::LTrim.spec(), &[source, first_kept, last_kept])?;
    Ok(Reply::Bulk(element))
}
