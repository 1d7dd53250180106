//! Has callers of blocking pops without ONCE leave, at every node, and then pushes their jobs. No
//! reply can have been on its way, so each job must stay in its list.
//!
//! The rounds cannot judge this: their histories do not say whether a lost reply had been written.

use std::time::Duration;

use anyhow::Result;

use super::health::{self, PATIENCE};
use super::held_sends::insist;
use super::judge::{Promise, Violation};
use crate::cluster::Node;
use crate::local::Lab;
use crate::process::wait_for;
use crate::resp::Client;

/// Time for a pop to reach its leader. One that has not must leave its job all the same.
const INTO_THE_LINE: Duration = Duration::from_secs(1);
/// A hang-up arrives only once the node has read all that was sent before it.
const TIME_TO_READ: Duration = Duration::from_secs(10);
const PIPELINE_BYTES: usize = 300_000;

#[derive(Clone, Copy, Debug)]
enum Leaving {
    Closes,
    ClosesBehindPipeline,
    IsKilled,
}

struct Waiter<'a> {
    node: &'a Node,
    leaving: Leaving,
    queue: String,
    id: String,
}

impl Waiter<'_> {
    /// Returns the connection if it is the node that has closed it.
    fn leave(&self, mut line: Client) -> Result<Option<Client>> {
        match self.leaving {
            Leaving::Closes => {}
            Leaving::ClosesBehindPipeline => {
                line.send(&["ECHO", &"x".repeat(PIPELINE_BYTES)]);
                line.flush()?;
                drop(line);
                let entry = format!("id={} ", self.id);
                wait_for(TIME_TO_READ, || {
                    let list = insist(self.node, &["CLIENT", "LIST"])?.to_string();
                    Ok((!list.contains(&entry)).then_some(()))
                })?;
            }
            Leaving::IsKilled => {
                insist(self.node, &["CLIENT", "KILL", "ID", &self.id])?;
                _ = line.receive();
                return Ok(Some(line));
            }
        }
        Ok(None)
    }
}

pub fn check(lab: &Lab) -> Result<Option<Violation>> {
    let (nodes, mut waiters, mut lines) = (health::running(lab)?, Vec::new(), Vec::new());
    for node in &nodes {
        for leaving in [Leaving::Closes, Leaving::ClosesBehindPipeline, Leaving::IsKilled] {
            let mut line = Client::connect(&node.resp)?;
            let id = line.call(&["CLIENT", "ID"])?.to_string();
            let queue = format!("jobs{}", waiters.len());
            line.send(&["BLPOP", &queue, "0"]);
            line.flush()?;
            waiters.push(Waiter { node, leaving, queue, id });
            lines.push(line);
        }
    }
    std::thread::sleep(INTO_THE_LINE);
    for (waiter, line) in waiters.iter().zip(lines) {
        let _still_open = waiter.leave(line)?;
        insist(&nodes[0], &["ONCE", "job", "PX", "600000", "RPUSH", &waiter.queue, "job"])?;
    }
    std::thread::sleep(INTO_THE_LINE);
    for Waiter { node, leaving, queue, .. } in &waiters {
        let is_there = || Ok(insist(&nodes[0], &["LLEN", queue])?.int().filter(|&jobs| jobs == 1));
        if wait_for(PATIENCE, is_there)?.is_none() {
            let what = format!(
                "{queue} lost its job to a caller that had left {} ({leaving:?})",
                node.name
            );
            return Ok(Some(Violation::new(Promise::Durable, what)));
        }
    }
    Ok(None)
}
