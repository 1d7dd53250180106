//! Steps a worker's replicas, and passes what they say to the host or to the node's own sessions.

use super::relay::Relays;
use super::reply_pause::ReplyPause;
use super::{Host, Worker, take_each};
use crate::entry::Marker;
use crate::ids::{ClientId, ShardId, Term};
use crate::message::{ClientBody, PeerBody, PeerMessage, ToClient, ToReplica};
use crate::prefetch::prefetch_value;
use crate::replica::{Carried, Context, Replica, Surroundings, Task};
use crate::settings::LiveSettings;

pub struct Hosted {
    replica: Replica,
    surroundings: Surroundings,
    /// Whether it is in [`Worker::unflushed`].
    is_unflushed: bool,
    /// Its time in [`Worker::due`].
    due_us: Option<u64>,
    /// The digest last logged and the term it was logged in, so that a repeated request costs
    /// nothing.
    last_digest: Option<(u64, Term)>,
    pause: Option<ReplyPause>,
    relays: Relays,
}

impl Hosted {
    pub fn prefetch_fields<B>(&self, message: &ToReplica<B>) {
        prefetch_value(&self.pause);
        prefetch_value(&self.is_unflushed);
        self.replica.prefetch_fields(message);
    }
}

impl<T> Worker<T> {
    /// Runs this replica from now on. Two of one shard would write to the same log, so it panics if
    /// the shard has one.
    pub fn open(&mut self, shard: ShardId, mut replica: Replica, surroundings: Surroundings) {
        self.live.inspect(|live| replica.follow(live));
        self.own.inspect(|&(_, client)| replica.share_machine_with(client));
        let (due_us, last_digest, pause, relays) = Default::default();
        let hosted = Hosted {
            replica,
            surroundings,
            is_unflushed: true,
            due_us,
            last_digest,
            pause,
            relays,
        };
        self.replicas.insert(shard, hosted);
        self.unflushed.push(shard);
    }

    /// Has leaders show [`Host::note_run`] each write that they run.
    pub fn note_runs(&mut self) {
        self.replica_out.runs = Some(Vec::new());
    }

    /// The shard's replica, if it runs here.
    pub fn replica(&self, shard: ShardId) -> Option<&Replica> {
        self.replicas.get(shard).map(|hosted| &hosted.replica)
    }

    /// All that run here, in order of shard.
    pub fn replicas(&self) -> impl Iterator<Item = (ShardId, &Replica)> {
        self.replicas.iter().map(|(shard, hosted)| (shard, &hosted.replica))
    }

    /// What each replica is shown of the world.
    pub fn surroundings_mut(&mut self) -> impl Iterator<Item = (ShardId, &mut Surroundings)> {
        self.replicas.iter_mut().map(|(shard, hosted)| (shard, &mut hosted.surroundings))
    }

    /// Has every replica take up the cluster's settings, also those that are opened later.
    pub fn follow(&mut self, live: LiveSettings) {
        self.replicas.iter_mut().for_each(|(_, hosted)| hosted.replica.follow(&live));
        self.live = Some(live);
    }

    /// Makes one call on the shard's replica, if it runs here. The round's end flushes it.
    pub fn step<R>(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        call: impl FnOnce(&mut Replica, &mut Context) -> R,
    ) -> Option<R> {
        self.note_unflushed(shard);
        self.step_without_flush(host, shard, call)
    }

    fn note_unflushed(&mut self, shard: ShardId) {
        if let Some(hosted) = self.replicas.get_mut(shard)
            && !std::mem::replace(&mut hosted.is_unflushed, true)
        {
            self.unflushed.push(shard);
        }
    }

    fn step_without_flush<R>(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        call: impl FnOnce(&mut Replica, &mut Context) -> R,
    ) -> Option<R> {
        let Hosted { replica, surroundings, .. } = self.replicas.get_mut(shard)?;
        let (now, out) = (self.time.for_replica(), &mut self.replica_out);
        let result = host.lend(shard, |store, executor| {
            call(replica, &mut Context { now, store, executor, surroundings, out })
        });
        self.empty_outbox(host, shard);
        Some(result)
    }

