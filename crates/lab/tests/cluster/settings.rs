//! The settings that belong to the cluster, and configs that disagree with it.

use std::fs;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use onetrip_lab::{Fault, Lab, UpOptions};

use crate::deployment::{Deployment, FIRST_NODES, fails, succeeds};
use crate::harness::{TestCluster, eventually, is_unsettled};
use crate::load::under_load;

fn config(lab: &Lab, node: &str, args: &str) -> std::process::Output {
    lab.onetrip(node, &Vec::from_iter(["config"].into_iter().chain(args.split(' ')))).unwrap()
}

#[test]
fn settings_change_on_every_node_under_load() {
    let cluster = TestCluster::on("three-regions");
    let set = |args| succeeds(config(&cluster, "us-west-1", &format!("set {args}")));
    let fast_writes = || cluster.status("eu-1").unwrap()["writes"]["fast"].as_u64().unwrap();
    under_load(&cluster, |load| {
        for (setting, leader) in
            [("leader_regions eu", "eu-1"), ("leader_regions us-west", "us-west-1")]
        {
            set(setting);
            eventually("the leaders move", || (cluster.leaders() == [leader]).then_some(()));
        }
        for path in ["write_path textbook", "write_path direct", "write_path raft"] {
            set(path);
            load.wait_for_progress();
        }
        let before = fast_writes();
        load.wait_for_progress();
        assert_eq!(fast_writes(), before, "some node still takes the fast path");
        set("write_path best");
        eventually("writes are fast again", || (fast_writes() > before).then_some(()));
    });

    // With the old timeout the node would outwait this connection.
    set("request_timeout_ms 300000");
    succeeds(config(&cluster, "eu-1", "set request_timeout_ms 1500"));
    let mut client = cluster.client("eu-1");
    cluster.apply(Fault::cut(["eu"], false));
    assert!(is_unsettled(&client.call(&["SET", "key", "1"]).unwrap()));
}

#[test]
fn no_change_of_once_ttl_s_cuts_a_promise_short() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        ..options.set("once_ttl_s", 1)
    });
    let node = &cluster.names()[0];
    let pay = |token: &str| cluster.insist(node, &["ONCE", token, "INCR", token]).int().unwrap();
    succeeds(config(&cluster, node, "set once_ttl_s 3600"));
    pay("{a}raised");
    let said = succeeds(config(&cluster, node, "set once_ttl_s 1"));
    assert!(said.contains("still kept for 3600 s"), "{said}");
    // This could be the repeat of a send that was lost before the change.
    pay("{c}repeated");
    assert_eq!(succeeds(config(&cluster, node, "get once_ttl_s")), "1\n");

    // Each tag is in a shard of its own, so no token waits behind one that is kept for longer.
    succeeds(config(&cluster, node, "set once_ttl_s 1 --now"));
    let began = Instant::now();
    eventually("a short-lived token goes", || (pay("{b}short") > 1).then_some(()));
    assert!(began.elapsed() > Duration::from_secs(1));
    assert_eq!([pay("{a}raised"), pay("{c}repeated")], [1, 1]);
}

#[test]
fn bad_values_are_refused_and_change_nothing() {
    let cluster = TestCluster::on("single-node");
    let node = &cluster.names()[0];
    let before = succeeds(config(&cluster, node, "get"));
    assert!(before.contains("once_ttl_s = 600\n"), "{before}");
    for (args, complaint) in [
        ("get once_ttl", "once_ttl_s, request_timeout_ms"),
        ("set memory_mb 512", "each node's config file"),
        ("set once_ttl_s 10m", "whole number"),
        ("set once_ttl_s -1", "whole number"),
        ("set once_ttl_s 0", "from 1 to 2592000"),
        ("set request_timeout_ms 18446744073709551615", "from 100 to 300000"),
        ("set write_path fastest", "`textbook`"),
        ("set leader_regions mars", "`regions` has"),
        ("set feed_retention_s 5 --now", "only for `once_ttl_s`"),
        ("apply absent.toml", "cannot read absent.toml"),
    ] {
        fails(config(&cluster, node, args), complaint);
    }
    assert_eq!(succeeds(config(&cluster, node, "get")), before);
}

