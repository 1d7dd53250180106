//! Which witnesses a write needs, and when a tag's home follows its player.
//!
//! Conflicting writes share a key, so a tag, so a rule. If the rule is one named majority, any majority
//! that a new leader hears includes one of its members, which cannot hold both writes. That is why three
//! named witnesses are enough where otherwise four are needed.

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_commands::{Cells, Effects, Key, tag_cell};
use smallvec::SmallVec;

use crate::ids::{Index, Now, Region, majority, superquorum};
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
        let quorum = if broken(Break::MajorityForSuperquorum) { majority } else { superquorum };
        self.homes().fold(Rule::default(), |rule, home| match home {
            Some(_) if broken(Break::AnyMajorityForNamed) => {
                Rule { at_least: rule.at_least.max(majority(state.voters.len()) as u8), ..rule }
            }
            Some(home) => Rule { named: rule.named.union(state.witnesses[usize::from(home)]), ..rule },
            None => Rule { at_least: quorum(state.voters.len()) as u8, ..rule },
        })
    }
}

#[derive(Default)]
pub struct Homes {
    /// The entry that last gave each tag a home. Only those beyond the commit index mean anything.
    moved_at: HashMap<Box<[u8]>, Index>,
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
    /// Recovery reads the rules at the end of *its* log, which may lack an uncommitted move.
    pub fn is_moving(&self, tags: &Tags, committed: Index) -> bool {
        !self.moved_at.is_empty()
            && tags.0.iter().any(|&(tag, _)| self.moved_at.get(tag).is_some_and(|&index| index > committed))
    }

    /// Notes a write from `region` in entry `index`, and adds any moves to `effects`. Says whether all its
    /// tags are then at home there.
    pub fn note(
        &mut self,
        tags: &Tags,
        region: Region,
        index: Index,
        now: Now,
        effects: &mut Effects,
    ) -> bool {
        let mut at_home = true;
        for &(tag, home) in &tags.0 {
            if home == Some(region) {
                if let Some(visits) = self.visits.get_mut(tag) {
                    visits.shared |= std::mem::take(&mut visits.streak) > 0;
                }
            } else if home.is_none() || self.should_move(tag, region, now) {
                self.set(tag, Some(region), index, effects);
            } else {
                at_home = false;
            }
        }
        at_home
    }

    pub fn set(&mut self, tag: &[u8], home: Option<Region>, index: Index, effects: &mut Effects) {
        effects.push((tag_cell(tag), home.map(|region| Bytes::copy_from_slice(&[region]))));
        self.moved_at.insert(tag.into(), index);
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

    pub fn prune(&mut self, committed: Index, now: Now) {
        if now.mono_us >= self.prune_at_us {
            self.prune_at_us = now.mono_us + MEMORY_US / 20;
            self.moved_at.retain(|_, &mut index| index > committed);
            self.moved_at.shrink_to(4 * self.moved_at.len() + 256);
            self.visits.retain(|_, visits| now.mono_us < visits.last_us + MEMORY_US);
        }
    }
}
