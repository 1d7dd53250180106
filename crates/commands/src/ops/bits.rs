//! Strings as arrays of bits. Bit 0 is the highest of the first byte.

use std::ops::Range;

use super::ranges::{REDIS_STRING_BYTES, clamp, clamp_if_ordered};
use super::{Answer, Call, Scope, count};
use crate::meter::cost;
use crate::{Reply, text};

/// A position in bits. It is `word` times `scale`.
pub(super) fn parse_offset(word: &[u8], scale: u32) -> Result<usize, Reply> {
    let offset = text::parse_integer(word).map(|offset| offset.wrapping_mul(scale.into()));
    let offset = offset.filter(|offset| (0..8 * REDIS_STRING_BYTES).contains(offset));
    offset
        .map(|offset| offset as usize)
        .ok_or_else(|| Reply::error("ERR bit offset is not an integer or out of range"))
}

/// Bits beyond the end are clear.
pub(super) fn bit_at(bytes: &[u8], offset: usize) -> bool {
    bytes.get(offset / 8).is_some_and(|byte| byte << (offset % 8) & 0x80 != 0)
}

pub(super) fn set_bit_at(bytes: &mut [u8], offset: usize, bit: bool) {
    let (byte, mask) = (&mut bytes[offset / 8], 0x80 >> (offset % 8));
    *byte = if bit { *byte | mask } else { *byte & !mask };
}

/// How many bits a position stands for.
fn parse_unit(word: Option<&&[u8]>) -> Result<usize, Reply> {
    match word {
        Some(word) if text::is(word, "BIT") => Ok(1),
        Some(word) if !text::is(word, "BYTE") => Err(text::syntax_error()),
        _ => Ok(8),
    }
}

/// Splits bits into those before the first whole byte, the whole bytes, and the bits after them.
fn split_at_bytes(bits: Range<usize>) -> [Range<usize>; 3] {
    let first = bits.start.next_multiple_of(8).min(bits.end);
    let last = (bits.end / 8 * 8).max(first);
    [bits.start..first, first / 8..last / 8, last..bits.end]
}

pub fn getbit(call: Call) -> Answer {
    let offset = parse_offset(call.args[0], 1)?;
    count(bit_at(&call.slot.string(call.meter)?.unwrap_or_default(), offset).into())
}

pub fn setbit(call: Call) -> Answer {
    let offset = parse_offset(call.args[0], 1)?;
    let (b"0" | b"1") = call.args[1] else {
        return Err(Reply::error("ERR bit is not an integer or out of range"));
    };
    let (bit, mut value) = (call.args[1] == b"1", call.padded_string(offset / 8 + 1)?);
    let before = bit_at(&value, offset);
    if before != bit || value.len() != call.slot.string_length()? {
        set_bit_at(&mut value, offset, bit);
        call.slot.set_string(value.into(), call.meter)?;
    }
    count(before.into())
}

pub fn bitcount(call: Call) -> Answer {
    let Some(value) = call.slot.string(call.meter)? else { return count(0) };
    let bits = match call.args {
        [] => 0..8 * value.len(),
        [start, end] | [start, end, _] => {
            let (start, end) = (text::integer(start)?, text::integer(end)?);
            if start < 0 && end < 0 && start > end {
                return count(0);
            }
            let unit = parse_unit(call.args.get(2))?;
            let positions = clamp_if_ordered(start, end, 8 * value.len() / unit);
            positions.start * unit..positions.end * unit
        }
        _ => return Err(text::syntax_error()),
    };
    let [head, bytes, tail] = split_at_bytes(bits);
    call.meter.charge(cost::comparing(bytes.len()))?;
    let (words, rest) = value[bytes].as_chunks();
    let in_words: u32 = words.iter().map(|&word| u64::from_ne_bytes(word).count_ones()).sum();
    let in_rest: u32 = rest.iter().map(|byte| byte.count_ones()).sum();
    count(
        (in_words + in_rest) as usize
            + head.chain(tail).filter(|&offset| bit_at(&value, offset)).count(),
    )
}

pub fn bitpos(call: Call) -> Answer {
    let wanted = match text::integer(call.args[0])? {
        bit @ 0..=1 => bit == 1,
        _ => return Err(Reply::error("ERR The bit argument must be 1 or 0.")),
    };
    let Some(value) = call.slot.string(call.meter)? else {
        return Ok(Reply::Int(if wanted { -1 } else { 0 }));
    };
    if call.args.len() > 4 {
        return Err(text::syntax_error());
    }
    let position = |at: usize| call.args.get(at).map(|word| text::integer(word)).transpose();
    let (start, unit, end) = (position(1)?, parse_unit(call.args.get(3))?, position(2)?);
    let positions = clamp(start.unwrap_or(0), end.unwrap_or(-1), 8 * value.len() / unit);
    let bits = positions.start * unit..positions.end * unit;

    let [head, bytes, tail] = split_at_bytes(bits.clone());
    call.meter.charge(cost::comparing(bytes.len()))?;
    let barren = if wanted { [0; 8] } else { [u8::MAX; 8] };
    let words_passed =
        value[bytes.clone()].as_chunks().0.iter().take_while(|&&word| word == barren).count();
    let rest = 8 * (bytes.start + 8 * words_passed)..8 * bytes.end;
    match head.chain(rest).chain(tail).find(|&offset| bit_at(&value, offset) == wanted) {
        Some(offset) => count(offset),
        // With no end given, the string counts as followed by zeros.
        None if !wanted && end.is_none() && !bits.is_empty() => count(bits.end),
        None => Ok(Reply::Int(-1)),
    }
}

pub fn bitop(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let ([operation, destination], sources) =
        args.split_first_chunk().expect("its arity allows no fewer");
    let known = ["AND", "OR", "XOR", "NOT"].into_iter().find(|name| text::is(operation, name));
    let operation = known.ok_or_else(text::syntax_error)?.as_bytes();
    if operation == b"NOT" && sources.len() > 1 {
        return Err(Reply::error("ERR BITOP NOT must be called with a single source key."));
    }
    let meter = scope.meter;
    let mut length = 0;
    for source in sources {
        length = length.max(scope.slot(source)?.string_length()?);
    }
    meter.charge_ahead((sources.len() + 1) * cost::copying(length))?;
    let mut result = vec![if matches!(operation, b"AND" | b"NOT") { u8::MAX } else { 0 }; length];
    for source in sources {
        let value = scope.slot(source)?.string(meter)?.unwrap_or_default();
        let (shared, beyond) = result.split_at_mut(value.len().min(length));
        let pairs = shared.iter_mut().zip(&value[..]);
        match operation {
            b"AND" => {
                pairs.for_each(|(result, byte)| *result &= byte);
                beyond.fill(0);
            }
            b"OR" => pairs.for_each(|(result, byte)| *result |= byte),
            _ => pairs.for_each(|(result, byte)| *result ^= byte),
        }
    }
    let destination = scope.slot(destination)?;
    if result.is_empty() {
        destination.delete(meter)?;
    } else {
        destination.set_string(result.into(), meter)?;
        destination.set_expiry(None, meter)?;
    }
    count(length)
}
