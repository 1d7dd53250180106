//! Restores that begin at once, on shards in memory that lose and delay commands.

use std::cell::RefCell;
use std::collections::BTreeMap;

use onetrip_commands::{Cell, Executor, Moment, Outcome};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const SHARDS: u16 = 3;

struct Cluster {
    executor: Executor,
    shards: Vec<BTreeMap<Cell, Bytes>>,
    dice: StdRng,
    /// Of each command.
    chance_of_failure: f64,
    /// These have not run, and may at any time.
    delayed: Vec<Command>,
    has_keys: bool,
    /// The restores may delete users' keys.
    is_replaced: bool,
}

impl Cluster {
    fn new(seed: u64, chance_of_failure: f64) -> RefCell<Cluster> {
        RefCell::new(Cluster {
            executor: Executor::default(),
            shards: vec![BTreeMap::new(); SHARDS.into()],
            dice: StdRng::seed_from_u64(seed),
            chance_of_failure,
            delayed: Vec::new(),
            has_keys: false,
            is_replaced: false,
        })
    }

    fn states(&self) -> Vec<GateState> {
        self.shards.iter().map(|cells| GateState::of(cells)).collect()
    }

    fn run(&mut self, command: &Command) -> Reply {
        let cells = &mut self.shards[usize::from(command.keys[0].shard(SHARDS))];
        if GateState::of(cells).turns_away(command) {
            return Reply::decode(&Gate::refusal());
        }
        let outcome = self.executor.execute(command, Default::default(), 0, cells);
        let Outcome::Done { reply, effects } = outcome else { panic!("nothing holds a key") };
        for (cell, value) in effects {
            match value {
                Some(value) => cells.insert(cell, value),
                None => cells.remove(&cell),
            };
        }
        self.has_keys |= !Gate::is_command(command);
        let states = self.states();
        let is_loading = |state: &GateState| matches!(state, GateState::Loading { .. });
        if states.iter().any(|it| is_loading(it) || it.is_incomplete() && !self.is_replaced) {
            assert!(states.iter().all(|state| state.is_shut()), "users are let in: {states:?}");
            assert!(self.is_replaced || !self.has_keys, "a user's key is behind the gates");
        }
        Reply::decode(&reply)
    }

    fn run_one_delayed(&mut self) {
        let at = self.dice.random_range(0..self.delayed.len());
        let command = self.delayed.swap_remove(at);
        self.run(&command);
    }
}

impl Runner for RefCell<Cluster> {
    async fn run_in_time(&self, command: Command, _: Sent) -> Result<Reply> {
        Ok(self.run_all(vec![command]).await?.remove(0))
    }

    async fn run_all(&self, commands: Vec<Command>) -> Result<Vec<Reply>> {
        let mut replies = Vec::new();
        for command in commands {
            let turns = 1 << self.borrow_mut().dice.random_range(0..5);
            for _ in 0..turns {
                tokio::task::yield_now().await;
            }
            let cluster = &mut *self.borrow_mut();
            if !cluster.delayed.is_empty() && cluster.dice.random_bool(0.2) {
                cluster.run_one_delayed();
            }
            if cluster.dice.random_bool(cluster.chance_of_failure) {
                cluster.delayed.push(command);
                replies.push(None);
            } else {
                replies.push(Some(cluster.run(&command)));
            }
        }
        replies.into_iter().collect::<Option<_>>().context("no answer")
    }
}

#[tokio::test]
async fn restores_that_fail_or_collide_never_leave_a_cluster_half_shut() {
    for seed in 0..2_000 {
        let user = Command::parse(&["SET", &format!("key{seed}"), "1"], Moment::default()).unwrap();
        let cluster = Cluster::new(seed, [0.0, 0.02, 0.1][seed as usize % 3]);
        let gates = Gates { runner: &cluster, shards: SHARDS, sent: Sent::own_work() };
        let twice = async |attempt| {
            _ = gates.begin(7, None, attempt).await;
            _ = gates.begin(7, None, attempt + 1).await;
        };
        let write = async {
            for _ in 0..seed % 500 {
                tokio::task::yield_now().await;
            }
            (seed % 2 == 0).then(|| cluster.borrow_mut().run(&user))
        };
        tokio::join!(twice(10), twice(20), twice(30), write);

        cluster.borrow_mut().chance_of_failure = 0.0;
        while !cluster.borrow().delayed.is_empty() {
            cluster.borrow_mut().run_one_delayed();
        }
        let begun = gates.begin(7, None, 40).await;
        let (states, has_keys) = (cluster.borrow().states(), cluster.borrow().has_keys);
        match begun {
            Ok(Begun::Write { restore, .. }) => {
                assert_eq!(states, [GateState::Loading { restore, file: 7 }; SHARDS as usize]);
            }
            _ => assert!(has_keys && !states.iter().any(|it| it.is_shut()), "{seed}: {states:?}"),
        }
    }
}

