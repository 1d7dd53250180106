//! A cluster as `onetrip init` makes it. `onetrip-transport` tests the peer port's refusals one by
//! one.

use std::fs::Permissions;
use std::io::Write;
use std::net::TcpStream;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::Duration;

use onetrip_client::{Client, Error, Options, Reply, Secret};
use onetrip_lab::cluster::id_to_confirm;
use onetrip_lab::process::{binary, spawn_tied, wait_for};
use onetrip_lab::{Fault, UpOptions};

use crate::Cluster;
use crate::wire::Wire;

fn onetrip(dir: &Path, args: &str) -> Output {
    let mut command = Command::new("timeout");
    command
        .arg("120")
        .arg(binary("onetrip").unwrap())
        .current_dir(dir)
        .args(args.split(' '))
        .output()
        .unwrap()
}

struct Server(Child);

impl Server {
    fn start(dir: &Path, name: &str) -> Server {
        let config = dir.join(name).join("onetrip.toml");
        let settings = "log_level = 'trace'\nworkers = 1\nio_threads = 1\nmemory_mb = 256\n";
        std::fs::write(&config, settings.to_owned() + &std::fs::read_to_string(&config).unwrap())
            .unwrap();
        let mut command = Command::new(binary("onetrip").unwrap());
        command.arg("serve").arg("--config").arg(config).stdout(Stdio::null());
        command.stderr(std::fs::File::create(dir.join(format!("{name}.log"))).unwrap());
        Server(spawn_tied(command).unwrap())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_made_by_init_lets_in_only_its_own() {
    let root = tempfile::tempdir().unwrap();
    // Addresses of our own, so that the usual ports are free on them.
    let host = |last: u8| {
        format!("127.{}.{}.{last}", 1 + std::process::id() / 250 % 250, std::process::id() % 250)
    };
    let init = |dir| {
        format!(
            "init --dir {dir} --shards 2 --data-dir data --bootstrap-within 0 --node a={} --node b={} --node c={}",
            host(1),
            host(2),
            host(3)
        )
    };
    assert!(onetrip(root.path(), &init("ours")).status.success());
    assert!(!onetrip(root.path(), &init("ours")).status.success(), "it must not overwrite keys");
    assert!(onetrip(root.path(), &init("theirs")).status.success());
    let (dir, at) = (&root.path().join("ours"), format!("{}:7001", host(1)));
    assert!(onetrip(dir, &format!("init --dir . --add a={}", host(4))).status.success());
    let _servers = ["a-1", "b-1", "c-1", "a-2"].map(|name| Server::start(dir, name));

    let tool = |args: &str, user: &str, ca: &str| {
        onetrip(
            dir,
            &format!(
                "{args} --at {at} --user {user} --password-file {user}.password --tls-ca {ca}"
            ),
        )
    };
    let refusal = String::from_utf8(tool("bootstrap", "admin", "ca.pem").stderr).unwrap();
    let bootstrap = format!("bootstrap --confirm {}", id_to_confirm(&refusal).unwrap());
    assert!(!tool(&bootstrap, "default", "ca.pem").status.success(), "only an admin may create it");
    assert!(tool(&bootstrap, "admin", "ca.pem").status.success());
    let serves = || Ok(tool("verify", "admin", "ca.pem").status.success().then_some(()));
    wait_for(Duration::from_secs(60), serves).unwrap().expect("the cluster never served");
    assert!(tool("status", "reader", "ca.pem").status.success());
    assert!(!tool("status", "reader", "../theirs/ca.pem").status.success());

    // Until it is let in, the newcomer says so on both its ports. Nothing listens at the first
    // address.
    let status = format!("status --at {}:7001,{}:7001 --tls-ca ca.pem", host(5), host(4));
    let why = "waits for `onetrip node add`";
    let says_why =
        || Ok(String::from_utf8_lossy(&onetrip(dir, &status).stderr).contains(why).then_some(()));
    wait_for(Duration::from_secs(60), says_why)
        .unwrap()
        .expect("the newcomer never said why it waits");
    let mut probe = TcpStream::connect(format!("{}:8001", host(4))).unwrap();
    probe.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    probe.write_all(b"GET /readyz HTTP/1.0\r\n\r\n").unwrap();
    let response = std::io::read_to_string(probe).unwrap();
    assert!(response.contains(" 503 ") && response.contains(why), "{response}");

    let add = format!("node add a-2 --region a --peer {}:9001", host(4));
    assert!(String::from_utf8_lossy(&tool(&add, "default", "ca.pem").stderr).contains("NOPERM"));
    assert!(tool(&add, "admin", "ca.pem").status.success());

    let password =
        |user: &str| std::fs::read_to_string(dir.join(format!("{user}.password"))).unwrap();
    let open = || Wire::open_with(&at, Some(&dir.join("ca.pem")));
    open().expect(&[
        (&format!("AUTH reader {}", password("reader")), "+OK"),
        ("MULTI", "+OK"),
        ("ONCE t EXEC", "-NOPERM"),
        ("PING", "+PONG"),
    ]);
    open().expect(&[
        ("GET k", "-NOAUTH"),
        ("HELLO 3", "-NOAUTH"),
        (&format!("AUTH {}", password("reader")), "-WRONGPASS"),
        ("ONETRIP STATUS", "-NOAUTH"),
        ("FEED NOW", "-NOAUTH"),
        (&format!("AUTH {}", password("default")), "+OK"),
        ("SET k v", "+OK"),
        ("FLUSHDB", "-NOPERM"),
        ("FLUSHALL", "-NOPERM"),
        ("KEYS *", "-NOPERM"),
        ("RESET", "+RESET"),
        ("GET k", "-NOAUTH"),
    ]);
    open().expect(&[
        (&format!("HELLO 3 AUTH reader {}", password("reader")), "%"),
        ("SET k w", "-NOPERM"),
        ("FEED NOW", "$feed1-"),
        ("ONCE t GET k", "-NOPERM"),
        ("EVAL \"return redis.call('DEL', KEYS[1])\" 1 k", "-NOPERM"),
        ("EVAL_RO \"return redis.call('DEL', KEYS[1])\" 1 k", "-ERR"),
        ("MULTI", "+OK"),
        ("DEL k", "-NOPERM"),
        ("EXEC", "-EXECABORT"),
        ("GET k", "$v"),
    ]);
    let mut plain = Wire::open(&at);
    plain.write(b"PING\r\n").unwrap();
    assert_eq!(plain.read(), None);

    let connect = |password: String, ca: &str| {
        let (login, tls_ca) = (Some(("reader".into(), Secret::new(password))), Some(dir.join(ca)));
        Client::connect(Options { login, tls_ca, ..Options::new([&at]) })
    };
    let tls_ca = Some(dir.join("ca.pem"));
    let at_peer_port = Options { tls_ca, ..Options::new([format!("{}:9001", host(1))]) };
    let refusal = Client::connect(at_peer_port).await.err().unwrap().to_string();
    assert!(refusal.contains("not the peer port"), "{refusal}");
    assert!(connect(password("admin"), "ca.pem").await.is_err());
    assert!(connect(password("reader"), "../theirs/ca.pem").await.is_err());
    let reader = connect(password("reader"), "ca.pem").await.unwrap();
    let deleted = reader.pipeline().call(&["DEL", "k"]).await;
    assert!(matches!(deleted, Err(Error::Invalid(why)) if why.starts_with("NOPERM")));
    assert_eq!(reader.pipeline().call(&["GET", "k"]).await, Ok(Reply::bulk("v")));

    let has_line = |log: &String| log.contains("turned a dialer away");
    let read = || Ok(Some(std::fs::read_to_string(dir.join("a-1.log"))?).filter(has_line));
    let log = wait_for(Duration::from_secs(60), read).unwrap().expect("the dialer is logged");
    assert!(["admin", "default", "reader"].iter().all(|user| !log.contains(&password(user))));
}

#[test]
fn a_lab_with_a_password_and_no_tls_rejoins_a_wiped_node() {
    let cluster = Cluster::start("three-regions", |options| UpOptions {
        password: Some("sesame".into()),
        ..options
    });
    let node = cluster.node(2);
    Wire::open(&node.resp).expect(&[
        ("SET k v", "-NOAUTH"),
        ("AUTH sesame", "+OK"),
        ("SET k v", "+OK"),
    ]);
    cluster.fault(Fault::wipe([&node.name])).unwrap();
    cluster.fault(Fault::start([&node.name])).unwrap();
    let read = || {
        let reply =
            cluster.connect(&node.name).and_then(|mut client| Ok(client.call(&["GET", "k"])?));
        // A node that is still starting says so, and that is no answer yet.
        Ok(reply
            .inspect(|reply| eprintln!("{reply}"))
            .ok()
            .filter(|reply| !reply.is_error("TRYAGAIN")))
    };
    assert_eq!(wait_for(Duration::from_secs(60), read).unwrap().unwrap().bytes(), Some(&b"v"[..]));
}

#[test]
fn only_its_owner_may_read_a_data_folder() {
    let cluster = Cluster::start("single-node", |options| options);
    let node = cluster.node(0);
    cluster.fault(Fault::kill([&node.name])).unwrap();
    std::fs::set_permissions(&node.data, Permissions::from_mode(0o755)).unwrap();
    cluster.fault(Fault::start([&node.name])).unwrap();
    let is_serving = || Ok(Wire::open(&node.resp).call(&["PING"]).text.eq("+PONG").then_some(()));
    wait_for(Duration::from_secs(120), is_serving).unwrap().unwrap();
    for path in ["", "log", "store", "store/CURRENT"].map(|name| node.data.join(name)) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn strangers_who_are_turned_away_do_not_fill_the_log() {
    let cluster = Cluster::start("single-node", |options| options);
    let (node, began) = (cluster.node(0), std::time::Instant::now());
    let mut strangers = Vec::from_iter((0..200).map(|_| TcpStream::connect(&node.peer).unwrap()));
    strangers.iter_mut().for_each(|it| _ = it.write_all(b"1TRP\0\0\xff\0garbage!garbage!"));
    strangers.iter().for_each(|it| _ = it.peek(&mut [0]));
    let most = 20 * (2 + began.elapsed().as_secs() / 10);
    // The log is whole only once the node has ended.
    cluster.fault(Fault::term([&node.name])).unwrap();
    let log = std::fs::read_to_string(&node.log).unwrap();
    let lines = log.matches("turned a dialer away").count() as u64;
    assert!((1..=most).contains(&lines), "{lines} warnings");
}
