//! One replica as a worker runs it.
//!
//! A replica does no IO. Each step leaves messages and tasks in its outbox, and this module carries
//! them out: saves go to the log, apply batches to the store, and snapshots to the network. The end
//! of each task comes back to the replica as an [`Event`]. `onetrip_protocol::replica` states the
//! contract, which the simulator keeps too.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use onetrip_commands::Executor;
use onetrip_protocol::entry::Marker;
use onetrip_protocol::ids::{Now, ReplicaId, ShardId, Term};
use onetrip_protocol::message::{ClientBody, ToClient, View};
use onetrip_protocol::replica::{ApplyBatch, Context, Outbox, Replica, Save, Surroundings, Task};
use onetrip_protocol::settings::LiveSettings;
use onetrip_storage::{CellsId, CellsView, Progress, ShardSave, Watcher};

use super::event::{Done, Event, FeedQuery, RecentEntries, StagedSnapshot, SyncedSave};
use super::history::Backfill;
use super::host::{Host, Stop};
use super::milestones;
use super::outgoing::Outgoing;
use super::reply_pause::ReplyPause;
use super::snapshot;
use super::status::ReplicaStatus;
use super::transfers::{Offer, Transfers};
use super::warm::WarmJob;

/// What a worker lends to each of its replicas in turn.
pub struct Step<'a> {
    pub host: &'a Arc<Host>,
    pub now: Now,
    pub executor: &'a mut Executor,
}

#[derive(Clone, Copy, PartialEq)]
enum Lifecycle {
    Running,
    /// To be deleted.
    Retired,
    /// To be left as it is, for the node to set aside.
    Stale,
}

pub struct HostedReplica {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub surroundings: Surroundings,
    replica: Replica,
    /// What the replica reads, and where its apply batches go.
    cells: CellsView,
    watcher: Watcher,
    /// An accepted snapshot's cells, until the save that installs them comes out of the outbox.
    installing: Option<CellsId>,
    out: Outbox,
    /// It has been stepped since its last flush.
    touched: bool,
    lifecycle: Lifecycle,
    transfers: Arc<Transfers>,
    /// The digest last logged and the term it was logged in, so that a repeated request costs
    /// nothing.
    last_digest: Option<(u64, Term)>,
    pause: Option<ReplyPause>,
}

impl HostedReplica {
    pub fn new(host: &Host, shard: ShardId, replica: Replica, cells: CellsId) -> HostedReplica {
        let id = replica.id();
        HostedReplica {
            shard,
            id,
            surroundings: Surroundings::default(),
            replica,
            cells: host.disk.view(cells),
            watcher: watcher(host, shard, id, cells),
            installing: None,
            out: Outbox::default(),
            touched: true,
            lifecycle: Lifecycle::Running,
            transfers: host.snapshots.register(shard, id),
            last_digest: None,
            pause: None,
        }
    }

    pub fn step<T>(
        &mut self,
        step: &mut Step,
        call: impl FnOnce(&mut Replica, &mut Context) -> T,
    ) -> T {
        self.touched = true;
        let mut cx = Context {
            now: step.now,
            store: &self.cells,
            executor: step.executor,
            surroundings: &self.surroundings,
            out: &mut self.out,
        };
        call(&mut self.replica, &mut cx)
    }

    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// Leaves the query unanswered if the replica has no state yet. The asker may have given up, so
    /// a failure to send the answer is ignored.
    pub fn answer_feed(&mut self, step: &mut Step, query: FeedQuery) {
        let (term, committed) = self.replica.committed();
        if committed == 0 {
            return;
        }
        match query {
            FeedQuery::RecentEntries { after, max_bytes, done } => {
                let data = self.replica.committed_data(after, max_bytes);
                let (cells, keeps_up) = (self.cells.id(), self.replica.keeps_up_with(after));
                let lineage = self.replica.lineage().clone();
                _ = done.send(RecentEntries { data, committed, lineage, cells, keeps_up });
            }
            FeedQuery::LogFence(done) => {
                _ = done.send(self.step(step, |replica, cx| replica.log_fence(cx)))
            }
            FeedQuery::Committed(done) => {
                _ = done.send((term, committed, self.replica.lineage().clone()))
            }
        }
    }

