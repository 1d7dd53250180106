//! Tells a [dry run](crate::replica::Warm) what a request will need from the disk, and what not.
//!
//! An active player's small cells stay in the leader's cache long after a large value has left it.
//! A dry run sees only the store, so left to itself it would read all of them from the disk again
//! on its way to that value.

use onetrip_commands::{header_cell, tag_cell};

use super::Pipeline;
use crate::replica::WarmWork;
use crate::replica::leader::parked::Work;
use crate::replica::leader::shard::FEW_KEYS;
use crate::replica::leader::tail::tokens;

impl Pipeline<'_, '_> {
    pub(super) fn dry_run_of(&self, work: &Work, is_long: bool) -> WarmWork {
        let (command, tail) = (work.command().clone(), &self.shard.tail);
        let mut also_read = tokens::cells_to_warm(self.core, tail, &command.keys);
        // A read needs no witnesses, and so no home.
        if !matches!(work, Work::Read(..)) {
            let mut tags: Vec<_> = command.keys.iter().map(|key| tag_cell(key.tag())).collect();
            tags.dedup();
            also_read.extend(tags.into_iter().filter(|cell| tail.in_memory(cell).is_none()));
        }
        // The dry run searches this list for each cell that it reads, so it must be short.
        let keys = command.keys.iter().filter(|key| !key.is_token()).take(FEW_KEYS);
        let with_value = |cell: Vec<u8>| tail.in_memory(&cell).map(|value| (cell, value));
        let known = keys.map(header_cell).filter_map(with_value).collect();
        WarmWork::Command { command, now_ms: self.cx.now.wall_ms, is_long, also_read, known }
    }
}
