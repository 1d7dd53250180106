//! `rendezvous`, by which the machines of a trial wait for each other, through the cluster itself.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};

use super::bulk;
use crate::cluster::{Cluster, Node};
use crate::process::wait_for;
use crate::resp::{self, Value};

const POLL_EVERY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct RendezvousArgs {
    /// The nodes to ask, in this order
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The key in which arrivals are noted. It serves once
    #[arg(long)]
    key: String,
    /// How many must arrive
    #[arg(long, value_name = "N")]
    parties: usize,
    /// The name under which this one arrives [default: it only waits]
    #[arg(long, value_name = "NAME")]
    party: Option<String>,
    /// Prints the least of these numbers, which all must give, in place of a time
    #[arg(long, value_name = "N")]
    least: Option<u64>,
    /// Fails if they have not all arrived after this long
    #[arg(long, value_name = "SECONDS")]
    wait: u32,
}

impl RendezvousArgs {
    pub fn run(self) -> Result<()> {
        let mut addresses = Vec::new();
        for Node { resp, .. } in Cluster::load(&self.cluster)?.nodes {
            let found = resp.to_socket_addrs();
            addresses.extend(found.with_context(|| format!("cannot resolve {resp}"))?);
        }
        if let Some(party) = &self.party {
            let noted = self.least.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
            call(&addresses, &["HSETNX", &self.key, party, &noted.to_string()])?;
        }
        let mut times: Vec<i64> = Vec::new();
        let last = wait_for(Duration::from_secs(self.wait.into()), || {
            std::thread::sleep(POLL_EVERY);
            let reply = call(&addresses, &["HVALS", &self.key])?;
            let items = reply.items().with_context(|| format!("{}: {reply}", self.key))?;
            times = items.iter().filter_map(Value::int).collect();
            let chosen = if self.least.is_some() { times.iter().min() } else { times.iter().max() };
            Ok(chosen.copied().filter(|_| times.len() >= self.parties))
        })?;
        let too_few = || format!("only {} of {} have arrived", times.len(), self.parties);
        println!("{}", last.with_context(too_few)?);
        Ok(())
    }
}

/// Repeats the command until it is answered.
fn call(addresses: &[SocketAddr], command: &[&str]) -> Result<Value> {
    let mut answer = None;
    let encode = |_: &(), out: &mut Vec<u8>| resp::encode(out, command);
    bulk::pipeline(addresses, std::iter::once(()), 1, encode, |(), replies| {
        answer = replies.first().cloned();
        Ok(())
    })?;
    Ok(answer.expect("the one job is done"))
}