#[test]
fn an_added_node_gets_the_clusters_values_and_an_old_config_is_reported() {
    let mut cluster = Deployment::init();
    FIRST_NODES.iter().for_each(|node| cluster.edit(node, |it| format!("once_ttl_s = 900\n{it}")));
    cluster.bootstrap();
    assert!(!succeeds(cluster.tool("a-1", "status")).contains("disagrees"));
    assert_eq!(succeeds(cluster.tool("c-1", "config get once_ttl_s")), "900\n");
    succeeds(cluster.tool("b-1", "config set once_ttl_s 3600"));
    succeeds(cluster.tool("b-1", "user remove default"));
    succeeds(cluster.tool_as("admin", "b-1", "user add game --access read-only", b"sesame"));
    fs::write(cluster.path("game.password"), "sesame").unwrap();

    cluster.add("a-2");
    cluster.kill("b-1");
    let check = succeeds(cluster.offline("serve --check --config b-1/onetrip.toml", b""));
    cluster.serve("b-1");
    cluster.kill("c-1");
    fs::remove_dir_all(cluster.path("c-1/data")).unwrap();
    cluster.serve("c-1");
    cluster.wait_until_whole();
    for node in ["a-2", "b-1", "c-1"] {
        fails(cluster.tool_as("default", node, "status", b""), "WRONGPASS");
        let status = succeeds(cluster.tool_as("game", node, "status --json", b""));
        assert!(status.contains("\"once_ttl_s\": 3600"), "{status}");
    }
    let status = succeeds(cluster.tool("a-1", "status"));
    for said in [&check, &status, &cluster.read("b-1.log")] {
        assert!(said.contains("`once_ttl_s` is 900 there and 3600 in the cluster; its `users`"));
    }
    assert!(status.contains("c-1 has a config") && !status.contains("a-2 has a config"));

    // The admin's password is lost, and the one in a node's config is put back.
    succeeds(cluster.tool_as("admin", "a-1", "user password admin", b"forgotten"));
    fails(cluster.tool("a-2", "user list"), "WRONGPASS");
    succeeds(cluster.offline("config apply b-1/onetrip.toml", b""));
    assert!(succeeds(cluster.tool("a-2", "user list")).contains("game"));
}

#[test]
fn no_cluster_is_made_from_configs_that_disagree() {
    let mut cluster = Deployment::init();
    cluster.edit("c-1", |config| format!("once_ttl_s = 900\n{config}"));
    FIRST_NODES.iter().for_each(|node| cluster.serve(node));
    let why = "differ between this config and that of: c-1";
    let bootstrap = || cluster.tool("a-1", "bootstrap --wait 2");
    eventually(why, || String::from_utf8_lossy(&bootstrap().stderr).contains(why).then_some(()));
    fails(bootstrap(), why);
}

#[test]
fn a_lab_that_resumes_takes_new_flags_and_keeps_the_rest() {
    let dir = tempfile::tempdir().unwrap();
    let start = |password: Option<&str>, key, value| {
        let options = UpOptions::new(dir.path()).set("shards", 2).set("workers", 1).set(key, value);
        let (topology, password) = (Some("three-regions".into()), password.map(Into::into));
        Lab::start(&UpOptions { topology, password, ..options })
    };
    let lab = start(Some("one"), "once_ttl_s", "900").unwrap();
    succeeds(config(&lab, "eu-1", "set feed_retention_s 5"));
    drop(lab);
    assert!(start(None, "once_ttl_s", "900").is_err(), "the lab has lost its password");

    let lab = start(Some("two"), "once_ttl_s", "60").unwrap();
    let all = succeeds(config(&lab, "us-east-1", "get"));
    assert!(all.contains("once_ttl_s = 60\n") && all.contains("feed_retention_s = 5\n"), "{all}");
}

#[test]
fn a_restore_into_a_new_cluster_keeps_once_ttl_s_and_names_what_else_differs() {
    let start = |password: &str| {
        let (topology, password) = (Some("single-node".into()), Some(password.into()));
        TestCluster::with(|options| UpOptions { topology, password, ..options })
    };
    let (old, new) = (start("current"), start("another"));
    let (node, file) = (&old.names()[0], old.dir().join("backup").display().to_string());
    succeeds(config(&old, node, "set once_ttl_s 3600"));
    succeeds(config(&old, node, "set request_timeout_ms 20000"));
    succeeds(old.onetrip(node, &["backup", "--to", &file]).unwrap());

    let said = succeeds(new.onetrip(node, &["restore", "--from", &file]).unwrap());
    assert!(said.contains("`request_timeout_ms` is 10000 here, and was 20000"), "{said}");
    assert!(said.contains("did not have at the backup: default"), "{said}");
    assert_eq!(succeeds(config(&new, node, "get once_ttl_s")), "3600\n");
}

