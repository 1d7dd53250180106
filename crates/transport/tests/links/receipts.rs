//! What a node knows of a peer reaches that peer before any message passes between them.

use std::sync::Arc;

use onetrip_protocol::ids::NodeId;
use onetrip_protocol::message::Lane;
use onetrip_protocol::node::{Receipt, Timestamp};
use onetrip_transport::*;
use parking_lot::Mutex;

use crate::harness::*;

/// The LSNs of the receipts that `node` has checked, with who showed each.
fn record_checks(node: &TestNode) -> Arc<Mutex<Vec<(NodeId, u64)>>> {
    let checked = Arc::new(Mutex::new(Vec::new()));
    let list = checked.clone();
    node.endpoint.receipts().check_with(move |from, receipt| list.lock().push((from, receipt.lsn)));
    checked
}

fn set_receipt(node: &TestNode, peer: NodeId, lsn: u64) {
    node.endpoint.receipts().set([(peer, Receipt { boot: 1, lsn, sent_us: None })].into_iter());
}

/// A revert leaves an idle connection as it was, so no handshake follows.
#[tokio::test]
async fn a_message_comes_behind_the_newest_receipt_on_a_connection_that_was_idle() {
    let (mut a, b) =
        (TestNode::start(0, Security::default()), TestNode::start(1, Security::default()));
    let checked = record_checks(&a);
    b.link_to(0, &a.address);
    for (lsn, expected) in [(5, &[(1, 5)][..]), (5, &[]), (9, &[(1, 9)])] {
        set_receipt(&b, 0, lsn);
        assert!(b.endpoint.send(0, Lane::Recovery, &raw(0, b"list")));
        assert_eq!(a.next().await, Heard::Peer(1, Lane::Recovery, 0, "list".into()));
        assert_eq!(std::mem::take(&mut *checked.lock()), expected);
    }
}

#[tokio::test]
async fn a_dialer_checks_its_receipt_before_it_sends() {
    let (mut a, b) =
        (TestNode::start(0, Security::default()), TestNode::start(1, Security::default()));
    let checked = record_checks(&b);
    set_receipt(&a, 1, 5);
    b.link_to(0, &a.address);
    assert!(b.endpoint.send(0, Lane::Log, &raw(0, b"append")));
    assert_eq!(a.next().await, Heard::Peer(1, Lane::Log, 0, "append".into()));
    assert_eq!(*checked.lock(), [(0, 5)]);
}

/// Shows one time, and lists who has shown it what.
struct StoppedClock(Timestamp, Mutex<Vec<(NodeId, Timestamp)>>);

impl Timekeeper for StoppedClock {
    fn show(&self) -> Timestamp {
        self.0
    }

    fn hear(&self, from: NodeId, stamp: Timestamp) {
        self.1.lock().push((from, stamp));
    }
}

#[tokio::test]
async fn a_dialer_hears_the_time_before_it_sends() {
    let (mut a, b) =
        (TestNode::start(0, Security::default()), TestNode::start(1, Security::default()));
    let [a_clock, b_clock] = [(&a, 5_000_000), (&b, 1_000_000)].map(|(node, now_us)| {
        let clock = Arc::new(StoppedClock(Timestamp::new(1, now_us), Mutex::default()));
        node.endpoint.receipts().keep_time_with(clock.clone());
        clock
    });
    b.link_to(0, &a.address);
    assert!(b.endpoint.send(0, Lane::Log, &raw(0, b"append")));
    assert_eq!(a.next().await, Heard::Peer(1, Lane::Log, 0, "append".into()));
    assert_eq!(b_clock.1.lock().first(), Some(&(0, a_clock.0)));
}
