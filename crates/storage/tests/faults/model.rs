//! What a disk must hold, and the check that it does.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use onetrip_commands::Cells;
use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::replica::Store;
use onetrip_protocol::replica::raft::{Entry, HardState};
use onetrip_protocol::state::{STATE_CELL, State};
use onetrip_storage::{CellsId, CellsView, Disk, StorageError};
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use crate::traces::Trace;

/// Each entry overwrites one of this many cells.
const CHANGING_CELLS: Index = 5;
/// A snapshot with so many cells has tables of its own, and is worth reclaiming.
pub const LARGE_COPY: u32 = 320;

pub type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

/// What the log holds after some batch.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Model {
    pub replicas: BTreeMap<ShardId, Replica>,
    pub value: Option<Vec<u8>>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Replica {
    pub id: ReplicaId,
    pub hard_state: HardState,
    pub entries: VecDeque<Entry>,
    pub records: VecDeque<(u64, Bytes)>,
    /// Its records in the node's stream. Each has the number of its batch for a term.
    pub streamed: Vec<(u64, Bytes)>,
}

/// What the store holds of one replica. It follows from the index in its state cell.
#[derive(Clone, Copy, Debug)]
pub struct Stored {
    /// The index of the snapshot that it began as.
    pub base: Index,
    pub snapshot_cells: u32,
    /// The store was flushed at this index.
    pub durable: Index,
}

/// A replica that has yet to get its snapshot has nothing stored.
pub type Stores = BTreeMap<ShardId, (CellsId, Option<Stored>)>;

/// Why the disk is not what it should be.
#[derive(Debug, thiserror::Error)]
pub enum Wrong {
    /// It says so itself.
    #[error("{0}")]
    Refused(#[from] StorageError),
    #[error("unnoticed: {0}")]
    Silently(String),
}

/// Its term says which snapshot the cells began as.
pub fn state(index: Index, base: Index, snapshot_cells: u32) -> Bytes {
    let mut state = State::default();
    (state.index, state.term) = (index, base << 16 | u64::from(snapshot_cells));
    codec::encode(&state)
}

/// Every second one is large enough for a blob file.
fn value(number: u64) -> Vec<u8> {
    let words = if number % 2 == 1 { 4200 } else { 1 + number as usize * 37 % 150 };
    let mut value = number.to_le_bytes().repeat(words);
    let traced = value.len().min(size_of::<Trace>());
    SmallRng::seed_from_u64(number).fill_bytes(&mut value[..traced]);
    value
}

/// It does not compress, and every sixteenth goes to a blob file.
fn bulky_value(number: u64) -> Vec<u8> {
    let mut value = vec![0; if number.is_multiple_of(16) { 33_000 } else { 4000 }];
    SmallRng::seed_from_u64(!number).fill_bytes(&mut value);
    value
}

pub fn snapshot_name(number: u32) -> Vec<u8> {
    format!("s{number:04}").into()
}

/// One of a snapshot that has `count` of them.
pub fn snapshot_cell(base: Index, count: u32, number: u32) -> (Vec<u8>, Vec<u8>) {
    let value = match count {
        LARGE_COPY => bulky_value(base << 16 | u64::from(number)),
        _ => value(base + u64::from(number)),
    };
    (snapshot_name(number), value)
}

pub fn changed_cells(base: Index, index: Index) -> impl Iterator<Item = (Vec<u8>, Vec<u8>)> {
    let latest = (base + 1..=index).rev().take(CHANGING_CELLS as usize);
    latest.map(|index| (format!("c{}", index % CHANGING_CELLS).into(), value(index)))
}

/// Reads back everything, and checks that the store holds exactly what its state cell says.
pub fn read(disk: &Disk) -> Result<(Model, Stores), Wrong> {
    let (mut model, mut stores) = (Model::default(), BTreeMap::new());
    model.value = disk.get("value");
    disk.prefetch();
    for (shard, id) in disk.replicas() {
        let found = disk.load(shard)?.expect("it is listed");
        let stored = found.saved.state.map(|state| read_store(disk, found.cells, &state));
        let (stored, mut entries) = (stored.transpose()?, VecDeque::new());
        if let Some((first, last)) = found.saved.log {
            // In two parts, as a replica reads them, since the second was prefetched.
            let middle = stored.map_or(first, |it| (it.durable + 1).clamp(first, last + 1));
            for (from, until) in [(first, middle), (middle, last + 1)] {
                if from < until {
                    entries.extend(found.log.entries(from, until, u64::MAX));
                }
            }
        }
        let (hard_state, records) = (found.saved.hard_state, found.saved.records.into());
        let streamed = found.saved.streamed;
        model.replicas.insert(shard, Replica { id, hard_state, entries, records, streamed });
        stores.insert(shard, (found.cells, stored));
    }
    Ok((model, stores))
}

/// A store holds exactly what its state cell says.
fn read_store(disk: &Disk, cells: CellsId, state: &[u8]) -> Result<Stored, Wrong> {
    let State { index, term, .. } = codec::decode(state).unwrap();
    let stored =
        Stored { base: term >> 16, snapshot_cells: u32::from(term as u16), durable: index };
    compare(&disk.view(cells).unwrap(), &[], stored.contents(index)).map(|()| stored)
}

/// These must be all the cells from that name on.
pub fn compare(view: &CellsView, from: &[u8], expected: Contents) -> Result<(), Wrong> {
    let mut found = Contents::new();
    view.allow_disk_reads(true);
    view.scan(from, &[0xff], &mut |cell, value| {
        found.insert(cell.to_vec(), value.to_vec()).is_none()
    });
    if found != expected {
        let (found, expected) = (found.len(), expected.len());
        return Err(Wrong::Silently(format!("{found} cells differ from the {expected}")));
    }
    Ok(())
}

impl Stored {
    pub fn contents(&self, index: Index) -> Contents {
        let Stored { base, snapshot_cells: count, .. } = *self;
        let snapshot = (0..count).map(|number| snapshot_cell(base, count, number));
        let state = (STATE_CELL.to_vec(), state(index, base, count).to_vec());
        snapshot.chain(changed_cells(base, index)).chain([state]).collect()
    }
}

impl Model {
    /// For a failure's message.
    pub fn outline(&self) -> String {
        let outline = |(shard, it): (_, &Replica)| {
            let entries: Vec<_> = it.entries.iter().map(|it| (it.index, it.term)).collect();
            let records: Vec<_> = it.records.iter().map(|(number, _)| number).collect();
            let streamed: Vec<_> = it.streamed.iter().map(|(number, _)| number).collect();
            format!("\n  {shard}: {:?} {entries:?} {records:?} {streamed:?}", it.hard_state)
        };
        self.replicas.iter().map(outline).collect()
    }
}
