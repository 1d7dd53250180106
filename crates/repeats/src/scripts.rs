//! Tells which scripts may publish, since those must take the way of their client's messages.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use parking_lot::RwLock;
use sha1_smol::{DIGEST_LENGTH, Sha1};

/// Any further script counts as unknown.
const REMEMBERED: usize = 100_000;

/// The digests of the scripts that have been seen, and cannot publish. Its clones share
/// them.
#[derive(Clone, Default)]
pub struct QuietScripts(Arc<RwLock<HashSet<[u8; DIGEST_LENGTH]>>>);

/// The script that a command runs.
#[derive(Clone, Copy)]
pub(crate) struct Script {
    pub digest: [u8; DIGEST_LENGTH],
    /// The command has its source, which the cluster stores before it answers.
    pub has_source: bool,
    pub is_quiet: bool,
}

impl QuietScripts {
    /// Takes note of a script's source.
    pub(crate) fn learn(&self, source: &[u8]) -> Script {
        let digest = Sha1::from(source).digest().bytes();
        let (is_known, has_room) = {
            let known = self.0.read();
            (known.contains(&digest), known.len() < REMEMBERED)
        };
        let is_quiet = is_known || is_quiet(source);
        if is_quiet && !is_known && has_room {
            self.0.write().insert(digest);
        }
        Script { digest, has_source: true, is_quiet }
    }

    /// `None` for the call of a function. A script whose source is unknown is not quiet.
    pub(crate) fn called_by(&self, lower_case_name: &[u8], args: &[Bytes]) -> Option<Script> {
        let (script, mut digest) = (args.first()?, [0; DIGEST_LENGTH]);
        match lower_case_name {
            b"eval" | b"eval_ro" => Some(self.learn(script)),
            b"evalsha" | b"evalsha_ro" => {
                hex::decode_to_slice(script, &mut digest).ok()?;
                Some(Script {
                    digest,
                    has_source: false,
                    is_quiet: self.0.read().contains(&digest),
                })
            }
            _ => None,
        }
    }
}

fn is_letter(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}

/// The word that `text` begins with, and the rest.
fn split_word(text: &[u8]) -> (&[u8], &[u8]) {
    text.split_at(text.iter().position(|&byte| !is_letter(byte)).unwrap_or(text.len()))
}

/// Whether each of its calls spells out a command that does not publish. Scripts cannot load code,
/// so they reach `redis.call` only through the globals `redis` and `_G`. Strings and comments are
/// taken for code, which errs on the safe side.
fn is_quiet(mut source: &[u8]) -> bool {
    while let Some(start) = source.iter().position(|&byte| is_letter(byte)) {
        let word;
        (word, source) = split_word(&source[start..]);
        if word == b"_G" || word == b"redis" && is_quiet_use(source) != Some(true) {
            return false;
        }
    }
    true
}

/// `text` follows the word `redis`.
fn is_quiet_use(text: &[u8]) -> Option<bool> {
    let (member, rest) = split_word(text.strip_prefix(b".")?);
    if !matches!(member, b"call" | b"pcall") {
        return Some(!member.is_empty());
    }
    let arguments = rest.trim_ascii_start().strip_prefix(b"(")?.trim_ascii_start();
    let (quote, rest) = arguments.split_first().filter(|it| b"'\"".contains(it.0))?;
    let (command, rest) = split_word(rest);
    let is_whole = b",)".contains(rest.strip_prefix(&[*quote])?.trim_ascii_start().first()?);
    Some(is_whole && !command.to_ascii_lowercase().ends_with(b"publish"))
}

#[test]
fn a_script_may_publish_unless_its_source_is_known_and_spells_out_other_commands() {
    let scripts = QuietScripts::default();
    let may_publish = |name: &str, script: &str| {
        let args = [Bytes::copy_from_slice(script.as_bytes())];
        !scripts.clone().called_by(name.as_bytes(), &args).is_some_and(|it| it.is_quiet)
    };
    let digest = |source: &str| Sha1::from(source).digest().to_string();
    let quiet =
        "if redis.pcall( \"GET\" , 'a') then return redis.error_reply(redis.call('TIME')) end";
    assert!(may_publish("evalsha", &digest(quiet)), "it has not been seen");
    assert!(!may_publish("eval", quiet));
    assert!(!may_publish("evalsha", &digest(quiet).to_uppercase()));
    assert!(may_publish("fcall", &digest(quiet)));
    for loud in [
        "redis.call('sPublish', 'a', 'b')",
        "redis.call(ARGV[1], 'a', 'b')",
        "redis.call('PUB' .. 'LISH', 'a', 'b')",
        "redis.call('PUB' --[[,]] .. 'LISH', 'a', 'b')",
        "redis.call('\\80UBLISH', 'a', 'b')",
        "redis.call(('HSILBUP'):reverse(), 'a', 'b')",
        "redis.call('GET', 'a') local run = redis.pcall run(unpack(ARGV))",
        "redis['call'](unpack(ARGV))",
        "redis.\ncall(unpack(ARGV))",
        "_G[ARGV[4]].call(unpack(ARGV))",
    ] {
        assert!(may_publish("eval", loud) && may_publish("evalsha", &digest(loud)), "{loud}");
    }
}
