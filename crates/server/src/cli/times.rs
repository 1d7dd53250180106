//! Moments as the operator writes and reads them.

use anyhow::{Context, Result};
use chrono::{DateTime, SecondsFormat};

/// To milliseconds since 1970.
pub fn parse(text: &str) -> Result<u64> {
    let time = DateTime::parse_from_rfc3339(text.trim()).ok();
    time.and_then(|time| time.timestamp_millis().try_into().ok())
        .context("write it as in RFC 3339, with its zone, such as 2027-01-08T14:05:00Z")
}

pub fn show(ms: u64) -> String {
    let time = DateTime::from_timestamp_millis(ms as i64).unwrap_or_default();
    time.to_rfc3339_opts(SecondsFormat::Millis, true)
}
