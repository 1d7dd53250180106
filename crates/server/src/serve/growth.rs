//! The file `<config>.grown`, in which a founder notes that its cluster has had other nodes than the founders.
//!
//! It must outlast the data, so it lives beside the config. It names the cluster by the hash of its charter,
//! since a config with other `regions`, `nodes` or `shards` means another one.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Context;

use crate::config::Config;

fn path(config: &Config) -> PathBuf {
    let mut path = config.file.clone().into_os_string();
    path.push(".grown");
    path.into()
}

fn line(config: &Config) -> String {
    format!(
        "{:016x}: this cluster has added nodes, so it must not be founded again\n",
        config.charter().hash()
    )
}

pub fn is_noted(config: &Config) -> anyhow::Result<bool> {
    let path = path(config);
    match fs::read(&path) {
        Ok(bytes) => Ok(String::from_utf8_lossy(&bytes).contains(&line(config))),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// Durable when it returns. A node that founds nothing anyway may do without.
pub fn note(config: &Config) -> anyhow::Result<()> {
    let (path, is_noted) = (path(config), is_noted(config)?);
    let write = || {
        if !is_noted {
            File::options().create(true).append(true).open(&path)?.write_all(line(config).as_bytes())?;
        }
        File::open(&path)?.sync_all()?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write().or_else(|error| if config.only_joins() { Ok(()) } else { Err(error) }).with_context(|| {
        format!(
            "{} cannot write {}, which keeps it from founding a second cluster if it loses its data; let it \
             write there, or set `join` in its config and restart it",
            config.name,
            path.display()
        )
    })
}
