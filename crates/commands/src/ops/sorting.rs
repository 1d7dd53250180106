//! SORT and SORT_RO. A pattern that names other keys is refused, as in Redis Cluster, since a
//! request must say beforehand which keys it uses.

use bytes::Bytes;

use super::{Answer, Scope, count};
use crate::keyspace::collection::{Collection, Kind};
use crate::keyspace::list::List;
use crate::keyspace::{Slot, Value};
use crate::meter::{Meter, cost};
use crate::table::{Spec, Verb};
use crate::{Reply, text};

#[derive(Default)]
struct Options<'w> {
    is_descending: bool,
    is_alphabetic: bool,
    /// BY names no key, so the elements stay in their own order.
    keeps_order: bool,
    /// LIMIT's offset and count.
    limit: Option<(i64, i64)>,
    /// For each GET, whether it gives the element itself. Otherwise it gives nil.
    gets: Vec<bool>,
    destination: Option<&'w [u8]>,
}

impl<'w> Options<'w> {
    fn parse(mut words: &[&'w [u8]], may_store: bool) -> Result<Options<'w>, Reply> {
        let mut options = Options::default();
        while let Some(word) = words.split_off_first() {
            let is = |name| text::is(word, name);
            match *words {
                _ if is("ASC") || is("DESC") => options.is_descending = is("DESC"),
                _ if is("ALPHA") => options.is_alphabetic = true,
                [offset, count, ..] if is("LIMIT") => {
                    options.limit = Some((text::integer(offset)?, text::integer(count)?));
                    words = &words[2..];
                }
                [pattern, ..] if (is("BY") || is("GET")) && pattern.contains(&b'*') => {
                    return Err(Reply::error(
                        "ERR Onetrip does not support SORT with a BY or GET pattern that names \
                         other keys; read those keys yourself, or in a script",
                    ));
                }
                [value, ..] if is("BY") || is("GET") || is("STORE") && may_store => {
                    options.keeps_order |= is("BY");
                    options.gets.extend(is("GET").then_some(value == b"#"));
                    options.destination = is("STORE").then_some(value).or(options.destination);
                    words = &words[1..];
                }
                _ => return Err(text::syntax_error()),
            }
        }
        Ok(options)
    }
}

fn elements_of(slot: &mut Slot, meter: &Meter) -> Result<Vec<Bytes>, Reply> {
    if let Value::Collection(summary) = slot.header.value {
        let members = Collection::open(slot, summary.kind, meter)?.members()?;
        return Ok(members.into_iter().map(|(member, _)| member).collect());
    }
    slot.note_call(Verb::LRange, &[b"0", b"-1"], 0);
    let list = List::open(slot, meter)?;
    list.read(0..list.len())
}

/// By their numbers if they have any, and then by their bytes.
fn sorted(elements: Vec<Bytes>, is_alphabetic: bool, meter: &Meter) -> Result<Vec<Bytes>, Reply> {
    let depth = elements.len().max(1).ilog2() as usize;
    let scored = elements.into_iter().map(|element| {
        meter.charge_ahead(cost::MEMBER_SORTED + depth * (1 + cost::copying(element.len())))?;
        if is_alphabetic {
            return Ok((0.0, element));
        }
        meter.charge_ahead(cost::parsing(element.len()))?;
        match text::strtod(element.split(|&byte| byte == 0).next().unwrap_or_default()) {
            // Adding zero makes both zeros the same.
            Some((score, false)) => Ok((score + 0.0, element)),
            _ => Err(Reply::error("ERR One or more scores can't be converted into double")),
        }
    });
    let mut scored: Vec<_> = scored.collect::<Result<_, _>>()?;
    scored.sort_unstable_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
    Ok(scored.into_iter().map(|(_, element)| element).collect())
}

pub fn sort(scope: &mut Scope, spec: &Spec, args: &[&[u8]]) -> Answer {
    let (options, meter) = (Options::parse(&args[1..], spec.writes)?, scope.meter);
    let source = scope.slot(args[0])?;
    let is_set = matches!(source.header.value, Value::Collection(it) if it.kind == Kind::Set);
    let mut elements = elements_of(source, meter)?;
    // A set has no order to keep. Redis then sorts by bytes where the order matters.
    if !options.keeps_order || is_set {
        elements = sorted(elements, options.is_alphabetic || options.keeps_order, meter)?;
    }
    if options.is_descending {
        elements.reverse();
    }
    let (offset, most) = options.limit.unwrap_or((0, -1));
    let page = elements.into_iter().skip(offset.max(0) as usize);
    let page = page.take(usize::try_from(most).unwrap_or(usize::MAX));
    let gets = if options.gets.is_empty() { &[true][..] } else { &options.gets };
    meter.charge_ahead(page.len() * gets.len() * cost::NODE_ITEM)?;
    let results = page.flat_map(|it| gets.iter().map(move |is_own| is_own.then(|| it.clone())));
    let Some(destination) = options.destination else {
        return Ok(Reply::Array(results.map(Reply::from).collect()));
    };
    let results = Vec::from_iter(results.map(Option::unwrap_or_default));
    let destination = scope.slot(destination)?;
    destination.delete(meter)?;
    List::open(destination, meter)?.push(false, &results)?;
    count(results.len())
}
