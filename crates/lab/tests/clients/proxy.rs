//! `onetrip proxy`, as a plain client sees it. The fault check has its clients under all faults.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use onetrip_lab::check::health::PATIENCE;
use onetrip_lab::process::wait_for;
use onetrip_lab::{Fault, Proxy, UpOptions};

use crate::Cluster;
use crate::gates::{close_tag, open_tag};
use crate::wire::Wire;

const EAST: &str = "us-east-1";

fn eventually(what: &str, mut check: impl FnMut() -> bool) {
    let found = wait_for(PATIENCE, || Ok(check().then_some(()))).unwrap();
    found.unwrap_or_else(|| panic!("it never came true that {what}"));
}

fn one_node() -> Cluster {
    Cluster::start("single-node", |options| options.set("shards", 4))
}

/// Also a proxy in its first region, which knows of the others.
fn three_regions() -> (Cluster, Proxy) {
    let cluster = Cluster::start("three-regions", |options| options.set("shards", 4));
    let others = [1, 2].map(|node| cluster.node(node).resp);
    let info = || Wire::open(&cluster.node(0).resp).call(&["INFO", "onetrip"]).text;
    eventually("the seed has heard of the others", || others.iter().all(|it| info().contains(it)));
    // Until every node has been let in, the loss of a region could stop the others.
    cluster.onetrip(EAST, &["status", "--wait", "60"]).unwrap();
    let proxy = cluster.proxy();
    (cluster, proxy)
}

fn start(cluster: &Cluster, args: &[&str]) -> anyhow::Result<Proxy> {
    let to = cluster.node(0).resp;
    Proxy::start(&[&["--to", &to], args].concat(), [], &cluster.dir().join("own-proxy.log"))
}

fn start_with_metrics(cluster: &Cluster, args: &[&str]) -> (Proxy, impl Fn(&str) -> f64 + use<>) {
    let proxy = start(cluster, &[&["--http", "127.0.0.1:0"], args].concat()).unwrap();
    let log = std::fs::read_to_string(cluster.dir().join("own-proxy.log")).unwrap();
    let http = log.split_once("http://").unwrap().1.split('/').next().unwrap().to_owned();
    let metric = move |name: &str| {
        let (mut socket, mut page) = (TcpStream::connect(&http).unwrap(), String::new());
        socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        socket.read_to_string(&mut page).unwrap();
        let value =
            page.lines().find_map(|line| line.strip_prefix(&format!("onetrip_proxy_{name} ")));
        value.unwrap().parse().unwrap()
    };
    (proxy, metric)
}

/// Its link is pinned, so its next write is sent even if the proxy has found the node to be frozen.
fn open_pinned(proxy: &Proxy) -> Wire {
    let mut wire = Wire::open(&proxy.address);
    assert_eq!(wire.insist(&["READONLY", "60000"]), "+OK");
    wire
}

fn info_number(address: &str, field: &str) -> u64 {
    let info = Wire::open(address).call(&["INFO", "onetrip", "clients"]).text;
    let numbers = info.lines().filter_map(|line| line.split_once(field));
    numbers.map(|(_, number)| number.parse::<u64>().unwrap()).sum()
}

fn send(wire: &mut Wire, lines: &str) {
    wire.write(format!("{}\r\n", lines.replace('|', "\r\n")).as_bytes()).unwrap();
}

/// The words of the next reply or push.
fn hear(wire: &mut Wire) -> String {
    let reply = wire.read().expect("the connection ended");
    let items = reply.items.iter().map(|item| item.text.trim_start_matches('$'));
    if reply.items.is_empty() { reply.text } else { Vec::from_iter(items).join(" ") }
}

#[test]
fn each_command_goes_to_the_node_that_holds_its_key() {
    let cluster = Cluster::start("single-node", |it| UpOptions { nodes_per_region: Some(2), ..it });
    let proxy = cluster.proxy();
    let (mut wire, nodes) = (Wire::open(&proxy.address), [0, 1].map(|it| cluster.node(it).resp));
    let writes = || nodes.each_ref().map(|node| info_number(node, "_writes:"));
    let tags = Vec::from_iter((0..200).map(|tag| format!("{{{tag}}}")));
    eventually("each node takes just the writes to its own keys", || {
        let mut direct = Wire::open(&nodes[0]);
        let (runs, mut held) = (direct.call(&["CLUSTER", "SLOTS"]).items, [0, 0]);
        let number = |text: &str| text[1..].parse::<u16>().unwrap();
        for tag in &tags {
            let slot = number(&direct.call(&["CLUSTER", "KEYSLOT", tag]).text);
            let run = runs.iter().find(|run| slot <= number(&run.items[1].text)).unwrap();
            held[usize::from(nodes[1].ends_with(&run.items[2].items[1].text))] += 1;
        }
        let before = writes();
        wire.pipeline(&Vec::from_iter(tags.iter().map(|tag| format!("INCR {tag}"))));
        let after = writes();
        !held.contains(&0) && [0, 1].map(|node| after[node] - before[node]) == held
    });
}

