//! The node's own part of the data folder. The rest belongs to `onetrip-storage`.
//!
//! ```text
//! listening          the addresses that the running process has bound
//! node               whose folder this is, the cluster map, and how far the peers' logs have got
//! repair.password    that of the user `@node`, for as long as the process lives
//! stopped            the note of a clean stop, until the next start has used it up
//! set-aside/<time>/  earlier contents that could not be trusted, and a file WHY
//! set-aside/next/    exists while contents are being moved there
//! ```

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use onetrip_protocol::codec;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::node::{Record, RecordV4, StopNote};
use onetrip_protocol::version::Version;
use onetrip_storage::durable::{replace_file, seal, sync_dir, unseal};
use serde::{Deserialize, Serialize};

use crate::config::Config;

pub(super) const NODE_FILE: &str = "node";
const STOP_NOTE: &str = "stopped";
pub(super) const LISTENING: &str = "listening";
pub(super) const REPAIR_PASSWORD: &str = "repair.password";
pub const NODE_FILE_VERSION: u8 = node_file_version(Version::NEWEST);
const SET_ASIDE: &str = "set-aside";
/// A disk that fails this often without once catching up needs an operator.
const MOST_COPIES_ASIDE: usize = 8;

const fn node_file_version(version: Version) -> u8 {
    match version {
        Version::V0_5 => 7,
        Version::V0_7 => 9,
    }
}

/// The parts of a config that can't change once there is data.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Identity {
    name: String,
    region: String,
    regions: Vec<String>,
    shards: u16,
    bootstrap_nodes: Vec<String>,
}

impl Identity {
    /// With positions in place of the regions' names, since a region can be renamed.
    fn shape(&self) -> impl PartialEq + use<> {
        let position = |name: &str| self.regions.iter().position(|region| region == name);
        let nodes = self.bootstrap_nodes.iter().map(|node| node.split_once(" in "));
        let nodes =
            nodes.map(|node| node.map(|(name, region)| (name.to_owned(), position(region))));
        (position(&self.region), self.regions.len(), self.shards, Vec::from_iter(nodes))
    }
}

pub enum Found {
    Nothing,
    Saved(NodeId, Box<Record>),
    Damaged,
}

pub struct DataFolder {
    path: PathBuf,
    identity: Identity,
    /// The folder itself, locked for as long as this process lives.
    handle: File,
}

