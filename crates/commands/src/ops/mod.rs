//! The data commands, with Redis 7's behaviour and wording.

mod bitfield;
mod bits;
mod browsing;
mod collections;
mod copying;
mod floats;
mod hashes;
mod keys;
pub mod large;
mod lcs;
pub mod lending;
mod lists;
mod picking;
mod popping;
mod ranges;
pub mod scanning;
mod scouting;
mod sorting;
pub mod streams;
mod strings;
pub mod waiting;

pub use self::collections::algebra::destinations;
pub use self::popping::{Pop, timeout_ms};
pub use self::scouting::Scout;
use std::collections::{BTreeMap, BTreeSet};

use self::collections::{algebra, sets, sorted};
use self::large::{Deferral, Recipe};
use crate::awaited::AwaitedSlot;
use crate::date::Date;
use crate::keyspace::Slot;
use crate::meter::{Meter, cost};
use crate::program::Program;
use crate::published::{Publication, Published};
use crate::table::{Spec, Verb};
use crate::{Key, Moment, Release, Reply, limits, scratch, text};

/// An error that is not a halt (see [`Meter`]) has changed nothing.
pub type Answer = Result<Reply, Reply>;

/// What one request runs against.
pub struct Scope<'s, 'a> {
    /// Sorted by key.
    pub slots: &'s mut [Slot<'a>],
    pub meter: &'s Meter,
    pub moment: Moment,
    date: &'s Date<'s>,
    /// The request is one command, so nothing in it can look at what that command has left.
    pub is_one_command: bool,
    /// The request carries a [listing](crate::restore::Listing) that no longer holds.
    pub is_outdated: bool,
    /// A time for TIME to go by in place of the date. The keys' own times still count.
    pub fixed_time_ms: Option<u64>,
    /// The same, but for TIME alone.
    pub steady_time_ms: Option<u64>,
    /// What TIME has answered. It stands still from then on.
    pub told_ms: Option<u64>,
    /// TTL or PTTL has gone by the date, or under a fixed time by when a key got its deadline.
    pub has_caught_up: bool,
    /// The first key that a script has built, and that the request does not name.
    pub unnamed: Option<Key>,
    /// Without one, the request is halted at that key.
    pub scout: Option<Scout<'a>>,
    /// The slots of the keys that its scripts have built so far.
    built: BTreeSet<usize>,
    pub deferral: Deferral<'s>,
    /// The keys that pops wait for, if the request is a [divisible](crate::Command::allow_division)
    /// block.
    pub awaited: Vec<AwaitedSlot>,
    /// What the request has published so far.
    pub published: Vec<Published>,
    published_bytes: usize,
    /// The request is a block of `restore --match`, whose deletions end every loan.
    pub is_restore: bool,
    /// Whether any key had a loan at the start.
    has_loans: bool,
    /// Whether all the slots have one tag, once a script has built a key.
    has_one_tag: Option<bool>,
    /// Each deadline that the request has given as a span, with the time from which that counted.
    spans: BTreeMap<u64, u64>,
}

/// A command and its first key.
struct Call<'s, 'a> {
    spec: &'static Spec,
    slot: &'s mut Slot<'a>,
    /// Those after the key.
    args: &'s [&'s [u8]],
    meter: &'s Meter,
    now_ms: u64,
    /// The request has a [fixed time](Scope::fixed_time_ms).
    is_time_fixed: bool,
    date: &'s Date<'s>,
    /// The request cannot go on to look at the key.
    is_alone: bool,
    spans: &'s mut BTreeMap<u64, u64>,
    /// For a command that [draws](Spec::draws). Each of a request's has another.
    seed: u64,
}

