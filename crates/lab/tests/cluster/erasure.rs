//! Deleted data leaves the disks.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onetrip_lab::process::wait_for;
use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::{TestCluster, eventually, is_unsettled};

/// These bytes do not compress, so a file that has them shows them.
fn noise(seed: u64, bytes: usize) -> Vec<u8> {
    SmallRng::seed_from_u64(seed).random_iter().take(bytes).collect()
}

fn files_under(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

fn insist(cluster: &TestCluster, node: &str, command: &[&[u8]]) -> Value {
    eventually("the command is answered", || {
        cluster.client(node).call(command).ok().filter(|reply| !is_unsettled(reply))
    })
}

/// The files of any node that have a part of one of these values, each with the value's place.
fn holders(cluster: &TestCluster, values: &[Vec<u8>]) -> Vec<(PathBuf, usize)> {
    let files = cluster.names().into_iter().flat_map(|node| files_under(&cluster.node(&node).data));
    let found = files.flat_map(|path| {
        let bytes = fs::read(&path).unwrap_or_default();
        let has = |at: &usize| memchr::memmem::find(&bytes, &values[*at][8..32]).is_some();
        Vec::from_iter((0..values.len()).filter(has).map(|at| (path.clone(), at)))
    });
    found.collect()
}

#[test]
fn deleted_and_overwritten_values_leave_every_file_and_the_others_stay() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        ..options.set("erase_within_s", 30).set("once_ttl_s", 2).set("feed_retention_s", 5)
    });
    let nodes = cluster.names();
    let call = |command: &[&[u8]]| insist(&cluster, &nodes[0], command);
    let secrets = [(1, 4_000), (2, 100_000), (3, 4_000), (4, 100), (5, 64), (6, 4_000), (9, 64)];
    let secrets = secrets.map(|(seed, bytes)| noise(seed, bytes));
    let [small, large, overwritten, in_token, name, brief, session] = &secrets;
    let kept = [(b"{ana}:kept", noise(7, 4_000)), (b"{bob}:kept", noise(8, 100_000))];
    call(&[b"FEED", b"NOW"]);
    kept.iter().for_each(|(key, value)| assert!(call(&[b"SET", *key, value]).is_ok()));
    for (key, value) in [(b"{ana}:a", small), (b"{bob}:a", large), (b"{cyd}:a", overwritten)] {
        assert!(call(&[b"SET", key, value]).is_ok());
    }
    call(&[b"HSET", b"{dan}:a", name, in_token]);
    let session = [b"{fay}:", &session[..]].concat();
    [b"8000", b"9000"]
        .into_iter()
        .for_each(|life| drop(call(&[b"SET", &session, b"1", b"EX", life])));
    let login: &[u8] =
        b"redis.call('HINCRBY', KEYS[1], 'n', 1) return redis.call('HGETALL', KEYS[1])";
    call(&[b"ONCE", b"login", b"EVAL", login, b"1", b"{dan}:a"]);
    eventually("the values are in the stores", || {
        let stored = holders(&cluster, &secrets[..3]).into_iter();
        let stored = stored.filter(|(path, _)| path.parent().unwrap().ends_with("store"));
        (stored.count() >= 3 * nodes.len()).then_some(())
    });

    call(&[b"DEL", b"{ana}:a"]);
    call(&[b"DEL", b"{bob}:a"]);
    call(&[b"SET", b"{cyd}:a", b"nobody"]);
    call(&[b"DEL", b"{dan}:a"]);
    call(&[b"DEL", &session]);
    call(&[b"SET", b"{eve}:a", brief]);
    call(&[b"GETDEL", b"{eve}:a"]);
    // A shard keeps a node's last reply until its next write.
    call(&[b"SET", b"{eve}:b", b"1"]);
    cluster.apply(Fault::Kill { nodes: vec![nodes[2].clone()] });
    cluster.apply(Fault::Start { nodes: vec![nodes[2].clone()], env: Vec::new() });
    // A file that is being replaced could escape one look.
    let are_gone = || Ok((0..3).all(|_| holders(&cluster, &secrets).is_empty()).then_some(()));
    let outcome = wait_for(Duration::from_secs(240), are_gone).unwrap();
    assert!(outcome.is_some(), "{:#?}", holders(&cluster, &secrets));

    cluster.apply(Fault::Kill { nodes: nodes.clone() });
    cluster.apply(Fault::Start { nodes: nodes.clone(), env: Vec::new() });
    for (key, value) in &kept {
        assert!(call(&[b"GET", *key]).bytes() == Some(value));
    }
    cluster.assert_settles();
}

#[test]
fn large_keys_give_their_space_back_from_among_many_small_ones() {
    const MB: u64 = 1 << 20;
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("memory_mb", 512)
    });
    let node = &cluster.names()[0];
    let call = |command: &[&[u8]]| insist(&cluster, node, command);
    let store_bytes = || -> u64 {
        let files = files_under(&cluster.node(node).data.join("store"));
        files.iter().flat_map(fs::metadata).map(|file| file.len()).sum()
    };
    let fill: &[u8] = b"for i = 1, 250 do redis.call('HSET', KEYS[1], i, i) end";
    for number in 0..200 {
        call(&[b"EVAL", fill, b"1", format!("small{number}").as_bytes()]);
    }
    // Strings go to blob files, and these fields stay in the tables.
    for (number, field) in (0..10).flat_map(|number| (0..250).map(move |it| (number, it))) {
        let (key, value) = (format!("hash{number}"), noise(number * 1000 + field, 16 << 10));
        call(&[b"HSET", key.as_bytes(), field.to_string().as_bytes(), &value]);
    }
    for number in 0..80 {
        call(&[b"SET", format!("string{number}").as_bytes(), &noise(!number, 512 << 10)]);
    }
    cluster.apply(Fault::Term { nodes: vec![node.clone()] });
    cluster.apply(Fault::Start { nodes: vec![node.clone()], env: Vec::new() });
    eventually("nearly all is stored", || (store_bytes() > 64 * MB).then_some(()));

    (0..10).for_each(|number| drop(call(&[b"DEL", format!("hash{number}").as_bytes()])));
    (1..80).for_each(|number| drop(call(&[b"DEL", format!("string{number}").as_bytes()])));
    let outcome = wait_for(Duration::from_secs(240), || Ok((store_bytes() < 8 * MB).then_some(())));
    assert!(outcome.unwrap().is_some(), "{} bytes are left", store_bytes());
    assert!(call(&[b"GET", b"string0"]).bytes() == Some(&noise(!0, 512 << 10)));
    assert_eq!(call(&[b"HLEN", b"small7"]).int(), Some(250));
}
