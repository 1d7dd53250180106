//! A caller that waits for the outcome of a command.

use std::sync::Arc;

use onetrip_protocol::client::Failure;
use onetrip_protocol::transaction::Token;

use crate::{Completion, Recipient};

pub struct Waiter {
    pub recipient: Arc<dyn Recipient>,
    pub ticket: u64,
    pub began_us: u64,
    pub read_only: bool,
}

pub type Done = Vec<(Token<Waiter>, Result<Completion, Failure>)>;
