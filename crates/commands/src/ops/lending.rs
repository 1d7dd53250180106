//! Runs the tries of a [blocking pop](crate::blocking), and the block that undoes one. It also
//! follows what other requests see of a key that has a [loan](crate::keyspace::loan).

use xxhash_rust::xxh3::xxh3_64;

use super::{Answer, Pop, Scope, waiting};
use crate::blocking::{NAMELESS, OCCUPIED, Terms};
use crate::keyspace::Slot;
use crate::keyspace::loan::Knowledge;
use crate::program::{Call, Program, malformed};
use crate::table::{Spec, Verb};
use crate::{Moment, Release, Reply, limits, text};

/// For a program that [has a loan](Program::has_loan), [has waited](Program::has_waited) or has a
/// turn.
pub fn run(program: &Program, scope: &mut Scope) -> Answer {
    let reply = match (&program.calls[..], &program.watches[..]) {
        ([Call::Run(spec, args)], []) if program.token_life_ms.is_some() => {
            let pop = Pop::parse(spec.verb, args).ok_or_else(malformed)??;
            try_pop(program, pop, scope)?
        }
        (calls, &[(key, loan)]) => put_back(calls, key, loan, scope)?,
        _ => return Err(malformed()),
    };
    scope.meter.running()?;
    Ok(reply)
}

fn try_pop(program: &Program, mut pop: Pop, scope: &mut Scope) -> Answer {
    if let Some(turn) = program.turn
        && let Some(reply) = waiting::reply_unless_in_turn(program, turn, &pop, scope)?
    {
        return Ok(reply);
    }
    if program.has_waited {
        let wanted = if pop.is_of_sorted_sets() { "zset" } else { "list" };
        while scope.slot(pop.sources()[0])?.header.value.type_name() != wanted {
            match &mut pop {
                Pop::First { keys, .. } if keys.len() > 1 => *keys = &keys[1..],
                _ => return Ok(Reply::NilArray),
            }
        }
    }
    let mut lender = None;
    for &key in pop.sources().iter().filter(|_| program.has_loan) {
        let slot = scope.slot(key)?;
        lender = lender.or(slot.exists().then(|| (key, slot.expire_at_ms())));
    }
    let reply = pop.run(scope)?;
    scope.meter.check("the reply's size in bytes", reply.size(), limits::REPLY_BYTES)?;
    let Some((key, expire_at_ms)) = lender else { return Ok(reply) };
    let token = xxh3_64(scope.slots.last().expect("it has a token").key.as_bytes());
    let Moment { now_ms, seed } = program.moment;
    let (node, is_nameless) = (seed & !NAMELESS, seed & NAMELESS != 0);
    let slot = scope.slot(key)?;
    let loan = slot.header.lend(token, pop.is_of_sorted_sets(), node, (now_ms, program.release));
    // The queue may have got its deadline while the loan was displaced.
    if expire_at_ms.is_some() && program.release >= Release::V0_7 {
        slot.header.note_new_deadline(now_ms);
    }
    if !slot.exists() {
        slot.header.note_lost_deadline(expire_at_ms);
    }
    Ok(Terms { loan, expire_at_ms, is_nameless }.wrap(reply))
}

