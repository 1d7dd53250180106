//! Sets and sorted sets. The commands that are alike for both are here.
//!
//! Where two mistakes could each give an error, they are checked in Redis's order.

pub mod algebra;
mod bounds;
pub mod ranges;
pub mod sets;
pub mod sorted;

use std::ops::Range;

use bytes::Bytes;

use super::{Answer, Call, count, picking, pop_count, scanning};
use crate::keyspace::Slot;
use crate::keyspace::collection::{Collection, Entry, FIRST_BY_NAME, Kind, Order};
use crate::meter::{Meter, cost};
use crate::table::Verb;
use crate::{Reply, limits, text};

/// Redis answers a scan of a collection up to this size with all of it, and some programs count on
/// that.
const SCANNED_AT_ONCE: usize = 128;
/// Each page costs a round trip between regions, so a long scan has about this many, of at most so
/// many members. They are read in parts, between which a page can end at a limit.
const PAGES: usize = 32;
const LONG_PAGE_MEMBERS: usize = 8_000;
const PART_MEMBERS: usize = 500;

impl<'a> Call<'_, 'a> {
    /// The kind of collection that the command is for, which its name's first letter says.
    fn kind(&self) -> Kind {
        if self.spec.name.starts_with('z') { Kind::Sorted } else { Kind::Set }
    }

    fn open(&self) -> Result<Collection<'_, 'a>, Reply> {
        self.slot.note_call(self.spec.verb, self.args, self.seed);
        Collection::open(self.slot, self.kind(), self.meter)
    }

    /// Runs `change` on the collection, and keeps what it did unless it fails.
    fn change<T>(
        &mut self,
        change: impl FnOnce(&mut Collection) -> Result<T, Reply>,
    ) -> Result<T, Reply> {
        let mut collection = self.open()?;
        let result = change(&mut collection)?;
        let update = collection.finish()?;
        self.slot.save(update, self.meter).map(|()| result)
    }
}

/// Reads a score or a weight.
fn score(word: &[u8], error: &str, meter: &Meter) -> Result<f64, Reply> {
    meter.charge_ahead(cost::parsing(word.len()))?;
    text::double(word).ok_or_else(|| Reply::error(format!("ERR {error}")))
}

fn score_text(score: f64, meter: &Meter) -> Result<String, Reply> {
    if text::is_plain_integer(score) {
        meter.charge_ahead(cost::CELL_VISITED)?;
    } else if meter.release.get() >= crate::Release::V0_5
        && let Some(text) = text::everyday_double(score)
    {
        return meter.charge_ahead(cost::EVERYDAY_DOUBLE).map(|()| text);
    } else {
        meter.charge_ahead(cost::printing(score))?;
    }
    Ok(text::general(score, 17))
}

fn score_reply(score: f64, meter: &Meter) -> Answer {
    score_text(score, meter).map(Reply::Double)
}

/// Members, each with its score if that is wanted.
fn listing(
    members: impl Iterator<Item = (Bytes, f64)>,
    with_scores: bool,
    meter: &Meter,
) -> Answer {
    if !with_scores {
        return Ok(Reply::Array(members.map(|(member, _)| Reply::Bulk(member)).collect()));
    }
    let pairs =
        members.map(|(member, score)| Ok((Reply::Bulk(member), score_reply(score, meter)?)));
    Ok(Reply::Pairs(pairs.collect::<Result<_, Reply>>()?))
}

/// Members chosen as [`picking::ranks`] chooses.
fn pick(
    collection: &mut Collection,
    count: i64,
    seed: u64,
    meter: &Meter,
) -> Result<Vec<Entry>, Reply> {
    let (order, size) = (collection.natural_order(), collection.len());
    if usize::try_from(count).is_ok_and(|count| count >= size) {
        return collection.range(order, 0..size);
    }
    let ranks = picking::ranks(count, size, &mut fastrand::Rng::with_seed(seed), meter)?;
    let mut picked = Vec::with_capacity(ranks.len());
    for rank in ranks {
        picked.append(&mut collection.range(order, rank..rank + 1)?);
    }
    Ok(picked)
}

/// Replaces whatever the key holds, and answers how many members there are. They must be distinct.
pub fn store(
    slot: &mut Slot,
    kind: Kind,
    members: impl Iterator<Item = (Bytes, f64)>,
    meter: &Meter,
) -> Answer {
    let mut collection = Collection::replacing(slot, kind, meter);
    for (member, score) in members {
        collection.put(&member, None, score)?;
    }
    let (size, update) = (collection.len(), collection.finish()?);
    slot.save(update, meter)?;
    count(size)
}

/// SCARD and ZCARD.
pub fn cardinality(call: Call) -> Answer {
    count(call.open()?.len())
}

