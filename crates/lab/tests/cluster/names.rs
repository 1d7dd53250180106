//! Nodes that are known by name, while look-ups are slow and some addresses are dead.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;

use crate::deployment::{Deployment, FIRST_NODES, succeeds, unused_host};
use crate::harness::{eventually, preload};

/// Longer than a dial gives any one address.
const SLOW_MS: u32 = 3500;

/// Each node dials the others as NAME.test.
fn start_by_name() -> Deployment {
    let mut cluster = Deployment::init();
    let library = preload("name_server", &cluster.path(""));
    cluster.variables.push(("LD_PRELOAD", library.replace("LD_PRELOAD=", "").into()));
    cluster.variables.push(("NAME_SERVER", cluster.path("").into()));
    for node in FIRST_NODES {
        let [old, new] = [cluster.address(node, 9001), format!("{node}.test:9001")]
            .map(|address| format!("peer = \"{address}\""));
        for reader in FIRST_NODES {
            cluster.edit(reader, |config| config.replace(&old, &new));
        }
        answer(&cluster, node, 0, &[cluster.host(node)]);
    }
    cluster.bootstrap();
    cluster
}

fn answer(cluster: &Deployment, node: &str, after_ms: u32, hosts: &[&str]) {
    fs::write(cluster.path("draft"), format!("{after_ms} {}", hosts.join(" "))).unwrap();
    fs::rename(cluster.path("draft"), cluster.path(&format!("{node}.test"))).unwrap();
}

/// The node and the tool must each find their way by name.
fn restart_and_ask_by_name(cluster: &mut Deployment, node: &str) {
    cluster.kill(node);
    cluster.serve(node);
    let login = "--user admin --password-file admin.password --tls-ca ca.pem";
    succeeds(cluster.offline(&format!("status --wait 120 --at {node}.test:7001 {login}"), b""));
}

#[test]
fn slow_look_ups_only_delay_a_restarted_node() {
    let mut cluster = start_by_name();
    FIRST_NODES.iter().for_each(|node| answer(&cluster, node, SLOW_MS, &[cluster.host(node)]));
    restart_and_ask_by_name(&mut cluster, "c-1");
}

#[test]
fn nodes_that_reach_no_name_server_go_by_its_last_answer() {
    let mut cluster = start_by_name();
    answer(&cluster, "c-1", 0, &[]);
    cluster.kill("c-1");
    cluster.serve("c-1");
    succeeds(cluster.tool("c-1", "status --wait 120"));
}

#[test]
fn only_a_name_servers_own_word_makes_nodes_forget_a_name() {
    let mut cluster = start_by_name();
    answer(&cluster, "c-1", 0, &["hidden"]);
    cluster.kill("c-1");
    cluster.serve("c-1");
    succeeds(cluster.tool("c-1", "status --wait 120"));
    assert_eq!(cluster.logged("a-1", "cannot look up"), 0);

    answer(&cluster, "c-1", 0, &["gone"]);
    cluster.kill("c-1");
    eventually("the name is forgotten", || {
        (cluster.logged("a-1", "cannot look up") > 0).then_some(())
    });
}

#[test]
fn a_first_address_that_drops_packets_does_not_hide_the_second() {
    let (mut cluster, dead) = (start_by_name(), unused_host());
    // A listener whose queue is full leaves further connections unanswered, as a firewall does.
    let _silent = [7001, 9001].map(|port| {
        let listener = TcpListener::bind((&*dead, port)).unwrap();
        // SAFETY: it takes only integers.
        assert_eq!(unsafe { libc::listen(listener.as_raw_fd(), 0) }, 0);
        (TcpStream::connect((&*dead, port)).unwrap(), listener)
    });
    FIRST_NODES.iter().for_each(|node| answer(&cluster, node, 0, &[&dead, cluster.host(node)]));
    restart_and_ask_by_name(&mut cluster, "c-1");
}

#[test]
fn a_first_address_that_connects_and_says_nothing_does_not_hide_the_second() {
    let (mut cluster, dead) = (start_by_name(), unused_host());
    let _mute = TcpListener::bind((&*dead, 9001)).unwrap();
    FIRST_NODES.iter().for_each(|node| answer(&cluster, node, 0, &[&dead, cluster.host(node)]));
    restart_and_ask_by_name(&mut cluster, "c-1");
}
