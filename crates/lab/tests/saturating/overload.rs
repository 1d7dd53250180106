//! More load than a node can serve.

use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::net::{Shutdown, TcpStream};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::resp::encode;
use onetrip_lab::{Fault, UpOptions};
use onetrip_protocol::client::TOO_MANY_LONG_READS;
use onetrip_protocol::deadline;
use onetrip_resp::split_retry_after;
use onetrip_transport::PasswordHash;

use crate::Cluster;
use crate::stalls::{
    OLDEST_INPUT, Refusal, STALL, TOO_SLOW, assert_never_refused, unless_refused,
    with_longest_stall,
};
use crate::wire::Wire;

/// One socket holds many seconds of these. Only what has waited at the node is refused, and TCP
/// would keep a backlog of quicker ones at their sender.
const SLOW_INCR: &str = "for _ = 1, 800000 do end return redis.call('INCR', KEYS[1])";

fn is_refusal_for_load(reply: &str) -> bool {
    matches!(split_retry_after(reply), ("-TRYAGAIN the shard is overloaded", Some(_)))
}

/// Runs `send` beside `receive`, and cuts it off if that ends first.
fn exchange<T>(
    address: &str,
    send: impl FnOnce(&TcpStream) -> io::Result<()> + Send,
    receive: impl FnOnce(&mut dyn FnMut() -> String) -> T,
) -> T {
    let tcp = TcpStream::connect(address).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| _ = send(&tcp));
        let mut lines = BufReader::new(&tcp).lines();
        let mut next = || lines.next().expect("the connection stays open").unwrap();
        let received = catch_unwind(AssertUnwindSafe(|| receive(&mut next)));
        _ = tcp.shutdown(Shutdown::Both);
        received.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// The load rises until it is too much, however fast the machine is.
#[test]
fn the_excess_is_refused_in_its_place_among_the_replies_and_changes_nothing() {
    assert_never_refused(one_patient_shard, |cluster| raise_load(&cluster.node(0).resp));
}

/// It fails at a refusal for anything but the load.
fn raise_load(address: &str) -> Result<(), Refusal> {
    let (refused, mut served) = (AtomicUsize::new(0), 0);
    let writes_in = |round: usize| 2 + round / 20;
    let send = |mut tcp: &TcpStream| {
        for round in (0..3000).take_while(|_| refused.load(Relaxed) < 200) {
            let mut requests = Vec::new();
            for token in (0..writes_in(round)).map(|write| format!("{round}:{write}")) {
                encode(&mut requests, &["ONCE", &token, "EVAL", SLOW_INCR, "1", "n"]);
            }
            encode(&mut requests, &["PING"]);
            tcp.write_all(&requests)?;
            std::thread::sleep(Duration::from_millis(10));
        }
        tcp.write_all(b"QUIT\r\n")
    };
    exchange(address, send, |next| {
        let (mut round, mut answered) = (0, 0);
        loop {
            match &*next() {
                "+OK" => return Ok(()),
                "+PONG" => {
                    assert_eq!(std::mem::take(&mut answered), writes_in(round));
                    round += 1;
                    continue;
                }
                // That must change nothing either.
                reply if reply.starts_with(TOO_SLOW) => {}
                reply if is_refusal_for_load(reply) => _ = refused.fetch_add(1, Relaxed),
                reply => {
                    served += 1;
                    assert_eq!(unless_refused(reply)?, format!(":{served}"));
                }
            }
            answered += 1;
        }
    })?;
    assert!(refused.into_inner() >= 200 && served > 0);
    assert_eq!(
        unless_refused(&Wire::open(address).call(&["INCR", "n"]).text)?,
        format!(":{}", served + 1)
    );
    Ok(())
}

/// The same through batches, each of which ends with a block.
#[test]
fn a_batch_is_refused_whole_and_each_of_its_refusals_says_when_to_return() {
    assert_never_refused(one_patient_shard, |cluster| raise_load_of_batches(&cluster.node(0).resp));
}

