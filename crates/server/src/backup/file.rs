//! A backup file. All integers are little-endian.
//!
//! ```text
//! file   = "onetrip backup\n", version: u32, record...
//! record = length: u32, payload, checksum: u64
//! ```
//!
//! The first payload is the [`Summary`], the last is empty, and the others are chunks of cells.
//! Chunks of different shards are interleaved; one shard's are in order. Each checksum covers the
//! file from its start, so a record that is missing, moved or from another backup is noticed like a
//! flipped bit.
//!
//! Standard output cannot be taken back if the backup has to start again from a new moment. Such a
//! file goes on with [`AGAIN`] in place of a length, and then a new summary. The records before
//! that do not count. Programs before 0.5.0 failed instead, and refuse such a file as damaged.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use onetrip_protocol::codec;
use onetrip_protocol::lineage::HistoryId;
use onetrip_protocol::node::ConfigText;
use onetrip_protocol::version::Version;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::config::ClusterConfig;
use crate::feed::{Cursor, Place};

const MAGIC: &[u8] = b"onetrip backup\n";
/// Covers this layout and that of the cells. Format 1 had no timers and no packs of tokens, and is
/// read as it is. Format 2 had no place in the feed, format 3 no history ids, and format 4 no
/// lists, users or settings. Format 6 added [folders](super::folder), and formats 7 to 9 the
/// cells of versions 0.5 to 0.7.
pub const VERSION: u32 = format_of(Version::NEWEST);
const AGAIN: u32 = u32::MAX;
pub(super) const MOST_RECORD_BYTES: usize = 64 << 20;

const fn format_of(version: Version) -> u32 {
    match version {
        Version::V0_5 => 7,
        Version::V0_7 => 9,
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub cluster: u64,
    pub shards: u16,
    /// Milliseconds since 1970.
    pub taken_ms: u64,
    /// By shard: the last log entry that the backup includes. Empty before format 3.
    pub indexes: Vec<u64>,
    /// The history ids of those entries. Empty before format 4.
    pub histories: Vec<HistoryId>,
    /// The cluster's users and settings. Empty before format 5.
    pub config: ConfigText,
}

impl Summary {
    /// The format to write. Until an upgrade is finalized, a backup is a way back.
    pub fn format(&self) -> u32 {
        format_of(self.version())
    }

    /// The cluster's active version.
    pub fn version(&self) -> Version {
        let config = serde_json::from_str::<ClusterConfig>(&self.config.0);
        config.map_or(Version::OLDEST, |config| config.versions.active)
    }

    pub fn is_salvaged(&self) -> bool {
        self.indexes.is_empty() && !self.config.0.is_empty()
    }

    /// Where the change feed goes on from this backup.
    pub fn cursor(&self) -> Option<Cursor> {
        let histories = self.histories.iter().copied().chain(std::iter::repeat(0));
        let places =
            self.indexes.iter().zip(histories).map(|(&index, history)| Place { index, history });
        (!self.indexes.is_empty()).then(|| Cursor::new(self.cluster, places.collect()))
    }
}

pub struct Writer<W> {
    out: W,
    hasher: Xxh3,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W, summary: &Summary) -> io::Result<Writer<W>> {
        let mut writer = Writer { out, hasher: Xxh3::new() };
        writer.put(MAGIC)?;
        writer.put(&summary.format().to_le_bytes())?;
        writer.put_record(&codec::encode(summary))?;
        Ok(writer)
    }

    /// Withdraws all that was written, and begins a backup of another moment.
    pub fn start_again(&mut self, summary: &Summary) -> io::Result<()> {
        self.put(&AGAIN.to_le_bytes())?;
        self.put_record(&codec::encode(summary))
    }

    pub fn add(&mut self, chunk: &[u8]) -> io::Result<()> {
        if chunk.is_empty() { Ok(()) } else { self.put_record(chunk) }
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.put_record(&[])?;
        Ok(self.out)
    }

    fn put_record(&mut self, payload: &[u8]) -> io::Result<()> {
        self.put(&(payload.len() as u32).to_le_bytes())?;
        self.put(payload)?;
        self.put(&self.hasher.digest().to_le_bytes())
    }

    fn put(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.out.write_all(bytes)
    }
}

pub enum Record {
    Chunk(Vec<u8>),
    /// The chunks so far are withdrawn, and those of this backup follow.
    Again(Summary),
}

pub struct Reader<R> {
    input: R,
    hasher: Xxh3,
    offset: u64,
}

impl<R: Read> Reader<R> {
    pub fn new(input: R) -> Result<(Reader<R>, Summary)> {
        let mut reader = Reader { input, hasher: Xxh3::new(), offset: 0 };
        ensure!(
            reader.take(MAGIC.len()).is_ok_and(|magic| magic == MAGIC),
            "it is not a onetrip backup"
        );
        let version = u32::from_le_bytes(reader.take_array()?);
        ensure!(
            (1..=VERSION).contains(&version),
            "it has format {version}, but this program understands only 1 to {VERSION}"
        );
        let mut summary = reader.take_summary()?;
        // Formats 3, 4 and 5 each added a field.
        for _ in version.max(2)..5 {
            codec::encode_into::<[u64]>(&[], &mut summary);
        }
        Ok((reader, codec::decode(&summary)?))
    }

