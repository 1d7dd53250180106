//! Finds what admission needs to know of the next request, without taking it off the input.
//!
//! Under overload most requests are refused, and parsing them would take a third of the node.

use onetrip_commands::{Spec, is_option};

/// Longer requests are left to the parser, which takes turns with other connections.
const MOST_WORDS: usize = 64;
/// `ONCE token PX ms EVALSHA sha count key`.
const LEADING_WORDS: usize = 8;
/// So no word is over the limit on requests.
const MOST_DIGITS: usize = 5;

/// A whole, well-formed request for a command on data.
#[derive(Debug, PartialEq)]
pub struct Glance<'a> {
    pub bytes: usize,
    pub first_key: &'a [u8],
    pub token: Option<&'a [u8]>,
}

/// `input` must begin where a request does. `None` leaves the request to the parser.
pub fn glance(input: &[u8]) -> Option<Glance<'_>> {
    let (count, mut rest) = header(b'*', input).filter(|&(count, _)| count <= MOST_WORDS)?;
    let mut words = [&input[..0]; LEADING_WORDS];
    for index in 0..count {
        let (length, after_header) = header(b'$', rest)?;
        let (word, after_word) = after_header.split_at_checked(length)?;
        rest = after_word.strip_prefix(b"\r\n")?;
        words.get_mut(index).into_iter().for_each(|place| *place = word);
    }
    let (token, words) = match &words[..count.min(LEADING_WORDS)] {
        [once, token, rest @ ..] if is_option(once, "once") => match rest {
            [px, _, rest @ ..] if is_option(px, "px") => (Some(*token), rest),
            _ => (Some(*token), rest),
        },
        words => (None, words),
    };
    let first_key = Spec::named(words.first()?)?.first_key(words)?;
    Some(Glance { bytes: input.len() - rest.len(), first_key, token })
}

/// The number in a line such as `$12\r\n`, and what follows the line.
fn header(kind: u8, input: &[u8]) -> Option<(usize, &[u8])> {
    let (mut number, digits) = (0, input.strip_prefix(&[kind])?);
    for (index, &byte) in digits.iter().enumerate().take(MOST_DIGITS + 1) {
        match byte {
            b'0'..=b'9' if index == 0 || number > 0 => {
                number = number * 10 + usize::from(byte - b'0')
            }
            b'\r' if index > 0 => return Some((number, digits[index + 1..].strip_prefix(b"\n")?)),
            _ => break,
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use bytes::BytesMut;

    use super::*;
    use crate::resp::{Parsed, Parser, RequestLimit};

    fn request(text: &str) -> Vec<u8> {
        let words = Vec::from_iter(text.split(' ').map(|it| format!("${}\r\n{it}\r\n", it.len())));
        format!("*{}\r\n{}", words.len(), words.concat()).into()
    }

    #[test]
    fn it_finds_the_key_and_the_token_of_commands_on_data_and_of_nothing_else() {
        for (text, token) in [
            ("GET k", None),
            ("once t HSET k a 1 b 2 c 3 d 4", Some(&b"t"[..])),
            ("ONCE t PX 9 EVALSHA sha 2 k other", Some(b"t")),
        ] {
            let (bytes, input) = (request(text).len(), [request(text), request("PING")].concat());
            assert_eq!(glance(&input), Some(Glance { bytes, first_key: b"k", token }));
        }
        for text in ["GET", "PING k", "WATCH k", "ONCE t EXEC", "EVAL s 0 k", "SPUBLISH k v"] {
            assert_eq!(glance(&request(text)), None, "{text}");
        }
    }

    /// Otherwise a part of a value could be run as a command.
    #[test]
    fn it_agrees_with_the_parser_on_where_a_damaged_request_ends() {
        let whole = request("SET key 0123456789\r\n*1\r\n$4\r\nPING").repeat(2);
        assert!((0..whole.len() / 2).all(|end| glance(&whole[..end]).is_none()));
        for (at, byte) in (0..whole.len()).flat_map(|at| b"019-*$\r\n".map(|byte| (at, byte))) {
            let mut input = BytesMut::from(&whole[..]);
            input[at] = byte;
            let Some(Glance { bytes, .. }) = glance(&input) else { continue };
            let parsed = Parser::default().next(&mut input, RequestLimit::BEFORE_LOGIN);
            assert!(matches!(parsed, Ok(Some(Parsed::Command(_)))));
            assert_eq!(whole.len() - input.len(), bytes);
        }
    }
}
