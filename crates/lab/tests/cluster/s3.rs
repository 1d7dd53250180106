//! Backups in S3, which SeaweedFS serves on loopback.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::{Child, Command};

use onetrip_lab::local::Claim;
use onetrip_lab::process::spawn_tied;

use crate::backup_folders::{add_bulk, assert_has_bulk};
use crate::harness::{TestCluster, eventually, outcome};

const SECRET: &str = "a-secret-for-tests";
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

    /// The tool is given no other variables, so that it looks for credentials nowhere else.
    fn run(&self, cluster: &TestCluster, secret: &str, line: &str) -> Result<String, String> {
        let mut tool = cluster.tool(&cluster.names(), &Vec::from_iter(line.split(' ')));
        tool.env_clear().env("AWS_ENDPOINT_URL", format!("http://127.0.0.1:{}", self.ports.base));
        outcome(tool.env("AWS_ACCESS_KEY_ID", "studio").env("AWS_SECRET_ACCESS_KEY", secret))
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
