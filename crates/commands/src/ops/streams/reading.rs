//! XREAD and XREADGROUP. They never wait here: see [`crate::stream_reads`].

use super::groups::no_such_key_or_group;
use super::syntax::{self, error};
use super::{Call, entries, entry_reply};
use crate::keyspace::stream::{Group, Id};
use crate::ops::{Answer, Scope};
use crate::table::Verb;
use crate::{Reply, limits, text};

/// A group is given no further new entries once one reply has this much. A greater COUNT, or none,
/// could otherwise be over a limit every time.
const DELIVERED_BYTES: usize = limits::REPLY_BYTES / 2;

/// What one of these commands asks for.
pub struct Read<'w> {
    /// `None` if there is no BLOCK. Zero is for ever.
    pub timeout_ms: Option<u64>,
    /// The names of the group and the consumer.
    pub group: Option<[&'w [u8]; 2]>,
    most: usize,
    needs_ack: bool,
    /// The arguments before the keys.
    options: &'w [&'w [u8]],
    pub keys: &'w [&'w [u8]],
    pub ids: &'w [&'w [u8]],
}

/// The position of the first key among the arguments, and the number of keys. With a mistake in
/// them there may be none, and the command gives its own error when it runs.
pub fn key_range(args: &[impl AsRef<[u8]>]) -> (usize, usize) {
    let mut at = 0;
    while let Some(word) = args.get(at) {
        let is = |name| text::is(word.as_ref(), name);
        if is("STREAMS") {
            return (at + 1, (args.len() - at - 1) / 2);
        }
        at += if is("GROUP") { 3 } else { 1 + usize::from(is("COUNT") || is("BLOCK")) };
    }
    (0, 0)
}

impl<'w> Read<'w> {
    pub fn parse(verb: Verb, args: &'w [&'w [u8]]) -> Result<Read<'w>, Reply> {
        let (mut timeout_ms, mut group, mut most, mut needs_ack) = (None, None, 0, true);
        let only_in_group = |name| match verb {
            Verb::XReadGroup => Ok(()),
            _ => Err(error(format!(
                "The {name} option is only supported by XREADGROUP. You called XREAD instead."
            ))),
        };
        let mut words = args;
        let streams = loop {
            let (word, rest) = words.split_first().ok_or_else(text::syntax_error)?;
            let is = |name| text::is(word, name);
            let used = match *rest {
                [_, ..] if is("STREAMS") => break rest,
                [ms, ..] if is("BLOCK") => {
                    let ms = syntax::integer(ms, "timeout is not an integer or out of range")?;
                    timeout_ms = Some(u64::try_from(ms).map_err(|_| error("timeout is negative"))?);
                    1
                }
                [count, ..] if is("COUNT") => {
                    most = syntax::count(count)?;
                    1
                }
                [name, consumer, ..] if is("GROUP") => {
                    group = only_in_group("GROUP").map(|()| Some([name, consumer]))?;
                    2
                }
                _ if is("NOACK") => {
                    needs_ack = only_in_group("NOACK").map(|()| false)?;
                    0
                }
                _ => return Err(text::syntax_error()),
            };
            words = &rest[used..];
        };
        if !streams.len().is_multiple_of(2) {
            return Err(error(
                "Unbalanced XREAD list of streams: for each stream key an ID or '$' must be \
                 specified.",
            ));
        } else if verb == Verb::XReadGroup && group.is_none() {
            return Err(error("Missing GROUP option for XREADGROUP"));
        }
        let (options, (keys, ids)) =
            (&args[..args.len() - streams.len()], streams.split_at(streams.len() / 2));
        let most = if most == 0 { usize::MAX } else { most };
        Ok(Read { timeout_ms, group, most, needs_ack, options, keys, ids })
    }

    /// For each key, the arguments of the same command on that key alone.
    pub fn for_each_key(&self) -> impl Iterator<Item = Vec<&'w [u8]>> {
        self.keys.iter().zip(self.ids).map(|(&key, &id)| [self.options, &[key, id]].concat())
    }

    /// The id after which it reads one stream. `None` for a group's new entries.
    fn start(&self, call: &mut Call) -> Result<Option<Id>, Reply> {
        if let Some([name, _]) = self.group {
            open(call, name)?;
        }
        match (call.args[0], self.group) {
            (b"$", None) => Ok(Some(call.stream.summary.last_id)),
            (b">", Some(_)) => Ok(None),
            (b"$", Some(_)) => Err(error(
                "The $ ID is meaningless in the context of XREADGROUP: you want to read the \
                 history of this consumer by specifying a proper ID, or use the > ID to get new \
                 messages. The $ ID would just return an empty result set.",
            )),
            (b">", None) => Err(error(
                "The > ID can be specified only when calling XREADGROUP using the GROUP <group> \
                 <consumer> option.",
            )),
            (word, group) => {
                Ok(Some(syntax::id(word)?).filter(|&id| group.is_none() || id < Id::MAX))
            }
        }
    }
}

