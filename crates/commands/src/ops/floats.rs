//! INCRBYFLOAT and HINCRBYFLOAT.
//!
//! Redis adds in C's `long double` and prints 17 decimals, which is why 0.1 + 0.2 gives 0.3 there.
//! That type differs between processors, and a replay on another must give the same digits. So we
//! compute x86-64's 80 bits in software.

use std::fmt::Write;

use bytes::Bytes;
use rustc_apfloat::ieee::X87DoubleExtended as Extended;
use rustc_apfloat::{Float, Round, Status};

use super::{Answer, Call};
use crate::Reply;
use crate::meter::Meter;

/// Redis reads no number of this many bytes or more.
const TEXT_BYTES: usize = 5 << 10;
/// Beyond this power of ten, either way, a number is out of range however it is written.
const MAX_EXPONENT: i64 = 10_240;
const DECIMALS: usize = 17;

/// What it takes to convert a number whose digits and decimal exponent come to `size`. It grows as
/// the square.
fn conversion_steps(size: usize) -> usize {
    250 + 4 * size + size * size / 200
}

/// As `strtold` reads the whole of `text`. `None` unless that is a number within range, or an
/// infinity.
fn parse(text: &[u8], meter: &Meter) -> Result<Option<Extended>, Reply> {
    let Some(text) = str::from_utf8(text).ok().filter(|_| text.len() < TEXT_BYTES) else {
        return Ok(None);
    };
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text).to_ascii_lowercase();
    let signed = |number: Extended| if text.starts_with('-') { -number } else { number };
    if matches!(&*unsigned, "inf" | "infinity") {
        return Ok(Some(signed(Extended::INFINITY)));
    }
    let (prefix, radix, marker) =
        if unsigned.starts_with("0x") { ("0x", 16, 'p') } else { ("", 10, 'e') };
    let body = &unsigned[prefix.len()..];
    let (mantissa, exponent) = body.split_once(marker).unwrap_or((body, "0"));
    let are_digits =
        |text: &str, radix| !text.is_empty() && text.chars().all(|digit| digit.is_digit(radix));
    if !are_digits(&mantissa.replacen('.', "", 1), radix)
        || !are_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent), 10)
    {
        return Ok(None);
    }
    let bound = if radix == 16 { 4 * MAX_EXPONENT } else { MAX_EXPONENT };
    let exponent = exponent.parse().unwrap_or(bound).clamp(-bound, bound);
    meter.charge_ahead(conversion_steps(
        mantissa.len() + if radix == 16 { 0 } else { exponent.unsigned_abs() as usize },
    ))?;
    let read = Extended::from_str_r(
        &format!("{prefix}{mantissa}{marker}{exponent}"),
        Round::NearestTiesToEven,
    );
    let read = read.ok().filter(|read| {
        read.value.is_finite() && !(read.value.is_zero() && read.status.contains(Status::INEXACT))
    });
    Ok(read.map(|read| signed(read.value)))
}

/// Checks the timeout of a blocking command. Redis makes whole milliseconds of it, and a number too
/// large for that comes out negative.
pub(super) fn timeout_ms(seconds: &[u8], meter: &Meter) -> Result<u64, Reply> {
    let Some(seconds) = parse(seconds, meter)? else {
        return Err(Reply::error("ERR timeout is not a float or out of range"));
    };
    let ms = (seconds * Extended::from_u128(1000).value).value.to_i128(128).value;
    if (0..=i64::MAX.into()).contains(&ms) {
        // Less than a millisecond must not come to mean for ever.
        Ok((ms as u64).max((seconds > Extended::ZERO).into()))
    } else {
        Err(Reply::error("ERR timeout is negative"))
    }
}

/// As `%.17Lf` prints a finite number, less the zeros at the end of its fraction.
fn print(number: Extended, meter: &Meter) -> Result<String, Reply> {
    // It is `mantissa` times two to the power of `exponent`.
    let (mantissa, exponent) =
        (number.to_bits() as u64, (number.to_bits() >> 64 & 0x7fff) as i32 - 16383 - 63);
    let digits = if exponent >= 0 {
        meter.charge_ahead(conversion_steps(exponent as usize * 3 / 10))?;
        print_whole(mantissa, exponent as u32)
    } else {
        // Under 2^121, so nothing is left of it after a longer shift.
        let scaled = u128::from(mantissa) * 10u128.pow(DECIMALS as u32);
        let shift = exponent.unsigned_abs().min(127);
        let (kept, dropped, half) =
            (scaled >> shift, scaled & ((1 << shift) - 1), 1 << (shift - 1));
        let rounded = kept + u128::from(dropped > half || dropped == half && kept % 2 == 1);
        let mut digits = format!("{rounded:0width$}", width = DECIMALS + 1);
        digits.insert(digits.len() - DECIMALS, '.');
        digits.trim_end_matches('0').trim_end_matches('.').into()
    };
    Ok(if number.is_negative() && digits != "0" { format!("-{digits}") } else { digits })
}

fn print_whole(mantissa: u64, mut doublings: u32) -> String {
    const BASE: u64 = 1_000_000_000;
    // Groups of nine digits, the lowest first.
    let mut groups = vec![mantissa % BASE, mantissa / BASE % BASE, mantissa / BASE / BASE];
    while doublings > 0 {
        let (shift, mut carry) = (doublings.min(29), 0);
        for group in &mut groups {
            let shifted = (*group << shift) + carry;
            (*group, carry) = (shifted % BASE, shifted / BASE);
        }
        groups.extend((carry > 0).then_some(carry));
        doublings -= shift;
    }
    let mut digits = String::new();
    groups
        .iter()
        .rev()
        .for_each(|group| write!(digits, "{group:09}").expect("writing to memory cannot fail"));
    digits.trim_start_matches('0').into()
}

fn not_a_float() -> Reply {
    Reply::error("ERR value is not a valid float")
}

fn add(value: Extended, increment: Extended, meter: &Meter) -> Result<Bytes, Reply> {
    let sum = (value + increment).value;
    if !sum.is_finite() {
        return Err(Reply::error("ERR increment would produce NaN or Infinity"));
    }
    print(sum, meter).map(Bytes::from)
}

pub fn incrbyfloat(call: Call) -> Answer {
    let stored = call.slot.string(call.meter)?;
    let value = stored.map_or(Ok(Some(Extended::ZERO)), |stored| parse(&stored, call.meter))?;
    let (value, increment) = value.zip(parse(call.args[0], call.meter)?).ok_or_else(not_a_float)?;
    let sum = add(value, increment, call.meter)?;
    call.slot.set_string(sum.clone(), call.meter)?;
    Ok(Reply::Bulk(sum))
}

pub fn hincrbyfloat(call: Call) -> Answer {
    let increment = parse(call.args[1], call.meter)?.ok_or_else(not_a_float)?;
    if increment.is_infinite() {
        return Err(Reply::error("ERR value is NaN or Infinity"));
    }
    let stored = call.slot.field(call.args[0], call.meter)?;
    let value =
        stored.as_ref().map_or(Ok(Some(Extended::ZERO)), |stored| parse(stored, call.meter))?;
    let sum = add(
        value.ok_or_else(|| Reply::error("ERR hash value is not a float"))?,
        increment,
        call.meter,
    )?;
    call.slot.set_field(call.args[0], sum.clone(), stored.is_none(), call.now_ms, call.meter)?;
    Ok(Reply::Bulk(sum))
}
