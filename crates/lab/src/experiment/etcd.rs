//! etcd behind the same delay proxies, with its leader in the best region, for comparison.
//!
//! Each region's clients write through their local member, over etcd's JSON gateway.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use super::harness::Harness;
use crate::bench::Load;
use crate::histogram::Histogram;
use crate::process::{self, wait_for};
use crate::proxy::{Proxy, ProxyConfig};

/// Each client thread writes this often: seldom enough that it is never still waiting for the last.
const PERIOD: Duration = Duration::from_secs(1);
const MAX_RATE: u32 = 2000;

struct Members(Arc<Mutex<Vec<Child>>>);

impl Drop for Members {
    fn drop(&mut self) {
        for member in self.0.lock().iter_mut() {
            _ = member.kill();
            _ = member.wait();
        }
    }
}

/// The latency of 750-byte puts from each region.
pub(super) fn measure(harness: &mut Harness, load: &Load) -> Result<Vec<Histogram>> {
    ensure!(
        load.rate <= MAX_RATE,
        "etcd is driven by a thread for each write a second; use --rate {MAX_RATE} or less"
    );
    let (topology, program) = (harness.topology(), &harness.args.etcd);
    let version = Command::new(program).arg("--version").output().with_context(|| {
        format!(
            "cannot run {}; install it (Debian: etcd-server), or give its path with --etcd",
            program.display()
        )
    })?;
    let version =
        String::from_utf8_lossy(&version.stdout).lines().next().unwrap_or_default().to_string();
    eprintln!("-- {version}: {} writes/s for {} s", load.rate, load.seconds);

    let dir = harness.scratch()?;
    let members = Members(Arc::default());
    let any_port = SocketAddr::from(([127, 0, 0, 1], 0));
    let listeners = (0..2 * topology.regions.len())
        .map(|_| TcpListener::bind(any_port))
        .collect::<Result<Vec<_>, _>>()?;
    let addresses = listeners.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
    let (clients, peers) = addresses.split_at(topology.regions.len());
    let mut advertised = Vec::new();
    for (region, &target) in peers.iter().enumerate() {
        let config = ProxyConfig {
            listen: any_port,
            target,
            region,
            topology: topology.clone(),
            threads: 1,
        };
        let members = members.0.clone();
        let locate = move |from, to| {
            socket_name(from, to)
                .and_then(|name| members.lock().iter().position(|member| owns(member, &name)))
        };
        advertised
            .push(format!("http://{}", Proxy::start(config, Some(Box::new(locate)))?.address()));
    }
    let bootstrap_nodes: Vec<String> = topology
        .regions
        .iter()
        .zip(&advertised)
        .map(|(name, url)| format!("{name}={url}"))
        .collect();
    drop(listeners);
    // Locked until all have started, so that no connection is looked up before its owner is listed.
    let mut starting = members.0.lock();
    for (region, name) in topology.regions.iter().enumerate() {
        let mut command = Command::new(program);
        command
            .arg("--data-dir")
            .arg(dir.path().join(name))
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        command.args(["--name", name, "--initial-cluster", &bootstrap_nodes.join(",")]);
        command.args(["--initial-advertise-peer-urls", &advertised[region]]);
        command.arg(format!("--listen-peer-urls=http://{}", peers[region]));
        command.args(
            ["listen", "advertise"]
                .map(|verb| format!("--{verb}-client-urls=http://{}", clients[region])),
        );
        starting.push(process::spawn_tied(command)?);
    }
    drop(starting);

    let leader = topology.best_leader(&[], |costs| costs.raft);
    let leads = || Ok(move_leader(clients, leader).unwrap_or(false).then_some(()));
    wait_for(Duration::from_secs(60), leads)?.context("etcd elected no leader")?;
    let times = drive(clients, load)?;
    ensure!(move_leader(clients, leader)?, "etcd's leader moved during the run");
    harness.check_floor("etcd's writes", &times)?;
    harness.note(format!("{version}, with its leader in {}", topology.regions[leader]));
    Ok(times)
}

