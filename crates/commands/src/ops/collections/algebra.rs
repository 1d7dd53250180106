//! Unions, intersections and differences, of sets and of sorted sets.
//!
//! An intersection or a difference lists only one of its inputs, and looks those members up in any
//! much larger one. So a player's friends can be picked out of a leaderboard of millions.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{listing, store};
use crate::keyspace::collection::{Collection, Kind, order_of};
use crate::keyspace::{Slot, Value};
use crate::meter::{Meter, cost};
use crate::ops::large::{Aggregate, Operation, Recipe, or_zero};
use crate::ops::{Answer, Scope, at_least, count};
use crate::table::{Spec, Verb};
use crate::transaction::LISTED_UNASKED;
use crate::{Reply, limits, text};

/// Looking one member up costs about as much as listing this many.
const LISTED_PER_LOOKUP: usize = 4;

/// No request has the steps to list and sort more members than this.
const MOST_LISTED: usize = limits::STEPS / (cost::CELL_VISITED + cost::MEMBER_SORTED);

type Members = Vec<(Bytes, f64)>;

#[derive(Clone, Copy, PartialEq)]
enum Output {
    Members,
    /// Into the key that is the first argument.
    Store,
    Count,
}

struct Input<'s, 'a> {
    slot: &'s Slot<'a>,
    collection: Collection<'s, 'a>,
    weight: f64,
}

struct Options {
    /// One for each input, or none.
    weights: Vec<f64>,
    aggregate: Aggregate,
    with_scores: bool,
    /// Zero for none.
    limit: usize,
}

/// `None` for any command that is not one of these.
fn shape_of(verb: Verb) -> Option<(Kind, Operation, Output)> {
    use {Kind::*, Operation::*, Output::*, Verb::*};
    Some(match verb {
        SUnion => (Kind::Set, Union, Members),
        SInter => (Kind::Set, Intersection, Members),
        SDiff => (Kind::Set, Difference, Members),
        SUnionStore => (Kind::Set, Union, Store),
        SInterStore => (Kind::Set, Intersection, Store),
        SDiffStore => (Kind::Set, Difference, Store),
        SInterCard => (Kind::Set, Intersection, Count),
        ZUnion => (Sorted, Union, Members),
        ZInter => (Sorted, Intersection, Members),
        ZDiff => (Sorted, Difference, Members),
        ZUnionStore => (Sorted, Union, Store),
        ZInterStore => (Sorted, Intersection, Store),
        ZDiffStore => (Sorted, Difference, Store),
        ZInterCard => (Sorted, Intersection, Count),
        _ => return None,
    })
}

/// If it is one of this module's commands, how many of its keys come before its inputs.
pub fn destinations(verb: Verb) -> Option<usize> {
    shape_of(verb).map(|(_, _, output)| usize::from(output == Output::Store))
}

type Words<'w> = &'w [&'w [u8]];

/// Parts the names of the inputs from the options that follow them. `args` does not include a
/// destination.
fn split_keys<'w>(
    spec: &Spec,
    kind: Kind,
    args: Words<'w>,
) -> Result<(Words<'w>, Words<'w>), Reply> {
    if spec.verb == Verb::SInterCard {
        let keys = at_least(1, args[0], "numkeys should be greater than 0")?;
        let too_many = || Reply::error("ERR Number of keys can't be greater than number of args");
        return args[1..].split_at_checked(keys).ok_or_else(too_many);
    }
    if kind == Kind::Set {
        return Ok((args, &[]));
    }
    match text::integer(args[0])? {
        keys @ 1.. => args[1..].split_at_checked(keys as usize).ok_or_else(text::syntax_error),
        _ => Err(Reply::error(format!(
            "ERR at least 1 input key is needed for '{}' command",
            spec.name
        ))),
    }
}

