//! Between replies and Lua values, by Redis's rules for a script that speaks RESP2.

use super::hops;
use super::stack::{Stack, Value};
use crate::meter::{Meter, cost};
use crate::ops::Answer;
use crate::{Reply, limits, text};

const ITEM_STEPS: usize = 10;

/// Pushes `{name = text}`.
pub fn push_wrapped(stack: Stack, name: &str, text: &[u8]) {
    stack.push_table(0, 1);
    stack.push_string(text);
    stack.set_field(name);
}

/// A data command's reply nests once at most, so the stack has room for it.
pub fn push_reply(stack: Stack, reply: &Reply, meter: &Meter) -> Result<(), Reply> {
    let push_list = |count, items: &mut dyn Iterator<Item = &Reply>| {
        stack.push_table(count, 0);
        items
            .enumerate()
            .try_for_each(|(index, item)| push_reply(stack, item, meter).map(|()| stack.set_index(index + 1)))
    };
    match reply {
        Reply::Status(text) => push_wrapped(stack, "ok", text),
        Reply::Error(text) => push_wrapped(stack, "err", text.as_bytes()),
        Reply::Int(number) => stack.push(Value::Number(*number as f64)),
        Reply::Bulk(bytes) => {
            hops::charge(meter, cost::copying(bytes.len()))?;
            stack.push_string(bytes);
        }
        Reply::Double(digits) => stack.push_string(digits.as_bytes()),
        Reply::Nil | Reply::NilArray => stack.push(Value::Boolean(false)),
        Reply::Array(items) | Reply::Set(items) => push_list(items.len(), &mut items.iter())?,
        Reply::Map(pairs) => {
            push_list(2 * pairs.len(), &mut pairs.iter().flat_map(|(key, value)| [key, value]))?
        }
    }
    Ok(())
}

/// Converts the value on top of the stack, and leaves it there.
pub fn to_reply(stack: Stack, meter: &Meter, depth: usize) -> Answer {
    hops::charge(meter, ITEM_STEPS)?;
    Ok(match stack.value(-1) {
        Value::Boolean(true) => Reply::Int(1),
        // Out of range, Redis's cast on x86 gives the lowest integer.
        Value::Number(number) => Reply::Int(if number < i64::MAX as f64 { number as i64 } else { i64::MIN }),
        Value::String(bytes) => {
            hops::charge(meter, cost::copying(bytes.len()))?;
            Reply::bulk(bytes)
        }
        Value::Table => {
            let depth = if stack.reserve(8) { depth + 1 } else { usize::MAX };
            meter.check("the nesting of the script's reply", depth, limits::NESTING)?;
            table_to_reply(stack, meter, depth)?
        }
        _ => Reply::Nil,
    })
}

fn table_to_reply(stack: Stack, meter: &Meter, depth: usize) -> Answer {
    let line = |text: &[u8]| {
        hops::charge(meter, text.len() / 4)?;
        Ok::<_, Reply>(String::from_utf8_lossy(text).replace(['\r', '\n'], " "))
    };
    if let Some(text) = stack.string_field("err") {
        return Ok(Reply::Error(line(text)?));
    }
    if let Some(text) = stack.string_field("ok") {
        return Ok(Reply::Status(line(text)?.into()));
    }
    for name in ["double", "map", "set"] {
        let reply = match (name, stack.push_field(name)) {
            ("double", Value::Number(number)) => Some(Reply::Double(text::general(number, 17))),
            ("map", Value::Table) => Some(Reply::Map(pairs(stack, meter, depth)?)),
            ("set", Value::Table) => {
                Some(Reply::Set(pairs(stack, meter, depth)?.into_iter().map(|pair| pair.0).collect()))
            }
            _ => None,
        };
        stack.pop(1);
        if let Some(reply) = reply {
            return Ok(reply);
        }
    }
    let mut items = Vec::new();
    while stack.push_index(items.len() + 1) != Value::Nil {
        items.push(to_reply(stack, meter, depth)?);
        stack.pop(1);
    }
    stack.pop(1);
    Ok(Reply::Array(items))
}

fn pairs(stack: Stack, meter: &Meter, depth: usize) -> Result<Vec<(Reply, Reply)>, Reply> {
    hops::charge(meter, stack.heap(|heap| heap.largest_table()) / 2048)?;
    let mut pairs = Vec::new();
    stack.each_pair(|| {
        stack.push_copy(-2);
        let key = to_reply(stack, meter, depth)?;
        stack.pop(1);
        pairs.push((key, to_reply(stack, meter, depth)?));
        Ok::<_, Reply>(())
    })?;
    Ok(pairs)
}
