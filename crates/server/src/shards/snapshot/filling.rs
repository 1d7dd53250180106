//! The cells that a receiver has got so far, with a note of how far that is.
//!
//! The note is stored with the cells, and the store keeps writes in order. So whatever a crash
//! leaves, the note claims no more than is there, and the next process can resume the copy.
//!
//! A resumed copy keeps the cells that the new source's log has not changed since. That is right
//! only if they came from the same log, which an index cannot show: after an operator has trusted
//! old disks, other entries have the same indexes. So each source first says which
//! [history](onetrip_protocol::lineage) its cells are of.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use onetrip_commands::token::PACK_CELLS;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::lineage::HistoryId;
use onetrip_protocol::replica::Store;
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

/// The log that the cells are of, by its newest entry that may have changed any. It is stored
/// behind the [`CopyNote`].
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Origin {
    index: Index,
    history: HistoryId,
}

pub struct Filling {
    pub cells: Staged,
    note: CopyNote,
    /// `None` until the present source has said. One of 0.3.0 says so only with its last cells.
    origin: Option<Origin>,
    /// That of the earlier sources' cells, until the present source is known to share it.
    unchecked: Option<Origin>,
    state: Option<Bytes>,
}

impl Filling {
    pub fn new(disk: &Disk, receiver: (ShardId, ReplicaId), index: Index) -> Filling {
        let position = Position { next: KEYS.0.to_vec(), index };
        let format = onetrip_storage::FORMAT_VERSION;
        Filling::with(disk.stage(), CopyNote { format, receiver, position, newest_index: index })
    }

    /// Takes up cells that an earlier process left, and says whom they are for.
    pub fn reopen((cells, note): (Staged, Vec<u8>)) -> Option<((ShardId, ReplicaId), Filling)> {
        let (note, origin): (CopyNote, Origin) = codec::decode(&note).ok()?;
        (note.format == onetrip_storage::FORMAT_VERSION).then(|| {
            (note.receiver, Filling { origin: Some(origin), ..Filling::with(cells, note) })
        })
    }

    fn with(cells: Staged, note: CopyNote) -> Filling {
        Filling { cells, note, origin: None, unchecked: None, state: None }
    }

    /// False if some of its cells are lost, or of a history that nobody has named.
    pub fn can_resume(&self) -> bool {
        self.origin.is_some() && !self.cells.is_broken()
    }

    pub fn position(&self) -> &Position {
        &self.note.position
    }

    /// The least index that a source must have to go on with it.
    pub fn newest_index(&self) -> Index {
        self.origin.map_or(self.note.newest_index, |origin| origin.index)
    }

    /// Drops all that its position does not cover, since the next source will not put that right.
    pub fn prepare_to_resume(&mut self) -> Result<(), StorageError> {
        self.state = None;
        // The next source cannot tell which packs of tokens have changed.
        if self.note.position.next[..] > *PACK_CELLS.0 {
            self.note.position.next = PACK_CELLS.0.into();
            self.save_note()?;
        }
        self.unchecked = self.origin;
        self.cells.retain(KEYS.0..&self.note.position.next)
    }

    /// Takes a part from the middle of a stream. It may wait for the disk.
    pub fn add(&mut self, part: Part, chunk: &[u8]) -> Result<()> {
        let cells = chunks::parse(chunk)?;
        self.cells.wait_for_room()?;
        if self.unchecked.is_some() && self.origin.take().is_some() {
            self.save_note()?;
        }
        let note = &mut self.note;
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
                self.cells.append(&cells)?;
                note.position.next = name_after(last);
            }
            Part::Others => {
                if let Some((_, state)) = cells.iter().find(|(name, _)| *name == STATE_CELL) {
                    self.check_origin(&codec::decode(state)?)?;
                    self.state = Some(Bytes::copy_from_slice(state));
                }
                self.cells.write(cells)?;
            }
            Part::Begin(_) | Part::End(_) => bail!("its parts are out of order"),
        }
        Ok(self.save_note()?)
    }

    fn check_origin(&mut self, source: &State) -> Result<()> {
        let earlier = self.unchecked.take().or(self.origin.take());
        ensure!(
            earlier.is_none_or(|it| {
                it.index <= source.index && source.lineage.at(it.index) == Some(it.history)
            }),
            "its source's log may not be the one that it began with"
        );
        self.origin = Some(Origin { index: source.index, history: source.lineage.last() });
        Ok(())
    }

    fn save_note(&self) -> Result<(), StorageError> {
        let mut bytes = Vec::new();
        codec::encode_into(&self.note, &mut bytes);
        self.origin.inspect(|origin| codec::encode_into(origin, &mut bytes));
        self.cells.set_note(&bytes)
    }

    /// Call after the last part. Returns the state cell, and the tokens among the cells.
    pub fn finish(&mut self) -> Result<(Bytes, SavedTokens)> {
        let state = self.state.take().context("it has no state cell")?;
        let index = codec::decode::<State>(&state)?.index;
        ensure!(
            [self.note.position.index, self.note.newest_index] == [index; 2],
            "its cells are not all of one moment"
        );
        self.cells.settle()?;
        let view = self.cells.view();
        view.allow_disk_reads(true);
        let tokens = SavedTokens::read_beside(Some(&state), &view, rand::random());
        Ok((state, tokens))
    }
}

