//! Keeps users away from one tag, while `restore --match` puts it back in several blocks.
//!
//! It is a state of the shard's [gate](super::Gate), so a shard has one closed tag at a time. The
//! blocks are ordinary ones, whose ONCE tokens carry a *pass*. A block runs only while the gate has
//! its pass, so none runs late, or after another run has taken the tag over.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::keyspace::layout::TAGS;
use crate::{Cell, Command};

/// Begins each token that carries a pass. The pass follows, and then what sets the token apart.
const PASS_PREFIX: &[u8] = b"\0onetrip restore\0";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClosedTag {
    hash: u64,
    length: u16,
    /// The tag's first bytes, and then zeros.
    start: [u8; 32],
    /// Stands for the patterns whose keys are being put back.
    pub patterns: u64,
    /// Random.
    pub pass: u64,
}

impl ClosedTag {
    pub fn new(tag: &[u8], patterns: u64, pass: u64) -> ClosedTag {
        let start = std::array::from_fn(|at| tag.get(at).copied().unwrap_or(0));
        ClosedTag { hash: xxh3_64(tag), length: tag.len() as u16, start, patterns, pass }
    }

    pub fn is(&self, tag: &[u8]) -> bool {
        self.hash == xxh3_64(tag)
    }

    fn start(&self) -> &[u8] {
        &self.start[..self.start.len().min(self.length.into())]
    }

    /// All the tag's cells begin with this. If the tag is long, so may those of others.
    pub fn cell_prefix(&self) -> Cell {
        [&[TAGS][..], &self.length.to_be_bytes(), self.start()].concat()
    }

    /// For messages. A long tag is cut short.
    pub fn name(&self) -> String {
        self.start().escape_ascii().to_string()
    }

    /// The ONCE token for one of the restore's blocks.
    pub fn token(&self, block: u64) -> Vec<u8> {
        [PASS_PREFIX, &self.pass.to_be_bytes(), &block.to_be_bytes()].concat()
    }

    /// Whether the command could show or change the tag. One with no keys looks at them all.
    pub(super) fn concerns(&self, command: &Command) -> bool {
        command.keys.is_empty() || command.keys.iter().any(|key| self.is(key.tag()))
    }
}

pub(super) fn pass_of(command: &Command) -> Option<u64> {
    super::number_in_token(command, PASS_PREFIX)
}

/// Whether it is a block for a closed tag. It heeds no waiters, since none can be served meanwhile.
pub fn has_pass(command: &Command) -> bool {
    pass_of(command).is_some()
}
