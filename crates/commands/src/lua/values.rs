//! How values cross between the host and the guest, whose half is `guest/values.c`.
//!
//! A value is a byte for its kind, and then a float, or a 32-bit count of the bytes or items that
//! follow. All numbers are little-endian.

use crate::meter::{Meter, cost};
use crate::ops::Answer;
use crate::{Reply, limits, sha1_hex, text};

const NIL: u8 = 0;
const NUMBER: u8 = 1;
const DOUBLE: u8 = 2;
const BULK: u8 = 3;
const STATUS: u8 = 4;
const ERROR: u8 = 5;
const ARRAY: u8 = 6;
const MAP: u8 = 7;
const SET: u8 = 8;
/// The script raised an error. Its line comes next, and all the rest is its text.
const FAILURE: u8 = 9;

/// Allocating one item of a script's reply, and later encoding and freeing it.
const ITEM_STEPS: usize = 16;
const DOUBLE_STEPS: usize = 200;

fn write_head(out: &mut Vec<u8>, kind: u8, count: usize) {
    out.push(kind);
    out.extend((count as u32).to_le_bytes());
}

fn write_text(out: &mut Vec<u8>, kind: u8, text: &[u8]) {
    write_head(out, kind, text.len());
    out.extend_from_slice(text);
}

/// Writes KEYS or ARGV.
pub fn write_words(out: &mut Vec<u8>, words: &[&[u8]]) {
    write_head(out, ARRAY, words.len());
    words.iter().for_each(|word| write_text(out, BULK, word));
}

/// Writes a command's reply as a script that speaks RESP2 sees it.
pub fn write_reply(out: &mut Vec<u8>, reply: &Reply) {
    match reply {
        Reply::Status(text) => write_text(out, STATUS, text),
        Reply::Error(text) => write_text(out, ERROR, text.as_bytes()),
        Reply::Bulk(bytes) => write_text(out, BULK, bytes),
        Reply::Double(digits) => write_text(out, BULK, digits.as_bytes()),
        Reply::Int(number) => {
            out.push(NUMBER);
            out.extend((*number as f64).to_le_bytes());
        }
        Reply::Nil | Reply::NilArray => out.push(NIL),
        Reply::Array(items) | Reply::Set(items) => {
            write_head(out, ARRAY, items.len());
            items.iter().for_each(|item| write_reply(out, item));
        }
        Reply::Keyed(pairs) => {
            write_head(out, ARRAY, pairs.len());
            for (key, value) in pairs {
                write_head(out, ARRAY, 2);
                write_reply(out, key);
                write_reply(out, value);
            }
        }
        Reply::Map(pairs) | Reply::Pairs(pairs) => {
            write_head(out, ARRAY, 2 * pairs.len());
            pairs
                .iter()
                .flat_map(|(key, value)| [key, value])
                .for_each(|item| write_reply(out, item));
        }
    }
}

/// Reads what the script `source` returned or raised. The bytes may be anything.
pub fn read_result(bytes: &[u8], source: &[u8], meter: &Meter) -> Answer {
    let Some((&FAILURE, rest)) = bytes.split_first() else {
        return Reader { bytes, meter }.reply(0);
    };
    let mut reader = Reader { bytes: rest, meter };
    let line = reader.count()?;
    let text = reader.text(reader.bytes.len())?;
    Err(Reply::error(format!("{text} script: {}, on @user_script:{line}.", sha1_hex(source))))
}

struct Reader<'a> {
    bytes: &'a [u8],
    meter: &'a Meter,
}

impl<'a> Reader<'a> {
    fn take(&mut self, size: usize) -> Result<&'a [u8], Reply> {
        self.bytes.split_off(..size).ok_or_else(super::crashed)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Reply> {
        Ok(self.take(N)?.try_into().expect("N bytes were taken"))
    }

    fn count(&mut self) -> Result<usize, Reply> {
        Ok(u32::from_le_bytes(self.array()?) as usize)
    }

    fn line(&mut self, size: usize) -> Result<Vec<u8>, Reply> {
        self.meter.charge(2 * size)?;
        let unbroken = |&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte };
        Ok(self.take(size)?.iter().map(unbroken).collect())
    }

    fn text(&mut self, size: usize) -> Result<String, Reply> {
        Ok(String::from_utf8_lossy(&self.line(size)?).into())
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T, Reply>) -> Result<Vec<T>, Reply> {
        (0..self.count()?).map(|_| item(self)).collect()
    }

    fn reply(&mut self, depth: usize) -> Answer {
        self.meter.charge(ITEM_STEPS)?;
        let [kind] = self.array()?;
        if matches!(kind, ARRAY | MAP | SET) {
            self.meter.check("the nesting of the script's reply", depth + 1, limits::NESTING)?;
        }
        let item = |reader: &mut Self| reader.reply(depth + 1);
        Ok(match kind {
            NIL => Reply::Nil,
            NUMBER => {
                let number = f64::from_le_bytes(self.array()?);
                // Out of range, Redis's cast on x86 gives the lowest integer.
                Reply::Int(if number < i64::MAX as f64 { number as i64 } else { i64::MIN })
            }
            DOUBLE => {
                self.meter.charge(DOUBLE_STEPS)?;
                Reply::Double(text::general(f64::from_le_bytes(self.array()?), 17))
            }
            BULK => {
                let size = self.count()?;
                self.meter.charge(cost::copying(size))?;
                Reply::bulk(self.take(size)?)
            }
            STATUS => Reply::Status(self.count().and_then(|size| self.line(size))?.into()),
            ERROR => Reply::Error(self.count().and_then(|size| self.text(size))?),
            ARRAY => Reply::Array(self.list(item)?),
            SET => Reply::Set(self.list(item)?),
            MAP => Reply::Map(self.list(|reader| Ok((item(reader)?, item(reader)?)))?),
            _ => return Err(super::crashed()),
        })
    }
}