    pub fn follow(&mut self, live: &LiveSettings) {
        self.replica.follow(live);
    }

    pub fn view(&self) -> Option<Arc<View>> {
        self.replica.view()
    }

    pub fn flush_due_us(&self) -> Option<u64> {
        self.replica.flush_due_us()
    }

    pub fn needs_flush(&self, now: Now) -> bool {
        !self.has_ended()
            && (self.touched || self.flush_due_us().is_some_and(|due_us| due_us <= now.mono_us))
    }

    pub fn flush(&mut self, step: &mut Step, outgoing: &mut Outgoing) {
        if let Some(pause) = self.pause.as_ref().filter(|pause| pause.is_too_long(step.now.mono_us))
        {
            self.resume_replies(step, pause.backup, false);
        }
        self.step(step, |replica, cx| replica.flush(cx));
        self.touched = false;
        self.empty_outbox(step.host, outgoing);
    }

    pub fn request_digest(&mut self, step: &mut Step, id: u64) {
        let request = Some((id, self.replica.status().term));
        if self.last_digest != request && self.log_marker(step, Marker::Digest(id)) {
            self.last_digest = request;
        }
    }

    /// Logs a backup's marker, and withholds all answers to clients from here on. False unless it
    /// leads.
    pub fn log_backup_marker(&mut self, step: &mut Step, id: u64) -> bool {
        let Some(epoch) = self.replica.leader_epoch() else { return false };
        let did = self.pause.is_none() && self.log_marker(step, Marker::Backup(id));
        if did {
            self.pause = Some(ReplyPause::new(id, epoch, step.now.mono_us));
        }
        did
    }

    pub fn resume_replies(&mut self, step: &mut Step, id: u64, confirm: bool) {
        let Some(pause) = self.pause.take_if(|pause| pause.backup == id) else { return };
        // If the epoch has changed, another leader may have replied to clients during the pause.
        if confirm && self.replica.leader_epoch() == Some(pause.epoch) {
            self.log_marker(step, Marker::BackupConfirmation(id));
        }
        self.out.to_clients.splice(..0, pause.withheld);
        self.out.to_shards.splice(..0, pause.withheld_from_shards);
        self.touched = true;
    }

    fn log_marker(&mut self, step: &mut Step, marker: Marker) -> bool {
        self.step(step, |replica, cx| replica.log_marker(cx, marker))
    }

    pub fn handle_done(&mut self, step: &mut Step, done: Done, outgoing: &mut Outgoing) {
        match done {
            Done::ApplyBatch(cells, _) if cells != self.cells.id() => {}
            Done::ApplyBatch(_, Progress::Stored(index)) => {
                self.step(step, |replica, cx| replica.handle_stored(cx, index));
            }
            Done::ApplyBatch(_, Progress::Durable(index)) => {
                let has_room = step.host.disk.has_room();
                self.step(step, |replica, _| replica.handle_durable(index, has_room));
            }
            Done::Warmed(id) => self.step(step, |replica, cx| replica.handle_warmed(cx, id)),
            Done::SnapshotBegun { to, number } => {
                if self.transfers.is_newest(to, number) {
                    self.step(step, |replica, cx| replica.handle_snapshot_begun(cx, to))
                }
            }
            Done::SnapshotSent { to, number, ok } => {
                if self.transfers.end(to, number) {
                    self.step(step, |replica, cx| replica.handle_snapshot_sent(cx, to, ok))
                }
            }
            Done::SnapshotStaged(snapshot) => {
                let StagedSnapshot { from, term, state, tokens, cells, backfill, handled } =
                    *snapshot;
                if self.step(step, |replica, cx| {
                    replica.handle_snapshot(cx, from, term, state, tokens)
                }) {
                    self.installing = Some(cells.keep());
                    backfill.into_iter().for_each(Backfill::keep);
                    // At once, because the very next step must read the new cells.
                    self.empty_outbox(step.host, outgoing);
                    assert!(
                        self.installing.is_none() || self.has_ended(),
                        "an accepted snapshot is saved at once"
                    );
                }
                // The sender may have given up, which is its business.
                let _ = handled.send(());
            }
        }
    }

