//! Judges what the callers have seen. It knows nothing of the lines.
//!
//! A request takes effect between its first send that may have run and its first reply. Each check
//! goes only by what is certain from those times.

use std::collections::BTreeMap;

use onetrip_commands::Reply;
use onetrip_commands::blocking::ENDED;

use crate::check::{Promise, Violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Wait(Waiting),
    /// Its element is its own number.
    Push,
    /// An LPOP, which also tells how many it has left.
    Pop,
    /// Reads the list and deletes it.
    Drain,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Waiting {
    pub since_ms: u64,
    pub time_up_us: u64,
    /// When it was first told that it waits.
    pub listed_us: Option<u64>,
    /// The schedule has stopped its own node for long enough to have it passed over.
    pub is_excused: bool,
}

#[derive(Debug)]
pub struct Record {
    pub kind: Kind,
    pub keys: Vec<usize>,
    began_us: u64,
    /// When the sends were made that are not known to have missed.
    pub open_sends_us: Vec<u64>,
    /// When its caller ended or went away.
    pub left_us: u64,
    answered_us: u64,
    /// The elements, once its token's reply is known.
    pub taken: Option<Vec<usize>>,
    has_run: bool,
    /// Its caller was told that its time was up.
    is_nil: bool,
    /// How many elements a write has left in its key.
    left: Option<usize>,
    has_two_outcomes: bool,
}

/// The elements in a reply. No key's name is a number.
pub fn elements(reply: &Reply) -> Vec<usize> {
    match reply {
        Reply::Array(items) => items.iter().flat_map(elements).collect(),
        Reply::Bulk(word) => Vec::from_iter(String::from_utf8_lossy(word).parse()),
        _ => Vec::new(),
    }
}

impl Record {
    pub fn new(kind: Kind, keys: Vec<usize>, now_us: u64) -> Record {
        Record {
            kind,
            keys,
            began_us: now_us,
            open_sends_us: Vec::new(),
            left_us: u64::MAX,
            answered_us: u64::MAX,
            taken: None,
            has_run: false,
            is_nil: false,
            left: None,
            has_two_outcomes: false,
        }
    }

    pub fn note_miss(&mut self, sent_us: u64, now_us: u64) {
        let position = self.open_sends_us.iter().position(|&it| it == sent_us);
        self.open_sends_us.remove(position.expect("it was sent"));
        if let Kind::Wait(waiting) = &mut self.kind {
            waiting.listed_us.get_or_insert(now_us);
        }
    }

    pub fn note_outcome(&mut self, now_us: u64, reply: &Reply, taken: Vec<usize>, is_heard: bool) {
        if let Some(earlier) = &self.taken {
            self.has_two_outcomes |= *earlier != taken;
            return;
        }
        (self.answered_us, self.taken, self.has_run) = (now_us, Some(taken), *reply != ENDED);
        self.is_nil = is_heard && !self.has_run;
        self.left = match (self.kind, reply) {
            (Kind::Drain, _) => Some(0),
            (Kind::Pop, Reply::Array(items)) if let Some(&Reply::Int(left)) = items.get(1) => {
                Some(left as usize)
            }
            _ => None,
        };
    }

    pub fn excuse(&mut self) {
        if let Kind::Wait(waiting) = &mut self.kind {
            waiting.is_excused = true;
        }
    }

    pub fn has_waited(&self) -> bool {
        self.waiting().is_some_and(|waiting| waiting.listed_us.is_some())
    }

    pub fn count_taken(&self) -> usize {
        self.taken.as_ref().map_or(0, Vec::len)
    }

    pub fn is_nil(&self) -> bool {
        self.is_nil
    }

    fn waiting(&self) -> Option<Waiting> {
        if let Kind::Wait(waiting) = self.kind { Some(waiting) } else { None }
    }

    /// It has not taken effect before this time.
    fn sent_us(&self) -> u64 {
        self.open_sends_us.iter().copied().min().unwrap_or(u64::MAX)
    }
}

/// An element, by the requests that have brought it and taken it.
struct Element<'a> {
    push: &'a Record,
    taker: Option<&'a Record>,
}

impl Element<'_> {
    fn key(&self) -> usize {
        self.push.keys[0]
    }

    /// When it certainly was in its key.
    fn stay_us(&self) -> (u64, u64) {
        (self.push.answered_us, self.taker.map_or(u64::MAX, Record::sent_us))
    }

    fn may_be_there(&self, from_us: u64, until_us: u64) -> bool {
        self.push.sent_us() <= until_us && self.taker.is_none_or(|it| it.answered_us >= from_us)
    }
}

