//! Which witnesses a write needs, and when a tag's home follows its player.
//!
//! Conflicting writes share a key, so a tag, so a quorum. If the quorum is one named majority, any
//! majority that a new leader hears includes one of its members, which cannot hold both writes.
//! That is why three named witnesses are enough where otherwise four are needed.
//!
//! A home follows where a player stays. One write from abroad is a reward or another device, and
//! only marks its region as the tag's visitor. A later write from there moves the home, unless one
//! from anywhere else came between. The mark is kept in the tag's cell, so it outlasts any pause
//! and any change of leader. Any choice of home is safe; a poor one only costs time.

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_commands::{Cell, Effects, Key, inline_tag_cell, tag_cell};
use smallvec::SmallVec;

use crate::ids::{Index, Now, Region, Regions, majority, superquorum};
use crate::message::Quorum;
use crate::replica::leader::tail::Overlay;
use crate::sabotage::{Break, broken};
use crate::state::State;

/// Writes from abroad that arrive this close together count as one, as a host's gold and item do. A
/// writer who awaited the first reply would be a wide-area round trip later.
const BURST_MS: u32 = 50;
const PRUNE_EVERY_US: u64 = 500_000;

/// What a tag's cell holds.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Residence {
    home: Region,
    /// Where the latest write came from, if not from home.
    visitor: Option<Visitor>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Visitor {
    region: Region,
    /// The low bits of the leader's wall clock at its first write.
    since_ms: u32,
}

impl Residence {
    fn at(home: Region) -> Residence {
        Residence { home, visitor: None }
    }

    fn decode(value: &[u8]) -> Option<Residence> {
        let (&home, rest) = value.split_first()?;
        let visitor = rest.split_first().and_then(|(&region, time)| {
            Some(Visitor { region, since_ms: u32::from_le_bytes(time.try_into().ok()?) })
        });
        Some(Residence { home, visitor })
    }

    fn encode(self) -> Bytes {
        let mut value = vec![self.home];
        if let Some(Visitor { region, since_ms }) = self.visitor {
            value.push(region);
            value.extend(since_ms.to_le_bytes());
        }
        value.into()
    }

    fn after(self, write: &Written) -> Residence {
        let now_ms = write.wall_ms as u32;
        match self.visitor {
            _ if write.from == self.home => Residence::at(self.home),
            _ if !write.shows_presence => self,
            Some(visitor) if visitor.region == write.from => {
                let has_stayed = now_ms.wrapping_sub(visitor.since_ms) >= BURST_MS;
                if has_stayed && !write.is_log_lagging { Residence::at(write.from) } else { self }
            }
            _ => Residence {
                visitor: Some(Visitor { region: write.from, since_ms: now_ms }),
                ..self
            },
        }
    }
}

/// What the homes need to know of a write that is being logged.
pub struct Written {
    /// The region of its client.
    pub from: Region,
    /// It is a player's own kind of write, and changed a key. A refused login does not show that
    /// the player is there, nor do the steps by which somebody else's trade reaches the player's
    /// keys.
    pub shows_presence: bool,
    /// Until a move commits, writes need both homes' witnesses, and a lagging log would make that
    /// long.
    pub is_log_lagging: bool,
    pub wall_ms: u64,
    /// The entry that it is logged in.
    pub index: Index,
}

/// A request's distinct tags, each with its residence if it has one.
pub struct Tags<'a>(SmallVec<[(&'a [u8], Option<Residence>); 2]>);

impl<'a> Tags<'a> {
    /// Reads the cells of the keys' tags. Every write does this, so it avoids allocating.
    pub fn read(keys: &'a [Key], cells: &Overlay) -> Tags<'a> {
        let mut tags: SmallVec<[_; 2]> = keys.iter().map(|key| (key.tag(), None)).collect();
        tags.sort_unstable_by_key(|&(tag, _)| tag);
        tags.dedup();
        for (tag, residence) in &mut tags {
            *residence = cells.decode(&inline_tag_cell(tag), Residence::decode);
        }
        Tags(tags)
    }

    /// Each tag's home.
    pub fn homes(&self) -> impl Iterator<Item = Option<Region>> {
        self.0.iter().map(|(_, residence)| residence.map(|residence| residence.home))
    }

    /// Whether `tag` is one of them, and has no home.
    pub fn is_homeless(&self, tag: &[u8]) -> bool {
        self.0.binary_search_by_key(&tag, |&(tag, _)| tag).is_ok_and(|at| self.0[at].1.is_none())
    }

    /// Every tag's quorum at once.
    pub fn quorum(&self, state: &State) -> Quorum {
        self.homes().fold(HomeSet::default(), HomeSet::with).quorum(state)
    }
}

/// Homes whose quorums must all be met. Having none is one of them.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct HomeSet {
    regions: Regions,
    homeless: bool,
}

impl HomeSet {
    /// The regions among these homes.
    pub fn regions(self) -> Regions {
        self.regions
    }

    /// These homes and one more, which is `None` for a tag that has no home.
    pub fn with(self, home: Option<Region>) -> HomeSet {
        match home {
            Some(home) => HomeSet { regions: self.regions.with(home), ..self },
            None => HomeSet { homeless: true, ..self },
        }
    }

    fn union(self, other: HomeSet) -> HomeSet {
        HomeSet {
            regions: self.regions.union(other.regions),
            homeless: self.homeless || other.homeless,
        }
    }

