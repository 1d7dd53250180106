//! The two ends of a range of a sorted set. Each kind of range comes down to a run of ranks.

use std::ops::Range;

use bytes::Bytes;

use crate::keyspace::collection::{Collection, Entry, Order, order_of};
use crate::meter::{Meter, cost};
use crate::ops::ranges::ranks_between;
use crate::{Reply, text};

/// What a range's ends are.
#[derive(Clone, Copy, PartialEq)]
pub enum By {
    Rank,
    Score,
    /// Members' bytes, in a set where all have one score.
    Lex,
}

/// A place between two members, or at one end of the set.
pub enum Cut {
    Start,
    /// Before the members that have at least this [order](order_of).
    BeforeScore(u64),
    /// Before the members whose bytes are at least these.
    BeforeMember(Bytes),
    End,
}

pub enum Bounds {
    /// The first and the last. Negative ones count from the end.
    Ranks(i64, i64),
    Between(Cut, Cut),
}

/// Unlike a score, a bound may be empty, start with spaces, or overflow, and a NUL ends it.
fn score_cut(word: &[u8], is_upper: bool, meter: &Meter) -> Result<Cut, Reply> {
    meter.charge_ahead(cost::parsing(word.len()))?;
    let word = word.split(|&byte| byte == 0).next().unwrap_or(word);
    let (is_inclusive, digits) =
        word.strip_prefix(b"(").map_or((true, word), |digits| (false, digits));
    let (score, _) =
        text::strtod(digits).ok_or_else(|| Reply::error("ERR min or max is not a float"))?;
    Ok(Cut::BeforeScore(order_of(score) + u64::from(is_inclusive == is_upper)))
}

fn lex_cut(word: &[u8], is_upper: bool) -> Result<Cut, Reply> {
    Ok(match word {
        b"-" => Cut::Start,
        b"+" => Cut::End,
        // Nothing sorts between a text and that text with a zero byte added.
        [bracket @ (b'[' | b'('), member @ ..] if (*bracket == b'[') == is_upper => {
            Cut::BeforeMember([member, &[0]].concat().into())
        }
        [b'[' | b'(', member @ ..] => Cut::BeforeMember(Bytes::copy_from_slice(member)),
        _ => return Err(Reply::error("ERR min or max not valid string range item")),
    })
}

impl Cut {
    /// The number of members before it.
    fn rank(&self, set: &mut Collection) -> Result<usize, Reply> {
        let entry = match self {
            Cut::Start => return Ok(0),
            Cut::End => return Ok(set.len()),
            Cut::BeforeScore(order) => Entry { order: *order, member: Bytes::new() },
            Cut::BeforeMember(member) => {
                let order =
                    set.range(Order::ByScore, 0..1)?.first().map_or(0, |lowest| lowest.order);
                Entry { order, member: member.clone() }
            }
        };
        set.rank(Order::ByScore, &entry)
    }
}

impl Bounds {
    pub fn parse(by: By, lower: &[u8], upper: &[u8], meter: &Meter) -> Result<Bounds, Reply> {
        Ok(match by {
            By::Rank => Bounds::Ranks(text::integer(lower)?, text::integer(upper)?),
            By::Score => {
                Bounds::Between(score_cut(lower, false, meter)?, score_cut(upper, true, meter)?)
            }
            By::Lex => Bounds::Between(lex_cut(lower, false)?, lex_cut(upper, true)?),
        })
    }

    /// Whether every member of any set is within it.
    pub fn has_everything(&self) -> bool {
        match *self {
            Bounds::Ranks(0, -1) | Bounds::Between(Cut::Start, Cut::End) => true,
            Bounds::Between(Cut::BeforeScore(lower), Cut::BeforeScore(upper)) => {
                lower == order_of(f64::NEG_INFINITY) && upper > order_of(f64::INFINITY)
            }
            _ => false,
        }
    }

    /// The ranks of the members within it, counted from the lowest score. If `is_reversed`, bounds
    /// that are ranks count from the highest.
    pub fn ranks(&self, set: &mut Collection, is_reversed: bool) -> Result<Range<usize>, Reply> {
        let size = set.len();
        let (start, end) = match self {
            Bounds::Between(lower, upper) => (lower.rank(set)?, upper.rank(set)?),
            Bounds::Ranks(first, last) => {
                let Range { start, end } = ranks_between(*first, *last, size);
                if is_reversed { (size - end, size - start) } else { (start, end) }
            }
        };
        Ok(start..end.max(start))
    }
}
