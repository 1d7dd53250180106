//! FLUSHDB, or a change of the [functions](crate::functions), as a transaction. It names one hidden
//! key in each shard, whose lock stands for all the shard's keys.
//!
//! The transaction locks that key in every shard, the deciding one too. Its decision is an ordinary
//! one, which says that each of those keys has changed, and a release that brings such a change
//! begins the shard's [`Flush`](crate::flush::Flush). So whatever finishes an abandoned transaction
//! also flushes every shard or none. For a change of functions the keys get their new edition as
//! their value, and a release switches its shard to that.
//!
//! The leader must grant the lock only while no other key is locked, and must run nothing that the
//! lock [excludes](ShardLock::excludes) until it is released. Flushes need not exclude one another,
//! so each gateway has such keys of its own, and a shard is locked while any of them is.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Change, Step, encode};
use crate::functions::{self, Edition};
use crate::key::{SLOTS, Space, slots_of_shard};
use crate::keyspace::{Header, Value, layout};
use crate::program::kind;
use crate::{Cell, Cells, Command, Effects, Key, flush, shard_of_tag};

/// While the shard is locked, this cell lists the locked keys, oldest first. It serves those who
/// have a shard's cells and do not know which shard that is.
pub const SHARD_LOCK_CELL: &[u8] = &[layout::FLUSH, 0];

const KEY_PREFIX: &[u8] = b"shard-lock";
/// It follows the sender in the keys of a change of functions.
const FOR_LIBRARIES: &[u8] = b" libraries";

/// The lock on a whole shard.
pub struct ShardLock;

impl ShardLock {
    /// Flushes all shards at one instant, and answers OK. Flushes with the
    /// same `sender` take turns or share an attempt, and others run side by side.
    pub fn flush_all(shards: u16, sender: u64) -> Command {
        let keys = ShardLock::keys(shards, &sender.to_be_bytes());
        Command { keys, read_only: false, program: Bytes::from_static(&[kind::FLUSH]) }
    }

    pub(crate) fn keys_for_libraries(shards: u16, sender: u64) -> Vec<Key> {
        ShardLock::keys(shards, &[&sender.to_be_bytes(), FOR_LIBRARIES].concat())
    }

    fn keys(shards: u16, name: &[u8]) -> Vec<Key> {
        // No other hidden key has such a tag, so no command queues behind this one for its tag.
        let mut tags = (0u64..).map(u64::to_be_bytes);
        let mut by_shard = BTreeMap::new();
        while by_shard.len() < shards.into() {
            let tag = tags.next().expect("some tag lands in each shard");
            by_shard.entry(shard_of_tag(&tag, shards)).or_insert(tag);
        }
        let name = [KEY_PREFIX, name].concat();
        let mut keys =
            Vec::from_iter(by_shard.values().map(|tag| Key::hidden(Space::System, tag, &name)));
        keys.sort_unstable();
        keys
    }

    /// Whether it is a flush or a switch of several shards. That of one is a plain command.
    pub fn is_needed_by(request: &Command) -> bool {
        matches!(request.program.first(), Some(&(kind::FLUSH | kind::SWITCH)))
            && request.keys.len() > 1
            && request.keys.iter().all(ShardLock::is_key)
    }

    /// The key whose shard must decide the request, if that is a switch.
    pub fn deciding_key(request: &Command) -> Option<&Key> {
        Edition::switched_to_by(request).and(request.keys.first())
    }

    pub(crate) fn is_for_flush(key: &Key) -> bool {
        ShardLock::is_key(key) && !key.name().ends_with(FOR_LIBRARIES)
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

    /// Whether the command may see or change a user's key, or call a function. One without keys
    /// walks over the shard, and users' keys sort first. A release finds none of them locked, and
    /// so changes none.
    pub fn excludes(command: &Command) -> bool {
        command.keys.first().is_none_or(|key| key.user_name().is_some())
            && !Step::is_release(command)
            || functions::is_looked_up_by(command)
    }

    /// The effects of a release that brings the lock's key this header.
    pub(super) fn effects_of_change(header: &Header, cells: &dyn Cells) -> Effects {
        match ShardLock::edition_in(header) {
            Some(edition) => edition.switch_if_later(cells),
            None => flush::begin(cells),
        }
    }

    pub(super) fn edition_in(header: &Header) -> Option<Edition> {
        let Value::String(edition) = &header.value else { return None };
        Edition::decode(edition)
    }

    /// The slots that are flushed when `keys` are released, if `write_back` is all that their
    /// attempt has decided. A flush decides one change for each shard.
    pub(crate) fn flushed_slots(keys: &[Key], write_back: &[Change]) -> Vec<u16> {
        let Ok(shards @ 1..=SLOTS) = write_back.len().try_into() else { return Vec::new() };
        let locked = keys.iter().filter(|key| ShardLock::is_for_flush(key));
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
