//! Backups in S3, which SeaweedFS serves on loopback.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use onetrip_lab::local::Claim;
use onetrip_lab::process::spawn_tied;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::backup_folders::{Running, add_bulk, assert_has_bulk};
use crate::harness::{TestCluster, eventually, outcome};

const SECRET: &str = "a-secret-for-tests";
/// Ends the head of a request or a reply.
const CLOSE: &str = "connection: close\r\n\r\n";
/// How S3 lists an empty folder that was made in its console. SeaweedFS keeps no such object.
const CONSOLE_FOLDER: &str = "<ListBucketResult><Contents><Key>console/</Key><Size>0</Size>\
    <LastModified>2027-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>";
const SERVICES: [&str; 4] = ["s3", "filer", "master", "volume"];

struct Seaweed {
    server: Child,
    /// Each of the services has two, in their order.
    ports: Claim,
}

impl Seaweed {
    /// It has the bucket `games`.
    fn start(dir: &Path) -> Seaweed {
        fs::create_dir(dir).unwrap();
        let credentials = [serde_json::json!({ "accessKey": "studio", "secretKey": SECRET })];
        let user = serde_json::json!({ "name": "studio", "credentials": credentials, "actions": ["Admin"] });
        fs::write(dir.join("users"), serde_json::json!({ "identities": [user] }).to_string())
            .unwrap();
        let options = "server -dir=. -ip=127.0.0.1 -master.peers=none -master.telemetry=false \
                       -master.volumeSizeLimitMB=64 -volume.max=30 -volume.minFreeSpace=0 \
                       -filer.localSocket=filer.socket -s3 -s3.config=users -s3.port.iceberg=0 \
                       -s3.localSocket=s3.socket";
        let (mut command, ports) = (Command::new("weed"), Claim::anywhere(8).unwrap());
        command.args(options.split(' ')).current_dir(dir);
        for (service, port) in SERVICES.into_iter().zip((ports.base..).step_by(2)) {
            command.arg(format!("-{service}.port={port}"));
            command.arg(format!("-{service}.port.grpc={}", port + 1));
        }
        let log = File::create(dir.join("log")).unwrap();
        command.stdout(log.try_clone().unwrap()).stderr(log);
        let server = spawn_tied(command).expect("`./test s3` installs SeaweedFS");
        let seaweed = Seaweed { server, ports };
        eventually("the bucket takes files", || {
            TcpStream::connect(("127.0.0.1", seaweed.ports.base)).ok()?;
            seaweed.change("PUT", "first", &"x".repeat(100_000))
        });
        seaweed
    }

    /// Changes a file in the bucket behind the back of S3.
    fn change(&self, method: &str, name: &str, body: &str) -> Option<()> {
        let mut filer = TcpStream::connect(("127.0.0.1", self.ports.base + 2)).ok()?;
        let head =
            format!("{method} /buckets/games/{name} HTTP/1.0\r\nContent-Length: {}", body.len());
        filer.write_all(format!("{head}\r\n\r\n{body}").as_bytes()).ok()?;
        let mut response = String::new();
        filer.read_to_string(&mut response).ok()?;
        response.starts_with("HTTP/1.0 2").then_some(())
    }

    fn run(&self, cluster: &TestCluster, secret: &str, line: &str) -> Result<String, String> {
        outcome(&mut tool(cluster, self.ports.base, secret, line))
    }
}

/// It is given no other variables, so that it looks for credentials nowhere else.
fn tool(cluster: &TestCluster, port: u16, secret: &str, line: &str) -> Command {
    let mut tool = cluster.tool(&cluster.names(), &Vec::from_iter(line.split(' ')));
    tool.env_clear().env("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{port}"));
    tool.env("AWS_ACCESS_KEY_ID", "studio").env("AWS_SECRET_ACCESS_KEY", secret);
    tool
}