    /// The witnesses that meet every one of these homes' quorums.
    pub fn quorum(self, state: &State) -> Quorum {
        if broken(Break::AnyMajorityForNamed) && !self.homeless {
            return Quorum { named: Regions::NONE, at_least: majority(state.voters.len()) as u8 };
        }
        let quorum = if broken(Break::MajorityForSuperquorum) { majority } else { superquorum };
        let witnesses = self.regions.iter().map(|home| state.witnesses_of(home));
        Quorum {
            named: witnesses.fold(Regions::NONE, Regions::union),
            at_least: if self.homeless { quorum(state.voters.len()) as u8 } else { 0 },
        }
    }
}

/// The moves of homes that may not be committed yet.
#[derive(Default)]
pub struct Homes {
    /// The entry that last moved each tag, and the homes that it has left since a move was last
    /// committed. Only those beyond the commit index mean anything.
    moves: HashMap<Box<[u8]>, (Index, HomeSet)>,
    committed: Index,
    prune_at_us: u64,
}

impl Homes {
    /// The log is committed through `index`.
    pub fn handle_committed(&mut self, index: Index) {
        self.committed = index;
    }

    /// The homes that the tags may have at the end of a successor's log, which may lack uncommitted
    /// moves. A write that meets the quorums of them all is recovered whichever it is.
    pub fn possible(&self, tags: &Tags) -> HomeSet {
        let current = tags.homes().fold(HomeSet::default(), HomeSet::with);
        tags.0.iter().fold(current, |all, (tag, _)| all.union(self.left(tag)))
    }

    fn left(&self, tag: &[u8]) -> HomeSet {
        let uncommitted = self.moves.get(tag).filter(|&&(index, _)| index > self.committed);
        uncommitted
            .filter(|_| !broken(Break::NewQuorumAlone))
            .map_or_else(HomeSet::default, |&(_, left)| left)
    }

    /// Adds to a write's `effects` what it changes in its tags' cells. A tag with no home gets the
    /// writer's region. Returns whether all of them are now at home there.
    pub fn follow(&mut self, tags: &Tags, write: &Written, effects: &mut Effects) -> bool {
        let mut is_at_home = true;
        for &(tag, before) in &tags.0 {
            let after = before.map_or(Residence::at(write.from), |before| before.after(write));
            let old_home = before.map(|before| before.home);
            if old_home != Some(after.home) {
                effects.push(self.relocate(tag, old_home, Some(after.home), write.index));
            } else if before != Some(after) {
                effects.push((tag_cell(tag), Some(after.encode())));
            }
            is_at_home &= after.home == write.from;
        }
        is_at_home
    }

    /// The effect that moves `tag`, to be logged in entry `index`.
    pub fn relocate(
        &mut self,
        tag: &[u8],
        from: Option<Region>,
        to: Option<Region>,
        index: Index,
    ) -> (Cell, Option<Bytes>) {
        self.moves.insert(tag.into(), (index, self.left(tag).with(from)));
        (tag_cell(tag), to.map(|home| Residence::at(home).encode()))
    }

    /// Forgets committed moves, now and then.
    pub fn prune(&mut self, now: Now) {
        if now.mono_us >= self.prune_at_us {
            self.prune_at_us = now.mono_us + PRUNE_EVERY_US;
            self.moves.retain(|_, &mut (index, _)| index > self.committed);
            self.moves.shrink_to(4 * self.moves.len() + 256);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The home of a tag from region 0 after these writes, each a region and a time in ms. The
    /// residence goes through its cell each time, as it would between leaders.
    fn home_after(writes: &[(Region, u64)], adjust: fn(Written) -> Written) -> Region {
        let step = |residence: Residence, &(from, wall_ms): &(Region, u64)| {
            let write =
                Written { from, shows_presence: true, is_log_lagging: false, wall_ms, index: 1 };
            Residence::decode(&residence.after(&adjust(write)).encode()).unwrap()
        };
        writes.iter().fold(Residence::at(0), step).home
    }

    #[test]
    fn only_a_second_write_in_a_row_moves_a_home() {
        let home = |writes| home_after(writes, |write| write);
        assert_eq!(home(&[(1, 0), (1, 150)]), 1);
        assert_eq!(home(&[(1, 0), (1, 86_400_000)]), 1, "a player who writes once a day");
        assert_eq!(
            home(&[(2, 0), (0, 100), (1, 200), (1, 350)]),
            1,
            "a stray write delays no later move"
        );
        assert_eq!(home(&[(1, 0), (1, 30), (1, 60)]), 1, "a steady stream is no burst");
        assert_eq!(home(&[(1, 0)]), 0);
        assert_eq!(home(&[(1, 0), (1, 1), (1, 2)]), 0, "a burst");
        assert_eq!(home(&[(1, 0), (0, 100), (1, 200)]), 0);
        assert_eq!(home(&[(1, 0), (2, 100), (1, 200)]), 0);
    }

    #[test]
    fn nothing_moves_for_a_trade_or_behind_a_lagging_log() {
        let twice = [(1, 0), (1, 150)];
        assert_eq!(home_after(&twice, |write| Written { shows_presence: false, ..write }), 0);
        assert_eq!(home_after(&twice, |write| Written { is_log_lagging: true, ..write }), 0);
    }
}
