//! Endpoints on real loopback sockets.

mod budgets;
mod delivery;
mod fuzz;
mod harness;
mod pairs;
mod receipts;
mod refusals;
