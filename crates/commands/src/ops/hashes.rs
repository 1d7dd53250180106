//! Hashes. Fields are listed in the order of their names.

use bytes::Bytes;

use super::{Answer, Call, count, sum};
use crate::keyspace::layout::Reading;
use crate::table::Verb;
use crate::{Reply, limits, scratch, text};

impl Call<'_, '_> {
    fn field(&self, field: &[u8]) -> Result<Option<Bytes>, Reply> {
        self.slot.field(field, self.meter)
    }

    fn set_field(&mut self, field: &[u8], value: &[u8], is_new: bool) -> Result<(), Reply> {
        self.slot.set_field(field, scratch::copy(value), is_new, self.now_ms, self.meter)
    }

    /// The names, the values, or both in turn. They share one allocation, since allocating is most
    /// of the work.
    fn collect(
        &self,
        names: bool,
        values: bool,
    ) -> Result<impl Iterator<Item = Reply> + use<>, Reply> {
        let (mut bytes, mut ends) = (Vec::new(), Vec::new());
        let reading = if values { Reading::NamesAndValues } else { Reading::Names };
        self.slot.visit_fields(reading, self.meter, |field, value| {
            for item in [names.then_some(field), values.then_some(value)].into_iter().flatten() {
                bytes.extend_from_slice(item);
                ends.push(bytes.len());
            }
            self.meter.check("the reply's size in bytes", bytes.len(), limits::REPLY_BYTES).is_ok()
        })?;
        let (bytes, mut start) = (Bytes::from(bytes), 0);
        Ok(ends
            .into_iter()
            .map(move |end| Reply::Bulk(bytes.slice(std::mem::replace(&mut start, end)..end))))
    }
}

pub fn hset(mut call: Call) -> Answer {
    let (pairs, []) = call.args.as_chunks::<2>() else { return Err(call.spec.wrong_arity()) };
    let mut added = 0;
    for [field, value] in pairs {
        let is_new = call.field(field)?.is_none();
        call.set_field(field, value, is_new)?;
        added += usize::from(is_new);
    }
    if call.spec.verb == Verb::HMSet { Ok(Reply::OK) } else { count(added) }
}

pub fn hsetnx(mut call: Call) -> Answer {
    let is_new = call.field(call.args[0])?.is_none();
    if is_new {
        call.set_field(call.args[0], call.args[1], true)?;
    }
    count(is_new.into())
}

pub fn hincrby(mut call: Call) -> Answer {
    let increment = text::integer(call.args[1])?;
    let previous = call.field(call.args[0])?;
    let value = previous.as_deref().map_or(Some(0), text::parse_integer);
    let (total, digits) =
        sum(value.ok_or_else(|| Reply::error("ERR hash value is not an integer"))?, increment)?;
    call.set_field(call.args[0], &digits, previous.is_none())?;
    Ok(Reply::Int(total))
}

pub fn hget(call: Call) -> Answer {
    let value = call.field(call.args[0])?;
    match call.spec.verb {
        Verb::HExists => count(value.is_some().into()),
        Verb::HStrLen => count(value.map_or(0, |value| value.len())),
        _ => Ok(value.into()),
    }
}

pub fn hmget(call: Call) -> Answer {
    let values = call.args.iter().map(|field| call.field(field).map(Reply::from));
    Ok(Reply::Array(values.collect::<Result<_, _>>()?))
}

pub fn hgetall(call: Call) -> Answer {
    let mut items = call.collect(true, true)?;
    let mut pairs = Vec::with_capacity(items.size_hint().0 / 2);
    pairs.extend(std::iter::from_fn(|| items.next().zip(items.next())));
    Ok(Reply::Map(pairs))
}

pub fn list(call: Call) -> Answer {
    let names = call.spec.verb == Verb::HKeys;
    Ok(Reply::Array(call.collect(names, !names)?.collect()))
}

pub fn hdel(call: Call) -> Answer {
    count(call.slot.delete_fields(call.args, call.meter)?)
}

pub fn hlen(call: Call) -> Answer {
    count(call.slot.count_fields(call.meter)?.0)
}
