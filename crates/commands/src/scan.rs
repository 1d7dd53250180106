//! SCAN and DBSIZE, one bounded step on one shard at a time.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::keyspace::{Header, Value, layout};
use crate::program::kind;
use crate::{Cells, Command, Reply, glob, limits};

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
    /// Leaves the names out, for DBSIZE.
    pub count_only: bool,
    /// Keys due to expire by this time are left out.
    pub now_ms: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    pub keys: Vec<Bytes>,
    pub count: u64,
    /// `None` at the shard's end.
    pub next: Option<Bytes>,
}

impl Scan {
    /// It has no keys: submit it to the shard that is to be walked.
    pub fn command(&self) -> Command {
        let program = postcard::to_extend(self, vec![kind::SCAN]).expect("writing to memory cannot fail");
        Command { keys: Vec::new(), read_only: true, program: program.into() }
    }

    pub(crate) fn step(&self, cells: &dyn Cells) -> Reply {
        let pattern_bytes = self.pattern.as_ref().map_or(0, Bytes::len);
        if let Err(error) = limits::check("the pattern's size in bytes", pattern_bytes, limits::KEY_BYTES) {
            return error;
        }
        let end = [layout::TAGS + 1];
        let mut page = ScanPage::default();
        let mut keys_left = self.limit.clamp(1, MAX_STEP_KEYS);
        let mut bytes = 0;
        let mut seek = Some(self.from.to_vec().max(vec![layout::TAGS]));
        while let Some(from) = seek.take().filter(|from| from[..] < end[..]) {
            let mut fields = 0;
            cells.scan(&from, &end, &mut |cell, value| {
                if keys_left == 0 || bytes > MAX_STEP_BYTES {
                    page.next = Some(Bytes::copy_from_slice(cell));
                    return false;
                }
                bytes += 64 + cell.len() + value.len();
                match layout::owner_of(cell) {
                    Some((key, header_length)) if header_length == cell.len() => {
                        fields = 0;
                        keys_left -= 1;
                        if let Some(name) = key.user_name() {
                            bytes += name.len() * pattern_bytes;
                            self.consider(name, value, &mut page);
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
        Reply::Bulk(postcard::to_stdvec(&page).expect("writing to memory cannot fail").into())
    }

    fn consider(&self, name: &[u8], header: &[u8], page: &mut ScanPage) {
        let header = Header::of_cell(Some(&Bytes::copy_from_slice(header)));
        let type_name = header.value.type_name().as_bytes();
        if header.value != Value::Absent
            && !header.is_overdue(self.now_ms)
            && self.of_type.as_ref().is_none_or(|wanted| wanted.eq_ignore_ascii_case(type_name))
            && self.pattern.as_ref().is_none_or(|pattern| glob::matches(pattern, name))
        {
            page.count += 1;
            page.keys.extend((!self.count_only).then(|| Bytes::copy_from_slice(name)));
        }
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
