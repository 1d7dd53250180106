//! The leader's part in keeping [ONCE tokens](crate::tokens): finding them, packing them, and
//! dropping them.
//!
//! A drop names no keys, so it conflicts with nothing, and yet it changes what a request with an
//! old token does. Two rules keep a replay from meeting other tokens than the first run did. No
//! period is dropped before the barrier, so a successor still has every token that a completed
//! write found. And a write is not fast if its token is in a period whose drop is uncommitted,
//! since a successor might still have that token.
//!
//! A drop also makes old sends [late], so it waits until clients have had time to hear an age that
//! keeps their new sends from being among those.

use bytes::Bytes;
use onetrip_commands::token::{self, Keep, TokenId};
use onetrip_commands::{Cell, Cells, Effects, Key, NextName, VisitOrPause, late};
use smallvec::SmallVec;

use super::Tail;
use crate::entry::Op;
use crate::ids::Now;
use crate::replica::{Core, Store};
use crate::sabotage::{Break, broken};
use crate::tokens::{OpenPeriod, TokenOp};

/// A token outlives its life by at most one period, which is this fraction of the usual life.
const PERIODS_IN_A_LIFE: u64 = 32;

/// The shard at the end of the log as a command must see it, with each packed token in a cell of
/// its own.
pub fn unpacked<'a>(core: &'a Core, tail: &'a Tail, store: &'a dyn Store) -> impl Cells + 'a {
    Unpacked { cells: tail.over(store), tail, core }
}

struct Unpacked<'a, C> {
    cells: C,
    tail: &'a Tail,
    core: &'a Core,
}

impl<C: Cells> Cells for Unpacked<'_, C> {
    /// A token that is both loose and packed was taken out of its pack to be locked, so the loose
    /// one is the newer.
    fn get(&self, cell: &[u8]) -> Option<Bytes> {
        if cell == late::DROPPED_CELL {
            return late::dropped_value(match () {
                _ if broken(Break::LateSendRuns) => 0,
                _ if broken(Break::LateByPresentAge) => {
                    late::life_end_ms(self.tail.state.age_ms, self.core.settings.token_life_ms)
                }
                _ => self.tail.state.tokens.dropped_ms,
            });
        }
        let Some(id) = TokenId::of_loose_cell(cell) else { return self.cells.get(cell) };
        let (periods, packs) = (&self.tail.state.tokens, &self.tail.packs);
        let may_be_loose = periods.may_be_loose(id) && !broken(Break::LooseTokensUnseen);
        let header_in = |pack: &[u8]| {
            let record = token::records(pack).flatten().filter(|(found, _)| *found == id).last();
            record.map(|(_, header)| Bytes::copy_from_slice(header))
        };
        let sealed =
            |number| packs.sealed(number).or_else(|| self.cells.get(&token::pack_cell(number)));
        let header_in_pack = |number| match number == periods.open_pack {
            true => header_in(&packs.open),
            false => header_in(&sealed(number)?),
        };
        let loose = may_be_loose.then(|| self.cells.get(cell)).flatten();
        loose.or_else(|| packs_of(self.core, self.tail, id).into_iter().find_map(header_in_pack))
    }

    fn scan(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.cells.scan(from, until, visit);
    }

    fn scan_run(
        &self,
        from: &[u8],
        until: &[u8],
        next: NextName,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) {
        self.cells.scan_run(from, until, next, visit);
    }

    fn scan_resumably(&self, from: &[u8], until: &[u8], visit: VisitOrPause) {
        self.cells.scan_resumably(from, until, visit);
    }

    fn scan_names(&self, from: &[u8], until: &[u8], visit: &mut dyn FnMut(&[u8]) -> bool) {
        self.cells.scan_names(from, until, visit);
    }
}

/// The packs that are kept and may have the token, newest first.
fn packs_of(core: &Core, tail: &Tail, id: TokenId) -> SmallVec<[u64; 2]> {
    let kept = tail.state.tokens.first_pack..=tail.state.tokens.open_pack;
    let mut packs: SmallVec<[u64; 2]> =
        core.tokens.index.packs_of(id).filter(|pack| kept.contains(pack)).collect();
    packs.sort_unstable_by(|a, b| b.cmp(a));
    packs
}

