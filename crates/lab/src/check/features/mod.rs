//! Clients that use batches, functions, caches, messages and streams under the nemesis's faults.
//!
//! Each has keys of its own, so it knows what every reply must be, and judges it at once. They
//! judge no times but a cache's, and a turn that a fault cuts short is only left uncounted.

mod batches;
mod caches;
mod functions;
mod messages;
mod streams;

use std::thread::{scope, sleep};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::prelude::*;

use super::clients::World;
use super::judge::{Promise, Violation};
use crate::resp::{Client, Value};

/// A node that is silent for longer is left with what it was sent, and may run that when it wakes.
const PATIENCE: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(100);

/// Plays until the round is over. It fails with a [`Violation`], or else is begun again.
type Play = fn(&mut Player) -> Result<()>;

pub const FEATURES: [(&str, Play); 6] = [
    ("batches", batches::play),
    ("calls of functions", functions::play),
    ("invalidations", caches::play),
    ("messages", messages::play),
    ("looks at batches with no tags", batches::play_in_order),
    ("entries of streams", streams::play),
];

/// How many things of each feature were judged.
pub type Counts = [u64; FEATURES.len()];

pub struct Player<'a> {
    world: &'a World,
    rng: StdRng,
    /// A tag that nobody has used before.
    tag: String,
    judged: u64,
}

pub fn play(world: &World, mut rng: StdRng) -> (Counts, Vec<Violation>) {
    let outcomes = scope(|scope| {
        let players = FEATURES.map(|(_, play)| {
            let mut player = Player::new(world, &mut rng);
            scope.spawn(move || (player.keep_playing(play), player.judged))
        });
        players.map(|player| player.join().expect("a client panicked"))
    });
    (outcomes.each_ref().map(|it| it.1), outcomes.into_iter().filter_map(|it| it.0).collect())
}

impl<'a> Player<'a> {
    fn new(world: &'a World, rng: &mut StdRng) -> Player<'a> {
        Player { world, rng: StdRng::from_rng(rng), tag: String::new(), judged: 0 }
    }

    fn keep_playing(&mut self, play: Play) -> Option<Violation> {
        while self.goes_on() {
            self.tag = format!("t{:x}", self.rng.random::<u64>());
            if let Err(Ok(violation)) = play(self).map_err(anyhow::Error::downcast) {
                return Some(violation);
            }
        }
        None
    }

    /// Plays `main`, while another thread plays `side` on the same keys again and again.
    fn play_beside(&mut self, main: Play, side: Play) -> Result<()> {
        let mut other = Player { tag: self.tag.clone(), ..Player::new(self.world, &mut self.rng) };
        scope(|scope| {
            let main = scope.spawn(|| main(self));
            while !main.is_finished() && other.goes_on() {
                _ = side(&mut other);
            }
            main.join().expect("a client panicked")
        })
    }

    fn goes_on(&self) -> bool {
        sleep(PAUSE);
        !self.world.is_over()
    }

    /// To any node.
    fn connect(&mut self) -> Result<Client> {
        let client = Client::connect(&self.world.shuffled_gateways(&mut self.rng)[0].resp)?;
        client.set_timeout(PATIENCE)?;
        Ok(client)
    }
}

/// Fails if the reply is an error.
fn call(client: &mut Client, command: &[&str]) -> Result<Value> {
    let reply = client.call(command)?;
    ensure!(!reply.is_error(""), "{reply}");
    Ok(reply)
}

fn require(holds: bool, promise: Promise, what: impl FnOnce() -> String) -> Result<()> {
    if holds { Ok(()) } else { bail!(Violation::new(promise, what())) }
}
