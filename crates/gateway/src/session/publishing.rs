//! PUBLISH or SPUBLISH by itself, which needs no shard.
//!
//! In a batch, a message must not go out ahead of a write that is left to the repeat, and must not
//! go out twice. So behind another command it is an [effect](crate::settling), and messages in a
//! row share one turn. Those that begin a batch are published by its first send alone, at no cost.
//! Only the message waits, and the commands behind it start at once.
//!
//! The send that has a turn reports how far it has published. Others answer 0 only by that.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use onetrip_commands::Reply;
use onetrip_commands::published::{Publication, Published};
use onetrip_driver::{Error, Sent};
use tokio::sync::oneshot;

use super::admission::OUT_OF_TOUCH;
use super::batch::SKIPPED;
use super::state::{Handled, Session};
use crate::replies::{Purpose, invites_repeat};
use crate::settling::{Claim, Place, Turn, WAIT_FOR_REPORT};

/// It must not invite a repeat, which would learn no more. Clients turn it into an UNKNOWN.
const IN_DOUBT: &str = "ERR an earlier send of this batch may have published this message";
const ASK_FOR_REPORT_EVERY: Duration = Duration::from_millis(100);

/// Messages that follow each other in a batch.
pub(super) struct Row {
    /// The place and the words of the first, which name their turn.
    first: (usize, Arc<[Bytes]>),
    last_place: usize,
    /// `None` while the client has all their replies.
    permission: Option<Permission>,
}

/// Whether this send of a batch may publish a row.
#[derive(Clone, Copy)]
enum Permission {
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
    /// That of the row whose replies are leaving, or else what its signal has said.
    current: Option<Result<HeldTurn, Reply>>,
}

/// Dropping it tells the other sends how far it has got, or passes it on if that is nowhere.
struct HeldTurn {
    turn: Option<Turn>,
    published_through: Option<usize>,
}

impl Drop for HeldTurn {
    fn drop(&mut self) {
        if let Some((turn, place)) = self.turn.take().zip(self.published_through) {
            turn.begin().try_to_report(Reply::Int(place as i64));
        }
    }
}

impl MessageTurns {
    pub fn begin_row(&mut self, signal: Reply, mut turn: oneshot::Receiver<Turn>) {
        self.current = Some(match turn.try_recv() {
            Ok(turn) if signal == Reply::OK => {
                Ok(HeldTurn { turn: Some(turn), published_through: None })
            }
            _ => Err(signal),
        });
    }

