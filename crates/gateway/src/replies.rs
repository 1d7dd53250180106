//! Keeps a connection's replies in the order of its commands, which complete in any order.

mod dropping;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Waker};
use std::time::Instant;

use bytes::Bytes;
use onetrip_commands::published::{self, Publication, Published};
use onetrip_commands::{Command, Reply, ScanPage};
use onetrip_driver::{COMMAND_OVERHEAD_BYTES, Pending, charged_bytes};
use onetrip_driver::{Completion, Error, Outcome, Path, Recipient, Sent, Uptime};
use onetrip_pacing::Wait;
use onetrip_protocol::prefetch::{prefetch, prefetch_at, prefetch_value};
use onetrip_services::{Handover, Sender, TopicKind};
use onetrip_transport::IoThread;
use parking_lot::Mutex;
use smallvec::SmallVec;

use self::dropping::{Dropping, KeptRead, dropped};
use crate::members::Members;
use crate::resp::Version;
use crate::scripts::Sha;

/// What to do with a reply when its turn comes.
pub enum Purpose {
    Answer,
    /// Its items answer this command of a batch, and some of the following ones.
    Group(Box<Members>),
    /// It answers one of a batch's reads that share a tag and have no token. The flag is set once
    /// one of them has failed, since its repeat could see a later state than those behind it.
    OrderedRead(Arc<AtomicBool>),
    /// The bulk string is a part of an answer that is in the Redis protocol already.
    Encoded,
    /// One key of a WATCH, the `last` of which answers it. `round` tells if it has since been
    /// unwatched.
    Mark {
        key: Bytes,
        round: u64,
        last: bool,
    },
    /// It answers the SCRIPT LOAD of this script.
    Loaded(Sha),
    /// A [`Signal`] says that this answer may be given, or else only that later ones may.
    Withheld(Option<Box<Reply>>),
    /// It answers a batch's block. The items at these positions are to count a message's receivers.
    Counted(Vec<usize>),
    /// These messages go out before it. It answers a command of a batch's group, or one that has
    /// published more than a turn had time for.
    Member(Vec<Published>),
    /// It answers a blocking pop, which must hear whether it has been written.
    Popped(Handover),
    /// Its command has changed subscriptions.
    Confirm(Box<Confirmation>),
    /// The message is to be published, and the number of its receivers answered, unless it is
    /// past its deadline by then.
    Publish(Box<Publication>, Sent),
    /// A [`Signal`] says OK if a batch's next messages may go out under this turn. Otherwise it
    /// gives their error, or the last place that another send has published.
    Turn(tokio::sync::oneshot::Receiver<crate::settling::Turn>),
    /// It is one of those messages, with its place, and whether it ends its batch.
    PublishInTurn(Box<Publication>, usize, bool),
    /// It answers a BATCH that was sent after that time. The messages behind it are this sender's.
    From(Sender, Uptime),
}

/// Ends the wait of [`Replies::expect_signal`].
pub struct Signal(Arc<dyn Recipient>, u64);

impl Signal {
    pub fn give(self) {
        self.give_reply(&Reply::OK);
    }

    pub fn give_reply(self, reply: &Reply) {
        self.0.complete(self.1, Ok(Completion { reply: reply.encode(), path: Path::Fast }));
    }
}

/// Wakes the connection, from any thread.
pub struct Alarm(Arc<Inbox>);

impl Alarm {
    pub fn ring(&self) {
        let waker = self.0.state.lock().as_mut().and_then(|(_, waker)| waker.take());
        waker.into_iter().for_each(|waker| self.0.thread.wake(waker));
    }
}

pub struct Confirmation {
    pub kind: TopicKind,
    /// Otherwise the subscriptions have ended.
    pub is_on: bool,
    /// Each name, with the number of subscriptions that there were afterwards.
    pub changes: Vec<(Option<Bytes>, usize)>,
}

