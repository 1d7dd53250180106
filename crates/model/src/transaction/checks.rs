//! The configurations that are checked.

use super::{Break, Transaction, Transactions};
use crate::check::Check;
use crate::check::Size::{self, Large, Quick};

fn trade(shards: u8, deciding_shard: usize) -> Transaction {
    Transaction { shards, deciding_shard, writes: true, once: false, tries: 1 }
}

fn audit(shards: u8, deciding_shard: usize) -> Transaction {
    Transaction { writes: false, ..trade(shards, deciding_shard) }
}

fn once(transaction: Transaction) -> Transaction {
    Transaction { once: true, ..transaction }
}

fn retried(transaction: Transaction) -> Transaction {
    Transaction { tries: 2, ..transaction }
}

fn family(name: &str, size: Size, transactions: &[Transaction], breaks: &[Break]) -> Vec<Check> {
    let model = |broken| Transactions {
        transactions: transactions.to_vec(),
        aborts_expire: size == Quick,
        broken,
    };
    Check::family(&format!("transactions: {name}"), size, breaks, model)
}

pub fn checks() -> Vec<Check> {
    use Break::*;
    let opposing = [retried(trade(0b11, 0)), retried(trade(0b11, 1))];
    let opposing_breaks = [
        DecideIgnoresAbort,
        DecideIgnoresLocks,
        AbortRecordExpires,
        CommitRecordExpires,
        WriteBackWithoutLock,
        UnlockAfterUnknown,
        RetryAfterUnknown,
        RetryKeepsItsId,
        LockSentTwice,
        AlwaysWait,
    ];
    let audited = [trade(0b11, 0), trade(0b11, 1), audit(0b11, 1)];
    let repeated = [once(trade(0b111, 0)), once(trade(0b111, 1)), trade(0b101, 2)];
    let ring = [trade(0b011, 1), trade(0b110, 2), trade(0b101, 0)];
    let everything =
        [retried(once(trade(0b111, 0))), retried(once(trade(0b111, 1))), audit(0b111, 2)];
    let families = [
        family("opposing trades", Quick, &opposing, &opposing_breaks),
        family("read-only", Quick, &audited, &[ReadOnlyIgnoresAbort]),
        family("ONCE", Quick, &repeated, &[TokenOnDecidingShard]),
        family("ring of three", Quick, &ring, &[AlwaysWait]),
        family("ONCE, retries and a read-only", Large, &everything, &[]),
    ];
    families
        .into_iter()
        .chain([super::early::checks(), super::staged::checks(), super::snapshot::checks()])
        .chain([super::snapshot::pipelined::checks(), super::stalled::checks()])
        .flatten()
        .collect()
}
