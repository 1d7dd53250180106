//! One Redis command, checked as far as Redis checks it before queueing it in a MULTI.

use bytes::Bytes;

use crate::table::{Spec, Verb};
use crate::unsupported::unknown_command;
use crate::{Reply, limits};

/// A known command with a right number of arguments. Any other mistake in it shows when it runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Op(pub(crate) Form);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    /// `argv` starts with the name.
    Call {
        spec: &'static Spec,
        argv: Vec<Bytes>,
    },
    Constant(Reply),
}

impl Op {
    /// `argv` starts with the command's name. The error is the reply to send.
    pub fn parse(argv: Vec<Bytes>) -> Result<Op, Reply> {
        let Some(spec) = argv.first().and_then(|name| Spec::named(name)) else {
            return Err(unknown_command(&argv));
        };
        if !spec.accepts(argv.len() - 1) {
            return Err(spec.wrong_arity());
        }
        Ok(match spec.key_indexes(&argv[1..]) {
            Ok(_) => Op(Form::Call { spec, argv }),
            Err(error) => Op::constant(error),
        })
    }

    /// Answers `reply` and does nothing. It holds the place, in a block, of what the caller ran
    /// itself.
    pub fn constant(reply: Reply) -> Op {
        Op(Form::Constant(reply))
    }

    pub fn writes(&self) -> bool {
        matches!(self.0, Form::Call { spec, .. } if spec.writes)
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let keys = match &self.0 {
            Form::Call { spec, argv } => spec
                .key_indexes(&argv[1..])
                .ok()
                .map(|indexes| indexes.map(|index| &argv[index + 1])),
            Form::Constant(_) => None,
        };
        keys.into_iter().flatten()
    }

    /// The source, if this is an EVAL.
    pub fn script_source(&self) -> Option<&Bytes> {
        self.first_argument_of([Verb::Eval, Verb::EvalRo])
    }

    /// The SHA-1 as the user wrote it, if this is an EVALSHA. Unless [`Op::supply_script`] is
    /// called, it answers NOSCRIPT: a command carries its script, so that replay never meets an
    /// unknown one.
    pub fn script_sha(&self) -> Option<&Bytes> {
        self.first_argument_of([Verb::EvalSha, Verb::EvalShaRo])
    }

    /// Turns an EVALSHA into the EVAL of `source`.
    pub fn supply_script(&mut self, source: Bytes) {
        if let (Some(_), Form::Call { spec, argv }) = (self.script_sha().map(drop), &mut self.0) {
            *spec = if spec.writes { Verb::Eval } else { Verb::EvalRo }.spec();
            argv[1] = source;
        }
    }

    /// About what it adds to a request, to be held against [`limits::REQUEST_BYTES`].
    pub fn size(&self) -> usize {
        match &self.0 {
            Form::Call { argv, .. } => argv.iter().map(|word| word.len() + 4).sum(),
            Form::Constant(reply) => reply.size() + 4,
        }
    }

    /// About how much memory it points to.
    pub fn memory_bytes(&self) -> usize {
        match &self.0 {
            Form::Call { argv, .. } => words_memory_bytes(argv),
            Form::Constant(reply) => reply.memory_bytes(),
        }
    }

    fn first_argument_of(&self, verbs: [Verb; 2]) -> Option<&Bytes> {
        match &self.0 {
            Form::Call { spec, argv } if verbs.contains(&spec.verb) => Some(&argv[1]),
            _ => None,
        }
    }
}

/// About how much memory a command's words take. Their list may have twice the room that it needs.
pub fn words_memory_bytes(words: &[Bytes]) -> usize {
    words.iter().map(|word| word.len() + 2 * size_of::<Bytes>()).sum()
}

pub(crate) fn check_script_size(source: &[u8]) -> Result<(), Reply> {
    limits::check("the script's size in bytes", source.len(), limits::SCRIPT_BYTES)
}
