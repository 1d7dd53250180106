//! The list of `restore --leave-out`.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use onetrip_commands::Key;
use onetrip_protocol::codec;
use xxhash_rust::xxh3::xxh3_64;

type Tags = BTreeSet<Vec<u8>>;

pub fn read(file: &Path) -> Result<Tags> {
    let text = onetrip_transport::read_text_file(file).map_err(anyhow::Error::from);
    let tags = text.and_then(|text| parse(&text));
    tags.with_context(|| format!("nothing was changed, because {} cannot be used", file.display()))
}

fn parse(text: &str) -> Result<Tags> {
    let tag_of = |(number, line): (usize, &str)| {
        let key = Key::user(line.as_bytes());
        // To take it for its tag would erase more than it names.
        ensure!(
            key.is_untagged() || key.tag().len() + 2 == line.len(),
            "line {number} is one key of a tag; give the tag alone, in its braces"
        );
        // Or it would match nothing, and the player would come back without a word.
        ensure!(line.trim() == line, "line {number} begins or ends with a space");
        Ok(key.tag().to_vec())
    };
    (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty()).map(tag_of).collect()
}

/// Zero for an empty list.
pub fn hash(tags: &Tags) -> u64 {
    if tags.is_empty() { 0 } else { xxh3_64(&codec::encode(tags)) }
}
