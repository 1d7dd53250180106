//! LCS: the longest common subsequence of two strings.
//!
//! The usual table has a length for each pair of prefixes. Along a row that length rises by one or
//! not at all, so a row here has one bit for each entry, and is computed from the row before it a
//! word at a time (Hyyrö, 2004).

use super::{Answer, Scope, count};
use crate::{Reply, text};

/// For each word of the table, most of which is the touching of new memory. It bounds the table to
/// 10 MB.
const WORD_STEPS: usize = 4;
/// For each byte of either string, which may become a match in the reply.
const BYTE_STEPS: usize = 20;

#[derive(Default)]
struct Options {
    only_length: bool,
    indexes: bool,
    with_lengths: bool,
    shortest: i64,
}

impl Options {
    fn parse(words: &[&[u8]]) -> Result<Options, Reply> {
        let (mut options, mut words) = (Options::default(), words.iter());
        while let Some(word) = words.next() {
            let is = |name: &str| text::is(word, name);
            if is("LEN") {
                options.only_length = true;
            } else if is("IDX") {
                options.indexes = true;
            } else if is("WITHMATCHLEN") {
                options.with_lengths = true;
            } else if let Some(shortest) = words.next().filter(|_| is("MINMATCHLEN")) {
                options.shortest = text::integer(shortest)?;
            } else {
                return Err(text::syntax_error());
            }
        }
        if options.only_length && options.indexes {
            return Err(Reply::error(
                "ERR If you want both the length and indexes, please just use IDX.",
            ));
        }
        Ok(options)
    }
}

/// The positions in `a` and in `b` of each byte of the subsequence, the last first. Of several, it
/// is Redis's.
fn common_positions(a: &[u8], b: &[u8]) -> Vec<(usize, usize)> {
    let width = b.len().div_ceil(64);
    // For each value of a byte, where `b` has it.
    let mut places = vec![0u64; 256 * width];
    for (at, &byte) in b.iter().enumerate() {
        places[usize::from(byte) * width + at / 64] |= 1 << (at % 64);
    }
    // Row `i` is for `a[..i]`. Its bit `j` is clear if `b[j]` makes the subsequence longer.
    let mut table = Vec::with_capacity((a.len() + 1) * width);
    table.resize(width, u64::MAX);
    for &byte in a {
        let mut carry = false;
        for &matches in &places[usize::from(byte) * width..][..width] {
            let above: u64 = table[table.len() - width];
            let (sum, overflowed) = above.carrying_add(above & matches, carry);
            table.push(sum | above & !matches);
            carry = overflowed;
        }
    }
    let (mut i, mut j, mut positions) = (a.len(), b.len(), Vec::new());
    while i > 0 && j > 0 {
        if a[i - 1] == b[j - 1] {
            (i, j) = (i - 1, j - 1);
            positions.push((i, j));
        } else if table[i * width + (j - 1) / 64] >> ((j - 1) % 64) & 1 == 0 {
            i -= 1;
        } else {
            j -= 1;
        }
    }
    positions
}

pub fn lcs(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let meter = scope.meter;
    let mut string = |name| {
        let value = scope.slot(name)?.string(meter).map(Option::unwrap_or_default);
        value.map_err(|_| Reply::error("ERR The specified keys must contain string values"))
    };
    let (a, b, options) = (string(args[0])?, string(args[1])?, Options::parse(&args[2..])?);
    meter.charge_ahead(
        (a.len() + 256) * b.len().div_ceil(64) * WORD_STEPS + (a.len() + b.len()) * BYTE_STEPS,
    )?;
    let positions = common_positions(&a, &b);
    if options.only_length {
        return count(positions.len());
    }
    if !options.indexes {
        return Ok(Reply::Bulk(positions.iter().rev().map(|&(i, _)| a[i]).collect()));
    }
    let runs = positions.chunk_by(|later, earlier| (earlier.0 + 1, earlier.1 + 1) == *later);
    let matches = runs.filter(|run| run.len() as i64 >= options.shortest).map(|run| {
        let span = |last: usize| {
            Reply::Array([last + 1 - run.len(), last].map(|at| Reply::Int(at as i64)).into())
        };
        let mut items = vec![span(run[0].0), span(run[0].1)];
        items.extend(options.with_lengths.then_some(Reply::Int(run.len() as i64)));
        Reply::Array(items)
    });
    Ok(Reply::Map(vec![
        (Reply::bulk("matches"), Reply::Array(matches.collect())),
        (Reply::bulk("len"), Reply::Int(positions.len() as i64)),
    ]))
}
