//! SCAN, KEYS and RANDOMKEY, which walk the shards.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::{
    Reply, Scan, ScanPage, glob, is_option, limits, parse_cursor, parse_integer, shard_of_tag,
    tag_cell,
};
use onetrip_driver::Client;
use onetrip_protocol::version::Version;

use crate::budget::Account;
use crate::cursors::{Cursors, PLACE_BYTES, Place};
use crate::replies::page;
use crate::shared::Shared;

/// Every page costs a round trip between regions, so Redis's default of 10 would crawl.
const DEFAULT_COUNT: u32 = 100;
/// Whoever asks for a second page probably wants them all, and gets at least this many keys in
/// each.
const LATER_COUNT: u32 = 1_000;
/// Its pages come from so many shards at once, and end once they have so many keys.
const SIDE_BY_SIDE: usize = 16;
const LATER_KEYS: usize = 30_000;
/// At the start of a shard, this many are asked at once, in case they hold few keys.
const SHARDS_AT_ONCE: usize = 64;
/// Longer than the name of any type.
const TYPE_BYTES: usize = 32;
const WALK_TIMEOUT: Duration = Duration::from_secs(60);

/// Where to look for the keys of a pattern that names their tag.
struct OneTag {
    shard: u16,
    /// The names of all the tag's cells begin with this.
    first_cell: Bytes,
}

impl OneTag {
    fn of(step: &Scan, shards: u16) -> Option<OneTag> {
        let tag = glob::fixed_tag(step.pattern.as_ref()?)?;
        Some(OneTag { shard: shard_of_tag(tag, shards), first_cell: tag_cell(tag).into() })
    }

    fn ends_with(&self, page: &ScanPage) -> bool {
        page.next.as_ref().is_none_or(|next| !next.starts_with(&self.first_cell))
    }
}

/// `args` is the cursor and then the options.
pub async fn scan(
    shared: Arc<Shared>,
    client: Client,
    account: Arc<Account>,
    args: Vec<Bytes>,
) -> Result<Reply, Reply> {
    let cursor = parse_cursor(&args[0])?;
    let mut step = parse_options(&args[1..])?;
    // Before it is copied for each shard.
    step.check_pattern()?;
    let shards = client.map().shards();
    let from = match shared.admin.cursors().recall(cursor) {
        Some(from) => Some(from),
        None if Cursors::shard_of(cursor) >= shards => None,
        None => shared.admin.find_cursor(cursor).await,
    };
    let place = from.and_then(|from| Place::decode(Cursors::shard_of(cursor), from));
    let mut place = place.ok_or_else(|| {
        Reply::error(
            "ERR invalid cursor: it is too old, or its node has restarted; start again from 0",
        )
    })?;
    let (tag, mut end) = (OneTag::of(&step, shards), shards);
    if let Some(tag) = &tag {
        let from = place.open.iter().find(|(shard, _)| *shard == tag.shard).map(|it| it.1.clone());
        let from = from.unwrap_or_default().max(tag.first_cell.clone());
        (place.open, place.fresh, end) = (vec![(tag.shard, from)], tag.shard + 1, tag.shard + 1);
    }
    // A node of 0.5.0 would misread a place in several shards.
    let goes_side_by_side = cursor != 0 && client.version().has(Version::V0_7);
    let (most_open, most_keys) = match goes_side_by_side {
        true => (SIDE_BY_SIDE, LATER_KEYS),
        false => (1, if cursor == 0 { step.limit } else { step.limit.max(LATER_COUNT) } as usize),
    };
    let is_small = step.limit <= LATER_COUNT;
    let at_once = if place.open.is_empty() && is_small { SHARDS_AT_ONCE } else { most_open };
    if cursor != 0 {
        step.limit = if at_once > most_open { LATER_COUNT } else { u32::MAX };
    }
    let fresh = (place.fresh..end).map(|shard| (shard, Bytes::new()));
    let steps = Vec::from_iter(place.open.iter().cloned().chain(fresh).take(at_once));
    // One page makes a step. The others only save round trips, so nobody is to wait for their room.
    let wanted = (step.page_bytes(), steps.len());
    let (_room, pages) = shared.budget.reserve(&account, wanted, longest_wait(&shared)).await?;
    let ask = |(shard, from)| {
        (shard, client.submit_to_shard(shard, Scan { from, ..step.clone() }.command()))
    };
    let (mut keys, mut bytes) = (Vec::new(), 0);
    for (shard, asked) in Vec::from_iter(steps.into_iter().take(pages).map(ask)) {
        let open_bytes: usize = place.open.iter().map(|(_, from)| from.len()).sum();
        if shard == place.fresh && (place.open.len() >= most_open || open_bytes > PLACE_BYTES) {
            break;
        }
        let page = page(asked).await?;
        let has_ended = tag.as_ref().is_some_and(|tag| tag.ends_with(&page));
        place.open.retain(|(open, _)| *open != shard);
        place.open.extend(page.next.filter(|_| !has_ended).map(|next| (shard, next)));
        place.fresh = place.fresh.max(shard + 1);
        keys.extend(page.keys.into_iter().map(Reply::Bulk).inspect(|key| bytes += key.size()));
        if keys.len() >= most_keys || bytes > limits::REPLY_BYTES / 2 {
            break;
        }
    }
    place.open.sort_unstable();
    let cursor = match place.open.first() {
        Some(&(shard, _)) => {
            shared.admin.cursors().remember(account.may_write, shard, place.encode())
        }
        None => u64::from(place.fresh % end),
    };
    Ok(Reply::Array(vec![Reply::bulk(cursor.to_string()), Reply::Array(keys)]))
}

