//! RENAME and COPY. A key's name is part of the names of all its cells, so both write the whole
//! value again. A [job](crate::job) does that for a large one.

use bytes::Bytes;

use super::{Answer, Scope, collections, count};
use crate::keyspace::collection::{Collection, Kind};
use crate::keyspace::layout::Reading;
use crate::keyspace::list::List;
use crate::keyspace::stream::{Stream, Summary};
use crate::keyspace::{Census, Fields, Slot, Value};
use crate::meter::{Meter, cost};
use crate::table::{Spec, Verb};
use crate::{Reply, limits, text};

/// A value on its way from one key to another.
enum Contents {
    String(Bytes),
    Hash(Vec<(Bytes, Bytes)>),
    Collection(Kind, Vec<(Bytes, f64)>),
    List(Vec<Bytes>),
    Stream(Summary, Fields),
}

impl Contents {
    /// The key must exist. It gives up as soon as the value is more than one request may write.
    fn read(slot: &mut Slot, meter: &Meter) -> Result<Contents, Reply> {
        match slot.header.value {
            Value::Absent => unreachable!("the callers have checked that it exists"),
            Value::String(_) | Value::LongString { .. } => {
                Ok(Contents::String(slot.string(meter)?.unwrap_or_default()))
            }
            Value::Hash(census) => {
                if let Census::Exact { fields, .. } = census {
                    meter.foresee(fields, limits::REQUEST_FIELDS)?;
                }
                let (mut fields, mut bytes) = (Vec::new(), 0);
                slot.visit_fields(Reading::NamesAndValues, meter, |field, value| {
                    fields.push((Bytes::copy_from_slice(field), Bytes::copy_from_slice(value)));
                    bytes += field.len() + value.len();
                    meter
                        .check("the number of fields written", fields.len(), limits::REQUEST_FIELDS)
                        .is_ok()
                        && meter
                            .check(
                                "what the request writes, in bytes,",
                                bytes,
                                limits::EFFECT_BYTES,
                            )
                            .is_ok()
                })?;
                Ok(Contents::Hash(fields))
            }
            Value::List(ref ids) => {
                let (what, length) = ("the number of elements that one request adds", ids.len());
                meter.check(what, length, limits::REQUEST_FIELDS)?;
                slot.note_call(Verb::LRange, &[b"0", b"-1"], 0);
                Ok(Contents::List(List::open(slot, meter)?.read(0..length)?))
            }
            Value::Stream(ref summary) => {
                let summary = **summary;
                slot.note_call(Verb::Copy, &[], 0);
                Ok(Contents::Stream(summary, Stream::open(slot, meter)?.read_all()?))
            }
            Value::Collection(summary) => {
                meter.check(
                    "the number of fields written",
                    summary.members,
                    limits::REQUEST_FIELDS,
                )?;
                Ok(Contents::Collection(
                    summary.kind,
                    Collection::open(slot, summary.kind, meter)?.members()?,
                ))
            }
        }
    }

    /// Takes the place of whatever the key holds.
    fn write(self, slot: &mut Slot, now_ms: u64, meter: &Meter) -> Result<(), Reply> {
        // A collection must see what it replaces, for the sake of the scans that are under way.
        if !matches!(self, Contents::Collection(..)) {
            slot.delete(meter)?;
        }
        match self {
            Contents::String(value) => slot.set_string(value, meter),
            Contents::Collection(kind, members) => {
                collections::store(slot, kind, members.into_iter(), meter).map(drop)
            }
            Contents::List(elements) => List::open(slot, meter)?.push(false, &elements),
            Contents::Stream(summary, fields) => Stream::open(slot, meter)?.fill(summary, fields),
            Contents::Hash(fields) => {
                meter.charge_ahead(fields.len() * cost::CELL_READ)?;
                fields.into_iter().try_for_each(|(field, value)| {
                    slot.set_field(&field, value, true, now_ms, meter)
                })
            }
        }
    }
}

/// Gives `to` the value and the time to live of `from`, which exists and is another key.
fn replace(scope: &mut Scope, from: &[u8], to: &[u8]) -> Result<(), Reply> {
    let (meter, now_ms) = (scope.meter, scope.moment.now_ms);
    let source = scope.slot(from)?;
    let (expire_at_ms, span_ms) = (source.expire_at_ms(), source.header.span_ms);
    let is_string = source.header.value.type_name() == "string";
    let copy = |scope: &mut Scope| {
        Contents::read(scope.slot(from)?, meter)?.write(scope.slot(to)?, now_ms, meter)
    };
    if is_string { copy(scope) } else { scope.build(to, false, copy) }?;
    let target = scope.slot(to)?;
    target.set_expiry(expire_at_ms, meter)?;
    target.header.span_ms = span_ms;
    target.header.note_new_deadline(now_ms);
    Ok(())
}

pub fn rename(scope: &mut Scope, spec: &Spec, args: &[&[u8]]) -> Answer {
    let (from, to, only_new) = (args[0], args[1], spec.verb == Verb::RenameNx);
    if !scope.slot(from)?.exists() {
        return Err(Reply::error("ERR no such key"));
    }
    if only_new && scope.slot(to)?.exists() {
        return count(0);
    }
    if from != to {
        replace(scope, from, to)?;
        let meter = scope.meter;
        scope.slot(from)?.empty(meter)?;
        scope.slot(from)?.note_renamed();
    }
    if only_new { count(1) } else { Ok(Reply::OK) }
}

pub fn copy(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let (from, to, mut options, mut may_replace) = (args[0], args[1], args[2..].iter(), false);
    while let Some(option) = options.next() {
        if text::is(option, "REPLACE") {
            may_replace = true;
        } else if let Some(database) = options.next().filter(|_| text::is(option, "DB")) {
            match i32::try_from(text::integer(database)?) {
                Ok(0) => {}
                Ok(_) => return Err(Reply::error("ERR DB index is out of range")),
                Err(_) => {
                    let (least, most) = (i32::MIN, i32::MAX);
                    return Err(Reply::error(format!(
                        "ERR value is out of range, value must between {least} and {most}"
                    )));
                }
            }
        } else {
            return Err(text::syntax_error());
        }
    }
    if from == to {
        return Err(Reply::error("ERR source and destination objects are the same"));
    }
    let is_copied = scope.slot(from)?.exists() && (may_replace || !scope.slot(to)?.exists());
    if is_copied {
        replace(scope, from, to)?;
    }
    count(is_copied.into())
}
