//! Numbers as Redis reads and prints them.

use crate::Reply;

/// Accepts only the one way in which an integer is printed: no sign but `-`, no padding.
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    match text {
        [b'0'] | [b'1'..=b'9', ..] | [b'-', b'1'..=b'9', ..] if text.len() <= 20 => {
            str::from_utf8(text).ok()?.parse().ok()
        }
        _ => None,
    }
}

pub fn integer(text: &[u8]) -> Result<i64, Reply> {
    parse_integer(text).ok_or_else(|| Reply::error("ERR value is not an integer or out of range"))
}

/// Whether `word` is this option's name, in any case. As in Redis, a NUL ends it.
pub fn is(word: &[u8], name: &str) -> bool {
    word.split_at_checked(name.len()).is_some_and(|(start, rest)| {
        start.eq_ignore_ascii_case(name.as_bytes()) && matches!(rest, [] | [0, ..])
    })
}

pub fn syntax_error() -> Reply {
    Reply::error("ERR syntax error")
}

/// C's `strtod`, and whether the number was too large or too small for a double. `None` if the text
/// does not end with the number, or is NaN.
pub fn strtod(text: &[u8]) -> Option<(f64, bool)> {
    let terminated = std::ffi::CString::new(text).ok()?;
    let mut end = std::ptr::null_mut();
    // SAFETY: the text ends in a zero byte, `end` is left pointing into it, and errno is this
    // thread's own.
    let (number, is_whole, errno) = unsafe {
        *libc::__errno_location() = 0;
        (libc::strtod(terminated.as_ptr(), &mut end), *end == 0, *libc::__errno_location())
    };
    let is_out_of_range = errno == libc::ERANGE && (number == 0.0 || number.is_infinite());
    (is_whole && !number.is_nan()).then_some((number, is_out_of_range))
}

/// A double as Redis takes one for a score. It may be infinite, or hexadecimal.
pub fn double(text: &[u8]) -> Option<f64> {
    let starts_well = text.first().is_some_and(|byte| !matches!(byte, b' ' | b'\t'..=b'\r'));
    strtod(text)
        .filter(|&(_, is_out_of_range)| starts_well && !is_out_of_range)
        .map(|(number, _)| number)
}

/// Whether [`general`] prints it without the C library's help.
pub fn is_plain_integer(number: f64) -> bool {
    number.fract() == 0.0 && number != 0.0 && number.abs() < 1e14
}

/// C's `%.17g` of a number of an everyday size, without the C library's cost. The digits of
/// such a number fit in 128 bits, so they are exact.
pub fn everyday_double(number: f64) -> Option<String> {
    let (size, mut digits) = (number.abs(), itoa::Buffer::new());
    let mut text = String::with_capacity(24);
    text.extend(number.is_sign_negative().then_some('-'));
    if size == 0.0 || size.is_infinite() {
        return Some(text + if size == 0.0 { "0" } else { "inf" });
    }
    if !(1e-4..1e17).contains(&size) {
        return None;
    }
    if size.fract() == 0.0 {
        return Some(text + digits.format(size as u64));
    }
    let bits = size.to_bits();
    let (mantissa, shift) = (u128::from(bits & ((1 << 52) - 1) | 1 << 52), 1075 - (bits >> 52));
    let decimals = 20 - ((mantissa * 10_000) >> shift).ilog10();
    let scaled = mantissa * 10u128.pow(decimals);
    // Halves go to the even neighbour.
    let rounded = (scaled + (1 << (shift - 1)) - 1 + (scaled >> shift & 1)) >> shift;
    let (digits, decimals) = (digits.format(rounded as u64), decimals as usize);
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(decimals));
    let zeros = &"000"[..decimals - fraction.len()];
    text.extend([
        if whole.is_empty() { "0" } else { whole },
        ".",
        zeros,
        fraction.trim_end_matches('0'),
    ]);
    Some(text)
}

/// C's `%.{digits}g`.
pub fn general(number: f64, digits: u8) -> String {
    if is_plain_integer(number) {
        return itoa::Buffer::new().format(number as i64).into();
    }
    let mut buffer = [0u8; 320];
    // SAFETY: the format takes an int and a double, and the buffer's length is passed with it.
    let length = unsafe {
        libc::snprintf(
            buffer.as_mut_ptr().cast(),
            buffer.len(),
            c"%.*g".as_ptr(),
            i32::from(digits),
            number,
        )
    };
    String::from_utf8_lossy(&buffer[..length as usize]).into()
}

/// The name by which EVALSHA knows a script.
pub fn sha1_hex(source: &[u8]) -> String {
    sha1_smol::Sha1::from(source).digest().to_string()
}

#[test]
fn everyday_doubles_are_printed_as_by_the_c_library() {
    let mut rng = fastrand::Rng::with_seed(1);
    let powers = (-5..=17).map(|power| 10f64.powi(power));
    let edges = powers.flat_map(|it| [it.next_down(), it, it.next_up()]);
    let random = std::iter::repeat_with(|| {
        // Short mantissas give exact halves.
        let mantissa = rng.u64(..1 << 52) & u64::MAX << rng.u32(..52);
        f64::from_bits(rng.u64(1010..1079) << 52 | mantissa)
    });
    for size in edges.chain([0.0, f64::INFINITY]).chain(random.take(1_000_000)) {
        for number in [size, -size] {
            match everyday_double(number) {
                Some(text) => assert_eq!(text, general(number, 17)),
                None => assert!(size.is_normal() && !(1e-4..1e17).contains(&size)),
            }
        }
    }
}
