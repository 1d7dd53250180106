//! Times the index of ONCE tokens at the size of a full node: 45 million live tokens, over a few
//! shards or many.
//!
//!     cargo run --release --example token_index_cost

use onetrip_commands::Key;
use onetrip_commands::token::TokenId;
use onetrip_protocol::tokens::Index;

const LIVE: u64 = 45_000_000;
const IN_A_PACK: u64 = 400;
const LOOKUPS: u64 = 10_000_000;

fn id(number: u64) -> TokenId {
    TokenId::of(&Key::user(&number.to_le_bytes()))
}

/// This thread's processor time, which a busy machine disturbs less than the time that passes.
fn cpu_ns() -> u64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").expect("this is Linux");
    statistics.split(' ').next().and_then(|ns| ns.parse().ok()).expect("it starts with a number")
}

fn main() {
    for shards in [4, 32] {
        let mut indexes: Vec<_> = (0..shards).map(Index::new).collect();
        let pack_of = |number| number / shards / IN_A_PACK;
        let (started, mut most_bytes) = (cpu_ns(), 0);
        // Two lives, so that the second is a steady state.
        for number in 0..2 * LIVE {
            indexes[(number % shards) as usize].insert(id(number), pack_of(number));
            if number >= LIVE && number % (LIVE / 32) == 0 {
                most_bytes = indexes.iter().map(Index::bytes).sum::<usize>().max(most_bytes);
                indexes.iter_mut().for_each(|index| index.forget_below(pack_of(number - LIVE)));
            }
        }
        let insert_ns = (cpu_ns() - started) / (2 * LIVE);

        let started = cpu_ns();
        let fresh = 2 * LIVE..2 * LIVE + LOOKUPS;
        let reads: usize = fresh
            .map(|number| indexes[(number % shards) as usize].packs_of(id(number)).count())
            .sum();
        let lookup_ns = (cpu_ns() - started) / LOOKUPS;
        println!(
            "{shards} shards: at most {} MB, {insert_ns} ns to add a token, {lookup_ns} ns to \
             find that one is fresh; \
             {reads} of {LOOKUPS} fresh tokens needed a read",
            most_bytes / 1_000_000
        );
    }
}