impl<'s, 'a> Scope<'s, 'a> {
    pub fn new(
        slots: &'s mut [Slot<'a>],
        meter: &'s Meter,
        moment: Moment,
        date: &'s Date<'s>,
    ) -> Scope<'s, 'a> {
        let (is_one_command, fixed_time_ms, told_ms) = (false, None, None);
        let (has_caught_up, spans) = (false, BTreeMap::new());
        Scope {
            is_outdated: false,
            is_restore: false,
            has_loans: slots.iter().any(|slot| slot.header.loan.is_some()),
            slots,
            meter,
            moment,
            date,
            is_one_command,
            fixed_time_ms,
            told_ms,
            has_caught_up,
            steady_time_ms: None,
            unnamed: None,
            scout: None,
            built: BTreeSet::new(),
            deferral: Deferral::default(),
            awaited: Vec::new(),
            published: Vec::new(),
            published_bytes: 0,
            has_one_tag: None,
            spans,
        }
    }

    /// Called after each command of a block. Fails if waiters should have been served before it.
    pub fn check_waiters(&mut self) -> Result<(), Reply> {
        if !self.awaited.iter_mut().any(|awaited| awaited.is_overtaken(self.slots)) {
            return Ok(());
        }
        // A replay heeds no waiters.
        self.date.go_by();
        Err(Reply::error("ERR these commands must run apart, since pops wait for their key"))
    }

    /// Called after the request has run. Notes if it gave a span that it did not announce.
    pub fn check_spans(&self, program: &Program) {
        if !self.spans.is_empty() && !program.announces_span() {
            self.date.note_unannounced_span();
        }
    }

    /// Whether the request was too old for a span that it gave to count from its own time.
    pub fn has_put_off_a_span(&self) -> bool {
        self.spans.values().any(|&start_ms| start_ms > self.moment.now_ms)
    }

    /// Keys expire by the date, so the time that one has left counts from that too, unless the
    /// request has given it that time itself. So do later spans, which may be made of the answer.
    ///
    /// A fixed time must be the same in the next try, so it moves on only to when the key was given
    /// its deadline. Otherwise the key would have more time left than it ever had.
    fn catch_up_for_ttl(&mut self, index: usize, clock: Clock) {
        let slot = &self.slots[index];
        let Some(at_ms) = slot.expire_at_ms().filter(|it| !self.spans.contains_key(it)) else {
            return;
        };
        let now_ms = match self.fixed_time_ms {
            Some(_) => slot.header.deadline_given_ms().unwrap_or(0).min(self.date.now_ms),
            None => self.date.now_ms,
        };
        if clock.tell(at_ms, now_ms) < clock.tell(at_ms, self.moment.now_ms) {
            self.date.go_by();
            (self.moment.now_ms, self.has_caught_up) = (now_ms, true);
            self.fixed_time_ms = self.fixed_time_ms.map(|fixed_ms| fixed_ms.max(now_ms));
        }
    }

    fn tell_time_ms(&mut self) -> u64 {
        *self.told_ms.get_or_insert_with(|| {
            let floor_ms = self.date.floor_ms(self.slots.iter().map(Slot::told_elsewhere));
            let time_ms = self
                .fixed_time_ms
                .or(self.steady_time_ms)
                .unwrap_or(self.date.now_ms)
                .max(floor_ms);
            // A script may work out deadlines from the answer, so spans count from it too.
            self.moment.now_ms = time_ms.min(self.date.now_ms);
            time_ms
        })
    }

    pub fn index_of(&self, name: &[u8]) -> Result<usize, Reply> {
        self.find(name).ok_or_else(|| self.meter.halt(undeclared(name)))
    }

    /// The same for a key that a script has built. All the request's keys must have its tag, so
    /// that whether this works never depends on which tags share a shard.
    /// `None` if only the scout has it.
    pub fn index_of_built(&mut self, name: &[u8]) -> Result<Option<usize>, Reply> {
        let key = Key::user(name);
        // This is not charged for. Random numbers are seeded by the steps so far, so a charge for
        // each key would have the next run draw other ones, and perhaps build another key.
        let has_one_tag = *self.has_one_tag.get_or_insert_with(|| {
            self.slots.iter().all(|slot| slot.key.tag() == self.slots[0].key.tag())
        });
        if !has_one_tag || self.slots.first().is_none_or(|slot| slot.key.tag() != key.tag()) {
            return Err(self.meter.halt(undeclared(name)));
        }
        if let Some(index) = self.find(name) {
            self.built.insert(index);
            return Ok(Some(index));
        }
        let what = "the number of keys of a request whose script builds some";
        let Some(scout) = &mut self.scout else {
            self.meter.check(what, self.slots.len() + 1, self.most_keys())?;
            self.unnamed = Some(key);
            return Err(self.meter.halt(undeclared(name)));
        };
        if !scout.keys.contains_key(&key) {
            self.meter.check(
                what,
                self.slots.len() + scout.keys.len() + 1,
                limits::REQUEST_KEYS,
            )?;
            self.unnamed.get_or_insert_with(|| key.clone());
            scout.keys.insert(key, None);
        }
        Ok(None)
    }

    fn most_keys(&self) -> usize {
        if self.meter.release.get() >= Release::V0_7 {
            limits::REQUEST_KEYS
        } else {
            limits::KEYS_WITH_BUILT
        }
    }

    /// The users' keys that the request does not declare, and has not built in this run.
    pub fn unused_keys(&self, program: &Program) -> Vec<Key> {
        let declared = BTreeSet::from_iter(program.declared_keys());
        let is_unused = |(index, slot): &(usize, &Slot)| {
            !self.built.contains(index)
                && slot.key.user_name().is_some_and(|it| !declared.contains(it))
        };
        self.slots.iter().enumerate().filter(is_unused).map(|(_, slot)| slot.key.clone()).collect()
    }

    fn find(&self, name: &[u8]) -> Option<usize> {
        // Users' keys sort first, so a hidden one is greater than any name.
        self.slots
            .binary_search_by(|slot| {
                slot.key.user_name().map_or(std::cmp::Ordering::Greater, |own| own.cmp(name))
            })
            .ok()
    }

    fn slot(&mut self, name: &[u8]) -> Result<&mut Slot<'a>, Reply> {
        let index = self.index_of(name)?;
        Ok(&mut self.slots[index])
    }

    /// It answers zero, since a replay could not know how many had subscribed.
    fn publish(&mut self, publication: Publication) -> Answer {
        self.published_bytes += publication.bytes();
        let what = "the size in bytes of all that the request publishes";
        self.meter.check(what, self.published_bytes, limits::REQUEST_BYTES)?;
        self.published.push(Published { publication, counted_at: None, position: 0 });
        count(0)
    }

    /// Runs a STORE command, which answers the size of its result.
    fn store(&mut self, target: &[u8], run: impl FnOnce(&mut Self) -> Answer) -> Answer {
        self.build(target, false, |scope| run(scope).map(drop))?;
        count(self.slot(target)?.header.value.members())
    }

    /// For a command that [was too large](Deferral): the slot of its target, and what goes there.
    pub fn recipe(&self, spec: &Spec, args: &[&[u8]]) -> Result<(usize, Recipe), Reply> {
        use Verb::*;
        let (target, recipe) = match spec.verb {
            Rename | RenameNx | Copy => (args[1], Recipe::Copy(self.index_of(args[0])?)),
            ZRangeStore | ZRemRangeByRank | ZRemRangeByScore | ZRemRangeByLex => {
                (args[0], collections::ranges::recipe(self, spec.verb, args)?)
            }
            _ => (args[0], algebra::recipe(self, spec, args)?),
        };
        Ok((self.index_of(target)?, recipe))
    }

    /// Runs any command but a script. It must accept this many arguments.
    pub fn run(&mut self, spec: &'static Spec, args: &[&[u8]]) -> Answer {
        use Verb::*;
        #[cfg(test)]
        args.iter().for_each(|arg| crate::panics::tests::planted_bug(arg));
        self.meter.charge(
            cost::CALL + args.iter().map(|arg| 1 + cost::copying(arg.len())).sum::<usize>(),
        )?;
        self.note_keys_of(spec, args);
        let run = match spec.verb {
            Ping if args.is_empty() => return Ok(Reply::Status("PONG".into())),
            Ping | Echo if args.len() == 1 => return Ok(Reply::bulk(args[0])),
            Ping | Echo => return Err(spec.wrong_arity()),
            Time => {
                let time_ms = self.tell_time_ms();
                let parts = [time_ms / 1000, time_ms % 1000 * 1000];
                return Ok(Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into()));
            }
            Eval | EvalSha | EvalRo | EvalShaRo | FCall | FCallRo => {
                return Err(Reply::error("ERR This Redis command is not allowed from script"));
            }
            Publish | SPublish => return self.publish(Publication::new(spec, args[0], args[1])?),
            MGet => return strings::mget(self, args),
            MSet | MSetNx => return strings::mset(self, spec, args),
            Del | Unlink => return keys::count(self, args, Slot::delete),
            Exists | Touch => return keys::count(self, args, |slot, _| Ok(slot.exists())),
            Rename | RenameNx => return copying::rename(self, spec, args),
            Copy => return copying::copy(self, args),
            BitOp => return bits::bitop(self, args),
            Lcs => return lcs::lcs(self, args),
            SMove => return sets::move_member(self, args),
            LMove | RPopLPush | LMPop | ZMPop | BLPop | BRPop | BLMove | BRPopLPush | BLMPop
            | BZPopMin | BZPopMax | BZMPop => {
                return popping::run(self, spec, args);
            }
            XAdd | XLen | XRange | XRevRange | XDel | XTrim | XSetId | XRead | XReadGroup
            | XGroup | XAck | XPending | XClaim | XAutoClaim | XInfo => {
                return streams::run(self, spec, args);
            }
            Sort | SortRo => return sorting::sort(self, spec, args),
            ZRangeStore => return self.store(args[0], |it| collections::ranges::store(it, args)),
            ZRemRangeByRank | ZRemRangeByScore | ZRemRangeByLex => {
                return collections::ranges::remove(self, spec.verb, args);
            }
            SUnionStore | SInterStore | SDiffStore | ZUnionStore | ZInterStore | ZDiffStore => {
                return self.store(args[0], |scope| algebra::run(scope, spec, args));
            }
            SUnion | SInter | SDiff | SInterCard | ZUnion | ZInter | ZDiff | ZInterCard => {
                return algebra::run(self, spec, args);
            }

            Get => strings::get,
            Set => strings::set,
            SetNx => strings::setnx,
            SetEx | PSetEx => strings::setex,
            GetSet => strings::getset,
            GetDel => strings::getdel,
            GetEx => strings::getex,
            Append => strings::append,
            StrLen => strings::strlen,
            Incr | IncrBy | Decr | DecrBy => strings::add,
            IncrByFloat => floats::incrbyfloat,
            GetRange | SubStr => ranges::getrange,
            SetRange => ranges::setrange,
            GetBit => bits::getbit,
            SetBit => bits::setbit,
            BitCount => bits::bitcount,
            BitPos => bits::bitpos,
            BitField | BitFieldRo => bitfield::bitfield,
            HSet | HMSet => hashes::hset,
            HSetNx => hashes::hsetnx,
            HGet | HExists | HStrLen => hashes::hget,
            HMGet => hashes::hmget,
            HGetAll => hashes::hgetall,
            HKeys | HVals => hashes::list,
            HDel => hashes::hdel,
            HLen => hashes::hlen,
            HIncrBy => hashes::hincrby,
            HIncrByFloat => floats::hincrbyfloat,
            HScan => browsing::hscan,
            HRandField => browsing::hrandfield,
            Type => keys::type_name,
            Expire | PExpire | ExpireAt | PExpireAt => keys::expire,
            Ttl | PTtl | ExpireTime | PExpireTime => keys::ttl,
            Persist => keys::persist,
            SAdd => sets::add,
            SIsMember | SMIsMember => sets::contains,
            SMembers => sets::members,
            SPop => sets::pop,
            SRem | ZRem => collections::remove,
            SCard | ZCard => collections::cardinality,
            SRandMember | ZRandMember => collections::random_members,
            SScan | ZScan => collections::scan,
            ZAdd | ZIncrBy => sorted::add,
            ZScore | ZMScore => sorted::scores,
            ZRank | ZRevRank => sorted::rank,
            ZPopMin | ZPopMax => sorted::pop,
            ZCount | ZLexCount => collections::ranges::size,
            ZRange | ZRevRange | ZRangeByScore | ZRevRangeByScore | ZRangeByLex
            | ZRevRangeByLex => collections::ranges::list,
            LPush | RPush | LPushX | RPushX => lists::push,
            LPop | RPop => lists::pop,
            LLen => lists::length,
            LRange => lists::range,
            LIndex => lists::get,
            LSet => lists::set,
            LInsert => lists::insert,
            LRem => lists::remove,
            LTrim => lists::trim,
            LPos => lists::position,
        };
        let index = self.index_of(args[0])?;
        if matches!(spec.verb, Ttl | PTtl) {
            self.catch_up_for_ttl(index, keys::clock_of(spec.verb));
        }
        let (meter, Moment { now_ms, seed }) = (self.meter, self.moment);
        if spec.draws() {
            self.moment.seed = fastrand::Rng::with_seed(!seed).u64(..);
        }
        let (date, is_alone, slot) = (self.date, self.is_one_command, &mut self.slots[index]);
        let (spans, args, is_time_fixed) =
            (&mut self.spans, &args[1..], self.fixed_time_ms.is_some());
        run(Call { spec, slot, args, meter, now_ms, is_time_fixed, date, is_alone, spans, seed })
    }
}

