//! Sets. Members are listed in the order in which they were added.

use super::{pick, pop_count};
use crate::Reply;
use crate::keyspace::collection::{Collection, Kind};
use crate::ops::{Answer, Call, Scope, count};
use crate::table::Verb;

pub fn add(mut call: Call) -> Answer {
    let members = call.args;
    count(call.change(|set| {
        let before = set.len();
        members.iter().try_for_each(|member| set.put(member, set.find(member)?, 1.0))?;
        Ok(set.len() - before)
    })?)
}

/// SISMEMBER and SMISMEMBER.
pub fn contains(call: Call) -> Answer {
    let set = call.open()?;
    let contains = |member: &&[u8]| count(set.find(member)?.is_some().into());
    if call.spec.verb == Verb::SIsMember {
        return contains(&call.args[0]);
    }
    Ok(Reply::Array(call.args.iter().map(contains).collect::<Result<_, _>>()?))
}

pub fn members(call: Call) -> Answer {
    let members = Collection::open(call.slot, Kind::Set, call.meter)?.members()?;
    Ok(Reply::Set(members.into_iter().map(|(member, _)| Reply::Bulk(member)).collect()))
}

pub fn pop(mut call: Call) -> Answer {
    let (wanted, seed, meter) = (pop_count(call.args)?, call.seed, call.meter);
    let popped = call.change(|set| {
        let picked = pick(set, wanted.unwrap_or(1) as i64, seed, meter)?;
        set.remove_all(&picked).map(|()| picked)
    })?;
    let mut members = popped.into_iter().map(|entry| entry.member);
    Ok(if wanted.is_some() {
        Reply::Set(members.map(Reply::Bulk).collect())
    } else {
        members.next().into()
    })
}

pub fn move_member(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let (&[source, destination, member], meter) = (args, scope.meter) else {
        unreachable!("its arity is four")
    };
    if !scope.slot(source)?.exists() {
        return count(0);
    }
    Collection::open(scope.slot(destination)?, Kind::Set, meter)?;
    if source == destination {
        return scope.run(Verb::SIsMember.spec(), &[source, member]);
    }
    let removed = scope.run(Verb::SRem.spec(), &[source, member])?;
    if removed == Reply::Int(1) {
        scope.run(Verb::SAdd.spec(), &[destination, member])?;
    }
    Ok(removed)
}
