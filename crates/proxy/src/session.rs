//! What each of a client's commands means: a request for the nodes, or a reply from the proxy.
//!
//! A block must be sent as a whole, so the proxy itself answers MULTI and the commands in it.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;

use bytes::Bytes;
use onetrip_commands::limits::REQUEST_BYTES;
use onetrip_commands::{Op, Reply, is_option};
use onetrip_repeats::{Kind, Plan, Repeater, Request, View, without_once};
use tokio::time::Instant;

use crate::Proxy;
use crate::abandoned::{Finding, PIPELINE_SPAN, REFUSAL, Recent, Resend};
use crate::connection::Wait;
use crate::replies::{Replies, error};

const OK: &str = "+OK\r\n";
/// A block that is larger with its framing is over the nodes' limit without it.
const BLOCK_BYTES: usize = 2 * REQUEST_BYTES;
/// About what a request takes beyond its bytes.
const REQUEST_OVERHEAD_BYTES: usize = 256;

pub struct Session {
    proxy: Arc<Proxy>,
    client: IpAddr,
    pub plan: Plan,
    pub repeater: Repeater,
    pub replies: Replies,
    pub recent: Recent,
    /// The size of the requests that have no reply yet.
    pub request_bytes: usize,
    /// A write that may be a library's repeat, what it waits for, and since when. None passes it.
    held: Option<(Box<Request>, Wait, Instant)>,
    /// It ends once others may wait for this connection, which must then not wait for them.
    pub may_hold_writes: bool,
    resend: Option<Resend>,
    /// When a write was last refused as a library's repeat.
    refused_at: Option<Instant>,
    block: Option<Block>,
    /// A hash of the latest block's keys, if it is watched or may repeat one that was.
    outline: DefaultHasher,
    watch: Option<Watch>,
    /// The latest watched block, until it has succeeded or another watch is begun or ended.
    watched: Option<Watched>,
    /// No further command may be handled until all before it are finished.
    must_drain: bool,
    /// A SUBSCRIBE or one of its kin may be unanswered.
    changes_subscriptions: bool,
    /// A RESET waits for the end of the subscriptions.
    is_resetting: bool,
    /// The client has tried to log in by itself.
    pub has_own_login: bool,
    /// No further command may be handled at all.
    pub is_closing: bool,
    /// See [`Piece::predecessor_at`](crate::gathering::Piece::predecessor_at).
    pub predecessor_at: Option<Instant>,
}

enum Block {
    Open(Box<Request>),
    Doomed,
}

#[derive(PartialEq)]
enum Watch {
    Whole,
    /// A WATCH was too large to be sent.
    Broken,
}

/// A client may send a block again after its TRYAGAIN or UNKNOWN, and counts on its watch then too.
struct Watched {
    id: u64,
    outline: u64,
    has_failed: bool,
}

/// Hashes all words of a command whose keys only a node can tell, such as FCALL.
fn hash_keys(words: &[Bytes], hasher: &mut DefaultHasher) {
    match Op::parse(words.to_vec()) {
        Ok(op) => Vec::from_iter(op.keys()).hash(hasher),
        Err(_) => words.hash(hasher),
    }
}

fn too_large() -> Bytes {
    error(&format!(
        "ERR the request's size in bytes is over the limit of {REQUEST_BYTES}; nothing was changed"
    ))
}

impl Session {
    pub fn new(proxy: Arc<Proxy>, client: IpAddr) -> Session {
        let settings = &proxy.settings;
        Session {
            plan: Plan::new(0, settings.patience.give_up_after),
            repeater: Repeater::new(&proxy.cluster, settings.profile.clone(), settings.patience),
            proxy,
            client,
            replies: Replies::default(),
            recent: Recent::default(),
            request_bytes: 0,
            held: None,
            resend: None,
            refused_at: None,
            may_hold_writes: true,
            block: None,
            outline: DefaultHasher::new(),
            watch: None,
            watched: None,
            must_drain: false,
            changes_subscriptions: false,
            is_resetting: false,
            has_own_login: false,
            is_closing: false,
            predecessor_at: None,
        }
    }

    /// Whether the next command may be handled now.
    pub fn is_ready(&self) -> bool {
        !self.is_closing && !self.holds_a_write() && (!self.must_drain || self.plan.is_empty())
    }

