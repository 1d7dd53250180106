//! Deliberate rule breaks.
