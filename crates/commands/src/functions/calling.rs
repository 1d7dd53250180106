//! Finding the script that a call runs.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Edition, Libraries, THEN_CALL, not_found, script};
use crate::key::Space;
use crate::program::{Call, Program};
use crate::table::Verb;
use crate::transaction::Step;
use crate::{Cells, Command, Key, Reply, Spec, shebang};

/// What comes before a function's name in the key by which a peek asks for it.
const KEY_PREFIX: &[u8] = b"function ";

/// A function, as a script that registers its library's functions and calls the one that its last
/// argument names.
#[derive(Clone, Serialize, Deserialize)]
pub struct Callable {
    pub name: Bytes,
    pub script: Bytes,
    pub writes: bool,
}

/// Functions by their names in lower case. Release 0.4.0 let names differ only in case.
#[derive(Default)]
pub struct Callables(HashMap<Vec<u8>, SmallVec<[Callable; 1]>>);

/// What an interpreter knows of functions. No reply depends on whether it had them at hand.
#[derive(Default)]
pub struct Functions {
    /// Those of the request that is running.
    pub current: Arc<Callables>,
    /// The shards of a thread have one edition nearly always, so only the last is kept.
    kept: (Edition, Arc<Callables>),
}

impl Functions {
    /// Call before running requests that may call functions, with their shard.
    pub fn load(&mut self, cells: &dyn Cells) {
        let edition = Edition::of_shard(cells);
        // A cell that is not in memory reads as absent, and the outcome is then thrown away.
        if edition != self.kept.0
            && edition != Edition::default()
            && let Some(libraries) = edition.libraries(cells)
        {
            self.kept = (edition, Arc::new(libraries.callables().collect()));
        }
        self.current = if edition == self.kept.0 { self.kept.1.clone() } else { Arc::default() };
    }
}

impl Libraries {
    pub(super) fn callables(&self) -> impl Iterator<Item = Callable> {
        self.0.values().flat_map(|library| {
            let script = script(&library.source, THEN_CALL);
            library.functions.iter().map(move |function| Callable {
                name: function.name.clone().into(),
                script: script.clone(),
                writes: function.writes(),
            })
        })
    }
}

impl FromIterator<Callable> for Callables {
    fn from_iter<I: IntoIterator<Item = Callable>>(all: I) -> Callables {
        let mut by_name = Callables::default();
        all.into_iter()
            .for_each(|it| by_name.0.entry(it.name.to_ascii_lowercase()).or_default().push(it));
        by_name
    }
}

impl Callables {
    fn find(&self, name: &[u8]) -> Option<&Callable> {
        self.0.get(&name.to_ascii_lowercase())?.iter().min_by_key(|it| it.name != name)
    }

    /// What the FCALL or FCALL_RO with these arguments runs, or why it cannot run.
    pub fn called_by(&self, spec: &Spec, args: &[&[u8]]) -> Result<&Callable, Reply> {
        let callable = self.find(args[0]).ok_or_else(not_found)?;
        match callable.writes && !spec.writes {
            true => Err(shebang::write_flag_in_read()),
            false => Ok(callable),
        }
    }

    /// What a peek shows for one of the [`keys_called_by`] a request.
    pub fn shown_for(&self, key: &Key) -> Option<Bytes> {
        let callable = self.find(key.name().strip_prefix(KEY_PREFIX)?)?;
        postcard::to_stdvec(callable).ok().map(Bytes::from)
    }

    /// The functions that peeks have [shown](Callables::shown_for).
    pub fn from_shown(shown: impl Iterator<Item = Bytes>) -> Callables {
        shown.filter_map(|it| postcard::from_bytes(&it).ok()).collect()
    }
}

impl Spec {
    pub(crate) fn calls_function(&self) -> bool {
        matches!(self.verb, Verb::FCall | Verb::FCallRo)
    }
}

impl<'a> Program<'a> {
    /// The names of the functions that it calls.
    pub fn functions(&self) -> impl Iterator<Item = &'a [u8]> {
        self.calls.iter().filter_map(|call| match call {
            Call::Run(spec, args) if spec.calls_function() => Some(args[0]),
            _ => None,
        })
    }
}

/// Whether the command looks a function up in the shard where it runs.
pub fn is_looked_up_by(command: &Command) -> bool {
    match Step::of(command) {
        Some(Step::Decide { requests, .. } | Step::Stage { requests, .. }) => {
            requests.iter().any(is_looked_up_by)
        }
        _ => Program::decode(&command.program).is_some_and(|it| it.functions().next().is_some()),
    }
}

/// A read without locks runs in no shard, so it peeks at these keys for its functions. No shard
/// stores them, and any shard shows them.
pub fn keys_called_by(request: &Command) -> Vec<Key> {
    let key = |name| Key::hidden(Space::System, b"", &[KEY_PREFIX, name].concat());
    Program::decode(&request.program).iter().flat_map(Program::functions).map(key).collect()
}

/// Whether it is such a key.
pub fn is_key(key: &Key) -> bool {
    key.is_system() && key.name().starts_with(KEY_PREFIX)
}
