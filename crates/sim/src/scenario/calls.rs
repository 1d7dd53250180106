//! The requests of a scenario, and their answers in words.

use std::collections::BTreeMap;

use bytes::Bytes;
use onetrip_commands::restore::{ClosedTag, Gate, GateState, RESTORING};
use onetrip_commands::{Command, Key, Reply, log_end, slot_of_tag};
use onetrip_protocol::client::{Completion, Failure, Path};
use onetrip_protocol::ids::Index;
use onetrip_protocol::transaction::Link;

use super::waiters;
use super::words::Words;
use crate::check::{Promise, Violation};
use crate::history::{Action, KeyId, KeyKind, KeySpec, Moment, OpId, Seen, Step};
use crate::recorder::{Caller, Recorder};
use crate::redis::Form;
use crate::world::World;

#[derive(Default)]
pub struct Calls {
    pub recorder: Recorder,
    /// During a backup's pause: the first operation that began after its marker.
    pub first_after_marker: Option<OpId>,
    /// What the story calls each write's value.
    values: BTreeMap<OpId, String>,
    /// By ticket.
    lines: Vec<String>,
    /// By ticket, when the log's end was asked for, and the answer.
    log_ends: BTreeMap<usize, (Moment, Option<Index>)>,
    /// By ticket, the one right answer to a plain Redis command, unless any will do.
    expected: BTreeMap<usize, Option<Reply>>,
    /// By key, the ticket of the pop that has borrowed from it.
    borrowings: BTreeMap<String, usize>,
    /// By ticket, the replies of those and of plain Redis commands.
    replies: BTreeMap<usize, Bytes>,
    /// By gateway, the line of its last change of functions, and what that calls the new code.
    loads: BTreeMap<usize, (String, String)>,
}

/// The key that a story's name stands for. Neighbouring letters have slots in the same range, but
/// stories want `x` and `y` apart, so a name is given a tag in the shard of its slot modulo
/// `shards`.
fn placed(name: &str, shards: u16) -> String {
    let key = Key::user(name.as_bytes());
    let retagged = (0..).map(|number| format!("{{{}{number}}}/{name}", key.tag().escape_ascii()));
    let is_placed =
        |name: &String| Key::user(name.as_bytes()).shard(shards) == slot_of_tag(key.tag()) % shards;
    std::iter::once(name.into()).chain(retagged).find(is_placed).expect("numbers are endless")
}

/// Undoes `placed`.
fn told(key: &str) -> &str {
    key.split_once('/').map_or(key, |(_, name)| name)
}

