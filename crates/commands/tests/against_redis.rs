//! The same commands, run here and on a real redis-server 7.0, must give the same replies.

mod common;

use std::io::{BufRead, BufReader, Read, Write};
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, SystemTime};

use common::Shard;
use onetrip_commands::{COMMANDS, Reply};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

struct Redis {
    server: Child,
    link: BufReader<UnixStream>,
    _folder: tempfile::TempDir,
}

impl Redis {
    fn start() -> Redis {
        let folder = tempfile::tempdir().unwrap();
        let socket = folder.path().join("redis.sock");
        let mut command = Command::new("redis-server");
        command.args(["--port", "0", "--save", "", "--unixsocket"]).arg(&socket).stdout(Stdio::null());
        let server = command.spawn().expect("redis-server is installed");
        let connect =
            |_| UnixStream::connect(&socket).map_err(|_| std::thread::sleep(Duration::from_millis(10))).ok();
        let mut redis =
            Redis { server, link: BufReader::new((0..3000).find_map(connect).unwrap()), _folder: folder };
        redis.call(&["HELLO", "3"]);
        redis
    }

    fn call(&mut self, words: &[&str]) -> Reply {
        let request: String = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len())).collect();
        self.link.get_mut().write_all(format!("*{}\r\n{request}", words.len()).as_bytes()).unwrap();
        self.read()
    }

    fn read(&mut self) -> Reply {
        let mut line = String::new();
        self.link.read_line(&mut line).unwrap();
        let (kind, text) = line.strip_suffix("\r\n").unwrap().split_at(1);
        let count = text.parse().unwrap_or(0);
        match kind {
            "+" => Reply::Status(text.to_string().into()),
            "-" => Reply::error(text),
            ":" => Reply::Int(text.parse().unwrap()),
            "," => Reply::Double(text.into()),
            "_" => Reply::Nil,
            "*" => Reply::Array((0..count).map(|_| self.read()).collect()),
            "~" => Reply::Set((0..count).map(|_| self.read()).collect()),
            "%" => Reply::Map((0..count).map(|_| (self.read(), self.read())).collect()),
            _ => {
                let mut bytes = vec![0; count + 2];
                self.link.read_exact(&mut bytes).unwrap();
                Reply::bulk(&bytes[..count])
            }
        }
    }
}

impl Drop for Redis {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
    }
}

/// Leaves out what may rightly differ: the order of fields, and the time that passed between the two.
fn comparable(name: &str, mut reply: Reply) -> Reply {
    match (name, &mut reply) {
        ("hgetall", Reply::Map(pairs)) => pairs.sort_by_key(|pair| format!("{pair:?}")),
        ("hkeys" | "hvals", Reply::Array(items)) => items.sort_by_key(|item| format!("{item:?}")),
        ("ttl" | "pttl" | "expiretime" | "pexpiretime", Reply::Int(time)) => *time = (*time).min(0),
        _ => {}
    }
    reply
}

#[test]
fn random_commands_agree() {
    let (mut redis, mut shard, mut random) = (Redis::start(), Shard::default(), SmallRng::seed_from_u64(3));
    let specs: Vec<_> =
        COMMANDS.iter().filter(|spec| spec.name != "time" && !spec.name.starts_with("eval")).collect();
    // No time is near enough to come during the test.
    let words = "a b c a b c 0 -1 -7 50000000 7000000000000 9223372036854775807 -9223372036854775808 007 1.5 +1  \
                 NX XX GT LT GET EX px EXAT PXAT KEEPTTL PERSIST";
    let words: Vec<_> = words.split(' ').collect();
    for _ in 0..25_000 {
        let spec = specs.choose(&mut random).unwrap();
        let spare =
            if spec.arity < 0 { random.random_range(0..4) } else { random.random_ratio(1, 50).into() };
        let mut call = vec![spec.name, words[random.random_range(0..3)]];
        call.extend((2..spec.arity.abs() + spare).map(|_| words.choose(&mut random).unwrap()));
        // Whether one relative time is later than an equal one before it depends on the millisecond.
        std::thread::sleep(Duration::from_millis(if call.contains(&"GT") || call.contains(&"LT") {
            2
        } else {
            0
        }));
        shard.now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        assert_eq!(
            comparable(spec.name, shard.call(&call)),
            comparable(spec.name, redis.call(&call)),
            "{call:?}"
        );
    }
}

#[test]
fn scripts_agree() {
    let (mut redis, mut shard) = (Redis::start(), Shard::default());
    let mut differences = Vec::new();
    for script in
        include_str!("scripts.lua").lines().filter(|line| !line.is_empty() && !line.starts_with("--"))
    {
        let call = ["EVAL", script, "2", "k", "h", "12", "text"];
        let (ours, theirs) = (shard.call(&call), redis.call(&call));
        if ours != theirs {
            differences.push(format!("{script}\n  ours:   {ours:?}\n  theirs: {theirs:?}"));
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
    for call in [
        &["EVAL", "", "x"][..],
        &["EVAL", "", "-1"],
        &["EVAL", "", "1"],
        &["EVALSHA", "a", "0"],
        &["NO", "a", "b"],
    ] {
        assert_eq!(shard.call(call), redis.call(call));
    }
}
