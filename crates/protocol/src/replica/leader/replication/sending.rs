//! Sends entries to the followers that are keeping up, within a bound on the bytes in flight.
//!
//! Raft can only count messages. That bounds nothing, since a message is anything from one write to
//! a full page: a burst overflowed the link, each loss made the leader send everything again, and
//! the repeats kept the link full. So Raft's own window is held shut, and the steady stream of
//! entries is sent from here. Raft still probes for where a follower's log ends, and decides on
//! snapshots.
//!
//! Writes ride out a stall of the log's connections by the fast path, except while the lead is
//! changing hands. So the few entries that end such a change take a *detour* if they are overdue:
//! they are sent again on the recovery lane, which has a connection of its own.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::catching_up::CatchUpRate;
use crate::ids::{Index, MAX_REGIONS, Now, Regions, ReplicaId, majority};
use crate::replica::Core;
use crate::replica::raft::{Entry, Flow, Progress, Raft, Unread};
use crate::replica::references::References;
use crate::settings::FULL_MESSAGE_BYTES;

const MESSAGE_OVERHEAD: usize = 64;
/// A follower that has missed a record is sent whole entries for the first of these times. Each
/// miss costs it a round trip, so the time doubles while misses go on, up to the second.
const WHOLE_FOR_US: (u64, u64) = (1_000_000, 16_000_000);

/// The window of each follower that is being streamed to.
#[derive(Default)]
pub struct Sender {
    windows: BTreeMap<ReplicaId, Window>,
    /// The regions whose windows the next flush looks at. Most flushes follow a request that has
    /// closed no entry, and fetching all the windows from memory would cost more than it did.
    due: Regions,
    /// As of the last flush: the log's last index, and its commit index if it was idle.
    seen_log: (Index, Option<Index>),
    /// The last entry that was begun while the lead was changing hands.
    awaited: Index,
    was_changing_hands: bool,
}

/// What the leader's log needs of the followers.
#[derive(Clone, Copy, Default)]
pub struct Demand {
    /// No entry is coming that would carry the commit index, which witnesses are waiting for.
    pub is_idle: bool,
    /// A handoff or a bulk load may be waiting for a follower that is behind. [`CatchUpRate`] does
    /// not apply then. It goes by the log's growth, which is just what has stopped.
    pub is_urgent: bool,
    /// A commit is overdue. That is as urgent, but only for the followers that a majority needs.
    /// The cause may well be an overload, which a flood of old entries would keep up.
    pub is_lagging: bool,
    /// This node has no time to spare for followers that are behind.
    pub is_strained: bool,
    /// The fast path is closed until the log commits more, since this leader is new or has handed
    /// off.
    pub is_changing_hands: bool,
}

struct Window {
    /// Each unconfirmed message's last index and size, and when it was sent.
    in_flight: VecDeque<(Index, usize, u64)>,
    bytes: usize,
    /// A stall shuts the window on what is in flight, and it reopens by degrees. If the whole
    /// backlog arrived at once, witnesses' records would wait behind it for processors and the
    /// disk.
    narrowed_to_bytes: Option<usize>,
    /// What the follower has confirmed since the window last had room for the whole log. A message
    /// may be as large, so messages double with each round trip until they are full. With small
    /// batches and a narrow window, a backlog would otherwise take a round trip for every few
    /// writes.
    drained_bytes: usize,
    sent_at_us: u64,
    sent_commit: Index,
    confirmed_at_us: Option<u64>,
    catch_up: CatchUpRate,
    /// The latest time in which no entry is abridged.
    whole_us: Range<u64>,
    /// The entries up to this one take the detour.
    detour_to: Option<Index>,
}

impl Sender {
    /// Sends each follower as much as its window allows. Only the entries that were closed since
    /// the last call are abridged.
    pub fn flush(
        &mut self,
        core: &mut Core,
        now: Now,
        demand: Demand,
        references: &mut References,
    ) {
        let is_changing = demand.is_changing_hands;
        if std::mem::replace(&mut self.was_changing_hands, is_changing) || is_changing {
            self.awaited = core.raft.last_index();
        }
        let log = (core.raft.last_index(), demand.is_idle.then(|| core.raft.commit_index()));
        if std::mem::replace(&mut self.seen_log, log) != log {
            self.look_at_all();
        }
        let due = std::mem::take(&mut self.due);
        if due.is_empty() {
            return;
        }
        let streaming = core
            .raft
            .all_progress()
            .filter(|&(id, it)| id != core.id && it.flow == Flow::Streaming);
        let streaming: smallvec::SmallVec<[ReplicaId; 8]> = streaming.map(|(id, _)| id).collect();
        self.windows.retain(|id, _| streaming.contains(id));
        let is_awaited = is_changing || self.awaited > core.raft.commit_index();
        for id in streaming.into_iter().filter(|id| due.contains(id.region())) {
            let is_needed = demand.is_lagging && !self.has_majority_ahead_of(core, now, id);
            let demand = Demand { is_urgent: demand.is_urgent || is_needed, ..demand };
            let window = self.windows.entry(id).or_insert_with(|| Window::new(core, now));
            if is_awaited || window.detour_to.is_some() {
                window.choose_lane(core, id, now, self.awaited);
            }
            if !window.send(core, id, now, demand, references) {
                self.look_at(id);
            }
        }
        references.forget_through(core.raft.last_index());
    }

