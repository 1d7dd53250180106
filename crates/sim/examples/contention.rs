//! How long trades wait under the load of [`onetrip_sim::contention`], in simulated time:
//! `cargo run --profile sim -p onetrip-sim --example contention [RUNS]`

use onetrip_commands::Executor;
use onetrip_sim::contention;

const THREADS: u64 = 8;

fn main() {
    let runs = std::env::args().nth(1).map_or(384, |runs| runs.parse().expect("RUNS is a number"));
    for clients in [4, 10] {
        let share = move |first: u64| {
            let (mut executor, seeds) =
                (Executor::default(), (first..runs).step_by(THREADS as usize));
            Vec::from_iter(seeds.flat_map(|seed| contention::run(seed, clients, &mut executor)))
        };
        let threads =
            Vec::from_iter((0..THREADS).map(|first| std::thread::spawn(move || share(first))));
        let mut times_us = Vec::from_iter(
            threads.into_iter().flat_map(|thread| thread.join().expect("no trade fails")),
        );
        times_us.sort_unstable();
        let [p50, p99, slowest] =
            [50, 99, 100].map(|at| times_us[(times_us.len() - 1) * at / 100] / 1000);
        let late = times_us.iter().filter(|&&us| us > 3_000_000).count();
        let sends = times_us.len();
        println!(
            "{clients} clients: {sends} sends, {late} over 3 s; p50 {p50}, p99 {p99}, slowest \
             {slowest} ms"
        );
    }
}
