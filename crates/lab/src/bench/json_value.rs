//! Values that look like a game's saved JSON, and compress as that does.
//!
//! The number of random digits in an item's id sets the ratio. `docs/benchmarks.md` has what was
//! measured, so measure again after any change here.

use super::player::scramble;

const HEAD: &[u8] = br#"{"revision":""#;
const WORD_DIGITS: usize = 16;
const KINDS: [&str; 16] = [
    "sword", "shield", "helmet", "boots", "potion", "scroll", "ring", "amulet", "bow", "arrows",
    "staff", "cloak", "gem", "key", "map", "ore",
];
const RARITIES: [&str; 4] = ["common", "uncommon", "rare", "legendary"];

/// Fills `value` with one object: the stamp, as many items as fit, and a signature for the rest.
/// All but the stamp follows from `seed`.
pub(super) fn fill(value: &mut [u8], stamp: u64, seed: u64) {
    const SIGNATURE: &[u8] = br#"],"signature":""#;
    const END: &[u8] = br#""}"#;
    let mut position = seed;
    let mut random = || {
        position = position.wrapping_add(1);
        scramble(position)
    };
    let mut text = Vec::with_capacity(2 * value.len());
    text.extend(HEAD);
    push_hex(&mut text, stamp);
    text.extend(br#"","items":["#);
    for separator in std::iter::once("").chain(std::iter::repeat(",")) {
        let before = text.len();
        text.extend(separator.as_bytes());
        push_item(&mut text, [random(), random()], random());
        if text.len() + SIGNATURE.len() + END.len() > value.len() {
            text.truncate(before);
            break;
        }
    }
    text.extend(SIGNATURE);
    while text.len() < value.len() {
        push_hex(&mut text, random());
    }
    text.truncate(value.len() - END.len());
    text.extend(END);
    value.copy_from_slice(&text);
}

/// The stamp that `value` claims to have, if it begins as these values do.
pub(super) fn stamp(value: &[u8]) -> Option<u64> {
    let digits = value.strip_prefix(HEAD)?.get(..WORD_DIGITS)?;
    u64::from_str_radix(str::from_utf8(digits).ok()?, 16).ok()
}

fn push_item(text: &mut Vec<u8>, id: [u64; 2], traits: u64) {
    let [kind, rarity, level, count, is_equipped, ..] = traits.to_le_bytes().map(usize::from);
    let [mut level_text, mut count_text] = [itoa::Buffer::new(); 2];
    text.extend(br#"{"id":""#);
    id.iter().for_each(|&word| push_hex(text, word));
    let parts = [
        r#"","kind":""#,
        KINDS[kind % KINDS.len()],
        r#"","rarity":""#,
        RARITIES[rarity % RARITIES.len()],
        r#"","level":"#,
        level_text.format(1 + level % 64),
        r#","count":"#,
        count_text.format(1 + count),
        r#","equipped":"#,
        if is_equipped % 2 == 0 { "true}" } else { "false}" },
    ];
    parts.iter().for_each(|part| text.extend(part.as_bytes()));
}

fn push_hex(text: &mut Vec<u8>, word: u64) {
    let digit = |place: usize| b"0123456789abcdef"[(word >> (4 * place)) as usize % 16];
    text.extend((0..WORD_DIGITS).rev().map(digit));
}
