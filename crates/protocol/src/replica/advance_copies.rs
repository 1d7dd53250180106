//! Lets a candidate collect its clients' oldest requests while it collects its votes.
//!
//! A client that heard of a new leader only from that leader would lose a round trip. So a
//! candidate announces its [`Candidacy`], and each client sends it *advance copies*. The winner
//! runs them as if they had arrived just then. Clients still send everything again once they have
//! its view, so any copy may be dropped.
//!
//! A copy's deadline is by the candidate's clock, which is the term's only if that very run of that
//! replica wins it. Invariant: nobody else runs the copy, and no witness records it.

use bytes::Bytes;

use super::raft::Role;
use super::{Carried, Context, Core, Replica, Task};
use crate::codec;
use crate::ids::{ClientId, Term};
use crate::message::{Campaign, Candidacy, ClientBody, ToReplica};
use crate::sabotage::{Break, broken};
use crate::version::Version;

/// The copies that wait for the end of an election.
#[derive(Default)]
pub struct AdvanceCopies {
    term: Term,
    /// Each is an encoded [`ToReplica`].
    waiting: Vec<(ClientId, Bytes)>,
    bytes: usize,
}

fn campaign_of(core: &Core) -> Campaign {
    Campaign { term: core.term(), run: core.standing.nonce() }
}

impl AdvanceCopies {
    /// Call it as we ask for real votes.
    pub fn invite(&mut self, core: &Core, cx: &mut Context) {
        *self = AdvanceCopies { term: core.term(), ..AdvanceCopies::default() };
        if core.settings.version.has(Version::V0_7) && cx.now.knows_date() {
            let (clock_ms, date_ms) = (core.clock(cx.now).ms, cx.now.wall_ms);
            let candidacy = Candidacy { campaign: campaign_of(core), clock_ms, date_ms };
            cx.out.tasks.push(Task::Announce(ClientBody::Candidacy(candidacy)));
        }
    }

    /// Drops those of an election that we have lost.
    pub fn tick(&mut self, core: &Core) {
        if core.raft.role() != Role::Candidate {
            *self = AdvanceCopies::default();
        }
    }
}

impl Replica {
    /// Takes a copy that was sent for `campaign`.
    pub(super) fn handle_advance_copy(
        &mut self,
        cx: &mut Context,
        from: ClientId,
        campaign: Campaign,
        message: &[u8],
    ) {
        let (core, copies) = (&self.core, &mut self.advance_copies);
        if campaign == campaign_of(core) && copies.bytes < core.settings.tail_bytes / 8 {
            (copies.term, copies.bytes) = (campaign.term, copies.bytes + message.len());
            copies.waiting.push((from, Bytes::copy_from_slice(message)));
            self.run_advance_copies(cx);
        }
    }

    /// Runs those that wait, if we have won their term. A leader that was handed it has not.
    pub(super) fn run_advance_copies(&mut self, cx: &mut Context) {
        let term = self.advance_copies.term;
        let has_won = self.roll_call.has_won(term) || broken(Break::TransfereeRunsAdvanceCopy);
        if !(has_won && self.leader_epoch().is_some_and(|epoch| epoch.term == term)) {
            return;
        }
        for (from, message) in std::mem::take(&mut self.advance_copies).waiting {
            use ToReplica::{Read, ReadersRead, ReadersWrite, Write};
            if let Ok(
                message @ (Write { record: false, .. }
                | ReadersWrite { record: false, .. }
                | Read { .. }
                | ReadersRead { .. }),
            ) = codec::decode::<ToReplica<&[u8]>>(&message)
            {
                let carried = &mut Carried::by(&message);
                self.handle_client(cx, from, message, carried);
            }
        }
    }
}
