//! What a leader keeps for a popped element that may have to go back.

/// The loan's timer counts from the expiry, and not from when the shard was created.
#[test]
fn a_loan_outlasts_the_expiry_of_another_value_in_an_old_shard() {
    let script = "cluster regions=1\nwait 610s\nc0 redis RPUSH q job gives 1\n\
                  c0 borrow q gives anything\nwait 3s\nc0 redis SET q v NX PX 3000 gives OK\n\
                  wait 500ms\nborrowers answer\nwait 70s\nc0 put-back q gives OK\nwait 1s\n\
                  c0 redis LLEN q gives 1\nwait 1s\nend\n";
    let performance = onetrip_sim::scenario::perform(script, false);
    assert!(performance.verdict.is_ok(), "{:?}", performance.verdict);
    assert_eq!(performance.text.matches("-> right").count(), 5, "{}", performance.text);
}
