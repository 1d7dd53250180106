//! XREAD and XREADGROUP. They never wait here: see [`crate::stream_reads`].

use super::groups::no_such_key_or_group;
use super::syntax::{self, error};
use super::{Call, entries, entry_reply, must_stop};
use crate::keyspace::stream::{Group, Id};
use crate::ops::{Answer, Scope};
use crate::table::Verb;
use crate::{Reply, limits, text};

/// A group is given no further entries once one reply has this much. A greater
/// COUNT, or none, could otherwise be over a limit every time.
const DELIVERED_BYTES: usize = limits::REPLY_BYTES / 2;
/// Several streams have equal shares of this, since their cells may travel between shards.
const SHARED_BYTES: usize = limits::TRANSACTION_BYTES / 4;
/// The option by which [`Read::for_each_key`] says how many streams have a share.
const ONE_OF: &str = "\0oneof";

/// What one of these commands asks for.
pub struct Read<'w> {
    /// `None` if there is no BLOCK. Zero is for ever.
    pub timeout_ms: Option<u64>,
    /// The names of the group and the consumer.
    pub group: Option<[&'w [u8]; 2]>,
    most: usize,
    needs_ack: bool,
    /// How many streams the command reads, or did before it was cut down to one.
    streams: usize,
    streams_text: String,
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
        at +=
            if is("GROUP") { 3 } else { 1 + usize::from(is("COUNT") || is("BLOCK") || is(ONE_OF)) };
    }
    (0, 0)
}

impl<'w> Read<'w> {
    pub fn parse(verb: Verb, args: &'w [&'w [u8]]) -> Result<Read<'w>, Reply> {
        let (mut timeout_ms, mut group, mut most, mut needs_ack) = (None, None, 0, true);
        let mut one_of = 0;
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
                [count, ..] if is(ONE_OF) => {
                    one_of = syntax::count(count)?;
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
        let streams = keys.len().max(one_of);
        let streams_text = streams.to_string();
        Ok(Read { timeout_ms, group, most, needs_ack, streams, streams_text, options, keys, ids })
    }

    /// Each key, with the arguments of a command that reads as much of that key alone.
    pub fn for_each_key(&self) -> impl Iterator<Item = (&'w [u8], Vec<&[u8]>)> {
        let one_of = [ONE_OF.as_bytes(), self.streams_text.as_bytes()];
        let args = move |key, id| [&one_of[..], self.options, &[key, id]].concat();
        self.keys.iter().zip(self.ids).map(move |(&key, &id)| (key, args(key, id)))
    }

    fn bytes_of_a_stream(&self) -> usize {
        if self.streams == 1 { DELIVERED_BYTES } else { (SHARED_BYTES / self.streams).max(1) }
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

/// What is left for a group's entries.
struct Room {
    /// In the whole reply.
    entries: usize,
    bytes: usize,
    /// In one stream's part of it.
    share: usize,
}

impl Room {
    fn most(&self) -> usize {
        if self.bytes == 0 { 0 } else { self.entries }
    }

    /// Says whether any is left.
    fn take(&mut self, reply: &Reply) -> bool {
        self.entries -= 1;
        [self.bytes, self.share] =
            [self.bytes, self.share].map(|it| it.saturating_sub(reply.size()));
        self.bytes > 0 && self.share > 0
    }
}

pub fn run(scope: &mut Scope, verb: Verb, args: &[&[u8]]) -> Answer {
    let read = Read::parse(verb, args)?;
    let mut starts = Vec::with_capacity(read.keys.len());
    for (_, args) in read.for_each_key() {
        scope.meter.charge(args.len())?;
        starts.push(read.start(&mut scope.open_stream(verb, &args, args.len() - 2)?)?);
    }
    let mut room = Room { entries: limits::ENTRIES_DELIVERED, bytes: DELIVERED_BYTES, share: 0 };
    let mut found = Vec::new();
    for (key, start) in read.keys.iter().zip(starts) {
        room.share = read.bytes_of_a_stream();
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
    let mut next = open(call, name)?.state.last_delivered_id.next();
    // The other half is for noting them as pending.
    let least_steps = meter.steps_left() / 2;
    // Neighbours are read together, and a share must not bring far more cells than it has room for.
    let mut at_once = if read.streams == 1 { usize::MAX } else { 1 };
    while let Some(first) = next.take() {
        let most = at_once.min(room.most()).min(read.most - ids.len());
        let end = ids.len() + most;
        call.stream.range(first..=Id::MAX, false, most, &mut |id, entry| {
            let Ok(reply) = entry_reply(id, Some(entry), meter) else { return false };
            let goes_on = room.take(found.push_mut(reply)) && meter.steps_left() > least_steps;
            ids.push(id);
            next = id.next().filter(|_| goes_on && ids.len() == end && most == at_once);
            goes_on
        })?;
        at_once = at_once.saturating_mul(2);
    }
    if found.is_empty() {
        return meter.running().map(|()| None);
    }
    let (now_ms, summary, mut group) = (call.delivery_ms(), call.stream.summary, open(call, name)?);
    let consumer = group.see(consumer, now_ms)?;
    for (delivered, id) in ids.into_iter().enumerate() {
        if delivered > 0 && must_stop(meter) {
            found.truncate(delivered);
            break;
        }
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
    let (meter, now_ms, mut group) = (call.meter, call.delivery_ms(), open(call, name)?);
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
        if !room.take(found.push_mut(entry_reply(id, entry, meter)?)) || must_stop(meter) {
            break;
        }
    }
    group.save().map(|()| Reply::Array(found))
}