#[test]
fn a_restore_from_the_old_configs_brings_back_no_revoked_password() {
    assert_a_restore_revives_no_password(true);
}

#[test]
fn a_restore_brings_back_no_password_that_was_revoked_after_the_backup() {
    assert_a_restore_revives_no_password(false);
}

#[test]
fn an_old_disk_does_not_make_its_machine_forget_a_revocation() {
    let mut cluster = Deployment::start();
    let (folder, copy) = (cluster.path("a-1/data"), cluster.path("old-data"));
    cluster.kill("a-1");
    succeeds(std::process::Command::new("cp").arg("-a").args([&folder, &copy]).output().unwrap());
    cluster.serve("a-1");
    cluster.wait_until_whole();
    succeeds(cluster.tool("a-1", "user remove default"));
    let note = cluster.read("a-1/onetrip.toml.cluster");
    FIRST_NODES.iter().for_each(|node| cluster.kill(node));
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(copy, folder).unwrap();
    let starts = cluster.logged("a-1", "running");
    cluster.serve("a-1");
    eventually("it runs on the old disk", || {
        (cluster.logged("a-1", "running") > starts).then_some(())
    });
    assert_eq!(cluster.read("a-1/onetrip.toml.cluster"), note);
}

#[test]
fn a_restore_heeds_a_note_in_utf_16_and_waits_for_one_that_is_damaged() {
    let mut cluster = Deployment::start();
    succeeds(cluster.tool("a-1", "backup --to backup"));
    succeeds(cluster.tool("a-1", "user remove default"));
    let file = "b-1/onetrip.toml.cluster";
    let has_revocation = |note: &String| note.contains("pbkdf2");
    let note = eventually("b-1 notes it", || Some(cluster.read(file)).filter(has_revocation));
    for node in FIRST_NODES {
        cluster.kill(node);
        fs::remove_file(cluster.path(&format!("{node}/onetrip.toml.cluster"))).unwrap();
        fs::remove_dir_all(cluster.path(&format!("{node}/data"))).unwrap();
    }
    let cut_short = &note[..note.len() - 3];
    fs::write(cluster.path(file), cut_short).unwrap();
    let check = succeeds(cluster.offline("serve --check --config b-1/onetrip.toml", b""));
    FIRST_NODES.iter().for_each(|node| cluster.serve(node));
    eventually("a-1 listens", || TcpStream::connect(cluster.address("a-1", 7001)).ok());
    fails(cluster.create("a-1", "restore --from backup"), "b-1 cannot read the note");
    assert!(check.contains(file), "{check}");
    assert_eq!(cluster.read(file), cut_short);

    let utf_16 =
        Vec::from_iter(format!("\u{feff}{note}").encode_utf16().flat_map(u16::to_le_bytes));
    for node in FIRST_NODES {
        cluster.kill(node);
        fs::write(cluster.path(&format!("{node}/onetrip.toml.cluster")), &utf_16).unwrap();
        fs::remove_dir_all(cluster.path(&format!("{node}/data"))).unwrap();
    }
    FIRST_NODES.iter().for_each(|node| cluster.serve(node));
    eventually("a-1 listens", || TcpStream::connect(cluster.address("a-1", 7001)).ok());
    succeeds(cluster.create("a-1", "restore --from backup"));
    fails(cluster.tool_as("default", "a-1", "status", b""), "WRONGPASS");
}

#[test]
fn a_restore_deletes_nothing_while_a_node_that_may_know_of_a_revocation_is_silent() {
    let mut cluster = Deployment::start();
    succeeds(cluster.tool("a-1", "backup --to backup"));
    succeeds(cluster.tool("a-1", "user remove default"));
    let has_revocation = || cluster.read("c-1/onetrip.toml.cluster").contains("pbkdf2");
    eventually("c-1 notes it", || has_revocation().then_some(()));
    for node in FIRST_NODES {
        cluster.kill(node);
        fs::remove_dir_all(cluster.path(&format!("{node}/data"))).unwrap();
        if node != "c-1" {
            fs::remove_file(cluster.path(&format!("{node}/onetrip.toml.cluster"))).unwrap();
        }
    }
    for node in FIRST_NODES {
        // A restore waits this long.
        cluster.edit(node, |config| format!("request_timeout_ms = 3000\n{config}"));
    }
    cluster.bootstrap();
    cluster.kill("c-1");

    let restore = "restore --from backup --replace";
    fails(cluster.tool("a-1", restore), "no key was changed: no answer from c-1");
    assert!(!succeeds(cluster.tool("a-1", "status")).contains("NOT READY"));
    fails(cluster.tool("a-1", &format!("{restore} --without c-2")), "no node named c-2");
    succeeds(cluster.tool("a-1", &format!("{restore} --without c-1")));

    cluster.serve("c-1");
    cluster.wait_until_whole();
    succeeds(cluster.tool("a-1", restore));
    fails(cluster.tool_as("default", "a-1", "status", b""), "WRONGPASS");
}

