//! Seeded orders of clean stops, starts and crashes, judged by whether a majority then serves.

use onetrip_sim::dice::Dice;
use onetrip_sim::scenario;

const SEEDS: u64 = 60;
const ONCE_FAILED: [u64; 11] = [67, 77, 101, 123, 389, 473, 481, 614, 904, 963, 1489];

struct Story {
    dice: Dice,
    /// In a random order. The first `minority` are the ones that go missing.
    nodes: Vec<usize>,
    minority: usize,
    script: String,
}

impl Story {
    fn new(seed: u64) -> Story {
        let mut dice = Dice::new(seed);
        let regions = dice.pick(&[3, 5]);
        let mut nodes = Vec::from_iter(0..regions);
        nodes.sort_by_cached_key(|_| dice.bits());
        let script =
            format!("cluster regions={regions} exits_hang_up=yes\nc0 append one to x\nwait 1s\n");
        Story { dice, nodes, minority: regions / 2, script }
    }

    fn act(&mut self, verb: &str, node: usize) {
        self.script += &format!("{verb} n{node}\n");
    }

    fn wait(&mut self, least_ms: u64, most_ms: u64) {
        self.script += &format!("wait {}ms\n", self.dice.spread(least_ms..=most_ms));
    }

    fn majority(&self) -> Vec<usize> {
        self.nodes[self.minority..].to_vec()
    }

    fn strike_minority(&mut self, verb: &str) {
        (0..self.minority).for_each(|at| self.act(verb, self.nodes[at]));
    }

    /// Ends with all of `nodes` running.
    fn shuffle(&mut self, nodes: &[usize], verbs: &[&str]) {
        let mut draining = Vec::new();
        for _ in 0..self.dice.between(1..=10) {
            let (verb, node) = (self.dice.pick(verbs), self.dice.pick(nodes));
            draining.extend((verb == "drain").then_some(node));
            self.act(verb, node);
            self.wait(20, 6_000);
        }
        draining.into_iter().for_each(|node| self.act("stop", node));
        self.wait(6_000, 6_000);
        for &node in nodes {
            self.act("start", node);
            self.wait(20, 4_000);
        }
    }
}

fn assert_serves(tell: impl Fn(&mut Story)) {
    let mut failures = Vec::from_iter((0..SEEDS).chain(ONCE_FAILED).filter_map(|seed| {
        let mut story = Story::new(seed);
        tell(&mut story);
        let client = story.nodes.last().unwrap();
        let script =
            format!("{}wait 6s\nc{client} append red to y\nwait 3s\n---\n\nend\n", story.script);
        let performance = scenario::perform(&script, false);
        let text = performance.text.split("\nend\n").next().unwrap();
        (performance.verdict.is_err() || !text.contains("append red to y -> length 1"))
            .then(|| format!("seed {seed}: {:?}\n{text}", performance.verdict))
    }));
    failures.sort_by_key(String::len);
    assert!(
        failures.is_empty(),
        "{} stories wait, such as:\n{}",
        failures.len(),
        failures[..failures.len().min(3)].join("\n")
    );
}

#[test]
fn clean_restarts_in_any_order_need_no_silent_region() {
    assert_serves(|story| {
        story.strike_minority("cut");
        story.wait(100, 5_000);
        story.shuffle(&story.majority(), &["stop", "stop", "drain", "start", "start"]);
    });
}

#[test]
fn a_region_that_crashes_during_a_stop_is_fenced() {
    assert_serves(|story| {
        story.act("drain", story.majority()[0]);
        story.wait(1, 3_000);
        story.strike_minority("kill");
        story.wait(2_500, 4_000);
        story.act("stop", story.majority()[0]);
        story.shuffle(&story.majority(), &["stop", "kill", "start", "start"]);
    });
}

#[test]
fn a_majority_that_stops_together_needs_only_one_of_it_back() {
    assert_serves(|story| {
        let first = story.majority()[0];
        story.strike_minority("drain");
        story.act("stop-leading", first);
        story.script += "until exit\n";
        let is_back_early = story.dice.chance(0.5);
        story.wait(20, 5_000);
        if is_back_early {
            story.act("start", first);
            story.wait(20, 2_000);
        }
        story.strike_minority("stop");
        story.wait(6_000, 6_000);
        story.act("start", first);
    });
}

#[test]
fn once_a_node_has_restarted_beside_a_silent_region_any_may_crash() {
    assert_serves(|story| {
        let first = story.majority()[0];
        story.strike_minority("cut");
        story.wait(100, 5_000);
        story.act("stop", first);
        story.wait(6_000, 6_000);
        story.act("start", first);
        story.wait(6_000, 6_000);
        story.shuffle(&story.majority(), &["stop", "kill", "start", "start"]);
    });
}

#[test]
fn a_stop_that_leaves_a_majority_fences_a_silent_region() {
    assert_serves(|story| {
        if story.minority > 1 {
            story.act("cut", story.nodes[0]);
            story.wait(3_000, 5_000);
            story.act("stop", story.nodes[1]);
            story.wait(3_000, 5_000);
            story.shuffle(&story.nodes.clone()[1..], &["kill", "start"]);
        }
    });
}
