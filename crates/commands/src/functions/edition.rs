//! How each shard keeps the libraries, and how they are changed in all shards at one instant.
//!
//! A shard has one cell that names its current [`Edition`], and one for the libraries of that
//! edition. A change first *offers* its libraries to every shard, which stores them beside the
//! current ones and locks nothing. It is then a transaction under the [lock](ShardLock) on every
//! shard, which only switches the edition. So its pause does not grow with the libraries' size.
//!
//! Changes do not exclude one another. They are all decided in one shard, which accepts only the
//! edition after its own. Their releases may reach another shard in any order, so a shard switches
//! only to a later edition. It is locked until all have come.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::Libraries;
use crate::key::Space;
use crate::keyspace::layout;
use crate::lua::Allowance;
use crate::program::{kind, malformed};
use crate::transaction::ShardLock;
use crate::{Cell, Cells, Command, Effects, Key, Outcome, Reply};

/// The cell that names the shard's [`Edition`], once the libraries have been changed.
pub const EDITION_CELL: &[u8] = &[layout::LIBRARIES, 0];
/// With an edition behind it, this names the cell that holds that edition's libraries.
const CONTENTS: &[u8] = &[layout::LIBRARIES, 1];

const EDITION_BYTES: usize = size_of::<u64>() + size_of::<u128>();

/// One state of the cluster's libraries. The default is that of a cluster which has never had any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Edition {
    /// Each change adds one.
    number: u64,
    /// Of the encoded libraries. It tells apart the changes that compete for one number.
    digest: u128,
}

/// The cluster's libraries, as one shard has shown them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Current {
    pub edition: Edition,
    pub libraries: Libraries,
}

/// The commands that replace one edition with the next.
pub struct Replacement {
    /// One for each shard. Each answers OK, and may be repeated.
    pub offers: Vec<Command>,
    /// It may be sent only once every offer has been answered. It answers OK, or nil if another
    /// change has come first.
    pub switch: Command,
}

impl Edition {
    pub(crate) fn of_shard(cells: &dyn Cells) -> Edition {
        cells.get(EDITION_CELL).and_then(|it| Edition::decode(&it)).unwrap_or_default()
    }

    /// Editions sort as their bytes do.
    pub(crate) fn encode(self) -> Vec<u8> {
        [&self.number.to_be_bytes()[..], &self.digest.to_be_bytes()].concat()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Edition> {
        let (number, digest) = bytes.split_first_chunk()?;
        let digest = u128::from_be_bytes(digest.try_into().ok()?);
        Some(Edition { number: u64::from_be_bytes(*number), digest })
    }

    pub(crate) fn contents_cell(self) -> Cell {
        [CONTENTS, &self.encode()].concat()
    }

    /// `None` if their cell is not in memory, or is malformed.
    pub(crate) fn libraries(self, cells: &dyn Cells) -> Option<Libraries> {
        match self.number {
            0 => Some(Libraries::default()),
            _ => postcard::from_bytes(&cells.get(&self.contents_cell())?).ok(),
        }
    }

    fn next(self, encoded_libraries: &[u8]) -> Edition {
        Edition { number: self.number + 1, digest: xxh3_128(encoded_libraries) }
    }

    /// The edition to which the command switches, if it is a [`Replacement::switch`].
    pub fn switched_to_by(command: &Command) -> Option<Edition> {
        let edition = Edition::decode(command.program.strip_prefix(&[kind::SWITCH])?)?;
        let is_on_locks = !command.keys.is_empty() && command.keys.iter().all(ShardLock::is_key);
        is_on_locks.then_some(edition)
    }

    /// Whether a decision in this shard may switch to it.
    pub(crate) fn is_next_in(self, cells: &dyn Cells) -> bool {
        self.number.checked_sub(1) == Some(Edition::of_shard(cells).number)
    }

    /// The effects that make it the shard's edition, unless the shard is that far already.
    pub(crate) fn switch_if_later(self, cells: &dyn Cells) -> Effects {
        if self.number > Edition::of_shard(cells).number { self.switch(cells) } else { Vec::new() }
    }

    /// The effects that make it the shard's edition. They delete the libraries of earlier editions
    /// and of the changes that have lost to it, and spare those offered for later ones.
    pub(crate) fn switch(self, cells: &dyn Cells) -> Effects {
        let (own, last) = (self.contents_cell(), Edition { digest: u128::MAX, ..self });
        let value = (self.number > 0).then(|| self.encode().into());
        let mut effects = vec![(EDITION_CELL.to_vec(), value)];
        cells.scan_names(CONTENTS, &last.contents_cell(), &mut |cell| {
            effects.extend((cell != own).then(|| (cell.to_vec(), None)));
            true
        });
        effects
    }
}

impl Current {
    /// A read for any shard, whose reply is for [`Current::from_reply`]. It has no keys, so it
    /// waits for a change that is under way, as calls do.
    pub fn fetch() -> Command {
        let program = Bytes::from_static(&[kind::LIBRARIES]);
        Command { keys: Vec::new(), read_only: true, program }
    }

