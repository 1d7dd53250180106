//! Decides when each of a connection's commands may be sent, so that they take effect in order.
//!
//! The client keeps the order of commands that share a tag. A command with a key that has no tag is
//! *ordered*: it keeps its place among all the others too. So it is held until all before it are
//! answered, and those behind it are held until it is. Whatever has gathered meanwhile is then sent
//! as one *chain*, which the client runs in order in about one round trip.
//!
//! An `UNKNOWN` is answered only once its command has taken effect or never will, so nothing that
//! waits for that answer can overtake the command.
//!
//! This does no IO and reads no clock. A command is known by the ticket of its reply.

use std::collections::{HashSet, VecDeque};
use std::hash::BuildHasher;
use std::ops::Range;

use onetrip_commands::Key;

/// The parts of a chain that share a key must run one after another, while the deadlines of the
/// rest go by. So only this many held commands may come back to a key.
const MOST_RETURNS: usize = 1024;

/// What decides a command's turn.
#[derive(Clone, Debug, Default)]
pub struct Traits {
    pub ticket: u64,
    pub is_ordered: bool,
    /// Set if it stands for several commands, which are run again in parts if it fails: how far the
    /// last one's ticket is behind its own.
    pub span: Option<u64>,
    /// The ticket at which its batch begins. An ordered command must not run once an earlier one
    /// of its batch has failed, since that one's repeat would come behind it.
    pub batch: Option<u64>,
    /// It is a read that may be stale. Only a chain of such reads is answered as of one instant.
    pub may_be_stale: bool,
    /// It must be in no chain.
    pub goes_alone: bool,
}

/// Commands that are to be sent together.
#[derive(Debug, PartialEq)]
pub enum Run<T> {
    /// Its tags are enough to keep its order. More such may follow at once.
    ByTag(T),
    /// Each is to follow the one before it, and depends on it if its flag is set.
    Chain(Vec<(T, bool)>),
    /// They are not to be sent, since their batch has failed.
    Refused(Vec<T>),
}

/// A command, as far as [`Planner`] must know it.
pub trait Planned {
    /// It has at least one.
    fn keys(&self) -> &[Key];
    /// False while it waits for something other than its turn.
    fn is_ready(&self) -> bool;
}

/// One connection's commands that wait for their turn.
pub struct Planner<T> {
    /// Invariant: no command behind the first of these has been sent.
    held: VecDeque<(Traits, T)>,
    /// The tickets of the held commands that may go by their tags. They are given out one by one,
    /// since their shards may lack the room for all.
    due: Range<u64>,
    /// Later commands wait until those before this ticket are answered,
    ordered_end: u64,
    /// unless they have only the tag of this key, as all of those do.
    common_tag: Option<Key>,
    /// The last command that has got `TRYAGAIN` or `UNKNOWN`.
    last_failure: Option<u64>,
    returns: Returns,
}

/// Counts the ordered commands that come back to a key after a command on others.
#[derive(Default)]
struct Returns {
    /// The hashes of their keys.
    seen: HashSet<u64>,
    count: usize,
}

impl Returns {
    fn note(&mut self, keys: &[Key], keys_before: &[Key]) {
        let mut is_return = false;
        for key in keys.iter().filter(|key| keys_before.binary_search(key).is_err()) {
            is_return |= !self.seen.insert(self.seen.hasher().hash_one(key));
        }
        self.count += usize::from(is_return);
    }
}

impl<T> Default for Planner<T> {
    fn default() -> Self {
        Planner {
            held: VecDeque::new(),
            due: 0..0,
            ordered_end: 0,
            common_tag: None,
            last_failure: None,
            returns: Returns::default(),
        }
    }
}

fn has_only_tag_of(key: &Key, command: &impl Planned) -> bool {
    command.keys().iter().all(|it| it.tag() == key.tag())
}

impl<T: Planned> Planner<T> {
    /// Gives the command back if it is to be sent at once, and else holds it. All commands before
    /// the ticket `first_unanswered` have been answered.
    pub fn admit(&mut self, traits: Traits, command: T, first_unanswered: u64) -> Option<T> {
        if self.held.is_empty() {
            if self.ordered_end <= first_unanswered {
                if !traits.is_ordered {
                    return Some(command);
                }
            } else if traits.batch.is_none()
                && command.is_ready()
                && !(traits.is_ordered && traits.may_be_stale)
                && self.common_tag.as_ref().is_some_and(|key| has_only_tag_of(key, &command))
            {
                if traits.is_ordered {
                    self.ordered_end = traits.ticket + 1;
                }
                return Some(command);
            }
        }
        // A read whose reply had no room is sent again under its old ticket.
        let at = self.held.partition_point(|it| it.0.ticket < traits.ticket);
        if traits.ticket < self.due.end {
            self.due = 0..0;
        }
        if traits.is_ordered {
            self.returns.note(command.keys(), self.held.back().map_or(&[], |it| it.1.keys()));
        }
        self.held.insert(at, (traits, command));
        None
    }

