//! Nodes whose standard error is not read.

use std::io::{BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::net::TcpListener;
use std::os::fd::AsRawFd;

use crate::deployment::{Deployment, succeeds};
use crate::harness::eventually;
use crate::membership::try_get;

/// As when its reader has been stuck for a while.
fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    // SAFETY: it takes only integers.
    let bytes = unsafe { libc::fcntl(writer.as_raw_fd(), libc::F_GETPIPE_SZ) };
    writer.write_all(&vec![b'\n'; bytes as usize]).unwrap();
    (reader, writer)
}

fn start_with_stderr(stderr: PipeWriter) -> Deployment {
    let mut cluster = Deployment::init();
    cluster.serve_with("a-1", |command| _ = command.stderr(stderr));
    ["b-1", "c-1"].iter().for_each(|node| cluster.serve(node));
    succeeds(cluster.create("a-1", "bootstrap"));
    cluster.wait_until_whole();
    cluster
}

#[test]
fn a_node_whose_log_is_stuck_starts_serves_and_stops() {
    let (_unread, writer) = full_pipe();
    let mut cluster = start_with_stderr(writer.try_clone().unwrap());
    cluster.kill("c-1");
    succeeds(cluster.tool_as("admin", "a-1", "user add game --access read-write", b"sesame"));
    cluster.signal("a-1", libc::SIGTERM);
    assert!(cluster.wait_for_end("a-1").success());

    let _squatter = TcpListener::bind(cluster.address("c-1", 7001)).unwrap();
    cluster.serve_with("c-1", |command| _ = command.stderr(writer));
    assert_eq!(cluster.wait_for_end("c-1").code(), Some(1));
}

#[test]
fn a_log_that_is_read_again_goes_on_to_the_last_words() {
    let (reader, writer) = full_pipe();
    let mut cluster = start_with_stderr(writer);
    let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.contains("starting")));
    cluster.signal("a-1", libc::SIGTERM);
    assert!(lines.any(|line| line.ends_with(" stopped")));
    assert!(cluster.wait_for_end("a-1").success());
}

#[test]
fn lines_for_a_closed_pipe_are_counted() {
    let cluster = start_with_stderr(std::io::pipe().unwrap().1);
    eventually("the metric has risen", || {
        let page = try_get(&cluster.address("a-1", 8001), "/metrics").ok()?;
        let count = page.split_once("\nonetrip_stderr_dropped_lines_total ").unwrap().1;
        (!count.starts_with('0')).then_some(())
    });
}
