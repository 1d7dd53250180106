//! Writing resumes within the promised time after each kind of fault, and after its end.

use onetrip_commands::Executor;
use onetrip_sim::gaps::{Fault, measure};
use onetrip_sim::lasting::RECOVERY_US;

fn assert_resumes(seed: u64, fault: Fault) {
    let gaps = measure(seed, fault, &mut Executor::default(), false);
    let longest_us = gaps.during_us.max(gaps.after_us);
    assert!(longest_us < RECOVERY_US, "{fault:?}, seed {seed}: no write for {longest_us} us");
}

#[test]
fn writing_resumes_in_time_after_every_kind_of_fault() {
    for fault in Fault::ALL {
        (0..3).for_each(|seed| assert_resumes(seed, fault));
    }
}

/// The leader hands off for the sake of a region whose writes it never got.
#[test]
fn a_busy_key_is_written_in_time_by_a_region_that_has_lost_its_link_to_the_leader() {
    for fault in [Fault::CutLink, Fault::CutLinkOneWay] {
        (10..20).for_each(|seed| assert_resumes(seed, fault));
    }
}
