//! Checking a backup's folder, many shards at a time.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use onetrip_commands::restore::Survey;
use onetrip_protocol::ids::ShardId;
use parking_lot::Mutex;

use super::later::{Later, Wanted};
use super::{Checked, NOT_VALID, Places, cells_of};
use crate::backup::contents::{AFTER_CELLS, Write};
use crate::backup::folder::{
    Folder, MANIFEST, Manifest, Part, REQUESTS_AT_ONCE, UNFINISHED, decompress,
};
use crate::cli::progress::bytes_bar;
use crate::cli::threads::repeat_on;
use crate::shards::chunks;
use crate::shards::chunks::LENGTHS_BYTES;

const MOST_FAULTS_NAMED: usize = 20;

/// Also returns its checksum.
fn manifest(folder: &Folder) -> Result<(Manifest, u64)> {
    match folder.load(MANIFEST)? {
        Some(found) => Ok(found),
        None if folder.get(UNFINISHED)?.is_some() => {
            bail!("the backup is unfinished, and has no {MANIFEST} yet; run `onetrip backup` again")
        }
        None => bail!("{folder}{MANIFEST} is missing"),
    }
}

/// The inner error says what is wrong with the part, and the outer one that we cannot tell.
pub fn read(folder: &Folder, name: &str, part: Part) -> Result<Result<Bytes>> {
    Ok(match folder.get(name)? {
        Some(bytes) if Part::of(&bytes, part.cell_bytes) == part => Ok(bytes),
        Some(_) => Err(anyhow!("{folder}{name} is damaged")),
        None => Err(anyhow!("{folder}{name} is missing")),
    })
}

/// A folder's parts, in the order of [`Checked::parts`].
pub struct Parts {
    folder: Folder,
    spans: Vec<Span>,
    later: Option<Later>,
}

/// The names of the cells that a part stands for. A shard's spans leave no name out.
struct Span {
    name: String,
    shard: ShardId,
    from: Vec<u8>,
    until: Vec<u8>,
    /// The size of those cells, with the changes up to a restore point.
    cell_bytes: u64,
}

impl Span {
    /// `chunks` are those of its part.
    fn cells(&self, chunks: &[Vec<u8>], later: Option<&Later>, write: Write) -> Result<()> {
        let stored = |write: Write| chunks.iter().try_for_each(|chunk| cells_of(chunk, write));
        match later {
            Some(later) => {
                later.overlay.merge((self.shard, (&self.from, &self.until)), stored, write)
            }
            None => stored(write),
        }
    }
}

impl Parts {
    pub fn read(&self, number: usize, part: Part) -> Result<Bytes> {
        read(&self.folder, &self.spans[number].name, part)?
    }

    pub fn cells(&self, number: usize, part: &[u8], write: Write) -> Result<()> {
        let chunks = decompress(part).collect::<Result<Vec<_>>>()?;
        self.spans[number].cells(&chunks, self.later.as_ref(), write)
    }
}

/// The first name after all the cells in these chunks, if they have any.
fn name_after(chunks: &[Vec<u8>]) -> Result<Option<Vec<u8>>> {
    let Some(last) = chunks.iter().rfind(|chunk| !chunk.is_empty()) else { return Ok(None) };
    Ok(chunks::parse(last)?.last().map(|(name, _)| [name, &[0][..]].concat()))
}

pub fn check(folder: Folder, wanted: Wanted) -> Result<Checked> {
    let (manifest, checksum) = manifest(&folder)?;
    refuse(folder.faults(&manifest)?.into_iter().map(|(_, fault)| fault).collect())?;
    let later = Later::gather(&folder, (&manifest, checksum), wanted)?;

    let total = manifest.parts.iter().flatten().map(|part| part.cell_bytes).sum();
    let bar = bytes_bar(0, total, "checking");
    let shards = Mutex::new((0..).zip(&manifest.parts));
    let (surveys, faults) = (Mutex::new(BTreeMap::new()), Mutex::new(Vec::new()));
    repeat_on(REQUESTS_AT_ONCE, || {
        let Some((shard, parts)) = shards.lock().next() else { return Ok(false) };
        let (mut survey, mut spans) = (Survey::default(), Vec::<Span>::new());
        for (number, part) in parts.iter().enumerate() {
            bar.inc(part.cell_bytes);
            let name = part.name(shard, number);
            let chunks = match read(&folder, &name, *part)? {
                Ok(bytes) => decompress(&bytes).collect::<Result<Vec<_>>>()?,
                Err(fault) => {
                    faults.lock().push(fault.to_string());
                    continue;
                }
            };
            let from = spans.last().map(|span| span.until.clone()).unwrap_or_default();
            let until = match number + 1 == parts.len() {
                true => AFTER_CELLS.to_vec(),
                false => name_after(&chunks)?.unwrap_or_else(|| from.clone()),
            };
            let mut cell_bytes = 0;
            let span = Span { name, shard, from, until, cell_bytes };
            span.cells(&chunks, later.as_ref(), &mut |name, value| {
                cell_bytes += (LENGTHS_BYTES + name.len() + value.len()) as u64;
                survey.note(name, value).context(NOT_VALID)
            })?;
            spans.push(Span { cell_bytes, ..span });
        }
        surveys.lock().insert(shard, (survey, spans));
        Ok(true)
    })?;
    bar.finish_and_clear();
    refuse(faults.into_inner())?;

    let (mut survey, mut spans) = (Survey::default(), Vec::new());
    for (of_shard, its_spans) in surveys.into_inner().into_values() {
        survey.merge(of_shard);
        spans.extend(its_spans);
    }
    let plan = survey.settle().context(NOT_VALID)?;
    let parts = (manifest.named_parts().zip(&spans))
        .map(|((shard, _, part), span)| (shard, Part { cell_bytes: span.cell_bytes, ..part }))
        .collect();
    let (summary, checksum) = match &later {
        Some(later) => (later.summary.clone(), later.checksum),
        None => (manifest.summary, checksum),
    };
    let places = Places::Folder(Box::new(Parts { folder, spans, later }));
    Ok(Checked { summary, checksum, plan, parts, places })
}

/// Fails if there are any faults.
fn refuse(mut faults: Vec<String>) -> Result<()> {
    faults.sort();
    if faults.len() > MOST_FAULTS_NAMED {
        let more = faults.split_off(MOST_FAULTS_NAMED).len();
        faults.push(format!("and {more} more parts are damaged or missing"));
    }
    if faults.is_empty() { Ok(()) } else { Err(anyhow!(faults.join("\n"))) }
}
