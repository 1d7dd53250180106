//! One Redis client's socket, and the bounds on what it can make us hold.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use onetrip_driver::Uptime;
use onetrip_services::{Handover, MAX_SUBSCRIBER_BYTES};
use onetrip_transport::{
    BoxFuture, FairnessLimiter, Socket, Ticket, UnauthenticatedPermit, commands_in,
};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Sleep, sleep, timeout};

use crate::arrival::{Arrival, long_wait};
use crate::budget::Permit;
use crate::door::{Backlog, timeout_of};
use crate::input::{Input, MAX_READ_BYTES, MIN_READ_BYTES};
use crate::limiters::Limiters;
use crate::pulse::Watch;
use crate::resp::{Parsed, Parser};
use crate::session::Session;
use crate::shared::Shared;
use crate::users::Login;

/// The most room that [`SPARE_OUTPUT`] keeps.
const SPARE_OUTPUT_BYTES: usize = 64 << 10;
/// No more commands are read while this much output is unread. It is generous because many
/// libraries write a whole pipeline before they read any of it.
const PAUSE_AT_OUTPUT_BYTES: usize = 64 << 20;
/// Commands that are already under way can add to that, up to here.
const MAX_HELD_BYTES: usize = 256 << 20;
/// A connection that holds less is spared the look at its user's budget.
const LEAST_TO_MAKE_ROOM_BYTES: usize = 32 << 10;
/// A pop waits only while less than this is pipelined behind it.
const BEHIND_A_POP_BYTES: usize = 64 << 20;
const TOO_MUCH_BEHIND: &str = "too much is pipelined behind this pop for it to wait";
/// How long a client may take to log in, or hold a large buffer while neither sending nor
/// receiving.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The same while it keeps its user's other connections short of room.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A bulk load must wait at its sender, since the time in our socket counts against its deadlines.
const BULK_UNREAD_BYTES: usize = 64 << 10;
/// How often a connection at the door asks whether its client has hung up.
const LOOKS_IN_A_TIMEOUT: u32 = 10;
const LINGER: Duration = Duration::from_secs(1);
/// In one turn, a connection may have this many commands refused for each that it was allowed to
/// start.
const REFUSED_PER_STARTED: usize = 8;
/// A command counts as one more in its turn for this many of its words,
const WORDS_A_STEP: usize = 32;
/// and for this many bytes of its own, or of a reply that the gateway makes up itself.
const BYTES_A_STEP: usize = 4 << 10;

