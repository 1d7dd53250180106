//! Each command of a batch runs once and in order, however often the batch is sent.

use std::time::Instant;

use anyhow::{Result, ensure};
use rand::prelude::*;

use super::{Player, Promise, require};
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
