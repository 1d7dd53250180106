//! The commands on a range of a sorted set. Finding the range reads two paths of the tree, whatever
//! its length.

use std::ops::Range;

use super::bounds::{Bounds, By};
use super::listing;
use crate::keyspace::collection::{Collection, Entry, Kind, Order};
use crate::meter::Meter;
use crate::ops::large::Recipe;
use crate::ops::{Answer, Call, Scope, count};
use crate::table::Verb;
use crate::{Reply, limits, text};

/// `None` for the commands that take it as an option.
fn by_of(verb: Verb) -> Option<By> {
    use Verb::*;
    match verb {
        ZRangeByScore | ZRevRangeByScore | ZCount | ZRemRangeByScore => Some(By::Score),
        ZRangeByLex | ZRevRangeByLex | ZLexCount | ZRemRangeByLex => Some(By::Lex),
        ZRevRange | ZRemRangeByRank => Some(By::Rank),
        _ => None,
    }
}

/// What ZRANGE, or one of its older forms, asks for.
struct Query {
    bounds: Bounds,
    is_reversed: bool,
    with_scores: bool,
    /// LIMIT's offset and count.
    limit: (i64, i64),
}

impl Query {
    /// `args` starts with the two bounds.
    fn parse(verb: Verb, args: &[&[u8]], meter: &Meter) -> Result<Query, Reply> {
        let mut by = by_of(verb);
        let mut is_reversed = by.map(|_| {
            matches!(verb, Verb::ZRevRange | Verb::ZRevRangeByScore | Verb::ZRevRangeByLex)
        });
        let (mut with_scores, mut limit, mut words) = (false, (0, -1), &args[2..]);
        while let Some(word) = words.split_off_first() {
            match words {
                _ if text::is(word, "WITHSCORES") && verb != Verb::ZRangeStore => {
                    with_scores = true
                }
                [offset, count, rest @ ..] if text::is(word, "LIMIT") => {
                    (limit, words) = ((text::integer(offset)?, text::integer(count)?), rest);
                }
                _ if text::is(word, "REV") && is_reversed.is_none() => is_reversed = Some(true),
                _ if text::is(word, "BYSCORE") && by.is_none() => by = Some(By::Score),
                _ if text::is(word, "BYLEX") && by.is_none() => by = Some(By::Lex),
                _ => return Err(text::syntax_error()),
            }
        }
        let (by, is_reversed) = (by.unwrap_or(By::Rank), is_reversed.unwrap_or(false));
        if by == By::Rank && limit.1 != -1 {
            return Err(Reply::error(
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or \
                 BYLEX",
            ));
        }
        if by == By::Lex && with_scores {
            return Err(Reply::error(
                "ERR syntax error, WITHSCORES not supported in combination with BYLEX",
            ));
        }
        let (lower, upper) =
            if is_reversed && by != By::Rank { (args[1], args[0]) } else { (args[0], args[1]) };
        let limit = if by == By::Rank { (0, -1) } else { limit };
        Ok(Query {
            bounds: Bounds::parse(by, lower, upper, meter)?,
            is_reversed,
            with_scores,
            limit,
        })
    }

    fn ranks(&self, set: &mut Collection) -> Result<Range<usize>, Reply> {
        let all = self.bounds.ranks(set, self.is_reversed)?;
        // A negative offset skips all, and a negative count takes all.
        let up_to = |number: i64, most: usize| {
            usize::try_from(number).map_or(most, |number| number.min(most))
        };
        let skipped = up_to(self.limit.0, all.len());
        let taken = up_to(self.limit.1, all.len() - skipped);
        let start = if self.is_reversed { all.end - skipped - taken } else { all.start + skipped };
        Ok(start..start + taken)
    }

    fn entries(&self, ranks: Range<usize>, set: &mut Collection) -> Result<Vec<Entry>, Reply> {
        let mut entries = set.range(Order::ByScore, ranks)?;
        if self.is_reversed {
            entries.reverse();
        }
        Ok(entries)
    }
}

/// ZRANGE and its older forms.
pub fn list(call: Call) -> Answer {
    let query = Query::parse(call.spec.verb, call.args, call.meter)?;
    let mut set = call.open()?;
    // Ranks that start from an end were hardly worked out from another member's.
    if let (Some(calls), Bounds::Ranks(1.., _)) = (call.slot.calls, &query.bounds) {
        calls.note_margin(&query.bounds.ranks(&mut set, query.is_reversed)?);
    }
    let entries = query.entries(query.ranks(&mut set)?, &mut set)?;
    listing(entries.into_iter().map(Entry::into_scored), query.with_scores, call.meter)
}

/// ZRANGESTORE.
pub fn store(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let meter = scope.meter;
    let query = Query::parse(Verb::ZRangeStore, &args[2..], meter)?;
    let source = scope.slot(args[1])?;
    source.note_call(Verb::ZRange, &args[2..], 0);
    let mut set = Collection::open(source, Kind::Sorted, meter)?;
    let ranks = query.ranks(&mut set)?;
    meter.foresee(ranks.len(), limits::REQUEST_FIELDS)?;
    let entries = query.entries(ranks, &mut set)?;
    super::store(
        scope.slot(args[0])?,
        Kind::Sorted,
        entries.into_iter().map(Entry::into_scored),
        meter,
    )
}

fn bounds_of(verb: Verb, args: &[&[u8]], meter: &Meter) -> Result<Bounds, Reply> {
    Bounds::parse(by_of(verb).unwrap_or(By::Rank), args[0], args[1], meter)
}

/// ZCOUNT and ZLEXCOUNT.
pub fn size(call: Call) -> Answer {
    count(bounds_of(call.spec.verb, call.args, call.meter)?.ranks(&mut call.open()?, false)?.len())
}

/// ZREMRANGEBYRANK, ZREMRANGEBYSCORE and ZREMRANGEBYLEX.
pub fn remove(scope: &mut Scope, verb: Verb, args: &[&[u8]]) -> Answer {
    let (meter, index) = (scope.meter, scope.index_of(args[0])?);
    let bounds = bounds_of(verb, &args[1..], meter)?;
    let before = scope.slots[index].header.value.members();
    scope.build(args[0], true, |scope| {
        let slot = &mut scope.slots[index];
        slot.note_call(verb, &args[1..], scope.moment.seed);
        let mut set = Collection::open(slot, Kind::Sorted, meter)?;
        let ranks = bounds.ranks(&mut set, false)?;
        set.remove_ranks(ranks)?;
        let update = set.finish()?;
        slot.save(update, meter)
    })?;
    // It would have removed any lent member too.
    if bounds.has_everything() && !scope.slots[index].exists() {
        scope.slots[index].trim_whole(true, meter)?;
    }
    count(before.saturating_sub(scope.slots[index].header.value.members()))
}

/// That of ZRANGESTORE, or of a ZREMRANGE command.
pub fn recipe(scope: &Scope, verb: Verb, args: &[&[u8]]) -> Result<Recipe, Reply> {
    let (meter, is_store) = (scope.meter, verb == Verb::ZRangeStore);
    let index = scope.index_of(args[usize::from(is_store)])?;
    let set = &mut Collection::open(&scope.slots[index], Kind::Sorted, meter)?;
    Ok(match is_store {
        true => Recipe::Within(index, Query::parse(verb, &args[2..], meter)?.ranks(set)?),
        false => Recipe::Without(index, bounds_of(verb, &args[1..], meter)?.ranks(set, false)?),
    })
}