/// The first call is the push. A second has the deadline that the key had at the pop.
fn put_back(calls: &[Call], key: &[u8], loan: &[u8], scope: &mut Scope) -> Answer {
    let now_ms = scope.moment.now_ms;
    let slot = scope.slot(key)?;
    let Some(loan) = slot.header.loan.filter(|it| it.id.to_be_bytes() == loan) else {
        return Ok(Reply::NilArray);
    };
    let (push, args, old_ms) = match calls {
        [Call::Run(push, args)] => (push, args, None),
        [Call::Run(push, args), Call::Run(_, expiry)] => {
            (push, args, Some(text::integer(expiry.last().ok_or_else(malformed)?)? as u64))
        }
        _ => return Err(malformed()),
    };
    // A key that has lived on has kept its own deadline, however that was changed.
    let is_anew = !slot.exists();
    let lost_ms = old_ms.and(loan.lost_deadline_ms);
    if lost_ms.is_some_and(|ms| ms <= now_ms) || old_ms.is_some_and(|ms| ms <= loan.lapsed_ms) {
        return Ok(Reply::NilArray);
    }
    let wanted = if push.verb == Verb::ZAdd { "zset" } else { "list" };
    if !is_anew && slot.header.value.type_name() != wanted {
        return Ok(OCCUPIED);
    }
    scope.run(push, args)?;
    // The deadline would cut the time of other elements short.
    if let Some(at_ms) = lost_ms.filter(|_| is_anew) {
        scope.run(Verb::PExpireAt.spec(), &[key, at_ms.to_string().as_bytes()])?;
    }
    Ok(Reply::OK)
}

impl Scope<'_, '_> {
    /// Runs a request, whose commands do not meet the loans that lie beside values of another type.
    /// What they do to such a value has no bearing on the elements.
    pub fn beside_loans<T>(&mut self, program: &Program, run: impl FnOnce(&mut Self) -> T) -> T {
        if !self.has_loans {
            return run(self);
        }
        let mut aside = Vec::new();
        if !program.has_loan && !self.is_restore {
            let take = |(index, slot): (_, &mut Slot)| Some((index, slot.header.take_displaced()?));
            aside.extend(self.slots.iter_mut().enumerate().filter_map(take));
        }
        let result = run(self);
        aside.into_iter().for_each(|(index, loan)| self.slots[index].header.loan = Some(loan));
        self.slots.iter_mut().for_each(|slot| slot.header.note_displacement(program));
        result
    }

    /// Called before commands that are one step to their sender, who has seen the watched keys.
    pub fn know_only(&mut self, watches: &[(&[u8], &[u8])]) {
        if self.has_loans {
            self.slots.iter_mut().for_each(|slot| slot.knowledge = Knowledge::Unnamed);
            watches.iter().for_each(|(name, _)| self.note_key(name, true));
        }
    }

    /// Called before each command. One that names a key twice has it as both source and target.
    pub(super) fn note_keys_of(&mut self, spec: &Spec, args: &[&[u8]]) {
        if !self.has_loans {
            return;
        }
        let indexes = spec.key_indexes(args).into_iter().flatten();
        let mut names = Vec::from_iter(indexes.map(|index| args[index]));
        let is_deletion = matches!(spec.verb, Verb::Del | Verb::Unlink);
        if is_deletion {
            names.sort_unstable();
            names.dedup();
        }
        let needs_no_target = spec.verb == Verb::RenameNx
            || spec.verb == Verb::Copy && !args[2..].iter().any(|it| text::is(it, "REPLACE"));
        let clears = is_deletion
            || matches!(
                spec.verb,
                Verb::LTrim | Verb::ZRemRangeByRank | Verb::ZRemRangeByScore | Verb::ZRemRangeByLex
            );
        // Earlier releases do not note why a key is absent.
        let is_old = self.meter.release.get() < Release::V0_7;
        let may_come_back = |slot: &Slot| {
            !slot.exists()
                && slot.header.loan.is_none_or(|it| is_old || it.is_renamed || !it.notes_renames)
        };
        for name in names {
            let is_away = self.find(name).is_some_and(|index| may_come_back(&self.slots[index]));
            self.note_key(name, needs_no_target || is_away && !clears);
        }
    }

    fn note_key(&mut self, name: &[u8], is_seen: bool) {
        let Some(index) = self.find(name) else { return };
        let knowledge = &mut self.slots[index].knowledge;
        *knowledge = match knowledge {
            Knowledge::Unnamed if !is_seen => Knowledge::Named,
            _ => Knowledge::Seen,
        };
    }
}
