//! Backups in folders, and backups and restores that are interrupted or outlive nodes.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::Ordering::SeqCst;

use onetrip_lab::process::spawn_tied;
use onetrip_lab::resp::Value;
use onetrip_lab::{Fault, UpOptions};

use crate::backup::{assert_whole, during_trades};
use crate::harness::{TestCluster, eventually, outcome};

/// At a megabyte a second from each node, these make a backup last long enough to be disturbed.
const BULKY_KEYS: usize = 120;

fn cluster_of(topology: &str, nodes: u16, shards: usize, mb_per_s: u64) -> TestCluster {
    TestCluster::with(|options| {
        let (topology, nodes_per_region) = (Some(topology.into()), Some(nodes));
        let options = UpOptions { topology, nodes_per_region, ..options };
        options.set("shards", shards).set("snapshot_mb_per_s", mb_per_s)
    })
}

fn bulky_value(key: usize) -> String {
    format!("{key:04}").repeat(50_000)
}

pub fn add_bulk(cluster: &TestCluster) {
    let node = &cluster.names()[0];
    let write = |key| {
        let name = format!("bulk{key}");
        assert!(cluster.insist(node, &["ONCE", &name, "SET", &name, &bulky_value(key)]).is_ok());
    };
    std::thread::scope(|scope| {
        for first in 0..4 {
            scope.spawn(move || (first..BULKY_KEYS).step_by(4).for_each(write));
        }
    });
}

pub fn assert_has_bulk(cluster: &TestCluster) {
    let node = &cluster.names()[0];
    for key in 0..BULKY_KEYS {
        let found = cluster.insist(node, &["GET", &format!("bulk{key}")]);
        assert!(found.bytes() == Some(bulky_value(key).as_bytes()), "bulk{key} is wrong");
    }
}

fn tool(cluster: &TestCluster, line: &str) -> Command {
    cluster.tool(&cluster.names()[..1], &Vec::from_iter(line.split(' ')))
}

fn run(cluster: &TestCluster, line: &str) -> Result<String, String> {
    outcome(&mut tool(cluster, line))
}

/// The operator's tool, while it runs.
pub struct Running {
    child: Child,
    said: String,
}

impl Running {
    /// It is given only the first node.
    pub fn start(cluster: &TestCluster, line: &str) -> Running {
        Running::of(tool(cluster, line))
    }

    pub fn of(mut command: Command) -> Running {
        command.stdout(Stdio::null()).stderr(Stdio::piped());
        Running { child: spawn_tied(command).unwrap(), said: String::new() }
    }

    pub fn wait_until_it_says(&mut self, words: &str) {
        let mut lines = BufReader::with_capacity(1, self.child.stderr.as_mut().unwrap());
        while !self.said.contains(words) {
            assert!(lines.read_line(&mut self.said).unwrap() > 0, "no {words:?} in {}", self.said);
        }
    }

    pub fn signal(&mut self, signal: i32) {
        onetrip_lab::process::signal(&mut self.child, signal);
    }

