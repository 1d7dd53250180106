//! BLPOP and its kin, and reads that wait for streams, outside a block. As in Redis, the connection
//! starts nothing else meanwhile.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use onetrip_commands::blocking::BlockingPop;
use onetrip_commands::stream_reads::BlockingRead;
use onetrip_commands::{Key, Once, Op, Reply};
use onetrip_driver::{Error, Uptime};
use onetrip_services::{Handover, PopEvent, PopRequest, PopToken, ReadRequest};
use tokio::sync::{mpsc, oneshot};

use super::admission::{OUT_OF_TOUCH, wait_for_lease};
use super::batch::SKIPPED;
use super::state::{Handled, Session};
use crate::budget::Permit;
use crate::replies::Purpose;
use crate::resp::{self, Version};

/// A connection's latest blocking pop.
#[derive(Default)]
pub(super) struct Popping {
    is_under_way: bool,
    /// What it is charged meanwhile.
    permit: Option<Permit>,
    /// Set once its first try has found nothing. It takes a reason to end the wait.
    ending: Option<oneshot::Sender<&'static str>>,
    /// The token of its batch, and the flag that says that the client has given that batch up.
    batch: Option<(Bytes, Arc<AtomicBool>)>,
    read: Option<ReadOfBatch>,
    /// Those of a read of streams.
    read_keys: Vec<Key>,
    /// Set once it has had an answer that is no refusal.
    pub answered_at: Option<Uptime>,
}

/// What a connection keeps for the repeat of a batch's read of streams.
struct ReadOfBatch {
    token: Bytes,
    /// See [`ReadRequest::ids`].
    ids: Arc<OnceLock<Reply>>,
    /// When this connection first began it.
    began: OnceLock<Uptime>,
}

impl Popping {
    /// A client gives a batch up by ending its `input` with QUIT and the batch's token.
    pub fn note_last_input(&self, input: &[u8]) {
        let Some((token, is_given_up)) = &self.batch else { return };
        let (words, mut quit) = (vec![Reply::bulk("QUIT"), Reply::bulk(token)], Vec::new());
        resp::encode(&Reply::Array(words), Version::Resp2, &mut quit);
        is_given_up.store(input.ends_with(&quit), SeqCst);
    }
}

fn has_element(reply: &Reply) -> bool {
    matches!(reply, Reply::Array(_) | Reply::Bulk(_) | Reply::Keyed(_))
}

impl Session {
    /// Says whether its batch has an earlier command that may wait.
    fn note_wait(&mut self) -> bool {
        self.batch.as_mut().is_some_and(|batch| std::mem::replace(&mut batch.has_pop, true))
    }

    pub(super) fn pop_or_wait(&mut self, op: Op, once: Option<Once>) -> Handled {
        self.send_round();
        let follows_a_pop = self.note_wait();
        let mut popping = Box::<Popping>::default();
        let mut token = once.map_or(PopToken::Drawn, PopToken::OfApplication);
        if let Some(batch) = &self.batch {
            let Some(place) = batch.unanswered_place() else { return self.answer(SKIPPED) };
            if let PopToken::Drawn = token {
                let once = self.token_for(std::slice::from_ref(&op), place).expect("it writes");
                let (_, is_given_up) = popping.batch.insert((batch.token.clone(), Arc::default()));
                token = PopToken::OfBatch(once, is_given_up.clone());
            }
        }
        let batch_age = self.batch.as_ref().map(|batch| batch.age.unwrap_or_default());
        let (pop, arrived_after) = (BlockingPop::new(op)?, self.arrived_after);
        self.after_earlier(async {}, move |session, ()| {
            session.arrived_after = arrived_after;
            let sent = session.time_of_sending(false)?;
            let permit =
                session.shared.budget.admit_waiter(session.account(), pop.sources().count())?;
            popping.permit = Some(permit);
            let request = PopRequest { pop, token, sent, batch_age, follows_a_pop };
            let events = session.shared.services.waiters.pop(request)?;
            session.popping.insert(popping).is_under_way = true;
            session.follow_pop(events)
        })
    }