    /// The same call on every replica.
    pub fn step_all(&mut self, host: &mut impl Host<T>, call: impl Fn(&mut Replica, &mut Context)) {
        self.replicas.shards().for_each(|shard| _ = self.step(host, shard, &call));
    }

    /// Gives the shard's replica a client's whole message.
    pub(super) fn step_with_request(
        &mut self,
        host: &mut impl Host<T>,
        (shard, from): (ShardId, ClientId),
        message: ToReplica<&[u8]>,
        carried: &mut Carried,
    ) {
        let needs_flush = self.step_without_flush(host, shard, |replica, cx| {
            let before = replica.calm_before(&message, carried);
            replica.handle_client(cx, from, message, carried);
            !before.is_some_and(|calm| replica.is_still(calm))
        });
        if needs_flush == Some(true) {
            self.note_unflushed(shard);
        }
    }

    /// Takes another replica's message. It may be for one that this node has lost with a disk.
    pub fn handle_peer(&mut self, host: &mut impl Host<T>, shard: ShardId, message: PeerMessage) {
        if self.offers_queued_orphans(&message) {
            return;
        }
        let for_lost = || host.answer_for_lost(shard, self.replica(shard), &message);
        if let Some(answer) = self.tell_time(&message).or_else(for_lost) {
            return host.send_to_peer(shard, answer);
        }
        match message.body {
            PeerBody::FromClient { client, message: request } => {
                self.take_relayed_request(host, (shard, message.from), client, &request)
            }
            PeerBody::ForClient { client, message } => {
                self.relay_answer(host, shard, client, message)
            }
            _ => _ = self.step(host, shard, |replica, cx| replica.handle_peer(cx, message)),
        }
    }

    /// `None` unless the shard's leader runs here.
    pub(super) fn leaders_relays(&mut self, shard: ShardId) -> Option<&mut Relays> {
        let hosted = self.replicas.get_mut(shard)?;
        hosted.replica.leader_epoch().map(|_| &mut hosted.relays)
    }

    /// Tells a client that has just connected which of these shards the node leads.
    pub fn handle_connect(&mut self, host: &mut impl Host<T>, client: ClientId) {
        for (shard, replica) in self.replicas() {
            if let Some(view) = replica.view() {
                let message = ToClient { from: replica.id(), body: ClientBody::View(view) };
                host.send_answer(client, shard, message);
            }
        }
    }

    /// If the replica leads, has all of the shard's replicas hash their cells at one index.
    pub fn request_digest(&mut self, host: &mut impl Host<T>, shard: ShardId, id: u64) {
        let Some(hosted) = self.replicas.get(shard) else { return };
        let request = hosted.replica.leader_epoch().map(|epoch| (id, epoch.term));
        if hosted.last_digest != request
            && let Some(hosted) = self.log_marker(host, shard, Marker::Digest(id))
        {
            hosted.last_digest = request;
        }
    }

    /// Logs a backup's marker, and withholds all of the replica's answers to clients from here on.
    /// False unless it leads.
    pub fn log_backup_marker(&mut self, host: &mut impl Host<T>, shard: ShardId, id: u64) -> bool {
        let unpaused = self.replicas.get(shard).filter(|hosted| hosted.pause.is_none());
        let Some(epoch) = unpaused.and_then(|it| it.replica.leader_epoch()) else { return false };
        let pause = ReplyPause::new(id, epoch, self.time.now.mono_us);
        let Some(hosted) = self.log_marker(host, shard, Marker::Backup(id)) else { return false };
        hosted.pause = Some(pause);
        self.step(host, shard, |replica, _| replica.hide_from_holders(true)).is_some()
    }

    /// Ends the pauses for this backup. With `confirm`, those leaders log that its markers hold.
    pub fn resume_replies(&mut self, host: &mut impl Host<T>, id: u64, confirm: bool) {
        for shard in self.replicas.shards() {
            self.end_pause(host, shard, confirm, |pause| pause.backup == id);
        }
    }