    pub fn report(&self) -> ReplicaStatus {
        let status = self.replica.status();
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

    pub fn retire(&mut self) {
        self.lifecycle = Lifecycle::Retired;
    }

    pub fn has_ended(&self) -> bool {
        self.lifecycle != Lifecycle::Running
    }

    pub fn close(self, outgoing: &mut Outgoing) {
        self.transfers.set_leading(None);
        if self.lifecycle == Lifecycle::Retired {
            tracing::info!(
                shard = self.shard,
                replica = ?self.id,
                "deleting a replica that is no longer a member"
            );
            outgoing.remove(self.shard, self.cells.id());
        }
    }

    fn empty_outbox(&mut self, host: &Arc<Host>, outgoing: &mut Outgoing) {
        let mut out = std::mem::take(&mut self.out);
        for task in out.tasks.drain(..) {
            if !self.has_ended() {
                self.start(task, host, outgoing);
            }
        }
        if let Some(pause) = &mut self.pause {
            pause.withheld.append(&mut out.to_clients);
            pause.withheld_from_shards.append(&mut out.to_shards);
        }
        if self.lifecycle != Lifecycle::Stale {
            out.to_peers.drain(..).for_each(|message| outgoing.send_to_peer(self.shard, &message));
            out.to_shards
                .drain(..)
                .for_each(|(shard, message)| outgoing.send_to_peer(shard, &message));
            for (client, message) in out.to_clients.drain(..) {
                outgoing.send_to_client(client, self.shard, &message);
            }
        }
        self.out = out;
    }

    fn start(&mut self, task: Task, host: &Arc<Host>, outgoing: &mut Outgoing) {
        let (shard, id, cells) = (self.shard, self.id, self.cells.id());
        match task {
            Task::Save(save) => self.save(save, host, outgoing),
            Task::ApplyBatch(apply_batch) => self.apply_batch(apply_batch, host),
            Task::Announce(view) => {
                outgoing.announce(shard, &ToClient { from: id, body: ClientBody::View(view) })
            }
            Task::Warm(warm) => outgoing.warm(WarmJob { shard, id, cells, warm }),
            Task::SendSnapshot { to, term } => {
                self.transfers.set_leading(Some(term));
                let offer = Offer { shard, from: id, to, term };
                host.endpoint.pool().spawn(snapshot::send(
                    host.clone(),
                    offer,
                    self.transfers.begin(to),
                    cells,
                    self.transfers.clone(),
                ));
            }
            Task::Report(term, milestone) => milestones::log(shard, term, milestone),
            Task::Retire => self.retire(),
            Task::DiskIsStale => {
                self.lifecycle = Lifecycle::Stale;
                (host.on_stop)(Stop::DiskIsStale);
            }
            Task::Diverged(index) => {
                self.lifecycle = Lifecycle::Stale;
                (host.on_stop)(Stop::Diverged { shard, index });
            }
        }
    }

    fn save(&mut self, save: Save, host: &Host, outgoing: &mut Outgoing) {
        let (shard, id) = (self.shard, self.id);
        save.last_change.inspect(|&change| host.note_change(shard, change));
        let snapshot_cells =
            save.install_snapshot.map(|_| self.installing.take().expect("it was just accepted"));
        let replaced = snapshot_cells.map(|cells| {
            self.watcher = watcher(host, shard, id, cells);
            std::mem::replace(&mut self.cells, host.disk.view(cells)).id()
        });
        let synced = SyncedSave { shard, id, number: save.number, replaced };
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
