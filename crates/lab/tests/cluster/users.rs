//! Users belong to the cluster, and a password that is revoked serves no data on any node.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::TcpStream;
use std::process::Output;
use std::time::{Duration, Instant};

use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, UpOptions};

use crate::deployment::{fails, run_with_input, succeeds};
use crate::harness::{TestCluster, eventually, info_number};
use crate::load::under_load;
use crate::queues::wait_for_blocked;

const ADMINS_PASSWORD: &str = "sesame";

fn start() -> TestCluster {
    TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        password: Some(ADMINS_PASSWORD.into()),
        ..options.set("log_level", "debug")
    })
}

/// Runs the tool as the user `default`, with `input` on its standard input.
fn tool(cluster: &TestCluster, node: &str, password: &str, args: &str, input: &str) -> Output {
    let mut command = cluster.tool(&[node], &Vec::from_iter(args.split(' ')));
    command.env("ONETRIP_PASSWORD", password);
    run_with_input(command, input.as_bytes())
}

fn admin(cluster: &TestCluster, node: &str, args: &str, input: &str) -> Output {
    tool(cluster, node, ADMINS_PASSWORD, args, input)
}

/// A connection of the user `game`, unless the password is refused.
fn log_in(cluster: &TestCluster, node: &str, password: &str) -> Option<Client> {
    let mut client = cluster.client(node);
    client.call(&["RESET"]).unwrap();
    let reply = client.call(&["AUTH", "game", password]).unwrap();
    assert!(reply.is_ok() || reply.is_error("WRONGPASS"), "{reply}");
    reply.is_ok().then_some(client)
}

/// The node must hang up of its own accord, with no more than refusals before that.
#[track_caller]
fn assert_ends(mut client: Client) {
    let error = loop {
        match client.receive() {
            Ok(reply) => assert!(reply.is_error("TRYAGAIN"), "a revoked password got {reply}"),
            Err(error) => break error,
        }
    };
    assert!(![ErrorKind::WouldBlock, ErrorKind::TimedOut].contains(&error.kind()), "{error}");
}

#[test]
fn a_password_is_rotated_and_revoked_on_every_node_under_load() {
    let cluster = start();
    let nodes = cluster.names();
    let everywhere = |password| -> Vec<_> {
        nodes.iter().map(|node| log_in(&cluster, node, password).expect(node)).collect()
    };
    let nowhere = |password| nodes.iter().all(|node| log_in(&cluster, node, password).is_none());
    under_load(&cluster, |_| {
        succeeds(admin(&cluster, "eu-1", "user add game --access read-write", "one\n"));
        let mut first = everywhere("one");
        assert!(first[0].call(&["ONETRIP", "USER", "LIST"]).unwrap().is_error("NOPERM"));
        assert!(first[0].call(&["ONETRIP", "CONFIG", "GET"]).unwrap().is_error("NOPERM"));

        succeeds(admin(&cluster, "us-east-1", "user password game --keep-old", "two\n"));
        let mut second = everywhere("two");
        assert!(first.iter_mut().all(|client| !client.call(&["PING"]).unwrap().is_error("")));
        fails(admin(&cluster, "eu-1", "user password game --keep-old", "more"), "--drop-old");
        let list = succeeds(admin(&cluster, "us-west-1", "user list", ""));
        assert_eq!(
            list,
            "default  admin       order=connection  tokens=optional\n\
             game     read-write  order=connection  tokens=optional  (two passwords)\n"
        );

        succeeds(admin(&cluster, "us-west-1", "user password game --drop-old", ""));
        first.into_iter().for_each(assert_ends);
        assert!(nowhere("one"));
        assert!(second.iter_mut().all(|client| !client.call(&["PING"]).unwrap().is_error("")));

        succeeds(admin(&cluster, "eu-1", "user password game", "three"));
        second.into_iter().for_each(assert_ends);
        let third = everywhere("three");
        succeeds(admin(&cluster, "eu-1", "user remove game", ""));
        third.into_iter().for_each(assert_ends);
        assert!(nowhere("two") && nowhere("three"));
    });

    let status = succeeds(admin(&cluster, "eu-1", "status --json", ""));
    let log = fs::read_to_string(cluster.node("eu-1").log).unwrap();
    assert!(log.lines().any(|line| line.contains("failed login") && line.contains("game")));
    for secret in ["pbkdf2", ADMINS_PASSWORD] {
        assert!(!log.contains(secret) && !status.contains(secret), "{secret} has leaked");
    }
}

