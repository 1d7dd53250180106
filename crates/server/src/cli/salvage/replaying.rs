//! Runs the writes that surviving witnesses hold and the salvaged log lacks.
//!
//! A leader would ask a majority which of them can have completed. Here nobody else is left to
//! ask, so each runs unless the log rules it out. None runs twice, also under a ONCE token, and
//! none runs ahead of a write that it follows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use bytes::Bytes;
use onetrip_commands::flush::Flush;
use onetrip_commands::restore::GateState;
use onetrip_commands::token::{self, PACK_CELLS, TokenId};
use onetrip_commands::{Cells, Effects, Executor, Key, Outcome};
use onetrip_protocol::codec;
use onetrip_protocol::deadline::Deadline;
use onetrip_protocol::entry::Op;
use onetrip_protocol::ids::{RequestId, Term};
use onetrip_protocol::message::{Request, RequestView};
use onetrip_protocol::replica::{STAMP_TERM, Saved};
use onetrip_protocol::state::State;

use super::rivals::{Holders, Rivals};
use super::shard::{Findings, Layers};
use crate::backup::changes::EntryChanges;

pub fn replay<'a>(
    witnesses: impl Iterator<Item = &'a Saved>,
    mut state: State,
    cells: &Layers,
    mut rivals: Rivals,
    findings: &mut Findings,
) -> Result<()> {
    let mut requests = BTreeMap::new();
    for (witness, saved) in witnesses.enumerate() {
        for (term, body) in records(saved)? {
            let request = RequestView::parse(body).context("a witness record cannot be read")?;
            if may_run(&state, term, request.id, request.deadline) {
                let new = || (Request::from(&request), term, Holders::new());
                let (_, latest, holders) = requests.entry(request.id).or_insert_with(new);
                *latest = term.max(*latest);
                holders.insert(witness);
            }
        }
    }
    let mut waiting = Vec::new();
    for (request, term, holders) in in_order(requests) {
        if !request.command.read_only {
            rivals.note_recorded(&request.command.keys, term, (request.id.session, holders));
        }
        waiting.push(request);
    }
    findings.contested_keys = rivals.contested_keys();
    if waiting.is_empty() {
        return Ok(());
    }
    let (unpacked, mut executor) = (Unpacked::for_requests(cells, &waiting), Executor::default());
    // One may wait for a lock's release or for an earlier write, which can be in another session.
    loop {
        let count = waiting.len();
        for request in std::mem::take(&mut waiting) {
            let origin = request.origin.as_ref().map(|origin| origin.id());
            if origin.is_none_or(|id| state.is_new(id)) {
                let Some(effects) = run(&request, &state, &unpacked, &mut executor) else {
                    waiting.push(request);
                    continue;
                };
                let effects = effects.into_iter().map(|(cell, value)| (cell.into(), value));
                cells.apply(vec![EntryChanges::new([], effects)])?;
                findings.replayed += u64::from(!request.command.read_only);
            }
            for id in origin.into_iter().chain([request.id]) {
                if state.is_new(id) {
                    let ran = Op::Write { id, completed_below: 0, reply: Default::default() };
                    state.apply(state.term, state.index, ran);
                }
            }
        }
        if waiting.len() == count {
            break;
        }
    }
    let writes = waiting.iter().filter(|request| !request.command.read_only);
    let keys = writes.flat_map(|request| &request.command.keys).filter_map(Key::user_name);
    findings.unreplayed_keys.extend(keys.map(Vec::from));
    Ok(())
}

/// Whether the log leaves room for a request that was recorded in that term. A later leader that
/// has left it out of its backlog has gone on to serve its keys without it.
fn may_run(state: &State, term: Term, id: RequestId, deadline: Deadline) -> bool {
    term >= state.barrier_term
        && (term >= state.term || state.replayable.may_be_in_backlog(id))
        && state.is_new(id)
        && !state.replayable.cuts_off(deadline)
}

/// A request, with the latest term in which it was recorded, and its holders.
type Recorded = (Request, Term, Holders);

