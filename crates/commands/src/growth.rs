//! What a command adds to the stored data, which matters once disks are nearly full.

use bytes::Bytes;

use crate::program::{self, Call, Program, kind};
use crate::restore::Gate;
use crate::table::Verb;
use crate::transaction::{Step, StepReply};
use crate::{Command, Effects, Spec};

/// A reply may be this much longer than its request, and still count as nothing.
const SHORT_REPLY_BYTES: usize = 256;
/// FUNCTION FLUSH offers less than this.
const SHORT_OFFER_BYTES: usize = 32;

/// What is known of that before the command runs.
#[derive(Clone, Copy, PartialEq)]
pub enum Growth {
    /// It adds a few bytes at most, and [its reply](of_reply) if it has a token.
    Slight,
    /// It puts a backup's data back, of about its own size. Users are kept out until all is there.
    Restoring,
    Unbounded,
}

/// Every write is unbounded, unless it is listed here.
pub fn of_request(command: &Command) -> Growth {
    match command.program.first().copied() {
        _ if command.read_only => Growth::Slight,
        // By itself, a blocking move always has a token, so its element counts as a reply.
        Some(kind::BLOCK) if has_call(command, is_blocking_move) => Growth::Unbounded,
        Some(kind::SINGLE | kind::BLOCK) if !has_call(command, Spec::may_grow) => Growth::Slight,
        _ if Gate::is_restoring(command) => Growth::Restoring,
        // Every shard stores all the libraries anew, even if one of them is being deleted.
        Some(kind::OFFER) if command.program.len() <= SHORT_OFFER_BYTES => Growth::Slight,
        // Removals need these, and so does an operator who adds nodes.
        Some(
            kind::WATCH
            | kind::SWAP
            | kind::REFUSED
            | kind::PASS_OVER
            | kind::FOLD
            | kind::FLUSH
            | kind::SWITCH
            | kind::COUNT
            | kind::STEP
            | kind::RESTORE,
        ) => Growth::Slight,
        _ => Growth::Unbounded,
    }
}

/// How much a command that has run stores with its token, beyond the size of the request itself.
pub fn of_reply(command: &Command, reply: &[u8], effects: &Effects) -> usize {
    // A repeat has no effects.
    match has_token(command) && !effects.is_empty() {
        true => reply.len().saturating_sub(command.program.len() + SHORT_REPLY_BYTES),
        false => 0,
    }
}

/// Whether it is a chain's decision that has stored a long reply with one of its requests' tokens.
pub fn stores_long_reply_in_chain(step: &Command, reply: &Bytes, effects: &Effects) -> bool {
    if Step::heading(step).is_some_and(|it| !it.takes_locks && it.id.is_for_pipelines())
        && let Some(Step::Decide { requests, .. } | Step::Stage { requests, .. }) = Step::of(step)
        && let Some(StepReply::Committed(it) | StepReply::Staged(_, it)) = StepReply::decode(reply)
    {
        return requests.iter().zip(&it.replies).any(|(run, it)| of_reply(run, it, effects) > 0);
    }
    false
}

/// Whether its token may store a copy of values that stay where they are.
pub fn copies_values(command: &Command) -> bool {
    has_token(command) && has_call(command, Spec::reads_values)
}

fn is_blocking_move(spec: &Spec) -> bool {
    matches!(spec.verb, Verb::BLMove | Verb::BRPopLPush)
}

fn has_token(command: &Command) -> bool {
    program::is_users_program(&command.program) && command.keys.iter().any(|key| key.is_token())
}

fn has_call(command: &Command, is_wanted: fn(&Spec) -> bool) -> bool {
    let is_wanted = |call: &Call| matches!(call, Call::Run(spec, _) if is_wanted(spec));
    Program::decode(&command.program).is_some_and(|it| it.calls.iter().any(is_wanted))
}