/// `remains` are the keys' elements at the end.
pub fn check(records: &[Record], remains: &BTreeMap<usize, Vec<usize>>) -> Result<(), Violation> {
    let elements = follow_elements(records, remains)?;
    for (number, record) in records.iter().enumerate() {
        if record.count_taken() > 0 {
            check_turn(number, records, &elements)?;
        }
        if record.is_nil {
            check_nil(number, records, &elements)?;
        }
    }
    Ok(())
}

/// Each element that was pushed is in its key or with one caller, and no other is anywhere.
fn follow_elements<'a>(
    records: &'a [Record],
    remains: &BTreeMap<usize, Vec<usize>>,
) -> Result<BTreeMap<usize, Element<'a>>, Violation> {
    let taken =
        records.iter().flat_map(|it| it.taken.iter().flatten().map(move |&n| (n, Some(it))));
    let mut elements = BTreeMap::new();
    for (number, taker) in taken.chain(remains.values().flatten().map(|&number| (number, None))) {
        let push = &records[number];
        let is_in_place = match taker {
            Some(taker) => taker.keys.contains(&push.keys[0]) && !taker.has_two_outcomes,
            None => remains[&push.keys[0]].contains(&number),
        };
        if !push.has_run
            || !is_in_place
            || elements.insert(number, Element { push, taker }).is_some()
        {
            return Err(
                Promise::AtMostOnce.broken(format!("element {number} is doubled or astray"))
            );
        }
    }
    let is_lost = |(number, it): &(usize, &Record)| {
        it.kind == Kind::Push && it.has_run && !elements.contains_key(number)
    };
    match records.iter().enumerate().find(is_lost) {
        Some((number, _)) => Err(Promise::Durable.broken(format!("element {number} is lost"))),
        None => Ok(elements),
    }
}

/// A request that takes elements leaves one for each older waiter.
fn check_turn(
    number: usize,
    records: &[Record],
    elements: &BTreeMap<usize, Element>,
) -> Result<(), Violation> {
    let taker = &records[number];
    let (from_us, until_us) = (taker.sent_us(), taker.answered_us);
    let key = elements[&taker.taken.as_ref().expect("it has taken")[0]].key();
    let is_passed = |(_, other): &(usize, &Record)| {
        other.waiting().is_some_and(|waiting| {
            waiting.listed_us.is_some_and(|listed_us| listed_us < from_us)
                && !waiting.is_excused
                && taker.waiting().is_none_or(|it| waiting.since_ms < it.since_ms)
        }) && other.keys.contains(&key)
            && other.sent_us().min(other.left_us) > until_us
    };
    let passed = Vec::from_iter(records.iter().enumerate().filter(is_passed).map(|it| it.0));
    let most_left = taker.left.unwrap_or_else(|| {
        let there = elements.values().filter(|it| it.key() == key);
        there.filter(|it| it.may_be_there(from_us, until_us)).count() - 1
    });
    if passed.len() > most_left {
        let detail = format!("request {number} has left {most_left} for the waiters {passed:?}");
        return Err(Promise::InTurn.broken(detail));
    }
    Ok(())
}

/// Each key was empty at some time during the wait, and at its end had no more elements than older
/// waiters.
fn check_nil(
    number: usize,
    records: &[Record],
    elements: &BTreeMap<usize, Element>,
) -> Result<(), Violation> {
    let pop = &records[number];
    let Waiting { since_ms, time_up_us, .. } = pop.waiting().expect("only a wait ends so");
    let broken =
        |what: &str| Err(Promise::InTurn.broken(format!("request {number} got nil {what}")));
    let own = || elements.values().filter(|it| pop.keys.contains(&it.key()));
    let mut stays_us = Vec::from_iter(own().map(Element::stay_us));
    stays_us.sort_unstable();
    let filled_until_us = stays_us.iter().fold(pop.began_us, |until_us, &(from_us, to_us)| {
        if from_us < until_us { until_us.max(to_us) } else { until_us }
    });
    if pop.answered_us < time_up_us || filled_until_us > pop.answered_us {
        return broken("early, or although its keys were never empty");
    }
    for &key in &pop.keys {
        let is_older = |it: &&Record| {
            it.waiting().is_some_and(|it| it.since_ms <= since_ms)
                && it.keys.contains(&key)
                && it.answered_us >= time_up_us
        };
        let is_beside = |it: &&Element| {
            it.key() == key && it.stay_us().0 < time_up_us && it.stay_us().1 > pop.answered_us
        };
        // The pop itself is among those.
        if own().filter(is_beside).count() >= records.iter().filter(is_older).count() {
            return broken("beside an element that was owed to nobody else");
        }
    }
    Ok(())
}
