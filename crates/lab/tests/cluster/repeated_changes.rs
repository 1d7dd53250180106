//! The operator's tool repeats a change at the next node if its reply is lost.

use std::process::Command;

use onetrip_lab::UpOptions;
use onetrip_lab::process::binary;

use crate::deployment::{fails, run_with_input, succeeds};
use crate::harness::TestCluster;
use crate::relay::relay;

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
        let lossy = relay(node.clone(), move |request| request.contains(word));
        succeeds(run(args, &format!("{lossy},{node}")));
        fails(run(args, &node), "there is no");
    }
}
