//! The words that several commands on streams share: ids, ranges of ids, and where keys are.

use std::ops::RangeInclusive;

use crate::keyspace::stream::Id;
use crate::{Reply, text};

/// Redis reads no longer id.
const ID_BYTES: usize = 127;

pub fn error(text: impl std::fmt::Display) -> Reply {
    Reply::error(format!("ERR {text}"))
}

fn invalid_id() -> Reply {
    error("Invalid stream ID specified as stream command argument")
}

/// A part of an id, as C's `strtoull` reads it, unless it is plainly negative.
fn part(word: &[u8]) -> Result<u64, Reply> {
    let number = match text::parse_integer(word) {
        Some(number) => u64::try_from(number).ok(),
        None => Some(word.trim_ascii_start())
            .filter(|digits| !digits.is_empty())
            .and_then(|digits| crate::ops::scanning::cursor(digits).ok()),
    };
    number.ok_or_else(invalid_id)
}

/// The time of an id, and the text of its number if it has one.
pub fn split_id(word: &[u8]) -> Result<(u64, Option<&[u8]>), Reply> {
    if word.len() > ID_BYTES {
        return Err(invalid_id());
    }
    let mut parts = word.splitn(2, |&byte| byte == b'-');
    Ok((part(parts.next().unwrap_or_default())?, parts.next()))
}

fn id_or(word: &[u8], missing_seq: u64) -> Result<Id, Reply> {
    let (ms, seq) = split_id(word)?;
    Ok(Id { ms, seq: seq.map_or(Ok(missing_seq), part)? })
}

pub fn id(word: &[u8]) -> Result<Id, Reply> {
    id_or(word, 0)
}

/// The same, but it may be `-` or `+`.
pub fn id_or_end(word: &[u8], missing_seq: u64) -> Result<Id, Reply> {
    match word {
        b"-" => Ok(Id::ZERO),
        b"+" => Ok(Id::MAX),
        _ => id_or(word, missing_seq),
    }
}

pub fn range_start(word: &[u8]) -> Result<Id, Reply> {
    match word {
        [b'(', rest @ ..] if !rest.is_empty() => {
            id(rest)?.next().ok_or_else(|| error("invalid start ID for the interval"))
        }
        _ => id_or_end(word, 0),
    }
}

pub fn range(start: &[u8], end: &[u8]) -> Result<RangeInclusive<Id>, Reply> {
    let start = range_start(start)?;
    let end = match end {
        [b'(', rest @ ..] if !rest.is_empty() => id_or(rest, u64::MAX)?
            .previous()
            .ok_or_else(|| error("invalid end ID for the interval")),
        _ => id_or_end(end, u64::MAX),
    };
    Ok(start..=end?)
}

/// A count, of which a negative one is zero.
pub fn count(word: &[u8]) -> Result<usize, Reply> {
    Ok(text::integer(word)?.max(0) as usize)
}

/// Reads an integer, or gives an error of the command's own.
pub fn integer(word: &[u8], problem: impl std::fmt::Display) -> Result<i64, Reply> {
    text::parse_integer(word).ok_or_else(|| error(problem))
}

pub fn lossy(word: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(&word[..word.len().min(crate::limits::KEY_BYTES)])
}

/// The subcommand that the first argument names, among those of `command`. Each is listed with its
/// arity, as [`crate::Spec::arity`] has it.
pub fn subcommand(
    command: &str,
    known: &[(&'static str, i8)],
    args: &[&[u8]],
) -> Result<&'static str, Reply> {
    let Some(&(name, arity)) = known.iter().find(|(name, _)| text::is(args[0], name)) else {
        let (given, command) = (lossy(&args[0][..args[0].len().min(128)]), command.to_uppercase());
        return Err(error(format!("unknown subcommand '{given}'. Try {command} HELP.")));
    };
    let wanted = usize::from(arity.unsigned_abs()) - 1;
    if args.len() != wanted && (arity > 0 || args.len() < wanted) {
        return Err(error(format!("wrong number of arguments for '{command}|{name}' command")));
    }
    Ok(name)
}

pub fn wrong_subcommand_syntax(command: &str, given: &[u8]) -> Reply {
    let given = lossy(given);
    error(format!(
        "unknown subcommand or wrong number of arguments for '{given}'. Try {command} HELP."
    ))
}

pub fn help(lines: &[&'static str]) -> Reply {
    Reply::Array(lines.iter().map(|&line| Reply::Status(line.into())).collect())
}
