//! Moves the replies of idle sessions out of the replicated state, into cells of their own.
//!
//! A client that has vanished never says that it has had its replies, so they stay until its
//! session is forgotten. Meanwhile they should not take the room of the sessions that are in use.
//! See [`replies`] for the two places that a reply can be in.

use onetrip_commands::Effects;

use super::CELLS_PER_TICK;
use crate::entry::Op;
use crate::ids::{Index, Now, RequestId};
use crate::replica::Core;
use crate::replica::leader::tail::{Tail, replies};

/// An idle session may keep this much in the state, unless the state is crowded.
const IDLE_REPLY_BYTES: usize = 256;

/// Which sessions count as idle.
#[derive(Default)]
pub struct IdleReplies {
    /// Sessions that have not been used since this entry are idle.
    idle_since: Index,
    /// What that becomes next, and when.
    next_idle_since: Index,
    advance_at_us: u64,
    /// The last look found no more replies to move, so the next can wait until more are idle.
    is_done: bool,
}

impl IdleReplies {
    /// Logs the move of a bounded number of replies. The caller closes the entry.
    pub fn move_to_cells(&mut self, core: &Core, now: Now, tail: &mut Tail) {
        if now.mono_us >= self.advance_at_us {
            self.idle_since = std::mem::replace(&mut self.next_idle_since, core.committed.index);
            (self.advance_at_us, self.is_done) =
                (now.mono_us + core.settings.hold_timeout_us, false);
        }
        if self.is_done {
            return;
        }
        let state = tail.state();
        // Many sessions with little each can fill the state too.
        let is_crowded = state.reply_bytes() > replies::room_bytes(core) / 4;
        let kept_bytes = if is_crowded { 0 } else { IDLE_REPLY_BYTES };
        let (mut ops, mut effects) = (Vec::new(), Effects::new());
        for session in state.sessions_unused_since(self.idle_since) {
            if state.reply_bytes_of(session) <= kept_bytes {
                continue;
            }
            let mut through = None;
            for (seq, reply) in state.replies_of(session).take(CELLS_PER_TICK - effects.len()) {
                effects.push((replies::cell(RequestId { session, seq }), Some(reply.into())));
                through = Some(seq);
            }
            let Some(through) = through else { break };
            ops.push(Op::StoreReplies { session, seqs: 0..=through });
        }
        self.is_done = effects.len() < CELLS_PER_TICK;
        ops.into_iter().for_each(|op| tail.log(core, op));
        tail.log_effects(effects);
    }
}
