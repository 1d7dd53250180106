//! Direct checks of one group's writes. The search for an order would reject most of what these do,
//! but these name the promise and the request, and never time out.

use super::{Promise, Violation};
use crate::check::history::{Answer, Group, Outcome, Request};
use crate::check::op::{Op, Slot};

pub fn check(group: &Group) -> Vec<Violation> {
    let diary = last_diary(group);
    let faults = group.requests.iter().flat_map(|request| {
        let appended = diary.and_then(|(read, diary)| appended_once(request, read, diary));
        let aborted = aborted_for_a_reason(request, group);
        [no_error(request), same_reply(request), gold_conserved(request), appended, aborted]
            .into_iter()
            .flatten()
            .map(move |(promise, what)| (promise, format!("{what}: {request}")))
    });
    faults.map(|(promise, what)| Violation::in_group(promise, group, what)).collect()
}

type Fault = Option<(Promise, &'static str)>;

fn no_error(request: &Request) -> Fault {
    let mut outcomes = request.attempts.iter().map(|attempt| &attempt.outcome);
    let failed = outcomes.any(|it| matches!(it, Outcome::Failed(_)));
    failed.then_some((
        Promise::HonestErrors,
        "a valid command got an error other than TRYAGAIN or UNKNOWN",
    ))
}

fn same_reply(request: &Request) -> Fault {
    let (first, _) = request.answer()?;
    let differs = request
        .attempts
        .iter()
        .any(|it| matches!(&it.outcome, Outcome::Answered(other) if other != first));
    differs.then_some((Promise::AtMostOnce, "a repeat got another reply than the first"))
}

/// Clients that read nothing but wallets always read all of the group's.
fn gold_conserved(request: &Request) -> Fault {
    let (Op::GetMany(slots), (Answer::List(values), _)) = (&request.op, request.answer()?) else {
        return None;
    };
    if slots.contains(&Slot::WalletLock) {
        return None;
    }
    let gold = slots.iter().zip(values).map(|pair| match pair {
        (Slot::Wallet(_), Answer::Text(gold)) => gold.parse::<i64>().ok(),
        _ => Some(0),
    });
    (gold.sum::<Option<i64>>() != Some(0)).then_some((Promise::Atomic, "gold was made or lost"))
}

/// An EXEC may abort only if a write can have changed its key since the WATCH, or if a proxy has
/// lost the watch.
fn aborted_for_a_reason(request: &Request, group: &Group) -> Fault {
    let (&Op::Watched { slot, since, .. }, (Answer::Nil, aborted)) =
        (&request.op, request.answer()?)
    else {
        return None;
    };
    let explains = |rival: &Request| {
        let until = match (&rival.op, rival.answer()) {
            (Op::Watched { .. } | Op::Take(_), Some((Answer::Nil, _))) => return false,
            (Op::Delete(_), Some((Answer::Int(0), _))) => return false,
            (_, Some((_, answered))) => answered,
            (_, None) if rival.is_refused() => return false,
            (_, None) => rival.deadline(),
        };
        writes(&rival.op, slot) && rival.sent() <= aborted && since <= until
    };
    (!request.attempts[0].is_proxied && !group.requests.iter().any(explains))
        .then_some((Promise::Watch, "an EXEC was aborted though nobody changed its key"))
}

fn writes(op: &Op, slot: Slot) -> bool {
    match op {
        Op::Multi(body) | Op::Watched { body, .. } => body.iter().any(|op| writes(op, slot)),
        _ => !op.is_read() && op.slots().contains(&slot),
    }
}

fn last_diary(group: &Group) -> Option<(&Request, &str)> {
    let reads = group.requests.iter().filter(|request| request.op == Op::Get(Slot::Diary));
    let diaries = reads.filter_map(|read| match read.answer()?.0 {
        Answer::Text(diary) => Some((read, diary.as_str())),
        _ => Some((read, "")),
    });
    diaries.max_by_key(|(read, _)| read.sent())
}

fn appended_once(request: &Request, read: &Request, diary: &str) -> Fault {
    let (Op::Append(line) | Op::Ponder(line)) = &request.op else { return None };
    let is_error = |it: &Outcome| matches!(it, Outcome::Refused(_) | Outcome::Failed(_));
    match diary.matches(line.as_str()).count() {
        0 if request.answer().is_some_and(|(_, at)| at < read.sent()) => {
            Some((Promise::Durable, "an acknowledged write is missing"))
        }
        1 if request.is_refused() => {
            Some((Promise::HonestErrors, "a write that got TRYAGAIN took effect"))
        }
        1 if request.attempts.iter().all(|it| is_error(&it.outcome)) => {
            Some((Promise::HonestErrors, "a write that failed took effect"))
        }
        2.. => Some((Promise::AtMostOnce, "a write took effect more than once")),
        _ => None,
    }
}