#[test]
fn pins_copies() {
    let mut pins = onetrip_pins::Pins::new("copies", &[onetrip_pins::DATA]);
    pins.stored::<CopyNote>("CopyNote");
    pins.stored::<Origin>("Origin");
    pins.check();
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use onetrip_protocol::entry::{Builder, Op};
    use onetrip_storage::DiskSettings;

    use super::*;
    use crate::shards::chunks::Chunk;
    use crate::shards::snapshot::source::history_of;

    /// Has a source name its log, in which a leader with each nonce began at that index.
    fn name_history(filling: &mut Filling, index: Index, leaders: &[(Index, u64)]) -> Result<()> {
        let mut state = State::default();
        for &(index, nonce) in leaders {
            let mut entry = Builder::default();
            entry.push_op(&Op::Nonce(nonce));
            state.lineage.extend(index, &entry.finish());
        }
        let message = history_of(index, &state.lineage);
        let (part, chunk) = codec::decode_prefix(&message.bytes)?;
        filling.add(part, chunk)
    }

    /// A copy that has one key as of entry 100, as the next process finds it.
    fn interrupted(dir: &std::path::Path, is_named: bool) -> (Arc<Disk>, Option<Filling>) {
        let open =
            || Disk::open(dir, DiskSettings::new(8 << 20), Arc::new(|it| panic!("{it}"))).unwrap();
        let disk = open();
        let mut filling = Filling::new(&disk, (0, ReplicaId(1)), 100);
        if is_named {
            name_history(&mut filling, 100, &[(2, 7)]).unwrap();
        }
        let mut keys = Chunk { bytes: Vec::new(), cells: 0 };
        keys.push(&[KEYS.0, b"gold"].concat(), b"30");
        filling.add(Part::Keys, &keys.bytes).unwrap();
        disk.stage().make_durable().unwrap();
        filling.cells.keep();
        drop(disk);
        let disk = open();
        let mut found = disk.take_unfinished().pop().and_then(Filling::reopen).map(|it| it.1);
        found.iter_mut().for_each(|filling| filling.prepare_to_resume().unwrap());
        (disk, found)
    }

    #[test]
    fn a_copy_is_resumed_only_from_the_log_that_it_began_with() {
        // The second leader follows entry 100, or else the entries from 90 on were given up.
        for (second_began, is_same_log) in [(110, true), (90, false)] {
            let dir = tempfile::tempdir().unwrap();
            let (_disk, filling) = interrupted(dir.path(), true);
            let filling = &mut filling.unwrap();
            let named = name_history(filling, 120, &[(2, 7), (second_began, 8)]);
            assert_eq!((named.is_ok(), filling.can_resume()), (is_same_log, is_same_log));
        }
    }

    #[test]
    fn a_copy_with_cells_of_an_unnamed_history_is_not_resumed() {
        let dir = tempfile::tempdir().unwrap();
        assert!(interrupted(dir.path(), false).1.is_none());

        let dir = tempfile::tempdir().unwrap();
        let (_disk, filling) = interrupted(dir.path(), true);
        let filling = &mut filling.unwrap();
        filling.add(Part::Advancing(120), &[]).unwrap();
        assert!(!filling.can_resume());
        assert!(name_history(filling, 120, &[(2, 7), (90, 8)]).is_err(), "by its last cells");
    }
}
