//! The `cjson` table. Strings are bytes, not text, so that any value survives a round trip.

use super::Run;
use super::hops;
use super::library::{bad_argument, set_functions};
use super::stack::{Raise, Returned, Stack, Value, function};
use crate::meter::Meter;
use crate::{limits, text};

const VALUE_STEPS: usize = 20;
/// Each character that has a short escape, with the letter of that escape.
const ESCAPES: [(u8, u8); 8] = [
    (b'"', b'"'),
    (b'\\', b'\\'),
    (b'/', b'/'),
    (8, b'b'),
    (12, b'f'),
    (b'\n', b'n'),
    (b'\r', b'r'),
    (b'\t', b't'),
];

pub fn push(stack: Stack) {
    stack.push_table(0, 3);
    set_functions(stack, &[("encode", function!(encode)), ("decode", function!(decode))]);
    stack.push(Value::Null);
    stack.set_field("null");
}

fn encode(stack: Stack, run: &mut Run) -> Returned {
    if stack.height() != 1 {
        return Err(bad_argument(1, "encode", "expected 1 argument"));
    }
    let mut encoder = Encoder { stack, meter: run.meter, out: Vec::new() };
    encoder.value(0)?;
    stack.push_string(&encoder.out);
    Ok(1)
}

struct Encoder<'a> {
    stack: Stack,
    meter: &'a Meter,
    out: Vec<u8>,
}

fn cannot_serialise(why: &str) -> Raise {
    Raise::Message(format!("Cannot serialise {why}"))
}

impl Encoder<'_> {
    /// Writes the value on top of the stack.
    fn value(&mut self, depth: usize) -> Result<(), Raise> {
        hops::charge(self.meter, VALUE_STEPS)?;
        match self.stack.value(-1) {
            Value::Nil | Value::Null => self.out.extend(b"null"),
            Value::Boolean(flag) => self.out.extend(flag.to_string().bytes()),
            Value::Number(number) => self.out.extend(digits(number)?.bytes()),
            Value::String(bytes) => self.string(bytes)?,
            Value::Function => return Err(cannot_serialise("function: type not supported")),
            Value::Table if depth == limits::NESTING || !self.stack.reserve(8) => {
                return Err(Raise::Message(format!("Cannot serialise, excessive nesting ({})", depth + 1)));
            }
            Value::Table => match self.array_length()? {
                0 => self.object(depth + 1)?,
                length => self.array(length, depth + 1)?,
            },
        }
        Ok(())
    }

    /// Zero for a table that is not an array.
    fn array_length(&self) -> Result<usize, Raise> {
        hops::charge(self.meter, self.stack.heap(|heap| heap.largest_table()) / 2048)?;
        let (mut items, mut length, mut is_array) = (0, 0, true);
        self.stack.each_pair(|| {
            match self.stack.value(-2) {
                Value::Number(index) if index >= 1.0 && index.fract() == 0.0 => {
                    length = length.max(index as usize)
                }
                _ => is_array = false,
            }
            items += 1;
            hops::charge(self.meter, 4)
        })?;
        if is_array && length > 10 && length > 2 * items {
            return Err(cannot_serialise("table: excessively sparse array"));
        }
        Ok(if is_array { length } else { 0 })
    }

    fn array(&mut self, length: usize, depth: usize) -> Result<(), Raise> {
        for index in 1..=length {
            self.out.push(if index == 1 { b'[' } else { b',' });
            self.stack.push_index(index);
            self.value(depth)?;
            self.stack.pop(1);
        }
        self.out.push(b']');
        Ok(())
    }

    fn object(&mut self, depth: usize) -> Result<(), Raise> {
        self.out.push(b'{');
        let (stack, start) = (self.stack, self.out.len());
        stack.each_pair(|| {
            self.out.extend((self.out.len() > start).then_some(b','));
            match stack.value(-2) {
                Value::String(name) => self.string(name)?,
                Value::Number(number) => self.string(digits(number)?.as_bytes())?,
                _ => return Err(cannot_serialise("table: table key must be a number or string")),
            }
            self.out.push(b':');
            self.value(depth)
        })?;
        self.out.push(b'}');
        Ok(())
    }

    fn string(&mut self, bytes: &[u8]) -> Result<(), Raise> {
        hops::charge(self.meter, bytes.len() / 2)?;
        self.out.push(b'"');
        for &byte in bytes {
            match ESCAPES.iter().find(|(escaped, _)| *escaped == byte) {
                Some(&(_, letter)) => self.out.extend([b'\\', letter]),
                None if byte.is_ascii_control() => self.out.extend(format!("\\u{byte:04x}").bytes()),
                None => self.out.push(byte),
            }
        }
        self.out.push(b'"');
        Ok(())
    }
}