fn raise_load_of_batches(address: &str) -> Result<(), Refusal> {
    let (refused, mut served) = (AtomicUsize::new(0), 0);
    let send = |mut tcp: &TcpStream| {
        // It rises gently, since a batch that has begun waits for all that the shard has taken.
        for round in (0..3000).take_while(|_| refused.load(Relaxed) < 200) {
            let mut requests = Vec::new();
            for token in (0..1 + round / 50).map(|batch| format!("{round}:{batch}")) {
                encode(&mut requests, &["BATCH", &token, "5"]);
                let [a, b, c] = ["{a}n", "{b}n", "{c}n"].map(|key| ["EVAL", SLOW_INCR, "1", key]);
                for words in [&a[..], &b, &["MULTI"], &c, &["EXEC"]] {
                    encode(&mut requests, words);
                }
            }
            tcp.write_all(&requests)?;
            std::thread::sleep(Duration::from_millis(50));
        }
        tcp.write_all(b"ECHO\r\n")
    };
    exchange(address, send, |next| {
        while unless_refused(&next())? == "+OK" {
            let first = next();
            let is_refused = is_refusal_for_load(&first);
            if !is_refused {
                unless_refused(&first)?;
            }
            let rest = [(); 4].map(|()| next());
            if is_refused {
                assert!(rest[0] == first && rest[3] == first, "{first}, {rest:?}");
                refused.fetch_add(1, Relaxed);
            } else {
                served += 1;
                for reply in &rest {
                    // A batch that has begun may only run out of time.
                    assert!(!is_refusal_for_load(reply), "{first}, {rest:?}");
                    unless_refused(reply)?;
                }
                let counts = [&first, &rest[0], unless_refused(&next())?].map(String::from);
                assert!(counts.iter().all(|it| *it == format!(":{served}")), "{counts:?}");
            }
            assert_eq!(rest[1], "+OK");
        }
        Ok(())
    })?;
    assert!(refused.into_inner() >= 200);
    for key in ["{a}n", "{b}n", "{c}n"] {
        assert_eq!(Wire::open(address).insist(&["GET", key]), format!("${served}"));
    }
    Ok(())
}

/// Connections that each repeat one write, and never repeat it because it was refused.
struct Loads<'a> {
    loaders: usize,
    /// Each sends so many writes at once, and then 50 more in each round of 10 ms.
    burst: usize,
    rounds: usize,
    /// How many turns of a loop each write takes.
    turns: usize,
    /// What it stores, beside counting itself.
    value: &'a str,
}

const ONE_LOAD: Loads = Loads { loaders: 1, burst: 0, rounds: 0, turns: 999, value: "" };

impl Loads<'_> {
    fn assert_served(mut self) {
        assert_never_refused(one_patient_shard, |cluster| {
            let (began, served) = (Instant::now(), self.send_to(&cluster.node(0).resp));
            // The machine is too slow to run such scripts before their node hangs up.
            if began.elapsed() >= OLDEST_INPUT {
                self.turns /= 4;
            }
            served
        });
    }

    /// A client that writes to the same shard meanwhile must be served too.
    fn send_to(&self, address: &str) -> Result<(), Refusal> {
        let Loads { loaders, burst, rounds, turns, value } = *self;
        let script = format!(
            "for _ = 1, {turns} do end redis.call('SET', KEYS[2], ARGV[1]) \
             return redis.call('INCR', KEYS[1])"
        );
        let (mut write, count) = (Vec::new(), burst + 50 * rounds);
        encode(&mut write, &["EVAL", &script, "2", "n", "{n}value", value]);
        let sockets = Vec::from_iter((0..loaders).map(|_| TcpStream::connect(address).unwrap()));
        let mut bystander = Wire::open(address);
        std::thread::scope(|scope| {
            let mut readers = Vec::new();
            for (mut tcp, write) in sockets.iter().zip(std::iter::repeat(&write)) {
                scope.spawn(move || {
                    tcp.write_all(&write.repeat(burst))?;
                    for _ in 0..rounds {
                        std::thread::sleep(Duration::from_millis(10));
                        tcp.write_all(&write.repeat(50))?;
                    }
                    io::Result::Ok(())
                });
                readers.push(scope.spawn(move || all_are_counted(&replies_at(tcp, count))));
            }
            while !readers.iter().all(|reader| reader.is_finished()) {
                assert_eq!(unless_refused(&bystander.call(&["SET", "{n}other", "1"]).text)?, "+OK");
                std::thread::sleep(Duration::from_millis(10));
            }
            join_all(readers)
        })?;
        assert_eq!(bystander.insist(&["GET", "n"]), format!("${}", loaders * count));
        Ok(())
    }
}

fn one_patient_shard() -> Cluster {
    Cluster::start("single-node", |it| it.set("shards", 1).set("request_timeout_ms", 300_000))
}

