//! How many more commands each shard can take from this node, for any thread to look up.
//!
//! The shard's sessions say how much [room](Room) they have for want of credit, and each command
//! takes a place of that. Apart from it, the commands under way have a bound in memory. Nothing is
//! refused here: a gateway that finds no room leaves its input unread.

use std::ops::{AddAssign, SubAssign};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicUsize};

use onetrip_commands::Command;
use onetrip_protocol::credits::{Room, Slack};
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::settings::ClientSettings;
use onetrip_protocol::transaction::SHARDS_OF_ROOM;

use crate::StreamId;

/// About what a session charges for a command beyond its program and its keys.
pub const COMMAND_OVERHEAD_BYTES: usize = 448;
/// The most that listing a key in a request takes, beside the key itself.
const KEY_OVERHEAD_BYTES: usize = 3;
/// A read with another command behind it on its tag is logged too, and both take memory.
const COPIES_OF_A_READ: usize = 2;
/// So many places stand for no limit, and are never used up.
const ENDLESS: i64 = i64::MAX / 2;

/// About how much of its shard's memory a command takes while it is under way.
pub fn charged_bytes(command: &Command) -> usize {
    let keys = command.keys.iter().map(|key| key.as_bytes().len() + KEY_OVERHEAD_BYTES);
    command.program.len() + COMMAND_OVERHEAD_BYTES + keys.sum::<usize>()
}

/// What a command asks of its shard.
#[derive(Clone, Copy, PartialEq)]
pub enum Need {
    /// A place in the queue for the leader.
    Write,
    /// The same, unless a lease lets this region answer.
    Read,
    /// A place that nobody else wants, so that others hardly wait for its sake.
    Spare,
}

/// Some commands that are about to be sent.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// How many they are.
    pub commands: usize,
    /// About how much memory they take in all. See [`charged_bytes`].
    pub bytes: usize,
}

impl AddAssign for Demand {
    fn add_assign(&mut self, other: Demand) {
        (self.commands, self.bytes) = (self.commands + other.commands, self.bytes + other.bytes);
    }
}

impl SubAssign for Demand {
    fn sub_assign(&mut self, other: Demand) {
        (self.commands, self.bytes) = (self.commands - other.commands, self.bytes - other.bytes);
    }
}

/// The memory that one command holds until it ends.
#[derive(Clone, Copy)]
pub struct Place {
    /// That of its first key.
    pub shard: ShardId,
    spans_shards: bool,
    stream: StreamId,
    bytes: u32,
}

/// One for each node.
pub struct Rooms {
    by_shard: Vec<ShardsRoom>,
    /// The memory of the commands that span shards, which have a bound of their own.
    spanning_bytes: AtomicUsize,
    /// If not, every shard has room for everything.
    is_any_short: AtomicBool,
    /// Commands across shards may then hold their memory for long, whichever shard they took it in.
    is_any_down: AtomicBool,
    /// A gateway's bound in bytes for one shard, and the least that a command counts for, by the
    /// bound on the number of commands.
    most_bytes: usize,
    least_bytes: usize,
}

/// On a cache line of its own, since all threads write to it.
#[derive(Default)]
#[repr(align(64))]
struct ShardsRoom {
    /// What is left of the last [`Room`]'s places. The last so many of them are not spare, and its
    /// extra ones lie below zero.
    places: AtomicI64,
    kept: AtomicI64,
    extra: AtomicI64,
    slack: AtomicU8,
    is_settling: AtomicBool,
    are_reads_free: AtomicBool,
    is_down: AtomicBool,
    is_led_here: AtomicBool,
    /// Of the users who may write, and of the others, who must not hold those up.
    bytes: [AtomicUsize; 2],
    /// The bound on those.
    most_bytes: AtomicUsize,
    /// The part of those that commands across shards hold.
    spanning_bytes: AtomicUsize,
    /// Some commands wait for their keys, and the leader serves others. Full memory then holds
    /// nobody back, since the sessions know which keys those are, and refuse only them.
    waits_for_keys: AtomicBool,
}

impl ShardsRoom {
    fn is_scarce(&self) -> bool {
        self.places.load(Relaxed) < ENDLESS / 2
    }

    /// It leaves the rest for the commands that a gateway sends before it looks again.
    fn bound_bytes(&self, need: Need) -> usize {
        self.most_bytes.load(Relaxed) / 4 * if need == Need::Spare { 2 } else { 3 }
    }

    fn bytes_against(&self, is_readers: bool) -> usize {
        self.bytes[..=usize::from(is_readers)].iter().map(|it| it.load(Relaxed)).sum()
    }
}

