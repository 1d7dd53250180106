//! Which parts of its keys a request needs: first a guess, and then also what a try has lacked.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::missed::Missed;
use super::rehearsal::Rehearsal;
use crate::program::{Call, Program};
use crate::table::{Spec, Verb};
use crate::{Command, Key};

/// Arguments are guessed to be field names only if there are few and they are short.
const GUESSES: usize = 64;
const GUESS_BYTES: usize = 128;

/// What to read of the keys.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Wanted {
    pub(super) fields: BTreeSet<Bytes>,
    pub(super) whole: BTreeSet<Key>,
    pub(super) parts: Parts,
    pub(super) rehearsals: Vec<Rehearsal>,
    pub(super) missed: Missed,
}

/// What travels of each key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Parts {
    #[default]
    Values,
    /// No call is expected to look at a value, so only the keys' types and deadlines travel.
    Headers,
    /// With the times that were told on the keys.
    ValuesAndTimes,
}

impl Parts {
    fn add(&mut self, more: Parts) {
        if *self == Parts::Headers || more == Parts::ValuesAndTimes {
            *self = more;
        }
    }
}

impl Wanted {
    pub fn guess(request: &Command) -> Wanted {
        let mut wanted = Wanted { parts: Parts::Headers, ..Wanted::default() };
        if super::is_question(request) {
            wanted.parts = Parts::Values;
            wanted.whole.extend(request.keys.iter().filter(|key| !key.is_token()).cloned());
        }
        let Some(program) = Program::decode(&request.program) else { return wanted };
        wanted.rehearsals = Rehearsal::guess(&program, &request.program);
        for call in &program.calls {
            let Call::Run(spec, args) = call else { continue };
            if ignores_values(spec.verb) || spec.verb == Verb::Set && args.len() == 2 {
                continue;
            }
            wanted.parts.add(Parts::Values);
            // Nothing is known of a function. The times cost a write little, but a read its locks.
            if matches!(spec.verb, Verb::Time | Verb::FCall)
                || spec.is_script() && calls_time(args[0])
            {
                wanted.add_times();
            }
            if matches!(spec.verb, Verb::HGetAll | Verb::HKeys | Verb::HVals) {
                wanted.whole.insert(Key::user(args[0]));
            }
            if spec.is_for_one_collection()
                || spec.is_for_streams()
                || matches!(spec.verb, Verb::Set | Verb::SetEx)
            {
                continue;
            }
            let after_keys = spec
                .key_indexes(args)
                .ok()
                .and_then(Iterator::last)
                .map_or(args.len(), |last| last + 1);
            let names = args[after_keys..].iter().filter(|arg| arg.len() <= GUESS_BYTES);
            wanted.fields.extend(
                names.take(GUESSES - wanted.fields.len()).map(|name| Bytes::copy_from_slice(name)),
            );
        }
        wanted
    }

    /// Also guesses the names that are spelled out in a script's calls. It is for reads without
    /// locks, which fall back on locks if they ask for too much.
    pub fn guess_freely(request: &Command) -> Wanted {
        Wanted::guess(request).with_names_of(request, |spec| spec.verb == Verb::EvalRo)
    }

    /// Adds the names that are spelled out in the calls of the request's scripts. It is for
    /// requests that would hold up many others if they lacked one.
    pub fn with_names_in(self, request: &Command) -> Wanted {
        self.with_names_of(request, Spec::is_script)
    }

    fn with_names_of(mut self, request: &Command, is_meant: fn(&Spec) -> bool) -> Wanted {
        for call in Program::decode(&request.program).iter().flat_map(|program| &program.calls) {
            if let Call::Run(spec, args) = call
                && is_meant(spec)
            {
                let names = quoted_arguments(args[0]).take(GUESSES);
                self.fields.extend(names.map(Bytes::copy_from_slice));
            }
        }
        self
    }

    /// The same for another send of its one request, whose program has another moment and stamp.
    pub fn for_repeat(mut self, repeat: &Command) -> Wanted {
        let request = super::hash(&repeat.program);
        self.rehearsals.iter_mut().for_each(|it| it.request = request);
        self
    }

