//! Nobody sees half of a player that `restore --match` is putting back.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::resp::Value;

use crate::backup_folders::Running;
use crate::harness::{TestCluster, eventually, outcome};
use crate::relay::relay;
use crate::restore_points::{files, run};

const MATCH: [&str; 4] = ["restore", "--from", "backup", "--match"];

fn many(count: usize, words: impl Fn(usize) -> String) -> String {
    (0..count).map(words).collect()
}

fn tool(cluster: &TestCluster, args: &[&str]) -> Result<String, String> {
    outcome(&mut cluster.tool(&cluster.names(), args))
}

fn restore_through(cluster: &TestCluster, at: &str, pattern: &str) -> String {
    let mut restore = std::process::Command::new(onetrip_lab::process::binary("onetrip").unwrap());
    outcome(restore.current_dir(cluster.dir()).args(MATCH).args([pattern, "--at", at])).unwrap()
}

fn start_restore(cluster: &TestCluster, pattern: &str) -> Running {
    Running::of(cluster.tool(&cluster.names(), &[&MATCH[..], &[pattern]].concat()))
}

#[test]
fn a_large_player_stays_closed_until_a_restore_that_broke_off_is_run_again() {
    let cluster = TestCluster::on("three-regions");
    let names = cluster.names();
    let mail = format!("RPUSH {{ada}}:mail{}", many(5_000, |at| format!(" {at}")));
    (0..20).for_each(|_| _ = run(&cluster, &[&mail]));
    run(&cluster, &["SET {ada}:gold 0", "SET {bob}:gold 5"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    run(&cluster, &["LTRIM {ada}:mail 0 0", "MSET {ada}:gold 900 {ada}:loot 1"]);

    let (restore, mut reader) = (start_restore(&cluster, "{ada}*"), cluster.client(&names[0]));
    let seen = eventually("the restore has begun", || {
        Some(reader.call(&["LLEN", "{ada}:mail"]).unwrap()).filter(|it| it.int() != Some(1))
    });
    restore.kill();
    assert!(seen.is_error("TRYAGAIN a backup is being restored"), "{seen}");

    cluster.apply(onetrip_lab::Fault::kill(&names));
    cluster.apply(onetrip_lab::Fault::start(&names));
    cluster.wait_until("the nodes are back", |status| status.is_whole());
    assert_eq!(cluster.insist(&names[0], &["GET", "{bob}:gold"]).int(), Some(5));
    let mut stale = cluster.client(&names[1]);
    assert!(stale.call(&["READONLY", "1000"]).unwrap().is_ok());
    assert!(stale.call(&["GET", "{ada}:gold"]).unwrap().is_error("TRYAGAIN"));
    assert!(tool(&cluster, &["backup", "--to", "half"]).unwrap_err().contains("only a part"));
    let narrower = start_restore(&cluster, "{ada}:gold").finish().unwrap_err();
    assert!(narrower.contains("closed the tag {ada}"), "{narrower}");

    start_restore(&cluster, "{ada}*").finish().unwrap();
    let player = run(&cluster, &["LLEN {ada}:mail", "MGET {ada}:gold {ada}:loot", "DBSIZE"]);
    assert_eq!(player, ["100000", r#"["0", (nil)]"#, "3"]);
    cluster.assert_settles();
}

#[test]
fn a_key_that_a_purchase_creates_during_a_restore_does_not_outlive_its_payment() {
    const BUY: &str =
        "return redis.call('MSET', KEYS[1], redis.call('GET', KEYS[1]) + 1, KEYS[2], 1)";
    let cluster = TestCluster::with(|it| it.set("shards", 1).set("leader_regions", "us-east"));
    run(&cluster, &["SET {ada}:paid 0"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    std::thread::scope(|scope| {
        let mut restore = cluster.tool(&["asia-1"], &[&MATCH[..], &["{ada}*"]].concat());
        let restore = scope.spawn(move || outcome(&mut restore).unwrap());
        let mut client = cluster.client("us-east-1");
        for item in (0..).take_while(|_| !restore.is_finished()) {
            client.call(&["EVAL", BUY, "2", "{ada}:paid", &format!("{{ada}}:item{item}")]).unwrap();
        }
    });
    let Value::Array(items) = cluster.insist("us-east-1", &["KEYS", "{ada}:item*"]) else {
        panic!()
    };
    assert_eq!(cluster.insist("us-east-1", &["GET", "{ada}:paid"]).int(), Some(items.len() as i64));
}

#[test]
fn a_copy_that_is_made_while_the_block_is_on_its_way_does_not_outlive_its_source() {
    let cluster = TestCluster::on("single-node");
    run(&cluster, &["SET {bob}:bag stick"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    // The second name comes last among the tag's cells.
    for copy in ["{bob}:stash".into(), "x".repeat(255) + "{bob}"] {
        run(&cluster, &["SET {bob}:bag crown"]);
        let player = Mutex::new(Some(cluster.client("local-1")));
        let at = relay(cluster.node("local-1").resp, move |request| {
            if let Some(mut player) = player.lock().unwrap().take_if(|_| request.contains("MULTI"))
            {
                assert_eq!(player.call(&["COPY", "{bob}:bag", &copy]).unwrap().int(), Some(1));
            }
            false
        });
        let done = restore_through(&cluster, &at, "*{bob}*");
        assert!(done.contains("deleted 1 that"), "{done}");
        assert_eq!(run(&cluster, &["GET {bob}:bag", "DBSIZE"]), [r#""stick""#, "1"]);
    }
}

#[test]
fn a_block_whose_reply_was_lost_does_not_put_its_player_back_again() {
    let cluster = TestCluster::on("single-node");
    run(&cluster, &["SET {ada}:bag sword"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    run(&cluster, &["DEL {ada}:bag"]);
    let player = Mutex::new((Some(cluster.client("local-1")), false));
    let at = relay(cluster.node("local-1").resp, move |request| {
        let (player, has_run) = &mut *player.lock().unwrap();
        if let Some(mut player) = player.take_if(|_| *has_run) {
            eventually("the block has run", || {
                player.call(&["RENAME", "{ada}:bag", "{ada}:sold"]).unwrap().is_ok().then_some(())
            });
        }
        request.contains("EXEC") && !std::mem::replace(has_run, true)
    });
    restore_through(&cluster, &at, "{ada}*");
    assert_eq!(run(&cluster, &["MGET {ada}:bag {ada}:sold"]), [r#"[(nil), "sword"]"#]);
}

#[test]
fn a_purchase_from_a_wallet_that_is_named_as_its_tag_is_undone_whole() {
    let cluster = TestCluster::on("three-regions");
    // These go back after the keys have been listed, and before the wallet.
    run(&cluster, &[&format!("MSET ada 0{}", many(400, |at| format!(" {at} 0")))]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    run(&cluster, &["SET 0 1"]);
    let restore = start_restore(&cluster, "*");
    let number = |words: &[&str]| cluster.insist("us-east-1", words).int();
    eventually("the first key is back", || number(&["GET", "0"]).filter(|&it| it == 0));
    cluster.insist("us-east-1", &["MSET", "ada", "1", "{ada}:sword", "1"]);
    restore.finish().unwrap();
    assert_eq!(number(&["GET", "ada"]), number(&["EXISTS", "{ada}:sword"]));
}

#[test]
fn more_names_may_match_than_one_reply_can_hold() {
    let cluster = TestCluster::on("single-node");
    let padding = "x".repeat(4_000);
    for tag in 0..11 {
        run(&cluster, &[&format!("MSET{}", many(200, |at| format!(" {{{tag}}}{at}{padding} 1")))]);
    }
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    let done = tool(&cluster, &[&MATCH[..], &["*"]].concat()).unwrap();
    assert!(done.contains("put back 2,200 keys"), "{done}");
}

/// Kills a restore while it has closed the tag of `key`. That lasts only a few round trips, so a
/// restore that gets past it is started again.
fn leave_closed(cluster: &TestCluster, pattern: &str, key: &str) {
    let mut reader = cluster.client("us-east-1");
    let mut is_closed = || reader.call(&["EXISTS", key]).unwrap().is_error("TRYAGAIN a backup");
    eventually("the tag is closed", || {
        let mut restore = start_restore(cluster, pattern);
        while !is_closed() {
            if restore.has_ended() {
                restore.finish().unwrap();
                return None;
            }
        }
        restore.stop();
        (0..5).all(|_| is_closed()).then_some(())
    });
}

#[test]
fn a_long_tag_that_the_backup_lacks_is_opened_by_the_next_run() {
    let cluster = TestCluster::on("three-regions");
    run(&cluster, &["SET player:{bob} 1"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    let player = "player:{6f1c2a34-9d0e-4b7a-8c55-0123456789ab}";
    for part in 0..6 {
        run(&cluster, &[&format!("MSET{}", many(3_000, |at| format!(" {player}{part}:{at} 1")))]);
    }
    leave_closed(&cluster, "player:*", player);
    start_restore(&cluster, "player:*").finish().unwrap();
    assert_eq!(run(&cluster, &["DBSIZE"]), ["1"]);
}

#[test]
fn a_closed_tag_is_not_opened_without_the_key_that_has_just_its_name() {
    let cluster = TestCluster::on("three-regions");
    let mail = format!("RPUSH [eu]mail{}", many(5_000, |at| format!(" {at}")));
    (0..20).for_each(|_| _ = run(&cluster, &[&mail]));
    run(&cluster, &["SET {[eu]mail}:count 1"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    leave_closed(&cluster, "*mail*", "[eu]mail");
    let in_braces = r"*{\[eu]mail}*";
    let refusal = start_restore(&cluster, in_braces).finish().unwrap_err();
    assert!(refusal.contains("closed the tag {[eu]mail}"), "{refusal}");
    tool(&cluster, &[&MATCH[..], &[in_braces, "--match", r"\[eu]mail"]].concat()).unwrap();
    assert_eq!(run(&cluster, &["LLEN [eu]mail"]), ["100000"]);
}

#[test]
fn a_share_of_the_feed_goes_on_from_its_cursor_beside_a_closed_tag() {
    let cluster = TestCluster::on("three-regions");
    let mail = format!("RPUSH {{ada}}:mail{}", many(5_000, |at| format!(" {at}")));
    (0..4).for_each(|_| _ = run(&cluster, &[&mail]));
    tool(&cluster, &["backup", "--to", "backup", "--cursor", "cursor"]).unwrap();
    run(&cluster, &[&format!("MSET{}", many(40, |at| format!(" {at} 1")))]);
    leave_closed(&cluster, "{ada}*", "{ada}:mail");
    let feed = ["feed", "--follow", "--cursor", "cursor", "--part", "1/2", "--exec", "cat >>seen"];
    let feed = Running::of(cluster.tool(&cluster.names(), &feed));
    eventually("the feed gives changes", || cluster.dir().join("seen").exists().then_some(()));
    feed.kill();
}

/// Each cut pauses the leaders' replies.
#[test]
fn a_follower_makes_ever_fewer_cuts_beside_a_closed_tag_and_goes_on_after_it() {
    /// The request that ends a cut.
    const DROP: &str = "\r\n\u{3}";
    let cluster = TestCluster::on("three-regions");
    let mail = format!("RPUSH {{ada}}:mail{}", many(5_000, |at| format!(" {at}")));
    (0..4).for_each(|_| _ = run(&cluster, &[&mail]));
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    let (tell, cuts) = std::sync::mpsc::channel();
    let at = relay(cluster.node("us-east-1").resp, move |request| {
        _ = request.contains(DROP).then(|| tell.send(Instant::now()));
        false
    });
    let mut follow = std::process::Command::new(onetrip_lab::process::binary("onetrip").unwrap());
    follow.current_dir(cluster.dir()).args(["backup", "--to", "game/", "--follow", "--at", &at]);
    let follower = Running::of(follow);
    let points = || files(&cluster, "points").len();
    eventually("it follows", || (points() > 0).then_some(()));
    leave_closed(&cluster, "{ada}*", "{ada}:mail");

    cuts.try_iter().for_each(drop);
    // The first may be from before the tag was closed.
    let [_, first, .., fifth, sixth] = [(); 7].map(|()| cuts.recv_timeout(PATIENCE).unwrap());
    assert!(sixth - fifth >= Duration::from_secs(7).min((fifth - first) / 2));
    let before = points();
    start_restore(&cluster, "{ada}*").finish().unwrap();
    eventually("it adds a point", || (points() > before).then_some(()));
    follower.kill();
}

/// The tool may repeat a block for five minutes, whatever `once_ttl_s` is.
#[test]
fn a_blocks_token_asks_to_outlive_its_repeats() {
    let cluster = TestCluster::on("single-node");
    run(&cluster, &["SET {bob}:bag stick"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    let (tell, requests) = std::sync::mpsc::channel();
    let at = relay(cluster.node("local-1").resp, move |request| {
        _ = tell.send(request.to_owned());
        false
    });
    let mut restore = std::process::Command::new(onetrip_lab::process::binary("onetrip").unwrap());
    outcome(restore.current_dir(cluster.dir()).args(MATCH).args(["{bob}*", "--at", &at])).unwrap();
    let sent = String::from_iter(requests.try_iter());
    let life_ms =
        sent.lines().skip_while(|&word| word != "ONCE").skip_while(|&word| word != "PX").nth(2);
    assert!(life_ms.unwrap().parse::<u64>().unwrap() >= 600_000);
}

#[test]
fn an_element_that_was_lent_before_a_restore_is_not_put_back_after_it() {
    let cluster = TestCluster::on("single-node");
    run(&cluster, &["SET {ada}:gold 0", "SET {bob}:sword 1", "RPUSH {bob}:mail note"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    run(&cluster, &["DEL {bob}:mail"]);
    let empty = move |client: &mut onetrip_lab::resp::Client, key: &str| {
        assert_eq!(client.call(&["RPUSH", key, "sword"]).unwrap().int(), Some(1));
        assert!(client.call(&["BATCH", key, "1"]).unwrap().is_ok());
        assert!(client.call(&["BLPOP", key, "0"]).unwrap().to_string().contains("sword"));
    };
    // The backup has the first key, the tag of the second, and nothing of the third. The last is
    // emptied after the tool has listed its tag.
    let keys = ["{bob}:mail", "{ada}:mail", "{eve}:mail", "{ada}:gifts"];
    keys[..3].iter().for_each(|key| empty(&mut cluster.client("local-1"), key));
    let player = Mutex::new(Some(cluster.client("local-1")));
    let at = relay(cluster.node("local-1").resp, move |request| {
        let is_block = request.contains("MULTI") && request.contains("{ada}");
        if let Some(mut player) = player.lock().unwrap().take_if(|_| is_block) {
            empty(&mut player, keys[3]);
        }
        false
    });
    restore_through(&cluster, &at, "*");
    let left = keys.map(|key| {
        cluster.insist("local-1", &["GIVEUP", key, "BLPOP", key, "0"]);
        cluster.insist("local-1", &["LRANGE", key, "0", "-1"]).to_string()
    });
    assert_eq!(left, [r#"["note"]"#, "[]", "[]", "[]"]);
}

#[test]
fn a_call_that_misuses_a_token_is_told_so_again_a_tokens_life_after_a_restore() {
    let cluster = TestCluster::with(|options| onetrip_lab::UpOptions {
        topology: Some("single-node".into()),
        ..options.set("once_ttl_s", 10)
    });
    let library = "#!lua name=shop
        redis.register_function('pay', function(keys) return redis.call('INCR', keys[1]) end)";
    cluster.insist("local-1", &["FUNCTION", "LOAD", "REPLACE", library]);
    cluster.insist("local-1", &["ONCE", "t", "PX", "600000", "INCR", "n"]);
    tool(&cluster, &["backup", "--to", "backup"]).unwrap();
    tool(&cluster, &["restore", "--from", "backup", "--replace"]).unwrap();
    let mut client = cluster.client("local-1");
    eventually("the misuse is told", || {
        let reply = client.call(&["ONCE", "t", "FCALL", "pay", "1", "n"]).unwrap();
        reply.is_error("ERR this ONCE token").then_some(())
    });
}
