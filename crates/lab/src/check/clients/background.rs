//! Unrecorded bulk writes. They fill logs, so that there are compactions, snapshots and backlogs to
//! break.

use std::io;
use std::thread::sleep;
use std::time::Duration;

use rand::prelude::*;

use super::World;
use crate::resp::Client;

const KEYS_PER_REGION: u32 = 4000;
const VALUE_BYTES: usize = 750;
const BATCHES_PER_SECOND: u64 = 20;
/// Replies are collected this many batches late, so that the rate does not depend on latency.
const BATCHES_IN_FLIGHT: u64 = 10;

pub fn write(world: &World, region: &str, per_second: u64, mut rng: StdRng) {
    while !world.is_over() {
        // The nemesis breaks connections all the time.
        if write_on_one_connection(world, region, per_second.div_ceil(BATCHES_PER_SECOND), &mut rng)
            .is_err()
        {
            sleep(Duration::from_millis(200));
        }
    }
}

fn write_on_one_connection(
    world: &World,
    region: &str,
    batch: u64,
    rng: &mut StdRng,
) -> io::Result<()> {
    let mut client = Client::connect(&world.any_gateway(region, rng).resp)?;
    client.set_timeout(Duration::from_secs(3))?;
    let mut value = [0; VALUE_BYTES];
    for number in (0..).take_while(|_| !world.is_over()) {
        for _ in 0..batch {
            rng.fill_bytes(&mut value);
            let key = format!("crowd:{region}:{}", rng.random_range(0..KEYS_PER_REGION));
            client.send(&[b"SET".as_slice(), key.as_bytes(), &value]);
        }
        client.flush()?;
        if number >= BATCHES_IN_FLIGHT {
            (0..batch).try_for_each(|_| client.receive().map(drop))?;
        }
        sleep(Duration::from_millis(1000 / BATCHES_PER_SECOND));
    }
    Ok(())
}
