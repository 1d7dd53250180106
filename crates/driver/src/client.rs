//! The handle that callers share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use onetrip_commands::{Command, late};
use onetrip_protocol::calendar::ClusterTime;
use onetrip_protocol::deadline;
use onetrip_protocol::dispatcher::shard_of;
use onetrip_protocol::ids::{NodeId, ShardId};
use onetrip_protocol::node::ClusterMap;
use onetrip_protocol::raise::Raise;
use onetrip_protocol::settings::LiveSettings;
use onetrip_protocol::spare::Spare;
use onetrip_protocol::version::ActiveVersion;
use onetrip_transport::{Endpoint, IoThread};

use crate::shards::Shards;
use crate::{
    ClientSettings, Clock, Error, Intake, Outcomes, Pending, Recipient, Sent, Stats, StreamId,
    UserId, Workers,
};

/// A node's way to all shards. Clone it freely.
#[derive(Clone)]
pub struct Client {
    shards: Arc<Shards>,
    version: ActiveVersion,
    max_pending: (usize, usize),
    /// Whose the commands are that are given no stream.
    user: UserId,
}

impl Client {
    /// A client inside a node, which reaches that node without a socket. The node must pass on each
    /// change of the map with [`Client::set_map`], and keep the `clock`'s calendar current.
    pub fn embedded(
        host: &Endpoint,
        workers: Arc<dyn Workers>,
        clock: Arc<Clock>,
        map: Arc<ClusterMap>,
        settings: ClientSettings,
    ) -> Client {
        Client {
            shards: Shards::start(host.clone(), workers, clock, map, &settings),
            version: settings.version.clone(),
            max_pending: (settings.max_pending, settings.max_pending_bytes),
            user: UserId::NODE,
        }
    }

    /// A cheaper way in for the many commands of one thread. It lasts as long as the thread.
    pub fn intake(&self, thread: &IoThread) -> Arc<Intake> {
        Intake::start(self.shards.clone(), thread)
    }

    /// Empties what a worker's round at that `time` has produced.
    pub fn take_outcomes(&self, time: ClusterTime, outcomes: &mut Outcomes) {
        self.shards.take_outcomes(time, outcomes);
    }

    /// The same client, but the commands that are given no stream count as this user's.
    pub fn of_user(&self, user: UserId) -> Client {
        Client { user, ..self.clone() }
    }

    /// Has a node's client forward nothing to these nodes, and run their shards' commands itself.
    pub fn avoid(&self, nodes: Vec<NodeId>) {
        self.shards.avoid(nodes);
    }

    /// What [`Client::avoid`] was last given.
    pub fn avoided(&self) -> Vec<NodeId> {
        self.shards.avoided()
    }

    /// From now on, refuses the writes that may grow these shards by more than they can spare.
    pub fn set_full_shards(&self, shards: BTreeMap<ShardId, Spare>) {
        self.shards.full.set(shards);
    }

    /// What it can spare, if it is one of those.
    pub fn spare(&self, shard: ShardId) -> Option<Spare> {
        self.shards.full.spare([shard])
    }

    /// Whether its reply may take room that is short. Only a plain command's leader can tell.
    pub fn needs_leaders_consent(&self, command: &Command) -> bool {
        self.shards.full.may_lack_room_for_reply(command, self.shards.count())
    }

    /// Takes the room to store so much with this key for a while, if its shard can spare it.
    pub fn claim_room(&self, key: &onetrip_commands::Key, bytes: usize) -> bool {
        let spare = self.spare(key.shard(self.shards.count()));
        spare.is_none_or(|spare| self.shards.full.spend(spare, bytes))
    }

