//! Carrying the cells of a backup into another cluster.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::key::Space;
use crate::keyspace::{Header, Slot, Value, layout};
use crate::program::kind;
use crate::wire::{Put, Reader};
use crate::{Cell, Command, Effects, Key, Outcome, Reply, shard_of_tag};

/// The cells before this are the protocol's, and mean nothing in another cluster.
pub const FIRST_CELL: &[u8] = &[layout::TAGS];

pub fn is_expiry(cell: &[u8]) -> bool {
    cell.first() == Some(&layout::EXPIRY_INDEX)
}

/// `None` for a cell that belongs to no key, such as a tag's home.
fn key_of(cell: &[u8]) -> Option<Key> {
    if is_expiry(cell) { Some(layout::key_of_expiry_cell(cell)) } else { Some(layout::owner_of(cell)?.0) }
}

pub fn shard_of(cell: &[u8], shards: u16) -> Option<u16> {
    key_of(cell).map(|key| key.shard(shards))
}

/// What a first reading of a backup finds out.
#[derive(Default)]
pub struct Survey {
    keys: u64,
    unsettled: BTreeMap<Cell, Bytes>,
}

impl Survey {
    pub fn note(&mut self, cell: &[u8], value: &[u8]) -> Option<()> {
        if let Some((key, header_bytes)) = layout::owner_of(cell)
            && header_bytes == cell.len()
        {
            let header = Header::decode(&Bytes::copy_from_slice(value))?;
            self.keys += u64::from(key.user_name().is_some() && header.value != Value::Absent);
        }
        Some(())
    }

    pub fn keys(&self) -> u64 {
        self.keys
    }

    pub fn is_copied(&self, cell: &[u8]) -> bool {
        key_of(cell).is_some_and(|key| !key.is_system())
    }

    pub fn settled_cells(&self) -> BTreeMap<Cell, Bytes> {
        self.unsettled.clone()
    }
}

/// One of the cluster's own keys, which lets one restore write raw cells to one shard.
///
/// Those writes name no other key. That is safe because they conflict with each other on this one, and
/// nothing else uses the cluster yet. Once it is closed, a late repeat can overwrite nothing.
pub struct Gate {
    key: Key,
    restore: u64,
}

const OPEN: u8 = 0;
const WRITE: u8 = 1;
const CLOSE: u8 = 2;

impl Gate {
    pub fn new(shard: u16, shards: u16, restore: u64) -> Gate {
        assert!(shard < shards);
        let tag = (0u32..).map(u32::to_be_bytes).find(|tag| shard_of_tag(tag, shards) == shard);
        Gate { key: Key::hidden(Space::System, &tag.expect("some tag lands there"), b"restore"), restore }
    }

    /// Shuts out any other restore. Like the next two, it answers OK or an error.
    pub fn open(&self) -> Command {
        self.command(OPEN, Vec::new())
    }

    pub fn write(&self, cells: Vec<(&[u8], &[u8])>) -> Command {
        self.command(WRITE, cells)
    }

    pub fn close(&self) -> Command {
        self.command(CLOSE, Vec::new())
    }

    fn command(&self, step: u8, cells: Vec<(&[u8], &[u8])>) -> Command {
        let mut program = vec![kind::RESTORE, step];
        program.put_bytes(&self.restore.to_be_bytes());
        for (cell, value) in cells {
            program.put_bytes(cell);
            program.put_bytes(value);
        }
        Command { keys: vec![self.key.clone()], read_only: false, program: program.into() }
    }
}

/// `None` if the command is malformed. Only nodes may name a gate.
pub(crate) fn run(mut gate: Slot, mut body: Reader) -> Option<Outcome> {
    let (step, restore) = (body.byte()?, body.bytes()?);
    if !gate.key.is_system() {
        return None;
    }
    let mut effects = Effects::new();
    match (step, gate.string().ok()?) {
        (OPEN, _) => gate.header.value = Value::String(Bytes::copy_from_slice(restore)),
        (WRITE, Some(open)) if open == restore => {
            while !body.0.is_empty() {
                let (cell, value) = (body.bytes()?, Bytes::copy_from_slice(body.bytes()?));
                key_of(cell)?;
                if layout::owner_of(cell).is_some_and(|(_, header_bytes)| header_bytes == cell.len()) {
                    Header::decode(&value)?;
                }
                effects.push((cell.to_vec(), Some(value)));
            }
        }
        (CLOSE, open) if open.as_ref().is_none_or(|open| open == restore) => {
            gate.header.value = Value::Absent
        }
        _ => return Some(Outcome::answer(&Reply::error("ERR this restore is not the one under way"))),
    }
    gate.flush(&mut effects);
    Some(Outcome::Done { reply: Reply::OK.encode(), effects })
}