/// A command that such a node took would wait in it, and run as soon as the node was back.
#[test]
fn a_node_that_missed_a_revocation_serves_nothing_to_that_password() {
    let cluster = start();
    let away = "eu-1";
    for (fault, cure) in [
        (Fault::cut(["eu"], false), Fault::Heal),
        (Fault::pause([away]), Fault::resume([away])),
        (Fault::kill([away]), Fault::start([away])),
    ] {
        succeeds(admin(&cluster, "us-east-1", "user add game --access read-write", "leaked"));
        let mut thief = eventually("the user is known", || log_in(&cluster, away, "leaked"));
        cluster.apply(fault);
        let said = succeeds(admin(&cluster, "us-east-1", "user remove game", ""));
        assert!(said.contains("eu-1 did not answer"), "{said}");

        (0..16).for_each(|key| thief.send(&["SET", &format!("stolen{key}"), "1"]));
        _ = thief.flush();
        cluster.apply(cure);
        // Sent before any reply, so that it may be there before the node has heard its peers.
        let mut late = TcpStream::connect(cluster.node(away).resp).unwrap();
        late.write_all(b"AUTH game leaked\r\nSET stolen 1\r\nQUIT\r\n").unwrap();
        _ = std::io::read_to_string(late);
        assert_ends(thief);
        eventually("it has heard", || log_in(&cluster, away, "leaked").is_none().then_some(()));
        cluster.assert_settles();
        assert_eq!(cluster.insist(away, &["DBSIZE"]).int(), Some(0));
    }
}

#[test]
fn a_node_that_may_have_missed_a_new_password_does_not_call_it_wrong() {
    let cluster = start();
    cluster.apply(Fault::cut(["eu"], false));
    eventually("the others lead", || {
        let added = admin(&cluster, "us-east-1", "user add game --access read-write", "new");
        added.status.success().then_some(())
    });
    let channels = cluster.client("eu-1").call(&["PUBSUB", "CHANNELS"]).unwrap();
    assert!(channels.is_error("TRYAGAIN this node has not heard"), "{channels}");

    let assert_put_off = |login: &str| {
        let answer = eventually("the node answers", || {
            let mut client = TcpStream::connect(cluster.node("eu-1").resp).ok()?;
            client.write_all(format!("{login}\r\nGET gold\r\nQUIT\r\n").as_bytes()).ok()?;
            std::io::read_to_string(client).ok().filter(|answer| !answer.is_empty())
        });
        assert!(answer.starts_with("-TRYAGAIN") && answer.lines().count() == 1, "{answer}");
    };
    ["AUTH game new", "HELLO 3 AUTH game new"].into_iter().for_each(assert_put_off);
    // Without its disk, it knows only the users in its config.
    cluster.apply(Fault::wipe(["eu-1"]));
    cluster.apply(Fault::start(["eu-1"]));
    assert_put_off("AUTH game new");

    cluster.apply(Fault::Heal);
    cluster.wait_until("the node is back", |status| status.is_whole());
    assert!(log_in(&cluster, "eu-1", "new").is_some() && log_in(&cluster, "eu-1", "bad").is_none());
}

#[test]
fn mistakes_are_refused_and_the_last_admin_stays() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let open = |args: &str, input: &str| {
        let command = cluster.tool(&[node], &Vec::from_iter(args.split(' ')));
        run_with_input(command, input.as_bytes())
    };
    let anonymous = cluster.client(node);
    fails(open("user add game --access read-only", "x"), "the first user must be an admin");
    succeeds(open("user add default --access admin", ADMINS_PASSWORD));
    assert_ends(anonymous);
    fails(open("user list", ""), "wants a password");

    for (args, input, complaint) in [
        ("user remove default", "", "add another admin first"),
        ("user remove nobody", "", "`onetrip user list`"),
        ("user password nobody", "x", "`onetrip user list`"),
        ("user password default", "\n", "standard input"),
        ("user add default --access read-only", "x", "`onetrip user password`"),
        ("user add a/b --access admin", "x", "not a valid name"),
        ("user add game --access member", "x", "read-write"),
    ] {
        fails(admin(&cluster, node, args, input), complaint);
    }
    let list = succeeds(admin(&cluster, node, "user list", ""));
    assert_eq!(list, "default  admin       order=connection  tokens=optional\n");

    // The answer must get out before the connection is ended.
    succeeds(admin(&cluster, node, "user password default", "new"));
    fails(admin(&cluster, node, "user list", ""), "WRONGPASS");
    succeeds(tool(&cluster, node, "new", "user list", ""));

    let began = Instant::now();
    let mut guessers =
        Vec::from_iter((0..100).map(|_| TcpStream::connect(cluster.node(node).resp).unwrap()));
    guessers.iter_mut().for_each(|it| it.write_all(b"AUTH hunter2 x\r\n").unwrap());
    guessers.iter().for_each(|it| _ = it.peek(&mut [0]));
    let most = 20 * (2 + began.elapsed().as_secs() / 10);
    // The log is whole only once the node has ended.
    cluster.apply(Fault::term([node]));
    let log = fs::read_to_string(cluster.node(node).log).unwrap();
    let lines = log.matches("failed login").count() as u64;
    assert!((2..=most).contains(&lines), "{lines} warnings");
    assert!(!log.contains("hunter2"), "a name that may be a password was logged");
}

