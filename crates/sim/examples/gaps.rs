//! Prints for how long each kind of fault, and its end, keep healthy regions from writing.
//!
//!     cargo run --profile sim -p onetrip-sim --example gaps SEEDS
//!     cargo run --profile sim -p onetrip-sim --example gaps SEED FAULT      # every step of one

use onetrip_commands::Executor;
use onetrip_sim::gaps::{Fault, measure};

fn row(fault: Fault, seeds: u64) -> String {
    let mut executor = Executor::default();
    let runs: Vec<_> = (0..seeds).map(|seed| measure(seed, fault, &mut executor, false)).collect();
    let mut row = format!("{:16}", format!("{fault:?}"));
    for is_during in [true, false] {
        let gaps_us = runs.iter().map(|it| if is_during { it.during_us } else { it.after_us });
        let mut gaps: Vec<_> = gaps_us.map(|gap_us| gap_us / 1000).zip(0..seeds).collect();
        gaps.sort_unstable();
        let [median, p99, (most, seed)] = [50, 99, 100].map(|it| gaps[(gaps.len() - 1) * it / 100]);
        row += &format!("{:>10}{:>7}{most:>7}{seed:>7}", median.0, p99.0);
    }
    row
}

fn main() {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let number = words.first().map_or(100, |word| word.parse().expect("a number"));
    if let Some(name) = words.get(1) {
        let fault = Fault::ALL.into_iter().find(|fault| format!("{fault:?}") == *name);
        let run = measure(number, fault.expect("a fault's name"), &mut Executor::default(), true);
        return print!("{}", run.trace.unwrap_or_default());
    }
    println!("{:16}{:>31}{:>31}", "ms", "during the fault", "after it");
    println!("{:16}{}", "", "    median    p99   most   seed".repeat(2));
    std::thread::scope(|scope| {
        let rows = Fault::ALL.map(|fault| scope.spawn(move || row(fault, number)));
        rows.into_iter().for_each(|row| println!("{}", row.join().expect("no promise is broken")));
    });
}
