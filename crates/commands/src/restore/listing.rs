//! Lets a block of `restore --match` run only while its tag has just the keys that the tool listed.
//!
//! The block must delete each key that the backup lacks, but can name only those that it knows of.
//! So its ONCE token carries a digest of their names, which the leader compares with the tag.

use xxhash_rust::xxh3::xxh3_64;

use crate::keyspace::Value;
use crate::pace::Stopwatch;
use crate::scan::Walk;
use crate::{Cells, Command, Key, tag_cell};

/// Begins each token that carries a listing. The digest follows, and then what sets it apart.
const PREFIX: &[u8] = b"\0onetrip listed\0";

/// Stands for the names of all of a tag's keys.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Listing(u64);

impl Listing {
    /// The leader looks at no more keys, so a larger tag never agrees with a listing.
    pub const MOST_KEYS: usize = 256;

    pub fn of(names: &[impl AsRef<[u8]>]) -> Listing {
        names.iter().fold(Listing::default(), |listing, name| listing.with(name.as_ref()))
    }

    fn with(self, name: &[u8]) -> Listing {
        Listing(self.0.wrapping_add(xxh3_64(name)))
    }

    /// The ONCE token for a block that answers nil, as after a WATCH, if the tag has other keys.
    pub fn token(self, block: u64) -> Vec<u8> {
        [PREFIX, &self.0.to_be_bytes(), &block.to_be_bytes()].concat()
    }

    pub(crate) fn carried_by(command: &Command) -> Option<Listing> {
        super::number_in_token(command, PREFIX).map(Listing)
    }

    /// A key that a transaction holds counts, since that may be about to make it. So does one
    /// with a loan, since an element may yet be put back.
    pub(crate) fn is_of_tag(
        self,
        key: &Key,
        cells: &dyn Cells,
        stopwatch: Option<Stopwatch>,
    ) -> bool {
        let from = tag_cell(key.tag());
        // A length follows the tag, and none is so large as to begin with these two bytes.
        let (until, mut found) = ([&from[..], &[u8::MAX; 2]].concat(), Listing::default());
        let walk = Walk { from: &from, until: Some(&until), keys: Listing::MOST_KEYS, stopwatch };
        let rest = walk.run(cells, &mut |key, _, header| {
            if header.value != Value::Absent || header.holder.is_some() || header.loan.is_some() {
                found = found.with(key.user_name()?);
            }
            Some(0)
        });
        rest.is_none() && found == self
    }
}
