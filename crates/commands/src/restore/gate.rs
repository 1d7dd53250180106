//! Each shard's gate, which lets a restore in and keeps users out.
//!
//! A restore writes raw cells, in commands that name only the gate's key. That is safe because
//! those commands conflict with each other, and the shard's leader runs no user's command while the
//! gate is shut. The gate is a cell in the shard, so it stays shut if the restore breaks off.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::clear::{self, Progress};
use super::closed_tag::{ClosedTag, pass_of};
use super::{PROGRESS_CELL, write};
use crate::changes::Note;
use crate::flush::Flush;
use crate::key::{Space, tag_in_shard};
use crate::keyspace::{Value, layout};
use crate::lua::Allowance;
use crate::pace::Stopwatch;
use crate::program::kind;
use crate::scan::{Scan, Walk};
use crate::transaction::Step;
use crate::wire::{Put, Reader};
use crate::{Cells, Command, Key, Outcome, Reply};

/// The cell that holds the shard's [`GateState`].
pub const GATE_CELL: &[u8] = &[layout::GATE];

/// What users are told while a gate is shut, after `TRYAGAIN`.
pub const RESTORING: &str = "a backup is being restored into this cluster; if `onetrip restore` \
                             has broken off, run it again";

const INSPECT: u8 = 0;
const CHANGE: u8 = 1;
const WRITE: u8 = 2;
const CLEAR: u8 = 3;
const NOTE: u8 = 4;
const SCAN: u8 = 5;

const INSPECTED_KEYS: usize = 1_000;
const BULK_BYTES: usize = 4 << 10;

/// Every change names the state that it replaces, and the ids are random. So no state comes twice,
/// and a late repeat of a command can neither shut a gate nor overwrite a key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum GateState {
    #[default]
    Unused,
    /// Users are kept out, so that a shard that is found empty stays so.
    Reserved { attempt: u64 },
    /// That attempt wrote nothing, and users are let in again.
    Abandoned { attempt: u64 },
    /// The shard has a part of the backup whose checksum is `file`, and nothing else.
    Loading { restore: u64, file: u64 },
    /// Every shard has all of its part, and users are let in.
    Done { restore: u64 },
    /// That restore goes ahead, and whatever the shard held before is being deleted.
    Clearing { restore: u64, file: u64 },
    /// The cluster was created for a restore, and has never let users in.
    Awaiting,
    /// Users are kept away from this tag alone.
    TagClosed(ClosedTag),
    /// The tag that was closed with this pass is whole, and users are let in.
    TagOpened { pass: u64 },
}

impl GateState {
    pub fn of(cells: &dyn Cells) -> GateState {
        let decode =
            |value: Bytes| GateState::decode(&value).expect("a stored gate is well formed");
        cells.get(GATE_CELL).map(decode).unwrap_or_default()
    }

    /// `value` is that of [`GATE_CELL`].
    pub fn decode(value: &[u8]) -> Option<GateState> {
        postcard::from_bytes(value).ok()
    }

    pub fn encode(self) -> Bytes {
        encode(&self)
    }

    pub fn is_shut(self) -> bool {
        matches!(self, GateState::Reserved { .. }) || self.is_incomplete()
    }

    pub fn closed_tag(self) -> Option<ClosedTag> {
        if let GateState::TagClosed(tag) = self { Some(tag) } else { None }
    }

    /// Whether users may have every key. If not, only the leader's log may answer them.
    pub fn is_open_to_all(self) -> bool {
        !self.is_shut() && self.closed_tag().is_none()
    }

    /// Whether only the end of a restore can open it, since the shard's data may be there in part.
    pub fn is_incomplete(self) -> bool {
        self == GateState::Awaiting || self.under_way().is_some()
    }

    /// The restore that is changing the shard, and its file.
    pub fn under_way(self) -> Option<(u64, u64)> {
        match self {
            GateState::Clearing { restore, file } | GateState::Loading { restore, file } => {
                Some((restore, file))
            }
            _ => None,
        }
    }

    /// Whether `command` must be answered with [`Gate::refusal`]. The cluster's own keys are in no
    /// backup, and a transaction that has locks already must be able to finish.
    pub fn turns_away(self, command: &Command) -> bool {
        let is_on_own_keys = || {
            !command.keys.is_empty()
                && command.keys.iter().all(Key::is_system)
                && !Flush::needs_whole_shard(command)
        };
        let is_kept_out = match self {
            GateState::Unused => false,
            GateState::TagClosed(tag) => match pass_of(command) {
                Some(pass) => pass != tag.pass,
                None => tag.concerns(command) || Flush::needs_whole_shard(command),
            },
            _ => self.is_shut() || pass_of(command).is_some(),
        };
        is_kept_out && !is_on_own_keys() && !Step::cleans_up(command)
    }
}