fn parse_options(options: &[Bytes]) -> Result<Scan, Reply> {
    let mut step = Scan { limit: DEFAULT_COUNT, ..Scan::default() };
    for option in options.chunks(2) {
        match option {
            [word, pattern] if is_option(word, "MATCH") => step.pattern = Some(pattern.clone()),
            [word, name] if is_option(word, "TYPE") => {
                step.of_type = Some(name.slice(..name.len().min(TYPE_BYTES)))
            }
            [word, count] if is_option(word, "COUNT") => match parse_integer(count) {
                Some(count @ 1..) => step.limit = u32::try_from(count).unwrap_or(u32::MAX),
                Some(_) => return Err(Reply::error("ERR syntax error")),
                None => return Err(Reply::error("ERR value is not an integer or out of range")),
            },
            _ => return Err(Reply::error("ERR syntax error")),
        }
    }
    Ok(step)
}

pub async fn keys(client: Client, pattern: Bytes) -> Result<Reply, Reply> {
    let (mut keys, mut bytes) = (Vec::new(), 0);
    let step = Scan { pattern: Some(pattern), ..Scan::default() };
    walk_all(&client, "KEYS", step, |page| {
        let found = page.keys.iter().map(Reply::bulk);
        keys.extend(found.inspect(|key| bytes += key.size()));
        if bytes <= limits::REPLY_BYTES {
            return Ok(());
        }
        let limit = limits::REPLY_BYTES;
        Err(Reply::error(format!(
            "ERR the reply's size in bytes is over the limit of {limit}; use SCAN instead"
        )))
    })
    .await?;
    Ok(Reply::Array(keys))
}

/// One of the first keys of a random shard, or of the next one that has any.
pub async fn random_key(
    shared: Arc<Shared>,
    client: Client,
    account: Arc<Account>,
) -> Result<Reply, Reply> {
    let step = Scan { limit: DEFAULT_COUNT, ..Scan::default() };
    let _room =
        shared.budget.reserve(&account, (step.page_bytes(), 1), longest_wait(&shared)).await?;
    let (began, shards) = (Instant::now(), client.map().shards());
    let ask = |shard, from| {
        (shard, client.submit_to_shard(shard, Scan { from, ..step.clone() }.command()))
    };
    let first = rand::random_range(0..shards);
    let mut waiting = (first..shards).chain(0..first);
    let mut walks: VecDeque<_> =
        waiting.next().map(|shard| ask(shard, Bytes::new())).into_iter().collect();
    while let Some((shard, asked)) = walks.pop_front() {
        check_time(began, "RANDOMKEY")?;
        let mut page = page(asked).await?;
        if !page.keys.is_empty() {
            return Ok(Reply::Bulk(page.keys.swap_remove(rand::random_range(0..page.keys.len()))));
        }
        // One empty page suggests a nearly empty store, so the other shards are asked all at once.
        walks.extend(page.next.map(|next| ask(shard, next)));
        walks.extend(waiting.by_ref().map(|shard| ask(shard, Bytes::new())));
    }
    Ok(Reply::Nil)
}

/// Gives `visit` every page of every shard. The shards are walked side by side.
async fn walk_all(
    client: &Client,
    name: &str,
    step: Scan,
    mut visit: impl FnMut(&ScanPage) -> Result<(), Reply>,
) -> Result<(), Reply> {
    let (began, step) = (Instant::now(), Scan { limit: u32::MAX, ..step });
    let ask = |shard, from| {
        (shard, client.submit_to_shard(shard, Scan { from, ..step.clone() }.command()))
    };
    let tag = OneTag::of(&step, client.map().shards());
    let mut walks: VecDeque<_> = match &tag {
        Some(tag) => [ask(tag.shard, tag.first_cell.clone())].into(),
        None => (0..client.map().shards()).map(|shard| ask(shard, Bytes::new())).collect(),
    };
    while let Some((shard, asked)) = walks.pop_front() {
        check_time(began, name)?;
        let page = page(asked).await?;
        visit(&page)?;
        if tag.as_ref().is_some_and(|tag| tag.ends_with(&page)) {
            break;
        }
        walks.extend(page.next.map(|next| ask(shard, next)));
    }
    Ok(())
}

fn check_time(began: Instant, name: &str) -> Result<(), Reply> {
    if began.elapsed() > WALK_TIMEOUT {
        return Err(Reply::error(format!("ERR {name} gave up after a minute; use SCAN instead")));
    }
    Ok(())
}

/// For room. The shards may then take a whole timeout, and libraries wait only half as long again.
fn longest_wait(shared: &Shared) -> std::time::Duration {
    shared.client.request_timeout() / 4
}
