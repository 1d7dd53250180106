//! The commands of a batch that run as one block, while they wait for its reply.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::Op;
use onetrip_driver::Uptime;

use crate::guards::Guards;

pub struct Members {
    /// Those that have no reply yet, each with its place in the batch.
    pub waiting: VecDeque<(usize, Op)>,
    /// The lengths of the blocks that they are divided into. The last is the one under way, and has
    /// the first members.
    pub blocks: Vec<usize>,
    /// The client has the batch's replies up to this place.
    pub answered: usize,
    /// The token of the block that had them all.
    pub token: Bytes,
    pub arrived_after: Option<Uptime>,
    /// An earlier send of the batch may have used the tokens.
    pub is_repeat: bool,
    /// That block has failed, so the one under way is a part of it.
    pub is_divided: bool,
    /// Set if this is one member of a group that runs one by one.
    pub guards: Option<Arc<Guards>>,
}

impl Members {
    pub fn held_bytes(&self) -> usize {
        let mut sources = HashSet::new();
        let bytes = |(_, op): &(usize, Op)| {
            let shared = op.script_source().filter(|source| !sources.insert(source.as_ptr()));
            size_of::<(usize, Op)>() + op.memory_bytes() - shared.map_or(0, Bytes::len)
        };
        self.waiting.iter().map(bytes).sum()
    }
}
