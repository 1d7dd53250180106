//! Early locks, from when they are logged until their values are sent to the home shard.
//!
//! The values may not leave before the lock is committed, which takes a wide-area round trip. Until
//! then no decision can depend on them, so the lock is *provisional*: it keeps other locks out, but
//! plain commands and other transactions' decisions run
//! [beneath](onetrip_commands::transaction::Beneath) it. Once it is committed it keeps everything
//! out. If anything was written beneath it, the keys are read again, and those values are sent once
//! the last such write is committed too.
//!
//! Only this leader knows that a lock is provisional. A successor must assume that the values were
//! sent, so it replays a write that meets the lock only after the release. If the write ran beneath
//! the lock and needs a replay, it was never committed, so the values never left and the release
//! changes nothing.

use std::collections::VecDeque;

use bytes::Bytes;
use foldhash::HashMap;
use onetrip_commands::transaction::{AttemptId, Carried, Step, StepReply};
use onetrip_commands::{Command, Key};

use super::mailbox::Mailbox;
use super::shard_count;
use crate::ids::Index;
use crate::replica::leader::parked::{Address, RemoteStep, Work};
use crate::replica::{Context, Core};
use crate::sabotage::{Break, broken};
use crate::shard_message::{LockNews, ShardBody};

/// The provisional locks. There are never more than the log's uncommitted tail has.
#[derive(Default)]
pub struct Grants {
    /// In the order of their entries.
    waiting: VecDeque<Grant>,
    /// Users' keys only. A request that meets its own ONCE token locked is a repeat, and has no
    /// cause to hurry.
    by_key: HashMap<Key, Provisional>,
}

struct Grant {
    id: AttemptId,
    index: Index,
    /// The step that took the lock, and what it read.
    lock: Command,
    carried: Vec<Carried>,
}

struct Provisional {
    holder: AttemptId,
    /// The last entry with a write that ran beneath the lock.
    written_at: Option<Index>,
}

impl Grants {
    /// Notes that the step `lock` has locked all its keys in entry `index`. If it `is_firm`,
    /// nothing runs beneath it.
    pub fn add(
        &mut self,
        index: Index,
        id: AttemptId,
        lock: &Command,
        carried: Vec<Carried>,
        is_firm: bool,
    ) {
        assert!(self.waiting.back().is_none_or(|last| last.index <= index), "they commit in order");
        for key in lock.keys.iter().filter(|key| key.user_name().is_some()) {
            if is_firm {
                self.by_key.remove(key);
            } else {
                self.by_key
                    .insert(key.clone(), Provisional { holder: id.clone(), written_at: None });
            }
        }
        self.waiting.push_back(Grant { id, index, lock: lock.clone(), carried });
    }

    /// Whether a lock is committed and has yet to be granted.
    pub fn has_due(&self, committed: Index) -> bool {
        self.waiting.front().is_some_and(|grant| grant.index <= committed)
    }

    /// The locks that `command` may run beneath.
    pub fn passable(&self, command: &Command) -> Vec<(Key, AttemptId)> {
        if self.by_key.is_empty() || !Step::may_run_beneath_locks(command) {
            return Vec::new();
        }
        let lock = |key: &Key| Some((key.clone(), self.by_key.get(key)?.holder.clone()));
        // A decision beneath its own attempt's lock would strike that lock from the ledger.
        let own = Step::heading(command).map(|heading| heading.id);
        command.keys.iter().filter_map(lock).filter(|(_, id)| Some(id) != own.as_ref()).collect()
    }

    /// Notes that a command which ran beneath `locks` is logged in entry `index`. Even if it
    /// changed nothing, its replay might.
    pub fn note_write(&mut self, locks: &[(Key, AttemptId)], index: Index) {
        for (key, _) in locks {
            self.by_key.get_mut(key).expect("the lock is provisional").written_at = Some(index);
        }
    }

    /// Grants the locks that have been committed. It stops at one that was written beneath, and
    /// returns the work that reads its keys again for [`grant_afresh`].
    pub fn grant_committed(
        &mut self,
        core: &Core,
        cx: &mut Context,
        mailbox: &mut Mailbox,
    ) -> Option<Work> {
        let is_due = |grant: &mut Grant| {
            grant.index <= core.committed.index || broken(Break::GrantBeforeCommit)
        };
        loop {
            let grant = self.waiting.pop_front_if(is_due)?;
            let written_at = self.make_firm(&grant).filter(|_| !broken(Break::GrantStaleValues));
            let Grant { id, lock, carried, .. } = grant;
            if let Some(written_at) = written_at {
                let Some(Step::Lock { wanted, .. }) = Step::of(&lock) else {
                    unreachable!("it took a lock")
                };
                let now_ms = lock.clock_ms();
                let peek = Step::Peek { wanted }.on(lock.keys, now_ms);
                return Some(mailbox.remote_work(peek, RemoteStep::Grant { id, written_at }));
            }
            tell_home(core, cx, mailbox, None, id, LockNews::Granted(carried));
        }
    }

    /// Ends the time in which the grant's lock is provisional, and says when it was last written
    /// beneath.
    fn make_firm(&mut self, grant: &Grant) -> Option<Index> {
        let mut written_at = None;
        for key in grant.lock.keys.iter().filter(|key| key.user_name().is_some()) {
            // If another attempt has the key by now, this one has been released, and can no longer
            // commit.
            if let Some(lock) = self.by_key.get(key).filter(|lock| lock.holder == grant.id) {
                written_at = written_at.max(lock.written_at);
                if !broken(Break::LockStaysProvisional) {
                    self.by_key.remove(key);
                }
            }
        }
        written_at
    }
}

/// Grants a firm lock with the values in `peeked`, which were last written in entry `written_at`.
pub fn grant_afresh(
    core: &Core,
    cx: &mut Context,
    mailbox: &mut Mailbox,
    id: AttemptId,
    written_at: Index,
    peeked: &Bytes,
) {
    let values = match StepReply::decode(peeked) {
        Some(StepReply::Seen(seen)) => seen.into_values_held_by(&id),
        _ => None,
    };
    let after = (!broken(Break::GrantUncommittedValues)).then_some(written_at);
    tell_home(core, cx, mailbox, after, id, values.map_or(LockNews::Refused, LockNews::Granted));
}

fn tell_home(
    core: &Core,
    cx: &mut Context,
    mailbox: &mut Mailbox,
    after: Option<Index>,
    id: AttemptId,
    news: LockNews,
) {
    let home = Address::home_of(&id, shard_count(cx).expect("no lock is early without it"));
    mailbox.send_after(core, cx, after, home, ShardBody::Lock { id, news });
}
