//! Runs today's program on a released cluster's own folders and configs. A lab would write the
//! configs anew, so this changes nothing in them but the ports.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use onetrip_lab::check::health::{PATIENCE, Status};
use onetrip_lab::local::Claim;
use onetrip_lab::process::{binary, spawn_tied, wait_for};
use tempfile::TempDir;

use crate::common::show_logs;
use crate::expected::Session;

const ADMIN_PASSWORD: &str = "admin-password";
const PORTS_PER_NODE: usize = 3;

pub struct Nodes {
    names: Vec<String>,
    servers: Vec<Child>,
    ports: Claim,
    dir: TempDir,
}

impl Nodes {
    pub fn start(dir: TempDir, names: &[String]) -> Nodes {
        Nodes::start_first(dir, names, names.len())
    }

    pub fn start_first(dir: TempDir, names: &[String], count: usize) -> Nodes {
        let ports = Claim::anywhere(names.len() * PORTS_PER_NODE).unwrap();
        let mut nodes = Nodes { names: names.to_vec(), servers: Vec::new(), ports, dir };
        nodes.move_ports();
        nodes.spawn(count);
        nodes
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    /// The node's Redis address.
    pub fn address(&self, node: usize) -> String {
        self.address_at(node, 0)
    }

    fn address_at(&self, node: usize, offset: usize) -> String {
        format!("127.0.0.1:{}", usize::from(self.ports.base) + node * PORTS_PER_NODE + offset)
    }

    fn move_ports(&self) {
        let peers: BTreeMap<&str, String> = (self.names.iter().enumerate())
            .map(|(node, name)| (name.as_str(), self.address_at(node, 1)))
            .collect();
        for (node, name) in self.names.iter().enumerate() {
            let file = self.dir().join(format!("{name}.toml"));
            let mut config: toml::Table = fs::read_to_string(&file).unwrap().parse().unwrap();
            for (offset, key) in ["resp_listen", "peer_listen", "http_listen"].iter().enumerate() {
                config[*key] = self.address_at(node, offset).into();
            }
            for peer in config["nodes"].as_array_mut().unwrap() {
                peer["peer"] = peers[peer["name"].as_str().unwrap()].clone().into();
            }
            fs::write(file, config.to_string()).unwrap();
        }
    }

    pub fn kill_and_start(&mut self) {
        self.kill();
        self.spawn(self.names.len());
    }

    fn spawn(&mut self, count: usize) {
        for name in &self.names[..count] {
            let path = self.dir.path().join(name);
            let log = File::options().create(true).append(true).open(path.with_extension("log"));
            let mut command = Command::new(binary("onetrip").unwrap());
            command.arg("serve").arg("--config").arg(path.with_extension("toml"));
            command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log.unwrap());
            self.servers.push(spawn_tied(command).unwrap());
        }
    }

    pub fn kill(&mut self) {
        self.kill_from(0);
    }

    pub fn kill_last(&mut self) {
        self.kill_from(self.servers.len() - 1);
    }

    pub fn signal(&mut self, node: usize, signal: libc::c_int) {
        onetrip_lab::process::signal(&mut self.servers[node], signal);
    }

    fn kill_from(&mut self, first: usize) {
        for mut server in self.servers.drain(first..) {
            _ = server.kill();
            _ = server.wait();
        }
    }

    pub fn session(&self, node: usize) -> Session {
        let mut session = Session::open(&self.address(node));
        assert_eq!(session.call(&["AUTH", ADMIN_PASSWORD]), "OK");
        session
    }

    pub fn onetrip(&self, args: &[&str]) -> Output {
        let mut command = Command::new(binary("onetrip").unwrap());
        command.args(args).args(["--at", &self.address(1)]).current_dir(self.dir());
        command.env("ONETRIP_PASSWORD", ADMIN_PASSWORD).output().unwrap()
    }

    fn wait_until(&self, what: &str, is: impl Fn(&Status) -> bool) {
        let status = || serde_json::from_slice(&self.onetrip(&["status", "--json"]).stdout).ok();
        let reached = wait_for(PATIENCE, || Ok(status().filter(&is))).unwrap();
        assert!(reached.is_some(), "it never came true that {what}: {:#?}", status());
    }

    /// Also fails if a node has got there by giving up its folder and copying the others'.
    pub fn wait_until_whole(&self) {
        self.wait_until("the cluster is whole and its witnesses are empty", Status::is_idle);
        for name in &self.names {
            assert!(!self.dir().join(name).join("set-aside").exists(), "{name} lost its data");
        }
    }

    /// What an operator does when all nodes have crashed, and one has lost its disk.
    pub fn trust_disks(&self) {
        self.wait_until("every node is up", |status| status.nodes.iter().all(|node| node.up));
        let output = self.onetrip(&["trust-disks"]);
        assert!(output.status.success(), "{output:?}");
    }

    /// How many writes new leaders have replayed from witnesses.
    pub fn recovered_writes(&self) -> u64 {
        let status = self.onetrip(&["status", "--json"]).stdout;
        let status: serde_json::Value = serde_json::from_slice(&status).unwrap();
        let nodes = status["nodes"].as_array().unwrap().iter();
        nodes.filter_map(|node| node["recovered_writes"].as_u64()).sum()
    }

    pub fn feed(&self, args: &[&str]) -> Vec<serde_json::Value> {
        let output = self.onetrip(&[&["feed", "--exec", "cat"], args].concat());
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let changes = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
        changes.map(Result::unwrap).collect()
    }

    pub fn assert_replicas_are_alike(&self) {
        self.wait_until_whole();
        let output = self.onetrip(&["verify"]);
        assert!(output.status.success(), "{output:?}");
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        if std::thread::panicking() {
            show_logs(self.dir.path());
            self.dir.disable_cleanup(!self.dir.path().starts_with(crate::common::RAM_DISK));
        }
        self.kill();
    }
}
