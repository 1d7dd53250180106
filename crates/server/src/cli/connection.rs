//! Sending `ONETRIP` commands to a node's Redis port.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, bail};
use onetrip_gateway::PORT_IS_FULL;
use onetrip_protocol::codec;
use onetrip_resp::Value;
use onetrip_transport::{ClientTls, Connector, MaybeTls};
use serde::de::DeserializeOwned;

use super::choosing::Choice;
use super::feed_json::Changes;
use crate::admin::ClusterStatus;
use crate::backup;
use crate::feed::Cursor;

const CONNECTOR: Connector = Connector { timeout: Duration::from_secs(3), expects_burst: false };
/// A node answers a poll within its longest round trip and a second or so, whoever else is down.
const POLL_WITHIN: Duration = Duration::from_secs(8);
const CHANGE_WITHIN: Duration = Duration::from_secs(60);
const FEED_WITHIN: Duration = Duration::from_secs(15);
const MOST_REPLY_BYTES: u64 = 256 << 20;

/// The cluster that a command is for. [`super::choosing`] has the ways to ask it.
#[derive(Clone, clap::Args)]
pub struct Target {
    /// Any node's Redis address, or several with commas, of which the one that sees most is used
    #[arg(
        long,
        value_name = "HOST:PORT",
        env = "ONETRIP_AT",
        default_value = "127.0.0.1:7001",
        global = true
    )]
    at: String,
    /// The user to log in as, if there is a password
    #[arg(long, env = "ONETRIP_USER", default_value = "default", global = true)]
    user: String,
    /// A file that holds the password, which may instead be in the variable ONETRIP_PASSWORD
    #[arg(long, value_name = "FILE", env = "ONETRIP_PASSWORD_FILE", global = true)]
    password_file: Option<PathBuf>,
    /// Connects with TLS, and trusts the authority in this file
    #[arg(long, value_name = "FILE", env = "ONETRIP_TLS_CA", global = true)]
    tls_ca: Option<PathBuf>,
    #[arg(skip)]
    choice: Arc<Mutex<Choice>>,
}

pub struct Connection {
    address: String,
    /// That address's place in `--at`.
    pub(super) place: usize,
    stream: BufReader<MaybeTls<TcpStream>>,
}

/// A node's answer that asking again would not change.
#[derive(Debug)]
pub struct Rejection(pub(super) String);

impl std::fmt::Display for Rejection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Rejection {}

impl Target {
    pub(super) fn choice(&self) -> MutexGuard<'_, Choice> {
        self.choice.lock().expect("nothing panics under this lock")
    }

    pub fn addresses(&self) -> Vec<&str> {
        self.at.split(',').map(str::trim).collect()
    }

    /// Another node, with the same login.
    pub(super) fn at(&self, address: &str) -> Target {
        Target { at: address.into(), choice: Arc::default(), ..self.clone() }
    }

    pub(super) fn connect_to(&self, place: usize) -> anyhow::Result<Connection> {
        let at = self.addresses()[place];
        let connect = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            runtime.block_on(CONNECTOR.connect(at, async |tcp| tcp.into_std()))
        };
        let stream = connect().with_context(|| {
            format!("cannot reach {at}; pass --at with the Redis address of a running node")
        })?;
        stream.set_nonblocking(false)?;
        let tls = self.tls_ca.as_deref().map(ClientTls::load).transpose()?;
        let stream = BufReader::with_capacity(64 << 10, MaybeTls::new(stream, tls.as_ref())?);
        let mut connection = Connection { address: at.into(), place, stream };
        if let Some(password) = read_password(self.password_file.as_deref())? {
            connection
                .call(&["AUTH", &self.user, super::password::first_line(&password)], POLL_WITHIN)?;
        }
        Ok(connection)
    }
}

/// Never a flag, since anyone on the machine can read those.
pub(super) fn read_password(file: Option<&Path>) -> anyhow::Result<Option<String>> {
    let Some(path) = file else { return Ok(std::env::var("ONETRIP_PASSWORD").ok()) };
    onetrip_transport::read_text_file(path)
        .map(Some)
        .with_context(|| format!("cannot read {}", path.display()))
}

