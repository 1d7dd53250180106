//! Holds sends under ONCE until their tokens have gone, while their repeats run elsewhere. Plain
//! writes are held beside them until their deadlines have passed, and are then overwritten.
//!
//! The rounds cannot do this: their clients repeat for longer than such a token lives.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::health::{self, PATIENCE, Status};
use super::judge::{Promise, Violation};
use crate::cluster::Node;
use crate::local::{Fault, Lab, UpOptions};
use crate::process::wait_for;
use crate::resp::{Client, Value};

const LIFE: Duration = Duration::from_secs(4);
/// Time for a send to get from its socket into the node and its witness. If it has not, it is held
/// in the socket like the later ones.
const INTO_THE_NODE: Duration = Duration::from_millis(300);
/// The first half are held in a node that is cut off, and the rest in its sockets, in a pause.
const SENDS: usize = 8;
const TRADE: &str = "redis.call('INCR', KEYS[2]) return redis.call('INCR', KEYS[1])";

fn wallet(number: usize) -> String {
    format!("wallet{number}")
}

fn save(number: usize) -> String {
    format!("save{number}")
}

/// Adds one to a wallet, whose tag has the token. Every other one is mostly across shards.
fn command(number: usize) -> Vec<String> {
    let (wallet, chest) = (wallet(number), format!("~chest{number}"));
    let words: &[&str] = match number % 2 {
        0 => &["ONCE", "held", "INCR", &wallet],
        _ => &["ONCE", "held", "EVAL", TRADE, "2", &wallet, &chest],
    };
    words.iter().map(|&word| word.into()).collect()
}

/// Sends the command until it gets an answer that is no error.
pub fn insist<A: AsRef<[u8]>>(node: &Node, command: &[A]) -> Result<Value> {
    let call = || Client::connect(&node.resp)?.call(command);
    let answer = wait_for(PATIENCE, || Ok(call().ok().filter(|reply| !reply.is_error(""))))?;
    answer.with_context(|| format!("{} does not answer", node.name))
}

/// A cluster with short-lived tokens.
pub fn start(options: UpOptions) -> Result<Lab> {
    let lab = Lab::start(&options.set("once_ttl_s", LIFE.as_secs()))?;
    health::wait_until(&lab, "every shard serves and is whole", Status::is_whole, || Ok(()))?;
    Ok(lab)
}

pub fn check(lab: &Lab) -> Result<Option<Violation>> {
    let (nodes, status) = (health::running(lab)?, Status::of(lab)?);
    let leads = |node: &&Node| status.leaders().iter().any(|it| it.region == node.region);
    let holder = nodes.iter().rev().min_by_key(leads).context("no node runs")?;
    let other = nodes.iter().find(|it| it.region != holder.region).context("too few regions")?;

    // Its gateway has heard the shards' ages by then, so it keeps no send back for want of them.
    (0..SENDS)
        .try_for_each(|at| insist(holder, &["ONCE", "early", "DEL", &wallet(at)]).map(drop))?;
    let mut lines: Vec<_> =
        (0..SENDS).map(|_| Client::connect(&holder.resp)).collect::<Result<_, _>>()?;
    let timeout = health::request_timeout(lab)?;
    lab.fault(Fault::cut([&holder.region], false))?;
    let began = Instant::now();
    for (number, line) in lines.iter_mut().enumerate() {
        if number == SENDS / 2 {
            std::thread::sleep(INTO_THE_NODE);
            lab.fault(Fault::pause([&holder.name]))?;
        }
        line.send(&command(number));
        line.send(&["SET", &save(number), "old"]);
        line.flush()?;
    }
    let overdue = Instant::now() + timeout;
    // A repeat that took longer than the token's life may have been applied twice by rights.
    let mut judged = Vec::new();
    for number in 0..SENDS {
        let is_first_run = insist(other, &command(number))?.int() == Some(1);
        if is_first_run || began.elapsed() < LIFE {
            judged.push(number);
        }
    }

    // A later token of the same tag goes no sooner.
    let mut controls = Vec::from_iter((0..SENDS).map(|at| format!("{{{}}}control", wallet(at))));
    let gone = wait_for(PATIENCE, || {
        let runs = |key: &str| insist(other, &["ONCE", "control", "INCR", key]).ok()?.int();
        controls.retain(|key| runs(key).is_none_or(|runs| runs < 2));
        Ok(controls.is_empty().then_some(()))
    })?;
    std::thread::sleep(overdue.saturating_duration_since(Instant::now()));
    (0..SENDS).try_for_each(|at| insist(other, &["SET", &save(at), "new"]).map(drop))?;
    lab.fault(Fault::Heal)?;
    lab.fault(Fault::resume([&holder.name]))?;
    for line in &mut lines {
        line.set_timeout(PATIENCE)?;
        _ = line.receive().and_then(|_| line.receive());
    }
    health::wait_until(lab, "the witnesses are empty", Status::is_idle, || Ok(()))?;

    for number in 0..SENDS {
        if insist(other, &["GET", &save(number)])?.bytes() != Some(b"new") {
            let what = format!("a SET was held in {}, and overwrote a later one", holder.name);
            return Ok(Some(Violation::new(Promise::Deadline, what)));
        }
    }
    for &number in &judged {
        let gold = insist(other, &["INCRBY", &wallet(number), "0"])?;
        if gold.int() != Some(1) {
            let what =
                format!("{:?} was held in {}, and left {gold}", command(number), holder.name);
            return Ok(Some(Violation::new(Promise::AtMostOnce, what)));
        }
    }
    let is_conclusive = gone.is_some() && !judged.is_empty();
    let what = "no send was held beyond its token's life";
    Ok((!is_conclusive).then(|| Violation::new(Promise::Conclusive, what)))
}
