//! Ports that are full, and what load balancers ask of them.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::process::CommandExt;

use nix::sys::resource::{Resource, setrlimit};
use onetrip_lab::resp::encode;
use onetrip_transport::{ClientTls, MaybeTls};

use crate::deployment::{Deployment, fails};
use crate::harness::{TestCluster, eventually};

#[test]
fn probes_answer_the_methods_that_load_balancers_use() {
    let cluster = TestCluster::on("single-node");
    let ask = |line: &str| {
        let mut socket = TcpStream::connect(cluster.node(&cluster.names()[0]).http).unwrap();
        socket.write_all(format!("{line} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        socket.shutdown(Shutdown::Write).unwrap();
        std::io::read_to_string(socket).unwrap()
    };
    eventually("it is ready", || ask("GET /readyz").starts_with("HTTP/1.0 200").then_some(()));
    for line in
        ["OPTIONS /readyz", "HEAD /readyz", "OPTIONS /healthz", "HEAD /healthz", "OPTIONS /"]
    {
        // A crowded machine may make the node unready for a moment.
        eventually(line, || ask(line).starts_with("HTTP/1.0 200").then_some(()));
    }
    assert!(ask("POST /readyz").starts_with("HTTP/1.0 405"));
}

/// Logs in to a-1 until it refuses, and expects the tool and the log to name the `limit`.
fn fill_port(cluster: &Deployment, limit: &str) {
    let (tls, mut login) = (ClientTls::load(&cluster.path("ca.pem")).unwrap(), Vec::new());
    encode(&mut login, &["AUTH", cluster.read("default.password").trim()]);
    let mut held = Vec::new();
    // The place of a tool that has just ended may come free late.
    let refusal = eventually("the tool is refused too", || {
        let (mut refused, start) = loop {
            let tcp = TcpStream::connect(cluster.address("a-1", 7001)).unwrap();
            let (mut socket, mut start) = (MaybeTls::new(tcp, Some(&tls)).unwrap(), [0; 5]);
            socket.write_all(&login).unwrap();
            socket.read_exact(&mut start).unwrap();
            match &start {
                b"+OK\r\n" => held.push(socket),
                _ => break (socket, start),
            }
        };
        let said = std::io::read_to_string(start.chain(&mut refused)).unwrap();
        assert_eq!(said, "-ERR max number of clients reached\r\n");
        Some(cluster.tool("a-1", "status")).filter(|output| !output.status.success())
    });
    fails(refusal, "max number of clients");
    let line = format!("is full for new connections, and {limit} allows no more");
    eventually(&line, || (cluster.logged("a-1", &line) > 0).then_some(()));
}

#[test]
fn a_full_port_names_its_limit_through_tls() {
    let mut cluster = Deployment::init();
    cluster.edit("a-1", |config| format!("max_connections = 20\n{config}"));
    cluster.bootstrap();
    fill_port(&cluster, "`max_connections`");

    cluster.kill("a-1");
    cluster.edit("a-1", |config| config.replace("max_connections = 20\n", ""));
    let limit = || Ok(setrlimit(Resource::RLIMIT_NOFILE, 600, 600)?);
    // SAFETY: it neither allocates nor locks.
    cluster.serve_with("a-1", |command| _ = unsafe { command.pre_exec(limit) });
    cluster.wait_until_whole();
    fill_port(&cluster, "the open-file limit");
}