impl Calls {
    /// `words` are those after the gateway's name.
    pub fn send(&mut self, world: &mut World, gateway: usize, mut words: Words) {
        let mut verb = words.word();
        let states = match verb {
            "shut-gate" | "open-gate" => {
                Some([GateState::Reserved { attempt: 1 }, GateState::Abandoned { attempt: 1 }])
            }
            "close-tag" | "open-tag" => {
                let tag = ClosedTag::new(words.word().as_bytes(), 0, 1);
                Some([GateState::TagClosed(tag), GateState::TagOpened { pass: tag.pass }])
            }
            _ => None,
        };
        if let Some([shut, open]) = states {
            let (from, to) =
                if verb.starts_with("open") { (shut, open) } else { (GateState::Unused, shut) };
            self.lines.push(words.line.into());
            return self.recorder.change_gate(world, from, to, Caller { gateway, stream: 0 });
        }
        if verb == "ask-log-end" {
            self.lines.push(words.line.into());
            let ticket = self.recorder.ask_log_end(world, Caller { gateway, stream: 0 });
            self.log_ends.insert(ticket, (self.recorder.history.next_moment(), None));
            return;
        }
        if verb == "load" {
            self.loads.insert(gateway, (words.line.into(), words.word().into()));
            self.lines.push(words.line.into());
            return self.recorder.change_functions(world, gateway);
        }
        if ["redis", "borrow", "put-back"].contains(&verb) {
            let argv = Vec::from_iter(words.by_ref().take_while(|&word| word != "gives"));
            let command = match verb {
                "borrow" => waiters::borrowing(argv[0]),
                "put-back" => {
                    waiters::putting_back(argv[0], &self.replies[&self.borrowings[argv[0]]])
                }
                _ => Command::parse(&argv, Default::default()).expect("it is a command"),
            };
            let caller = Caller { gateway, stream: 1 + u64::from(verb == "put-back") };
            let ticket = self.recorder.send_unrecorded(world, command, caller);
            self.borrowings.extend((verb == "borrow").then(|| (argv[0].into(), ticket)));
            let expected = match &Vec::from_iter(words.by_ref())[..] {
                ["anything"] => None,
                [word] => Some(word.parse().map_or(Reply::OK, Reply::Int)),
                items => Some(Reply::Array(items.iter().map(Reply::bulk).collect())),
            };
            self.expected.insert(ticket, expected);
            return self.lines.push(words.line.into());
        }
        if verb == "gather" {
            return world.gather(gateway);
        }
        if verb == "start-chain" {
            return world.start_chains(gateway);
        }
        let links =
            [("first", Link::First), ("after", Link::After), ("dependent", Link::Dependent)];
        let link = links.into_iter().find_map(|(word, link)| (verb == word).then_some(link));
        verb = if link.is_some() { words.word() } else { verb };
        let stream = if verb == "aside" { 2 } else { 1 };
        verb = if verb == "aside" { words.word() } else { verb };
        let (once, shares_token) = (verb == "once", verb == "briefly");
        verb = if once || shares_token { words.word() } else { verb };
        let value = if ["read", "read-built", "scan", "flush", "flush-all"].contains(&verb) {
            ""
        } else {
            words.word()
        };
        let operation = if verb == "repeat" {
            *self
                .values
                .iter()
                .find(|(_, known)| *known == value)
                .unwrap_or_else(|| words.reject(value))
                .0
        } else if verb == "flush" {
            self.recorder.add_flush(world.map.shards())
        } else if verb == "flush-all" {
            self.recorder.add_flush_of_all(world.map.shards(), gateway)
        } else {
            let action = match verb {
                "set" => Action::Swap { until_ms: None },
                "read" | "read-built" | "scan" => Action::Read,
                "append" | "append-built" | "maybe" | "ponder" => Action::Append,
                "lease" => {
                    let (_for, time) = (words.word(), words.word());
                    Action::Swap {
                        until_ms: Some(
                            world.gateway_date_ms(gateway) + words.duration_us(time) / 1000,
                        ),
                    }
                }
                _ => words.reject(verb),
            };
            let kind =
                if ["lease", "set"].contains(&verb) { KeyKind::Lease } else { KeyKind::Text };
            let names = words.by_ref().filter(|word| !["to", "in"].contains(word));
            let steps = names
                .map(|name| match name {
                    "code" => self.recorder.call(),
                    _ => Step { key: self.key(&placed(name, world.map.shards()), kind), action },
                })
                .collect();
            self.recorder.add_operation(
                steps,
                match verb {
                    "maybe" | "ponder" => Form::Script { is_long: verb == "ponder" },
                    "read-built" | "append-built" => Form::Built,
                    "scan" => Form::Scan,
                    _ => Form::Block,
                },
                once,
                None,
            )
        };
        if shares_token {
            self.recorder.share_token(operation);
        }
        self.values.insert(operation, value.into());
        self.lines.push(words.line.into());
        self.recorder.send_linked(world, operation, Caller { gateway, stream }, link);
    }

    fn key(&mut self, name: &str, kind: KeyKind) -> KeyId {
        let keys = &mut self.recorder.history.keys;
        keys.iter().position(|key| key.name == name).unwrap_or_else(|| {
            keys.push(KeySpec { name: name.into(), kind });
            keys.len() - 1
        })
    }

