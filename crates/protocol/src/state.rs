//! The replicated state that the protocol keeps for itself.
pub const STATE_CELL: &[u8] = b"\0state";
