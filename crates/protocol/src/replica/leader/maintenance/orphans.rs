//! Runs the writes that reached a witness but not the leader, because their client died.
//!
//! A witness drops a record only when the write is committed, and until then it refuses other
//! sessions' writes to the same keys. So it reports old records to the leader, which fetches them
//! and runs them as if their clients had sent them.
//!
//! An orphan that may not run has its session closed instead. That must wait for the barrier, since
//! a completed write of that session may have yet to be replayed.

use bytes::Bytes;

use crate::codec;
use crate::entry::Op;
use crate::ids::{Regions, ReplicaId, RequestId};
use crate::message::{Class, PeerBody, Request};
use crate::replica::leader::parked::{Work, Write};
use crate::replica::leader::phase::Phase;
use crate::replica::leader::pipeline::{Pipeline, refuses_session};
use crate::replica::leader::tail::Tail;
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};

/// Asks the witness `from` for those of its orphans that are not logged. If it is our own witness,
/// they are returned at once.
pub fn fetch(
    core: &Core,
    cx: &mut Context,
    phase: &Phase,
    tail: &Tail,
    from: ReplicaId,
    mut ids: Vec<RequestId>,
) -> Vec<Bytes> {
    ids.retain(|&id| tail.state().is_new(id));
    if !ids.is_empty()
        && (super::may_run(core, cx.now, phase, tail) || broken(Break::OrphansBeforeBarrier))
    {
        let (term, max_bytes) = (core.term(), core.settings.page_bytes());
        if from == core.id {
            return core.witness.bodies(term, &ids, max_bytes);
        }
        core.tell_peer(cx, from, PeerBody::FetchRecords { term, of_term: term, ids, max_bytes });
    }
    Vec::new()
}

/// Runs the orphans with these bodies.
pub fn adopt(pipeline: &mut Pipeline, bodies: &[Bytes]) {
    for request in bodies.iter().filter_map(|body| codec::decode::<Request>(body).ok()) {
        // A full log would refuse it, and that would slow down a client which has sent nothing.
        let tail = &pipeline.shard.tail;
        if !tail.state().is_new(request.id) || tail.is_full(pipeline.core) {
            continue;
        }
        // A record does not say whose it is, so a read may be a reader's.
        let class = if request.command.read_only { Class::Readers } else { Class::Plain };
        let (now, session) = (pipeline.cx.now, request.id.session);
        if refuses_session(pipeline.core, tail, session, class) {
            // If it were only refused, its record would stay, and keep all later ones on the disk.
            pipeline.shard.tail.log(pipeline.core, Op::CloseSession(session));
            pipeline.shard.tail.close_by(pipeline.core, now, 0);
            pipeline.shard.parked.wake_session(session);
        } else {
            pipeline.admit(Work::Write(Write { class, ..Write::new(request, Regions::NONE) }));
        }
    }
}