    /// Call it when a follower has been heard from.
    pub fn look_at(&mut self, follower: ReplicaId) {
        self.due = self.due.with(follower.region());
    }

    /// Call it on each tick, for the windows' timers.
    pub fn look_at_all(&mut self) {
        self.due = Regions::all(MAX_REGIONS);
    }

    /// A follower cannot restore an entry that comes after this index.
    pub fn handle_missed_record(
        &mut self,
        core: &mut Core,
        now: Now,
        from: ReplicaId,
        after: Index,
    ) {
        // Within that time, all that was abridged has been sent again already.
        if let Some(Window { whole_us, .. }) = self.windows.get_mut(&from)
            && now.mono_us >= whole_us.end
            && core.raft.progress(from).is_some_and(|it| it.flow == Flow::Streaming)
        {
            let (least_us, most_us) = WHOLE_FOR_US;
            let goes_on = now.mono_us < whole_us.end + core.settings.election_timeout_us;
            let doubled_us = if goes_on { 2 * (whole_us.end - whole_us.start) } else { 0 };
            *whole_us = now.mono_us..now.mono_us + doubled_us.clamp(least_us, most_us);
            core.raft.rewind(from, after);
        }
    }

    /// How much of the log the slowest follower has, of those that have confirmed some of it
    /// lately.
    pub fn slowest_working_follower(&self, core: &Core, now: Now) -> Option<Index> {
        self.working(core, now).map(|(_, matched)| matched).min()
    }

    /// Whether enough voters are further on than `follower` for the log to commit without it.
    fn has_majority_ahead_of(&self, core: &Core, now: Now, follower: ReplicaId) -> bool {
        let members = &core.committed.members;
        let its_matched = core.raft.progress(follower).map_or(0, |it| it.matched);
        let ahead = (self.working(core, now).chain([(core.id, core.raft.persisted_index())]))
            .filter(|(id, matched)| *matched > its_matched && members.voters.contains(id));
        members.outgoing.is_empty() && ahead.count() >= majority(members.voters.len())
    }

    /// The followers that have lately confirmed some of the log, each with how much it has.
    fn working(&self, core: &Core, now: Now) -> impl Iterator<Item = (ReplicaId, Index)> {
        let is_recent = move |at_us| now.mono_us < at_us + 2 * core.settings.election_timeout_us;
        let working = self
            .windows
            .iter()
            .filter(move |(_, window)| window.confirmed_at_us.is_some_and(is_recent));
        working.filter_map(|(&id, _)| Some((id, core.raft.progress(id)?.matched)))
    }
}

impl Window {
    fn new(core: &Core, now: Now) -> Window {
        Window {
            in_flight: VecDeque::new(),
            bytes: 0,
            narrowed_to_bytes: None,
            drained_bytes: 0,
            sent_at_us: 0,
            sent_commit: 0,
            confirmed_at_us: None,
            catch_up: CatchUpRate::new(now, core.raft.log().appended_bytes()),
            whole_us: 0..0,
            detour_to: None,
        }
    }

    /// Begins or ends the detour for the entries up to `awaited`.
    fn choose_lane(&mut self, core: &mut Core, to: ReplicaId, now: Now, awaited: Index) {
        let Progress { matched, next, .. } = core.raft.take_over_stream(to);
        // Raft has sent a new leader's first entries by itself.
        if self.in_flight.is_empty() && next > matched + 1 {
            self.in_flight.push_back((next - 1, 0, now.mono_us));
        }
        // That is longer than a round trip, and leaves time for one before a handoff is given up.
        let overdue_us = core.settings.election_timeout_us * 3 / 5;
        let begins = self.detour_to.is_none() && self.is_silent(now, matched, overdue_us);
        let goes_on = (begins || self.detour_to.is_some()) && awaited > matched;
        self.detour_to = goes_on.then_some(awaited);
        if begins && goes_on {
            core.raft.rewind(to, matched);
        }
    }