fn token_keys(keys: &[Key]) -> impl Iterator<Item = (&Key, TokenId)> {
    keys.iter().filter(|key| key.is_token()).map(|key| (key, TokenId::of(key)))
}

/// Starts to fetch the index's slots for the tokens among `keys`.
pub(super) fn prefetch(core: &Core, keys: &[Key]) {
    token_keys(keys).for_each(|(_, id)| core.tokens.index.prefetch(id));
}

/// The cells that finding these keys' tokens may read. A fresh token has none, as a rule.
pub fn cells_to_warm(core: &Core, tail: &Tail, keys: &[Key]) -> Vec<Cell> {
    let mut cells = Vec::new();
    for (key, id) in token_keys(keys) {
        cells.extend(tail.state.tokens.may_be_loose(id).then(|| token::loose_cell(key)));
        cells.extend(packs_of(core, tail, id).into_iter().map(token::pack_cell));
    }
    cells
}

/// Whether one of the keys is a token that only an uncommitted drop has made fresh again.
pub fn depend_on_uncommitted_drop(core: &Core, tail: &Tail, keys: &[Key]) -> bool {
    let dropping = core.committed.tokens.first_pack..tail.state.tokens.first_pack;
    let is_dropping = |id| core.tokens.index.packs_of(id).any(|pack| dropping.contains(&pack));
    !dropping.is_empty()
        && token_keys(keys).any(|(_, id)| is_dropping(id))
        && !broken(Break::FastBehindTokenDrop)
}

/// Takes out of a command's effects the tokens that can be packed, and logs their records.
pub(super) fn pack_all(core: &mut Core, now: Now, tail: &mut Tail, effects: &mut Effects) {
    // A new token is two effects: its timer, and then its header.
    let mut timer = None;
    effects.retain_mut(|effect| {
        if let Some((id, life_ms)) = timer.take() {
            let header = effect.1.take().expect("a token's header follows its timer");
            pack(core, now, tail, id, life_ms, header);
            // What is left of the effect deletes the cell that a lock or a claim may have made.
            return tail.state.tokens.may_be_loose(id);
        }
        match Keep::of(effect) {
            Some(Keep::Timed { id, life_ms }) if may_pack(core, life_ms) => {
                timer = Some((id, life_ms))
            }
            Some(Keep::Restored { id, life_ms }) => {
                pack(core, now, tail, id, life_ms, effect.1.take().expect("it has a header"))
            }
            Some(Keep::NoPacks) => {
                seal_pack(core, tail);
                tail.log(core, Op::Token(TokenOp::DropAll));
            }
            Some(Keep::Timed { .. }) => {
                core.counters.loose_tokens += 1;
                return true;
            }
            None => return true,
        }
        false
    });
}

/// Periods are dropped in order, so one token with a long life would keep all later ones too.
fn may_pack(core: &Core, life_ms: u64) -> bool {
    life_ms <= core.settings.token_life_ms
        && core.tokens.index.bytes() < core.settings.token_index_bytes
}

fn pack(core: &mut Core, now: Now, tail: &mut Tail, id: TokenId, life_ms: u64, header: Bytes) {
    let (age_ms, open) = (tail.log_age(core, now), tail.state.tokens.open);
    if open.is_none_or(|open| open.life_ms < life_ms) {
        let began_ms = open.map_or(age_ms, |open| open.began_ms);
        tail.log(core, Op::Token(TokenOp::OpenPeriod(OpenPeriod { began_ms, life_ms })));
    }
    // A long reply gets a pack to itself, so that no other token's repeat has to read it.
    let pack_bytes = core.settings.bounds.pack_bytes;
    if tail.packs.open.len() + header.len() > pack_bytes {
        seal_pack(core, tail);
    }
    core.tokens.index.insert(id, tail.state.tokens.open_pack);
    tail.log(core, Op::Token(TokenOp::Keep { id, header: header.into() }));
    if tail.packs.open.len() >= pack_bytes {
        seal_pack(core, tail);
    }
}

