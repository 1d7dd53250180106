use std::cell::Cell;

use onetrip_commands::Key;
use onetrip_commands::turn::{Waiter, pass_over};

use super::*;

const TICK_US: u64 = 50_000;

fn place(id: WaiterId) -> Place {
    (id, 0, id)
}

/// A leader's usher whose line lists these waiters.
fn leading(length: usize, listed: impl Iterator<Item = WaiterId>) -> Usher {
    let mut usher = Usher::default();
    usher.set_leading(true);
    let waiters = listed.map(|id| Waiter::at(place(id))).collect();
    usher.handle_logged(View { length, waiters, overflow: None });
    usher
}

fn poll_for(usher: &mut Usher, times_us: std::ops::Range<u64>, is_silent: bool) -> Vec<Action> {
    times_us.step_by(TICK_US as usize).flat_map(|us| usher.poll(us, |_| is_silent)).collect()
}

#[test]
fn an_offer_waits_until_the_guests_node_falls_silent() {
    let mut usher = leading(1, 1..=1);
    usher.handle_attend((0, 1), place(1), false);
    assert_eq!(poll_for(&mut usher, 0..60_000_000, false), [Action::Offer((0, 1))]);
    let actions = usher.poll(60_000_000, |_| true);
    assert_eq!(actions, [Action::Dismiss((0, 1)), Action::PassOver(vec![1])]);
}

#[test]
fn a_waiter_is_not_absent_while_the_usher_stands_still() {
    let mut usher = leading(1, 1..=1);
    assert_eq!([usher.poll(0, |_| false), usher.poll(10_000_000, |_| false)], [[], []]);
    let actions = poll_for(&mut usher, 10_000_000..10_000_000 + PATIENCE_US, false);
    assert_eq!(actions, [Action::PassOver(vec![1])]);
}

#[test]
fn a_waiter_is_not_absent_while_its_node_waits_for_the_reply_to_its_first_try() {
    let mut usher = leading(1, 1..=1);
    usher.set_expected((0, 1), 1, true);
    assert_eq!(poll_for(&mut usher, 0..9_000_000, false), []);
    assert_eq!(poll_for(&mut usher, 9_000_000..11_000_000, true), [Action::PassOver(vec![1])]);
}

#[test]
fn a_poll_looks_only_at_the_front_of_a_crowd() {
    let mut usher = leading(15_000, 1..=limits::LINE_WAITERS as u64);
    (1..=15_000).for_each(|id| usher.handle_attend((0, id), place(id), false));
    let looks = Cell::new(0);
    let actions = usher.poll(0, |_| looks.replace(looks.get() + 1) == usize::MAX);
    let offers = actions.iter().filter(|it| matches!(it, Action::Offer(_)));
    assert_eq!([offers.count(), looks.get()], [limits::LINE_WAITERS; 2]);
}

#[test]
fn a_new_leader_keeps_the_overflow_until_its_waiters_have_had_time_to_come() {
    let (mut usher, overflow) =
        (leading(0, 0..0), Overflow { from: place(1), count: 2, revision: 1 });
    usher.handle_logged(View { overflow: Some(overflow), ..View::default() });
    assert_eq!(poll_for(&mut usher, 0..PATIENCE_US, false), []);
    let fold = Fold { seen: Some(overflow), overflow: None, ids: Vec::new(), relisted: Vec::new() };
    assert_eq!(poll_for(&mut usher, PATIENCE_US..2 * PATIENCE_US, false), [Action::Fold(fold)]);
}

#[test]
fn a_guest_that_has_found_the_line_full_is_added_to_the_overflow() {
    let last = limits::LINE_WAITERS as u64;
    let mut usher = leading(0, 1..=last);
    (1..=last + 2).for_each(|id| usher.handle_attend((0, id), place(id), false));
    let overflow = Some(Overflow { from: place(last + 1), count: 2, revision: 0 });
    let fold = Fold { seen: None, overflow, ids: Vec::new(), relisted: Vec::new() };
    assert_eq!(usher.poll(0, |_| false), [Action::Fold(fold)]);
}

#[test]
fn a_folded_waiter_whose_try_may_miss_is_not_overtaken() {
    let (mut usher, overflow) =
        (leading(0, 0..0), Overflow { from: place(1), count: 2, revision: 1 });
    usher.handle_logged(View { length: 2, overflow: Some(overflow), ..View::default() });
    (1..=2).for_each(|id| usher.handle_attend((0, id), place(id), false));
    // Any command will do.
    let attempt = || pass_over(&Key::user(b"q"), &[], 0);
    let runs = |usher: &mut Usher, now_us| {
        let run = |action| if let Action::Run((_, id), ..) = action { Some(id) } else { None };
        Vec::from_iter(usher.poll(now_us, |_| false).into_iter().filter_map(run))
    };
    runs(&mut usher, 0);
    usher.handle_accept((0, 1), attempt());
    assert_eq!(runs(&mut usher, 0), [1]);
    usher.handle_accept((0, 2), attempt());
    assert!(runs(&mut usher, 0).is_empty());
    usher.handle_tried(0, (0, 1), Tried::Missed);
    assert!(runs(&mut usher, 0).is_empty() && runs(&mut usher, REST_US).is_empty());
    usher.handle_accept((0, 1), attempt());
    assert_eq!(runs(&mut usher, REST_US), [1, 2]);
}
