//! What one connection sends without waiting takes effect in order, if it shares a tag.

use std::thread;

use onetrip_lab::resp::Client;

use crate::harness::{TestCluster, eventually, is_unsettled};
use crate::transactions::say;

const PLAYERS_A_REGION: usize = 4;
/// A long script, which its leader puts off until it has time.
const SLOW_SAVE: &str = "for\t_=1,30000\tdo\tend\treturn\tredis.call('HDEL',KEYS[1],'sword')";

/// Says the lines until a busy machine has left none of them in doubt.
fn say_for_sure(client: &mut Client, lines: &[&str]) -> Vec<String> {
    eventually("the pipeline is answered", || {
        Some(say(client, lines)).filter(|replies| !replies.iter().any(|it| is_in_doubt(it)))
    })
}

fn is_in_doubt(reply: &str) -> bool {
    reply.contains("TRYAGAIN") || reply.contains("UNKNOWN")
}

/// One server gives the player's sword away by `save`, and frees the lock without waiting. The next
/// server waits for the lock, and must find no sword. False if the save failed.
fn hand_over(cluster: &TestCluster, nodes: [&str; 2], tag: &str, save: &[&str]) -> bool {
    let [mut first, mut next] = nodes.map(|node| cluster.client(node));
    let (bag, lock) = (format!("{{{tag}}}:bag"), format!("{{{tag}}}:lock"));
    say_for_sure(&mut first, &[&format!("HSET {bag} sword 1"), &format!("SET {lock} held")]);
    let lines = save.iter().chain(&["DEL {TAG}:lock"]).map(|line| line.replace("TAG", tag));
    lines.for_each(|line| first.send(&Vec::from_iter(line.split(' '))));
    first.flush().unwrap();
    thread::scope(|scope| {
        let saving =
            scope.spawn(|| (0..=save.len()).all(|_| !is_unsettled(&first.receive().unwrap())));
        let look = [&format!("EXISTS {lock}")[..], &format!("HEXISTS {bag} sword")];
        let seen = eventually("the lock is freed", || {
            let is_over = saving.is_finished();
            Some(say_for_sure(&mut next, &look)).filter(|seen| is_over || seen[0] == "0")
        });
        let has_saved = saving.join().unwrap();
        assert!(
            !has_saved || seen == ["0", "0"],
            "{tag} had lock and sword {seen:?} after {save:?}"
        );
        has_saved
    })
}

#[test]
fn whoever_finds_a_lock_freed_finds_what_was_saved_before() {
    let cluster = TestCluster::start();
    let (names, slow_save) = (cluster.names(), format!("EVAL {SLOW_SAVE} 1 {{TAG}}:bag"));
    let gift = |exec| ["MULTI", "HDEL {TAG}:bag sword", "HSET {friend-of-TAG}:bag sword 1", exec];
    let saves: [&[&str]; 3] = [&gift("EXEC"), &gift("ONCE gift EXEC"), &[&slow_save]];
    for (kind, save) in saves.into_iter().enumerate() {
        let saved = thread::scope(|scope| {
            let play = |player: usize| {
                let nodes = [&names[player % names.len()][..], &names[player % 2][..]];
                let (cluster, tag) = (&cluster, format!("p{kind}-{player}"));
                scope.spawn(move || hand_over(cluster, nodes, &tag, save))
            };
            let players = Vec::from_iter((0..PLAYERS_A_REGION * names.len()).map(play));
            players.into_iter().filter_map(|it| it.join().unwrap().then_some(())).count()
        });
        assert!(saved > 0, "every {save:?} failed");
    }
}

// With the harness's four shards, a, b, c and d are each in another.
#[test]
fn commands_on_all_keys_and_watches_keep_their_place_in_a_pipeline() {
    let cluster = TestCluster::start();
    let client = &mut cluster.client(cluster.names().last().unwrap());
    let story = [
        ("FLUSHDB", "OK"),
        ("MSET {a}1 1 {b}1 1 {c}1 1", "OK"),
        ("SET {a}2 2", "OK"),
        ("DBSIZE", "4"),
        ("DEL {b}1 {c}1", "2"),
        ("KEYS {[bc]}*", "[]"),
        ("MSET {a}1 3 {d}1 3", "OK"),
        ("WATCH {a}1", "OK"),
        ("MULTI", "OK"),
        ("INCR {a}2", "QUEUED"),
        ("EXEC", "[3]"),
        ("MSET {a}1 4 {d}1 4", "OK"),
        ("FLUSHDB", "OK"),
        ("SET {d}2 5", "OK"),
        ("KEYS *", r#"["{d}2"]"#),
    ];
    let (lines, expected): (Vec<_>, Vec<_>) = story.into_iter().unzip();
    assert_eq!(say_for_sure(client, &lines), expected);
}