    /// Whether the last command has yet to get its place among the replies.
    pub fn holds_a_write(&self) -> bool {
        self.held.is_some()
    }

    /// When the oldest write came that has no reply yet.
    pub fn oldest_write_at(&self) -> Option<Instant> {
        self.recent.oldest_from(self.replies.first_owed()).or(self.held.as_ref().map(|it| it.2))
    }

    /// Goes on with that write if it can. True if it has.
    pub fn release_write(&mut self, cx: &mut Context, now: Instant) -> bool {
        let mut has_gone_on = false;
        while let Some((request, ..)) = self.held.take_if(|it| it.1.as_mut().poll(cx).is_ready()) {
            let view = self.repeater.view().clone();
            self.submit(*request, &view, now);
            has_gone_on = true;
        }
        has_gone_on
    }

    /// Whether the client is between a WATCH or a MULTI and its EXEC.
    pub fn is_in_transaction(&self) -> bool {
        self.block.is_some() || self.watch.is_some()
    }

    pub fn held_bytes(&self) -> usize {
        let block_bytes =
            if let Some(Block::Open(block)) = &self.block { block.held_bytes() } else { 0 };
        let sends_bytes = self.request_bytes + self.plan.held_bytes() + self.repeater.held_bytes();
        let write_bytes = self.held.as_ref().map_or(0, |(write, ..)| write.held_bytes());
        block_bytes
            + write_bytes
            + sends_bytes
            + self.replies.held_bytes()
            + self.recent.held_bytes()
    }

    /// Returns false if it must be given the command again, once it [is ready](Self::is_ready).
    pub fn handle(&mut self, words: &[Bytes], view: &View, now: Instant) -> bool {
        let is = |name| is_option(&words[0], name);
        self.changes_subscriptions &= !self.plan.is_empty();
        let is_about_block = || is("multi") || is("exec") || is("discard");
        self.must_drain = is("reset") || self.changes_subscriptions && is_about_block();
        if self.must_drain && !self.plan.is_empty() {
            return false;
        }
        // To close the link would end its subscriptions too, but PUBLISH might still count them.
        if is("reset")
            && self.repeater.is_subscribed()
            && !std::mem::replace(&mut self.is_resetting, true)
        {
            for name in ["UNSUBSCRIBE", "PUNSUBSCRIBE", "SUNSUBSCRIBE"] {
                self.submit_silently(Request::single(&view.table, &[name.into()]), now);
            }
            return false;
        }
        self.is_resetting = false;
        // Refusals are answered at once, even in the middle of a pipeline.
        self.refused_at.take_if(|at| now - *at > PIPELINE_SPAN);
        let is_between_calls = self.block.is_none() && self.refused_at.is_none();
        if self.replies.owed() == 0 && self.replies.unwritten().is_empty() && is_between_calls {
            self.recent.clear();
        }
        let inner = without_once(words);
        match words.len() {
            _ if is("quit") => self.close_with(OK),
            // A web page can make a browser send these to a local port, with commands in the body.
            _ if is("post") || is("host:") => self.close_with(error("ERR this is a Redis port, not an HTTP one")),
            // Its commands follow, and would run again under each of its repeats.
            _ if is("batch") => self.close_with(error(
                "ERR the proxy sends BATCH itself; connect a plain library to it, or this one to a node",
            )),
            1 if is("reset") => self.reset(),
            _ if let Some(refusal) = refusal_of_proxy(words) => self.refuse(error(refusal)),
            1 if is_about_block() && self.repeater.is_only_subscriber() => {
                self.replies.answer(refusal_of_subscriber(&words[0]))
            }
            _ if is_option(&inner[0], "exec") => self.exec(words, inner.len() > 1, view, now),
            1 if is("discard") => self.discard(view, now),
            1 if is("multi") => self.multi(),
            _ if self.block.is_some() => self.queue(words, view),
            _ => {
                let mut request = Request::single(&view.table, words);
                request.ends_watch = words.len() == 1 && is("unwatch") && self.watch.take().is_some();
                self.watched.take_if(|_| is("watch") || is("unwatch"));
                self.has_own_login |= is("auth") || is("hello") && words.len() > 4;
                self.submit(request, view, now);
            }
        }
        true
    }