impl Rooms {
    /// Every shard has ample room.
    pub fn new(shards: u16, settings: &ClientSettings) -> Rooms {
        let ample = |_| ShardsRoom {
            places: ENDLESS.into(),
            slack: Slack::FULL.0.into(),
            most_bytes: settings.max_pending_bytes.into(),
            ..ShardsRoom::default()
        };
        Rooms {
            by_shard: (0..shards).map(ample).collect(),
            spanning_bytes: AtomicUsize::new(0),
            is_any_short: AtomicBool::new(false),
            is_any_down: AtomicBool::new(false),
            most_bytes: settings.max_pending_bytes,
            least_bytes: settings.max_pending_bytes / settings.max_pending,
        }
    }

    /// This node's sessions with the shard serve so many gateways, and have the memory of them all.
    /// Its own may use half of that, since a cluster client sends all of a shard's commands there.
    pub fn set_gateways(&self, shard: ShardId, count: usize) {
        let most_bytes = self.most_bytes * (count / 2).max(1);
        self.by_shard[usize::from(shard)].most_bytes.store(most_bytes, Relaxed);
    }

    fn are_many_spanning(&self) -> bool {
        self.spanning_bytes.load(Relaxed) >= self.most_bytes * SHARDS_OF_ROOM / 2
    }

    /// If not, every shard has room.
    pub fn is_any_short(&self) -> bool {
        self.is_any_short.load(Relaxed)
    }

    /// Whether requests wait for the shard's leader, or fill much of its memory.
    pub fn is_short(&self, shard: ShardId) -> bool {
        let room = &self.by_shard[usize::from(shard)];
        room.is_scarce() || room.bytes_against(true) >= room.bound_bytes(Need::Spare)
    }

    /// Whether a lease lets this region answer that shard's reads, so that they take no places.
    pub fn are_reads_free(&self, shard: ShardId) -> bool {
        self.by_shard[usize::from(shard)].are_reads_free.load(Relaxed)
    }

    /// How many shards have scarce room.
    pub fn scarce(&self) -> usize {
        self.by_shard.iter().filter(|room| room.is_scarce()).count()
    }

    /// How many of those other nodes lead.
    pub fn scarce_elsewhere(&self) -> usize {
        self.by_shard.iter().filter(|it| it.is_scarce() && !it.is_led_here.load(Relaxed)).count()
    }

    fn has_memory(&self, room: &ShardsRoom, stream: StreamId, need: Need) -> bool {
        // Readers' costly requests could keep other readers waiting for good. The sessions know
        // whose they are, and refuse only that user.
        let is_readers = !stream.user().may_write();
        let (bytes, bound_bytes) = (room.bytes_against(is_readers), room.bound_bytes(need));
        let is_full_for_another_shard = || {
            self.is_any_down.load(Relaxed)
                && bytes < bound_bytes + room.spanning_bytes.load(Relaxed)
        };
        bytes < bound_bytes
            || need != Need::Spare
                && (is_readers || room.waits_for_keys.load(Relaxed) || is_full_for_another_shard())
    }

    /// Whether a command should be sent to that shard now. If not, it had better wait unread.
    pub fn has_room(&self, shard: ShardId, stream: StreamId, need: Need) -> bool {
        let room = &self.by_shard[usize::from(shard)];
        let has_place = match need {
            Need::Read if room.are_reads_free.load(Relaxed) => true,
            Need::Read | Need::Write => room.places.load(Relaxed) > 0,
            Need::Spare => {
                room.places.load(Relaxed) > room.kept.load(Relaxed) && !self.are_many_spanning()
            }
        };
        has_place && self.has_memory(room, stream, need) || room.is_down.load(Relaxed)
    }

    /// Whether a connection whose commands are answered promptly may send one all the same.
    pub fn has_extra_room(&self, shard: ShardId, stream: StreamId) -> bool {
        let room = &self.by_shard[usize::from(shard)];
        let (places, bytes) = (room.places.load(Relaxed), room.bytes_against(false));
        // Costly commands may have filled the memory before the places ran out.
        let has_reserve = places <= 0 && bytes < room.most_bytes.load(Relaxed) / 8 * 7;
        places + room.extra.load(Relaxed) > 0
            && (has_reserve || self.has_memory(room, stream, Need::Write))
    }

    /// Whether the room that a command has found is more than those `ahead` of it will take.
    pub fn has_more_than(
        &self,
        shard: ShardId,
        need: Need,
        has_extra: bool,
        ahead: Demand,
    ) -> bool {
        let room = &self.by_shard[usize::from(shard)];
        let places = room.places.load(Relaxed);
        let (places, copies) = match need {
            Need::Spare if places > 0 => (places - room.kept.load(Relaxed), 1),
            Need::Read if room.are_reads_free.load(Relaxed) => (ENDLESS, COPIES_OF_A_READ),
            _ => (
                places + if has_extra { room.extra.load(Relaxed) } else { 0 },
                if need == Need::Read { COPIES_OF_A_READ } else { 1 },
            ),
        };
        // One that has found room in a full memory is not held to that bound.
        let free_bytes = room.bound_bytes(need).checked_sub(room.bytes_against(false));
        let wanted_bytes = copies * ahead.bytes.max(ahead.commands * self.least_bytes);
        places > ahead.commands as i64 && free_bytes.is_none_or(|free| free > wanted_bytes)
    }

