//! Every size limit that a user can meet. Going over one gives an error and changes nothing.
//!
//! Replies depend on these, so all the nodes of a cluster must agree on them.

use crate::Reply;

pub const KEY_BYTES: usize = 4 << 10;
pub const FIELD_BYTES: usize = 4 << 10;
/// A member of a set or sorted set.
pub const MEMBER_BYTES: usize = 4 << 10;
/// A string, the value of one hash field, or an element of a list.
pub const VALUE_BYTES: usize = 1 << 20;
pub const TOKEN_BYTES: usize = 256;

/// One command, MULTI block or script call, with all its arguments.
pub const REQUEST_BYTES: usize = 4 << 20;
/// Each takes the leader some microseconds, from the store to the log, and all of them are in one
/// turn.
pub const REQUEST_KEYS: usize = 10_240;
/// In one step of a transaction: a request's keys, and as many hidden ones again.
pub(crate) const STEP_KEYS: usize = 2 * REQUEST_KEYS;
/// The keys of a request of release 0.5.0 whose scripts build some. It runs once more for each.
pub const KEYS_WITH_BUILT: usize = 256;
/// Its arguments, with each command counting as four.
pub const REQUEST_WORDS: usize = 1 << 18;
pub const REPLY_BYTES: usize = 8 << 20;
/// How deeply arrays may nest in a reply, and in what a script unpacks from MessagePack.
pub const NESTING: usize = 64;
/// The strings that one request may name.
pub const READ_BYTES: usize = 64 << 20;
/// What one request may write, names included.
pub const EFFECT_BYTES: usize = 8 << 20;
/// The different fields that it may set or delete by name. A collection's members and nodes are
/// fields too.
pub const REQUEST_FIELDS: usize = 16_384;

/// These two keep a whole hash within what one request may read.
pub const HASH_FIELDS: usize = 100_000;
/// The sum, over a hash's fields, of the field's name and the key.
pub const HASH_NAME_BYTES: usize = 6 << 20;

/// The members of one set or sorted set, whose counts are read as 32 bits, or a list's elements.
pub const MEMBERS: usize = u32::MAX as usize;
/// The elements of a list that one command may give out or search. So many short ones fit in
/// [`STEPS`].
pub const ELEMENTS_READ: usize = 100_000;
/// Those that one LINSERT or LREM may move, and those that one LREM may take out of the middle.
pub const ELEMENTS_MOVED: usize = 16_000;

/// The members or elements in the result of a [job](crate::job), their bytes, and the members of
/// all its inputs. It keeps its result in memory, and must end within its request's timeout.
pub const JOB_MEMBERS: usize = 2_000_000;
pub const JOB_BYTES: usize = 128 << 20;
pub const JOB_INPUT_MEMBERS: usize = 8_000_000;

pub const SCRIPT_BYTES: usize = 256 << 10;
/// What a script may allocate in total. Nothing is collected while it runs.
pub const SCRIPT_MEMORY_BYTES: usize = 64 << 20;
/// The work of one request. A step of a script is 64 WebAssembly instructions: about one of Lua's
/// simplest.
pub const STEPS: usize = 5_000_000;
/// A script that takes more is *long*: it waits its turn, and completes by the ordered path only.
pub const BRIEF_STEPS: usize = 25_000;
/// The processor time of a request's long scripts. No request may hold its thread for 100 ms, and
/// the other half of that is for stopping the script and logging what it wrote, on a slow machine.
pub const SCRIPT_MS: usize = 50;

/// The values that a transaction may read from all its shards but one.
pub const TRANSACTION_BYTES: usize = 4 << 20;

/// A WATCH of a key that does not exist holds for this long. After that, EXEC fails as if it had
/// changed.
pub const WATCH_ABSENT_MS: u64 = 600_000;
/// How long a node that was out of reach may take to learn what a pop has taken, and to put it
/// back.
pub const PUT_BACK_MS: u64 = 30 * 86_400_000;
/// How long a key that has stayed empty takes a blocking pop's elements back from a node that is
/// within reach. A WATCH replaces its timer.
pub const LOAN_MS: u64 = WATCH_ABSENT_MS;
/// The waiters that a key's header keeps listing, since each push rewrites it. Younger ones are
/// folded until there is room for them.
pub const LINE_WAITERS: usize = 256;
/// Older waiters may come back faster than younger ones are folded, but only up to this length.
pub const LONGEST_LINE: usize = 4 * LINE_WAITERS;

/// How long the record of an abort is kept if its coordinator never comes back for it.
pub const ABORT_RECORD_MS: u64 = 3_600_000;
/// A script that only EVAL has made known is kept for this long. Gateways renew it halfway.
pub const EVAL_SCRIPT_MS: u64 = 2 * 86_400_000;

pub(crate) fn exceeded(what: &str, limit: usize) -> Reply {
    Reply::error(format!("ERR {what} is over the limit of {limit}; nothing was changed"))
}

/// Fails with the error for a request that is over a limit.
pub fn check(what: &str, size: usize, limit: usize) -> Result<(), Reply> {
    if size > limit { Err(exceeded(what, limit)) } else { Ok(()) }
}

/// A pop that waits is sent whole to the leader of each of its keys.
pub const BLOCKING_KEYS: usize = 128;
pub const BLOCKING_BYTES: usize = 16 << 10;

/// The name of a stream's group, or of a consumer.
pub const GROUP_NAME_BYTES: usize = 1 << 10;
/// The entries that one command gives to a consumer, looks at to claim, or drops with a consumer.
pub const ENTRIES_DELIVERED: usize = 5_000;
/// The streams that one read may wait for.
pub const BLOCKING_STREAMS: usize = 1_024;
