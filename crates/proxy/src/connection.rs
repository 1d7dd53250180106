//! One client's connection: reading it, writing it, keeping it within bounds, and ending it.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use onetrip_commands::is_option;
use onetrip_commands::limits::REQUEST_BYTES;
use onetrip_gateway::{Parsed, Parser, RequestLimit};
use onetrip_repeats::{Event, Reading, View};
use onetrip_transport::wait_before_hang_up;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout};

use crate::abandoned::Fate;
use crate::gathering::{Gathering, Piece};
use crate::pauses::{Pause, Reader};
use crate::replies::error;
use crate::session::Session;
use crate::{Phase, Proxy};

const LIMIT: RequestLimit = RequestLimit { bytes: REQUEST_BYTES, words: usize::MAX };
const LEAST_READ_BYTES: usize = 4 << 10;
const MOST_READ_BYTES: usize = 256 << 10;
/// With so much under way, a connection's further commands wait.
const REQUESTS_BYTES: usize = 16 << 20;
const OWED_REPLIES: usize = 65_536;
/// They also wait while it has so much to read, as at a node. Libraries write a whole pipeline
/// before they read any reply.
const REPLIES_BYTES: usize = 64 << 20;
/// Once half of the memory is taken, this is the bound on both. Once all is, a connection that has
/// more and still grows is closed.
const SHARE_BYTES: usize = 128 << 10;
/// A connection that has more, and waits for its client, is closed after the first time if memory
/// is short, and after the second if it is over its bound.
const STUCK_WITH_LITTLE_MEMORY_FOR: Duration = Duration::from_secs(5);
const STUCK_FOR: Duration = Duration::from_secs(60);
/// A subscriber is closed once so much waits for it.
const MESSAGES_BYTES: usize = 32 << 20;
/// A client that hangs up this long after its last command has waited for a reply, and may resend.
/// So may one that has gone on sending behind a write of this age, unless it takes its replies.
const HAS_WAITED: Duration = Duration::from_millis(20);
/// After this long it may in any case, since something between us may swallow replies.
const HAS_SEEN_AN_OUTAGE: Duration = Duration::from_secs(4);
/// One that hangs up sooner than this may have closed only its own half, and is still answered.
const HAS_GIVEN_UP: Duration = Duration::from_millis(500);
/// The longest wait for the nodes' table of commands, which the first client may have to fetch.
const TABLE_TIMEOUT: Duration = Duration::from_secs(10);
const LAST_READ_WITHIN: Duration = Duration::from_secs(1);
/// A socket that is closed answers what is written to it with a reset.
const RESET_WITHIN: Duration = Duration::from_millis(250);
const STOPPED: &str = "UNKNOWN it may or may not have been applied: the connection is ending";
const NOT_BEGUN: &str = "TRYAGAIN the proxy is stopping";
const PAUSED: &str =
    "TRYAGAIN the proxy was paused as this connection ended, so nothing more was run";

pub type Wait = Pin<Box<dyn Future<Output = ()> + Send>>;

enum End {
    /// It has been given all its replies.
    Answered,
    /// The client has gone.
    Broken,
    /// It has gone beyond its bounds.
    Dropped,
}

struct Connection {
    proxy: Arc<Proxy>,
    socket: TcpStream,
    session: Session,
    parser: Parser,
    input: BytesMut,
    read_bytes: usize,
    /// The size of the input's memory, which a large word leaves behind.
    input_bytes: usize,
    /// A command that has been read, and has yet to be handled.
    next: Option<Vec<Bytes>>,
    /// The input has no further whole command.
    is_starved: bool,
    has_hung_up: bool,
    /// Set once its writes count as abandoned, with whether it may have closed only its own half.
    fate: Option<(Fate, bool)>,
    /// Since then it has listened, and heard nothing.
    read_at: Instant,
    /// It had no room for more input, so the client's silence is our own.
    is_deaf: bool,
    written_at: Instant,
    table_wait: Option<Wait>,
    gathering: Gathering,
    /// It takes no commands meanwhile.
    hold: Option<Pause>,
    /// How long it was silent before it hung up, by the kernel's clock.
    last_wait: Duration,
    /// Runs while it holds much, and waits for its client.
    stuck: Option<Pin<Box<Sleep>>>,
    /// Its part of [`Counts::buffer_bytes`](crate::Counts::buffer_bytes).
    counted_bytes: usize,
    phase: Phase,
}

