//! Says whose a data folder is, for a tool that reads it while its node is stopped.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail};
use onetrip_protocol::ids::Region;
use onetrip_protocol::node::ClusterMap;

use super::folder::{DataFolder, Found};

pub struct StoppedNode {
    pub name: String,
    pub region: Region,
    /// The last that it saved.
    pub map: ClusterMap,
    _lock: File,
}

impl StoppedNode {
    pub fn open(path: &Path) -> Result<StoppedNode> {
        let (lock, id, record) = match DataFolder::read_stopped(path)? {
            (lock, Found::Saved(id, record)) => (lock, id, record),
            (_, Found::Nothing) => {
                bail!("it is not a node's `data_dir`, since it has no node file")
            }
            (_, Found::Damaged) => bail!("its node file is damaged; leave it out"),
        };
        let map = record.map().context("its node never joined a cluster; leave it out")?;
        let own = map.node(id).context("its node is not in its cluster's map; leave it out")?;
        let (name, region) = (own.name.clone(), own.region);
        Ok(StoppedNode { name, region, map: ClusterMap::clone(map), _lock: lock })
    }
}