#[test]
fn a_connection_keeps_its_state_and_its_order_when_its_node_dies() {
    let (cluster, proxy) = three_regions();
    let [mut player, mut watcher, mut listener, mut cache, mut worker, mut reader] =
        [(); 6].map(|()| Wire::open(&proxy.address));
    let script = "return redis.call('INCR', KEYS[1])";
    let call = format!("EVALSHA {} 1", onetrip_commands::sha1_hex(script.as_bytes()));
    assert!(player.call(&["SCRIPT", "LOAD", script]).text.starts_with('$'));
    player.expect(&[("HELLO 3", "%"), ("CLIENT SETNAME ada", "+OK"), ("READONLY 60000", "+OK")]);
    watcher.expect(&[("WATCH w", "+OK"), ("MULTI", "+OK"), ("SET w mine", "+QUEUED")]);
    listener.expect(&[("SUBSCRIBE news", "*3"), ("PSUBSCRIBE old*", "*3")]);
    cache.expect(&[("HELLO 3", "%"), ("CLIENT TRACKING ON", "+OK"), ("GET cached", "_")]);
    send(&mut worker, "BLPOP jobs 0");
    reader.expect(&[("XGROUP CREATE log all $ MKSTREAM", "+OK")]);
    send(&mut reader, "XREADGROUP GROUP all ada BLOCK 0 STREAMS log >");

    for number in 0..60 {
        if number == 30 {
            cluster.fault(Fault::kill([EAST])).unwrap();
        }
        send(&mut player, &format!("INCR {{a}}|{call} {{a}}|GET {{a}}|INCR plain"));
        std::thread::sleep(Duration::from_millis(3));
    }
    for number in 1..=60 {
        let replies = [(); 4].map(|()| hear(&mut player)).join(" ");
        assert_eq!(replies, format!(":{} :{1} ${1} :{number}", 2 * number - 1, 2 * number));
    }
    player.expect(&[("CLIENT GETNAME", "$ada"), ("GET none", "_"), ("RPUSH jobs one", ":1")]);
    assert_eq!(hear(&mut worker), "jobs one");
    player.expect(&[("XADD log 7-1 sold sword", "$7-1")]);
    assert_eq!(reader.read().unwrap().items[0].items[1].items[0].items[0].text, "$7-1");
    watcher.expect(&[("EXEC", "*-1"), ("MULTI", "+OK"), ("GET w", "+QUEUED"), ("EXEC", "*1")]);
    assert_eq!(hear(&mut cache), "invalidate _");
    send(&mut cache, "GET cached");
    // Each further move, as from a node that is slow, drops everything again.
    let reply = std::iter::repeat_with(|| hear(&mut cache)).find(|it| it != "invalidate _");
    assert_eq!(reply.unwrap(), "_");
    player.expect(&[("SET cached 1", "+OK")]);
    assert!(hear(&mut cache).starts_with("invalidate"));
    listener.expect(&[("PUNSUBSCRIBE", "*3")]);
    player.expect(&[("PUBLISH news still", ":")]);
    assert_eq!(hear(&mut listener), "message news still");
}

#[test]
fn a_region_that_is_cut_off_is_left_and_later_used_again() {
    let (cluster, proxy) = three_regions();
    let (mut wire, mut count) = (Wire::open(&proxy.address), 0);
    let mut increment = || {
        count += 1;
        wire.expect(&[("INCR n", &format!(":{count}"))]);
    };
    increment();
    cluster.fault(Fault::cut(["us-east"], false)).unwrap();
    (0..3).for_each(|_| increment());
    cluster.fault(Fault::Heal).unwrap();
    let writes_at_home = || info_number(&cluster.node(0).resp, "_writes:");
    let before = writes_at_home();
    eventually("its writes go through its own region again", || {
        increment();
        writes_at_home() > before + 5
    });
}

/// Has `publish` called until the listener hears a message that `is_last`. Returns all until then.
fn hear_until(
    listener: &mut Wire,
    mut publish: impl FnMut(),
    is_last: fn(&i64) -> bool,
) -> Vec<i64> {
    let mut heard = Vec::new();
    eventually("the last message arrives", || {
        publish();
        send(listener, "PING");
        let number = || hear(listener).strip_prefix("message news ")?.parse::<i64>().ok();
        heard.extend(std::iter::from_fn(number));
        heard.iter().any(is_last)
    });
    heard
}

/// The numbers that arrive before all that this node has sent so far has come, or is lost.
fn hear_the_rest(listener: &mut Wire, node: &str) -> Vec<i64> {
    let publish = || _ = Wire::open(node).call(&["PUBLISH", "news", "-1"]);
    hear_until(listener, publish, |&it| it < 0).into_iter().filter(|&it| it >= 0).collect()
}

