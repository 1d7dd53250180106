//! The commands on single members of a sorted set, and on its two ends.

use bytes::Bytes;

use super::{listing, pop_count, score_reply};
use crate::keyspace::collection::{Entry, Order, order_of};
use crate::ops::{Answer, Call, count};
use crate::table::Verb;
use crate::{Reply, text};

/// ZADD and ZINCRBY.
pub fn add(mut call: Call) -> Answer {
    let (mut flags, mut words) = ([false; 6], call.args);
    while let [word, rest @ ..] = words
        && let Some(flag) =
            ["NX", "XX", "GT", "LT", "CH", "INCR"].iter().position(|flag| text::is(word, flag))
    {
        (flags[flag], words) = (true, rest);
    }
    let [nx, xx, gt, lt, counts_changes, incr] = flags;
    let increments = incr || call.spec.verb == Verb::ZIncrBy;
    let (pairs @ [_, ..], []) = words.as_chunks::<2>() else { return Err(text::syntax_error()) };
    if nx && xx {
        return Err(Reply::error("ERR XX and NX options at the same time are not compatible"));
    }
    if nx && (gt || lt) || gt && lt {
        return Err(Reply::error(
            "ERR GT, LT, and/or NX options at the same time are not compatible",
        ));
    }
    if increments && pairs.len() > 1 {
        return Err(Reply::error("ERR INCR option supports a single increment-element pair"));
    }
    let meter = call.meter;
    let parse = |[score, _]: &[&[u8]; 2]| super::score(score, "value is not a valid float", meter);
    let scores: Vec<f64> = pairs.iter().map(parse).collect::<Result<_, _>>()?;

    let (mut counted, mut last_score) = (0, None);
    call.change(|set| {
        for ([_, member], mut score) in pairs.iter().zip(scores) {
            let found = set.find(member)?;
            let old = found.map(|record| record.score);
            if nx && old.is_some() || xx && old.is_none() {
                continue;
            }
            if let Some(old) = old.filter(|_| increments) {
                score += old;
            }
            if score.is_nan() {
                return Err(Reply::error("ERR resulting score is not a number (NaN)"));
            }
            if old.is_some_and(|old| gt && score <= old || lt && score >= old) {
                continue;
            }
            last_score = Some(score);
            if old != Some(score) {
                set.put(member, found, score)?;
                counted += usize::from(old.is_none() || counts_changes);
            }
        }
        Ok(())
    })?;
    if increments {
        last_score.map_or(Ok(Reply::Nil), |score| score_reply(score, meter))
    } else {
        count(counted)
    }
}

/// ZSCORE and ZMSCORE.
pub fn scores(call: Call) -> Answer {
    let set = call.open()?;
    let score = |member: &&[u8]| {
        set.find(member)?.map_or(Ok(Reply::Nil), |record| score_reply(record.score, call.meter))
    };
    if call.spec.verb == Verb::ZScore {
        return score(&call.args[0]);
    }
    Ok(Reply::Array(call.args.iter().map(score).collect::<Result<_, _>>()?))
}

/// ZRANK and ZREVRANK.
pub fn rank(call: Call) -> Answer {
    let with_score = match call.args {
        [_] => false,
        [_, option] if text::is(option, "WITHSCORE") => true,
        _ => return Err(call.spec.wrong_arity()),
    };
    let mut set = call.open()?;
    let Some(record) = set.find(call.args[0])? else {
        return Ok(if with_score { Reply::NilArray } else { Reply::Nil });
    };
    let entry =
        Entry { order: order_of(record.score), member: Bytes::copy_from_slice(call.args[0]) };
    let rank = set.rank(Order::ByScore, &entry)?;
    let rank = count(if call.spec.verb == Verb::ZRank {
        rank
    } else {
        set.len().saturating_sub(rank + 1)
    })?;
    Ok(if with_score {
        Reply::Array(vec![rank, score_reply(record.score, call.meter)?])
    } else {
        rank
    })
}

/// ZPOPMIN and ZPOPMAX.
pub fn pop(mut call: Call) -> Answer {
    let (wanted, is_max) = (pop_count(call.args)?, call.spec.verb == Verb::ZPopMax);
    let mut popped = call.change(|set| {
        let taken = wanted.unwrap_or(1).min(set.len());
        let entries = set
            .range(Order::ByScore, if is_max { set.len() - taken..set.len() } else { 0..taken })?;
        set.remove_all(&entries).map(|()| entries)
    })?;
    if is_max {
        popped.reverse();
    }
    Ok(match listing(popped.into_iter().map(Entry::into_scored), true, call.meter)? {
        // With no count, the one pair is flat even in RESP3.
        Reply::Pairs(pairs) if wanted.is_none() => {
            Reply::Array(pairs.into_iter().flat_map(<[Reply; 2]>::from).collect())
        }
        pairs => pairs,
    })
}
