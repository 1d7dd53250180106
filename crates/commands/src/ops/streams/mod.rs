//! Streams. The commands on entries alone are here. Where two mistakes could each give an error,
//! they are checked in Redis's order.
//!
//! An automatic id and the time of a delivery come from the request's own time, so a replay gives
//! the same. Requests on one key conflict, so it finds the same last id too.

mod claiming;
mod groups;
mod inspecting;
pub mod reading;
mod syntax;

use bytes::Bytes;

use self::syntax::error;
use super::{Answer, Scope, count};
use crate::date::Date;
use crate::keyspace::stream::{Id, Stream, words_of};
use crate::meter::{Meter, cost};
use crate::table::{Spec, Verb};
use crate::{Reply, limits, text};

/// What a trim with `~` removes at most, unless it has a LIMIT. It is Redis's default.
const DEFAULT_LIMIT: u64 = 10_000;

/// A command and its one stream.
struct Call<'c, 'a> {
    stream: Stream<'c, 'a>,
    key: &'c [u8],
    /// Those after the key.
    args: &'c [&'c [u8]],
    meter: &'c Meter,
    /// The request's own time.
    sent_ms: u64,
    date: &'c Date<'c>,
}

impl<'a> Scope<'_, 'a> {
    /// `args` are all of a call of `verb` that reads of the key what this command does.
    fn open_stream<'c>(
        &'c mut self,
        verb: Verb,
        args: &'c [&'c [u8]],
        key_at: usize,
    ) -> Result<Call<'c, 'a>, Reply> {
        let (meter, sent_ms, date, key) = (self.meter, self.moment.now_ms, self.date, args[key_at]);
        let slot = self.slot(key)?;
        slot.note_call(verb, args, sent_ms);
        let (stream, args) = (Stream::open(slot, meter)?, &args[key_at + 1..]);
        Ok(Call { stream, key, args, meter, sent_ms, date })
    }
}

impl Call<'_, '_> {
    /// The time for a write to go by. It is the same in a transaction's rehearsal and its decision.
    fn now_ms(&self) -> u64 {
        self.date.recent_ms(self.sent_ms)
    }

    /// From when an entry that is delivered now is idle. That is a span like a time to live: a
    /// request that was long on its way must not make it look idle for all that while.
    fn delivery_ms(&self) -> u64 {
        self.date.start_of_span_ms(self.sent_ms, u64::MAX, false)
    }

    fn require_key(&self) -> Result<(), Reply> {
        if self.stream.exists() { Ok(()) } else { Err(error("no such key")) }
    }
}

pub fn run(scope: &mut Scope, spec: &Spec, args: &[&[u8]]) -> Answer {
    let verb = spec.verb;
    match verb {
        Verb::XAdd => add(scope, spec, args),
        Verb::XTrim => {
            let trim = Trim::parse(&args[1..], false)?.0;
            count(trim.run(&mut scope.open_stream(verb, args, 0)?.stream)?)
        }
        Verb::XLen => count(scope.open_stream(verb, args, 0)?.stream.summary.length as usize),
        Verb::XRange | Verb::XRevRange => range(scope, verb, args),
        Verb::XDel => delete(scope.open_stream(verb, args, 0)?),
        Verb::XSetId => set_id(scope, args),
        Verb::XRead | Verb::XReadGroup => reading::run(scope, verb, args),
        Verb::XGroup => groups::run(scope, args),
        Verb::XAck => groups::acknowledge(scope.open_stream(verb, args, 0)?),
        Verb::XPending => inspecting::pending(scope, args),
        Verb::XClaim => claiming::claim(scope.open_stream(verb, args, 0)?),
        Verb::XAutoClaim => claiming::claim_idle(scope, args),
        Verb::XInfo => inspecting::info(scope, args),
        _ => unreachable!("it is a command on streams"),
    }
}

/// Redis checks a subcommand's name and arity before it queues the command in a block.
pub fn check_subcommand(verb: Verb, args: &[Bytes]) -> Result<(), Reply> {
    let (command, known) = match verb {
        Verb::XGroup => ("xgroup", groups::SUBCOMMANDS),
        Verb::XInfo => ("xinfo", inspecting::SUBCOMMANDS),
        _ => return Ok(()),
    };
    syntax::subcommand(command, known, &Vec::from_iter(args.iter().map(|word| &word[..]))).map(drop)
}

fn id_reply(id: Id) -> Reply {
    Reply::Bulk(id.to_string().into())
}

