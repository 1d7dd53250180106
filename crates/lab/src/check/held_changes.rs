//! Holds commands that are no plain writes in a paused node until their deadlines have passed, and
//! raises `request_timeout_ms` meanwhile. None of them may take effect when the node wakes.

use std::thread::sleep;

use anyhow::{Context, Result};

use super::health::{self, PATIENCE, Status};
use super::held_sends::insist;
use super::judge::{Promise, Violation};
use crate::local::{Fault, Lab};
use crate::process::wait_for;
use crate::resp::Client;

const LIBRARY: &str = "#!lua name=held\nredis.register_function('held', function() end)";

pub fn check(lab: &Lab) -> Result<Option<Violation>> {
    let nodes = health::running(lab)?;
    let (other, holder) = nodes.first().zip(nodes.last()).context("no node runs")?;
    insist(holder, &["SET", "kept", "1"])?;
    // Each comes with a question whose answer it would change.
    let commands: [(&[&str], &[&str]); 4] = [
        (&["FLUSHDB"], &["EXISTS", "kept"]),
        (&["FUNCTION", "LOAD", LIBRARY], &["FUNCTION", "LIST"]),
        (&["SET", "overdue", "1"], &["EXISTS", "overdue"]),
        (&["MSET", "overdue1", "1", "overdue2", "1"], &["EXISTS", "overdue1", "overdue2"]),
    ];
    let cordon = ["ONETRIP", "NODE", "CORDON", &holder.name];
    let answers = || commands.iter().map(|it| insist(other, it.1)).collect::<Result<Vec<_>>>();
    let (before, timeout, mut lines) = (answers()?, health::request_timeout(lab)?, Vec::new());
    for command in commands.iter().map(|it| it.0).chain([&cordon[..]]) {
        lines.push_mut(Client::connect(&holder.resp)?).send(command);
    }
    lab.fault(Fault::pause([&holder.name]))?;
    lines.iter_mut().try_for_each(Client::flush)?;
    sleep(timeout);
    let raise = || lab.onetrip(&other.name, &["config", "set", "request_timeout_ms", "300000"]);
    wait_for(PATIENCE, || Ok(raise()?.status.success().then_some(())))?
        .context("the timeout could not be raised")?;
    lab.fault(Fault::resume([&holder.name]))?;
    lines.iter_mut().for_each(|line| _ = line.receive());
    health::wait_until(lab, "the witnesses are empty", Status::is_idle, || Ok(()))?;

    let changed = commands.iter().zip(answers()?.into_iter().zip(before));
    let mut late = Vec::from_iter(changed.filter(|(_, (is, was))| is != was).map(|it| it.0.0));
    let status = lab.status(&other.name)?;
    let mut nodes = status["nodes"].as_array().into_iter().flatten();
    late.extend(nodes.any(|node| node["cordoned"] == true).then_some(&cordon[..]));
    let what = format!("{late:?} took effect after being held in {}", holder.name);
    Ok((!late.is_empty()).then(|| Violation::new(Promise::Deadline, what)))
}