/// A subscriber on the last node, which hears the first node until their link is cut.
fn listener_behind_a_cut(cluster: &Cluster) -> Wire {
    let (near, far) = (cluster.node(0), cluster.node(2));
    let mut listener = Wire::open(&far.resp);
    listener.expect(&[("SUBSCRIBE news", "*3")]);
    hear_the_rest(&mut listener, &near.resp);
    cluster.fault(Fault::CutLink { regions: vec![near.region, far.region] }).unwrap();
    listener
}

#[test]
fn a_message_that_a_frozen_node_still_holds_never_follows_a_later_one() {
    let (cluster, proxy) = three_regions();
    let (mut publisher, mut number) = (Wire::open(&proxy.address), 0);
    let mut publish = || {
        number += 1;
        publisher.call(&["PUBLISH", "news", &number.to_string()]);
    };
    let mut listener = listener_behind_a_cut(&cluster);
    publish();
    cluster.fault(Fault::pause([EAST])).unwrap();
    let mut heard = hear_until(&mut listener, publish, |&it| it > 1);
    cluster.fault(Fault::resume([EAST])).unwrap();
    cluster.fault(Fault::Heal).unwrap();
    heard.extend(hear_the_rest(&mut listener, &cluster.node(0).resp));
    heard.retain(|&it| it >= 0);
    assert!(heard.is_sorted_by(|earlier, later| earlier < later), "{heard:?}");
}

#[test]
fn a_message_of_an_earlier_epoch_is_dropped_on_whichever_node_it_is_published() {
    let cluster = Cluster::start("three-regions", |options| options.set("shards", 4));
    let nodes = [0, 1, 2].map(|node| cluster.node(node).resp);
    let (mut listener, mut batches) = (Wire::open(&nodes[2]), 0);
    listener.expect(&[("SUBSCRIBE news", "*3")]);
    let mut publish = |node: &str, sender: &str, message: &str| {
        batches += 1;
        Wire::open(node).pipeline(&[&format!("BATCH {batches} 1 FROM {sender}"), message]);
    };
    hear_until(&mut listener, || publish(&nodes[1], "7 2", "PUBLISH news 2"), |&it| it == 2);
    let script = r#"EVAL "redis.call('SET', KEYS[1], 1) redis.call('PUBLISH', 'news', 1)" 1 k"#;
    for (node, other) in [(&nodes[0], "8 0"), (&nodes[2], "9 0")] {
        publish(node, "7 0", "PUBLISH news 0");
        publish(node, "7 1", script);
        let heard =
            hear_until(&mut listener, || publish(node, other, "PUBLISH news 3"), |&it| it == 3);
        let rest = hear_the_rest(&mut listener, node);
        assert!(heard.iter().chain(&rest).all(|it| ![0, 1].contains(it)), "{heard:?} {rest:?}");
    }
}

#[test]
fn a_publisher_that_moves_nearer_to_a_subscriber_loses_no_message() {
    let cluster = Cluster::start("three-regions", |options| options.set("shards", 4));
    let nodes = [0, 1, 2].map(|node| cluster.node(node).resp);
    let mut listener = Wire::open(&nodes[0]);
    listener.expect(&[("SUBSCRIBE news", "*3")]);
    nodes.iter().for_each(|node| _ = hear_the_rest(&mut listener, node));
    let mut ways = nodes.each_ref().map(|node| Wire::open(node));
    for (epoch, way) in ways.iter_mut().rev().enumerate() {
        let batch = format!("BATCH t{epoch} 1 FROM 7 {epoch}");
        assert_eq!(way.pipeline(&[&batch, &format!("PUBLISH news {epoch}")])[1].text, ":1");
    }
    // Its end is confirmed behind every message that has counted it.
    send(&mut listener, "UNSUBSCRIBE");
    let message = || hear(&mut listener).strip_prefix("message news ")?.parse::<i64>().ok();
    assert_eq!(Vec::from_iter(std::iter::from_fn(message).filter(|&it| it >= 0)), [0, 1, 2]);
}

#[test]
fn a_subscriber_that_moves_gets_no_message_that_was_on_its_way_before() {
    let cluster = Cluster::start("three-regions", |options| options.set("shards", 4));
    let [near, far] = [0, 2].map(|node| cluster.node(node).resp);
    let _earlier = listener_behind_a_cut(&cluster);
    Wire::open(&near).insist(&["PUBLISH", "news", "1"]);
    let mut moved = Wire::open(&far);
    send(&mut moved, "SUBSCRIBE news");
    let count = || Wire::open(&far).call(&["PUBSUB", "NUMSUB", "news"]).items;
    eventually("it has come", || count().last().is_some_and(|it| it.text == ":2"));
    cluster.fault(Fault::Heal).unwrap();
    assert_eq!(hear(&mut moved), "subscribe news :1");
    assert_eq!(hear_the_rest(&mut moved, &near), [0; 0]);
}

