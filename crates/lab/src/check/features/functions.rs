//! Once a change of a library has been answered, no call runs the old code.
//!
//! Each version's number is then written to a key, and the function returns its own with that
//! key's.

use std::time::Duration;

use anyhow::{Context, Result};

use super::{Player, Promise, call, require};

/// Each change closes the fast path for a moment, and the other clients are there to test that.
const BETWEEN_CHANGES: Duration = Duration::from_secs(2);

pub fn play(player: &mut Player) -> Result<()> {
    player.play_beside(keep_calling, replace)
}

/// Versions are numbered by the time.
fn replace(player: &mut Player) -> Result<()> {
    let version = player.world.clock.now().to_string();
    let library = format!(
        "#!lua name=versions\nredis.register_function('version', function(keys) \
         return {{{version}, redis.call('INCRBY', keys[1], 0)}} end)"
    );
    let (mut client, timeout) = (player.connect()?, player.world.request_timeout());
    client.set_timeout(timeout)?;
    let changing = player.world.locks_shards.lock();
    let loaded = call(&mut client, &["FUNCTION", "LOAD", "REPLACE", &library]);
    let written = loaded.is_ok().then(|| call(&mut client, &["SET", &player.tag, &version]));
    drop(changing);
    // A load that is in doubt must not land on top of the next.
    std::thread::sleep(if loaded.is_ok() { BETWEEN_CHANGES } else { timeout });
    written.unwrap_or(loaded).map(drop)
}

fn keep_calling(player: &mut Player) -> Result<()> {
    while player.goes_on() {
        let Ok(mut client) = player.connect() else { continue };
        let Ok(reply) = call(&mut client, &["FCALL", "version", "1", &player.tag]) else {
            continue;
        };
        let [ran, loaded] =
            reply.items().and_then(|it| it.as_array()).context("it gives a pair")?;
        require(ran.int() >= loaded.int(), Promise::Functions, || {
            format!("version {ran} ran after the load of version {loaded} had been answered")
        })?;
        player.judged += 1;
    }
    Ok(())
}
