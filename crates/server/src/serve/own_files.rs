//! Tells a node's data folder from somebody else's, whose files a start would delete or move.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use onetrip_storage::durable::unseal;

use super::folder::{LISTENING, NODE_FILE, REPAIR_PASSWORD};

/// `names` are the folder's contents. Either of two files proves whose it is. Before they are
/// written, or if both are lost, every name must be one of ours.
pub fn is_a_nodes(folder: &Path, names: &[PathBuf]) -> io::Result<bool> {
    let read = |name| fs::read(folder.join(name)).unwrap_or_default();
    if read("FORMAT").starts_with(b"onetrip ")
        || unseal(&read(NODE_FILE)).is_some_and(|body| !body.is_empty())
    {
        return Ok(true);
    }
    for name in names {
        let is_ours = match name.to_str().unwrap_or_default().trim_end_matches(".new") {
            NODE_FILE | LISTENING | REPAIR_PASSWORD | "FORMAT" | "DAMAGED" | "stopped" => true,
            "log" => file_names(&folder.join(name))?.iter().all(|name| is_of_the_log(name)),
            "store" => {
                let store = folder.join(name);
                file_names(&store)?.iter().all(|name| is_of_the_store(&store, name))
            }
            _ => false,
        };
        if !is_ours {
            return Ok(false);
        }
    }
    Ok(true)
}

fn file_names(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into()));
    let mut names: Vec<String> = names.collect::<io::Result<_>>()?;
    names.retain(|name| name != "lost+found");
    Ok(names)
}

fn is_of_the_log(name: &str) -> bool {
    ["LOCK", "STAMP"].contains(&name) || is_numbered(name, &["raftlog", "rewrite", "spare"])
}

/// RocksDB's own log is off in our store, so one with something in it is another program's.
fn is_of_the_store(store: &Path, name: &str) -> bool {
    ["CURRENT", "IDENTITY", "LOCK", "LOG"].contains(&name)
        || ["LOG.old.", "MANIFEST-", "OPTIONS-"].iter().any(|start| name.starts_with(start))
        || is_numbered(name, &["blob", "dbtmp", "hot", "sst"])
        || is_numbered(name, &["log"]) && store.join(name).metadata().is_ok_and(|it| it.len() == 0)
}

fn is_numbered(name: &str, kinds: &[&str]) -> bool {
    let mut parts = name.split('.');
    parts.next().is_some_and(|number| number.len() >= 6 && number.parse::<u64>().is_ok())
        && parts.next().is_some_and(|kind| kinds.contains(&kind))
}
