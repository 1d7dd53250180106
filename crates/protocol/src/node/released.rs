//! What a node kept on its disk in version 4 of the node file, which release 0.1.0 wrote.

use serde::Deserialize;

use super::bootstrap::BootstrapRecord;
use super::disks::{DiskId, Marks};
use super::io::{Formed, Record};
use super::map::ClusterMap;
use crate::ids::ShardId;

/// A [`Record`] in that form.
#[derive(Deserialize)]
pub struct RecordV4 {
    disk: DiskId,
    formed: Option<FormedV4>,
    has_bootstrapped: bool,
    marks: Marks,
    voter_of: Vec<ShardId>,
    listed_addresses: Vec<Vec<String>>,
}

#[derive(Deserialize)]
struct FormedV4 {
    first_disks: Vec<DiskId>,
    first_map: ClusterMap,
    map: ClusterMap,
}

impl From<RecordV4> for Record {
    fn from(old: RecordV4) -> Record {
        let RecordV4 { disk, formed, has_bootstrapped, marks, voter_of, listed_addresses } = old;
        let formed = formed.map(|FormedV4 { first_disks, first_map, map }| Formed {
            bootstrap_record: BootstrapRecord {
                disks: first_disks,
                map: first_map,
                awaits_restore: false,
            },
            map,
        });
        Record { disk, formed, has_bootstrapped, marks, voter_of, listed_addresses }
    }
}