impl DataFolder {
    /// Locks the folder, and finishes setting its contents aside if that was begun.
    pub fn open(config: &Config) -> anyhow::Result<DataFolder> {
        create_synced(&config.data_dir).with_context(|| unusable(config))?;
        let folder = DataFolder::inspect(config)?;
        match folder.handle.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("{folder} is in use by another process; stop it, or change `data_dir`")
            }
            outcome => outcome.with_context(|| format!("cannot lock {folder}"))?,
        }
        folder.sync_aside().with_context(|| format!("cannot sync {SET_ASIDE}/ in {folder}"))?;
        if folder.next_aside().try_exists().with_context(|| format!("cannot examine {folder}"))? {
            folder
                .move_aside()
                .with_context(|| format!("cannot set aside the contents of {folder}"))?;
        }
        folder.check_contents()?;
        folder.close_to_others();
        let addresses = config.listen_addresses().map(|(_, address)| format!("{address}\n"));
        folder.leave_for_tools(LISTENING, &addresses.concat());
        Ok(folder)
    }

    /// Neither locks nor changes the folder, which must exist.
    pub fn inspect(config: &Config) -> anyhow::Result<DataFolder> {
        let path = config.data_dir.clone();
        let handle = File::open(&path).with_context(|| unusable(config))?;
        let identity = Identity {
            name: config.name.clone(),
            region: config.region_name().into(),
            regions: config.regions.clone(),
            shards: config.shards(),
            bootstrap_nodes: config
                .nodes
                .iter()
                .map(|node| format!("{} in {}", node.name, node.region))
                .collect(),
        };
        Ok(DataFolder { path, identity, handle })
    }

    /// Whether another process has opened the folder.
    pub fn is_in_use(&self) -> bool {
        matches!(self.handle.try_lock_shared(), Err(TryLockError::WouldBlock))
    }

    /// Whether that process can be what holds the address. On a full disk, it may
    /// not have said which it holds.
    pub fn may_be_listening_at(&self, address: SocketAddr) -> bool {
        let noted = fs::read_to_string(self.path.join(LISTENING)).unwrap_or_default();
        let overlaps = |own: SocketAddr| {
            let is_everywhere = own.ip().is_unspecified() || address.ip().is_unspecified();
            own == address || own.port() == address.port() && is_everywhere
        };
        self.is_in_use() && (noted.is_empty() || noted.lines().flat_map(str::parse).any(overlaps))
    }

    /// The node can serve without such a file, as it must on a full disk.
    fn leave_for_tools(&self, name: &str, text: &str) {
        if let Err(error) = fs::write(self.path.join(name), text) {
            tracing::warn!(folder = %self, %error, "cannot write {name}");
        }
    }

    /// Fails if the folder holds something other than a node's data.
    pub fn check_contents(&self) -> anyhow::Result<()> {
        ensure!(
            super::own_files::is_a_nodes(&self.path, &self.contents()?)
                .with_context(|| format!("cannot examine {self}"))?,
            "{self} holds other files and no Onetrip data; nothing was changed. Point \
             `data_dir` at an empty folder"
        );
        Ok(())
    }

    /// For a folder that the operator made. This fails if it belongs to another user, as a
    /// container's volume may, but what the node puts in it is private anyway.
    fn close_to_others(&self) {
        if let Err(error) = self.handle.set_permissions(Permissions::from_mode(0o700)) {
            tracing::warn!(folder = %self, %error, "cannot close the data folder to other users");
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fails if the folder belongs to another node, or to a cluster of another shape.
    pub fn load(&self) -> anyhow::Result<Found> {
        self.read(|found, record| self.check_identity(found, record))
    }

    fn read(
        &self,
        check: impl FnOnce(&Identity, &Record) -> anyhow::Result<()>,
    ) -> anyhow::Result<Found> {
        let bytes = match fs::read(self.path.join(NODE_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Found::Nothing),
            bytes => bytes.with_context(|| format!("cannot read the node file in {self}"))?,
        };
        let Some([version, body @ ..]) = unseal(&bytes) else { return Ok(Found::Damaged) };
        let (found, id, record): (Identity, NodeId, Record) = match *version {
            5..=NODE_FILE_VERSION => codec::decode(body)?,
            4 => {
                let (found, id, record): (_, _, RecordV4) = codec::decode(body)?;
                (found, id, record.into())
            }
            _ => bail!(
                "{self} has a node file of version {version}, but this program understands only \
                 4 to {NODE_FILE_VERSION}; nothing was changed. Run the version of onetrip that \
                 wrote it, or take a backup with that version and restore it into a new cluster"
            ),
        };
        check(&found, &record).map(|()| Found::Saved(id, Box::new(record)))
    }

    /// For a tool that has no config. It keeps any node from starting on the folder meanwhile.
    pub(super) fn read_stopped(path: &Path) -> anyhow::Result<(File, Found)> {
        let (identity, handle) = (Identity::default(), File::open(path)?);
        let folder = DataFolder { path: path.into(), identity, handle };
        ensure!(!folder.is_in_use(), "its node is running; stop it first");
        let found = folder.read(|_, _| Ok(()))?;
        Ok((folder.handle, found))
    }

    fn check_identity(&self, found: &Identity, record: &Record) -> anyhow::Result<()> {
        let wanted = &self.identity;
        ensure!(
            found.name == wanted.name,
            "{self} holds the data of node {}, but this is node {}; nothing was changed. Correct \
             `name`, or point `data_dir` at this node's own folder",
            found.name,
            wanted.name
        );
        // Until there is a cluster, the operator may still be getting the configs to agree.
        if record.map().is_some() && found.shape() != wanted.shape() {
            self.check_same("`region`", &found.region, &wanted.region)?;
            self.check_same("`regions`", &found.regions, &wanted.regions)?;
            self.check_same("`shards`", &found.shards, &wanted.shards)?;
            self.check_same("[[nodes]]", &found.bootstrap_nodes, &wanted.bootstrap_nodes)?;
        }
        Ok(())
    }

    fn check_same<T: PartialEq + std::fmt::Debug>(
        &self,
        key: &str,
        found: &T,
        wanted: &T,
    ) -> anyhow::Result<()> {
        ensure!(
            found == wanted,
            "{self} belongs to a cluster with {key} = {found:?}, but the config says {wanted:?}; \
             nothing was changed. This is fixed when a cluster is created: put it back, or use \
             another `data_dir`"
        );
        Ok(())
    }

    /// Programs before `required` will refuse the file.
    pub fn save(&self, id: NodeId, record: &Record, required: Version) -> io::Result<()> {
        let mut bytes = vec![node_file_version(required)];
        codec::encode_into(&(&self.identity, id, record), &mut bytes);
        replace_file(&self.path.join(NODE_FILE), &seal(bytes))
    }

    /// A new password that only those who can read the data anyway can find.
    pub fn new_repair_password(&self) -> String {
        let password = format!("{:032x}", rand::random::<u128>());
        self.leave_for_tools(REPAIR_PASSWORD, &password);
        password
    }

    /// A note that is torn counts as none, so the stop counts as a crash.
    pub fn load_stop_note(&self) -> anyhow::Result<Option<StopNote>> {
        let bytes = match fs::read(self.path.join(STOP_NOTE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.with_context(|| format!("cannot read `{STOP_NOTE}` in {self}"))?,
        };
        Ok(unseal(&bytes).and_then(|body| codec::decode(body).ok()))
    }

    pub fn save_stop_note(&self, note: &StopNote) -> io::Result<()> {
        let mut bytes = Vec::new();
        codec::encode_into(note, &mut bytes);
        replace_file(&self.path.join(STOP_NOTE), &seal(bytes))
    }

    /// Nothing resumes by a note from before 0.5.0, but one of 0.3.0 would put trust off.
    pub fn drop_earlier_releases_stop_note(&self) -> anyhow::Result<()> {
        let node_file = fs::read(self.path.join(NODE_FILE)).unwrap_or_default();
        match node_file.first() < Some(&node_file_version(Version::OLDEST)) {
            true => self.drop_stop_note(),
            false => Ok(()),
        }
    }

    pub fn drop_stop_note(&self) -> anyhow::Result<()> {
        match fs::remove_file(self.path.join(STOP_NOTE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.with_context(|| format!("cannot delete `{STOP_NOTE}` in {self}")),
        }
    }

    /// Makes the next [`DataFolder::open`] set the contents aside. By then no thread is writing to
    /// them.
    pub fn schedule_set_aside(&self, why: &str) -> anyhow::Result<()> {
        ensure!(
            self.copies_aside()?.len() < MOST_COPIES_ASIDE,
            "{self} has been set aside {MOST_COPIES_ASIDE} times in a row; check the disk, then \
             clear out {SET_ASIDE}/"
        );
        fs::create_dir_all(self.next_aside())?;
        sync_dir(&self.path.join(SET_ASIDE))?;
        self.handle.sync_all()?;
        Ok(replace_file(&self.next_aside().join("WHY"), format!("{why}\n").as_bytes())?)
    }

    /// Oldest first.
    pub fn copies_aside(&self) -> io::Result<Vec<PathBuf>> {
        let entries = match fs::read_dir(self.path.join(SET_ASIDE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut copies = entries.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
        copies.retain(|copy| *copy != self.next_aside());
        copies.sort();
        Ok(copies)
    }

    /// Deletes all but the latest copy. Only for a node that has caught up: until then, what was
    /// set aside might be all that is left of some shard.
    pub fn prune_copies_aside(&self) -> io::Result<()> {
        self.copies_aside()?.iter().rev().skip(1).try_for_each(fs::remove_dir_all)
    }

    /// Of each copy that still has them, oldest first: its store and its log.
    pub fn data_aside(&self) -> io::Result<Vec<Vec<PathBuf>>> {
        let parts = |copy: PathBuf| ["store", "log"].map(|part| copy.join(part));
        let left = |copy| Vec::from_iter(parts(copy).into_iter().filter(|part| part.exists()));
        Ok(self.copies_aside()?.into_iter().map(left).filter(|it| !it.is_empty()).collect())
    }

    /// The copy's other files stay, as the record that this node has lost data.
    pub fn delete_oldest_data_aside(&self) -> io::Result<()> {
        self.data_aside()?.iter().take(1).flatten().try_for_each(fs::remove_dir_all)
    }

    fn next_aside(&self) -> PathBuf {
        self.path.join(SET_ASIDE).join("next")
    }

    /// A process may have been killed just after it renamed `next`. If a power cut brought that
    /// name back, the new contents would be moved in on top of the old.
    fn sync_aside(&self) -> io::Result<()> {
        match sync_dir(&self.path.join(SET_ASIDE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.and_then(|()| self.handle.sync_all()),
        }
    }

    fn move_aside(&self) -> io::Result<()> {
        let next = self.next_aside();
        for name in self.contents()? {
            fs::rename(self.path.join(&name), next.join(&name))?;
        }
        sync_dir(&next)?;
        self.handle.sync_all()?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        fs::rename(&next, next.with_file_name(format!("{:013}", now.as_millis())))?;
        sync_dir(&self.path.join(SET_ASIDE))
    }

    fn contents(&self) -> io::Result<Vec<PathBuf>> {
        let names = fs::read_dir(&self.path)?.map(|entry| Ok(PathBuf::from(entry?.file_name())));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != Path::new(SET_ASIDE) && name != Path::new("lost+found"));
        Ok(names)
    }
}

impl std::fmt::Display for DataFolder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.path.display().fmt(f)
    }
}

fn unusable(config: &Config) -> String {
    format!("cannot use {} as the data folder", config.data_dir.display())
}

/// Makes the folder and those above it, so that a power cut takes none of them back.
fn create_synced(path: &Path) -> io::Result<()> {
    let missing = path.ancestors().take_while(|it| *it != Path::new("") && !it.exists());
    let missing: Vec<_> = missing.collect();
    fs::create_dir_all(path)?;
    missing.iter().try_for_each(|made| sync_dir(&made.join("..")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pins_node_file() {
        let dir = tempfile::tempdir().unwrap();
        let config = Config::parse(&format!("name = 'a'\ndata_dir = {:?}", dir.path())).unwrap();
        let mut folder = DataFolder::open(&config).unwrap();
        let (file, note) = (dir.path().join(NODE_FILE), dir.path().join(STOP_NOTE));
        let mut pins = onetrip_pins::Pins::new("node-file", &[onetrip_pins::NODE_FILE]);
        for (label, (identity, id, record)) in pins.samples::<(Identity, NodeId, Record)>() {
            folder.identity = identity;
            for version in [Version::OLDEST, Version::NEWEST] {
                folder.save(id, &record, version).unwrap();
                pins.bytes(NODE_FILE, &format!("{label}-{version}"), fs::read(&file).unwrap());
            }
        }
        pins.keep_released("bytes node ");
        pins.reads(NODE_FILE, |bytes| {
            fs::write(&file, bytes).unwrap();
            matches!(folder.load().unwrap(), Found::Saved(1, record) if record.map().is_some())
        });
        for (label, stop_note) in pins.samples() {
            folder.save_stop_note(&stop_note).unwrap();
            pins.bytes(STOP_NOTE, &format!("{label}-0.5"), fs::read(&note).unwrap());
        }
        for start in ["bytes stopped ", "type Custodian ", "type StopNote ", "type root StopNote"] {
            pins.keep_released(start);
        }
        for sample in pins.released(STOP_NOTE) {
            fs::write(&note, sample.bytes).unwrap();
            // Nothing resumes by the notes of releases before 0.5.0, so they must count as none.
            let is_read = folder.load_stop_note().unwrap().is_some();
            assert_eq!(is_read, sample.label.ends_with("-0.5"), "the note of {}", sample.release);
        }
        pins.check();
    }

    #[test]
    fn a_folder_with_files_of_another_program_is_refused() {
        let opens = |files: &[&str]| {
            let dir = tempfile::tempdir().unwrap();
            for file in files.iter().map(|file| dir.path().join(file)) {
                fs::create_dir_all(file.parent().unwrap()).unwrap();
                fs::write(file, "something").unwrap();
            }
            let text = format!("name = 'a'\ndata_dir = {:?}", dir.path());
            DataFolder::open(&Config::parse(&text).unwrap()).is_ok()
        };
        let half_made =
            ["log/LOCK", "log/0000000000000001.raftlog", "store/000001.dbtmp", "FORMAT.new"];
        assert!(opens(&half_made));
        for foreign in
            ["README", "store/receipts.db", "store/2024.log", "store/000004.log", "log/game.log"]
        {
            assert!(!opens(&[&half_made[..], &[foreign]].concat()), "{foreign}");
        }
        assert!(!opens(&["node", "npm"]));
    }

    #[test]
    fn regions_may_be_renamed_but_not_reordered() {
        let identity = |regions: [&str; 2], of_nodes: [&str; 2]| Identity {
            name: "x".into(),
            region: of_nodes[0].into(),
            regions: regions.map(String::from).into(),
            shards: 1,
            bootstrap_nodes: vec![format!("x in {}", of_nodes[0]), format!("y in {}", of_nodes[1])],
        };
        let first = identity(["a", "b"], ["a", "b"]);
        assert!(first.shape() == identity(["c", "b"], ["c", "b"]).shape());
        assert!(first.shape() != identity(["b", "a"], ["a", "b"]).shape());
        assert!(first.shape() != identity(["a", "b"], ["b", "a"]).shape());
    }

    #[test]
    fn a_start_syncs_what_a_killed_process_had_set_aside() {
        let dir = tempfile::tempdir().unwrap();
        let data_dir = dir.path().canonicalize().unwrap();
        fs::create_dir_all(data_dir.join(SET_ASIDE).join("1")).unwrap();
        let config = Config::parse(&format!("name = 'a'\ndata_dir = {data_dir:?}")).unwrap();
        let synced = crate::syncs::made_by(|| drop(DataFolder::open(&config).unwrap()));
        assert!(synced.contains(&data_dir.join(SET_ASIDE)), "{synced:?}");
    }
}