fn seal_pack(core: &Core, tail: &mut Tail) {
    if !tail.packs.open.is_empty() {
        tail.log(core, Op::Token(TokenOp::SealPack));
    }
}

/// Logs effects, and keeps the state's count of the loose tokens that they make or delete.
pub fn log_effects(core: &Core, store: &dyn Store, tail: &mut Tail, mut effects: Effects) {
    let is_loose = |(cell, _): &mut (Cell, _)| TokenId::of_loose_cell(cell).is_some();
    for (cell, header) in effects.extract_if(.., is_loose) {
        let id = TokenId::of_loose_cell(&cell).expect("it was chosen for that");
        // The command has just read this cell, so it is in memory unless a restore is writing it.
        store.allow_disk_reads(true);
        let existed = tail.state.tokens.may_be_loose(id) && tail.over(store).get(&cell).is_some();
        match (existed, header.is_some()) {
            (false, false) => continue,
            (false, true) => tail.log(core, Op::Token(TokenOp::AddLoose(id))),
            (true, false) => tail.log(core, Op::Token(TokenOp::RemoveLoose(id))),
            (true, true) => {}
        }
        tail.log_effects(vec![(cell, header)]);
    }
    tail.log_effects(effects);
}

/// Ends the open period and drops the oldest, if their time has come. Call it only after the
/// barrier.
pub fn expire(core: &mut Core, now: Now, tail: &mut Tail) {
    let (age_ms, period_ms) = (tail.age_ms(now), core.settings.token_life_ms / PERIODS_IN_A_LIFE);
    let logged_bytes = tail.bytes(core);
    if let Some(open) = tail.state.tokens.open.filter(|open| age_ms >= open.began_ms + period_ms) {
        seal_pack(core, tail);
        // Every token in it was logged before now, whoever logged it and whatever age that leader
        // counted.
        let life_ms = if broken(Break::DropTokensEarly) { 0 } else { open.life_ms };
        tail.log(core, Op::Token(TokenOp::EndPeriod { until_ms: age_ms.saturating_add(life_ms) }));
    }
    // One call ends at most one period and drops up to two, so dropping outruns ending.
    for _ in 0..2 {
        if let Some((_, period)) = tail.state.tokens.oldest()
            && period.until_ms < age_ms
            && may_drop(core, now, tail, period.life_end_ms)
        {
            tail.log(core, Op::Token(TokenOp::DropPeriod));
        }
    }
    if tail.bytes(core) > logged_bytes {
        tail.log_age(core, now);
        tail.close_by(core, now, core.settings.batch_delay_us);
    }
}

/// Says whether a sweep may drop tokens whose lives ended by this age, and logs that it does.
pub fn try_drop_loose(core: &mut Core, now: Now, tail: &mut Tail, life_end_ms: u64) -> bool {
    if life_end_ms == 0 || broken(Break::LooseDropUnnoted) {
        return true;
    }
    let may_drop = may_drop(core, now, tail, life_end_ms);
    if may_drop {
        tail.log(core, Op::Token(TokenOp::DropLoose { life_end_ms }));
    }
    may_drop
}

/// Whether tokens whose lives ended at this age can go, and leave new sends half of the usual
/// grace. If not, the log may have been idle or stalled, so a newer age is logged for the clients
/// to hear. One is enough, and none helps before the shard is old enough.
fn may_drop(core: &mut Core, now: Now, tail: &mut Tail, life_end_ms: u64) -> bool {
    let grace_ms = late::grace_ms(core.settings.token_life_ms);
    let time_to_hear_us = grace_ms * 1000 / 4;
    let heard_ms = tail.age.committed_by(now.mono_us.saturating_sub(time_to_hear_us));
    let is_enough = |age_ms: u64| life_end_ms <= age_ms.saturating_sub(grace_ms / 2);
    if !is_enough(tail.state.age_ms) && is_enough(tail.age_ms(now)) {
        tail.log_age(core, now);
        tail.close_by(core, now, core.settings.batch_delay_us);
    }
    is_enough(heard_ms)
}
