//! Sends a replica's cells to a receiver that has asked for them. The replica need not lead.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use onetrip_commands::token::pack_cell;
use onetrip_protocol::ids::Index;
use onetrip_protocol::lineage::Lineage;
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_protocol::tokens::Periods;
use onetrip_protocol::{codec, entry};
use onetrip_storage::{CellsId, Frozen, LogPage};
use onetrip_transport::Stream;
use tokio::sync::oneshot;
use tokio::time::sleep;
use xxhash_rust::xxh3::Xxh3;

use super::outlet::Outlet;
use super::{KEYS, Part, Position, Request, history, name_after};
use crate::shards::chunks::Chunk;
use crate::shards::host::Host;

/// For how long the cells of one moment are sent, before the copy moves on to newer ones.
const STEP_TIME: Duration = Duration::from_secs(2);
/// Committed entries reach the store lazily. This is longer than they are ever put off.
const STORE_LAG: Duration = Duration::from_secs(12);
/// Bounds the memory for the names of changed cells. A copy that has missed more begins anew.
const MOST_NAME_BYTES: usize = 64 << 20;
/// What a name takes in memory beside its bytes.
const NAME_OVERHEAD_BYTES: usize = 48;

/// It blocks its thread.
pub async fn serve(host: Arc<Host>, request: Request, stream: Stream) {
    let (shard, to) = (request.shard, request.to);
    match try_serve(&host, request, stream).await {
        Ok(bytes) => tracing::info!(shard, ?to, bytes, "sent a snapshot"),
        Err(error) => tracing::warn!(shard, ?to, "a snapshot was not delivered: {error:#}"),
    }
}

async fn try_serve(host: &Host, request: Request, stream: Stream) -> Result<usize> {
    let mut moment = Moment::wait_for(host, &request).await?;
    let outlet = Outlet::new(host, request.to, stream);
    let mut source =
        Source { host, request: &request, outlet, hasher: Box::new(Xxh3::new()), grown_bytes: 0 };
    let mut position = match request.resume.clone() {
        Some(position) if source.send_changes(&position, &moment, []).await? => {
            Position { index: moment.index, ..position }
        }
        _ => {
            source.send(message(Part::Begin(moment.index))).await?;
            source.send(history_of(moment.index, &moment.lineage)).await?;
            Position { next: KEYS.0.to_vec(), index: moment.index }
        }
    };

    let mut step_began = Instant::now();
    while source.send_piece(Part::Keys, &moment, &mut position.next, None).await? {
        if step_began.elapsed() < STEP_TIME {
            continue;
        }
        let newer = Moment::wait_for(host, &request).await?;
        if source.send_changes(&position, &newer, newer.packs_changed_since(&moment)).await? {
            newer.frozen.replace(&mut moment.frozen);
            (moment.cells, moment.index, position.index) = (newer.cells, newer.index, newer.index);
            (moment.lineage, moment.tokens) = (newer.lineage, newer.tokens);
        } else {
            // The earlier moment is still good, but holds on to all that has been overwritten
            // since.
            ensure!(host.disk.has_room(), "this disk has no room to go on with it");
        }
        step_began = Instant::now();
    }
    let mut next = Vec::new();
    while source.send_piece(Part::Others, &moment, &mut next, Some(KEYS.0)).await? {}
    source.send(message(Part::End(source.hasher.digest()))).await?;

    drop(moment.frozen);
    let mut outlet = source.outlet;
    history::send(host, &mut outlet, (request.shard, moment.cells), moment.index).await?;
    let sent_bytes = outlet.sent_bytes;
    outlet.finish().await;
    Ok(sent_bytes)
}

/// The source's cells as of one index.
struct Moment {
    cells: CellsId,
    frozen: Frozen,
    index: Index,
    lineage: Lineage,
    tokens: Periods,
}

impl Moment {
    /// Their numbers. The log does not name packs, but they are filled and dropped in order.
    fn packs_changed_since(&self, earlier: &Moment) -> impl Iterator<Item = u64> + use<> {
        let (then, now) = (&earlier.tokens, &self.tokens);
        (then.first_pack..now.first_pack).chain(then.open_pack..=now.open_pack)
    }

    /// The newest cells, once they are new enough and have the receiver as a member.
    async fn wait_for(host: &Host, request: &Request) -> Result<Moment> {
        let began = Instant::now();
        loop {
            let cells = host.report_of(request.shard, request.source, |replica| replica.cells);
            let cells = cells.context("no such replica runs here")?;
            let (tell, frozen) = oneshot::channel();
            host.disk.freeze(cells, |frozen| drop(tell.send(frozen)));
            let frozen = frozen.await.context("this replica has given up its cells")?;
            let state = frozen.get(STATE_CELL)?.context("this replica has no cells")?;
            let State { index, members, lineage, tokens, .. } = codec::decode(&state)?;
            if index >= request.least_index && members.contains(request.to) {
                return Ok(Moment { cells, frozen, index, lineage, tokens });
            }
            ensure!(began.elapsed() < STORE_LAG, "this replica is too far behind");
            sleep(Duration::from_millis(20)).await;
        }
    }
}

