//! BITFIELD: integers of any width at any place in a string.

use super::bits::{bit_at, parse_offset, set_bit_at};
use super::{Answer, Call};
use crate::{Reply, text};

/// Parsing one access, and reading and writing up to 64 bits one by one.
const ACCESS_STEPS: usize = 60;

#[derive(Clone, Copy)]
struct Field {
    is_signed: bool,
    bits: u32,
    offset: usize,
}

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

enum Access {
    Get,
    Set(i64, Overflow),
    Add(i64, Overflow),
}

impl Field {
    fn parse(kind: &[u8], offset: &[u8]) -> Result<Field, Reply> {
        let (is_signed, bits) = match kind
            .split_first()
            .map(|(sign, bits)| (sign, text::parse_integer(bits)))
        {
            Some((b'i', Some(bits @ 1..=64))) => (true, bits as u32),
            Some((b'u', Some(bits @ 1..=63))) => (false, bits as u32),
            _ => {
                return Err(Reply::error(
                    "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not \
                     supported but i64 is.",
                ));
            }
        };
        let offset = match offset.strip_prefix(b"#") {
            Some(index) => parse_offset(index, bits)?,
            None => parse_offset(offset, 1)?,
        };
        Ok(Field { is_signed, bits, offset })
    }

    fn offsets(self) -> std::ops::Range<usize> {
        self.offset..self.offset + self.bits as usize
    }

    fn least(self) -> i128 {
        if self.is_signed { -(1 << (self.bits - 1)) } else { 0 }
    }

    /// `None` if it does not fit, and that is to fail.
    fn fit(self, number: i128, overflow: Overflow) -> Option<i64> {
        let (least, values) = (self.least(), 1 << self.bits);
        let nearest = number.clamp(least, least + values - 1);
        match overflow {
            Overflow::Wrap => Some((((number - least) & (values - 1)) + least) as i64),
            Overflow::Fail if nearest != number => None,
            Overflow::Saturate | Overflow::Fail => Some(nearest as i64),
        }
    }

    fn read(self, bytes: &[u8]) -> i64 {
        let bits =
            self.offsets().fold(0, |bits, offset| bits << 1 | u64::from(bit_at(bytes, offset)));
        self.fit(bits.into(), Overflow::Wrap).expect("wrapping cannot fail")
    }

    fn write(self, bytes: &mut [u8], number: i64) {
        for (rank, offset) in self.offsets().rev().enumerate() {
            set_bit_at(bytes, offset, number >> rank & 1 == 1);
        }
    }
}

fn parse(mut words: &[&[u8]]) -> Result<Vec<(Field, Access)>, Reply> {
    let (mut accesses, mut overflow) = (Vec::new(), Overflow::Wrap);
    while let [name, rest @ ..] = words {
        words = match rest {
            [mode, rest @ ..] if text::is(name, "OVERFLOW") => {
                let modes = [
                    ("WRAP", Overflow::Wrap),
                    ("SAT", Overflow::Saturate),
                    ("FAIL", Overflow::Fail),
                ];
                let known = modes.into_iter().find(|(known, _)| text::is(mode, known));
                overflow =
                    known.ok_or_else(|| Reply::error("ERR Invalid OVERFLOW type specified"))?.1;
                rest
            }
            [kind, offset, rest @ ..] if text::is(name, "GET") => {
                accesses.push((Field::parse(kind, offset)?, Access::Get));
                rest
            }
            [kind, offset, number, rest @ ..]
                if text::is(name, "SET") || text::is(name, "INCRBY") =>
            {
                let access = if text::is(name, "SET") { Access::Set } else { Access::Add };
                accesses
                    .push((Field::parse(kind, offset)?, access(text::integer(number)?, overflow)));
                rest
            }
            _ => return Err(text::syntax_error()),
        };
    }
    Ok(accesses)
}

pub fn bitfield(call: Call) -> Answer {
    call.meter.charge_ahead(call.args.len() / 3 * ACCESS_STEPS)?;
    let accesses = parse(call.args)?;
    let written = accesses.iter().filter(|(_, access)| !matches!(access, Access::Get));
    let Some(end) = written.map(|(field, _)| field.offsets().end).max() else {
        let value = call.slot.string(call.meter)?.unwrap_or_default();
        return Ok(Reply::Array(
            accesses.iter().map(|(field, _)| Reply::Int(field.read(&value))).collect(),
        ));
    };
    if !call.spec.writes {
        return Err(Reply::error("ERR BITFIELD_RO only supports the GET subcommand"));
    }
    // As in Redis, the string grows even for a write that then fails.
    let mut value = call.padded_string(end.div_ceil(8))?;
    let mut has_changed = value.len() != call.slot.string_length()?;
    let mut replies = Vec::with_capacity(accesses.len());
    for (field, access) in accesses {
        let before = field.read(&value);
        let after = match access {
            Access::Get => Some(before),
            // Redis takes a negative number for a very large one here.
            Access::Set(number, overflow) if !field.is_signed => {
                field.fit((number as u64).into(), overflow)
            }
            // And here one whose distance from the field's range overflows 64 bits.
            Access::Set(number, overflow)
                if field.bits < 64 && i128::from(number) + field.least() < i64::MIN.into() =>
            {
                field.fit((number as u64).into(), overflow)
            }
            Access::Set(number, overflow) => field.fit(number.into(), overflow),
            Access::Add(number, overflow) => {
                field.fit(i128::from(before) + i128::from(number), overflow)
            }
        };
        if let Some(after) = after.filter(|&after| after != before) {
            field.write(&mut value, after);
            has_changed = true;
        }
        let shown = if matches!(access, Access::Set(..)) { after.and(Some(before)) } else { after };
        replies.push(shown.map_or(Reply::Nil, Reply::Int));
    }
    if has_changed {
        call.slot.set_string(value.into(), call.meter)?;
    }
    Ok(Reply::Array(replies))
}
