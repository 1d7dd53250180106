//! Well-formed messages of every kind, with anything in them.

use std::collections::{BTreeMap, BTreeSet};

use onetrip_client::moment;
use onetrip_commands::Command;
use onetrip_commands::transaction::Step;
use onetrip_lab::Fault;
use onetrip_lab::resp::Value;
use onetrip_protocol::ids::{Regions, Seq};
use onetrip_protocol::message::{Class, Execute, ToReplica, ViewVersion};
use onetrip_sim::dice::Dice;
use onetrip_sim::forger::{self, NAMES};
use onetrip_transport::Access;

use super::{Hostile, SHARDS, Sender, cluster, parse, shard_of};
use crate::harness::TestCluster;

const ROUNDS: usize = 30;
/// Each takes a connection, so a round tries only so many, beside those of a new kind.
const REFUSALS_A_ROUND: usize = 6;

const READS: &[&str] = &["request", "fetch", "scan", "flush progress", "read"];
const WRITES: &[&str] =
    &["watch", "store", "keep", "refused", "lock", "decide", "decide early", "release", "forget"];
const FOR_NODES: &[&str] = &[
    "flush",
    "swap",
    "restore",
    "resolve",
    "scan ledger",
    "verify",
    "peek",
    "unassisted",
    "evaluate",
    "stage",
];

/// What a node takes the command for. The forger may have changed it since it named its kind.
fn kind_of(command: &Command) -> &'static str {
    match command.program[0] {
        0 | 1 => "request",
        2 => "watch",
        3 => "fetch",
        4 => "store",
        6 => "scan",
        7 => "keep",
        8 => match Step::of(command) {
            Some(Step::Lock { .. }) => "lock",
            Some(Step::Decide { .. }) => "decide",
            Some(Step::DecideEarly { .. }) => "decide early",
            Some(Step::Release { .. }) => "release",
            Some(Step::Forget) => "forget",
            Some(Step::Read { .. }) => "read",
            _ => "a step that no user may send",
        },
        9 => "refused",
        11 => "flush progress",
        _ => "a command that no user may send",
    }
}

/// A message with the command, whose other parts are mostly those that an honest client would send.
fn envelop(sender: &mut Sender, command: Command, dice: &mut Dice) -> ToReplica {
    if command.keys.is_empty() || command.read_only && dice.chance(0.5) {
        let mut message = sender.read(command);
        if let ToReplica::Read { read, view } = &mut message
            && dice.chance(0.2)
        {
            read.session.born_ms = dice.pick(&[0, sender.session.born_ms + 1, (1 << 56) - 1]);
            read.began_at = dice.pick(&[1, 2, 3, (1 << 56) - 1]);
            let may_follow = !read.command.keys.is_empty() && dice.chance(0.3);
            read.follows.extend(may_follow.then(|| read.began_at - 1));
            *view = ViewVersion { term: dice.bits(), index: Some(dice.bits() | 1) };
        }
        return message;
    }
    let mut request = sender.request(command);
    if dice.chance(0.1) {
        // Another session, since these may get theirs closed.
        request.id.session.born_ms = dice.pick(&[0, sender.session.born_ms + 1, (1 << 56) - 1]);
        request.id.seq = dice.pick(&[1, 2, 3, (1 << 56) - 1]);
        request.completed_below = dice.pick(&[0, request.id.seq]);
        request.follows.extend(dice.chance(0.3).then(|| request.id.seq - 1));
    }
    request.region = dice.below(3) as u8;
    let view = ViewVersion { term: dice.bits(), index: Some(dice.bits() | 1) };
    let execute = Execute { view, witnesses: Regions(dice.bits() as u8) };
    let (record, execute) = (dice.chance(0.7), dice.chance(0.9).then_some(execute));
    ToReplica::Write { request: request.encode(), record, execute }
}

/// Goes on until each kind that the user may send has been run, and each other kind refused.
async fn fuzz(cluster: &TestCluster, user: &str, access: Access, class: Class, allowed: &[&str]) {
    let (mut client, dice) = (Hostile::connect(cluster, user), &mut Dice::new(1));
    let (mut outcast, nodes) = (Sender::new(user), cluster.cluster().unwrap().nodes);
    let (mut sent, mut run, mut refused) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for round in 1.. {
        let mut refusals = 0;
        // What is to be refused goes in another client's name, and must not be refused for that.
        let (own_id, now_ms) = (client.sender.session.client, moment().now_ms);
        let draw = |dice: &mut Dice, client| {
            Vec::from_iter((0..40).flat_map(|_| forger::commands(dice, client, now_ms, SHARDS)))
        };
        let twins = draw(&mut dice.clone(), outcast.session.client);
        for ((kind, mut command), (_, mut twin)) in draw(dice, own_id).into_iter().zip(twins) {
            command.read_only |= access == Access::ReadOnly && dice.chance(0.8);
            twin.read_only = command.read_only;
            if access.allows(own_id, &command).is_ok() {
                let (shard, kind) = (shard_of(&command), kind_of(&command));
                let message = envelop(&mut client.sender, command, dice).in_class(class);
                client.send(shard, &message);
                sent.insert(client.sender.seq, kind);
            } else if access.allows(outcast.session.client, &twin).is_err()
                && (refused.insert(kind) || refusals < REFUSALS_A_ROUND)
            {
                let (shard, node) = (shard_of(&twin), &nodes[dice.below(nodes.len())]);
                let message = envelop(&mut outcast, twin, dice).in_class(class);
                outcast.assert_refused_by(&node.peer, shard, &message).await;
                refusals += 1;
            }
        }
        client.send(0, &ToReplica::AskView);
        client.send(2, &ToReplica::AskAge);
        client.send(3, &ToReplica::AskDate { asked: forger::forge(&(dice.bits(), dice.bits())) });
        client.send(1, &ToReplica::Probe { ticket: dice.bits() });
        // The other sessions' writes have these numbers too.
        let is_telling = |seq: Seq| seq > 3;
        let overhear = |seq, reply: onetrip_commands::Reply| {
            run.extend(sent.get(&seq).copied().filter(|_| is_telling(seq) && !reply.is_error()))
        };
        client.ask(parse(&format!("GET round{round}")), overhear).await;

        let is_done = |kind: &&str| match allowed.contains(kind) {
            // Its answer is the error that it carries.
            true => run.contains(kind) || *kind == "refused",
            false => refused.contains(kind),
        };
        if round >= ROUNDS && [READS, WRITES, FOR_NODES].concat().iter().all(is_done) {
            break;
        }
        assert!(round < 20 * ROUNDS, "only {run:?} were run, and {refused:?} refused");
    }
    assert!(run.iter().all(|kind| allowed.contains(kind)), "{run:?}");
}