/// Stands before S3. The first upload of each file is stored, and its reply is then lost or turned
/// into an error.
#[derive(Default)]
struct FailingProxy {
    /// How many more requests get 503.
    refusals: AtomicUsize,
    /// Uploads of parts take longer than the S3 library allows by itself, and none fails.
    is_slow: AtomicBool,
    uploaded: Mutex<BTreeSet<String>>,
}

impl FailingProxy {
    /// Also returns its port.
    fn start(s3_port: u16) -> (Arc<FailingProxy>, u16) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (proxy, port) = (Arc::<FailingProxy>::default(), listener.local_addr().unwrap().port());
        let shared = proxy.clone();
        thread::spawn(move || {
            for (client, proxy) in listener.incoming().flatten().zip(std::iter::repeat(shared)) {
                thread::spawn(move || proxy.serve(&client, s3_port));
            }
        });
        (proxy, port)
    }

    /// Serves one request.
    fn serve(&self, mut client: &TcpStream, s3_port: u16) -> io::Result<()> {
        let (mut input, mut head, mut body) = (BufReader::new(client), String::new(), Vec::new());
        while input.read_line(&mut head)? > 2 {}
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: "));
        input.take(length.map_or(0, |length| length.parse().unwrap())).read_to_end(&mut body)?;
        let error = |code| format!("HTTP/1.1 {code} No\r\ncontent-length: 0\r\n{CLOSE}");
        if self.refusals.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_ok() {
            return client.write_all(error(503).as_bytes());
        }
        if head.contains("delimiter=") && head.contains("prefix=console") {
            let length = CONSOLE_FOLDER.len();
            return write!(
                client,
                "HTTP/1.1 200 OK\r\ncontent-length: {length}\r\n{CLOSE}{CONSOLE_FOLDER}"
            );
        }
        let is_slow = self.is_slow.load(SeqCst);
        if is_slow && head.starts_with("PUT ") && head.contains("/parts/") {
            thread::sleep(Duration::from_secs(32));
        }
        let (mut s3, mut reply) = (TcpStream::connect(("127.0.0.1", s3_port))?, Vec::new());
        s3.write_all(&[format!("{}\r\n{CLOSE}", head.trim_end()).as_bytes(), &body].concat())?;
        s3.read_to_end(&mut reply)?;
        let mut uploaded = self.uploaded.lock().unwrap();
        let name = head.strip_prefix("PUT ").and_then(|rest| rest.split(' ').next());
        match name
            .is_some_and(|name| !is_slow && uploaded.insert(name.into()))
            .then(|| uploaded.len() % 2)
        {
            Some(0) => reply = error(500).into(),
            Some(_) => reply.clear(),
            None => {}
        }
        drop(uploaded);
        client.write_all(&reply)
    }

    fn points(&self) -> usize {
        self.uploaded.lock().unwrap().iter().filter(|name| name.contains("/points/")).count()
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        _ = self.server.kill();
        _ = self.server.wait();
    }
}

#[test]
#[ignore = "needs SeaweedFS; run ./test s3"]
fn a_backup_goes_to_s3_and_comes_back_unless_it_is_damaged() {
    let [old, new] = [(); 2].map(|()| TestCluster::on("single-node"));
    let s3 = Seaweed::start(&old.dir().join("seaweed"));
    let backup = |secret, to: &str| s3.run(&old, secret, &format!("backup --to s3://{to}"));
    let restore = |from: &str| s3.run(&new, SECRET, &format!("restore --from s3://games/{from}"));
    add_bulk(&old);
    assert!(backup("wrong", "games/monday/").unwrap_err().contains("nothing was changed"));
    assert!(backup(SECRET, "games/").unwrap_err().contains("not empty"));
    assert!(backup(SECRET, "/monday/").unwrap_err().contains("s3://BUCKET/PREFIX/"));
    backup(SECRET, "games/monday/").unwrap();
    assert!(backup(SECRET, "games/monday").unwrap_err().contains("exists already"));
    assert!(restore("mon/").unwrap_err().contains("s3://games/mon/manifest is missing"));

    backup(SECRET, "games/mon/").unwrap();
    s3.change("DELETE", "mon/parts/0002?recursive=true", "").unwrap();
    let refusal = restore("mon/").unwrap_err();
    assert!(refusal.contains("s3://games/mon/parts/0002/000000-"), "{refusal}");
    assert_eq!(new.insist(&new.names()[0], &["DBSIZE"]).int(), Some(0));

    restore("monday/").unwrap();
    assert_has_bulk(&new);
}

