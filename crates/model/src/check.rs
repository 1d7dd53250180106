//! Runs one model and judges the result.

use std::fmt::Debug;
use std::hash::Hash;
use std::time::{Duration, Instant};

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// A model with its bounds, and what checking it should show.
pub struct Check {
    pub name: String,
    pub size: Size,
    run: Box<dyn FnOnce(usize) -> Report>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Size {
    /// Small enough for `cargo test`.
    Quick,
    Large,
}

pub struct Report {
    pub passed: bool,
    pub states: usize,
    pub elapsed: Duration,
    pub summary: String,
    /// The steps to a violation, if one was found.
    pub counterexample: Vec<String>,
}

impl Check {
    /// The first check passes if no reachable state violates an invariant and every example is
    /// reached. After it comes one check for each of `breaks`, which passes if an invariant *is*
    /// violated.
    pub fn family<M: Checkable, B: Copy + Debug + 'static>(
        name: &str,
        size: Size,
        breaks: &[B],
        model: impl Fn(Option<B>) -> M,
    ) -> Vec<Check> {
        let check = |broken: Option<B>| {
            let model = model(broken);
            Check {
                name: broken.map_or(name.to_owned(), |rule| format!("{name}, broken: {rule:?}")),
                size,
                run: Box::new(move |threads| explore(model, broken.is_some(), threads)),
            }
        };
        std::iter::once(None).chain(breaks.iter().copied().map(Some)).map(check).collect()
    }

    pub fn run(self, threads: usize) -> Report {
        (self.run)(threads)
    }
}

pub trait Checkable:
    Model<State: Clone + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Send
    + Sync
    + 'static
{
    /// Maps states that differ only in the names of like replicas to one.
    const SYMMETRY: fn(&Self::State) -> Self::State = Clone::clone;

    /// Whether its counterexamples are so long that a search by breadth would run out of memory.
    fn is_deep(&self) -> bool {
        false
    }
}

fn explore<M: Checkable>(model: M, is_broken: bool, threads: usize) -> Report {
    let started = Instant::now();
    let is_deep = model.is_deep();
    let search = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    // Breadth first finds a short counterexample. Depth first needs less memory, and can use
    // symmetry.
    if is_broken && !is_deep {
        judge(search.spawn_bfs().join(), is_broken, started)
    } else {
        judge(search.symmetry_fn(M::SYMMETRY).spawn_dfs().join(), is_broken, started)
    }
}

fn judge<M: Checkable>(checker: impl Checker<M>, is_broken: bool, started: Instant) -> Report {
    let properties = checker.model().properties().into_iter();
    let (invariants, examples): (Vec<_>, Vec<_>) =
        properties.partition(|property| property.expectation == Expectation::Always);
    let mut found = checker.discoveries();
    let violation = invariants.iter().find_map(|property| found.remove_entry(property.name));
    let unreached: Vec<_> = examples
        .iter()
        .map(|property| property.name)
        .filter(|name| !found.contains_key(name))
        .collect();
    let (passed, summary) = match &violation {
        Some((name, _)) => (is_broken, format!("violates \"{name}\"")),
        None if is_broken => (false, "the break went unnoticed".to_owned()),
        None if unreached.is_empty() => {
            (true, format!("holds; {} examples reached", examples.len()))
        }
        None => (false, format!("holds, but never reaches {unreached:?}")),
    };
    let steps = violation.map(|(_, path)| path.into_actions()).unwrap_or_default();
    Report {
        passed,
        states: checker.unique_state_count(),
        elapsed: started.elapsed(),
        summary,
        counterexample: steps.iter().map(|step| format!("{step:?}")).collect(),
    }
}
