//! CLIENT TRACKING and its kin: one connection's part in [`crate::tracking`].

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::{Command, Key, Reply, is_option, limits};
use tokio::time::timeout;

use super::state::{Handled, Session};
use crate::resp::{self, Version};
use crate::tracking::Tracking;

/// Each is tried on every key that changes.
const MOST_PREFIXES: usize = 256;

/// A connection's tracking, which ends when this is dropped.
pub(super) struct Caching {
    tracking: Arc<Tracking>,
    id: u64,
    mode: Mode,
    /// CLIENT CACHING has made an exception of the next command or block.
    has_exception: bool,
    /// Keys, or `None` for all. A read that was under way when they changed may still bring an
    /// old value, so they are sent only once the replies before this ticket have been.
    due: Option<(u64, Option<HashSet<Bytes>>)>,
    /// Cached keys that the connection itself is writing, each with that write's ticket.
    written: VecDeque<(u64, Bytes)>,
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
    /// Call for a command that ends without being sent. If the next one got its exemption, nothing
    /// would ever invalidate what that one reads.
    pub fn note_refusal(&mut self) {
        self.has_exception &= self.mode != Mode::OptOut;
    }

    /// Call before the command is sent.
    pub fn note_command(&mut self, command: &Command, ticket: u64) {
        let is_tracked = match (self.mode, std::mem::take(&mut self.has_exception)) {
            (Mode::Reads, _) | (Mode::OptIn, true) | (Mode::OptOut, false) => command.may_read(),
            _ => false,
        };
        let has_script = is_tracked && command.has_script();
        for key in command.keys.iter().filter_map(Key::user_name) {
            // A client expects its own write to end what it has cached before that write commits.
            if !command.read_only && self.tracking.may_have_cached(self.id, key) {
                self.written.push_back((ticket, Bytes::copy_from_slice(key)));
            }
            if is_tracked {
                self.tracking.note_read(self.id, key, has_script);
            }
        }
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
        let prefix_count = tracking.prefix_count() + prefixes.len();
        limits::check("the number of this node's prefixes", prefix_count, MOST_PREFIXES)?;
        let followed = async move {
            _ = timeout(longest, tracking.ask_to_follow()).await;
            tracking
        };
        self.after(followed, move |session, tracking| {
            if !tracking.enter(&session.card, prefixes) {
                return Err(Reply::error("TRYAGAIN this node cannot follow every shard's changes"));
            }
            let id = session.card.id;
            let new = || {
                Box::new(Caching {
                    tracking,
                    id,
                    mode,
                    has_exception: false,
                    due: None,
                    written: VecDeque::new(),
                })
            };
            session.caching.get_or_insert_with(new);
            session.answer(Reply::OK)
        })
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
        while let Some((_, key)) = caching.written.pop_front_if(|write| write.0 <= answered) {
            push(Some(vec![key]));
        }
        loop {
            let take = || (self.replies.next_ticket(), caching.tracking.take_invalid(caching.id));
            match caching.due.take().unwrap_or_else(take) {
                (_, Some(keys)) if keys.is_empty() => return,
                due if due.0 > answered => return caching.due = Some(due),
                (_, keys) => push(keys.map(Vec::from_iter)),
            }
        }
    }
}
