//! The commands on a range of a sorted set. Finding the range reads two paths of the tree, whatever
//! its length.

use super::bounds::{Bounds, By};
use super::listing;
use crate::keyspace::collection::{Collection, Entry, Kind, Order};
use crate::meter::Meter;
use crate::ops::{Answer, Call, Scope, count};
use crate::table::Verb;
use crate::{Reply, text};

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

    fn run(&self, set: &mut Collection) -> Result<Vec<Entry>, Reply> {
        let all = self.bounds.ranks(set, self.is_reversed)?;
        // A negative offset skips all, and a negative count takes all.
        let up_to = |number: i64, most: usize| {
            usize::try_from(number).map_or(most, |number| number.min(most))
        };
        let skipped = up_to(self.limit.0, all.len());
        let taken = up_to(self.limit.1, all.len() - skipped);
        let start = if self.is_reversed { all.end - skipped - taken } else { all.start + skipped };
        let mut entries = set.range(Order::ByScore, start..start + taken)?;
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
    let entries = query.run(&mut set)?;
    listing(entries.into_iter().map(Entry::into_scored), query.with_scores, call.meter)
}

/// ZRANGESTORE.
pub fn store(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let meter = scope.meter;
    let query = Query::parse(Verb::ZRangeStore, &args[2..], meter)?;
    let source = scope.slot(args[1])?;
    source.note_call(Verb::ZRange, &args[2..], 0);
    let entries = query.run(&mut Collection::open(source, Kind::Sorted, meter)?)?;
    super::store(
        scope.slot(args[0])?,
        Kind::Sorted,
        entries.into_iter().map(Entry::into_scored),
        meter,
    )
}

fn bounds_of(call: &Call) -> Result<Bounds, Reply> {
    Bounds::parse(by_of(call.spec.verb).unwrap_or(By::Rank), call.args[0], call.args[1], call.meter)
}

/// ZCOUNT and ZLEXCOUNT.
pub fn size(call: Call) -> Answer {
    count(bounds_of(&call)?.ranks(&mut call.open()?, false)?.len())
}

/// ZREMRANGEBYRANK, ZREMRANGEBYSCORE and ZREMRANGEBYLEX.
pub fn remove(mut call: Call) -> Answer {
    let bounds = bounds_of(&call)?;
    count(call.change(|set| {
        let ranks = bounds.ranks(set, false)?;
        set.remove_ranks(ranks.clone()).map(|()| ranks.len())
    })?)
}
