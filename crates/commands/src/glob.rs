//! The patterns of SCAN's MATCH: `*`, `?`, `[a-z]`, `[^a]` and `\`.

/// Takes no more than the product of the two lengths, since only the last `*` is ever retried.
pub fn matches(mut pattern: &[u8], mut text: &[u8]) -> bool {
    // As in Redis, no other run of stars matches an empty text.
    if text.is_empty() {
        return matches!(pattern, b"" | b"*");
    }
    let mut last_star: Option<(&[u8], &[u8])> = None;
    loop {
        if let [b'*', rest @ ..] = pattern {
            last_star = Some((rest, text));
            pattern = rest;
            continue;
        }
        let Some((&byte, rest)) = text.split_first() else { return pattern.is_empty() };
        (pattern, text) = match (match_one(pattern, byte), &mut last_star) {
            (Some(after), _) => (after, rest),
            (None, Some((after_star, skipped))) => {
                *skipped = &skipped[1..];
                (*after_star, *skipped)
            }
            (None, None) => return false,
        };
    }
}

/// The tag of every key that matches, if the pattern spells it out before any wildcard.
pub fn fixed_tag(pattern: &[u8]) -> Option<&[u8]> {
    let plain = pattern.split(|byte| b"*?[\\".contains(byte)).next()?;
    let rest = &plain[memchr::memchr(b'{', plain)? + 1..];
    Some(&rest[..memchr::memchr(b'}', rest)?]).filter(|tag| !tag.is_empty())
}

/// The rest of the pattern, if its first item matches `byte`.
fn match_one(pattern: &[u8], byte: u8) -> Option<&[u8]> {
    let (negated, mut class) = match pattern {
        [] => return None,
        [b'?', rest @ ..] => return Some(rest),
        [b'[', b'^', class @ ..] => (true, class),
        [b'[', class @ ..] => (false, class),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => {
            return (*literal == byte).then_some(rest);
        }
    };
    let mut found = false;
    loop {
        let (from, to, rest) = match class {
            [] | [b']', ..] => {
                return (found != negated).then(|| class.get(1..).unwrap_or_default());
            }
            [b'\\', one, rest @ ..] => (one, one, rest),
            [from, b'-', to, rest @ ..] => (from, to, rest),
            [one, rest @ ..] => (one, one, rest),
        };
        // Redis on x86-64 compares bytes as signed numbers.
        let [from, to, byte] = [*from, *to, byte].map(u8::cast_signed);
        found |= (from.min(to)..=from.max(to)).contains(&byte);
        class = rest;
    }
}

#[test]
fn globs_match_as_in_redis() {
    for (pattern, text, expected) in [
        ("*", "", true),
        ("h?llo", "hello", true),
        ("h*l*o", "helllo", true),
        ("h*l", "hello", false),
        ("h[^e]llo", "hello", false),
        ("h[f-a]llo", "hello", true),
        ("a\\*", "ab", false),
        ("*a*a*a*a*a*a*a*a*b", "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa", false),
    ] {
        assert_eq!(matches(pattern.as_bytes(), text.as_bytes()), expected, "{pattern} {text}");
    }
}
