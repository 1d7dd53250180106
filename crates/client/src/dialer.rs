//! Connecting to a node, logging in, and hearing what it says of itself and its cluster.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use onetrip_resp::{Frame, Value, encode, parse};
use onetrip_transport::{ClientTls, Connector, Secret, Socket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::clock::{Clock, Freezes};

/// Three round trips to the farthest region, and a first login's slow hash, with room to spare.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECTOR: Connector = Connector { timeout: DIAL_TIMEOUT, expects_burst: false };

pub struct Dialer {
    pub login: Option<(String, Secret)>,
    pub tls: Option<ClientTls>,
    /// If set, a node of any other cluster counts as a refusal.
    pub cluster: Option<String>,
    pub freezes: Arc<Freezes>,
}

/// What a node says as it is dialed.
pub struct Greeting {
    pub cluster: String,
    pub region: String,
    pub regions: Vec<String>,
    pub shards: u16,
    pub once_ttl: Duration,
    pub request_timeout: Duration,
    /// The addresses in its region, each with the last slot of a run that it holds, in order.
    pub slots: Vec<(u16, String)>,
    /// Some addresses in the other regions.
    pub elsewhere: Vec<String>,
    /// Our user's commands with a key that has no tag keep their places among all others.
    pub orders_untagged: bool,
    /// That of the connection.
    pub clock: Option<Clock>,
}

impl Dialer {
    /// The error is `PermissionDenied` if dialing again would not help, and `ResourceBusy` if the
    /// node is there but cannot take the connection now.
    ///
    /// Unless it `keeps_order`, the connection orders only commands that share a tag or a key.
    pub async fn dial(&self, address: &str, keeps_order: bool) -> io::Result<(Socket, Greeting)> {
        let greet = async |tcp| timeout(DIAL_TIMEOUT, self.greet(tcp, keeps_order)).await?;
        let (socket, greeting) = CONNECTOR.connect(address, greet).await?;
        if self.cluster.as_ref().is_some_and(|cluster| *cluster != greeting.cluster) {
            let why = "ERR the nodes now belong to another cluster, as after a restore; connect a \
                       new client";
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        Ok((socket, greeting))
    }

    async fn greet(&self, tcp: TcpStream, keeps_order: bool) -> io::Result<(Socket, Greeting)> {
        // Otherwise the kernel would go on delivering what we wrote after we have given it up.
        tcp.set_zero_linger()?;
        let mut socket = match &self.tls {
            Some(tls) => tls.connect(tcp).await.map_err(|error| {
                hint(
                    error,
                    "give the Redis port, not the peer port, and check `resp_tls` and the CA",
                )
            })?,
            None => Socket::Plain(tcp),
        };
        let mut hello: Vec<&[u8]> = vec![b"HELLO", b"COMPACT"];
        if let Some((user, password)) = &self.login {
            hello.extend([b"AUTH", user.as_bytes(), password.expose()]);
        }
        let mut bytes = Vec::new();
        encode(&mut bytes, &hello);
        encode(&mut bytes, &["INFO", "onetrip"]);
        encode(&mut bytes, &["CLUSTER", "SLOTS"]);
        encode(&mut bytes, &["SENT"]);
        encode(&mut bytes, &["CLIENT", "ORDER", if keeps_order { "CONNECTION" } else { "TAG" }]);
        socket.write_all(&bytes).await?;
        socket.flush().await?;
        bytes.clear();
        receive(&mut socket, &mut bytes).await?;
        let info = receive(&mut socket, &mut bytes).await?;
        let slots = receive(&mut socket, &mut bytes).await?;
        let reading = receive_if_known(&mut socket, &mut bytes).await?;
        let clock = reading.and_then(|reading| Clock::read(&reading, &self.freezes));
        receive_if_known(&mut socket, &mut bytes).await?;
        let greeting = Greeting::read(&info, &slots, clock);
        Ok((socket, greeting.ok_or_else(|| io::Error::other("it is not a node of this version"))?))
    }
}

async fn receive(socket: &mut Socket, input: &mut Vec<u8>) -> io::Result<Value> {
    const NOT_UNDERSTOOD: &str = "is this a node's Redis port, and does it need `tls_ca`?";
    loop {
        let Some((reply, length)) = parse(input).map_err(|error| hint(error, NOT_UNDERSTOOD))?
        else {
            match socket.read_buf(input).await {
                Ok(0) => return Err(hint(ErrorKind::UnexpectedEof.into(), NOT_UNDERSTOOD)),
                Ok(_) => continue,
                Err(error) => return Err(hint(error, NOT_UNDERSTOOD)),
            }
        };
        input.drain(..length);
        let Frame::Error(_) = reply else { return Ok(reply) };
        let is_passing = reply.is_error("TRYAGAIN") || reply.is_error("ERR max number of clients");
        let kind = if is_passing { ErrorKind::ResourceBusy } else { ErrorKind::PermissionDenied };
        return Err(io::Error::new(kind, reply.to_string()));
    }
}

/// `None` if the node refuses the command, as one of 0.5.0 does.
async fn receive_if_known(socket: &mut Socket, input: &mut Vec<u8>) -> io::Result<Option<Value>> {
    match receive(socket, input).await {
        Err(refusal) if refusal.kind() == ErrorKind::PermissionDenied => Ok(None),
        reply => reply.map(Some),
    }
}

fn hint(error: io::Error, hint: &str) -> io::Error {
    io::Error::new(error.kind(), format!("{error}; {hint}"))
}

impl Greeting {
    /// Whether the node is in the region at this position.
    pub fn is_from(&self, region: usize) -> bool {
        self.regions.get(region) == Some(&self.region)
    }

    fn read(info: &Value, slots: &Value, clock: Option<Clock>) -> Option<Greeting> {
        let info = str::from_utf8(info.bytes()?).ok()?;
        let field = |name| info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        let number = |name| field(name)?.parse::<u64>().ok();
        let list = |name| {
            Some(field(name)?.split(',').filter(|it| !it.is_empty()).map(String::from).collect())
        };
        let run = |row: &Value| {
            let Frame::Array(row) = row else { return None };
            let [_, last, Frame::Array(node), ..] = &row[..] else { return None };
            let (host, port) = (str::from_utf8(node.first()?.bytes()?).ok()?, node.get(1)?.int()?);
            Some((last.int()?.try_into().ok()?, onetrip_resp::address(host, port.try_into().ok()?)))
        };
        let Frame::Array(rows) = slots else { return None };
        Some(Greeting {
            cluster: field("cluster_id")?.into(),
            region: field("region")?.into(),
            regions: list("regions")?,
            shards: number("shards")?.try_into().ok().filter(|&shards| shards > 0)?,
            once_ttl: Duration::from_secs(number("once_ttl_s")?),
            request_timeout: Duration::from_millis(number("request_timeout_ms")?),
            slots: rows.iter().map(run).collect::<Option<_>>()?,
            elsewhere: list("addresses_in_other_regions")?,
            orders_untagged: field("order") == Some("connection"),
            clock,
        })
    }
}
