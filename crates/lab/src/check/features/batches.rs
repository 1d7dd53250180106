//! Each command of a batch runs once and in order, however often the batch is sent.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use rand::prelude::*;

use super::{Play, Player, Promise, Violation, call, require};
use crate::resp::Value;

const TRADE: &str = "return{redis.call('INCR',KEYS[1]),redis.call('INCR',KEYS[2])}";

/// The commands of the batch with that number, each with its only right reply.
fn commands(tag: &str, number: u64) -> [(String, String); 9] {
    let (gold, gems) = (4 * number, 2 * number);
    [
        (format!("INCR {tag}"), format!("{}", gold + 1)),
        (format!("GET {tag}"), format!("\"{}\"", gold + 1)),
        (format!("INCR {tag}gems"), format!("{}", gems + 1)),
        (format!("EVAL {TRADE} 2 {tag} {tag}gems"), format!("[{}, {}]", gold + 2, gems + 2)),
        ("MULTI".into(), "OK".into()),
        (format!("INCR {tag}"), "QUEUED".into()),
        ("EXEC".into(), format!("[{}]", gold + 3)),
        (format!("INCR {tag}"), format!("{}", gold + 4)),
        (format!("GET {tag}gems"), format!("\"{}\"", gems + 2)),
    ]
}

fn invites_repeat(reply: &Value) -> bool {
    reply.is_error("TRYAGAIN") || reply.is_error("UNKNOWN")
}

pub fn play(player: &mut Player) -> Result<()> {
    send_batches(player, |tag, number| commands(tag, number).into())
}

/// The keys that one batch increments in turn. Some come twice, which makes groups of them.
const TURNS: [&str; 7] = ["?a", "?b", "?a", "?c", "{?d}", "?b", "?e"];

fn key(tag: &str, name: &str) -> String {
    name.replace('?', tag)
}

/// What that key holds after so many increments in all.
fn count_after(name: &str, total: usize) -> usize {
    let among = |turns: &[&str]| turns.iter().filter(|it| **it == name).count();
    total / TURNS.len() * among(&TURNS) + among(&TURNS[..total % TURNS.len()])
}

/// Whenever another client looks, the increments so far must be the first that were sent.
pub fn play_in_order(player: &mut Player) -> Result<()> {
    if !player.world.orders_untagged {
        while player.goes_on() {}
        return Ok(());
    }
    let look: Play = |player| {
        let (mut client, keys) = (player.connect()?, TURNS.map(|name| key(&player.tag, name)));
        let mget = Vec::from_iter(["MGET"].into_iter().chain(keys.iter().map(String::as_str)));
        for _ in 0..100 {
            let Value::Array(values) = call(&mut client, &mget)? else { bail!("no array") };
            let count = |value: &Value| value.to_string().trim_matches('"').parse().unwrap_or(0);
            let seen = BTreeMap::from_iter(TURNS.into_iter().zip(values.iter().map(count)));
            let total: usize = seen.values().sum();
            let is_prefix = seen.iter().all(|(name, count)| *count == count_after(name, total));
            require(is_prefix, Promise::PipelineOrder, || {
                format!("batches increment {TURNS:?} in turn, but a client saw {seen:?}")
            })?;
            player.judged += 1;
            ensure!(!player.world.is_over(), "the round is over");
        }
        Ok(())
    };
    let increment: Play = |player| {
        send_batches(player, |tag, number| {
            let done = (number as usize * TURNS.len()..).zip(TURNS);
            let step = |(done, name)| {
                (format!("INCR {}", key(tag, name)), count_after(name, done + 1).to_string())
            };
            done.map(step).collect()
        })
    };
    let mut writer =
        Player { tag: player.tag.clone(), ..Player::new(player.world, &mut player.rng) };
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| increment(&mut writer));
        let mut looked = Ok(());
        while !writing.is_finished() && player.goes_on() && looked.is_ok() {
            looked = look(player).or_else(|it| if it.is::<Violation>() { Err(it) } else { Ok(()) });
        }
        looked.and(writing.join().expect("a client panicked"))
    })
}

/// `commands` gives those of the batch with a number, each with its only right reply.
fn send_batches(
    player: &mut Player,
    commands: fn(&str, u64) -> Vec<(String, String)>,
) -> Result<()> {
    for number in 0.. {
        let (commands, began) = (commands(&player.tag, number), Instant::now());
        let first_header = format!("BATCH {}:{number} {}", player.tag, commands.len());
        let (mut header, mut answered) = (first_header.clone(), 0);
        while answered < commands.len() {
            let mut replies = Vec::new();
            _ = send(player, &header, &commands, &mut replies);
            if let Some((first, replies)) = replies.split_first() {
                ensure!(first.is_ok() || invites_repeat(first), "the batch is too old");
                let news = replies.iter().zip(&commands).enumerate().skip(answered);
                for (place, (reply, (command, right))) in news {
                    let is_right = reply.to_string() == *right;
                    require(is_right || invites_repeat(reply), Promise::AtMostOnce, || {
                        format!("after `{header}`, `{command}` got {reply} in place of {right}")
                    })?;
                    answered += usize::from(is_right && place == answered);
                }
            }
            ensure!(player.goes_on(), "the round is over");
            header = format!("{first_header} AGAIN {} {answered}", began.elapsed().as_millis());
        }
        player.judged += 1;
    }
    Ok(())
}

/// Now and then it hangs up early, so that the repeat overlaps this send.
fn send(
    player: &mut Player,
    header: &str,
    commands: &[(String, String)],
    replies: &mut Vec<Value>,
) -> Result<()> {
    let mut client = player.connect()?;
    let lines = [header].into_iter().chain(commands.iter().map(|(command, _)| &**command));
    lines.for_each(|line| client.send(&Vec::from_iter(line.split(' '))));
    client.flush()?;
    for _ in 0..player.rng.random_range(0..2 * commands.len()).min(1 + commands.len()) {
        replies.push(client.receive()?);
    }
    Ok(())
}
