//! Answers reads of the tags that are at home in this region, under a [lease](crate::lease).
//!
//! A leader's own replica does so just as a follower does. [`lease`] keeps the lease, and
//! [`log_end`] says what a read may show. Whatever only a leader can decide is left to it: a lock,
//! a key past its time to live, a flush, a restore, a long script, or one that asks the time.

mod lease;
mod log_end;

use bytes::Bytes;
use onetrip_commands::{Cells, Command, Outcome, inline_tag_cell, tag_cell};

use self::lease::Lease;
use self::log_end::{LogEnd, Readiness};
use super::leader::RateLimiter;
use super::{Context, Core, Replica, Task, Warm, WarmId, WarmWork};
use crate::codec;
use crate::ids::{ClientId, Index, ReplicaId};
use crate::lease::{
    ClockReading, CompleteWrite, LONGEST_WAIT_US, LeaseMessage, LocalAnswer, is_global, tag_read_by,
};
use crate::message::{Class, ClientBody, PeerBody};
use crate::sabotage::{Break, broken};

/// Reads that would have to wait go to the leader once this much is waiting.
const MOST_WAITING_BYTES: usize = 1 << 20;
/// What a waiting request is charged beyond its commands.
const WAITING_OVERHEAD: usize = 1 << 10;
/// An answer takes no further reply once it is this long.
const ANSWER_BYTES: usize = 64 << 10;
/// The leader's dry runs have the numbers below this.
const FIRST_DRY_RUN: u64 = 1 << 63;

/// One replica's part in local reads.
#[derive(Default)]
pub struct Holder {
    lease: Lease,
    /// Present only while there is a lease.
    log_end: Option<Box<LogEnd>>,
    waiting: Vec<Reads>,
    waiting_bytes: usize,
    /// The log's last and committed entries when the waiting reads were last tried. `None` if a
    /// write has completed since.
    tried_at: Option<(Index, Index)>,
    dry_runs: u64,
    long_replies: RateLimiter,
}

/// Whom an answer is for.
#[derive(Clone, Copy)]
struct Asker {
    client: ClientId,
    ticket: u64,
}

/// One connection's next reads of one tag.
struct Reads {
    asker: Asker,
    sent: ClockReading,
    commands: Vec<Command>,
    bytes: usize,
    since_us: u64,
    /// The dry run that the first is waiting for.
    warming: Option<WarmId>,
    is_warmed: bool,
}

/// Why a read has no reply.
enum Obstacle {
    Write,
    Disk,
    OnlyLeader,
}

impl Asker {
    fn tell(self, core: &Core, cx: &mut Context, answer: LocalAnswer) {
        core.tell_client(cx, self.client, ClientBody::Local { ticket: self.ticket, answer });
    }
}

fn current<'a>(log_end: &'a mut Option<Box<LogEnd>>, core: &Core) -> &'a mut LogEnd {
    log_end.take_if(|it| it.term != core.term());
    log_end.get_or_insert_with(|| Box::new(LogEnd::new(core.term())))
}

impl Holder {
    /// Answers a client's encoded `commands`, now or within [`LONGEST_WAIT_US`].
    pub fn handle_reads(
        &mut self,
        core: &Core,
        cx: &mut Context,
        (client, ticket): (ClientId, u64),
        sent: ClockReading,
        commands: &[u8],
    ) {
        let (asker, bytes) = (Asker { client, ticket }, commands.len() + WAITING_OVERHEAD);
        let Ok(commands) = codec::decode(commands) else { return };
        self.lease.note_gateway(core, cx.now, sent);
        let since_us = cx.now.mono_us;
        let reads =
            Reads { asker, sent, commands, bytes, since_us, warming: None, is_warmed: false };
        self.attempt(core, cx, reads);
    }

    /// Takes a client's word that one of its writes is complete.
    pub fn handle_complete(
        &mut self,
        core: &Core,
        cx: &Context,
        from: ClientId,
        write: CompleteWrite,
    ) {
        if self.lease.runs(core, cx.now) {
            current(&mut self.log_end, core).note_complete(core, write.id.of(from), write);
            self.tried_at = None;
        }
    }

