//! A Valkey primary in the best region, with a replica in each of the others.
//!
//! All sync their logs before they answer. Clients dial the primary, and a write counts once
//! `WAITAOF` has said that a majority of the copies have it on disk.

use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

use super::{Pair, Servers, Store};
use crate::process::{self, wait_for};
use crate::resp::{self, Client, Value};

/// Nothing but the log is saved, and it is never rewritten. A replica may lag without limit.
const SETTINGS: &str = "--bind 127.0.0.1 --appendonly yes --appendfsync always \
    --auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0 --repl-backlog-size 1gb \
    --client-output-buffer-limit replica 0 0 0";
/// From each region. They suffice until a write takes 0.6 s.
const CONNECTIONS: usize = 300;

pub(in crate::experiment) struct Valkey {
    /// By region.
    routes: Vec<Route>,
}

struct Route {
    proxy: SocketAddr,
    idle: Mutex<Vec<TcpStream>>,
    turns: Semaphore,
}

impl Store for Valkey {
    /// `WAITAOF` blocks its connection, so a busy client pipelines its writes ahead of one.
    const BATCHES_PER_S: u32 = 500;

    async fn start(servers: &mut Servers) -> Result<Valkey> {
        let addresses = super::free_addresses(servers.topology.regions.len())?;
        let (primary, mut routes) = (addresses[servers.leader], Vec::new());
        for (region, address) in addresses.iter().enumerate() {
            let proxy =
                servers.proxy(primary, servers.leader, Box::new(move |_, _| Some(region)))?;
            let mut command = Command::new(&servers.program);
            command.args(SETTINGS.split(' ')).args(["--save", ""]);
            command.args(["--port", &address.port().to_string()]);
            if region == servers.leader {
                // These threads spin, so they want idle cores.
                let threads = (process::cores() / 8).clamp(1, 4);
                command.args(["--io-threads", &threads.to_string()]);
            } else {
                command.args(["--replicaof", "127.0.0.1", &proxy.port().to_string()]);
            }
            servers.spawn(command, region)?;
            routes.push(Route {
                proxy,
                idle: Mutex::default(),
                turns: Semaphore::new(CONNECTIONS),
            });
        }
        let all_sync = || {
            let mut client = Client::connect(&primary.to_string())?;
            client.call(&["SET", "started", "1"])?;
            anyhow::Ok(synced_replicas(&client.call(&wait_for_disks(addresses.len() - 1))?))
        };
        let ready = || Ok(all_sync().ok().filter(|&count| count == addresses.len() - 1));
        wait_for(Duration::from_secs(60), ready)?.context("Valkey's replicas did not sync")?;
        Ok(Valkey { routes })
    }

    async fn write(&self, region: usize, pairs: Vec<Pair>) -> Result<()> {
        let (mut commands, replicas) = (Vec::new(), self.routes.len() / 2);
        for (key, value) in &pairs {
            resp::encode(&mut commands, &[b"SET", &key[..], value]);
        }
        resp::encode(&mut commands, &wait_for_disks(replicas));
        let replies = self.call(region, &commands, pairs.len() + 1).await?;
        let (sets, wait) = (&replies[..pairs.len()], &replies[pairs.len()]);
        ensure!(sets.iter().all(Value::is_ok), "Valkey refused a SET");
        ensure!(synced_replicas(wait) >= replicas, "Valkey answered WAITAOF with {wait}");
        Ok(())
    }

    async fn holds(&self, region: usize, (key, value): &Pair) -> Result<bool> {
        let mut command = Vec::new();
        resp::encode(&mut command, &[b"GET", &key[..]]);
        Ok(self.call(region, &command, 1).await?[0].bytes() == Some(value))
    }

    /// Nothing here could promote a replica.
    fn is_led_from(&self, _: usize) -> Result<bool> {
        Ok(true)
    }
}

impl Valkey {
    /// Sends `count` encoded commands on a connection that has nothing else to do.
    async fn call(&self, region: usize, commands: &[u8], count: usize) -> Result<Vec<Value>> {
        let Route { proxy, idle, turns } = &self.routes[region];
        let _turn = turns.acquire().await?;
        let reused = idle.lock().pop();
        let mut stream = match reused {
            Some(stream) => stream,
            None => super::connect(*proxy).await?,
        };
        stream.write_all(commands).await?;
        let (mut replies, mut received, mut parsed) = (Vec::new(), Vec::with_capacity(4096), 0);
        while replies.len() < count {
            if let Some((reply, length)) = resp::parse(&received[parsed..])? {
                replies.push(reply);
                parsed += length;
            } else {
                ensure!(stream.read_buf(&mut received).await? > 0, "Valkey closed a connection");
            }
        }
        idle.lock().push(stream);
        Ok(replies)
    }
}

fn wait_for_disks(replicas: usize) -> [String; 4] {
    ["WAITAOF".into(), "1".into(), replicas.to_string(), "5000".into()]
}

/// Of a reply to `WAITAOF`. None count unless the primary has synced too.
fn synced_replicas(reply: &Value) -> usize {
    match reply.items() {
        Some(&[Value::Int(1), Value::Int(replicas)]) => replicas as usize,
        _ => 0,
    }
}
