//! A node whose workers are stuck, as on a disk that hangs.

use onetrip_commands::{Command, Reply};
use onetrip_protocol::calendar::{Calendar, offset_ms};
use onetrip_protocol::node::{BootstrapConfig, Member, MemberState};

use super::*;
use crate::shards::shift::{Job, Shift};

fn start_clients(nodes: &[Arc<Shards>], peers: Vec<Peer>) {
    let member = |Peer { node: id, region, address, .. }| Member {
        id,
        name: id.to_string(),
        region,
        address,
        state: MemberState::Active,
    };
    let regions = (0..nodes.len()).map(|region| region.to_string()).collect();
    let bootstrap_nodes = peers.into_iter().map(member).collect();
    let map = Arc::new(BootstrapConfig { regions, shards: 1, bootstrap_nodes }.map(1));
    for shards in nodes {
        let clocks = shards.clock().read();
        let own_ms = offset_ms(clocks.wall_ms, clocks.mono_us);
        shards.clock().set_calendar(Calendar { date_ms: own_ms, own_ms, slept_ms: 0 }, 0);
        let settings = ClientSettings { give_up_after_us: 60_000_000, ..ClientSettings::default() };
        shards.start_client(&map, settings);
    }
}

#[tokio::test]
async fn a_node_whose_workers_are_stuck_still_runs_its_commands_through_the_others() {
    commands_run_after(|shards| shards.threads.stop()).await;
}

/// Here the threads that get stuck are those that serve the sockets.
#[tokio::test]
async fn a_busy_node_whose_threads_get_stuck_in_their_workers_keeps_its_sockets_going() {
    commands_run_after(|shards| {
        let (rounds, host) = (keep_in_rounds(shards), shards.host.clone());
        let (release, released) = mpsc::channel::<()>();
        thread::spawn(move || {
            // Each worker waits for its report at its next tick.
            let _reports = Vec::from_iter(host.reports.iter().map(Mutex::lock));
            _ = released.recv();
        });
        let last_round_us = || shards.host.sessions[0].lock().last_round_us;
        eventually(|| shards.host.clock.read().mono_us > last_round_us() + 1_000_000);
        (release, rounds)
    })
    .await;
}

/// The workers of the first node, which leads, are stuck until what `stick` returns is dropped.
async fn commands_run_after<T>(stick: impl FnOnce(&Arc<Shards>) -> T) {
    let dir = tempfile::tempdir().unwrap();
    let (nodes, peers) = start_three(dir.path());
    start_clients(&nodes, peers);
    let run = async |words: [&str; 2]| {
        let command = Command::parse(&words, onetrip_driver::moment()).unwrap();
        let pending =
            nodes[0].client().unwrap().submit_sent_at(command, onetrip_driver::Sent::own_work());
        let outcome = tokio::time::timeout(Duration::from_secs(90), pending).await;
        Reply::decode(&outcome.expect("it is answered").unwrap().reply)
    };
    hand_off(&nodes, 0);
    assert_eq!(run(["INCR", "gold"]).await, Reply::Int(1));

    for shards in &nodes {
        shards.set_surroundings(
            Geography::default(),
            vec![vec![0, 1, 2]],
            [].into(),
            Arc::default(),
        );
    }
    let stuck = stick(&nodes[0]);
    assert_eq!(run(["INCR", "gold"]).await, Reply::Int(2));
    assert_eq!(run(["GET", "gold"]).await, Reply::Bulk("2".into()));
    drop(stuck);
    nodes.iter().for_each(|shards| shards.stop());
}

#[test]
fn a_thread_that_gets_stuck_while_it_helps_another_holds_none_of_its_own_workers() {
    let dir = tempfile::tempdir().unwrap();
    let shards = start_empty(dir.path(), 0, 1, 2);
    shards.threads.stop();
    let (host, sessions) = (shards.host.clone(), &shards.host.sessions);
    let (jobs, others) = ([0, 1].map(|number| Job::new(&host, number)), sessions[1].lock());
    let before_us = sessions[0].lock().last_round_us;
    let as_first_of_two = move |mut member: onetrip_pacing::Member| {
        let mut shift = Shift::new(&host, &jobs);
        while let Some(mut seat) = member.take_seat() {
            seat.of = 2;
            shift.work_in_round(&member, None, seat);
            thread::park_timeout(Duration::from_millis(10));
        }
    };
    let crew = Crew::start(Arc::default(), 1, || {}, as_first_of_two).unwrap();
    eventually(|| sessions[0].try_lock().is_some_and(|it| it.last_round_us > before_us));
    drop(others);
    crew.stop();
    shards.stop();
}

#[test]
fn a_thread_that_gets_stuck_in_the_log_holds_up_no_socket_and_no_worker() {
    let dir = tempfile::tempdir().unwrap();
    let (shards, probed) = start(dir.path());
    let (rounds, hung_disk) = (keep_in_rounds(&shards), Arc::new(Mutex::new(())));
    let (hanging, (tell, is_stuck)) = (hung_disk.lock(), mpsc::channel());
    // The log's own thread writes until the log has proved quick, and these need no sync.
    eventually(|| {
        let (tell, hung_disk) = (tell.clone(), hung_disk.clone());
        shards.host.disk.queue_save(Vec::new(), Some(Default::default()), move || {
            let is_in_round = thread::current().name().unwrap().starts_with("shard-");
            tell.send(is_in_round).unwrap();
            is_in_round.then(|| drop(hung_disk.lock()));
        });
        is_stuck.recv().unwrap()
    });
    for ticket in 1..4 {
        probe(&shards, ticket);
        assert_eq!(probed.recv_timeout(Duration::from_secs(90)), Ok(ticket));
    }
    drop((hanging, rounds));
    shards.stop();
}
