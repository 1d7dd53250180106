//! ONCE tokens: what a command finds in one, and the forms in which a shard keeps them.
//!
//! To a command, a token is a hidden key. Its value is a fingerprint of the first request and that
//! request's reply, and it has a [timer](crate::keyspace::timer). A shard can keep it just so, as a
//! *loose* token. But nearly every token is written once and never read, so leaders take those out
//! of the effects and put them in *packs*: cells that hold hundreds of records, each a [`TokenId`]
//! and the token's header.

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use siphasher::sip128::SipHasher13;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::functions::{Callables, pasted};
use crate::header::Release;
use crate::key::{SLOTS, Space, shard_of_slot, slot_of_tag};
use crate::keyspace::timer::Timer;
use crate::keyspace::{Header, Slot, Value, layout};
use crate::missing_code::Refusals;
use crate::op::hash_of_call;
use crate::program::{Call, Program};
use crate::wire::{Put, Reader};
use crate::{Cell, Key, Reply, blocking, scratch};

pub const REUSED: &str =
    "ERR this ONCE token was used with a different command; nothing was changed";

/// The names of all packs are at least the first of these, and less than the second.
pub const PACK_CELLS: (&[u8], &[u8]) = (&[layout::TOKEN_PACKS], &[layout::TOKEN_PACKS + 1]);

/// Stands for a token's key in a pack: the hash slot of its tag, and 96 bits of a hash of the key.
///
/// With ten million tokens in each shard and a million writes a second, a fresh token would be
/// taken for a used one about once in 250 million years. The slot lets a restore deal tokens to
/// another number of shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenId(pub [u8; 14]);

impl TokenId {
    /// A leader asks for one id several times in a row, so the last is remembered.
    pub fn of(key: &Key) -> TokenId {
        thread_local! {
            static LAST: RefCell<Option<(Key, TokenId)>> = const { RefCell::new(None) };
        }
        LAST.with_borrow_mut(|last| match last {
            Some((known, id)) if known == key => *id,
            _ => last.insert((key.clone(), TokenId::compute(key))).1,
        })
    }

    fn compute(key: &Key) -> TokenId {
        let mut id = [0; 14];
        id[..2].copy_from_slice(&slot_of_tag(key.tag()).to_be_bytes());
        id[2..].copy_from_slice(&SipHasher13::new().hash(key.as_bytes()).as_bytes()[..12]);
        TokenId(id)
    }

    /// The token whose header has this cell while it is loose. It is quick to refuse any other
    /// cell.
    pub fn of_loose_cell(cell: &[u8]) -> Option<TokenId> {
        let (key, header_bytes) = is_about_a_token(cell).then(|| layout::owner_of(cell))??;
        (header_bytes == cell.len()).then(|| TokenId::of(&key))
    }

    /// Sixteen bits that are spread evenly over tokens.
    pub fn short_hash(self) -> u16 {
        u16::from_be_bytes([self.0[2], self.0[3]])
    }

    pub(crate) fn shard(self, shards: u16) -> u16 {
        shard_of_slot(u16::from_be_bytes([self.0[0], self.0[1]]) % SLOTS, shards)
    }

    /// The name under which a restore carries a packed token's header. No store has such a cell.
    pub(crate) fn restored_cell(self) -> Cell {
        [&[layout::RESTORED_TOKEN][..], &self.0].concat()
    }

    pub(crate) fn of_restored_cell(cell: &[u8]) -> Option<TokenId> {
        Some(TokenId(cell.strip_prefix(&[layout::RESTORED_TOKEN])?.try_into().ok()?))
    }
}

/// An effect by which a command asks for a token to be kept.
pub enum Keep {
    /// The token's timer. The next effect writes its header, and the two may be replaced by a
    /// record.
    Timed { id: TokenId, life_ms: u64 },
    /// Its value is the header of a token whose key is not known. It must be replaced by a record.
    Restored { id: TokenId, life_ms: u64 },
    /// No token that is in a pack is to be kept any longer. It must be replaced by that operation.
    NoPacks,
}

/// The effect that asks for [`Keep::NoPacks`].
pub(crate) fn drop_packs() -> (Cell, Option<Bytes>) {
    (vec![layout::RESTORED_TOKEN], None)
}

