//! The change feed: the shards' committed logs, read as changes of users' keys. `docs/feed.md` is
//! the user's guide.
//!
//! - `FEED NOW` answers a cursor.
//! - `FEED READ cursor [COUNT n] [BLOCK ms] [UNTIL cursor] [MATCH pattern]` answers the next
//!   cursor, and the changes up to it.
//! - `FEED SPLIT cursor n` answers n cursors, each for some of the shards.
//!
//! A [`Cursor`] is a place in each shard's log. Committed entries are the same on every replica,
//! so any replica that still has them can serve any consumer, and the cluster remembers nothing
//! about its consumers.
//!
//! - [`now`]: finds the cursor that is behind every acknowledged write.
//! - [`gather`]: asks the nearest replica of each shard for what follows a cursor.
//! - [`page`]: one node's answer to that, which [`encode`] puts in the Redis protocol.
//! - [`retention`]: how much of the log is kept for consumers.

mod changed_keys;
mod cursor;
pub mod encode;
mod gather;
mod now;
mod page;
mod retention;
mod shared;
mod streams;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
pub use changed_keys::follow_while_wanted;
pub use cursor::{Cursor, GAP, PREFIX as CURSOR_PREFIX, Place, beyond_the_log};
use onetrip_commands::{Reply, parse_integer};
use onetrip_driver::UserId;
use onetrip_protocol::ids::ShardId;
use onetrip_protocol::version::Version;
pub use page::Form;
#[cfg(test)]
pub use page::Progress;
pub use shared::Feed;
use tokio::time::{Instant, sleep_until};

use self::gather::Gathered;
use crate::node::Server;

/// A reader that has caught up is answered no sooner, so that it cannot keep the shards' threads
/// busy with asking.
const LEAST_WAIT: Duration = Duration::from_millis(10);
/// While nothing changes, the logs are looked at ever less often, down to this.
const LONGEST_WAIT: Duration = Duration::from_millis(80);
const LONGEST_BLOCK: Duration = Duration::from_secs(60);
/// How long a reader passes over entries that hold no changes before it is told how far it has got.
const LONGEST_SEARCH: Duration = Duration::from_secs(1);
/// Matching takes up to the product of the pattern's length and the key's, for every change.
const LONGEST_PATTERN: usize = 256;

/// Answers `FEED args...`, in the Redis protocol. The parts are to be sent one after another.
pub async fn answer(feed: &Arc<Feed>, user: UserId, args: &[Bytes]) -> Result<Vec<Bytes>, Reply> {
    let (server, mut out) = (&feed.server, Vec::new());
    match (&args[0].to_ascii_uppercase()[..], &args[1..]) {
        (b"NOW", []) => encode::bulk(now::now(feed, user).await?.to_string().as_bytes(), &mut out),
        (b"READ", [cursor, options @ ..]) => {
            let cursor = own_cursor(server, cursor)?;
            let options = ReadOptions::parse(server, &cursor, options)?;
            return read(feed, user, cursor, options).await;
        }
        (b"SPLIT", [cursor, count]) => {
            let parts = own_cursor(server, cursor)?.split(number(count)?).map_err(error)?;
            encode::array(parts.len(), &mut out);
            parts.iter().for_each(|part| encode::bulk(part.to_string().as_bytes(), &mut out));
        }
        _ => {
            return Err(error(
                "unknown FEED subcommand, or wrong arguments; try NOW, READ or SPLIT",
            ));
        }
    }
    Ok(vec![out.into()])
}

/// One page of a shard's entries in the [form of a backup](Form::Backup), and the last one's place.
pub async fn read_for_backup(
    feed: &Arc<Feed>,
    shard: ShardId,
    after: Place,
    through: Place,
) -> Result<(Bytes, Place), Reply> {
    if shard >= feed.server.config.shards() || through.index <= after.index {
        return Err(Reply::error(beyond_the_log(shard)));
    }
    let [mut cursor, until] = [after, through].map(|place| Cursor::in_one_shard(shard, place));
    let _permit = feed.readers.acquire(UserId::NODE).await;
    let wanted = (Form::Backup, u32::MAX as usize);
    let mut gathered = gather::gather(feed, &mut cursor, Some(&until), wanted).await?;
    Ok((gathered.changes.pop().unwrap_or_default(), cursor.place(shard).unwrap_or(after)))
}

struct ReadOptions {
    count: usize,
    block: Duration,
    until: Option<Cursor>,
    pattern: Option<Bytes>,
}