    pub fn end_row(&mut self) {
        self.current = None;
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

/// Has the items at these positions of a block's reply count their messages' receivers. A token
/// keeps the reply without the messages, and nothing says whether an earlier send published them.
pub(super) fn count_in_block(positions: &[usize], published: &mut [Published], reply: &mut Reply) {
    if let ([], Reply::Array(items)) = (&*published, reply) {
        let is_count = |at: &&usize| items.get(**at) == Some(&Reply::Int(0));
        for at in Vec::from_iter(positions.iter().filter(is_count)) {
            items[*at] =
                Reply::error("UNKNOWN the block has run, but this message may have been lost");
        }
    }
    for Published { counted_at, position, .. } in published {
        *counted_at = positions.binary_search(position).ok().map(|_| *position);
    }
}

/// Also waits a while for the report of a send that has the turn, since that may only have lost its
/// connection. `None` if an earlier command has failed.
async fn claim_behind(
    place: &Place,
    all_have_succeeded: oneshot::Receiver<()>,
) -> Option<Result<Claim, Reply>> {
    let mut claim = place.claim().await;
    // This comes first, so that all the rows of a batch wait side by side.
    let began = Instant::now();
    while matches!(claim, Ok(Claim::Lost(None))) && began.elapsed() < WAIT_FOR_REPORT {
        tokio::time::sleep(ASK_FOR_REPORT_EVERY).await;
        claim = place.claim().await;
    }
    if claim.is_ok() && all_have_succeeded.await.is_err() {
        if let Ok(Claim::Won(turn)) = claim {
            turn.pass_on().await;
        }
        return None;
    }
    Some(claim)
}

impl Session {
    pub(super) fn publish_in_turn(&mut self, publication: Publication) -> Handled {
        self.send_round();
        let publication = Box::new(publication);
        let Some(batch) = &self.batch else {
            return self.queue_without_turn(publication);
        };
        let (place, is_last) = (batch.place, !batch.goes_on());
        let row = batch.messages.as_ref().filter(|row| row.last_place + 1 == place);
        let first = row.map_or_else(|| (place, batch.words.clone()), |row| row.first.clone());
        let permission = match row.and_then(|row| row.permission) {
            _ if self.is_answered() => None,
            // It would overtake a message that has been refused, and that its client sends again.
            _ if batch.has_failed => return Err(self.refusal_of_batch()),
            Some(permission) => Some(permission),
            None if first.0 > 1 => Some(self.claim_row(first.clone())?),
            None if batch.age.is_none() => Some(Permission::Granted),
            None => Some(Permission::Denied),
        };
        let row = Row { first, last_place: place, permission };
        self.batch.as_mut().expect("it was just used").messages = Some(row);
        match permission {
            None => self.answer(SKIPPED),
            Some(Permission::Granted) => self.queue_without_turn(publication),
            Some(Permission::ByTurn) => {
                self.queue_message(Purpose::PublishInTurn(publication, place, is_last))
            }
            Some(Permission::Denied) => self.answer(Reply::error(IN_DOUBT)),
        }
    }

    /// Competes for a turn while the earlier commands run, and passes it on if one of them fails.
    fn claim_row(&mut self, (number, words): (usize, Arc<[Bytes]>)) -> Result<Permission, Reply> {
        let batch = self.batch.as_ref().expect("only called in a batch");
        let earlier = batch.ticket..self.replies.next_ticket();
        let sent = self.time_of_sending(false)?;
        // An earlier release has published all of a first send's messages, and taken no turn.
        if self.may_have_met_earlier_release() {
            return Ok(Permission::Denied);
        }
        let place = Place { number, words, ..self.place(sent) };
        let ((tell, all_have_succeeded), (give, turn)) = (oneshot::channel(), oneshot::channel());
        match self.replies.is_empty() {
            true => _ = tell.send(()),
            false => self.message_turns.get_or_insert_default().waiting.push_back((earlier, tell)),
        }
        let signal = self.replies.expect_signal(Purpose::Turn(turn), self.version);
        let refusal = self.refusal_of_batch();
        tokio::spawn(async move {
            signal.give_reply(&match claim_behind(&place, all_have_succeeded).await {
                Some(Ok(Claim::Won(turn))) => {
                    _ = give.send(turn);
                    Reply::OK
                }
                Some(Ok(Claim::Lost(report))) => report.unwrap_or(Reply::Int(0)),
                Some(Err(error)) => error,
                None => refusal,
            });
        });
        Ok(Permission::ByTurn)
    }

    /// The answer to a message whose reply has its turn.
    pub(super) fn publish_in_row(
        &mut self,
        message: Publication,
        place: usize,
        is_last: bool,
    ) -> Reply {
        let current = self.message_turns.as_mut().and_then(|it| it.current.take());
        let mut current = current.expect("its row has begun");
        // Once one is out, no repeat could publish the rest, so they go even if they are late.
        if let Ok(HeldTurn { turn: Some(turn), published_through: None }) = &current
            && let Err(refusal) = turn.check_deadline().and_then(|()| self.check_may_get_data())
        {
            current = Err(refusal);
        }
        let answer = match &mut current {
            Ok(held) => {
                held.published_through = Some(place);
                self.publish(message)
            }
            Err(Reply::Int(through)) if place as i64 <= *through => Reply::Int(0),
            Err(Reply::Int(_)) => Reply::error(IN_DOUBT),
            Err(error) => error.clone(),
        };
        self.message_turns.get_or_insert_default().current = (!is_last).then_some(current);
        answer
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
        let in_time = self.shared.client.check_deadline(sent).map_err(Reply::from);
        // Its password may have been revoked while it waited.
        match in_time.and_then(|()| self.check_may_get_data()) {
            Ok(()) => self.publish(publication),
            Err(refusal) => refusal,
        }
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
