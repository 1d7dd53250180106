//! Endpoints on real loopback sockets.

mod budgets;
mod carriers;
mod cuts;
mod delivery;
mod fuzz;
mod harness;
mod pairs;
mod receipts;
mod refusals;
