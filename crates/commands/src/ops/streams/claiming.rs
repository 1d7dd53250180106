//! XCLAIM and XAUTOCLAIM.

use super::syntax::{self, error};
use super::{Call, entry_reply, id_reply, must_stop};
use crate::keyspace::stream::{Consumer, Group, Id};
use crate::meter::Meter;
use crate::ops::{Answer, Scope};
use crate::table::Verb;
use crate::{Reply, limits, text};

const DEFAULT_COUNT: usize = 100;
/// XAUTOCLAIM looks at so many pending entries for each that it may claim.
const LOOKS_PER_CLAIM: usize = 10;
/// It also stops once its reply has this much, and its cursor says where.
const CLAIMED_BYTES: usize = limits::REPLY_BYTES / 2;

/// The terms on which entries change hands.
#[derive(Default)]
struct Claim<'w> {
    consumer: &'w [u8],
    now_ms: u64,
    least_idle_ms: u64,
    delivered_ms: u64,
    deliveries: Option<u64>,
    is_forced: bool,
    wants_only_ids: bool,
    /// The consumer, once it has been seen.
    owner: Option<Consumer>,
}

enum Claimed {
    Entry(Reply),
    /// The entry has been deleted, and so is pending no longer.
    Gone,
    Not,
}

impl<'w> Claim<'w> {
    fn new(call: &Call<'w, '_>, least_idle_ms: i64) -> Claim<'w> {
        let (consumer, now_ms, least_idle_ms) =
            (call.args[1], call.now_ms(), least_idle_ms.max(0) as u64);
        Claim {
            consumer,
            now_ms,
            least_idle_ms,
            delivered_ms: call.delivery_ms(),
            ..Claim::default()
        }
    }

    fn take(&mut self, group: &mut Group, id: Id, meter: &Meter) -> Result<Claimed, Reply> {
        let Some(item) = group.stream().find(id)? else {
            return group.acknowledge(id).map(|_| Claimed::Gone);
        };
        let pending = group.pending(id)?;
        let earlier = match &pending {
            Some(it) if self.now_ms.saturating_sub(it.delivered_ms) >= self.least_idle_ms => {
                it.deliveries
            }
            None if self.is_forced => 1,
            _ => return Ok(Claimed::Not),
        };
        let owner = match &self.owner {
            Some(owner) => owner,
            None => self.owner.insert(group.see(self.consumer, self.now_ms)?),
        };
        let counted = earlier.wrapping_add(u64::from(!self.wants_only_ids));
        let deliveries = self.deliveries.unwrap_or(counted);
        group.assign((id, pending.as_ref()), owner, self.delivered_ms, deliveries)?;
        Ok(Claimed::Entry(match self.wants_only_ids {
            true => id_reply(id),
            false => entry_reply(id, Some(group.stream().entry(item)?), meter)?,
        }))
    }
}

pub(super) fn claim(mut call: Call) -> Answer {
    call.group()?;
    let invalid = |what: &str| format!("Invalid {what} argument for XCLAIM");
    let mut claim = Claim::new(&call, syntax::integer(call.args[2], invalid("min-idle-time"))?);
    let ids = Vec::from_iter(call.args[3..].iter().map_while(|word| syntax::id(word).ok()));
    let (mut options, mut last_id) = (&call.args[3 + ids.len()..], Id::ZERO);
    while let Some(word) = options.split_off_first() {
        let is = |name| text::is(word, name);
        let valued = ["IDLE", "TIME", "RETRYCOUNT", "LASTID"].into_iter().find(|name| is(name));
        let Some((name, value)) = valued.and_then(|it| Some((it, options.split_off_first()?)))
        else {
            if !is("FORCE") && !is("JUSTID") {
                return Err(error(format!("Unrecognized XCLAIM option '{}'", syntax::lossy(word))));
            }
            claim.is_forced |= is("FORCE");
            claim.wants_only_ids |= is("JUSTID");
            continue;
        };
        let number = || syntax::integer(value, invalid(&format!("{name} option")));
        // A time that cannot be right counts as now.
        let now_ms = call.delivery_ms();
        let past = |ms: Option<u64>| ms.unwrap_or(u64::MAX).min(now_ms);
        match name {
            // The commands behind it judge idleness by this time, and must find no less.
            "IDLE" => claim.delivered_ms = past(claim.now_ms.checked_sub_signed(number()?)),
            "TIME" => claim.delivered_ms = past(u64::try_from(number()?).ok()),
            "RETRYCOUNT" => claim.deliveries = u64::try_from(number()?).ok(),
            _ => last_id = syntax::id(value)?,
        }
    }
    let (meter, mut group, mut claimed) = (call.meter, call.group()?, Vec::new());
    group.state.last_delivered_id = group.state.last_delivered_id.max(last_id);
    for id in ids {
        if let Claimed::Entry(reply) = claim.take(&mut group, id, meter)? {
            claimed.push(reply);
        }
    }
    group.save().map(|()| Reply::Array(claimed))
}

/// XAUTOCLAIM.
pub fn claim_idle(scope: &mut Scope, args: &[&[u8]]) -> Answer {
    let least_idle_ms = syntax::integer(args[3], "Invalid min-idle-time argument for XAUTOCLAIM")?;
    let (start, mut options) = (syntax::range_start(args[4])?, args[5..].iter());
    let (mut most, mut wants_only_ids) = (DEFAULT_COUNT, false);
    while let Some(option) = options.next() {
        if text::is(option, "JUSTID") {
            wants_only_ids = true;
            continue;
        }
        let count = options.next().filter(|_| text::is(option, "COUNT"));
        most = match text::parse_integer(count.ok_or_else(text::syntax_error)?) {
            Some(count @ 1..) if count <= i64::MAX / 16 => count as usize,
            _ => return Err(error("COUNT must be > 0")),
        };
    }
    let mut call = scope.open_stream(Verb::XAutoClaim, args, 0)?;
    let mut claim = Claim { wants_only_ids, ..Claim::new(&call, least_idle_ms) };
    let (meter, mut group) = (call.meter, call.group()?);
    let looks = (most * LOOKS_PER_CLAIM).min(limits::ENTRIES_DELIVERED);
    let mut ids = group.pending_ids(None, start..=Id::MAX, looks + 1)?.into_iter();
    let (mut claimed, mut gone, mut bytes) = (Vec::new(), Vec::new(), 0);
    for id in ids.by_ref().take(looks) {
        match claim.take(&mut group, id, meter)? {
            Claimed::Entry(reply) => bytes += claimed.push_mut(reply).size(),
            Claimed::Gone => gone.push(id_reply(id)),
            Claimed::Not => {}
        }
        if claimed.len() + gone.len() == most || bytes > CLAIMED_BYTES || must_stop(meter) {
            break;
        }
    }
    let cursor = id_reply(ids.next().unwrap_or_default());
    group.save().map(|()| Reply::Array(vec![cursor, Reply::Array(claimed), Reply::Array(gone)]))
}
