//! The server and the operator's tool.
