//! Keeps a pipeline's commands in their order while some are repeated. It does no IO.
//!
//! A *chain* holds the unanswered commands of one pipeline that are linked by their tags. It sends
//! them in *rounds*. A round uses one connection, so the node keeps its order, and it stays open to
//! new commands until one fails. What is hard is the round after a failure:
//!
//! - A command that a later write has overtaken must not be repeated, since it would take effect
//!   after that write. Its caller gets the error.
//! - A send that has ended in doubt may still take effect, until the cluster's request timeout has
//!   passed. If it is the first of its chain, it is repeated alone, and its token makes the old
//!   send harmless.
//! - If a later write is in doubt, nobody can tell whether the earlier commands were overtaken. So
//!   the chain waits out the timeout, and then asks which of the tokens are used.
//! - It does the same if a repeat finds its script or function missing. That spends no token, and
//!   so leaves the old send able to run.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use onetrip_commands::Reply;
use tokio::time::Instant;

use crate::Error;
use crate::connection::{Message, Outcome};
use crate::request::{Fate, Request};

const FIRST_PAUSE: Duration = Duration::from_millis(25);

/// The time, and the waits as they are now. The cluster's timeout can be changed while it runs.
#[derive(Clone, Copy)]
pub struct Now {
    pub at: Instant,
    /// For how long after we have given it up a send may still take effect.
    pub doubt: Duration,
    pub longest_pause: Duration,
}

#[derive(Default)]
pub struct Chain {
    /// In the order of the calls.
    requests: VecDeque<Request>,
    round: Round,
    /// How many of the round's messages have no outcome yet.
    under_way: usize,
    /// How many requests at the front the round has been through without settling them.
    passed: usize,
    /// No round begins before this.
    resume_at: Option<Instant>,
    /// Nor while a send that ended at this time may still take effect.
    outlasts: Option<Instant>,
    failed_rounds: u32,
    /// A repeat has found its code missing, so no other would end the doubt either.
    must_check: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Round {
    /// New commands are sent at once, until a command fails.
    #[default]
    Open,
    /// New commands wait for the next round.
    Closed,
    /// It asks about the tokens of the writes that are in doubt.
    Checking,
}

fn is_missing_code(error: &str) -> bool {
    const BEGINNINGS: [&str; 3] =
        ["NOSCRIPT ", "ERR Function not found", "ERR Can not execute a script with write flag"];
    BEGINNINGS.iter().any(|beginning| error.starts_with(beginning))
}

/// What its refusal for load has asked for, and at random up to as much again. There is still time
/// for a repeat afterwards.
fn pause_asked_of(request: &Request, now: Now) -> Option<Duration> {
    let least = onetrip_resp::split_retry_after(request.why).1?;
    let left = request.give_up_at.min(request.message.send_by).saturating_duration_since(now.at);
    Some(least.mul_f64(rand::random_range(1.0..2.0)).min(left / 2))
}

impl Chain {
    pub fn push(&mut self, request: Request) {
        self.requests.push_back(request);
    }

    /// Whether the next message must go on the connection of the last one.
    pub fn is_in_round(&self) -> bool {
        self.under_way > 0
    }

    /// How many rounds in a row have failed.
    pub fn failed_rounds(&self) -> u32 {
        self.failed_rounds
    }

    /// Whether nothing of it can take effect any more.
    pub fn is_over(&self, now: Now) -> bool {
        self.requests.is_empty() && self.has_waited(now)
    }

    /// Whether [`Chain::send`] may have something to send.
    pub fn is_ready(&self, now: Now) -> bool {
        match self.is_in_round() {
            true => self.round == Round::Open && self.under_way < self.requests.len(),
            false => !self.requests.is_empty() && self.has_waited(now),
        }
    }

    /// Gives `send` the messages that are due. The chain must [be ready](Self::is_ready).
    pub fn send(&mut self, now: Now, mut send: impl FnMut(Message)) {
        let count = if self.is_in_round() { self.requests.len() } else { self.plan_round(now) };
        for request in self.requests.range(self.under_way..count) {
            match (self.round, request.fate) {
                (Round::Checking, Fate::InDoubt(_)) => send(request.check()),
                (Round::Checking, _) => continue,
                _ => send(request.message.clone()),
            }
            self.under_way += 1;
        }
    }

    /// Returns how many requests at the front are in the round.
    fn plan_round(&mut self, now: Now) -> usize {
        self.drop_expired(now);
        let fates = || self.requests.iter().map(|request| request.fate);
        let in_doubt_since = fates().filter_map(Fate::in_doubt_since).max();
        let last_applied = fates().rposition(|fate| fate == Fate::Applied);
        let may_be_overtaken = fates().skip(1).any(|fate| fate != Fate::Unapplied);
        let (round, count) = match (in_doubt_since, last_applied) {
            _ if !self.is_ready(now) => (Round::Closed, 0),
            (Some(_), _) if !may_be_overtaken && !self.must_check => (Round::Closed, 1),
            (Some(since), _) if now.at < since + now.doubt => {
                self.outlasts = Some(since);
                (Round::Closed, 0)
            }
            (Some(_), _) => (Round::Checking, self.requests.len()),
            (None, Some(last)) => {
                let mut applied = 0;
                for _ in 0..=last {
                    match self.requests[applied].fate {
                        Fate::Applied => applied += 1,
                        _ => self.remove(applied).fail(),
                    }
                }
                (Round::Closed, applied)
            }
            (None, None) => (Round::Open, self.requests.len()),
        };
        self.must_check &= in_doubt_since.is_some();
        self.round = round;
        count
    }

