//! Where a shard keeps a popped element that can neither reach its caller nor go back just now.
//!
//! - A *receipt* has a pop's reply, for a waiter whose node has fallen silent.
//! - A *deposit* has the put-backs that have found a value of another type in their key.
//!
//! No time is both long enough to save every element, and short enough to erase a deleted one.
//!
//! Invariant: such a record goes only once an [inquiry](crate::inquiries) has found that it is
//! needed no longer. Its timer says only when the next one is due, so any leader goes on asking.

use bytes::Bytes;

use crate::key::{Space, nameless_tag};
use crate::{Command, Key, Release, Reply, blocking, limits};

const DEPOSIT: &[u8] = b"deposit:";
/// The pause between two tries to put a deposit back.
const DEPOSIT_RESTS_MS: u64 = 3_000;
const RECEIPT: &str = "receipt";

/// What a key is among those records.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Custody {
    /// It is needed until this node has nothing out on its tag.
    Receipt(u16),
    /// It is needed until its [put-backs](deposited) have run. No user can write such a key.
    Deposit,
}

impl Custody {
    pub fn of(key: &Key) -> Option<Custody> {
        match blocking::drawer_of(key) {
            Some(node) => {
                key.name().ends_with(RECEIPT.as_bytes()).then_some(Custody::Receipt(node))
            }
            None => {
                (key.is_system() && key.name().starts_with(DEPOSIT)).then_some(Custody::Deposit)
            }
        }
    }
}

/// Keeps `reply` for the waiter at `node`, unless its wait has a receipt already, and answers what
/// is kept. `wait` tells it from other waits under the try's token.
pub fn receipt(attempt: &Command, node: u16, wait: (u64, u64), reply: &Reply) -> Command {
    let (token, (since_ms, serial)) = (attempt.keys.last().expect("a try has a token"), wait);
    if attempt.release() < Some(Release::V0_7) {
        let purpose = format!("{RECEIPT}:{since_ms}:{serial}");
        return blocking::note(attempt, &purpose, reply, limits::PUT_BACK_MS);
    }
    // As any drawn token, it is renewed without a question while its node is out of reach.
    let name = format!("{}:{since_ms}:{serial}:{RECEIPT}", crate::sha1_hex(token.as_bytes()));
    let name = blocking::drawn_token(node, name.as_bytes());
    let key = Key::hidden(Space::Token, attempt.keys[0].tag(), &name);
    Command { keys: vec![key], ..attempt.refused_with(reply).expect("it has a token") }
}

/// Keeps these parts of one [put-back](blocking::BlockingPop::undo) until they can run.
pub fn deposit(parts: &[Command]) -> Command {
    let encode = |part: &Command| {
        let keys = part.keys.iter().map(|key| Reply::bulk(key.as_bytes()));
        Reply::Array([Reply::Bulk(part.program.clone())].into_iter().chain(keys).collect())
    };
    let value = Reply::Array(parts.iter().map(encode).collect());
    let token = parts[0].keys.last().expect("a put-back has a token");
    let name = [DEPOSIT, token.name()].concat();
    let key = Key::hidden(Space::System, &nameless_tag(token.tag()), &name);
    Command { keys: vec![key], ..blocking::note(&parts[0], "", &value, DEPOSIT_RESTS_MS) }
}

/// Reads a deposit, for [`deposited`].
pub fn fetch(deposit: &Key) -> Command {
    Command::fetch(deposit.clone())
}

/// The put-backs in the encoded reply of a [`fetch`], in their order. `None` if it has found none.
pub fn deposited(reply: &Bytes) -> Option<Vec<Command>> {
    let decode = |part| {
        let Reply::Array(words) = part else { return None };
        let bytes = |word| if let Reply::Bulk(bytes) = word { Some(bytes) } else { None };
        let mut words = words.into_iter().filter_map(bytes);
        let program = words.next()?;
        let keys = words.map(|key| Key::from_bytes(&key)).collect();
        Some(Command { keys, read_only: false, program })
    };
    let Reply::Bulk(kept) = Reply::decode(reply) else { return None };
    // A note begins with a fingerprint.
    let Reply::Array(parts) = Reply::decode(&kept.slice(size_of::<u64>()..)) else { return None };
    parts.into_iter().map(decode).collect()
}
