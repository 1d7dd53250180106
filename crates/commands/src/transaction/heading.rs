//! What a leader must know of a step before or after it runs. Most of it can be told without
//! decoding the rest.

use std::collections::{BTreeMap, BTreeSet};

use super::{AttemptId, AttemptName, ShardLock, Step};
use crate::program::kind;
use crate::wire::Reader;
use crate::{Command, Key, functions, limits};

/// The first byte of each encoded [`Step`], which is its place in that enum.
mod tag {
    pub const LOCK: u8 = 0;
    pub const DECIDE: u8 = 1;
    pub const RESOLVE: u8 = 2;
    pub const RELEASE: u8 = 3;
    pub const FORGET: u8 = 4;
    pub const SCAN_LEDGER: u8 = 5;
    pub const DECIDE_EARLY: u8 = 6;
    pub const READ: u8 = 7;
    pub const UNASSISTED: u8 = 10;
    pub const STAGE: u8 = 11;
    pub const VERIFY: u8 = 12;
    pub const GIVE_WAY: u8 = 13;
    pub const TOO_LARGE: u8 = 14;
}

/// The beginning of a lock or of a decision.
pub struct Heading {
    pub id: AttemptId,
    pub takes_locks: bool,
    /// The attempt's decision is a [`Step::DecideEarly`].
    pub is_early: bool,
    /// As in [`Step::Lock`].
    pub may_offer: bool,
}

/// The encoded step, if the command is one.
fn body(command: &Command) -> Option<&[u8]> {
    let mut step = Reader(command.program.strip_prefix(&[kind::STEP])?);
    step.number().map(|_| step.0)
}

impl Step {
    pub fn of(command: &Command) -> Option<Step> {
        Step::decode(body(command)?)
    }

    pub(super) fn decode(body: &[u8]) -> Option<Step> {
        postcard::from_bytes(body).ok()
    }

    /// Whether the command is a [`Step::DecideEarly`] or a [`Step::Read`], whose answers wait for
    /// other shards.
    pub fn needs_other_shards(command: &Command) -> bool {
        matches!(body(command), Some([tag::DECIDE_EARLY | tag::READ, ..]))
    }

    /// Whether the command is a step that goes to no witness, and so completes by the ordered path
    /// only.
    ///
    /// No witness could replay an early decision, and nobody waits for the answer to an early lock
    /// or a release. Their records would only make the witnesses refuse the player's own writes on
    /// the same keys. Nor could a witness tell what the lock on a whole shard conflicts with.
    pub fn is_unwitnessed(command: &Command) -> bool {
        match body(command) {
            Some([tag::DECIDE_EARLY | tag::RELEASE | tag::STAGE | tag::VERIFY, ..]) => true,
            Some([tag::LOCK, ..]) => {
                ShardLock::is_step(command)
                    || Step::heading(command).is_some_and(|heading| heading.is_early)
            }
            _ => false,
        }
    }

    pub fn is_step(command: &Command) -> bool {
        body(command).is_some()
    }

    /// Whether the command has a leader read keys in several shards, without locks.
    pub fn is_read(command: &Command) -> bool {
        matches!(body(command), Some([tag::READ, ..]))
    }

    pub fn is_stage(command: &Command) -> bool {
        matches!(body(command), Some([tag::STAGE, ..]))
    }

    pub fn is_release(command: &Command) -> bool {
        matches!(body(command), Some([tag::RELEASE, ..]))
    }

    /// Whether the command is a [`Step::ScanLedger`].
    pub fn is_ledger_scan(command: &Command) -> bool {
        matches!(body(command), Some([tag::SCAN_LEDGER, ..]))
    }

    /// Whether the command is a step that no caller and no lock waits for, given what it has done.
    /// A client's release finds nothing to do if the leaders have passed theirs on already.
    pub fn only_tidies(command: &Command, effects: &crate::Effects) -> bool {
        matches!(body(command), Some([tag::FORGET, ..]))
            || Step::is_release(command) && effects.is_empty()
    }

    /// Whether the command is a step that only finds or ends attempts that are under way.
    pub(crate) fn cleans_up(command: &Command) -> bool {
        use tag::{FORGET, RELEASE, RESOLVE, SCAN_LEDGER, VERIFY};
        matches!(body(command), Some([RESOLVE | RELEASE | FORGET | SCAN_LEDGER | VERIFY, ..]))
    }

    /// Whether the command is a decision or no step at all. The other steps are about the locks
    /// themselves.
    pub fn may_run_beneath_locks(command: &Command) -> bool {
        matches!(body(command), None | Some([tag::DECIDE, ..]))
    }