    /// Takes the reply to the request with this id.
    pub fn receive(&mut self, id: u64, reply: &[u8]) {
        if let Some(watched) = self.watched.take_if(|watched| watched.id == id) {
            let has_failed = reply.starts_with(b"-TRYAGAIN ") || reply.starts_with(b"-UNKNOWN ");
            self.watched = has_failed.then_some(Watched { has_failed, ..watched });
        }
        self.request_bytes -= self.replies.receive(id, reply);
    }

    /// Takes a request that was too large to be read.
    pub fn handle_too_large(&mut self) {
        self.refuse(too_large());
    }

    /// That request has turned out to be a WATCH.
    pub fn break_watch(&mut self) {
        self.watch = Some(Watch::Broken);
    }

    pub fn close_with(&mut self, reply: impl Into<Bytes>) {
        self.replies.answer(reply);
        self.is_closing = true;
    }

    fn refuse(&mut self, error: Bytes) {
        self.block = self.block.take().map(|_| Block::Doomed);
        self.replies.answer(error);
    }

    fn reset(&mut self) {
        let Proxy { cluster, settings, .. } = &*self.proxy;
        // The old one may be putting back a pop's element, and has nothing else to do.
        let fresh = Repeater::new(cluster, settings.profile.clone(), settings.patience);
        let mut old = std::mem::replace(&mut self.repeater, fresh);
        old.abandon();
        if !old.is_idle() {
            tokio::spawn(old.wind_up());
        }
        (self.block, self.watch, self.has_own_login) = (None, None, false);
        self.watched = None;
        self.replies.answer("+RESET\r\n");
    }

    fn multi(&mut self) {
        if self.block.is_some() {
            return self.replies.answer(error("ERR MULTI calls can not be nested"));
        }
        self.block = Some(Block::Open(Request::block().into()));
        self.outline = DefaultHasher::new();
        self.replies.answer(OK);
    }

    fn queue(&mut self, words: &[Bytes], view: &View) {
        if let Some(mut refusal) = view.table.refusal_of(words) {
            if refusal.starts_with("ERR unknown")
                && let Err(Reply::Error(fuller)) = Op::parse(words.to_vec())
            {
                refusal = fuller;
            }
            return self.refuse(error(&refusal));
        } else if is_option(&words[0], "watch") {
            return self.replies.answer(error("ERR WATCH inside MULTI is not allowed"));
        }
        if let Some(Block::Open(block)) = &mut self.block {
            block.queue(&view.table, words);
            if block.bytes().len() > BLOCK_BYTES {
                return self.refuse(too_large());
            }
            if self.watch.is_some() || self.watched.is_some() {
                hash_keys(words, &mut self.outline);
            }
        }
        self.replies.answer("+QUEUED\r\n");
    }

    fn discard(&mut self, view: &View, now: Instant) {
        match self.block.take() {
            Some(_) => self.end_unsent(OK.into(), view, now),
            None => self.replies.answer(error("ERR DISCARD without MULTI")),
        }
    }

    fn exec(&mut self, words: &[Bytes], has_arguments: bool, view: &View, now: Instant) {
        let refusal = match self.block.take() {
            _ if has_arguments => {
                "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command"
            }
            None => return self.replies.answer(error("ERR EXEC without MULTI")),
            Some(Block::Doomed) => "EXECABORT Transaction discarded because of previous errors.",
            Some(_) if self.watch == Some(Watch::Broken) => {
                "TRYAGAIN a WATCH failed, so the transaction was discarded"
            }
            Some(Block::Open(mut block)) => {
                block.end_block(words);
                let is_same = |it: &Watched| it.outline == self.outline.finish();
                if self.watched.take_if(|it| it.has_failed).is_some_and(|it| is_same(&it)) {
                    let aborted = if self.repeater.is_resp3() { "_\r\n" } else { "*-1\r\n" };
                    return self.replies.answer(aborted);
                }
                block.ends_watch = self.watch.take().is_some();
                return self.submit(*block, view, now);
            }
        };
        self.end_unsent(error(refusal), view, now);
    }

    /// Answers for a block that no node will see. Its watch must end all the same.
    fn end_unsent(&mut self, reply: Bytes, view: &View, now: Instant) {
        self.replies.answer(reply);
        if self.watch.take().is_some() {
            let mut request = Request::single(&view.table, &["UNWATCH".into()]);
            request.ends_watch = true;
            self.submit_silently(request, now);
        }
    }

