//! The memory that connections to the Redis port can make a node hold.

use std::io::{ErrorKind::WouldBlock, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use onetrip_commands::limits;
use onetrip_lab::process::wait_for;
use onetrip_lab::resp::encode;
use onetrip_lab::{Fault, UpOptions};
use onetrip_transport::PasswordHash;

use crate::Cluster;
use crate::budgets::process_counter;
use crate::wire::Wire;

fn small_node() -> Cluster {
    Cluster::start("single-node", |options| {
        options.set("memory_mb", 256).set("shards", 1).set("request_timeout_ms", 50_000)
    })
}

/// Adds the read-only users `reader` and `other`.
pub fn with_readers(options: UpOptions) -> UpOptions {
    let hash = String::from(PasswordHash::of(b"reads"));
    let user =
        |name| format!("{{ name = '{name}', access = 'read-only', password_hash = '{hash}' }}");
    let users = format!("[{}, {}]", user("reader"), user("other"));
    UpOptions { password: Some("secret".into()), ..options.set("users", users) }
}

fn peak_mb(cluster: &Cluster) -> u64 {
    process_counter(cluster, "status", "VmHWM") >> 10
}

fn is_open(wire: &mut Wire) -> bool {
    wire.write(b"PING\r\n").is_ok() && wire.read().is_some()
}

#[test]
fn a_strangers_inline_request_may_not_be_longer_than_any_other() {
    let cluster = Cluster::start("single-node", |options| UpOptions {
        password: Some("secret".into()),
        ..options
    });
    let (address, echo) = (cluster.node(0).resp, format!("ECHO {}", "a".repeat(5000)));
    let mut stranger = Wire::open(&address);
    stranger.write(echo.as_bytes()).unwrap();
    assert_eq!(stranger.read().unwrap().text, "-ERR Protocol error: too big inline request");
    Wire::open(&address).expect(&[("AUTH secret", "+OK"), (&echo, "$aaa")]);
}

/// Each sends one large request, reads its reply, and leaves the first byte of the next.
#[test]
fn quiet_connections_keep_nothing_of_a_large_request() {
    let cluster = small_node();
    let mut request = Vec::new();
    encode(&mut request, &["SELECT", &"x".repeat(2 << 20)]);
    request.push(b'*');
    let quiet = (0..200).map(|_| {
        let mut wire = Wire::open(&cluster.node(0).resp);
        wire.write(&request).unwrap();
        wire.read().unwrap();
        wire
    });
    let _quiet: Vec<_> = quiet.collect();
    assert!(peak_mb(&cluster) < 256, "the node took {} MB", peak_mb(&cluster));
}

#[test]
fn blocks_are_charged_for_the_memory_of_their_words() {
    let cluster = small_node();
    let mut words = vec![""; 100_000];
    words[..2].copy_from_slice(&["SADD", "set"]);
    let mut requests = b"MULTI\r\n".to_vec();
    (0..8).for_each(|_| encode(&mut requests, &words));
    let blocks = (0..16).map(|_| {
        let mut wire = Wire::open(&cluster.node(0).resp);
        let is_queued = wire.write(&requests).is_ok() && (0..9).all(|_| wire.read().is_some());
        (is_queued && is_open(&mut wire), wire)
    });
    let blocks: Vec<_> = blocks.collect();
    assert!(blocks[0].0, "a block that fits was refused");
    assert!(peak_mb(&cluster) < 256, "the node took {} MB", peak_mb(&cluster));
}

/// Each connection's first command waits for the log, and its other replies wait for that one.
#[test]
fn replies_that_wait_for_an_earlier_one_stay_small() {
    const LONG_WRITE: &str = "for _ = 1, 100000 do end return redis.call('INCR', KEYS[1])";
    let cluster = Cluster::start("three-regions", |options| {
        options.set("memory_mb", 256).set("shards", 1).set("request_timeout_ms", 200_000)
    });
    let address = cluster.node(0).resp;
    Wire::open(&address).expect(&[("INCR n", ":1")]);
    cluster.fault(Fault::StallLog).unwrap();
    let waiting = (0..24).map(|connection| {
        let (mut wire, mut requests) = (Wire::open(&address), Vec::new());
        encode(&mut requests, &["EVAL", LONG_WRITE, "1", &format!("long:{connection}")]);
        let keys: Vec<_> = (0..30).map(|key| format!("{connection}:{key}")).collect();
        let mut nils = vec![""; 16_000];
        for key in &keys {
            nils[..2].copy_from_slice(&["HMGET", key]);
            encode(&mut requests, &nils);
        }
        wire.write(&requests).unwrap();
        // Only to let the replies pile up. Nothing below depends on how many have.
        std::thread::sleep(Duration::from_millis(300));
        wire
    });
    let mut waiting: Vec<_> = waiting.collect();
    assert!(peak_mb(&cluster) < 256, "the node took {} MB", peak_mb(&cluster));
    cluster.fault(Fault::Heal).unwrap();
    assert_eq!(waiting[0].read().unwrap().text, ":1");
    assert_eq!(waiting[0].read().unwrap().items.len(), 15_998);
}

#[test]
fn pipelined_long_reads_stay_within_the_memory() {
    let cluster = Cluster::start("single-node", |options| {
        let options = options.set("memory_mb", 256).set("shards", 16).set("workers", 2);
        with_readers(options.set("io_threads", 2).set("request_timeout_ms", 50_000))
    });
    let (address, value) = (cluster.node(0).resp, "x".repeat(1_000_000));
    let (mut writer, mut reads) = (Wire::open(&address), b"AUTH reader reads\r\n".to_vec());
    writer.expect(&[("AUTH secret", "+OK")]);
    (0..16).for_each(|key| assert_eq!(writer.call(&["SET", &key.to_string(), &value]).text, "+OK"));
    (0..300).for_each(|key| encode(&mut reads, &["GET", &(key % 16).to_string()]));
    let read = || {
        let mut tcp = TcpStream::connect(&address).unwrap();
        tcp.write_all(&[&reads[..], b"QUIT\r\n"].concat()).unwrap();
        _ = std::io::copy(&mut tcp, &mut std::io::sink());
    };
    std::thread::scope(|scope| {
        (0..16).for_each(|_| _ = scope.spawn(|| (0..2).for_each(|_| read())));
    });
    assert!(peak_mb(&cluster) < 256, "the node took {} MB", peak_mb(&cluster));
}

/// The replies are several times what a connection may hold, and its client begins to read late.
#[test]
fn long_reads_wait_for_room_and_see_no_later_write() {
    const READS: usize = 2000;
    let cluster = Cluster::start("single-node", |options| {
        options.set("memory_mb", 1024).set("request_timeout_ms", 50_000)
    });
    let mut wire = Wire::open(&cluster.node(0).resp);
    let value = |key: usize| format!("{key:08}").repeat(15_000);
    for (header, key_of) in [("PING", "{#}"), ("BATCH t #", "{#}"), ("BATCH u #", "#")] {
        let key = |number: usize| key_of.replace('#', &number.to_string());
        (0..READS).for_each(|it| assert_eq!(wire.insist(&["SET", &key(it), &value(it)]), "+OK"));
        let mut reads = vec![header.replace('#', &(READS + 2).to_string())];
        reads.extend((0..READS).map(|it| format!("GET {}", key(it))));
        // This ends a batch's round, so that its reads get tokens.
        reads.push("PING\r\n".into());
        wire.write(reads.join("\r\n").as_bytes()).unwrap();
        // Only to let the replies pile up. Nothing below depends on how many have.
        std::thread::sleep(Duration::from_secs(1));
        wire.write(format!("DEL {}\r\n", key(READS - 1)).as_bytes()).unwrap();
        wire.read().unwrap();
        for number in 0..READS {
            let reply = wire.read().expect("the connection ended").text;
            assert!(reply[1..] == value(number), "{header}: read {number} got {reply:.80}");
        }
        assert_eq!([(); 2].map(|()| wire.read().unwrap().text), ["+PONG", ":1"]);
    }
}

#[test]
fn a_watch_of_many_keys_is_not_charged_for_earlier_long_replies() {
    let cluster = small_node();
    let mut wire = Wire::open(&cluster.node(0).resp);
    assert_eq!(wire.call(&["SET", "save", &"x".repeat(limits::VALUE_BYTES)]).text, "+OK");
    wire.call(&["GET", "save"]);
    let keys: Vec<_> = (0..1000).map(|key| key.to_string()).collect();
    let watch: Vec<_> = ["WATCH"].into_iter().chain(keys.iter().map(String::as_str)).collect();
    assert_eq!(wire.call(&watch).text, "+OK");
}

/// Users who want the thread all at once are refused after a while. Strangers must not count.
#[test]
fn strangers_who_send_blank_lines_have_no_users_pipeline_refused() {
    let cluster = Cluster::start("single-node", |options| {
        let options = options.set("io_threads", 1).set("request_timeout_ms", 50_000);
        UpOptions { password: Some("secret".into()), ..options }
    });
    let address = cluster.node(0).resp;
    let mut user = Wire::open(&address);
    user.expect(&[("AUTH secret", "+OK")]);
    let strangers: Vec<_> = (0..200).map(|_| TcpStream::connect(&address).unwrap()).collect();
    strangers.iter().for_each(|stranger| stranger.set_nonblocking(true).unwrap());
    let lines = vec![b'\n'; 1 << 20];
    for _ in 0..10 {
        strangers.iter().for_each(|mut stranger| drop(stranger.write(&lines)));
        user.expect(&[("INCR n", ":"); 2000]);
    }
}

/// Each leaves TLS with most of the longest hello that it takes.
#[test]
fn strangers_unfinished_handshakes_stay_within_the_memory() {
    let cluster = Cluster::start("single-node", |options| UpOptions {
        tls: true,
        ..options.set("memory_mb", 256).set("shards", 1)
    });
    let mut hello = vec![0; 60_000];
    hello[..4].copy_from_slice(&[1, 0, 0xff, 0]);
    let record = |part: &[u8]| [&[22, 3, 1][..], &(part.len() as u16).to_be_bytes(), part].concat();
    let records: Vec<u8> = hello.chunks(16_000).flat_map(record).collect();
    let (address, mut strangers) = (cluster.node(0).resp, Vec::new());
    for _ in 0..50 {
        for _ in 0..100 {
            let mut stranger = TcpStream::connect(&address).unwrap();
            _ = stranger.write_all(&records);
            stranger.set_nonblocking(true).unwrap();
            strangers.push(stranger);
        }
        strangers.retain(|tcp| tcp.peek(&mut [0]).is_err_and(|error| error.kind() == WouldBlock));
    }
    assert!(peak_mb(&cluster) < 256, "the node took {} MB", peak_mb(&cluster));
}

/// In a doomed block, COMMAND is as costly as ever, and its reply is one word. Replies are written
/// after each turn, so they can come in parts only if these commands take more than one.
#[test]
fn short_commands_that_are_costly_take_several_turns() {
    let cluster = small_node();
    // By their count alone, a turn takes at least 512.
    let requests = format!("MULTI\r\nNONE\r\n{}DISCARD\r\n", "COMMAND\r\n".repeat(450));
    let comes_in_parts = || {
        let (mut tcp, mut replies) = (TcpStream::connect(&cluster.node(0).resp)?, [0; 8 << 10]);
        tcp.write_all(requests.as_bytes())?;
        let length = tcp.read(&mut replies)?;
        Ok(replies[..length].ends_with(b"+QUEUED\r\n").then_some(()))
    };
    assert!(wait_for(Duration::from_secs(60), comes_in_parts).unwrap().is_some());
}

#[test]
fn a_scan_is_not_copied_for_each_shard_with_words_that_are_too_long() {
    let cluster =
        Cluster::start("single-node", |options| options.set("memory_mb", 256).set("shards", 64));
    let (mut wire, long) = (Wire::open(&cluster.node(0).resp), "x".repeat(4_000_000));
    let refusal = wire.call(&["SCAN", "0", "MATCH", &long]).text;
    assert!(refusal.starts_with("-ERR the pattern's size"), "{refusal}");
    wire.call(&["SCAN", "0", "TYPE", &long]);
    assert!(peak_mb(&cluster) < 256, "the node took {} MB", peak_mb(&cluster));
}

#[test]
fn readers_who_fill_a_shards_queue_have_no_writer_refused() {
    let cluster = Cluster::start("single-node", |options| {
        with_readers(
            options.set("memory_mb", 128).set("shards", 1).set("request_timeout_ms", 200_000),
        )
    });
    let address = cluster.node(0).resp;
    let log_in = |login| {
        let mut wire = Wire::open(&address);
        wire.expect(&[(login, "+OK")]);
        wire
    };
    let (mut writer, mut other) = (log_in("AUTH secret"), log_in("AUTH other reads"));
    let (mut readers, padding) = (Vec::new(), "x".repeat(1000));
    let mut probe = log_in("AUTH reader reads");
    let is_full = || {
        let (mut reader, mut scripts) = (log_in("AUTH reader reads"), Vec::new());
        for number in 0..40 {
            let key = format!("{{{}:{number}}}", readers.len());
            encode(&mut scripts, &["EVAL_RO", "while true do end", "1", &key, &padding]);
        }
        reader.write(&scripts)?;
        readers.push(reader);
        Ok(probe.call(&["GET", "n"]).text.starts_with("-TRYAGAIN").then_some(()))
    };
    assert!(wait_for(Duration::from_secs(120), is_full).unwrap().is_some());
    (1..=20).for_each(|count| writer.expect(&[("INCR n", &format!(":{count}"))]));
    other.expect(&[("GET n", "$20")]);
}

#[test]
fn readers_leave_places_for_other_users_connections() {
    let cluster =
        Cluster::start("single-node", |options| with_readers(options.set("max_connections", 100)));
    let log_in = |login: &[&str]| {
        let mut wire = Wire::open(&cluster.node(0).resp);
        (wire.call(login).text, wire)
    };
    let readers = Vec::from_iter((0..91).map(|_| log_in(&["AUTH", "reader", "reads"])));
    assert!(readers[..90].iter().all(|(reply, _)| reply == "+OK"));
    assert_eq!(readers[90].0, "-ERR max number of clients reached");
    assert_eq!(log_in(&["AUTH", "secret"]).0, "+OK");

    drop(readers);
    let is_let_in = || Ok((log_in(&["AUTH", "other", "reads"]).0 == "+OK").then_some(()));
    assert!(wait_for(Duration::from_secs(120), is_let_in).unwrap().is_some());
}

/// The gateway makes these requests itself, outside the connection's stream.
#[test]
fn readers_who_ask_for_many_scripts_have_no_writer_refused() {
    let cluster = Cluster::start("single-node", |options| {
        with_readers(
            options.set("memory_mb", 128).set("shards", 1).set("request_timeout_ms", 200_000),
        )
    });
    let log_in = |login| {
        let mut wire = Wire::open(&cluster.node(0).resp);
        wire.expect(&[(login, "+OK")]);
        wire
    };
    let (mut writer, mut readers) =
        (log_in("AUTH secret"), [(); 40].map(|()| log_in("AUTH reader reads")));
    let (mut requests, mut count) = (Vec::new(), 0);
    (0..4).for_each(|_| encode(&mut requests, &[&["SCRIPT", "EXISTS"][..], &["0"; 1024]].concat()));
    let mut has_refused = || {
        readers.iter_mut().for_each(|reader| reader.write(&requests).unwrap());
        for _ in 0..20 {
            count += 1;
            writer.expect(&[("INCR n", &format!(":{count}"))]);
        }
        let replies = readers.iter_mut().flat_map(|it| [(); 4].map(|()| it.read().unwrap()));
        replies.filter(|reply| reply.text.starts_with("-TRYAGAIN")).count() > 0
    };
    let is_full = || Ok(has_refused().then_some(()));
    assert!(wait_for(Duration::from_secs(120), is_full).unwrap().is_some());
}

#[test]
fn readers_who_fill_their_buffers_have_no_other_user_disconnected() {
    let cluster = Cluster::start("single-node", |options| {
        with_readers(options.set("memory_mb", 512).set("request_timeout_ms", 50_000))
    });
    let (address, value) = (cluster.node(0).resp, "x".repeat(limits::VALUE_BYTES));
    let mut unfinished = b"MULTI\r\n".to_vec();
    encode(&mut unfinished, &["ECHO", &value[..500_000]]);
    let readers = (0..160).map(|_| {
        let mut wire = Wire::open(&address);
        wire.expect(&[("AUTH reader reads", "+OK")]);
        let is_queued = wire.write(&unfinished).is_ok() && (0..2).all(|_| wire.read().is_some());
        (is_queued && is_open(&mut wire), wire)
    });
    let readers: Vec<_> = readers.collect();
    assert!(readers.iter().any(|(is_open, _)| !is_open), "the readers' budget was not used up");
    let mut writer = Wire::open(&address);
    writer.expect(&[("AUTH secret", "+OK")]);
    assert_eq!(writer.call(&["SET", "save", &value]).text, "+OK");
    let mut other = Wire::open(&address);
    other.expect(&[("AUTH other reads", "+OK"), ("MULTI", "+OK")]);
    other.call(&["ECHO", &value]);
    assert!(is_open(&mut other), "another reader was disconnected");
}

/// Has each of `count` read-only connections send the command at once, and counts those that find
/// no room.
fn ask_in_a_crowd(cluster: &Cluster, count: usize, words: &[&str]) -> usize {
    ask_in_a_crowd_as("AUTH reader reads", cluster, count, words)
}

fn ask_in_a_crowd_as(login: &str, cluster: &Cluster, count: usize, words: &[&str]) -> usize {
    const NO_ROOM: &str = "-TRYAGAIN too many such commands";
    let log_in = |_| {
        let mut wire = Wire::open(&cluster.node(0).resp);
        wire.expect(&[(login, "+OK")]);
        wire
    };
    let (readers, mut request) = (Vec::from_iter((0..count).map(log_in)), Vec::new());
    encode(&mut request, words);
    std::thread::scope(|scope| {
        let ask = |mut reader: Wire| {
            reader.write(&request).unwrap();
            scope.spawn(move || reader.read().is_some_and(|it| it.text.starts_with(NO_ROOM)))
        };
        let asked = Vec::from_iter(readers.into_iter().map(ask));
        asked.into_iter().map(|it| usize::from(it.join().unwrap())).sum()
    })
}

#[test]
fn a_crowd_of_readers_who_scan_stays_within_the_memory() {
    let cluster = Cluster::start("single-node", |options| {
        let options = options.set("memory_mb", 256).set("shards", 32).set("workers", 2);
        with_readers(options.set("io_threads", 2).set("request_timeout_ms", 50_000))
    });
    let mut writer = Wire::open(&cluster.node(0).resp);
    writer.expect(&[("AUTH secret", "+OK")]);
    for batch in 0..40 {
        let set = |key| format!("SET {batch}:{key:04000} x");
        let sets = Vec::from_iter((0..100).map(set));
        writer.expect(&Vec::from_iter(sets.iter().map(|set| (&set[..], "+OK"))));
    }
    for login in ["AUTH reader reads", "AUTH secret"] {
        ask_in_a_crowd_as(login, &cluster, 200, &["SCAN", "0", "COUNT", "1000"]);
        assert!(peak_mb(&cluster) < 256, "the node took {} MB for {login}", peak_mb(&cluster));
    }
}

/// With no majority, each step keeps its room until it times out.
#[test]
fn a_crowd_of_a_dozen_scans_has_room_although_they_are_slow() {
    let cluster = Cluster::start("three-regions", |options| {
        let options = options.set("memory_mb", 256).set("shards", 8).set("workers", 2);
        with_readers(options.set("request_timeout_ms", 3000))
    });
    cluster.fault(Fault::kill([&cluster.node(1).name, &cluster.node(2).name])).unwrap();
    assert_eq!(ask_in_a_crowd(&cluster, 12, &["SCAN", "0", "COUNT", "1000"]), 0);
}

/// The cursor is beyond the log of one shard, and the stall keeps that from being found out.
#[test]
fn a_crowd_of_feed_readers_holds_no_pages_while_its_cursors_are_checked() {
    let cluster = Cluster::start("three-regions", |options| {
        let options = options.set("memory_mb", 256).set("shards", 8).set("workers", 2);
        with_readers(options.set("io_threads", 2).set("request_timeout_ms", 50_000))
    });
    let (mut writer, value) = (Wire::open(&cluster.node(0).resp), "x".repeat(100_000));
    writer.expect(&[("AUTH secret", "+OK")]);
    let now = || Ok(writer.call(&["FEED", "NOW"]).text.strip_prefix('$').map(String::from));
    let now = wait_for(Duration::from_secs(120), now).unwrap().unwrap();
    let ahead = now[..now.len() - 8].replacen("-0-", "-0-99999", 1);
    let cursor = format!("{ahead}{:08x}", crc32fast::hash(ahead.as_bytes()));
    (0..80).for_each(|key| assert_eq!(writer.call(&["SET", &key.to_string(), &value]).text, "+OK"));
    cluster.fault(Fault::StallLog).unwrap();
    ask_in_a_crowd(&cluster, 200, &["FEED", "READ", &cursor]);
    assert!(peak_mb(&cluster) < 256, "the node took {} MB", peak_mb(&cluster));
}

/// Each takes a round trip between regions, so the last cannot have its turn within the timeout.
#[test]
fn a_crowd_of_readers_who_ask_for_the_status_takes_turns() {
    let cluster = Cluster::start("three-regions", |options| {
        with_readers(options.set("shards", 1).set("request_timeout_ms", 1000))
    });
    let has_refused =
        || Ok((ask_in_a_crowd(&cluster, 400, &["ONETRIP", "STATUS"]) > 0).then_some(()));
    assert!(wait_for(Duration::from_secs(120), has_refused).unwrap().is_some());
}

#[test]
fn a_crowd_of_readers_who_ask_for_long_scripts_holds_none_of_them() {
    let cluster = Cluster::start("single-node", |options| {
        let options = options.set("memory_mb", 320).set("shards", 32).set("workers", 2);
        with_readers(options.set("io_threads", 2).set("request_timeout_ms", 50_000))
    });
    let (mut writer, padding) = (Wire::open(&cluster.node(0).resp), "x".repeat(250_000));
    writer.expect(&[("AUTH secret", "+OK")]);
    let load = |number| writer.call(&["SCRIPT", "LOAD", &format!("return {number} --{padding}")]);
    let loaded = Vec::from_iter((0..32).map(load));
    let shas = loaded.iter().map(|reply| reply.text.strip_prefix('$').unwrap());
    let words = Vec::from_iter(["SCRIPT", "EXISTS"].into_iter().chain(shas.cycle().take(128)));
    ask_in_a_crowd(&cluster, 60, &words);
    assert!(peak_mb(&cluster) < 320, "the node took {} MB", peak_mb(&cluster));
}