    pub fn has_ended(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    /// Kills it, unless it has ended by itself.
    pub fn stop(mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }

    pub fn kill(mut self) {
        self.child.kill().unwrap();
        assert_eq!(self.child.wait().unwrap().code(), None, "it had ended by itself");
    }

    /// All that it said, as an error if it failed.
    pub fn finish(mut self) -> Result<String, String> {
        self.child.stderr.as_mut().unwrap().read_to_string(&mut self.said).unwrap();
        if self.child.wait().unwrap().success() { Ok(self.said) } else { Err(self.said) }
    }
}

fn json_in(file: &Path) -> Option<serde_json::Value> {
    serde_json::from_str(fs::read_to_string(file).ok()?.split_once('\n')?.1).ok()
}

fn part_files(folder: &Path) -> Vec<PathBuf> {
    let list = |folder: PathBuf| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let mut files = Vec::from_iter(list(folder.join("parts")).flat_map(list));
    files.retain(|file| file.extension().is_some_and(|extension| extension == "zst"));
    files.sort();
    files
}

fn listed_parts(manifest: &serde_json::Value) -> usize {
    manifest["parts"].as_array().unwrap().iter().map(|it| it.as_array().unwrap().len()).sum()
}

/// Kills a backup to `backup/` once it has noted a part, and returns its manifest so far.
fn interrupt_a_backup(cluster: &TestCluster) -> serde_json::Value {
    let backup = Running::start(cluster, "backup --to backup/");
    let so_far = eventually("a part is noted", || {
        let manifest = json_in(&cluster.dir().join("backup/unfinished"))?["manifest"].take();
        (listed_parts(&manifest) > 0).then_some(manifest)
    });
    backup.kill();
    so_far
}

#[test]
fn a_backup_keeps_its_moment_though_its_tool_and_the_nodes_that_it_reads_are_killed() {
    let cluster = cluster_of("three-regions", 2, 4, 1);
    let (nodes, folder) = (cluster.cluster().unwrap().nodes, cluster.dir().join("backup"));
    let (near, far): (Vec<_>, Vec<_>) =
        cluster.names().into_iter().partition(|name| cluster.node(name).region == nodes[0].region);
    add_bulk(&cluster);
    let backups = during_trades(&cluster, &far, |counted| {
        let counted_before = counted.load(SeqCst);
        let begun = interrupt_a_backup(&cluster);
        assert!(
            run(&cluster, "restore --from backup/ --check").unwrap_err().contains("unfinished")
        );
        assert!(cluster.insist(&far[0], &["ONCE", "later", "SET", "later", "1"]).is_ok());

        let mut resumed = Running::start(&cluster, "backup --to backup/");
        resumed.wait_until_it_says("backing up: ");
        cluster.apply(Fault::kill(&near));
        cluster.apply(Fault::start(&near[..1]));
        let said = resumed.finish().unwrap();
        assert!(said.contains("resuming") && !said.contains("backing up: 0 B"), "{said}");
        assert_eq!(json_in(&folder.join("manifest")).unwrap()["summary"], begun["summary"]);
        vec![(folder.clone(), counted_before)]
    });

    let restored = cluster_of("single-node", 2, 7, 100);
    run(&restored, &format!("restore --from {}", folder.display())).unwrap();
    assert_eq!(restored.insist(&restored.names()[0], &["GET", "later"]), Value::Nil);
    assert_has_bulk(&restored);
    assert_whole(&restored, backups[0].1);
}

#[test]
fn a_backup_starts_again_if_every_replica_has_restarted() {
    let cluster = cluster_of("single-node", 1, 4, 3);
    let names = cluster.names();
    let restart = || {
        cluster.apply(Fault::kill(&names));
        cluster.apply(Fault::start(&names));
        cluster.wait_until("the node is back", |status| status.is_whole());
    };
    add_bulk(&cluster);
    interrupt_a_backup(&cluster);
    let mut to_file = Running::start(&cluster, "backup --to file");
    let mut to_stdout = tool(&cluster, "backup --to -");
    to_stdout
        .stdout(fs::File::create(cluster.dir().join("output")).unwrap())
        .stderr(Stdio::piped());
    let mut to_stdout = Running { child: spawn_tied(to_stdout).unwrap(), said: String::new() };
    to_file.wait_until_it_says("MiB of");
    to_stdout.wait_until_it_says("MiB of");
    let draft = cluster.dir().join("backup/parts/half-written.zst#1");
    fs::write(&draft, "half").unwrap();
    let note = cluster.dir().join("backup/ticket #4711");
    fs::write(&note, "the operator's").unwrap();
    assert!(cluster.insist(&names[0], &["ONCE", "later", "SET", "later", "1"]).is_ok());
    restart();
    for backup in [to_file, to_stdout, Running::start(&cluster, "backup --to backup/")] {
        assert!(backup.finish().unwrap().contains("starting again"));
    }

    let folder = cluster.dir().join("backup");
    assert_eq!(
        part_files(&folder).len(),
        listed_parts(&json_in(&folder.join("manifest")).unwrap())
    );
    assert!(!draft.exists() && note.exists());
    for path in [folder, cluster.dir().join("file"), cluster.dir().join("output")] {
        let restored = TestCluster::on("single-node");
        run(&restored, &format!("restore --from {}", path.display())).unwrap();
        assert_eq!(restored.insist(&names[0], &["EXISTS", "later"]).int(), Some(1));
        assert_has_bulk(&restored);
    }
}

#[test]
fn a_restore_outlives_a_nodes_restart_and_resumes_where_it_broke_off() {
    let (old, new) = (TestCluster::on("single-node"), cluster_of("three-regions", 2, 2, 100));
    let (folder, names) = (old.dir().join("backup"), new.names());
    add_bulk(&old);
    run(&old, "backup --to backup/").unwrap();
    let restore = format!("restore --from {}/", folder.display());

    // With nodes down, the tool waits between its two readings. A part then goes missing.
    new.apply(Fault::kill(&names[1..]));
    eventually("the first node knows that it is alone", || {
        let reply = new.client(&names[0]).call(&["ONETRIP", "HASHING"]).ok()?;
        reply.is_error("TRYAGAIN").then_some(())
    });
    let mut first = Running::start(&new, &restore);
    first.wait_until_it_says("waiting");
    let parts = part_files(&folder);
    let (last, aside) = (parts.last().unwrap(), old.dir().join("aside"));
    fs::rename(last, &aside).unwrap();
    new.apply(Fault::kill(&names[..1]));
    new.apply(Fault::start(&names));
    let broken = first.finish().unwrap_err();
    assert!(broken.contains("broke off") && broken.contains("is missing"), "{broken}");

    fs::rename(&aside, last).unwrap();
    new.apply(Fault::kill(&names));
    new.apply(Fault::start(&names));
    eventually("the first node is back", || run(&new, "status").ok());
    let said = Running::start(&new, &restore).finish().unwrap();
    assert!(said.contains("resuming after"), "{said}");
    assert_has_bulk(&new);

    // What the last restore had written does not count for the next.
    let said = Running::start(&new, &format!("{restore} --replace")).finish().unwrap();
    assert!(!said.contains("resuming"), "{said}");
    assert_eq!(new.insist(&names[0], &["DBSIZE"]).int(), Some(BULKY_KEYS as i64));
    new.assert_settles();
}

#[test]
fn damaged_and_missing_parts_are_named_before_anything_is_written() {
    let cluster = TestCluster::on("single-node");
    let (node, folder) = (&cluster.names()[0], cluster.dir().join("backup"));
    add_bulk(&cluster);
    run(&cluster, "backup --to backup/").unwrap();
    assert!(cluster.insist(node, &["SET", "later", "1"]).is_ok());

    let parts = part_files(&folder);
    let damages: [fn(&Path, &[u8]); 3] = [
        |file, _| fs::remove_file(file).unwrap(),
        |file, whole| fs::write(file, &whole[..whole.len() - 1]).unwrap(),
        |file, whole| {
            let mut flipped = whole.to_vec();
            flipped[whole.len() / 2] ^= 1;
            fs::write(file, flipped).unwrap()
        },
    ];
    let manifest = folder.join("manifest");
    for files in [vec![&parts[0], &parts[1], parts.last().unwrap()], vec![&manifest]] {
        let whole = Vec::from_iter(files.iter().map(|&file| (file, fs::read(file).unwrap())));
        for damage in damages {
            whole.iter().for_each(|(file, whole)| damage(file, whole));
            let refusal = run(&cluster, "restore --from backup/ --replace").unwrap_err();
            for (file, whole) in &whole {
                let name = file.strip_prefix(cluster.dir()).unwrap().to_str().unwrap();
                assert!(refusal.contains(name), "{refusal}");
                fs::write(file, whole).unwrap();
            }
            assert_eq!(cluster.insist(node, &["EXISTS", "later"]).int(), Some(1));
        }
    }
    assert!(run(&cluster, "restore --from backup --check").unwrap().contains("120 keys"));
}

#[test]
fn a_backup_keeps_to_a_folder_of_its_own_which_no_other_user_may_read() {
    let [cluster, other] = [(); 2].map(|()| cluster_of("single-node", 1, 4, 1));
    let refusal = |line: &str| run(&cluster, line).unwrap_err();
    assert!(cluster.insist(&cluster.names()[0], &["SET", "gold", "1"]).is_ok());
    run(&cluster, "backup --to new/100%#1/ --cursor cursor").unwrap();
    let folder = cluster.dir().join("new/100%#1");
    for file in part_files(&folder).into_iter().chain([folder.join("manifest")]) {
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(run(&cluster, "feed --backup new/100%#1/").unwrap().contains("gold"));

    assert!(refusal("backup --to new/100%#1/").contains("exists already"));
    assert!(refusal("backup --to new/").contains("not empty"));
    assert!(refusal("backup --to new").contains("add a final /"));
    assert!(refusal("backup --to gs://bucket/").contains("not supported"));
    assert!(refusal("restore --from nowhere/").contains("No such file"));
    add_bulk(&other);
    interrupt_a_backup(&other);
    let foreign = refusal(&format!("backup --to {}/backup/", other.dir().display()));
    assert!(foreign.contains("another cluster"), "{foreign}");
}

/// Nobody listens at the address that the nodes give out, as if the tool were behind a tunnel.
#[test]
fn a_backup_and_a_restore_need_to_reach_only_one_node() {
    let unused = onetrip_lab::local::Claim::anywhere(1).unwrap();
    let [old, new] = [(); 2].map(|()| {
        TestCluster::with(|options| {
            UpOptions { topology: Some("single-node".into()), nodes_per_region: Some(2), ..options }
                .set("resp_advertise", format!("127.0.0.1:{}", unused.base))
        })
    });
    add_bulk(&old);
    run(&old, "backup --to backup/").unwrap();
    run(&new, &format!("restore --from {}/backup/", old.dir().display())).unwrap();
    assert_has_bulk(&new);
}

#[test]
fn a_backup_passes_over_a_follower_of_its_region_whose_disk_hangs() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        nodes_per_region: Some(2),
        ..options.set("shards", 4).set("leader_regions", "us-east")
    });
    assert!(cluster.insist("eu-1", &["SET", "gold", "1"]).is_ok());
    cluster.assert_settles();
    cluster.apply(Fault::hang_disk(["eu-2"]));
    outcome(&mut cluster.tool(&["eu-1"], &["backup", "--to", "backup/"])).unwrap();
    assert!(run(&cluster, "restore --from backup --check").unwrap().contains(" 1 keys"));
    cluster.apply(Fault::Heal);
}