/// They are fewer only if the node has hung up, with a refusal.
fn replies_at(tcp: &TcpStream, count: usize) -> Vec<String> {
    let replies = Vec::from_iter(BufReader::new(tcp).lines().take(count).map_while(Result::ok));
    let is_cut_off = replies.last().is_some_and(|last| last.ends_with(deadline::REFUSAL));
    assert!(replies.len() == count || is_cut_off, "the connection ended");
    replies
}

fn all_are_counted(replies: &[String]) -> Result<(), Refusal> {
    for reply in replies {
        assert!(unless_refused(reply)?.starts_with(':'), "{reply}");
    }
    Ok(())
}

/// The first refusal that any of them has met.
fn join_all(threads: Vec<ScopedJoinHandle<Result<(), Refusal>>>) -> Result<(), Refusal> {
    threads.into_iter().map(|thread| thread.join().unwrap()).reduce(Result::and).unwrap()
}

#[test]
fn several_bulk_loads_into_one_shard_are_slowed_down_and_not_refused() {
    Loads { loaders: 4, burst: 20_000, ..ONE_LOAD }.assert_served();
}

#[test]
fn dozens_of_loads_that_begin_together_are_not_refused() {
    Loads { loaders: 40, burst: 1_500, ..ONE_LOAD }.assert_served();
}

#[test]
fn hundreds_of_loads_are_not_refused() {
    Loads { loaders: 300, burst: 300, turns: 5_000, ..ONE_LOAD }.assert_served();
}

/// Their sockets hold seconds of work, for which players' commands would not be kept waiting.
#[test]
fn loads_that_send_tokens_are_not_refused() {
    const SCRIPT: &str = "for _ = 1, 40000 do end return redis.call('INCR', KEYS[1])";
    assert_never_refused(one_patient_shard, |cluster| {
        let (address, count) = (&cluster.node(0).resp, 1_500);
        let load = |loader| {
            let mut writes = Vec::new();
            for token in (0..count).map(|number| format!("{loader}:{number}")) {
                encode(&mut writes, &["ONCE", &token, "EVAL", SCRIPT, "1", "{n}"]);
            }
            all_are_counted(&replies_to(address, &writes, count))
        };
        std::thread::scope(|scope| {
            join_all(Vec::from_iter((0..4).map(|loader| scope.spawn(move || load(loader)))))
        })?;
        assert_eq!(Wire::open(address).insist(&["GET", "{n}"]), format!("${}", 4 * count));
        Ok(())
    });
}

#[test]
fn a_burst_and_then_a_fixed_rate_is_not_refused() {
    Loads { burst: 5_000, rounds: 400, ..ONE_LOAD }.assert_served();
}

/// A shard gives such scripts half of its thread, so no machine runs 5,000 of them a second.
#[test]
fn a_fixed_rate_beyond_the_shards_is_not_refused_with_or_without_a_burst() {
    for burst in [1_000, 0] {
        Loads { burst, rounds: 70, turns: 60_000, ..ONE_LOAD }.assert_served();
    }
}

/// They are many times what the shard's room, or its log in memory, holds.
#[test]
fn loads_of_large_values_through_a_small_log_are_not_refused() {
    let loads = Loads { loaders: 6, burst: 400, value: &"x".repeat(10_000), ..ONE_LOAD };
    let start = || {
        Cluster::start("three-regions", |options| {
            options.set("shards", 8).set("memory_mb", 512).set("request_timeout_ms", 300_000)
        })
    };
    assert_never_refused(start, |cluster| loads.send_to(&cluster.node(2).resp));
}

/// The replies to so many requests, which are sent without waiting for any.
fn replies_to(address: &str, requests: &[u8], count: usize) -> Vec<String> {
    let tcp = TcpStream::connect(address).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| _ = (&tcp).write_all(requests));
        replies_at(&tcp, count)
    })
}

/// Each of so many connections pipelines so many reads of a key whose value is one byte long.
fn read_together(address: &str, key: &str, readers: usize, count: usize) -> Result<(), Refusal> {
    let reads = format!("STRLEN {key}\r\n").repeat(count);
    let read = || {
        for reply in replies_to(address, reads.as_bytes(), count) {
            assert_eq!(unless_refused(&reply).map_err(Refusal::of_pipelined_read)?, ":1", "{key}");
        }
        Ok(())
    };
    std::thread::scope(|scope| join_all(Vec::from_iter((0..readers).map(|_| scope.spawn(read)))))
}

#[test]
fn pipelines_of_reads_that_begin_together_are_not_refused() {
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 8).set("memory_mb", 512).set("request_timeout_ms", 300_000)
    });
    let address = &cluster.node(1).resp;
    let set = || Wire::open(address).insist(&["SET", "a", "1"]);
    assert_never_refused(set, |_| read_together(address, "a", 20, 500));
}

