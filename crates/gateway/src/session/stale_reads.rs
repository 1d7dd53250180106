//! `READONLY ms`, which lets a connection's reads be answered in this region.
//!
//! Such a read is outside the connection's stream, yet must keep its order with the commands on its
//! tags. So it is not tried while one of those is unanswered, and afterwards it takes only data
//! that is newer than that answer. And if one follows while the read is unanswered, the read is
//! first sent again in the stream, so that it cannot see a later write.
//!
//! An [ordered](crate::order) command counts as having every tag. A chain of reads is answered as
//! of one instant, so that none of them sees an earlier state than the one before it. If the region
//! cannot do that, the leaders get it as one block, since they run a chain in several steps.

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::restore::RESTORING;
use onetrip_commands::{Command, Reply, is_option, joined, parse_integer, transaction};
use onetrip_driver::{Client, Completion, Error, Outcome, Path, Recipient, Sent, StreamId, Uptime};
use parking_lot::Mutex;

use super::batch::Batch;
use super::ordering::{Outgoing, submit_chain};
use super::state::Session;
use super::verbs::wrong_arity;

const MAX_AGE_MS: i64 = 86_400_000;
/// A region's data is usually newer than this, so an older answer can be counted for all tags.
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
const REMEMBERED_TAGS: usize = 16_384;

#[derive(Default)]
pub(super) struct StaleMode {
    /// Zero once the connection has ended the mode. Its reads may still be under way then.
    max_age: Duration,
    /// The ticket of the `READONLY` that set it. An earlier read may be sent again later.
    set_at: u64,
    /// The commands before this ticket may have had any tag.
    first_known: u64,
    /// All of those, and the commands on the tags that are not in `tags`, were answered by then.
    others_answered: Option<Uptime>,
    /// When any command in the stream was last answered.
    last_answered: Option<Uptime>,
    /// The commands in the stream whose answers have yet to be noted: one more than the ticket
    /// of each, and its tag if that is known.
    unanswered: VecDeque<(u64, Option<u64>)>,
    /// By the hash of a tag. Those that were last used long ago are removed now and then.
    tags: HashMap<u64, Tag>,
    prune_at_len: usize,
}

/// Which data may answer a read: it is no older than this age, and than this time.
#[derive(Clone, Copy)]
pub(super) struct Tolerance(Duration, Option<Uptime>);

#[derive(Default)]
struct Tag {
    /// One more than the ticket of the last command in the stream.
    stream_end: u64,
    /// When a command in the stream was last answered.
    answered: Option<Uptime>,
    /// The stale reads since then, each with its ticket.
    reads: Vec<(u64, Arc<Unanswered>)>,
}

/// Whoever takes the contents answers the read.
type Unanswered = Mutex<Option<(Command, Arc<dyn Recipient>, u64)>>;

impl StaleMode {
    fn tags_of(&self, command: &Command) -> Vec<u64> {
        command.keys.iter().map(|key| self.tags.hasher().hash_one(key.tag())).collect()
    }

    /// Call once the replies before this ticket have been written.
    pub fn note_answered(&mut self, first_unanswered: u64) {
        while let Some((_, tag)) = self.unanswered.pop_front_if(|it| it.0 <= first_unanswered) {
            let now = Some(Uptime::now());
            self.last_answered = now;
            match tag.and_then(|tag| self.tags.get_mut(&tag)) {
                Some(tag) => tag.answered = now,
                None => self.others_answered = now,
            }
        }
    }

    fn prune(&mut self, first_unanswered: u64) {
        if self.tags.len() >= self.prune_at_len {
            let has_room = self.tags.len() < REMEMBERED_TAGS;
            self.tags.retain(|_, tag| {
                let is_kept = tag.stream_end > first_unanswered
                    || tag.reads.last().is_some_and(|&(ticket, _)| ticket >= first_unanswered)
                    || has_room && tag.answered.is_some_and(|at| at.elapsed() < REMEMBERED_FOR);
                self.others_answered = self.others_answered.max(tag.answered.filter(|_| !is_kept));
                is_kept
            });
            self.prune_at_len = 2 * self.tags.len() + 16;
            self.tags.shrink_to(self.prune_at_len);
        }
    }
}

