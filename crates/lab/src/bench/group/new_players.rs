//! The players of an influx, whom the cluster has never seen until they sign up during the run.

use std::ops::Range;

use rand::Rng;

use crate::bench::workload;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unseen,
    /// Or its sign-up was given up.
    SigningUp,
    Joined,
}

/// Who makes a write.
pub(super) enum Writer {
    New(usize),
    Joined(usize),
}

pub(super) struct NewPlayers {
    /// The population's number for the first of them.
    first: usize,
    /// Busiest first.
    states: Vec<State>,
    joined: Vec<u32>,
}

impl NewPlayers {
    pub fn new(players: Range<usize>) -> NewPlayers {
        NewPlayers {
            first: players.start,
            states: vec![State::Unseen; players.len()],
            joined: Vec::new(),
        }
    }

    /// None only while nobody has joined yet.
    pub fn draw_writer(&mut self, rng: &mut impl Rng) -> Option<Writer> {
        let rank = workload::draw_rank(self.states.len(), rng);
        if self.states[rank] == State::Unseen {
            self.states[rank] = State::SigningUp;
            return Some(Writer::New(self.first + rank));
        }
        self.joined_or_another(rank, rng).map(Writer::Joined)
    }

    /// None only while nobody has joined yet.
    pub fn draw_reader(&self, rng: &mut impl Rng) -> Option<usize> {
        self.joined_or_another(workload::draw_rank(self.states.len(), rng), rng)
    }

    /// A player who has no keys yet can do nothing, so another acts in its place, and the rate
    /// holds.
    fn joined_or_another(&self, rank: usize, rng: &mut impl Rng) -> Option<usize> {
        match self.states[rank] {
            State::Joined => Some(self.first + rank),
            _ if self.joined.is_empty() => None,
            _ => Some(self.joined[rng.random_range(0..self.joined.len())] as usize),
        }
    }

    pub fn note_joined(&mut self, player: usize) {
        self.states[player - self.first] = State::Joined;
        self.joined.push(player as u32);
    }
}
