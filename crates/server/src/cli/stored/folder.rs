//! Checking a backup's folder, many shards at a time.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use onetrip_commands::restore::Survey;
use parking_lot::Mutex;

use super::{Checked, NOT_VALID, Places, note};
use crate::backup::folder::{
    Folder, MANIFEST, Manifest, Part, REQUESTS_AT_ONCE, UNFINISHED, decompress,
};
use crate::cli::progress::bytes_bar;
use crate::cli::threads::repeat_on;
use crate::shards::chunks;

const MOST_FAULTS_NAMED: usize = 20;

/// Also returns its checksum.
pub fn manifest(folder: &Folder) -> Result<(Manifest, u64)> {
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

pub fn check(folder: Folder) -> Result<Checked> {
    let (manifest, checksum) = manifest(&folder)?;
    refuse(folder.faults(&manifest)?.into_iter().map(|(_, fault)| fault).collect())?;

    let total = manifest.parts.iter().flatten().map(|part| part.cell_bytes).sum();
    let bar = bytes_bar(0, total, "checking");
    let shards = Mutex::new((0..).zip(&manifest.parts));
    let (surveys, faults) = (Mutex::new(BTreeMap::new()), Mutex::new(Vec::new()));
    repeat_on(REQUESTS_AT_ONCE, || {
        let Some((shard, parts)) = shards.lock().next() else { return Ok(false) };
        let mut survey = Survey::default();
        for (number, part) in parts.iter().enumerate() {
            match read(&folder, &part.name(shard, number), *part)? {
                Ok(bytes) => decompress(&bytes)
                    .try_for_each(|chunk| note(&mut survey, &chunks::parse(&chunk?)?))?,
                Err(fault) => faults.lock().push(fault.to_string()),
            }
            bar.inc(part.cell_bytes);
        }
        surveys.lock().insert(shard, survey);
        Ok(true)
    })?;
    bar.finish_and_clear();
    refuse(faults.into_inner())?;

    let mut survey = Survey::default();
    surveys.into_inner().into_values().for_each(|other| survey.merge(other));
    let plan = survey.settle().context(NOT_VALID)?;
    let (names, parts) =
        manifest.named_parts().map(|(shard, name, part)| (name, (shard, part))).unzip();
    let places = Places::Folder(folder, names);
    Ok(Checked { summary: manifest.summary, checksum, plan, parts, places })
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
