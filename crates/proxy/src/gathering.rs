//! Waits a moment for the rest of a pipeline that a library writes in pieces.
//!
//! A command cannot follow an earlier one on its tag until that is answered, unless both are in one
//! batch. So a piece that comes just too late costs a round trip between regions.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// The timer rounds this up to about a millisecond.
const QUIET_FOR: Duration = Duration::from_micros(200);
const LONGEST_WAIT: Duration = Duration::from_millis(20);
/// Libraries write a long pipeline in pieces of at least this size.
const PIECE_BYTES: usize = 4 << 10;
/// Others write each command by itself. That shows when one has to stay behind so recent a one,
const JUST_BEFORE: Duration = Duration::from_millis(2);
/// and so many of the connection's next batches then wait.
const WAITS_AFTER_A_MISS: u32 = 32;

/// The commands that have come in one go.
#[derive(Default)]
pub struct Piece {
    pub commands: usize,
    pub bytes: usize,
    /// When the latest command of an earlier piece came that one of them must stay behind.
    pub predecessor_at: Option<Instant>,
    /// A further one has begun to come.
    pub is_cut: bool,
}

#[derive(Default)]
pub struct Gathering {
    /// Since when it waits, and until when.
    wait: Option<(Instant, Pin<Box<Sleep>>)>,
    waits_left: u32,
}

impl Gathering {
    /// Takes a piece. `has_ready` says whether some batch could begin now.
    pub fn note(&mut self, piece: &Piece, has_ready: bool, now: Instant) {
        if piece.predecessor_at.is_some_and(|at| now - at < JUST_BEFORE) {
            self.waits_left = WAITS_AFTER_A_MISS;
        }
        let is_long = piece.is_cut || piece.commands > 1 && piece.bytes >= PIECE_BYTES;
        match &mut self.wait {
            Some((since, timer)) if piece.bytes >= PIECE_BYTES && now - *since < LONGEST_WAIT => {
                timer.as_mut().reset(now + QUIET_FOR)
            }
            None if has_ready && (is_long || self.waits_left > 0) => {
                self.waits_left = self.waits_left.saturating_sub(1);
                self.wait = Some((now, Box::pin(sleep_until(now + QUIET_FOR))));
            }
            _ => {}
        }
    }

    /// Whether the batches that are ready should begin now.
    pub fn is_over(&mut self, cx: &mut Context) -> bool {
        self.wait.take_if(|(_, timer)| timer.as_mut().poll(cx).is_ready());
        self.wait.is_none()
    }
}
