//! Which witnesses a write needs, and when a tag's home follows its player.
//!
//! Conflicting writes share a key, so a tag, so a rule. If the rule is one named majority, any majority
//! that a new leader hears includes one of its members, which cannot hold both writes. That is why three
//! named witnesses are enough where otherwise four are needed.

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_commands::{Cell, Cells, Key, tag_cell};
use smallvec::SmallVec;

use crate::ids::{Index, Now, Region, Regions, majority, superquorum};
use crate::message::Rule;
use crate::sabotage::{Break, broken};
use crate::state::State;

/// How long the leader remembers that a tag was written from away.
const MEMORY_US: u64 = 10_000_000;
/// Writes in a row from one new region that move a tag: one that just moved, and one that is shared.
const STREAK_TO_MOVE_AGAIN: u8 = 2;
const STREAK_TO_MOVE_SHARED: u8 = 32;

/// A request's distinct tags, each with its home if it has one.
pub struct Tags<'a>(SmallVec<[(&'a [u8], Option<Region>); 2]>);

impl<'a> Tags<'a> {
    pub fn read(keys: &'a [Key], cells: &dyn Cells) -> Tags<'a> {
        let mut tags: SmallVec<[_; 2]> = keys.iter().map(|key| (key.tag(), None)).collect();
        tags.sort_unstable();
        tags.dedup();
        for (tag, home) in &mut tags {
            *home = cells.get(&tag_cell(tag)).and_then(|value| value.first().copied());
        }
        Tags(tags)
    }

    pub fn homes(&self) -> impl Iterator<Item = Option<Region>> {
        self.0.iter().map(|&(_, home)| home)
    }

    /// Every tag's rule at once.
    pub fn rule(&self, state: &State) -> Rule {
        self.homes().fold(HomeSet::default(), HomeSet::with).rule(state)
    }
}

/// Homes whose rules must all be met. Having none is one of them.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct HomeSet {
    pub regions: Regions,
    homeless: bool,
}

impl HomeSet {
    pub fn with(self, home: Option<Region>) -> HomeSet {
        match home {
            Some(home) => HomeSet { regions: self.regions.with(home), ..self },
            None => HomeSet { homeless: true, ..self },
        }
    }

    fn union(self, other: HomeSet) -> HomeSet {
        HomeSet { regions: self.regions.union(other.regions), homeless: self.homeless || other.homeless }
    }

    pub fn rule(self, state: &State) -> Rule {
        if broken(Break::AnyMajorityForNamed) && !self.homeless {
            return Rule { named: Regions::NONE, at_least: majority(state.voters.len()) as u8 };
        }
        let quorum = if broken(Break::MajorityForSuperquorum) { majority } else { superquorum };
        let witnesses = self.regions.iter().map(|home| state.witnesses[usize::from(home)]);
        Rule {
            named: witnesses.fold(Regions::NONE, Regions::union),
            at_least: if self.homeless { quorum(state.voters.len()) as u8 } else { 0 },
        }
    }
}

#[derive(Default)]
pub struct Homes {
    /// The entry that last moved each tag, and the homes that it has left since a move was last committed.
    /// Only those beyond the commit index mean anything.
    moves: HashMap<Box<[u8]>, (Index, HomeSet)>,
    committed: Index,
    visits: HashMap<Box<[u8]>, Visits>,
    prune_at_us: u64,
}

/// A tag's recent writes from away.
struct Visits {
    last_us: u64,
    from: Region,
    streak: u8,
    /// A streak was broken, so this is no player on a journey but something that many write.
    shared: bool,
}

impl Homes {
    pub fn handle_committed(&mut self, index: Index) {
        self.committed = index;
    }

    /// The homes that the tags may have at the end of a successor's log, which may lack uncommitted moves.
    /// A write that meets the rules of them all is recovered whichever it is.
    pub fn possible(&self, tags: &Tags) -> HomeSet {
        tags.0.iter().fold(HomeSet::default(), |all, &(tag, home)| all.with(home).union(self.left(tag)))
    }

    fn left(&self, tag: &[u8]) -> HomeSet {
        let uncommitted = self.moves.get(tag).filter(|&&(index, _)| index > self.committed);
        uncommitted
            .filter(|_| !broken(Break::VerdictDuringRuleChange))
            .map_or_else(HomeSet::default, |&(_, left)| left)
    }

    /// Notes a write from `region`, and gives it the tags that should now be at home there, with their old
    /// homes. With `stay`, only homeless ones move.
    pub fn drawn_by<'a>(
        &mut self,
        tags: &Tags<'a>,
        region: Region,
        stay: bool,
        now: Now,
    ) -> SmallVec<[(&'a [u8], Option<Region>); 2]> {
        let mut drawn = tags.0.clone();
        drawn.retain(|&mut (tag, home)| {
            if home == Some(region)
                && let Some(visits) = self.visits.get_mut(tag)
            {
                visits.shared |= std::mem::take(&mut visits.streak) > 0;
            }
            home.is_none() || home != Some(region) && !stay && self.should_move(tag, region, now)
        });
        drawn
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
        (tag_cell(tag), to.map(|region| Bytes::copy_from_slice(&[region])))
    }

    fn should_move(&mut self, tag: &[u8], from: Region, now: Now) -> bool {
        let just_moved = Visits { last_us: now.mono_us, from, streak: 0, shared: false };
        let Some(visits) = self.visits.get_mut(tag) else {
            self.visits.insert(tag.into(), just_moved);
            return true;
        };
        if visits.from != from {
            visits.shared |= std::mem::take(&mut visits.streak) > 0;
        }
        (visits.last_us, visits.from, visits.streak) = (now.mono_us, from, visits.streak + 1);
        let moves = visits.streak >= if visits.shared { STREAK_TO_MOVE_SHARED } else { STREAK_TO_MOVE_AGAIN };
        if moves {
            *visits = just_moved;
        }
        moves
    }

    pub fn prune(&mut self, now: Now) {
        if now.mono_us >= self.prune_at_us {
            self.prune_at_us = now.mono_us + MEMORY_US / 20;
            self.moves.retain(|_, &mut (index, _)| index > self.committed);
            self.moves.shrink_to(4 * self.moves.len() + 256);
            self.visits.retain(|_, visits| now.mono_us < visits.last_us + MEMORY_US);
        }
    }
}