pub fn undeclared(name: &[u8]) -> Reply {
    let name = name[..name.len().min(128)].escape_ascii();
    Reply::error(format!(
        "ERR undeclared key '{name}': a script must get its keys in KEYS, unless all the request's \
         keys have one {{tag}} and this has it too; nothing was changed"
    ))
}

/// How a command writes a time.
#[derive(Clone, Copy, PartialEq)]
struct Clock {
    unit_ms: i64,
    since_epoch: bool,
}

impl Clock {
    const EX: Clock = Clock { unit_ms: 1000, since_epoch: false };
    const PX: Clock = Clock { unit_ms: 1, since_epoch: false };
    const EXAT: Clock = Clock { unit_ms: 1000, since_epoch: true };
    const PXAT: Clock = Clock { unit_ms: 1, since_epoch: true };

    fn origin_ms(self, now_ms: u64) -> i64 {
        if self.since_epoch { 0 } else { now_ms as i64 }
    }

    /// A deadline as this clock writes it, to the nearest unit.
    fn tell(self, at_ms: u64, now_ms: u64) -> i64 {
        let (left_ms, unit_ms) =
            (at_ms.saturating_sub(self.origin_ms(now_ms) as u64), self.unit_ms as u64);
        (left_ms.saturating_add(unit_ms / 2) / unit_ms) as i64
    }
}