#[test]
fn a_password_is_accepted_only_if_a_login_can_hold_it() {
    let cluster = start();
    let (name, longest) = ("n".repeat(63), "x".repeat(3584));
    fails(admin(&cluster, "eu-1", "user password default", &"x".repeat(3585)), "3584 bytes");
    succeeds(admin(&cluster, "eu-1", &format!("user add {name} --access admin"), &longest));
    let mut client = cluster.client("eu-1");
    client.call(&["RESET"]).unwrap();
    let reply = client.call(&["HELLO", "2", "AUTH", &name, &longest, "SETNAME", &name]).unwrap();
    assert!(!reply.is_error(""), "{reply}");
}

#[test]
fn a_revocation_ends_a_batch_and_a_wait_for_changes() {
    let cluster = start();
    succeeds(admin(&cluster, "eu-1", "user add game --access read-write", "leaked"));
    let [mut batcher, mut reader] = [(); 2].map(|()| log_in(&cluster, "eu-1", "leaked").unwrap());
    let cursor = cluster.insist("eu-1", &["FEED", "NOW"]);
    let cursor = str::from_utf8(cursor.bytes().unwrap()).unwrap();
    reader.send(&["FEED", "READ", cursor, "BLOCK", "60000"]);
    reader.flush().unwrap();
    assert!(batcher.call(&["BATCH", "token", "2"]).unwrap().is_ok());
    batcher.send(&["SET", "stolen", "1"]);
    batcher.flush().unwrap();

    succeeds(admin(&cluster, "us-east-1", "user remove game", ""));
    batcher.send(&["SET", "stolen", "2"]);
    _ = batcher.flush();
    assert_ends(batcher);
    assert!(cluster.insist("eu-1", &["SET", "secret", "1"]).is_ok());
    while let Ok(reply) = reader.receive() {
        assert!(!reply.to_string().contains("secret"), "{reply}");
    }
    assert_eq!(cluster.insist("eu-1", &["EXISTS", "stolen"]).int(), Some(0));
}

/// The tool turns to another node when one is silent, and leaves its request behind.
#[test]
fn a_change_that_lay_in_a_paused_node_brings_back_no_password() {
    let cluster = start();
    let change = serde_json::json!({ "User": { "Add": {
        "name": "game",
        "access": "read-write",
        "password_hash": onetrip_transport::PasswordHash::of(b"leaked"),
    }}});
    let seen_version = &cluster.status("eu-1").unwrap()["map_version"];
    let request = serde_json::json!({ "change": change, "seen_version": seen_version });
    let request = ["ONETRIP", "USER", "CHANGE", &request.to_string()];
    assert!(cluster.insist("us-east-1", &request).bytes().is_some());
    assert!(cluster.insist("us-west-1", &request).bytes().is_some(), "it cannot be repeated");
    succeeds(admin(&cluster, "us-east-1", "user remove game", ""));

    assert!(cluster.insist("eu-1", &request).is_error("ERR others are changing"));
    assert!(log_in(&cluster, "eu-1", "leaked").is_none());

    // Changes that are only made at the same time all succeed.
    std::thread::scope(|scope| {
        for node in cluster.names() {
            let (cluster, args) = (&cluster, format!("user add {node} --access read-only"));
            scope.spawn(move || succeeds(admin(cluster, &node, &args, "password")));
        }
    });
    assert_eq!(succeeds(admin(&cluster, "eu-1", "user list", "")).lines().count(), 4);
}