impl Connection {
    /// This one node's view. [`Target::status`] finds the best.
    pub(super) fn status(&mut self) -> anyhow::Result<ClusterStatus> {
        self.poll(&["STATUS"])
    }

    pub fn poll<T: DeserializeOwned>(&mut self, args: &[&str]) -> anyhow::Result<T> {
        self.call_for_json(args, POLL_WITHIN)
    }

    /// For a request that goes through a shard, and may wait for nodes that are down.
    pub fn administer<T: DeserializeOwned>(&mut self, args: &[&str]) -> anyhow::Result<T> {
        self.call_for_json(args, CHANGE_WITHIN)
    }

    fn call_for_json<T: DeserializeOwned>(
        &mut self,
        args: &[&str],
        within: Duration,
    ) -> anyhow::Result<T> {
        let reply = self.call(&[&["ONETRIP"], args].concat(), within)?;
        serde_json::from_slice(&reply)
            .context("cannot read the node's answer; does it run another version?")
    }

    /// Succeeds once the node has a cluster.
    pub fn bootstrap(&mut self, options: &[&str]) -> anyhow::Result<()> {
        self.call(&[&["ONETRIP", "BOOTSTRAP"], options].concat(), POLL_WITHIN).map(drop)
    }

    pub fn backup<T: DeserializeOwned>(&mut self, request: &backup::Request) -> anyhow::Result<T> {
        self.backup_within(request, CHANGE_WITHIN)
    }

    pub(super) fn backup_within<T: DeserializeOwned>(
        &mut self,
        request: &backup::Request,
        within: Duration,
    ) -> anyhow::Result<T> {
        let mut request = codec::encode(request);
        if request.len() > backup::PART_BYTES {
            let upload = rand::random();
            for (part, offset) in
                request.chunks(backup::PART_BYTES).zip((0..).step_by(backup::PART_BYTES))
            {
                let part = backup::Request::Part { upload, offset, bytes: request.slice_ref(part) };
                self.call(&[&b"ONETRIP"[..], b"BACKUP", &codec::encode(&part)], within)?;
            }
            request = codec::encode(&backup::Request::Uploaded { upload });
        }
        let reply = self.call(&[&b"ONETRIP"[..], b"BACKUP", &request], within)?;
        codec::decode(&reply).context("cannot read the node's answer; does it run another version?")
    }

    /// The cursor that is behind every write acknowledged so far.
    pub(super) fn feed_now(&mut self) -> anyhow::Result<Cursor> {
        Cursor::parse(&self.call(&["FEED", "NOW"], FEED_WITHIN)?)
    }

    /// The changes that follow `cursor` as lines of JSON, and the cursor behind them.
    pub(super) fn read_feed(
        &mut self,
        cursor: &Cursor,
        options: &[&str],
    ) -> anyhow::Result<(Cursor, Vec<u8>)> {
        self.call(&[&["FEED", "READ", &cursor.to_string()], options].concat(), POLL_WITHIN)?;
        let mut read = || {
            let (mut changes, mut lines) = (Changes::new(&mut self.stream), Vec::new());
            let next = Cursor::parse(changes.bulk()?)?;
            (0..changes.array()?).try_for_each(|_| changes.convert(&mut lines))?;
            anyhow::Ok((next, lines))
        };
        read().with_context(|| format!("lost the connection to {}", self.address))
    }