    /// Only `None` shows that the file is whole.
    pub fn next_record(&mut self) -> Result<Option<Record>> {
        let Some(chunk) = self.take_record()? else {
            return Ok(Some(Record::Again(codec::decode(&self.take_summary()?)?)));
        };
        if !chunk.is_empty() {
            return Ok(Some(Record::Chunk(chunk)));
        }
        ensure!(self.input.read(&mut [0])? == 0, "it is damaged: something follows its end");
        Ok(None)
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }

    pub fn next_payload_offset(&self) -> u64 {
        self.offset + size_of::<u32>() as u64
    }

    /// Of all that has been read.
    pub fn checksum(&self) -> u64 {
        self.hasher.digest()
    }

    fn take_summary(&mut self) -> Result<Vec<u8>> {
        self.take_record()?.with_context(|| format!("it is damaged before byte {}", self.offset))
    }

    /// `None` for [`AGAIN`].
    fn take_record(&mut self) -> Result<Option<Vec<u8>>> {
        let start = self.offset;
        let length = u32::from_le_bytes(self.take_array()?) as usize;
        if length == AGAIN as usize {
            return Ok(None);
        }
        ensure!(length <= MOST_RECORD_BYTES, "it is damaged at byte {start}");
        let payload = self.take(length)?;
        let checksum = self.checksum().to_le_bytes();
        ensure!(
            self.take_array()? == checksum,
            "it is damaged between bytes {start} and {}",
            self.offset
        );
        Ok(Some(payload))
    }

    fn take_array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("it took that many"))
    }

    fn take(&mut self, count: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; count];
        match self.input.read_exact(&mut bytes) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                bail!("it is damaged or incomplete: it breaks off after byte {}", self.offset)
            }
            other => other.context("it cannot be read")?,
        }
        self.hasher.update(&bytes);
        self.offset += count as u64;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SUMMARY: Summary = Summary {
        cluster: 7,
        shards: 32,
        taken_ms: 1,
        indexes: Vec::new(),
        histories: Vec::new(),
        config: ConfigText(String::new()),
    };

    fn written() -> Vec<u8> {
        let mut writer = Writer::new(Vec::new(), &SUMMARY).unwrap();
        writer.add(b"withdrawn").and_then(|()| writer.start_again(&SUMMARY)).unwrap();
        [&b"first"[..], b"", b"other"].iter().for_each(|chunk| writer.add(chunk).unwrap());
        writer.finish().unwrap()
    }

    fn read(file: &[u8]) -> Result<Vec<Vec<u8>>> {
        let (mut reader, summary) = Reader::new(file)?;
        assert_eq!(summary, SUMMARY);
        let mut chunks = Vec::new();
        while let Some(record) = reader.next_record()? {
            match record {
                Record::Chunk(chunk) => chunks.push(chunk),
                Record::Again(_) => chunks.clear(),
            }
        }
        Ok(chunks)
    }

    #[test]
    fn every_flipped_bit_and_every_lost_or_added_stretch_is_refused() {
        let file = written();
        assert_eq!(read(&file).unwrap(), [b"first", b"other"]);
        for at in 0..file.len() {
            for bit in 0..8 {
                let mut damaged = file.clone();
                damaged[at] ^= 1 << bit;
                assert!(read(&damaged).is_err(), "bit {bit} of byte {at}");
            }
            for until in at + 1..=file.len() {
                assert!(
                    read(&[&file[..at], &file[until..]].concat()).is_err(),
                    "without {at}..{until}"
                );
                assert!(
                    read(&[&file[..until], &file[at..]].concat()).is_err(),
                    "{at}..{until} twice"
                );
            }
        }
    }

    #[test]
    fn the_summaries_of_older_formats_are_read() {
        let before_3 = codec::encode(&(7u64, 32u16, 1u64));
        let of_3 = codec::encode(&(7u64, 32u16, 1u64, Vec::<u64>::new()));
        for (version, summary) in [(1u32, &before_3), (2, &before_3), (3, &of_3)] {
            let mut writer = Writer { out: Vec::new(), hasher: Xxh3::new() };
            writer.put(&[MAGIC, &version.to_le_bytes()].concat()).unwrap();
            writer.put_record(summary).unwrap();
            assert!(read(&writer.finish().unwrap()).unwrap().is_empty());
        }
    }

    #[test]
    fn a_newer_format_is_named() {
        let mut file = written();
        file[MAGIC.len()] = 10;
        assert!(read(&file).unwrap_err().to_string().contains("format 10"));
    }
}