    /// What a step on these keys needs of it. The rest may be as long as the request, and would be
    /// copied to every shard.
    pub fn of_keys(&self, keys: &[Key]) -> Wanted {
        if self.rehearsals.is_empty() && self.whole.is_empty() && self.missed.count() == 0 {
            return self.clone();
        }
        let keys = BTreeSet::from_iter(keys);
        let rehearsals = self.rehearsals.iter().filter(|it| keys.contains(&it.key));
        Wanted {
            fields: self.fields.clone(),
            whole: self.whole.iter().filter(|key| keys.contains(key)).cloned().collect(),
            parts: self.parts,
            rehearsals: rehearsals.cloned().collect(),
            missed: self.missed.of_keys(&keys),
        }
    }

    /// The keys that a request was seen to build. `position` counts from the first that has
    /// not run.
    pub fn keys_built_by(&self, position: usize) -> BTreeSet<Key> {
        let built = self.rehearsals.iter().filter(|it| it.request == position as u64);
        built.map(|it| it.key.clone()).collect()
    }

    pub(super) fn note_built(&mut self, position: usize, key: Key) {
        self.rehearsals.push(Rehearsal::of_built(key, position));
    }

    /// Whether the request asks the time. It then needs locks even if it only reads: they keep
    /// others from being told a later time meanwhile, and their releases bring its own back.
    pub fn has_times(&self) -> bool {
        self.parts == Parts::ValuesAndTimes
    }

    pub(super) fn add_times(&mut self) {
        self.parts.add(Parts::ValuesAndTimes);
    }

    /// Guesses that the request asks the time, if another of its batch was `missing` that.
    /// Otherwise a crowd of like scripts would find out one in each try.
    pub fn share_times(&mut self, missing: &Wanted) {
        // One that needs only headers is no script, and its values may be too large to travel.
        if missing.has_times() && self.parts != Parts::Headers {
            self.add_times();
        }
    }

    /// Says whether that added anything. Rehearsals do not count: one that was lacking comes with
    /// missed fields.
    pub fn add(&mut self, more: &Wanted) -> bool {
        let extent = |it: &Wanted| (it.fields.len(), it.whole.len(), it.missed.count(), it.parts);
        let before = extent(self);
        self.parts.add(more.parts);
        // Those that come with missed names were foreseen, and may be what made it too large.
        if !self.missed.is_narrow() || more.missed.count() == 0 {
            self.fields.extend(more.fields.iter().cloned());
        }
        self.whole.extend(more.whole.iter().cloned());
        Rehearsal::merge(&mut self.rehearsals, &more.rehearsals);
        self.missed.add(&more.missed);
        self.trim();
        extent(self) != before
    }

    /// Leaves out the fields and the whole keys that travel only as a guess. Says whether there
    /// may have been any.
    pub fn narrow(&mut self) -> bool {
        let is_less = self.missed.narrow();
        if is_less {
            self.fields.clear();
        }
        is_less
    }

    /// A key that is best not carried at all. The request should be decided in its shard.
    pub fn stubborn_key(&self) -> Option<&Key> {
        self.missed.stubborn_key()
    }

    /// Keeps the names of missed fields within what a step may hold.
    pub(super) fn trim(&mut self) {
        self.missed.trim(&mut self.whole);
    }
}

/// The short quoted strings that follow a comma, which leaves out the commands' own names.
fn quoted_arguments(script: &[u8]) -> impl Iterator<Item = &[u8]> {
    script.split(|&byte| byte == b',').skip(1).filter_map(|argument| {
        let (quote, rest) = argument.trim_ascii_start().split_first()?;
        let length = rest.iter().take(GUESS_BYTES).position(|byte| byte == quote)?;
        b"'\"".contains(quote).then_some(&rest[..length])
    })
}

/// Only a guess: a script that spells it otherwise finds the times missing, and is tried again.
fn calls_time(script: &[u8]) -> bool {
    let is_call = |text: &[u8]| text[0] == b'(' && text[7] == b')' && b"'\"".contains(&text[1]);
    script.windows(8).any(|text| is_call(text) && text[2..6].eq_ignore_ascii_case(b"time"))
}

/// Only a guess: a call that does look at a value finds it missing, and is tried again.
fn ignores_values(verb: Verb) -> bool {
    use Verb::*;
    matches!(
        verb,
        Del | Unlink
            | Exists
            | Touch
            | Type
            | MSet
            | MSetNx
            | Ttl
            | PTtl
            | Expire
            | PExpire
            | ExpireAt
            | PExpireAt
            | ExpireTime
            | PExpireTime
            | Persist
    )
}
