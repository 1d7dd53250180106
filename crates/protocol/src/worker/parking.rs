//! Lets the host keep a worker's sessions apart while its replicas run.
//!
//! A replica may wait for a disk that hangs, or run a long script. The node's own commands need
//! neither, since other nodes can lead and witness. So the host parks the sessions whenever it
//! steps replicas, and if that takes too long, another worker on another thread can run them.

use super::sessions::Client;
use super::{ByShard, Host, Worker};
use crate::calendar::ClusterTime;
use crate::credits::Lanes;

/// One worker's sessions, while none runs them.
pub struct Parked<T> {
    clients: ByShard<Client<T>>,
    lanes: Lanes,
    /// The time of their last step.
    time: Option<ClusterTime>,
}

impl<T> Default for Parked<T> {
    fn default() -> Self {
        Parked { clients: ByShard(Vec::new()), lanes: Lanes::default(), time: None }
    }
}

impl<T> Worker<T> {
    /// Has the `parked` sessions for the length of `call`, which should step no replica. It then
    /// gives them what its replicas have answered, and ends their part of the round.
    pub fn with_sessions<H: Host<T>>(
        &mut self,
        host: &mut H,
        parked: &mut Parked<T>,
        call: impl FnOnce(&mut Self, &mut H),
    ) {
        // Another worker may have run them since this round began.
        if let Some(later) = parked.time.filter(|it| it.now.mono_us > self.time.now.mono_us) {
            self.time = later;
        }
        self.swap_sessions(parked);
        self.are_sessions_parked = false;
        call(self, host);
        self.deliver_local_answers(host);
        self.finish_sessions(host);
        self.are_sessions_parked = !self.clients.0.is_empty();
        self.swap_sessions(parked);
        parked.time = Some(self.time);
    }

    fn swap_sessions(&mut self, parked: &mut Parked<T>) {
        std::mem::swap(&mut self.clients, &mut parked.clients);
        std::mem::swap(&mut self.client_out.lanes, &mut parked.lanes);
    }

    /// Whether its replicas have answers for the parked sessions.
    pub fn has_local_answers(&self) -> bool {
        !self.local.answers.is_empty()
    }
}
