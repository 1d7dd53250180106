//! Large copies of shards, which take many steps and so are resumed after crashes.

use onetrip_protocol::codec;
use onetrip_protocol::ids::{Index, ShardId};
use onetrip_storage::{Disk, Staged, StorageError};

use crate::model::{self, Wrong};
use crate::workload::Expected;

pub struct Unfinished {
    pub staged: Staged,
    pub shard: ShardId,
    pub base: Index,
    /// How many of its cells are written.
    pub count: u32,
}

impl Unfinished {
    /// Each must have all that its note says, and none may be missing whose note was flushed.
    pub fn resume_all(disk: &Disk, expected: &Expected) -> Result<Vec<Unfinished>, Wrong> {
        let resume = |(staged, note): (Staged, Vec<u8>)| {
            let (shard, base, count) = codec::decode(&note).unwrap();
            staged.retain(b"s"..&model::snapshot_name(count))?;
            Ok(Unfinished { staged, shard, base, count })
        };
        let all =
            Result::<Vec<_>, Wrong>::from_iter(disk.take_unfinished().into_iter().map(resume))?;
        for (&cells, &count) in &expected.copied {
            if !all.iter().any(|it| it.staged.id() == cells && it.count >= count) {
                return Err(Wrong::Silently(format!("a copy has lost some of {count} cells")));
            }
        }
        all.iter().try_for_each(Unfinished::check).map(|()| all)
    }

    pub fn add(&mut self, more: u32) -> Result<(), StorageError> {
        let numbers = self.count..model::LARGE_COPY.min(self.count + more);
        self.count = numbers.end;
        let cell = |number| model::snapshot_cell(self.base, model::LARGE_COPY, number);
        let cells = Vec::from_iter(numbers.map(cell));
        self.staged.append(&Vec::from_iter(cells.iter().map(|it| (&it.0[..], &it.1[..]))))?;
        self.staged.set_note(&codec::encode(&(self.shard, self.base, self.count)))
    }

    pub fn check(&self) -> Result<(), Wrong> {
        self.staged.settle()?;
        let cell = |number| model::snapshot_cell(self.base, model::LARGE_COPY, number);
        model::compare(&self.staged.view(), b"\0", (0..self.count).map(cell).collect())
    }
}