fn open<'g, 'c, 'a>(
    call: &'g mut Call<'c, 'a>,
    name: &'g [u8],
) -> Result<Group<'g, 'c, 'a>, Reply> {
    let missing = || no_such_key_or_group(call.key, name, " in XREADGROUP with GROUP option");
    Group::open(&mut call.stream, name)?.ok_or_else(missing)
}

/// What is left of one reply for a group's entries.
struct Room {
    entries: usize,
    bytes: usize,
}

impl Room {
    fn most(&self, wanted: usize) -> usize {
        if self.bytes == 0 { 0 } else { self.entries.min(wanted) }
    }

    /// Says whether any is left.
    fn take(&mut self, reply: &Reply) -> bool {
        (self.entries, self.bytes) = (self.entries - 1, self.bytes.saturating_sub(reply.size()));
        self.bytes > 0
    }
}

pub fn run(scope: &mut Scope, verb: Verb, args: &[&[u8]]) -> Answer {
    let read = Read::parse(verb, args)?;
    let mut starts = Vec::with_capacity(read.keys.len());
    for args in read.for_each_key() {
        scope.meter.charge(args.len())?;
        starts.push(read.start(&mut scope.open_stream(verb, &args, args.len() - 2)?)?);
    }
    let mut room = Room { entries: limits::ENTRIES_DELIVERED, bytes: DELIVERED_BYTES };
    let mut found = Vec::new();
    for (key, start) in read.keys.iter().zip(starts) {
        // The call was noted above, so this one stands for no more than a look at the header.
        let mut call = scope.open_stream(Verb::XLen, std::slice::from_ref(key), 0)?;
        let entries = match (read.group, start) {
            (Some(names), Some(after)) => {
                Some(history(&mut call, names, after, read.most, &mut room)?)
            }
            (Some(names), None) => deliver(&mut call, names, &read, &mut room)?,
            (None, after) => (after.and_then(Id::next))
                .map(|first| entries(&call, first..=Id::MAX, false, read.most))
                .transpose()?
                .filter(|entries| *entries != Reply::Array(Vec::new())),
        };
        found.extend(entries.map(|entries| (Reply::bulk(key), entries)));
    }
    Ok(if found.is_empty() { Reply::NilArray } else { Reply::Keyed(found) })
}

/// Gives a consumer the entries that its group has not had. `None` if there are none.
fn deliver(
    call: &mut Call,
    [name, consumer]: [&[u8]; 2],
    read: &Read,
    room: &mut Room,
) -> Result<Option<Reply>, Reply> {
    let (meter, mut found, mut ids) = (call.meter, Vec::new(), Vec::new());
    let Some(first) = open(call, name)?.state.last_delivered_id.next() else { return Ok(None) };
    call.stream.range(first..=Id::MAX, false, room.most(read.most), &mut |id, entry| {
        let Ok(reply) = entry_reply(id, Some(entry), meter) else { return false };
        let has_room = room.take(&reply);
        ids.push(id);
        found.push(reply);
        has_room
    })?;
    if found.is_empty() {
        return meter.running().map(|()| None);
    }
    let (now_ms, summary, mut group) = (call.now_ms(), call.stream.summary, open(call, name)?);
    let consumer = group.see(consumer, now_ms)?;
    for id in ids {
        summary.advance(&mut group.state, id);
        if read.needs_ack {
            let pending = group.pending(id)?;
            group.assign((id, pending.as_ref()), &consumer, now_ms, 1)?;
        }
    }
    group.save().map(|()| Some(Reply::Array(found)))
}

/// Gives a consumer its own pending entries again.
fn history(
    call: &mut Call,
    [name, consumer]: [&[u8]; 2],
    after: Id,
    most: usize,
    room: &mut Room,
) -> Answer {
    let (meter, now_ms, mut group) = (call.meter, call.now_ms(), open(call, name)?);
    let (consumer, mut found) = (group.see(consumer, now_ms)?, Vec::new());
    let ids = after.next().unwrap_or(Id::MAX)..=Id::MAX;
    // An empty list would say that nothing is pending.
    room.entries = room.entries.max(1);
    for id in group.pending_ids(Some(&consumer), ids, most.min(room.entries))? {
        let entry = group.stream().find(id)?.map(|item| group.stream().entry(item)).transpose()?;
        if let Some(pending) = group.pending(id)?.filter(|_| entry.is_some()) {
            let deliveries = pending.deliveries.wrapping_add(1);
            group.assign((id, Some(&pending)), &consumer, now_ms, deliveries)?;
        }
        if !room.take(found.push_mut(entry_reply(id, entry, meter)?)) {
            break;
        }
    }
    group.save().map(|()| Reply::Array(found))
}