impl Options {
    fn parse(
        mut words: Words,
        inputs: usize,
        operation: Operation,
        output: Output,
        meter: &Meter,
    ) -> Result<Options, Reply> {
        let mut options = Options {
            weights: Vec::new(),
            aggregate: Aggregate::Sum,
            with_scores: false,
            limit: 0,
        };
        let merges_scores = operation != Operation::Difference && output != Output::Count;
        while let Some(word) = words.split_off_first() {
            if merges_scores
                && text::is(word, "WEIGHTS")
                && let Some(weights) = words.split_off(..inputs)
            {
                let weights = weights
                    .iter()
                    .map(|weight| super::score(weight, "weight value is not a float", meter));
                options.weights = weights.collect::<Result<_, _>>()?;
            } else if merges_scores
                && text::is(word, "AGGREGATE")
                && let Some(name) = words.split_off_first()
            {
                let known =
                    [("SUM", Aggregate::Sum), ("MIN", Aggregate::Min), ("MAX", Aggregate::Max)];
                options.aggregate = known
                    .iter()
                    .find(|(known, _)| text::is(name, known))
                    .ok_or_else(text::syntax_error)?
                    .1;
            } else if output == Output::Members && text::is(word, "WITHSCORES") {
                options.with_scores = true;
            } else if output == Output::Count
                && text::is(word, "LIMIT")
                && let Some(limit) = words.split_off_first()
            {
                options.limit = at_least(0, limit, "LIMIT can't be negative")?;
            } else {
                return Err(text::syntax_error());
            }
        }
        Ok(options)
    }
}

/// Charges for sorting a member among others, or finding it among them.
fn charge_search(member: &[u8], meter: &Meter) -> Result<(), Reply> {
    meter.charge_ahead(cost::MEMBER_SORTED + 4 * cost::copying(member.len()))
}

impl<'s, 'a> Input<'s, 'a> {
    /// The commands for sorted sets take sets too.
    fn open(slot: &'s Slot<'a>, kind: Kind, meter: &'s Meter) -> Result<Input<'s, 'a>, Reply> {
        let kind = match slot.header.value {
            Value::Collection(summary) if kind == Kind::Sorted => summary.kind,
            _ => kind,
        };
        meter.charge(cost::CELL_READ)?;
        Ok(Input { slot, collection: Collection::open(slot, kind, meter)?, weight: 1.0 })
    }

    /// The score here of each of `candidates`, if it is a member.
    fn scores_of(
        &mut self,
        candidates: &Members,
        meter: &Meter,
    ) -> Result<Vec<Option<f64>>, Reply> {
        let names: Vec<&[u8]> = candidates.iter().map(|(member, _)| &member[..]).collect();
        names.iter().try_for_each(|name| charge_search(name, meter))?;
        let has_travelled = self.slot.is_partial && self.collection.len() <= LISTED_UNASKED;
        if self.collection.len() > names.len() * LISTED_PER_LOOKUP && !has_travelled {
            let verb =
                if self.collection.kind() == Kind::Set { Verb::SMIsMember } else { Verb::ZMScore };
            self.slot.note_call(verb, &names, 0);
            return names
                .iter()
                .map(|name| Ok(self.collection.find(name)?.map(|record| record.score)))
                .collect();
        }
        let members = self.collection.members()?;
        members.iter().try_for_each(|(member, _)| charge_search(member, meter))?;
        let members = BTreeMap::from_iter(members);
        Ok(names.into_iter().map(|name| members.get(name).copied()).collect())
    }
}

fn union(inputs: &mut [Input], aggregate: Aggregate, meter: &Meter) -> Result<Members, Reply> {
    let mut all = BTreeMap::new();
    for input in inputs {
        for (member, score) in input.collection.members()? {
            charge_search(&member, meter)?;
            let score = or_zero(score * input.weight);
            all.entry(member)
                .and_modify(|total| *total = aggregate.merge(*total, score))
                .or_insert(score);
        }
    }
    Ok(all.into_iter().collect())
}