/// What one step of a look through a shard has found.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Inspection {
    pub state: GateState,
    pub contents: Contents,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Contents {
    Empty,
    /// Look on from this cell.
    EmptySoFar(Bytes),
    /// A flush or the sweep is still deleting cells, or a transaction holds a key. Restored keys
    /// would be deleted too, or would take the old cells for their own.
    Unsettled,
    Keys,
}

impl Inspection {
    pub fn from_reply(reply: &Reply) -> Option<Inspection> {
        let Reply::Bulk(bytes) = reply else { return None };
        postcard::from_bytes(bytes).ok()
    }
}

/// Makes the commands for one shard's gate.
pub struct Gate(Key);

impl Gate {
    pub fn new(shard: u16, shards: u16) -> Gate {
        Gate(Key::hidden(Space::System, &tag_in_shard(shard, shards), b"restore"))
    }

    /// Answers an [`Inspection`]. `from` is empty at first.
    pub fn inspect(&self, from: &[u8]) -> Command {
        Command { read_only: true, ..self.command([&[kind::RESTORE, INSPECT], from].concat()) }
    }

    /// The same, but it looks at no key, so only the state counts.
    pub fn state(&self) -> Command {
        self.inspect(&[layout::TAGS + 1])
    }

    /// Answers OK, or an error if the gate is in neither state.
    pub fn change(&self, from: GateState, to: GateState) -> Command {
        let program = postcard::to_extend(&(from, to), vec![kind::RESTORE, CHANGE]);
        self.command(program.expect("writing to memory cannot fail"))
    }

    /// Takes a step in emptying a shard whose gate is clearing for that restore, and after the last
    /// sets the gate to loading. Answers OK once it is loading, 1 if the step got somewhere, 0 if
    /// it has to wait, and an error in any other state.
    pub fn clear(&self, restore: u64) -> Command {
        self.command([&[kind::RESTORE, CLEAR][..], &restore.to_be_bytes()].concat())
    }

    /// Answers OK, or an error unless the gate is loading that restore.
    pub fn write(&self, restore: u64, cells: Vec<(&[u8], &[u8])>) -> Command {
        let mut program = vec![kind::RESTORE, WRITE];
        program.put_bytes(&restore.to_be_bytes());
        for (cell, value) in cells {
            program.put_bytes(cell);
            program.put_bytes(value);
        }
        self.command(program)
    }

    /// Sets these bits, each of which stands for a part of the backup that has been written, and
    /// answers all that are set. Answers an error unless the gate is loading that restore.
    pub fn note(&self, restore: u64, bits: &[u8]) -> Command {
        self.command([&[kind::RESTORE, NOTE][..], &restore.to_be_bytes(), bits].concat())
    }

    /// Answers as [`Scan::command`] does, whatever the state of the gate, but with nil if the next
    /// key is locked.
    pub fn scan(&self, scan: &Scan) -> Command {
        let program = [&[kind::RESTORE, SCAN], &encode(scan)[..]].concat();
        Command { read_only: true, ..self.command(program) }
    }

    /// Whether it is one of those six.
    pub fn is_command(command: &Command) -> bool {
        command.program.first() == Some(&kind::RESTORE)
            && matches!(&command.keys[..], [key] if key.is_system())
    }

    /// Whether it writes a backup's data, behind a gate that is shut or into a tag that is closed.
    pub(crate) fn is_restoring(command: &Command) -> bool {
        command.program.starts_with(&[kind::RESTORE, WRITE]) || pass_of(command).is_some()
    }

    /// Whether it carries many cells. A shut gate allows no fast path, so sending it to the
    /// witnesses would only double what a restore puts on the links and the disks.
    pub fn is_bulk(command: &Command) -> bool {
        command.program.len() >= BULK_BYTES && Gate::is_command(command)
    }

    /// The encoded reply to a command that is turned away.
    pub fn refusal() -> Bytes {
        Reply::error(format!("TRYAGAIN {RESTORING}")).encode()
    }

    fn command(&self, program: Vec<u8>) -> Command {
        Command { keys: vec![self.0.clone()], read_only: false, program: program.into() }
    }
}

