//! The [`View`]: what clients are told of the leader, the voters and each home's witnesses.
//!
//! It is part of the replicated state, and takes effect as soon as it is logged. Every reply names
//! the view that it was given in, so a client never counts answers by another view's quorums.

use std::sync::Arc;

use crate::entry::Op;
use crate::ids::{ClientId, Index, MAX_REGIONS, Now, Regions};
use crate::message::{ClientBody, View, ViewVersion};
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core, Task};
use crate::state::State;

/// The view at the end of the log, and which of its changes may be uncommitted.
pub struct Views {
    current: Arc<View>,
    must_announce: bool,
    /// By home region: the entry in which this leader last changed its witnesses, and all that it
    /// has had since a change was last committed. Only those beyond the commit index mean anything.
    former_witnesses: [(Index, Regions); MAX_REGIONS],
}

impl Views {
    /// The view of a leader that has yet to log its barrier. It is announced all the same, so that
    /// clients send their requests again at once, and those wait here for recovery to end.
    pub fn new(core: &Core, now: Now, state: &State) -> Views {
        let current = view_of(core, now, state, ViewVersion { term: core.term(), index: None });
        Views { current, must_announce: true, former_witnesses: [(0, Regions::NONE); MAX_REGIONS] }
    }

    /// The view at the end of the log.
    pub fn current(&self) -> &Arc<View> {
        &self.current
    }

    /// The version of that view.
    pub fn version(&self) -> ViewVersion {
        self.current.version
    }

    /// Logs a change that clients must know of, and returns its entry. The entry is closed at once,
    /// so that no two views have the same version.
    pub fn log_change(&mut self, core: &mut Core, now: Now, tail: &mut Tail, op: Op) -> Index {
        let index = tail.open_index(core);
        let version = ViewVersion { term: core.term(), index: Some(index) };
        assert!(version > self.version(), "clients keep the view with the highest version");
        if let Op::NameWitnesses { home, .. } = op {
            let earlier = self.former_witnesses(Regions::NONE.with(home), core.committed.index);
            let former = earlier.union(tail.state().witnesses_of(home));
            self.former_witnesses[usize::from(home)] = (index, former);
        }
        tail.log(core, op);
        tail.close(core, now);
        (self.current, self.must_announce) = (view_of(core, now, tail.state(), version), true);
        index
    }

    /// The witnesses that `homes` had before the changes that lie beyond `committed`. A successor
    /// may lack those changes. It is empty if there are none.
    pub fn former_witnesses(&self, homes: Regions, committed: Index) -> Regions {
        let changes = homes.iter().map(|home| self.former_witnesses[usize::from(home)]);
        let uncommitted = changes.filter(|&(index, _)| index > committed);
        uncommitted.fold(Regions::NONE, |all, (_, former)| all.union(former))
    }

    /// Sends the view to a client that `has` another.
    pub fn update_client(
        &mut self,
        core: &Core,
        cx: &mut Context,
        client: ClientId,
        has: ViewVersion,
    ) {
        if has != self.version() {
            self.tell(core, cx, client);
        }
    }

    /// Sends the view to a client.
    pub fn tell(&mut self, core: &Core, cx: &mut Context, client: ClientId) {
        self.read_clock(core, cx.now);
        core.tell_client(cx, client, ClientBody::View(self.current.clone()));
    }

    /// Puts the present time in the view.
    pub fn read_clock(&mut self, core: &Core, now: Now) {
        let view = Arc::make_mut(&mut self.current);
        (view.clock_ms, view.date_ms) = (core.clock(now).ms, now.wall_ms);
    }

    /// Has the view announced at the next flush, though it has not changed.
    pub fn announce_again(&mut self) {
        self.must_announce = true;
    }

    /// Sends the view to all connected clients, unless they have been sent it already.
    pub fn announce_if_due(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.must_announce) {
            cx.out.tasks.push(Task::Announce(ClientBody::View(self.current.clone())));
        }
    }
}

fn view_of(core: &Core, now: Now, state: &State, version: ViewVersion) -> Arc<View> {
    let (voters, witnesses) = (state.voters.clone(), state.witnesses.clone());
    let (incoming, clock_ms, date_ms) = (state.incoming, core.clock(now).ms, now.wall_ms);
    Arc::new(View { version, leader: core.id, voters, incoming, witnesses, clock_ms, date_ms })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replica::leader::testing::{Host, at};

    #[test]
    fn a_home_keeps_all_its_former_witnesses_until_their_change_is_committed() {
        let core = &mut Host::new().core;
        let mut tail = Tail::inherit(core, at(0));
        let (mut views, first) = (Views::new(core, at(0), tail.state()), tail.state().witnesses[1]);
        let (second, third) = (Regions(0b11010), Regions(0b10011));
        let [_, index] = [second, third].map(|witnesses| {
            views.log_change(core, at(0), &mut tail, Op::NameWitnesses { home: 1, witnesses })
        });
        assert_eq!((views.version().index, views.current().witnesses[1]), (Some(index), third));
        assert_eq!(views.former_witnesses(Regions::all(2), index - 2), first.union(second));
        assert_eq!(views.former_witnesses(Regions::all(1), index - 2), Regions::NONE);
        assert_eq!(views.former_witnesses(Regions::all(2), index), Regions::NONE);
    }
}