impl Call<'_, '_> {
    fn resolve(&mut self, time: i64, clock: Clock) -> Result<i64, Reply> {
        if !clock.since_epoch && time > 0 {
            let span_ms = time.saturating_mul(clock.unit_ms) as u64;
            self.now_ms = self.date.start_of_span_ms(self.now_ms, span_ms, self.is_time_fixed);
        }
        let at_ms = time
            .checked_mul(clock.unit_ms)
            .and_then(|ms| ms.checked_add(clock.origin_ms(self.now_ms)));
        at_ms.ok_or_else(|| self.invalid_time())
    }

    fn invalid_time(&self) -> Reply {
        Reply::error(format!("ERR invalid expire time in '{}' command", self.spec.name))
    }

    /// A time already past deletes the key. A date is past if it is so by the leader, who has
    /// expired the request's other keys. A span that has run out before a replay leaves the key for
    /// the rest of the request, which expects to find what it has just written.
    fn expire_at(&mut self, (at_ms, clock): (i64, Clock)) -> Result<(), Reply> {
        if at_ms <= self.now_ms as i64
            || clock.since_epoch
                && !self.is_alone
                && self.date.has_reached(at_ms as u64, self.now_ms)
        {
            if clock.since_epoch {
                self.date.note_ended(at_ms.max(0) as u64, self.now_ms);
            }
            self.slot.delete(self.meter).map(drop)
        } else {
            if !self.is_alone && !clock.since_epoch {
                self.spans.insert(at_ms as u64, self.now_ms);
            }
            self.slot.set_expiry(Some(at_ms as u64), self.meter)?;
            self.slot.header.note_new_deadline(self.now_ms);
            self.slot.header.span_ms = at_ms as u64 - self.now_ms;
            Ok(())
        }
    }
}

fn sum(value: i64, increment: i64) -> Result<(i64, bytes::Bytes), Reply> {
    let sum = value
        .checked_add(increment)
        .ok_or_else(|| Reply::error("ERR increment or decrement would overflow"))?;
    Ok((sum, scratch::copy(itoa::Buffer::new().format(sum).as_bytes())))
}

/// Reads a number that must be at least `least`. Any other text gets the same error.
fn at_least(least: i64, word: &[u8], error: &str) -> Result<usize, Reply> {
    let number = text::parse_integer(word).filter(|&number| number >= least);
    number.map(|number| number as usize).ok_or_else(|| Reply::error(format!("ERR {error}")))
}

/// The count of SPOP, LPOP and their kin, if there is one.
fn pop_count(args: &[&[u8]]) -> Result<Option<usize>, Reply> {
    match args {
        [] => Ok(None),
        [count] => at_least(0, count, "value is out of range, must be positive").map(Some),
        _ => Err(text::syntax_error()),
    }
}

fn count(number: usize) -> Answer {
    Ok(Reply::Int(number as i64))
}
