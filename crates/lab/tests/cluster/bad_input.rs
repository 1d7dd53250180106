//! Bad input gets a clear error, changes nothing, and leaves the node serving.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::{Fault, NodeState, UpOptions, process};
use rand::prelude::*;

use crate::harness::{TestCluster, eventually};
use crate::starvation::{self, Starvation};

/// On a thread with under a quarter of a core, a runaway script never reaches its limit. It is
/// stopped for the heartbeats' sake, and begun again. That may make its error late, but no other.
const ENDS_NO_LONG_SCRIPT: Starvation =
    Starvation { waits: Duration::from_secs(1), within: Duration::from_secs(10), times_its_run: 2 };
const USUAL_TIMEOUT: Duration = Duration::from_secs(10);

#[test]
fn bad_commands_get_errors_and_change_nothing() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("request_timeout_ms", PATIENCE.as_millis())
    });
    let mut client = cluster.client(&cluster.names()[0]);
    client.set_timeout(2 * PATIENCE).unwrap();
    let most = i64::MAX.to_string();
    assert!(client.call(&["ONCE", "first", "SET", "{a}gold", &most]).unwrap().is_ok());

    let (long_key, long_value) = ("k".repeat(5 << 10), "v".repeat((1 << 20) + 1));
    let spend_then = |script| format!("redis.call('DEL', KEYS[1]) {script}");
    let looping = spend_then("while true do end");
    let greedy = spend_then("local s = 'x' while true do s = s .. s end");
    let trespassing = spend_then("redis.call('SET', '{b}other', 1)");
    let cases: [(&[&str], &str); 13] = [
        (&["SWAPDB", "0", "1"], "swapdb"),
        (&["SET", "{a}gold"], "wrong number of arguments"),
        (&["HSET", "{a}gold", "field", "1"], "wrongtype"),
        (&["INCR", "{a}gold"], "overflow"),
        (&["DECRBY", "{a}gold", "many"], "not an integer"),
        (&["SET", &long_key, "1"], "limit"),
        (&["SET", "{a}gold", &long_value], "limit"),
        (&["ONCE", "first", "DEL", "{a}gold"], "token"),
        (&["EVAL", &looping, "1", "{a}gold"], "limit"),
        (&["EVAL", &greedy, "1", "{a}gold"], "limit"),
        (&["EVAL", &trespassing, "1", "{a}gold"], "declare"),
        (&["EVAL", "return io.open('/etc/passwd')", "0"], "io"),
        (&["EVAL", "this is not Lua", "0"], "script"),
    ];
    for (number, (command, complaint)) in cases.into_iter().enumerate() {
        let sent = Instant::now();
        let (reply, scheduling) = starvation::watch(&cluster, || client.call(command).unwrap());
        let is_runaway = command.contains(&&*looping) || command.contains(&&*greedy);
        assert!(
            sent.elapsed() < USUAL_TIMEOUT
                || is_runaway && scheduling.shows(&ENDS_NO_LONG_SCRIPT, sent..Instant::now()),
            "case {number} would have timed out"
        );
        assert!(
            reply.is_error("") && reply.to_string().to_lowercase().contains(complaint),
            "case {number}: {reply}"
        );
        assert_eq!(
            client.call(&["GET", "{a}gold"]).unwrap().int(),
            Some(i64::MAX),
            "case {number}"
        );
    }
    assert_eq!(client.call(&["EXISTS", "{b}other"]).unwrap().int(), Some(0));
}

/// Sends bytes, and returns all that comes back before the node hangs up.
fn blurt(address: &str, bytes: &[u8]) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(2))).unwrap();
    let mut reply = Vec::new();
    _ = stream.write_all(bytes).and_then(|()| stream.read_to_end(&mut reply));
    String::from_utf8_lossy(&reply).into()
}

#[test]
fn malformed_frames_and_noise_on_any_port_harm_nobody() {
    let cluster = TestCluster::on("single-node");
    let node = cluster.node(&cluster.names()[0]);
    let nested = "*1\r\n".repeat(1000);
    for frame in [
        "*1\r\n$-5\r\n",
        "*x\r\n",
        "*1\r\n$9999999999\r\n",
        "*9999999999\r\n",
        "*1\r\n$1\r\nabc\r\n",
        &nested,
    ] {
        let reply = blurt(&node.resp, frame.as_bytes());
        assert!(reply.starts_with("-ERR Protocol error"), "{frame:.20?} got {reply:?}");
    }
    let mut rng = StdRng::seed_from_u64(1);
    for lane in 0..6 {
        let noise: Vec<u8> = (0..4096).map(|_| rng.random()).collect();
        blurt(&node.peer, &[b"1TRP", &[1, lane, 0, 0][..], &noise].concat());
        if lane == 0 {
            blurt(&node.http, &noise);
            blurt(&node.resp, &noise);
        }
    }
    assert_eq!(cluster.client(&node.name).call(&["INCR", "alive"]).unwrap().int(), Some(1));
    assert_eq!(cluster.node(&node.name).state, NodeState::Running);
}

/// Starts a node that must refuse to run, and returns what it says.
fn refusal(dir: &Path, config: &str) -> String {
    let path = dir.join("bad.toml");
    fs::write(&path, config).unwrap();
    let mut serve = Command::new(process::binary("onetrip").unwrap());
    serve.args(["serve", "--config"]).arg(path).stderr(Stdio::piped());
    let mut node = process::spawn_tied(serve).unwrap();
    assert!(!eventually("the node gives up", || node.try_wait().unwrap()).success());
    let complaint = String::from_utf8(node.wait_with_output().unwrap().stderr).unwrap();
    assert!(!complaint.contains("panicked"), "{complaint}");
    complaint
}

#[test]
fn a_bad_config_or_another_nodes_folder_is_refused() {
    let cluster = TestCluster::start();
    assert!(cluster.insist("eu-1", &["ONCE", "1", "SET", "gold", "7"]).is_ok());
    cluster.apply(Fault::term(["eu-1", "sa-1"]));
    let config = fs::read_to_string(cluster.node("eu-1").config).unwrap();
    let refusal = |config: &str| refusal(cluster.dir(), config);

    assert!(refusal(&format!("shardz = 4\n{config}")).contains("shardz"));
    assert!(refusal(&format!("write_path = \"fastest\"\n{config}")).contains("fastest"));
    assert!(refusal(&format!("leader_regions = \"mars\"\n{config}")).contains("mars"));
    assert!(refusal(&config.replace("shards = 4", "shards = 8")).contains("shards"));

    let with_data_of = |name| {
        let mut config: toml::Table = config.parse().unwrap();
        config["data_dir"] = cluster.node(name).data.to_str().unwrap().into();
        config.to_string()
    };
    let complaint = refusal(&with_data_of("sa-1"));
    assert!(complaint.contains("sa-1") && complaint.contains("eu-1"), "{complaint}");
    assert!(refusal(&with_data_of("asia-1")).contains("asia-1"));

    cluster.apply(Fault::start(["eu-1", "sa-1"]));
    assert_eq!(cluster.insist("sa-1", &["GET", "gold"]).int(), Some(7));
    cluster.assert_settles();
    assert!(!cluster.node("sa-1").data.join("set-aside").exists());
}
