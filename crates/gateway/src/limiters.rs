//! The turns that Redis connections take on one network thread.

use std::sync::Arc;

use onetrip_driver::{Client, Intake};
use onetrip_transport::{FairnessLimiter, IoThread};

use crate::arrival::Pulse;
use crate::command_counts::ThreadCounts;
use crate::door::Door;

/// Connections that have not logged in queue among themselves, so however many they are, they take
/// one allowance in each pass and make no user's input stale.
#[derive(Clone)]
pub struct Limiters {
    pub thread: IoThread,
    pub intake: Arc<Intake>,
    pub door: Arc<Door>,
    pub command_counts: ThreadCounts,
    pub users: Arc<Limiter>,
    pub strangers: Arc<Limiter>,
}

impl Limiters {
    pub fn start(thread: &IoThread, client: &Client, command_counts: ThreadCounts) -> Limiters {
        let start = || {
            let (pulse, turns) =
                (Pulse::start(thread, client.clone()), FairnessLimiter::start(thread));
            Arc::new(Limiter { turns, pulse })
        };
        let intake = client.intake(thread);
        Limiters {
            thread: thread.clone(),
            door: Door::start(thread, client.clone(), intake.clone()),
            intake,
            command_counts,
            users: start(),
            strangers: start(),
        }
    }
}

pub struct Limiter {
    pub turns: Arc<FairnessLimiter>,
    pub pulse: Arc<Pulse>,
}