pub async fn serve(proxy: Arc<Proxy>, socket: TcpStream, client: IpAddr, mut reader: Reader) {
    proxy.counts.connections.fetch_add(1, Relaxed);
    let (mut phases, now) = (proxy.phase.subscribe(), Instant::now());
    let mut connection = Connection {
        session: Session::new(proxy.clone(), client),
        proxy: proxy.clone(),
        socket,
        parser: Parser::default(),
        input: BytesMut::new(),
        read_bytes: LEAST_READ_BYTES,
        input_bytes: 0,
        next: None,
        is_starved: true,
        has_hung_up: false,
        fate: None,
        read_at: now,
        is_deaf: false,
        written_at: now,
        table_wait: None,
        gathering: Gathering::default(),
        hold: None,
        last_wait: Duration::ZERO,
        stuck: None,
        counted_bytes: 0,
        phase: Phase::Serving,
    };
    let end = loop {
        connection.phase = *phases.borrow_and_update();
        tokio::select! {
            biased;
            end = reader.run(std::future::poll_fn(|cx| connection.poll(cx))) => break end,
            _ = phases.changed() => {}
        }
    };
    connection.close(end, reader).await;
    proxy.counts.connections.fetch_sub(1, Relaxed);
}

impl Connection {
    fn poll(&mut self, cx: &mut Context) -> Poll<End> {
        match self.turn(cx) {
            Ok(Some(end)) => Poll::Ready(end),
            Ok(None) => Poll::Pending,
            Err(_) => Poll::Ready(End::Broken),
        }
    }

    fn turn(&mut self, cx: &mut Context) -> io::Result<Option<End>> {
        loop {
            let now = Instant::now();
            self.hold = self.proxy.pauses.hold(now);
            self.take_input(cx, now)?;
            if self.hold.is_none() && self.session.release_write(cx, now) {
                continue;
            }
            let Session { plan, repeater, .. } = &mut self.session;
            let is_gathering = plan.has_ready() && !self.gathering.is_over(cx);
            if !is_gathering {
                plan.take_ready(|batch| repeater.begin(batch));
            }
            // As in Redis, a client that hangs up stops waiting. A reply that has just come must
            // not count as given, or its element would be lost.
            if self.session.repeater.is_blocked()
                && (self.has_hung_up || self.phase > Phase::Stopping)
            {
                // A library that is left without a reply sends its whole pipeline again.
                if !self.has_hung_up && !self.session.recent.is_empty() {
                    self.session.replies.answer_all(&error(STOPPED));
                }
                self.write(cx, now)?;
                return Ok(self.session.replies.unwritten().is_empty().then_some(End::Answered));
            }
            let reading = self.reading();
            self.session.repeater.poll(cx, reading);
            self.take_events(now);
            if self.phase == Phase::Ending {
                self.session.replies.answer_all(&error(STOPPED));
                _ = self.write(cx, now);
                return Ok(Some(End::Answered));
            }
            self.write(cx, now)?;
            if self.is_out_of_bounds(cx) {
                return Ok(Some(End::Dropped));
            }
            if let Some(end) = self.end() {
                return Ok(Some(end));
            }
            let can_go_on = !self.is_starved && self.table_wait.is_none() && self.has_room();
            let has_ready = self.session.plan.has_ready() && !is_gathering;
            if !can_go_on && !has_ready && self.reading() == reading {
                return Ok(None);
            }
        }
    }

