//! The list of `restore --leave-out`.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use onetrip_commands::Key;
use onetrip_commands::restore::Erased;
use onetrip_protocol::codec;
use xxhash_rust::xxh3::xxh3_64;

pub fn read(file: &Path) -> Result<Erased> {
    let text = onetrip_transport::read_text_file(file).map_err(anyhow::Error::from);
    let erased = text.and_then(|text| parse(&text));
    erased
        .with_context(|| format!("nothing was changed, because {} cannot be used", file.display()))
}

fn parse(text: &str) -> Result<Erased> {
    let mut erased = Erased::default();
    for (number, line) in (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()) {
        let key = Key::user(line.as_bytes());
        // To take it for its tag would erase more than it names.
        ensure!(
            key.is_untagged() || key.tag().len() + 2 == line.len(),
            "line {number} is one key of a tag; give the tag alone, in its braces"
        );
        // Or it would match nothing, and the player would come back without a word.
        ensure!(line.trim() == line, "line {number} begins or ends with a space");
        let names = if key.is_untagged() { &mut erased.untagged_keys } else { &mut erased.tags };
        names.insert(key.tag().to_vec());
    }
    Ok(erased)
}

/// How many tags and keys the list has.
pub fn count(erased: &Erased) -> u64 {
    (erased.tags.len() + erased.untagged_keys.len()) as u64
}

/// Zero for an empty list.
pub fn hash(erased: &Erased) -> u64 {
    let names = (&erased.tags, &erased.untagged_keys);
    if count(erased) == 0 { 0 } else { xxh3_64(&codec::encode(&names)) }
}
