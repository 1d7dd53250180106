//! Checksummed, batched links between nodes and clients.
