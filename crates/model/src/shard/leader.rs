//! A leader that has recovered.

use super::log::{Change, Entry, Kind, Log, Quorum, changes_in, writes_in};
use super::state::{Leader, Read, ReadAnswer, State};
use super::{Break, Shard, Step, Term, Writes};
use crate::{has, members};

impl Shard {
    pub(super) fn leader_steps(&self, state: &State, term: Term, steps: &mut Vec<Step>) {
        let leader = &state.leaders[term];
        let logged = writes_in(&leader.log);
        let is_held = |follows: Writes| follows & !logged != 0;
        for write in members(state.sent & !logged) {
            if !is_held(state.follows[write]) || self.breaks(Break::ExecuteBeforeFollowed) {
                steps.push(Step::Execute { term, write });
            }
        }
        if let Some(change) = self.changes.get(changes_in(&leader.log).count()) {
            let awaited = match change {
                Change::LeaveJoint | Change::Handoff => Some(Change::EnterJoint),
                Change::Alone if !self.breaks(Break::AloneBeforeJointCommits) => {
                    Some(Change::LeaveJoint)
                }
                _ => None,
            };
            if !changes_in(leader.tail()).any(|pending| Some(pending) == awaited) {
                steps.push(Step::LogChange { term });
            }
        }
        for index in usize::from(leader.committed) + 1..=leader.log.len() {
            let later_leaders_agree = state.leaders[term + 1..]
                .iter()
                .all(|later| later.log.starts_with(&leader.log[..index]));
            if usize::from(leader.log[index - 1].term) == term && later_leaders_agree {
                steps.push(Step::Commit { term, index });
            }
        }
        if let Read::Begun(read) = state.read
            && read.term == term
            && read.answer.is_none()
            && !is_held(read.follows)
        {
            steps.push(Step::AnswerRead { term });
        }
    }

    pub(super) fn log_next_change(&self, log: &mut Log, term: Term) {
        let next = self.changes.get(changes_in(log).count());
        log.extend(next.map(|change| Entry::new(term, Kind::Change(*change))));
        if next == Some(&Change::Handoff) && !self.breaks(Break::TransfereeSkipsBarrier) {
            log.push(Entry::new(term, Kind::Barrier));
        }
    }

    pub(super) fn execute(&self, state: &mut State, term: Term, write: usize) {
        let leader = &mut state.leaders[term];
        let request = self.writes[write];
        let conflicts = self.uncommitted_conflicts(leader, request.keys, self.siblings(request));
        let conflict = match self.broken {
            Some(Break::LeaderIgnoresConflicts) => None,
            Some(Break::OnlyFirstConflictCommits) => conflicts.into_iter().min(),
            _ => conflicts.into_iter().max(),
        };
        let is_hasty = self.breaks(Break::FastDuringQuorumChange);
        // A successor's log ends at the commit index or anywhere after it.
        let shortest =
            if is_hasty { leader.log.len() } else { leader.log.len() - leader.tail().len() };
        if self.allows_fast_path(leader) {
            let possible_logs = (shortest..=leader.log.len()).map(|length| &leader.log[..length]);
            let quorums = possible_logs.map(|log| self.quorum(log, request));
            leader.commit_rules[write] =
                quorums.reduce(Quorum::and).map(|quorum| (quorum, conflict.unwrap_or(0)));
        }
        leader.log.push(Entry::new(term, Kind::Write(write as u8)));
    }

    pub(super) fn answer_read(&self, state: &mut State, term: Term) {
        let (Some(request), Read::Begun(read)) = (self.read, &mut state.read) else { return };
        let leader = &mut state.leaders[term];
        let conflicts = !self.uncommitted_conflicts(leader, request.keys, read.own).is_empty()
            && !self.breaks(Break::ReadSeesUncommitted);
        let is_fast = self.allows_fast_path(leader) && !conflicts;
        read.answer = Some(ReadAnswer { index: leader.log.len() as u8, is_fast });
        if !is_fast {
            leader.log.push(Entry::new(term, Kind::Empty));
        }
    }

    /// The index of each. Only the newest write to each key is looked at. If that is the request's
    /// own, the client waits for it to complete, which settles whatever lies before it.
    fn uncommitted_conflicts(&self, leader: &Leader, keys: u8, own: Writes) -> Vec<u8> {
        // A transferee cannot tell which keys the entries before its own have touched.
        let known = leader
            .tail()
            .rsplit(|entry| entry.kind == Kind::Change(Change::Handoff))
            .next()
            .unwrap_or_default();
        let newest = members(keys).filter_map(|key| self.last_write(known, key));
        let position = |write| leader.log.iter().position(|entry| entry.write() == Some(write));
        newest
            .filter(move |&write| !has(own, write))
            .filter_map(position)
            .map(|position| position as u8 + 1)
            .collect()
    }

    fn allows_fast_path(&self, leader: &Leader) -> bool {
        !leader.tail().iter().any(|entry| entry.kind == Kind::Barrier)
            || self.breaks(Break::FastBeforeBarrierCommits)
    }
}