    fn submit_silently(&mut self, mut request: Request, now: Instant) {
        request.id = self.replies.expect_silently();
        self.plan.push(request, 0, true, now);
    }

    fn submit(&mut self, mut request: Request, view: &View, now: Instant) {
        let abandoned = &self.proxy.abandoned;
        let fingerprint =
            (request.is_unsafe_to_resend()).then(|| abandoned.fingerprint(self.client, &request));
        let finding =
            fingerprint.map(|it| match self.resend.take().and_then(|resend| resend.go_on(it)) {
                None => (it, abandoned.take(it, self.may_hold_writes, now)),
                resend => (it, Finding::Repeat(resend)),
            });
        if request.ends_watch && !request.tags().is_empty() {
            let has_failed = matches!(finding, Some((_, Finding::Repeat(_))));
            self.watched = Some(Watched {
                id: self.replies.next_id(),
                outline: self.outline.finish(),
                has_failed,
            });
        }
        match finding {
            Some((_, Finding::Later(wait))) => {
                return self.held = Some((request.into(), wait, now));
            }
            Some((fingerprint, Finding::Repeat(resend))) => {
                (self.resend, self.refused_at) = (resend, Some(now));
                self.proxy.counts.refused_resends.fetch_add(1, Relaxed);
                // Its library may give up again before it has read this.
                let (first_owed, id) = (self.replies.first_owed(), self.replies.next_id());
                self.recent.push(id, fingerprint, first_owed, now);
                self.recent.note_refusal();
                self.watch = self.watch.take().or(request.ends_watch.then_some(Watch::Whole));
                return match request.ends_watch {
                    true => self.end_unsent(error(REFUSAL), view, now),
                    false => self.replies.answer(error(REFUSAL)),
                };
            }
            Some((_, Finding::New)) | None => {}
        }
        let bytes = request.held_bytes() + REQUEST_OVERHEAD_BYTES;
        (request.id, self.request_bytes) = (self.replies.expect(bytes), self.request_bytes + bytes);
        if let Some(fingerprint) = fingerprint {
            self.recent.push(request.id, fingerprint, self.replies.first_owed(), now);
        }
        // A new login changes what the next commands are, and how they are ordered.
        self.must_drain = request.kind() == Kind::Setting;
        self.changes_subscriptions |= request.kind() == Kind::Subscription;
        if request.kind() == Kind::Watch {
            self.watch.get_or_insert(Watch::Whole);
        }
        let holder = request.slot().and_then(|slot| view.holder_of(slot));
        let route = holder.map_or(0, |place| place as u32 + 1);
        let orders_untagged = self.repeater.orders_untagged();
        let predecessor_at = self.plan.predecessor_at(&request, orders_untagged);
        self.predecessor_at = self.predecessor_at.max(predecessor_at.filter(|&at| at < now));
        self.plan.push(request, route, orders_untagged, now);
    }
}

fn refusal_of_subscriber(name: &[u8]) -> Bytes {
    let name = String::from_utf8_lossy(name).to_lowercase();
    let kind = if name == "exec" { "EXECABORT Transaction discarded because of:" } else { "ERR" };
    error(&format!(
        "{kind} Can't execute '{name}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / \
         RESET are allowed in this context"
    ))
}

/// The commands that would lead a client round the proxy, or disturb a link that others use next.
fn refusal_of_proxy(words: &[Bytes]) -> Option<&'static str> {
    let is = |at: usize, word| words.get(at).is_some_and(|it| is_option(it, word));
    if is(0, "cluster") && !is(1, "keyslot") {
        Some("ERR This instance has cluster support disabled")
    } else if is(0, "hello") && is(1, "compact") {
        Some("NOPROTO unsupported protocol version")
    } else if is(0, "sent") || is(0, "giveup") {
        Some("ERR the proxy sends SENT and GIVEUP itself")
    } else if is(0, "client")
        && (is(1, "from") || is(1, "moved") || is(1, "order") && words.len() == 2)
    {
        Some("ERR this command is for a connection to a node, not to the proxy")
    } else {
        None
    }
}
