//! Requests of a restore that are too long for the gateway, and so arrive in parts.
//!
//! A cell can be longer than any request: a ONCE token keeps a whole reply. It must be written in
//! one step all the same, so the node puts the request together before it acts on it.

use std::collections::VecDeque;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};

use super::file::MOST_RECORD_BYTES;

/// Well within the gateway's limit on a request.
pub const PART_BYTES: usize = 3 << 20;
/// A request holds at most one cell that is long, and no cell is longer than a record of the file.
/// So whatever passes `onetrip restore --check` can be sent.
const MOST_BYTES: usize = MOST_RECORD_BYTES + PART_BYTES;
/// More than a restore has under way. The oldest beyond these was left by a connection that broke.
const MOST_UPLOADS: usize = 16;

/// The parts received so far of each upload, oldest upload first.
#[derive(Default)]
pub struct Uploads(Mutex<VecDeque<(u64, Vec<u8>)>>);

impl Uploads {
    /// Adds the part that starts at `offset`. Parts must come in order.
    pub fn add(&self, upload: u64, offset: u64, part: &[u8]) -> Result<()> {
        let mut bytes = if offset == 0 { Vec::new() } else { self.take(upload)? };
        ensure!(bytes.len() as u64 == offset, "a part of a long request came out of order");
        ensure!(
            bytes.len() + part.len() <= MOST_BYTES,
            "a request is longer than any backup needs"
        );
        bytes.extend_from_slice(part);
        let mut uploads = self.0.lock().expect("nothing panics under this lock");
        if uploads.len() == MOST_UPLOADS {
            uploads.pop_front();
        }
        uploads.push_back((upload, bytes));
        Ok(())
    }

    /// Ends an upload, and gives all its parts as one.
    pub fn take(&self, upload: u64) -> Result<Vec<u8>> {
        let mut uploads = self.0.lock().expect("nothing panics under this lock");
        let position = uploads.iter().position(|(id, _)| *id == upload);
        let found = position.and_then(|position| uploads.remove(position));
        Ok(found.context("the earlier parts of a long request are gone")?.1)
    }

    /// Frees what broken connections have left.
    pub fn clear(&self) {
        self.0.lock().expect("nothing panics under this lock").clear();
    }
}