fn digits(number: f64) -> Result<String, Raise> {
    number
        .is_finite()
        .then(|| text::general(number, 14))
        .ok_or_else(|| cannot_serialise("number: must not be NaN or Inf"))
}

fn decode(stack: Stack, run: &mut Run) -> Returned {
    let json = stack.text(1).ok_or_else(|| bad_argument(1, "decode", "string expected"))?;
    run.meter.charge(json.len() / 2)?;
    let mut decoder = Decoder { stack, meter: run.meter, json, at: 0 };
    decoder.value(0)?;
    if decoder.peek().is_some() { Err(decoder.expected("the end")) } else { Ok(1) }
}

struct Decoder<'a> {
    stack: Stack,
    meter: &'a Meter,
    json: &'a [u8],
    at: usize,
}

impl Decoder<'_> {
    fn expected(&self, what: &str) -> Raise {
        let found = if self.at < self.json.len() { "invalid token" } else { "T_END" };
        Raise::Message(format!("Expected {what} but found {found} at character {}", self.at + 1))
    }

    /// The next byte that is not white space.
    fn peek(&mut self) -> Option<u8> {
        self.at = self.json.len() - self.json[self.at..].trim_ascii_start().len();
        self.json.get(self.at).copied()
    }

    fn eat(&mut self, token: &[u8]) -> bool {
        let found = self.peek().is_some() && self.json[self.at..].starts_with(token);
        self.at += if found { token.len() } else { 0 };
        found
    }

    /// Pushes the next value.
    fn value(&mut self, depth: usize) -> Result<(), Raise> {
        hops::charge(self.meter, VALUE_STEPS)?;
        if depth > limits::NESTING || !self.stack.reserve(8) {
            return Err(Raise::Message(format!("Found too many nested data structures ({depth})")));
        }
        match self.peek() {
            Some(b'"') => self.string()?,
            Some(open @ (b'[' | b'{')) => self.table(open == b'{', depth + 1)?,
            _ if self.eat(b"true") => self.stack.push(Value::Boolean(true)),
            _ if self.eat(b"false") => self.stack.push(Value::Boolean(false)),
            _ if self.eat(b"null") => self.stack.push(Value::Null),
            _ => {
                let rest = &self.json[self.at..];
                let length = rest.iter().take_while(|byte| b"+-.0123456789Ee".contains(byte)).count();
                let number = str::from_utf8(&rest[..length]).ok().and_then(|digits| digits.parse().ok());
                self.stack.push(Value::Number(number.ok_or_else(|| self.expected("value"))?));
                self.at += length;
            }
        }
        Ok(())
    }

    fn table(&mut self, is_object: bool, depth: usize) -> Result<(), Raise> {
        self.at += 1;
        self.stack.push_table(0, 0);
        let mut count = 0;
        while !self.eat(if is_object { b"}" } else { b"]" }) {
            if count > 0 && !self.eat(b",") {
                return Err(self.expected(if is_object {
                    "comma or object end"
                } else {
                    "comma or array end"
                }));
            }
            count += 1;
            if !is_object {
                self.value(depth)?;
                self.stack.set_index(count);
                continue;
            }
            if self.peek() != Some(b'"') {
                return Err(self.expected("object key string"));
            }
            self.string()?;
            if !self.eat(b":") {
                return Err(self.expected("colon"));
            }
            self.value(depth)?;
            self.stack.set_pair();
        }
        Ok(())
    }

    fn string(&mut self) -> Result<(), Raise> {
        let mut bytes = Vec::new();
        self.at += 1;
        loop {
            let rest = &self.json[self.at..];
            self.at += match rest {
                [] => return Err(self.expected("the end of the string")),
                [b'"', ..] => break,
                [b'\\', b'u', ..] => {
                    let unit = |at: usize| {
                        let hex = rest.get(at..at + 6)?.strip_prefix(b"\\u")?;
                        u16::from_str_radix(str::from_utf8(hex).ok()?, 16).ok()
                    };
                    let character =
                        char::decode_utf16([0, 6].into_iter().map_while(unit)).next().and_then(Result::ok);
                    let character = character.ok_or_else(|| self.expected("a unicode escape"))?;
                    bytes.extend(character.encode_utf8(&mut [0; 4]).bytes());
                    6 * character.len_utf16()
                }
                [b'\\', letter, ..] => {
                    let escape = ESCAPES.iter().find(|(_, known)| known == letter);
                    bytes.push(escape.ok_or_else(|| self.expected("an escape code"))?.0);
                    2
                }
                [byte, ..] => {
                    bytes.push(*byte);
                    1
                }
            };
        }
        self.at += 1;
        self.stack.push_string(&bytes);
        Ok(())
    }
}
