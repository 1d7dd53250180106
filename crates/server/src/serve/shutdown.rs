//! Stops a node without making any write wait for an election.
//!
//! The node says in its heartbeats that it is leaving. Its leaders then hand off their shards, and
//! the other leaders stop naming it as a witness. It goes on serving until both have happened.

use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_protocol::ids::{Regions, majority};
use onetrip_protocol::lease::HONOURED_US;
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::settings::LocalReads;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;

use super::fail_stop::exit_now;
use crate::node::{Event, Server};

/// Beyond this, stopping at the cost of an election is better than not stopping.
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(8);
/// Slow commands are waited for until this long after the signal.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(8);
const POLL: Duration = Duration::from_millis(20);
/// News of leaving goes out, a leader commits new witnesses, and clients hear of them.
const ROUND_TRIPS_TO_RENAME_WITNESSES: u32 = 3;
/// Peers that are silent must not keep the node from stopping.
const CONSENT_TIMEOUT: Duration = Duration::from_secs(3);
/// Nor may its last writes, once one has taken this long.
const HUNG_AFTER: Duration = Duration::from_secs(20);
/// A node that is still starting has nothing to hand off, and waits only this long for its disk.
const STUCK_START_TIMEOUT: Duration = Duration::from_secs(8);
/// For a thread that only waits. With a size of its own it starts whatever `RUST_MIN_STACK` says,
/// by which a test makes the disk's first thread fail.
pub const SMALL_STACK_BYTES: usize = 1 << 20;

/// Ends the process at a second signal, or at the first if the node is stuck before it has
/// `started`.
///
/// It has a thread of its own, since the main one waits for the disk as it opens and closes it.
pub fn enforce_signals(started: oneshot::Receiver<()>) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut terminate, mut interrupt) = {
        let _inside = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    let wait = async move {
        let mut next_signal =
            async || tokio::select! { _ = terminate.recv() => {}, _ = interrupt.recv() => {} };
        next_signal().await;
        tokio::select! {
            () = next_signal() => {}
            Err(_) = tokio::time::timeout(STUCK_START_TIMEOUT, started) => {}
        }
        exit_now(0)
    };
    let thread = std::thread::Builder::new().name("signals".into());
    thread.stack_size(SMALL_STACK_BYTES).spawn(move || runtime.block_on(wait))?;
    Ok(())
}

/// Call once the node is stopping. It then ends as at a second signal if its disk hangs.
pub fn end_if_disk_hangs(server: Arc<Server>) {
    let watch = move || {
        while server.disk.stuck_for() < HUNG_AFTER {
            std::thread::sleep(POLL);
        }
        tracing::warn!("the disk hangs; stopping without its last writes");
        exit_now(0)
    };
    if let Err(error) = std::thread::Builder::new().spawn(watch) {
        tracing::warn!(%error, "cannot watch the disk; if this stop hangs, send a second signal");
    }
}

/// Tells the cluster that this node is going, and waits until it leads and witnesses nothing.
pub async fn hand_off(server: &Server) {
    server.notify_surely(|| Event::Leave).await;
    let began = Instant::now();
    let mut last_led = began;
    // Commits wait for a replica that holds a read lease, until that has lapsed.
    let leases_last = match server.cluster_config().settings.local_reads {
        LocalReads::Off => Duration::ZERO,
        _ => Duration::from_micros(HONOURED_US) + server.node_state().longest_round_trip(),
    };
    while began.elapsed() < HANDOFF_TIMEOUT {
        tokio::time::sleep(POLL).await;
        let (node_state, statuses) = (server.node_state(), server.shards.statuses());
        let staying = |node| {
            node != server.id && node_state.up.contains(&node) && node_state.health.can_work(node)
        };
        // When the whole cluster is being stopped there is nobody to hand off to.
        let mut going_on = statuses.iter().map(|replica| &replica.status).filter(|status| {
            let heirs = status.voters.iter().filter(|voter| staying(voter.node()));
            heirs.map(|voter| voter.region()).collect::<Regions>().len()
                >= majority(server.config.regions.len())
        });
        if going_on.clone().next().is_none() {
            return;
        }
        if going_on.any(|status| status.is_leader) {
            last_led = Instant::now();
        } else if last_led.elapsed()
            >= node_state.longest_round_trip() * ROUND_TRIPS_TO_RENAME_WITNESSES
            && began.elapsed() >= leases_last
        {
            return;
        }
    }
    tracing::warn!("could not hand off every shard; they will hold elections");
}

/// Whether there is time left, and a majority that could answer the commands under way.
pub fn may_yet_answer(server: &Server, told_at: Instant) -> bool {
    let state = server.node_state();
    let has_majority = |map: &ClusterMap| {
        map.is_majority(map.present().map(|it| it.id).filter(|id| state.up.contains(id)))
    };
    told_at.elapsed() < DRAIN_TIMEOUT && state.map.as_deref().is_some_and(has_majority)
}

/// Stops the replicas, once the nodes that stay could let them back in, and leaves a note. Only
/// [`end_if_disk_hangs`] limits the wait for the disk.
pub async fn stop_replicas(server: &Server) {
    let heard = async {
        while !server.ask_driver(Event::MayStop).await {
            tokio::time::sleep(POLL).await;
        }
    };
    let is_heard = tokio::time::timeout(CONSENT_TIMEOUT, heard).await.is_ok();
    tracing::info!("closing the log and the store");
    server.shards.stop();
    if is_heard {
        server.ask_driver(Event::Stopped).await;
    }
    // There may have been nothing to write, and a stop on a hung disk must not pass for clean.
    server.disk.wait_until_it_answers();
}
