//! Finds out what matching a Lua pattern would cost, by a counted dry run.
//!
//! Lua's matcher backtracks without bound and can't be interrupted, so it is only called once this walk
//! of the same choices has come to an end within the limit.

use super::stack::Raise;
use crate::limits;

/// Lua's matcher recurses on the thread's stack, once for each capture and quantifier.
const MAX_DEPTH: usize = 200;

#[derive(Clone, Copy, PartialEq)]
pub enum Search {
    Find,
    Match,
    Iterate,
    Replace,
}

enum Stop {
    /// Lua will raise at this same point.
    Malformed,
    TooLong,
    TooDeep,
}

struct Walk<'a> {
    subject: &'a [u8],
    /// Each one's start, and its end once it is closed.
    captures: Vec<(usize, Option<usize>)>,
    steps: usize,
}

/// Lua 5.1 reads a pattern only as far as its first zero byte.
fn until_zero(pattern: &[u8]) -> &[u8] {
    pattern.split(|&byte| byte == 0).next().unwrap_or_default()
}

pub fn is_literal(pattern: &[u8]) -> bool {
    !until_zero(pattern).iter().any(|byte| b"^$*+?.([%-".contains(byte))
}

pub fn cost_of_literal(subject: &[u8], literal: &[u8]) -> usize {
    let mut eighths = literal.len();
    for window in subject.windows(literal.len().max(1)) {
        let is_candidate = literal.first().is_none_or(|&first| first == window[0]);
        eighths += if is_candidate { 8 + literal.len() / 8 } else { 1 };
        if is_candidate && window.starts_with(literal) || eighths / 8 > limits::STEPS {
            break;
        }
    }
    eighths / 8
}

pub fn cost(
    subject: &[u8],
    mut at: usize,
    pattern: &[u8],
    search: Search,
    per_match: usize,
) -> Result<usize, Raise> {
    let mut walk = Walk { subject, captures: Vec::new(), steps: pattern.len() / 8 };
    let pattern = until_zero(pattern);
    let anchored = search != Search::Iterate && pattern.starts_with(b"^");
    while at <= subject.len() {
        walk.captures.clear();
        match walk.run(at, &pattern[usize::from(anchored)..], 0) {
            Ok(Some(end)) if matches!(search, Search::Iterate | Search::Replace) => {
                walk.steps += per_match;
                at = end.max(at + 1);
            }
            Ok(None) => at += 1,
            Ok(Some(_)) | Err(Stop::Malformed | Stop::TooLong) => break,
            Err(Stop::TooDeep) => return Err(Raise::Message("pattern too complex".into())),
        }
        if anchored {
            break;
        }
    }
    Ok(walk.steps)
}

