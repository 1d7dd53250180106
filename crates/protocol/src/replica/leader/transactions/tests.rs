use onetrip_commands::transaction::Wanted;

use super::*;
use crate::message::{PeerBody, Request};
use crate::replica::leader::Leader;
use crate::replica::leader::testing::{Leading, command, id, request};
use crate::shard_message::LockNews;

/// The leader of shard 0 of two.
fn leading() -> Leading {
    let mut shard = Leading::serving();
    shard.host.surroundings.owners_by_shard =
        vec![shard.host.surroundings.owners.clone(); 2].into();
    shard
}

/// The name of a key in that shard.
fn name_in(shard: u16) -> String {
    (0..).map(|n: u32| n.to_string()).find(|it| Key::user(it.as_bytes()).shard(2) == shard).unwrap()
}

/// Lets the leader work, and returns what it has sent to shard 1.
fn sent(shard: &mut Leading) -> Vec<ShardBody> {
    shard.step(Leader::work);
    let bodies = shard.host.out.to_shards.drain(..).map(|(_, message)| match message.body {
        PeerBody::FromShard(message) => message.body,
        other => panic!("{other:?}"),
    });
    bodies.collect()
}

/// Passes the leader a message from shard 1.
fn hear(shard: &mut Leading, body: ShardBody) {
    let message = ShardMessage { shard: 1, node: 0, body };
    shard.step(|leader, core, cx| leader.pipeline(core, cx).handle_shard_message(message));
}

#[test]
fn a_locks_values_leave_only_when_it_and_the_writes_beneath_it_are_committed() {
    let (mut shard, incr) = (leading(), format!("INCR {}", name_in(0)));
    let attempt = AttemptId::new(name_in(1).as_bytes(), shard.host.now.wall_ms, 1, 1);
    let wanted = Wanted::default();
    let lock = Step::Lock {
        id: attempt,
        is_early: true,
        may_offer: false,
        wanted,
        spare_busy: false,
        stamp_ms: None,
    };
    let lock = lock.on(command(&incr).keys, shard.host.now.wall_ms);
    shard.write(Request { command: lock, ..request(id(1, 1), &incr) });
    assert_eq!(sent(&mut shard), []);

    shard.commit();
    assert_eq!(shard.write(request(id(2, 1), &incr)).len(), 1, "the lock is still provisional");
    assert_eq!(sent(&mut shard), []);
    assert_eq!(shard.write(request(id(2, 2), &incr)), [], "the lock is firm");
    shard.commit();
    assert!(matches!(sent(&mut shard)[..], [ShardBody::Lock { news: LockNews::Granted(_), .. }]));
}

#[test]
fn a_peek_is_confirmed_by_a_commit_unless_its_key_has_changed() {
    let (mut shard, incr) = (leading(), format!("INCR {}", name_in(0)));
    let (keys, round) = (command(&incr).keys, Serial { epoch: shard.leader.epoch(), number: 0 });
    let command = Step::Peek { wanted: Wanted::default() }.on(keys.clone(), shard.host.now.wall_ms);
    hear(&mut shard, ShardBody::Peek { round, command, is_last: false });
    let [ShardBody::Peeked { peek, .. }] = sent(&mut shard)[..] else { panic!("no answer") };

    let check = ShardBody::Check { round, keys, peek };
    hear(&mut shard, check.clone());
    assert_eq!(sent(&mut shard), []);
    shard.commit();
    assert_eq!(sent(&mut shard), [ShardBody::Checked { round, peek, holds: true }]);

    shard.write(request(id(1, 1), &incr));
    hear(&mut shard, check);
    assert_eq!(sent(&mut shard), [ShardBody::Checked { round, peek, holds: false }]);
}

#[test]
fn a_failed_decision_releases_a_late_lock_once_the_failure_is_committed() {
    let (mut shard, here) = (leading(), name_in(0));
    let attempt = AttemptId::new(here.as_bytes(), shard.host.now.wall_ms, 1, 1);
    let requests = vec![command(&format!("MSET {here} a {} b", name_in(1)))];
    let keys = vec![attempt.key().clone(), Key::user(here.as_bytes())];
    let decision = Step::DecideEarly { id: attempt.clone(), after: Vec::new(), requests };
    let decision = decision.on(keys, shard.host.now.wall_ms);
    assert_eq!(shard.write(Request { command: decision, ..request(id(1, 1), "INCR x") }), []);

    shard.host.now.mono_us += shard.host.core.settings.election_timeout_us;
    shard.step(|leader, core, cx| leader.pipeline(core, cx).tick_transactions());
    assert_eq!(shard.step(Leader::work).len(), 1, "no values came in time");
    hear(&mut shard, ShardBody::Lock { id: attempt, news: LockNews::Granted(Vec::new()) });
    assert_eq!(sent(&mut shard), []);
    shard.commit();
    assert!(matches!(sent(&mut shard)[..], [ShardBody::Release(_)]));
}