    fn is_memory_short(&self) -> bool {
        self.proxy.counts.buffer_bytes.load(Relaxed) > self.proxy.settings.memory_bytes / 2
    }

    fn has_too_many_replies(&self) -> bool {
        let bytes = self.session.replies.bytes();
        bytes >= REPLIES_BYTES || bytes >= SHARE_BYTES && self.is_memory_short()
    }

    fn has_room(&self) -> bool {
        let Session { request_bytes, replies, plan, .. } = &self.session;
        let request_bytes = request_bytes + plan.held_bytes();
        self.session.is_ready()
            && self.hold.is_none()
            && self.phase < Phase::Draining
            && replies.owed() < OWED_REPLIES
            && request_bytes < REQUESTS_BYTES
            && (request_bytes < SHARE_BYTES || !self.is_memory_short())
            && !self.has_too_many_replies()
    }

    fn reading(&self) -> Reading {
        let replies = &self.session.replies;
        match (self.has_too_many_replies(), replies.unwritten().is_empty()) {
            (false, _) => Reading::All,
            (true, true) => Reading::Towards(replies.first_owed()),
            (true, false) => Reading::Nothing,
        }
    }

    fn take_input(&mut self, cx: &mut Context, now: Instant) -> io::Result<()> {
        let mut piece = Piece::default();
        loop {
            self.handle_input(cx, &mut piece, now);
            // A little is read even when it must wait, so as to see the client hang up. One that
            // may be timing out has more in its kernel, ahead of the hang-up.
            let may_give_up = self.hold.is_some() || self.has_write_as_old_as(HAS_GIVEN_UP, now);
            let reads_far = may_give_up && !self.is_memory_short();
            let most_bytes = if reads_far { REQUESTS_BYTES } else { MOST_READ_BYTES };
            if self.has_hung_up || !self.is_starved && self.input.len() >= most_bytes {
                if may_give_up && !self.has_hung_up {
                    self.socket.take_error()?.map_or(Ok(()), Err)?;
                }
                self.is_deaf = true;
                break;
            }
            if std::mem::take(&mut self.is_deaf) {
                self.read_at = now;
            }
            if self.input.capacity() - self.input.len() < self.read_bytes / 2 {
                self.input.reserve(self.read_bytes);
                self.input_bytes = self.input.capacity();
            }
            let Poll::Ready(count) = pin!(self.socket.read_buf(&mut self.input)).poll(cx)? else {
                break;
            };
            if count == 0 {
                self.note_hang_up(now)?;
                break;
            }
            (self.read_at, self.is_starved, piece.bytes) = (now, false, piece.bytes + count);
            self.read_bytes = (2 * count).clamp(self.read_bytes, MOST_READ_BYTES);
        }
        if piece.commands > 0 {
            self.proxy.counts.commands.fetch_add(piece.commands as u64, Relaxed);
            piece.predecessor_at = self.session.predecessor_at.take();
            piece.is_cut = self.is_starved && !self.input.is_empty();
            // Within one region, the wait would take longer than the round trip that it saves.
            if self.session.repeater.view().regions.len() > 1 {
                self.gathering.note(&piece, self.session.plan.has_ready(), now);
            }
        }
        if self.input.is_empty()
            && self.read_bytes > LEAST_READ_BYTES
            && self.session.replies.owed() < 2
        {
            (self.input, self.read_bytes) = (BytesMut::new(), LEAST_READ_BYTES);
            self.input_bytes = 0;
        }
        Ok(())
    }