#[test]
fn repairs_on_a_node_that_has_outlived_the_majority_take_its_own_password() {
    let cluster = start();
    succeeds(admin(&cluster, "eu-1", "user add game --access read-write", "password"));
    let mut game = log_in(&cluster, "eu-1", "password").unwrap();
    let cursor = cluster.insist("eu-1", &["FEED", "NOW"]);
    let read = ["FEED", "READ", str::from_utf8(cursor.bytes().unwrap()).unwrap()];
    assert!(cluster.insist("eu-1", &["SET", "payment", "777"]).is_ok());
    cluster.assert_settles();

    cluster.apply(Fault::wipe(["us-east-1", "us-west-1"]));
    let is_refused = |reply: Value| reply.is_error("TRYAGAIN this node has not heard");
    eventually("the lease ends", || is_refused(game.call(&read).unwrap()).then_some(()));
    let (mut admin, trust) = (cluster.client("eu-1"), ["ONETRIP", "TRUST-DISKS"]);
    assert!(is_refused(admin.call(&read).unwrap()) && is_refused(admin.call(&trust).unwrap()));

    let password = fs::read_to_string(cluster.node("eu-1").data.join("repair.password")).unwrap();
    assert!(admin.call(&["AUTH", "@node", ADMINS_PASSWORD]).unwrap().is_error("WRONGPASS"));
    assert!(admin.call(&["AUTH", "@node", &password]).unwrap().is_ok());
    let changes = admin.call(&read).unwrap().to_string();
    assert!(changes.contains("payment"), "{changes}");
    assert!(!admin.call(&trust).unwrap().is_error(""));
}

#[test]
fn the_password_in_a_data_folder_opens_nothing_in_a_cluster_that_serves() {
    let cluster = start();
    assert!(cluster.insist("eu-1", &["SET", "gold", "100"]).is_ok());
    let password = fs::read_to_string(cluster.node("eu-1").data.join("repair.password")).unwrap();
    let mut client = cluster.client("eu-1");
    assert!(client.call(&["AUTH", "@node", &password]).unwrap().is_ok());
    for command in ["GET gold", "SET gold 0", "FLUSHDB", "FEED NOW", "ONETRIP USER LIST"] {
        eventually("the refusal", || {
            let reply = client.call(&Vec::from_iter(command.split(' '))).unwrap();
            assert!(reply.is_error(""), "{command} got {reply}");
            reply.is_error("NOPERM").then_some(())
        });
    }
    assert_eq!(cluster.insist("eu-1", &["GET", "gold"]).int(), Some(100));
}

#[test]
fn an_admin_ends_the_wait_of_a_majority_that_has_restarted() {
    let cluster = start();
    assert!(cluster.insist("eu-1", &["SET", "gold", "100"]).is_ok());
    cluster.apply(Fault::kill(cluster.names()));
    cluster.apply(Fault::start(["eu-1", "us-west-1"]));
    eventually("the two serve", || {
        admin(&cluster, "eu-1", "trust-disks", "");
        cluster.client("eu-1").call(&["GET", "gold"]).ok()?.int().filter(|&gold| gold == 100)
    });
}

#[test]
fn a_node_that_was_removed_gives_a_revoked_password_nothing() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        password: Some(ADMINS_PASSWORD.into()),
        ..options
    });
    succeeds(admin(&cluster, "eu-1", "user add game --access read-write", "leaked"));
    let [mut subscriber, mut waiter, mut reader] =
        [(); 3].map(|()| eventually("the user is known", || log_in(&cluster, "eu-2", "leaked")));
    cluster.insist("eu-2", &["SET", "card", "private"]);
    subscriber.call(&["SUBSCRIBE", "news"]).unwrap();
    waiter.send(&["BLPOP", "payments", "0"]);
    waiter.flush().unwrap();
    assert!(reader.call(&["READONLY", "60000"]).unwrap().is_ok());

    succeeds(admin(&cluster, "eu-1", "node remove eu-2", ""));
    succeeds(admin(&cluster, "eu-1", "user remove game", ""));
    let read = reader.call(&["GET", "card"]);
    assert!(!read.is_ok_and(|reply| reply.to_string().contains("private")));
    assert_eq!(cluster.insist("us-east-1", &["PUBLISH", "news", "private"]).int(), Some(0));
    cluster.insist("us-east-1", &["ONCE", "pay", "RPUSH", "payments", "private"]);
    for mut client in [subscriber, waiter] {
        client.set_timeout(std::time::Duration::from_secs(1)).unwrap();
        assert!(!client.receive().is_ok_and(|reply| reply.to_string().contains("private")));
    }
    assert_eq!(cluster.insist("us-east-1", &["LLEN", "payments"]).int(), Some(1));
    eventually("the node is told that it was removed", || {
        let log = fs::read_to_string(cluster.node("eu-2").log).ok()?;
        log.contains("has been removed from the cluster").then_some(())
    });
}

