//! What a complaint may quote of a config, in which a secret may have been pasted anywhere.

/// A word that is this near to a known one is a slip of the hand, and no secret.
const MOST_SLIPS: usize = 3;
/// Nor is a word of fewer small letters than this.
const SHORTEST_SECRET: usize = 8;

/// What to show of a word that is none of the `known` ones.
pub fn unknown_word<'a, 'w>(word: &'w str, known: impl IntoIterator<Item = &'a str>) -> &'w str {
    let is_plain = word.len() < SHORTEST_SECRET && word.bytes().all(|it| it.is_ascii_lowercase());
    match is_plain
        || known.into_iter().any(|known| strsim::damerau_levenshtein(word, known) <= MOST_SLIPS)
    {
        true => word,
        false => "***",
    }
}

/// Rewrites a message of the parser, which quotes whatever it could not use.
pub fn without_the_value(message: &str) -> String {
    let Some((found, expected)) = message.rsplit_once(", expected ") else { return message.into() };
    match found.split_once(" `") {
        Some((what @ ("unknown field" | "unknown variant"), word)) => {
            let word =
                unknown_word(word.trim_end_matches('`'), expected.split('`').skip(1).step_by(2));
            format!("{what} `{word}`, expected {expected}")
        }
        _ if found.starts_with("invalid ") => format!("invalid value, expected {expected}"),
        _ => message.into(),
    }
}
