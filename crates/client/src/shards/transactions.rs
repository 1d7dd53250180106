//! Drives the coordinator of commands that span shards.

use std::sync::atomic::{AtomicBool, Ordering};

use onetrip_commands::{Command, Key};
use onetrip_protocol::client::{Completion, Failure};
use onetrip_protocol::ids::{ClientId, Now, ShardId};
use onetrip_protocol::settings::ClientSettings;
use onetrip_protocol::transaction::{Coordinator, Host, Token};
use parking_lot::Mutex;

use super::{Done, Shards, Waiter};

/// A node patrols the shards that it leads. This often it also looks at the others that it holds, in case
/// it has missed the news that it leads one.
const TICKS_PER_FULL_PATROL: u64 = 100;

pub(super) struct Transactions {
    /// With the latest time that it has seen.
    coordinator: Mutex<(Coordinator<Waiter>, u64)>,
    /// Lets plain commands skip the lock while there are no transactions to stay behind.
    has_requests: AtomicBool,
}

impl Transactions {
    pub fn new(client: ClientId, shards: u16, settings: &ClientSettings) -> Transactions {
        let coordinator = Coordinator::new(client, shards, settings.clone());
        Transactions { coordinator: Mutex::new((coordinator, 0)), has_requests: AtomicBool::new(false) }
    }

    pub fn is_ahead_of(&self, stream: u64, command: &Command) -> bool {
        self.has_requests.load(Ordering::Acquire) && self.coordinator.lock().0.is_ahead_of(stream, command)
    }

    pub fn pending(&self) -> usize {
        self.coordinator.lock().0.pending()
    }
}

struct Driver<'a> {
    shards: &'a Shards,
    now: Now,
    done: &'a mut Done,
}

impl Host<Waiter> for Driver<'_> {
    fn is_busy(&self, shard: ShardId, stream: u64, key: &Key) -> bool {
        self.shards.shards[usize::from(shard)].lock().machine.is_busy(stream, key)
    }

    fn submit(&mut self, shard: ShardId, stream: u64, command: Command, token: Token<Waiter>) {
        self.shards.step(shard, self.now, self.done, |machine, now, out| {
            machine.submit(now, stream, command, token, out)
        });
    }

    fn finish(&mut self, waiter: Waiter, result: Result<Completion, Failure>) {
        self.done.push((Token::Caller(waiter), result));
    }
}

impl Shards {
    pub(super) fn coordinate(
        &self,
        now: Now,
        done: &mut Done,
        step: impl FnOnce(&mut Coordinator<Waiter>, Now, &mut dyn Host<Waiter>),
    ) {
        let (coordinator, latest_us) = &mut *self.transactions.coordinator.lock();
        *latest_us = now.mono_us.max(*latest_us);
        let now = Now { mono_us: *latest_us, ..now };
        step(coordinator, now, &mut Driver { shards: self, now, done });
        self.transactions.has_requests.store(coordinator.requests() > 0, Ordering::Release);
    }

    pub(super) fn tick_transactions(&self, ticks: u64) {
        let (now, mut done) = (self.now(), Done::new());
        let node = self.network.host.as_ref().map(|host| host.membership().node);
        let map = ticks.is_multiple_of(TICKS_PER_FULL_PATROL).then(|| self.map());
        let patrols = |shard: ShardId| {
            node.is_some_and(|node| {
                self.shards[usize::from(shard)].lock().machine.leader() == Some(node)
                    || map.as_ref().is_some_and(|map| map.owners(shard).contains(&node))
            })
        };
        self.coordinate(now, &mut done, |coordinator, now, host| coordinator.tick(now, &patrols, host));
        self.deliver(now, done);
    }
}