    /// True if the follower has now been sent the whole log.
    fn send(
        &mut self,
        core: &mut Core,
        to: ReplicaId,
        now: Now,
        demand: Demand,
        references: &mut References,
    ) -> bool {
        let (settings, raft) = (&core.settings, &mut core.raft);
        let Progress { matched, mut next, .. } = raft.take_over_stream(to);
        // Later entries would overtake those on the detour.
        let end = self.detour_to.unwrap_or(raft.last_index());
        // A rejection has moved `next` back, and what lies beyond it will be sent again.
        while let Some((_, bytes, _)) = self.in_flight.pop_back_if(|(last, ..)| *last >= next) {
            self.bytes -= bytes;
        }
        while let Some((_, bytes, sent_us)) =
            self.in_flight.pop_front_if(|(last, ..)| *last <= matched)
        {
            self.catch_up.note_confirmed(now.mono_us - sent_us, bytes);
            self.confirmed_at_us = Some(now.mono_us);
            self.bytes -= bytes;
            self.drained_bytes = (self.drained_bytes + bytes).min(FULL_MESSAGE_BYTES);
            self.narrowed_to_bytes.iter_mut().for_each(|room| *room += bytes / 8);
        }
        self.narrowed_to_bytes.take_if(|room| *room >= settings.in_flight_bytes);
        if self.is_silent(now, matched, settings.election_timeout_us) {
            let room = self.narrowed_to_bytes.map_or(self.bytes, |room| room.min(self.bytes));
            self.narrowed_to_bytes = Some(room.max(settings.in_flight_bytes / 8));
        }
        let room = self.narrowed_to_bytes.unwrap_or(usize::MAX).clamp(1, settings.in_flight_bytes);

        let message_bytes = settings.page_bytes().max(self.drained_bytes) as u64;
        let mut is_compacted = false;
        self.catch_up.earn(settings, now, raft.log().appended_bytes(), demand.is_strained);
        while next <= end && self.bytes < room {
            let is_paced = next <= raft.commit_index() && !demand.is_urgent;
            if is_paced && !self.catch_up.allows_more() {
                self.catch_up.note_backlog(raft.log().stored_bytes_after(next));
                break;
            }
            let page = raft.entries(next, message_bytes);
            is_compacted = matches!(page, Err(Unread::Compacted));
            let Ok(mut entries) = page else { break };
            let last = next + entries.len() as Index - 1;
            let bytes = entries.iter().map(|entry| entry.data.len() + MESSAGE_OVERHEAD).sum();
            if now.mono_us >= self.whole_us.end {
                entries.iter_mut().for_each(|entry| references.abridge(entry, to.region()));
            }
            if !self.append(raft, to, entries, now) {
                is_compacted = true;
                break;
            }
            self.catch_up.spend(if is_paced { bytes } else { 0 });
            self.in_flight.push_back((last, bytes, now.mono_us));
            (self.bytes, next) = (self.bytes + bytes, last + 1);
        }
        if next > raft.last_index() {
            self.drained_bytes = 0;
            self.catch_up.note_caught_up();
        }
        // If the last messages were lost, only another can draw the rejection that tells us so.
        let may_be_lost =
            matched + 1 < next && now.mono_us > self.sent_at_us + settings.election_timeout_us / 2;
        if may_be_lost || demand.is_idle && self.sent_commit < raft.commit_index() {
            is_compacted |= !self.append(raft, to, Vec::new(), now);
        }
        if is_compacted {
            raft.probe(to);
        }
        next > raft.last_index() && !is_compacted
    }

    /// Whether the follower, which has confirmed `matched`, has owed us its word for this long.
    fn is_silent(&self, now: Now, matched: Index, for_us: u64) -> bool {
        let is_long_ago = |at_us| now.mono_us > at_us + for_us;
        self.in_flight.front().is_some_and(|&(last, _, at_us)| last > matched && is_long_ago(at_us))
            && self.confirmed_at_us.is_none_or(is_long_ago)
    }

    /// False if the entry before `entries` is no longer in the log.
    fn append(&mut self, raft: &mut Raft, to: ReplicaId, entries: Vec<Entry>, now: Now) -> bool {
        let is_sent = raft.send_append(to, entries, self.detour_to.is_some());
        if is_sent {
            (self.sent_at_us, self.sent_commit) = (now.mono_us, raft.commit_index());
        }
        is_sent
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::{Host, at, voter};
    use crate::replica::raft::EntryId;

    #[test]
    fn an_overdue_commit_needs_a_follower_that_is_behind_only_if_too_few_others_confirm() {
        let (core, mut sender) = (&mut Host::new().core, Sender::default());
        let end = EntryId { index: core.raft.last_index(), term: core.term() };
        let mut is_spared_after = |region, now| {
            core.raft.confirm_log_end(voter(region), end);
            let window = Window { confirmed_at_us: Some(0), ..Window::new(core, at(0)) };
            sender.windows.insert(voter(region), window);
            sender.has_majority_ahead_of(core, now, voter(4))
        };
        assert_eq!([1, 2, 3].map(|region| is_spared_after(region, at(0))), [false, false, true]);
        assert!(!is_spared_after(3, at(2_000_000)), "the others have stopped confirming");
    }
}