impl Session {
    /// Without an age it asks a node to serve keys that are not its own, which every node does.
    /// BEHIND says that the client has written through other connections, as through a proxy.
    pub(super) fn read_only(&mut self, args: &[Bytes]) -> Result<Reply, Reply> {
        let is_behind = matches!(args, [_, option] if is_option(option, "behind"));
        let age_ms = match &args[..args.len() - usize::from(is_behind)] {
            [] => return Ok(Reply::OK),
            [age_ms] => parse_integer(age_ms).filter(|ms| (0..=MAX_AGE_MS).contains(ms)),
            _ => return Err(wrong_arity("readonly")),
        };
        let max_age = age_ms.map(|ms| Duration::from_millis(ms as u64)).ok_or_else(|| {
            Reply::error(format!("ERR the age must be from 0 to {MAX_AGE_MS} whole milliseconds"))
        })?;
        if self.block.is_some() {
            return Err(Reply::error("ERR 'readonly ms' is not allowed inside a transaction"));
        }
        if max_age.is_zero() {
            return Ok(self.read_write());
        }
        self.shared.services.stale_reads.expect(max_age);
        let is_new = self.stale_mode.is_none();
        let mode = self.stale_mode.get_or_insert_default();
        (mode.max_age, mode.set_at) = (max_age, self.replies.next_ticket());
        if is_behind || is_new && self.stream.is_some() {
            self.keep_stale_reads_behind();
        }
        Ok(Reply::OK)
    }

    /// Has later reads stay behind all the commands so far, whatever their tags.
    pub(super) fn keep_stale_reads_behind(&mut self) {
        // A later `READONLY ms` takes a connection without one for unused.
        self.stream();
        if let Some(mode) = &mut self.stale_mode {
            mode.first_known = self.replies.next_ticket();
            mode.unanswered.push_back((mode.first_known, None));
        }
    }

    pub(super) fn read_write(&mut self) -> Reply {
        self.stale_mode.iter_mut().for_each(|mode| mode.max_age = Duration::ZERO);
        Reply::OK
    }

    /// `None` unless the command with this ticket is a read that may be stale.
    pub(super) fn tolerance_of(&self, command: &Command, ticket: u64) -> Option<Tolerance> {
        let max_age = self.stale_mode.as_ref().filter(|mode| mode.set_at < ticket)?.max_age;
        let may_be_stale = !max_age.is_zero()
            && command.read_only
            && transaction::can_run(command)
            // An EXEC would not notice that what was read after its WATCH was older than that.
            && self.watches.keys.is_empty()
            && !command.has_watches()
            // The read could miss a write whose invalidation has gone by.
            && self.caching.is_none();
        // A package may have sent the beginning of its pipeline on a connection that broke.
        let resumed = |batch: &Batch| if batch.age.is_some() { self.now } else { self.card.since };
        may_be_stale.then(|| Tolerance(max_age, self.batch.as_deref().map(resumed)))
    }

    /// Whether its reads are likely to need no leader.
    pub(super) fn may_read_nearby(&self) -> bool {
        self.stale_mode.as_ref().is_some_and(|mode| !mode.max_age.is_zero())
    }

    /// Sends a command of a connection that has been in the mode.
    pub(super) fn send_in_stale_mode(&mut self, it: Outgoing, sent: Sent) {
        let Outgoing { command, recipient, ticket, is_ordered, tolerance, .. } = it;
        let mode = self.stale_mode.as_mut().expect("only called in the mode");
        let (tags, first_unanswered) = (mode.tags_of(&command), self.replies.first_ticket());
        mode.note_answered(first_unanswered);
        mode.prune(first_unanswered);
        let is_free = |tag| mode.tags.get(tag).is_none_or(|it| it.stream_end <= first_unanswered);
        if let Some(Tolerance(max_age, since)) = tolerance
            && mode.first_known <= first_unanswered
            && tags.iter().all(is_free)
        {
            let unanswered = Arc::new(Mutex::new(Some((command.clone(), recipient, ticket))));
            let mut since =
                since.max(if is_ordered { mode.last_answered } else { mode.others_answered });
            for tag in tags {
                let Tag { reads, answered, .. } = mode.tags.entry(tag).or_default();
                since = since.max(*answered);
                reads.drain(..reads.partition_point(|&(ticket, _)| ticket < first_unanswered));
                reads.push((ticket, unanswered.clone()));
            }
            return self.read_nearby(command, Tolerance(max_age, since), unanswered);
        }
        let mut earlier = Vec::new();
        mode.unanswered.extend(is_ordered.then_some((ticket + 1, None)));
        for tag in tags {
            mode.unanswered.push_back((ticket + 1, Some(tag)));
            let tag = mode.tags.entry(tag).or_default();
            tag.stream_end = tag.stream_end.max(ticket + 1);
            earlier.append(&mut tag.reads);
        }
        for (_, unanswered) in earlier {
            if let Some((read, recipient, ticket)) = unanswered.lock().take() {
                self.send_in_stream(read, Sent::own_work(), (recipient, ticket));
            }
        }
        self.send_in_stream(command, sent, (recipient, ticket));
    }