/// Either the backup or one machine knows of the revocations.
fn assert_a_restore_revives_no_password(backup_knows: bool) {
    let mut cluster = Deployment::start();
    let first_password = cluster.read("admin.password");
    let change_password = |cluster: &Deployment, password: &str| {
        succeeds(cluster.tool_as("admin", "a-1", "user password admin", password.as_bytes()));
        fs::write(cluster.path("admin.password"), password).unwrap();
    };
    succeeds(cluster.tool("a-1", "config set once_ttl_s 3600"));
    if !backup_knows {
        succeeds(cluster.tool("a-1", "backup --to backup"));
    }
    succeeds(cluster.tool("a-1", "user remove default"));
    change_password(&cluster, "second");
    if backup_knows {
        succeeds(cluster.tool("a-1", "backup --to backup"));
    }
    for node in FIRST_NODES {
        cluster.kill(node);
        if backup_knows || node != FIRST_NODES[1] {
            _ = fs::remove_file(cluster.path(&format!("{node}/onetrip.toml.cluster")));
        }
        fs::remove_dir_all(cluster.path(&format!("{node}/data"))).unwrap();
    }
    FIRST_NODES.iter().for_each(|node| cluster.serve(node));
    eventually("a-1 listens", || TcpStream::connect(cluster.address("a-1", 7001)).ok());

    fs::write(cluster.path("admin.password"), first_password).unwrap();
    fails(
        cluster.create("a-1", "restore --from backup --replace"),
        "`onetrip user password admin`",
    );
    assert!(succeeds(cluster.tool("a-1", "status")).contains("NOT READY"));
    change_password(&cluster, "third");
    succeeds(cluster.tool("a-1", "restore --from backup"));
    for node in FIRST_NODES {
        fails(cluster.tool_as("default", node, "status", b""), "WRONGPASS");
    }
    assert_eq!(succeeds(cluster.tool("a-1", "config get once_ttl_s")), "3600\n");
}

#[test]
fn a_roll_back_outwaits_a_timeout_that_was_just_lowered_and_keeps_the_settings() {
    let cluster = TestCluster::on("single-node");
    let (node, file) = (&cluster.names()[0], cluster.dir().join("backup").display().to_string());
    succeeds(config(&cluster, node, "set request_timeout_ms 20000"));
    succeeds(cluster.onetrip(node, &["backup", "--to", &file]).unwrap());
    succeeds(config(&cluster, node, "set request_timeout_ms 10000"));
    succeeds(config(&cluster, node, "set feed_retention_s 5"));

    let began = Instant::now();
    succeeds(cluster.onetrip(node, &["restore", "--from", &file, "--replace"]).unwrap());
    assert!(began.elapsed() >= Duration::from_secs(20));
    assert_eq!(succeeds(config(&cluster, node, "get feed_retention_s")), "5\n");
}

#[test]
fn the_write_path_changes_while_nodes_fail() {
    let cluster = TestCluster::on("three-regions");
    under_load(&cluster, |load| {
        for (path, fault, cure) in [
            ("textbook", Fault::kill(["us-east-1"]), Fault::start(["us-east-1"])),
            ("raft", Fault::pause(["us-west-1"]), Fault::resume(["us-west-1"])),
            ("best", Fault::cut(["us-east"], false), Fault::Heal),
        ] {
            cluster.apply(fault);
            let set = || config(&cluster, "eu-1", &format!("set write_path {path}"));
            eventually("the path is set", || set().status.success().then_some(()));
            cluster.apply(cure);
            load.wait_for_progress();
            succeeds(cluster.onetrip("eu-1", &["status", "--wait", "120"]).unwrap());
        }
    });
}
