//! The `redis` table.

use std::borrow::Cow;

use smallvec::SmallVec;

use super::library::set_functions;
use super::stack::{Raise, Returned, Stack, Value, function};
use super::{Run, convert};
use crate::ops::Answer;
use crate::{Reply, sha1_hex, text};

pub fn push(stack: Stack) {
    stack.push_table(0, 16);
    set_functions(
        stack,
        &[
            ("call", function!(|stack, run| call(stack, run, Err(Raise::Top)))),
            ("pcall", function!(|stack, run| call(stack, run, Ok(1)))),
            ("error_reply", function!(error_reply)),
            ("status_reply", function!(status_reply)),
            ("sha1hex", function!(sha1)),
            // A script may run again on another node, and there is nobody to read what it logs.
            ("log", function!(|_, _| Ok(0))),
            // Effects are always what is replicated.
            (
                "replicate_commands",
                function!(|stack, _| {
                    stack.push(Value::Boolean(true));
                    Ok(1)
                }),
            ),
        ],
    );
    for (level, name) in ["LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"].into_iter().enumerate() {
        stack.push(Value::Number(level as f64));
        stack.set_field(name);
    }
}

fn call(stack: Stack, run: &mut Run, on_error: Returned) -> Returned {
    let answer = run_command(stack, run);
    run.meter.running()?;
    let reply = answer.unwrap_or_else(|error| error);
    convert::push_reply(stack, &reply, run.meter)?;
    if reply.is_error() { on_error } else { Ok(1) }
}

fn run_command(stack: Stack, run: &mut Run) -> Answer {
    if stack.height() == 0 {
        return Err(Reply::error("ERR Please specify at least one argument for this redis lib call"));
    }
    let words = (1..=stack.height()).map(|at| match stack.value(at) {
        Value::String(bytes) => Ok(Cow::Borrowed(bytes)),
        Value::Number(number) => Ok(Cow::Owned(text::general(number, 17).into_bytes())),
        _ => Err(Reply::error("ERR Lua redis lib command arguments must be strings or integers")),
    });
    let words: SmallVec<[_; 8]> = words.collect::<Result<_, _>>()?;
    (run.call)(&words.iter().map(|word| &**word).collect::<SmallVec<[_; 8]>>())
}

fn only_string<'a>(stack: Stack) -> Option<&'a [u8]> {
    if let (1, Value::String(text)) = (stack.height(), stack.value(1)) { Some(text) } else { None }
}

const WRONG_ARGUMENTS: &[u8] = b"ERR wrong number or type of arguments";

fn error_reply(stack: Stack, _: &mut Run) -> Returned {
    let text = only_string(stack).unwrap_or(WRONG_ARGUMENTS);
    let text = text.strip_prefix(b"-").unwrap_or(text);
    // The first of several words is the error's code. A single word is given one.
    let code: &[u8] = if text.contains(&b' ') { b"" } else { b"ERR " };
    convert::push_wrapped(stack, "err", &[code, text].concat());
    Ok(1)
}

fn status_reply(stack: Stack, _: &mut Run) -> Returned {
    match only_string(stack) {
        Some(text) => convert::push_wrapped(stack, "ok", text),
        None => convert::push_wrapped(stack, "err", WRONG_ARGUMENTS),
    }
    Ok(1)
}

fn sha1(stack: Stack, run: &mut Run) -> Returned {
    if stack.height() != 1 {
        convert::push_wrapped(stack, "err", b"ERR wrong number of arguments");
        return Err(Raise::Top);
    }
    let text = stack.text(1).unwrap_or_default();
    run.meter.charge(100 + text.len() / 2)?;
    stack.push_string(sha1_hex(text).as_bytes());
    Ok(1)
}
