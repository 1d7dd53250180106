//! The leader's part in a restore: while the shard's gate is shut, no user's command runs.
//! A gate that is shut for one tag goes by the same rules, but refuses only commands on that tag.
//!
//! A change of the gate names none of the keys that it bears on, so no witness can order it among
//! other requests. The log does:
//!
//! - From when the gate is shut until its opening is committed, nothing takes the fast path. So a
//!   refusal is never replayed as a write, and no completed write is refused in a replay.
//! - A new leader runs the gate's commands only once the whole backlog is replayed. So a write that
//!   completed before the gate was shut is there to be found by the restore.

use bytes::Bytes;
use onetrip_commands::Command;
use onetrip_commands::restore::{Gate, GateState};
use onetrip_commands::transaction::{Step, StepReply};

use crate::ids::Index;
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};

/// The shard's gate as of the end of the log. It is kept here so that requests need not read its
/// cell.
#[derive(Default)]
pub struct Gatekeeper {
    state: GateState,
    /// The entry in which this leader last changed it.
    changed_at: Index,
}

impl Gatekeeper {
    /// Reads the gate's cell, which may have changed in entry `index`. Returns whether it has.
    pub fn refresh(&mut self, cx: &Context, tail: &Tail, index: Index) -> bool {
        cx.store.allow_disk_reads(true);
        let state = GateState::of(&tail.over(cx.store));
        let has_changed = state != self.state;
        if has_changed {
            *self = Gatekeeper { state, changed_at: index };
        }
        has_changed
    }

    /// Whether `command` must be refused.
    pub fn turns_away(&self, command: &Command) -> bool {
        self.state.turns_away(command)
    }

    /// The reply to such a command. A chain's step is told which tag is the cause.
    pub fn refusal(&self, command: &Command) -> Bytes {
        match self.state {
            GateState::TagClosed(tag)
                if Step::heading(command).is_some_and(|it| it.id.is_for_pipelines())
                    && let Some(key) = command.keys.iter().find(|key| tag.is(key.tag())) =>
            {
                StepReply::Closed(key.clone()).encode()
            }
            _ => Gate::refusal(),
        }
    }

    /// Whether the gate is open, and will be for any later leader too.
    pub fn allows_fast_path(&self, core: &Core) -> bool {
        self.state.is_open_to_all()
            && (self.changed_at <= core.committed.index || broken(Break::FastBehindGate))
    }

    /// Whether keys may be there in part. No sweep may touch them, since the rest would follow.
    pub fn is_incomplete(&self) -> bool {
        self.state.is_incomplete()
    }
}