    fn handle_input(&mut self, cx: &mut Context, piece: &mut Piece, now: Instant) {
        if self.is_starved {
            return;
        }
        if self.phase >= Phase::Draining && !self.session.recent.is_empty() {
            return self.refuse_input();
        }
        let view = self.session.repeater.view().clone();
        while self.has_room() {
            let next = self.next.take().map(|words| Ok(Some(Parsed::Command(words))));
            match next.unwrap_or_else(|| self.parser.next(&mut self.input, LIMIT)) {
                Ok(Some(Parsed::Command(words))) => {
                    if self.awaits_table(&words, &view, cx) {
                        self.next = Some(words);
                        return;
                    } else if view.table.is_empty()
                        && !self.session.repeater.view().table.is_empty()
                    {
                        self.next = Some(words);
                        return self.handle_input(cx, piece, now);
                    }
                    match self.session.handle(&words, &view, now) {
                        true => piece.commands += 1,
                        false => self.next = Some(words),
                    }
                }
                Ok(Some(Parsed::TooLarge)) => self.session.handle_too_large(),
                Ok(Some(Parsed::SkippedWatch)) => self.session.break_watch(),
                Ok(Some(Parsed::Nothing)) => {}
                Ok(None) => return self.is_starved = true,
                Err(why) => self.session.close_with(error(&format!("ERR Protocol error: {why}"))),
            }
        }
    }

    /// Answers the rest of a pipeline with writes, which its library would otherwise send again.
    fn refuse_input(&mut self) {
        while !self.session.holds_a_write()
            && !self.session.is_closing
            && !self.has_too_many_replies()
        {
            let next = self.next.take().map(|words| Ok(Some(Parsed::Command(words))));
            match next.unwrap_or_else(|| self.parser.next(&mut self.input, LIMIT)) {
                Ok(Some(Parsed::Command(_) | Parsed::TooLarge)) => {
                    self.session.replies.answer(error(NOT_BEGUN))
                }
                Ok(Some(Parsed::SkippedWatch | Parsed::Nothing)) => {}
                Ok(None) | Err(_) => return self.is_starved = true,
            }
        }
    }

    /// Without the table, each command would have to go by itself.
    fn awaits_table(&mut self, words: &[Bytes], view: &View, cx: &mut Context) -> bool {
        if !view.table.is_empty() || ["auth", "hello"].iter().any(|it| is_option(&words[0], it)) {
            self.table_wait = None;
            return false;
        }
        let wait = self.table_wait.get_or_insert_with(|| {
            let (cluster, has_login) = (self.proxy.cluster.clone(), self.session.has_own_login);
            let is_denied =
                |view: &View| view.problem.iter().any(|it| it.kind == ErrorKind::PermissionDenied);
            let is_over =
                move |view: &View| !view.table.is_empty() || !has_login && is_denied(view);
            Box::pin(async move { _ = timeout(TABLE_TIMEOUT, cluster.wait_for(is_over)).await })
        });
        let is_over = wait.as_mut().poll(cx).is_ready();
        self.table_wait.take_if(|_| is_over).is_none()
    }

    fn note_hang_up(&mut self, now: Instant) -> io::Result<()> {
        // It may have been frozen within this very turn.
        self.hold = self.hold.max(self.proxy.pauses.hold(Instant::now()));
        self.last_wait = wait_before_hang_up(&self.socket)?;
        let replies = &self.session.replies;
        let has_given_up = self.is_owed() && now - self.read_at >= HAS_GIVEN_UP
            || self.session.holds_a_write() && self.may_resend(now);
        if has_given_up || self.has_waited_through_a_pause() {
            // It may have closed only its own half, and must learn why nothing has run.
            if !self.is_owed() && replies.unwritten().is_empty() {
                _ = self.socket.try_write(&error(PAUSED));
            }
            return Err(ErrorKind::UnexpectedEof.into());
        } else if self.may_resend(now) {
            self.session.may_hold_writes = false;
            let (fate, _) = self.fate.insert((Fate::default(), !self.has_waited_in_vain(now)));
            self.proxy.abandoned.add(std::mem::take(&mut self.session.recent), fate, now);
        }
        self.has_hung_up = true;
        self.session.repeater.stop_repeating();
        Ok(())
    }

    /// What has only now been read may have been sent long ago.
    fn has_waited_through_a_pause(&self) -> bool {
        let has_input = !self.input.is_empty() || self.next.is_some();
        let has_waited = |pause| pause == Pause::Long || self.last_wait >= HAS_WAITED;
        self.hold.is_some_and(has_waited) && (self.is_owed() || has_input)
    }

