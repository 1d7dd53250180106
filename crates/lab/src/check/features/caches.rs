//! A tracking connection is told of each change to a key that it has read, or else is closed. It is
//! told of its own write before that is answered.

use anyhow::{Result, ensure};

use super::{Player, Promise, call, require};
use crate::resp::{Client, Value};

/// With a pause after each, they take half as long again as a node may lag. They are counted in
/// place of the time, since a node that is paused can tell nobody anything.
const MOST_PINGS: usize = 150;

pub fn play(player: &mut Player) -> Result<()> {
    let (mut cache, key) = (player.connect()?, player.tag.clone());
    call(&mut cache, &["HELLO", "3"])?;
    call(&mut cache, &["CLIENT", "TRACKING", "ON"])?;
    while player.goes_on() {
        read(&mut cache, &key)?;
        require(is_invalidated_before(&mut cache, &["INCR", &key])?, Promise::OwnWrites, || {
            format!("a connection's own write of {key} was answered before its invalidation")
        })?;
        read(&mut cache, &key)?;
        call(&mut player.connect()?, &["INCR", &key])?;
        let mut pings = 0;
        while !is_invalidated_before(&mut cache, &["PING"])? {
            ensure!(player.goes_on(), "the round is over");
            pings += 1;
            require(pings < MOST_PINGS, Promise::Caches, || {
                format!("{key} has changed, and its reader was neither told nor disconnected")
            })?;
        }
        player.judged += 2;
    }
    Ok(())
}

/// A reply that an invalidation has overtaken may not be cached.
fn read(cache: &mut Client, key: &str) -> Result<()> {
    while is_invalidated_before(cache, &["GET", key])? {}
    Ok(())
}

/// Whether an invalidation comes before the command's reply, which must be no array.
fn is_invalidated_before(cache: &mut Client, command: &[&str]) -> Result<bool> {
    let (mut reply, mut is_invalidated) = (cache.call(command)?, false);
    while let Value::Array(_) = reply {
        (reply, is_invalidated) = (cache.receive()?, true);
    }
    ensure!(!reply.is_error(""), "{reply}");
    Ok(is_invalidated)
}
