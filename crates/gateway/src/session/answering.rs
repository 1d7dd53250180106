//! How replies leave a session, and how it ends.
//!
//! Invariant: a connection takes nothing once it has ended, and what it has submitted is finished.

use std::sync::atomic::Ordering::Relaxed;
use std::task::Context;

use onetrip_commands::Reply;
use onetrip_services::Handover;

use super::admission::OUT_OF_TOUCH;
use super::batch::not_begun;
use super::publishing::count_in_block;
use super::state::{SHUTTING_DOWN, Session};
use crate::replies::{Purpose, invites_repeat};
use crate::resp;

/// Replies grow as they are written out, so the budget must be asked again after this much.
const OUTPUT_BYTES_A_TURN: usize = 256 << 10;

impl Session {
    /// Answers with an error all that is under way, since the node is about to exit.
    pub fn give_up(&mut self, cx: &Context) {
        self.replies.give_up(cx, SHUTTING_DOWN);
        self.planner.clear();
        let code = if self.is_at_door() { "TRYAGAIN" } else { "UNKNOWN" };
        // One that has yet to start gets its turn first.
        if self.suspended.take_if(|suspended| !suspended.behind_earlier).is_some() {
            self.finish(Err(Reply::error(format!("{code} {SHUTTING_DOWN}"))));
            cx.waker().wake_by_ref();
        }
    }

    /// Ends all that would take something for the client, whose connection has ended with this
    /// `input` unparsed. What it has submitted goes on, and no more is sent for it.
    pub fn detach(&mut self, input: &[u8]) {
        self.popping.take().inspect(|popping| popping.note_last_input(input));
        (self.suspended, self.subscriber, self.caching) = (None, None, None);
        (self.closing, self.has_lease, self.is_detached) = (true, false, true);
        self.is_gathering = false;
        self.shared.roster.leave(&self.card);
    }

    /// Takes in the replies that have come, without passing any on.
    pub fn collect_replies(&mut self, cx: &Context) {
        self.replies.collect(cx);
    }

    /// Appends the replies whose turn has come. Each of a blocking pop's is added to `handovers`,
    /// with its end in `output`.
    pub fn write_replies(
        &mut self,
        cx: &mut Context,
        output: &mut Vec<u8>,
        handovers: &mut Vec<(usize, Handover)>,
    ) {
        self.answer_in_order(cx, output, handovers);
        let first_unanswered = self.replies.first_ticket();
        self.stale_mode.iter_mut().for_each(|mode| mode.note_answered(first_unanswered));
    }

    fn answer_in_order(
        &mut self,
        cx: &mut Context,
        output: &mut Vec<u8>,
        handovers: &mut Vec<(usize, Handover)>,
    ) {
        self.replies.collect(cx);
        self.take_back_refused_reads();
        self.publisher.spent = Default::default();
        let may_get_data = self.is_detached || self.may_get_data();
        self.lapse.take_if(|_| may_get_data);
        let end_bytes = output.len() + OUTPUT_BYTES_A_TURN;
        self.write_messages(cx, output, end_bytes);
        loop {
            self.send_unsent();
            self.send_held();
            self.give_up_if_due(cx);
            self.write_invalidations(may_get_data, output);
            let is_of_shard = self.replies.is_next_of_shard();
            let is_withheld = !may_get_data && is_of_shard;
            if is_withheld && self.await_lease(cx) || self.await_subscribers(cx) {
                return;
            }
            let (mut published, ticket) =
                (self.replies.take_published(), self.replies.first_ticket());
            if is_withheld {
                self.replies.withhold_next(OUT_OF_TOUCH);
            }
            let Some((mut reply, purpose, version)) = self.replies.pop() else {
                self.read_again();
                // A read of a key with no tag waits for its turn, which may have come.
                return self.send_held();
            };
            if let Purpose::Counted(positions) = &purpose {
                count_in_block(positions, &mut published, &mut reply);
            }
            if !matches!(purpose, Purpose::Group(_)) {
                self.publish_all(std::mem::take(&mut published), &mut reply);
            }
            if !matches!(purpose, Purpose::PublishInTurn(..)) {
                self.message_turns.iter_mut().for_each(|it| it.end_row());
            }
            let mut answer = match purpose {
                Purpose::Answer | Purpose::Counted(_) => Some(reply),
                Purpose::Group(members) => {
                    match self.handle_group(members, reply, published, version) {
                        None => continue,
                        answer => answer,
                    }
                }
                Purpose::OrderedRead(has_failed) => {
                    let is_behind_failure = has_failed.fetch_or(invites_repeat(&reply), Relaxed);
                    Some(if is_behind_failure { not_begun() } else { reply })
                }
                Purpose::Popped(handover) => {
                    resp::encode(&reply, version, output);
                    handovers.push((output.len(), handover));
                    None
                }
                Purpose::Encoded => match reply {
                    Reply::Bulk(part) => {
                        output.extend_from_slice(&part);
                        None
                    }
                    other => Some(other),
                },
                Purpose::Mark { key, round, last } => {
                    self.watches.handle_mark(key, round, last, reply)
                }
                Purpose::Member(published) => {
                    self.publish_all(published, &mut reply);
                    Some(reply)
                }
                Purpose::Loaded(sha) => {
                    self.shared.scripts.note_loaded(sha, !reply.is_error());
                    Some(reply)
                }
                Purpose::Withheld(Some(_)) if reply.is_error() => {
                    Some(Reply::error(format!("UNKNOWN {SHUTTING_DOWN}")))
                }
                Purpose::Withheld(answer) => answer.map(|answer| *answer),
                Purpose::Confirm(_) if reply.is_error() => Some(reply),
                Purpose::Confirm(confirmation) => {
                    // All the messages that have come go ahead of it.
                    self.subscriber.iter().for_each(|it| it.bring_due_messages_forward());
                    let held_bytes = self.subscriber.as_ref().map_or(0, |it| it.held_bytes());
                    self.write_messages(cx, output, output.len() + held_bytes);
                    self.confirm(*confirmation, version, output);
                    self.write_messages(cx, output, end_bytes);
                    None
                }
                Purpose::Publish(publication, sent) => {
                    Some(self.publish_in_time(*publication, sent))
                }
                Purpose::From(sender, sent_after) => {
                    self.publisher.sender = Some((sender, sent_after));
                    Some(reply)
                }
                Purpose::Turn(turn) => {
                    self.message_turns.get_or_insert_default().begin_row(reply, turn);
                    None
                }
                Purpose::PublishInTurn(publication, place, is_last) => {
                    Some(self.publish_in_row(*publication, place, is_last))
                }
            };
            if self.put_back_if_unpublished(&mut answer, version) {
                continue;
            }
            self.message_turns.iter_mut().for_each(|it| it.note_reply(ticket, answer.as_ref()));
            self.kept.iter_mut().for_each(|it| it.note_reply(ticket, answer.as_ref(), self.now));
            answer.iter().for_each(|answer| self.note_end_of_attempt(ticket, answer));
            if let Some(Reply::Error(error)) = &answer {
                self.shared.errors.note(error);
            }
            if answer.as_ref().is_some_and(invites_repeat) {
                self.planner.note_failure(ticket);
            } else if is_of_shard {
                self.note_served();
            }
            if let Some(batch) = &mut self.batch {
                batch.note_reply(answer.as_ref());
            }
            answer.inspect(|answer| resp::encode(answer, version, output));
            if output.len() >= end_bytes {
                return cx.waker().wake_by_ref();
            }
        }
    }
}