    fn end_pause(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        confirm: bool,
        is_over: impl FnOnce(&mut ReplyPause) -> bool,
    ) {
        let hosted = self.replicas.get_mut(shard);
        let Some(pause) = hosted.and_then(|hosted| hosted.pause.take_if(is_over)) else { return };
        self.step(host, shard, |replica, cx| {
            replica.hide_from_holders(false);
            cx.out.to_clients.extend(pause.withheld);
            cx.out.to_shards.extend(pause.withheld_from_shards);
            // If the epoch has changed, another leader may have replied during the pause.
            if confirm && replica.leader_epoch() == Some(pause.epoch) {
                replica.log_marker(cx, Marker::BackupConfirmation(pause.backup));
            }
        });
    }

    /// Gives the replica if it has logged the marker.
    fn log_marker(
        &mut self,
        host: &mut impl Host<T>,
        shard: ShardId,
        marker: Marker,
    ) -> Option<&mut Hosted> {
        let is_logged = self.step(host, shard, |replica, cx| replica.log_marker(cx, marker))?;
        self.replicas.get_mut(shard).filter(|_| is_logged)
    }

    pub(super) fn flush_replicas(&mut self, host: &mut impl Host<T>) {
        let now_us = self.time.now.mono_us;
        for &(_, shard) in self.due.iter().take_while(|&&(due_us, _)| due_us <= now_us) {
            let hosted = self.replicas.get_mut(shard).expect("only a running replica is due");
            if !std::mem::replace(&mut hosted.is_unflushed, true) {
                self.unflushed.push(shard);
            }
        }
        for place in 0..self.unflushed.len() {
            let shard = self.unflushed[place];
            self.end_pause(host, shard, false, |pause| pause.is_too_long(now_us));
            self.step(host, shard, |replica, cx| replica.flush(cx));
            let Some(hosted) = self.replicas.get_mut(shard) else { continue };
            let due_us = hosted.replica.flush_due_us();
            if due_us != hosted.due_us {
                hosted.due_us.inspect(|&old_us| _ = self.due.remove(&(old_us, shard)));
                self.due.extend(due_us.map(|due_us| (due_us, shard)));
            }
            (hosted.due_us, hosted.is_unflushed) = (due_us, false);
        }
        self.unflushed.clear();
        host.save_records(&mut self.replica_out.stream);
    }

    /// Tasks go first, so that a view precedes the answers that name it, and a replica whose disk
    /// has proved old says nothing more.
    fn empty_outbox(&mut self, host: &mut impl Host<T>, shard: ShardId) {
        let hosted = self.replicas.get_mut(shard).expect("it has just been stepped");
        let has_sessions = self.are_sessions_parked || self.clients.get(shard).is_some();
        let own = self.own.filter(|_| has_sessions).map(|(_, client)| client);
        let (out, mut has_ended) = (&mut self.replica_out, false);
        take_each(&mut out.tasks, |task| {
            match &task {
                _ if has_ended => return,
                Task::Announce(body) if own.is_some() => {
                    let (from, body) = (hosted.replica.id(), body.clone());
                    self.local.answers.push((shard, ToClient { from, body }));
                }
                Task::Retire => has_ended = true,
                Task::DiskIsStale | Task::Diverged(_) => {
                    (out.to_peers, out.to_shards, out.to_clients) = Default::default();
                    has_ended = true;
                }
                _ => {}
            }
            host.start(shard, task);
        });
        if let Some(pause) = &mut hosted.pause {
            pause.withheld.append(&mut out.to_clients);
            pause.withheld_from_shards.append(&mut out.to_shards);
        }
        hosted.relays.copy_answers(self.time.now.mono_us, out);
        take_each(&mut out.to_peers, |message| host.send_to_peer(shard, message));
        take_each(&mut out.to_shards, |(shard, message)| host.send_to_peer(shard, message));
        if let Some(runs) = &mut out.runs {
            take_each(runs, |run| host.note_run(shard, run));
        }
        take_each(&mut out.to_clients, |(client, message)| match own == Some(client) {
            true => self.local.answers.push((shard, message)),
            false => host.send_answer(client, shard, message),
        });
        if has_ended && let Some(ended) = self.replicas.remove(shard) {
            self.due.retain(|&(_, due)| due != shard);
            out.stream.withdraw(shard);
            host.close(shard, ended.replica);
        }
    }
}
