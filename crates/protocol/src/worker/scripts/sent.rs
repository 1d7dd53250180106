//! The scripts that one worker's sessions have sent, and which replicas hold them.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::{RELIED_ON_US, hash};
use crate::ids::{NodeId, ShardId};
use crate::message::{RequestView, ScriptHash, ToReplica};

/// A shorter source saves nothing, and a longer one would crowd out the others.
const ABRIDGED_BYTES: RangeInclusive<usize> = 24..=128 << 10;
/// An application that writes each script only once fills the tables, and so costs no more hashing.
const MOST_SCRIPTS: usize = 512;
const MOST_BYTES: usize = 1 << 20;
const MOST_STANDINGS: usize = 1 << 15;
const OFFER_AGAIN_US: u64 = 2_000_000;

/// What one node's replica of one shard knows of one script.
#[derive(Clone, Copy, PartialEq)]
enum Standing {
    /// It has had it once. An offer is worth its bytes only for a script that comes again.
    SentOnce,
    Offered {
        at_us: u64,
    },
    Held,
}

#[derive(Default)]
pub struct SentScripts {
    /// Invariant: no two have the same hash.
    hashes: HashMap<Box<[u8]>, ScriptHash>,
    bytes: usize,
    standings: HashMap<(NodeId, ShardId, ScriptHash), Standing>,
    forget_at_us: u64,
}

impl SentScripts {
    /// Gives `send` what is to go to that replica in place of `message`.
    pub fn abridge(
        &mut self,
        (node, shard): (NodeId, ShardId),
        message: ToReplica,
        now_us: u64,
        mut send: impl FnMut(ToReplica),
    ) {
        if let ToReplica::Write { ref request, record, execute } = message
            && let Some(range) = RequestView::find_script(request)
            && let Some(script) = self.hash_of(&request[range.clone()])
        {
            let has_room = self.standings.len() < MOST_STANDINGS;
            match self.standings.get_mut(&(node, shard, script)) {
                Some(Standing::Held) => {
                    let (before, after) =
                        (request.slice(..range.start), request.slice(range.end..));
                    return send(ToReplica::AbridgedWrite {
                        before,
                        script,
                        after,
                        record,
                        execute,
                    });
                }
                Some(Standing::Offered { at_us }) if now_us < *at_us + OFFER_AGAIN_US => {}
                Some(standing) => {
                    *standing = Standing::Offered { at_us: now_us };
                    send(ToReplica::Script { source: request.slice(range) });
                }
                None if has_room => {
                    self.standings.insert((node, shard, script), Standing::SentOnce);
                }
                None => {}
            }
        }
        send(message)
    }

    fn hash_of(&mut self, source: &[u8]) -> Option<ScriptHash> {
        if !ABRIDGED_BYTES.contains(&source.len()) {
            return None;
        }
        if let Some(&script) = self.hashes.get(source) {
            return Some(script);
        }
        let has_room = self.hashes.len() < MOST_SCRIPTS && self.bytes < MOST_BYTES;
        let is_unused = |script: &ScriptHash| !self.hashes.values().any(|it| it == script);
        let script = has_room.then(|| hash(source)).filter(is_unused)?;
        self.bytes += source.len();
        self.hashes.insert(source.into(), script);
        Some(script)
    }

    /// Takes a replica's word. True if writes that relied on an earlier one have been dropped.
    pub fn hear(
        &mut self,
        (node, shard): (NodeId, ShardId),
        script: ScriptHash,
        is_held: bool,
    ) -> bool {
        let key = (node, shard, script);
        match self.standings.get(&key) {
            Some(Standing::Offered { .. }) if is_held => {
                self.standings.insert(key, Standing::Held);
                false
            }
            // Its other sources are probably gone too.
            Some(Standing::Held) if !is_held => {
                self.forget_replica((node, shard));
                true
            }
            _ => false,
        }
    }

    /// That replica's node may have restarted.
    pub fn forget_replica(&mut self, (node, shard): (NodeId, ShardId)) {
        self.hashes.values().for_each(|&script| _ = self.standings.remove(&(node, shard, script)));
    }

    pub fn tick(&mut self, now_us: u64) {
        if now_us >= self.forget_at_us {
            *self = SentScripts { forget_at_us: now_us + RELIED_ON_US, ..SentScripts::default() };
        }
    }
}