impl Keep {
    /// Call it before the effects' timers are started.
    pub fn of((cell, value): &(Cell, Option<Bytes>)) -> Option<Keep> {
        if let [layout::TIMER_INDEX, rest @ ..] = &cell[..] {
            let (life_ms, key) = rest.split_first_chunk()?;
            // A pack is dropped as a whole, and a drawn token may have to stay.
            let key = Some(Key::from_bytes(key))
                .filter(|key| key.is_token() && blocking::drawer_of(key).is_none())?;
            return Some(Keep::Timed {
                id: TokenId::of(&key),
                life_ms: u64::from_be_bytes(*life_ms),
            });
        }
        if cell[..] == [layout::RESTORED_TOKEN] {
            return Some(Keep::NoPacks);
        }
        let id = TokenId::of_restored_cell(cell)?;
        Some(Keep::Restored { id, life_ms: life_ms(value.as_ref()?)? })
    }
}

/// Whether the cell is a token's header or a token's timer.
pub fn is_about_a_token(cell: &[u8]) -> bool {
    match cell {
        [layout::TIMER_INDEX, rest @ ..] => {
            rest.get(size_of::<u64>()) == Some(&(Space::Token as u8))
        }
        // After the tag comes the start of the key, with its length: for a hidden key, three bytes.
        [layout::TAGS, high, low, rest @ ..] => {
            let after_tag = rest.get(usize::from(u16::from_be_bytes([*high, *low]))..);
            after_tag.is_some_and(|after_tag| after_tag.starts_with(&[3, Space::Token as u8]))
        }
        _ => false,
    }
}

/// How long a token with this header is to be kept. `None` if no pack may hold such a header.
pub(crate) fn life_ms(header: &Bytes) -> Option<u64> {
    Header::decode(header).filter(is_at_rest)?.timer.map(|timer| timer.life_ms)
}

/// Whether a token's header has its reply, and no transaction has a hold on it. Only then does its
/// timer run.
pub(crate) fn is_at_rest(header: &Header) -> bool {
    matches!(header.value, Value::String(_)) && header.holder.is_none() && header.claimant.is_none()
}

/// The cell of the token's header while it is loose.
pub fn loose_cell(key: &Key) -> Cell {
    layout::header_cell(key)
}

pub fn pack_cell(number: u64) -> Cell {
    [PACK_CELLS.0, &number.to_be_bytes()].concat()
}

/// `None` if the cell is no pack.
pub fn pack_number(cell: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(cell.strip_prefix(PACK_CELLS.0)?.try_into().ok()?))
}

pub fn push_record(pack: &mut Vec<u8>, id: TokenId, header: &[u8]) {
    pack.extend_from_slice(&id.0);
    pack.put_bytes(header);
}

/// A pack's tokens with their headers, oldest first. It ends with `None` if the pack is malformed.
pub fn records(pack: &[u8]) -> impl Iterator<Item = Option<(TokenId, &[u8])>> {
    let mut rest = Reader(pack);
    std::iter::from_fn(move || {
        (!rest.0.is_empty()).then(|| {
            let id = rest.take(size_of::<TokenId>()).and_then(|id| id.try_into().ok());
            let record = id.map(TokenId).zip(rest.bytes());
            rest.0 = if record.is_some() { rest.0 } else { &[] };
            record
        })
    })
}

/// The records of a pack whose lives are longer than `age_ms`.
pub fn outliving(pack: &[u8], age_ms: u64) -> Vec<u8> {
    let (pack, mut kept) = (Bytes::copy_from_slice(pack), Vec::new());
    for (id, header) in records(&pack).flatten() {
        if life_ms(&pack.slice_ref(header)).is_none_or(|life_ms| life_ms > age_ms) {
            push_record(&mut kept, id, header);
        }
    }
    kept
}

/// Tells a repeat from another command that was sent under the same token by mistake.
pub(crate) fn fingerprint(program: &Program) -> [u8; 8] {
    (program.sent_hash.map(u64::to_le_bytes))
        .or_else(|| call_fingerprint(program).filter(|_| program.release >= Release::V0_5))
        .unwrap_or_else(|| text_fingerprint(program))
}

/// That of a lone FCALL. It leaves out the library, which a repeat may find changed.
fn call_fingerprint(program: &Program) -> Option<[u8; 8]> {
    let (false, [Call::Run(spec, args)]) = (program.is_block, &program.calls[..]) else {
        return None;
    };
    // A block's hash begins with zero.
    hash_of_call(spec, args, 1).map(u64::to_le_bytes)
}

fn text_fingerprint(program: &Program) -> [u8; 8] {
    xxh3_64_with_seed(program.text, program.is_block.into()).to_le_bytes()
}

/// The fingerprint to look for in `token`. A block's token from a backup of commit b542b10 has that
/// of the block's text. A lone FCALL's may have been made under another version than its repeat.
pub(crate) fn fingerprint_for(token: &Slot, program: &Program, callables: &Callables) -> [u8; 8] {
    let Value::String(kept) = &token.header.value else { return fingerprint(program) };
    let pasted = || pasted::text_of(program, callables).map(|text| xxh3_64(&text).to_le_bytes());
    let others = [text_fingerprint(program)].into_iter().chain(call_fingerprint(program));
    let mut others = others.chain(std::iter::once_with(pasted).flatten());
    others.find(|other| kept.starts_with(other)).unwrap_or_else(|| fingerprint(program))
}

