//! Gives the commands of a batch's group their replies.
//!
//! A block can meet a limit that none of its commands would meet alone. That changes nothing,
//! and its token gives every repeat the same error. So it is run as two halves, each under a token
//! of its own, and the second only when the first has its replies.
//!
//! How a half is divided depends on no other half. So a repeat can pass over those that the client
//! has replies to, and gets further than the send whose deadline it follows. A block across
//! shards is no quicker for having a used token, so a repeat asks such a half's token first.

use std::sync::Arc;

use onetrip_commands::published::Published;
use onetrip_commands::{Once, Op, Placement, Reply, token};

use super::batch::SKIPPED;
use super::groups::Group;
use super::requests::{Request, as_final, on_outcome};
use super::state::Session;
use super::unsent::Part;
use crate::guards::{DIVIDED, Guards};
use crate::members::Members;
use crate::replies::{Purpose, invites_repeat, reply_of};
use crate::resp::Version;

impl Session {
    pub(super) fn group_of(&self, ops: &[Op], once: &Once) -> Result<Request, Reply> {
        let mut request = self.block_of(ops, &[], Some(once))?;
        request.command.allow_division();
        Ok(request)
    }

    /// Takes the reply that was just popped. Returns the first member's answer, if it has one yet.
    pub(super) fn handle_group(
        &mut self,
        mut members: Box<Members>,
        reply: Reply,
        published: Vec<Published>,
        version: Version,
    ) -> Option<Reply> {
        let count = members.waiting.len();
        if let (Reply::Int(is_used), true) = (&reply, members.is_divided) {
            self.replies.unpop(version);
            self.run_first(members, 0, Some(*is_used == 1));
            return None;
        }
        let running = members.blocks.pop().expect("this is its reply");
        let answers = match reply {
            Reply::Array(items) => items.into_iter().map(as_final).collect(),
            error if invites_repeat(&error) || error == Reply::error(token::REUSED) => {
                vec![error; count]
            }
            error if running == 1 => vec![error],
            _ => {
                let half = running.div_ceil(2);
                members.blocks.push(running - half);
                if members.waiting[half - 1].0 > members.answered {
                    members.blocks.push(half);
                    self.replies.unpop(version);
                    self.run_first(members, 0, None);
                    return None;
                }
                vec![SKIPPED; half]
            }
        };
        let popped = members.waiting[0].0;
        let (mut first, mut published) = (None, published.into_iter().peekable());
        let answered = members.waiting.drain(..answers.len()).zip(answers);
        for (position, ((place, _), mut answer)) in answered.enumerate() {
            let own = std::iter::from_fn(|| published.next_if(|it| it.position == position));
            if position == 0 {
                self.publish_all(own.collect(), &mut answer);
                first = Some(answer);
            } else {
                self.replies.put_at(place - popped - 1, Purpose::Member(own.collect()), answer);
            }
        }
        if let Some(&(place, _)) = members.waiting.front() {
            self.run_first(members, place - popped - 1, None);
        }
        first
    }

    /// Sends the next block, or else asks whether its token `is_used`. The reply is the `index`th
    /// that is waiting.
    fn run_first(&mut self, mut members: Box<Members>, index: usize, is_used: Option<bool>) {
        members.is_divided = true;
        let running = *members.blocks.last().expect("the blocks have all the members");
        let ops = Vec::from_iter(members.waiting.range(..running).map(|it| it.1.clone()));
        let once = self.once_of_part(&members.token, members.waiting[0].0, running);
        let mut request = match is_used {
            Some(true) => self.refusal_of(&ops, Some(&once), Reply::error(DIVIDED)),
            _ => self.group_of(&ops, &once),
        };
        if let Ok(Request { command, .. }) = &mut request
            && members.is_repeat
            && is_used.is_none()
            && command.placement(self.shared.client.shards()) == Placement::Several
        {
            *command = command.is_own_token_used().expect("it has a token");
        }
        let arrived_after = std::mem::replace(&mut self.arrived_after, members.arrived_after);
        self.submit_at(index, request, Purpose::Group(members));
        self.arrived_after = arrived_after;
    }

    /// The token of the block that has so many of a group's members, from that place on.
    fn once_of_part(&self, group_token: &[u8], place: usize, count: usize) -> Once {
        self.once_at(group_token, format_args!("{place}:{count}"))
    }

    /// As [`Part::of_groups`], with a part for each member. It sends their [`Guards`].
    pub(super) fn parts_one_by_one(
        &mut self,
        round: Vec<(Option<Once>, Group)>,
        answered: usize,
    ) -> Vec<(usize, usize, Part)> {
        if round.iter().all(|(once, _)| once.is_none()) {
            return Part::of_groups(round, answered);
        }
        let (guards, mut parts) = (Guards::new(self.replies.alarm()), Vec::new());
        let batch_token = self.batch.as_ref().expect("only called in a batch").token.clone();
        for (once, group) in round {
            if once.is_some() && group.ops.len() == 1 {
                parts.extend(Part::of_groups(vec![(once, group)], answered));
                continue;
            }
            // Even reads need tokens, since their repeat would come behind other groups' writes.
            let token = self.once_at(&batch_token, group.places[0]).token;
            let guards = once.map(|once| {
                self.guard(&guards, (&group.ops, &group.places), &token, once, answered);
                guards.clone()
            });
            for (op, place) in group.ops.into_iter().zip(group.places).filter(|it| it.1 > answered)
            {
                let alone = Group { ops: vec![op], places: vec![place] };
                let once = self.once_of_part(&token, place, 1);
                parts.push((place, place, Part::Block(alone, once, guards.clone())));
            }
        }
        parts
    }

    /// Sends the guards of the block that has these members under `once`, and of its parts.
    fn guard(
        &mut self,
        guards: &Arc<Guards>,
        (ops, places): (&[Op], &[usize]),
        group_token: &[u8],
        once: Once,
        answered: usize,
    ) {
        if ops.len() == 1 || places[ops.len() - 1] <= answered {
            return;
        }
        // No send can run a block that is too large even to be refused.
        if let Ok(request) = self.refusal_of(ops, Some(&once), Reply::error(DIVIDED)) {
            guards.expect();
            let (own_guards, own_places) = (guards.clone(), places.to_vec());
            let take = on_outcome(move |outcome| own_guards.handle(&own_places, reply_of(outcome)));
            let (command, recipient) = self.attend_to(request, take, 0);
            // In a stream of its own, since it need not wait for anything.
            let stream = self.user().fresh_stream();
            match self.time_of_sending(false) {
                Ok(sent) => _ = self.intake.send(stream, None, command, sent, recipient, 0),
                Err(refusal) => recipient.complete(0, Err(refusal)),
            }
        }
        let half = ops.len().div_ceil(2);
        for part in [0..half, half..ops.len()] {
            let once = self.once_of_part(group_token, places[part.start], part.len());
            self.guard(guards, (&ops[part.clone()], &places[part]), group_token, once, answered);
        }
    }
}
