//! The deliberate breaks cannot reach a server.

use onetrip_protocol::sabotage::{Break, broken};

/// The compiler proves it: here `broken` is a constant, so nothing at run time can change it.
#[cfg(not(debug_assertions))]
const _: () = {
    let mut rule = 0;
    while rule < Break::ALL.len() {
        assert!(!broken(Break::ALL[rule]));
        rule += 1;
    }
};

#[test]
fn a_break_can_be_switched_on_only_with_debug_assertions() {
    for &rule in Break::ALL {
        assert_eq!(
            onetrip_sim::sabotage::switch_on(Some(format!("{rule:?}"))),
            cfg!(debug_assertions)
        );
        assert_eq!(broken(rule), cfg!(debug_assertions));
    }
}

#[test]
fn the_release_profile_has_no_debug_assertions() {
    let manifest = include_str!("../../../Cargo.toml");
    let sections = manifest.split("\n[").filter(|section| section.contains("debug-assertions"));
    assert!(sections.map(|section| section.lines().next()).eq([Some("profile.sim]")]));
}
