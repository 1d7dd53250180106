//! XREAD and XREADGROUP with BLOCK, when they are sent by themselves and so may wait.
//!
//! No command waits in a shard. A *try* runs the read once, and is made again when one of its
//! streams has grown. One that finds nothing leaves its token unused, unless it is the last.
//!
//! Unlike a [blocking pop](crate::blocking), a read takes nothing away: what a group delivers to a
//! caller that has gone stays pending. So no line of waiters is stored, and nothing is put back.

use std::time::Duration;

use bytes::Bytes;

use crate::header::{self, option};
use crate::keyspace::stream::cells::Named;
use crate::keyspace::{Header, layout};
use crate::op::Form;
use crate::ops::Scope;
use crate::ops::streams::reading::Read;
use crate::program::{Call, Program, malformed};
use crate::table::{Spec, Verb};
use crate::{Command, Key, Moment, Once, Op, Release, Reply, limits};

/// Such a command, whose options are right.
pub struct BlockingRead {
    spec: &'static Spec,
    argv: Vec<Bytes>,
    pub keys: Vec<Key>,
    pub group: Option<Bytes>,
    /// `None` is for ever.
    pub timeout: Option<Duration>,
}

fn words(argv: &[Bytes]) -> Vec<&[u8]> {
    argv[1..].iter().map(|word| &word[..]).collect()
}

impl Op {
    /// Whether it is an XREAD or an XREADGROUP.
    pub fn reads_streams(&self) -> bool {
        matches!(self.0, Form::Call { spec, .. } if spec.reads_streams())
    }

    /// Whether it is to [wait](crate::stream_reads) for a stream's entries, if it is sent by
    /// itself.
    pub fn waits_for_entries(&self) -> bool {
        matches!(&self.0, Form::Call { spec, argv } if spec.reads_streams()
            && Read::parse(spec.verb, &words(argv)).is_ok_and(|read| read.timeout_ms.is_some()))
    }
}

impl BlockingRead {
    /// `op` must [wait for entries](Op::waits_for_entries). The error is the reply to send.
    pub fn new(op: Op) -> Result<BlockingRead, Reply> {
        let Form::Call { spec, argv } = &op.0 else { unreachable!("it waits") };
        let args = words(argv);
        let read = Read::parse(spec.verb, &args)?;
        limits::check(
            "the number of streams to wait for",
            read.keys.len(),
            limits::BLOCKING_STREAMS,
        )?;
        Ok(BlockingRead {
            spec,
            // A copy, since the words may keep a connection's whole input alive.
            argv: argv.iter().map(|word| Bytes::copy_from_slice(word)).collect(),
            keys: read.keys.iter().map(|key| Key::user(key)).collect(),
            group: read.group.map(|[name, _]| Bytes::copy_from_slice(name)),
            timeout: read.timeout_ms.filter(|&ms| ms > 0).map(Duration::from_millis),
        })
    }

    fn ids_at(&self) -> usize {
        self.argv.len() - self.keys.len()
    }

    /// Whether it has a `$`, which must stand for the same id in all its tries.
    pub fn needs_ids(&self) -> bool {
        self.group.is_none() && self.argv[self.ids_at()..].iter().any(|id| id == "$")
    }

    /// A read that answers as a try which has found nothing, since it has `$` for every stream.
    pub fn last_ids(&self, moment: Moment) -> Result<Command, Reply> {
        let mut argv = self.argv.clone();
        argv[self.ids_at()..].fill(Bytes::from_static(b"$"));
        self.command(argv, None, true, moment)
    }

    /// Takes the reply of a [waiting](BlockingRead::attempt) try that has found nothing.
    pub fn set_ids(&mut self, reply: &Reply) {
        let (Reply::Array(ids), at) = (reply, self.ids_at()) else { return };
        for (word, id) in self.argv[at..].iter_mut().zip(ids) {
            if let (b"$", Reply::Bulk(id)) = (&word[..], id) {
                *word = Bytes::copy_from_slice(id);
            }
        }
    }

    /// A try. One that `waits` and finds nothing answers the ids after which it would read.
    pub fn attempt(
        &self,
        once: Option<&Once>,
        waits: bool,
        moment: Moment,
    ) -> Result<Command, Reply> {
        self.command(self.argv.clone(), once, waits, moment)
    }

    fn command(
        &self,
        argv: Vec<Bytes>,
        once: Option<&Once>,
        waits: bool,
        moment: Moment,
    ) -> Result<Command, Reply> {
        let op = Form::Call { spec: self.spec, argv }.into();
        let mut attempt = Command::single(&op, once, moment)?.under(Release::V0_7);
        if waits {
            header::set_option(&mut attempt.program, option::AWAITS_ENTRIES);
        }
        Ok(attempt)
    }
}

/// Whether this is the reply of a try that has found nothing, and has left its token unused.
pub fn still_waits(reply: &Reply) -> bool {
    matches!(reply, Reply::Array(_))
}

/// Runs a try that waits.
pub(crate) fn try_read(program: &Program, scope: &mut Scope) -> Result<Reply, Reply> {
    let (spec, args) = match &program.calls[..] {
        [Call::Run(spec, args)] if spec.reads_streams() => (*spec, args),
        _ => return Err(malformed()),
    };
    let reply = scope.run(spec, args)?;
    scope.meter.check("the reply's size in bytes", reply.size(), limits::REPLY_BYTES)?;
    if reply != Reply::NilArray {
        return Ok(reply);
    }
    let read = Read::parse(spec.verb, args)?;
    let resolve = |(key, &id): (&&[u8], &&[u8])| {
        let stream = scope.slots[scope.index_of(key)?].header.value.stream();
        let last_id = stream.map(|stream| stream.last_id).unwrap_or_default();
        Ok(if id == b"$" { Reply::bulk(last_id.to_string()) } else { Reply::bulk(id) })
    };
    read.keys.iter().zip(read.ids).map(resolve).collect::<Result<_, _>>().map(Reply::Array)
}

impl Spec {
    pub(crate) fn reads_streams(&self) -> bool {
        matches!(self.verb, Verb::XRead | Verb::XReadGroup)
    }
}

/// What an effect on one of a key's cells means to the reads that wait for that key.
#[derive(Clone, Copy, PartialEq)]
pub enum News {
    Entry,
    /// A group's next try may fail, since the group or the stream has gone.
    Loss,
}

impl News {
    /// `rest` is what follows the header's name in the cell's.
    pub fn of(rest: &[u8], value: Option<&[u8]>) -> Option<News> {
        let Some(field) = layout::field_in(rest) else {
            let header = value.and_then(|value| Header::decode(&Bytes::copy_from_slice(value)));
            return header.is_none_or(|it| it.value.stream().is_none()).then_some(News::Loss);
        };
        match (Named::of(field)?, value) {
            (Named::Entry(_), Some(_)) => Some(News::Entry),
            (Named::GroupEnd(_), None) => Some(News::Loss),
            _ => None,
        }
    }
}
