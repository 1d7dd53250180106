//! Checking a backup file, and reading its records again.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use onetrip_commands::restore::{Survey, shard_of};
use parking_lot::Mutex;

use super::{CHANGED, Checked, NOT_VALID, Places, READ_TWICE};
use crate::backup::file::{Reader, Record, Summary};
use crate::backup::folder::Part;
use crate::cli::progress::bytes_bar;
use crate::shards::chunks;

pub struct Records {
    path: PathBuf,
    /// The one that the file begins with.
    first_summary: Summary,
    /// It is not a pipe.
    pub can_seek: bool,
    /// Of each record's payload.
    offsets: Vec<u64>,
    /// The file, and the offset that it has reached.
    reopened: Mutex<Option<(File, u64)>>,
}

pub fn check(path: &Path) -> Result<Checked> {
    let file = File::open(path)?;
    let metadata = file.metadata()?;
    let (mut reader, first_summary) = Reader::new(BufReader::new(file))?;
    let mut summary = first_summary.clone();
    let bar = bytes_bar(0, metadata.len(), "checking");
    let (mut survey, mut parts, mut offsets) = (Survey::default(), Vec::new(), Vec::new());
    loop {
        let offset = reader.next_payload_offset();
        let chunk = match reader.next_record()? {
            Some(Record::Chunk(chunk)) => chunk,
            Some(Record::Again(later)) => {
                (summary, (survey, parts, offsets)) = (later, Default::default());
                continue;
            }
            None => break,
        };
        let cells = chunks::parse(&chunk)?;
        cells.iter().try_for_each(|&(name, value)| survey.note(name, value)).context(NOT_VALID)?;
        let shard = cells.iter().find_map(|(name, _)| shard_of(name, summary.shards.max(1)));
        parts.push((shard.unwrap_or(0), Part::of(&chunk, chunk.len() as u64)));
        offsets.push(offset);
        bar.set_position(reader.offset());
    }
    bar.finish_and_clear();
    let plan = survey.settle().context(NOT_VALID)?;
    let (path, can_seek) = (path.into(), metadata.is_file());
    let places = Places::File(Records {
        path,
        first_summary,
        can_seek,
        offsets,
        reopened: Mutex::default(),
    });
    Ok(Checked { summary, checksum: reader.checksum(), plan, parts, places })
}

impl Records {
    /// A newer backup may have taken the name since the check.
    pub fn reopen(&self) -> Result<()> {
        let file = File::open(&self.path)?;
        let (reader, summary) = Reader::new(&file).context(READ_TWICE)?;
        ensure!(summary == self.first_summary, CHANGED);
        let offset = reader.offset();
        *self.reopened.lock() = Some((file, offset));
        Ok(())
    }

    pub fn read(&self, number: usize, bytes: u64) -> Result<Bytes> {
        let mut reopened = self.reopened.lock();
        let (file, reached) = reopened.as_mut().expect("it is reopened before it is read");
        let offset = self.offsets[number];
        match self.can_seek {
            true => file.seek(SeekFrom::Start(offset))?,
            false => io::copy(&mut file.take(offset - *reached), &mut io::sink())?,
        };
        *reached = offset + bytes;
        let mut payload = vec![0; bytes as usize];
        file.read_exact(&mut payload).context("the file cannot be read again")?;
        Ok(payload.into())
    }
}
