//! One sorted set of a million members: what its commands cost, and its latency when every region
//! writes to it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::harness::{Harness, TestCluster, percentile};
use crate::histogram::Histogram;
use crate::resp::{self, Client, Value};

const BOARD: &str = "board";
const MEMBERS: usize = 1_000_000;
/// Scores start below this, and an increment is up to a tenth of it, so most move their member a
/// long way.
const SCORES: i64 = 1_000_000;
const MEMBERS_PER_LOAD: usize = 1_000;
const MEMBERS_PER_PAGE: usize = 20_000;
const CONNECTIONS_PER_REGION: usize = 4;
const WARM_UP: Duration = Duration::from_secs(2);

/// What the board should hold: each member's score, by its number.
struct Model(Vec<i64>);

/// These sort as their numbers do.
fn name(member: usize) -> String {
    format!("player:{member:07}")
}

/// The members and scores of a reply to a range WITHSCORES.
fn scored(reply: &Value) -> Result<Vec<(i64, usize)>> {
    let Value::Array(items) = reply else { bail!("a range answered {reply}") };
    let pair = |[member, score]: &[Value; 2]| {
        Some((
            score.int()?,
            str::from_utf8(member.bytes()?.strip_prefix(b"player:")?).ok()?.parse().ok()?,
        ))
    };
    items.as_chunks().0.iter().map(pair).collect::<Option<_>>().context("a range holds a stranger")
}

impl Model {
    fn load(harness: &mut Harness, client: &mut Client) -> Result<Model> {
        let (mut random, began) = (StdRng::seed_from_u64(1), Instant::now());
        let model = Model((0..MEMBERS).map(|_| random.random_range(0..SCORES)).collect());
        let command = |first: usize| {
            let pairs = (first..first + MEMBERS_PER_LOAD)
                .map(|member| [model.0[member].to_string(), name(member)]);
            Vec::from_iter(["ZADD".into(), BOARD.into()].into_iter().chain(pairs.flatten()))
        };
        // A few at a time, since each takes a round trip.
        for group in Vec::from_iter((0..MEMBERS).step_by(MEMBERS_PER_LOAD)).chunks(20) {
            group.iter().for_each(|&first| client.send(&command(first)));
            for _ in group {
                let reply = client.receive()?;
                ensure!(reply.int() == Some(MEMBERS_PER_LOAD as i64), "loading the board: {reply}");
            }
        }
        harness.figure("seconds to load a million members", began.elapsed().as_secs_f64());
        Ok(model)
    }

    /// Lowest first.
    fn ranking(&self) -> Vec<(i64, usize)> {
        let mut ranking = Vec::from_iter(self.0.iter().copied().zip(0..));
        ranking.sort_unstable();
        ranking
    }

    /// Compares every member's score and place.
    fn verify(&self, harness: &mut Harness, client: &mut Client) -> Result<()> {
        ensure!(
            client.call(&["ZCARD", BOARD])?.int() == Some(MEMBERS as i64),
            "the board's size is wrong"
        );
        for (page, expected) in self.ranking().chunks(MEMBERS_PER_PAGE).enumerate() {
            let [first, last] =
                [0, MEMBERS_PER_PAGE - 1].map(|at| (page * MEMBERS_PER_PAGE + at).to_string());
            let found = scored(&client.call(&["ZRANGE", BOARD, &first, &last, "WITHSCORES"])?)?;
            ensure!(found == expected, "ranks {first} to {last} are wrong");
        }
        harness
            .note("every reply was checked, and at the end so were all million scores and ranks");
        Ok(())
    }
}

fn cpu_seconds(test_cluster: &TestCluster) -> Result<f64> {
    Ok(test_cluster.status()?.nodes.iter().map(|node| node.cpu_seconds).sum())
}

/// Runs `call` many times, one after another, and gives the server's processor time and the
/// client's wait.
fn measure(
    harness: &mut Harness,
    test_cluster: &TestCluster,
    label: &str,
    mut call: impl FnMut() -> Result<()>,
) -> Result<()> {
    const CALLS: usize = 5_000;
    let (cpu_before, mut waits) = (cpu_seconds(test_cluster)?, Histogram::default());
    for _ in 0..CALLS {
        let began = Instant::now();
        call()?;
        waits.record(began.elapsed());
    }
    let cpu_us = (cpu_seconds(test_cluster)? - cpu_before) * 1e6 / CALLS as f64;
    harness
        .figure(format!("{label}: CPU of all the server's threads, us"), cpu_us.round())
        .at_most(|_| 1000.0);
    for percent in [50.0, 99.0] {
        harness.figure(
            format!("{label}: the client's wait, p{percent}, us"),
            (1000.0 * percentile(&waits, percent)).round(),
        );
    }
    Ok(())
}