    /// Runs the reads in order, as far as the first that has no reply. Only if that is the very
    /// first do they wait here. Otherwise the client asks for the rest again.
    fn attempt(&mut self, core: &Core, cx: &mut Context, reads: Reads) {
        if !self.lease.runs(core, cx.now) {
            return reads.asker.tell(core, cx, LocalAnswer::NoLease);
        }
        let (mut replies, mut bytes) = (Vec::new(), 0);
        for command in &reads.commands {
            match self.read(core, cx, command, reads.is_warmed && replies.is_empty()) {
                Ok(reply) => {
                    bytes += reply.len();
                    replies.push(reply);
                }
                Err(obstacle) if replies.is_empty() => return self.wait(core, cx, reads, obstacle),
                Err(_) => break,
            }
            if bytes >= ANSWER_BYTES {
                break;
            }
        }
        let keys: usize = reads.commands[..replies.len()].iter().map(|it| it.keys.len()).sum();
        self.lease.release(core, cx, reads.asker, replies, (keys == 1).then_some(reads.sent));
    }

    fn read(
        &mut self,
        core: &Core,
        cx: &mut Context,
        command: &Command,
        may_read_disk: bool,
    ) -> Result<Bytes, Obstacle> {
        let tag = tag_read_by(command).ok_or(Obstacle::OnlyLeader)?;
        let log_end = current(&mut self.log_end, core);
        log_end.catch_up(core);
        if !log_end.is_open(core, cx.store) || self.long_replies.check_may_read(cx.now).is_err() {
            return Err(Obstacle::OnlyLeader);
        }
        let (store, cells) = (cx.store, log_end.over(cx.store));
        let check_warm = || if store.take_missed() { Err(Obstacle::Disk) } else { Ok(()) };
        store.allow_disk_reads(may_read_disk);

        // Until a move is committed, writes wait for both homes. So the end of any log will do.
        let is_reader = is_global(tag)
            || cells
                .get(&inline_tag_cell(tag))
                .is_some_and(|it| it.starts_with(&[core.id.region()]))
            || broken(Break::LocalReadAwayFromHome);
        check_warm()?;
        let readiness = || command.keys.iter().map(|key| log_end.readiness(core, key)).max();
        match is_reader.then(readiness).flatten() {
            Some(Readiness::Ready) => {}
            Some(Readiness::Soon) => return Err(Obstacle::Write),
            Some(Readiness::Busy) | None => return Err(Obstacle::OnlyLeader),
        }

        let date_ms = log_end.expiry_date_ms(core, cx.now);
        let outcome = cx.executor.execute_briefly(command, Default::default(), date_ms, &cells);
        let has_asked_time = !cx.executor.take_told_time().is_empty();
        check_warm()?;
        match outcome {
            Ok(Outcome::Done { reply, .. }) if !has_asked_time => {
                let (limiter, bounds) = (&mut self.long_replies, &core.settings.bounds);
                limiter.note_reply(bounds, reply.len(), cx.now);
                limiter.note_class_of_reply(bounds, Class::Readers, reply.len(), cx.now);
                Ok(reply)
            }
            _ => Err(Obstacle::OnlyLeader),
        }
    }

    fn wait(&mut self, core: &Core, cx: &mut Context, mut reads: Reads, obstacle: Obstacle) {
        let has_room = self.waiting_bytes + reads.bytes <= MOST_WAITING_BYTES;
        match obstacle {
            Obstacle::Write if has_room => {}
            Obstacle::Disk if has_room => {
                self.dry_runs += 1;
                let number = FIRST_DRY_RUN + self.dry_runs;
                let id = WarmId { term: core.term(), number, ..WarmId::default() };
                let command = reads.commands[0].clone();
                let (now_ms, also_read) = (cx.now.wall_ms, vec![tag_cell(command.keys[0].tag())]);
                let (known, is_long, is_tag_cold) = (Vec::new(), false, true);
                let work =
                    WarmWork::Command { command, now_ms, is_long, also_read, known, is_tag_cold };
                cx.out.tasks.push(Task::Warm(Warm { id, work }));
                reads.warming = Some(id);
            }
            _ => return reads.asker.tell(core, cx, LocalAnswer::AskLeader),
        }
        self.waiting_bytes += reads.bytes;
        self.waiting.push(reads);
    }

    fn take_waiting(&mut self, is_wanted: impl Fn(&Reads) -> bool) -> Vec<Reads> {
        let taken: Vec<_> = self.waiting.extract_if(.., |reads| is_wanted(reads)).collect();
        self.waiting_bytes -= taken.iter().map(|reads| reads.bytes).sum::<usize>();
        taken
    }

