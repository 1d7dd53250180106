//! The two tables by themselves. The simulator runs them within workers, under faults.

use onetrip_commands::{Command, Moment};

use super::*;
use crate::ids::{RequestId, SessionId};
use crate::message::Request;

const SOURCE: &str = "return redis.call('INCRBY', KEYS[1], ARGV[1])";
const REPLICA: (u16, ShardId) = (3, 5);

fn write(source: &str) -> ToReplica {
    let request = Request {
        id: RequestId { session: SessionId { client: 1, born_ms: 2 }, seq: 3 },
        completed_below: 1,
        follows: [1, 2].into(),
        region: 0,
        origin: None,
        command: Command::parse(&["EVAL", source, "1", "gold", "7"], Moment::default()).unwrap(),
        deadline: Default::default(),
    };
    ToReplica::Write { request: request.encode(), record: true, execute: None }
}

fn sent_for(sent: &mut SentScripts, replica: (u16, ShardId), source: &str) -> Vec<ToReplica> {
    let mut messages = Vec::new();
    sent.abridge(replica, write(source), 0, |message| messages.push(message));
    messages
}

fn agreed() -> (SentScripts, HeldScripts) {
    let (mut sent, mut held) = (SentScripts::default(), HeldScripts::default());
    sent.tick(0);
    assert_eq!(sent_for(&mut sent, REPLICA, SOURCE), [write(SOURCE)]);
    let offer = ToReplica::Script { source: SOURCE.into() };
    assert_eq!(sent_for(&mut sent, REPLICA, SOURCE), [offer, write(SOURCE)]);
    assert_eq!(sent_for(&mut sent, REPLICA, SOURCE), [write(SOURCE)]);
    assert!(!sent.hear(REPLICA, held.keep(SOURCE.as_bytes(), 0).unwrap(), true));
    (sent, held)
}

#[test]
fn only_a_replica_that_holds_the_source_gets_a_write_without_it() {
    let (mut sent, held) = agreed();
    let [ToReplica::AbridgedWrite { before, script, after, record, execute }] =
        &sent_for(&mut sent, REPLICA, SOURCE)[..]
    else {
        panic!("it is not abridged");
    };
    let request = [before, held.get(*script).unwrap(), after].concat().into();
    assert_eq!(ToReplica::Write { request, record: *record, execute: *execute }, write(SOURCE));
    for other in [(3, 6), (4, 5)] {
        assert_eq!(sent_for(&mut sent, other, SOURCE), [write(SOURCE)]);
    }
    assert_eq!([(); 2].map(|()| sent.hear(REPLICA, *script, false)), [true, false]);
    assert_eq!(sent_for(&mut sent, REPLICA, SOURCE), [write(SOURCE)]);
}

#[test]
fn a_source_is_held_for_longer_than_it_is_relied_on() {
    let (mut sent, mut held) = agreed();
    sent.tick(RELIED_ON_US);
    held.tick(RELIED_ON_US);
    assert_eq!(sent_for(&mut sent, REPLICA, SOURCE), [write(SOURCE)]);
    assert!(held.get(hash(SOURCE.as_bytes())).is_some());
    held.tick(2 * RELIED_ON_US);
    assert!(held.get(hash(SOURCE.as_bytes())).is_none());
}

#[test]
fn endless_new_scripts_travel_whole_and_push_out_no_other() {
    let (mut sent, mut held) = agreed();
    let sources = (0..5_000).map(|number| format!("return {number} --{}", "x".repeat(1_000)));
    let (mut offered, mut kept) = (0, 0);
    for source in sources {
        sent_for(&mut sent, REPLICA, &source);
        offered += sent_for(&mut sent, REPLICA, &source).len() - 1;
        kept += usize::from(held.keep(source.as_bytes(), 0).is_some());
    }
    assert!(offered < 1_000 && kept < 2_500, "{offered} {kept}");
    assert!(matches!(sent_for(&mut sent, REPLICA, SOURCE)[..], [ToReplica::AbridgedWrite { .. }]));
    assert!(held.get(hash(SOURCE.as_bytes())).is_some());
}