    /// The newest cluster map that the client has seen.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.shards.map()
    }

    /// The cluster's active version.
    pub fn version(&self) -> &ActiveVersion {
        &self.version
    }

    /// Takes a newer cluster map.
    pub fn set_map(&self, map: Arc<ClusterMap>) {
        self.shards.set_map(map);
    }

    /// Takes up the cluster's settings.
    pub fn follow(&self, live: &LiveSettings) {
        self.shards.follow(live);
    }

    /// How many commands, and how many bytes of them, may be under way in one shard.
    pub fn max_pending(&self) -> (usize, usize) {
        self.max_pending
    }

    /// How many shards the cluster has.
    pub fn shards(&self) -> u16 {
        self.shards.count()
    }

    /// How long a command may take.
    pub fn request_timeout(&self) -> Duration {
        Duration::from_micros(self.shards.live.request_timeout_us.load(Ordering::Relaxed))
    }

    /// Refuses an overdue request. A write needs no such call, but any other effect does.
    pub fn check_deadline(&self, sent: Sent) -> Result<(), Error> {
        match self.shards.is_in_time(sent) {
            true => Ok(()),
            false => Err(Error::TryAgain(deadline::REFUSAL)),
        }
    }

    /// For how long an application may repeat a send that it first makes now.
    pub fn once_ttl(&self) -> Duration {
        Duration::from_millis(self.shards.live.once_ttl_ms.load(Ordering::Relaxed))
    }

    /// The same for a send that was first made so long ago, when the setting may have been lower.
    pub fn once_ttl_of(&self, age: Duration) -> Duration {
        let sent_ms = self.date_ms().saturating_sub(age.as_millis() as u64);
        let raised = self.shards.live.raised_once_ttl.lock();
        Duration::from_millis(Raise::limit_ms(*raised, sent_ms, self.once_ttl().as_millis() as u64))
    }

    /// See [`LiveSettings::longest_once_ttl_ms`].
    pub fn longest_once_ttl_ms(&self) -> u64 {
        self.shards.live.longest_once_ttl_ms.load(Ordering::Relaxed)
    }

    /// The [grace](late) of a token with that life.
    pub fn grace_ms(&self) -> u64 {
        late::grace_ms(late::kept_ms(self.longest_once_ttl_ms()))
    }

    /// The cluster's date in milliseconds since 1970, or the best guess at it.
    pub fn date_ms(&self) -> u64 {
        self.shards.clock.time().now.wall_ms
    }

    /// The same, unless it is a guess.
    pub fn known_date_ms(&self) -> Option<u64> {
        Some(self.shards.clock.time()).filter(|time| time.is_date_known).map(|it| it.now.wall_ms)
    }

    /// How its commands have ended so far.
    pub fn stats(&self) -> Stats {
        self.shards.stats()
    }

    /// The share of all shards that other nodes lead, and whose room is scarce.
    pub fn share_short_elsewhere(&self) -> f32 {
        self.shards.rooms.scarce_elsewhere() as f32 / f32::from(self.shards.count())
    }

    /// Counts, in [`Stats::try_again`], commands that the caller refused without submitting them.
    pub fn note_refused(&self, count: u64) {
        self.shards.note_refused(count);
    }

    /// Sends a read now, in no order with any other command. A write needs a [`Sent`].
    pub fn submit(&self, command: Command) -> Pending {
        assert!(command.read_only, "a write must say when it was sent");
        self.submit_sent_at(command, Sent::own_work())
    }

    /// Sends any command, in no order with any other.
    pub fn submit_sent_at(&self, command: Command, sent: Sent) -> Pending {
        self.submit_on_at(self.user.fresh_stream(), command, sent)
    }

    /// As [`Client::submit_sent_at`], for a write whose refusal would lose data, such as one that
    /// puts a popped element back.
    pub fn submit_despite_full_disks(&self, command: Command, sent: Sent) -> Pending {
        let ((pending, recipient), stream) = (Pending::new(&self.shards), self.user.fresh_stream());
        let shard = shard_of(&command, stream.0, self.shards.count());
        self.shards.submit_one(shard, stream, command, sent, (recipient, 0));
        pending
    }

    /// Sends a command, without waiting for the stream's earlier ones.
    pub fn submit_on_at(&self, stream: StreamId, command: Command, sent: Sent) -> Pending {
        let (pending, recipient) = Pending::new(&self.shards);
        self.submit_to(stream, command, sent, recipient, 0);
        pending
    }

    /// As [`Client::submit_on_at`], but the outcome goes to `recipient` with `ticket`.
    pub fn submit_to(
        &self,
        stream: StreamId,
        command: Command,
        sent: Sent,
        recipient: Arc<dyn Recipient>,
        ticket: u64,
    ) {
        if let Err(refusal) = self.shards.check_room(&command) {
            return recipient.complete(ticket, Err(refusal));
        }
        let shard = shard_of(&command, stream.0, self.shards.count());
        self.shards.submit_one(shard, stream, command, sent, (recipient, ticket));
    }

    /// Sends a read that has no keys, such as a step of a scan, to a shard of the caller's choice.
    pub fn submit_to_shard(&self, shard: ShardId, command: Command) -> Pending {
        assert!(command.keys.is_empty() && shard < self.shards.count());
        let (pending, recipient) = Pending::new(&self.shards);
        let (stream, now) = (self.user.fresh_stream(), Sent::own_work());
        self.shards.submit_one(Some(shard), stream, command, now, (recipient, 0));
        pending
    }
}