/// Of two rivals, the likelier to have been acknowledged comes first. That is the one of the
/// earlier term, or else with more holders. But no write passes an earlier one of its session on
/// its tag, which it does not say that it follows if that was complete already.
fn in_order(requests: BTreeMap<RequestId, Recorded>) -> impl Iterator<Item = Recorded> {
    let (mut ranked, mut later_ranks) = (BTreeMap::new(), HashMap::new());
    for (id, recorded) in requests.into_iter().rev() {
        let (request, term, holders) = &recorded;
        let tags = || request.command.keys.iter().map(|key| (id.session, key.tag().to_vec()));
        let later = tags().filter_map(|tag| later_ranks.get(&tag).copied());
        let rank = later.fold((*term, Reverse(holders.len())), Ord::min);
        later_ranks.extend(tags().map(|tag| (tag, rank)));
        ranked.insert((rank, id), recorded);
    }
    ranked.into_values()
}

/// Each encoded request, with the term in which it was recorded.
fn records(saved: &Saved) -> Result<Vec<(Term, &[u8])>> {
    let mut records = Vec::from_iter(saved.streamed.iter().map(|(term, body)| (*term, &body[..])));
    for (_, batch) in &saved.records {
        let mut rest = &batch[..];
        while !rest.is_empty() {
            let record;
            (record, rest) = codec::decode_prefix(rest)?;
            records.push(record);
        }
    }
    records.retain(|&(term, _)| term != STAMP_TERM);
    Ok(records)
}

/// `None` if it cannot run, at least not yet.
fn run(
    request: &Request,
    state: &State,
    cells: &Unpacked,
    executor: &mut Executor,
) -> Option<Effects> {
    let is_ahead = |id: RequestId, follows: &[u64]| {
        follows.iter().any(|&seq| state.is_new(RequestId { seq, ..id }))
    };
    if is_ahead(request.id, &request.follows)
        || request.origin.as_ref().is_some_and(|origin| is_ahead(origin.id(), &origin.follows))
        || Flush::may_hide_keys(cells)
        || GateState::of(cells).turns_away(&request.command)
    {
        return None;
    }
    let now_ms = request.command.clock_ms().max(state.expired_by_ms);
    match executor.replay(&request.command, request.id.version(), now_ms, cells)? {
        Outcome::Done { effects, .. } => Some(effects),
        _ => None,
    }
}

/// Shows commands the tokens that are in packs, as a leader does.
struct Unpacked<'a> {
    cells: &'a dyn Cells,
    /// The requests' tokens, each with its header if a pack has it.
    packed: HashMap<TokenId, Option<Bytes>>,
}

impl<'a> Unpacked<'a> {
    fn for_requests(cells: &'a dyn Cells, requests: &[Request]) -> Unpacked<'a> {
        let tokens = requests.iter().flat_map(|it| &it.command.keys).filter(|key| key.is_token());
        let mut packed = HashMap::from_iter(tokens.map(|key| (TokenId::of(key), None)));
        cells.scan(PACK_CELLS.0, PACK_CELLS.1, &mut |_, pack| {
            for (id, header) in token::records(pack).flatten() {
                packed.entry(id).and_modify(|kept| *kept = Some(Bytes::copy_from_slice(header)));
            }
            true
        });
        Unpacked { cells, packed }
    }
}

impl Cells for Unpacked<'_> {
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        self.cells.get(cell).or_else(|| self.packed.get(&TokenId::of_loose_cell(cell)?)?.clone())
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.cells.scan(from, until, visit);
    }
}

#[test]
fn a_write_that_a_later_leader_has_done_without_is_not_run() {
    let session = onetrip_protocol::ids::SessionId { client: 1, born_ms: 1 };
    let [kept, dropped] = [1, 2].map(|seq| RequestId { session, seq });
    let mut state = State::default();
    state.apply(1, 1, Op::Barrier);
    state.apply(2, 2, Op::Backlog([kept].into_iter().collect()));
    state.term = 2;
    let runs = |(term, id)| may_run(&state, term, id, Deadline::None);
    assert_eq!([(1, kept), (1, dropped), (2, dropped)].map(runs), [true, false, true]);
}