impl Walk<'_> {
    fn spend(&mut self, steps: usize) -> Result<(), Stop> {
        self.steps += steps;
        if self.steps > limits::STEPS { Err(Stop::TooLong) } else { Ok(()) }
    }

    fn accepts(&mut self, class: &[u8], at: usize) -> Result<bool, Stop> {
        self.spend(1 + class.len() / 4)?;
        Ok(self.subject.get(at).is_some_and(|&byte| in_class(class, byte)))
    }

    /// Where a match of `pattern` that starts at `at` ends.
    fn run(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Result<Option<usize>, Stop> {
        if depth > MAX_DEPTH {
            return Err(Stop::TooDeep);
        }
        loop {
            self.spend(1)?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.subject.len()).then_some(at)),
                [b'(', rest @ ..] => {
                    // A position capture gets an end that no back-reference can match.
                    let (end, rest) =
                        rest.strip_prefix(b")").map_or((None, rest), |rest| (Some(usize::MAX), rest));
                    self.captures.push((at, end));
                    let found = self.run(at, rest, depth + 1)?;
                    self.captures.pop();
                    return Ok(found);
                }
                [b')', rest @ ..] => {
                    let open =
                        self.captures.iter().rposition(|(_, end)| end.is_none()).ok_or(Stop::Malformed)?;
                    self.captures[open].1 = Some(at);
                    let found = self.run(at, rest, depth + 1)?;
                    self.captures[open].1 = None;
                    return Ok(found);
                }
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'f', b'[', ..] => {
                    let (class, rest) = split_class(&pattern[2..])?;
                    self.spend(class.len())?;
                    let inside = |at: usize| in_class(class, self.subject.get(at).copied().unwrap_or(0));
                    ((!inside(at.wrapping_sub(1)) && inside(at)).then_some(at), rest)
                }
                [b'%', b'b' | b'f', ..] => return Err(Stop::Malformed),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => {
                    let capture = self.captures.get(usize::from(digit.wrapping_sub(b'1')));
                    let Some(&(start, Some(end))) = capture else { return Err(Stop::Malformed) };
                    let captured = self.subject.get(start..end);
                    self.spend(captured.map_or(0, |text| text.len() / 32))?;
                    let repeated = captured.filter(|text| self.subject[at..].starts_with(text));
                    (repeated.map(|text| at + text.len()), rest)
                }
                _ => match split_class(pattern)? {
                    (class, [b'?', rest @ ..]) => {
                        if self.accepts(class, at)?
                            && let Some(end) = self.run(at + 1, rest, depth + 1)?
                        {
                            return Ok(Some(end));
                        }
                        (Some(at), rest)
                    }
                    (class, [quantifier @ (b'*' | b'+'), rest @ ..]) => {
                        let mut longest = at;
                        while self.accepts(class, longest)? {
                            longest += 1;
                        }
                        let mut ends = (at + usize::from(*quantifier == b'+')..=longest).rev();
                        return ends.find_map(|end| self.run(end, rest, depth + 1).transpose()).transpose();
                    }
                    (class, [b'-', rest @ ..]) => loop {
                        let found = self.run(at, rest, depth + 1)?;
                        if found.is_some() || !self.accepts(class, at)? {
                            return Ok(found);
                        }
                        at += 1;
                    },
                    (class, rest) => (self.accepts(class, at)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    fn balanced(&mut self, at: usize, open: u8, close: u8) -> Result<Option<usize>, Stop> {
        if self.subject.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut unclosed = 1;
        for (index, &byte) in self.subject.iter().enumerate().skip(at + 1) {
            self.spend(1)?;
            unclosed += if byte == close { -1 } else { i64::from(byte == open) };
            if unclosed == 0 {
                return Ok(Some(index + 1));
            }
        }
        Ok(None)
    }
}

/// Takes one character class off the front of a pattern that is not empty.
fn split_class(pattern: &[u8]) -> Result<(&[u8], &[u8]), Stop> {
    let length = match pattern {
        [b'%', ..] => 2,
        [b'[', ..] => {
            // The first member may be `]`.
            let mut end = if pattern.get(1) == Some(&b'^') { 2 } else { 1 };
            loop {
                end += if pattern.get(end).ok_or(Stop::Malformed)? == &b'%' { 2 } else { 1 };
                if pattern.get(end) == Some(&b']') {
                    break end + 1;
                }
            }
        }
        _ => 1,
    };
    pattern.split_at_checked(length).ok_or(Stop::Malformed)
}

fn in_class(class: &[u8], byte: u8) -> bool {
    let (negated, mut members) = match class {
        [b'.'] => return true,
        [b'%', name] => return in_named_class(*name, byte),
        [b'[', b'^', members @ .., b']'] => (true, members),
        [b'[', members @ .., b']'] => (false, members),
        _ => return class == [byte],
    };
    loop {
        let found;
        (found, members) = match members {
            [] => return negated,
            [b'%', name, rest @ ..] => (in_named_class(*name, byte), rest),
            // Reached only after a range has swallowed a `%`. Lua then takes the closing bracket for its name.
            [b'%'] => (byte == b']', &[][..]),
            [low, b'-', high, rest @ ..] => ((*low..=*high).contains(&byte), rest),
            [one, rest @ ..] => (*one == byte, rest),
        };
        if found {
            return !negated;
        }
    }
}

fn in_named_class(name: u8, byte: u8) -> bool {
    let inside = match name.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b'\t'..=b'\r' | b' '),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return name == byte,
    };
    inside == name.is_ascii_lowercase()
}