#[test]
fn dozens_of_pipelines_of_reads_on_one_tag_are_not_refused_far_from_the_leader() {
    let cluster = Cluster::start("five-regions", |options| {
        let options = options.set("shards", 8).set("memory_mb", 1024);
        options.set("leader_regions", "us-east").set("request_timeout_ms", 300_000)
    });
    for key in ["a", "{a}"] {
        for address in (0..5).map(|node| cluster.node(node).resp) {
            let set = || Wire::open(&address).insist(&["SET", key, "1"]);
            assert_never_refused(set, |_| read_together(&address, key, 60, 300));
        }
    }
}

/// The replies are many times what the shard's log has room for.
#[test]
fn a_pipeline_of_long_reads_on_one_tag_is_not_refused() {
    let cluster = Cluster::start("five-regions", |options| {
        options.set("shards", 8).set("memory_mb", 1024).set("request_timeout_ms", 300_000)
    });
    let (mut wire, value) = (Wire::open(&cluster.node(2).resp), "x".repeat(50_000));
    for key in ["{big}", "big"] {
        let set = || Wire::open(&cluster.node(2).resp).insist(&["SET", key, &value]);
        assert_never_refused(set, |_| {
            wire.write(format!("GET {key}\r\n").repeat(3000).as_bytes()).unwrap();
            let read = |number| {
                let reply = wire.read().expect("the connection stays open").text;
                // No stall excuses this one, since the gateway can always read again.
                let is_right =
                    !reply.ends_with(TOO_MANY_LONG_READS) && unless_refused(&reply)?[1..] == value;
                assert!(is_right, "read {number} of {key} got {reply:.80}");
                Ok(())
            };
            (0..3000).map(read).reduce(Result::and).unwrap()
        });
    }
}

/// Repeats of [`SLOW_INCR`] on the tag of that number.
fn slow_scripts(number: usize, count: usize) -> String {
    format!("EVAL \"{SLOW_INCR}\" 1 {{{number}}}\r\n").repeat(count)
}

/// What the replies to one connection's slow scripts say of their counter.
#[derive(Default)]
struct Tally {
    least: usize,
    most: usize,
    refused_at_the_door: usize,
}

impl Tally {
    fn add(&mut self, reply: &str) {
        if let Some(count) = reply.strip_prefix(':').map(|it| it.parse().unwrap()) {
            assert!((self.least + 1..=self.most + 1).contains(&count), "{reply} is out of turn");
            (self.least, self.most) = (count, self.most + 1);
        } else if reply.starts_with("-UNKNOWN ") {
            self.most += 1;
        } else {
            assert!(reply.starts_with("-TRYAGAIN ") || reply.starts_with(TOO_SLOW), "{reply}");
            self.refused_at_the_door += usize::from(is_refusal_for_load(reply));
        }
    }

    fn assert_agrees_with(&self, wire: &mut Wire, number: usize) {
        let stored = wire.insist(&["GET", &format!("{{{number}}}")]);
        let count = if stored == "$-1" { 0 } else { stored[1..].parse().unwrap() };
        let possible = self.least..=self.most;
        assert!(possible.contains(&count), "tag {number} has {count}, and not {possible:?}");
    }
}

/// Together they would take minutes, so most are given up. They may all fit in their session, so
/// the door need not refuse any. That no refusal waits for its turn is shown on a virtual clock, in
/// the tests of the session, the door and `LastChance`.
#[test]
fn pipelines_of_slow_scripts_are_answered_in_full_and_what_is_refused_changes_nothing() {
    let cluster = Cluster::start("three-regions", |options| options.set("shards", 1));
    let address = &cluster.node(1).resp;
    Wire::open(address).insist(&["SET", "a", "1"]);
    let tallies = std::thread::scope(|scope| {
        let send = |number| {
            let (mut wire, mut tally, mut last) = (Wire::open(address), Tally::default(), None);
            for _ in 0..3 {
                _ = wire.write(slow_scripts(number, 200).as_bytes());
                for _ in 0..200 {
                    // A node hangs up on input that may be older than the timeout.
                    let Some(reply) = wire.read() else {
                        assert!(last.is_some_and(|it: String| it.ends_with(deadline::REFUSAL)));
                        return tally;
                    };
                    tally.add(last.insert(reply.text));
                }
            }
            tally
        };
        let senders = Vec::from_iter((0..40).map(|number| scope.spawn(move || send(number))));
        Vec::from_iter(senders.into_iter().map(|it| it.join().unwrap()))
    });
    assert_all_agree(&tallies, || Wire::open(address));
}

