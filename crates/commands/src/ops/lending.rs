//! Runs the tries of a [blocking pop](crate::blocking), and the block that undoes one.

use xxhash_rust::xxh3::xxh3_64;

use super::{Answer, Pop, Scope};
use crate::blocking::Terms;
use crate::program::{Call, Program, malformed};
use crate::{Moment, Reply, limits};

/// For a program that [has a loan](Program::has_loan) or [has waited](Program::has_waited).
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
    let Moment { now_ms, seed: node } = program.moment;
    let loan = scope.slot(key)?.header.lend(token, pop.is_of_sorted_sets(), node, now_ms);
    Ok(Terms { loan, expire_at_ms }.wrap(reply))
}

/// The first call is the push. A second gives the key its old deadline, unless the key has other
/// elements, whose time that would cut short.
fn put_back(calls: &[Call], key: &[u8], loan: &[u8], scope: &mut Scope) -> Answer {
    let slot = scope.slot(key)?;
    if slot.header.loan.is_none_or(|it| it.id.to_be_bytes() != loan) {
        return Ok(Reply::NilArray);
    }
    for call in calls.iter().take(if slot.exists() { 1 } else { 2 }) {
        let Call::Run(spec, args) = call else { return Err(malformed()) };
        scope.run(spec, args)?;
    }
    Ok(Reply::OK)
}