/// What the keys hold, as far as a user can tell.
fn contents(cluster: &TestCluster) -> Vec<Value> {
    let node = &cluster.names()[0];
    let reads: [&[&str]; 6] =
        [&["TYPE"], &["PEXPIRETIME"], &["GET"], &["HGETALL"], &["SCARD"], &["ZCARD"]];
    let of_key = |name| reads.map(|read| cluster.insist(node, &[read, &[name]].concat()));
    NAMES.into_iter().chain(["honest"]).flat_map(of_key).collect()
}

fn tool(cluster: &TestCluster, args: &[&str]) -> String {
    let output = cluster.onetrip(&cluster.names()[0], args).unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8_lossy(&output.stdout).into()
}

/// Restarts every node at once, so that the new leaders replay what the witnesses were given.
fn assert_restarts_and_restores(cluster: &TestCluster) -> Vec<Value> {
    cluster.apply(Fault::kill(cluster.names()));
    cluster.apply(Fault::start(cluster.names()));
    cluster.assert_settles();
    // It waits for every lock.
    assert!(!cluster.insist("eu-1", &["FEED", "NOW"]).is_error(""));
    NAMES.iter().for_each(|name| _ = cluster.insist("eu-1", &["PERSIST", name]));
    let (kept, file) = (contents(cluster), cluster.dir().join("backup"));
    tool(cluster, &["backup", "--to", file.to_str().unwrap()]);
    let restored = TestCluster::on("single-node");
    tool(&restored, &["restore", "--from", file.to_str().unwrap()]);
    assert_eq!(contents(&restored), kept);

    let mset =
        Vec::from_iter(["MSET"].into_iter().chain(NAMES.into_iter().flat_map(|it| [it, "1"])));
    for cluster in [cluster, &restored] {
        assert!(cluster.insist(&cluster.names()[0], &mset).is_ok());
    }
    kept
}

/// What the feed has had since the last call.
fn changes(cluster: &TestCluster) -> String {
    tool(cluster, &["feed", "--cursor", cluster.dir().join("cursor").to_str().unwrap()])
}

fn stocked_cluster() -> TestCluster {
    let cluster = cluster();
    let stock: [&[&str]; 5] = [
        &["SET", "honest", "1"],
        &["SET", NAMES[0], "1"],
        &["HSET", NAMES[1], "f", "v"],
        &["SADD", NAMES[2], "x", "z"],
        &["ZADD", NAMES[4], "5", "x"],
    ];
    stock.iter().for_each(|command| assert!(!cluster.insist("eu-1", command).is_error("")));
    changes(&cluster);
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_only_user_changes_nothing_and_stops_no_node() {
    let cluster = stocked_cluster();
    let before = contents(&cluster);
    fuzz(&cluster, "reader", Access::ReadOnly, Class::Plain, READS).await;
    assert_eq!((contents(&cluster), changes(&cluster)), (before.clone(), String::new()));
    assert_eq!(assert_restarts_and_restores(&cluster), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_stops_no_node_and_spoils_no_backup() {
    let cluster = stocked_cluster();
    fuzz(&cluster, "writer", Access::ReadWrite, Class::Plain, &[READS, WRITES].concat()).await;
    assert_restarts_and_restores(&cluster);
    assert!(changes(&cluster).contains(NAMES[0]));
    assert_eq!(cluster.insist("eu-1", &["GET", "honest"]).int(), Some(1));
}

/// Honest gateways alone send these, but anybody can.
#[tokio::test(flavor = "multi_thread")]
async fn the_requests_meant_for_readers_allow_no_user_more() {
    let cluster = stocked_cluster();
    let before = contents(&cluster);
    fuzz(&cluster, "reader", Access::ReadOnly, Class::Readers, READS).await;
    assert_eq!((contents(&cluster), changes(&cluster)), (before, String::new()));
    fuzz(&cluster, "writer", Access::ReadWrite, Class::Readers, &[READS, WRITES].concat()).await;
    assert_restarts_and_restores(&cluster);
}
