//! A cluster that is set up as the guide says, from the folder that `onetrip init` writes. It has
//! TLS and users, and three regions with the nodes a-1, b-1 and c-1.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use onetrip_lab::cluster::last_lines;
use onetrip_lab::process::{self, binary, spawn_tied};
use tempfile::TempDir;

use crate::harness::{confirming, eventually};

pub const FIRST_NODES: [&str; 3] = ["a-1", "b-1", "c-1"];

/// A loopback address that no other test has, so that the usual ports are free on it.
pub fn unused_host() -> String {
    static NEXT: AtomicU32 = AtomicU32::new(1);
    let (id, last) = (std::process::id(), NEXT.fetch_add(1, Relaxed));
    format!("127.{}.{}.{last}", 1 + id / 250 % 250, id % 250)
}

pub struct Deployment {
    running: BTreeMap<String, Child>,
    hosts: BTreeMap<String, String>,
    root: TempDir,
    /// For the nodes and the tool.
    pub variables: Vec<(&'static str, OsString)>,
}

impl Deployment {
    /// Writes the folder, and starts nothing.
    pub fn init() -> Deployment {
        Deployment::init_for_bootstrap_within(0)
    }

    pub fn init_for_bootstrap_within(seconds: u32) -> Deployment {
        Deployment::init_of(&FIRST_NODES, seconds)
    }

    /// The first letter of each name is the region that `init` is given for it.
    pub fn init_of(names: &[&str], seconds: u32) -> Deployment {
        let (running, hosts, variables) = Default::default();
        let mut it = Deployment { running, hosts, variables, root: TempDir::new().unwrap() };
        let nodes = names.iter().map(|name| format!("--node {}", it.place(name)));
        let nodes = Vec::from_iter(nodes).join(" ");
        succeeds(it.offline(
            &format!(
                "init --dir . --shards 2 --data-dir data --bootstrap-within {seconds} {nodes}"
            ),
            b"",
        ));
        names.iter().for_each(|name| it.make_small(name));
        it
    }

    pub fn start() -> Deployment {
        let mut deployment = Deployment::init();
        deployment.bootstrap();
        deployment
    }

    pub fn bootstrap(&mut self) {
        self.hosts.clone().keys().for_each(|name| self.serve(name));
        succeeds(self.create("a-1", "bootstrap"));
        self.wait_until_whole();
    }

    pub fn wait_until_whole(&self) {
        succeeds(self.tool("a-1", "status --wait 120"));
    }

    /// Makes and starts a node that the cluster does not have yet.
    pub fn start_new(&mut self, name: &str) {
        let place = self.place(name);
        succeeds(self.offline(&format!("init --dir . --add {place}"), b""));
        self.make_small(name);
        self.serve(name);
    }

    /// Makes, starts and adds a node.
    pub fn add(&mut self, name: &str) {
        self.start_new(name);
        let (region, peer) = (&name[..1], self.address(name, 9001));
        succeeds(self.tool("a-1", &format!("node add {name} --region {region} --peer {peer}")));
    }

    fn place(&mut self, name: &str) -> String {
        let host = unused_host();
        self.hosts.insert(name.into(), host.clone());
        format!("{}={host}", &name[..1])
    }

    fn make_small(&self, name: &str) {
        self.edit(name, |config| format!("workers = 1\nio_threads = 1\nmemory_mb = 256\n{config}"));
    }

    pub fn host(&self, name: &str) -> &str {
        &self.hosts[name]
    }

    pub fn address(&self, name: &str, port: u16) -> String {
        format!("{}:{port}", self.hosts[name])
    }

    pub fn path(&self, file: &str) -> PathBuf {
        self.root.path().join(file)
    }

    pub fn read(&self, file: &str) -> String {
        fs::read_to_string(self.path(file)).unwrap()
    }