impl Purpose {
    fn held_bytes(&self) -> usize {
        match self {
            Purpose::Group(members) => members.held_bytes(),
            Purpose::Confirm(confirmation) => {
                let names = confirmation.changes.iter().filter_map(|(name, _)| name.as_ref());
                size_of_val(&confirmation.changes[..]) + names.map(Bytes::len).sum::<usize>()
            }
            Purpose::Publish(publication, _) | Purpose::PublishInTurn(publication, ..) => {
                publication.bytes()
            }
            Purpose::Member(published) => published.iter().map(|it| it.publication.bytes()).sum(),
            _ => 0,
        }
    }
}

/// The places that a connection keeps when it has no use for them.
const SPARE_SLOTS: usize = 16;
/// One reply in this many is timed for [`Wait::Order`].
const TIMED_EVERY: u64 = 61;

enum State {
    /// A short command can ask for a long reply, so it is expected to grow by this much.
    UnderWay { expected_bytes: usize },
    /// Still encoded, since a decoded reply can take thirty times the memory.
    Arrived(Outcome),
    /// The gateway's own reply.
    Made(Reply),
    /// See [`dropping`]. Its reply had this size.
    Dropped { expected_bytes: usize },
}

struct Slot {
    state: State,
    purpose: Purpose,
    /// As of the command: a HELLO further down the pipeline must not change it.
    version: Version,
    /// The memory of the command while it is under way, and then of its reply.
    bytes: usize,
    may_write: bool,
    /// Its command, if that is a read which may be sent again.
    read: Option<KeptRead>,
    /// Its reply is dropped, or will be as it comes.
    is_unwanted: bool,
    /// When its outcome came, if it is timed.
    arrived: Option<Instant>,
    /// Set from when its command is sent [late](crate::deadlines::Standing) until its outcome.
    due: Option<Uptime>,
}

impl Slot {
    fn is_awaited(&self) -> bool {
        matches!(self.state, State::UnderWay { .. } | State::Dropped { .. })
    }

    fn fail(&mut self, why: &'static str) {
        let error = if self.may_write { Error::Unknown(why) } else { Error::TryAgain(why) };
        (self.state, self.due) = (State::Arrived(Err(error)), None);
    }
}

pub struct Replies {
    slots: VecDeque<Slot>,
    first_ticket: u64,
    /// The outcomes of earlier tickets come too late. See [`Replies::give_up`].
    first_awaited: u64,
    bytes: usize,
    /// The sum over the commands that are under way. It holds further ones back, but is no memory.
    expected_bytes: usize,
    /// A running mean of the replies' sizes.
    usual_bytes: usize,
    dropping: Dropping,
    inbox: Arc<Inbox>,
}

/// Each with its ticket. The few of a usual turn lie in the inbox itself, and are fetched with it.
type Outcomes = SmallVec<[(u64, Outcome); 4]>;

/// Where the client leaves outcomes, from any thread.
struct Inbox {
    /// `None` once the connection has ended. Its commands still run, and keep the inbox alive, but
    /// no budget would count their replies.
    state: Mutex<Option<(Outcomes, Option<Waker>)>>,
    thread: IoThread,
}

impl Recipient for Inbox {
    fn complete(&self, ticket: u64, outcome: Outcome) {
        let waker = {
            let Some((outcomes, waker)) = &mut *self.state.lock() else { return };
            outcomes.push((ticket, outcome));
            waker.take()
        };
        if let Some(waker) = waker {
            self.thread.wake(waker);
        }
    }
}

impl Replies {
    pub fn new(thread: IoThread) -> Replies {
        let inbox = Arc::new(Inbox { state: Mutex::new(Some(Default::default())), thread });
        Replies {
            slots: VecDeque::new(),
            first_ticket: 0,
            first_awaited: 0,
            bytes: 0,
            expected_bytes: 0,
            usual_bytes: 0,
            dropping: Dropping::default(),
            inbox,
        }
    }

