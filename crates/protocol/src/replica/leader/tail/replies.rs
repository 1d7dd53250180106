//! Where a write's reply is kept, in case its client asks again.
//!
//! A reply must be kept until its client says that it has had it, which a client that has vanished
//! never does. The replicated [`State`] is in memory, and is rewritten whole with each apply batch.
//! That is the cheapest place for the usual reply, which is short and soon dropped, but it has room
//! for only so many. Any other goes in a cell of its own, which is written once, and read only to
//! answer a repeat.
//!
//! The leader alone decides, and logs what it decided. So nodes need not agree on the bounds here.

use bytes::Bytes;
use onetrip_commands::{Cell, Cells, Effects};

use super::Tail;
use crate::entry::Op;
use crate::ids::{RequestId, Seq, SessionId};
use crate::replica::{Core, Store};
use crate::state::{State, reply_cost};

const MAX_REPLY_BYTES: usize = 4 << 20;
/// A write stores at most one reply, and deletes up to this many, so deleting outruns storing.
const DELETES_PER_WRITE: usize = 4;

/// The cell for the reply of write `id`.
pub fn cell(RequestId { session, seq }: RequestId) -> Cell {
    let [client, born_ms, seq] = [session.client, session.born_ms, seq].map(u64::to_be_bytes);
    [&b"\0reply"[..], &client, &born_ms, &seq].concat()
}

/// The state's room for all sessions' replies together. One session may have a quarter of it.
pub fn room_bytes(core: &Core) -> usize {
    (core.settings.tail_bytes / 2).min(MAX_REPLY_BYTES)
}

fn has_room(core: &Core, state: &State, session: SessionId, reply: &Bytes) -> bool {
    let (room_bytes, total_bytes) = (room_bytes(core), state.reply_bytes() + reply_cost(reply));
    total_bytes <= room_bytes / 4
        || total_bytes <= room_bytes
            && state.reply_bytes_of(session) + reply_cost(reply) <= room_bytes / 4
}

/// Logs that write `id` ran, with its reply in the state or else in a cell.
pub fn log(core: &Core, tail: &mut Tail, id: RequestId, completed_below: Seq, reply: Bytes) {
    if has_room(core, tail.state(), id.session, &reply) {
        tail.log(core, Op::Write { id, completed_below, reply: reply.into() });
    } else {
        tail.log(core, Op::Write { id, completed_below, reply: Default::default() });
        // A replay can come after a later write that declared it complete, and needs no reply then.
        if tail.state().holds_reply(id) {
            tail.log(core, Op::StoreReplies { session: id.session, seqs: id.seq..=id.seq });
            tail.log_effects(vec![(cell(id), Some(reply))]);
        }
    }
    delete_needless(core, tail, DELETES_PER_WRITE);
}

/// The reply of a write that the state says is stored. Repeats are rare, so this may wait for the
/// disk.
pub fn read_stored(tail: &Tail, store: &dyn Store, id: RequestId) -> Bytes {
    store.allow_disk_reads(true);
    tail.over(store).get(&cell(id)).expect("the cell is logged with the state's note of it")
}

/// Logs the deletion of up to `most` stored replies that nobody can ask for any more.
pub fn delete_needless(core: &Core, tail: &mut Tail, most: usize) {
    if tail.state().runs() == 0 {
        return;
    }
    let needless = tail.state().needless_replies().take(most);
    let effects: Effects = needless.map(|id| (cell(id), None)).collect();
    if !effects.is_empty() {
        tail.log(core, Op::DeleteReplies { count: effects.len() });
        tail.log_effects(effects);
    }
}

#[test]
fn pins_stored_replies() {
    let mut pins = onetrip_pins::Pins::new("stored-replies", &[onetrip_pins::DATA]);
    let session = SessionId { client: 1, born_ms: 2 };
    pins.constant("cell", cell(RequestId { session, seq: 3 }));
    pins.check();
}
