//! One replica with its cells, and the doing of what it asks for.

use std::sync::Arc;

use onetrip_commands::Executor;
use onetrip_protocol::ids::{Now, ReplicaId, ShardId, Term};
use onetrip_protocol::message::{ClientBody, ToClient, View};
use onetrip_protocol::replica::{Checkpoint, Context, Outbox, Replica, Save, Surroundings, Task};
use onetrip_storage::{CellsId, CellsView, Progress, ShardSave, Watcher};

use super::cut::Silence;
use super::inbox::{Done, Event, StagedSnapshot, SyncedSave};
use super::mark::Mark;
use super::milestones;
use super::outgoing::Outgoing;
use super::snapshot::{self, Offer, Transfers};
use super::warm::WarmJob;
use super::{Host, ReplicaStatus, Stop};

/// What a worker lends to each of its replicas in turn.
pub struct Step<'a> {
    pub host: &'a Arc<Host>,
    pub now: Now,
    pub executor: &'a mut Executor,
}

#[derive(Clone, Copy, PartialEq)]
enum Life {
    Running,
    /// To be deleted.
    Retired,
    /// To be left as it is, for the node to set aside.
    Stale,
}

pub struct Hosted {
    pub shard: ShardId,
    pub id: ReplicaId,
    pub surroundings: Surroundings,
    replica: Replica,
    /// What the replica reads, and where its checkpoints go.
    cells: CellsView,
    watcher: Watcher,
    /// An accepted snapshot's cells, until the save that installs them comes out of the outbox.
    installing: Option<CellsId>,
    out: Outbox,
    /// It has been stepped since its last flush.
    touched: bool,
    life: Life,
    transfers: Arc<Transfers>,
    /// The digest last logged and the term it was logged in, so that a repeated request costs nothing.
    last_digest: Option<(u64, Term)>,
    silence: Option<Silence>,
}

impl Hosted {
    pub fn new(host: &Host, shard: ShardId, replica: Replica, cells: CellsId) -> Hosted {
        let id = replica.id();
        Hosted {
            shard,
            id,
            surroundings: Surroundings::default(),
            replica,
            cells: host.disk.view(cells),
            watcher: watcher(host, shard, id, cells),
            installing: None,
            out: Outbox::default(),
            touched: true,
            life: Life::Running,
            transfers: host.snapshots.register(shard, id),
            last_digest: None,
            silence: None,
        }
    }

