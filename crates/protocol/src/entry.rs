//! What one Raft entry holds.
pub fn effects(_data: &[u8]) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> { std::iter::empty() }