/// Runs a command of a [`Gate`]. `None` if it is malformed.
pub(crate) fn run(
    mut body: Reader,
    cells: &dyn Cells,
    stopwatch: Option<Stopwatch>,
    allowance: &mut Allowance,
) -> Option<Outcome> {
    let state = GateState::of(cells);
    let effects = match body.byte()? {
        INSPECT => {
            let inspection = Inspection { state, contents: inspect(body.0, cells, stopwatch) };
            return Some(Outcome::answer(&Reply::Bulk(encode(&inspection))));
        }
        // Keys that are overdue by now can be deleted like any others.
        SCAN => {
            return Some(
                match postcard::from_bytes::<Scan>(body.0).ok()?.step(0, cells, stopwatch) {
                    Outcome::Locked(_) => Outcome::answer(&Reply::Nil),
                    page => page,
                },
            );
        }
        CHANGE => {
            // It decides the fate of commands on all keys, so it must never be replayed among them.
            allowance.insist_on_the_log();
            let (from, to): (GateState, GateState) = postcard::from_bytes(body.0).ok()?;
            // The feed cannot tell of a restore, so it must end here even if no cell was written.
            let ending = matches!(to, GateState::Done { .. })
                .then(|| [Note::Restore.effect(), (PROGRESS_CELL.to_vec(), None)]);
            let change = (GATE_CELL.to_vec(), Some(encode(&to)));
            match state {
                _ if state == from => Some(ending.into_iter().flatten().chain([change]).collect()),
                _ => (state == to).then(Vec::new),
            }
        }
        WRITE => match (state, body.bytes()?) {
            (GateState::Loading { restore, .. }, id) if id == restore.to_be_bytes() => {
                Some(write::effects(body, cells)?)
            }
            _ => None,
        },
        NOTE => match (state, body.take(8)?) {
            (GateState::Loading { restore, .. }, id) if id == restore.to_be_bytes() => {
                return Some(note(body.0, cells));
            }
            _ => None,
        },
        CLEAR => {
            // Where a step ends differs between replicas.
            allowance.insist_on_the_log();
            let id = u64::from_be_bytes(body.0.try_into().ok()?);
            match state {
                GateState::Loading { restore, .. } if restore == id => Some(Vec::new()),
                GateState::Clearing { restore, file } if restore == id => {
                    match clear::step(restore, cells) {
                        Progress::Waiting => return Some(Outcome::answer(&Reply::Int(0))),
                        Progress::More(effects) => {
                            return Some(Outcome::Done { reply: Reply::Int(1).encode(), effects });
                        }
                        Progress::Cleared(mut effects) => {
                            let loading = GateState::Loading { restore, file };
                            effects.push((GATE_CELL.to_vec(), Some(loading.encode())));
                            Some(effects)
                        }
                    }
                }
                _ => None,
            }
        }
        _ => return None,
    };
    Some(match effects {
        Some(effects) => Outcome::Done { reply: Reply::OK.encode(), effects },
        None => Outcome::answer(&Reply::error("ERR this restore is not the one under way")),
    })
}

fn inspect(from: &[u8], cells: &dyn Cells, stopwatch: Option<Stopwatch>) -> Contents {
    if Flush::may_hide_keys(cells) {
        return Contents::Unsettled;
    }
    let mut found = None;
    let walk = Walk { from, until: None, keys: INSPECTED_KEYS, stopwatch };
    let next = walk.run(cells, &mut |_, _, header| {
        if header.value != Value::Absent {
            found = Some(Contents::Keys);
        } else if header.holder.is_some() || header.claimant.is_some() {
            found = Some(Contents::Unsettled);
        }
        found.is_none().then_some(0)
    });
    found.or(next.map(|next| Contents::EmptySoFar(next.into()))).unwrap_or_else(|| {
        // This comes last, since only a key can become garbage, and now there is none.
        let mut contents = Contents::Empty;
        cells.scan_names(&[layout::GARBAGE_INDEX], &[layout::GARBAGE_INDEX + 1], &mut |_| {
            contents = Contents::Unsettled;
            false
        });
        contents
    })
}

fn note(new: &[u8], cells: &dyn Cells) -> Outcome {
    let mut bits = cells.get(PROGRESS_CELL).unwrap_or_default().to_vec();
    bits.resize(bits.len().max(new.len()), 0);
    bits.iter_mut().zip(new).for_each(|(byte, new)| *byte |= new);
    let bits = Bytes::from(bits);
    let effects = vec![(PROGRESS_CELL.to_vec(), Some(bits.clone()))];
    Outcome::Done { reply: Reply::Bulk(bits).encode(), effects }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("writing to memory cannot fail").into()
}
