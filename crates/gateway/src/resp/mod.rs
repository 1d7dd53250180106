//! RESP2 and RESP3. Requests look the same in both.

mod encode;
mod error;
mod inline;
mod parse;
#[cfg(test)]
mod tests;

pub use encode::{Version, encode, encode_push};
pub use error::ProtocolError;
pub use parse::{Parsed, Parser, RequestLimit, reuse_words};