    pub fn edit(&self, name: &str, change: impl FnOnce(String) -> String) {
        let file = format!("{name}/onetrip.toml");
        fs::write(self.path(&file), change(self.read(&file))).unwrap();
    }

    pub fn serve(&mut self, name: &str) {
        self.serve_with(name, |_| {});
    }

    pub fn serve_with(&mut self, name: &str, change: impl FnOnce(&mut Command)) {
        self.serve_from(name, &format!("{name}/onetrip.toml"), change);
    }

    pub fn serve_from(&mut self, name: &str, config: &str, change: impl FnOnce(&mut Command)) {
        let log = File::options().create(true).append(true).open(self.path(&format!("{name}.log")));
        let mut command = self.command(&format!("serve --config {config}"));
        change(command.stderr(log.unwrap()));
        self.running.insert(name.into(), spawn_tied(command).unwrap());
    }

    pub fn signal(&mut self, name: &str, signal: libc::c_int) {
        process::signal(self.running.get_mut(name).unwrap(), signal);
    }

    pub fn kill(&mut self, name: &str) {
        self.signal(name, libc::SIGKILL);
        self.running.remove(name).unwrap().wait().unwrap();
    }

    pub fn wait_for_end(&mut self, name: &str) -> ExitStatus {
        let node = self.running.get_mut(name).unwrap();
        let status = eventually("the node has ended", || node.try_wait().unwrap());
        self.running.remove(name);
        status
    }

    pub fn logged(&self, name: &str, text: &str) -> usize {
        self.read(&format!("{name}.log")).matches(text).count()
    }

    /// Sends SIGHUP, and waits for one more line with this text.
    pub fn hang_up(&mut self, name: &str, text: &str) {
        let before = self.logged(name, text);
        self.signal(name, libc::SIGHUP);
        eventually(text, || (self.logged(name, text) > before).then_some(()));
    }

    fn command(&self, args: &str) -> Command {
        let mut command = Command::new(binary("onetrip").unwrap());
        command.current_dir(self.root.path()).args(args.split(' ')).envs(self.variables.clone());
        command
    }

    /// Runs `onetrip` in the folder, with this on its standard input.
    pub fn offline(&self, args: &str, input: &[u8]) -> Output {
        run_with_input(self.command(args), input)
    }

    /// As [`Deployment::tool`], for a command that creates the cluster.
    pub fn create(&self, node: &str, args: &str) -> Output {
        confirming(|more| self.tool(node, &[&[args], more].concat().join(" ")))
    }

    /// Runs the tool against a node as the admin.
    pub fn tool(&self, node: &str, args: &str) -> Output {
        self.tool_as("admin", node, args, b"")
    }

    /// The user's password is in the file of that name.
    pub fn tool_as(&self, user: &str, node: &str, args: &str, input: &[u8]) -> Output {
        let login = format!("--user {user} --password-file {user}.password --tls-ca ca.pem");
        self.offline(&format!("{args} --at {} {login}", self.address(node, 7001)), input)
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        let mut ended = Vec::new();
        for (name, mut node) in std::mem::take(&mut self.running) {
            if std::thread::panicking() {
                eprintln!("{name} ends:\n  {}", last_lines(&self.path(&format!("{name}.log"))));
            }
            ended.extend(node.try_wait().unwrap().map(|_| name));
            _ = (node.kill(), node.wait());
        }
        assert!(ended.is_empty() || std::thread::panicking(), "{ended:?} ended unasked");
    }
}

pub fn run_with_input(mut command: Command, input: &[u8]) -> Output {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = spawn_tied(command).unwrap();
    _ = child.stdin.take().unwrap().write_all(input);
    child.wait_with_output().unwrap()
}

/// Returns all that it printed.
#[track_caller]
pub fn succeeds(output: Output) -> String {
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{said}");
    said
}

#[track_caller]
pub fn fails(output: Output, complaint: &str) {
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains(complaint), "not {complaint:?}: {said}");
    assert!(!said.contains("panicked"), "{said}");
}
