//! A message comes at most once, in its connection's order, and not before its script's write.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};

use super::{Player, Promise, call, require};

/// A message has its connection's number, its own, and a count that has been written.
const COUNT_AND_PUBLISH: &str =
    "redis.call('PUBLISH', KEYS[1], ARGV[1] .. ' ' .. redis.call('INCR', KEYS[1]))";
const PAIRS_A_CONNECTION: i64 = 10;

pub fn play(player: &mut Player) -> Result<()> {
    player.play_beside(listen, publish)
}

fn publish(player: &mut Player) -> Result<()> {
    let (mut client, connection) = (player.connect()?, player.world.clock.now());
    for pair in (0..PAIRS_A_CONNECTION).take_while(|_| player.goes_on()) {
        let [first, second] = [1, 2].map(|place| format!("{connection} {}", 2 * pair + place));
        client.send(&["EVAL", COUNT_AND_PUBLISH, "1", &player.tag, &first]);
        client.call(&["PUBLISH", &player.tag, &format!("{second} 0")])?;
        client.receive()?;
    }
    Ok(())
}

fn listen(player: &mut Player) -> Result<()> {
    let (mut subscriber, mut reader) = (player.connect()?, player.connect()?);
    call(&mut subscriber, &["SUBSCRIBE", &player.tag])?;
    let (mut last_numbers, mut seen) = (HashMap::new(), 0);
    loop {
        ensure!(!player.world.is_over(), "the round is over");
        let message = subscriber.receive()?;
        let text = message.items().and_then(|it| it.last()?.bytes()).context("it is no message")?;
        let numbers = Vec::<i64>::from_iter(str::from_utf8(text)?.split(' ').flat_map(str::parse));
        let &[connection, number, count] = numbers.as_array().context("it is not ours")?;
        require(last_numbers.insert(connection, number) < Some(number), Promise::Messages, || {
            format!("{message} came twice, or behind a later one of its connection")
        })?;
        if count > seen {
            seen = call(&mut reader, &["GET", &player.tag])?.int().unwrap_or(0);
            require(count <= seen, Promise::Messages, || {
                format!("{message} came while its key had only {seen}")
            })?;
        }
        player.judged += 1;
    }
}
