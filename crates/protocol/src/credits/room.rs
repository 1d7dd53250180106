//! How many more commands a shard's sessions can take from the region's gateways.
//!
//! A command that a session has begun can no longer be refused, and takes memory. So the sessions
//! hold only what the leader answers in under a second, and a [`Buffer`] beyond that. They say at
//! each tick how far they are from it. The rest wait in their sockets, where the gateway may yet
//! refuse them.

use serde::{Deserialize, Serialize};

use super::buffer::Buffer;
use super::{Lanes, Slack};
use crate::ids::{ClientId, NodeId};

/// The sessions keep as much waiting for credit as is answered in this time,
const UNSENT_US: u64 = 200_000;
/// and as much unanswered as in this, which includes a round trip.
const HELD_US: u64 = 750_000;
/// What can wait is taken only while less than this much waits for credit. It is enough to last
/// from one tick to the next.
const SPARE_US: u64 = 60_000;
/// Beyond what their rates explain, so that a rate can grow from nothing.
pub(super) const LEAST_PLACES: u64 = 8;
const LEAST_SPARE: u64 = 2;
/// Room stays scarce for this long after the last sign of a shortage.
const SCARCE_FOR_US: u64 = 500_000;
/// A shortage is put down to a change of leader for this long after it, or after so long a silence.
const SETTLES_IN_US: u64 = 4_000_000;
const UNSETTLING_SILENCE_US: u64 = 500_000;
/// An owner's word holds for this long. It is sent at each tick.
const OWNERS_WORD_US: u64 = 200_000;
/// A gateway has a share of the room for this long after it has sent a command.
const SHARES_FOR_US: u64 = 1_000_000;

/// What a gateway may send to one shard until it is told again, which is after a tick.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Room {
    /// Nothing waits, so anything.
    #[default]
    Ample,
    /// Requests are waiting for the leader.
    Scarce {
        /// So many commands.
        places: u32,
        /// The first so many of them would hardly wait.
        spare: u32,
        /// So many more from senders whose commands are answered promptly. The leader has credit
        /// for them, and runs cheap requests ahead of the costly ones that it is behind with.
        extra: u32,
        /// The share of the repeats that may have spare places.
        slack: Slack,
        /// The leader is new or has been silent, so the shortage is likely to pass by itself.
        is_settling: bool,
    },
    /// The sessions refuse new commands at once, so there is no use in waiting.
    Down,
}

/// One session's requests that the leader has yet to answer.
#[derive(Clone, Copy, Default)]
#[doc(hidden)]
pub struct Backlog {
    /// Not those of users who may not write, who must not hold the others up.
    pub unanswered: u64,
    /// Those of them that wait for credit.
    pub unsent: u64,
    /// Answers a second, while there were any.
    pub rate: u64,
    pub silent_us: u64,
    /// Some of the leader's answers come late.
    pub is_lagging: bool,
}

impl Backlog {
    /// That of two of a shard's sessions.
    pub fn and(self, other: Backlog) -> Backlog {
        Backlog {
            unanswered: self.unanswered + other.unanswered,
            unsent: self.unsent + other.unsent,
            rate: self.rate + other.rate,
            silent_us: self.silent_us.max(other.silent_us),
            is_lagging: self.is_lagging || other.is_lagging,
        }
    }

    pub(super) fn answered_in(self, time_us: u64) -> u64 {
        self.rate * time_us / 1_000_000
    }

    /// Whether requests take much longer than any round trip, and not by chance.
    fn is_long(self) -> bool {
        self.unanswered > self.answered_in(HELD_US * 2 / 3) + LEAST_PLACES / 2
    }

    fn room(self, buffered: u64, slack: Slack, is_settling: bool) -> Room {
        let left = |time_us: u64, taken| {
            (self.answered_in(time_us) + buffered + LEAST_PLACES).saturating_sub(taken)
        };
        let by_credit = left(UNSENT_US, self.unsent);
        let places = by_credit.min(left(HELD_US, self.unanswered));
        // With nothing waiting, the leader could have done more.
        let spare_us = if self.unsent == 0 { 2 * SPARE_US } else { SPARE_US };
        let spare = (self.answered_in(spare_us) + LEAST_SPARE).saturating_sub(self.unsent);
        Room::Scarce {
            places: places as u32,
            spare: spare.min(places) as u32,
            extra: (by_credit - places) as u32,
            slack,
            is_settling,
        }
    }
}

/// What one node knows of one shard's room, as its owner and as a gateway.
#[derive(Default)]
#[doc(hidden)]
pub struct Intake {
    /// Its own sessions' room, at the last tick.
    room: Room,
    scarce_until_us: u64,
    buffer: Buffer,
    /// The last that it knew of.
    leader: Option<NodeId>,
    slack: Slack,
    settles_at_us: u64,
    gateways: Gateways,
    /// Until then the gateway goes by what the shard's owner has said.
    owners_word_until_us: u64,
    /// What its own gateway was last given, and whether that has yet to hear of it.
    given: Room,
    is_news: bool,
}