pub(super) fn cost(harness: &mut Harness) -> Result<()> {
    harness.use_topology("single-node")?;
    let test_cluster = harness.start_cluster(&[])?;
    let client = &mut Client::connect(&test_cluster.lab.cluster()?.nodes[0].resp)?;
    let (mut model, mut random) = (Model::load(harness, client)?, StdRng::seed_from_u64(2));
    // The store is still writing the load out, and that is no part of these commands' cost.
    std::thread::sleep(Duration::from_secs(5));
    measure(harness, &test_cluster, "SET, to compare", || {
        let reply = client.call(&["SET", &name(random.random_range(0..MEMBERS)), "1"])?;
        ensure!(reply.is_ok(), "SET answered {reply}");
        Ok(())
    })?;
    measure(harness, &test_cluster, "ZADD", || {
        let (member, score) = (random.random_range(0..MEMBERS), random.random_range(0..SCORES));
        model.0[member] = score;
        let reply = client.call(&["ZADD", BOARD, &score.to_string(), &name(member)])?;
        ensure!(reply == Value::Int(0), "ZADD answered {reply}");
        Ok(())
    })?;
    harness.note("each write has an fsync to itself, which is in its CPU and its wait");
    let ranking = model.ranking();
    measure(harness, &test_cluster, "ZRANK", || {
        let rank = random.random_range(0..MEMBERS);
        let reply = client.call(&["ZRANK", BOARD, &name(ranking[rank].1)])?;
        ensure!(reply == Value::Int(rank as i64), "ZRANK answered {reply}, not {rank}");
        Ok(())
    })?;
    measure(harness, &test_cluster, "top hundred", || {
        let top = scored(&client.call(&["ZREVRANGE", BOARD, "0", "99", "WITHSCORES"])?)?;
        ensure!(top.iter().eq(ranking.iter().rev().take(100)), "the top hundred are wrong");
        Ok(())
    })?;
    model.verify(harness, client)
}

/// One connection's increments. It alone changes its members, so it knows what each reply must be.
struct Writer {
    /// Its members are `first`, `first + stride`, and so on.
    first: usize,
    stride: usize,
    scores: Vec<i64>,
    waits: Histogram,
    refused: u64,
}

impl Writer {
    /// Increments fall due at random whatever the cluster does, and each is timed from when it was
    /// due.
    fn run(&mut self, address: &str, per_second: f64, start: Instant, end: Instant) -> Result<()> {
        let mut input = TcpStream::connect(address)?;
        input.set_nodelay(true)?;
        input.set_read_timeout(Some(Duration::from_secs(30)))?;
        let (mut output, (sent, unanswered)) = (input.try_clone()?, mpsc::channel());
        let (first, stride, members) = (self.first, self.stride, self.scores.len());
        std::thread::spawn(move || {
            let (mut random, mut due) = (StdRng::seed_from_u64(first as u64), start);
            while due < end {
                // Half go to a few keen players, who so come to fight over the top places.
                let among = if random.random() { members } else { members / 1000 };
                let (index, increment) =
                    (random.random_range(0..among), random.random_range(1..SCORES / 10));
                let mut command = Vec::new();
                resp::encode(
                    &mut command,
                    &["ZINCRBY", BOARD, &increment.to_string(), &name(first + index * stride)],
                );
                std::thread::sleep(due.saturating_duration_since(Instant::now()));
                // If the write fails, so does the read of its reply.
                if sent.send((due, index, increment)).is_err()
                    || output.write_all(&command).is_err()
                {
                    break;
                }
                due += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / per_second);
            }
        });
        let mut received = Vec::new();
        for (due, index, increment) in unanswered {
            let reply = read_reply(&mut input, &mut received)?;
            if reply.is_error("TRYAGAIN") {
                self.refused += 1;
                continue;
            }
            self.scores[index] += increment;
            ensure!(
                reply.int() == Some(self.scores[index]),
                "ZINCRBY answered {reply}, not {}",
                self.scores[index]
            );
            if due >= start + WARM_UP {
                self.waits.record(due.elapsed());
            }
        }
        Ok(())
    }
}

fn read_reply(input: &mut TcpStream, received: &mut Vec<u8>) -> Result<Value> {
    loop {
        if let Some((reply, length)) = resp::parse(received)? {
            received.drain(..length);
            return Ok(reply);
        }
        let mut buffer = [0; 4096];
        let length = input.read(&mut buffer)?;
        ensure!(length > 0, "the node closed the connection");
        received.extend_from_slice(&buffer[..length]);
    }
}

