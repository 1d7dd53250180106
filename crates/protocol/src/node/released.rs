//! What release 0.1.0 stored: version 4 of the node file, and maps without users or settings.

use serde::Deserialize;

use super::bootstrap::BootstrapRecord;
use super::disks::{DiskId, Marks};
use super::io::{Formed, Record};
use super::map::{ClusterId, ClusterMap, ConfigText, Member};
use crate::codec::{self, Malformed};
use crate::ids::{NodeId, ShardId};

/// A [`Record`] in that form.
#[derive(Deserialize)]
pub struct RecordV4 {
    disk: DiskId,
    formed: Option<FormedV4>,
    has_bootstrapped: bool,
    marks: Marks,
    voter_of: Vec<ShardId>,
    _listed_addresses: Vec<Vec<String>>,
}

#[derive(Deserialize)]
struct FormedV4 {
    first_disks: Vec<DiskId>,
    first_map: MapV4,
    map: MapV4,
}

#[derive(Deserialize)]
struct MapV4(ClusterId, u64, Vec<String>, Vec<Member>, Vec<Vec<NodeId>>);

impl From<MapV4> for ClusterMap {
    fn from(MapV4(cluster, version, regions, nodes, owners): MapV4) -> ClusterMap {
        ClusterMap { cluster, version, regions, nodes, owners, config: ConfigText::default() }
    }
}

impl ClusterMap {
    /// Reads the map that the store holds, in either form.
    pub fn decode_stored(bytes: &[u8]) -> Result<ClusterMap, Malformed> {
        codec::decode::<MapV4>(bytes).map(Into::into).or_else(|_| codec::decode(bytes))
    }
}

impl From<RecordV4> for Record {
    fn from(old: RecordV4) -> Record {
        let RecordV4 { disk, formed, has_bootstrapped, marks, voter_of, .. } = old;
        let formed = formed.map(|FormedV4 { first_disks, first_map, map }| Formed {
            bootstrap_record: BootstrapRecord {
                disks: first_disks,
                map: first_map.into(),
                awaits_restore: false,
            },
            map: map.into(),
        });
        Record { disk, formed, has_bootstrapped, marks, voter_of }
    }
}