    /// Sends ordinary commands, and returns the reply to the last. Any reply that is an error
    /// fails them all.
    pub fn run(&mut self, commands: &[Vec<Vec<u8>>]) -> anyhow::Result<Value> {
        let (mut request, mut input, mut replies) = (Vec::new(), Vec::new(), Vec::new());
        commands.iter().for_each(|command| onetrip_resp::encode(&mut request, command));
        let mut exchange = || {
            // KEYS takes up to a minute to give up.
            self.send(&request, 2 * CHANGE_WITHIN)?;
            while replies.len() < commands.len() {
                let read = self.stream.fill_buf()?.len();
                input.extend_from_slice(self.stream.buffer());
                self.stream.consume(read);
                let mut rest = &input[..];
                while let Some((reply, bytes)) = onetrip_resp::parse(rest)? {
                    replies.push(reply);
                    rest = &rest[bytes..];
                }
                input.drain(..input.len() - rest.len());
                if read == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            Ok(())
        };
        exchange().map_err(|error| self.explain(error, 2 * CHANGE_WITHIN))?;
        if let Some(Value::Error(text)) = replies.iter().find(|reply| reply.is_error("")) {
            self.judge(b'-', text.clone())?;
        }
        Ok(replies.pop().unwrap_or(Value::Nil))
    }

    /// The text of a status, integer or bulk reply. Of an array, the items are left to be read.
    fn call(&mut self, args: &[impl AsRef<[u8]>], within: Duration) -> anyhow::Result<Vec<u8>> {
        let (kind, text) = self.exchange(args, within).map_err(|it| self.explain(it, within))?;
        self.judge(kind, text)
    }

    fn explain(&self, error: io::Error, within: Duration) -> anyhow::Error {
        match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => {
                anyhow::anyhow!(
                    "{} did not answer within {within:?}; try another node",
                    self.address
                )
            }
            _ => anyhow::anyhow!("lost the connection to {}: {error}", self.address),
        }
    }

    /// `kind` is the first byte of a reply.
    fn judge(&self, kind: u8, text: Vec<u8>) -> anyhow::Result<Vec<u8>> {
        let why = match kind {
            b'+' | b':' | b'$' | b'*' => return Ok(text),
            b'-' if text.starts_with(b"TRYAGAIN") || text.starts_with(b"UNKNOWN") => {
                bail!("{}", String::from_utf8_lossy(&text))
            }
            b'-' if text.starts_with(PORT_IS_FULL.as_bytes()) => bail!(
                "{} says: max number of clients reached. Its log names the limit, which is \
                 `max_connections` or that on open files; raise it, or close some connections",
                self.address
            ),
            b'-' if text.starts_with(b"NOAUTH") => {
                format!("{} wants a password; pass --user and --password-file", self.address)
            }
            // The first byte of a TLS alert.
            0x15 => format!("{} wants TLS; pass --tls-ca", self.address),
            b'-' => String::from_utf8_lossy(text.strip_prefix(b"ERR ").unwrap_or(&text)).into(),
            _ => format!("{} does not speak the Redis protocol; check the port", self.address),
        };
        Err(Rejection(why).into())
    }

    fn send(&mut self, request: &[u8], within: Duration) -> io::Result<()> {
        self.stream.get_ref().socket().set_read_timeout(Some(within))?;
        self.stream.get_ref().socket().set_write_timeout(Some(within))?;
        self.stream.get_mut().write_all(request)
    }

    fn exchange(
        &mut self,
        args: &[impl AsRef<[u8]>],
        within: Duration,
    ) -> io::Result<(u8, Vec<u8>)> {
        let mut request = Vec::new();
        onetrip_resp::encode(&mut request, args);
        self.send(&request, within)?;
        let mut reply = (&mut self.stream).take(MOST_REPLY_BYTES);
        let mut line = Vec::new();
        reply.read_until(b'\n', &mut line)?;
        let Some((&kind, text)) = line.trim_ascii_end().split_first() else {
            return Err(io::ErrorKind::UnexpectedEof.into());
        };
        let length = str::from_utf8(text).ok().and_then(|text| text.parse::<u64>().ok());
        let Some(length) = length.filter(|&length| kind == b'$' && length < MOST_REPLY_BYTES)
        else {
            return Ok((kind, text.to_vec()));
        };
        let mut bulk = vec![0; length as usize + 2];
        reply.read_exact(&mut bulk)?;
        bulk.truncate(length as usize);
        Ok((kind, bulk))
    }
}
