//! After a random history, backups, restore points and salvages give what the cluster served.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::harness::{TestCluster, outcome};
use crate::restore_points::{Follower, run};
use crate::salvage::salvage;

const PLAYERS: usize = 8;
const STEPS: usize = 100;

fn single_node() -> TestCluster {
    TestCluster::with(|options| onetrip_lab::UpOptions {
        topology: Some("single-node".into()),
        ..options.set("shards", 2)
    })
}

struct History {
    cluster: TestCluster,
    random: StdRng,
    /// Commands that show all that the history may have left.
    looks: Vec<String>,
}

impl History {
    fn new(seed: u64) -> History {
        let looks = (0..PLAYERS).flat_map(|player| {
            [
                "GET P:gold",
                "PEXPIRETIME P:gold",
                "HGETALL P:items",
                "LRANGE P:mail 0 -1",
                "SCARD P:copy",
            ]
            .map(|look| look.replace(" P:", &format!(" {{{player}}}:")))
        });
        History {
            cluster: single_node(),
            random: StdRng::seed_from_u64(seed),
            looks: looks.collect(),
        }
    }

    fn call(&self, words: &[&str]) -> String {
        let reply = self.cluster.insist(&self.cluster.names()[0], words);
        assert!(!reply.is_error(""), "{words:?}: {reply}");
        reply.to_string().trim_matches('"').into()
    }

    fn step(&mut self) {
        let (player, id) = (self.random.random_range(0..PLAYERS), self.random.random::<u32>());
        let many = || (0..20_000).map(|member| format!(" {member}")).collect::<Vec<_>>();
        let lines = match self.random.random_range(0..40) {
            0 => vec!["FLUSHALL ASYNC".into()],
            1 => {
                let sha = self.call(&["SCRIPT", "LOAD", &format!("return {id}")]);
                return self.looks.push(format!("SCRIPT EXISTS {sha}"));
            }
            2 => {
                let add = |members: &[String]| format!("SADD {{{player}}}:all{}", members.concat());
                let copy = format!("COPY {{{player}}}:all {{{player}}}:copy REPLACE");
                many().chunks(2_000).map(add).chain([copy]).collect()
            }
            3..6 => vec![format!("PEXPIREAT {{{player}}}:gold 3200{id:010}")],
            6..9 => vec![format!("PEXPIRE {{{player}}}:items 1")],
            9..16 => vec![format!("HSET {{{player}}}:items {id} 1")],
            16..24 => vec![format!("LPUSH {{{player}}}:mail {id}")],
            24..28 => vec![format!("RPOPLPUSH {{{player}}}:mail {{0}}:mail")],
            _ => {
                self.looks.push(format!("ONCEUSED {id} {{{player}}}:gold"));
                vec![format!("ONCE {id} INCR {{{player}}}:gold")]
            }
        };
        lines.iter().for_each(|line: &String| _ = self.call(&Vec::from_iter(line.split(' '))));
    }

    fn play(&mut self) {
        (0..STEPS).for_each(|_| self.step());
    }

    fn tool(&self, args: &[&str]) {
        outcome(&mut self.cluster.tool(&self.cluster.names(), args)).unwrap();
    }

    fn look_at(&self, cluster: &TestCluster) -> Vec<(&String, String)> {
        let replies = run(cluster, &Vec::from_iter(self.looks.iter().map(String::as_str)));
        self.looks.iter().zip(replies).collect()
    }
}

#[test]
fn every_kind_of_backup_gives_what_the_cluster_served() {
    let mut history = History::new(1);
    history.play();
    history.tool(&["backup", "--to", "earlier"]);
    history.play();
    history.tool(&["restore", "--from", "earlier", "--replace"]);
    history.play();
    let follower = Follower::start(&history.cluster);
    history.play();
    follower.stop();
    history.tool(&["backup", "--to", "plain"]);
    let served = history.look_at(&history.cluster);
    let names = history.cluster.names();
    history.cluster.apply(onetrip_lab::Fault::kill(&names));
    salvage(&history.cluster, "salvaged", &[&names[0]]).unwrap();

    for name in ["plain", "game", "salvaged"] {
        let (restored, from) = (single_node(), history.cluster.dir().join(name));
        outcome(&mut restored.tool(&names, &["restore", "--from", from.to_str().unwrap()]))
            .unwrap();
        for (found, served) in history.look_at(&restored).iter().zip(&served) {
            assert_eq!(found, served, "in {name}");
        }
    }
}
