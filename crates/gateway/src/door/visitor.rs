//! What a connection remembers of its visits to the door.

use std::time::Duration;

use onetrip_driver::{Need, Uptime};

use super::{TURN_COMMANDS, Verdict};

/// Longer than any round trip, and shorter than the backlog that a shard's sessions hold.
const PROMPT_WITHIN: Duration = Duration::from_millis(500);

/// A command is known by the ticket of its reply.
#[derive(Default)]
pub struct Visitor {
    /// Its last command was told to wait in a line.
    pub was_in_line: bool,
    /// Its last command on data was refused.
    pub was_refused: bool,
    turn_left: usize,
    /// A command that is being timed, and when it passed.
    timed: Option<(u64, Uptime)>,
    /// The last of those was answered in [`PROMPT_WITHIN`].
    was_prompt: bool,
}

impl Visitor {
    pub fn note(&mut self, verdict: &Verdict, ticket: u64, now: Uptime) {
        self.was_in_line = matches!(verdict, Verdict::Wait(_));
        match verdict {
            Verdict::Pass => {
                (self.was_refused, self.turn_left) = (false, self.turn_left.saturating_sub(1));
                self.timed.get_or_insert((ticket, now));
            }
            Verdict::Refuse(_) => self.was_refused = true,
            Verdict::Wait(_) | Verdict::Gather(_) => {}
        }
    }

    pub fn begin_turn(&mut self) {
        self.turn_left = TURN_COMMANDS;
    }

    pub fn end_turn(&mut self) {
        self.turn_left = 0;
    }

    pub fn has_turn(&self) -> bool {
        self.turn_left > 0
    }

    /// The commands before this ticket have been answered. True if that has made it prompt.
    pub fn note_answered(&mut self, first_unanswered: u64, now: Uptime) -> bool {
        let before = self.was_prompt;
        if let Some((_, at)) = self.timed.take_if(|(ticket, _)| *ticket < first_unanswered) {
            self.was_prompt = now < at + PROMPT_WITHIN;
        }
        self.was_prompt && !before
    }

    /// See [`Ask::is_prompt`](super::Ask::is_prompt).
    pub fn is_prompt(&self, need: Need, under_way: usize, now: Uptime) -> bool {
        under_way == 0 && need != Need::Spare
            || self.was_prompt && self.timed.is_none_or(|(_, at)| now < at + PROMPT_WITHIN)
    }
}
