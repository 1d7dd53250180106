//! Gives the commands of a batch's group their replies.
//!
//! A block can meet a limit that none of its commands would meet alone. That changes nothing,
//! and its token gives every repeat the same error. So it is run as two halves, each under a token
//! of its own, and the second only when the first has its replies.
//!
//! How a half is divided depends on no other half. So a repeat can pass over those that the client
//! has replies to, and gets further than the send whose deadline it follows.

use onetrip_commands::{Command, Once, Op, Reply, token};
use onetrip_driver::moment;

use super::batch::{SKIPPED, invites_repeat};
use super::state::Session;
use crate::members::Members;
use crate::replies::Purpose;
use crate::resp::Version;

impl Session {
    /// Takes the reply that was just popped. Returns the first member's answer, if it has one yet.
    pub(super) fn handle_group(
        &mut self,
        mut members: Box<Members>,
        reply: Reply,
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
        let mut answered = members.waiting.drain(..answers.len()).zip(answers);
        let first = answered.next().map(|(_, answer)| answer);
        for ((place, _), answer) in answered {
            self.replies.put_at(place - popped - 1, Purpose::Answer, answer);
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
        let command = block_of(&ops, &once);
        let arrived_after = std::mem::replace(&mut self.arrived_after, members.arrived_after);
        match command {
            Ok(command) => {
                let (recipient, ticket) =
                    self.replies.expect_at(index, Purpose::Group(members), &command);
                self.send(command, recipient, ticket);
            }
            Err(error) => self.replies.put_at(index, Purpose::Group(members), error),
        }
        self.arrived_after = arrived_after;
    }
}

/// Whether a block is too large can depend on whether its scripts are known, and so differ between
/// two sends. The token must then say whether it has run.
pub(super) fn block_of(ops: &[Op], once: &Once) -> Result<Command, Reply> {
    let block = |ops: &[Op]| Command::block(ops, &[], Some(once), moment());
    block(ops).or_else(|error| {
        block(&Vec::from_iter(ops.iter().map(Op::by_hash)))?.refused_with(&error).ok_or(error)
    })
}

/// A script that has run may have returned any error, and no repeat would get another.
fn as_final(answer: Reply) -> Reply {
    match &answer {
        Reply::Error(text) if invites_repeat(&answer) => {
            Reply::error(format!("ERR the script returned: {text}"))
        }
        _ => answer,
    }
}
