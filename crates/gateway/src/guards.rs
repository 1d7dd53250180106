//! Lets the members of a batch's group run one by one, among other groups' members.
//!
//! An ordered batch must do that. But another send of it may run the group as a block, since its
//! gateway may be of release 0.5.0, or go by another order. That send divides a block whose token
//! holds an error, down to single members. So a *guard* first stores an error under the token of
//! each block that the group could be divided into. A guard that finds replies there instead brings
//! them back, and those members are not sent.

use std::collections::HashMap;
use std::sync::Arc;

use onetrip_commands::{Reply, token};
use parking_lot::Mutex;

use crate::replies::{Alarm, invites_repeat};

/// What a guard stores. No client is ever given it.
pub const DIVIDED: &str = "ERR these commands run one by one";

/// The guards of one round.
pub struct Guards {
    findings: Mutex<Findings>,
    alarm: Alarm,
}

#[derive(Default)]
struct Findings {
    unanswered: usize,
    /// By the places of the members that must not be sent: what a block of each alone answers.
    replies: HashMap<usize, Reply>,
}

impl Guards {
    /// The alarm is rung when all have been answered.
    pub fn new(alarm: Alarm) -> Arc<Guards> {
        Arc::new(Guards { findings: Mutex::default(), alarm })
    }

    /// Counts one more.
    pub fn expect(&self) {
        self.findings.lock().unanswered += 1;
    }

    /// Takes the reply to the guard of the block that has the members at these places.
    pub fn handle(&self, places: &[usize], reply: Reply) {
        let mut findings = self.findings.lock();
        match reply {
            Reply::Array(items) => {
                let alone = items.into_iter().map(|item| Reply::Array(vec![item]));
                findings.replies.extend(places.iter().copied().zip(alone));
            }
            error if invites_repeat(&error) || error == Reply::error(token::REUSED) => {
                for &place in places {
                    findings.replies.entry(place).or_insert_with(|| error.clone());
                }
            }
            _ => {}
        }
        findings.unanswered -= 1;
        if findings.unanswered == 0 {
            self.alarm.ring();
        }
    }

    pub fn are_answered(&self) -> bool {
        self.findings.lock().unanswered == 0
    }

    pub fn reply_at(&self, place: usize) -> Option<Reply> {
        self.findings.lock().replies.get(&place).cloned()
    }
}