    /// Starts to fetch the memory that a turn uses: the inbox, and both ends of the queue.
    pub fn prefetch(&self) {
        prefetch_value(&*self.inbox);
        self.slots.iter().take(3).for_each(prefetch_value);
        if let Some(last) = self.slots.back() {
            prefetch_at(std::ptr::from_ref(last).wrapping_add(1).cast(), 2 * size_of::<Slot>());
        }
    }

    pub fn push(&mut self, reply: Reply, version: Version) {
        self.push_for(Purpose::Answer, reply, version);
    }

    pub fn push_for(&mut self, purpose: Purpose, reply: Reply, version: Version) {
        let bytes = reply.memory_bytes();
        self.push_slot(State::Made(reply), purpose, version, bytes);
    }

    /// Replaces the `index`th reply that is waiting, which has only held the place.
    pub fn put_at(&mut self, index: usize, purpose: Purpose, reply: Reply) {
        self.push_for(purpose, reply, self.slots[index].version);
        self.move_last_to(index);
    }

    /// As [`Replies::expect`], at the place that the `index`th reply has held.
    pub fn expect_at(
        &mut self,
        index: usize,
        purpose: Purpose,
        command: &Command,
    ) -> (Arc<dyn Recipient>, u64) {
        let (recipient, _) = self.expect(purpose, self.slots[index].version, command);
        self.move_last_to(index);
        (recipient, self.first_ticket + index as u64)
    }

    /// Holds the place of the reply that was just popped again.
    pub fn unpop(&mut self, version: Version) {
        self.push(Reply::Nil, version);
        self.slots.rotate_right(1);
        self.first_ticket -= 1;
    }

    fn move_last_to(&mut self, index: usize) {
        self.bytes -= self.slots.swap_remove_back(index).expect("the place is held").bytes;
    }

    /// Holds a place for the outcome that will be given to this recipient with this ticket.
    pub fn expect(
        &mut self,
        purpose: Purpose,
        version: Version,
        command: &Command,
    ) -> (Arc<dyn Recipient>, u64) {
        let bytes = command.program.len() + COMMAND_OVERHEAD_BYTES;
        // The client charges for the keys too, so they must hold further commands back.
        let key_bytes = charged_bytes(command) - bytes;
        let expected_bytes = match purpose {
            Purpose::Answer | Purpose::Group(_) | Purpose::OrderedRead(_) => {
                self.usual_bytes.saturating_sub(bytes).max(key_bytes)
            }
            _ => key_bytes,
        };
        self.expected_bytes += expected_bytes;
        let state = State::UnderWay { expected_bytes };
        self.push_slot(state, purpose, version, bytes).may_write = !command.read_only;
        (self.inbox.clone(), self.first_ticket + self.slots.len() as u64 - 1)
    }

    /// As [`Replies::expect`], for an outcome that only says that the reply may be given.
    pub fn expect_signal(&mut self, purpose: Purpose, version: Version) -> Signal {
        let state = State::UnderWay { expected_bytes: 0 };
        self.push_slot(state, purpose, version, 0);
        Signal(self.inbox.clone(), self.next_ticket() - 1)
    }

    /// The commands of all earlier tickets have been answered.
    pub fn first_ticket(&self) -> u64 {
        self.first_ticket
    }

    pub fn next_ticket(&self) -> u64 {
        self.first_ticket + self.slots.len() as u64
    }

    /// Those of the group whose reply is to have this ticket.
    pub fn members_at(&self, ticket: u64) -> Option<&Members> {
        match &self.slots[(ticket - self.first_ticket) as usize].purpose {
            Purpose::Group(members) => Some(members),
            _ => None,
        }
    }

    pub fn alarm(&self) -> Alarm {
        Alarm(self.inbox.clone())
    }

    pub fn thread(&self) -> &IoThread {
        &self.inbox.thread
    }

    /// Takes what the command has published whose reply is to be popped next.
    pub fn take_published(&mut self) -> Vec<Published> {
        match self.slots.front_mut().map(|slot| &mut slot.state) {
            Some(State::Arrived(Ok(completion))) => published::detach(&mut completion.reply),
            _ => Vec::new(),
        }
    }