    /// Tries the reads again that waited for this dry run. False if it is the leader's.
    pub fn handle_warmed(&mut self, core: &Core, cx: &mut Context, id: WarmId) -> bool {
        if id.number < FIRST_DRY_RUN {
            return false;
        }
        for reads in self.take_waiting(|reads| reads.warming == Some(id)) {
            self.attempt(core, cx, Reads { warming: None, is_warmed: true, ..reads });
        }
        true
    }

    /// Tries the reads again that wait for writes, if there is news of any.
    pub fn flush(&mut self, core: &Core, cx: &mut Context) {
        let log = (core.raft.last_index(), core.committed.index);
        if !self.waiting.is_empty() && self.tried_at.replace(log) != Some(log) {
            for reads in self.take_waiting(|reads| reads.warming.is_none()) {
                match self.is_still_written(core, &reads) {
                    true => self.wait(core, cx, reads, Obstacle::Write),
                    false => self.attempt(core, cx, reads),
                }
            }
        }
        self.lease.flush(core, cx);
    }

    /// Spares a read that must go on waiting the look at the store.
    fn is_still_written(&mut self, core: &Core, reads: &Reads) -> bool {
        let Some(log_end) = self.log_end.as_mut().filter(|it| it.term == core.term()) else {
            return false;
        };
        log_end.catch_up(core);
        let keys = reads.commands[0].keys.iter();
        keys.map(|key| log_end.readiness(core, key)).max() == Some(Readiness::Soon)
    }
}

impl Replica {
    /// Names the client of this replica's own process, whose clock is no second one.
    pub fn share_machine_with(&mut self, client: ClientId) {
        self.holder.lease.own_client = Some(client);
    }

    /// Keeps the holders, and every other reader of the committed log, from showing what this
    /// leader logs from now on, as a backup's pause needs. Or it lets them again.
    pub fn hide_from_holders(&mut self, hides: bool) {
        let limit =
            (hides && !broken(Break::LocalReadPassesBackup)).then(|| self.core.raft.last_index());
        self.core.raft.limit_commits(limit);
    }

    /// Renews the lease, and gives up the reads that have waited for too long.
    pub(super) fn tick_holder(&mut self, cx: &mut Context) {
        let (core, holder, now) = (&self.core, &mut self.holder, cx.now);
        for reads in holder.take_waiting(|reads| now.mono_us >= reads.since_us + LONGEST_WAIT_US) {
            reads.asker.tell(core, cx, LocalAnswer::AskLeader);
        }
        holder.log_end.take_if(|_| !holder.lease.runs(core, now));
        holder.log_end.iter_mut().for_each(|log_end| log_end.prune(core));
        if let Some(request) = holder.lease.tick(core, cx) {
            self.tell_leader(cx, PeerBody::Lease(request));
        }
    }

    /// Acts on a message about a lease, as its holder or as the leader.
    pub(super) fn handle_lease(
        &mut self,
        cx: &mut Context,
        from: ReplicaId,
        message: LeaseMessage,
    ) {
        let (core, lease) = (&mut self.core, &mut self.holder.lease);
        match message {
            LeaseMessage::Ask(_) => {
                if let Some(leader) = &mut self.leader {
                    leader.handle_peer(core, cx, from, PeerBody::Lease(message));
                }
            }
            LeaseMessage::Grant { start, term, index } => {
                lease.handle_grant(core, start, term, index)
            }
            LeaseMessage::Time { boot, number, reading } if boot == core.standing.boot => {
                if let Some(request) = lease.handle_time(core, cx, number, reading) {
                    self.tell_leader(cx, PeerBody::Lease(request));
                }
            }
            // The worker tells the time.
            LeaseMessage::Time { .. } | LeaseMessage::AskTime { .. } => {}
        }
    }

    /// As the leader, sends the leases that a majority has confirmed.
    pub(super) fn send_grants(&mut self, cx: &mut Context) {
        let Some(leader) = &mut self.leader else { return };
        for (to, grant) in leader.take_grants(&mut self.core) {
            match to == self.core.id {
                true => self.handle_lease(cx, to, grant),
                false => self.core.tell_peer(cx, to, PeerBody::Lease(grant)),
            }
        }
    }
}