impl ReadOptions {
    fn parse(server: &Server, cursor: &Cursor, words: &[Bytes]) -> Result<ReadOptions, Reply> {
        let mut options = ReadOptions {
            count: u32::MAX as usize,
            block: Duration::ZERO,
            until: None,
            pattern: None,
        };
        for option in words.chunks(2) {
            match (&option[0].to_ascii_uppercase()[..], option.get(1)) {
                (b"COUNT", Some(count)) => options.count = number(count)?.clamp(1, options.count),
                // To Redis, zero means for ever.
                (b"BLOCK", Some(ms)) if ms == "0" => options.block = LONGEST_BLOCK,
                (b"BLOCK", Some(ms)) => {
                    options.block = Duration::from_millis(number(ms)? as u64).min(LONGEST_BLOCK);
                }
                (b"UNTIL", Some(until)) => {
                    let until = own_cursor(server, until)?.narrowed_to(cursor);
                    options.until =
                        Some(until.ok_or(error("UNTIL lacks some of the cursor's shards"))?);
                }
                (b"MATCH", Some(_)) if !server.version.has(Version::V0_7) => {
                    return Err(error("MATCH needs version 0.7; run `onetrip upgrade --finalize`"));
                }
                (b"MATCH", Some(pattern)) if pattern.len() > LONGEST_PATTERN => {
                    return Err(error(format!("a pattern may have up to {LONGEST_PATTERN} bytes")));
                }
                (b"MATCH", Some(pattern)) => options.pattern = Some(pattern.clone()),
                _ => return Err(error("syntax error")),
            }
        }
        Ok(options)
    }
}

async fn read(
    feed: &Arc<Feed>,
    user: UserId,
    mut cursor: Cursor,
    options: ReadOptions,
) -> Result<Vec<Bytes>, Reply> {
    // What this region has committed can be read without a majority, so a failure is no obstacle.
    feed.retention.note_use(&feed.server).await;
    let (began, mut wait, mut has_checked) = (Instant::now(), LEAST_WAIT, false);
    loop {
        let (asked, start) = (Instant::now(), cursor.clone());
        let Gathered { mut changes, count, has_more, unreachable, ahead_in } = {
            let _permit = feed.readers.acquire(user).await;
            let wanted = (Form::Feed(options.pattern.clone()), options.count);
            gather::gather(feed, &mut cursor, options.until.as_ref(), wanted).await?
        };
        if !ahead_in.is_empty() && (count == 0 || !has_checked) {
            // The check can take seconds, and any number of readers may be waiting for one. So they
            // hold no page meanwhile, and read it again.
            changes.clear();
            now::check_is_within_log(feed, user, &cursor, &ahead_in).await?;
            has_checked = true;
            if count > 0 {
                cursor = start;
                continue;
            }
        }
        if !has_more {
            sleep_until(asked + if count > 0 { LEAST_WAIT } else { wait }).await;
            wait = (2 * wait).min(LONGEST_WAIT);
        }
        let timeout = if has_more { options.block.max(LONGEST_SEARCH) } else { options.block };
        let has_arrived = options.until.as_ref().is_some_and(|until| cursor.has_reached(until));
        if count == 0 && !has_arrived && began.elapsed() < timeout {
            continue;
        }
        if let Some(shard) = unreachable.filter(|_| count == 0 && !has_more) {
            return Err(Reply::error(format!(
                "TRYAGAIN no working replica of shard {shard} can be reached"
            )));
        }
        // The replicas may only lag. But an end that is beyond the log might never be reached.
        if let Some(until) = options.until.filter(|_| count == 0 && !has_more && !has_arrived) {
            let short = cursor.shards().filter(|&(shard, index)| Some(index) < until.index(shard));
            let short = Vec::from_iter(short.map(|(shard, _)| shard));
            now::check_is_within_log(feed, user, &until, &short).await?;
        }
        let mut head = Vec::new();
        encode::array(2, &mut head);
        encode::bulk(cursor.to_string().as_bytes(), &mut head);
        encode::array(count, &mut head);
        return Ok([head.into()].into_iter().chain(changes).collect());
    }
}

fn own_cursor(server: &Server, text: &[u8]) -> Result<Cursor, Reply> {
    let cursor = Cursor::parse(text).map_err(error)?;
    let map = server.node_state().map.clone().expect("the gateway starts once there is a map");
    if cursor.cluster != map.cluster || cursor.shards().any(|(shard, _)| shard >= map.shards()) {
        return Err(Reply::error(format!(
            "{GAP} this cursor is from another cluster; one that was restored from a backup is \
             another cluster too"
        )));
    }
    Ok(cursor)
}

fn number(word: &[u8]) -> Result<usize, Reply> {
    let number = parse_integer(word).and_then(|number| usize::try_from(number).ok());
    number.ok_or_else(|| error("value is not an integer or out of range"))
}

fn error(why: impl std::fmt::Display) -> Reply {
    Reply::error(format!("ERR {why}"))
}
