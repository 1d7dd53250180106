//! Strings and counters.

use super::{Answer, Call, Clock, Scope, count, sum};
use crate::meter::cost;
use crate::table::{Spec, Verb};
use crate::{Release, Reply, scratch, text};

/// The options of SET and GETEX.
#[derive(Default)]
struct Options<'a> {
    must_exist: Option<bool>,
    /// What IFEQ says that the value must be.
    must_equal: Option<&'a [u8]>,
    get: bool,
    /// KEEPTTL for SET, PERSIST for GETEX.
    contrary: bool,
    expiry: Option<(Clock, &'a [u8])>,
}

impl<'a> Options<'a> {
    fn parse(words: &[&'a [u8]], call: &Call) -> Result<Options<'a>, Reply> {
        let clocks =
            [("EX", Clock::EX), ("PX", Clock::PX), ("EXAT", Clock::EXAT), ("PXAT", Clock::PXAT)];
        let for_set = call.spec.verb == Verb::Set;
        let may_compare = for_set && call.meter.release.get() >= Release::V0_7;
        let mut options = Options::default();
        let mut words = words.iter();
        while let Some(word) = words.next() {
            let is = |name: &str| text::is(word, name);
            if let Some(&(_, clock)) = clocks.iter().find(|(name, _)| is(name))
                && !options.contrary
                && options.expiry.is_none_or(|(earlier, _)| earlier == clock)
                && let Some(time) = words.next()
            {
                options.expiry = Some((clock, time));
            } else if for_set
                && (is("NX") || is("XX"))
                && options.must_exist != Some(is("NX"))
                && options.must_equal.is_none()
            {
                options.must_exist = Some(is("XX"));
            } else if may_compare
                && is("IFEQ")
                && options.must_exist.is_none()
                && options.must_equal.is_none()
                && let Some(value) = words.next()
            {
                options.must_equal = Some(value);
            } else if for_set && is("GET") {
                options.get = true;
            } else if is(if for_set { "KEEPTTL" } else { "PERSIST" }) && options.expiry.is_none() {
                options.contrary = true;
            } else {
                return Err(Reply::error("ERR syntax error"));
            }
        }
        Ok(options)
    }

    fn deadline(&self, call: &mut Call) -> Result<Option<(i64, Clock)>, Reply> {
        let Some((clock, time)) = self.expiry else { return Ok(None) };
        match text::integer(time)? {
            ..=0 => Err(call.invalid_time()),
            time => Ok(Some((call.resolve(time, clock)?, clock))),
        }
    }
}

fn store(mut call: Call, value: &[u8], options: Options) -> Answer {
    let deadline = options.deadline(&mut call)?;
    let previous = if options.get { Some(call.slot.string(call.meter)?.into()) } else { None };
    let differs = match options.must_equal {
        Some(expected) => call.slot.string(call.meter)?.as_deref() != Some(expected),
        None => false,
    };
    if differs || options.must_exist.is_some_and(|must_exist| must_exist != call.slot.exists()) {
        return Ok(previous.unwrap_or(Reply::Nil));
    }
    if options.get || options.must_exist == Some(false) {
        call.slot.note_seen();
    }
    call.slot.end_loan();
    call.slot.set_string(scratch::copy(value), call.meter)?;
    match deadline {
        Some(deadline) => call.expire_at(deadline)?,
        None if options.contrary => {}
        None => call.slot.set_expiry(None, call.meter)?,
    }
    Ok(previous.unwrap_or(Reply::OK))
}

pub fn set(call: Call) -> Answer {
    let args = call.args;
    let options = Options::parse(&args[1..], &call)?;
    store(call, args[0], options)
}

pub fn setnx(call: Call) -> Answer {
    let value = call.args[0];
    let reply = store(call, value, Options { must_exist: Some(false), ..Options::default() })?;
    count((reply == Reply::OK).into())
}

pub fn setex(call: Call) -> Answer {
    let clock = if call.spec.verb == Verb::SetEx { Clock::EX } else { Clock::PX };
    let args = call.args;
    store(call, args[1], Options { expiry: Some((clock, args[0])), ..Options::default() })
}

pub fn getset(call: Call) -> Answer {
    let value = call.args[0];
    store(call, value, Options { get: true, ..Options::default() })
}

pub fn get(call: Call) -> Answer {
    Ok(call.slot.string(call.meter)?.into())
}

pub fn getdel(call: Call) -> Answer {
    let value = call.slot.string(call.meter)?;
    call.slot.note_seen();
    call.slot.delete(call.meter)?;
    Ok(value.into())
}

pub fn getex(mut call: Call) -> Answer {
    let options = Options::parse(call.args, &call)?;
    let Some(value) = call.slot.string(call.meter)? else { return Ok(Reply::Nil) };
    if let Some(deadline) = options.deadline(&mut call)? {
        call.expire_at(deadline)?;
    } else if options.contrary && call.slot.expire_at_ms().is_some() {
        call.slot.set_expiry(None, call.meter)?;
    }
    Ok(Reply::Bulk(value))
}

pub fn append(call: Call) -> Answer {
    let value = [&call.slot.string(call.meter)?.unwrap_or_default(), call.args[0]].concat();
    let length = value.len();
    call.meter.charge(cost::copying(length))?;
    call.slot.set_string(value.into(), call.meter)?;
    count(length)
}

pub fn strlen(call: Call) -> Answer {
    count(call.slot.string_length()?)
}

pub fn add(call: Call) -> Answer {
    let mut increment = call.args.first().map_or(Ok(1), |amount| text::integer(amount))?;
    if matches!(call.spec.verb, Verb::Decr | Verb::DecrBy) {
        increment =
            increment.checked_neg().ok_or_else(|| Reply::error("ERR decrement would overflow"))?;
    }
    let (total, digits) = sum(
        call.slot.string(call.meter)?.map_or(Ok(0), |value| text::integer(&value))?,
        increment,
    )?;
    call.slot.set_string(digits, call.meter)?;
    Ok(Reply::Int(total))
}

pub fn mget(scope: &mut Scope, names: &[&[u8]]) -> Answer {
    let meter = scope.meter;
    let values =
        names.iter().map(|name| Ok(scope.slot(name)?.string(meter).unwrap_or_default().into()));
    Ok(Reply::Array(values.collect::<Result<_, Reply>>()?))
}

pub fn mset(scope: &mut Scope, spec: &Spec, args: &[&[u8]]) -> Answer {
    let (pairs, []) = args.as_chunks::<2>() else { return Err(spec.wrong_arity()) };
    let only_new = spec.verb == Verb::MSetNx;
    for [name, _] in pairs {
        if only_new && scope.slot(name)?.exists() {
            return count(0);
        }
    }
    let meter = scope.meter;
    for [name, value] in pairs {
        let slot = scope.slot(name)?;
        if !only_new {
            slot.end_loan();
        }
        slot.set_string(scratch::copy(value), meter)?;
        slot.set_expiry(None, meter)?;
    }
    if only_new { count(1) } else { Ok(Reply::OK) }
}
