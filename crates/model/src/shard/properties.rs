//! What must always hold, and examples that must be reached lest the check be empty.

use stateright::Property;

use super::Shard;
use super::log::{Entry, Kind, changes_in, writes_in};
use super::state::{Read, State};
use crate::{has, members};

pub fn invariants() -> Vec<Property<Shard>> {
    vec![
        Property::always("every later leader keeps every acknowledged reply", keeps_promises),
        Property::always("a write is logged at most once", |_, state: &State| {
            let is_distinct = |log: &[Entry]| {
                log.iter().filter_map(Entry::write).count() == writes_in(log).count_ones() as usize
            };
            state.leaders.iter().all(|leader| is_distinct(&leader.log))
        }),
        Property::always("a session's writes to a key commit in order", keeps_session_order),
        Property::always("reads are linearizable", |_, state: &State| {
            !matches!(state.read, Read::Done { is_right: false, .. })
        }),
    ]
}

fn keeps_promises(shard: &Shard, state: &State) -> bool {
    state.promises.iter().enumerate().all(|(write, promise)| {
        let Some(promise) = promise else { return true };
        // An empty log is one that was discarded after it passed this check.
        let mut later =
            state.leaders[promise.term.into()..].iter().filter(|leader| !leader.log.is_empty());
        later.all(|leader| shard.reply(&leader.log, write) == Some(promise.reply))
    })
}

fn keeps_session_order(shard: &Shard, state: &State) -> bool {
    let log = state.committed();
    log.iter().enumerate().all(|(index, entry)| {
        entry
            .write()
            .is_none_or(|write| shard.earlier_siblings(write) & !writes_in(&log[..index]) == 0)
    })
}

pub fn examples(shard: &Shard) -> Vec<Property<Shard>> {
    let mut examples = vec![Property::sometimes(
        "the last leader replays an acknowledged write",
        last_leader_rescues,
    )];
    let mut add = |applies: bool, name, test| {
        examples.extend(applies.then(|| Property::sometimes(name, test)))
    };
    add(shard.leader_changes > 1, "a leader inherits half a recovery", inherits_half_a_recovery);
    add(
        shard.leader_changes > 1,
        "a leader has an old write but nothing of its predecessor",
        skips_a_term,
    );
    add(
        !shard.changes.is_empty(),
        "a write after all the changes is rescued",
        rescues_after_changes,
    );
    let has_siblings = (0..shard.writes.len()).any(|write| shard.earlier_siblings(write) != 0);
    add(has_siblings, "a write and one that it names are both fast", follows_on_fast_path);
    add(shard.read.is_some(), "a read sees its session's uncommitted write", |_, state| {
        matches!(state.read, Read::Done { saw_uncommitted: true, .. })
    });
    examples
}

/// For each acknowledged write that the last leader had to take from the witnesses, the log before
/// it.
fn rescued<'a>(shard: &Shard, state: &'a State) -> impl Iterator<Item = &'a [Entry]> {
    let last = shard.leader_changes;
    let log = state.leaders.get(last).map_or(&[][..], |leader| &leader.log);
    let is_rescued = move |entry: &Entry| {
        usize::from(entry.term) == last
            && entry.write().is_some_and(|write| has(state.completed(), write))
    };
    (0..log.len()).filter(move |index| is_rescued(&log[*index])).map(|index| &log[..index])
}

fn last_leader_rescues(shard: &Shard, state: &State) -> bool {
    rescued(shard, state).next().is_some()
}

fn rescues_after_changes(shard: &Shard, state: &State) -> bool {
    rescued(shard, state).any(|before| changes_in(before).count() == shard.changes.len())
}

fn inherits_half_a_recovery(_: &Shard, state: &State) -> bool {
    state.leaders.iter().any(|leader| {
        let has_barrier = |term| leader.log.contains(&Entry { term, kind: Kind::Barrier });
        leader.log.iter().any(|entry| entry.write().is_some() && !has_barrier(entry.term))
    })
}

fn skips_a_term(_: &Shard, state: &State) -> bool {
    let Some(third) = state.leaders.get(2) else { return false };
    third.log.iter().all(|entry| entry.term != 1)
        && third.log.iter().any(|it| it.term == 0 && it.write().is_some())
}

fn follows_on_fast_path(_: &Shard, state: &State) -> bool {
    let fast = state.completed() & !writes_in(state.committed());
    members(fast).any(|write| state.follows[write] & fast != 0)
}