    fn read_nearby(
        &self,
        command: Command,
        Tolerance(max_age, since): Tolerance,
        unanswered: Arc<Unanswered>,
    ) {
        let (reads, client) = (self.shared.services.stale_reads.clone(), self.client_of_user());
        tokio::spawn(async move {
            let replies = reads.read(vec![command.clone()], max_age, since).await;
            let outcome = match replies.and_then(|mut replies| replies.pop()) {
                Some(reply) => Ok(Completion { reply, path: Path::Fast }),
                None if unanswered.lock().is_none() => return,
                None => client.submit(command).await,
            };
            if let Some((_, recipient, ticket)) = unanswered.lock().take() {
                recipient.complete(ticket, outcome);
            }
        });
    }

    /// Gives a chain back, unless it has only reads that may be stale. All before it is answered.
    pub(super) fn unless_read_nearby(
        &mut self,
        chain: Vec<(Outgoing, bool)>,
    ) -> Option<Vec<(Outgoing, bool)>> {
        let Some(mode) = &mut self.stale_mode else { return Some(chain) };
        mode.note_answered(self.replies.first_ticket());
        let strictest = Tolerance(Duration::MAX, mode.last_answered);
        let tolerance = chain.iter().try_fold(strictest, |Tolerance(max_age, since), (it, _)| {
            let own = it.tolerance.filter(|_| it.sent.is_ok())?;
            Some(Tolerance(max_age.min(own.0), since.max(own.1)))
        });
        let Some(Tolerance(max_age, since)) = tolerance else {
            mode.unanswered.extend(chain.last().map(|(it, _)| (it.ticket + 1, None)));
            return Some(chain);
        };
        let (reads, intake) = (self.shared.services.stale_reads.clone(), self.intake.clone());
        let (stream, client) = (self.stream(), self.client_of_user());
        self.replies.thread().spawn(async move {
            let commands = chain.iter().map(|(it, _)| it.command.clone()).collect();
            let outcomes = match reads.read(commands, max_age, since).await {
                Some(replies) => Some(completions(replies, Path::Fast)),
                None => read_as_block(&client, stream, &chain).await,
            };
            let Some(outcomes) = outcomes else { return submit_chain(&intake, stream, chain) };
            for ((it, _), outcome) in chain.into_iter().zip(outcomes) {
                it.recipient.complete(it.ticket, outcome);
            }
        });
        None
    }
}

/// `None` if they cannot be one block, as for its limits, or if one has a tag that is closed.
async fn read_as_block(
    client: &Client,
    stream: StreamId,
    chain: &[(Outgoing, bool)],
) -> Option<Vec<Outcome>> {
    let (block, parts) = joined::join_any(chain.iter().map(|(it, _)| &it.command))?;
    match client.submit_on_at(stream, block, chain[0].0.sent.clone().ok()?).await {
        Ok(Completion { reply, path }) => Some(completions(parts.of(&reply)?, path)),
        Err(Error::TryAgain(RESTORING)) => None,
        Err(error) => Some(vec![Err(error); chain.len()]),
    }
}

fn completions(replies: Vec<Bytes>, path: Path) -> Vec<Outcome> {
    replies.into_iter().map(|reply| Ok(Completion { reply, path })).collect()
}