    /// How many commands it holds, if it would hold any that came next.
    pub fn held(&self, first_unanswered: u64) -> Option<usize> {
        let holds_all = self.ordered_end > first_unanswered && self.common_tag.is_none();
        Some(self.held.len()).filter(|&count| count > 0 || holds_all)
    }

    /// Whether the next chain is as long as it should be, whatever the room.
    pub fn has_enough(&self) -> bool {
        self.returns.count >= MOST_RETURNS
    }

    /// The ticket of the next command that it will release.
    pub fn first_held(&self) -> Option<u64> {
        self.held.front().map(|it| it.0.ticket)
    }

    pub fn note_failure(&mut self, ticket: u64) {
        self.last_failure = Some(ticket);
    }

    /// Drops the held commands, which have been answered otherwise.
    pub fn clear(&mut self) {
        (self.held, self.returns) = Default::default();
    }

    /// Whether the next command waits for nothing but room.
    pub fn has_due(&self) -> bool {
        self.held.front().is_some_and(|it| self.due.contains(&it.0.ticket))
    }

    /// The next commands, once all that they must stay behind have been answered.
    pub fn release(&mut self, first_unanswered: u64) -> Option<Run<T>> {
        if self.has_due() {
            return self.held.pop_front().map(|it| Run::ByTag(it.1));
        }
        let (first, command) = self.held.front().filter(|it| it.0.ticket <= first_unanswered)?;
        self.returns = Returns::default();
        let has_failed = |batch| self.last_failure >= Some(batch);
        if first.is_ordered && first.batch.is_some_and(has_failed) {
            let count = self.count_while(|it, _| it.batch == first.batch);
            return Some(Run::Refused(self.take(count).map(|it| it.1).collect()));
        }
        let linkable = self
            .count_while(|it, command| it.span.is_none() && !it.goes_alone && command.is_ready());
        // The commands behind the last ordered one stay independent of each other.
        let count = match self.held.range(..linkable).rposition(|it| it.0.is_ordered) {
            Some(last) => last + 1,
            None if !first.is_ordered => {
                let count = self.count_while(|it, _| !it.is_ordered);
                return self.release_by_tag(count);
            }
            None if command.is_ready() => 1,
            None => return None,
        };
        let (key, run) = (&command.keys()[0], || self.held.range(..count));
        let has_one_tag = run().all(|(_, command)| has_only_tag_of(key, command));
        let has_batch = run().any(|(it, _)| it.batch.is_some());
        let goes_by_tag = has_one_tag && !has_batch && !run().all(|(it, _)| it.may_be_stale);
        self.common_tag = (goes_by_tag && first.span.is_none()).then(|| key.clone());
        self.ordered_end = self.held[count - 1].0.ticket + first.span.unwrap_or(0) + 1;
        if count == 1 || self.common_tag.is_some() {
            return self.release_by_tag(count);
        }
        let mut batch_ahead = None;
        let link = |(it, command): (Traits, T)| {
            let is_same_batch = std::mem::replace(&mut batch_ahead, it.batch) == it.batch;
            (command, it.is_ordered && it.batch.is_some() && is_same_batch)
        };
        Some(Run::Chain(self.take(count).map(link).collect()))
    }

    fn release_by_tag(&mut self, count: usize) -> Option<Run<T>> {
        self.due = self.held[0].0.ticket..self.held[count - 1].0.ticket + 1;
        self.held.pop_front().map(|it| Run::ByTag(it.1))
    }

    fn count_while(&self, is_wanted: impl Fn(&Traits, &T) -> bool) -> usize {
        self.held.iter().take_while(|(traits, command)| is_wanted(traits, command)).count()
    }

    fn take(&mut self, count: usize) -> impl Iterator<Item = (Traits, T)> + use<T> {
        let rest = self.held.split_off(count);
        std::mem::replace(&mut self.held, rest).into_iter()
    }
}

#[cfg(test)]
mod tests;
