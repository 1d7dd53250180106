//! The messages that once did harm. Each comes after a control that is like it, and is let in.

use onetrip_client::moment;
use onetrip_commands::transaction::{AttemptId, Receipt, Step, StepReply, Wanted};
use onetrip_commands::{Command, Key, Once, Op, Reply};
use onetrip_sim::forger::forge;

use super::{Hostile, SHARDS, Sender, cluster, parse, shard_of};
use crate::harness::TestCluster;

async fn assert_refused(cluster: &TestCluster, user: &str, command: Command) {
    let (mut sender, shard) = (Sender::new(user), shard_of(&command));
    for node in cluster.cluster().unwrap().nodes {
        for message in [sender.write(command.clone()), sender.read(command.clone())] {
            sender.assert_refused_by(&node.peer, shard, &message).await;
        }
    }
}

async fn step(client: &mut Hostile, command: Command) -> StepReply {
    StepReply::decode(&client.ask(command, |_, _| {}).await.encode()).expect("it is understood")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_only_user_cannot_decide_or_send_a_leaders_steps() {
    let (cluster, now_ms) = (cluster(), moment().now_ms);
    assert!(cluster.insist("eu-1", &["ONCE", "1", "SET", "{a}gold", "100"]).is_ok());
    let id = AttemptId::new(b"a", now_ms, 1, 1);
    let as_read =
        |step: Step| Command { read_only: true, ..step.on(vec![id.key().clone()], now_ms) };
    let read = |request: Command| Step::Read {
        busiest: shard_of(&request),
        requests: vec![request],
        wanted: Wanted::default(),
    };
    let reader = &mut Hostile::connect(&cluster, "reader");
    while !matches!(
        step(reader, as_read(read(parse("GET {a}gold")))).await,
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
        assert_refused(&cluster, "reader", as_read(step)).await;
    }
    assert_refused(&cluster, "reader", Command { read_only: true, ..set }).await;
    assert_eq!(cluster.insist("eu-1", &["GET", "{a}gold"]).int(), Some(100));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_cannot_forge_a_token_a_home_or_a_record() {
    let (cluster, now_ms) = (cluster(), moment().now_ms);
    let writer = &mut Hostile::connect(&cluster, "writer");
    let id = AttemptId::new(b"a", now_ms, 1, 1);
    let on = |key: &Key, command: Command| Command { keys: vec![key.clone()], ..command };

    let (op, once) = (Op::parse(vec!["PING".into()]), Once { token: "t".into(), ttl_ms: 1 });
    let token = Command::single(&op.unwrap(), Some(&once), moment()).unwrap().keys;
    let release = |header: &[u8]| {
        let changes = vec![forge(&(&token[0], Some((Some(header), ""))))];
        Step::Release { id: id.clone(), changes }.on(token.clone(), now_ms)
    };
    assert_eq!(step(writer, release(b"\x81\x01\x01with a timer")).await, StepReply::Done);
    assert_refused(&cluster, "writer", release(b"\x85\x01\x01\x01and a time to live")).await;

    let exists = |bytes| on(&Key::user(&vec![b'k'; bytes]), parse("DEL k"));
    assert!(writer.ask(exists(4_096), |_, _| {}).await.is_error(), "`k` is not declared");
    assert_refused(&cluster, "writer", exists(65_537)).await;

    let (script, far_off) = (b"return 1", AttemptId::new(b"a", u64::MAX, 1, 1));
    let of_one_key = [
        Command::store_script(script).unwrap(),
        Command::keep_script(script, 0).unwrap(),
        Command::watch(b"k", moment()).unwrap(),
    ];
    for command in of_one_key {
        assert!(!writer.ask(command.clone(), |_, _| {}).await.is_error());
        assert_refused(&cluster, "writer", on(far_off.key(), command)).await;
    }
    assert_refused(&cluster, "writer", on(id.key(), Command::system_swap("", None, b"junk"))).await;

    let lock = |id| {
        let wanted = Wanted::default();
        let lock = Step::Lock {
            id,
            is_early: false,
            may_offer: false,
            wanted,
            spare_busy: false,
            stamp_ms: None,
        };
        lock.on(parse("GET {a}gold").keys, now_ms)
    };
    step(writer, lock(id.clone())).await;
    assert_refused(&cluster, "writer", lock(forge(&Receipt::key_for(0, SHARDS, 2)))).await;
    assert!(cluster.insist("eu-1", &["MSET", "{a}gold", "1", "{b}gold", "1"]).is_ok());
}
