//! Pub/sub across nodes and regions.

use std::thread::sleep;
use std::time::Duration;

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, UpOptions};

use crate::harness::{TestCluster, eventually, outcome};
use crate::transactions::say;

fn subscriber(cluster: &TestCluster, node: &str, command: &str) -> Client {
    eventually("the subscription is confirmed", || {
        let mut client = cluster.client(node);
        say(&mut client, &[command])[0].ends_with(", 1]").then_some(client)
    })
}

/// On a busy machine a subscription may be confirmed before every node has heard of it.
fn wait_for_subscribers(cluster: &TestCluster, node: &str, question: &str, expected: &str) {
    let words = Vec::from_iter(["PUBSUB"].into_iter().chain(question.split(' ')));
    eventually(&format!("{node} answers {question} with {expected}"), || {
        (cluster.insist(node, &words).to_string() == expected).then_some(())
    });
}

fn next_payload(client: &mut Client) -> String {
    let Value::Array(parts) = client.receive().unwrap() else { panic!("it is no message") };
    String::from_utf8(parts.last().unwrap().bytes().unwrap().into()).unwrap()
}

#[test]
fn every_node_hears_each_publisher_once_and_in_order() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options
    });
    let names = cluster.names();
    let commands = ["SUBSCRIBE chat", "PSUBSCRIBE ch?t"].iter().cycle();
    let mut subscribers =
        Vec::from_iter(names.iter().zip(commands).map(|(node, it)| subscriber(&cluster, node, it)));
    let mut sharded = subscriber(&cluster, &names[3], "SSUBSCRIBE chat");
    for node in &names {
        wait_for_subscribers(&cluster, node, "NUMSUB chat", r#"["chat", 3]"#);
        wait_for_subscribers(&cluster, node, "SHARDNUMSUB chat", r#"["chat", 1]"#);
    }
    for node in [&names[0], &names[5]] {
        let lines = Vec::from_iter((0..500).map(|number| format!("PUBLISH chat {number}")));
        let publisher = &mut cluster.client(node);
        assert_eq!(say(publisher, &Vec::from_iter(lines.iter().map(String::as_str))), ["6"; 500]);
        assert_eq!(say(publisher, &["SPUBLISH chat apart", "PUBLISH other x"]), ["1", "0"]);
        for subscriber in &mut subscribers {
            (0..500).for_each(|number| assert_eq!(next_payload(subscriber), number.to_string()));
        }
        assert_eq!(next_payload(&mut sharded), "apart");
    }
    drop(subscribers);
    wait_for_subscribers(&cluster, &names[0], "CHANNELS", "[]");
    wait_for_subscribers(&cluster, &names[0], "NUMPAT", "0");
}

#[test]
fn a_script_publishes_once_and_only_if_its_write_stands() {
    let cluster = TestCluster::with(|options| options.set("leader_regions", "us-east"));
    let mut listener = subscriber(&cluster, "eu-1", "SUBSCRIBE sales");
    wait_for_subscribers(&cluster, "us-west-1", "NUMSUB sales", r#"["sales", 1]"#);
    let sell = "redis.call('PUBLISH','sales',redis.call('INCR',KEYS[1]))";
    let failing = format!("{sell} error('no stock')");
    assert!(cluster.insist("us-west-1", &["EVAL", &failing, "1", "sold"]).is_error("ERR"));

    // The write may then be in no log but the leader's, and must be replayed.
    cluster.apply(Fault::StallLog);
    let sale = ["ONCE", "order", "EVAL", sell, "1", "sold"];
    let is_answered = cluster.client("us-west-1").call(&sale).unwrap() == Value::Nil;
    cluster.apply(Fault::Kill { nodes: vec!["us-east-1".into()] });
    cluster.apply(Fault::Heal);
    cluster.insist("us-west-1", &sale);
    cluster.insist("us-west-1", &["PUBLISH", "sales", "closed"]);
    let heard = std::iter::repeat_with(|| next_payload(&mut listener));
    let heard = Vec::from_iter(heard.take_while(|payload| payload != "closed"));
    assert!(heard == ["1"] || heard.is_empty() && !is_answered, "{heard:?}");

    // A node that starts again is told of the subscriptions.
    cluster.apply(Fault::Start { nodes: vec!["us-east-1".into()], env: Vec::new() });
    wait_for_subscribers(&cluster, "us-east-1", "NUMSUB sales", r#"["sales", 1]"#);
    cluster.insist("us-east-1", &["PUBLISH", "sales", "open"]);
    assert_eq!(next_payload(&mut listener), "open");
}

#[test]
fn a_subscriber_that_does_not_read_is_dropped_and_the_others_go_on() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let _slow = subscriber(&cluster, node, "SUBSCRIBE video");
    let (mut quick, mut publisher) =
        (subscriber(&cluster, node, "SUBSCRIBE video"), cluster.client(node));
    let frame = "x".repeat(1 << 20);
    for _ in 0..100 {
        publisher.call(&["PUBLISH", "video", &frame]).unwrap();
        assert!(next_payload(&mut quick) == frame);
    }
    wait_for_subscribers(&cluster, node, "NUMSUB video", r#"["video", 1]"#);
}

#[test]
fn a_message_that_was_counted_is_delivered_behind_the_confirmation() {
    let cluster = TestCluster::on("three-regions");
    let node = &cluster.names()[0];
    let (mut listener, mut publisher) = (cluster.client(node), cluster.client(node));
    listener.send(&["SUBSCRIBE", "chat"]);
    listener.flush().unwrap();
    while publisher.call(&["PUBLISH", "chat", "first"]).unwrap() != Value::Int(1) {}
    assert_eq!(listener.receive().unwrap().to_string(), r#"["subscribe", "chat", 1]"#);
    cluster.insist(node, &["PUBLISH", "chat", "second"]);
    assert_eq!(next_payload(&mut listener), "first");
}

#[test]
fn all_connections_together_hold_only_so_many_costly_patterns() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let command = |number: u32| format!("PSUBSCRIBE *[{number:0500}]");
    let holders = Vec::from_iter((0..16).map(|it| subscriber(&cluster, node, &command(it))));
    let refusal = cluster.insist(node, &Vec::from_iter(command(16).split(' '))).to_string();
    assert!(refusal.contains("all the cluster's patterns"), "{refusal}");
    subscriber(&cluster, node, &command(0));
    drop(holders);
    subscriber(&cluster, node, &command(16));
}

#[test]
fn a_blocks_costly_messages_keep_their_order_and_leave_the_thread_to_others() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let channel = "a".repeat(4096);
    let pattern = |number: u32| format!("PSUBSCRIBE *{}b{number}", &channel[..250]);
    let holders = Vec::from_iter((0..8).map(|it| subscriber(&cluster, node, &pattern(it))));
    let mut listener = subscriber(&cluster, node, &format!("SUBSCRIBE {channel}"));
    let mut sender = cluster.client(node);
    sender.send(&["MULTI"]);
    (0..900).for_each(|number| sender.send(&["PUBLISH", &channel, &number.to_string()]));
    sender.send(&["EXEC"]);
    sender.send(&["EVAL", "redis.call('PUBLISH', ARGV[1], 900)", "0", &channel]);
    sender.flush().unwrap();

    let mut heard = vec![next_payload(&mut listener)];
    cluster.insist(node, &["PUBLISH", &channel, "bystander"]);
    drop(holders);
    heard.extend((0..901).map(|_| next_payload(&mut listener)));
    let position = heard.iter().position(|it| it == "bystander").unwrap();
    assert!(position < 900, "the bystander has waited for the whole block");
    heard.remove(position);
    assert_eq!(heard, Vec::from_iter((0..=900).map(|it| it.to_string())));
    (0..=900).for_each(|_| _ = sender.receive().unwrap());
    assert_eq!(sender.receive().unwrap(), Value::Array(vec![Value::Int(1); 900]));
}

#[test]
fn a_node_that_is_removed_hangs_up_on_its_subscribers() {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, nodes_per_region: Some(2), ..options });
    let mut listener = subscriber(&cluster, "eu-2", "SUBSCRIBE news");
    outcome(&mut cluster.tool(&["eu-1"], &["node", "remove", "eu-2"])).unwrap();
    assert_eq!(listener.receive().unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
}

#[test]
fn a_node_that_is_removed_refuses_messages_while_its_lease_lasts() {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, nodes_per_region: Some(2), ..options });
    let mut listener = subscriber(&cluster, "eu-2", "SUBSCRIBE news");
    let mut sender = cluster.client("eu-2");
    let mut removal = cluster.tool(&["eu-1"], &["node", "remove", "eu-2"]);
    std::thread::scope(|scope| {
        scope.spawn(|| outcome(&mut removal).unwrap());
        // It hangs up as soon as it knows.
        listener.receive().unwrap_err();
        let reply = sender.call(&["PUBLISH", "news", "late"]).unwrap();
        assert!(reply.is_error("TRYAGAIN"), "{reply:?}");
    });
}

