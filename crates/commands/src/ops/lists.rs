//! Lists. Where two mistakes could each give an error, they are checked in Redis's order.

use std::ops::Range;

use super::ranges::ranks_between;
use super::{Answer, Call, at_least, count, pop_count};
use crate::keyspace::list::List;
use crate::meter::Meter;
use crate::table::Verb;
use crate::{Reply, limits, text};

impl<'a> Call<'_, 'a> {
    fn list(&mut self) -> Result<List<'_, 'a>, Reply> {
        self.slot.note_call(self.spec.verb, self.args, 0);
        List::open(self.slot, self.meter)
    }

    /// The indexes from the first argument to the second, and the list.
    fn list_range(&mut self) -> Result<(Range<usize>, List<'_, 'a>), Reply> {
        let (first, last) = (text::integer(self.args[0])?, text::integer(self.args[1])?);
        let list = self.list()?;
        Ok((ranks_between(first, last, list.len()), list))
    }
}

/// `None` if there is no element at the index that `word` gives.
fn index_in(list: &List, word: &[u8]) -> Result<Option<usize>, Reply> {
    let index = text::integer(word)?;
    Ok(ranks_between(index, index, list.len()).next())
}

/// LPUSH, RPUSH, LPUSHX and RPUSHX.
pub fn push(mut call: Call) -> Answer {
    let (verb, elements) = (call.spec.verb, call.args);
    let mut list = call.list()?;
    if list.len() > 0 || matches!(verb, Verb::LPush | Verb::RPush) {
        list.push(matches!(verb, Verb::LPush | Verb::LPushX), elements)?;
    }
    count(list.len())
}

/// LPOP and RPOP.
pub fn pop(mut call: Call) -> Answer {
    if call.args.len() > 1 {
        return Err(call.spec.wrong_arity());
    }
    let (wanted, at_head) = (pop_count(call.args)?, call.spec.verb == Verb::LPop);
    let mut list = call.list()?;
    let length = list.len();
    if length == 0 {
        return Ok(if wanted.is_some() { Reply::NilArray } else { Reply::Nil });
    }
    let taken = wanted.unwrap_or(1).min(length);
    let cut = if at_head { taken } else { length - taken };
    let (gone, kept) = if at_head { (0..cut, cut..length) } else { (cut..length, 0..cut) };
    let mut popped = list.read(gone)?;
    if taken > 0 {
        list.trim(kept)?;
    }
    if !at_head {
        popped.reverse();
    }
    Ok(match wanted {
        Some(_) => Reply::Array(popped.into_iter().map(Reply::Bulk).collect()),
        None => popped.pop().into(),
    })
}

pub fn length(mut call: Call) -> Answer {
    count(call.list()?.len())
}

pub fn range(mut call: Call) -> Answer {
    let (indexes, list) = call.list_range()?;
    Ok(Reply::Array(list.read(indexes)?.into_iter().map(Reply::Bulk).collect()))
}

pub fn trim(mut call: Call) -> Answer {
    let (indexes, mut list) = call.list_range()?;
    list.trim(indexes)?;
    // A range that is empty at any length would have kept no lent element either.
    let (first, last) = (text::integer(call.args[0])?, text::integer(call.args[1])?);
    if first > last && (first < 0) == (last < 0) {
        call.slot.trim_whole(false, call.meter)?;
    }
    Ok(Reply::OK)
}

/// LINDEX.
pub fn get(mut call: Call) -> Answer {
    let (word, list) = (call.args[0], call.list()?);
    if list.len() == 0 {
        return Ok(Reply::Nil);
    }
    let Some(index) = index_in(&list, word)? else { return Ok(Reply::Nil) };
    Ok(list.read(index..index + 1)?.pop().into())
}

pub fn set(mut call: Call) -> Answer {
    let (word, element, mut list) = (call.args[0], call.args[1], call.list()?);
    if list.len() == 0 {
        return Err(Reply::error("ERR no such key"));
    }
    let index = index_in(&list, word)?.ok_or_else(|| Reply::error("ERR index out of range"))?;
    list.set(index, element).map(|()| Reply::OK)
}

/// A search for the elements that equal one.
struct Search<'e> {
    element: &'e [u8],
    from_tail: bool,
    /// It ends once it has found so many.
    matches: usize,
    /// Or once it has looked at so many.
    within: usize,
}

