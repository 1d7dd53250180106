//! Runs a user's request: its ONCE token, its watches, and its commands or scripts.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use bytes::Bytes;

use crate::header::Release;
use crate::keyspace::Slot;
use crate::keyspace::timer::Timer;
use crate::lua::{Interpreter, Invocation};
use crate::meter::{Meter, cost};
use crate::missing_code::{NO_SCRIPT, Refusals};
use crate::op::check_script_size;
use crate::ops::{Answer, Scope, large, lending, undeclared, waiting};
use crate::program::{Args, Call, Program, malformed};
use crate::table::{Spec, Verb};
use crate::unsupported::{unknown_in_script, unknown_to_its_release};
use crate::{Reply, blocking, limits, panics, published, stream_reads, token, turn};

/// Its name is looked for among a hundred others, and a script may catch the error and call it
/// again.
const UNKNOWN_COMMAND_STEPS: usize = 500;

/// Runs `program` and gives its encoded reply. If it halts, `undo` must put the slots back as they
/// were. If it leaves a key in [`Scope::unnamed`], the reply and the slots are to be thrown away.
pub fn run<'a>(
    program: &Program,
    scope: &mut Scope<'_, 'a>,
    lua: &mut Interpreter,
    undo: impl FnOnce(&mut [Slot<'a>]),
) -> Bytes {
    let mut token = None;
    if let Some(life_ms) = program.token_life_ms {
        let Some(slot) = scope.slots.last().filter(|slot| slot.key.is_token()) else {
            return malformed().encode();
        };
        let fingerprint = token::fingerprint_for(slot, program, &lua.functions.current);
        if let Some(reply) =
            token::earlier_reply(slot, &fingerprint, || token::old_fingerprint(program))
        {
            return reply;
        }
        let timer = Timer { life_ms, id: program.moment.now_ms };
        if let Some(sender) = program.sender {
            let refusals = Refusals::kept_in(&slot.header).unwrap_or_default();
            if let Some(Reply::Error(error)) = missing_code(&program.calls[0], lua) {
                let (mark, refusals) = refusals.add(sender, program.moment.now_ms, &error);
                token::keep_reply(
                    scope.slots.last_mut().expect("it is there"),
                    mark,
                    &refusals,
                    timer,
                );
                return Reply::Error(error).encode();
            } else if let Some(refusal) = refusals.answer_to(sender) {
                return refusal.encode();
            }
        }
        token = Some((fingerprint, timer));
    }

    scope.meter.set_knows_jobs(program.knows_jobs);
    scope.meter.release.set(program.release);
    // Caught here, a panic fails this request alone, and not the rest of a transaction's batch.
    let reply = scope.beside_loans(program, |scope| {
        panics::contain(|| run_calls(program, scope, lua)).flatten().unwrap_or_else(|error| {
            undo(scope.slots);
            scope.published.clear();
            if scope.deferral.was_too_large { large::with_sizes(error) } else { error }
        })
    });
    let awaits_room = program.has_loan && program.is_block && reply == blocking::OCCUPIED;
    let awaits_entries = program.awaits_entries && stream_reads::still_waits(&reply);
    let reply = match program.release >= Release::V0_7 {
        true => reply.encode_as_outcome(),
        false => reply.encode(),
    };
    scope.check_spans(program);

    let waits = !program.is_block
        && matches!(&program.calls[0], Call::Run(spec, _) if spec.blocks())
        && turn::still_waits(&reply);
    if !waits
        && !awaits_entries
        && !awaits_room
        && let Some(((fingerprint, timer), slot)) = token.zip(scope.slots.last_mut())
    {
        token::keep_reply(slot, &fingerprint, &reply, timer);
        if program.turn.is_some() {
            waiting::leave(scope.slots, program.moment.now_ms);
        }
    }
    published::attach(&scope.published, program.release >= Release::V0_5, reply)
}

/// The error of a call that has no code to run.
fn missing_code(call: &Call, lua: &Interpreter) -> Option<Reply> {
    let Call::Run(spec, args) = call else { return None };
    match spec.verb {
        Verb::EvalSha | Verb::EvalShaRo => Some(Reply::error(NO_SCRIPT)),
        Verb::FCall | Verb::FCallRo => lua.functions.current.called_by(spec, args).err(),
        _ => None,
    }
}

/// An error here undoes the whole request.
fn run_calls(program: &Program, scope: &mut Scope, lua: &mut Interpreter) -> Answer {
    scope.meter.running()?;
    if program.has_loan || program.has_waited || program.turn.is_some() {
        return lending::run(program, scope);
    }
    if program.awaits_entries {
        return stream_reads::try_read(program, scope);
    }
    if scope.is_outdated {
        return Ok(Reply::NilArray);
    }
    for (name, mark) in &program.watches {
        if scope.slots[scope.index_of(name)?].header.mark.as_deref() != Some(mark) {
            return Ok(Reply::NilArray);
        }
    }
    scope.know_only(&program.watches);
    scope.is_one_command = matches!(&program.calls[..], [Call::Run(spec, _)] if !spec.is_script());
    scope.meter.allows_long_pages.set(scope.is_one_command && program.release >= Release::V0_7);
    let mut reply_bytes = 0;
    let mut run_call = |(position, call): (usize, &Call)| {
        let published = scope.published.len();
        let answer = match call {
            Call::Constant(reply) => Ok(Reply::decode(&Bytes::copy_from_slice(reply))),
            Call::Run(spec, args) if !spec.is_script() => {
                let before = scope.meter.steps();
                scope.meter.set_ration(lua.ration_left());
                let answer = scope.run(spec, args);
                scope.meter.set_ration(None);
                lua.note_command(scope.meter.steps() - before, scope.meter);
                // A repeat under a token must get the same reply, and so no count.
                if spec.publishes() && program.is_block && program.token_life_ms.is_none() {
                    let last = scope.published.last_mut().filter(|_| answer.is_ok());
                    last.into_iter().for_each(|published| published.counted_at = Some(position));
                }
                answer
            }
            Call::Run(spec, args) if program.is_block => {
                eval_or_undo(program, scope, lua, spec, args)
            }
            Call::Run(spec, args) => {
                let declared = distinct_keys(spec, args, scope.meter)?;
                Ok(eval(program, scope, lua, (spec, args), &declared, &mut |_, _| Ok(()))?)
            }
        };
        scope.meter.running()?;
        scope.check_waiters()?;
        if program.is_divisible {
            scope.know_only(&[]);
        }
        scope.published[published..].iter_mut().for_each(|it| it.position = position);
        let reply = answer.unwrap_or_else(|error| error);
        reply_bytes += reply.size();
        scope.meter.check("the reply's size in bytes", reply_bytes, limits::REPLY_BYTES)?;
        Ok(reply)
    };
    if program.is_block {
        Ok(Reply::Array(program.calls.iter().enumerate().map(run_call).collect::<Result<_, _>>()?))
    } else {
        run_call((0, &program.calls[0]))
    }
}

/// The rest of a block goes on after a failed script, so that script alone is undone.
fn eval_or_undo<'a>(
    program: &Program,
    scope: &mut Scope<'_, 'a>,
    lua: &mut Interpreter,
    spec: &Spec,
    args: &[&[u8]],
) -> Answer {
    let (mut saved, declared) = (BTreeMap::new(), distinct_keys(spec, args, scope.meter)?);
    let mut save = |scope: &Scope<'_, 'a>, index: usize| {
        if let Entry::Vacant(entry) = saved.entry(index) {
            scope.meter.charge(cost::CELL_VISITED * (1 + scope.slots[index].edits.len()))?;
            entry.insert(scope.slots[index].clone());
        }
        Ok(())
    };
    for key in &declared {
        save(scope, scope.index_of(key)?)?;
    }
    let published = scope.published.len();
    eval(program, scope, lua, (spec, args), &declared, &mut save).inspect_err(|_| {
        scope.published.truncate(published);
        for (index, slot) in saved {
            scope.slots[index] = slot;
        }
    })
}