/// An id with its entry's fields and values, or with nil if the entry has gone.
fn entry_reply(id: Id, entry: Option<Bytes>, meter: &Meter) -> Answer {
    let words = entry.map_or(Reply::NilArray, |entry| {
        Reply::Array(words_of(&entry).map(|word| Reply::Bulk(entry.slice_ref(word))).collect())
    });
    let items = if let Reply::Array(words) = &words { words.len() } else { 0 };
    meter.charge_ahead((1 + items) * cost::NODE_ITEM)?;
    Ok(Reply::Array(vec![id_reply(id), words]))
}

/// The first or last `most` entries among `ids`. It is an error if one reply could not hold them.
fn entries(call: &Call, ids: std::ops::RangeInclusive<Id>, goes_back: bool, most: usize) -> Answer {
    let (mut found, mut bytes) = (Vec::new(), 0);
    call.stream.range(ids, goes_back, most, &mut |id, entry| {
        let Ok(reply) = entry_reply(id, Some(entry), call.meter) else { return false };
        bytes += reply.size();
        found.push(reply);
        call.meter.check("the reply's size in bytes", bytes, limits::REPLY_BYTES).is_ok()
    })?;
    call.meter.running().map(|()| Reply::Array(found))
}

#[derive(Clone, Copy)]
enum Threshold {
    MaxLen(u64),
    MinId(Id),
}

/// The options of XADD and XTRIM.
#[derive(Default)]
struct Trim {
    threshold: Option<Threshold>,
    /// Redis then trims only whole nodes. Here it only sets a limit.
    is_rough: bool,
    limit: Option<u64>,
    needs_key: bool,
}

