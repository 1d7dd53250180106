//! A cluster in a temporary folder, with steps that panic when they fail.

use std::ops::Deref;
use std::path::Path;
use std::process::{Command, Output};
use std::time::Duration;

use onetrip_lab::check::health::{self, Status, Verdict};
use onetrip_lab::cluster::id_to_confirm;
use onetrip_lab::process::{binary, wait_for};
use onetrip_lab::resp::{Client, Value};
use onetrip_lab::{Fault, Lab, Node, UpOptions};

use crate::common::TestLab;

pub struct TestCluster(TestLab);

impl TestCluster {
    /// Five regions.
    pub fn start() -> TestCluster {
        TestCluster::with(|options| options)
    }

    pub fn on(topology: &str) -> TestCluster {
        TestCluster::with(|options| UpOptions { topology: Some(topology.into()), ..options })
    }

    pub fn with(change: impl FnOnce(UpOptions) -> UpOptions) -> TestCluster {
        TestCluster(TestLab::start(&std::env::temp_dir(), |options| {
            change(options.set("io_threads", 1))
        }))
    }

    /// These nodes may end by themselves. Any other that does fails the test.
    pub fn expect_to_end(&mut self, nodes: &[&str]) {
        self.0.meant_to_end.extend(nodes.iter().map(|&node| node.into()));
    }

    pub fn apply(&self, fault: Fault) {
        self.fault(fault).unwrap();
    }

    pub fn node(&self, name: &str) -> Node {
        self.cluster().unwrap().node(name).unwrap().clone()
    }

    pub fn names(&self) -> Vec<String> {
        self.cluster().unwrap().nodes.into_iter().map(|node| node.name).collect()
    }

    pub fn leaders(&self) -> Vec<String> {
        Status::of(self).unwrap().leaders().iter().map(|node| node.name.clone()).collect()
    }

    pub fn client(&self, node: &str) -> Client {
        self.connect(node).unwrap()
    }

    /// The operator's tool, with all these nodes in `--at`.
    pub fn tool(&self, nodes: &[impl AsRef<str>], args: &[&str]) -> Command {
        let addresses = Vec::from_iter(nodes.iter().map(|node| self.node(node.as_ref()).resp));
        let mut command = Command::new(binary("onetrip").unwrap());
        command.args(args).args(["--at", &addresses.join(",")]).current_dir(self.dir());
        command
    }

    /// Has empty nodes create a cluster.
    pub fn bootstrap(&self, node: &str) {
        let output =
            confirming(|more| self.onetrip(node, &[&["bootstrap"], more].concat()).unwrap());
        assert!(output.status.success(), "{output:?}");
    }

    /// Sends a read, or a write under ONCE, until it gets an answer.
    pub fn insist(&self, node: &str, command: &[&str]) -> Value {
        eventually(&format!("{node} answers {command:?}"), || {
            self.connect(node).ok()?.call(command).ok().filter(|reply| !is_unsettled(reply))
        })
    }

    /// Whether the node's CLIENT LIST has that text.
    pub fn lists(&self, node: &str, text: &str) -> bool {
        let list = self.insist(node, &["CLIENT", "LIST"]);
        str::from_utf8(list.bytes().unwrap()).unwrap().contains(text)
    }

    pub fn wait_until(&self, what: &str, is: impl Fn(&Status) -> bool) {
        health::wait_until(self, what, is, || Ok(())).unwrap();
    }

    /// Every node is back, the witnesses empty out, and all replicas are alike.
    pub fn assert_settles(&self) {
        self.wait_until("the cluster is whole and its witnesses are empty", Status::is_idle);
        assert_eq!(health::verify(self).unwrap(), Verdict::Alike);
    }

    /// Sends a write and a read, and gives each a while to be answered.
    pub fn assert_silent(&self, node: &str, key: &str) {
        let commands: [&[&str]; 2] = [&["SET", "silence", "broken"], &["GET", key]];
        let mut clients = commands.map(|command| {
            let mut client = self.client(node);
            client.set_timeout(Duration::from_secs(2)).unwrap();
            client.send(command);
            client.flush().unwrap();
            client
        });
        for reply in clients.iter_mut().filter_map(|client| client.receive().ok()) {
            assert!(is_unsettled(&reply), "{node} answered {reply} without a majority");
        }
    }
}

impl Deref for TestCluster {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.0
    }
}

/// Runs a command, and gives its output if it succeeds, or else its complaint.
pub fn outcome(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap();
    let text = |bytes| String::from_utf8_lossy(bytes).into_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

/// Builds the library from the C file of that name into `dir`, and gives what makes nodes load it.
pub fn preload(name: &str, dir: &Path) -> String {
    let source = format!("{}/tests/cluster/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = dir.join(format!("{name}.so"));
    let built = Command::new("cc").args(["-shared", "-fPIC", &source, "-o"]).arg(&library).status();
    assert!(built.unwrap().success());
    format!("LD_PRELOAD={}", library.display())
}

/// Runs a command that creates a cluster, and again with the confirmation if it asks for one. `run`
/// adds the words that it is given.
pub fn confirming(run: impl Fn(&[&str]) -> Output) -> Output {
    let first = run(&[]);
    let id = id_to_confirm(str::from_utf8(&first.stderr).unwrap());
    id.map(|id| run(&["--confirm", id])).unwrap_or(first)
}

pub fn info_number(client: &mut Client, section: &str, field: &str) -> u64 {
    let info = client.call(&["INFO", section]).unwrap();
    let mut lines = str::from_utf8(info.bytes().unwrap()).unwrap().lines();
    lines.find_map(|line| line.strip_prefix(field)?.strip_prefix(':')?.parse().ok()).expect(field)
}

pub fn is_unsettled(reply: &Value) -> bool {
    reply.is_error("TRYAGAIN") || reply.is_error("UNKNOWN")
}

pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    wait_for(health::PATIENCE, || Ok(check()))
        .unwrap()
        .unwrap_or_else(|| panic!("it never came true that {what}"))
}