    pub fn answer(
        &mut self,
        world: &mut World,
        ticket: usize,
        result: &Result<Completion, Failure>,
    ) -> Result<String, Violation> {
        let prepares_change = self.recorder.prepares_change(ticket);
        let operations = self.recorder.history.operations.len();
        self.recorder.record(world, ticket, result)?;
        if prepares_change && result.is_ok() {
            let (line, code) = &self.loads[&self.recorder.calls[ticket].caller.gateway];
            self.lines.resize(self.recorder.calls.len(), line.clone());
            let added = operations..self.recorder.history.operations.len();
            self.values.extend(added.map(|switch| (switch, code.clone())));
            return Ok(String::new());
        }
        if let (Some(expected), Ok(done)) = (self.expected.get(&ticket), result) {
            let (line, reply) = (&self.lines[ticket], Reply::decode(&done.reply));
            self.replies.insert(ticket, done.reply.clone());
            return match expected.as_ref().is_none_or(|expected| reply == *expected) {
                true => Ok(format!("{line} -> right")),
                false => Err(Promise::Serializable.broken(format!("{line}, but gave {reply:?}"))),
            };
        }
        let Some(send) = self.recorder.calls[ticket].send else {
            let is_ok = result.as_ref().is_ok_and(|done| match self.log_ends.get_mut(&ticket) {
                Some((_, end)) => {
                    *end = log_end::from_reply(&done.reply).map(|(_, index)| index);
                    end.is_some()
                }
                None => Reply::decode(&done.reply) == Reply::OK,
            });
            return Ok(format!(
                "{} -> {}",
                self.lines[ticket],
                if is_ok { "OK" } else { "failed" }
            ));
        };
        let send = &self.recorder.history.sends[send];
        let seen = send.acknowledgement().into_iter().flat_map(|(_, seen)| seen);
        let is_after_marker = |write: &OpId| self.first_after_marker.is_some_and(|it| it <= *write);
        if seen
            .clone()
            .any(|it| matches!(it, Seen::Ledger(writes) if writes.iter().any(is_after_marker)))
        {
            return Err(Promise::Atomic.broken("a write was shown during a backup's pause"));
        }
        let seen = seen.map(|seen| self.describe(seen)).collect::<Vec<_>>().join(", ");
        let seen = match result {
            Ok(done) if Reply::decode(&done.reply) == Reply::Nil => "another came first".into(),
            _ if send.was_refused() => "the token is in use".into(),
            _ => seen,
        };
        let answer = match result {
            Ok(done) if done.reply == Gate::refusal() => "TRYAGAIN the gate is shut".into(),
            Err(Failure::TryAgain(RESTORING)) => "TRYAGAIN the gate is shut".into(),
            Ok(Completion { path: Path::Fast, .. }) => format!("{seen} (fast)"),
            Ok(Completion { path: Path::Ordered, .. }) => format!("{seen} (ordered)"),
            Ok(Completion { path: Path::Local, .. }) => format!("{seen} (local)"),
            Err(Failure::TryAgain(why)) => format!("TRYAGAIN {why}"),
            Err(Failure::Unknown(why)) => format!("UNKNOWN {why}"),
        };
        Ok(format!("{} -> {answer}", self.lines[ticket]))
    }

    /// Holds each end that was told against the settled log. The story must write each key once.
    pub fn check_log_ends(&self, world: &World) -> Result<(), Violation> {
        let history = &self.recorder.history;
        for (asked, end) in self.log_ends.values().filter_map(|&(at, end)| Some((at, end?))) {
            let (leader, _) = world.leader(0).expect("the cluster has settled");
            let files = &world.machines[leader as usize].disk.replicas[&0];
            for send in &history.sends {
                let name = &history.keys[history.operations[send.operation].steps[0].key].name;
                if send.acknowledgement().is_some_and(|(answer, _)| answer.at < asked)
                    && files.first_change_of(&Key::user(name.as_bytes())).is_none_or(|it| it > end)
                {
                    let what = format!("the log was said to end at {end}, without {name}");
                    return Err(Promise::BoundedAge.broken(what));
                }
            }
        }
        Ok(())
    }

    /// The last value that each of the first `keys` was seen to have.
    pub fn last_values(&self, keys: usize) -> impl Iterator<Item = String> {
        let history = &self.recorder.history;
        (0..keys).filter_map(move |key| {
            let seen = history.sends.iter().rev().find_map(|send| {
                let step = history.operations[send.operation]
                    .steps
                    .iter()
                    .position(|step| step.key == key)?;
                send.acknowledgement()?.1.get(step)
            })?;
            Some(format!("{} ends as {}", told(&history.keys[key].name), self.describe(seen)))
        })
    }

    fn describe(&self, seen: &Seen) -> String {
        match seen {
            Seen::Ledger(writes) => {
                format!(
                    "[{}]",
                    writes.iter().map(|write| &*self.values[write]).collect::<Vec<_>>().join(" ")
                )
            }
            Seen::Length(_) => "declined".into(),
            Seen::AppendedAt(position) => format!("length {}", position + 1),
            Seen::Cleared => "cleared".into(),
            Seen::NotEmpty => "not empty".into(),
            Seen::Holder(holder) => holder.map_or("nil", |write| &self.values[&write]).into(),
        }
    }
}