    fn push_slot(
        &mut self,
        state: State,
        purpose: Purpose,
        version: Version,
        bytes: usize,
    ) -> &mut Slot {
        self.bytes += bytes + purpose.held_bytes();
        self.slots.push_back_mut(Slot {
            state,
            purpose,
            version,
            bytes,
            may_write: false,
            read: None,
            is_unwanted: false,
            arrived: None,
            due: None,
        })
    }

    /// Puts the outcomes that have arrived in their places, and asks to be woken for more.
    pub fn collect(&mut self, cx: &Context) {
        let mut arrived = Outcomes::new();
        if let Some((outcomes, waker)) = &mut *self.inbox.state.lock() {
            std::mem::swap(outcomes, &mut arrived);
            waker.get_or_insert_with(|| cx.waker().clone());
        }
        for (ticket, outcome) in arrived.into_iter().filter(|it| it.0 >= self.first_awaited) {
            outcome.iter().for_each(|completion| prefetch(&completion.reply));
            let slot = &mut self.slots[(ticket - self.first_ticket) as usize];
            (slot.arrived, slot.due) =
                (ticket.is_multiple_of(TIMED_EVERY).then(Instant::now), None);
            let bytes = outcome.as_ref().map_or(0, |completion| completion.reply.len());
            if outcome.is_ok() {
                self.usual_bytes = (7 * self.usual_bytes + bytes) / 8;
            }
            let (state, bytes) = match slot.is_unwanted {
                true => (dropped(bytes, self.usual_bytes), 0),
                false => (State::Arrived(outcome), bytes),
            };
            self.bytes = self.bytes - std::mem::replace(&mut slot.bytes, bytes) + bytes;
            let before = std::mem::replace(&mut slot.state, state);
            self.dropping.has_candidate |= slot.long_reply_bytes().is_some();
            self.dropping.has_refusal |= slot.is_refused_as_long();
            if let State::UnderWay { expected_bytes, .. } = before {
                self.expected_bytes -= expected_bytes;
            }
        }
    }

    /// Fails the commands that are still under way. The writes among them may yet be applied.
    pub fn give_up(&mut self, cx: &Context, why: &'static str) {
        self.collect(cx);
        for slot in &mut self.slots {
            if slot.is_awaited() {
                slot.fail(why);
            }
        }
        (self.expected_bytes, self.dropping) = (0, Dropping::default());
        self.first_awaited = self.first_ticket + self.slots.len() as u64;
    }

    pub fn set_due(&mut self, ticket: u64, due: Uptime) {
        self.slots[(ticket - self.first_ticket) as usize].due = Some(due);
    }

    /// That of the next reply's command, and whether it may write.
    pub fn next_due(&self) -> Option<(Uptime, bool)> {
        self.slots.front().and_then(|slot| Some((slot.due?, slot.may_write)))
    }

    /// Fails that command. Its ticket must not be used for another.
    pub fn give_up_next(&mut self, why: &'static str) {
        let slot = &mut self.slots[0];
        let State::UnderWay { expected_bytes } = slot.state else { unreachable!("it was due") };
        self.expected_bytes -= expected_bytes;
        self.dropping.count -= usize::from(std::mem::take(&mut slot.is_unwanted));
        // It must not be read again, or its first outcome would pass for that.
        self.bytes -= slot.read.take().as_ref().map_or(0, KeptRead::bytes);
        slot.fail(why);
        self.first_awaited = self.first_ticket + 1;
    }

    /// Whether the newest reply has at least this ticket, is the gateway's own, and no refusal.
    pub fn has_own_answer_from(&self, ticket: u64) -> bool {
        let is_answer = |slot: &Slot| matches!(&slot.state, State::Made(it) if !invites_repeat(it));
        self.next_ticket() > ticket && self.slots.back().is_some_and(is_answer)
    }

