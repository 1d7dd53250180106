//! The messages that once did harm. Each comes after a control that is like it, and is let in.

use onetrip_client::moment;
use onetrip_commands::transaction::{AttemptId, Receipt, Step, StepReply, Wanted};
use onetrip_commands::{Command, Key, Once, Op, Reply};
use onetrip_sim::forger::forge;

use super::{Hostile, SHARDS, Sender, cluster, parse, shard_of};
use crate::harness::TestCluster;

async fn assert_refused(cluster: &TestCluster, sender: &mut Sender, command: Command) {
    let shard = shard_of(&command);
    for node in cluster.cluster().unwrap().nodes {
        for message in [sender.write(command.clone()), sender.read(command.clone())] {
            sender.assert_refused_by(&node.peer, shard, &message).await;
        }
    }
}

/// An attempt that `sender` has begun.
fn attempt_of(sender: &Sender, born_ms: u64) -> AttemptId {
    AttemptId::new(b"a", born_ms, sender.session.client, 1)
}

fn lock(id: AttemptId) -> Command {
    let (wanted, is_early, may_offer) = (Wanted::default(), false, false);
    let lock = Step::Lock { id, is_early, may_offer, wanted, spare_busy: false, stamp_ms: None };
    lock.on(parse("GET {a}gold").keys, moment().now_ms)
}

async fn step(client: &mut Hostile, command: Command) -> StepReply {
    StepReply::decode(&client.ask(command, |_, _| {}).await.encode()).expect("it is understood")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_only_user_cannot_decide_or_send_a_leaders_steps() {
    let (cluster, now_ms) = (cluster(), moment().now_ms);
    assert!(cluster.insist("eu-1", &["ONCE", "1", "SET", "{a}gold", "100"]).is_ok());
    let (reader, outcast) = (&mut Hostile::connect(&cluster, "reader"), &mut Sender::new("reader"));
    let (own, id) = (attempt_of(&reader.sender, now_ms), attempt_of(outcast, now_ms));
    let as_read = |id: &AttemptId, step: Step| Command {
        read_only: true,
        ..step.on(vec![id.key().clone()], now_ms)
    };
    let read = |request: Command| Step::Read {
        busiest: shard_of(&request),
        requests: vec![request],
        wanted: Wanted::default(),
    };
    while !matches!(
        step(reader, as_read(&own, read(parse("GET {a}gold")))).await,
        StepReply::Evaluated { replies, .. } if replies == [Reply::bulk("100").encode()]
    ) {}

    let (set, id) = (parse("SET {a}gold 999"), || id.clone());
    for step in [
        Step::DecideEarly { id: id(), after: vec![], requests: vec![set.clone()] },
        Step::DecideEarly { id: id(), after: vec![], requests: vec![] },
        Step::ScanLedger,
        Step::Stage { id: id(), receipts: vec![], requests: vec![], carried: vec![] },
        Step::Evaluate { requests: vec![], seen: vec![], at: Default::default() },
        read(Command { read_only: true, ..set.clone() }),
    ] {
        assert_refused(&cluster, outcast, as_read(&id(), step)).await;
    }
    assert_refused(&cluster, outcast, Command { read_only: true, ..set }).await;
    assert_eq!(cluster.insist("eu-1", &["GET", "{a}gold"]).int(), Some(100));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_cannot_forge_a_token_a_home_or_a_record() {
    let (cluster, now_ms) = (cluster(), moment().now_ms);
    let (writer, outcast) = (&mut Hostile::connect(&cluster, "writer"), &mut Sender::new("writer"));
    let (own, id) = (attempt_of(&writer.sender, now_ms), attempt_of(outcast, now_ms));
    let on = |key: &Key, command: Command| Command { keys: vec![key.clone()], ..command };

    let (op, once) = (Op::parse(vec!["PING".into()]), Once { token: "t".into(), ttl_ms: 1 });
    let token = Command::single(&op.unwrap(), Some(&once), moment()).unwrap().keys;
    let release = |id: &AttemptId, header: &[u8]| {
        let changes = vec![forge(&(&token[0], Some((Some(header), ""))))];
        Step::Release { id: id.clone(), changes }.on(token.clone(), now_ms)
    };
    assert_eq!(step(writer, release(&own, b"\x81\x01\x01with a timer")).await, StepReply::Done);
    assert_refused(&cluster, outcast, release(&id, b"\x85\x01\x01\x01and a time to live")).await;

    let exists = |bytes| on(&Key::user(&vec![b'k'; bytes]), parse("DEL k"));
    assert!(writer.ask(exists(4_096), |_, _| {}).await.is_error(), "`k` is not declared");
    assert_refused(&cluster, outcast, exists(65_537)).await;

    let (script, far_off) = (b"return 1", attempt_of(outcast, u64::MAX));
    let of_one_key = [
        Command::store_script(script).unwrap(),
        Command::keep_script(script, 0).unwrap(),
        Command::watch(b"k", moment()).unwrap(),
    ];
    for command in of_one_key {
        assert!(!writer.ask(command.clone(), |_, _| {}).await.is_error());
        assert_refused(&cluster, outcast, on(far_off.key(), command)).await;
    }
    assert_refused(&cluster, outcast, on(id.key(), Command::system_swap("", None, b"junk"))).await;

    step(writer, lock(own)).await;
    assert_refused(&cluster, outcast, lock(forge(&Receipt::key_for(0, SHARDS, 2)))).await;
    assert!(cluster.insist("eu-1", &["MSET", "{a}gold", "1", "{b}gold", "1"]).is_ok());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_cannot_take_a_step_of_another_clients_transaction() {
    let (cluster, now_ms) = (cluster(), moment().now_ms);
    let (writer, outcast) = (&mut Hostile::connect(&cluster, "writer"), &mut Sender::new("writer"));
    let (id, later) = (attempt_of(&writer.sender, now_ms), attempt_of(outcast, now_ms));
    let (gold, record) = (parse("GET {a}gold").keys, vec![id.key().clone()]);
    let decide = |id: &AttemptId, after: &[AttemptId]| {
        let records = after.iter().chain([id]).map(|id| id.key().clone()).collect();
        let (id, after) = (id.clone(), after.to_vec());
        Step::Decide { id, after, requests: vec![], carried: vec![] }.on(records, now_ms)
    };
    for command in [
        lock(id.clone()),
        decide(&id, &[]),
        Step::DecideEarly { id: id.clone(), after: vec![], requests: vec![] }
            .on(record.clone(), now_ms),
        Step::Release { id: id.clone(), changes: vec![] }.on(gold, now_ms),
        Step::Forget.on(record, now_ms),
    ] {
        assert_refused(&cluster, outcast, command.clone()).await;
        // The same step is let in from the client whose attempt it is.
        writer.ask(command, |_, _| {}).await;
    }
    assert_refused(&cluster, outcast, decide(&later, &[id])).await;
}
