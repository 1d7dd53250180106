//! Keeps a send under ONCE from running after its token may have been dropped.
//!
//! A send can be held up for any length of time, in a paused node, a witness or a socket, while the
//! application repeats it elsewhere. Once the repeat's token has gone, the first send would run as
//! if it were new. So every send has a *stamp*: an age that the token's shard had reached when the
//! send was made. A send is *late*, and is refused, once that shard has dropped a token whose life
//! ended at its stamp or after it. A token is kept for a *grace* beyond its life, so that this does
//! not happen to sends that are merely under way.
//!
//! The age never gains on the true time. So if the application makes all its sends within the
//! token's life of the first, that life ends no earlier than any of their stamps. This holds even
//! if the sends ask for different lives, and so have different graces.
//!
//! Lateness goes by the drops and not by the present age, because nothing is dropped before a new
//! leader's barrier. A write that has completed is therefore not late when it is replayed.

use bytes::Bytes;

use crate::header::{Header, option};
use crate::lua::Allowance;
use crate::wire::Reader;
use crate::{Cells, Command, Key, scratch};

/// Why a late send was refused.
pub const REFUSAL: &str = "this send was held up for so long that its ONCE token may be gone";

/// No store has this cell. A leader shows in it the latest age at which a dropped token's life
/// ended.
pub const DROPPED_CELL: &[u8] = b"\0dropped";

/// A stamp has a fixed size, so that it can be set without copying the program.
pub(crate) const STAMP_BYTES: usize = 6;
/// The stamp of a command that no client has taken yet. No shard gets so old.
pub(crate) const UNSTAMPED: [u8; STAMP_BYTES] = [0xff; STAMP_BYTES];

const MIN_GRACE_MS: u64 = 4_000;
const MAX_GRACE_MS: u64 = 60_000;

/// How long to keep a token that may be repeated for `life_ms`.
pub fn kept_ms(life_ms: u64) -> u64 {
    life_ms.saturating_add((life_ms / 2).clamp(MIN_GRACE_MS, MAX_GRACE_MS))
}

/// How much of [`kept_ms`] is the grace.
pub fn grace_ms(kept_ms: u64) -> u64 {
    (kept_ms / 3).clamp(MIN_GRACE_MS, MAX_GRACE_MS)
}

/// The age at which a token's life ends, if it is kept for `kept_ms`, until the age `due_ms`.
pub fn life_end_ms(due_ms: u64, kept_ms: u64) -> u64 {
    due_ms.saturating_sub(grace_ms(kept_ms))
}

/// The value of the [`DROPPED_CELL`].
pub fn dropped_value(life_end_ms: u64) -> Option<Bytes> {
    (life_end_ms > 0).then(|| scratch::copy(&life_end_ms.to_be_bytes()))
}

/// Whether a send with this stamp must be refused. The caller must then do so.
pub(crate) fn refuses(stamp_ms: Option<u64>, cells: &dyn Cells, allowance: &mut Allowance) -> bool {
    let is_late = stamp_ms.is_some_and(|stamp_ms| {
        cells.get(DROPPED_CELL).is_some_and(|life_end_ms| number(&life_end_ms) >= stamp_ms)
    });
    // A successor may lack the drop, and would then run the send.
    if is_late {
        allowance.insist_on_the_log();
    }
    is_late
}

fn number(big_endian: &[u8]) -> u64 {
    big_endian.iter().fold(0, |number, &byte| number << 8 | u64::from(byte))
}

impl Command {
    /// If it is a user's request under ONCE: its token, and that token's grace.
    pub fn token_and_grace_ms(&self) -> Option<(&Key, u64)> {
        let (kept_ms, _) = self.find_stamp()?;
        Some((self.keys.last()?, grace_ms(kept_ms)))
    }

    /// Its stamp, if it is a user's request under ONCE.
    pub fn stamp_ms(&self) -> Option<u64> {
        self.find_stamp().map(|(_, at)| number(&self.program[at..at + STAMP_BYTES]))
    }

    /// Stamps a user's request under ONCE.
    pub fn set_stamp(&mut self, stamp_ms: u64) {
        let (_, at) = self.find_stamp().expect("it has a token");
        let stamp = stamp_ms.min(number(&UNSTAMPED)).to_be_bytes();
        let mut program = Vec::from(std::mem::take(&mut self.program));
        program[at..at + STAMP_BYTES].copy_from_slice(&stamp[stamp.len() - STAMP_BYTES..]);
        self.program = program.into();
    }

    /// How long its token is kept, and where in the program its stamp is.
    fn find_stamp(&self) -> Option<(u64, usize)> {
        let mut reader = Reader(&self.program);
        Header::read(&mut reader).filter(|header| header.has(option::HAS_TOKEN))?;
        let (kept_ms, at) = (reader.number()?, self.program.len() - reader.0.len());
        reader.take(STAMP_BYTES).map(|_| (kept_ms, at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_grace_leaves_a_token_its_whole_life() {
        for life_ms in (0..200_000).chain([600_000, 30 * 86_400_000]) {
            let kept_ms = kept_ms(life_ms);
            assert!(kept_ms - grace_ms(kept_ms) >= life_ms, "{life_ms}");
        }
    }
}
