//! `onetrip serve --check`: what a start would refuse, found without changing anything.
//!
//! The node may be running meanwhile. It replaces each file that is read here in one step.

use std::io::ErrorKind;
use std::time::UNIX_EPOCH;

use anyhow::{Context, bail, ensure};
use nix::unistd::{AccessFlags, access};
use onetrip_storage::StorageError;

use super::folder::{DataFolder, Found};
use crate::config::Config;
use crate::node::ClusterNote;
use crate::shards::check_note;

/// Must be called within a runtime.
pub(super) fn check(config: &Config) -> anyhow::Result<()> {
    config.security()?;
    let folder = check_folder(config)?;
    check_note(&config.note_places()).map_err(anyhow::Error::msg)?;
    ClusterNote::open(config).problems().for_each(|problem| eprintln!("warning: {problem}"));
    let is_taken = |error: &anyhow::Error| {
        error.downcast_ref::<std::io::Error>().is_some_and(|it| it.kind() == ErrorKind::AddrInUse)
    };
    for (key, address) in config.listen_addresses() {
        let is_own = folder.as_ref().is_some_and(|folder| folder.may_be_listening_at(address));
        match super::listen(key, address) {
            Err(error) if !(is_own && is_taken(&error)) => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

/// Returns the folder, if it exists.
fn check_folder(config: &Config) -> anyhow::Result<Option<DataFolder>> {
    let path = std::path::absolute(&config.data_dir)?;
    let nearest = path.ancestors().find(|it| it.exists()).expect("the root exists");
    let unusable = || format!("cannot use {} as the data folder", path.display());
    ensure!(nearest.is_dir(), "{}: {} is not a folder", unusable(), nearest.display());
    access(nearest, AccessFlags::W_OK | AccessFlags::X_OK).with_context(unusable)?;
    if nearest != path {
        return config.check_users(None).map(|()| None);
    }
    let folder = DataFolder::inspect(config)?;
    folder.check_contents()?;
    let found = folder.load()?;
    let map = if let Found::Saved(_, record) = &found { record.map() } else { None };
    config.check_users(map)?;
    let wall_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    map.map_or(Ok(()), |map| config.check_unmoved(map, wall_ms))?;
    if let Some(problem) = map.and_then(|map| config.problem_beside(map)) {
        eprintln!("warning: {} {problem}", config.name);
    }
    let damage = match (found, onetrip_storage::format(&path)) {
        (Found::Damaged, _) => Some("the node file is damaged".into()),
        (_, Err(damage @ StorageError::Corrupt(_))) => Some(damage.to_string()),
        (_, format) => format.map(|_| None)?,
    };
    match damage {
        Some(why) if config.regions.len() == 1 => bail!(
            "{why}. With one region there is no other copy of {folder}; restore a backup into an \
             empty folder"
        ),
        Some(why) => eprintln!(
            "warning: {why}. The node will set {folder} aside, and catch up from the other regions"
        ),
        None => {}
    }
    Ok(Some(folder))
}
