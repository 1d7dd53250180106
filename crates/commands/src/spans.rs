//! Which requests announce a *span*, which is a time to live that counts from the request's date.
//!
//! A machine that wakes from a freeze has an old date, and a replay would count a span from that.
//! So witnesses take care with a request that announces one, which costs a probe and a later sync.
//! Nobody knows what a script will call, so it announces a span if it names one. A script that
//! gives one all the same completes by the ordered path alone, and is never replayed.

use bytes::Bytes;

use crate::header::Release;
use crate::program::{Call, Program, is_users_program};
use crate::table::Verb;
use crate::transaction::Step;
use crate::{Command, text};

/// The length of `PEXPIRE`. A longer argument of a script is taken for data.
const LONGEST_NAME_BYTES: usize = 7;

/// Whether the request with this program announces a span.
pub fn is_announced_by(program: &[u8]) -> bool {
    if is_users_program(program) {
        return Program::decode(program).is_some_and(|it| it.announces_span());
    }
    let program = Bytes::copy_from_slice(program);
    let step = Step::of(&Command { keys: Vec::new(), read_only: false, program });
    matches!(step, Some(Step::Decide { requests, .. })
        if requests.iter().any(|it| is_announced_by(&it.program)))
}

impl Program<'_> {
    pub fn announces_span(&self) -> bool {
        self.calls.iter().any(|call| match call {
            Call::Run(spec, args) => match spec.verb {
                Verb::SetEx | Verb::PSetEx | Verb::Expire | Verb::PExpire => true,
                Verb::Set | Verb::GetEx => {
                    args.iter().any(|it| text::is(it, "EX") || text::is(it, "PX"))
                }
                // A leader of an earlier release lets any script's span take the fast path.
                Verb::Eval if self.release >= Release::V0_6 => {
                    let words = args[1..].iter().filter(|it| it.len() <= LONGEST_NAME_BYTES);
                    args[..1].iter().chain(words).any(|it| names_a_span(it))
                }
                _ => spec.is_script(),
            },
            Call::Constant(_) => false,
        })
    }
}

/// Whether `text` has `EXPIRE`, or a word that ends in `EX` or `PX`, such as `SETEX`.
fn names_a_span(text: &[u8]) -> bool {
    memchr::memchr2_iter(b'x', b'X', text).any(|at| {
        let rest = &text[at + 1..];
        matches!(text[..at].last(), Some(b'e' | b'E' | b'p' | b'P'))
            && (matches!(rest, [] | [b'\'' | b'"' | b']', ..])
                || rest.get(..4).is_some_and(|it| it.eq_ignore_ascii_case(b"pire")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Moment;

    fn announces(release: Release, script: &str, argument: &str) -> bool {
        let command = Command::parse(&["EVAL", script, "1", "k", argument], Moment::default());
        is_announced_by(&command.unwrap().under(release).program)
    }

    #[test]
    fn a_script_announces_a_span_if_it_names_one() {
        for call in ["'SET', k, v, 'EX', 9", "\"psetex\", k, 9, v", "'pExpire', k, 9", "[[SETEX]]"]
        {
            assert!(announces(Release::V0_6, &format!("redis.call({call})"), "1"), "{call}");
        }
        for word in ["px", "EX", "PEXPIRE", "setex"] {
            assert!(announces(Release::V0_6, "redis.call(unpack(ARGV))", word), "{word}");
        }
        let plain = "local index = redis.call('HEXISTS', KEYS[1], 'next') return math.max(index)";
        assert!(!announces(Release::V0_6, plain, "this value expires"));
        assert!(announces(Release::V0_5, plain, "1"));
    }
}