    pub fn step<T>(&mut self, step: &mut Step, call: impl FnOnce(&mut Replica, &mut Context) -> T) -> T {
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

    pub fn view(&self) -> Option<Arc<View>> {
        self.replica.view()
    }

    pub fn flush_due_us(&self) -> Option<u64> {
        self.replica.flush_due_us()
    }

    pub fn needs_flush(&self, now: Now) -> bool {
        !self.has_ended() && (self.touched || self.flush_due_us().is_some_and(|due_us| due_us <= now.mono_us))
    }

    pub fn flush(&mut self, step: &mut Step, outgoing: &mut Outgoing) {
        if let Some(silence) = self.silence.as_ref().filter(|silence| silence.is_too_long(step.now.mono_us)) {
            self.end_silence(step, silence.cut, false);
        }
        self.step(step, |replica, cx| replica.flush(cx));
        self.touched = false;
        self.empty_outbox(step.host, outgoing);
    }

    pub fn request_digest(&mut self, step: &mut Step, id: u64) {
        let request = Some((id, self.replica.status().term));
        if self.last_digest != request && self.log_mark(step, Mark::Digest(id)) {
            self.last_digest = request;
        }
    }

    /// Logs a backup's cut, and withholds all answers to clients from here on. False unless it leads.
    pub fn cut(&mut self, step: &mut Step, id: u64) -> bool {
        let did = self.silence.is_none() && self.log_mark(step, Mark::Cut(id));
        if did {
            self.silence = Some(Silence::new(id, self.reign(), step.now.mono_us));
        }
        did
    }

    pub fn end_silence(&mut self, step: &mut Step, id: u64, seal: bool) {
        let Some(silence) = self.silence.take_if(|silence| silence.cut == id) else { return };
        // Otherwise another leader may have spoken in between.
        if seal && silence.reign == self.reign() {
            self.log_mark(step, Mark::Seal(id));
        }
        self.out.to_clients.splice(..0, silence.withheld);
        self.touched = true;
    }

    fn reign(&self) -> (Term, u64) {
        let status = self.replica.status();
        (status.term, status.counters.terms_inherited)
    }

    fn log_mark(&mut self, step: &mut Step, mark: Mark) -> bool {
        self.step(step, |replica, cx| replica.request_digest(cx, mark.encode()))
    }

    pub fn handle_done(&mut self, step: &mut Step, done: Done, outgoing: &mut Outgoing) {
        match done {
            Done::Checkpoint(cells, _) if cells != self.cells.id() => {}
            Done::Checkpoint(_, Progress::Stored(index)) => {
                self.step(step, |replica, cx| replica.handle_stored(cx, index));
            }
            Done::Checkpoint(_, Progress::Durable(index)) => {
                self.step(step, |replica, _| replica.handle_durable(index));
            }
            Done::Warmed(token) => self.step(step, |replica, cx| replica.handle_warmed(cx, token)),
            Done::SnapshotSent { to, ok } => {
                self.step(step, |replica, cx| replica.handle_snapshot_sent(cx, to, ok))
            }
            Done::SnapshotStaged(snapshot) => {
                let StagedSnapshot { from, term, state, cells, handled } = *snapshot;
                if self.step(step, |replica, cx| replica.handle_snapshot(cx, from, term, state)) {
                    self.installing = Some(cells.keep());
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
        let (snapshot_bytes_sent, snapshot_bytes_received) = self.transfers.bytes();
        ReplicaStatus { shard: self.shard, id: self.id, status, snapshot_bytes_sent, snapshot_bytes_received }
    }

    pub fn retire(&mut self) {
        self.life = Life::Retired;
    }

    pub fn has_ended(&self) -> bool {
        self.life != Life::Running
    }

    pub fn close(self, outgoing: &mut Outgoing) {
        self.transfers.set_leading(None);
        if self.life == Life::Retired {
            tracing::info!(shard = self.shard, replica = ?self.id, "deleting a replica that is no longer a member");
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
        if let Some(silence) = &mut self.silence {
            silence.withheld.append(&mut out.to_clients);
        }
        if self.life != Life::Stale {
            out.to_peers.drain(..).for_each(|message| outgoing.send_to_peer(self.shard, &message));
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
            Task::Checkpoint(checkpoint) => self.checkpoint(checkpoint, host),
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
                    cells,
                    self.transfers.clone(),
                ));
            }
            Task::Report(term, milestone) => milestones::log(shard, term, milestone),
            Task::Retire => self.retire(),
            Task::DiskIsStale => {
                self.life = Life::Stale;
                (host.on_stop)(Stop::DiskIsStale);
            }
        }
    }

    fn save(&mut self, save: Save, host: &Host, outgoing: &mut Outgoing) {
        let (shard, id) = (self.shard, self.id);
        let snapshot_cells =
            save.install_snapshot.map(|_| self.installing.take().expect("it was just accepted"));
        let replaced = snapshot_cells.map(|cells| {
            self.watcher = watcher(host, shard, id, cells);
            std::mem::replace(&mut self.cells, host.disk.view(cells)).id()
        });
        let synced = SyncedSave { shard, id, number: save.number, replaced };
        outgoing.save(ShardSave { shard, save, snapshot_cells }, synced);
    }

    fn checkpoint(&self, checkpoint: Checkpoint, host: &Arc<Host>) {
        let (shard, index, mark) = (self.shard, checkpoint.index, checkpoint.digest.map(Mark::decode));
        host.disk.checkpoint(self.cells.id(), checkpoint, self.watcher.clone());
        let Some(mark) = mark else { return };
        let marked = host.clone();
        host.disk.freeze(self.cells.id(), move |cells| match mark {
            Mark::Digest(id) => marked.digests.clone().compute(shard, id, index, cells),
            Mark::Cut(_) | Mark::Seal(_) => marked.cuts.reach(shard, mark, cells),
        });
    }
}

fn watcher(host: &Host, shard: ShardId, id: ReplicaId, cells: CellsId) -> Watcher {
    let inbox = host.inbox(shard).clone();
    Arc::new(move |progress| inbox.tell(Event::Done { shard, id, what: Done::Checkpoint(cells, progress) }))
}
