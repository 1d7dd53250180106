//! Gives the commands of a batch's group their replies.
//!
//! A block can meet a limit that none of its commands would meet alone. That changes nothing,
//! and its token gives every repeat the same error. So it is run as two halves, each under a token
//! of its own, and the second only when the first has its replies.
//!
//! How a half is divided depends on no other half. So a repeat can pass over those that the client
//! has replies to, and gets further than the send whose deadline it follows.

use onetrip_commands::published::Published;
use onetrip_commands::{Once, Op, Reply, token};

use super::batch::SKIPPED;
use super::requests::{Request, as_final};
use super::state::Session;
use crate::members::Members;
use crate::replies::{Purpose, invites_repeat};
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
                    self.run_first(members, 0);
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
            self.run_first(members, place - popped - 1);
        }
        first
    }

    /// Sends the next block. Its reply is the `index`th that is waiting.
    fn run_first(&mut self, members: Box<Members>, index: usize) {
        let running = *members.blocks.last().expect("the blocks have all the members");
        let ops = Vec::from_iter(members.waiting.range(..running).map(|it| it.1.clone()));
        let once =
            self.once_at(&members.token, format_args!("{}:{}", members.waiting[0].0, ops.len()));
        let request = self.group_of(&ops, &once);
        let arrived_after = std::mem::replace(&mut self.arrived_after, members.arrived_after);
        self.submit_at(index, request, Purpose::Group(members));
        self.arrived_after = arrived_after;
    }
}