impl Intake {
    /// Says how long a command may take.
    pub fn set_timeout_us(&mut self, timeout_us: u64) {
        self.buffer.set_timeout_us(timeout_us);
    }

    /// The sessions have taken a command from that gateway.
    #[inline]
    pub fn note_command(&mut self, now_us: u64, gateway: ClientId) {
        if self.room != Room::Ample {
            self.gateways.note(now_us, gateway);
        }
    }

    pub fn hear_owner(&mut self, now_us: u64, room: Room) {
        self.owners_word_until_us = now_us + OWNERS_WORD_US;
        self.give(room);
    }

    fn give(&mut self, room: Room) {
        self.is_news |= room != self.given || matches!(room, Room::Scarce { .. });
        self.given = room;
    }

    pub fn take_news(&mut self) -> Option<Room> {
        std::mem::take(&mut self.is_news).then_some(self.given)
    }

    /// Call it before each tick, if a leader is known.
    pub fn note_leader(&mut self, now_us: u64, leader: NodeId, lanes: &mut Lanes) {
        if self.leader.replace(leader).is_some_and(|it| it != leader) {
            self.settles_at_us = now_us + SETTLES_IN_US;
        }
        self.slack = lanes.to(leader).slack;
    }

    /// `backlog` is `None` if the shard is down. Other gateways than `own` are told by `tell`.
    pub fn tick(
        &mut self,
        now_us: u64,
        own: ClientId,
        backlog: Option<Backlog>,
        mut tell: impl FnMut(ClientId, Room),
    ) {
        let was_scarce = now_us < self.scarce_until_us;
        // Scarce room keeps a leader from lagging, but the backlog then shows that it would.
        let is_short = backlog
            .is_some_and(|it| it.unsent > 0 || (it.is_lagging || was_scarce) && it.is_long());
        // Ample room would let all the repeats in.
        if is_short || was_scarce && self.slack < Slack::FULL {
            self.scarce_until_us = now_us + SCARCE_FOR_US;
        }
        if backlog.is_some_and(|it| it.silent_us >= UNSETTLING_SILENCE_US) {
            self.settles_at_us = now_us + SETTLES_IN_US;
        }
        let buffered = backlog.map_or(0, |it| self.buffer.tick(it, self.room));
        self.room = match backlog {
            None => Room::Down,
            Some(backlog) if now_us < self.scarce_until_us => {
                backlog.room(buffered, self.slack, now_us < self.settles_at_us)
            }
            Some(_) => Room::Ample,
        };
        let mut own_part = None;
        let any_part =
            self.gateways.share(now_us, self.room, |gateway, part| match gateway == own {
                true => own_part = Some(part),
                false => tell(gateway, part),
            });
        if now_us >= self.owners_word_until_us {
            self.give(own_part.unwrap_or(any_part));
        }
    }
}

/// The gateways that have lately sent a session commands, while its room was not ample.
#[derive(Default)]
struct Gateways(Vec<Gateway>);

struct Gateway {
    id: ClientId,
    /// How many. It fades with each tick.
    sent: f32,
    heard_us: u64,
}

impl Gateways {
    fn note(&mut self, now_us: u64, id: ClientId) {
        match self.0.iter_mut().find(|it| it.id == id) {
            Some(it) => (it.sent, it.heard_us) = (it.sent + 1.0, now_us),
            None => self.0.push(Gateway { id, sent: 1.0, heard_us: now_us }),
        }
    }

    /// Gives each its part of the room: by what it has sent, and a little more, equally. The parts
    /// add up to more than the whole, and the next tick's room is less by what is taken of that.
    /// Returns the part of any other gateway.
    fn share(&mut self, now_us: u64, room: Room, mut give: impl FnMut(ClientId, Room)) -> Room {
        self.0.retain(|it| now_us < it.heard_us + SHARES_FOR_US);
        let all_sent = self.0.iter().map(|it| it.sent).sum::<f32>().max(f32::MIN_POSITIVE);
        let equal = if self.0.is_empty() { 1.0 } else { 0.5 / self.0.len() as f32 };
        let part = |sent: f32| match room {
            Room::Scarce { places, spare, extra, slack, is_settling } => {
                let of = |all: u32| (all as f32 * (sent / all_sent + equal).min(1.0)).ceil() as u32;
                let [places, spare, extra] = [places, spare, extra].map(of);
                Room::Scarce { places, spare, extra, slack, is_settling }
            }
            whole => whole,
        };
        for gateway in &mut self.0 {
            give(gateway.id, part(gateway.sent));
            gateway.sent *= 0.75;
        }
        if room == Room::Ample {
            self.0.clear();
        }
        part(0.0)
    }
}
