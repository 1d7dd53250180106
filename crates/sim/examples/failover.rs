//! Times changes of leader in the simulator, with default settings. `journal/failover.md` uses it
//! to weigh each shortcut.
//!
//!     cargo run --profile sim -p onetrip-sim --example failover [SEEDS]
//!
//! Each of five regions writes 100 times a second. For each way to lose the leader, this prints
//! the mean and the 99th percentile, over the seeds, of two times: until another replica leads and
//! has committed its barrier, and of the slowest write. The simulator charges nothing for
//! processors or bandwidth, so these are the costs of timeouts and round trips alone.

use onetrip_commands::{Command, Executor, Moment};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::replica::Status;
use onetrip_sim::dice::Dice;
use onetrip_sim::lasting::Lasting;
use onetrip_sim::setup::Setup;
use onetrip_sim::world::{Filter, Host, Hosts, Kind, Notice, World};

const REGIONS: usize = 5;
const WRITE_EVERY_US: u64 = 10_000;
const BACKLOG_US: u64 = 400_000;
const GIVE_UP_US: u64 = 60_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    /// The leader's node is asked to stop, and hands off.
    Leaves,
    /// The same, while entries take [`BACKLOG_US`] longer than other messages.
    LeavesWithBacklog,
    /// Its process dies, and its links close.
    Killed,
    /// The same, with [`BACKLOG_US`] of entries still on their way.
    KilledWithBacklog,
    /// It is killed, and another node's disk hangs at that moment.
    KilledBesideHungDisk,
    /// Its machine loses power, so no link closes.
    Silenced,
    /// The same, when its pulses have been too uneven to go by.
    SilencedAfterJitter,
}

struct Run<'a> {
    world: World<'a>,
    /// By ticket: when the write was sent, until it is answered.
    unanswered: Vec<Option<u64>>,
    slowest_us: u64,
}

impl Run<'_> {
    /// Sends one write from each region, and waits until the next are due.
    fn step(&mut self) {
        let world = &mut self.world;
        for gateway in 0..REGIONS {
            let ticket = self.unanswered.len();
            let key = format!("{{player{}}}", ticket % (40 * REGIONS));
            let moment = Moment { now_ms: world.gateway_clock_ms(gateway), seed: 0 };
            let command = Command::parse(&["SET", &key, "v"], moment).expect("it is valid");
            world.submit(gateway, ticket as u64, command, ticket);
            self.unanswered.push(Some(world.env.now_us));
        }
        let until_us = world.env.now_us + WRITE_EVERY_US;
        while world.env.now_us < until_us {
            world.run_until(until_us);
            for notice in std::mem::take(&mut world.env.notices) {
                match notice {
                    Notice::Answered(ticket, _) => {
                        let sent_us = self.unanswered[ticket].take().expect("one answer each");
                        self.slowest_us = self.slowest_us.max(world.env.now_us - sent_us);
                    }
                    Notice::Broken(violation) => panic!("{violation}"),
                    _ => {}
                }
            }
        }
    }

    fn lose(&mut self, leader: NodeId, loss: Loss, dice: &mut Dice) {
        if matches!(loss, Loss::LeavesWithBacklog | Loss::KilledWithBacklog) {
            self.world.env.network.append_delay_us = BACKLOG_US;
            (0..2 * BACKLOG_US / WRITE_EVERY_US).for_each(|_| self.step());
        }
        if matches!(loss, Loss::Leaves | Loss::LeavesWithBacklog) {
            self.world.ask_to_stop(leader);
            // A real server stays for some round trips more. The simulated one would exit at once.
            let process = self.world.machines[usize::from(leader)].process.as_mut();
            process.expect("it leads").stop_by_us = None;
            return;
        }
        // What a leader has queued for a link dies with it, so the followers' logs end in
        // different places.
        let only = |node| Hosts::from_iter([Host::Node(node)]);
        let mut followers: Vec<_> = (0..REGIONS as NodeId).filter(|&node| node != leader).collect();
        let hung = dice.pick(&followers);
        while !followers.is_empty() {
            let follower = followers.swap_remove(dice.below(followers.len()));
            let filter = Filter::losing(&[Kind::Append], only(leader), only(follower));
            self.world.env.network.add_filter(filter);
            (0..dice.below(2)).for_each(|_| self.step());
        }
        self.world.env.network.append_delay_us = 0;
        Lasting::Dead(leader).begin(&mut self.world);
        match loss {
            Loss::Silenced => self.world.miss_pulses(leader, None),
            Loss::SilencedAfterJitter => {}
            _ => self.world.hang_up(leader),
        }
        if loss == Loss::KilledBesideHungDisk {
            Lasting::HungLog(hung).begin(&mut self.world);
        }
    }
}

