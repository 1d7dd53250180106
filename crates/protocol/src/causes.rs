//! Which request made each of an entry's effects, and when. Only the change feed asks.
//!
//! An entry's effects are one list, so an [`Op::Cause`] marks where each request's begin. It counts
//! from the entry's previous one, which keeps the usual mark to four bytes.

use onetrip_commands::Command;
use onetrip_commands::transaction::{AttemptName, Step};
use xxhash_rust::xxh3::xxh3_128;

use crate::codec;
use crate::entry::{self, Op};
use crate::ids::RequestId;

/// What made a run of effects.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cause {
    /// The leader's date when it logged them.
    pub date_ms: u64,
    /// Set if they are only a part of a transaction across shards, of a flush or of a job.
    pub attempt: Option<AttemptName>,
}

/// What the parts of a write have in common, if its effects come in several.
pub fn name_of(id: RequestId, command: &Command) -> AttemptName {
    Step::attempt_name(command).unwrap_or_else(|| {
        // An id is unique only within its shard, which the keys stand for.
        let hash = xxh3_128(&codec::encode(&(id, &command.keys))).to_be_bytes();
        std::array::from_fn(|at| hash[at % hash.len()])
    })
}

/// Makes the marks of one entry.
#[derive(Default)]
pub struct Marks {
    /// Since the last mark.
    effects: usize,
    date_ms: u64,
}

impl Marks {
    /// Notes that the entry has so many more effects.
    pub fn count(&mut self, effects: usize) {
        self.effects += effects;
    }

    /// The mark for the effects that follow.
    pub fn next(&mut self, Cause { date_ms, attempt }: Cause) -> Op {
        let last = std::mem::replace(self, Marks { effects: 0, date_ms });
        let later_ms = date_ms.wrapping_sub(last.date_ms);
        Op::Cause { after_effects: last.effects, later_ms, attempt }
    }
}

/// Divides an entry's effects into runs, and gives each one's cause and length. The first has no
/// cause. The last takes all the effects that are left, so its length is the greatest there is.
pub fn runs(data: &[u8]) -> impl Iterator<Item = (Option<Cause>, usize)> {
    let (mut ops, mut next) = (entry::ops(data), Some(None::<Cause>));
    std::iter::from_fn(move || {
        let cause = next.take()?;
        let length = ops.find_map(|op| {
            let Op::Cause { after_effects, later_ms, attempt } = op else { return None };
            let date_ms = cause.map_or(0, |last| last.date_ms).wrapping_add(later_ms);
            next = Some(Some(Cause { date_ms, attempt }));
            Some(after_effects)
        });
        Some((cause, length.unwrap_or(usize::MAX)))
    })
}

#[test]
fn each_effect_is_read_back_with_its_cause_though_the_date_goes_back() {
    let mut builder = entry::Builder::default();
    let cause = |date_ms, attempt| Some(Cause { date_ms, attempt });
    let logged = [
        (None, 2),
        (cause(1 << 40, None), 1),
        (cause(1 << 40, Some([7; 20])), 300),
        (cause(5, None), usize::MAX),
    ];
    for _ in 0..2 {
        for (cause, effects) in logged {
            cause.into_iter().for_each(|cause| builder.push_cause(cause));
            builder.push_op(&Op::Barrier);
            (0..effects.min(300)).for_each(|_| builder.push_effects(&vec![(vec![9], None)]));
        }
        assert!(runs(&builder.finish()).eq(logged));
    }
}