    fn is_owed(&self) -> bool {
        self.session.replies.owed() > 0 || self.session.holds_a_write()
    }

    /// Counts only those that are unanswered.
    fn has_write_as_old_as(&self, age: Duration, now: Instant) -> bool {
        self.session.oldest_write_at().is_some_and(|at| now - at >= age)
    }

    fn has_waited_in_vain(&self, now: Instant) -> bool {
        self.is_owed() && self.last_wait.max(now - self.read_at) >= HAS_WAITED
            || self.has_write_as_old_as(HAS_SEEN_AN_OUTAGE, now)
            || self.has_waited_through_a_pause()
    }

    fn may_resend(&self, now: Instant) -> bool {
        self.has_waited_in_vain(now) || self.has_write_as_old_as(HAS_WAITED, now)
    }

    fn take_events(&mut self, now: Instant) {
        let session = &mut self.session;
        while let Some(event) = session.repeater.next_event() {
            match event {
                Event::Reply(id, reply) => session.receive(id, &reply),
                Event::Push(push) => session.replies.push(&push),
                Event::Finished { key, was_answered } => {
                    session.plan.finish(key, was_answered, now);
                    // Its sends may yet take effect, and no later one may get ahead of them.
                    self.phase =
                        if self.has_hung_up && !was_answered { Phase::Ending } else { self.phase };
                }
                Event::TurnedAway => session.is_closing = true,
            }
        }
    }

    fn write(&mut self, cx: &mut Context, now: Instant) -> io::Result<()> {
        let replies = &mut self.session.replies;
        while !replies.unwritten().is_empty()
            && let Poll::Ready(count) =
                Pin::new(&mut self.socket).poll_write(cx, replies.unwritten())?
        {
            replies.note_written(count);
            self.written_at = now;
        }
        Ok(())
    }

    fn is_out_of_bounds(&mut self, cx: &mut Context) -> bool {
        let Proxy { counts, settings, .. } = &*self.proxy;
        let next_bytes = self.next.iter().flatten().map(|word| word.len() + size_of::<Bytes>());
        let input_bytes = self.input_bytes + self.parser.held_bytes() + next_bytes.sum::<usize>();
        let held_bytes = (input_bytes + self.session.held_bytes()).next_multiple_of(16 << 10);
        let earlier_bytes = std::mem::replace(&mut self.counted_bytes, held_bytes);
        if held_bytes != earlier_bytes {
            counts.buffer_bytes.fetch_add(held_bytes.wrapping_sub(earlier_bytes), Relaxed);
        }
        let is_too_large = held_bytes > earlier_bytes.max(SHARE_BYTES)
            && counts.buffer_bytes.load(Relaxed) > settings.memory_bytes;
        let unwritten_bytes = self.session.replies.unwritten().len();
        let is_stuck = self.is_stuck(cx);
        let misses_messages = self.session.repeater.is_subscribed()
            && (unwritten_bytes > MESSAGES_BYTES || self.reading() == Reading::Nothing);
        if is_too_large || is_stuck || misses_messages {
            let why =
                if is_too_large { "the proxy's memory is full" } else { "its client is too slow" };
            tracing::warn!(client = ?self.socket.peer_addr().ok(), held_bytes, "closing a connection: {why}");
            self.proxy.counts.dropped_connections.fetch_add(1, Relaxed);
            return true;
        }
        false
    }

