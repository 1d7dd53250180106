//! Endpoints on real loopback sockets.

mod delivery;
mod fuzz;
mod harness;
mod refusals;
