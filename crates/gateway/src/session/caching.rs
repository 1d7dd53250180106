//! CLIENT TRACKING and its kin: one connection's part in [`crate::tracking`].

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Command, Key, Reply, is_option, limits};
use tokio::time::timeout;

use super::batch::Batch;
use super::state::{Handled, Session};
use super::verbs::Role;
use crate::resp::{self, Version};
use crate::tracking::Tracking;

/// A connection's tracking, which ends when this is dropped.
pub(super) struct Caching {
    tracking: Arc<Tracking>,
    id: u64,
    mode: Mode,
    /// CLIENT CACHING has made an exception of the next command or block.
    has_exception: bool,
    /// If the present command or block is not to be tracked: the ticket of its first reply.
    untracked_from: Option<u64>,
    /// Keys, or `None` for all. A read that was under way when they changed may still bring an
    /// old value, so they are sent only once the replies before this ticket have been.
    due: VecDeque<(u64, Option<HashSet<Bytes>>)>,
    /// Cached keys that the connection itself is writing, each with that write's ticket.
    written: VecDeque<(u64, Option<Vec<Bytes>>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Reads,
    OptIn,
    OptOut,
    Broadcast,
}

const MODES: [(&str, Mode); 3] =
    [("optin", Mode::OptIn), ("optout", Mode::OptOut), ("bcast", Mode::Broadcast)];

impl Drop for Caching {
    fn drop(&mut self) {
        self.tracking.leave(self.id);
    }
}

impl Caching {
    /// Call for each of the client's commands, with the ticket of the next reply. A block is
    /// tracked if any part of it is.
    pub fn begin_command(&mut self, is_in_block: bool, ticket: u64) {
        match (self.mode, std::mem::take(&mut self.has_exception)) {
            (Mode::OptIn, true) => self.untracked_from = None,
            _ if is_in_block => {}
            (Mode::OptIn, false) | (Mode::OptOut, true) => self.untracked_from = Some(ticket),
            _ => self.untracked_from = None,
        }
    }

    /// Call before a request is sent. One of a batch stands for several commands, so it is tracked
    /// in any mode. It `is_last` if no reply is to follow its own so far.
    pub fn note_request(
        &mut self,
        command: &Command,
        ticket: u64,
        batch: Option<&Batch>,
        is_last: bool,
    ) {
        let is_in_batch = batch.is_some();
        let is_exempt = !is_in_batch && self.untracked_from.is_some_and(|first| ticket >= first);
        let is_tracked = self.mode != Mode::Broadcast && !is_exempt && command.may_read();
        let has_script = command.has_script();
        let keys = || command.keys.iter().filter_map(Key::user_name);
        // A client expects its own write to end what it has cached before that write commits.
        if !command.read_only {
            let cached = self.tracking.cached_among(self.id, keys(), has_script);
            self.written.extend((!cached.is_empty()).then_some((ticket, Some(cached))));
            // Nobody knows what such a client has read, or which keys the script will build.
            if has_script && self.mode == Mode::Broadcast {
                self.drop_all_before(ticket);
            }
            // A key is still cached while its invalidation waits, though it is no longer tracked.
            if is_in_batch {
                self.drop_all_before(ticket);
            } else if is_last && self.mode != Mode::Broadcast {
                self.take_invalid(ticket);
            }
        }
        // A token may give an earlier send's reply, whose invalidation has gone by. In a batch's
        // first send, only that of a ONCE can have been used.
        let may_be_repeat = command.keys.iter().any(Key::is_token)
            && batch.is_none_or(|batch| batch.age.is_some() || batch.role == Role::Data);
        if may_be_repeat && !is_exempt && command.may_read() {
            self.tracking.invalidate_for(self.id, keys());
        }
        for key in keys().filter(|_| is_tracked) {
            self.tracking.note_read(self.id, key, has_script);
        }
    }

    /// Call once the reply has its ticket. The change that has ended the wait would end the
    /// tracking too, so such a read is invalidated at once.
    pub fn note_blocking_read(&self, keys: &[Key]) {
        if self.untracked_from.is_none() {
            self.tracking.invalidate_for(self.id, keys.iter().filter_map(Key::user_name));
        }
    }

    pub fn drop_all_before(&mut self, ticket: u64) {
        self.written.push_back((ticket, None));
    }

