//! The quick checks. `cargo run --release -p onetrip-model` runs the large ones too.

use onetrip_model::check::{Check, Size};
use onetrip_model::{
    deadline, direct_acks, forwarding, freezes, local_reads, restarts, reverts, shard, tokens,
    transaction,
};

fn assert_quick_ones_pass(checks: Vec<Check>) {
    for check in checks.into_iter().filter(|check| check.size == Size::Quick) {
        let name = check.name.clone();
        let report = check.run(onetrip_model::cores().min(6));
        assert!(report.passed, "{name}: {}\n{}", report.summary, report.counterexample.join("\n"));
    }
}

#[test]
fn the_fast_path_is_safe_and_needs_each_of_its_rules() {
    assert_quick_ones_pass(shard::checks());
}

#[test]
fn direct_acks_are_safe_and_need_each_of_their_rules() {
    assert_quick_ones_pass(direct_acks::checks());
}

#[test]
fn restarts_and_fences_are_safe_and_need_each_of_their_rules() {
    assert_quick_ones_pass(restarts::checks());
}

#[test]
fn transactions_are_safe_and_need_each_of_their_rules() {
    assert_quick_ones_pass(transaction::checks());
}

#[test]
fn tokens_expire_safely_and_need_each_of_their_rules() {
    assert_quick_ones_pass(tokens::checks());
}

#[test]
fn deadlines_hold_and_need_each_of_their_rules() {
    assert_quick_ones_pass(deadline::checks());
}

#[test]
fn forwarding_is_safe_and_needs_each_of_its_rules() {
    assert_quick_ones_pass(forwarding::checks());
}

#[test]
fn local_reads_are_linearizable_and_need_each_of_their_rules() {
    assert_quick_ones_pass(local_reads::checks());
}

#[test]
fn a_frozen_leader_is_safe_and_needs_each_of_its_rules() {
    assert_quick_ones_pass(freezes::checks());
}

#[test]
fn a_frozen_witness_ends_no_key_early_and_needs_each_of_its_rules() {
    assert_quick_ones_pass(onetrip_model::frozen_witness::checks());
}

#[test]
fn a_reverted_voter_is_harmless_and_needs_each_of_its_rules() {
    assert_quick_ones_pass(reverts::checks());
}

#[test]
fn changes_of_functions_are_safe_and_need_each_of_their_rules() {
    assert_quick_ones_pass(onetrip_model::functions::checks());
}

#[test]
fn no_waiter_is_overtaken_and_each_rule_of_the_lines_is_needed() {
    assert_quick_ones_pass(onetrip_model::waiters::checks());
}
