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

/// C's `%.{digits}g`.
pub fn general(number: f64, digits: u8) -> String {
    if number.fract() == 0.0 && number != 0.0 && number.abs() < 1e14 {
        return itoa::Buffer::new().format(number as i64).into();
    }
    let mut buffer = [0u8; 320];
    // SAFETY: the format takes an int and a double, and the buffer's length is passed with it.
    let length = unsafe {
        libc::snprintf(buffer.as_mut_ptr().cast(), buffer.len(), c"%.*g".as_ptr(), i32::from(digits), number)
    };
    String::from_utf8_lossy(&buffer[..length as usize]).into()
}

/// The name by which EVALSHA knows a script.
pub fn sha1_hex(source: &[u8]) -> String {
    sha1_smol::Sha1::from(source).digest().to_string()
}
