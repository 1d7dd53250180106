//! Five members of etcd, with the leader in the best region.
//!
//! Each region's clients write through their own member, over gRPC. The members are tuned as etcd's
//! guide advises for such distances.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use h2::client::SendRequest;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use serde_json::{Value, json};

use super::{Pair, Servers, Store};
use crate::process::wait_for;

/// To each member, so that no single connection's reader limits the rate.
const CONNECTIONS: usize = 8;

pub(in crate::experiment) struct Etcd {
    clients: Vec<SocketAddr>,
    /// By region.
    connections: Vec<Vec<SendRequest<Bytes>>>,
}

impl Store for Etcd {
    const BATCHES_PER_S: u32 = u32::MAX;

    async fn start(servers: &mut Servers) -> Result<Etcd> {
        let regions = servers.topology.regions.clone();
        let addresses = super::free_addresses(2 * regions.len())?;
        let (clients, peers) = addresses.split_at(regions.len());
        let pids = Arc::new(Mutex::new(Vec::new()));
        let mut advertised = Vec::new();
        for (region, &target) in peers.iter().enumerate() {
            let pids = pids.clone();
            let locate = move |from, to| {
                let socket = socket_name(from, to)?;
                pids.lock().iter().position(|&pid| owns(pid, &socket))
            };
            advertised.push(format!("http://{}", servers.proxy(target, region, Box::new(locate))?));
        }
        let members = regions.iter().zip(&advertised).map(|(name, url)| format!("{name}={url}"));
        let members = Vec::from_iter(members).join(",");
        let heartbeat_ms =
            servers.topology.rtt_ms.concat().into_iter().fold(100.0, f64::max) as u32;
        {
            // No connection may be looked up before its owner is listed.
            let mut pids = pids.lock();
            for (region, name) in regions.iter().enumerate() {
                let mut command = Command::new(&servers.program);
                command.args([
                    format!("--name={name}"),
                    format!("--initial-cluster={members}"),
                    format!("--initial-advertise-peer-urls={}", advertised[region]),
                    format!("--listen-peer-urls=http://{}", peers[region]),
                    format!("--listen-client-urls=http://{}", clients[region]),
                    format!("--advertise-client-urls=http://{}", clients[region]),
                    format!("--heartbeat-interval={heartbeat_ms}"),
                    format!("--election-timeout={}", 10 * heartbeat_ms),
                    format!("--quota-backend-bytes={}", 8u64 << 30),
                    "--log-level=error".into(),
                ]);
                pids.push(servers.spawn(command, region)?);
            }
        }
        let leads = || Ok(move_leader(clients, servers.leader).unwrap_or(false).then_some(()));
        wait_for(Duration::from_secs(60), leads)?.context("etcd elected no leader")?;

        let mut connections = vec![Vec::new(); regions.len()];
        for region in (0..regions.len()).cycle().take(CONNECTIONS * regions.len()) {
            let (sender, connection) =
                h2::client::handshake(super::connect(clients[region]).await?).await?;
            tokio::spawn(connection);
            connections[region].push(sender);
        }
        Ok(Etcd { clients: clients.to_vec(), connections })
    }

    async fn write(&self, region: usize, pairs: Vec<Pair>) -> Result<()> {
        for (key, value) in &pairs {
            self.call(region, "Put", &[field(1, key), field(2, value)].concat()).await?;
        }
        Ok(())
    }

    async fn holds(&self, region: usize, (key, value): &Pair) -> Result<bool> {
        let reply = self.call(region, "Range", &field(1, key)).await?;
        // The value is the last field of the only pair, and the count of pairs follows it.
        Ok(reply.ends_with(&[&field(5, value)[..], &[4 << 3, 1]].concat()))
    }

    fn is_led_from(&self, region: usize) -> Result<bool> {
        move_leader(&self.clients, region)
    }
}

impl Etcd {
    /// One call of gRPC. A call that fails has no message in its reply.
    async fn call(&self, region: usize, method: &str, message: &[u8]) -> Result<Vec<u8>> {
        let sender = self.connections[region].choose(&mut rand::rng()).cloned();
        let request = http::Request::post(format!("http://etcd/etcdserverpb.KV/{method}"))
            .header("content-type", "application/grpc")
            .body(())?;
        let (response, mut body) =
            sender.context("no connection")?.ready().await?.send_request(request, false)?;
        body.send_data(
            [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat().into(),
            true,
        )?;
        let (head, mut body) = response.await?.into_parts();
        let mut reply = Vec::new();
        while let Some(data) = body.data().await.transpose()? {
            body.flow_control().release_capacity(data.len())?;
            reply.extend(data);
        }
        ensure!(!reply.is_empty(), "etcd answered {:?}", head.headers.get("grpc-message"));
        Ok(reply)
    }
}

/// A field of bytes, as Protocol Buffers encode it.
fn field(number: u8, bytes: &[u8]) -> Vec<u8> {
    let (mut encoded, mut length) = (vec![number << 3 | 2], bytes.len());
    while length >= 0x80 {
        encoded.push(length as u8 | 0x80);
        length >>= 7;
    }
    encoded.push(length as u8);
    encoded.extend(bytes);
    encoded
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

fn owns(pid: u32, socket: &str) -> bool {
    let files = std::fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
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
    use std::net::TcpListener;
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
