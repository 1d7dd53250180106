//! Which of the nodes in `--at` a command asks, and when it turns to another.
//!
//! A node that is cut off takes connections as well as any, and describes the cluster as it sees
//! it. So a node is chosen by its view: the nodes are asked for their status, and the one that sees
//! most is used until it fails. Every subcommand reaches the cluster through [`Target::ask`],
//! [`Target::keep_asking`] or [`Target::status`].

use std::cmp::Reverse;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};

use super::connection::{Connection, Rejection, Target};
use super::progress::Notice;
use crate::admin::ClusterStatus;
use crate::serve::joining;

/// Long enough for a node to restart.
pub const KEEP_TRYING: Duration = Duration::from_secs(120);
/// The other nodes are asked only if the first has not shown a full view within this.
const HEAD_START: Duration = Duration::from_secs(1);
/// Once a node that reaches a majority has answered, a better view is awaited for this long.
const WAIT_FOR_BETTER: Duration = Duration::from_secs(1);
/// A node that misses some of the others is compared with the rest again after this.
const COMPARE_EVERY: Duration = Duration::from_secs(5);
/// Well within the time for which a node keeps a request to bootstrap.
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A restore's many threads would otherwise come to keep a connection each to every node.
const MOST_IDLE: usize = 16;

/// What a [`Target`] remembers between requests. Nodes go by their places in `--at`.
#[derive(Default)]
pub struct Choice {
    /// The node in use, and when it was chosen.
    chosen: Option<(usize, Instant)>,
    /// Of nodes with equal views, the first from here on is chosen.
    preferred: usize,
    /// Connections to the node in use.
    idle: Vec<Connection>,
}

/// What a node is good for, from worst to best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Unreachable,
    Unlisted,
    /// It is starting, or does not show this user its status.
    WithoutView,
    WithView {
        has_majority: bool,
        map_version: u64,
        serving_shards: usize,
        nodes_up: usize,
    },
}

struct Candidate {
    place: usize,
    connection: Option<Connection>,
    status: Result<ClusterStatus>,
}

impl Candidate {
    fn ask(target: &Target, place: usize) -> Candidate {
        match target.connect_to(place) {
            Ok(mut connection) => {
                let status = connection.status();
                Candidate { place, connection: status.is_ok().then_some(connection), status }
            }
            Err(error) => Candidate { place, connection: None, status: Err(error) },
        }
    }

    fn rank(&self) -> Rank {
        match &self.status {
            Ok(status) => Rank::WithView {
                has_majority: status.has_majority,
                map_version: status.map_version,
                serving_shards: status.shards.iter().filter(|shard| shard.serving).count(),
                nodes_up: status.nodes.iter().filter(|node| node.up).count(),
            },
            Err(error) => match error.to_string() {
                why if why.contains(joining::WAITING) => Rank::Unlisted,
                why if why.starts_with("TRYAGAIN") || why.starts_with("NOPERM") => {
                    Rank::WithoutView
                }
                _ => Rank::Unreachable,
            },
        }
    }

    /// Whether no other node could be shown to be better.
    fn is_enough(&self) -> bool {
        let is_forbidden = |error: &anyhow::Error| error.to_string().starts_with("NOPERM");
        self.status.as_ref().map_or_else(is_forbidden, sees_all)
    }
}

fn sees_all(status: &ClusterStatus) -> bool {
    status.has_newest_map && status.nodes.iter().all(|node| node.up)
}

impl Target {
    /// Puts a request to the best node, and if that fails to others, once for each address. The
    /// request must be safe to repeat, or else go through [`Target::change`]. A [`Rejection`] is
    /// final.
    pub fn ask<T>(&self, mut request: impl FnMut(&mut Connection) -> Result<T>) -> Result<T> {
        // A connection that has been idle may have been closed, which says nothing of its node.
        let mut tries_left = self.addresses().len() + usize::from(!self.choice().idle.is_empty());
        loop {
            let mut connection = self.connect()?;
            let outcome = request(&mut connection);
            tries_left -= 1;
            match outcome {
                Ok(answer) => {
                    self.keep(connection);
                    return Ok(answer);
                }
                Err(error) if error.is::<Rejection>() => return Err(error),
                Err(error) => {
                    self.pass_over(connection.place);
                    if tries_left == 0 {
                        return Err(error);
                    }
                }
            }
        }
    }

    /// Repeats [`Target::ask`] through elections and restarts, for as long as it `may_go_on`, and
    /// says what it waits for.
    pub fn keep_asking<T>(
        &self,
        may_go_on: impl Fn() -> bool,
        mut request: impl FnMut(&mut Connection) -> Result<T>,
    ) -> Result<T> {
        keep_trying(may_go_on, || self.ask(&mut request))
    }