struct Source<'a> {
    host: &'a Host,
    request: &'a Request,
    outlet: Outlet<'a>,
    hasher: Box<Xxh3>,
    /// What the last step added to the indexes and packs that are yet to be sent. They grow at
    /// their ends, so that much is sent as changes are, or the copy might never catch up.
    grown_bytes: usize,
}

/// A message to which cells may be added.
fn message(part: Part) -> Chunk {
    Chunk { bytes: codec::encode(&part).into(), cells: 0 }
}

/// Says which log the cells that follow are of. It is a state cell with nothing else in it, which
/// the real one replaces at the end.
pub(super) fn history_of(index: Index, lineage: &Lineage) -> Chunk {
    let (mut state, mut message) = (State::default(), message(Part::Others));
    (state.index, state.lineage) = (index, lineage.clone());
    message.push(STATE_CELL, &codec::encode(&state));
    message
}

impl Source<'_> {
    async fn send(&mut self, message: Chunk) -> Result<()> {
        self.hasher.update(&message.bytes);
        Ok(self.outlet.send(&message.bytes).await?)
    }

    async fn send_unthrottled(&mut self, message: Chunk) -> Result<()> {
        self.hasher.update(&message.bytes);
        Ok(self.outlet.send_changes(&message.bytes).await?)
    }

    /// Sends some cells from `next` on and short of `until`, and moves `next` past them. False if
    /// those were the last.
    async fn send_piece(
        &mut self,
        part: Part,
        moment: &Moment,
        next: &mut Vec<u8>,
        until: Option<&[u8]>,
    ) -> Result<bool> {
        let is_wanted = |name: &[u8]| until.is_none_or(|until| name < until);
        let (mut piece, mut last, bytes) = (message(part), Vec::new(), self.outlet.piece_bytes());
        piece.bytes.reserve(bytes + bytes / 8);
        let more = moment.frozen.read(next, bytes, |name, value| {
            if is_wanted(name) {
                piece.push(name, value);
                name.clone_into(&mut last);
            }
        })?;
        if piece.cells > 0 {
            *next = name_after(&last);
            if self.grown_bytes > 0 {
                self.grown_bytes = self.grown_bytes.saturating_sub(piece.bytes.len());
                self.send_unthrottled(piece).await?;
            } else {
                self.send(piece).await?;
            }
        }
        Ok(more.is_some_and(|name| is_wanted(&name)))
    }

    /// Brings what the receiver has from `position` up to `moment`. False, with nothing sent, if
    /// the log cannot tell what has changed.
    async fn send_changes(
        &mut self,
        position: &Position,
        moment: &Moment,
        packs: impl IntoIterator<Item = u64>,
    ) -> Result<bool> {
        let Some(mut names) = self.changed_names(position, moment)? else { return Ok(false) };
        names.extend(packs.into_iter().map(pack_cell).filter(|name| *name < position.next));
        self.send(history_of(moment.index, &moment.lineage)).await?;
        self.send(message(Part::Advancing(moment.index))).await?;
        let mut names = names.into_iter().peekable();
        while names.peek().is_some() {
            let (mut changed, mut deleted) = (message(Part::Changed), message(Part::Deleted));
            let most_bytes = self.outlet.piece_bytes();
            while changed.bytes.len() + deleted.bytes.len() < most_bytes
                && let Some(name) = names.next()
            {
                match moment.frozen.get(&name)? {
                    Some(value) => changed.push(&name, &value),
                    None => deleted.push(&name, &[]),
                }
            }
            for piece in [changed, deleted] {
                self.send_unthrottled(piece).await?;
            }
        }
        self.send(message(Part::Advanced)).await?;
        Ok(true)
    }

    /// The cells before `position` that the entries after it, and up to `moment`, have written.
    fn changed_names(
        &mut self,
        position: &Position,
        moment: &Moment,
    ) -> Result<Option<BTreeSet<Vec<u8>>>> {
        ensure!(position.index <= moment.index, "this replica is behind the copy");
        let (mut names, mut bytes, mut from) = (BTreeSet::new(), 0, position.index + 1);
        let (replica, sent) = ((self.request.shard, moment.cells), KEYS.0..&position.next[..]);
        let mut grown_bytes = 0;
        while from <= moment.index {
            let page = self.host.disk.read_log(replica, (from, moment.index + 1), 1 << 20)?;
            let LogPage::Entries(entries) = page else { return Ok(None) };
            grown_bytes += entries.iter().map(|entry| entry.data.len()).sum::<usize>();
            for (name, value) in entries.iter().flat_map(|it| entry::effects(entry::data_of(it))) {
                if name < sent.end {
                    grown_bytes -= name.len() + value.map_or(0, <[u8]>::len);
                }
                if sent.contains(&name) && names.insert(name.to_vec()) {
                    bytes += name.len() + NAME_OVERHEAD_BYTES;
                }
            }
            if bytes > MOST_NAME_BYTES {
                return Ok(None);
            }
            from += entries.len() as Index;
        }
        self.grown_bytes = if sent.end > KEYS.1 { grown_bytes } else { 0 };
        Ok(Some(names))
    }
}
