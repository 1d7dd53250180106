//! One crowd's connections to the gateways, and the choice of one for each request.
//!
//! Replies on a connection come in order, so one slow request delays all that were sent behind it.
//! A real game has thousands of connections; with our few hundred, that would inflate the tail. So
//! traffic that is expected to be slow has connections of its own, and requests go round the others.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant};

use mio::Token;

use super::connection::Connection;

/// A gateway whose connection failed is left alone for this long.
const DOWN_FOR: Duration = Duration::from_millis(250);
/// Requests that fall due in the same pass share a connection, and a system call, up to this many.
const BATCH: usize = 4;
/// How many connections are tried before settling for the least delayed.
const CANDIDATES: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Traffic {
    Ordinary,
    /// Players who have just moved, and repeats.
    Unsettled,
    Guild,
}

struct Pool {
    connections: Range<usize>,
    /// The connection last chosen, in which pass, and for how many requests.
    current: usize,
    pass: Instant,
    batched: usize,
}

struct Gateway {
    /// Indexed by `Traffic`.
    pools: [Pool; 3],
    down_until: Instant,
}

pub(super) struct Gateways<R> {
    pub connections: Vec<Connection<R>>,
    /// The region's own, then any to fall back on, nearest first.
    gateways: Vec<Gateway>,
    own: usize,
    /// A connection whose oldest request has waited this long is stuck behind something.
    overdue: Duration,
}

impl<R> Gateways<R> {
    /// Connection `i` gets the token `first_token + i`.
    pub fn new(
        own: &[SocketAddr],
        fallback: &[SocketAddr],
        per_gateway: usize,
        overdue: Duration,
        first_token: usize,
    ) -> Self {
        let now = Instant::now();
        let mut connections = Vec::new();
        let mut pool = |address, size| {
            let range = connections.len()..connections.len() + size;
            connections
                .extend(range.clone().map(|index| Connection::new(address, Token(first_token + index))));
            Pool { current: range.start, connections: range, pass: now, batched: 0 }
        };
        let sizes = [per_gateway, per_gateway.div_ceil(4), per_gateway.div_ceil(4)];
        let gateways = (own.iter().chain(fallback))
            .map(|&address| Gateway { pools: sizes.map(|size| pool(address, size)), down_until: now })
            .collect();
        Gateways { connections, gateways, own: own.len(), overdue }
    }

    /// The connections to the region's own gateways.
    pub fn own_connections(&self) -> Range<usize> {
        0..self.gateways[self.own - 1].pools[Traffic::Guild as usize].connections.end
    }

    /// A connection to the gateway that `affinity` always picks while it is up. None if all are down.
    pub fn choose(&mut self, affinity: usize, traffic: Traffic, now: Instant) -> Option<usize> {
        let own = (0..self.own).map(|step| (affinity + step) % self.own);
        let gateway =
            own.chain(self.own..self.gateways.len()).find(|&index| self.gateways[index].down_until <= now)?;
        let pool = &mut self.gateways[gateway].pools[traffic as usize];
        if pool.pass != now || pool.batched >= BATCH {
            let Range { start, end } = pool.connections;
            let next = (1..=CANDIDATES).map(|step| start + (pool.current - start + step) % (end - start));
            let waiting = |&index: &usize| self.connections[index].waiting(now);
            let on_time = next.clone().find(|index| waiting(index) < self.overdue);
            (pool.current, pool.pass, pool.batched) = (on_time.or_else(|| next.min_by_key(waiting))?, now, 0);
        }
        pool.batched += 1;
        Some(pool.current)
    }

    pub fn mark_down(&mut self, connection: usize, now: Instant) {
        let holds =
            |gateway: &&mut Gateway| gateway.pools.iter().any(|pool| pool.connections.contains(&connection));
        self.gateways.iter_mut().filter(holds).for_each(|gateway| gateway.down_until = now + DOWN_FOR);
    }
}