/// The time until another replica serves, and the slowest write's.
fn measure(seed: u64, loss: Loss, is_reference: bool, executor: &mut Executor) -> [u64; 2] {
    let (mut dice, mut setup) = (Dice::new(seed), Setup::calm(REGIONS));
    if !is_reference {
        for (a, b) in (0..REGIONS).flat_map(|a| (0..a).map(move |b| (a, b))) {
            setup.rtt_ms[a][b] = dice.between(20..=250);
            setup.rtt_ms[b][a] = setup.rtt_ms[a][b];
        }
        setup.clock_drift = 10;
    }
    let mut world = World::new(&setup, dice.fork(), executor, false);
    world.run_until(8_000_000 + dice.between(0..=500_000));
    let mut run = Run { world, unanswered: Vec::new(), slowest_us: 0 };
    (0..150).for_each(|_| run.step());
    let old_leader = loop {
        match run.world.leader(0) {
            Some((node, status)) if status.settled => break node,
            _ => run.step(),
        }
    };
    run.slowest_us = 0;
    run.lose(old_leader, loss, &mut dice);

    let lost_us = run.world.env.now_us;
    let is_replaced = |(node, status): (NodeId, Status)| node != old_leader && status.serving;
    while !run.world.leader(0).is_some_and(is_replaced) {
        assert!(run.world.env.now_us < lost_us + GIVE_UP_US, "seed {seed}: no leader");
        // A leader may put off its handoff for as long as its log lags.
        if run.world.env.now_us > lost_us + 5 * BACKLOG_US {
            run.world.env.network.append_delay_us = 0;
        }
        run.step();
    }
    let (serves_us, sent) = (run.world.env.now_us - lost_us, run.unanswered.len());
    while run.unanswered[..sent].iter().any(Option::is_some) {
        run.step();
    }
    // A leader in the wrong region hands off a little later, which writes notice too.
    (0..200).for_each(|_| run.step());
    [serves_us, run.slowest_us]
}

fn main() {
    use Loss::*;
    let seeds = std::env::args().nth(1).map_or(300, |word| word.parse().expect("a number"));
    let mut executor = Executor::default();
    println!("{:32}{:>20}{:>20}", "ms, mean and p99", "until it serves", "slowest write");
    for (is_reference, distances) in [(true, "reference"), (false, "random")] {
        for loss in [
            Leaves,
            LeavesWithBacklog,
            Killed,
            KilledWithBacklog,
            KilledBesideHungDisk,
            Silenced,
            SilencedAfterJitter,
        ] {
            let runs = (0..seeds).map(|seed| measure(seed, loss, is_reference, &mut executor));
            let runs: Vec<_> = runs.collect();
            print!("{distances:10}{:22}", format!("{loss:?}"));
            for column in 0..2 {
                let mut times_ms: Vec<_> = runs.iter().map(|run| run[column] / 1_000).collect();
                times_ms.sort_unstable();
                let mean_ms = times_ms.iter().sum::<u64>() / seeds;
                print!("{mean_ms:>13}{:>7}", times_ms[times_ms.len() * 99 / 100]);
            }
            println!();
        }
    }
}