/// The members of the first input that are in all the others, or for a difference in none of them.
fn filter(
    inputs: &mut [Input],
    operation: Operation,
    aggregate: Aggregate,
    meter: &Meter,
) -> Result<Members, Reply> {
    let (first, others) = inputs.split_first_mut().expect("a command has an input");
    let mut kept = first.collection.members()?;
    kept.iter_mut().for_each(|(_, score)| *score = or_zero(*score * first.weight));
    for other in others {
        if kept.is_empty() {
            break;
        }
        let mut scores = other.scores_of(&kept, meter)?.into_iter();
        kept.retain_mut(|(_, total)| {
            let score = scores.next().flatten();
            *total = score.map_or(*total, |score| aggregate.merge(*total, score * other.weight));
            score.is_some() == (operation == Operation::Intersection)
        });
    }
    Ok(kept)
}

/// The command's inputs, in the order in which they are combined, and its options.
fn open_inputs<'s, 'a>(
    scope: &'s Scope<'_, 'a>,
    spec: &Spec,
    args: &[&[u8]],
) -> Result<(Vec<Input<'s, 'a>>, Options), Reply> {
    let (kind, operation, output) = shape_of(spec.verb).expect("the command combines collections");
    let (keys, words) = split_keys(spec, kind, &args[usize::from(output == Output::Store)..])?;
    let meter = scope.meter;
    let options = Options::parse(words, keys.len(), operation, output, meter);
    // SINTERCARD checks its options before its keys' types, and the others after.
    let options = if kind == Kind::Set { Ok(options?) } else { options };
    let inputs =
        keys.iter().map(|key| Input::open(&scope.slots[scope.index_of(key)?], kind, meter));
    let mut inputs: Vec<_> = inputs.collect::<Result<_, _>>()?;
    let options = options?;
    inputs.iter_mut().zip(&options.weights).for_each(|(input, &weight)| input.weight = weight);
    // Sums of doubles depend on their order, and this is Redis's.
    if operation != Operation::Difference {
        inputs.sort_by_key(|input| input.collection.len());
    }
    Ok((inputs, options))
}

/// That of a STORE command.
pub fn recipe(scope: &Scope, spec: &Spec, args: &[&[u8]]) -> Result<Recipe, Reply> {
    let (kind, operation, _) = shape_of(spec.verb).expect("the command combines collections");
    let (inputs, options) = open_inputs(scope, spec, args)?;
    let index = |input: &Input| scope.slots.partition_point(|slot| slot.key < input.slot.key);
    let inputs = inputs.iter().map(|input| (index(input), input.weight)).collect();
    Ok(Recipe::Combine(kind, operation, options.aggregate, inputs))
}

pub fn run(scope: &mut Scope, spec: &Spec, args: &[&[u8]]) -> Answer {
    let (kind, operation, output) = shape_of(spec.verb).expect("the command combines collections");
    let ((mut inputs, options), meter) = (open_inputs(scope, spec, args)?, scope.meter);
    let mut sizes = inputs.iter().map(|input| input.collection.len());
    match (output, operation) {
        (Output::Store, Operation::Union) => {
            meter.foresee(sizes.clone().max().unwrap_or(0), limits::REQUEST_FIELDS)?;
            meter.foresee(sizes.sum(), MOST_LISTED)?;
        }
        (Output::Store, _) => meter.foresee(sizes.next().unwrap_or(0), MOST_LISTED)?,
        _ => {}
    }
    let mut members = match operation {
        Operation::Union => union(&mut inputs, options.aggregate, meter)?,
        _ => filter(&mut inputs, operation, options.aggregate, meter)?,
    };
    drop(inputs);
    if output == Output::Count {
        return count(if options.limit > 0 {
            members.len().min(options.limit)
        } else {
            members.len()
        });
    }
    if kind == Kind::Sorted {
        members.iter().try_for_each(|(member, _)| charge_search(member, meter))?;
        members.sort_unstable_by(|left, right| {
            (order_of(left.1), &left.0).cmp(&(order_of(right.1), &right.0))
        });
    }
    match (output, kind) {
        (Output::Store, _) => store(scope.slot(args[0])?, kind, members.into_iter(), meter),
        (_, Kind::Set) => {
            Ok(Reply::Set(members.into_iter().map(|(member, _)| Reply::Bulk(member)).collect()))
        }
        (_, Kind::Sorted) => listing(members.into_iter(), options.with_scores, meter),
    }
}
