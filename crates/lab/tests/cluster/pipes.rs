//! Passwords, certificates and configs that come from pipes, as from a store of secrets.

use std::fs;
use std::io::Write;
use std::process::Command;

use onetrip_lab::check::nemesis::disks;

use crate::deployment::{Deployment, succeeds};

/// A named pipe that gives the file's text once. To open it again would block for ever.
fn pipe_of(cluster: &Deployment, file: &str, name: &str) {
    let (path, text) = (cluster.path(name), cluster.read(file));
    _ = fs::remove_file(&path);
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    std::thread::spawn(move || fs::write(path, text));
}

#[test]
fn the_tool_takes_its_password_and_its_authority_from_pipes() {
    let cluster = Deployment::start();
    for command in ["backup --to monday/", "restore --from monday/ --replace"] {
        pipe_of(&cluster, "ca.pem", "ca.pipe");
        let login = "--user admin --password-file /dev/stdin --tls-ca ca.pipe";
        let line = format!("{command} --at {} {login}", cluster.address("a-1", 7001));
        succeeds(cluster.offline(&line, cluster.read("admin.password").as_bytes()));
    }
}

#[test]
fn a_node_whose_config_and_certificates_were_pipes_reloads_and_restarts_by_itself() {
    let mut cluster = Deployment::start();
    cluster.kill("c-1");
    // This makes it set its data aside, and start again.
    let data = cluster.path("c-1/data/c-1");
    fs::write(data.join("node"), "noise").unwrap();
    let mut config = cluster.read("c-1/onetrip.toml").replace("\"data/", "\"c-1/data/");
    for file in ["ca.pem", "node.pem", "node.key"] {
        pipe_of(&cluster, &format!("c-1/{file}"), &format!("{file}.pipe"));
        config = config.replace(&format!("\"{file}\""), &format!("\"{file}.pipe\""));
    }
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(config.as_bytes()).unwrap();
    drop(writer);
    cluster.serve_from("c-1", "/dev/stdin", |command| _ = command.stdin(reader));
    succeeds(cluster.tool("c-1", "status --wait 120"));
    assert!(disks::take_set_aside(&data));
    cluster.hang_up("c-1", "reloaded the certificates");
}