    /// Takes the outcome of the oldest message that is under way.
    pub fn handle(&mut self, now: Now, outcome: Outcome) {
        self.under_way -= 1;
        let is_settled = match self.round {
            Round::Checking => self.handle_check(outcome),
            _ => self.handle_send(now.at, outcome),
        };
        if !is_settled && self.round == Round::Open {
            self.round = Round::Closed;
        }
        if self.is_in_round() {
            return;
        }
        let has_failed = match self.round {
            Round::Checking => self.requests.iter().any(|it| it.fate.in_doubt_since().is_some()),
            _ => self.passed > 0,
        };
        let failed = self.requests.iter().take(std::mem::take(&mut self.passed));
        if has_failed {
            let pause = (FIRST_PAUSE * (1 << self.failed_rounds.min(16))).min(now.longest_pause);
            let asked = failed.filter_map(|it| pause_asked_of(it, now)).min().unwrap_or_default();
            self.resume_at = Some(now.at + pause.max(asked));
        }
        self.failed_rounds = if has_failed { self.failed_rounds.saturating_add(1) } else { 0 };
    }

    fn handle_check(&mut self, outcome: Outcome) -> bool {
        while self.requests[self.passed].fate.in_doubt_since().is_none() {
            self.passed += 1;
        }
        let request = &mut self.requests[self.passed];
        self.passed += 1;
        match outcome {
            Ok(Reply::Int(0)) => request.fate = Fate::Unapplied,
            Ok(Reply::Int(_)) => request.fate = Fate::Applied,
            _ => return false,
        }
        true
    }

    fn handle_send(&mut self, now: Instant, outcome: Outcome) -> bool {
        let request = &mut self.requests[self.passed];
        let is_write = request.has_effect();
        match outcome {
            Err(Error::TryAgain(why)) => request.why = why,
            Err(Error::Unknown(why)) if !request.is_bare_publish => {
                request.why = why;
                if is_write && request.fate != Fate::Applied {
                    request.fate = Fate::InDoubt(now);
                }
            }
            Err(Error::Failed(why) | Error::Invalid(why))
                if request.fate != Fate::Unapplied && is_missing_code(&why) =>
            {
                match request.fate {
                    Fate::Applied => request.fail(),
                    _ => self.must_check = true,
                }
            }
            // That says nothing of the earlier send.
            Err(Error::Invalid(_)) if request.fate != Fate::Unapplied => request.fail(),
            // The read has missed what failed before it, and goes again behind that.
            Ok(_) | Err(Error::Failed(_)) if !is_write && self.passed > 0 => {
                request.why = "an earlier command of its pipeline has failed"
            }
            _ => {
                let has_run_now =
                    request.fate != Fate::Applied && !matches!(outcome, Err(Error::Invalid(_)));
                self.remove(self.passed).tell(outcome);
                if has_run_now {
                    let overtaken = std::mem::take(&mut self.passed);
                    self.fail_front(overtaken);
                }
                return true;
            }
        }
        self.passed += 1;
        false
    }

    /// Tells the callers who have waited too long.
    pub fn give_up(&mut self, now: Now) {
        let sent = match self.round {
            Round::Checking => 0..0,
            _ => self.passed..self.passed + self.under_way,
        };
        let overdue = self.requests.iter_mut().take_while(|request| request.give_up_at <= now.at);
        for (position, request) in overdue.enumerate() {
            if sent.contains(&position) && request.has_effect() {
                request.tell(Err(Error::Unknown("the write was not confirmed in time")));
            }
            request.fail();
        }
        if !self.is_in_round() {
            self.drop_expired(now);
        }
    }

    /// Ends all its requests, since the nodes turn this client away. No round may be under way.
    pub fn reject(&mut self, why: &str) {
        for request in self.requests.iter_mut().filter(|it| it.fate == Fate::Unapplied) {
            request.tell(Err(Error::Invalid(why.into())));
        }
        self.fail_front(self.requests.len());
    }

    /// Ends the requests that may not be sent again, and those that one of them may have overtaken.
    fn drop_expired(&mut self, now: Now) {
        let is_expired = |it: &Request| it.caller.is_none() || it.message.send_by <= now.at;
        let last =
            self.requests.iter().rposition(|it| is_expired(it) && it.fate != Fate::Unapplied);
        self.fail_front(last.map_or(0, |last| last + 1));
        self.requests.retain_mut(|request| {
            if is_expired(request) {
                request.fail();
            }
            request.caller.is_some()
        });
    }

    /// A write that is given up in doubt holds the chain back until it can no longer take effect.
    fn fail_front(&mut self, count: usize) {
        for _ in 0..count {
            let mut request = self.remove(0);
            request.fail();
            self.outlasts = self.outlasts.max(request.fate.in_doubt_since());
        }
    }

    fn remove(&mut self, position: usize) -> Request {
        self.requests.remove(position).expect("it is in the chain")
    }

    fn has_waited(&self, now: Now) -> bool {
        self.resume_at.is_none_or(|at| at <= now.at)
            && self.outlasts.is_none_or(|since| since + now.doubt <= now.at)
    }
}
