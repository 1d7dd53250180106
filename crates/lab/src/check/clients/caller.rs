//! One Redis client that writes down all it sends and gets back.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::sleep;
use std::time::Duration;

use rand::prelude::*;

use super::{ActiveGroup, World};
use crate::check::history::{Answer, Attempt, Outcome, Request, Span, Time};
use crate::check::op::{Op, Slot};
use crate::cluster::Node;
use crate::resp::{Client, Frame, Value};

/// Longer than a gateway takes to say UNKNOWN.
const PATIENT: Duration = Duration::from_secs(12);
/// A client that leaves this soon repeats a write while the first send is still alive.
const IMPATIENT: Duration = Duration::from_millis(1500);

/// Longer than a proxy takes to give up.
const PATIENT_WITH_PROXY: Duration = Duration::from_secs(90);

static NEXT_PIPELINE: AtomicU64 = AtomicU64::new(0);

pub struct Caller<'a> {
    world: &'a World,
    pub rng: StdRng,
    /// Where it connects, for as long as that works.
    pub region: String,
    /// It connects to its region's proxy, and then sends no token and repeats no write.
    uses_proxies: bool,
    line: Option<(Gateway, Client)>,
}

/// A node, or a proxy.
#[derive(Clone)]
struct Gateway {
    name: String,
    region: String,
}

impl<'a> Caller<'a> {
    pub fn new(world: &'a World, region: String, uses_proxies: bool, rng: StdRng) -> Caller<'a> {
        Caller { world, rng, region, uses_proxies, line: None }
    }

    pub fn move_to_any_region(&mut self) {
        self.region = self.world.any_region(&mut self.rng);
        self.line = None;
    }

    pub fn think(&mut self, up_to_ms: u64) {
        sleep(Duration::from_millis(self.rng.random_range(0..=up_to_ms)));
    }

    /// Sends `ops` as one pipeline. Writes get a ONCE token by chance, or when the table has no
    /// room for more doubt, and are then repeated until their fate is known.
    pub fn pipeline(&mut self, active: &ActiveGroup, ops: Vec<Op>) {
        let mut requests = requests(ops);
        for request in requests.iter_mut().filter(|request| !request.op.is_read()) {
            if self.uses_proxies {
                active.doubts.fetch_add(1, Ordering::Relaxed);
                continue;
            }
            // Without a token, a job that is taken for a caller who has left is pushed back.
            if request.op.blocks() || self.rng.random_bool(0.3) || !active.allow_doubt() {
                request.token = Some(format!("{}:{}", active.keys.group, active.unique()));
            }
        }
        // A token shields its write from the client's impatience; any other would be left in doubt.
        let shielded = requests.iter().all(|request| request.token.is_some());
        let patience = if shielded && self.rng.random_bool(0.5) { IMPATIENT } else { PATIENT };
        self.send(active, requests.iter_mut().collect(), patience);
        self.settle(active, &mut requests);
        active.record(requests);
    }

    /// WATCH and a read in one pipeline, then a transaction that counts on what was read.
    pub fn watch_then(&mut self, active: &ActiveGroup, slot: Slot, body: Vec<Op>) {
        let Some((node, client)) = self.connect() else { return };
        client.send(&["WATCH", &active.keys.name(slot)]);
        let mut read = requests(vec![Op::Get(slot)]);
        let node = node.clone();
        let watching = self.exchange(active, &node, read.iter_mut().collect(), PATIENT, 1);
        let seen = read[0].answer().map(|(answer, _)| match answer {
            Answer::Text(text) => Some(text.clone()),
            _ => None,
        });
        let since = read[0].sent();
        active.record(read);
        match seen {
            Some(seen) if watching && active.allow_doubt() => {
                let mut transaction = requests(vec![Op::Watched { slot, since, seen, body }]);
                self.exchange(active, &node, transaction.iter_mut().collect(), PATIENT, 0);
                active.record(transaction);
            }
            _ => self.line = None,
        }
    }

    /// Reads, from anywhere, until every one of `ops` is answered.
    pub fn insist(&mut self, active: &ActiveGroup, ops: Vec<Op>) {
        let mut requests = requests(ops);
        while self.resend(active, requests.iter_mut().filter(|request| request.answer().is_none()))
        {
        }
        active.record(requests);
    }

    /// Sends ONCE writes or reads again, in one pipeline. Returns false if there are none, or it is
    /// no use.
    pub fn resend<'r>(
        &mut self,
        active: &ActiveGroup,
        requests: impl IntoIterator<Item = &'r mut Request>,
    ) -> bool {
        let has_failed =
            |it: &Request| it.attempts.iter().any(|it| matches!(it.outcome, Outcome::Failed(_)));
        let requests: Vec<_> =
            requests.into_iter().filter(|request| !has_failed(request)).collect();
        if requests.is_empty() || self.world.is_abandoned() {
            return false;
        }
        self.move_to_any_region();
        self.send(active, requests, PATIENT);
        true
    }

    /// Retries go together, and idle repeats come last: the judge takes a request's wait for the
    /// cluster's fault.
    fn settle(&mut self, active: &ActiveGroup, requests: &mut [Request]) {
        // Some refused writes are left at that, to see whether they take effect after all.
        let insist = self.rng.random_bool(0.5);
        let is_open = |it: &&mut Request| {
            it.token.is_some() && (it.is_in_doubt() || insist && it.is_refused())
        };
        let home = self.region.clone();
        while self.resend(active, requests.iter_mut().filter(is_open)) {}
        if self.rng.random_bool(0.05) {
            self.resend(
                active,
                requests.iter_mut().filter(|it| it.token.is_some() && it.answer().is_some()),
            );
        }
        if self.region != home {
            (self.region, self.line) = (home, None);
        }
    }

