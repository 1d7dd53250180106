//! The operator's tool repeats a change at the next node if its reply is lost.

use std::process::{Command, Output};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use onetrip_lab::UpOptions;
use onetrip_lab::process::binary;

use crate::deployment::{fails, run_with_input, succeeds};
use crate::harness::TestCluster;
use crate::relay::relay;

fn run(args: &str, at: &str) -> Output {
    let mut command = Command::new(binary("onetrip").unwrap());
    command.args(args.split(' ')).args(["--at", at]).env("ONETRIP_PASSWORD", "sesame");
    run_with_input(command, if args.contains("add") { b"password" } else { b"" })
}

#[test]
fn a_change_whose_reply_was_lost_succeeds_when_it_is_repeated() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        password: Some("sesame".into()),
        ..options
    });
    let node = cluster.node("local-1").resp;
    succeeds(run("user add game --access read-only", &node));
    for (args, word) in [("user remove game", "CHANGE"), ("region rename local home", "RENAME")] {
        let lossy = relay(node.clone(), move |request| request.contains(word));
        succeeds(run(args, &format!("{lossy},{node}")));
        fails(run(args, &node), "there is no");
    }
}

#[test]
fn the_repeat_of_a_change_undoes_no_later_one() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("three-regions".into()),
        password: Some("sesame".into()),
        ..options
    });
    let node = cluster.node("eu-1").resp;
    let version = || cluster.status("eu-1").unwrap()["map_version"].as_u64().unwrap();
    for (first, word, later) in [
        ("node cordon eu-1 --no-wait", "CORDON", "node uncordon eu-1"),
        ("user add game --access read-only", "CHANGE", "user remove game"),
        ("config set once_ttl_s 700", "CHANGE", "config set once_ttl_s 9000"),
        ("region rename eu europe", "RENAME", "region rename europe eu"),
    ] {
        let (before, sends, direct) = (version(), AtomicUsize::new(0), node.clone());
        // The first send loses its reply, and the later change comes just ahead of the second.
        let lossy = relay(node.clone(), move |request| {
            let send = request.contains(word).then(|| sends.fetch_add(1, SeqCst));
            if send == Some(1) {
                succeeds(run(later, &direct));
            }
            send == Some(0)
        });
        fails(run(first, &format!("{lossy},{lossy}")), "may have been made");
        assert_eq!(version(), before + 2, "{first}");
    }
}

/// A repeat would also vouch for the starts that came after the operator's word.
#[test]
fn the_word_on_disks_is_not_repeated() {
    let cluster = TestCluster::with(|options| UpOptions {
        topology: Some("single-node".into()),
        password: Some("sesame".into()),
        ..options
    });
    let has_been_sent = AtomicBool::new(false);
    let lossy = relay(cluster.node("local-1").resp, move |request| {
        request.contains("TRUST-DISKS") && !has_been_sent.swap(true, SeqCst)
    });
    fails(run("trust-disks", &format!("{lossy},{lossy}")), "run this again");
}
