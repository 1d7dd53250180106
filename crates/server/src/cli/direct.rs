//! Sending the bulk of a backup or a restore straight to the nodes that it concerns.
//!
//! The node in `--at` would pass each request on, but all the data would then go through that one
//! machine. It is still needed where the others cannot be reached, as behind a tunnel.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::connection::{Rejection, Target};
use crate::backup::Request;

const ANSWER_WITHIN: Duration = Duration::from_secs(20);
const AVOID_FOR: Duration = Duration::from_secs(30);

pub struct Direct<'a> {
    target: &'a Target,
    /// By address: its connections, and when it may next be tried.
    nodes: Mutex<BTreeMap<String, (Target, Instant)>>,
}

impl Direct<'_> {
    pub fn new(target: &Target) -> Direct<'_> {
        Direct { target, nodes: Mutex::default() }
    }

    /// `None` if the request must be put to the node in `--at`. It may have run all the same.
    pub fn ask<T: DeserializeOwned>(&self, address: Option<&str>, request: &Request) -> Option<T> {
        let address = address?;
        let new = || (self.target.at(address), Instant::now());
        let (node, usable_at) = self.nodes.lock().entry(address.into()).or_insert_with(new).clone();
        if Instant::now() < usable_at {
            return None;
        }
        let answer = node.ask(|node| node.backup_within(request, ANSWER_WITHIN));
        if answer.as_ref().is_err_and(|error| !error.is::<Rejection>()) {
            self.nodes.lock().insert(address.into(), (node, Instant::now() + AVOID_FOR));
        }
        answer.ok()
    }
}
