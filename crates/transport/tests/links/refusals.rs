use onetrip_commands::{Command, Moment};
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, RequestId, SessionId};
use onetrip_protocol::message::{Lane, Read, Request, ToReplica};
use onetrip_transport::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

const ADMIN_LANE: u8 = 5;

/// Each user's password is its name.
pub fn with_users() -> Security {
    let user = |(name, access): (&str, _)| User {
        name: name.into(),
        access,
        password_hash: PasswordHash::of(name.as_bytes()),
    };
    let users =
        [("reader", Access::ReadOnly), ("writer", Access::ReadWrite), ("admin", Access::Admin)];
    Security { users: Users::new(users.map(user).into()), ..Security::default() }
}

fn user(name: &str, password: &str) -> Dialer {
    Dialer::user(Some((name.into(), Secret::new(password))), None)
        .with_client_key(ClientKey::random())
}

fn member(security: &Security) -> Dialer {
    Dialer::member(Some(CLUSTER), Some(1), 1, security)
}

async fn outcome(dialer: Dialer, node: &TestNode, lane: u8) -> Result<Access, Refusal> {
    match dialer.open(&node.address, Some(0), lane).await {
        Ok((_, welcome)) => Ok(welcome.access),
        Err(Error::Refused(refusal)) => Err(refusal),
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn a_node_of_another_cluster_is_refused() {
    let (open, lane) = (Security::default(), Lane::Control as u8);
    let (node, other) = (TestNode::start(0, open.clone()), TestNode::start(1, open.clone()));
    let permit = Dialer::member(Some(8), Some(1), 1, &open);
    assert_eq!(
        outcome(permit, &node, lane).await,
        Err(Refusal::OtherCluster { expected: 8, found: CLUSTER })
    );
    assert_eq!(
        outcome(member(&open), &other, lane).await,
        Err(Refusal::OtherNode { expected: 0, found: 1 })
    );
    assert_eq!(outcome(member(&open), &node, lane).await, Ok(Access::Member));
}

#[tokio::test]
async fn an_unknown_wire_version_is_refused() {
    let node = TestNode::start(0, Security::default());
    let mut tcp = tokio::net::TcpStream::connect(&node.address).await.unwrap();
    let empty_hello = [0; 8];
    tcp.write_all(
        &[Preamble { version: 99, lane: 1, region: None }.encode(), empty_hello].concat(),
    )
    .await
    .unwrap();
    let mut answer = Vec::new();
    tcp.read_to_end(&mut answer).await.unwrap();
    let answer: Result<Welcome, Refusal> = codec::decode(&answer[8..]).unwrap();
    assert_eq!(answer.unwrap_err(), Refusal::UnknownVersion { offered: 99, speaks: WIRE_VERSION });
}

#[tokio::test]
async fn a_wrong_password_is_refused_before_and_after_the_right_one() {
    let (node, lane) = (TestNode::start(0, with_users()), Lane::Client as u8);
    for _ in 0..2 {
        assert_eq!(outcome(user("writer", "reader"), &node, lane).await, Err(Refusal::BadPassword));
        assert_eq!(outcome(user("writer", "writer"), &node, lane).await, Ok(Access::ReadWrite));
    }
    assert_eq!(outcome(user("nobody", "nobody"), &node, lane).await, Err(Refusal::BadPassword));
    assert_eq!(
        outcome(Dialer::user(None, None), &node, lane).await,
        Err(Refusal::PasswordRequired)
    );
}

#[tokio::test]
async fn a_user_cannot_pose_as_a_node() {
    let secret = |text| Security { cluster_secret: Some(Secret::new(text)), ..with_users() };
    let (node, lane) = (TestNode::start(0, secret("right")), Lane::Control as u8);
    assert_eq!(outcome(user("admin", "admin"), &node, lane).await, Err(Refusal::WrongLane));
    assert_eq!(outcome(user("writer", "writer"), &node, ADMIN_LANE).await, Err(Refusal::WrongLane));
    assert_eq!(outcome(user("admin", "admin"), &node, ADMIN_LANE).await, Ok(Access::Admin));
    assert_eq!(outcome(member(&secret("wrong")), &node, lane).await, Err(Refusal::NotMember));
    assert_eq!(outcome(member(&Security::default()), &node, lane).await, Err(Refusal::NotMember));
    assert_eq!(outcome(member(&secret("right")), &node, lane).await, Ok(Access::Member));
    let no_secret = TestNode::start(0, with_users());
    assert_eq!(
        outcome(member(&Security::default()), &no_secret, lane).await,
        Err(Refusal::NotMember)
    );
}

#[tokio::test]
async fn only_a_node_of_this_cluster_may_send_a_snapshot() {
    let secret = |text| Security { cluster_secret: Some(Secret::new(text)), ..with_users() };
    let (ours, lane) = (secret("right"), Lane::Snapshot as u8);
    let node = TestNode::start(0, ours.clone());
    for (dialer, refusal) in [
        (Dialer::user(None, None), Refusal::PasswordRequired),
        (user("admin", "admin"), Refusal::WrongLane),
        (member(&secret("wrong")), Refusal::NotMember),
        (Dialer::member(None, None, 1, &ours), Refusal::WrongLane),
        (
            Dialer::member(Some(8), Some(1), 1, &ours),
            Refusal::OtherCluster { expected: 8, found: CLUSTER },
        ),
    ] {
        assert_eq!(outcome(dialer, &node, lane).await, Err(refusal));
    }
    assert_eq!(outcome(member(&ours), &node, lane).await, Ok(Access::Member));
}

#[tokio::test]
async fn a_foreign_certificate_is_refused_both_ways() {
    let [ours, theirs] = [(); 2].map(|()| Authority::generate().unwrap());
    let secured =
        |issuer, trusted| Security { tls: Some(tls(issuer, trusted).0), ..Security::default() };
    let (node, lane) = (TestNode::start(0, secured(&ours, &ours)), Lane::Control as u8);
    assert_eq!(outcome(member(&secured(&ours, &ours)), &node, lane).await, Ok(Access::Member));
    // While an authority is being replaced, both are trusted.
    let midway = TestNode::start(0, secured(&ours, &theirs));
    assert_eq!(outcome(member(&secured(&theirs, &ours)), &midway, lane).await, Ok(Access::Member));
    // It trusts us, so only our check of its certificate can stop it.
    assert!(member(&secured(&theirs, &ours)).open(&node.address, None, lane).await.is_err());
    assert!(member(&Security::default()).open(&node.address, None, lane).await.is_err());
    let impostor = TestNode::start(0, secured(&theirs, &ours));
    assert!(member(&secured(&ours, &ours)).open(&impostor.address, None, lane).await.is_err());
    assert_eq!(
        outcome(Dialer::user(None, Some(tls(&ours, &ours).1)), &node, lane).await,
        Err(Refusal::WrongLane)
    );
}

pub fn write(client: ClientId, command: Command) -> ToReplica {
    let id = RequestId { session: SessionId { client, born_ms: 1 }, seq: 1 };
    let request = Request {
        id,
        completed_below: 1,
        follows: Default::default(),
        region: 0,
        origin: None,
        command,
    };
    ToReplica::Write { request: codec::encode(&request), record: true, execute: None }
}

pub fn read(client: ClientId, command: Command) -> ToReplica {
    let session = SessionId { client, born_ms: 1 };
    ToReplica::Read {
        read: Read {
            session,
            ticket: 1,
            began_at: 1,
            follows: Default::default(),
            origin: None,
            command,
        },
        view: Default::default(),
    }
}

/// Whether the message reaches the node's shards, rather than getting its sender hung up on.
async fn passes(
    node: &mut TestNode,
    name: &str,
    shard: u16,
    message: impl Fn(ClientId) -> ToReplica,
) -> bool {
    let key = ClientKey::random();
    let dialer = user(name, name).with_client_key(key);
    let (mut stream, _) = dialer.open(&node.address, None, Lane::Client as u8).await.unwrap();
    stream.send(Batch::of(shard, &message(key.id())).as_bytes()).await.unwrap();
    tokio::select! {
        biased;
        heard = node.next() => heard == Heard::Client(key.id(), shard),
        () = async { while stream.recv().await.is_ok() {} } => false,
    }
}

#[tokio::test]
async fn a_native_client_is_held_to_its_access() {
    let node = &mut TestNode::start(0, with_users());
    let command = |words: &[&str]| Command::parse(words, Moment::default()).unwrap();
    let (get, set) = (|| command(&["GET", "k"]), || command(&["SET", "k", "v"]));
    let shard = get().keys[0].shard(SHARDS);
    assert!(passes(node, "writer", shard, |own| write(own, set())).await);
    assert!(passes(node, "reader", shard, |own| read(own, get())).await);
    assert!(!passes(node, "reader", shard, |own| write(own, set())).await);
    assert!(!passes(node, "reader", shard, |own| read(own, set())).await);
    let lie = || Command { read_only: true, ..set() };
    assert!(!passes(node, "reader", shard, |own| write(own, lie())).await);
    assert!(!passes(node, "writer", shard, |own| write(own ^ 1, set())).await);
    assert!(!passes(node, "writer", shard ^ 1, |own| write(own, set())).await);
    assert!(
        !passes(node, "admin", 0, |own| write(own, Command::system_swap("map", None, b""))).await
    );
    assert!(!passes(node, "admin", NODE_CHANNEL, |_| ToReplica::AskView).await);
}