    fn send(&mut self, active: &ActiveGroup, requests: Vec<&mut Request>, patience: Duration) {
        if let Some((node, _)) = self.connect() {
            let node = node.clone();
            self.exchange(active, &node, requests, patience, 0);
        }
    }

    /// Adds one attempt to each request. `earlier` commands are already queued; says whether all
    /// got OK.
    fn exchange(
        &mut self,
        active: &ActiveGroup,
        node: &Gateway,
        requests: Vec<&mut Request>,
        patience: Duration,
        earlier: usize,
    ) -> bool {
        let (_, client) = self.line.as_mut().expect("the caller has just connected");
        let mut lengths = Vec::new();
        let patience = if self.uses_proxies { PATIENT_WITH_PROXY } else { patience };
        let is_in_pieces = self.uses_proxies && self.rng.random_bool(0.5);
        let (from, mut lost): (Time, _) =
            (self.world.clock.now(), client.set_timeout(patience).err());
        for request in &requests {
            // The proxy must then keep the order between batches, and not only within one.
            if is_in_pieces && !lengths.is_empty() {
                lost = lost.or_else(|| client.flush().err());
                sleep(Duration::from_millis(self.rng.random_range(0..10)));
            }
            let commands = request.op.commands(&active.keys, request.token.as_deref());
            commands.iter().for_each(|command| client.send(command));
            lengths.push(commands.len());
        }
        lost = lost.or_else(|| client.flush().err());
        let deadline = self.world.clock.now() + self.world.request_timeout;
        let mut receive = || match &lost {
            Some(error) => Err(io::Error::from(error.kind())),
            None => client.receive().inspect_err(|error| lost = Some(error.kind().into())),
        };
        let earlier: Vec<_> = (0..earlier).map(|_| receive()).collect();
        let mut all_answered = true;
        for (request, length) in requests.into_iter().zip(lengths) {
            let outcome = outcome(&request.op, (0..length).map(|_| receive()).collect());
            all_answered &= matches!(outcome, Outcome::Answered(_));
            let span = Span { from, until: self.world.clock.now() };
            request.attempts.push(Attempt {
                gateway: node.name.clone(),
                region: node.region.clone(),
                span,
                deadline: match self.uses_proxies {
                    true => span.until + self.world.request_timeout,
                    false => deadline,
                },
                is_proxied: self.uses_proxies,
                outcome,
            });
        }
        if lost.is_some() {
            self.line = None;
        }
        if !all_answered {
            self.think(200);
        }
        earlier.iter().all(|reply| reply.as_ref().is_ok_and(Value::is_ok))
    }

    /// Keeps trying, first at home and then anywhere. Gives up only when the round is abandoned.
    fn connect(&mut self) -> Option<&mut (Gateway, Client)> {
        let away = self.line.as_ref().is_some_and(|(node, _)| node.region != self.region);
        if away && self.rng.random_bool(0.1) {
            self.line = None;
        }
        let mut region = self.region.clone();
        while self.line.is_none() && !self.world.is_abandoned() {
            let Node { mut name, resp: mut address, .. } =
                self.world.any_gateway(&region, &mut self.rng);
            if self.uses_proxies {
                (name, address) =
                    (format!("the proxy of {region}"), self.world.proxies[&region].clone());
            }
            let gateway = Gateway { name, region: region.clone() };
            self.line = Client::connect(&address).ok().map(|client| (gateway, client));
            if self.line.is_none() {
                region = self.world.any_region(&mut self.rng);
                self.think(200);
            }
        }
        self.line.as_mut()
    }
}

fn requests(ops: Vec<Op>) -> Vec<Request> {
    let pipeline = NEXT_PIPELINE.fetch_add(1, Ordering::Relaxed);
    let request = |(place, op)| Request {
        op,
        token: None,
        pipeline: (pipeline, place),
        attempts: Vec::new(),
    };
    ops.into_iter().enumerate().map(request).collect()
}

/// An error while a transaction was being queued speaks for the whole of it.
fn outcome(op: &Op, replies: io::Result<Vec<Value>>) -> Outcome {
    let replies = match replies {
        Ok(replies) => replies,
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            return Outcome::Failed(error.to_string());
        }
        Err(error) => return Outcome::Unknown(error.to_string()),
    };
    let reply = replies
        .iter()
        .find(|reply| reply.is_error(""))
        .or(replies.last())
        .expect("a request has a command");
    match answer(reply) {
        Some(answer) if *op == Op::Inventory => Outcome::Answered(sorted_by_field(answer)),
        // The queue's name comes first.
        Some(Answer::List(items)) if op.blocks() && items.len() == 2 => {
            Outcome::Answered(items[1].clone())
        }
        Some(answer) => Outcome::Answered(answer),
        None if reply.is_error("TRYAGAIN") => Outcome::Refused(reply.to_string()),
        None if reply.is_error("UNKNOWN") => Outcome::Unknown(reply.to_string()),
        None => Outcome::Failed(reply.to_string()),
    }
}

fn answer(reply: &Value) -> Option<Answer> {
    Some(match reply {
        Frame::Nil => Answer::Nil,
        Frame::Int(number) => Answer::Int(*number),
        Frame::Simple(text) | Frame::Bulk(text) => {
            Answer::Text(String::from_utf8_lossy(text).into())
        }
        Frame::Array(items) => Answer::List(items.iter().map(answer).collect::<Option<_>>()?),
        Frame::Error(_) => return None,
    })
}

/// Redis promises no order for HGETALL.
fn sorted_by_field(answer: Answer) -> Answer {
    let Answer::List(items) = answer else { return answer };
    let mut pairs: Vec<&[Answer]> = items.chunks(2).collect();
    pairs.sort();
    Answer::List(pairs.concat())
}
