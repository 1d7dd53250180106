//! Several reads as one block, whose reply is parted again.

use bytes::Bytes;

use crate::header::{self, Header, Release};
use crate::program::{Call, Program, kind};
use crate::wire::Put;
use crate::{Command, Moment, Reply, limits};

/// One block that answers as these commands would, one after another. `None` unless each is a lone
/// read with no script, and the block is within the limits on a request.
pub fn join<'a>(reads: impl ExactSizeIterator<Item = &'a Command>) -> Option<Command> {
    let (count, mut keys, mut calls) = (reads.len(), Vec::new(), Vec::new());
    let (mut moment, mut release) = (Moment::default(), None);
    for read in reads {
        let program = Program::decode(&read.program).filter(|it| read.read_only && !it.is_block)?;
        let [Call::Run(spec, _)] = &program.calls[..] else { return None };
        let is_plain = !(spec.writes || spec.is_script() || spec.publishes() || spec.draws());
        if !is_plain || *release.get_or_insert(program.release) != program.release {
            return None;
        }
        moment.now_ms = moment.now_ms.max(program.moment.now_ms);
        // The text begins with the number of its calls, which is one.
        calls.extend_from_slice(&program.text[1..]);
        keys.extend_from_slice(&read.keys);
    }
    let mut bytes = Vec::new();
    Header::write(&mut bytes, kind::BLOCK, moment, 0, false);
    let watches = 0;
    bytes.put_number(watches);
    bytes.put_number(count as u64);
    bytes.append(&mut calls);
    let mut program = bytes.into();
    header::set_release(&mut program, release.filter(|&it| it >= Release::V0_5)?);
    keys.sort_unstable();
    keys.dedup();
    let fits = keys.len() <= limits::REQUEST_KEYS && Program::decode(&program).is_some();
    fits.then_some(Command { keys, read_only: true, program })
}

/// The encoded reply of each read. `None` if the block has failed as a whole, as it does at a limit
/// that none of them need meet alone.
pub fn part(reply: &Bytes) -> Option<Vec<Bytes>> {
    let Reply::Array(replies) = Reply::decode(reply) else { return None };
    Some(replies.iter().map(Reply::encode).collect())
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
