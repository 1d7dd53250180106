//! Sends a candidate the oldest requests, so that it has them when it wins.
//!
//! That spares them a round trip. It changes nothing here: the client counts no answer until it has
//! the winner's view, and then sends every request again as usual. `replica/advance_copies.rs` has
//! the candidate's part.

use super::pending::Kind;
use super::users::class_of;
use super::{Outbox, ShardClient};
use crate::codec;
use crate::credits::cost;
use crate::ids::{NodeId, Now, Regions};
use crate::message::{Candidacy, Execute, ToReplica};

/// The copies take no credit, so a session's cost no more than this in all. Under a heavy load the
/// rest would wait for the new leader's processors anyway.
const MOST_COST: u64 = 64 << 10;

impl<T> ShardClient<T> {
    /// The replica on `node` has announced its candidacy.
    pub(super) fn prepare_for(
        &mut self,
        now: Now,
        node: NodeId,
        Candidacy { campaign, clock_ms, date_ms }: Candidacy,
        out: &mut Outbox<T>,
    ) {
        let view = self.view.as_ref().map(|it| it.version);
        let Some(view) = view.filter(|it| it.term < campaign.term) else { return };
        // Its view would reach us at once, but the requests would then be held for a round trip.
        if Some(node) == self.settings.own_node {
            return self.hold_all(out);
        }
        let mut clock = self.leader_clock.clone();
        clock.hear(now, (campaign.term, clock_ms), date_ms, self.settings.timeout_us());
        let mut requests = Vec::from_iter(self.pending.iter().filter(|(_, it)| !it.is_unsent));
        requests.sort_unstable_by_key(|&(id, it)| (it.began_us, id));
        let mut spent = 0;
        for (_, pending) in requests {
            spent += cost(pending.request.len());
            let message = match &pending.kind {
                _ if spent > MOST_COST => break,
                Kind::Write { deadline, .. } => {
                    let request = deadline.for_candidate(now, &clock, &pending.request);
                    let execute = Some(Execute { view, witnesses: Regions::NONE });
                    ToReplica::Write { request, record: false, execute }
                }
                Kind::Read { .. } => ToReplica::Read { read: pending.request.clone(), view },
            };
            let message = codec::encode(&message.in_class(class_of(pending.stream)));
            out.to_nodes.push((node, ToReplica::ForCandidate { campaign, message }));
        }
    }
}
