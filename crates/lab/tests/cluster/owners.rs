//! A shard's owner fails while the other gateways of its region forward deep pipelines to it.
//!
//! Nothing here is sent under ONCE, since a token would hide a write that the gateway itself
//! applied twice.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, NodeState, UpOptions};

use crate::harness::{TestCluster, eventually, is_unsettled};
use crate::load::Ending;

const OWNER: &str = "eu-1";
const GATEWAYS: [&str; 2] = ["eu-2", "eu-3"];
/// For each gateway. They drift apart, so that some are always in the middle of a pipeline.
const CONNECTIONS: usize = 4;
/// Each pipeline has this many new keys, so most pipelines meet a shard of the owner's.
const KEYS: usize = 6;
/// How often a pipeline appends to each key, and then reads its length.
const APPENDS: u8 = 40;

/// One key's share of a pipeline: the replies to each append and to the read behind it.
struct Record {
    key: String,
    replies: Vec<[Value; 2]>,
}

impl Record {
    /// Each append adds its own number as one byte, so `value` says which were applied, and in what
    /// order.
    fn assert_agrees_with(&self, value: &[u8]) {
        let key = &self.key;
        assert!(
            value.is_sorted_by(|a, b| a < b),
            "{key} has a write twice or out of order: {value:?}"
        );
        for (number, [append, read]) in (0..).zip(&self.replies) {
            let is_applied = value.contains(&number);
            let length = Some(value.partition_point(|&other| other <= number) as i64);
            let is_honest = if is_unsettled(append) {
                !(is_applied && append.is_error("TRYAGAIN"))
            } else {
                is_applied && append.int() == length
            };
            assert!(
                is_honest,
                "append {number} to {key} was answered {append}, and it ends as {value:?}"
            );
            assert!(
                is_unsettled(read) || read.int() == length,
                "the read behind append {number} to {key} was answered {read}, and it ends as \
                 {value:?}"
            );
        }
    }
}

fn send_pipeline(client: &mut Client, name: &str) -> Vec<Record> {
    let record = |key| Record { key: format!("{name}:{key}"), replies: Vec::new() };
    let mut records: Vec<_> = (0..KEYS).map(record).collect();
    for number in 0..APPENDS {
        for Record { key, .. } in &records {
            client.send(&[b"APPEND", key.as_bytes(), &[number]]);
            client.send(&["STRLEN", key]);
        }
    }
    for _ in 0..APPENDS {
        for record in &mut records {
            record.replies.push([(); 2].map(|()| client.receive().expect("this gateway stays up")));
        }
    }
    records
}

/// Tells `story` under the pipelines, and then judges every reply. The story is given a way to wait
/// until each connection has had a whole new pipeline answered without an error.
fn under_pipelines(cluster: &TestCluster, story: impl FnOnce(&dyn Fn())) {
    let over = &AtomicBool::new(false);
    let flawless = &[(); GATEWAYS.len() * CONNECTIONS].map(|()| AtomicUsize::new(0));
    let play = |connection: usize| {
        let (mut client, mut all) =
            (cluster.client(GATEWAYS[connection % GATEWAYS.len()]), Vec::new());
        for round in (0..).take_while(|_| !over.load(Relaxed)) {
            let records = send_pipeline(&mut client, &format!("{connection}:{round}"));
            let failed =
                records.iter().flat_map(|record| record.replies.as_flattened()).any(is_unsettled);
            flawless[connection].fetch_add(usize::from(!failed), Relaxed);
            all.extend(records);
            thread::sleep(Duration::from_millis(10 * connection as u64));
        }
        all
    };
    let wait_for_progress = || {
        let goals = flawless.each_ref().map(|count| count.load(Relaxed) + 2);
        eventually("every connection is served", || {
            flawless
                .iter()
                .zip(goals)
                .all(|(count, goal)| count.load(Relaxed) >= goal)
                .then_some(())
        });
    };
    let records: Vec<Record> = thread::scope(|scope| {
        let ending = Ending(over);
        let players: Vec<_> =
            (0..flawless.len()).map(|number| scope.spawn(move || play(number))).collect();
        wait_for_progress();
        story(&wait_for_progress);
        drop(ending);
        players.into_iter().flat_map(|player| player.join().unwrap()).collect()
    });

    // Once the witnesses are empty, no write that got UNKNOWN is still on its way.
    cluster.assert_settles();
    let mut client = cluster.client("us-east-1");
    for records in records.chunks(500) {
        records.iter().for_each(|record| client.send(&["GET", &record.key]));
        for record in records {
            let value = Some(client.receive().unwrap()).filter(|reply| !is_unsettled(reply));
            let value = value.unwrap_or_else(|| cluster.insist("us-east-1", &["GET", &record.key]));
            record.assert_agrees_with(value.bytes().unwrap_or_default());
        }
    }
}

#[test]
fn pipelines_apply_once_and_in_order_while_their_owner_is_paused_killed_stopped_and_drained() {
    let cluster = TestCluster::with(|options| {
        let topology = Some("three-regions".into());
        UpOptions { topology, nodes_per_region: Some(3), ..options }.set("shards", 6)
    });
    under_pipelines(&cluster, |wait_for_progress| {
        let restart = || {
            eventually("it has stopped", || {
                (cluster.node(OWNER).state == NodeState::Stopped).then_some(())
            });
            cluster.apply(Fault::start([OWNER]));
            cluster.wait_until("the cluster is whole", |status| status.is_whole());
        };
        // It wakes with copies of writes that are still under way by the other route, and later
        // with long-finished ones.
        for pause_ms in [50, 100, 200] {
            cluster.apply(Fault::pause([OWNER]));
            thread::sleep(Duration::from_millis(pause_ms));
            cluster.apply(Fault::resume([OWNER]));
            wait_for_progress();
        }
        cluster.apply(Fault::pause([OWNER]));
        wait_for_progress();
        cluster.apply(Fault::resume([OWNER]));
        wait_for_progress();

        for fault in [Fault::kill([OWNER]), Fault::term([OWNER])] {
            cluster.apply(fault);
            wait_for_progress();
            restart();
            wait_for_progress();
        }

        let drained = cluster.onetrip("us-east-1", &["node", "remove", OWNER]).unwrap();
        assert!(drained.status.success(), "{}", String::from_utf8_lossy(&drained.stderr));
        wait_for_progress();
    });
}
