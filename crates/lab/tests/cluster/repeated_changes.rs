//! The operator's tool repeats a change at the next node if its reply is lost.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use onetrip_lab::UpOptions;
use onetrip_lab::process::binary;

use crate::deployment::{fails, run_with_input, succeeds};
use crate::harness::TestCluster;

/// Copies until `from` ends or a chunk `is_lost`, and then closes both.
fn pass_on(mut from: &TcpStream, mut to: &TcpStream, is_lost: impl Fn(&str) -> bool) {
    let mut chunk = [0; 65536];
    while let Ok(bytes @ 1..) = from.read(&mut chunk)
        && !is_lost(&String::from_utf8_lossy(&chunk[..bytes]))
        && to.write_all(&chunk[..bytes]).is_ok()
    {}
    _ = [from, to].map(|stream| stream.shutdown(Shutdown::Both));
}

/// An address that leads to the node, but loses the reply to each request with that word.
fn losing_replies(node: String, word: &'static str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || {
        for tool in listener.incoming().flatten() {
            let (node, is_asked) = (TcpStream::connect(&node).unwrap(), AtomicBool::new(false));
            std::thread::scope(|scope| {
                scope.spawn(|| pass_on(&node, &tool, |_| is_asked.load(SeqCst)));
                pass_on(&tool, &node, |request| is_asked.fetch_or(request.contains(word), SeqCst));
            });
        }
    });
    address
}

#[test]
fn a_change_whose_reply_was_lost_succeeds_when_it_is_repeated() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        password: Some("sesame".into()),
        ..options
    });
    let node = cluster.node("local-1").resp;
    let run = |args: &str, at: &str| {
        let mut command = Command::new(binary("onetrip").unwrap());
        command.args(args.split(' ')).args(["--at", at]).env("ONETRIP_PASSWORD", "sesame");
        run_with_input(command, if args.contains("add") { b"password" } else { b"" })
    };
    succeeds(run("user add game --access read-only", &node));
    for (args, word) in [("user remove game", "CHANGE"), ("region rename local home", "RENAME")] {
        succeeds(run(args, &format!("{},{node}", losing_replies(node.clone(), word))));
        fails(run(args, &node), "there is no");
    }
}
