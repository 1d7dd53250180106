//! Tells a [dry run](crate::replica::Warm) what a request will need from the disk, and what not.
//!
//! An active player's small cells stay in the leader's cache long after a large value has left it.
//! A dry run sees only the store, so left to itself it would read all of them from the disk again
//! on its way to that value.

use onetrip_commands::{Command, Key, header_cell, inline_header_cell, tag_cell};

use super::{Tail, tokens};
use crate::ids::Now;
use crate::replica::{Core, WarmWork};

/// The dry run searches the known cells for each one that it reads, so they must be few.
const MOST_KNOWN: usize = 8;

impl Tail {
    /// The dry run of a command. One that `is_logged` needs witnesses, and so its tags' homes.
    pub fn dry_run_of(
        &self,
        core: &Core,
        now: Now,
        command: &Command,
        is_logged: bool,
        is_long: bool,
    ) -> WarmWork {
        let mut also_read = tokens::cells_to_warm(core, self, &command.keys);
        if is_logged {
            let mut tags: Vec<_> = command.keys.iter().map(|key| tag_cell(key.tag())).collect();
            tags.dedup();
            also_read.extend(tags.into_iter().filter(|cell| self.in_memory(cell).is_none()));
        }
        let keys = command.keys.iter().filter(|key| !key.is_token()).take(MOST_KNOWN);
        let with_value = |cell: Vec<u8>| self.in_memory(&cell).map(|value| (cell, value));
        let known = keys.map(header_cell).filter_map(with_value).collect();
        let is_cold = |key: &Key| self.in_memory(&tag_cell(key.tag())).is_none();
        let is_tag_cold =
            command.keys.len() > MOST_KNOWN || command.keys.first().is_some_and(is_cold);
        WarmWork::Command {
            is_tag_cold,
            command: command.clone(),
            now_ms: now.wall_ms,
            is_long,
            also_read,
            known,
        }
    }

    /// Whether the cache has the headers of all the command's keys.
    pub fn has_keys_of(&self, command: &Command) -> bool {
        let (cache, mut keys) = (&mut self.cache.borrow_mut(), command.keys.iter());
        keys.all(|key| key.is_token() || cache.get(&inline_header_cell(key)).is_some())
    }
}