#[tokio::test]
async fn restores_that_replace_the_data_and_each_other_empty_no_shard_while_one_is_open() {
    for seed in 0..1_000 {
        let cluster = Cluster::new(seed, [0.0, 0.02, 0.1][seed as usize % 3]);
        cluster.borrow_mut().is_replaced = true;
        for key in 0..9 {
            let user = Command::parse(&["SET", &format!("key{key}"), "1"], Moment::default());
            cluster.borrow_mut().run(&user.unwrap());
        }
        let gates = Gates { runner: &cluster, shards: SHARDS, sent: Sent::own_work() };
        let replace = async |file, attempt| {
            let first_gate = cluster.borrow().states()[0];
            gates.begin(file, Some(first_gate), attempt).await
        };
        let twice = async |file, attempt| {
            _ = replace(file, attempt).await;
            _ = replace(file, attempt + 1).await;
        };
        tokio::join!(twice(7, 10), twice(7, 20), twice(8, 30));

        cluster.borrow_mut().chance_of_failure = 0.0;
        let mut attempts = 40..45;
        // An earlier attempt's delayed command may take the first gate just before this one does.
        let restore = loop {
            match replace(9, attempts.next().expect("it is overtaken for ever")).await {
                Ok(Begun::Write { restore, .. }) => break restore,
                other => assert!(other.is_err_and(|why| why.to_string().contains("another"))),
            }
        };
        while !cluster.borrow().delayed.is_empty() {
            cluster.borrow_mut().run_one_delayed();
        }
        let loading = GateState::Loading { restore, file: 9 };
        assert_eq!(cluster.borrow().states(), [loading; SHARDS as usize]);
        assert!(gates.are_empty().await.unwrap());
    }
}

#[tokio::test]
async fn a_late_request_to_replace_the_data_deletes_nothing() {
    let cluster = Cluster::new(0, 0.0);
    let gates = Gates { runner: &cluster, shards: SHARDS, sent: Sent::own_work() };
    let open = |shard| gates.gate(shard).change(GateState::Unused, GateState::Done { restore: 1 });
    gates.run_all_ok((0..SHARDS).map(open).collect()).await.unwrap();
    cluster.borrow_mut().run(&Command::parse(&["SET", "key", "1"], Moment::default()).unwrap());
    let late = gates.begin(7, Some(GateState::Unused), 2).await;
    assert_eq!(late.err().unwrap().to_string(), IS_RESTORED);
}

#[tokio::test]
async fn one_of_two_restores_at_once_goes_ahead() {
    for seed in 0..1_000 {
        let gates =
            Gates { runner: &Cluster::new(seed, 0.0), shards: SHARDS, sent: Sent::own_work() };
        let second = async {
            for _ in 0..seed % 100 {
                tokio::task::yield_now().await;
            }
            gates.begin(7, None, 2).await
        };
        let both: [_; 2] = tokio::join!(gates.begin(7, None, 1), second).into();
        assert!(both.iter().any(|begun| matches!(begun, Ok(Begun::Write { .. }))), "{seed}");
    }
}

#[tokio::test]
async fn a_restore_that_says_that_nothing_was_changed_has_left_no_gate_shut() {
    for seed in 0..2_000 {
        let user = Command::parse(&["SET", &format!("key{seed}"), "1"], Moment::default()).unwrap();
        let cluster = Cluster::new(seed, 0.05);
        let gates = Gates { runner: &cluster, shards: SHARDS, sent: Sent::own_work() };
        let write = async {
            for _ in 0..seed % 100 {
                tokio::task::yield_now().await;
            }
            cluster.borrow_mut().run(&user)
        };
        if tokio::join!(gates.begin(7, None, 1), write)
            .0
            .is_err_and(|why| why.to_string() == HAS_KEYS)
        {
            let states = cluster.borrow().states();
            assert!(!states.iter().any(|state| state.is_shut()), "{seed}: {states:?}");
        }
    }
}

#[tokio::test]
async fn a_repeat_of_a_restore_that_ran_to_its_end_says_so() {
    let cluster = Cluster::new(0, 0.0);
    let gates = Gates { runner: &cluster, shards: SHARDS, sent: Sent::own_work() };
    let open = |shard| gates.gate(shard).change(GateState::Unused, GateState::Done { restore: 1 });
    gates.run_all_ok((0..SHARDS).map(open).collect()).await.unwrap();
    cluster.borrow_mut().run(&Command::parse(&["SET", "key", "1"], Moment::default()).unwrap());
    assert_eq!(gates.begin(7, None, 2).await.err().unwrap().to_string(), IS_RESTORED);
}