impl Trim {
    /// Also gives the words from an XADD's id on.
    fn parse<'w>(mut words: &'w [&'w [u8]], is_add: bool) -> Result<(Trim, &'w [&'w [u8]]), Reply> {
        let mut trim = Trim::default();
        let amount = |word, name| {
            let negative = |_| error(format!("The {name} argument must be >= 0."));
            u64::try_from(text::integer(word)?).map_err(negative)
        };
        while let [word, rest @ ..] = words {
            let is = |name| text::is(word, name);
            words = match rest {
                [next, later @ ..] if is("MAXLEN") || is("MINID") => {
                    if trim.threshold.is_some() {
                        return Err(error(
                            "syntax error, MAXLEN and MINID options at the same time are not \
                             compatible",
                        ));
                    }
                    let has_sign = matches!(*next, b"~" | b"=") && !later.is_empty();
                    let (value, rest) = (rest[usize::from(has_sign)], &later[has_sign.into()..]);
                    trim.is_rough = has_sign && *next == b"~";
                    trim.threshold = Some(match is("MAXLEN") {
                        true => Threshold::MaxLen(amount(value, "MAXLEN")?),
                        false => Threshold::MinId(syntax::id(value)?),
                    });
                    rest
                }
                [limit, rest @ ..] if is("LIMIT") => {
                    trim.limit = Some(amount(limit, "LIMIT")?);
                    rest
                }
                _ if is_add && is("NOMKSTREAM") => {
                    trim.needs_key = true;
                    rest
                }
                _ if is_add => {
                    NewId::parse(word)?;
                    break;
                }
                _ => return Err(text::syntax_error()),
            };
        }
        let problem = match (trim.threshold, trim.limit) {
            (None, Some(1..)) => "LIMIT cannot be used without specifying a trimming strategy",
            (None, _) if !is_add => "XTRIM must be called with a trimming strategy",
            (_, Some(_)) if !trim.is_rough => "LIMIT cannot be used without the special ~ option",
            _ => return Ok((trim, words)),
        };
        Err(error(format!("syntax error, {problem}")))
    }

    /// Gives the number of entries that it has removed.
    fn run(&self, stream: &mut Stream) -> Result<usize, Reply> {
        let excess = match self.threshold {
            None => 0,
            Some(Threshold::MaxLen(most)) => stream.summary.length.saturating_sub(most),
            Some(Threshold::MinId(id)) => stream.count_below(id)?,
        };
        let count = match self.limit.or(self.is_rough.then_some(DEFAULT_LIMIT)) {
            Some(limit @ 1..) => excess.min(limit),
            _ => excess,
        };
        stream.trim(count).map(|()| count as usize)
    }
}

/// What an XADD says of its entry's id.
#[derive(Clone, Copy, PartialEq)]
enum NewId {
    Any,
    AtTime(u64),
    Exactly(Id),
}

impl NewId {
    fn parse(word: &[u8]) -> Result<NewId, Reply> {
        if word == b"*" {
            return Ok(NewId::Any);
        }
        Ok(match syntax::split_id(word)? {
            (ms, Some(b"*")) => NewId::AtTime(ms),
            _ => NewId::Exactly(syntax::id(word)?),
        })
    }
}

fn add(scope: &mut Scope, spec: &Spec, args: &[&[u8]]) -> Answer {
    let (trim, words) = Trim::parse(&args[1..], true)?;
    if words.len() < 3 || words.len().is_multiple_of(2) {
        return Err(spec.wrong_arity());
    }
    let wanted = NewId::parse(words[0])?;
    if wanted == NewId::Exactly(Id::ZERO) {
        return Err(error("The ID specified in XADD must be greater than 0-0"));
    }
    let mut call = scope.open_stream(Verb::XAdd, args, 0)?;
    if trim.needs_key && !call.stream.exists() {
        return Ok(Reply::Nil);
    }
    let Some(least) = call.stream.summary.last_id.next() else {
        return Err(error(
            "The stream has exhausted the last possible ID, unable to add more items",
        ));
    };
    let id = match wanted {
        NewId::Any => least.max(Id { ms: call.now_ms(), seq: 0 }),
        NewId::AtTime(ms) => Id { ms, seq: if ms == least.ms { least.seq } else { 0 } },
        NewId::Exactly(id) => id,
    };
    if id < least {
        return Err(error(
            "The ID specified in XADD is equal or smaller than the target stream top item",
        ));
    }
    call.stream.add(id, &words[1..])?;
    trim.run(&mut call.stream).map(|_| id_reply(id))
}

/// XRANGE and XREVRANGE.
fn range(scope: &mut Scope, verb: Verb, args: &[&[u8]]) -> Answer {
    let goes_back = verb == Verb::XRevRange;
    let (start, end) = if goes_back { (args[2], args[1]) } else { (args[1], args[2]) };
    let (ids, mut most) = (syntax::range(start, end)?, usize::MAX);
    for option in args[3..].chunks(2) {
        match *option {
            [name, count] if text::is(name, "COUNT") => most = syntax::count(count)?,
            _ => return Err(text::syntax_error()),
        }
    }
    let call = scope.open_stream(verb, args, 0)?;
    if most == 0 && call.stream.exists() {
        return Ok(Reply::NilArray);
    }
    entries(&call, ids, goes_back, most)
}

fn ids(words: &[&[u8]]) -> Result<Vec<Id>, Reply> {
    words.iter().map(|word| syntax::id(word)).collect()
}

fn delete(mut call: Call) -> Answer {
    if !call.stream.exists() {
        return count(0);
    }
    let deleted = ids(call.args)?.into_iter().map(|id| call.stream.delete(id).map(usize::from));
    count(deleted.sum::<Result<_, _>>()?)
}

fn set_id(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let too_small = |than| error(format!("The ID specified in XSETID is smaller than {than}"));
    let (id, mut entries_added, mut max_deleted_id) = (syntax::id(args[1])?, None, Id::ZERO);
    for option in args[2..].chunks(2) {
        match *option {
            [name, count] if text::is(name, "ENTRIESADDED") => {
                let count = u64::try_from(text::integer(count)?);
                entries_added = Some(count.map_err(|_| error("entries_added must be positive"))?);
            }
            [name, word] if text::is(name, "MAXDELETEDID") => max_deleted_id = syntax::id(word)?,
            _ => return Err(text::syntax_error()),
        }
        if id < max_deleted_id {
            return Err(too_small("the provided max_deleted_entry_id"));
        }
    }
    let mut call = scope.open_stream(Verb::XSetId, args, 0)?;
    call.require_key()?;
    if Some(id) < call.stream.top_id()? {
        return Err(too_small("the target stream top item"));
    }
    let summary = &mut call.stream.summary;
    if entries_added.is_some_and(|added| added < summary.length) {
        return Err(error(
            "The entries_added specified in XSETID is smaller than the target stream length",
        ));
    }
    (summary.last_id, summary.entries_added) = (id, entries_added.unwrap_or(summary.entries_added));
    if max_deleted_id != Id::ZERO {
        summary.max_deleted_id = max_deleted_id;
    }
    call.stream.save().map(|()| Reply::OK)
}

/// Whether a command that hands out a group's entries must do with those that it has, so that it
/// has the steps to save them.
fn must_stop(meter: &Meter) -> bool {
    meter.steps() + meter.store_steps() > limits::STEPS / 10 * 9
}
