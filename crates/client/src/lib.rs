//! The Rust client, which speaks to leaders and witnesses itself.
