//! One replica's place on the disk, and its tasks.
//!
//! A replica does no IO. Each step leaves tasks in its outbox, and this module carries
//! them out: saves go to the log, apply batches to the store, and snapshots to the network. The end
//! of each task comes back to the replica as an [`Event`]. `onetrip_protocol::replica` states the
//! contract, which the simulator keeps too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use onetrip_protocol::entry::Marker;
use onetrip_protocol::ids::{Index, ReplicaId, ShardId};
use onetrip_protocol::message::ToClient;
use onetrip_protocol::replica::{ApplyBatch, Save, Status, Task};
use onetrip_storage::{CellsId, CellsView, ShardSave, Staged, Watcher};

use super::event::{Done, Event, SyncedSave};
use super::host::{Host, Stop};
use super::milestones;
use super::outgoing::Outgoing;
use super::snapshot::history::Backfill;
use super::snapshot::transfers::Transfers;
use super::snapshot::{self, Offer};
use super::status::ReplicaStatus;
use super::warm::WarmJob;

pub struct HostedReplica {
    pub shard: ShardId,
    pub id: ReplicaId,
    /// What the replica reads, and where its apply batches go.
    pub cells: CellsView,
    watcher: Watcher,
    /// The cells that were last flushed, and the entry that they had reached.
    pub durable: Option<(CellsId, Index)>,
    /// A snapshot's cells, while the replica is shown it. The save that installs them takes them.
    pub offered: Option<(Staged, Option<Backfill>)>,
    pub transfers: Arc<Transfers>,
}

impl HostedReplica {
    pub fn new(host: &Host, shard: ShardId, id: ReplicaId, cells: CellsId) -> HostedReplica {
        HostedReplica {
            shard,
            id,
            cells: host.disk.view(cells).expect("only its worker removes a replica"),
            watcher: watcher(host, shard, id, cells),
            durable: None,
            offered: None,
            transfers: host.snapshots.register(shard, id),
        }
    }

    pub fn report(&self, status: Status) -> ReplicaStatus {
        self.transfers.set_leading(status.is_leader.then_some(status.term));
        let snapshot_bytes_received = self.transfers.received_bytes.load(Relaxed);
        ReplicaStatus {
            shard: self.shard,
            id: self.id,
            cells: self.cells.id(),
            status,
            snapshot_bytes_received,
        }
    }

    pub fn start(&mut self, task: Task, host: &Arc<Host>, outgoing: &mut Outgoing) {
        let (shard, id) = (self.shard, self.id);
        match task {
            Task::Save(save) => self.save(save, host, outgoing),
            Task::ApplyBatch(apply_batch) => self.apply_batch(apply_batch, host),
            Task::Announce(body) => outgoing.announce(shard, &ToClient { from: id, body }),
            Task::Warm(warm) => {
                outgoing.warm(WarmJob { shard, id, view: self.cells.another(), warm })
            }
            Task::SaveHotCells(names) => host.warmers.save(host.disk.clone(), shard, names),
            Task::SendSnapshot { to, term } => {
                self.transfers.set_leading(Some(term));
                let offer = Offer { shard, from: id, to, term };
                host.endpoint.pool().spawn(snapshot::send(
                    host.clone(),
                    offer,
                    self.transfers.begin(to),
                    self.transfers.clone(),
                ));
            }
            Task::Report(term, milestone) => milestones::log(shard, term, milestone),
            Task::Retire => {
                tracing::info!(shard, replica = ?id, "deleting a replica that is no longer a member");
                outgoing.remove(shard);
            }
            Task::DiskIsStale => (host.on_stop)(Stop::DiskIsStale),
            Task::Diverged(index) => (host.on_stop)(Stop::Diverged { shard, index }),
        }
    }

    fn save(&mut self, save: Save, host: &Host, outgoing: &mut Outgoing) {
        let (shard, id) = (self.shard, self.id);
        if let Some(services) = host.services.get() {
            services.note_entries(shard, save.entries.iter().map(onetrip_protocol::entry::data_of));
        }
        save.last_change.inspect(|&change| host.note_change(shard, change));
        let snapshot_cells = save.install_snapshot.map(|_| {
            let (cells, backfill) = self.offered.take().expect("it was just accepted");
            backfill.into_iter().for_each(Backfill::keep);
            (self.cells, self.watcher) = (cells.view(), watcher(host, shard, id, cells.id()));
            cells.keep()
        });
        let synced = SyncedSave { shard, id, number: save.number };
        outgoing.save(ShardSave { shard, save, snapshot_cells }, synced);
    }

    fn apply_batch(&self, apply_batch: ApplyBatch, host: &Arc<Host>) {
        let (shard, index, marker) = (self.shard, apply_batch.index, apply_batch.marker);
        host.disk.apply_batch(self.cells.id(), apply_batch, self.watcher.clone());
        let Some(marker) = marker else { return };
        let shared = host.clone();
        host.disk.freeze(self.cells.id(), move |cells| match marker {
            Marker::Digest(id) => shared.digests.clone().compute(shard, id, index, cells),
            Marker::Backup(_) | Marker::BackupConfirmation(_) => {
                shared.backups.reach(shard, marker, index, cells)
            }
        });
    }
}

fn watcher(host: &Host, shard: ShardId, id: ReplicaId, cells: CellsId) -> Watcher {
    let inbox = host.inbox(shard).clone();
    Arc::new(move |progress| {
        inbox.tell(Event::Done { shard, id, what: Done::ApplyBatch(cells, progress) })
    })
}
