//! Stories told with real processes, sockets and disks. They run the `onetrip` beside the test
//! binary, so build first: `cargo build --release && cargo test --release --test cluster`.

mod backup;
mod backup_folders;
mod backup_histories;
mod bad_input;
mod collections;
#[path = "../common/mod.rs"]
mod common;
mod dates;
mod deadlines;
mod deployment;
mod diagnostics;
mod disks;
mod everyday;
mod failures;
mod feed;
mod fence;
mod files;
mod flushing;
mod full_disks;
mod gray_failures;
mod harness;
mod lab;
mod late_commands;
mod load;
mod local_reads;
mod logs;
mod lost_waiters;
mod maintenance;
mod membership;
mod names;
mod old_disks;
mod owners;
mod pipelines;
mod places;
mod pubsub;
mod queues;
mod rebuilds;
mod relay;
mod repeated_changes;
mod restore;
mod restore_matching;
mod restore_points;
mod s3;
mod salvage;
mod settings;
mod sleep;
mod snapshots;
mod stale_reads;
mod starting;
#[path = "../common/starvation.rs"]
mod starvation;
mod tokens;
mod tools;
mod transactions;
mod users;