/// Its old node may have given it later ones, of whose epoch the new one knows nothing.
#[test]
fn a_subscriber_that_the_proxy_has_moved_gets_no_message_of_an_earlier_send() {
    let (cluster, proxy) = three_regions();
    let mut listener = Wire::open(&proxy.address);
    listener.expect(&[("SUBSCRIBE news", "*3")]);
    let nodes = [1, 2].map(|node| cluster.node(node).resp);
    let mut stalled = nodes.each_ref().map(|node| Wire::open(node));
    for (id, wire) in stalled.iter_mut().enumerate() {
        wire.expect(&[(&format!("BATCH t{id} 1 FROM {id} 0"), "+OK")]);
    }
    cluster.fault(Fault::kill([EAST])).unwrap();
    for (wire, node) in stalled.iter_mut().zip(&nodes) {
        hear_the_rest(&mut listener, node);
        wire.expect(&[("PUBLISH news 1", ":")]);
        let publish = || _ = Wire::open(node).pipeline(&["BATCH u 1 FROM 9 0", "PUBLISH news 2"]);
        let heard = hear_until(&mut listener, publish, |&it| it == 2);
        let rest = hear_the_rest(&mut listener, node);
        assert!(!heard.contains(&1) && !rest.contains(&1), "{heard:?} {rest:?}");
    }
}

#[test]
fn a_write_that_a_library_sends_again_after_its_timeout_is_not_applied_twice() {
    let cluster = one_node();
    let (proxy, metric) = start_with_metrics(&cluster, &[]);
    let (mut impatient, mut again) = (open_pinned(&proxy), Wire::open(&proxy.address));
    impatient.expect(&[("SET gold 0", "+OK")]);
    cluster.fault(Fault::pause([cluster.node(0).name])).unwrap();
    let batches = metric("batches_total");
    send(&mut impatient, "INCR gold");
    eventually("the write has gone to the node", || metric("batches_total") > batches);
    // The library's timeout. It does no harm if this takes longer.
    std::thread::sleep(Duration::from_secs(1));
    impatient.finish_writing();
    assert_eq!(impatient.read(), None);
    again.expect(&[("INCR gold", "-UNKNOWN a connection has hung up")]);
    cluster.fault(Fault::resume([cluster.node(0).name])).unwrap();
    let reply = again.call(&["INCR", "gold"]).text;
    assert!(reply == ":1" || reply == ":2", "{reply}");
}

fn freeze(proxy: &mut Proxy) {
    proxy.signal(libc::SIGSTOP);
    let pid = proxy.process.id();
    let state = || std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    eventually("it is frozen", || state().contains("(stopped)"));
}

/// A proxy that has sent this write to its only node, which is paused.
fn stuck_write(write: &str) -> (Cluster, Proxy, Wire) {
    let cluster = Cluster::start("single-node", |it| it.set("request_timeout_ms", 3000));
    let (proxy, metric) = start_with_metrics(&cluster, &[]);
    let mut impatient = open_pinned(&proxy);
    cluster.fault(Fault::pause([cluster.node(0).name])).unwrap();
    let batches = metric("batches_total");
    send(&mut impatient, write);
    eventually("the write has gone to the node", || metric("batches_total") > batches);
    (cluster, proxy, impatient)
}

#[test]
fn a_librarys_repeat_is_refused_each_time_and_only_once_its_first_send_is_over() {
    let began = Instant::now();
    let (_cluster, proxy, mut impatient) = stuck_write("INCR gold");
    for _ in 0..2 {
        // The library's timeout.
        std::thread::sleep(Duration::from_secs(1));
        impatient.finish_writing();
        assert_eq!(impatient.read(), None);
        impatient = Wire::open(&proxy.address);
        send(&mut impatient, "INCR gold|GET gold");
        assert!(hear(&mut impatient).starts_with("-UNKNOWN a connection has hung up"));
        assert!(began.elapsed() > Duration::from_secs(3));
    }
}

#[test]
fn a_library_that_sends_until_it_gives_up_has_its_repeat_refused() {
    // The proxy itself answers the second, so both replies are written at once.
    ["GET gems", "MULTI"].into_iter().for_each(give_up_just_after);
}

fn give_up_just_after(command: &str) {
    let (cluster, proxy, mut busy) = stuck_write("INCR gold");
    std::thread::sleep(Duration::from_millis(100));
    send(&mut busy, command);
    busy.hang_up();
    let mut again = Wire::open(&proxy.address);
    // The proxy has seen the hang-up by the time that it has answered this.
    again.expect(&[("MULTI", "+OK"), ("DISCARD", "+OK")]);
    send(&mut again, "INCR gold");
    cluster.fault(Fault::resume([cluster.node(0).name])).unwrap();
    let reply = hear(&mut again);
    assert!(reply.starts_with("-UNKNOWN a connection has hung up"), "{reply}");
}

