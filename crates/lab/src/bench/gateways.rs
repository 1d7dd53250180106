//! One group's connections to the gateways, and the choice of one for each request.
//!
//! Replies on a connection come in order, so one slow request delays all that were sent behind it.
//! A real game has thousands of connections; with our few hundred, that would inflate the tail. So
//! traffic that is expected to be slow has connections of its own, and requests go round the
//! others.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use mio::{Registry, Token};

use super::connection::Connection;
use super::plan::{Plan, Population};
use super::readiness::Readiness;

/// A gateway whose connection failed is left alone for this long.
const DOWN_FOR: Duration = Duration::from_millis(250);
/// Requests that fall due in the same pass share a connection, and a system call, up to this many.
const BATCH: usize = 4;
/// How many connections are tried before settling for the least delayed.
const CANDIDATES: usize = 8;
/// A connection that has waited this long gives its turn to a spare, as a client's pool would grow.
const STUCK_AFTER: Duration = Duration::from_millis(600);
const SPARES_PER_CONNECTION: usize = 3;
/// A local read that has taken this long is probably waiting for a write.
const LOCAL_READ_OVERDUE: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Traffic {
    Ordinary,
    /// Players who have just moved, repeats, and writes that come from abroad or race one.
    Unsettled,
    Guild,
    Trades,
    PairReads,
    SignUps,
    /// Reads that their own region answers. Behind a write, they would take as long as it does.
    LocalReads,
}

struct Pool {
    /// The connections that take turns. The last has the current turn.
    turns: VecDeque<usize>,
    /// Unopened, or retired from taking turns while they were stuck.
    spares: VecDeque<usize>,
    /// The pass in which the current turn began, and how many requests it has had.
    pass: Instant,
    batched: usize,
}

impl Pool {
    /// Gives the turn to the next connection that is on time, or else the least delayed of a few.
    fn next_turn(&mut self, overdue: Duration, waiting: impl Fn(usize) -> Duration) {
        let candidates = 0..CANDIDATES.min(self.turns.len());
        for position in candidates.clone() {
            if waiting(self.turns[position]) > STUCK_AFTER {
                self.spares.rotate_left(1);
                if waiting(self.spares[0]).is_zero() {
                    std::mem::swap(&mut self.turns[position], &mut self.spares[0]);
                }
            }
        }
        let delay = |&position: &usize| waiting(self.turns[position]);
        let on_time = candidates.clone().find(|position| delay(position) < overdue);
        let chosen =
            on_time.or_else(|| candidates.min_by_key(delay)).expect("a pool is never empty");
        self.turns.rotate_left(chosen + 1);
    }
}

struct Gateway {
    /// Indexed by `Traffic`.
    pools: [Pool; 7],
    connections: Range<usize>,
    down_until: Instant,
    readiness: Readiness,
}

pub(super) struct Gateways<R> {
    pub connections: Vec<Connection<R>>,
    /// The region's own, then those of the others that it may need, nearest first.
    gateways: Vec<Gateway>,
    /// Which of them each region has.
    by_region: Vec<Range<usize>>,
    own: usize,
    /// How many of them, from the first, a request may go to when all of its region's are down.
    fallbacks: usize,
    /// A connection whose oldest request has waited this long is stuck behind something.
    overdue: Duration,
}

impl<R> Gateways<R> {
    /// Connection `i` gets the token `first_token + i`.
    pub fn new(
        plan: &Plan,
        population: &Population,
        overdue: Duration,
        first_token: usize,
    ) -> Self {
        let (load, per_gateway) = (&plan.load, plan.connections_per_gateway(population));
        let (few, if_used) =
            (per_gateway.div_ceil(4), |share: f64| if share > 0.0 { per_gateway } else { 0 });
        let sizes = [
            per_gateway,
            few,
            few,
            if_used(load.uneven.trades),
            if_used(load.uneven.pair_reads),
            if_used(load.shape.most_new_players()),
            if plan.has_local_reads { per_gateway } else { 0 },
        ];
        let now = Instant::now();
        let mut connections = Vec::new();
        let gateway = |&address| {
            let first = connections.len();
            let mut add = |count: usize| {
                let added = connections.len()..connections.len() + count;
                connections.extend(
                    added.clone().map(|index| Connection::new(address, Token(first_token + index))),
                );
                added.collect()
            };
            let pools = sizes.map(|size| Pool {
                turns: add(size),
                spares: add(size * SPARES_PER_CONNECTION),
                pass: now,
                batched: 0,
            });
            let readiness = plan.health_checks.get(&address).map(|it| it.1.clone());
            let readiness = readiness.unwrap_or_default();
            Gateway { pools, connections: first..connections.len(), down_until: now, readiness }
        };
        let (mut addresses, own) =
            (plan.gateways[population.region].clone(), plan.gateways[population.region].len());
        if load.repeats() || load.uneven.writes() > 0.0 {
            addresses.extend(plan.fallback(population.region));
        }
        let gateways = addresses.iter().map(gateway).collect();
        let by_region = plan.gateways.iter().map(|region| {
            let first = addresses.iter().position(|address| *address == region[0]);
            first.map_or(0..0, |first| first..first + region.len())
        });
        Gateways {
            connections,
            gateways,
            by_region: by_region.collect(),
            own,
            fallbacks: match plan.standby {
                _ if !load.repeats() => 0,
                Some(_) => own + 1,
                None => addresses.len(),
            },
            overdue,
        }
    }

    /// Connects to the region's own gateways. A connection that fails is opened again when needed.
    pub fn connect(&mut self, registry: &Registry) {
        for &index in self.gateways[..self.own]
            .iter()
            .flat_map(|gateway| &gateway.pools)
            .flat_map(|pool| &pool.turns)
        {
            _ = self.connections[index].open(registry);
        }
    }

    /// A connection to the gateway of `region` that `affinity` always picks while it is up. None if
    /// all are down.
    pub fn choose(
        &mut self,
        region: usize,
        affinity: usize,
        traffic: Traffic,
        now: Instant,
    ) -> Option<usize> {
        let local = self.by_region[region].clone();
        let local = (0..local.len()).map(|step| local.start + (affinity + step) % local.len());
        let anywhere = 0..self.fallbacks;
        let mut up = local.chain(anywhere).filter(|&index| self.gateways[index].down_until <= now);
        let ready = up.clone().find(|&index| self.gateways[index].readiness.is_ready());
        let gateway = ready.or_else(|| up.next())?;
        let pool = &mut self.gateways[gateway].pools[traffic as usize];
        let (batch, overdue) = match traffic {
            Traffic::LocalReads => (1, LOCAL_READ_OVERDUE),
            _ => (BATCH, self.overdue),
        };
        if pool.pass != now || pool.batched >= batch {
            pool.next_turn(overdue, |index| self.connections[index].waiting(now));
            (pool.pass, pool.batched) = (now, 0);
        }
        pool.batched += 1;
        pool.turns.back().copied()
    }

    /// Whether this connection leads to a gateway of the group's own region.
    pub fn is_own(&self, connection: usize) -> bool {
        connection < self.gateways[self.own - 1].connections.end
    }

    pub fn mark_down(&mut self, connection: usize, now: Instant) {
        for gateway in
            self.gateways.iter_mut().filter(|gateway| gateway.connections.contains(&connection))
        {
            gateway.down_until = now + DOWN_FOR;
        }
    }
}
