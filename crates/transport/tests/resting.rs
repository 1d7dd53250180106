//! Links that gather messages after each write. The setting is the process's, so this has one of its own.

#[allow(dead_code)]
#[path = "links/harness.rs"]
mod harness;

use onetrip_protocol::message::Lane;
use onetrip_transport::Security;

use self::harness::{Heard, TestNode, raw};

#[tokio::test]
async fn what_is_held_back_leaves_when_the_rest_ends_or_once_there_is_much() {
    let (mut a, b) = (TestNode::start(0, Security::default()), TestNode::start(1, Security::default()));
    b.link_to(0, &a.address);
    let mut exchange = async |lengths: &[usize]| {
        lengths.iter().for_each(|&length| assert!(b.endpoint.send(0, Lane::Log, &raw(0, &vec![1; length]))));
        for &length in lengths {
            assert!(a.next().await == Heard::Peer(1, Lane::Log, 0, vec![1; length].into()));
        }
    };
    onetrip_pacing::rest_links_for(10_000);
    for length in 1..30 {
        exchange(&[length, length + 1]).await;
    }
    // Far longer than the harness waits.
    onetrip_pacing::rest_links_for(u32::MAX);
    for length in 1..30 {
        exchange(&[length, 64 << 10]).await;
    }
}