    /// The share of the repeats that the shard's leader has time for.
    pub fn slack(&self, shard: ShardId) -> Slack {
        Slack(self.by_shard[usize::from(shard)].slack.load(Relaxed))
    }

    /// Whether the shard is short of room only because its leader is new, or has been silent.
    pub fn is_settling(&self, shard: ShardId) -> bool {
        self.by_shard[usize::from(shard)].is_settling.load(Relaxed)
    }

    /// Takes the room for a command, whether there is any or not. One that has no `shard` of its
    /// own takes room in that of its first key, or it would never give way to others.
    pub fn begin(&self, shard: Option<ShardId>, stream: StreamId, command: &Command) -> Place {
        let first = || command.keys.first().map_or(0, |key| key.shard(self.by_shard.len() as u16));
        let (spans_shards, shard) = (shard.is_none(), shard.unwrap_or_else(first));
        let (room, is_readers) = (&self.by_shard[usize::from(shard)], !stream.user().may_write());
        if room.is_scarce() && !(command.read_only && room.are_reads_free.load(Relaxed)) {
            room.places.fetch_sub(1, Relaxed);
        }
        let copies = if command.read_only { COPIES_OF_A_READ } else { 1 };
        let bytes = (copies * charged_bytes(command).max(self.least_bytes)).min(u32::MAX as usize);
        room.bytes[usize::from(is_readers)].fetch_add(bytes, Relaxed);
        if spans_shards {
            self.spanning_bytes.fetch_add(bytes, Relaxed);
            room.spanning_bytes.fetch_add(bytes, Relaxed);
        }
        let is_short = room.bytes_against(true) >= room.bound_bytes(Need::Spare)
            || spans_shards && self.are_many_spanning();
        if is_short && !self.is_any_short() {
            self.is_any_short.store(true, Relaxed);
        }
        Place { shard, spans_shards, stream, bytes: bytes as u32 }
    }

    /// Gives back the memory of a command that has ended.
    pub fn end(&self, Place { shard, spans_shards, stream, bytes }: Place) {
        let room = &self.by_shard[usize::from(shard)];
        room.bytes[usize::from(!stream.user().may_write())].fetch_sub(bytes as usize, Relaxed);
        if spans_shards {
            self.spanning_bytes.fetch_sub(bytes as usize, Relaxed);
            room.spanning_bytes.fetch_sub(bytes as usize, Relaxed);
        }
    }

    /// Says whether some commands wait for their keys while the leader serves others.
    pub fn set_waits_for_keys(&self, shard: ShardId, is_so: bool) {
        self.by_shard[usize::from(shard)].waits_for_keys.store(is_so, Relaxed);
    }

    /// Takes what the shard's sessions have said.
    pub fn set(&self, shard: ShardId, new: Room, has_lease: bool, is_led_here: bool) {
        let room = &self.by_shard[usize::from(shard)];
        let ([places, spare, extra], slack, is_settling) = match new {
            Room::Scarce { places, spare, extra, slack, is_settling } => {
                ([places, spare, extra].map(i64::from), slack, is_settling)
            }
            Room::Ample | Room::Down => ([ENDLESS, ENDLESS, 0], Slack::FULL, false),
        };
        room.slack.store(slack.0, Relaxed);
        room.is_settling.store(is_settling, Relaxed);
        room.extra.store(extra, Relaxed);
        room.kept.store(places - spare, Relaxed);
        room.places.store(places, Relaxed);
        // Some reads go to the leader all the same, and they too must stop when it is full.
        room.are_reads_free.store(has_lease && places > 0, Relaxed);
        room.is_led_here.store(is_led_here, Relaxed);
        room.is_down.store(new == Room::Down, Relaxed);
        if room.is_scarce() {
            self.is_any_short.store(true, Relaxed);
        }
    }

