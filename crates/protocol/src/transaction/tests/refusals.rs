//! What a trade sends after sessions have refused its steps.

use onetrip_commands::transaction::Step;
use onetrip_commands::{Command, Moment};

use super::{SHARDS, Wire};
use crate::client::{Failure, Refusal};
use crate::ids::Now;
use crate::settings::{ClientSettings, TICK_US};
use crate::transaction::{Coordinator, Token};

const LOCK: usize = 0;
const DECISION: usize = 1;

/// How many releases are sent for a trade of which these steps are refused, in this order.
fn releases_after(refused: &[usize]) -> usize {
    let (now, wire) = (Now::default(), &mut Wire::default());
    let mut coordinator = Coordinator::new(0, SHARDS, ClientSettings::default());
    let trade = Command::parse(&["MSET", "a", "1", "b", "1"], Moment::default()).unwrap();
    coordinator.submit(now, 0, trade, 0, wire);
    wire.answer_checks(now, &mut coordinator);
    let steps = std::mem::take(&mut wire.sent);
    assert_eq!(steps.len(), 2);
    for &step in refused {
        let Token::Step(ticket) = steps[step].2 else { panic!("a trade sends only steps") };
        coordinator.handle(now, ticket, Err(Refusal::LogFull.into()), wire);
    }
    coordinator.tick(Now { mono_us: TICK_US, ..now }, &|_| false, wire);
    assert!(matches!(wire.finished[..], [(0, Err(Failure::TryAgain(_)))]));
    assert!(wire.sent.iter().all(|(_, command, _)| Step::is_release(command)));
    wire.sent.len()
}

#[test]
fn a_refused_lock_gets_no_release_whichever_refusal_comes_first() {
    assert_eq!([releases_after(&[LOCK, DECISION]), releases_after(&[DECISION, LOCK])], [0, 0]);
}

#[test]
fn a_lock_that_was_sent_is_released_when_its_decision_is_refused() {
    assert_eq!(releases_after(&[DECISION]), 1);
}

#[test]
fn a_job_that_is_too_late_for_leases_locks_nothing() {
    use crate::settings::LocalReads::{Off, TwoClocks};

    for (local_reads, left_us, starts) in
        [(Off, 1_700_000, true), (TwoClocks, 1_700_000, false), (TwoClocks, 2_000_000, true)]
    {
        let settings = ClientSettings { local_reads, ..ClientSettings::default() };
        let now = Now { mono_us: settings.give_up_after_us - left_us, ..Now::default() };
        let (mut coordinator, mut wire) = (Coordinator::new(0, SHARDS, settings), Wire::default());
        let command = Command::parse(&["DEL", "a", "b"], Moment::default()).unwrap();
        coordinator.submit_sent_at(
            now,
            (0, 0, now.mono_us + left_us),
            (0, None),
            command,
            0,
            &mut wire,
        );
        wire.answer_checks(now, &mut coordinator);
        assert_eq!((!wire.sent.is_empty(), wire.finished.is_empty()), (starts, starts));
    }
}