impl Search<'_> {
    /// The indexes of the matches, in the order in which it met them.
    fn run(&self, list: &List, meter: &Meter) -> Result<Vec<usize>, Reply> {
        /// The match is often at the end where the search starts, so it reads this many by name
        /// first. From the tail it then reads twice as many each time, since walks go only
        /// forwards.
        const FIRST_PAGE: usize = 4;
        let (length, mut found, mut seen) = (list.len(), Vec::new(), 0);
        let (within, what) = (self.within.min(length), "the number of elements to search");
        if self.matches >= within {
            meter.check(what, within, limits::ELEMENTS_READ)?;
        }
        while seen < within && found.len() < self.matches {
            meter.check(what, seen + 1, limits::ELEMENTS_READ)?;
            let until =
                if self.from_tail || seen == 0 { (2 * seen).max(FIRST_PAGE) } else { within };
            let until = until.min(within).min(limits::ELEMENTS_READ);
            let page = if self.from_tail { length - until..length - seen } else { seen..until };
            let (mut index, earlier) = (page.start, found.len());
            list.visit(page, &mut |element| {
                found.extend((element == self.element).then_some(index));
                index += 1;
                self.from_tail || found.len() < self.matches
            })?;
            if self.from_tail {
                found[earlier..].reverse();
            }
            seen = until;
        }
        found.truncate(self.matches);
        Ok(found)
    }
}

/// A count of which zero means no limit.
fn or_all(count: usize) -> usize {
    if count == 0 { usize::MAX } else { count }
}

pub fn insert(mut call: Call) -> Answer {
    let (&[side, pivot, element], meter) = (call.args, call.meter) else {
        unreachable!("its arity is five")
    };
    let offset = ["BEFORE", "AFTER"].iter().position(|name| text::is(side, name));
    let (offset, mut list) = (offset.ok_or_else(text::syntax_error)?, call.list()?);
    if list.len() == 0 {
        return count(0);
    }
    let search = Search { element: pivot, from_tail: false, matches: 1, within: usize::MAX };
    let Some(index) = search.run(&list, meter)?.pop() else { return Ok(Reply::Int(-1)) };
    meter.make_room_for_move();
    list.insert(index + offset, element)?;
    count(list.len())
}

/// LREM.
pub fn remove(mut call: Call) -> Answer {
    let (wanted, element, meter) = (text::integer(call.args[0])?, call.args[1], call.meter);
    let (matches, mut list) = (or_all(wanted.unsigned_abs() as usize), call.list()?);
    let search = Search { element, from_tail: wanted < 0, matches, within: usize::MAX };
    let mut indexes = search.run(&list, meter)?;
    indexes.sort_unstable();
    if !indexes.is_empty() {
        meter.make_room_for_move();
        list.remove(&indexes)?;
    }
    count(indexes.len())
}

/// LPOS.
pub fn position(mut call: Call) -> Answer {
    let (mut rank, mut wanted, mut within) = (1, None, 0);
    for option in call.args[1..].chunks(2) {
        match *option {
            [name, word] if text::is(name, "RANK") => rank = text::integer(word)?,
            [name, word] if text::is(name, "COUNT") => {
                wanted = Some(at_least(0, word, "COUNT can't be negative")?);
            }
            [name, word] if text::is(name, "MAXLEN") => {
                within = at_least(0, word, "MAXLEN can't be negative")?;
            }
            _ => return Err(text::syntax_error()),
        }
        if rank == 0 {
            return Err(Reply::error(
                "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second \
                 ... or use negative to start from the end of the list",
            ));
        }
    }
    let (skipped, meter) = (rank.unsigned_abs() as usize - 1, call.meter);
    let matches = or_all(wanted.unwrap_or(1)).saturating_add(skipped);
    let search =
        Search { element: call.args[0], from_tail: rank < 0, matches, within: or_all(within) };
    let found = search.run(&call.list()?, meter)?;
    let mut found = found.into_iter().skip(skipped).map(|index| Reply::Int(index as i64));
    Ok(match wanted {
        Some(_) => Reply::Array(found.collect()),
        None => found.next().unwrap_or(Reply::Nil),
    })
}