/// What `/proc/PID/fd` calls the socket that dialed `to` from `from`. etcd's peers send no
/// preamble, so the proxy tells them apart by which process owns the other end of the connection.
/// Both ends are needed, since connections to different places may come from the same port.
fn socket_name(from: SocketAddr, to: SocketAddr) -> Option<String> {
    let [from, to] = [from, to].map(|address| format!(":{:04X}", address.port()));
    std::fs::read_to_string("/proc/net/tcp").ok()?.lines().find_map(|line| {
        let fields: Vec<&str> = line.split_whitespace().collect();
        (fields[1].ends_with(&from) && fields[2].ends_with(&to) && fields[9] != "0")
            .then(|| format!("socket:[{}]", fields[9]))
    })
}

fn owns(process: &Child, socket: &str) -> bool {
    let files =
        std::fs::read_dir(format!("/proc/{}/fd", process.id())).into_iter().flatten().flatten();
    files.filter_map(|file| file.path().read_link().ok()).any(|target| target.as_os_str() == socket)
}

/// True if member `wanted` leads. Otherwise asks the leader to hand off to it.
fn move_leader(clients: &[SocketAddr], wanted: usize) -> Result<bool> {
    let status =
        |member: usize| Http::connect(clients[member])?.post("maintenance/status", &json!({}));
    let statuses = (0..clients.len()).map(status).collect::<Result<Vec<_>>>()?;
    let leader = statuses
        .iter()
        .position(|status| status["leader"] == status["header"]["member_id"])
        .context("no leader")?;
    if leader != wanted {
        let target = json!({ "targetID": statuses[wanted]["header"]["member_id"] });
        Http::connect(clients[leader])?.post("maintenance/transfer-leadership", &target)?;
    }
    Ok(leader == wanted)
}

fn drive(clients: &[SocketAddr], load: &Load) -> Result<Vec<Histogram>> {
    let times = Mutex::new(vec![Histogram::default(); clients.len()]);
    let start = Instant::now() + Duration::from_secs(1);
    let client = |number: u32| {
        let region = number as usize % clients.len();
        let mut http = Http::connect(clients[region])?;
        for round in (0..load.warmup + load.seconds).take_while(|_| !process::interrupted()) {
            // Any 1,000 letters and digits are the base64 of 750 bytes.
            let [key, value] =
                [32, 1000].map(|length| Alphanumeric.sample_string(&mut rand::rng(), length));
            let due = start + PERIOD * round + PERIOD * number / load.rate;
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            http.post("kv/put", &json!({ "key": key, "value": value }))?;
            if round >= load.warmup {
                times.lock()[region].record(due.elapsed());
            }
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> =
            (0..load.rate).map(|number| scope.spawn(move || client(number))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("a client does not panic"))
    })?;
    Ok(times.into_inner())
}

/// Just enough HTTP/1.1 for etcd's small replies, which always state their length.
struct Http(BufReader<TcpStream>);

impl Http {
    fn connect(address: SocketAddr) -> Result<Http> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(Duration::from_secs(10)))?;
        Ok(Http(BufReader::new(stream)))
    }

    fn post(&mut self, method: &str, body: &Value) -> Result<Value> {
        let body = body.to_string();
        let request = format!(
            "POST /v3/{method} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        self.0.get_mut().write_all(request.as_bytes())?;
        let head = self
            .0
            .by_ref()
            .lines()
            .take_while(|line| !matches!(line.as_deref(), Ok("")))
            .collect::<Result<Vec<_>, _>>()?;
        ensure!(
            head.first().is_some_and(|line| line.contains(" 200 ")),
            "etcd answered {method} with {head:?}"
        );
        let length = head
            .iter()
            .find_map(|line| line.strip_prefix("Content-Length: "))
            .context("no Content-Length")?;
        let mut reply = vec![0; length.parse()?];
        self.0.read_exact(&mut reply)?;
        Ok(serde_json::from_slice(&reply)?)
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[test]
    fn sockets_that_share_a_port_are_told_apart() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let _dialer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (accepted, peer) = listener.accept().unwrap();
        let name = std::fs::read_link(format!("/proc/self/fd/{}", accepted.as_raw_fd())).unwrap();
        // The kernel's list can miss a socket while others come and go.
        let look = || Ok(socket_name(accepted.local_addr()?, peer));
        let found = wait_for(Duration::from_secs(60), look).unwrap();
        assert_eq!(found.as_deref(), name.to_str());
    }
}
