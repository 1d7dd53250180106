//! The list of the commands that a user's client may send.
//!
//! The Rust client builds its commands itself, so a node must expect any bytes in their place. Many
//! commands are for nodes alone, and most are sound only on their own kind of key. A refusal at the
//! door leaves nothing with a witness, so no later leader meets the command either.
//!
//! Invariant: all that an honest client sends is on the list, or it would be sent again for ever.

use crate::command::script_key;
use crate::key::Space;
use crate::program::{Call, Program, kind};
use crate::transaction::{self, Step};
use crate::wire::Reader;
use crate::{Command, Key, Reply, Scan, limits, sha1_hex, token};

/// What a command is that a user may not send, to follow "the client sent".
pub type Offence = &'static str;

const MALFORMED: Offence = "a malformed command";
pub(crate) const WRONG_KEYS: Offence = "a command on keys that are not of its kind";
pub(crate) const FOR_NODES: Offence = "a command that only nodes may send";
/// Only a gateway answers a block's command with a list of its own. Decoding one takes up to eighty
/// times its length in memory, and time that no meter counts.
pub const GATEWAYS_ANSWER: Offence = "an answer that only a gateway may put in a block";

impl Command {
    /// Fails unless it is on the list. One that passes and is [`Command::read_only`] really changes
    /// nothing, and nor does any step that a leader puts in its place.
    pub fn screen(&self) -> Result<(), Offence> {
        require(!self.keys.iter().any(Key::is_system), "a command on the cluster's own keys")?;
        check_size_of_keys(&self.keys)?;
        let (&kind, body) = self.program.split_first().ok_or(MALFORMED)?;
        let writes = match (kind, &self.keys[..]) {
            (kind::SINGLE | kind::BLOCK, _) => return screen_request(self),
            (kind::STEP, keys) => transaction::screen(&Step::of(self).ok_or(MALFORMED)?, keys)?,
            (kind::SCAN, []) => {
                postcard::from_bytes::<Scan>(body).map(|_| false).or(Err(MALFORMED))?
            }
            (kind::FLUSH_PROGRESS, []) => false,
            (kind::SCAN | kind::FLUSH_PROGRESS, _) => return Err(WRONG_KEYS),
            (kind::WATCH | kind::REFUSED | kind::FETCH | kind::STORE | kind::KEEP, keys) => {
                require(self.program.len() <= limits::REQUEST_BYTES, MALFORMED)?;
                require(matches!(keys, [key] if is_own_key(kind, body, key)), WRONG_KEYS)?;
                require(
                    kind != kind::REFUSED || !token::refuses_with_list(Reader(body)),
                    MALFORMED,
                )?;
                kind != kind::FETCH
            }
            _ => return Err(FOR_NODES),
        };
        check_flag(self, writes)
    }
}

/// For a Redis command, a block or a script, whether it comes by itself or inside a step.
pub(crate) fn screen_request(request: &Command) -> Result<(), Offence> {
    let program = Program::decode(&request.program).ok_or(MALFORMED)?;
    let names = match (program.token_life_ms, request.keys.split_last()) {
        (None, _) => &request.keys[..],
        (Some(_), Some((token, names))) if token.space() == Some(Space::Token) => names,
        (Some(_), _) => return Err(WRONG_KEYS),
    };
    let are_users = names.iter().all(|key| key.space() == Some(Space::User));
    require(are_users && names.len() <= limits::REQUEST_KEYS, WRONG_KEYS)?;
    let is_list = |call: &Call| matches!(call, Call::Constant(reply) if Reply::is_list(reply));
    require(!program.calls.iter().any(is_list), GATEWAYS_ANSWER)?;
    // A script can touch only the keys that it is given, so one with none is a read.
    let writes = |call: &Call| match call {
        Call::Run(spec, args) if spec.writes => {
            spec.key_indexes(args).is_ok_and(|keys| keys.len() > 0)
        }
        _ => false,
    };
    check_flag(request, program.token_life_ms.is_some() || program.calls.iter().any(writes))
}

/// Whether a command of one key is on the kind of key that it is made for. On any other it would
/// leave a header that nothing else expects there.
pub(crate) fn is_own_key(kind: u8, body: &[u8], key: &Key) -> bool {
    let is_key_of = |source: &[u8]| *key == script_key(sha1_hex(source).as_bytes());
    let mut body = Reader(body);
    match kind {
        kind::WATCH => key.space() == Some(Space::User),
        kind::REFUSED => key.space() == Some(Space::Token),
        kind::FETCH => matches!(key.space(), Some(Space::Script | Space::System)),
        kind::STORE => is_key_of(body.0),
        kind::KEEP => body.number().is_some() && is_key_of(body.0),
        _ => key.is_system(),
    }
}

/// A step names its requests' keys, which their programs spell out, and some records and tokens.
pub(crate) fn check_size_of_keys<'a>(
    keys: impl IntoIterator<Item = &'a Key>,
) -> Result<(), Offence> {
    let bytes: usize = keys.into_iter().map(|key| key.as_bytes().len()).sum();
    require(bytes <= 2 * limits::REQUEST_BYTES, "more keys than any request has")
}

fn check_flag(command: &Command, writes: bool) -> Result<(), Offence> {
    require(!(writes && command.read_only), "a write that claims to be a read")
}

pub(crate) fn require(holds: bool, otherwise: Offence) -> Result<(), Offence> {
    if holds { Ok(()) } else { Err(otherwise) }
}
