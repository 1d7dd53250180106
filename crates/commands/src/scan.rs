//! SCAN, one bounded step on one shard at a time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::flush::Flush;
use crate::keyspace::{Header, Value, layout};
use crate::pace::Stopwatch;
use crate::program::kind;
use crate::{Cell, Cells, Command, Key, Outcome, Reply, glob, limits, text};

const MAX_STEP_KEYS: u32 = 2_000;
/// A step ends once it has read or compared about this many bytes.
const MAX_STEP_BYTES: usize = 1 << 20;
/// After this many fields of one hash, seeking past the rest is cheaper than walking.
const FIELDS_BEFORE_SEEK: usize = 8;

/// One step of a walk over a shard's keys. The walk is no snapshot: it meets every key that exists
/// throughout it exactly once, and others perhaps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scan {
    /// Empty at first, then the last page's `next`.
    pub from: Bytes,
    /// How many keys to look at. More than a step may take is cut down.
    pub limit: u32,
    /// SCAN's MATCH.
    pub pattern: Option<Bytes>,
    /// SCAN's TYPE.
    pub of_type: Option<Bytes>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    pub keys: Vec<Bytes>,
    /// `None` at the shard's end.
    pub next: Option<Bytes>,
}

impl Scan {
    /// The type by which `restore --match` asks for every key that exists, and also for those
    /// whose elements are all out on loan. Release 0.4.0 finds no key of this type.
    pub const ANY_OR_LENT: &[u8] = b"\0lent";

    /// It has no keys: submit it to the shard that is to be walked.
    pub fn command(&self) -> Command {
        let program =
            postcard::to_extend(self, vec![kind::SCAN]).expect("writing to memory cannot fail");
        Command { keys: Vec::new(), read_only: true, program: program.into() }
    }

    /// Whether it is a step of a scan or a count, which leave overdue keys out but remove none.
    pub fn hides_overdue_keys(command: &Command) -> bool {
        command.keys.is_empty()
            && matches!(command.program.first(), Some(&(kind::SCAN | kind::COUNT)))
    }

    /// About the most that its page can hold.
    pub fn page_bytes(&self) -> usize {
        (self.limit as usize).saturating_mul(limits::KEY_BYTES).min(MAX_STEP_BYTES)
    }

    /// The error is the reply to send.
    pub fn check_pattern(&self) -> Result<(), Reply> {
        let bytes = self.pattern.as_ref().map_or(0, Bytes::len);
        limits::check("the pattern's size in bytes", bytes, limits::KEY_BYTES)
    }

    /// A transaction is answered before it has written back its locked keys, so a page ends before
    /// any such key. If that is its first, the step waits for the lock. Keys that are overdue at
    /// `now_ms` are left out.
    pub(crate) fn step(
        &self,
        now_ms: u64,
        cells: &dyn Cells,
        stopwatch: Option<Stopwatch>,
    ) -> Outcome {
        let pattern_bytes = self.pattern.as_ref().map_or(0, Bytes::len);
        if let Err(error) = self.check_pattern() {
            return Outcome::answer(&error);
        }
        let (mut page, flush) = (ScanPage::default(), Flush::under_way(cells));
        let keys = self.limit.clamp(1, MAX_STEP_KEYS) as usize;
        let walk = Walk { from: &self.from, until: None, keys, stopwatch };
        let (mut is_first, mut awaited) = (true, None);
        let next = walk.run(cells, &mut |key, header_cell, header| {
            if header.holder.is_some() {
                awaited = is_first.then_some(key);
                return None;
            }
            is_first = false;
            let name = key.user_name().expect("a walk shows only users' keys");
            if !header.is_overdue(now_ms)
                && !flush
                    .as_ref()
                    .is_some_and(|flush| flush.covers(header_cell, |mark| cells.get(mark)))
            {
                self.consider(name, header, &mut page);
            }
            Some(name.len() * pattern_bytes)
        });
        page.next = next.map(Bytes::from);
        let page =
            Reply::Bulk(postcard::to_stdvec(&page).expect("writing to memory cannot fail").into());
        awaited.map_or_else(|| Outcome::answer(&page), Outcome::Locked)
    }

    fn consider(&self, name: &[u8], header: &Header, page: &mut ScanPage) {
        let exists = header.value != Value::Absent;
        let is_wanted = match self.of_type.as_deref() {
            None => exists,
            Some(Scan::ANY_OR_LENT) => exists || header.loan.is_some(),
            Some(wanted) => exists && text::is(wanted, header.value.type_name()),
        };
        if is_wanted && self.pattern.as_ref().is_none_or(|pattern| glob::matches(pattern, name)) {
            page.keys.push(Bytes::copy_from_slice(name));
        }
    }
}

/// One bounded walk over the headers of a shard's keys.
pub(crate) struct Walk<'a> {
    pub from: &'a [u8],
    /// `None` for the shard's end.
    pub until: Option<&'a [u8]>,
    /// How many keys to look at, hidden ones included.
    pub keys: usize,
    /// The walk ends early if this runs out, since passing deleted cells takes time that nothing
    /// counts.
    pub stopwatch: Option<Stopwatch>,
}

/// Takes a user's key, the name of its header and that header. It says how many bytes it has
/// compared, or gives `None` to end the walk before that key.
type VisitKey<'a> = &'a mut dyn FnMut(Key, &[u8], &Header) -> Option<usize>;

impl Walk<'_> {
    /// Gives the cell to go on from, unless it has reached `until`.
    pub fn run(mut self, cells: &dyn Cells, visit: VisitKey) -> Option<Cell> {
        let end = self.until.unwrap_or(&[layout::TAGS + 1]);
        let (mut bytes, mut next) = (0, None);
        let mut seek = Some(self.from.to_vec().max(vec![layout::TAGS]));
        while let Some(from) = seek.take().filter(|from| from[..] < *end) {
            let mut fields = 0;
            cells.scan_resumably(&from, end, &mut |cell, value| {
                let is_full = value.is_some() && (self.keys == 0 || bytes > MAX_STEP_BYTES);
                let is_late =
                    self.stopwatch.as_mut().is_some_and(|stopwatch| stopwatch.check().is_err());
                let has_worked = value.is_none() || cell > self.from;
                if is_full || is_late && has_worked {
                    next = Some(cell.to_vec());
                    return false;
                }
                let Some(value) = value else { return true };
                bytes += 64 + cell.len() + value.len();
                match layout::owner_of(cell) {
                    Some((key, header_length)) if header_length == cell.len() => {
                        (fields, self.keys) = (0, self.keys - 1);
                        if key.user_name().is_some() {
                            let header = Header::of_cell(Some(&Bytes::copy_from_slice(value)));
                            let Some(compared) = visit(key, cell, &header) else {
                                next = Some(cell.to_vec());
                                return false;
                            };
                            bytes += compared;
                        }
                    }
                    Some((_, header_length)) if fields == FIELDS_BEFORE_SEEK => {
                        seek = Some(layout::after_fields(&cell[..header_length]));
                    }
                    Some(_) => fields += 1,
                    None => {}
                }
                seek.is_none()
            });
        }
        next
    }
}

impl ScanPage {
    /// Any other reply is given back.
    pub fn from_reply(reply: Reply) -> Result<ScanPage, Reply> {
        match &reply {
            Reply::Bulk(page) => postcard::from_bytes(page).map_err(|_| reply.clone()),
            _ => Err(reply),
        }
    }
}