    /// The same for a restore, whose shut gate lets only the cluster's own keys be used.
    pub fn fetch_behind_gate() -> Command {
        Command { keys: vec![Key::hidden(Space::System, b"", b"libraries")], ..Current::fetch() }
    }

    pub fn from_reply(reply: Reply) -> Result<Current, Reply> {
        let Reply::Bulk(encoded) = reply else { return Err(reply) };
        postcard::from_bytes(&encoded).map_err(|_| malformed())
    }

    /// What replaces these libraries with `next`. It needs version 0.7. No other change that is
    /// under way may have the same `sender`.
    pub fn replacement(&self, next: &Libraries, shards: u16, sender: u64) -> Replacement {
        let encoded = next.encode();
        let edition = self.edition.next(&encoded).encode();
        let keys = ShardLock::keys_for_libraries(shards, sender);
        let program = Bytes::from([&[kind::OFFER][..], &edition, &encoded].concat());
        let offer = |key: &Key| Command {
            keys: vec![key.clone()],
            read_only: false,
            program: program.clone(),
        };
        let offers = keys.iter().map(offer).collect();
        let program = [&[kind::SWITCH][..], &edition].concat().into();
        Replacement { offers, switch: Command { keys, read_only: false, program } }
    }

    /// The cells that a restore must write to every shard, to lay a backup's libraries over these.
    /// Once any shard has them, asking again from that shard gives the same.
    pub fn restored_cells(&self, restored: &Libraries) -> [(Cell, Vec<u8>); 2] {
        let libraries = restored.clone().over(self.libraries.clone());
        let encoded = libraries.encode();
        let edition =
            if libraries == self.libraries { self.edition } else { self.edition.next(&encoded) };
        [(edition.contents_cell(), encoded), (EDITION_CELL.to_vec(), edition.encode())]
    }
}

/// Runs a command of this module, in a cluster of one shard if it is a switch. `None` if it is
/// malformed.
pub(crate) fn run(
    command: &Command,
    cells: &dyn Cells,
    allowance: &mut Allowance,
) -> Option<Outcome> {
    let effects = match command.program.split_first()? {
        (&kind::LIBRARIES, _) => {
            let edition = Edition::of_shard(cells);
            let current = Current { edition, libraries: edition.libraries(cells)? };
            return Some(Outcome::answer(&Reply::Bulk(postcard::to_stdvec(&current).ok()?.into())));
        }
        (&kind::OFFER, body) => {
            let (edition, encoded) = body.split_at_checked(EDITION_BYTES)?;
            let edition = Edition::decode(edition).filter(|it| it.digest == xxh3_128(encoded))?;
            vec![(edition.contents_cell(), Some(command.program.slice_ref(encoded)))]
        }
        _ => {
            // No witness could tell which calls it conflicts with.
            allowance.insist_on_the_log();
            let edition = Edition::switched_to_by(command)?;
            if !edition.is_next_in(cells) {
                return Some(Outcome::answer(&Reply::Nil));
            }
            edition.switch(cells)
        }
    };
    Some(Outcome::Done { reply: Reply::OK.encode(), effects })
}