/// Reads the top hundred again and again. Scores only rise, so no place's score may ever fall.
fn watch_top(address: &str, end: Instant) -> Result<Histogram> {
    let (mut client, mut waits, mut before) =
        (Client::connect(address)?, Histogram::default(), Vec::new());
    while Instant::now() < end {
        let began = Instant::now();
        let top = scored(&client.call(&["ZREVRANGE", BOARD, "0", "99", "WITHSCORES"])?)?;
        waits.record(began.elapsed());
        ensure!(
            top.len() == 100 && top.is_sorted_by(|higher, lower| higher > lower),
            "the top is out of order"
        );
        ensure!(
            top.iter().zip(&before).all(|(now, before)| now >= before),
            "the top went back in time"
        );
        before = top;
    }
    Ok(waits)
}

pub(super) fn increments(harness: &mut Harness) -> Result<()> {
    let ((pinned, leader), topology, load) =
        (harness.pinned_leaders(), harness.topology(), harness.load(5_000, 20));
    let test_cluster = harness.start_cluster(&[&pinned])?;
    let cluster = test_cluster.lab.cluster()?;
    let address = |region: usize| {
        &cluster.nodes_in(&topology.regions[region]).next().expect("it has a node").resp
    };
    let client = &mut Client::connect(address(leader))?;
    let mut model = Model::load(harness, client)?;
    // The followers' stores are still writing the load out.
    std::thread::sleep(Duration::from_secs(5));

    let stride = topology.regions.len() * CONNECTIONS_PER_REGION;
    let writer = |first| {
        let scores = model.0.iter().copied().skip(first).step_by(stride).collect();
        Writer { first, stride, scores, waits: Histogram::default(), refused: 0 }
    };
    let mut writers: Vec<_> = (0..stride).map(writer).collect();
    let (before, start) = (test_cluster.status()?, Instant::now() + Duration::from_millis(100));
    let end = start + WARM_UP + Duration::from_secs(load.seconds.into());
    let per_second = f64::from(load.rate) / stride as f64;
    let reads = std::thread::scope(|scope| {
        let writing = Vec::from_iter(writers.iter_mut().map(|writer| {
            scope.spawn(move || {
                writer.run(address(writer.first / CONNECTIONS_PER_REGION), per_second, start, end)
            })
        }));
        let reading = Vec::from_iter(
            (0..topology.regions.len())
                .map(|region| scope.spawn(move || watch_top(address(region), end))),
        );
        writing
            .into_iter()
            .try_for_each(|thread| thread.join().expect("a writer does not panic"))?;
        reading
            .into_iter()
            .map(|thread| thread.join().expect("a reader does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    let after = test_cluster.status()?;

    let mut waits = vec![Histogram::default(); topology.regions.len()];
    for writer in &writers {
        waits[writer.first / CONNECTIONS_PER_REGION].add(&writer.waits);
        model
            .0
            .iter_mut()
            .skip(writer.first)
            .step_by(stride)
            .zip(&writer.scores)
            .for_each(|(to, from)| *to = *from);
    }
    let direct_ms = |region| topology.costs(region, leader, &[]).direct;
    harness.by_region("a round trip and a hop, links alone, ms", |region| Some(direct_ms(region)));
    harness.check_floor("ZINCRBYs", &waits)?;
    harness.by_region("ZINCRBY p50, ms", |region| Some(percentile(&waits[region], 50.0)));
    // The same allowance as for a hot string.
    harness
        .by_region("ZINCRBY p99, ms", |region| Some(percentile(&waits[region], 99.0)))
        .at_most(|region| direct_ms(region) + 15.0);
    harness.by_region("top hundred p99, ms", |region| Some(percentile(&reads[region], 99.0)));
    let measured = waits.iter().map(Histogram::count).sum::<u64>() as f64;
    harness.figure("ZINCRBYs a second", (measured / f64::from(load.seconds)).round());
    harness
        .figure("refused", writers.iter().map(|writer| writer.refused).sum::<u64>() as f64)
        .at_most(|_| 0.0);
    let all = f64::from(load.rate) * (end - start).as_secs_f64();
    let sent = after.total(|node| node.wan_bytes_sent) - before.total(|node| node.wan_bytes_sent);
    harness.figure("bytes between regions for each, over all links", (sent as f64 / all).round());
    model.verify(harness, client)
}
