//! Removing overdue keys.
//!
//! Invariant: a key with a time to expire has a cell in the index at or before that time. So
//! extending a session's life writes nothing to the index; the sweep files the key again when it
//! comes upon it.

use bytes::Bytes;

use super::line::Line;
use super::{Header, Slot, garbage, layout, timer};
use crate::awaited::Awaited;
use crate::inquiries::Doubt;
use crate::meter::Meter;
use crate::{
    Cells, Deadlines, Effects, Key, Spared, Sweep, blocking, late, limits, panics, transaction,
};

/// A lock holds off expiry, so a locked key is looked at again after this. So is a record whose
/// inquiry is under way.
const RETRY_MS: u64 = 1_000;
/// A step ends once it has read or written about this much.
const STEP_BYTES: usize = 1 << 20;

pub fn expire(key: &Key, cells: &dyn Cells) -> Effects {
    let mut effects = Effects::new();
    remove(Slot::load(key, cells), &Meter::default(), &mut effects);
    effects
}

/// Runs a part of a sweep. If that panics, the sweep is left as it was, so one bad key holds up no
/// other.
fn or_skip(sweep: &mut Sweep, part: impl FnOnce(&mut Sweep)) {
    let (effects, expired) = (sweep.effects.len(), sweep.expired.len());
    if panics::contain(|| part(sweep)).is_err() {
        sweep.effects.truncate(effects);
        sweep.expired.truncate(expired);
        sweep.more = false;
    }
}

fn remove(mut slot: Slot, meter: &Meter, effects: &mut Effects) {
    #[cfg(test)]
    panics::tests::planted_bug(
        slot.key.user_name().and_then(|name| name.strip_prefix(b"expiry:")).unwrap_or_default(),
    );
    transaction::horizon::note_expiry(slot.key, slot.cells, effects);
    let loan = slot.header.take_displaced();
    slot.delete_all_fields(meter).expect("a step stops long before the limits");
    let Header { generation, staged, .. } = slot.header;
    // Waiters outlast a value, but not an absent key's timer.
    let line = if slot.exists() { slot.header.line.clone() } else { Line::default() };
    slot.header = Header { generation, staged, loan, line, ..Header::default() };
    slot.header.settle_loan();
    slot.header.settle_line(&Line::default());
    slot.flush_expired(effects);
}

impl Spared<'_> {
    /// Whether it is a loan or a pop's token, for which its node cannot come just now.
    fn keeps(&self, slot: &Slot) -> bool {
        let (drawer, header) = (blocking::drawer_of(slot.key), &slot.header);
        self.has_closed_tag && (drawer.is_some() || header.loan.is_some())
            || self
                .absent_nodes
                .iter()
                .any(|&node| drawer == Some(node) || header.has_lent_to(node))
    }
}

/// Removes those of `keys` that are overdue, as far as one request may read.
///
/// It leaves transactions' records to the sweep. Removing one moves the [`transaction::horizon`],
/// which must stand still while a new leader has decisions to replay.
pub fn expire_among(keys: &[Key], awaited: &Awaited, now_ms: u64, cells: &dyn Cells) -> Sweep {
    let (mut sweep, meter, loading) = (Sweep::default(), Meter::default(), Meter::default());
    // From the same end as a request loads them, so that it gets at least as far.
    for key in keys.iter().rev().filter(|key| !transaction::is_record(key)) {
        or_skip(&mut sweep, |sweep| {
            let slot = Slot::load(key, cells);
            _ = loading.charge_store(slot.load_steps());
            if slot.header.is_overdue(now_ms) && !awaited.keeps(&slot, now_ms) {
                remove(slot, &meter, &mut sweep.effects);
                sweep.expired.push(key.clone());
            }
        });
        if loading.running().is_err()
            || sweep.effects.len() > limits::REQUEST_KEYS / 4
            || meter.written_bytes() > STEP_BYTES
        {
            break;
        }
    }
    sweep
}