    /// Whether the command is a step that can have no effects.
    pub(crate) fn only_reads(command: &Command) -> bool {
        use tag::{GIVE_WAY, READ, SCAN_LEDGER, TOO_LARGE, UNASSISTED};
        matches!(body(command), Some([SCAN_LEDGER | READ..=UNASSISTED | GIVE_WAY | TOO_LARGE, ..]))
    }

    /// Whether the command is a lock, a decision or a release of an attempt that
    /// [only reads](AttemptId::for_reading).
    pub fn is_for_reading(command: &Command) -> bool {
        Step::attempt(command).is_some_and(|id| id.only_reads())
    }

    /// The attempt whose lock, decision or release the command is.
    pub fn attempt_name(command: &Command) -> Option<AttemptName> {
        Step::attempt(command).filter(AttemptId::is_well_formed)?.name().try_into().ok()
    }

    fn attempt(command: &Command) -> Option<AttemptId> {
        use tag::{DECIDE, DECIDE_EARLY, LOCK, RELEASE, STAGE};
        let Some([LOCK | DECIDE | DECIDE_EARLY | STAGE | RELEASE, rest @ ..]) = body(command)
        else {
            return None;
        };
        postcard::from_bytes(rest).ok()
    }

    /// `None` unless the command is a lock or a decision.
    pub fn heading(command: &Command) -> Option<Heading> {
        let (id, is_early, may_offer) = match body(command)? {
            [tag::LOCK, rest @ ..] => postcard::from_bytes(rest).ok()?,
            [tag @ (tag::DECIDE | tag::DECIDE_EARLY | tag::STAGE), rest @ ..] => {
                (postcard::from_bytes(rest).ok()?, *tag == tag::DECIDE_EARLY, false)
            }
            _ => return None,
        };
        let takes_locks = body(command)?[0] == tag::LOCK;
        Some(Heading { id, takes_locks, is_early, may_offer })
            .filter(|heading| heading.id.is_well_formed())
    }
}

/// The distinct keys of `requests`, in order, by shard. It is `None` if they are too many, or if
/// any is one that a user's request cannot name.
pub fn keys_by_shard(requests: &[Command], shards: u16) -> Option<BTreeMap<u16, Vec<Key>>> {
    let mut parts = BTreeMap::<_, Vec<_>>::new();
    for (count, key) in requests.iter().flat_map(|request| &request.keys).enumerate() {
        if !key.is_lockable() || count > limits::REQUEST_KEYS {
            return None;
        }
        parts.entry(key.shard(shards)).or_default().push(key.clone());
    }
    for keys in parts.values_mut() {
        keys.sort_unstable();
        keys.dedup();
    }
    Some(parts)
}

/// The same for a read without locks, with the keys that stand for its functions.
pub fn keys_to_peek(requests: &[Command], shards: u16) -> Option<BTreeMap<u16, Vec<Key>>> {
    let mut parts = keys_by_shard(requests, shards)?;
    let called = BTreeSet::from_iter(requests.iter().flat_map(functions::keys_called_by));
    parts.values_mut().next()?.extend(called);
    Some(parts)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transaction::{Receipt, Wanted};

    #[test]
    fn tags_are_those_of_the_steps() {
        let (id, wanted) = (AttemptId::new(b"tag", 1, 2, 3), Wanted::default());
        let steps = [
            (
                Step::Lock {
                    id: id.clone(),
                    is_early: true,
                    may_offer: false,
                    wanted: wanted.clone(),
                    spare_busy: false,
                    stamp_ms: None,
                },
                tag::LOCK,
            ),
            (
                Step::Decide { id: id.clone(), after: vec![], requests: vec![], carried: vec![] },
                tag::DECIDE,
            ),
            (Step::Release { id: id.clone(), changes: vec![] }, tag::RELEASE),
            (Step::Resolve, tag::RESOLVE),
            (Step::Forget, tag::FORGET),
            (Step::ScanLedger, tag::SCAN_LEDGER),
            (
                Step::Stage { id: id.clone(), receipts: vec![], requests: vec![], carried: vec![] },
                tag::STAGE,
            ),
            (Step::Verify(Receipt::issue(Receipt::key_for(0, 1, 1), 1, &mut vec![])), tag::VERIFY),
            (Step::DecideEarly { id, after: vec![], requests: vec![] }, tag::DECIDE_EARLY),
            (Step::Read { requests: vec![], wanted, busiest: 0 }, tag::READ),
            (Step::Unassisted, tag::UNASSISTED),
            (Step::GiveWay, tag::GIVE_WAY),
            (Step::TooLarge, tag::TOO_LARGE),
        ];
        for (step, tag) in steps {
            let command = step.on(vec![], 5);
            assert_eq!(body(&command).unwrap()[0], tag);
            let is_early = Step::heading(&command).is_some_and(|heading| heading.is_early);
            assert_eq!(is_early, [tag::LOCK, tag::DECIDE_EARLY].contains(&tag));
        }
    }
}
