//! XGROUP and XACK, and how far a group is behind its stream.

use super::syntax::{self, error, lossy};
use super::{Call, ids};
use crate::keyspace::stream::{Group, GroupState, Id, Summary};
use crate::ops::{Answer, Scope, count};
use crate::table::Verb;
use crate::{Reply, text};

pub(super) const SUBCOMMANDS: &[(&str, i8)] = &[
    ("create", -5),
    ("setid", -5),
    ("destroy", 4),
    ("createconsumer", 5),
    ("delconsumer", 5),
    ("help", 2),
];
const HELP: &[&str] = &[
    "XGROUP CREATE <key> <group> <id|$> [MKSTREAM] [ENTRIESREAD <count>]",
    "XGROUP SETID <key> <group> <id|$> [ENTRIESREAD <count>]",
    "XGROUP DESTROY <key> <group>",
    "XGROUP CREATECONSUMER <key> <group> <consumer>",
    "XGROUP DELCONSUMER <key> <group> <consumer>",
];

pub(super) fn no_such_group(key: &[u8], group: &[u8]) -> Reply {
    let (key, group) = (lossy(key), lossy(group));
    Reply::error(format!("NOGROUP No such consumer group '{group}' for key name '{key}'"))
}

/// `context` ends the text.
pub(super) fn no_such_key_or_group(key: &[u8], group: &[u8], context: &str) -> Reply {
    let (key, group) = (lossy(key), lossy(group));
    Reply::error(format!("NOGROUP No such key '{key}' or consumer group '{group}'{context}"))
}

impl<'c, 'a> Call<'c, 'a> {
    /// The group that the first argument after the key names.
    pub(super) fn group(&mut self) -> Result<Group<'_, 'c, 'a>, Reply> {
        let (key, name) = (self.key, self.args[0]);
        Group::open(&mut self.stream, name)?.ok_or_else(|| no_such_key_or_group(key, name, ""))
    }
}

pub fn run(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let subcommand = syntax::subcommand("xgroup", SUBCOMMANDS, args)?;
    if subcommand == "help" {
        return Ok(syntax::help(HELP));
    }
    let wrong_syntax = || syntax::wrong_subcommand_syntax("XGROUP", args[0]);
    let (mut options, mut makes_key, mut entries_read) = (args.iter().skip(4), false, None);
    while let Some(option) = options.next() {
        if subcommand == "create" && text::is(option, "MKSTREAM") {
            makes_key = true;
            continue;
        }
        let count = options.next().filter(|_| text::is(option, "ENTRIESREAD"));
        entries_read = match text::integer(count.ok_or_else(wrong_syntax)?)? {
            ..-1 => return Err(error("value for ENTRIESREAD must be positive or -1")),
            count => u64::try_from(count).ok(),
        };
    }
    let mut call = scope.open_stream(Verb::XGroup, args, 1)?;
    if !call.stream.exists() && !makes_key {
        return Err(error(
            "The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to \
             use the MKSTREAM option to create an empty stream automatically.",
        ));
    }
    let (key, name, last_id) = (call.key, args[2], call.stream.summary.last_id);
    let now_ms = if subcommand == "createconsumer" { call.now_ms() } else { 0 };
    let (mut group, word) = match (subcommand, Group::open(&mut call.stream, name)?) {
        ("create", _) if args.len() > 7 => return Err(wrong_syntax()),
        ("create", group) => {
            let id = if args[3] == b"$" { last_id } else { syntax::id(args[3])? };
            if group.is_some() {
                return Err(Reply::error("BUSYGROUP Consumer Group name already exists"));
            }
            return call.stream.create_group(name, id, entries_read).map(|()| Reply::OK);
        }
        ("destroy", group) => return count(group.map_or(Ok(0), |it| it.destroy().map(|()| 1))?),
        (_, group) => (group.ok_or_else(|| no_such_group(key, name))?, args[3]),
    };
    let reply = match subcommand {
        "setid" if args.len() > 6 => return Err(wrong_syntax()),
        "setid" => {
            let id = if word == b"$" { last_id } else { syntax::id_or_end(word, 0)? };
            (group.state.last_delivered_id, group.state.entries_read) = (id, entries_read);
            Reply::OK
        }
        _ => match (subcommand, group.consumer(word)?) {
            ("createconsumer", None) => group.see(word, now_ms).and(count(1))?,
            ("delconsumer", Some(consumer)) => count(group.delete_consumer(&consumer)?)?,
            _ => count(0)?,
        },
    };
    group.save().map(|()| reply)
}

pub(super) fn acknowledge(mut call: Call) -> Answer {
    let Some(mut group) = Group::open(&mut call.stream, call.args[0])? else { return count(0) };
    let acknowledged = ids(&call.args[1..])?.into_iter().map(|id| group.acknowledge(id));
    let acknowledged = acknowledged.map(|it| it.map(usize::from)).sum::<Result<_, _>>()?;
    group.save().and(count(acknowledged))
}

/// Redis's rules for a group's count of entries, which a deletion can make unknown.
impl Summary {
    fn has_deletion_from(&self, id: Id) -> bool {
        self.length > 0 && self.max_deleted_id >= self.first_id.max(id)
    }

    /// How many entries were ever added up to `id`, if the summary alone can tell.
    fn added_up_to(&self, id: Id) -> Option<u64> {
        let is_last = id == self.last_id || self.length == 0 && id < self.last_id;
        if self.entries_added == 0 || is_last {
            return Some(self.entries_added);
        }
        let is_known =
            id < self.last_id && id <= self.first_id && !self.has_deletion_from(Id::ZERO);
        let before_first = self.entries_added.wrapping_sub(self.length);
        is_known.then(|| before_first.wrapping_add(u64::from(id == self.first_id)))
    }

    /// Moves the group on to the entry that follows its last.
    pub(super) fn advance(&self, group: &mut GroupState, id: Id) {
        group.entries_read = match group.entries_read {
            Some(count) if !self.has_deletion_from(id) => Some(count.wrapping_add(1)),
            unchanged if self.entries_added == 0 => unchanged,
            _ => self.added_up_to(id),
        };
        group.last_delivered_id = id;
    }

    pub(super) fn lag(&self, group: &GroupState) -> Option<i64> {
        let id = group.last_delivered_id;
        let counted = group.entries_read.filter(|_| !self.has_deletion_from(id));
        let read = counted.filter(|_| self.entries_added > 0).or_else(|| self.added_up_to(id))?;
        Some(self.entries_added.wrapping_sub(read) as i64)
    }
}