    /// Whether the reply that is to be popped next has come from a shard.
    pub fn is_next_of_shard(&self) -> bool {
        self.slots.front().is_some_and(|slot| {
            let is_signal = matches!(
                slot.purpose,
                Purpose::Confirm(_) | Purpose::Withheld(_) | Purpose::Turn(_)
            );
            matches!(slot.state, State::Arrived(Ok(_))) && !is_signal
        })
    }

    /// Whether it has come, and brings messages to publish.
    pub fn does_next_publish(&self) -> bool {
        self.slots.front().is_some_and(|slot| match (&slot.purpose, &slot.state) {
            (Purpose::Publish(..) | Purpose::PublishInTurn(..), _) => true,
            (Purpose::Member(published), _) => !published.is_empty(),
            (_, State::Arrived(Ok(completion))) => published::are_in(&completion.reply),
            _ => false,
        })
    }

    /// Replaces that reply by the error that its command would have got without it.
    pub fn withhold_next(&mut self, why: &'static str) {
        self.slots[0].fail(why);
    }

    /// The oldest reply, if it has come.
    pub fn pop(&mut self) -> Option<(Reply, Purpose, Version)> {
        let slot = self.slots.pop_front_if(|slot| !slot.is_awaited())?;
        self.first_ticket += 1;
        slot.arrived.inspect(|arrived| Wait::Order.record(arrived.elapsed()));
        self.bytes -= slot.bytes + slot.purpose.held_bytes();
        self.bytes -= slot.read.as_ref().map_or(0, KeptRead::bytes);
        if self.slots.capacity() > SPARE_SLOTS.max(4 * self.slots.len()) {
            self.slots.shrink_to(SPARE_SLOTS.max(2 * self.slots.len()));
        }
        let reply = match slot.state {
            State::UnderWay { .. } | State::Dropped { .. } => unreachable!("it was not taken"),
            State::Arrived(Ok(completion)) if matches!(slot.purpose, Purpose::Answer) => {
                slot.version.reply_of_shard(completion.reply)
            }
            State::Arrived(outcome) => reply_of(outcome),
            State::Made(reply) => reply,
        };
        Some((reply, slot.purpose, slot.version))
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn held_bytes(&self) -> usize {
        self.bytes + self.slots.len() * size_of::<Slot>()
    }

    /// The size of the commands that are under way, and of the replies that have come.
    pub fn taken_bytes(&self) -> usize {
        self.bytes
    }

    /// The size that the replies are likely to have once all have come.
    pub fn likely_bytes(&self) -> usize {
        self.bytes + self.expected_bytes
    }
}

impl Drop for Replies {
    fn drop(&mut self) {
        *self.inbox.state.lock() = None;
    }
}

pub fn reply_of(outcome: Outcome) -> Reply {
    match outcome {
        Ok(completion) => Reply::decode(&completion.reply),
        Err(error) => error.into(),
    }
}

pub fn is_try_again(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.starts_with("TRYAGAIN "))
}

pub fn invites_repeat(reply: &Reply) -> bool {
    is_try_again(reply) || matches!(reply, Reply::Error(text) if text.starts_with("UNKNOWN "))
}

pub async fn page(asked: Pending) -> Result<ScanPage, Reply> {
    ScanPage::from_reply(reply_of(asked.await))
}

#[cfg(test)]
mod tests {
    use onetrip_transport::IoPool;

    use super::*;

    fn parse(words: &[impl AsRef<[u8]>]) -> Command {
        Command::parse(words, Default::default()).unwrap()
    }

    fn expect(replies: &mut Replies) -> impl FnOnce(Outcome) + use<> {
        let (recipient, ticket) =
            replies.expect(Purpose::Answer, Version::Resp2, &parse(&["INCR", "k"]));
        move |outcome| recipient.complete(ticket, outcome)
    }

    fn collect(replies: &mut Replies) {
        replies.collect(&Context::from_waker(Waker::noop()));
    }

