//! Under TLS, the size of a backup on its way tells nothing of what its values have in common.

use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{fs, io, thread};

use onetrip_lab::UpOptions;
use onetrip_lab::process::{binary, spawn_tied};

use crate::harness::{TestCluster, eventually};

const VALUE_BYTES: u64 = 500_000;

struct Counted(TcpStream, Arc<AtomicU64>);

impl io::Read for Counted {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&bytes| _ = self.1.fetch_add(bytes as u64, SeqCst))
    }
}

/// Passes connections on to `node`, and counts what that sends.
fn relay(listener: TcpListener, node: String) -> Arc<AtomicU64> {
    let sent_bytes = Arc::<AtomicU64>::default();
    let count = sent_bytes.clone();
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (mut tool, mut node) = (listener.accept()?.0, TcpStream::connect(&node)?);
            let (mut from, mut to) = (Counted(node.try_clone()?, count.clone()), tool.try_clone()?);
            thread::spawn(move || io::copy(&mut tool, &mut node));
            thread::spawn(move || io::copy(&mut from, &mut to));
        }
    });
    sent_bytes
}

#[test]
fn a_node_with_tls_sends_its_backups_uncompressed() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        tls: true,
        ..options.set("shards", 1).set("resp_advertise", &address)
    });
    let (node, folder) = (&cluster.names()[0], cluster.dir().join("backup/"));
    let sent_bytes = relay(listener, cluster.node(node).resp);
    let set = |key| cluster.insist(node, &["SET", key, &"x".repeat(VALUE_BYTES as usize)]);
    let wait_for_values = |count: u64| {
        let has_them = || (sent_bytes.load(SeqCst) > count * VALUE_BYTES).then_some(());
        eventually("the values have been sent in full", has_them);
    };
    assert!(set("before").is_ok());
    let args = ["backup", "--follow", "--at", &address, "--to", folder.to_str().unwrap()];
    let mut command = Command::new(binary("onetrip").unwrap());
    command.args(args).env("ONETRIP_TLS_CA", cluster.dir().join("ca.pem"));
    command.stdout(Stdio::null()).stderr(Stdio::null());
    let mut tool = spawn_tied(command).unwrap();
    eventually("the backup is whole", || folder.join("manifest").exists().then_some(()));
    wait_for_values(1);
    assert!(set("after").is_ok());
    wait_for_values(2);
    tool.kill().unwrap();
    tool.wait().unwrap();

    let parts = fs::read_dir(folder.join("parts/0000")).unwrap();
    let stored_bytes: u64 = parts.map(|it| it.unwrap().metadata().unwrap().len()).sum();
    assert!(stored_bytes < VALUE_BYTES / 10, "{stored_bytes}");
}