fn assert_all_agree(tallies: &[Tally], open: impl Fn() -> Wire + Sync) {
    let open = &open;
    std::thread::scope(|scope| {
        for (number, tally) in tallies.iter().enumerate() {
            scope.spawn(move || tally.assert_agrees_with(&mut open(), number));
        }
    });
}

/// Each of the pipelines is more than its socket holds, and together they would take hours. What
/// has waited at its sender has a timeout of its own, so how soon they end is the machine's speed.
/// Another user's short pipelines must be served too.
#[test]
fn hundreds_of_costly_pipelines_end_and_their_users_light_connection_is_served() {
    let hash = String::from(PasswordHash::of(b"buys"));
    let users = format!("[{{ name = 'shop', access = 'read-write', password_hash = '{hash}' }}]");
    let cluster = Cluster::start("three-regions", |options| UpOptions {
        password: Some("secret".into()),
        ..options.set("shards", 1).set("users", users)
    });
    let address = &cluster.node(1).resp;
    let [mut light, mut other_user] = [(); 2].map(|()| Wire::open(address));
    assert_eq!(light.insist(&["AUTH", "secret"]), "+OK");
    light.insist(&["SET", "a", "1"]);
    assert_eq!(other_user.insist(&["AUTH", "shop", "buys"]), "+OK");
    let mut refusals = Vec::new();
    let load = || {
        std::thread::scope(|scope| {
            let heavy = Vec::from_iter((0..300).map(|number| {
                let tcp = TcpStream::connect(address).unwrap();
                tcp.set_read_timeout(Some(PATIENCE)).unwrap();
                let mut replies = BufReader::new(tcp.try_clone().unwrap());
                let requests = format!("AUTH secret\r\n{}", slow_scripts(number, 2_000));
                scope.spawn(move || _ = (&tcp).write_all(requests.as_bytes()));
                scope.spawn(move || {
                    assert_eq!((&mut replies).lines().next().unwrap().unwrap(), "+OK");
                    tally_of(&mut replies, 2_000)
                })
            }));
            for count in (1..).take_while(|_| !heavy.iter().all(|it| it.is_finished())) {
                let write = ["ONCE", &count.to_string(), "INCR", "{light}"];
                let mut replies = other_user.pipeline(&["SET {shop} 1"; 8]);
                replies.push(light.call(&write));
                let replies = replies.into_iter().map(|reply| reply.text);
                refusals.extend(replies.filter(|it| *it != "+OK" && *it != format!(":{count}")));
                assert!(refusals.iter().all(|it| unless_refused(it).is_err()), "{refusals:?}");
                assert_eq!(light.insist(&write), format!(":{count}"));
            }
            Vec::from_iter(heavy.into_iter().map(|it| it.join().unwrap()))
        })
    };
    let (tallies, stall) = with_longest_stall(load);
    assert!(refusals.is_empty() || stall >= STALL, "light connections got {refusals:?}");
    // A node that stands still from a write's last chance to its deadline refuses it as overdue.
    let has_door_refused = tallies.iter().any(|it| it.refused_at_the_door > 0);
    assert!(has_door_refused || stall >= STALL, "all waited for their turns");
    assert_all_agree(&tallies, || {
        let mut wire = Wire::open(address);
        wire.insist(&["AUTH", "secret"]);
        wire
    });
}

/// Reads so many replies, or fewer if the node hangs up on input that may be overdue.
fn tally_of(replies: &mut impl BufRead, count: usize) -> Tally {
    let mut tally = Tally::default();
    for answered in 0..count {
        let mut line = String::new();
        if let Err(error) = replies.read_line(&mut line) {
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        }
        let Some(reply) = line.strip_suffix("\r\n") else {
            assert!(answered > 0, "nothing was answered");
            tally.most += count - answered;
            break;
        };
        tally.add(reply);
    }
    tally
}

