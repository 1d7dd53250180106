//! SCAN and DBSIZE, which walk the shards.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_client::{Pending, moment};
use onetrip_commands::{Reply, Scan, ScanPage, parse_integer};
use parking_lot::Mutex;

use crate::gateway::Shared;
use crate::replies::reply_of;

const MAX_CURSORS: usize = 8192;
/// Every page costs a round trip between regions, so Redis's default of 10 would crawl.
const DEFAULT_COUNT: u32 = 100;
/// At the start of a shard, this many are asked at once, in case they hold few keys.
const SHARDS_AT_ONCE: usize = 64;
const DBSIZE_TIMEOUT: Duration = Duration::from_secs(60);

/// Clients keep a cursor in 64 bits, or in 53 if they are JavaScript, and a place among the keys does
/// not fit. So the gateway remembers places. A cursor that fits 16 bits is the start of that shard.
#[derive(Default)]
pub struct Cursors(Mutex<VecDeque<(u64, u16, Bytes)>>);

impl Cursors {
    fn remember(&self, shard: u16, from: Bytes) -> u64 {
        let cursor = rand::random_range(1 << 16..1 << 53);
        let mut places = self.0.lock();
        places.truncate(MAX_CURSORS - 1);
        places.push_front((cursor, shard, from));
        cursor
    }

    fn recall(&self, cursor: u64) -> Option<(u16, Bytes)> {
        if let Ok(shard) = u16::try_from(cursor) {
            return Some((shard, Bytes::new()));
        }
        self.0.lock().iter().find(|place| place.0 == cursor).map(|(_, shard, from)| (*shard, from.clone()))
    }
}

/// `args` is the cursor and then the options.
pub async fn scan(shared: Arc<Shared>, args: Vec<Bytes>) -> Result<Reply, Reply> {
    let cursor = str::from_utf8(&args[0]).ok().and_then(|text| text.parse().ok());
    let cursor = cursor.ok_or_else(|| Reply::error("ERR invalid cursor"))?;
    let mut step = parse_options(&args[1..])?;
    let shards = shared.client.map().shards();
    let Some((first, from)) = shared.cursors.recall(cursor) else {
        return Err(Reply::error(
            "ERR invalid cursor: it is too old, or came from another node; start again from 0",
        ));
    };
    let at_once = if from.is_empty() && step.limit <= 1000 { SHARDS_AT_ONCE } else { 1 };
    step.from = from;
    let ask = |shard| (shard, shared.client.submit_to_shard(shard, step.command()));
    let (mut keys, mut cursor) = (Vec::new(), 0);
    for (shard, asked) in (first..shards).take(at_once).map(ask).collect::<Vec<_>>() {
        let page = page(asked).await?;
        keys.extend(page.keys.into_iter().map(Reply::Bulk));
        cursor = match &page.next {
            Some(next) => shared.cursors.remember(shard, next.clone()),
            None => u64::from((shard + 1) % shards),
        };
        if page.next.is_some() || keys.len() >= step.limit as usize {
            break;
        }
    }
    Ok(Reply::Array(vec![Reply::bulk(cursor.to_string()), Reply::Array(keys)]))
}

fn parse_options(options: &[Bytes]) -> Result<Scan, Reply> {
    let mut step = Scan { limit: DEFAULT_COUNT, now_ms: moment().now_ms, ..Scan::default() };
    for option in options.chunks(2) {
        match (&option[0].to_ascii_uppercase()[..], option.get(1)) {
            (b"MATCH", Some(pattern)) => step.pattern = Some(pattern.clone()),
            (b"TYPE", Some(name)) => step.of_type = Some(name.clone()),
            (b"COUNT", Some(count)) => match parse_integer(count) {
                Some(count @ 1..) => step.limit = u32::try_from(count).unwrap_or(u32::MAX),
                Some(_) => return Err(Reply::error("ERR syntax error")),
                None => return Err(Reply::error("ERR value is not an integer or out of range")),
            },
            _ => return Err(Reply::error("ERR syntax error")),
        }
    }
    Ok(step)
}

/// Counts by walking, all shards at once. A counter would make every new key conflict with every other.
pub async fn dbsize(shared: Arc<Shared>) -> Result<Reply, Reply> {
    let (began, now_ms) = (Instant::now(), moment().now_ms);
    let ask = |shard, from| {
        let step = Scan { from, limit: u32::MAX, count_only: true, now_ms, ..Scan::default() };
        (shard, shared.client.submit_to_shard(shard, step.command()))
    };
    let mut walks: VecDeque<_> =
        (0..shared.client.map().shards()).map(|shard| ask(shard, Bytes::new())).collect();
    let mut count = 0;
    while let Some((shard, asked)) = walks.pop_front() {
        if began.elapsed() > DBSIZE_TIMEOUT {
            return Err(Reply::error(format!(
                "ERR DBSIZE gave up after counting {count} keys; count with SCAN instead"
            )));
        }
        let page = page(asked).await?;
        count += page.count;
        walks.extend(page.next.map(|next| ask(shard, next)));
    }
    Ok(Reply::Int(count as i64))
}

async fn page(asked: Pending) -> Result<ScanPage, Reply> {
    ScanPage::from_reply(reply_of(asked.await))
}
