//! Several reads as one block, whose reply is parted again.

use bytes::Bytes;

use crate::header::{self, Header, Release, option};
use crate::program::{Call, Program, kind};
use crate::wire::{Put, Reader};
use crate::{Command, Moment, Reply, limits};

/// Says which items of a block's reply answer each of the reads that were joined.
pub struct Parts {
    /// The number of its calls, if it was a block itself.
    reads: Vec<Option<usize>>,
}

/// One block that answers as these commands would, one after another. `None` unless each is a lone
/// read with no script, and the block is within the limits on a request.
pub fn join<'a>(reads: impl Iterator<Item = &'a Command>) -> Option<Command> {
    let is_plain = |program: &Program| {
        !program.is_block
            && matches!(&program.calls[..], [Call::Run(spec, _)]
                if !(spec.writes || spec.is_script() || spec.publishes() || spec.draws()))
    };
    Some(join_if(reads, is_plain)?.0)
}

/// The same for any reads, with scripts and blocks among them. Each must have a key, and so
/// cannot publish.
pub fn join_any<'a>(reads: impl Iterator<Item = &'a Command>) -> Option<(Command, Parts)> {
    join_if(reads, |program| program.watches.is_empty())
}

fn join_if<'a>(
    reads: impl Iterator<Item = &'a Command>,
    may_join: impl Fn(&Program) -> bool,
) -> Option<(Command, Parts)> {
    let (mut parts, mut keys, mut calls, mut count) = (Vec::new(), Vec::new(), Vec::new(), 0);
    let (mut moment, mut release, mut options) = (Moment::default(), None, 0);
    for read in reads {
        let program = Program::decode(&read.program).filter(|it| read.read_only && may_join(it))?;
        if *release.get_or_insert(program.release) != program.release {
            return None;
        }
        moment.now_ms = moment.now_ms.max(program.moment.now_ms);
        moment.seed = moment.seed.wrapping_add(program.moment.seed);
        let is_script = |call: &Call| matches!(call, Call::Run(spec, _) if spec.is_script());
        options |= if program.calls.iter().any(is_script) { option::HAS_SCRIPT } else { 0 };
        let mut text = Reader(program.text);
        count += text.number()? as usize;
        calls.extend_from_slice(text.0);
        keys.extend_from_slice(&read.keys);
        parts.push(program.is_block.then_some(program.calls.len()));
    }
    let mut bytes = Vec::new();
    Header::write(&mut bytes, kind::BLOCK, moment, options, false);
    let watches = 0;
    bytes.put_number(watches);
    bytes.put_number(count as u64);
    bytes.append(&mut calls);
    let mut program = bytes.into();
    header::set_release(&mut program, release.filter(|&it| it >= Release::V0_5)?);
    keys.sort_unstable();
    keys.dedup();
    let fits = keys.len() <= limits::REQUEST_KEYS && Program::decode(&program).is_some();
    fits.then_some((Command { keys, read_only: true, program }, Parts { reads: parts }))
}

/// The encoded reply of each read that [`join`] has joined. `None` if the block has failed as a
/// whole, as it does at a limit that none of them need meet alone.
pub fn part(reply: &Bytes) -> Option<Vec<Bytes>> {
    Some(items_of(reply)?.iter().map(Reply::encode).collect())
}

fn items_of(reply: &Bytes) -> Option<Vec<Reply>> {
    let Reply::Array(items) = Reply::decode(reply) else { return None };
    Some(items)
}

impl Parts {
    /// As [`part`].
    pub fn of(&self, reply: &Bytes) -> Option<Vec<Bytes>> {
        let mut items = items_of(reply)?.into_iter();
        let reply_of = |calls: &Option<usize>| match *calls {
            Some(count) => Some(Reply::Array(items.by_ref().take(count).collect()).encode()),
            None => Some(items.next()?.encode_as_outcome()),
        };
        self.reads.iter().map(reply_of).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Op;

    fn op(line: &str) -> Op {
        Op::parse(line.split(' ').map(|word| word.to_owned().into()).collect()).unwrap()
    }

    fn joined(lines: &[&str]) -> Option<Command> {
        let single = |line| Command::single(&op(line), None, Moment::default()).unwrap();
        join(Vec::from_iter(lines.iter().map(|line| single(line).under(Release::V0_7))).iter())
    }

    #[test]
    fn joined_reads_are_the_block_that_multi_would_make() {
        let lines = ["MGET {a}y {a}x", "HGETALL {a}bag", "GET {a}x"];
        let block = Command::block(&lines.map(op), &[], None, Moment::default()).unwrap();
        assert_eq!(joined(&lines), Some(block.under(Release::V0_7)));
    }

    #[test]
    fn scripts_and_blocks_get_the_replies_that_they_would_alone() {
        let moment = Moment::default();
        let block = |lines: &[&str]| {
            Command::block(&Vec::from_iter(lines.iter().map(|it| op(it))), &[], None, moment)
        };
        let single = |line| Command::single(&op(line), None, moment);
        let reads = [
            single("GET a"),
            block(&["EXISTS a", "TTL b"]),
            single("EVAL_RO return{KEYS[1]} 1 b"),
            single("EVAL_RO return{err='TRYAGAIN'} 1 b"),
            block(&["GET b"]),
        ];
        let reads = reads.map(|read| read.unwrap().under(Release::V0_7));
        let run = |read: &Command| {
            let (version, cells) = (crate::Version::default(), std::collections::BTreeMap::new());
            match crate::Executor::default().execute_briefly(read, version, 0, &cells) {
                Ok(crate::Outcome::Done { reply, .. }) => reply,
                _ => panic!("it was not run"),
            }
        };
        let (joined, parts) = join_any(reads.iter()).unwrap();
        assert_eq!(parts.of(&run(&joined)).unwrap(), reads.each_ref().map(run));
    }

    #[test]
    fn only_plain_reads_within_the_limits_are_joined() {
        for other in ["SET a 1", "EVAL_RO return(1) 1 a", "SRANDMEMBER a"] {
            assert_eq!(joined(&["GET a", other]), None, "{other}");
        }
        let many =
            |from: usize| (from..from + 6000).fold("MGET".into(), |it, n| format!("{it} {n}"));
        let lines: [String; 2] = [many(0), many(6000)];
        assert_eq!(joined(&[&lines[0], &lines[1]]), None);
    }
}