/// Publishes at eu-2 until it refuses. Each message that it accepts must be heard.
fn assert_is_heard_until_refused(cluster: &TestCluster, listener: &mut Client) {
    let mut sender = cluster.client("eu-2");
    let mut accepted = 0;
    while let Value::Int(receivers) =
        sender.call(&["PUBLISH", "news", &accepted.to_string()]).unwrap()
    {
        assert_eq!(receivers, 1, "message {accepted}");
        accepted += 1;
        sleep(Duration::from_millis(1));
    }
    (0..accepted).for_each(|number| assert_eq!(next_payload(listener), number.to_string()));
}

fn while_removing_a_node(test: impl FnOnce(&TestCluster, &dyn Fn())) {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, nodes_per_region: Some(2), ..options });
    std::thread::scope(|scope| {
        test(&cluster, &|| {
            let mut removal = cluster.tool(&["eu-1"], &["node", "remove", "eu-2"]);
            scope.spawn(move || outcome(&mut removal).unwrap());
        })
    });
}

#[test]
fn no_message_is_lost_as_its_node_is_removed() {
    while_removing_a_node(|cluster, begin_removal| {
        let mut listener = subscriber(cluster, "us-east-1", "SUBSCRIBE news");
        wait_for_subscribers(cluster, "eu-2", "NUMSUB news", r#"["news", 1]"#);
        begin_removal();
        assert_is_heard_until_refused(cluster, &mut listener);
    });
}

#[test]
fn a_removed_node_passes_by_no_subscriber_that_comes_afterwards() {
    while_removing_a_node(|cluster, begin_removal| {
        begin_removal();
        eventually("us-east-1 knows of the removal", || {
            let status = cluster.insist("us-east-1", &["ONETRIP", "STATUS"]);
            let status: serde_json::Value = serde_json::from_slice(status.bytes()?).unwrap();
            status["nodes"].as_array()?.iter().all(|node| node["name"] != "eu-2").then_some(())
        });
        let mut listener = subscriber(cluster, "us-east-1", "SUBSCRIBE news");
        assert_is_heard_until_refused(cluster, &mut listener);
    });
}

#[test]
fn a_subscriber_needs_no_other_node_of_its_region() {
    let topology = Some("three-regions".into());
    let cluster =
        TestCluster::with(|options| UpOptions { topology, nodes_per_region: Some(2), ..options });
    let [_neighbour, mut own] =
        ["eu-1", "eu-2"].map(|it| subscriber(&cluster, it, "SUBSCRIBE chat"));
    wait_for_subscribers(&cluster, "us-east-1", "NUMSUB chat", r#"["chat", 2]"#);
    cluster.apply(Fault::pause(["eu-1"]));
    cluster.insist("us-east-1", &["PUBLISH", "chat", "hello"]);
    assert_eq!(next_payload(&mut own), "hello");
}

#[test]
fn a_scripts_message_does_not_depend_on_its_senders_connection() {
    let cluster = TestCluster::on("three-regions");
    let mut listener = subscriber(&cluster, "eu-1", "SUBSCRIBE gifts");
    cluster.insist("eu-1", &["DEL", "k"]);
    let script = "redis.call('SET', KEYS[1], ARGV[1]) redis.call('PUBLISH', 'gifts', ARGV[1])";
    let mut gifts = (0..).map(|number| format!("sword{number}"));
    // A script that its node still holds back ends with its connection, and owes no message.
    let gift = eventually("a script has run although its connection was ended", || {
        let (mut sender, gift) = (cluster.client("eu-1"), gifts.next().unwrap());
        let id = say(&mut sender, &["CLIENT ID"]).remove(0);
        sender.send(&["EVAL", script, "1", "k", &gift]);
        sender.flush().unwrap();
        eventually("the script has come", || cluster.lists("eu-1", "cmd=eval").then_some(()));
        cluster.insist("eu-1", &["CLIENT", "KILL", "ID", &id]);
        (cluster.insist("eu-1", &["GET", "k"]).bytes() == Some(gift.as_bytes())).then_some(gift)
    });
    while next_payload(&mut listener) != gift {}
}

#[test]
fn a_message_that_was_counted_comes_before_the_subscription_ends() {
    let cluster = TestCluster::on("three-regions");
    let mut listener = subscriber(&cluster, "eu-1", "SUBSCRIBE mail");
    wait_for_subscribers(&cluster, "us-west-1", "NUMSUB mail", r#"["mail", 1]"#);
    let sender = &mut cluster.client("us-west-1");
    assert_eq!(say(sender, &["PUBLISH mail gift"]), ["1"]);
    assert_eq!(say(&mut listener, &["UNSUBSCRIBE"]), [r#"["message", "mail", "gift"]"#]);
    listener.receive().unwrap();
    assert_eq!(say(sender, &["PUBLISH mail late"]), ["0"]);
}

#[test]
fn a_change_of_channel_loses_no_message_that_was_counted() {
    let cluster = TestCluster::on("three-regions");
    let mut listener = subscriber(&cluster, "eu-1", "SUBSCRIBE old");
    wait_for_subscribers(&cluster, "us-west-1", "NUMSUB old", r#"["old", 1]"#);
    let (near, far) = (&mut cluster.client("eu-1"), &mut cluster.client("us-west-1"));
    assert_eq!(say(far, &["PUBLISH old gift"]), ["1"]);
    listener.send(&["UNSUBSCRIBE", "old"]);
    listener.send(&["SUBSCRIBE", "new"]);
    listener.flush().unwrap();
    while say(near, &["PUBLISH new hello"]) != ["1"] {}
    assert_eq!(listener.receive().unwrap().to_string(), r#"["message", "old", "gift"]"#);
}

#[test]
fn a_channel_that_is_left_twice_loses_no_message_that_was_counted() {
    let cluster = TestCluster::on("three-regions");
    let mut listener = subscriber(&cluster, "eu-1", "SUBSCRIBE mail");
    wait_for_subscribers(&cluster, "us-west-1", "NUMSUB mail", r#"["mail", 1]"#);
    let (sender, mut counted) = (&mut cluster.client("us-west-1"), 0);
    for verb in ["UNSUBSCRIBE", "SUBSCRIBE", "UNSUBSCRIBE"] {
        listener.send(&[verb, "mail"]);
        listener.flush().unwrap();
        for _ in 0..10 {
            counted += usize::from(say(sender, &["PUBLISH mail gift"]) == ["1"]);
            sleep(Duration::from_millis(4));
        }
    }
    listener.send(&["PING"]);
    listener.flush().unwrap();
    let replies = std::iter::repeat_with(|| listener.receive().unwrap().to_string());
    let heard = replies.take_while(|it| !it.contains("PONG")).filter(|it| it.contains("gift"));
    assert_eq!(heard.count(), counted);
}

#[test]
fn a_node_that_refuses_a_subscription_hangs_up() {
    let cluster = TestCluster::on("three-regions");
    cluster.apply(Fault::cut(["eu"], false));
    let mut refused = eventually("the node has lost its lease", || {
        let mut client = cluster.client("eu-1");
        client.call(&["SUBSCRIBE", "news"]).unwrap().is_error("TRYAGAIN").then_some(client)
    });
    refused.call(&["PING"]).unwrap_err();
}

#[test]
fn a_restarted_node_counts_every_subscriber_from_its_first_message() {
    let cluster = TestCluster::on("five-regions");
    let names = cluster.names();
    let (restarted, others) = names.split_first().unwrap();
    let mut subscribers =
        Vec::from_iter(others.iter().map(|node| subscriber(&cluster, node, "SUBSCRIBE news")));
    for round in 0..3 {
        cluster.apply(Fault::kill([restarted.as_str()]));
        cluster.apply(Fault::start([restarted.as_str()]));
        let text = round.to_string();
        assert_eq!(cluster.insist(restarted, &["PUBLISH", "news", &text]), Value::Int(4));
        subscribers.iter_mut().for_each(|it| assert_eq!(next_payload(it), text));
    }
}

#[test]
fn a_restarted_node_learns_more_subscriptions_than_a_line_holds() {
    let cluster = TestCluster::on("three-regions");
    let name = |number: usize| format!("{number:04000}");
    let _subscribers = Vec::from_iter((0..36).map(|connection| {
        let mut client = subscriber(&cluster, "eu-1", "SUBSCRIBE all");
        let names = (0..500).map(|number| name(500 * connection + number));
        client.call(&Vec::from_iter(["SUBSCRIBE".into()].into_iter().chain(names))).unwrap();
        (1..500).for_each(|_| _ = client.receive().unwrap());
        client
    }));
    cluster.apply(Fault::kill(["us-east-1"]));
    cluster.apply(Fault::start(["us-east-1"]));
    for name in (0..18_000).step_by(250).map(name) {
        eventually("the restarted node counts the subscriber", || {
            (cluster.insist("us-east-1", &["PUBLISH", &name, "hi"]) == Value::Int(1)).then_some(())
        });
    }
}
