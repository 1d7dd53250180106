//! Choosing items at random, by their ranks. The request's seed decides, so a replay chooses the
//! same.

use std::collections::BTreeMap;

use crate::meter::{Meter, cost};
use crate::{Reply, limits, text};

/// Reads the count of SRANDMEMBER and its kin, and the option that may follow, which is `with`.
/// Says whether that option is there.
pub fn parse_count(words: &[&[u8]], with: &str) -> Result<(i64, bool), Reply> {
    let count = text::integer(words[0])?;
    if count == i64::MIN {
        let (least, most) = (-i64::MAX, i64::MAX);
        return Err(Reply::error(format!(
            "ERR value is out of range, value must between {least} and {most}"
        )));
    }
    match words {
        [_] => Ok((count, false)),
        [_, option] if text::is(option, with) && count.abs() <= i64::MAX / 2 => Ok((count, true)),
        [_, option] if text::is(option, with) => Err(Reply::error("ERR value is out of range")),
        _ => Err(text::syntax_error()),
    }
}

/// Ranks below `size`: up to `count` different ones, or if `count` is negative that many, which may
/// repeat.
pub fn ranks(
    count: i64,
    size: usize,
    random: &mut fastrand::Rng,
    meter: &Meter,
) -> Result<Vec<usize>, Reply> {
    let wanted = count.unsigned_abs() as usize;
    let wanted = if count < 0 && size > 0 { wanted } else { wanted.min(size) };
    meter.charge_ahead(wanted.min(limits::STEPS) * 2 * cost::CELL_VISITED)?;
    let mut draw = |from: usize| random.u64(from as u64..size as u64) as usize;
    if count < 0 {
        return Ok((0..wanted).map(|_| draw(0)).collect());
    }
    // The first steps of a Fisher-Yates shuffle, which keeps only the places that it has changed.
    let mut moved = BTreeMap::new();
    let pick = |place| {
        let (chosen, displaced) = (draw(place), moved.get(&place).copied().unwrap_or(place));
        moved.insert(chosen, displaced).unwrap_or(chosen)
    };
    Ok((0..wanted).map(pick).collect())
}
