//! A bound on the connections to one port that have yet to say who they are.
//!
//! Anyone who can reach a port can open such connections. If a new one had to wait for a permit,
//! then whoever held all the permits would keep out everybody else. So a new connection always gets
//! one, and the oldest connection from the address that has the most is closed to make room.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::LogLimiter;

/// Evicted connections that their threads have yet to close. Accepting waits only beyond this many.
pub(crate) const CLOSING: usize = 32;

/// The unauthenticated connections of one port.
pub struct Unauthenticated {
    port: &'static str,
    warnings: LogLimiter,
    bound: usize,
    registry: Arc<Mutex<Registry>>,
    sockets: Arc<Semaphore>,
}

/// Lets one connection stay open before it has logged in. Drop it once the connection has logged
/// in, or has ended.
pub struct UnauthenticatedPermit {
    registry: Arc<Mutex<Registry>>,
    source: IpAddr,
    serial: u64,
    evicted: oneshot::Receiver<()>,
    _socket: OwnedSemaphorePermit,
}

/// In order of arrival. Dropping a sender evicts its connection.
type Connections = BTreeMap<u64, oneshot::Sender<()>>;

#[derive(Default)]
struct Registry {
    by_source: BTreeMap<IpAddr, Connections>,
    /// Each source with its count and its oldest connection. The last is the next to lose one.
    ranking: BTreeSet<(usize, Reverse<u64>, IpAddr)>,
    count: usize,
    last_serial: u64,
}

impl Registry {
    fn change(&mut self, source: IpAddr, change: impl FnOnce(&mut Connections)) {
        let rank = |connections: &Connections| {
            Some((connections.len(), Reverse(*connections.first_key_value()?.0), source))
        };
        let mut connections = self.by_source.remove(&source).unwrap_or_default();
        rank(&connections).inspect(|rank| _ = self.ranking.remove(rank));
        self.count -= connections.len();
        change(&mut connections);
        self.count += connections.len();
        if let Some(rank) = rank(&connections) {
            self.ranking.insert(rank);
            self.by_source.insert(source, connections);
        }
    }

    fn evict(&mut self) -> bool {
        let Some(&(.., source)) = self.ranking.last() else { return false };
        self.change(source, |connections| _ = connections.pop_first());
        true
    }
}

impl Unauthenticated {
    /// At most `bound` of them have a permit at once. The log calls their port `port`.
    pub fn new(port: &'static str, bound: usize) -> Unauthenticated {
        Unauthenticated {
            port,
            warnings: LogLimiter::default(),
            bound,
            registry: Arc::default(),
            sockets: Arc::new(Semaphore::new(bound + CLOSING)),
        }
    }

    /// Gives a connection from `address` a permit, if need be at another's cost.
    pub async fn admit(&self, address: IpAddr) -> UnauthenticatedPermit {
        let socket = self.sockets.clone().acquire_owned().await.expect("it is never closed");
        let source = match address.to_canonical() {
            // One host commonly has a whole /64.
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let (evict, evicted) = oneshot::channel();
        let mut registry = self.registry.lock();
        if registry.count >= self.bound {
            registry.evict();
            if let Some(left_out) = self.warnings.admit(Instant::now()) {
                let (port, bound) = (self.port, self.bound);
                tracing::warn!(
                    bound,
                    left_out,
                    "the {port} port is full of connections that have not logged in; closed one"
                );
            }
        }
        registry.last_serial += 1;
        let serial = registry.last_serial;
        registry.change(source, |connections| _ = connections.insert(serial, evict));
        UnauthenticatedPermit {
            registry: self.registry.clone(),
            source,
            serial,
            evicted,
            _socket: socket,
        }
    }

    /// Evicts one, to make room under some other bound. False if there is none.
    pub fn evict(&self) -> bool {
        self.registry.lock().evict()
    }
}

impl UnauthenticatedPermit {
    /// Whether the connection must be closed. If not, the task is woken when it must.
    pub fn is_evicted(&mut self, cx: &mut Context) -> bool {
        self.evicted.is_terminated() || Pin::new(&mut self.evicted).poll(cx).is_ready()
    }

    /// Runs `work`, but gives it up with `None` if the connection is evicted first.
    pub async fn unless_evicted<T>(&mut self, work: impl Future<Output = T>) -> Option<T> {
        let mut work = pin!(work);
        std::future::poll_fn(|cx| match work.as_mut().poll(cx) {
            Poll::Pending if self.is_evicted(cx) => Poll::Ready(None),
            polled => polled.map(Some),
        })
        .await
    }
}

impl Drop for UnauthenticatedPermit {
    fn drop(&mut self) {
        self.registry
            .lock()
            .change(self.source, |connections| _ = connections.remove(&self.serial));
    }
}

#[cfg(test)]
mod tests {
    use std::task::Waker;

    use super::*;

    #[tokio::test]
    async fn a_flood_from_one_host_evicts_only_its_own() {
        let (unauthenticated, cx) =
            (Unauthenticated::new("test", 8), &mut Context::from_waker(Waker::noop()));
        let mut honest = unauthenticated.admit([10, 0, 0, 1].into()).await;
        let mut flood = Vec::new();
        for host in 0..1000 {
            flood.push(unauthenticated.admit([0x2001, 0xdb8, 0, 0, 0, 0, 0, host].into()).await);
            flood.retain_mut(|permit| !permit.is_evicted(cx));
        }
        assert_eq!((flood.len(), honest.is_evicted(cx)), (7, false));
        drop((flood, honest));
        assert!(!unauthenticated.evict());
    }
}
