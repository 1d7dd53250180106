//! One client's dealings with one shard.
