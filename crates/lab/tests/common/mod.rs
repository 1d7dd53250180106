//! A lab in a temporary folder, which explains itself when its test fails.

#[allow(dead_code, reason = "no test program uses all of it")]
pub mod seeded;

use std::fs::{self, File};
use std::ops::Deref;
use std::path::Path;

use onetrip_lab::cluster::last_lines;
use onetrip_lab::local::ENDED_BY_ITSELF;
use onetrip_lab::{Lab, UpOptions};
use tempfile::TempDir;

/// What the supervisor says, such as which nodes have ended unasked.
const LAB_LOG: &str = "lab.log";
/// A failed test leaves no folder here, since a soak with many failures would fill the memory.
pub const RAM_DISK: &str = "/dev/shm";

pub struct TestLab {
    // Dropped in this order: the processes stop before their folder goes.
    lab: Lab,
    dir: TempDir,
    /// The test fails if any other node ends by itself.
    pub meant_to_end: Vec<String>,
}

impl TestLab {
    /// Makes its folder in `parent`. Few shards and one worker, since many tests run side by side.
    pub fn start(parent: &Path, change: impl FnOnce(UpOptions) -> UpOptions) -> TestLab {
        let mut dir = tempfile::Builder::new().prefix("onetrip-test-").tempdir_in(parent).unwrap();
        dir.disable_cleanup(!parent.starts_with(RAM_DISK));
        let options = change(UpOptions::new(dir.path()).set("shards", 4).set("workers", 1));
        let log = File::create(dir.path().join(LAB_LOG)).unwrap();
        let lab = Lab::start_with_stderr(&options, log.into())
            .inspect_err(|_| show_logs(dir.path()))
            .unwrap();
        let nodes = lab.cluster().unwrap().nodes;
        nodes.iter().for_each(|node| eprintln!("{} has the seed {}", node.name, node.seed));
        TestLab { lab, dir, meant_to_end: Vec::new() }
    }

    fn surprises(&self) -> Vec<String> {
        let said = fs::read_to_string(self.dir.path().join(LAB_LOG)).unwrap_or_default();
        let ended = said.lines().filter_map(|line| line.split_once(ENDED_BY_ITSELF));
        let ended = ended.map(|(node, _)| node.trim().to_owned());
        ended.filter(|node| !self.meant_to_end.contains(node)).collect()
    }
}

impl Deref for TestLab {
    type Target = Lab;

    fn deref(&self) -> &Lab {
        &self.lab
    }
}

impl Drop for TestLab {
    /// This runs before the nodes are stopped, so their logs end where the test did.
    fn drop(&mut self) {
        if std::thread::panicking() {
            return show_logs(self.dir.path());
        }
        let surprises = self.surprises();
        if !surprises.is_empty() {
            show_logs(self.dir.path());
            panic!("{surprises:?} ended, and the test did not mean them to");
        }
        self.dir.disable_cleanup(false);
    }
}

pub fn show_logs(dir: &Path) {
    let files = fs::read_dir(dir).into_iter().flatten().flatten().map(|file| file.path());
    let mut logs: Vec<_> = files.filter(|path| path.extension() == Some("log".as_ref())).collect();
    logs.sort();
    for log in logs {
        eprintln!("{} ends:\n  {}", log.display(), last_lines(&log));
    }
    if !dir.starts_with(RAM_DISK) {
        eprintln!("the logs and data are in {}", dir.display());
    }
}
