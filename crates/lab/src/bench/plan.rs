//! Who drives which players, through which gateways, at what rates.

use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use super::options::{Load, Part, Share};
use super::player::{PlayerId, scramble};
use super::workload::region_shares;
use crate::cluster::Cluster;

/// Requests a second that one thread is given. It can do about twice as many.
const REQUESTS_PER_THREAD: f64 = 35_000.0;
/// So that each thread has players even at the lowest rates.
const MIN_PLAYERS_PER_REGION: u32 = 256;

/// The players of one region that one thread drives, numbered from 0: residents, then visitors.
///
/// A visitor is created in another region and stays idle until the run moves it here. So a player
/// who roams has one owner throughout, even when each region's generator is on its own machine.
#[derive(Clone, Debug)]
pub(super) struct Roster {
    pub region: usize,
    /// Of the whole load.
    pub share: f64,
    pub residents: Range<u32>,
    pub visitors: Range<u32>,
    resident_space: u32,
    visitor_space: u32,
}

impl Roster {
    pub fn len(&self) -> usize {
        self.residents.len() + self.visitors.len()
    }

    pub fn id(&self, player: usize) -> PlayerId {
        let (space, visitor, index) = match player.checked_sub(self.residents.len()) {
            None => (self.resident_space, false, self.residents.start + player as u32),
            Some(visitor) => (self.visitor_space, true, self.visitors.start + visitor as u32),
        };
        PlayerId { space, region: self.region as u8, visitor, index }
    }

    fn slice(&self, part: Part) -> Roster {
        let (residents, visitors) = (part.slice(self.residents.clone()), part.slice(self.visitors.clone()));
        Roster { share: self.share / f64::from(part.of), residents, visitors, ..*self }
    }
}

pub(super) struct Plan {
    pub cluster: Cluster,
    pub load: Load,
    /// Makes this run's data differ from every other's.
    pub run: u32,
    /// For each thread, one roster for each region that this generator drives.
    pub threads: Vec<Vec<Roster>>,
    /// By region.
    pub gateways: Vec<Vec<SocketAddr>>,
    connections: Option<u32>,
}

impl Plan {
    pub fn new(cluster: Cluster, load: Load, share: &Share) -> Result<Plan> {
        load.validate()?;
        let topology = &cluster.topology;
        let run = share.start_at.map_or_else(rand::random, |time| scramble(time) as u32);
        let resident_space = load
            .preloaded
            .as_ref()
            .map_or(run, |name| name.bytes().fold(0, |hash, byte| scramble(hash ^ u64::from(byte))) as u32);
        let mut regions =
            share.regions.iter().map(|name| topology.region(name)).collect::<Result<Vec<_>>>()?;
        if regions.is_empty() {
            regions = (0..topology.regions.len()).collect();
        }
        regions.sort_unstable();
        regions.dedup();

        let shares = region_shares(topology);
        let moves = match load.roam_every {
            every if every == 0 || shares.len() == 1 => 0.0,
            every => f64::from(load.rate) * f64::from(load.warmup + load.seconds) / f64::from(every),
        };
        let roster = |&region: &usize| {
            let portion = |count: f64| (count * shares[region]).ceil() as u32;
            let residents = 0..portion(load.player_count().into()).max(MIN_PLAYERS_PER_REGION);
            // Moves come at random, so there are spare visitors.
            let visitors = 0..if moves > 0.0 { portion(moves * 1.2) + 64 } else { 0 };
            Roster { region, share: shares[region], residents, visitors, resident_space, visitor_space: run }
                .slice(share.part)
        };
        let rosters: Vec<Roster> = regions.iter().map(roster).collect();

        let requests = requests_per_second(&load) * rosters.iter().map(|roster| roster.share).sum::<f64>();
        let of = share.threads.unwrap_or((requests / REQUESTS_PER_THREAD).ceil() as u32);
        ensure!(
            rosters.iter().all(|roster| roster.residents.len() >= of as usize),
            "too few players for so many threads"
        );
        let threads = (0..of)
            .map(|index| rosters.iter().map(|roster| roster.slice(Part { index, of })).collect())
            .collect();

        let resolve = |address: &String| {
            address
                .to_socket_addrs()
                .ok()
                .and_then(|mut found| found.next())
                .with_context(|| format!("cannot resolve {address}"))
        };
        let gateways = topology.regions.iter().map(|region| {
            let addresses =
                cluster.nodes_in(region).map(|node| resolve(&node.resp)).collect::<Result<Vec<_>>>()?;
            ensure!(!addresses.is_empty(), "the cluster file lists no node in {region}");
            Ok(addresses)
        });
        let gateways = gateways.collect::<Result<_>>()?;
        Ok(Plan { cluster, load, run, threads, gateways, connections: share.connections })
    }

    pub fn rosters(&self) -> impl Iterator<Item = &Roster> {
        self.threads.iter().flatten()
    }

    /// The gateways of the other regions, nearest first.
    pub fn fallback(&self, region: usize) -> Vec<SocketAddr> {
        let rtt = &self.cluster.topology.rtt_ms[region];
        let mut others: Vec<usize> = (0..rtt.len()).filter(|&other| other != region).collect();
        others.sort_by(|&a, &b| rtt[a].total_cmp(&rtt[b]));
        others.iter().flat_map(|&other| self.gateways[other].iter().copied()).collect()
    }

    /// The region in which a player is created.
    pub fn origin(&self, id: PlayerId) -> usize {
        let (region, regions) = (usize::from(id.region), self.gateways.len());
        if id.visitor {
            (region + 1 + scramble(id.index.into()) as usize % (regions - 1)) % regions
        } else {
            region
        }
    }

    /// Connections for ordinary traffic from one roster to each of its gateways. By default there is
    /// one for every 50 requests a second, so that a reply must be 20 ms late to hold up the next.
    pub fn connections_per_gateway(&self, roster: &Roster) -> usize {
        let threads = self.threads.len();
        let requests = requests_per_second(&self.load) * roster.share * threads as f64;
        let per_region =
            self.connections.map_or((requests as usize / 50).clamp(32, 512), |count| count as usize);
        per_region.div_ceil(threads * self.gateways[roster.region].len())
    }
}

fn requests_per_second(load: &Load) -> f64 {
    f64::from(load.rate) * (1.0 + load.reads_per_write)
        + f64::from(load.hot_rate)
        + f64::from(load.hot_read_rate)
}