#[test]
#[ignore = "needs SeaweedFS; run ./test s3"]
fn following_and_restoring_ride_out_errors_and_lost_replies() {
    /// More than the S3 library's own repeats of one request.
    const OUTAGE: usize = 12;
    let [old, new] = [(); 2].map(|()| TestCluster::on("single-node"));
    let (s3, node) = (Seaweed::start(&old.dir().join("seaweed")), &old.names()[0]);
    let (proxy, port) = FailingProxy::start(s3.ports.base);
    add_bulk(&old);
    proxy.refusals.store(OUTAGE, SeqCst);
    let mut follower =
        Running::of(tool(&old, port, SECRET, "backup --to s3://games/now/ --follow"));
    follower.wait_until_it_says("until SIGINT");
    proxy.refusals.store(OUTAGE, SeqCst);
    eventually("the outage is over", || (proxy.refusals.load(SeqCst) == 0).then_some(()));
    let points = proxy.points();
    eventually("more points come", || (proxy.points() > points).then_some(()));
    assert!(old.insist(node, &["SET", "gold", "1"]).is_ok());
    follower.signal(libc::SIGTERM);
    follower.finish().unwrap();

    let mut restore = Running::of(tool(&new, port, SECRET, "restore --from s3://games/now/"));
    restore.wait_until_it_says("as it was at");
    proxy.refusals.store(OUTAGE, SeqCst);
    restore.finish().unwrap();
    assert_eq!(new.insist(node, &["GET", "gold"]).int(), Some(1));
    assert_has_bulk(&new);
}

/// Backs up two megabytes that do not compress.
fn back_up_through_proxy(to: &str, is_slow: bool) {
    let cluster = TestCluster::with(|options| onetrip_lab::UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 1)
    });
    let mut client = cluster.client(&cluster.names()[0]);
    let mut rng = SmallRng::seed_from_u64(1);
    for key in [b"a", b"b"] {
        let value = Vec::from_iter((&mut rng).random_iter::<u8>().take(1_000_000));
        assert!(client.call(&[&b"SET"[..], key, &value]).unwrap().is_ok());
    }
    let s3 = Seaweed::start(&cluster.dir().join("seaweed"));
    let (proxy, port) = FailingProxy::start(s3.ports.base);
    proxy.is_slow.store(is_slow, SeqCst);
    outcome(&mut tool(&cluster, port, SECRET, &format!("backup --to s3://games/{to}/"))).unwrap();
}

#[test]
#[ignore = "needs SeaweedFS; run ./test s3"]
fn a_slow_upload_is_not_given_up() {
    back_up_through_proxy("slow", true);
}

#[test]
#[ignore = "needs SeaweedFS; run ./test s3"]
fn a_folder_that_the_console_made_counts_as_empty() {
    back_up_through_proxy("console", false);
}

/// Without them no HTTPS endpoint is trusted. The tests build neither, so this reads the recipes.
#[test]
fn the_image_and_the_debian_package_bring_the_root_certificates() {
    let image = include_str!("../../../../Dockerfile").rsplit("\nFROM ").next().unwrap();
    let package = include_str!("../../../../scripts/build-deb");
    for (recipe, start) in [(image, "RUN apt-get"), (package, "Depends:")] {
        let brings_them = |line: &str| line.starts_with(start) && line.contains(" ca-certificates");
        assert!(recipe.lines().any(brings_them), "{recipe}");
    }
}