/// The same for a token from a backup of format 1.
pub(crate) fn old_fingerprint(program: &Program) -> Vec<u8> {
    let digest = sha1_smol::Sha1::from(program.text).digest().bytes();
    [&digest[1..16], &[program.is_block.into()]].concat()
}

/// The answer to a request whose token has been used before.
pub(crate) fn earlier_reply(
    token: &Slot,
    fingerprint: &[u8],
    old_fingerprint: impl FnOnce() -> Vec<u8>,
) -> Option<Bytes> {
    let old_fingerprint = token.header.expire_at_ms.map(|_| old_fingerprint());
    let fingerprint = old_fingerprint.as_deref().unwrap_or(fingerprint);
    match &token.header.value {
        Value::Absent => None,
        Value::String(kept) if kept.starts_with(fingerprint) => {
            Some(kept.slice(fingerprint.len()..))
        }
        _ if !is_spent(token) => None,
        _ => Some(Reply::error(REUSED).encode()),
    }
}

pub(crate) fn is_spent(token: &Slot) -> bool {
    token.exists() && Refusals::kept_in(&token.header).is_none()
}

pub(crate) fn keep_reply(token: &mut Slot, fingerprint: &[u8], reply: &[u8], timer: Timer) {
    token.header.value = Value::String(scratch::concat(fingerprint, reply));
    // The timer of a refusal must not end this one.
    let id = token.header.timer.map_or(timer.id, |it| timer.id.max(it.id.saturating_add(1)));
    (token.header.timer, token.header.expire_at_ms) = (Some(Timer { id, ..timer }), None);
    token.changed = true;
}

/// Runs [`crate::Command::refused_with`]. `None` if it is malformed.
pub(crate) fn refuse(token: &mut Slot, mut body: Reader) -> Option<Bytes> {
    let (now_ms, life_ms) = (body.number()?, body.number()?);
    let (fingerprint, old_fingerprint) = (body.take(8)?, body.bytes()?);
    earlier_reply(token, fingerprint, || old_fingerprint.to_vec()).or_else(|| {
        keep_reply(token, fingerprint, body.0, Timer { life_ms, id: now_ms });
        Some(Bytes::copy_from_slice(body.0))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::functions::pasted::failing_call;
    use crate::{Command, Once, Op};

    /// A repeat that had another would be refused, though its first send has run.
    #[test]
    fn requests_have_the_fingerprints_of_0_4_0() {
        let words = |line: &str| Vec::from_iter(line.split(',').map(|it| it.to_owned().into()));
        let parse = |line| {
            let mut op = Op::parse(words(line)).unwrap();
            op.apply_script_flags().unwrap();
            op
        };
        let ops = [
            parse("INCRBY,gold,5"),
            parse("EVAL,return 1,1,gold"),
            parse("EVALSHA,E0E1F9FABFC9D4800C877A703B823AC0578FF8DB,1,gold"),
            parse("EVAL_RO,return 1,1,gold"),
            parse("EVAL,#!lua flags=no-writes\nreturn 1,1,gold"),
            parse("EVAL,return 1,x"),
            Op::constant(&words("PING"), Reply::OK),
            failing_call(&words("pay,1,gold,5"), true, "ERR no").unwrap(),
        ];
        let once = Once::with_life("token".into(), 1000);
        let of = |command: Result<Command, Reply>| {
            u64::from_le_bytes(fingerprint(&Program::decode(&command.unwrap().program).unwrap()))
        };
        let found = ops.map(|op| {
            let alone = of(Command::single(&op, Some(&once), Default::default()));
            let in_block =
                of(Command::block(&[op.as_rewritten()], &[], Some(&once), Default::default()));
            format!("{alone:016x} {in_block:016x}")
        });
        assert_eq!(
            found,
            [
                "d316c2a79bf79086 2c22adfd53bcf2e9",
                "3066c59fff8b2394 a5894ea489bca67b",
                "fa4c2b3054efa49e a5894ea489bca67b",
                "0f5d576b8d84cc52 3f7225570584efbc",
                "3b805ffc7e07362c 71303cfd09b13e15",
                "aa2a500109dd63a1 e93b094c149a450f",
                "79b477b93d6cae92 2bcfafc67f83d0e8",
                "ef9a40354449130d 138279699ede4a82"
            ]
        );
    }
}
