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
