//! PUBLISH or SPUBLISH by itself, which needs no shard.
//!
//! In a batch, a message must not go out ahead of a write that is left to the repeat, and must not
//! go out twice. So behind another command it is an [effect](crate::settling), and messages in a
//! row share one turn. Those that begin a batch are published by its first send alone, at no cost.
//! Only the message waits, and the commands behind it start at once.

use std::collections::VecDeque;
use std::ops::Range;

use onetrip_commands::Reply;
use onetrip_commands::published::Publication;
use onetrip_driver::{Error, Sent};
use tokio::sync::oneshot;

use super::admission::OUT_OF_TOUCH;
use super::batch::{SKIPPED, not_begun};
use super::state::{Handled, Session};
use crate::replies::{Purpose, invites_repeat};
use crate::settling::Claim;

/// Whether this send of a batch may publish a message.
#[derive(Clone, Copy)]
pub(super) enum Permission {
    Denied,
    Granted,
    /// The last [`Purpose::Turn`] ahead of the message will tell.
    ByTurn,
}

#[derive(Default)]
pub(super) struct MessageTurns {
    /// For each turn, in order: the tickets of its batch's earlier replies, and what tells it that
    /// they have all succeeded. That is dropped if one fails.
    waiting: VecDeque<(Range<u64>, oneshot::Sender<()>)>,
    /// What the last turn's messages answer, unless they may be published.
    refusal: Option<Reply>,
}

impl MessageTurns {
    pub fn note_turn(&mut self, reply: Reply) {
        self.refusal = Some(reply).filter(|reply| *reply != Reply::OK);
    }

    pub fn refusal(&self) -> Option<Reply> {
        self.refusal.clone()
    }

    /// Call as each of the connection's replies leaves, with what it answers.
    pub fn note_reply(&mut self, ticket: u64, answer: Option<&Reply>) {
        if answer.is_some_and(invites_repeat) {
            while self.waiting.pop_front_if(|(earlier, _)| earlier.contains(&ticket)).is_some() {}
        }
        if let Some((_, next)) = self.waiting.pop_front_if(|(earlier, _)| earlier.end == ticket + 1)
        {
            _ = next.send(());
        }
    }
}

impl Session {
    pub(super) fn publish_in_turn(&mut self, publication: Publication) -> Handled {
        self.send_round();
        let publication = Box::new(publication);
        let Some(batch) = &self.batch else {
            return self.queue_without_turn(publication);
        };
        let permission = match batch.last_message {
            _ if self.is_answered() => Permission::Denied,
            // It would overtake a message that has been refused, and that its client sends again.
            _ if batch.has_failed => return Err(not_begun()),
            Some((last, permission)) if last + 1 == batch.place => permission,
            _ if batch.place > 1 => self.claim_messages().map(|()| Permission::ByTurn)?,
            _ if batch.age.is_none() => Permission::Granted,
            _ => Permission::Denied,
        };
        self.batch.iter_mut().for_each(|it| it.last_message = Some((it.place, permission)));
        match permission {
            Permission::Granted => self.queue_without_turn(publication),
            Permission::ByTurn => self.queue_message(Purpose::PublishInTurn(publication)),
            Permission::Denied if self.is_answered() => self.answer(SKIPPED),
            Permission::Denied => self.answer(Reply::Int(0)),
        }
    }

    /// Competes for a turn while the earlier commands run, and passes it on if one of them fails.
    fn claim_messages(&mut self) -> Handled {
        let batch = self.batch.as_ref().expect("only called in a batch");
        let earlier = batch.ticket..self.replies.next_ticket();
        let sent = self.time_of_sending(false)?;
        // An earlier release has published all of a first send's messages, and taken no turn.
        let (place, may_have_run) = (self.place(sent), self.may_have_met_earlier_release());
        let claim =
            async move { if may_have_run { Ok(Claim::Lost(None)) } else { place.claim().await } };
        let (tell, all_have_succeeded) = oneshot::channel();
        match self.replies.is_empty() {
            true => _ = tell.send(()),
            false => self.message_turns.get_or_insert_default().waiting.push_back((earlier, tell)),
        }
        let signal = self.replies.expect_signal(Purpose::Turn, self.version);
        tokio::spawn(async move {
            signal.give_reply(&match claim.await {
                Ok(Claim::Won(turn)) => match all_have_succeeded.await {
                    Ok(()) => {
                        turn.spend();
                        Reply::OK
                    }
                    Err(_) => {
                        turn.pass_on().await;
                        not_begun()
                    }
                },
                Ok(Claim::Lost(_)) => Reply::Int(0),
                Err(error) => error,
            });
        });
        Ok(())
    }

    fn queue_without_turn(&mut self, publication: Box<Publication>) -> Handled {
        let sent = self.arrival_of_write()?;
        // A batch must know of the refusal before it goes on.
        self.shared.client.check_deadline(sent)?;
        if self.shared.services.pubsub.is_cut_off() {
            return Err(Error::TryAgain(OUT_OF_TOUCH).into());
        }
        self.queue_message(Purpose::Publish(publication, sent))
    }

    /// A late message could follow one that its sender has published elsewhere since.
    pub(super) fn publish_in_time(&mut self, publication: Publication, sent: Sent) -> Reply {
        let in_time = self.shared.client.check_deadline(sent);
        in_time.map_or_else(Reply::from, |()| self.publish(publication))
    }

    fn queue_message(&mut self, message: Purpose) -> Handled {
        if self.shared.services.pubsub.is_congested() {
            return self.after_room(|session| session.queue_message(message));
        }
        self.time_of_sending(true)?;
        self.replies.push_for(message, Reply::OK, self.version);
        Ok(())
    }
}