#[test]
#[should_panic(expected = "it was applied twice")]
fn a_write_that_is_sent_again_at_once_is_not_applied_twice() {
    let cluster = one_node();
    let (proxy, mut direct) = (cluster.proxy(), Wire::open(&cluster.node(0).resp));
    for player in 0..10_000 {
        let key = format!("gold{player}");
        send(&mut Wire::open(&proxy.address), &format!("INCR {key}"));
        Wire::open(&proxy.address).call(&["INCR", &key]);
        assert!(direct.insist(&["GET", &key]) != "$2", "it was applied twice");
    }
}

#[test]
fn a_write_that_is_sent_again_while_the_proxy_is_frozen_is_applied_once() {
    let cluster = one_node();
    let mut proxy = cluster.proxy();
    let mut pairs = [(); 8].map(|()| [(); 2].map(|()| Wire::open(&proxy.address)));
    pairs.iter_mut().flatten().for_each(|it| it.expect(&[("GET none", "$-1")]));
    freeze(&mut proxy);
    for (player, [impatient, again]) in pairs.iter_mut().enumerate() {
        send(impatient, &format!("INCR gold{player}"));
        impatient.finish_writing();
        send(again, &format!("INCR gold{player}"));
    }
    std::thread::sleep(Duration::from_millis(1500));
    proxy.signal(libc::SIGCONT);
    for (player, [impatient, again]) in pairs.iter_mut().enumerate() {
        assert!(hear(impatient).starts_with("-TRYAGAIN the proxy was paused"));
        assert_eq!((impatient.read(), hear(again)), (None, ":1".into()));
        again.expect(&[(&format!("GET gold{player}"), "$1")]);
    }
}

#[test]
fn a_write_that_is_sent_again_during_a_short_freeze_is_applied_once() {
    let cluster = one_node();
    let mut proxy = cluster.proxy();
    let mut pairs = [(); 8].map(|()| [(); 2].map(|()| Wire::open(&proxy.address)));
    pairs.iter_mut().flatten().for_each(|it| it.expect(&[("GET none", "$-1")]));
    freeze(&mut proxy);
    for (player, [impatient, again]) in pairs.iter_mut().enumerate() {
        // The proxy will look at this connection first.
        send(again, "PING");
        send(impatient, &format!("INCR gold{player}"));
    }
    // The library's timeout.
    std::thread::sleep(Duration::from_millis(200));
    for (player, [impatient, again]) in pairs.iter_mut().enumerate() {
        impatient.finish_writing();
        send(again, &format!("INCR gold{player}"));
    }
    proxy.signal(libc::SIGCONT);
    for [impatient, again] in &mut pairs {
        let first = hear(impatient);
        assert!(first.starts_with("-TRYAGAIN the proxy was paused"), "{first}");
        assert_eq!([hear(again), hear(again)], ["+PONG", ":1"]);
    }
}

/// Closes a connection 4 s after its `INCR` was answered, and sends that again on another.
fn reply_to_the_same_write_after_a_late_close(reads_reply: bool) -> String {
    let cluster = one_node();
    let (proxy, metric) = start_with_metrics(&cluster, &[]);
    let mut again = Wire::open(&proxy.address);
    again.expect(&[("GET gold", "$-1")]);
    let (mut socket, mut reply) = (TcpStream::connect(&proxy.address).unwrap(), [0; 64]);
    socket.write_all(b"INCR gold\r\n").unwrap();
    let count = if reads_reply { socket.read(&mut reply) } else { socket.peek(&mut reply) };
    assert_eq!(&reply[..count.unwrap()], b":1\r\n");
    std::thread::sleep(Duration::from_secs(4));
    drop(socket);
    eventually("the proxy has seen that", || metric("connections") == 1.0);
    again.call(&["INCR", "gold"]).text
}

#[test]
fn a_pool_that_closes_an_idle_connection_may_make_the_same_write_again() {
    assert_eq!(reply_to_the_same_write_after_a_late_close(true), ":2");
}

#[test]
#[should_panic(expected = "it was applied twice")]
fn a_write_that_a_stalled_library_sends_again_is_not_applied_twice() {
    assert!(reply_to_the_same_write_after_a_late_close(false) != ":2", "it was applied twice");
}

#[test]
fn a_half_close_that_the_proxy_reads_late_ends_no_pipeline() {
    // RESET waits for the GET, and the proxy stops reading with the last byte of these.
    const COUNT: usize = (256 << 10) / b"PING a\r\n".len();
    let cluster = one_node();
    let (proxy, metric) = start_with_metrics(&cluster, &[]);
    let mut wire = Wire::open(&proxy.address);
    wire.expect(&[("GET a", "$-1")]);
    cluster.fault(Fault::pause([cluster.node(0).name])).unwrap();
    let batches = metric("batches_total");
    wire.write(format!("GET a\r\nRESET\r\n{}", "PING a\r\n".repeat(COUNT)).as_bytes()).unwrap();
    wire.finish_writing();
    eventually("it has begun", || metric("batches_total") > batches);
    // A client that had waited this long to hang up would have given up.
    std::thread::sleep(Duration::from_millis(600));
    cluster.fault(Fault::resume([cluster.node(0).name])).unwrap();
    assert_eq!(std::iter::from_fn(|| wire.read()).count(), 2 + COUNT);
}

