//! `redis.setresp`.
//!
//! The guest speaks only RESP2, and changing it would change every script's count of steps, which a
//! replay must repeat. So a script that names `setresp` is wrapped in Lua that converts for it.

use std::sync::LazyLock;

use memchr::memmem::Finder;

use crate::lua::{Interpreter, Invocation};
use crate::ops::Answer;
use crate::{Reply, sha1_hex};

/// The wrapper puts this word before a command whose reply it wants [`with_types`].
const TYPED: &[u8] = b"\0typed";

/// Its lines are joined, so that errors keep their line numbers.
const WRAPPER: &str = include_str!("setresp.lua");

/// Only as a whole word: a script with a `setrespawn` must be neither wrapped nor refused.
pub fn is_named_in(source: &[u8]) -> bool {
    static NAME: LazyLock<Finder> = LazyLock::new(|| Finder::new("setresp"));
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || *byte == b'_';
    NAME.find_iter(source).any(|at| {
        let neighbours = [source[..at].last(), source.get(at + NAME.needle().len())];
        !neighbours.into_iter().flatten().any(is_in_word)
    })
}

pub fn run(lua: &mut Interpreter, source: &[u8], invocation: Invocation) -> Answer {
    let (before, after) = WRAPPER.split_once("--[[the script]]").expect("it has that comment");
    let wrapped = [before.replace('\n', " ").as_bytes(), source, after.as_bytes()].concat();
    let Invocation { keys, argv, seed, meter, call: plain } = invocation;
    let mut call = |words: &[&[u8]]| match words {
        [TYPED, _, ..] => plain(&words[1..]).map(with_types),
        _ => plain(words),
    };
    match lua.run(&wrapped, Invocation { keys, argv, seed, meter, call: &mut call }) {
        Err(Reply::Error(text)) => {
            Err(Reply::Error(text.replace(&sha1_hex(&wrapped), &sha1_hex(source))))
        }
        answer => answer,
    }
}

/// Turns each array, and each value that RESP2 lacks, into an array that starts with its type.
fn with_types(reply: Reply) -> Reply {
    let (name, items) = match reply {
        Reply::Nil | Reply::NilArray => ("null", vec![]),
        Reply::Double(digits) => ("double", vec![Reply::bulk(digits)]),
        Reply::Array(items) => ("array", items),
        Reply::Set(items) => ("set", items),
        Reply::Map(pairs) | Reply::Keyed(pairs) => {
            ("map", pairs.into_iter().flat_map(<[Reply; 2]>::from).collect())
        }
        Reply::Pairs(pairs) => (
            "array",
            pairs.into_iter().map(|(one, other)| Reply::Array(vec![one, other])).collect(),
        ),
        plain => return plain,
    };
    Reply::Array([Reply::bulk(name)].into_iter().chain(items.into_iter().map(with_types)).collect())
}

#[cfg(test)]
mod tests {
    use super::is_named_in;

    #[test]
    fn only_the_whole_word_names_it() {
        assert!(!is_named_in(b"local setrespawn, resetresp = 1, 2"));
        assert!(is_named_in(b"local setrespawn = 1 redis.setresp(3)"));
        assert!(is_named_in(b"redis['setresp'](3)"));
    }
}
