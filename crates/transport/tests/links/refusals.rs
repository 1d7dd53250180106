use onetrip_commands::Command;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, RequestId, SessionId};
use onetrip_protocol::message::{Lane, Read, Request, ToReplica};
use onetrip_transport::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::*;

const ADMIN_LANE: u8 = 5;

fn secret(text: &str) -> Security {
    Security { cluster_secret: Some(Secret::new(text)), ..Security::default() }
}

fn member(security: &Security) -> Dialer {
    Dialer::member(Some(CLUSTER), Some(1), 1, security)
}

async fn outcome(dialer: Dialer, node: &TestNode, lane: u8) -> Result<(), Refusal> {
    match dialer.open(&node.address, Some(0), lane).await {
        Ok(_) => Ok(()),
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
    assert_eq!(outcome(member(&open), &node, lane).await, Ok(()));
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
async fn every_lane_takes_the_clusters_secret() {
    let node = TestNode::start(0, secret("right"));
    for lane in 0..=ADMIN_LANE {
        for dialer in [secret("wrong"), Security::default()] {
            assert_eq!(outcome(member(&dialer), &node, lane).await, Err(Refusal::NotMember));
        }
    }
    assert_eq!(outcome(member(&secret("right")), &node, ADMIN_LANE).await, Ok(()));
}

#[tokio::test]
async fn a_dialer_without_a_certificate_gets_no_further_than_tls() {
    let authority = Authority::generate().unwrap();
    let (node_tls, clients_tls) = tls(&authority, &authority);
    let node = TestNode::start(0, Security { tls: Some(node_tls), ..Security::default() });
    let mut tcp = tokio::net::TcpStream::connect(&node.address).await.unwrap();
    let preamble = Preamble { version: WIRE_VERSION, lane: ADMIN_LANE, region: None };
    tcp.write_all(&preamble.encode()).await.unwrap();
    let error = clients_tls.connect(tcp).await.unwrap().read_u8().await.unwrap_err();
    assert!(error.to_string().contains("CertificateRequired"), "{error}");
}

#[tokio::test]
async fn only_a_node_of_this_cluster_may_send_a_snapshot() {
    let (ours, lane) = (secret("right"), Lane::Snapshot as u8);
    let node = TestNode::start(0, ours.clone());
    for (dialer, refusal) in [
        (member(&secret("wrong")), Refusal::NotMember),
        (Dialer::member(None, None, 1, &ours), Refusal::WrongLane),
        (
            Dialer::member(Some(8), Some(1), 1, &ours),
            Refusal::OtherCluster { expected: 8, found: CLUSTER },
        ),
    ] {
        assert_eq!(outcome(dialer, &node, lane).await, Err(refusal));
    }
    assert_eq!(outcome(member(&ours), &node, lane).await, Ok(()));
}

#[tokio::test]
async fn a_foreign_certificate_is_refused_both_ways() {
    let [ours, theirs] = [(); 2].map(|()| Authority::generate().unwrap());
    let secured =
        |issuer, trusted| Security { tls: Some(tls(issuer, trusted).0), ..Security::default() };
    let (node, lane) = (TestNode::start(0, secured(&ours, &ours)), Lane::Control as u8);
    assert_eq!(outcome(member(&secured(&ours, &ours)), &node, lane).await, Ok(()));
    // While an authority is being replaced, both are trusted.
    let midway = TestNode::start(0, secured(&ours, &theirs));
    assert_eq!(outcome(member(&secured(&theirs, &ours)), &midway, lane).await, Ok(()));
    // It trusts us, so only our check of its certificate can stop it.
    assert!(member(&secured(&theirs, &ours)).open(&node.address, None, lane).await.is_err());
    assert!(member(&Security::default()).open(&node.address, None, lane).await.is_err());
    let impostor = TestNode::start(0, secured(&theirs, &ours));
    assert!(member(&secured(&ours, &ours)).open(&impostor.address, None, lane).await.is_err());
}

pub fn write(client: ClientId, command: Command) -> ToReplica {
    let id = RequestId { session: SessionId { client, born_ms: 1 }, seq: 1 };
    let request = Request {
        id,
        completed_below: 1,
        follows: Default::default(),
        region: 0,
        origin: None,
        deadline: Default::default(),
        command,
    };
    ToReplica::Write { request: codec::encode(&request), record: true, execute: None }
}

pub fn read(client: ClientId, command: Command) -> ToReplica {
    let session = SessionId { client, born_ms: 1 };
    ToReplica::Read {
        read: codec::encode(&Read {
            session,
            ticket: 1,
            began_at: 1,
            follows: Default::default(),
            origin: None,
            command,
        }),
        view: Default::default(),
    }
}