#[test]
fn a_node_whose_disk_hangs_gives_a_removed_user_no_message_and_no_element() {
    let cluster = start();
    succeeds(admin(&cluster, "us-east-1", "user add game --access read-write", "leaked"));
    let [mut subscriber, mut waiter] =
        [(); 2].map(|()| log_in(&cluster, "eu-1", "leaked").unwrap());
    subscriber.call(&["SUBSCRIBE", "news"]).unwrap();
    waiter.send(&["BLPOP", "q", "0"]);
    waiter.flush().unwrap();
    wait_for_blocked(&cluster, "eu-1", 1);
    cluster.apply(Fault::HangDisk { nodes: vec!["eu-1".into()] });
    eventually("the others lead", || {
        ["a", "b", "c", "d"]
            .into_iter()
            .for_each(|key| _ = cluster.insist("us-east-1", &["DEL", key]));
        admin(&cluster, "us-east-1", "user remove game", "").status.success().then_some(())
    });
    cluster.insist("us-east-1", &["PUBLISH", "news", "secret"]);
    cluster.insist("us-east-1", &["ONCE", "job", "RPUSH", "q", "secret"]);
    for mut client in [subscriber, waiter] {
        client.set_timeout(Duration::from_secs(2)).unwrap();
        let reply = client.receive().map(|reply| reply.to_string()).unwrap_or_default();
        assert!(!reply.contains("secret"), "a revoked password got {reply}");
    }
    assert_eq!(cluster.insist("us-east-1", &["LLEN", "q"]), Value::Int(1));
}

#[test]
fn a_removed_admin_that_does_not_read_is_not_spared() {
    let cluster = start();
    succeeds(admin(&cluster, "eu-1", "user add game --access admin", "leaked"));
    let mut former = log_in(&cluster, "eu-1", "leaked").unwrap();
    (0..32).for_each(|_| former.send(&["ECHO", &"x".repeat(1 << 19)]));
    former.send(&["ONETRIP", "USER", "LIST"]);
    former.flush().unwrap();
    let is_listed = || cluster.lists("eu-1", "onetrip user=game");
    eventually("its last command has been read", || is_listed().then_some(()));
    succeeds(admin(&cluster, "eu-1", "user remove game", ""));
    cluster.insist("eu-1", &["GET", "k"]);
    assert!(!is_listed());
}

/// Writes of keys with no tag wait in their node for the reply before them.
#[test]
fn writes_that_were_held_back_do_not_start_once_their_password_is_revoked() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        password: Some(ADMINS_PASSWORD.into()),
        ..options.set("request_timeout_ms", 60_000)
    });
    succeeds(admin(&cluster, "us-east-1", "user add game --access read-write", "leaked"));
    let mut client = log_in(&cluster, "eu-1", "leaked").unwrap();
    cluster.insist("eu-1", &["SET", "{a}", "0"]);
    let mut subscriber = cluster.client("eu-1");
    subscriber.call(&["SUBSCRIBE", "news"]).unwrap();

    cluster.apply(Fault::cut(["eu"], false));
    for key in ["{a}", "b", "c"] {
        client.send(&["SET", key, "1"]);
    }
    client.send(&["PUBLISH", "news", "held"]);
    client.flush().unwrap();
    succeeds(admin(&cluster, "us-east-1", "user remove game", ""));
    cluster.apply(Fault::Heal);
    while client.receive().is_ok() {}
    // A connection counts until all its commands have ended.
    let mut watcher = cluster.client("eu-1");
    eventually("only the subscriber is left", || {
        (info_number(&mut watcher, "clients", "connected_clients") == 2).then_some(())
    });
    assert_eq!(cluster.insist("eu-1", &["EXISTS", "b", "c"]), Value::Int(0));
    cluster.insist("eu-1", &["PUBLISH", "news", "later"]);
    assert!(subscriber.receive().unwrap().to_string().contains("later"));
}