/// A script's KEYS, in order and each once. It may be given one key any number of times.
fn distinct_keys<'a>(spec: &Spec, args: &[&'a [u8]], meter: &Meter) -> Result<Args<'a>, Reply> {
    let mut keys: Args = spec.key_indexes(args)?.map(|index| args[index]).collect();
    // The first few are within the cost of any script.
    meter.charge(keys.len().saturating_sub(keys.inline_size()) * cost::KEY_SORTED)?;
    keys.sort_unstable();
    keys.dedup();
    Ok(keys)
}

/// An error that a script returns is its answer, and its writes stand. One that it raises is a
/// failure. `declared` are its [`distinct_keys`]. `before_built` is given the slot of any other
/// key before each use.
fn eval<'a>(
    program: &Program,
    scope: &mut Scope<'_, 'a>,
    lua: &mut Interpreter,
    (spec, args): (&Spec, &[&[u8]]),
    declared: &[&[u8]],
    before_built: &mut dyn FnMut(&Scope<'_, 'a>, usize) -> Result<(), Reply>,
) -> Answer {
    if matches!(spec.verb, Verb::EvalSha | Verb::EvalShaRo) {
        return Err(Reply::error(NO_SCRIPT));
    }
    if spec.calls_function() {
        let function = lua.functions.current.called_by(spec, args)?.clone();
        let verb = if function.writes { Verb::Eval } else { Verb::EvalRo };
        let args = [&[&function.script[..]], &args[1..], &[&function.name[..]]].concat();
        return eval(program, scope, lua, (verb.spec(), &args), declared, before_built);
    }
    check_script_size(args[0])?;
    let (keys, argv) = args[2..].split_at(spec.key_indexes(args)?.len());
    let meter = scope.meter;
    // Each script of a block draws other numbers.
    let seed = scope.moment.seed ^ meter.steps() as u64;
    let mut call = |words: &[&[u8]]| {
        let old_error = unknown_to_its_release(program, words[0]);
        let Some(called) = Spec::named(words[0]).filter(|_| old_error.is_none()) else {
            meter.charge(UNKNOWN_COMMAND_STEPS)?;
            return Err(old_error.unwrap_or_else(|| unknown_in_script(words[0])));
        };
        let args = &words[1..];
        let is_too_new = program.release < Release::V0_7 && called.had_fixed_arity(args.len());
        if !called.accepts(args.len()) || is_too_new {
            return Err(Reply::error("ERR Wrong number of args calling Redis command from script"));
        }
        if called.writes && !spec.writes {
            return Err(Reply::error("ERR Write commands are not allowed from read-only scripts."));
        }
        let mut is_scouting = false;
        if !called.is_script() {
            for name in called.key_indexes(args)?.map(|index| args[index]) {
                meter.charge(cost::copying(name.len()))?;
                if declared.binary_search(&name).is_ok() {
                    continue;
                }
                if declared.is_empty() || program.release < Release::V0_2 {
                    return Err(meter.halt(undeclared(name)));
                }
                match scope.index_of_built(name)? {
                    Some(index) => before_built(scope, index)?,
                    None => is_scouting = true,
                }
            }
        }
        if is_scouting { scope.scout(called, args) } else { scope.run(called, args) }
    };
    let invocation = Invocation { keys, argv, seed, meter, call: &mut call };
    let answer = match program.release >= Release::V0_4 && crate::setresp::is_named_in(args[0]) {
        true => crate::setresp::run(lua, args[0], invocation),
        false => lua.run(args[0], invocation),
    };
    answer.map_err(|error| {
        crate::functions::error_of_call(args, &error)
            .filter(|_| program.release >= Release::V0_5)
            .unwrap_or(error)
    })
}