thread_local! {
    /// Each connection makes its replies here, and keeps the buffer only if its socket is full.
    static SPARE_OUTPUT: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub struct Connection {
    shared: Arc<Shared>,
    socket: Socket,
    /// The strangers' until it has logged in, and then `users_limiter`.
    limiter: Arc<FairnessLimiter>,
    users_limiter: Arc<FairnessLimiter>,
    ticket: Ticket,
    input: Input,
    /// How much the next read asks for. It follows the traffic of those who have logged in.
    read_bytes: usize,
    input_ended: bool,
    received_bytes: u64,
    backlog: Backlog,
    watch: Watch,
    arrival: Arrival,
    /// What `arrival` says of this turn's commands.
    arrived_after: Option<Uptime>,
    parser: Parser,
    session: Session,
    output: Vec<u8>,
    written: usize,
    /// The replies of blocking pops that are not all written, each with its end in `output`.
    handovers: Vec<(usize, Handover)>,
    share: Permit,
    /// The login that `share` and `revocation` are for.
    login: Option<Arc<Login>>,
    /// Wakes the connection when that login is revoked.
    revocation: Option<BoxFuture<()>>,
    /// Set until it has logged in.
    permit: Option<UnauthenticatedPermit>,
    /// Runs while the client has yet to log in, or holds a large buffer. See [`IDLE_TIMEOUT`].
    deadline: Option<Pin<Box<Sleep>>>,
    /// See [`Connection::look_for_hang_up`].
    next_look: Option<Pin<Box<Sleep>>>,
    made_progress: bool,
    /// Held while a reply has yet to be made or written. See [`Shared::debts`].
    debt: Option<Arc<()>>,
}

impl Connection {
    pub fn new(
        shared: Arc<Shared>,
        socket: Socket,
        address: SocketAddr,
        connected: Uptime,
        permit: Option<UnauthenticatedPermit>,
        limiters: Limiters,
    ) -> Connection {
        let session = Session::new(shared.clone(), address, &limiters);
        Connection {
            arrival: Arrival::new(connected, Uptime::now(), long_wait(&shared.client)),
            watch: Watch::new(limiters.pulse),
            arrived_after: None,
            limiter: if session.is_logged_in() {
                limiters.users.clone()
            } else {
                limiters.strangers
            },
            users_limiter: limiters.users,
            session,
            ticket: Ticket::default(),
            share: shared.budget.connect(shared.unauthenticated.clone()),
            login: None,
            revocation: None,
            permit,
            shared,
            socket,
            input: Input::default(),
            read_bytes: MIN_READ_BYTES,
            input_ended: false,
            received_bytes: 0,
            backlog: Backlog::default(),
            parser: Parser::default(),
            output: Vec::new(),
            written: 0,
            handovers: Vec::new(),
            deadline: None,
            next_look: None,
            made_progress: false,
            debt: None,
        }
    }

    /// It borrows the connection, of which the task would otherwise hold two copies.
    pub async fn run(&mut self) -> io::Result<()> {
        let (shared, card) = (self.shared.clone(), self.session.card());
        // Polled just once, since that takes a shared lock, and a task's waker does not change.
        let mut last_call = pin!(shared.last_call.notified());
        _ = poll_fn(|cx| {
            card.set_waker(cx.waker());
            Poll::Ready(last_call.as_mut().poll(cx))
        })
        .await;
        let ended = poll_fn(|cx| self.poll(cx)).await;
        self.session.detach(&self.input.bytes);
        self.handovers.clear();
        ended?;
        let mut permit = self.permit.take();
        let linger = Box::pin(timeout(LINGER, self.linger()));
        match &mut permit {
            Some(permit) => {
                permit.unless_evicted(linger).await.ok_or(io::ErrorKind::ConnectionAborted)?
            }
            None => linger.await,
        }?
    }

    /// Closes the socket of a connection that has run, and sees its commands to their ends, since
    /// their messages go out only then.
    pub fn finish(self) -> BoxFuture<()> {
        let Connection { mut session, mut share, .. } = self;
        Box::pin(poll_fn(move |cx| {
            session.write_replies(cx, &mut Vec::new(), &mut Vec::new());
            let goes_on = session.is_waiting() && share.hold(session.held_bytes());
            if goes_on { Poll::Pending } else { Poll::Ready(()) }
        }))
    }

    /// Closing with input unread would reset the connection, and might take the last reply with
    /// it. So the rest is read and dropped, in turn like any other input.
    async fn linger(&mut self) -> io::Result<()> {
        self.socket.shutdown().await?;
        poll_fn(|cx| {
            while self.limiter.enter(&mut self.ticket, cx.waker()) > 0 {
                self.input.bytes.clear();
                if !self.read(cx)? {
                    break;
                }
                self.limiter.note_started(1 + self.input.bytes.len() / BYTES_A_STEP);
            }
            self.input = Input::default();
            if self.input_ended { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    fn poll(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        // Hundreds of other connections have had turns since this one's last.
        self.socket.prefetch();
        self.session.prefetch();
        if self.session.is_revoked() && !self.session.end_as_revoked() {
            return Poll::Ready(Ok(()));
        }
        if self.session.is_popping() && !ready!(self.poll_is_client_there(cx))? {
            return Poll::Ready(Ok(()));
        }
        let was_bulk_load = self.session.is_bulk_load();
        let allowed = self.limiter.enter(&mut self.ticket, cx.waker());
        self.session.now = Uptime::now();
        self.arrived_after = self.arrival.begin_turn(self.watch.empty_until());
        self.session.note_turn(self.received_bytes);
        if !self.output.is_empty() {
            self.session.note_served();
        }
        let mut starved = self.take_commands(cx, allowed, false)?;
        if !starved && self.has_stale_input() {
            starved = self.take_commands(cx, REFUSED_PER_STARTED * allowed, true)?;
        }
        if self.session.is_at_door() {
            self.look_for_hang_up(cx);
        }
        self.watch_backlog(starved);
        if self.session.is_popping() && self.has_client_left(cx)? {
            return Poll::Ready(Ok(()));
        }
        let (bytes, unread_bytes) =
            ((self.parsed_bytes(), self.received_bytes), || self.socket.most_unread_bytes() as u64);
        self.arrival.end_turn(self.session.now, bytes, starved, unread_bytes);
        self.input.shrink();
        if self.session.is_logged_in() && !Arc::ptr_eq(&self.limiter, &self.users_limiter) {
            (self.limiter, self.ticket) = (self.users_limiter.clone(), Ticket::default());
            cx.waker().wake_by_ref();
        }
        self.permit.take_if(|_| self.session.is_logged_in());
        if self.permit.as_mut().is_some_and(|permit| permit.is_evicted(cx)) {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        }
        let is_out_of_time = self.shared.is_out_of_time.load(Relaxed);
        if is_out_of_time {
            self.session.give_up(cx);
        }
        let is_gathering = !starved && self.wants_commands();
        self.session.set_gathering(is_gathering);
        let flushed = self.write_replies(cx)?;
        self.session.time_replies();
        if starved {
            self.session.note_break();
        }
        if self.session.is_bulk_load() != was_bulk_load {
            self.socket.limit_unread_bytes((!was_bulk_load).then_some(BULK_UNREAD_BYTES));
        }
        let is_owed = !flushed || self.session.is_waiting();
        // A client that does not read has had its time by then.
        let is_debt = if is_out_of_time { self.session.is_waiting() } else { is_owed };
        if self.debt.is_some() != is_debt {
            self.debt = (is_debt && self.session.is_logged_in()).then(|| self.shared.debts.clone());
        }
        // Many clients try another node only once this one hangs up.
        let is_leaving = self.shared.draining.load(Relaxed);
        let no_more_commands =
            self.session.is_closing() || starved && (self.input_ended || is_leaving);
        if no_more_commands && !is_owed {
            return Poll::Ready(Ok(()));
        }
        self.follow_login(cx);
        self.account()?;
        self.check_timeout(cx)?;
        // What held the commands up may have gone with the replies just written.
        // So may the room to gather, which goes by the mean size of the unanswered commands. Those
        // that are held must then be sent, and no reply may be left to wake the connection.
        let goes_on = if self.wants_commands() { allowed > 0 } else { is_gathering };
        if !starved && (goes_on || self.session.can_resume()) {
            cx.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Comes before a pop is told that its caller is there, and before its reply is written. The
    /// thread may not have heard of a hang-up yet, as after a pause, so the kernel is asked too.
    fn poll_is_client_there(&mut self, cx: &mut Context) -> Poll<io::Result<bool>> {
        match self.has_client_left(cx)? {
            false if self.may_read_on() && self.socket.has_hung_up() => Poll::Pending,
            has_left => Poll::Ready(Ok(!has_left)),
        }
    }

    /// Reads on behind a blocking pop, since no hang-up can arrive at a full socket.
    fn has_client_left(&mut self, cx: &mut Context) -> io::Result<bool> {
        while self.may_read_on() && self.read(cx)? {
            self.account()?;
        }
        if !self.may_read_on() {
            self.session.end_wait(TOO_MUCH_BEHIND);
        }
        Ok(self.input_ended)
    }

    /// Call while a command is at the door. To read on would wake the connection for each packet.
    fn look_for_hang_up(&mut self, cx: &mut Context) {
        let timeout = self.shared.client.request_timeout();
        let next = || Box::pin(sleep(timeout / LOOKS_IN_A_TIMEOUT));
        while self.next_look.get_or_insert_with(next).as_mut().poll(cx).is_ready() {
            self.next_look = None;
            // One that has sent much is more likely a loader that has no more to send.
            let waiting_bytes = || self.input.bytes.len() + self.socket.unread_bytes();
            if self.socket.has_hung_up() && waiting_bytes() < MIN_READ_BYTES {
                self.session.note_hang_up();
            }
        }
    }

    fn may_read_on(&self) -> bool {
        let is_needed = self.session.is_blocked() && !self.share.is_tight();
        self.input.bytes.len() < if is_needed { BEHIND_A_POP_BYTES } else { MAX_READ_BYTES }
    }

    fn wants_commands(&self) -> bool {
        // The unread refusals of a client that has not logged in must not use up the buffers of
        // those who have logged in.
        let pause_at_bytes =
            if self.session.is_logged_in() { PAUSE_AT_OUTPUT_BYTES } else { MIN_READ_BYTES };
        self.session.wants_commands()
            && self.output.len() - self.written < pause_at_bytes
            && !(self.share.is_tight() && self.session.is_waiting())
    }

    fn parsed_bytes(&self) -> u64 {
        self.received_bytes - self.input.bytes.len() as u64
    }

    fn has_stale_input(&mut self) -> bool {
        let since = self.backlog.since(self.parsed_bytes() + 1);
        since.is_some_and(|since| self.session.is_stale(since))
    }

    /// Notes what a turn has had to leave waiting for the thread, or at the door.
    fn watch_backlog(&mut self, starved: bool) {
        let unread_bytes = || if starved { 0 } else { self.socket.unread_bytes() as u64 };
        let arrived_bytes = || self.received_bytes + unread_bytes();
        self.session.look_for_burst(arrived_bytes);
        if starved || !(self.wants_commands() || self.session.is_at_door()) {
            return self.backlog.clear();
        }
        self.backlog.note(self.session.now, timeout_of(&self.shared.client), arrived_bytes);
    }

    /// True if it stopped for lack of input. Beyond its share of the thread it takes only stale
    /// commands, which are refused at a fraction of the cost. The share comes first, so the thread
    /// never does nothing but refuse.
    fn take_commands(
        &mut self,
        cx: &mut Context,
        allowed: usize,
        is_beyond_share: bool,
    ) -> io::Result<bool> {
        let began = self.session.now;
        self.session.resume(cx);
        let (mut steps, mut starved) = (0, false);
        while steps < allowed
            && !starved
            && self.wants_commands()
            && (!is_beyond_share || self.has_stale_input())
        {
            let (parsed_bytes, held_bytes) = (self.parsed_bytes(), self.session.held_bytes());
            let parsed = match self.session.next_kept_request() {
                None => self.parser.next(&mut self.input.bytes, self.session.request_limit()),
                kept => Ok(kept),
            };
            if let Ok(Some(Parsed::Command(words))) = &parsed {
                steps += words.len() / WORDS_A_STEP;
            }
            match parsed {
                Ok(Some(request)) => {
                    self.session.set_arrival(self.arrived_after);
                    let since = self.backlog.since(self.parsed_bytes());
                    self.session.set_wait(since, self.input.bytes.len(), is_beyond_share);
                    self.session.handle(request);
                }
                Ok(None) => starved = !self.read(cx)?,
                Err(error) => self.session.handle_protocol_error(error),
            }
            let taken_bytes = (self.parsed_bytes() - parsed_bytes) as usize;
            let made_bytes = self.session.held_bytes().saturating_sub(held_bytes);
            steps += taken_bytes.max(made_bytes) / BYTES_A_STEP;
            // A read counts too, since it costs as much as a command. Within the share a refusal
            // counts only by its time, or repeats would leave none to the commands behind them.
            if !starved {
                steps += usize::from(is_beyond_share || !self.session.was_refused());
                self.session.resume(cx);
                self.session.now = Uptime::now_unless_suspended();
            }
            // Some short commands are costly, such as those that ask every shard.
            steps = steps.max(commands_in(self.session.now - began));
        }
        if steps > 0 {
            self.limiter.note_started(steps);
        }
        Ok(starved)
    }

    /// True if anything was read.
    fn read(&mut self, cx: &mut Context) -> io::Result<bool> {
        if self.input_ended {
            return Ok(false);
        }
        if self.session.is_logged_in() {
            self.input.borrow(self.read_bytes);
        }
        self.input.reserve(self.read_bytes);
        let read = match self.watch.poll(cx, self.socket.read_buf(&mut self.input.bytes)) {
            Poll::Pending => return Ok(false),
            // Few TLS clients say goodbye.
            Poll::Ready(Err(error)) if error.kind() == io::ErrorKind::UnexpectedEof => 0,
            Poll::Ready(read) => read?,
        };
        if self.session.is_logged_in() {
            self.read_bytes =
                (read * 2).max(self.read_bytes / 8 * 7).clamp(MIN_READ_BYTES, MAX_READ_BYTES);
        }
        self.session.now = Uptime::now();
        self.session.forget_look_ups();
        self.input_ended = read == 0;
        self.received_bytes += read as u64;
        self.made_progress = true;
        Ok(read > 0)
    }

    /// True if nothing is left to write.
    fn write_replies(&mut self, cx: &mut Context) -> io::Result<bool> {
        if self.waits_for_room() && !self.write(cx)? && self.waits_for_room() {
            self.session.collect_replies(cx);
            return Ok(false);
        }
        let is_borrowed = self.output.is_empty();
        if is_borrowed {
            self.output = SPARE_OUTPUT.take();
        }
        self.session.write_replies(cx, &mut self.output, &mut self.handovers);
        let flushed = self.write(cx)?;
        if flushed {
            SPARE_OUTPUT.set(std::mem::take(&mut self.output));
        } else if is_borrowed {
            self.output.shrink_to(2 * self.output.len());
        }
        Ok(flushed)
    }

    /// True if nothing is left to write.
    fn write(&mut self, cx: &mut Context) -> io::Result<bool> {
        if self.output.is_empty() {
            return Ok(true);
        }
        while self.written < self.output.len() {
            match Pin::new(&mut self.socket).poll_write(cx, &self.output[self.written..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(written) => {
                    (self.written, self.made_progress) = (self.written + written, true);
                    let whole = self.handovers.extract_if(.., |(end, _)| *end <= self.written);
                    whole.for_each(|(_, handover)| handover.complete());
                }
                Poll::Pending => {
                    if self.written > self.output.len() / 2 {
                        self.handovers.iter_mut().for_each(|(end, _)| *end -= self.written);
                        self.output.drain(..std::mem::take(&mut self.written));
                        self.output.shrink_to(2 * self.output.len());
                    }
                    return Ok(false);
                }
            }
        }
        if Pin::new(&mut self.socket).poll_flush(cx)?.is_pending() {
            return Ok(false);
        }
        self.written = 0;
        self.output.clear();
        self.output.shrink_to(SPARE_OUTPUT_BYTES);
        Ok(true)
    }

    fn follow_login(&mut self, cx: &mut Context) {
        let login = self.session.login();
        if login.map(Arc::as_ptr) == self.login.as_ref().map(Arc::as_ptr) {
            return;
        }
        self.share = self.shared.budget.connect(self.session.account());
        self.login = login.cloned();
        self.revocation = login.map(|login| Box::pin(login.clone().revoked()) as BoxFuture<()>);
        // Polled just once, like the last call.
        if self.revocation.as_mut().is_some_and(|it| it.as_mut().poll(cx).is_ready()) {
            cx.waker().wake_by_ref();
        }
    }

    fn held_bytes(&self) -> usize {
        self.input.bytes.len()
            + self.parser.held_bytes()
            + self.session.held_bytes()
            + self.output.len()
    }

    /// Whether the replies of reads wait until the client has taken the output.
    fn waits_for_room(&self) -> bool {
        let unread_bytes = self.output.len() - self.written;
        (unread_bytes >= PAUSE_AT_OUTPUT_BYTES || unread_bytes > 0 && self.share.is_tight())
            && self.session.can_wait_for_room()
            && !self.shared.draining.load(Relaxed)
    }

    fn account(&mut self) -> io::Result<()> {
        let mut held = self.held_bytes();
        if held > LEAST_TO_MAKE_ROOM_BYTES
            && (self.share.is_tight_with(held) || held > MAX_HELD_BYTES / 2)
        {
            self.session.make_room();
            held = self.held_bytes();
        }
        let limit =
            if self.session.is_subscribed() { MAX_SUBSCRIBER_BYTES } else { MAX_HELD_BYTES };
        if !self.share.hold(held) || held > limit {
            if let Some(left_out) = self.shared.buffer_warnings.admit(std::time::Instant::now()) {
                tracing::warn!(
                    held,
                    left_out,
                    "closed a Redis connection whose buffers grew too large"
                );
            }
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok(())
    }

    fn check_timeout(&mut self, cx: &mut Context) -> io::Result<()> {
        let logged_in = self.session.is_logged_in();
        let is_waiting = self.session.is_waiting() && !self.waits_for_room()
            || self.session.is_subscribed() && self.output.is_empty();
        if logged_in && (!self.share.is_charged() || is_waiting) {
            self.deadline = None;
            return Ok(());
        }
        let is_stalled = self.waits_for_room() && self.share.is_tight();
        let patience = if is_stalled { STALL_TIMEOUT } else { IDLE_TIMEOUT };
        while self
            .deadline
            .get_or_insert_with(|| Box::pin(sleep(patience)))
            .as_mut()
            .poll(cx)
            .is_ready()
        {
            if !logged_in || !std::mem::take(&mut self.made_progress) {
                return Err(io::ErrorKind::TimedOut.into());
            }
            self.deadline = None;
        }
        Ok(())
    }
}
