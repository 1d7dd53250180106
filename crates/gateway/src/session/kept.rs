//! Keeps the commands of a batch that needs a repeat, so that the repeat need not bring them again.
//!
//! A deadline counts from [the send](super::sent). On a slow link, the end of a long batch would
//! therefore be overdue at every try. A repeat that is only its BATCH line arrives in time.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Reply, words_memory_bytes};
use onetrip_driver::Uptime;

use crate::replies::invites_repeat;
use crate::resp::Parsed;

/// A client that has not repeated a batch by then has given it up.
const KEEP_FOR: Duration = Duration::from_secs(30);

struct Commands {
    token: Bytes,
    words: Vec<Vec<Bytes>>,
    bytes: usize,
    first_ticket: u64,
    /// Set once the batch has ended.
    end_ticket: Option<u64>,
    needs_repeat: bool,
}

/// Any batch may be forgotten. Its client then loses the connection, and sends all of it again.
#[derive(Default)]
pub(super) struct Kept {
    /// Those that have yet to be answered, in order.
    under_way: VecDeque<Commands>,
    /// Those that wait for their repeats, each with the time of its last reply.
    waiting: VecDeque<(Uptime, Commands)>,
    /// What is left of the repeat that is being handled.
    replay: std::vec::IntoIter<Vec<Bytes>>,
    bytes: usize,
}

impl Kept {
    /// Keeps the batch that begins now, whose BATCH line has this ticket.
    pub fn begin(&mut self, token: Bytes, first_ticket: u64) {
        // Its client may have changed a command since an earlier send.
        let earlier = self.waiting.iter().position(|(_, it)| it.token == token);
        self.bytes -= earlier.and_then(|at| self.waiting.remove(at)).map_or(0, |(_, it)| it.bytes);
        let (words, bytes, end_ticket, needs_repeat) = Default::default();
        let commands = Commands { token, words, bytes, first_ticket, end_ticket, needs_repeat };
        self.under_way.push_back(commands);
    }

    /// Call with each request, before it is handled.
    pub fn note_request(&mut self, request: &Parsed) {
        let Some(open) = self.under_way.back_mut().filter(|it| it.end_ticket.is_none()) else {
            return;
        };
        if let Parsed::Command(words) = request {
            // Words share the input buffer's memory, and would keep all of that alive uncounted.
            open.words.push(words.iter().map(|word| Bytes::copy_from_slice(word)).collect());
            open.bytes += words_memory_bytes(words);
            self.bytes += words_memory_bytes(words);
        }
    }

    /// Call when any batch has ended, with the ticket that follows its last reply's.
    pub fn end(&mut self, end_ticket: u64) {
        self.under_way.back_mut().map(|last| last.end_ticket.get_or_insert(end_ticket));
    }

    /// Call as each of the connection's replies leaves, with what it answers.
    pub fn note_reply(&mut self, ticket: u64, answer: Option<&Reply>, now: Uptime) {
        if let Some(first) = self.under_way.front_mut().filter(|it| it.first_ticket <= ticket) {
            first.needs_repeat |= answer.is_some_and(invites_repeat);
        }
        let is_answered = |it: &mut Commands| it.end_ticket.is_some_and(|end| end <= ticket + 1);
        match self.under_way.pop_front_if(is_answered) {
            Some(commands) if commands.needs_repeat => self.waiting.push_back((now, commands)),
            Some(commands) => self.bytes -= commands.bytes,
            None => {}
        }
        while let Some((_, old)) = self.waiting.pop_front_if(|(at, _)| *at + KEEP_FOR < now) {
            self.bytes -= old.bytes;
        }
    }

    /// Makes that batch's commands the connection's next. False if they are not all kept.
    pub fn replay(&mut self, token: &[u8], count: usize) -> bool {
        let is_it = |(_, it): &(_, Commands)| it.token == token && it.words.len() == count;
        let found = self.waiting.iter().position(is_it).and_then(|at| self.waiting.remove(at));
        found.map(|(_, commands)| self.replay = commands.words.into_iter()).is_some()
    }

    pub fn next_request(&mut self) -> Option<Parsed> {
        let words = self.replay.next()?;
        self.bytes -= words_memory_bytes(&words);
        Some(Parsed::Command(words))
    }

    /// Frees all but what is being replayed.
    pub fn forget(&mut self) {
        let all = self.under_way.drain(..).chain(self.waiting.drain(..).map(|(_, it)| it));
        self.bytes -= all.map(|it| it.bytes).sum::<usize>();
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes + (self.under_way.len() + self.waiting.len()) * 2 * size_of::<Commands>()
    }
}
