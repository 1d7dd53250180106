//! Users who speak the Rust client's protocol, and keep none of its rules.

mod attacks;
mod fuzz;

use std::time::Duration;

use onetrip_client::moment;
use onetrip_commands::{Command, Reply};
use onetrip_lab::UpOptions;
use onetrip_lab::check::health::PATIENCE;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Regions, RequestId, Seq, SessionId, ShardId};
use onetrip_protocol::message::{
    ClientBody, Execute, Lane, Read, Request, ToClient, ToReplica, WriteResult,
};
use onetrip_transport::{Batch, ClientKey, Dialer, Error, Frame, PasswordHash, Secret, Stream};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::{sleep, timeout};

use crate::harness::TestCluster;

const SHARDS: u16 = 4;
const PASSWORD: &str = "sesame";

/// Three regions, with the users `reader` and `writer`.
fn cluster() -> TestCluster {
    let hash = toml::Value::try_from(PasswordHash::of(PASSWORD.as_bytes())).unwrap();
    let user = |name, access| format!("{{name='{name}', access='{access}', password_hash={hash}}}");
    let users = format!("[{}, {}]", user("reader", "read-only"), user("writer", "read-write"));
    TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        password: Some(PASSWORD.into()),
        ..options.set("shards", SHARDS).set("users", users)
    })
}

fn parse(line: &str) -> Command {
    Command::parse(&line.split(' ').collect::<Vec<_>>(), moment()).unwrap()
}

fn shard_of(command: &Command) -> ShardId {
    command.keys.first().map_or(0, |key| key.shard(SHARDS))
}

/// One client of a user's, and its session.
struct Sender {
    dialer: Dialer,
    session: SessionId,
    /// Numbers its writes and its reads alike.
    seq: Seq,
}

impl Sender {
    fn new(user: &str) -> Sender {
        let (key, login) = (ClientKey::random(), (user.into(), Secret::new(PASSWORD)));
        let session = SessionId { client: key.id(), born_ms: moment().now_ms };
        Sender { dialer: Dialer::user(Some(login), None).with_client_key(key), session, seq: 0 }
    }

    fn request(&mut self, command: Command) -> Request {
        self.seq += 1;
        let (id, follows) =
            (RequestId { session: self.session, seq: self.seq }, Default::default());
        Request { id, completed_below: 0, follows, region: 0, origin: None, command }
    }

    /// For the leader to run, and for the witnesses to keep.
    fn write(&mut self, command: Command) -> ToReplica {
        let execute = Some(Execute { view: Default::default(), witnesses: Regions::all(3) });
        ToReplica::Write { request: self.request(command).encode(), record: true, execute }
    }

    fn read(&mut self, command: Command) -> ToReplica {
        self.seq += 1;
        let (session, ticket, follows) = (self.session, self.seq, Default::default());
        let read = Read { session, ticket, began_at: 1, follows, origin: None, command };
        ToReplica::Read { read, view: Default::default() }
    }

    /// Sends `message` on a connection that has just been served, and sees that one closed.
    async fn assert_refused_by(&self, address: &str, shard: ShardId, message: &ToReplica) {
        let mut stream = open(&self.dialer, address).await;
        while !is_served(&mut stream, Batch::default()).await {
            stream = open(&self.dialer, address).await;
        }
        let is_served = is_served(&mut stream, Batch::of(shard, message)).await;
        assert!(!is_served, "{address} let in {:.400}", format!("{message:?}"));
    }
}

async fn open(dialer: &Dialer, address: &str) -> Stream {
    let open = async {
        loop {
            match dialer.open(address, None, Lane::Client as u8).await {
                Ok((stream, _)) => return stream,
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(PATIENCE, open).await.expect("the node lets a user in")
}

fn bodies(chunk: bytes::Bytes) -> Vec<ClientBody> {
    let frame = Frame::parse(chunk).unwrap();
    let of_shards = frame.slices().filter(|&(shard, _)| shard < SHARDS);
    of_shards.map(|(_, message)| codec::decode::<ToClient>(message).unwrap().body).collect()
}

/// Whether a probe that follows `batch` in its frame is answered, or the connection is closed.
async fn is_served(stream: &mut Stream, mut batch: Batch) -> bool {
    let ticket = rand::random();
    batch.push(0, &ToReplica::<&[u8]>::Probe { ticket });
    let answered = async {
        stream.send(batch.as_bytes()).await?;
        let is_answer =
            |body: &_| matches!(*body, ClientBody::Probed { ticket: it, .. } if it == ticket);
        while !bodies(stream.recv().await?).iter().any(is_answer) {}
        Ok::<_, Error>(())
    };
    timeout(PATIENCE, answered).await.expect("the node answers or hangs up").is_ok()
}

/// A client with a connection to every node. It dials again whenever one is closed.
struct Hostile {
    sender: Sender,
    links: Vec<UnboundedSender<Batch>>,
    /// Each reply, with the number of its write or read.
    replies: UnboundedReceiver<(Seq, Reply)>,
}

impl Hostile {
    fn connect(cluster: &TestCluster, user: &str) -> Hostile {
        let (sender, (heard, replies)) = (Sender::new(user), unbounded_channel());
        let links = cluster.cluster().unwrap().nodes.into_iter().map(|node| {
            let (link, batches) = unbounded_channel();
            tokio::spawn(run_link(sender.dialer.clone(), node.peer, batches, heard.clone()));
            link
        });
        Hostile { links: links.collect(), sender, replies }
    }

    fn send(&self, shard: ShardId, message: &ToReplica) {
        self.links.iter().for_each(|link| _ = link.send(Batch::of(shard, message)));
    }

    /// Sends the command until its leader has answered. `overhear` gets the other replies.
    async fn ask(&mut self, command: Command, mut overhear: impl FnMut(Seq, Reply)) -> Reply {
        let shard = shard_of(&command);
        let message =
            if command.read_only { self.sender.read(command) } else { self.sender.write(command) };
        let ask = async {
            loop {
                self.send(shard, &message);
                while let Ok(reply) = timeout(Duration::from_secs(1), self.replies.recv()).await {
                    match reply.unwrap() {
                        (seq, reply) if seq == self.sender.seq => return reply,
                        (seq, reply) => overhear(seq, reply),
                    }
                }
            }
        };
        timeout(PATIENCE, ask).await.expect("a leader answers")
    }
}

async fn run_link(
    dialer: Dialer,
    address: String,
    mut batches: UnboundedReceiver<Batch>,
    heard: UnboundedSender<(Seq, Reply)>,
) {
    let mut stream = open(&dialer, &address).await;
    loop {
        let sent = tokio::select! {
            batch = batches.recv() => match batch {
                Some(batch) => stream.send(batch.as_bytes()).await,
                None => return,
            },
            chunk = stream.recv() => match chunk {
                Ok(chunk) => {
                    let replies = bodies(chunk).into_iter().filter_map(reply_in);
                    replies.for_each(|reply| _ = heard.send(reply));
                    // A node hangs up on a client that seems not to hear it.
                    stream.send(&[]).await
                }
                Err(error) => Err(error),
            },
        };
        if sent.is_err() {
            stream = open(&dialer, &address).await;
        }
    }
}

fn reply_in(body: ClientBody) -> Option<(Seq, Reply)> {
    let (seq, result) = match body {
        ClientBody::Executed { id, result, .. } => (id.seq, result),
        ClientBody::ReadValue { ticket, result, .. } => (ticket, result),
        _ => return None,
    };
    let WriteResult::Reply(reply) = result else { return None };
    Some((seq, Reply::decode(&reply)))
}