    /// The best view of the cluster that any of the nodes has.
    pub fn status(&self) -> Result<ClusterStatus> {
        let (idle, chosen) = {
            let mut choice = self.choice();
            (choice.idle.pop(), choice.chosen)
        };
        let is_recent = chosen.is_some_and(|(_, at)| at.elapsed() < COMPARE_EVERY);
        if let Some(mut connection) = idle {
            match connection.status() {
                Ok(status) if sees_all(&status) || is_recent && status.is_trustworthy() => {
                    self.keep(connection);
                    return Ok(status);
                }
                Ok(_) => {}
                Err(_) => self.pass_over(connection.place),
            }
        }
        self.choose()?.status
    }

    /// A connection to the node in use.
    fn connect(&self) -> Result<Connection> {
        if self.addresses().len() == 1 {
            self.choice().chosen.get_or_insert((0, Instant::now()));
        }
        let chosen = self.choice().chosen;
        let reuse = |place| {
            let idle = self.choice().idle.pop();
            idle.map_or_else(|| self.connect_to(place), Ok).inspect_err(|_| self.pass_over(place))
        };
        match chosen.map(|(place, _)| reuse(place)) {
            Some(outcome) if outcome.is_ok() || self.addresses().len() == 1 => outcome,
            _ => reuse(self.choose()?.place),
        }
    }

    fn keep(&self, connection: Connection) {
        let mut choice = self.choice();
        let is_chosen = choice.chosen.is_some_and(|(place, _)| place == connection.place);
        if is_chosen && choice.idle.len() < MOST_IDLE {
            choice.idle.push(connection);
        }
    }

    fn pass_over(&self, failed: usize) {
        let mut choice = self.choice();
        if choice.chosen.is_some_and(|(place, _)| place == failed) {
            *choice = Choice { preferred: failed + 1, ..Choice::default() };
        }
    }

    /// Compares the nodes, and takes the best into use. It fails if none can be reached.
    fn choose(&self) -> Result<Candidate> {
        let mut candidates = self.ask_for_views();
        let best = (0..candidates.len()).max_by_key(|&at| (candidates[at].rank(), Reverse(at)));
        let best = best.filter(|&at| candidates[at].rank() > Rank::Unreachable);
        let Some(mut best) = best.map(|at| candidates.swap_remove(at)) else {
            return Err(combine(candidates.into_iter().filter_map(|it| it.status.err()).collect()));
        };
        let mut choice = self.choice();
        choice.chosen = Some((best.place, Instant::now()));
        choice.idle = Vec::from_iter(best.connection.take());
        Ok(best)
    }

    /// The nodes' answers, in the order of preference. A node that is paused or unreachable holds
    /// this up only while no other has a majority.
    fn ask_for_views(&self) -> Vec<Candidate> {
        let count = self.addresses().len();
        let first = self.choice().preferred % count;
        let (send, answers) = mpsc::channel();
        let ask = |turn: usize| {
            let (target, send) = (self.clone(), send.clone());
            std::thread::spawn(move || {
                _ = send.send(Candidate::ask(&target, (first + turn) % count))
            });
        };
        ask(0);
        let mut candidates = Vec::from_iter(answers.recv_timeout(HEAD_START));
        if !candidates.iter().any(Candidate::is_enough) {
            (1..count).for_each(ask);
        }
        drop(send);
        let mut deadline = None;
        while !candidates.iter().any(Candidate::is_enough) {
            if candidates.iter().any(|it| it.status.as_ref().is_ok_and(|it| it.is_trustworthy())) {
                deadline.get_or_insert(Instant::now() + WAIT_FOR_BETTER);
            }
            let patience = deadline.map_or(Duration::MAX, |at: Instant| at - Instant::now());
            let Ok(candidate) = answers.recv_timeout(patience) else { break };
            candidates.push(candidate);
        }
        candidates.sort_by_key(|candidate| (candidate.place + count - first) % count);
        candidates
    }
}

/// One error for all the nodes. A refusal, such as of a password, says more than a silence.
fn combine(mut errors: Vec<anyhow::Error>) -> anyhow::Error {
    match errors.iter().position(anyhow::Error::is::<Rejection>) {
        Some(at) => errors.swap_remove(at),
        None => anyhow!(Vec::from_iter(errors.iter().map(|it| format!("{it:#}"))).join("\n")),
    }
}

/// Repeats `attempt` for as long as it `may_go_on`, unless a node says no.
pub fn keep_trying<T>(
    may_go_on: impl Fn() -> bool,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    let mut notice = Notice::default();
    loop {
        match attempt() {
            Err(error) if !error.is::<Rejection>() && may_go_on() => notice.show(&error),
            outcome => return outcome,
        }
        std::thread::sleep(RETRY_AFTER);
    }
}

/// Is true until `patience` has passed from now.
pub fn for_up_to(patience: Duration) -> impl Fn() -> bool + Copy {
    let began = Instant::now();
    move || began.elapsed() < patience
}

/// The same error, as one that another try may mend.
pub fn as_passing(error: anyhow::Error) -> anyhow::Error {
    anyhow!("{error:#}")
}
