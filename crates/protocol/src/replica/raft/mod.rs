//! Raft, and every way in which we depart from it.
//!
//! This is the only module that touches raft-rs. Some departures write fields that the crate makes
//! public but does not promise to keep, so its version is pinned exactly: read this module against
//! the new source before you raise it. Everything else gets [`Raft`]'s methods, and the plain data
//! types that are exported here.
//!
//! We use Raft with pre-vote, leaders that check for a quorum, learners and joint consensus.
//! Section numbers are those of Diego Ongaro's thesis, *Consensus: Bridging Theory and Practice*.
//!
//! # Departures on which safety depends
//!
//! - [`Raft::accept_handoff`]: In Raft, a term has one leader, and a transfer is an election
//!   (3.10). Here a leader passes its term on with its last entry.
//! - [`Raft::offer_catch_up`], [`Raft::accept_catch_up`]: In Raft, entries flow only from the
//!   leader (3.6.1). Here a voter answers a pre-vote with the entries that the candidate lacks.
//! - [`Raft::add_log_end`], [`Raft::confirm_log_end`]: In Raft, a new leader probes for where each
//!   log ends (3.5). Here votes say so.
//! - [`Raft::may_precede_sync`]: In Raft, state is saved before any answer (3.8). Here the answer
//!   to a heartbeat waits only for its term.
//! - [`Raft::revive_stale_refusal`]: In Raft, messages of older terms are ignored (3.3). Here a
//!   pre-candidate takes the commit index from one.
//! - [`Raft::screen`]: In Raft, disks forget nothing (3.8). Here a replica stops if a leader's
//!   message shows that one did.
//! - [`Raft::take_ballots`], [`Raft::enter_term`]: In Raft, a restarted replica counts at once
//!   (3.8). Here it is doubted until a later term or entry has let it back in.
//! - [`Raft::doubt_match`], [`Raft::doubt_commit`]: In Raft, a follower has all that it has
//!   confirmed (3.8). Here one that has restarted within the term may not.
//! - [`Raft::campaign_again`]: In Raft, a candidate with a majority leads (3.4). Here one that is
//!   in only one half of a joint configuration must win the next term too.
//! - [`Raft::handle_synced`]: raft-rs counts an entry as saved once any copy of it is. Here a copy
//!   that is about to be replaced does not count.
//! - [`Raft::install_snapshot`]: In Raft, the leader sends a snapshot in messages (5.1). Here the
//!   hosts stream it, and Raft learns only its position.
//!
//! # Departures that change only timing
//!
//! - [`Raft::tick_follower`]: In Raft, election timeouts are random (3.4). Here the best-placed
//!   replica's is the shortest.
//! - [`Raft::expire_lease`], [`Raft::backdate_lease`]: In Raft, a follower waits out its leader's
//!   silence (4.2.3). Here a closed link or a missed pulse ends the wait, and the next pulse
//!   [renews](Raft::renew_lease) it.
//! - [`Raft::withdraw_candidacy`]: In Raft, random timeouts settle a tie (3.4). Here one of two
//!   pre-candidates withdraws.
//! - [`Raft::campaign_alone`]: In Raft, a campaign follows a timeout (3.4). Here a shard's only
//!   voter does not wait.
//! - [`Raft::campaign_as_leader`]: In Raft, a leader never campaigns (3.4). Here it does, to
//!   welcome a restarted replica.
//! - [`Raft::waive_first_quorum_check`]: In Raft, a leader must hear a majority in each timeout
//!   (6.2). Here a new one gets two.
//! - [`Raft::set_holders`]: In Raft, a majority commits an entry (3.5). Here the leader also waits
//!   for the replicas that hold read leases.
//! - [`Raft::step_down`]: In Raft, a leader stays while a majority answers (6.2). Here it also
//!   leaves when it cannot commit, or has handed off.
//! - [`Raft::take_over_stream`], [`Raft::send_append`], [`Raft::probe`]: raft-rs bounds the
//!   messages in flight (10.2.2). Here the leader bounds their bytes.
//! - [`Raft::resume_stream`]: raft-rs probes until an entry is confirmed. Here a follower that has
//!   the whole log needs no probe.
//! - [`Raft::ignore_stale_rejection`]: A bug in raft-rs 0.7 sends confirmed entries again. Here
//!   they are not.
//!
//! One departure is raft-rs's own: see [`Raft::apply_member_change`]. Two more lie outside, since
//! raft-rs has no part in them. Clients count the replicas that have an entry, without waiting for
//! the leader to (`replica/saving.rs`). They also confirm the leader's term for their own reads
//! (6.4; `client/completing.rs`).
//!
//! `journal/failover.md` says what each shortcut in failover gains.

mod elections;
mod holders;
mod leading;
mod log;
mod members;
mod pre_vote_catch_up;
mod ready;
mod receiving;
mod replication;
mod terms;