    /// Has the waiting invalidations sent just before this ticket's reply, which must be behind
    /// those of all the reads that have been noted. False if there are none.
    fn take_invalid(&mut self, ticket: u64) -> bool {
        let keys = self.tracking.take_invalid(self.id);
        let has_any = keys.as_ref().is_none_or(|keys| !keys.is_empty());
        self.due.extend(has_any.then_some((ticket, keys)));
        has_any
    }
}

fn parse_options(mut options: &[Bytes]) -> Result<(Mode, Vec<Bytes>), Reply> {
    let (mut mode, mut prefixes) = (Mode::Reads, Vec::new());
    while let Some(option) = options.split_off_first() {
        match MODES.iter().find(|(name, _)| is_option(option, name)) {
            Some(&(_, given)) if [Mode::Reads, given].contains(&mode) => mode = given,
            Some(_) => {
                return Err(Reply::error("ERR only one of OPTIN, OPTOUT and BCAST may be given"));
            }
            None if is_option(option, "noloop") => {}
            None if is_option(option, "prefix")
                && let Some(prefix) = options.split_off_first() =>
            {
                limits::check("the prefix's size in bytes", prefix.len(), limits::KEY_BYTES)?;
                prefixes.push(Bytes::copy_from_slice(prefix));
            }
            None if is_option(option, "redirect") => {
                return Err(Reply::error("ERR Onetrip does not support REDIRECT; use HELLO 3"));
            }
            None => return Err(Reply::error("ERR syntax error")),
        }
    }
    match (mode == Mode::Broadcast, prefixes.is_empty()) {
        (true, true) => Ok((mode, vec![Bytes::new()])),
        (false, false) => Err(Reply::error("ERR PREFIX option requires BCAST mode to be enabled")),
        _ => Ok((mode, prefixes)),
    }
}

impl Session {
    /// `args` follow CLIENT TRACKING.
    pub(super) fn set_tracking(&mut self, args: &[Bytes]) -> Handled {
        let (mode, prefixes) = match args {
            _ if self.block.is_some() || self.batch.is_some() => {
                return Err(Reply::error(
                    "ERR tracking cannot be changed inside a block or a batch",
                ));
            }
            [switch, ..] if is_option(switch, "off") => {
                self.caching = None;
                return self.answer(Reply::OK);
            }
            [switch, options @ ..] if is_option(switch, "on") => parse_options(options)?,
            _ => return Err(Reply::error("ERR syntax error")),
        };
        if self.version != Version::Resp3 {
            return Err(Reply::error("ERR CLIENT TRACKING needs RESP3; send HELLO 3 first"));
        }
        if self.caching.as_ref().is_some_and(|caching| caching.mode != mode) {
            return Err(Reply::error("ERR turn tracking off before you change its mode"));
        }
        let (tracking, longest) =
            (self.shared.admin.tracking(), self.shared.client.request_timeout());
        let followed = async move {
            _ = timeout(longest, tracking.ask_to_follow()).await;
            tracking
        };
        self.after(followed, move |session, tracking| {
            tracking.enter(&session.card, session.user(), prefixes)?;
            let id = session.card.id;
            let new = || {
                Box::new(Caching {
                    tracking,
                    id,
                    mode,
                    has_exception: false,
                    untracked_from: None,
                    due: VecDeque::new(),
                    written: VecDeque::new(),
                })
            };
            session.caching.get_or_insert_with(new);
            session.answer(Reply::OK)
        })
    }

    /// Each of the client's commands uses up the exception that CLIENT CACHING has made.
    pub(super) fn begin_tracked_command(&mut self) {
        if let Some(caching) = &mut self.caching {
            caching.begin_command(self.block.is_some(), self.replies.next_ticket());
        }
    }

    /// CLIENT CACHING.
    pub(super) fn make_exception(&mut self, answer: &[u8]) -> Result<Reply, Reply> {
        let fits = |mode| {
            is_option(answer, "yes") && mode == Mode::OptIn
                || is_option(answer, "no") && mode == Mode::OptOut
        };
        let caching = self.caching.as_mut().filter(|caching| fits(caching.mode));
        caching.map(|caching| caching.has_exception = true).map(|()| Reply::OK).ok_or_else(|| {
            Reply::error("ERR CLIENT CACHING YES needs tracking with OPTIN, and NO with OPTOUT")
        })
    }

    pub(super) fn tracking_info(&self) -> Reply {
        let mode = self.caching.as_ref().map(|caching| caching.mode);
        let named = MODES.iter().filter(|it| Some(it.1) == mode).map(|it| it.0);
        let flags = [if mode.is_some() { "on" } else { "off" }].into_iter().chain(named);
        Reply::Map(vec![
            (Reply::bulk("flags"), Reply::Set(flags.map(Reply::bulk).collect())),
            (Reply::bulk("redirect"), self.redirection()),
        ])
    }

    pub(super) fn redirection(&self) -> Reply {
        Reply::Int(if self.caching.is_some() { 0 } else { -1 })
    }

    /// Appends the invalidations whose turn has come. Without `may_name_keys`, each is for all
    /// keys.
    pub(super) fn write_invalidations(&mut self, may_name_keys: bool, out: &mut Vec<u8>) {
        let Some(caching) = &mut self.caching else { return };
        let answered = self.replies.first_ticket();
        let mut push = |keys: Option<Vec<Bytes>>| {
            let keys = keys.filter(|_| may_name_keys).map_or(Reply::Nil, |keys| {
                Reply::Array(keys.into_iter().map(Reply::Bulk).collect())
            });
            resp::encode_push(&[Reply::bulk("invalidate"), keys], Version::Resp3, out);
        };
        while let Some((_, keys)) = caching.written.pop_front_if(|write| write.0 <= answered) {
            push(keys);
        }
        while !caching.due.is_empty() || caching.take_invalid(self.replies.next_ticket()) {
            let Some((_, keys)) = caching.due.pop_front_if(|due| due.0 <= answered) else { return };
            push(keys.map(Vec::from_iter));
        }
    }
}
