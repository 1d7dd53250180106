//! The libraries as release 0.5.0 keeps them, which serves until the upgrade is finalized.
//!
//! They are all the value of one hidden key. A gateway turns FCALL into the EVAL of a script, into
//! which it has pasted the library. After the upgrade they are [moved](Stage) into the shards.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::{BEFORE, Callables, Libraries, THEN_CALL, not_found, script};
use crate::command::script_key;
use crate::keyspace::{Header, Value};
use crate::program::{self, Call, Program, kind, malformed};
use crate::{Cell, Command, Key, Op, Reply, header_cell, shebang};

const KEY_NAME: &[u8] = b"functions";

/// How far the move into the shards has got. Each but the first is a byte behind the libraries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// The key's libraries are the cluster's, and may be changed.
    #[default]
    Unmoved,
    /// They are the cluster's, and stay as they are.
    Sealed,
    /// The shards have them, and the key has none. Calls by gateways' copies may still run, so the
    /// shards' libraries must stay as they are too.
    Copied,
    Moved,
}

/// The value of the hidden key.
#[derive(Clone, Debug, Default)]
pub struct Pasted {
    pub libraries: Libraries,
    pub stage: Stage,
    stored: Option<Bytes>,
}

impl Pasted {
    /// A read whose reply is for [`Pasted::from_reply`].
    pub fn fetch() -> Command {
        Command::fetch(Pasted::key())
    }

    pub fn from_reply(reply: Reply) -> Result<Pasted, Reply> {
        match reply {
            Reply::Nil => Ok(Pasted::default()),
            Reply::Bulk(stored) => Pasted::decode(stored).ok_or_else(malformed),
            error => Err(error),
        }
    }

    pub(crate) fn decode(stored: Bytes) -> Option<Pasted> {
        let (libraries, rest) = postcard::take_from_bytes(&stored).ok()?;
        let stages = [Stage::Unmoved, Stage::Sealed, Stage::Copied, Stage::Moved];
        let stage = *stages.get(rest.first().map_or(0, |&byte| usize::from(byte)))?;
        Some(Pasted { libraries, stage, stored: Some(stored) })
    }

    /// If so, no gateway has a copy with any function.
    pub fn was_never_stored(&self) -> bool {
        self.stored.is_none()
    }

    pub fn key() -> Key {
        script_key(KEY_NAME)
    }

    pub(crate) fn is_key(key: &Key) -> bool {
        key.name() == KEY_NAME && *key == Pasted::key()
    }

    /// Stores `next`, unless the key has changed since it was fetched. It answers OK if it did.
    pub fn store(&self, next: &Libraries) -> Result<Command, Reply> {
        assert_eq!(self.stage, Stage::Unmoved);
        next.check_size_in_place_of(&self.libraries)?;
        Ok(self.swap(&encode(next, self.stage)))
    }

    /// The same for going on to a later stage. It needs version 0.7.
    pub fn advance_to(&self, stage: Stage) -> Command {
        let none = Libraries::default();
        let libraries = if stage == Stage::Sealed { &self.libraries } else { &none };
        self.swap(&encode(libraries, stage))
    }

    fn swap(&self, value: &[u8]) -> Command {
        Command::swap(Pasted::key(), self.stored.as_deref(), value)
    }

    /// The cell for a restore that gives these libraries to the shards. If the move is unfinished,
    /// calls still go by the key, which must then have them too.
    pub fn restored_cell(libraries: &Libraries) -> (Cell, Bytes) {
        let value = Value::String(encode(libraries, Stage::Moved).into());
        let header = Header { value, ..Header::default() }.encode().expect("it has a value");
        (header_cell(&Pasted::key()), header)
    }

    /// The value that a restore writes in place of the one that is `kept`, if it writes any. Its
    /// libraries go [over](Libraries::over) the cluster's. `None` if either is malformed, or if
    /// the move has begun and the restore does not write to the shards.
    pub(crate) fn restore_over(restored: Bytes, kept: Option<Bytes>) -> Option<Option<Bytes>> {
        let restored = Pasted::decode(restored)?;
        let kept = kept.map_or(Some(Pasted::default()), Pasted::decode)?;
        match restored.stage {
            Stage::Moved if kept.was_never_stored() || kept.stage >= Stage::Copied => Some(None),
            Stage::Unmoved if kept.stage > Stage::Unmoved => None,
            _ => Some(Some(encode(&restored.libraries.over(kept.libraries), kept.stage).into())),
        }
    }

    /// What to run for FCALL, or FCALL_RO, with these [checked](super::check_key_count) arguments.
    /// The op keeps `in_use` alive.
    pub fn call(
        &self,
        args: &[Bytes],
        is_read_only: bool,
        in_use: Arc<Duration>,
    ) -> Result<Op, Reply> {
        let (library, function) = self.libraries.find(&args[0]).ok_or_else(not_found)?;
        if function.writes() && is_read_only {
            return Err(shebang::write_flag_in_read());
        }
        let script = script(&library.source, THEN_CALL);
        let mut op = eval(script, function.writes(), args, function.name.clone().into())?;
        op.1.libraries = Some(in_use);
        Ok(op)
    }
}

fn encode(libraries: &Libraries, stage: Stage) -> Vec<u8> {
    let mut encoded = libraries.encode();
    encoded.extend((stage > Stage::Unmoved).then_some(stage as u8));
    encoded
}

/// Holds the place and the keys of a call that [`Pasted::call`] has refused, and answers with that
/// `error`. A ONCE token does not tell it from the call.
pub fn failing_call(args: &[Bytes], writes: bool, error: &str) -> Result<Op, Reply> {
    let then = format!("end return redis.error_reply({error:?})");
    eval(script(b"", &then), writes, args, args[0].clone())
}

fn eval(script: Bytes, writes: bool, args: &[Bytes], name: Bytes) -> Result<Op, Reply> {
    let start = [if writes { "EVAL" } else { "EVAL_RO" }.into(), script];
    let mut op = Op::parse([&start, &args[1..], &[name]].concat())?;
    if !op.is_script() {
        // Its number of keys is malformed, and its hash would cover the library.
        op.1.sent_as = Some(Box::new(Op::constant(args, Reply::Nil)));
    }
    Ok(op)
}

/// The [text](Program::text) that a lone call would have with its library pasted in. Release 0.4.0
/// took its token's fingerprint from that, and its folders and backups have such tokens.
pub(crate) fn text_of(program: &Program, callables: &Callables) -> Option<Vec<u8>> {
    let (false, [Call::Run(spec, args)]) = (program.is_block, &program.calls[..]) else {
        return None;
    };
    let function = callables.called_by(Some(spec).filter(|it| it.calls_function())?, args).ok()?;
    let args = Vec::from_iter(args.iter().map(|arg| Bytes::copy_from_slice(arg)));
    let op = eval(function.script.clone(), function.writes, &args, function.name.clone()).ok()?;
    let pasted = program::encode(kind::SINGLE, &[op], &[], None, Default::default());
    Some(Program::decode(&pasted)?.text.to_vec())
}

impl Op {
    /// Whether it is a call into which a gateway has pasted the library.
    pub fn is_pasted_call(&self) -> bool {
        self.script_source().is_some_and(|it| it.starts_with(BEFORE.as_bytes()))
    }
}
