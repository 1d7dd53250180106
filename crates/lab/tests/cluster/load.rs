//! Players in every region who each count upwards under ONCE, and so know what every reply must be.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::thread;

use onetrip_lab::Node;
use onetrip_lab::resp::Client;

use crate::harness::{TestCluster, eventually, is_unsettled};

const PLAYERS_PER_NODE: usize = 4;

pub struct Load {
    nodes: Vec<Node>,
    counts: Vec<AtomicI64>,
    over: AtomicBool,
}

/// Tells `story` under load. Then the cluster must settle, with every write there exactly once.
pub fn under_load(cluster: &TestCluster, story: impl FnOnce(&Load)) {
    let nodes = cluster.cluster().unwrap().nodes;
    let counts = (0..nodes.len() * PLAYERS_PER_NODE).map(|_| AtomicI64::new(0)).collect();
    let load = &Load { nodes, counts, over: AtomicBool::new(false) };
    thread::scope(|scope| {
        let _ending = Ending(&load.over);
        for player in 0..load.counts.len() {
            scope.spawn(move || load.play(player));
        }
        load.wait_for_progress();
        story(load);
        load.wait_for_progress();
    });
    let node = onetrip_lab::check::health::running(cluster).unwrap().remove(0);
    for (player, count) in load.counts.iter().enumerate() {
        assert_eq!(
            cluster.insist(&node.name, &["GET", &key(player)]).int(),
            Some(count.load(Relaxed))
        );
    }
    cluster.assert_settles();
}

/// Ends the load even if the story panics.
pub struct Ending<'a>(pub &'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn key(player: usize) -> String {
    format!("{{player{player}}}:count")
}

impl Load {
    /// Waits until every player has had writes acknowledged that were sent from now on.
    pub fn wait_for_progress(&self) {
        let goals: Vec<i64> = self.counts.iter().map(|count| count.load(Relaxed) + 3).collect();
        eventually("every player's writes are acknowledged", || {
            self.counts
                .iter()
                .zip(&goals)
                .all(|(count, goal)| count.load(Relaxed) >= *goal)
                .then_some(())
        });
    }

    fn play(&self, player: usize) {
        let mut gateways = self.nodes.iter().cycle().skip(player);
        let mut client = None;
        for count in (1..).take_while(|_| !self.over.load(Relaxed)) {
            let command = ["ONCE".into(), format!("{player}:{count}"), "INCR".into(), key(player)];
            let reply = eventually("a retried write is answered", || {
                let mut line =
                    client.take().or_else(|| Client::connect(&gateways.next()?.resp).ok())?;
                let reply = line.call(&command).ok().filter(|reply| !is_unsettled(reply))?;
                client = Some(line);
                Some(reply)
            });
            assert_eq!(reply.int(), Some(count), "player {player} got {reply}");
            self.counts[player].store(count, Relaxed);
        }
    }
}
