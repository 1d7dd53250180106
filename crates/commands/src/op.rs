//! One Redis command, checked as far as Redis checks it before queueing it in a MULTI.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::missing_code::Sender;
use crate::published::Publication;
use crate::table::{Spec, Verb};
use crate::unsupported::unknown_command;
use crate::{Reply, limits, sha1_hex, shebang};

/// A known command with a right number of arguments. Any other mistake in it shows when it runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Op(pub(crate) Form, pub(crate) Origin);

/// What a gateway has made an op from.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Origin {
    /// What the application sent, if the op no longer shows that.
    pub sent_as: Option<Box<Op>>,
    /// See [`Op::libraries_in_use`].
    pub libraries: Option<Arc<Duration>>,
    /// See [`Op::set_sender`].
    pub sender: Option<Sender>,
    /// See [`Op::demote_call`].
    pub is_demoted: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Form {
    /// `argv` starts with the name.
    Call { spec: &'static Spec, argv: Vec<Bytes> },
    /// With a hash of the words that it answers.
    Constant(Reply, u64),
}

impl From<Form> for Op {
    fn from(form: Form) -> Op {
        Op(form, Origin::default())
    }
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
        crate::ops::streams::check_subcommand(spec.verb, &argv[1..])?;
        Ok(match spec.key_indexes(&argv[1..]) {
            Ok(_) => Form::Call { spec, argv }.into(),
            Err(error) => Op::constant(&argv, error),
        })
    }

    /// Answers `reply` and does nothing. It holds the place, in a block, of what the caller ran
    /// itself, which was `argv`.
    pub fn constant(argv: &[Bytes], reply: Reply) -> Op {
        let name = argv.first().map(|name| name.to_ascii_lowercase()).unwrap_or_default();
        Form::Constant(reply, hash_words(xxh3_64(&name), argv.iter().skip(1))).into()
    }

    /// Adds it to `hash` as the application sent it. What a gateway made of it can differ between
    /// two sends: its own answer, whether it knew a script, and a function's library.
    pub(crate) fn hash_as_sent(&self, hash: u64) -> u64 {
        if let Some(sent) = &self.1.sent_as {
            return sent.hash_as_sent(hash);
        }
        let (spec, args) = match &self.0 {
            Form::Call { spec, argv } => (spec, &argv[1..]),
            Form::Constant(_, words) => return xxh3_64_with_seed(&words.to_le_bytes(), hash),
        };
        if let Some(hash) = hash_of_call(spec, args, hash) {
            return hash;
        }
        let source = self.script_source().map(|source| sha1_hex(source).into_bytes());
        let (verb, sha) = match source.or(self.script_sha().map(|sha| sha.to_ascii_lowercase())) {
            Some(sha) if spec.writes => (Verb::EvalSha, Some(sha)),
            Some(sha) => (Verb::EvalShaRo, Some(sha)),
            None => (spec.verb, None),
        };
        let args = args.iter().skip(sha.iter().len()).map(|arg| &arg[..]);
        hash_words(xxh3_64_with_seed(&[verb as u8], hash), sha.as_deref().into_iter().chain(args))
    }

    /// Whether release 0.4.0 gives a block that has it another fingerprint.
    pub fn is_rewritten(&self) -> bool {
        self.1.sent_as.is_some()
    }

    /// The same op, with the fingerprint that release 0.4.0 gives it.
    pub fn as_rewritten(&self) -> Op {
        self.0.clone().into()
    }

    /// If it calls a function: what marks the copy of the libraries that it came from as in use.
    pub fn libraries_in_use(&self) -> Option<Arc<Duration>> {
        self.1.libraries.clone()
    }

    /// Gives back the list that it was parsed from, so that its memory can be used again.
    pub fn into_words(self) -> Vec<Bytes> {
        if let Form::Call { argv, .. } = self.0 { argv } else { Vec::new() }
    }

    /// Its place in [`crate::COMMANDS`], unless it is a [constant](Op::constant).
    pub fn number(&self) -> Option<usize> {
        if let Form::Call { spec, .. } = self.0 { Some(spec.verb as usize) } else { None }
    }

    pub fn writes(&self) -> bool {
        matches!(self.0, Form::Call { spec, .. } if spec.writes)
    }

    pub fn is_script(&self) -> bool {
        matches!(self.0, Form::Call { spec, .. } if spec.is_script())
    }

    /// Whether it is a script that names `redis.setresp`.
    pub fn may_set_resp(&self) -> bool {
        self.script_source().is_some_and(|source| crate::setresp::is_named_in(source))
    }

    /// Whether it is an FCALL or an FCALL_RO whose function the shard is to look up.
    pub fn calls_function(&self) -> bool {
        matches!(self.0, Form::Call { spec, .. } if spec.calls_function())
    }

    /// Turns an FCALL into an FCALL_RO, for a user who may not write.
    pub fn demote_call(&mut self) {
        if let Form::Call { spec, .. } = &mut self.0
            && spec.verb == Verb::FCall
        {
            (*spec, self.1.is_demoted) = (Verb::FCallRo.spec(), true);
        }
    }

    pub fn is_demoted_call(&self) -> bool {
        self.1.is_demoted
    }

    /// Call this if it is to be sent alone under ONCE, and its code may be missing for any send.
    pub fn set_sender(&mut self, sender: Sender) {
        self.1.sender = Some(sender);
    }

    pub fn sender(&self) -> Option<Sender> {
        self.1.sender
    }

    /// Whether it is to [wait](crate::blocking) for an element, if it is sent by itself.
    pub fn blocks(&self) -> bool {
        matches!(self.0, Form::Call { spec, .. } if spec.blocks())
    }

    /// Whether it is a PUBLISH or an SPUBLISH.
    pub fn publishes(&self) -> bool {
        matches!(self.0, Form::Call { spec, .. } if spec.publishes())
    }

    /// Its message, if it is a PUBLISH or an SPUBLISH.
    pub fn publication(&self) -> Option<Result<Publication, Reply>> {
        let Form::Call { spec, argv } = &self.0 else { return None };
        spec.publishes().then(|| Publication::new(spec, &argv[1], &argv[2]))
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        let keys = match &self.0 {
            Form::Call { spec, argv } => spec
                .key_indexes(&argv[1..])
                .ok()
                .map(|indexes| indexes.map(|index| &argv[index + 1])),
            Form::Constant(..) => None,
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

    /// Takes the copy of its script that is among `sources`, or else adds its own. Returns the
    /// bytes that this has saved.
    pub fn share_source(&mut self, sources: &mut HashSet<Bytes>) -> usize {
        let (Some(source), Form::Call { argv, .. }) = (self.script_source().cloned(), &mut self.0)
        else {
            return 0;
        };
        let Some(shared) = sources.get(&source) else {
            sources.insert(source);
            return 0;
        };
        argv[1] = shared.clone();
        source.len()
    }

    /// Obeys the flags in the first line of its script, if it has any, and leaves plain Lua.
    pub fn apply_script_flags(&mut self) -> Result<(), Reply> {
        let may_write =
            self.script_source().map_or(Ok(None), |source| shebang::may_write(source))?;
        let (Some(may_write), Some(source)) = (may_write, self.script_source()) else {
            return Ok(());
        };
        if may_write && !self.writes() {
            return Err(shebang::write_flag_in_read());
        }
        self.rewrite_script(may_write, shebang::as_lua(source).into_owned().into());
        Ok(())
    }

    /// Has a script keep its place and its keys, but do nothing except answer `error`.
    pub fn fail_script(&mut self, error: &str) {
        self.rewrite_script(self.writes(), format!("return redis.error_reply({error:?})").into());
    }

    fn rewrite_script(&mut self, writes: bool, source: Bytes) {
        self.1.sent_as = Some(Box::new(self.by_hash()));
        let Form::Call { spec, argv } = &mut self.0 else { unreachable!("it is a script") };
        (*spec, argv[1]) = (if writes { Verb::Eval } else { Verb::EvalRo }.spec(), source);
    }

    /// The same op with the hash of its script, if it has one, in place of the source, or else
    /// without its function's library. A block's ONCE token does not tell the two apart.
    pub fn by_hash(&self) -> Op {
        let mut op = self.clone();
        if let (Some(source), Form::Call { spec, argv }) = (self.script_source(), &mut op.0) {
            if self.is_pasted_call() {
                argv[1].truncate(crate::functions::BEFORE.len());
            } else {
                *spec = if spec.writes { Verb::EvalSha } else { Verb::EvalShaRo }.spec();
                argv[1] = sha1_hex(source).into();
            }
        }
        op
    }

    /// About what it adds to a request, to be held against [`limits::REQUEST_BYTES`].
    pub fn size(&self) -> usize {
        match &self.0 {
            Form::Call { argv, .. } => argv.iter().map(|word| word.len() + 4).sum(),
            Form::Constant(reply, _) => reply.size() + 4,
        }
    }

    /// About how much memory it points to.
    pub fn memory_bytes(&self) -> usize {
        match &self.0 {
            Form::Call { argv, .. } => words_memory_bytes(argv),
            Form::Constant(reply, _) => reply.memory_bytes(),
        }
    }

    fn first_argument_of(&self, verbs: [Verb; 2]) -> Option<&Bytes> {
        match &self.0 {
            Form::Call { spec, argv } if verbs.contains(&spec.verb) => Some(&argv[1]),
            _ => None,
        }
    }
}

/// If it is a function's call, adds the function's name and arguments to `hash`.
pub(crate) fn hash_of_call(spec: &Spec, args: &[impl AsRef<[u8]>], hash: u64) -> Option<u64> {
    let is_pasted = |source: &[u8]| source.starts_with(crate::functions::BEFORE.as_bytes());
    let (name, args) = match (spec.verb, args) {
        (Verb::FCall | Verb::FCallRo, [name, args @ ..]) => (name, args),
        (Verb::Eval | Verb::EvalRo, [source, args @ .., name]) if is_pasted(source.as_ref()) => {
            (name, args)
        }
        _ => return None,
    };
    Some(hash_words(xxh3_64_with_seed(&name.as_ref().to_ascii_lowercase(), hash), args.iter()))
}

fn hash_words(seed: u64, words: impl Iterator<Item = impl AsRef<[u8]>>) -> u64 {
    let hash = words.fold(seed, |hash, word| xxh3_64_with_seed(word.as_ref(), hash));
    // This marks the end, so that a last word is not taken for the next command's verb.
    !hash
}

/// About how much memory a command's words take. Their list may have twice the room that it needs.
pub fn words_memory_bytes(words: &[Bytes]) -> usize {
    words.iter().map(|word| word.len() + 2 * size_of::<Bytes>()).sum()
}

pub(crate) fn check_script_size(source: &[u8]) -> Result<(), Reply> {
    limits::check("the script's size in bytes", source.len(), limits::SCRIPT_BYTES)
}
