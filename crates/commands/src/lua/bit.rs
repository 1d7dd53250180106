//! The `bit` table: operations on signed 32-bit integers.

use std::ffi::c_int;

use super::library::{bad_argument, set_functions};
use super::stack::{Raise, Returned, Stack, Value, function};

pub fn push(stack: Stack) {
    stack.push_table(0, 16);
    set_functions(
        stack,
        &[
            ("tobit", function!(|stack, _| give(stack, word(stack, 1)?))),
            ("bnot", function!(|stack, _| give(stack, !word(stack, 1)?))),
            ("bswap", function!(|stack, _| give(stack, word(stack, 1)?.swap_bytes()))),
            ("band", function!(|stack, _| fold(stack, |a, b| a & b))),
            ("bor", function!(|stack, _| fold(stack, |a, b| a | b))),
            ("bxor", function!(|stack, _| fold(stack, |a, b| a ^ b))),
            ("lshift", function!(|stack, _| shift(stack, u32::wrapping_shl))),
            ("rshift", function!(|stack, _| shift(stack, u32::wrapping_shr))),
            ("arshift", function!(|stack, _| shift(stack, |word, by| (word as i32).wrapping_shr(by) as u32))),
            ("rol", function!(|stack, _| shift(stack, u32::rotate_left))),
            ("ror", function!(|stack, _| shift(stack, u32::rotate_right))),
            ("tohex", function!(|stack, _| to_hex(stack))),
        ],
    );
}

fn word(stack: Stack, at: c_int) -> Result<u32, Raise> {
    let number = stack.number(at).ok_or_else(|| bad_argument(at, "bit", "number expected"))?;
    Ok(number.round_ties_even() as i64 as u32)
}

fn give(stack: Stack, word: u32) -> Returned {
    stack.push(Value::Number((word as i32).into()));
    Ok(1)
}

fn fold(stack: Stack, combine: fn(u32, u32) -> u32) -> Returned {
    give(
        stack,
        (2..=stack.height())
            .try_fold(word(stack, 1)?, |sum, at| word(stack, at).map(|next| combine(sum, next)))?,
    )
}

fn shift(stack: Stack, shift: fn(u32, u32) -> u32) -> Returned {
    give(stack, shift(word(stack, 1)?, word(stack, 2)?))
}

/// A negative number of digits asks for upper case.
fn to_hex(stack: Stack) -> Returned {
    let (value, digits) = (word(stack, 1)?, if stack.height() < 2 { 8 } else { word(stack, 2)? as i32 });
    let hex = if digits < 0 { format!("{value:08X}") } else { format!("{value:08x}") };
    stack.push_string(&hex.as_bytes()[8 - digits.unsigned_abs().min(8) as usize..]);
    Ok(1)
}