#[test]
fn reads_that_trail_each_other_get_past_a_refusal() {
    let cluster = Cluster::start("three-regions", |it| it.set("leader_regions", "'eu'"));
    let (proxy, metric) = start_with_metrics(&cluster, &[]);
    let mut socket = TcpStream::connect(&proxy.address).unwrap();
    let mut replies = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    write!(socket, "GET {{a}}\r\n").unwrap();
    replies.next();
    write!(socket, "SET {{closed}} open\r\n").unwrap();
    assert_eq!(replies.next().unwrap(), "+OK");
    close_tag(&cluster, "closed");
    write!(socket, "GET {{closed}}\r\n").unwrap();
    std::thread::spawn(move || {
        while write!(socket, "GET {{a}}\r\n").is_ok() {
            std::thread::sleep(Duration::from_millis(10));
        }
    });
    eventually("it has been refused", || metric("repeats_total") > 3.0);
    open_tag(&cluster);
    assert_eq!(Vec::from_iter(replies.by_ref().take(2)), ["$4", "open"]);
    replies.take(300).for_each(|reply| assert_eq!(reply, "$-1"));
}

#[test]
fn a_watched_block_that_has_failed_does_not_run_unwatched_when_it_is_sent_again() {
    let cluster = one_node();
    let proxy = start(&cluster, &["--repeat-for", "2"]).unwrap();
    let mut wire = Wire::open(&proxy.address);
    let block = |reply| [("MULTI", "+OK"), ("INCR {closed}gold", "+QUEUED"), ("EXEC", reply)];
    assert_eq!(wire.insist(&["WATCH", "{closed}gold"]), "+OK");
    close_tag(&cluster, "closed");
    wire.expect(&block("-"));
    open_tag(&cluster);
    wire.expect(&block("*-1"));
}

#[test]
fn a_watched_block_that_has_failed_aborts_no_block_on_other_keys_of_its_tag() {
    let cluster = one_node();
    let proxy = start(&cluster, &["--repeat-for", "2"]).unwrap();
    let mut wire = Wire::open(&proxy.address);
    assert_eq!(wire.insist(&["WATCH", "{closed}gold"]), "+OK");
    close_tag(&cluster, "closed");
    wire.expect(&[("MULTI", "+OK"), ("INCR {closed}gold", "+QUEUED"), ("EXEC", "-")]);
    open_tag(&cluster);
    wire.insist(&["INCR", "{closed}xp"]);
    wire.expect(&[("MULTI", "+OK"), ("INCR {closed}gems", "+QUEUED"), ("EXEC", "*1")]);
}

#[test]
fn a_refusal_does_not_renew_itself_when_slow_calls_end_with_resets() {
    let cluster = one_node();
    let proxy = cluster.proxy();
    let has_run = || {
        let (mut socket, mut replies) = (TcpStream::connect(&proxy.address).unwrap(), [0; 512]);
        socket.write_all(b"INCR polls\r\nBLPOP jobs 1\r\n").unwrap();
        // The replies stay unread, so its close is a reset.
        while socket.peek(&mut replies).is_ok_and(|len| !replies[..len].ends_with(b"*-1\r\n")) {
            std::thread::sleep(Duration::from_millis(10));
        }
        drop(socket);
        std::thread::sleep(Duration::from_millis(200));
        replies[0] == b':'
    };
    assert!(has_run());
    assert!(has_run() || has_run());
}

#[test]
fn a_script_that_is_sent_again_with_its_source_is_refused() {
    let script = "return(redis.call('INCR',KEYS[1]))";
    let (_cluster, proxy, mut impatient) =
        stuck_write(&format!("EVALSHA {} 1 n", onetrip_commands::sha1_hex(script.as_bytes())));
    std::thread::sleep(Duration::from_secs(1));
    impatient.finish_writing();
    assert_eq!(impatient.read(), None);
    let reply = Wire::open(&proxy.address).call(&["EVAL", script, "1", "n"]).text;
    assert!(reply.starts_with("-UNKNOWN a connection has hung up"), "{reply}");
}

#[test]
fn a_stop_answers_all_of_a_pipeline_whose_write_has_run() {
    let cluster = one_node();
    let mut proxy = cluster.proxy();
    let mut wire = Wire::open(&proxy.address);
    send(&mut wire, "INCR done|BLPOP jobs 0|PING");
    assert_eq!(hear(&mut wire), ":1");
    proxy.signal(libc::SIGTERM);
    assert!(hear(&mut wire).starts_with("-UNKNOWN"));
    assert!(wire.read().is_some() && wire.read().is_none());
}

