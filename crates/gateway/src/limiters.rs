//! The turns that Redis connections take on one network thread.

use std::io;
use std::sync::Arc;

use onetrip_driver::{Client, Intake};
use onetrip_transport::{FairnessLimiter, IoThread};

use crate::command_counts::ThreadCounts;
use crate::door::Door;
use crate::pulse::Pulse;

/// Connections that have not logged in queue among themselves, so however many they are, they take
/// one allowance in each pass and make no user's input stale.
#[derive(Clone)]
pub struct Limiters {
    pub thread: IoThread,
    pub intake: Arc<Intake>,
    pub door: Arc<Door>,
    pub command_counts: ThreadCounts,
    pub pulse: Arc<Pulse>,
    pub users: Arc<FairnessLimiter>,
    pub strangers: Arc<FairnessLimiter>,
}

impl Limiters {
    pub fn start(
        thread: &IoThread,
        client: &Client,
        command_counts: ThreadCounts,
    ) -> io::Result<Limiters> {
        let (intake, timed) = (client.intake(thread), client.clone());
        Ok(Limiters {
            thread: thread.clone(),
            pulse: Pulse::start(thread, move || timed.request_timeout())?,
            door: Door::start(thread, client.clone(), intake.clone()),
            intake,
            command_counts,
            users: FairnessLimiter::start(thread),
            strangers: FairnessLimiter::start(thread),
        })
    }
}
