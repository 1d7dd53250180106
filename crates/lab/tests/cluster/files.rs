//! The files that an operator writes, checks and replaces.

use std::collections::BTreeMap;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};

use onetrip_lab::topology::Topology;

use crate::deployment::{Deployment, FIRST_NODES, fails, succeeds};
use crate::harness::eventually;

/// As Notepad saves it, or as PowerShell does.
fn as_on_windows(text: &str, is_utf16: bool) -> Vec<u8> {
    let text = format!("\u{feff}{}\r\n", text.trim_end().replace('\n', "\r\n"));
    if is_utf16 { text.encode_utf16().flat_map(u16::to_le_bytes).collect() } else { text.into() }
}

#[test]
fn files_with_a_byte_order_mark_and_crlf_work() {
    let mut cluster = Deployment::init();
    let resave = |file: &str, is_utf16| {
        fs::write(cluster.path(file), as_on_windows(&cluster.read(file), is_utf16)).unwrap()
    };
    for (user, is_utf16) in [("notepad", false), ("powershell", true)] {
        let hash = succeeds(cluster.offline("password", &as_on_windows("sesame", is_utf16)));
        let entry = format!("name = '{user}'\naccess = 'admin'\npassword_hash = '{}'", hash.trim());
        for node in FIRST_NODES {
            cluster.edit(node, |config| format!("{config}\n[[users]]\n{entry}\n"));
        }
        fs::write(cluster.path(&format!("{user}.password")), "sesame").unwrap();
    }
    for file in ["onetrip.toml", "ca.pem", "node.pem", "node.key"] {
        resave(&format!("a-1/{file}"), false);
        resave(&format!("b-1/{file}"), true);
    }
    for file in ["admin.password", "ca.pem", "ca.key", "plan.toml"] {
        resave(file, false);
    }
    resave("reader.password", true);

    cluster.bootstrap();
    for user in ["notepad", "powershell", "reader"] {
        succeeds(cluster.tool_as(user, "b-1", "status", b""));
    }
    cluster.add("a-2");
    fails(cluster.offline("password", b"caf\xe9"), "save it as UTF-8");

    let reference = include_str!("../../../../topologies/five-regions.toml");
    fs::write(cluster.path("topology.toml"), as_on_windows(reference, true)).unwrap();
    assert_eq!(Topology::load(cluster.path("topology.toml")).unwrap(), Topology::reference());
}

#[test]
fn the_authority_is_replaced_with_no_restart_and_nodes_can_be_added_throughout() {
    let mut cluster = Deployment::start();
    let rotate = |cluster: &Deployment, step| {
        cluster.offline(&format!("init --dir . --rotate-ca {step}"), b"")
    };
    fails(rotate(&cluster, "reissue"), "--rotate-ca trust");
    let (old_authority, mut nodes) = (cluster.read("ca.pem"), Vec::from(FIRST_NODES));
    for (step, added) in [("trust", "a-2"), ("reissue", "b-2"), ("finish", "c-2")] {
        succeeds(rotate(&cluster, step));
        nodes.iter().for_each(|node| cluster.hang_up(node, "reloaded the certificates"));
        if step == "trust" {
            fails(rotate(&cluster, "finish"), "--rotate-ca reissue");
        }
        cluster.add(added);
        succeeds(cluster.tool(added, "status --wait 120"));
        nodes.push(added);
    }

    fs::write(cluster.path("a-1/node.key"), "half a file").unwrap();
    cluster.hang_up("a-1", "The certificates from before stay in use");
    cluster.wait_until_whole();
    fs::write(cluster.path("ca.pem"), old_authority).unwrap();
    fails(cluster.tool("a-1", "status"), "certificate");
}

fn contents(dir: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let of_entry = |path: PathBuf| match path.is_dir() {
        true => contents(&path).into_iter().chain([(path, Vec::new())]).collect(),
        false => vec![(path.clone(), fs::read(path).unwrap())],
    };
    fs::read_dir(dir).unwrap().flat_map(|entry| of_entry(entry.unwrap().path())).collect()
}

#[test]
fn a_check_refuses_what_a_start_would_and_changes_nothing() {
    let mut cluster = Deployment::init();
    let check = |cluster: &Deployment, from: &str, to: &str| {
        let config = cluster.read("a-1/onetrip.toml");
        assert!(config.contains(from), "{config}");
        fs::write(cluster.path("a-1/new.toml"), config.replace(from, to)).unwrap();
        let output = cluster.offline("serve --check --config a-1/new.toml", b"");
        fs::remove_file(cluster.path("a-1/new.toml")).unwrap();
        output
    };
    succeeds(check(&cluster, "", ""));
    assert!(!cluster.path("a-1/data").exists());
    let squatter = TcpListener::bind(cluster.address("a-1", 8001)).unwrap();
    fails(check(&cluster, "", ""), "`http_listen`");
    drop(squatter);
    // A child that another test is starting has a copy of the socket until it runs its program.
    eventually("the port is free", || TcpStream::connect(cluster.address("a-1", 8001)).err());

    let refuses_mistakes = |cluster: &Deployment| {
        succeeds(check(cluster, "", ""));
        fails(check(cluster, "shards = 2", "shards = 4"), "`shards` = 2");
        fails(check(cluster, "data/a-1", "../b-1/data/b-1"), "the data of node b-1");
        fails(check(cluster, "data/a-1", ".."), "holds other files");
        fails(check(cluster, "data/a-1", "node.pem/data"), "is not a folder");
        fails(check(cluster, "node.key", "../b-1/node.key"), "do not fit together");
        let squatter = TcpListener::bind("127.0.0.1:0").unwrap();
        let [own, taken] =
            [cluster.address("a-1", 8001), squatter.local_addr().unwrap().to_string()];
        fails(check(cluster, &own, &taken), "`http_listen`");
    };
    cluster.bootstrap();
    refuses_mistakes(&cluster);
    cluster.wait_until_whole();

    cluster.kill("a-1");
    let before = contents(&cluster.path("a-1"));
    refuses_mistakes(&cluster);
    assert!(contents(&cluster.path("a-1")) == before, "the check changed the folder");
    fs::write(cluster.path("a-1/data/a-1/FORMAT"), "onetrip data format 99\n").unwrap();
    fails(check(&cluster, "", ""), "data format 99");
}