#[test]
fn a_half_close_loses_no_command_behind_an_unknown_one() {
    let cluster = one_node();
    let proxy = cluster.proxy();
    // One that is held up counts as a hang-up.
    eventually("all are answered", || {
        let mut wire = Wire::open(&proxy.address);
        send(&mut wire, "GET a|NOSUCH b|ECHO c");
        wire.finish_writing();
        std::iter::from_fn(|| wire.read()).last().is_some_and(|reply| reply.text == "$c")
    });
}

#[test]
fn a_subscriber_opens_no_block_within_the_pipeline_that_subscribes() {
    let cluster = one_node();
    let proxy = cluster.proxy();
    let mut wire = Wire::open(&proxy.address);
    send(&mut wire, "SUBSCRIBE a|MULTI|EXEC|DISCARD|UNSUBSCRIBE|MULTI|INCR n|EXEC");
    for start in [
        "subscribe a",
        "-ERR Can't execute 'multi'",
        "-EXECABORT Transaction discarded because of: Can't execute 'exec'",
        "-ERR Can't execute 'discard'",
        "unsubscribe a",
        "+OK",
        "+QUEUED",
        ":1",
    ] {
        let reply = hear(&mut wire);
        assert!(reply.starts_with(start), "{reply}");
    }
}

#[test]
fn a_pop_whose_client_has_gone_takes_nothing() {
    let cluster = one_node();
    let (proxy, node) = (cluster.proxy(), cluster.node(0).resp);
    let mut worker = Wire::open(&proxy.address);
    send(&mut worker, "BLPOP jobs 0");
    eventually("it waits", || info_number(&node, "blocked_clients:") == 1);
    let mut proxy = proxy;
    proxy.signal(libc::SIGSTOP);
    drop(worker);
    let mut direct = Wire::open(&node);
    direct.expect(&[("RPUSH jobs one", ":1")]);
    direct.until(&["LLEN", "jobs"], |length| length == ":0");
    proxy.signal(libc::SIGCONT);
    direct.until(&["LINDEX", "jobs", "0"], |element| element == "$one");
}

#[test]
fn a_stop_answers_what_is_under_way() {
    let cluster = one_node();
    let mut proxy = cluster.proxy();
    let [mut busy, mut idle, mut worker] = [(); 3].map(|()| Wire::open(&proxy.address));
    [&mut idle, &mut worker].into_iter().for_each(|it| it.expect(&[("GET n", "$-1")]));
    send(&mut worker, "BLPOP jobs 0");
    cluster.fault(Fault::pause([cluster.node(0).name])).unwrap();
    send(&mut busy, "MULTI|DISCARD|INCR n|INCR n");
    assert_eq!([hear(&mut busy), hear(&mut busy)], ["+OK", "+OK"]);
    proxy.signal(libc::SIGTERM);
    assert_eq!(idle.read(), None);
    cluster.fault(Fault::resume([cluster.node(0).name])).unwrap();
    assert_eq!([hear(&mut busy), hear(&mut busy)], [":1", ":2"]);
    assert_eq!((busy.read(), worker.read()), (None, None));
    assert!(proxy.process.wait().unwrap().success());
}

#[test]
fn it_gives_up_honestly() {
    let cluster = one_node();
    let proxy = start(&cluster, &["--repeat-for", "2"]).unwrap();
    let (mut first, mut second) = (open_pinned(&proxy), Wire::open(&proxy.address));
    first.insist(&["SET", "n", "0"]);
    cluster.fault(Fault::pause([cluster.node(0).name])).unwrap();
    first.expect(&[("INCR n", "-UNKNOWN it may or may not have been applied")]);
    second.expect(&[("INCR n", "-TRYAGAIN"), ("GET n", "-TRYAGAIN")]);
}

