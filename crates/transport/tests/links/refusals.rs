use onetrip_commands::Command;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{ClientId, RequestId, SessionId};
use onetrip_protocol::message::{Lane, Read, Request, ToReplica};
use onetrip_protocol::version::Version;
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

/// The node's refusal of a dialer with these wire versions.
async fn refusal_of(node: &TestNode, version: u8, newest_version: u8) -> Option<Refusal> {
    let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, target) = (relay.local_addr().unwrap().to_string(), node.address.clone());
    tokio::spawn(async move {
        let (mut dialer, mut bytes) = (relay.accept().await?.0, [0; Preamble::BYTES]);
        dialer.read_exact(&mut bytes).await?;
        let preamble = Preamble { version, newest_version, ..Preamble::decode(bytes).unwrap() };
        let mut node = tokio::net::TcpStream::connect(target).await?;
        node.write_all(&preamble.encode()).await?;
        tokio::io::copy_bidirectional(&mut dialer, &mut node).await
    });
    let dialer = Dialer::member(None, None, 0, &Security::default());
    match dialer.open(&address, None, ADMIN_LANE).await {
        Ok(_) => None,
        Err(Error::Refused(refusal)) => Some(refusal),
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn a_dialer_is_refused_unless_it_speaks_the_required_wire_version() {
    let node = TestNode::start(0, Security::default());
    let unknown = |offered| Some(Refusal::UnknownVersion { offered, speaks: WIRE_VERSION });
    let [previous, of_0_6_0] = [17, 18];
    assert_eq!(refusal_of(&node, previous, of_0_6_0).await, unknown(of_0_6_0));
    assert_eq!(refusal_of(&node, 99, 99).await, unknown(99));
    assert_eq!(refusal_of(&node, previous - 1, 0).await, unknown(previous - 1));
    assert_eq!(refusal_of(&node, previous, 0).await, None);
    assert_eq!(refusal_of(&node, WIRE_VERSION, WIRE_VERSION + 1).await, None);

    node.endpoint.require_version(Version::NEWEST);
    assert_eq!(refusal_of(&node, previous, 0).await, unknown(previous));
    assert_eq!(refusal_of(&node, previous, WIRE_VERSION).await, None, "an empty node may join");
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
    let preamble =
        Preamble { version: WIRE_VERSION, newest_version: 0, lane: ADMIN_LANE, region: None };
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