use raft_rs::RawNode;
pub(super) use raft_rs::StateRole as Role;
pub use raft_rs::eraftpb::{Entry, EntryType, HardState, Message, MessageType};

pub(super) use self::log::Log;
pub(super) use self::members::{MemberChange, changes_members};
pub(super) use self::ready::Ready;
pub(super) use self::receiving::Unfit;
pub(super) use self::replication::{Flow, Progress, Unread};
pub(super) use self::terms::EntryId;
use super::Damaged;
use crate::ids::{Index, ReplicaId, Term};
use crate::settings::{ReplicaSettings, TICK_US};

pub(super) const HEARTBEAT_TICKS: usize = 2;
/// No wait before a campaign is as long as this many election timeouts.
const MAX_TIMEOUTS: usize = 64;

/// One replica's Raft state machine, with its log.
pub(super) struct Raft {
    node: RawNode<Log>,
    /// The number of the last [`Ready`] that replaced entries.
    last_replacing: u64,
    /// See [`Raft::set_holders`]. Each new leader sets them.
    holders: Vec<ReplicaId>,
    /// See [`Raft::limit_commits`].
    commit_limit: Option<Index>,
}

impl Raft {
    /// Starts as a follower. The entries that the store has count as applied.
    pub fn open(id: ReplicaId, settings: &ReplicaSettings, log: Log) -> Result<Raft, Damaged> {
        let election_tick =
            ((settings.election_timeout_us / TICK_US) as usize).max(2 * HEARTBEAT_TICKS);
        let config = raft_rs::Config {
            id: id.0,
            applied: log.stored(),
            election_tick,
            max_election_tick: MAX_TIMEOUTS * election_tick,
            heartbeat_tick: HEARTBEAT_TICKS,
            max_size_per_msg: settings.batch_bytes as u64,
            // This is the least that raft-rs allows. `take_over_stream` lowers it to none.
            max_inflight_msgs: 1,
            check_quorum: true,
            pre_vote: true,
            // The next entry carries the commit index. The leader sends the index alone only when
            // no entry is coming.
            skip_bcast_commit: true,
            ..raft_rs::Config::default()
        };
        let node = RawNode::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!()));
        Ok(Raft {
            node: node.map_err(|error| Damaged(error.to_string()))?,
            last_replacing: 0,
            holders: Vec::new(),
            commit_limit: None,
        })
    }

    /// The current term, which may not be on disk yet.
    pub fn term(&self) -> Term {
        self.node.raft.term
    }

    pub fn prefetch_term(&self) {
        crate::prefetch::prefetch_value(&self.node.raft.term);
    }

    pub fn role(&self) -> Role {
        self.node.raft.state
    }

    /// Who leads the current term, as far as we know. It may be this replica.
    pub fn known_leader(&self) -> Option<ReplicaId> {
        Some(self.node.raft.leader_id).filter(|&id| id != raft_rs::INVALID_ID).map(ReplicaId)
    }

    /// Whether this replica is a voter among the members that it has applied.
    pub fn is_voter(&self) -> bool {
        self.node.raft.promotable()
    }

    /// The index of the last entry, whether or not it is on disk.
    pub fn last_index(&self) -> Index {
        self.node.raft.raft_log.last_index()
    }

    /// The index of the last entry that is synced to our disk.
    pub fn persisted_index(&self) -> Index {
        self.node.raft.raft_log.persisted
    }

    /// The highest index that is known to be committed. We may not have saved or applied it yet.
    pub fn commit_index(&self) -> Index {
        self.node.raft.raft_log.committed
    }

    /// The entries that have been handed to the disk, which are all but those since the last
    /// [`Raft::take_ready`].
    pub fn log(&self) -> &Log {
        self.node.store()
    }

    /// The entries after `index`, newest first, whether or not they have been handed to the disk.
    /// The store must not have passed `index`.
    pub fn newest_after(&self, index: Index) -> impl Iterator<Item = &Entry> {
        let unstable = &self.node.raft.raft_log.unstable;
        let saved = self.log().tail().rev().filter(|entry| entry.index < unstable.offset);
        unstable.entries.iter().rev().chain(saved).take_while(move |entry| entry.index > index)
    }

    /// For releasing and compacting old entries. Only this module adds any.
    pub fn log_mut(&mut self) -> &mut Log {
        self.node.mut_store()
    }

    #[track_caller]
    fn assert_leads(&self) {
        assert_eq!(self.role(), Role::Leader);
    }

    /// The start of a message from us in the current term.
    fn message_to(&self, to: ReplicaId, msg_type: MessageType) -> Message {
        let (from, term) = (self.node.raft.id, self.term());
        Message { msg_type, from, to: to.0, term, ..Message::default() }
    }

    /// The start of a message that we make up on another replica's behalf, in the current term.
    fn message_from(&self, from: ReplicaId, msg_type: MessageType) -> Message {
        let (to, term) = (self.node.raft.id, self.term());
        Message { msg_type, from: from.0, to, term, ..Message::default() }
    }
}
