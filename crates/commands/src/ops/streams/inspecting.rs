//! XPENDING and XINFO.

use super::groups::no_such_group;
use super::{Call, entries, id_reply, syntax};
use crate::keyspace::stream::{Consumer, Group, Id, Pending};
use crate::ops::{Answer, Scope};
use crate::table::Verb;
use crate::{Reply, text};

pub(super) const SUBCOMMANDS: &[(&str, i8)] =
    &[("stream", -3), ("groups", 3), ("consumers", 4), ("help", 2)];
const HELP: &[&str] = &[
    "XINFO STREAM <key> [FULL [COUNT <count>]]",
    "XINFO GROUPS <key>",
    "XINFO CONSUMERS <key> <group>",
];
const FULL_COUNT: usize = 10;
/// XPENDING reads so many ids at a time.
const PAGE: usize = 128;

fn int(number: u64) -> Reply {
    Reply::Int(number as i64)
}

fn map(fields: impl IntoIterator<Item = (&'static str, Reply)>) -> Reply {
    Reply::Map(fields.into_iter().map(|(name, value)| (Reply::Bulk(name.into()), value)).collect())
}

pub fn pending(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let (least_idle_ms, range) = match args[2..] {
        [] => return summary(&mut scope.open_stream(Verb::XPending, args, 0)?.group()?),
        _ if !(5..=8).contains(&args.len()) => return Err(text::syntax_error()),
        [option, ms, ref range @ ..] if text::is(option, "IDLE") => (text::integer(ms)?, range),
        ref range => (0, range),
    };
    let [start, end, count, ref rest @ ..] = *range else { return Err(text::syntax_error()) };
    let (most, mut ids) = (syntax::count(count)?, syntax::range(start, end)?);
    let mut call = scope.open_stream(Verb::XPending, args, 0)?;
    let (now_ms, mut group, mut found) = (call.sent_ms, call.group()?, Vec::new());
    let owner = match rest.first().map(|name| group.consumer(name)).transpose()? {
        Some(None) => return Ok(Reply::Array(found)),
        owner => owner.flatten(),
    };
    loop {
        let page = group.pending_ids(owner.as_ref(), ids.clone(), PAGE.min(most - found.len()))?;
        for &id in &page {
            let Pending { consumer, delivered_ms, deliveries, .. } =
                group.pending(id)?.unwrap_or_default();
            let idle_ms = now_ms.saturating_sub(delivered_ms);
            let row = [id_reply(id), Reply::Bulk(consumer), int(idle_ms), int(deliveries)];
            found.extend((idle_ms as i64 >= least_idle_ms).then(|| Reply::Array(row.into())));
        }
        match page.last().and_then(|id| id.next()) {
            Some(next) => ids = next..=*ids.end(),
            None => return Ok(Reply::Array(found)),
        }
    }
}

fn summary(group: &mut Group) -> Answer {
    let Some([first, last]) = group.pending_bounds()? else {
        return Ok(Reply::Array(vec![int(0), Reply::Nil, Reply::Nil, Reply::NilArray]));
    };
    let row = |(name, count): (_, usize)| {
        Reply::Array(vec![Reply::Bulk(name), Reply::bulk(count.to_string())])
    };
    let consumers = Reply::Array(group.busy_consumers()?.into_iter().map(row).collect());
    Ok(Reply::Array(vec![pending_count(group, None)?, id_reply(first), id_reply(last), consumers]))
}

fn pending_count(group: &mut Group, owner: Option<&Consumer>) -> Answer {
    Ok(int(group.pending_count(owner)? as u64))
}

pub fn info(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let subcommand = syntax::subcommand("xinfo", SUBCOMMANDS, args)?;
    if subcommand == "help" {
        return Ok(syntax::help(HELP));
    }
    let mut call = scope.open_stream(Verb::XInfo, args, 1)?;
    call.require_key()?;
    match (subcommand, call.args) {
        ("groups", _) => each_group(&mut call, |name, group| {
            let consumers = ("consumers", int(group.consumer_count()? as u64));
            let counts = [name, consumers, ("pending", pending_count(group, None)?)];
            Ok(map(counts.into_iter().chain(progress(group))))
        }),
        ("consumers", _) => {
            let (key, name, now_ms) = (call.key, args[2], call.sent_ms);
            let group = Group::open(&mut call.stream, name)?;
            each_consumer(&mut group.ok_or_else(|| no_such_group(key, name))?, |group, it| {
                let pending = ("pending", pending_count(group, Some(it))?);
                Ok(vec![pending, ("idle", int(now_ms.saturating_sub(it.seen_ms)))])
            })
        }
        (_, []) => stream(call, None),
        (_, [full]) if text::is(full, "FULL") => stream(call, Some(FULL_COUNT)),
        (_, [full, option, count]) if text::is(full, "FULL") && text::is(option, "COUNT") => {
            let most = usize::try_from(text::integer(count)?).unwrap_or(FULL_COUNT);
            stream(call, Some(if most == 0 { usize::MAX } else { most }))
        }
        _ => Err(syntax::wrong_subcommand_syntax("XINFO", args[0])),
    }
}

type Field = (&'static str, Reply);

fn each_group(call: &mut Call, describe: impl Fn(Field, &mut Group) -> Answer) -> Answer {
    let mut described = Vec::new();
    for name in call.stream.group_names()? {
        if let Some(mut group) = Group::open(&mut call.stream, &name)? {
            described.push(describe(("name", Reply::Bulk(name.clone())), &mut group)?);
        }
    }
    Ok(Reply::Array(described))
}

fn each_consumer(
    group: &mut Group,
    describe: impl Fn(&mut Group, &Consumer) -> Result<Vec<Field>, Reply>,
) -> Answer {
    let described = group.consumers()?.into_iter().map(|consumer| {
        let fields = describe(group, &consumer)?;
        Ok(map([("name", Reply::Bulk(consumer.name))].into_iter().chain(fields)))
    });
    Ok(Reply::Array(described.collect::<Result<_, Reply>>()?))
}

fn progress(group: &Group) -> [Field; 3] {
    [
        ("last-delivered-id", id_reply(group.state.last_delivered_id)),
        ("entries-read", group.state.entries_read.map_or(Reply::Nil, int)),
        ("lag", group.stream().summary.lag(&group.state).map_or(Reply::Nil, Reply::Int)),
    ]
}

/// The count and the first `most` of the entries that are pending for one consumer, or for any.
fn listing(group: &mut Group, owner: Option<&Consumer>, most: usize) -> Result<[Field; 2], Reply> {
    let mut rows = Vec::new();
    for id in group.pending_ids(owner, Id::ZERO..=Id::MAX, most)? {
        let pending = group.pending(id)?.unwrap_or_default();
        let mut row = vec![id_reply(id)];
        row.extend(owner.is_none().then_some(Reply::Bulk(pending.consumer)));
        row.extend([pending.delivered_ms, pending.deliveries].map(int));
        rows.push(Reply::Array(row));
    }
    Ok([("pel-count", pending_count(group, owner)?), ("pending", Reply::Array(rows))])
}

/// With FULL, it lists at most so many of each kind.
fn stream(mut call: Call, full: Option<usize>) -> Answer {
    /// A node of Redis holds so many entries. Monitors expect the two counts of nodes to be there.
    const NODE_ENTRIES: u64 = 100;
    let summary = call.stream.summary;
    let mut fields = vec![
        ("length", int(summary.length)),
        ("radix-tree-keys", int(summary.length.div_ceil(NODE_ENTRIES))),
        ("radix-tree-nodes", int(summary.length.div_ceil(NODE_ENTRIES) + 1)),
        ("last-generated-id", id_reply(summary.last_id)),
        ("max-deleted-entry-id", id_reply(summary.max_deleted_id)),
        ("entries-added", int(summary.entries_added)),
        ("recorded-first-entry-id", id_reply(summary.first_id)),
    ];
    let Some(most) = full else {
        fields.push(("groups", int(call.stream.group_names()?.len() as u64)));
        for (name, goes_back) in [("first-entry", false), ("last-entry", true)] {
            let found = entries(&call, Id::ZERO..=Id::MAX, goes_back, 1)?;
            let entry = if let Reply::Array(mut found) = found { found.pop() } else { None };
            fields.push((name, entry.unwrap_or(Reply::Nil)));
        }
        return Ok(map(fields));
    };
    fields.push(("entries", entries(&call, Id::ZERO..=Id::MAX, false, most)?));
    let groups = each_group(&mut call, |name, group| {
        let consumers = each_consumer(group, |group, it| {
            let seen = [("seen-time", int(it.seen_ms))].into_iter();
            Ok(seen.chain(listing(group, Some(it), most)?).collect())
        })?;
        let fields = [name].into_iter().chain(progress(group)).chain(listing(group, None, most)?);
        Ok(map(fields.chain([("consumers", consumers)])))
    })?;
    Ok(map(fields.into_iter().chain([("groups", groups)])))
}