    fn is_stuck(&mut self, cx: &mut Context) -> bool {
        let replies = &self.session.replies;
        let awaits_reading = !replies.unwritten().is_empty();
        let has_begun = !self.input.is_empty()
            || self.parser.held_bytes() > SHARE_BYTES
            || self.session.is_in_transaction();
        let awaits_input = self.is_starved && replies.owed() == 0 && has_begun;
        let is_at_end = self.has_hung_up && awaits_reading;
        if !is_at_end && (self.counted_bytes <= SHARE_BYTES || !awaits_reading && !awaits_input) {
            self.stuck = None;
            return false;
        }
        let new_timer = || Box::pin(sleep(STUCK_WITH_LITTLE_MEMORY_FOR));
        while self.stuck.get_or_insert_with(new_timer).as_mut().poll(cx).is_ready() {
            self.stuck = None;
            let idle = self.read_at.max(self.written_at).elapsed();
            let is_over_bound = is_at_end || self.has_too_many_replies();
            if idle >= STUCK_WITH_LITTLE_MEMORY_FOR && self.is_memory_short()
                || idle >= STUCK_FOR && is_over_bound
            {
                return true;
            }
        }
        false
    }

    fn end(&self) -> Option<End> {
        let replies = &self.session.replies;
        let is_between_calls =
            self.is_starved && self.input.is_empty() && !self.session.is_in_transaction();
        let takes_no_more = self.session.is_closing
            || self.has_hung_up && self.is_starved
            || self.phase > Phase::Stopping
            || self.phase == Phase::Stopping && is_between_calls;
        let is_answered = !self.is_owed() && replies.unwritten().is_empty();
        (takes_no_more && is_answered).then_some(End::Answered)
    }

    async fn close(mut self, end: End, reader: Reader) {
        let now = Instant::now();
        let has_waited = self.may_resend(now);
        let Session { replies, recent, repeater, .. } = &mut self.session;
        let in_doubt_until = repeater.abandon();
        // Its last replies have come so late that it may have given up as they came.
        let was_slow = recent.oldest_from(0).is_some_and(|at| self.written_at - at >= HAS_GIVEN_UP)
            && now - self.written_at < LAST_READ_WITHIN;
        // A socket that is closed with something unread answers with a reset.
        let is_broken = matches!(end, End::Broken)
            || self.has_hung_up && !matches!(self.socket.take_error(), Ok(None));
        let may_resend = match end {
            End::Dropped => true,
            End::Broken => has_waited || was_slow,
            End::Answered => was_slow && is_broken,
        };
        if may_resend || self.fate.is_some() {
            // Some libraries end every call with a reset, and would be refused for ever.
            if !has_waited && !matches!(end, End::Dropped) {
                recent.forget_refusals();
            }
            recent.retain(|id| in_doubt_until.is_some() || replies.is_answered(id));
            let (fate, may_be_half_closed) = self.fate.get_or_insert_default();
            self.proxy.abandoned.add(std::mem::take(recent), fate, now);
            *may_be_half_closed &= !may_resend && !is_broken;
        }
        // Only now may a hold end, and let the resends in.
        drop(reader);
        let Connection { proxy, mut socket, session, counted_bytes, fate, .. } = self;
        let (repeater, must_linger) = (session.repeater, now - self.written_at < LAST_READ_WITHIN);
        drop((session.plan, session.replies, self.input, self.parser));
        proxy.counts.buffer_bytes.fetch_sub(counted_bytes, Relaxed);
        let hang_up = async move {
            // To close with input unread would be a reset, which may destroy the last replies.
            let is_shut =
                matches!(end, End::Answered) && must_linger && socket.shutdown().await.is_ok();
            let mut sink = tokio::io::sink();
            let has_ended = is_shut
                && timeout(LAST_READ_WITHIN, tokio::io::copy(&mut socket, &mut sink))
                    .await
                    .is_ok_and(|it| it.is_ok());
            let Some((fate, may_be_half_closed)) = fate else { return };
            tokio::spawn(async move {
                if has_ended && may_be_half_closed {
                    sleep(RESET_WITHIN).await;
                    if matches!(socket.take_error(), Ok(None)) {
                        fate.note_answered();
                    }
                }
                drop(socket);
                sleep_until(in_doubt_until.unwrap_or(now)).await;
                drop(fate);
            });
        };
        tokio::join!(hang_up, repeater.wind_up());
    }
}