    /// Call it at each tick. True if so many shards have used their room up that the whole
    /// cluster is overloaded.
    pub fn tick(&self) -> bool {
        let (mut is_any_short, mut used_up) = (self.are_many_spanning(), 0);
        for room in &self.by_shard {
            let bytes = room.bytes_against(true);
            is_any_short |= room.is_scarce() || bytes >= room.bound_bytes(Need::Spare);
            used_up += usize::from(room.places.load(Relaxed) <= room.kept.load(Relaxed));
        }
        self.is_any_down.store(self.by_shard.iter().any(|it| it.is_down.load(Relaxed)), Relaxed);
        self.is_any_short.store(is_any_short, Relaxed);
        used_up > self.by_shard.len() / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::UserId;

    const NEEDS: [Need; 3] = [Need::Write, Need::Read, Need::Spare];

    fn scarce(places: u32, spare: u32, extra: u32) -> Room {
        Room::Scarce { places, spare, extra, slack: Slack::FULL, is_settling: false }
    }

    fn command(words: &[&str]) -> Command {
        Command::parse(words, Default::default()).unwrap()
    }

    #[test]
    fn commands_take_the_spare_places_first_and_reads_under_a_lease_take_none() {
        let (rooms, stream) = (Rooms::new(2, &ClientSettings::default()), StreamId::fresh());
        let after = |words: &[&str]| {
            rooms.begin(Some(0), stream, &command(words));
            NEEDS.map(|need| rooms.has_room(0, stream, need))
        };
        rooms.set(0, scarce(2, 1, 0), true, false);
        assert_eq!(after(&["GET", "a"]), [true, true, true]);
        assert_eq!(after(&["INCR", "a"]), [true, true, false]);
        assert_eq!(after(&["INCR", "a"]), [false, true, false]);
        assert!(rooms.is_any_short() && rooms.has_room(1, stream, Need::Spare));
        rooms.set(0, scarce(1, 0, 0), false, true);
        assert_eq!(after(&["GET", "a"]), [false; 3]);
        assert_eq!((rooms.scarce(), rooms.scarce_elsewhere()), (1, 0));
        rooms.set(0, Room::Ample, false, true);
        rooms.tick();
        assert!(!rooms.is_any_short());
    }

    #[test]
    fn prompt_connections_have_extra_places_and_with_those_some_more_memory() {
        let settings = ClientSettings { max_pending: 16, ..ClientSettings::default() };
        let (rooms, stream) = (Rooms::new(1, &settings), StreamId::fresh());
        let after = |count| {
            (0..count).for_each(|_| _ = rooms.begin(Some(0), stream, &command(&["INCR", "a"])));
            (rooms.has_room(0, stream, Need::Write), rooms.has_extra_room(0, stream))
        };
        rooms.set(0, scarce(1, 0, 2), false, false);
        assert_eq!([0, 1, 2].map(after), [(true, true), (false, true), (false, false)]);
        rooms.set(0, Room::Ample, false, false);
        assert_eq!([8, 1].map(after), [(true, true), (false, false)]);
        rooms.set(0, scarce(0, 0, 8), false, false);
        assert_eq!([0, 2].map(after), [(false, true), (false, false)]);
    }

    #[test]
    fn full_memory_makes_commands_wait_unless_some_wait_for_keys_or_readers_have_filled_it() {
        let settings = ClientSettings { max_pending: 16, ..ClientSettings::default() };
        let rooms = Rooms::new(1, &settings);
        let [writer, reader] = [true, false].map(|it| UserId::fresh(it).fresh_stream());
        let has_room = |stream| NEEDS.map(|need| rooms.has_room(0, stream, need));
        let begin = |stream, count, words: &[&str]| {
            Vec::from_iter((0..count).map(|_| rooms.begin(Some(0), stream, &command(words))))
        };
        let reads = begin(reader, 6, &["GET", "a"]);
        assert_eq!([writer, reader].map(has_room), [[true; 3], [true, true, false]]);
        reads.into_iter().for_each(|place| rooms.end(place));
        begin(writer, 12, &["INCR", "a"]);
        (0..1000).for_each(|_| _ = rooms.tick());
        assert_eq!(has_room(writer), [false; 3]);
        rooms.set_waits_for_keys(0, true);
        assert_eq!(has_room(writer), [true, true, false]);
        rooms.set_waits_for_keys(0, false);
        assert_eq!(has_room(writer), [false; 3]);
    }

    #[test]
    fn transactions_that_may_wait_for_a_dead_shard_keep_nobody_from_a_sound_one() {
        let settings = ClientSettings { max_pending: 16, ..ClientSettings::default() };
        let (rooms, stream) = (Rooms::new(2, &settings), StreamId::fresh());
        let mset = command(&["MSET", "a", "1", "b", "2"]);
        let sound = (0..12).map(|_| rooms.begin(None, stream, &mset)).max_by_key(|it| it.shard);
        let sound = sound.unwrap().shard;
        let has_room_beside = |other| {
            rooms.set(1 - sound, other, false, false);
            rooms.tick();
            rooms.has_room(sound, stream, Need::Write)
        };
        assert_eq!([Room::Ample, Room::Down].map(has_room_beside), [false, true]);
        (0..12).for_each(|_| _ = rooms.begin(Some(sound), stream, &mset));
        assert!(!has_room_beside(Room::Down));
    }
}
