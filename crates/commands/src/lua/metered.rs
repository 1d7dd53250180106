//! Charges for the library functions that can do much work within one instruction, before they do it.

use std::ffi::c_int;

use mlua_sys as ffi;

use super::library::{call_wrapped, wrap};
use super::pattern::{self, Search};
use super::stack::{Raise, Stack, Value, host};

type Cost = Result<usize, Raise>;

/// Each `gsub` that is waiting for its callback holds 9 KiB of the thread's stack.
const MAX_GSUB_DEPTH: c_int = 100;

/// Wrong arguments may be given any cost, since the function itself then raises.
macro_rules! priced {
    ($cost:expr) => {{
        unsafe extern "C-unwind" fn entry(state: *mut ffi::lua_State) -> c_int {
            let cost: fn(Stack) -> Cost = $cost;
            // SAFETY: installed by `wrap`.
            unsafe {
                host(state, |stack, run| Ok(run.meter.charge(cost(stack)?).map(|()| 0)?));
                call_wrapped(state)
            }
        }
        entry as ffi::lua_CFunction
    }};
}

/// The globals must be on top of the stack.
pub fn install(stack: Stack) {
    let wrap_all = |functions: &[(&str, ffi::lua_CFunction)]| {
        functions.iter().for_each(|&(name, wrapper)| wrap(stack, name, wrapper));
    };
    // It may have to step over every slot of an emptied table.
    let next = priced!(|stack| Ok(stack.heap(|heap| heap.largest_table()) / 2048));
    wrap_all(&[("next", next), ("unpack", priced!(|stack| Ok(span(stack, 2))))]);

    stack.push_field("string");
    let by_length = priced!(|stack| Ok(text(stack, 1).len() / 2));
    wrap_all(&[
        ("upper", by_length),
        ("lower", by_length),
        ("reverse", by_length),
        (
            "byte",
            priced!(|stack| Ok(if stack.height() < 3 { 0 } else { text(stack, 1).len().min(8000) / 2 })),
        ),
        (
            "format",
            priced!(|stack| Ok((1..=stack.height()).map(|at| 50 + string_length(stack, at) / 2).sum())),
        ),
        ("rep", priced!(repeat)),
        ("find", priced!(|stack| search(stack, Search::Find))),
        ("match", priced!(|stack| search(stack, Search::Match))),
        ("gmatch", priced!(|stack| search(stack, Search::Iterate))),
        ("gsub", priced!(|stack| search(stack, Search::Replace))),
    ]);
    stack.pop(1);

    stack.push_field("table");
    wrap_all(&[
        ("concat", priced!(|stack| Ok(4 * span(stack, 3) + stack.heap(|heap| heap.largest_string()) / 8))),
        ("insert", priced!(|stack| Ok(if stack.height() < 3 { 0 } else { shifted(stack) }))),
        ("remove", priced!(|stack| Ok(shifted(stack)))),
        ("maxn", priced!(|stack| Ok(stack.heap(|heap| heap.largest_table()) / 16))),
    ]);
    stack.pop(1);
}

fn text<'a>(stack: Stack, at: c_int) -> &'a [u8] {
    stack.text(at).unwrap_or_default()
}

fn string_length(stack: Stack, at: c_int) -> usize {
    if let Value::String(bytes) = stack.value(at) { bytes.len() } else { 0 }
}

fn int(stack: Stack, at: c_int) -> Option<i64> {
    stack.integer(at).map(|wide| (wide as c_int).into())
}

fn table_length(stack: Stack) -> i64 {
    if stack.value(1) == Value::Table { (stack.length(1) as c_int).into() } else { 0 }
}

/// The number of items between the two indexes that start at argument `at`.
fn span(stack: Stack, at: c_int) -> usize {
    let last = int(stack, at + 1).unwrap_or_else(|| table_length(stack));
    (last - int(stack, at).unwrap_or(1) + 1).max(0) as usize
}

fn shifted(stack: Stack) -> usize {
    int(stack, 2).map_or(0, |position| (table_length(stack) - position).max(0) as usize)
}

fn repeat(stack: Stack) -> Cost {
    let times = int(stack, 2).unwrap_or(0).max(0) as usize;
    let bytes = times.saturating_mul(text(stack, 1).len());
    stack.heap(|heap| heap.note_string(bytes));
    Ok(times + bytes / 8)
}

fn search(stack: Stack, search: Search) -> Cost {
    let (mut subject, pattern) = (text(stack, 1), text(stack, 2));
    let mut steps_per_match = 10;
    match search {
        Search::Find | Search::Match => {
            let start = stack.integer(3).unwrap_or(1);
            let start = if start < 0 { start.saturating_add(subject.len() as i64) } else { start - 1 };
            let start = start.clamp(0, subject.len() as i64) as usize;
            let plain = !matches!(stack.value(4), Value::Nil | Value::Boolean(false));
            if search == Search::Find && (plain || pattern::is_literal(pattern)) {
                subject = &subject[start..];
                return Ok(pattern::cost_of_literal(subject, pattern));
            }
            return pattern::cost(subject, start, pattern, search, steps_per_match);
        }
        Search::Replace if stack.is_deeper_than(MAX_GSUB_DEPTH) => {
            return Err(Raise::Message("gsub called from too deep a recursion".into()));
        }
        Search::Replace => steps_per_match += string_length(stack, 3),
        Search::Iterate => {}
    }
    pattern::cost(subject, 0, pattern, search, steps_per_match)
}
