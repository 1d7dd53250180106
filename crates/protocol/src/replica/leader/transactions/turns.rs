//! Tells from an attempt's age that its keys are taken in turns.
//!
//! An attempt is as old as its oldest request. When requests wait long for the same keys, each
//! client gathers them into one attempt, so a request waits for about one turn of every client.
//! Turns must then be short, and nothing may come between them. A wrong answer here costs only
//! time.

use onetrip_commands::transaction::AttemptId;

use crate::ids::Now;

/// An attempt that meets nobody is over by this age, even among distant leaders.
const MISSED_TURN_MS: u64 = 1_000;
/// Beside fewer waiting writers than this, reads do better with pins than with locks.
const FEWEST_IN_CROWD: usize = 4;

/// Whether it is time that nothing overtook the attempt, or made its turn longer.
pub fn has_missed_a_turn(id: &AttemptId, now: Now) -> bool {
    now.wall_ms > id.born_ms() + MISSED_TURN_MS
}

/// Whether the attempts that are `waiting` for some keys will keep those from standing still.
pub fn is_crowd<'a>(waiting: impl Iterator<Item = &'a AttemptId>, now: Now) -> bool {
    let writers = Vec::from_iter(waiting.filter(|id| !id.only_reads()));
    writers.len() >= FEWEST_IN_CROWD && writers.iter().any(|id| has_missed_a_turn(id, now))
}
