//! Checks what a native client sends, before any shard sees it.
//!
//! Such a client talks to replicas directly, so nothing that its library checks can be relied on.
//! The cluster's own gateways have checked their users already, and skip this.

use onetrip_commands::Command;
use onetrip_commands::transaction::Step;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, Seq, SessionId, ShardId};
use onetrip_protocol::message::{Request, ToReplica};

use crate::frame::MIN_ITEM_HEADER_BYTES;
use crate::link::FRAME_TARGET_BYTES;
use crate::{Access, Error, Frame};

/// Far beyond any honest count or time, and far enough from 2^64 that sums of them cannot overflow.
const MAX_NUMBER: u64 = 1 << 56;

/// An origin names another client's session, so only nodes may send one.
const FORWARDED: &str = "a request that claims to be forwarded";

impl Access {
    /// Whether `client`, at this level, may run `command`, or else what is wrong with it.
    ///
    /// A user's command must be on [the list](Command::screen), which has no write that claims to
    /// be a read. Nor may it be a step of another client's transaction, which it could tear.
    pub fn allows(self, client: ClientId, command: &Command) -> Result<(), &'static str> {
        if self < Access::ReadWrite && !command.read_only {
            Err("a write by a read-only user")
        } else if self < Access::Member {
            command.screen()?;
            let is_own = Step::names_only_attempts_of(command, client);
            is_own.then_some(()).ok_or("a step of another client's transaction")
        } else {
            Ok(())
        }
    }
}

pub(crate) struct Validator {
    pub client: ClientId,
    pub access: Access,
    pub shards: u16,
    pub regions: usize,
}

impl Validator {
    /// No honest client fails this, so the caller should hang up on one that does.
    pub fn check(&self, frame: &Frame) -> Result<(), Error> {
        let mut earlier_bytes = 0;
        for (shard, message) in frame.slices() {
            // A shard's thread takes a frame whole, so one of countless short messages would hold
            // it up.
            require(earlier_bytes <= 2 * FRAME_TARGET_BYTES, "a frame that should have been cut")?;
            earlier_bytes += MIN_ITEM_HEADER_BYTES + message.len();
            require(shard < self.shards, "a message for a shard that does not exist")?;
            match codec::decode::<ToReplica<&[u8]>>(message)? {
                ToReplica::Write { request, .. } | ToReplica::ReadersWrite { request, .. } => {
                    let Request { id, completed_below, follows, region, origin, command } =
                        codec::decode::<Request>(request)?;
                    require(origin.is_none(), FORWARDED)?;
                    require(
                        completed_below <= id.seq && usize::from(region) < self.regions,
                        "an impossible write",
                    )?;
                    require(!command.keys.is_empty(), "a write with no keys")?;
                    self.check_request(shard, id.session, id.seq, &follows, &command)?;
                }
                ToReplica::Read { read, .. } | ToReplica::ReadersRead { read, .. } => {
                    require(read.origin.is_none(), FORWARDED)?;
                    require(read.command.read_only, "a write as a read")?;
                    self.check_request(
                        shard,
                        read.session,
                        read.began_at,
                        &read.follows,
                        &read.command,
                    )?;
                }
                ToReplica::Probe { .. }
                | ToReplica::AskView
                | ToReplica::AskDate { .. }
                | ToReplica::AskAge => {}
            }
        }
        Ok(())
    }

    fn check_request(
        &self,
        shard: ShardId,
        session: SessionId,
        seq: Seq,
        follows: &[Seq],
        command: &Command,
    ) -> Result<(), Error> {
        require(session.client == self.client, "a request in another client's name")?;
        let in_range = (1..MAX_NUMBER).contains(&seq) && session.born_ms < MAX_NUMBER;
        require(in_range && follows.iter().all(|&earlier| earlier < seq), "impossible numbers")?;
        let keys = &command.keys;
        require(follows.len() <= keys.len(), "more writes to follow than keys")?;
        require(keys.is_sorted_by(|left, right| left < right), "keys out of order")?;
        require(keys.iter().all(|key| key.shard(self.shards) == shard), "a key of another shard")?;
        self.access.allows(self.client, command).map_err(Error::Forbidden)
    }
}

fn require(holds: bool, otherwise: &'static str) -> Result<(), Error> {
    if holds { Ok(()) } else { Err(Error::Forbidden(otherwise)) }
}
