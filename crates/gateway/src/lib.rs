//! The Redis protocol, served through the client.
