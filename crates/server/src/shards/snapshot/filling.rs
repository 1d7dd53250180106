//! The cells that a receiver has got so far, with a note of how far that is.
//!
//! The note is stored with the cells, and the store keeps writes in order. So whatever a crash
//! leaves, the note claims no more than is there, and the next process can resume the copy.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_protocol::tokens::SavedTokens;
use onetrip_storage::{Disk, Staged, StorageError};
use serde::{Deserialize, Serialize};

use super::{KEYS, Part, Position, name_after};
use crate::shards::chunks;

/// A program that cannot decode it deletes the cells, and copies them again.
#[derive(Serialize, Deserialize)]
struct CopyNote {
    /// The data format of the program that wrote it. No other trusts it.
    format: u32,
    receiver: (ShardId, ReplicaId),
    position: Position,
    /// Some changes up to this index may be among the cells, so no older source can put them right.
    newest_index: Index,
}

pub struct Filling {
    pub cells: Staged,
    note: CopyNote,
    state: Option<Bytes>,
    tokens: SavedTokens,
}

impl Filling {
    pub fn new(disk: &Disk, receiver: (ShardId, ReplicaId), index: Index) -> Filling {
        let position = Position { next: KEYS.0.to_vec(), index };
        let format = onetrip_storage::FORMAT_VERSION;
        Filling::with(disk.stage(), CopyNote { format, receiver, position, newest_index: index })
    }

    /// Takes up cells that an earlier process left, and says whom they are for.
    pub fn reopen((cells, note): (Staged, Vec<u8>)) -> Option<((ShardId, ReplicaId), Filling)> {
        let note: CopyNote = codec::decode(&note).ok()?;
        (note.format == onetrip_storage::FORMAT_VERSION)
            .then(|| (note.receiver, Filling::with(cells, note)))
    }

    fn with(cells: Staged, note: CopyNote) -> Filling {
        Filling { cells, note, state: None, tokens: SavedTokens::new(rand::random()) }
    }

    pub fn position(&self) -> &Position {
        &self.note.position
    }

    /// The least index that a source must have to go on with it.
    pub fn newest_index(&self) -> Index {
        self.note.newest_index
    }

    /// Drops all that its position does not cover, since the next source will not put that right.
    pub fn prepare_to_resume(&mut self) -> Result<(), StorageError> {
        (self.state, self.tokens) = (None, SavedTokens::new(rand::random()));
        self.cells.retain(KEYS.0..&self.note.position.next)
    }

    /// Takes a part from the middle of a stream. It may wait for the disk.
    pub fn add(&mut self, part: Part, chunk: &[u8]) -> Result<()> {
        let (cells, note) = (chunks::parse(chunk)?, &mut self.note);
        self.cells.wait_for_room()?;
        match part {
            Part::Advancing(index) => {
                ensure!(index >= note.newest_index, "its source has gone back in time");
                note.newest_index = index;
            }
            Part::Changed => self.cells.write(cells)?,
            Part::Deleted => self.cells.delete(cells.into_iter().map(|(name, _)| name))?,
            Part::Advanced => note.position.index = note.newest_index,
            Part::Keys => {
                let &(last, _) = cells.last().context("it has a part without cells")?;
                self.cells.write(cells)?;
                note.position.next = name_after(last);
            }
            Part::Others => {
                if let Some((_, state)) = cells.iter().find(|(name, _)| *name == STATE_CELL) {
                    self.state = Some(Bytes::copy_from_slice(state));
                }
                cells.iter().for_each(|(name, value)| self.tokens.note(name, value));
                self.cells.write(cells)?;
            }
            Part::Begin(_) | Part::End(_) => bail!("its parts are out of order"),
        }
        Ok(self.cells.set_note(&codec::encode(note))?)
    }

    /// Call after the last part. Returns the state cell, and the tokens among the cells.
    pub fn finish(&mut self) -> Result<(Bytes, SavedTokens)> {
        let state = self.state.take().context("it has no state cell")?;
        let index = codec::decode::<State>(&state)?.index;
        ensure!(
            [self.note.position.index, self.note.newest_index] == [index; 2],
            "its cells are not all of one moment"
        );
        Ok((state, std::mem::take(&mut self.tokens)))
    }
}

#[test]
fn pins_copies() {
    let mut pins = onetrip_pins::Pins::new("copies", &[onetrip_pins::DATA]);
    pins.stored::<CopyNote>("CopyNote");
    pins.check();
}
