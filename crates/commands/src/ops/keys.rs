//! Commands on keys of any type.

use super::{Answer, Call, Clock, Scope};
use crate::keyspace::Slot;
use crate::meter::Meter;
use crate::table::Verb;
use crate::{Reply, text};

/// The number of keys for which `action` says yes.
pub fn count<'a>(
    scope: &mut Scope<'_, 'a>,
    names: &[&[u8]],
    action: fn(&mut Slot<'a>, &Meter) -> Result<bool, Reply>,
) -> Answer {
    let meter = scope.meter;
    let hits = names.iter().map(|name| action(scope.slot(name)?, meter).map(i64::from));
    Ok(Reply::Int(hits.sum::<Result<_, _>>()?))
}

pub fn type_name(call: Call) -> Answer {
    Ok(Reply::Status(call.slot.header.value.type_name().into()))
}

pub(super) fn clock_of(verb: Verb) -> Clock {
    match verb {
        Verb::Expire | Verb::Ttl => Clock::EX,
        Verb::PExpire | Verb::PTtl => Clock::PX,
        Verb::ExpireAt | Verb::ExpireTime => Clock::EXAT,
        _ => Clock::PXAT,
    }
}

pub fn expire(mut call: Call) -> Answer {
    let mut flags = [false; 4];
    for word in &call.args[1..] {
        let known = ["NX", "XX", "GT", "LT"].iter().position(|flag| text::is(word, flag));
        let unknown =
            || Reply::error(format!("ERR Unsupported option {}", String::from_utf8_lossy(word)));
        flags[known.ok_or_else(unknown)?] = true;
    }
    let [nx, xx, gt, lt] = flags;
    if nx && (xx || gt || lt) {
        return Err(Reply::error(
            "ERR NX and XX, GT or LT options at the same time are not compatible",
        ));
    }
    if gt && lt {
        return Err(Reply::error("ERR GT and LT options at the same time are not compatible"));
    }
    let clock = clock_of(call.spec.verb);
    let at_ms = call.resolve(text::integer(call.args[0])?, clock)?;
    let refused = match call.slot.expire_at_ms() {
        None => !call.slot.exists() || xx || gt,
        Some(current) => nx || gt && at_ms <= current as i64 || lt && at_ms >= current as i64,
    };
    if !refused {
        call.expire_at((at_ms, clock))?;
    }
    Ok(Reply::Int((!refused).into()))
}

pub fn ttl(call: Call) -> Answer {
    let clock = clock_of(call.spec.verb);
    Ok(Reply::Int(match call.slot.expire_at_ms() {
        None if call.slot.exists() => -1,
        None => -2,
        Some(at_ms) => clock.tell(at_ms, *call.spans.get(&at_ms).unwrap_or(&call.now_ms)),
    }))
}

pub fn persist(call: Call) -> Answer {
    let expires = call.slot.expire_at_ms().is_some();
    if expires {
        call.slot.set_expiry(None, call.meter)?;
    }
    Ok(Reply::Int(expires.into()))
}