/// Nothing times out here. The clock is the count of the scripts that are answered, which slows
/// down with the machine.
#[test]
fn a_light_connection_does_not_wait_for_its_users_hundreds_of_costly_pipelines() {
    const PIPELINES: usize = 300;
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 1).set("request_timeout_ms", 300_000)
    });
    let (address, answered) = (&cluster.node(1).resp, &AtomicUsize::new(0));
    let mut light = Wire::open(address);
    light.insist(&["SET", "a", "1"]);
    let sockets = Vec::from_iter((0..PIPELINES).map(|_| TcpStream::connect(address).unwrap()));
    let mut waits = std::thread::scope(|scope| {
        for (number, mut tcp) in sockets.iter().enumerate() {
            scope.spawn(move || _ = tcp.write_all(slow_scripts(number, 2_000).as_bytes()));
            let replies = BufReader::new(tcp).lines().map_while(Result::ok);
            let served = replies.filter(|reply| !reply.starts_with("-TRYAGAIN "));
            scope.spawn(|| served.for_each(|_| _ = answered.fetch_add(1, Relaxed)));
        }
        let write = || {
            let before = answered.load(Relaxed);
            light.insist(&["SET", "{light}", "1"]);
            (before, answered.load(Relaxed) - before)
        };
        let waits = std::iter::repeat_with(write).filter(|&(before, _)| before >= 100).take(21);
        let waits = scope.spawn(|| Vec::from_iter(waits.map(|(_, wait)| wait))).join();
        sockets.iter().for_each(|tcp| _ = tcp.shutdown(Shutdown::Both));
        waits.unwrap()
    });
    waits.sort_unstable();
    assert!(waits[waits.len() / 2] < PIPELINES, "they waited for so many scripts: {waits:?}");
}

#[test]
fn a_leaders_death_under_a_light_load_from_players_refuses_nothing_for_load() {
    let start = || {
        Cluster::start("three-regions", |it| it.set("shards", 8).set("leader_regions", "us-east"))
    };
    assert_never_refused(start, play_through_a_leaders_death);
}

fn play_through_a_leaders_death(cluster: &Cluster) -> Result<(), Refusal> {
    let (address, has_died) = (&cluster.node(1).resp, &AtomicBool::new(false));
    let all_are_playing = &Barrier::new(65);
    let play = |player| {
        let mut wire = Wire::open(address);
        wire.insist(&["SET", &format!("{{{player}}}"), "0"]);
        all_are_playing.wait();
        let (mut count, mut rounds_left) = (0, 5);
        while rounds_left > 0 {
            rounds_left -= usize::from(has_died.load(Relaxed));
            let write = |step| format!("ONCE {player}:{} INCR {{{player}}}", count + step);
            for reply in wire.pipeline(&[1, 2, 3, 4].map(write)) {
                count += 1;
                assert_eq!(unless_refused(&reply.text)?, format!(":{count}"));
            }
        }
        Ok(())
    };
    std::thread::scope(|scope| {
        let players = Vec::from_iter((0..64).map(|player| scope.spawn(move || play(player))));
        all_are_playing.wait();
        cluster.fault(Fault::kill([cluster.node(0).name])).unwrap();
        has_died.store(true, Relaxed);
        join_all(players)
    })
}

/// The pipeline was eight times what a connection could have under way. A machine that is merely
/// slow spreads the replies out, and makes no pauses of most of a timeout.
#[test]
fn reads_that_are_held_back_in_an_outage_do_not_each_wait_a_timeout_of_their_own() {
    const TIMEOUT: Duration = Duration::from_secs(6);
    let cluster = Cluster::start("three-regions", |options| {
        options.set("shards", 1).set("request_timeout_ms", TIMEOUT.as_millis())
    });
    let (address, count) = (&cluster.node(0).resp, 8 * 2_048);
    let mut writer = Wire::open(address);
    writer.insist(&["SET", "a", "1"]);
    cluster.fault(Fault::hang_disk([cluster.node(1).name, cluster.node(2).name])).unwrap();
    writer.until(&["SET", "a", "2"], |reply| reply.starts_with("-UNKNOWN"));

    let tcp = TcpStream::connect(address).unwrap();
    let pauses = std::thread::scope(|scope| {
        scope.spawn(|| (&tcp).write_all("STRLEN a\r\n".repeat(count).as_bytes()).unwrap());
        let mut replies = BufReader::new(&tcp).lines();
        let is_pause = |_: &usize| {
            let (began, reply) = (Instant::now(), replies.next().unwrap().unwrap());
            assert!(reply.starts_with("-TRYAGAIN"), "{reply}");
            began.elapsed() > TIMEOUT / 4 * 3
        };
        (0..count).filter(is_pause).count()
    });
    assert!(pauses < 3, "they waited for {pauses} timeouts");
    cluster.fault(Fault::Heal).unwrap();
    writer.until(&["STRLEN", "a"], |reply| reply == ":1");
}
