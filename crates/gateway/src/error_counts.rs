//! How often each kind of error has been sent, for INFO.

use std::collections::BTreeMap;

use parking_lot::Mutex;

/// Scripts can make up codes, so only this many are told apart, and none that is longer than the
/// second.
const MAX_CODES: usize = 128;

const MAX_CODE_BYTES: usize = 32;

/// The error replies that this gateway has sent, by their first word.
#[derive(Default)]
pub struct ErrorCounts(Mutex<BTreeMap<String, u64>>);

impl ErrorCounts {
    /// By the first word of the error.
    pub fn totals(&self) -> BTreeMap<String, u64> {
        self.0.lock().clone()
    }

    pub fn note(&self, error: &str) {
        let code = error.split(' ').next().unwrap_or_default();
        let mut counts = self.0.lock();
        if let Some(count) = counts.get_mut(code) {
            return *count += 1;
        }
        let is_plain = code.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_');
        let is_kept =
            is_plain && (1..=MAX_CODE_BYTES).contains(&code.len()) && counts.len() < MAX_CODES;
        *counts.entry(if is_kept { code } else { "OTHER" }.into()).or_default() += 1;
    }
}