    pub(super) fn read_or_wait(&mut self, op: Op, once: Option<Once>) -> Handled {
        self.send_round();
        let follows_a_wait = self.note_wait();
        let (mut token, mut repeats_share) = (once.clone(), once);
        let mut popping = Box::<Popping>::default();
        if let Some(batch) = &self.batch {
            let Some(place) = batch.unanswered_place() else { return self.answer(SKIPPED) };
            token = token.or_else(|| self.token_for(std::slice::from_ref(&op), place));
            let own = self.once_at(&batch.token, place);
            // A read-only user must not be able to leave a note under a writer's token.
            let of_reader = || self.once_at(&[b"\0reader", &batch.token[..]].concat(), place);
            let shared = if self.may_write() { own.clone() } else { of_reader() };
            repeats_share = token.clone().or(Some(shared));
            let earlier = self.popping.as_mut().and_then(|it| it.read.take());
            let (ids, began) = Default::default();
            let new = ReadOfBatch { token: own.token, ids, began };
            popping.read = Some(earlier.filter(|it| it.token == new.token).unwrap_or(new));
        }
        let (writes, arrived_after) = (op.writes() || token.is_some(), self.arrived_after);
        self.check_token(token.is_some() || !writes)?;
        self.writes_outside_stream = true;
        let age = self.batch.as_ref().and_then(|batch| batch.age);
        let read = BlockingRead::new(op)?;
        let ids = popping.read.as_ref().map(|it| it.ids.clone()).unwrap_or_default();
        self.after_earlier(async {}, move |session, ()| {
            session.arrived_after = arrived_after;
            let (sent, client) = (session.time_of_sending(!writes)?, session.client_of_user());
            // An earlier command may have waited for most of the batch's age.
            let batch_age = popping.read.as_ref().map(|it| match follows_a_wait {
                true => it.began.get_or_init(Uptime::now).elapsed(),
                false => age.unwrap_or_default(),
            });
            popping.read_keys = read.keys.clone();
            let request = ReadRequest { read, token, repeats_share, ids, client, sent, batch_age };
            let events = session.shared.services.readers.read(request)?;
            session.popping.insert(popping).is_under_way = true;
            session.follow_pop(events)
        })
    }

    /// `GIVEUP token pop...`, for a pop that was the only command of the batch with that token.
    pub(super) fn give_up_pop(&mut self, mut args: Vec<Bytes>) -> Handled {
        let once = self.once_at(&args.remove(0), 1);
        let op = Op::parse(args)?;
        // What a group has delivered stays pending, so there is nothing to put back.
        if op.reads_streams() {
            return self.answer(Reply::OK);
        }
        let op = Some(op).filter(Op::blocks).ok_or_else(|| {
            Reply::error("ERR GIVEUP takes a batch's token, and then that batch's blocking pop")
        })?;
        let (pop, sent) = (BlockingPop::new(op)?, self.arrival_of_write()?);
        let waiters = self.shared.services.waiters.clone();
        self.answer_in_turn(async move { waiters.give_up(&pop, &once, sent).await })
    }

    /// The connection has just found its client to be there whenever this takes an event.
    fn follow_pop(&mut self, mut events: mpsc::UnboundedReceiver<PopEvent>) -> Handled {
        let shared = self.shared.clone();
        let next = async move {
            let event = events.recv().await.expect("every pop is answered");
            if matches!(&event, PopEvent::Ends(Ok(reply), _) if has_element(reply)) {
                wait_for_lease(shared).await;
            }
            (events, event)
        };
        self.after(next, |session, (events, event)| {
            let may_get_data = session.may_get_data();
            let popping = session.popping.as_mut().expect("it was begun");
            match event {
                PopEvent::Waits(ending) => popping.ending = Some(ending),
                PopEvent::Asks(consent) if may_get_data => _ = consent.send(()),
                PopEvent::Asks(_) => {}
                PopEvent::Ends(answer, handover) => {
                    (popping.is_under_way, popping.ending, popping.permit) = (false, None, None);
                    popping.answered_at = answer.is_ok().then_some(session.now);
                    return session.answer_pop(answer.unwrap_or_else(Reply::from), handover);
                }
            }
            session.follow_pop(events)
        })
    }

    fn answer_pop(&mut self, reply: Reply, handover: Handover) -> Handled {
        if reply.is_error() {
            handover.complete();
            return Err(reply);
        }
        if has_element(&reply) && !self.may_get_data() {
            return Err(Error::Unknown(OUT_OF_TOUCH).into());
        }
        let reply = self.version.reply_of_shard(reply.encode());
        self.replies.push_for(Purpose::Popped(handover), reply, self.version);
        if let (Some(caching), Some(popping)) = (&mut self.caching, &self.popping) {
            caching.note_blocking_read(&popping.read_keys);
        }
        Ok(())
    }

    /// Whether a pop is under way. Its connection must then watch for the client to leave.
    pub fn is_popping(&self) -> bool {
        self.popping.as_ref().is_some_and(|it| it.is_under_way) && self.suspended.is_some()
    }

    /// Whether that pop waits for an element.
    pub fn is_blocked(&self) -> bool {
        self.popping.as_ref().is_some_and(|popping| popping.ending.is_some())
    }

    /// Has the pop that waits answered with an error, unless it has an element already.
    pub fn end_wait(&mut self, why: &'static str) {
        if let Some(ending) = self.popping.as_mut().and_then(|popping| popping.ending.take()) {
            _ = ending.send(why);
        }
    }
}
