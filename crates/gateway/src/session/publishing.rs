//! PUBLISH or SPUBLISH by itself, which needs no shard.
//!
//! In a batch, a message must not go out ahead of a write that is left to the repeat, and must not
//! go out twice. So behind another command it is an [effect](crate::settling), and messages in a
//! row share one turn. Those that begin a batch are published by its first send alone, at no cost.

use onetrip_commands::Reply;
use onetrip_commands::published::Publication;

use super::batch::SKIPPED;
use super::state::{Handled, Session};
use crate::replies::Purpose;
use crate::settling::{Claim, Place};

/// Under version 0.4, this is settled if the batch's first send takes turns.
const TAKES_TURNS: &str = "takes turns";

impl Session {
    pub(super) fn publish_in_turn(&mut self, publication: Publication) -> Handled {
        self.send_round();
        let Some(batch) = &self.batch else { return self.queue_message(publication) };
        let may_publish = match batch.last_message {
            _ if self.is_answered() => false,
            Some((last, may_publish)) if last + 1 == batch.place => may_publish,
            _ if batch.place > 1 => return self.claim_messages(publication),
            _ => batch.age.is_none(),
        };
        self.publish_in_batch(publication, may_publish)
    }

    fn claim_messages(&mut self, first: Publication) -> Handled {
        let sent = self.time_of_sending(false)?;
        let (place, may_have_met_0_4) = (self.place(sent), self.may_have_met_0_4());
        let must_say_so = !self.is_under_0_5() && !may_have_met_0_4;
        let claim = async move {
            // Release 0.4.0 publishes all of a first send's messages, and none of a repeat's.
            let header = Place { number: 0, ..place.clone() };
            if must_say_so {
                header.settle(TAKES_TURNS, Reply::OK).await?;
            } else if may_have_met_0_4 && !header.is_settled(TAKES_TURNS).await? {
                return Ok(Claim::Lost(None));
            }
            place.claim().await
        };
        self.after_earlier(claim, |session, claim| match claim? {
            Claim::Won(turn) => {
                turn.spend();
                session.publish_in_batch(first, true)
            }
            Claim::Lost(_) => session.publish_in_batch(first, false),
        })
    }

    fn publish_in_batch(&mut self, publication: Publication, may_publish: bool) -> Handled {
        let batch = self.batch.as_mut().expect("only called in a batch");
        batch.last_message = Some((batch.place, may_publish));
        match may_publish {
            true => self.queue_message(publication),
            false => self.answer(if self.is_answered() { SKIPPED } else { Reply::Int(0) }),
        }
    }

    fn queue_message(&mut self, publication: Publication) -> Handled {
        if self.shared.services.pubsub.is_congested() {
            return self.after_room(|session| session.queue_message(publication));
        }
        self.time_of_sending(true)?;
        self.replies.push_for(Purpose::Publish(Box::new(publication)), Reply::OK, self.version);
        Ok(())
    }
}
