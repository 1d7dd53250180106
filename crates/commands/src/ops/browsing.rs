//! HSCAN and HRANDFIELD. Fields are stored in the order of their names and have no numbers, so each
//! call walks over all the names, and then reads only the values that it needs.

use std::collections::BinaryHeap;

use bytes::Bytes;
use siphasher::sip::SipHasher13;

use super::{Answer, Call, picking, scanning};
use crate::keyspace::layout::Reading;
use crate::meter::cost;
use crate::{Release, Reply, limits};

/// Redis answers a scan of a hash up to this size with all of it, and some programs count on that.
const SCANNED_AT_ONCE: usize = 128;
/// Whatever COUNT says, a scan takes about this many pages at most, since each walks over all the
/// names.
const PAGES: usize = 32;
/// But a page reads no more fields than this, which keeps one of the largest hash within a
/// request's steps.
const PAGE_FIELDS: usize = 1_000;
/// That of a command by itself goes on while it has this many steps left for the next field.
const STEPS_FOR_A_FIELD: usize = 100_000;

/// A field's place in a scan. It is never zero, and fits a JavaScript number.
///
/// A cursor is such a place. A name would not fit in one, and a rank would shift when a field is
/// deleted.
fn place(field: &[u8]) -> u64 {
    (SipHasher13::new().hash(field) >> 12) + 1
}

pub fn hscan(call: Call) -> Answer {
    let cursor = scanning::cursor(call.args[0])?;
    let (size, _) = call.slot.count_fields(call.meter)?;
    if size == 0 {
        return Ok(scanning::page(0, Vec::new()));
    }
    let options =
        scanning::Options::parse(&call.args[1..], call.meter.release.get() >= Release::V0_7)?;
    let wanted = if size <= SCANNED_AT_ONCE {
        size
    } else {
        let most = if call.meter.allows_long_pages.get() { usize::MAX } else { PAGE_FIELDS };
        options.count.max(size / PAGES).min(most)
    };

    // The page's fields, and the first of the next page.
    let mut nearest = BinaryHeap::new();
    call.slot.visit_fields(Reading::Names, call.meter, |field, _| {
        let place = place(field);
        if place >= cursor
            && (nearest.len() <= wanted || nearest.peek().is_some_and(|(last, _)| place < *last))
        {
            nearest.push((place, Bytes::copy_from_slice(field)));
            if nearest.len() > wanted + 1 {
                nearest.pop();
            }
        }
        true
    })?;

    let (mut found, mut bytes, mut next, mut last_place) = (Vec::new(), 0, 0, 0);
    for (seen, (place, field)) in nearest.into_sorted_vec().into_iter().enumerate() {
        // A cursor cannot point between two fields that share a place.
        let is_full = bytes > scanning::PAGE_BYTES
            || seen >= PAGE_FIELDS && scanning::is_short_of_steps(call.meter, STEPS_FOR_A_FIELD);
        if place != last_place && (seen == wanted || is_full) {
            next = place;
            break;
        }
        (last_place, next) = (place, if seen == wanted { place + 1 } else { 0 });
        if options.matches(&field, call.meter)? {
            let value = match options.omits_values {
                true => None,
                false => Some(call.slot.field(&field, call.meter)?.unwrap_or_default()),
            };
            bytes += field.len() + value.as_ref().map_or(0, Bytes::len);
            found.push([Some(field), value]);
        }
    }
    found.sort_unstable();
    Ok(scanning::page(next, found.into_iter().flatten().flatten().map(Reply::Bulk).collect()))
}

pub fn hrandfield(call: Call) -> Answer {
    let (wanted, with_values) = match call.args {
        [] => (1, false),
        words => picking::parse_count(words, "WITHVALUES")?,
    };
    let (size, _) = call.slot.count_fields(call.meter)?;
    let ranks = picking::ranks(wanted, size, &mut fastrand::Rng::with_seed(call.seed), call.meter)?;

    // Each field that was drawn is read once, however often it was.
    call.meter.charge_ahead(ranks.len() * cost::CELL_READ)?;
    let mut distinct = ranks.clone();
    distinct.sort_unstable();
    distinct.dedup();
    let (mut fields, mut rank) = (Vec::new(), 0);
    if !distinct.is_empty() {
        call.slot.visit_fields(Reading::Names, call.meter, |field, _| {
            fields.extend((distinct[fields.len()] == rank).then(|| Bytes::copy_from_slice(field)));
            rank += 1;
            fields.len() < distinct.len()
        })?;
    }
    let value = |field: &Bytes| Ok(call.slot.field(field, call.meter)?.unwrap_or_default());
    let values: Vec<_> =
        fields.iter().filter(|_| with_values).map(value).collect::<Result<_, Reply>>()?;

    // A field can be missing only from cells that contradict each other, and the outcome is then
    // thrown away.
    let drawn = ranks
        .iter()
        .filter_map(|rank| distinct.binary_search(rank).ok().filter(|&at| at < fields.len()));
    let bytes =
        drawn.clone().map(|at| fields[at].len() + values.get(at).map_or(0, Bytes::len)).sum();
    call.meter.check("the reply's size in bytes", bytes, limits::REPLY_BYTES)?;
    call.meter.charge(cost::copying(bytes))?;
    let bulk = |items: &[Bytes], at: usize| Reply::Bulk(items[at].clone());
    Ok(match call.args {
        [] => fields.first().cloned().into(),
        _ if with_values => {
            Reply::Pairs(drawn.map(|at| (bulk(&fields, at), bulk(&values, at))).collect())
        }
        _ => Reply::Array(drawn.map(|at| bulk(&fields, at)).collect()),
    })
}
