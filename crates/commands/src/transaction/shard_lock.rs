//! FLUSHDB as a transaction. It names one hidden key in each shard, whose lock stands for all the
//! shard's keys.
//!
//! The transaction locks that key in every shard, the deciding one too. Its decision is an ordinary
//! one, which says that each of those keys has changed, and a release that brings such a change
//! begins the shard's [`Flush`](crate::flush::Flush). So whatever finishes an abandoned transaction
//! also flushes every shard or none.
//!
//! The leader must grant the lock only while no other key is locked, and must run nothing that the
//! lock [excludes](ShardLock::excludes) until it is released. Flushes need not exclude one another,
//! so each gateway has such keys of its own, and a shard is locked while any of them is.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Change, Step, encode};
use crate::key::{SLOTS, Space, slots_of_shard};
use crate::keyspace::layout;
use crate::program::kind;
use crate::{Cell, Cells, Command, Key, shard_of_tag};

/// While the shard is locked, this cell lists the locked keys, oldest first. It serves those who
/// have a shard's cells and do not know which shard that is.
pub const SHARD_LOCK_CELL: &[u8] = &[layout::FLUSH, 0];

const KEY_PREFIX: &[u8] = b"shard-lock";

/// The lock on a whole shard.
pub struct ShardLock;

impl ShardLock {
    /// Flushes all shards at one instant, and answers OK. Flushes with the
    /// same `sender` take turns or share an attempt, and others run side by side.
    pub fn flush_all(shards: u16, sender: u64) -> Command {
        // No other hidden key has such a tag, so no command queues behind this one for its tag.
        let mut tags = (0u64..).map(u64::to_be_bytes);
        let mut by_shard = BTreeMap::new();
        while by_shard.len() < shards.into() {
            let tag = tags.next().expect("some tag lands in each shard");
            by_shard.entry(shard_of_tag(&tag, shards)).or_insert(tag);
        }
        let name = [KEY_PREFIX, &sender.to_be_bytes()].concat();
        let mut keys =
            Vec::from_iter(by_shard.values().map(|tag| Key::hidden(Space::System, tag, &name)));
        keys.sort_unstable();
        Command { keys, read_only: false, program: Bytes::from_static(&[kind::FLUSH]) }
    }

    /// Whether it is a [`ShardLock::flush_all`] of several shards. That of one is a plain command.
    pub fn is_flush_all(request: &Command) -> bool {
        request.program[..] == [kind::FLUSH]
            && request.keys.len() > 1
            && request.keys.iter().all(ShardLock::is_key)
    }

    pub(crate) fn is_key(key: &Key) -> bool {
        key.parts_in(Space::System).is_some_and(|(_, name)| name.starts_with(KEY_PREFIX))
    }

    /// Whether the command is a step that takes or releases the lock.
    pub fn is_step(command: &Command) -> bool {
        matches!(&command.keys[..], [key] if ShardLock::is_key(key)) && Step::is_step(command)
    }

    /// Whether the command is the step that takes the lock.
    pub fn is_taken_by(command: &Command) -> bool {
        ShardLock::is_step(command) && !Step::is_release(command)
    }

    /// A key that keeps the shard locked, if any does.
    pub fn held(cells: &dyn Cells) -> Option<Key> {
        locked_keys(cells).into_iter().next()
    }

    /// Whether the command may see or change a user's key. One without keys walks over the shard,
    /// and users' keys sort first. A release finds none of them locked, and so changes none.
    pub fn excludes(command: &Command) -> bool {
        command.keys.first().is_none_or(|key| key.user_name().is_some())
            && !Step::is_release(command)
    }

    /// The slots that are flushed when `keys` are released, if `write_back` is all that their
    /// attempt has decided. A flush decides one change for each shard.
    pub(crate) fn flushed_slots(keys: &[Key], write_back: &[Change]) -> Vec<u16> {
        let Ok(shards @ 1..=SLOTS) = write_back.len().try_into() else { return Vec::new() };
        let locked = keys.iter().filter(|key| ShardLock::is_key(key));
        locked.flat_map(|key| slots_of_shard(key.shard(shards), shards)).collect()
    }

    /// Adds `key` to those that keep the shard locked, or takes it out.
    pub(super) fn effect(key: &Key, is_locked: bool, cells: &dyn Cells) -> (Cell, Option<Bytes>) {
        let mut keys = locked_keys(cells);
        keys.retain(|other| other != key);
        keys.extend(is_locked.then(|| key.clone()));
        (SHARD_LOCK_CELL.to_vec(), (!keys.is_empty()).then(|| encode(&keys)))
    }
}

fn locked_keys(cells: &dyn Cells) -> Vec<Key> {
    let decode = |value: Bytes| postcard::from_bytes(&value).expect("a stored lock is well formed");
    cells.get(SHARD_LOCK_CELL).map(decode).unwrap_or_default()
}

#[test]
fn pins_shard_lock() {
    use onetrip_pins::{BACKUP, DATA, Pins, WIRE};

    let mut pins = Pins::new("shard-lock", &[BACKUP, DATA, WIRE]);
    pins.bytes("key", "first", ShardLock::flush_all(2, 258).keys[0].as_bytes());
    pins.reads("key", |released| ShardLock::is_key(&Key::from_parts(&[released])));
    pins.bytes("cell", "name", SHARD_LOCK_CELL);
    pins.reads("cell", |released| released == SHARD_LOCK_CELL);
    pins.check();
}
