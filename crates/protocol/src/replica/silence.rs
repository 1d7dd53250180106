//! Times the silences between a leader's heartbeats, and tells its hiccups from its death.
//!
//! Raft takes an append for a sign of life too. But entries have a connection of their own, on
//! which a dead leader's backlog may go on arriving for seconds. Each would end a campaign, and the
//! followers' logs would keep overtaking each other, so that nobody could be elected. So once the
//! heartbeats have stopped, appends wait for the next one. That is safe, since the network may
//! delay or lose them too.
//!
//! A leader that is short of cores or memory falls silent again and again. An election would add a
//! recovery to its shard's load, and the next leader would fare no better. So for a while after a
//! *hiccup*, which is a silence of about the timeout or more that ended by itself, a follower sits
//! out one that is half as long again.

use super::handoff;
use super::raft::{HEARTBEAT_TICKS, Message, MessageType};
use crate::ids::{ReplicaId, Term};

// These three are in election timeouts.
/// A longer silence is an outage, and an election is the quicker way out.
const LONGEST_HICCUP: usize = 3;
/// What hiccups may add to the timeout.
const MOST_PATIENCE: usize = 2;
const HICCUP_REMEMBERED: usize = 60;

/// It counts ticks and not time, so that a pause of our own process is not held against a leader.
pub struct Silence {
    timeout_ticks: usize,
    tick: usize,
    leader: Option<Heard>,
    /// The leader before that one. If it speaks again, it was voted out for a hiccup.
    deposed: Option<Heard>,
    /// The appends that wait for a heartbeat. The leader's window bounds their size.
    late: Vec<Message>,
    /// What is added to the election timeout, and until which tick.
    patience_ticks: usize,
    patient_until: usize,
}

/// A leader and its term, with the tick of its last heartbeat.
type Heard = ((ReplicaId, Term), usize);

impl Silence {
    pub fn new(timeout_ticks: usize) -> Silence {
        Silence {
            timeout_ticks,
            tick: 0,
            leader: None,
            deposed: None,
            late: Vec::new(),
            patience_ticks: 0,
            patient_until: 0,
        }
    }

    pub fn tick(&mut self) {
        self.tick += 1;
        if self.tick >= self.patient_until {
            self.patience_ticks = 0;
        }
        if self.ticks() > LONGEST_HICCUP * self.timeout_ticks {
            self.late = Vec::new();
        }
    }

    /// Since the leader's last heartbeat.
    fn ticks(&self) -> usize {
        self.leader.map_or(0, |(_, tick)| self.tick - tick)
    }

    /// Whether the election timeout has yet to begin, since a leader has lately had a hiccup.
    pub fn is_excused(&self) -> bool {
        (1..=self.patience_ticks).contains(&self.ticks())
    }

    /// Whether a leader has lately had one.
    pub fn has_had_hiccup(&self) -> bool {
        self.patience_ticks > 0
    }

    /// Takes out the appends that wait for a heartbeat.
    pub fn take_late(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.late)
    }

    /// How much of the election timeout has passed at least, whatever appends have renewed it.
    pub fn unexcused_ticks(&self) -> usize {
        self.ticks().saturating_sub(self.patience_ticks + HEARTBEAT_TICKS)
    }

    /// The messages that Raft is to see now that `message` has come, in order. `seems_gone` says
    /// that the leader has closed the link that carries its heartbeats, or has missed its pulses.
    pub fn pass(
        &mut self,
        message: Message,
        seems_gone: bool,
    ) -> impl Iterator<Item = Message> + use<> {
        let sender = (ReplicaId(message.from), message.term);
        let is_leader = self.leader.is_some_and(|(leader, _)| leader == sender);
        let (earlier, now) = match message.msg_type {
            // A leader that has handed off may rightly have no more heartbeats to send.
            MessageType::MsgAppend
                if is_leader
                    && (seems_gone || self.has_stopped())
                    && !message.entries.last().is_some_and(handoff::is_handoff) =>
            {
                self.late.push(message);
                (Vec::new(), None)
            }
            MessageType::MsgAppend if is_leader => (self.take_late(), Some(message)),
            MessageType::MsgAppend | MessageType::MsgHeartbeat => (self.end(sender), Some(message)),
            _ => (Vec::new(), Some(message)),
        };
        earlier.into_iter().chain(now)
    }

    /// A whole heartbeat is missing.
    fn has_stopped(&self) -> bool {
        self.ticks() > 2 * HEARTBEAT_TICKS
    }

    /// Notes a sign of life from `sender`, and takes out the appends that have waited for one.
    fn end(&mut self, sender: (ReplicaId, Term)) -> Vec<Message> {
        if let Some((_, tick)) = self.deposed.take_if(|(deposed, _)| *deposed == sender) {
            self.note_hiccup(self.tick - tick);
        }
        match self.leader {
            Some((leader, _)) if leader == sender => self.note_hiccup(self.ticks()),
            Some(((_, term), _)) if term > sender.1 => return Vec::new(),
            Some(((_, term), _)) if term < sender.1 => {
                (self.deposed, self.late) = (self.leader, Vec::new())
            }
            _ => {}
        }
        self.leader = Some((sender, self.tick));
        self.take_late()
    }

    fn note_hiccup(&mut self, ticks: usize) {
        let timeout = self.timeout_ticks;
        let patience = (ticks * 3 / 2).saturating_sub(timeout).min(MOST_PATIENCE * timeout);
        let is_hiccup = (timeout - 1..=LONGEST_HICCUP * timeout).contains(&ticks);
        if is_hiccup && 2 * patience > self.patience_ticks {
            self.patience_ticks = self.patience_ticks.max(patience);
            self.patient_until = self.tick + HICCUP_REMEMBERED * timeout;
        }
    }
}