/// SREM and ZREM.
pub fn remove(mut call: Call) -> Answer {
    let members = call.args;
    count(call.change(|collection| {
        members
            .iter()
            .map(|member| collection.remove(&Bytes::copy_from_slice(member)).map(usize::from))
            .sum()
    })?)
}

/// SRANDMEMBER and ZRANDMEMBER.
pub fn random_members(call: Call) -> Answer {
    let (wanted, with_scores) = match call.args {
        [] => (1, false),
        [_, _, ..] if call.spec.verb == Verb::SRandMember => return Err(text::syntax_error()),
        words => picking::parse_count(words, "WITHSCORES")?,
    };
    let mut picked = pick(&mut call.open()?, wanted, call.seed, call.meter)?;
    if call.args.is_empty() {
        return Ok(picked.pop().map(|entry| entry.member).into());
    }
    listing(picked.into_iter().map(Entry::into_scored), with_scores, call.meter)
}

/// The ranks of the page at `cursor`, by serial number, and the next cursor.
///
/// A scan goes down through the counted numbers, from the newest member to the oldest, so it ends
/// however fast members are added. Then it goes down through [those by name](FIRST_BY_NAME). Its
/// cursor is the number at which it has stopped.
fn page_at(
    collection: &mut Collection,
    cursor: u64,
    count: usize,
) -> Result<(Range<usize>, u64), Reply> {
    let below = |collection: &mut Collection, order| {
        collection.rank(Order::BySerial, &Entry { order, member: Bytes::new() })
    };
    let counted = below(collection, FIRST_BY_NAME)?;
    let after_counted = if counted < collection.len() { 2 * FIRST_BY_NAME } else { 0 };
    let (lowest, end, after_lowest) = match cursor {
        0 if counted == 0 => (0, collection.len(), 0),
        0 => (0, counted, after_counted),
        1..FIRST_BY_NAME => (0, below(collection, cursor)?, after_counted),
        _ => (counted, below(collection, cursor)?, 0),
    };
    let start = end.saturating_sub(count);
    if start <= lowest {
        return Ok((lowest..end, after_lowest));
    }
    // A cursor cannot point between two members that share a number.
    let next = collection.range(Order::BySerial, start..start + 1)?.pop().unwrap_or_default().order;
    Ok((below(collection, next)?..end, next))
}

/// SSCAN and ZSCAN.
pub fn scan(call: Call) -> Answer {
    let is_partial = call.slot.is_partial;
    let cursor = scanning::cursor(call.args[0])?;
    let mut collection = call.open()?;
    if collection.len() == 0 {
        return Ok(scanning::page(0, Vec::new()));
    }
    let options = scanning::Options::parse(&call.args[1..], false)?;
    let mut items = Vec::new();
    if collection.len() <= SCANNED_AT_ONCE {
        let (order, ranks) = (collection.natural_order(), 0..collection.len());
        list_page(&mut collection, (order, ranks), &options, call.meter, &mut items)?;
        return Ok(scanning::page(0, items));
    }
    // Whoever asks for a second page probably wants them all. Only a short one travels.
    let is_long = cursor != 0 && call.meter.allows_long_pages.get() && !is_partial;
    let raised = if is_long { (collection.len() / PAGES).min(LONG_PAGE_MEMBERS) } else { 0 };
    let (mut left, mut next) = (options.count.max(raised), cursor);
    loop {
        let (count, steps_before) =
            (left.min(options.count.max(PART_MEMBERS)), call.meter.steps_left());
        let ranks;
        (ranks, next) = page_at(&mut collection, next, count)?;
        list_page(&mut collection, (Order::BySerial, ranks), &options, call.meter, &mut items)?;
        left -= count;
        let steps = steps_before.saturating_sub(call.meter.steps_left());
        if left == 0
            || next == 0
            || scanning::is_short_of_steps(call.meter, (4 * steps).max(limits::STEPS / 4))
            || items.iter().map(Reply::size).sum::<usize>() > scanning::PAGE_BYTES / 2
        {
            return Ok(scanning::page(next, items));
        }
    }
}

/// Adds the matching members at these ranks, and their scores.
fn list_page(
    collection: &mut Collection,
    (order, ranks): (Order, Range<usize>),
    options: &scanning::Options,
    meter: &Meter,
    items: &mut Vec<Reply>,
) -> Result<(), Reply> {
    let entries = collection.range(order, ranks)?;
    for entry in entries {
        if !options.matches(&entry.member, meter)? {
            continue;
        }
        let score = match (collection.kind(), order) {
            (Kind::Set, _) => None,
            (Kind::Sorted, Order::ByScore) => Some(entry.score()),
            (Kind::Sorted, Order::BySerial) => {
                collection.find(&entry.member)?.map(|record| record.score)
            }
        };
        items.push(Reply::Bulk(entry.member));
        if let Some(score) = score {
            items.push(Reply::Bulk(score_text(score, meter)?.into()));
        }
    }
    Ok(())
}
