//! Parts of strings. A string is stored whole, so changing a part of it writes all of it again.

use bytes::Bytes;

use super::{Answer, Call, count};
use crate::meter::cost;
use crate::{Reply, limits, text};

/// Redis's bound on a string. Offsets beyond it get Redis's errors, and lesser ones may meet our
/// own limit.
pub(super) const REDIS_STRING_BYTES: i64 = 512 << 20;

/// The positions that `start..=end` names among `length`, where negative ones count from the end.
pub(super) fn clamp(start: i64, end: i64, length: usize) -> std::ops::Range<usize> {
    let position =
        |index: i64| if index < 0 { (index + length as i64).max(0) } else { index } as usize;
    let until = position(end).saturating_add(1).min(length);
    position(start).min(until)..until
}

/// As [`clamp`], except that two positions before the start, in the wrong order, do not both become
/// the first.
pub(super) fn clamp_if_ordered(start: i64, end: i64, length: usize) -> std::ops::Range<usize> {
    if start < 0 && start > end { 0..0 } else { clamp(start, end, length) }
}

/// The same for the members of a sorted set or the elements of a list, where a `last` that is
/// before the start names none.
pub(super) fn ranks_between(first: i64, last: i64, size: usize) -> std::ops::Range<usize> {
    let absolute = |rank: i64| if rank < 0 { rank + size as i64 } else { rank };
    let [start, end] = [absolute(first), absolute(last).saturating_add(1)]
        .map(|rank| rank.clamp(0, size as i64) as usize);
    start..end.max(start)
}

impl Call<'_, '_> {
    /// A copy of the string to change, lengthened with zeros to at least `length` bytes.
    pub(super) fn padded_string(&self, length: usize) -> Result<Vec<u8>, Reply> {
        let stored = self.slot.string(self.meter)?.unwrap_or_default();
        self.meter.check("the value's size in bytes", length, limits::VALUE_BYTES)?;
        let length = length.max(stored.len());
        self.meter.charge(cost::copying(length))?;
        let mut bytes = Vec::with_capacity(length);
        bytes.extend_from_slice(&stored);
        bytes.resize(length, 0);
        Ok(bytes)
    }
}

pub fn getrange(call: Call) -> Answer {
    let (start, end) = (text::integer(call.args[0])?, text::integer(call.args[1])?);
    let value = call.slot.string(call.meter)?.unwrap_or_default();
    let part = &value[clamp_if_ordered(start, end, value.len())];
    call.meter.charge(cost::copying(part.len()))?;
    // A slice would keep the whole string in memory, and a block could keep thousands of versions
    // of it.
    Ok(Reply::bulk(part))
}

pub fn setrange(call: Call) -> Answer {
    let (offset, part) = (text::integer(call.args[0])?, call.args[1]);
    if offset < 0 {
        return Err(Reply::error("ERR offset is out of range"));
    }
    let length = call.slot.string_length()?;
    if part.is_empty() {
        return count(length);
    }
    if offset > REDIS_STRING_BYTES - part.len() as i64 {
        return Err(Reply::error("ERR string exceeds maximum allowed size (proto-max-bulk-len)"));
    }
    let place = offset as usize..offset as usize + part.len();
    let mut value = call.padded_string(place.end)?;
    value[place].copy_from_slice(part);
    let length = value.len();
    call.slot.set_string(Bytes::from(value), call.meter)?;
    count(length)
}