pub fn sweep(
    spared: Spared,
    awaited: &Awaited,
    deadlines: Deadlines,
    now_ms: u64,
    from: &[u8],
    limit: usize,
    cells: &dyn Cells,
) -> Sweep {
    let index = match deadlines {
        Deadlines::Expiries => layout::EXPIRY_INDEX,
        Deadlines::Timers => layout::TIMER_INDEX,
        Deadlines::Strays => return super::strays::sweep(now_ms, from, limit, cells),
    };
    let (start, until) = ([index], layout::index_cell(index, now_ms, b""));
    let from = from.max(&start);
    let (mut due, mut paused_at) = (Vec::new(), None);
    if from < &until[..] {
        // A sweep that starts over meets every entry that it has deleted since the store last
        // compacted.
        cells.scan_resumably(from, &until, &mut |cell, value| {
            match value {
                Some(value) => due.push((cell.to_vec(), Bytes::copy_from_slice(value))),
                None => paused_at = (cell > from).then(|| cell.to_vec()),
            }
            due.len() <= limit && paused_at.is_none()
        });
    }
    let mut sweep = Sweep::default();
    if deadlines == Deadlines::Expiries {
        or_skip(&mut sweep, |sweep| garbage::collect(spared.job_keys, now_ms, cells, sweep));
    }
    let (mut bytes, meter) = (0, Meter::default());
    for (seen, (cell, value)) in due.into_iter().enumerate() {
        if seen == limit || bytes > STEP_BYTES {
            return Sweep { resume_from: cell, more: true, ..sweep };
        }
        or_skip(&mut sweep, |sweep| {
            let first_effect = sweep.effects.len();
            let key = layout::key_of_expiry_cell(&cell);
            let slot = Slot::load(&key, cells);
            let header = &slot.header;
            bytes += header.value.string_bytes();
            let ends_ms = match deadlines {
                Deadlines::Expiries | Deadlines::Strays => header.expire_at_ms,
                Deadlines::Timers => timer::is_current(header, &value).then_some(0),
            };
            let cell_at = |at_ms| layout::index_cell(index, at_ms, key.as_bytes());
            match ends_ms {
                // The next step looks at it again, and this one goes on.
                Some(_) if deadlines == Deadlines::Expiries && awaited.keeps(&slot, now_ms) => {
                    sweep.effects.push((layout::expiry_cell(now_ms, key.as_bytes()), Some(value)));
                }
                Some(at_ms) if at_ms >= now_ms || header.holder.is_some() => {
                    let later_ms = if at_ms < now_ms { now_ms + RETRY_MS } else { at_ms };
                    sweep.effects.push((cell_at(later_ms), Some(value)));
                }
                Some(_)
                    if deadlines == Deadlines::Timers
                        && let Some(timer) = header.timer
                        && let Some(value) = timer.renewal(&value, spared.keeps(&slot)) =>
                {
                    let later_ms = now_ms.saturating_add(timer.life_ms);
                    sweep.effects.push((cell_at(later_ms), Some(value)));
                }
                Some(_) if let Some(doubt) = awaited.inquiries.doubt_about_record(&key) => {
                    let rest_ms = header.timer.filter(|_| doubt == Doubt::Lasting);
                    let rest_ms = rest_ms.map_or(RETRY_MS, |timer| timer.life_ms);
                    let later_ms = now_ms.saturating_add(rest_ms);
                    sweep.effects.push((cell_at(later_ms), Some(value)));
                }
                Some(_) if !sweep.expired.contains(&key) => {
                    if let Some(timer) =
                        header.timer.filter(|_| key.is_token() && deadlines == Deadlines::Timers)
                    {
                        let due_ms = layout::time_of_index_cell(&cell);
                        sweep.life_end_ms =
                            sweep.life_end_ms.max(late::life_end_ms(due_ms, timer.life_ms));
                    }
                    remove(slot, &meter, &mut sweep.effects);
                    sweep.expired.push(key);
                }
                _ => {}
            }
            // Removing the key may have removed this cell too, just before its header and the end
            // of its note.
            if sweep.effects[first_effect..]
                .iter()
                .rev()
                .take(3)
                .all(|(removed, _)| *removed != cell)
            {
                sweep.effects.push((cell, None));
            }
            bytes +=
                sweep.effects[first_effect..].iter().map(|(cell, _)| cell.len()).sum::<usize>();
        });
    }
    Sweep {
        more: sweep.more || paused_at.is_some(),
        resume_from: paused_at.unwrap_or(until),
        ..sweep
    }
}