    #[tokio::test]
    async fn a_waiting_reply_takes_no_more_memory_than_it_is_charged() {
        let mut replies = Replies::new(IoPool::current().pick().clone());
        let nils = Reply::Array(vec![Reply::Nil; 10_000]);
        let _unanswered = expect(&mut replies);
        expect(&mut replies)(Ok(Completion { reply: nils.encode(), path: Path::Fast }));
        replies.push(nils, Version::Resp2);
        collect(&mut replies);
        let memory_bytes = replies.slots.iter().map(|slot| match &slot.state {
            State::Arrived(Ok(completion)) => completion.reply.len(),
            State::Made(Reply::Array(items)) => size_of_val(&items[..]),
            _ => 0,
        });
        let charged_bytes = replies.held_bytes();
        assert!((charged_bytes - 1000..=charged_bytes).contains(&memory_bytes.sum()));
    }

    /// Otherwise a connection's half of the client's room could be all of it.
    #[tokio::test]
    async fn a_command_of_many_keys_holds_back_as_much_as_its_request_takes() {
        for width in [4, 100, 1000] {
            let mut replies = Replies::new(IoPool::current().pick().clone());
            let keys = (0..1000).map(|key| format!("{key:0width$}"));
            let command = parse(&Vec::from_iter(["DEL".into()].into_iter().chain(keys)));
            replies.expect(Purpose::Answer, Version::Resp2, &command);
            assert!(replies.likely_bytes() >= onetrip_protocol::codec::encode(&command).len());
        }
    }

    #[tokio::test]
    async fn giving_up_keeps_what_has_arrived_and_leaves_only_writes_in_doubt() {
        let mut replies = Replies::new(IoPool::current().pick().clone());
        let done = |n| Ok(Completion { reply: Reply::Int(n).encode(), path: Path::Fast });
        let write = expect(&mut replies);
        let (reader, read) = replies.expect(Purpose::Answer, Version::Resp2, &parse(&["GET", "k"]));
        expect(&mut replies)(done(1));
        replies.give_up(&Context::from_waker(Waker::noop()), "stop");
        assert_eq!(replies.pop().unwrap().0, Reply::error("UNKNOWN stop"));
        write(done(2));
        reader.complete(read, done(3));
        expect(&mut replies)(done(4));
        collect(&mut replies);
        let rest = Vec::from_iter(std::iter::from_fn(|| Some(replies.pop()?.0)));
        assert_eq!(rest, [Reply::error("TRYAGAIN stop"), Reply::Int(1), Reply::Int(4)]);
        assert_eq!(replies.likely_bytes(), 0);
    }

    #[tokio::test]
    async fn even_a_connections_first_read_is_sent_again_if_its_reply_finds_no_room() {
        let (mut replies, read) = (Replies::new(IoPool::current().pick().clone()), ["GET", "k"]);
        let (recipient, ticket) = replies.expect(Purpose::Answer, Version::Resp2, &parse(&read));
        replies.note_read(ticket, &parse(&read));
        let refusal = Error::TryAgain(onetrip_protocol::client::TOO_MANY_LONG_READS);
        recipient.complete(ticket, Err(refusal));
        collect(&mut replies);
        replies.drop_beyond(usize::MAX, &Reply::Nil, false);
        assert!(replies.pop().is_none());
        assert_eq!(replies.take_dropped(usize::MAX).len(), 1);
    }

    #[tokio::test]
    async fn a_pipeline_that_has_been_answered_leaves_no_long_queue() {
        let mut replies = Replies::new(IoPool::current().pick().clone());
        (0..5000).for_each(|_| expect(&mut replies)(Err(Error::TryAgain("busy"))));
        collect(&mut replies);
        while replies.pop().is_some() {}
        let inbox = replies.inbox.state.lock().as_ref().unwrap().0.capacity();
        assert!(replies.slots.capacity() + inbox <= 2 * SPARE_SLOTS);
    }
}
