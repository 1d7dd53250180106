//! Exhaustive model checks of the protocol's rules.
