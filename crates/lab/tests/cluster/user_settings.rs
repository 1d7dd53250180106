//! A user's settings: the order of its commands, and whether its writes need tokens.

use onetrip_lab::UpOptions;
use onetrip_lab::resp::Client;

use crate::deployment::run_with_input;
use crate::harness::{TestCluster, info_number};
use crate::transactions::say;

const PASSWORD: &str = "sesame";
const LIBRARY: &str = "#!lua name=shop\nredis.register_function('pay', function(keys) return redis.call('INCR', keys[1]) end)";

/// What it prints, with single spaces.
fn user(cluster: &TestCluster, args: &str) -> Result<String, String> {
    let mut command = cluster
        .tool(&cluster.names(), &Vec::from_iter(["user"].into_iter().chain(args.split(' '))));
    command.env("ONETRIP_PASSWORD", PASSWORD);
    let output = run_with_input(command, PASSWORD.as_bytes());
    let text = |bytes| Vec::from_iter(String::from_utf8_lossy(bytes).split_whitespace()).join(" ");
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

fn keeps_order(client: &mut Client) -> bool {
    let before = info_number(client, "onetrip", "commands_in_transactions");
    say(client, &["GET a", "GET b", "GET c", "GET d"]);
    info_number(client, "onetrip", "commands_in_transactions") > before
}

#[test]
fn a_cluster_without_users_can_refuse_every_write_that_has_no_token() {
    let cluster = TestCluster::on("single-node");
    let client = &mut cluster.client(&cluster.names()[0]);
    assert!(!client.call(&["FUNCTION", "LOAD", LIBRARY]).unwrap().is_error(""));
    say(client, &["RPUSH jobs 1 2 3", "SET gold 0"]);
    assert!(user(&cluster, "set game --tokens required").unwrap_err().contains("name default"));
    user(&cluster, "set default --tokens required").unwrap();
    assert_eq!(user(&cluster, "list").unwrap(), "default admin order=connection tokens=required");

    let script = "EVAL return(redis.call('INCR',KEYS[1])) 1 gold";
    let writes = [
        "INCR gold",
        "MSET gold 9 gems 9",
        script,
        "FCALL pay 1 gold",
        "BLPOP jobs 1",
        "FLUSHDB",
        "FLUSHALL",
    ];
    for write in writes {
        let reply = say(client, &[write]).remove(0);
        assert!(reply.starts_with("NOTOKEN") && reply.contains("ONCE <token>"), "{write}: {reply}");
    }
    assert!(say(client, &["MULTI", "INCR gold", "EXEC"])[2].starts_with("NOTOKEN"));
    let reads = ["WATCH gold", "LLEN jobs", "MULTI", "GET gold", "EXEC"];
    assert_eq!(say(client, &reads), ["OK", "3", "OK", "QUEUED", r#"["0"]"#]);

    let under_once = ["ONCE 1 INCR gold", &format!("ONCE 2 {script}"), "ONCE 3 FCALL pay 1 gold"];
    assert_eq!(say(client, &under_once), ["1", "2", "3"]);
    assert_eq!(say(client, &["MULTI", "INCR gold", "ONCE 4 EXEC"])[2], "[4]");
    assert_eq!(say(client, &["ONCE 5 BLPOP jobs 1"]), [r#"["jobs", "1"]"#]);
    let batch = ["BATCH 6 3", "INCR gold", "BLPOP jobs 1", "FLUSHDB"];
    assert_eq!(say(client, &batch), ["OK", "5", r#"["jobs", "2"]"#, "OK"]);
    user(&cluster, "set default --tokens optional").unwrap();
    assert_eq!(say(client, &["INCR gold"]), ["1"]);
}

#[test]
fn no_client_goes_by_an_order_that_has_been_changed() {
    let cluster = TestCluster::on("single-node");
    let [told, sharing] = &mut [(); 2].map(|()| cluster.client(&cluster.names()[0]));
    let is_ordered = |client: &mut Client, token: &str| {
        let before = info_number(client, "onetrip", "commands_in_transactions");
        say(client, &[&format!("BATCH {token} 4 BYUSER"), "GET a", "GET b", "GET c", "GET d"]);
        info_number(client, "onetrip", "commands_in_transactions") > before
    };
    user(&cluster, "set default --order tag").unwrap();
    assert_eq!(say(told, &["CLIENT ORDER", "PING"]), ["\"tag\"", "PONG"]);
    assert_eq!(say(sharing, &["CLIENT ORDER TAG"]), ["OK"]);
    assert!(!is_ordered(sharing, "before"));

    user(&cluster, "set default --order connection").unwrap();
    assert!(is_ordered(sharing, "after"));
    // Messages keep their place in either order, and a new connection would lose some.
    assert_eq!(say(told, &["BATCH news 2", "PUBLISH news a", "PING"]), ["OK", "0", "PONG"]);
    say(told, &["SUBSCRIBE news", "UNSUBSCRIBE news"]);
    assert_eq!(say(told, &["BATCH late 2"]), ["OK"]);
    assert!(told.call(&["INCR", "gold"]).unwrap().is_error("TRYAGAIN"));
    assert!(told.call(&["INCR", "gold"]).is_err());
    assert_eq!(say(sharing, &["EXISTS gold"]), ["0"]);
}

#[test]
fn each_user_has_its_own_settings_which_change_under_open_connections() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        password: Some(PASSWORD.into()),
        ..options
    });
    let [admin, game] = &mut [(); 2].map(|()| cluster.client(&cluster.names()[0]));
    user(&cluster, "add game --access read-write --tokens required").unwrap();
    assert_eq!(say(game, &[&format!("AUTH game {PASSWORD}")]), ["OK"]);
    assert!(say(game, &["INCR gold"])[0].starts_with("NOTOKEN") && keeps_order(game));

    user(&cluster, "set game --order tag").unwrap();
    assert!(!keeps_order(game) && keeps_order(admin));
    let info = game.call(&["INFO", "onetrip"]).unwrap();
    assert!(String::from_utf8_lossy(info.bytes().unwrap()).contains("order:tag"));
    assert_eq!(say(admin, &["INCR gold"]), ["1"]);
    assert_eq!(say(game, &["CLIENT ORDER connection"]), ["OK"]);
    assert!(keeps_order(game) && say(game, &["CLIENT ORDER any"])[0].starts_with("ERR"));

    let list = |game: &str| {
        format!("default admin order=connection tokens=optional game read-write {game}")
    };
    user(&cluster, "password game").unwrap();
    assert_eq!(user(&cluster, "list").unwrap(), list("order=tag tokens=required"));
    assert!(user(&cluster, "set nobody --order tag").unwrap_err().contains("no user named"));
    assert!(user(&cluster, "set game").is_err() && user(&cluster, "set game --order any").is_err());
    user(&cluster, "remove game").unwrap();
    user(&cluster, "add game --access read-write").unwrap();
    assert_eq!(user(&cluster, "list").unwrap(), list("order=connection tokens=optional"));
}