#[test]
fn a_password_is_lent_on_loopback_alone_and_a_clients_own_is_checked() {
    let cluster = Cluster::start("single-node", |options| UpOptions {
        tls: true,
        password: Some("sesame".into()),
        ..options.set("shards", 4)
    });
    let ca = cluster.cluster().unwrap().login.tls_ca.unwrap().display().to_string();
    let file = cluster.dir().join("password").display().to_string();
    let with_password = |password: &str, more: &[&str]| {
        std::fs::write(&file, password).unwrap();
        start(&cluster, &[&["--tls-ca", &ca, "--password-file", &file], more].concat())
    };
    let open = |proxy: &Proxy| Wire::open(&proxy.address.replace("0.0.0.0", "127.0.0.1"));
    let refusal = with_password("wrong", &[]).err().unwrap().to_string();
    assert!(refusal.contains("WRONGPASS"), "{refusal}");
    let lending = with_password("\u{feff}sesame\r\n", &[]).unwrap();
    open(&lending).expect(&[("INCR n", ":1"), ("AUTH no", "-WRONGPASS"), ("INCR n", ":2")]);
    let exposed = with_password("sesame", &["--listen", "0.0.0.0:0"]).unwrap();
    for proxy in [exposed, start(&cluster, &["--tls-ca", &ca]).unwrap()] {
        open(&proxy).expect(&[
            ("GET n", "-NOAUTH"),
            ("HELLO 3 AUTH default no", "-WRONGPASS"),
            ("HELLO 3 AUTH default sesame", "%"),
            ("GET n", "$2"),
            ("RESET", "+RESET"),
            ("GET n", "-NOAUTH"),
        ]);
        let mut logged_in = open(&proxy);
        logged_in.expect(&[("AUTH sesame", "+OK"), ("GET n", "$2")]);
        open(&proxy).expect(&[
            ("INCR n", "-NOAUTH"),
            ("SUBSCRIBE a", "-NOAUTH"),
            ("PING", "-NOAUTH"),
        ]);
    }
}

#[test]
fn mistakes_get_clear_errors_and_lose_nothing() {
    let cluster = one_node();
    let refusal = start(&cluster, &["--listen", "0.0.0.0:0"]).err().unwrap().to_string();
    assert!(refusal.contains("could open it to the network"), "{refusal}");
    let refusal = start(&cluster, &["--region", "mars"]).err().unwrap().to_string();
    assert!(refusal.contains("no region named mars"), "{refusal}");
    let proxy = cluster.proxy();
    let (mut wire, huge) = (Wire::open(&proxy.address), "x".repeat(5 << 20));
    assert!(wire.call(&["SET", "k", &huge]).text.contains("over the limit"));
    wire.expect(&[("MULTI", "+OK"), ("INCR n", "+QUEUED")]);
    assert!(wire.call(&["SET", "k", &huge]).text.contains("over the limit"));
    wire.expect(&[
        ("EXEC", "-EXECABORT"),
        ("NOSUCH", "-ERR unknown command"),
        ("CLUSTER SLOTS", "-ERR This instance has cluster support disabled"),
        ("ONCE t INCR n", ":1"),
        ("ONCE t INCR n", ":1"),
    ]);
    for (ending, reply) in [
        ("*1|$x", "-ERR Protocol error"),
        ("POST / HTTP/1.1", "-ERR this is a Redis port"),
        ("BATCH t 1", "-ERR the proxy sends BATCH"),
    ] {
        let mut wire = Wire::open(&proxy.address);
        send(&mut wire, &format!("GET n|{ending}|INCR n"));
        assert_eq!(hear(&mut wire), "$1");
        assert!(hear(&mut wire).starts_with(reply));
        assert_eq!(wire.read(), None);
    }
    wire.expect(&[("INCR n", ":2")]);
    // One that meets a pause of the proxy, or is itself held up, counts as a hang-up.
    let mut keys = (0..).map(|number| format!("half{number}"));
    eventually("a half close gets its replies", || {
        let (mut wire, key) = (Wire::open(&proxy.address), keys.next().unwrap());
        send(&mut wire, &format!("INCR {key}|GET {key}"));
        wire.finish_writing();
        let replies = Vec::from_iter(std::iter::from_fn(|| wire.read()).map(|it| it.text));
        let right = [":1", "$1"].map(String::from);
        let has_error = replies.iter().any(|it| it.starts_with('-'));
        assert!(has_error || right.starts_with(&replies), "{replies:?}");
        replies == right
    });
}

#[test]
fn a_client_that_reads_nothing_takes_bounded_memory_and_holds_up_no_other() {
    let cluster = one_node();
    let (proxy, metric) = start_with_metrics(&cluster, &["--memory-mb", "64"]);
    let [mut slow, mut other] = [(); 2].map(|()| Wire::open(&proxy.address));
    assert_eq!(other.insist(&["SET", "{big}", &"x".repeat(200_000)]), "+OK");
    send(&mut slow, &["GET {big}"; 1000].join("|"));
    eventually("the slow reader is closed", || {
        assert!(metric("buffer_bytes") < f64::from(64 << 20));
        assert!(other.call(&["INCR", "{other}"]).text.starts_with(':'));
        metric("dropped_connections_total") == 1.0
    });
}

#[test]
fn clients_that_come_and_go_leave_few_links_and_none_of_their_state() {
    let cluster = one_node();
    let proxy = cluster.proxy();
    for number in 1..=300 {
        Wire::open(&proxy.address).expect(&[
            ("CLIENT GETNAME", "$-1"),
            ("HELLO 3", "%"),
            (&format!("CLIENT SETNAME player{number}"), "+OK"),
            ("INCR n", &format!(":{number}")),
        ]);
    }
    assert!(info_number(&cluster.node(0).resp, "connected_clients:") < 100);
}
