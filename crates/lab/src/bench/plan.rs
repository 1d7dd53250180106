//! Who drives which players, through which gateways, at what rates.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use foldhash::quality::FixedState;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::options::{Load, Part, Routing, Share};
use super::player::{PlayerId, scramble};
use super::readiness::Readiness;
use super::slots::SlotMap;
use super::workload::region_shares;
use crate::cluster::Cluster;
use crate::local::Proxy;

/// Requests a second that one thread is given. It can do about twice as many.
const REQUESTS_PER_THREAD: f64 = 35_000.0;
/// So that each thread has players even at the lowest rates.
const MIN_PLAYERS_PER_REGION: u32 = 256;

/// The players of one region that one thread drives, numbered from 0: residents, visitors, cold
/// players and new players.
///
/// A visitor is created in another region and stays idle until the run moves it here. So a player
/// who roams has one owner throughout, even when each region's generator is on its own machine.
#[derive(Clone, Debug)]
pub(super) struct Population {
    pub region: usize,
    /// Of the whole load.
    pub share: f64,
    pub residents: Range<u32>,
    pub visitors: Range<u32>,
    /// They are created as residents are, and follow them in the region's numbering.
    cold: Range<u32>,
    /// They follow those, and are created by the run itself.
    new_players: Range<u32>,
    /// That of the whole region's residents and cold players, if it has any of those.
    scattering: Option<Scattering>,
    resident_space: u32,
    /// For the players that are never preloaded.
    run_space: u32,
}

impl Population {
    pub fn len(&self) -> usize {
        self.new_player_numbers().end
    }

    pub fn visitor_numbers(&self) -> Range<usize> {
        self.residents.len()..self.residents.len() + self.visitors.len()
    }

    pub fn cold_numbers(&self) -> Range<usize> {
        let first = self.visitor_numbers().end;
        first..first + self.cold.len()
    }

    pub fn new_player_numbers(&self) -> Range<usize> {
        let first = self.cold_numbers().end;
        first..first + self.new_players.len()
    }

    /// The players that are created before the run: the visitors, and unless they are `preloaded`,
    /// the residents and the cold ones.
    pub fn to_create(&self, preloaded: bool) -> Range<usize> {
        if preloaded { self.visitor_numbers() } else { 0..self.cold_numbers().end }
    }

    pub fn id(&self, player: usize) -> PlayerId {
        let kinds = [
            (0..self.residents.len(), &self.residents, self.resident_space, false),
            (self.visitor_numbers(), &self.visitors, self.run_space, true),
            (self.cold_numbers(), &self.cold, self.resident_space, false),
            (self.new_player_numbers(), &self.new_players, self.run_space, false),
        ];
        let (numbers, indexes, space, visitor) = kinds
            .into_iter()
            .find(|(numbers, ..)| numbers.contains(&player))
            .expect("the player is ours");
        let index = indexes.start + (player - numbers.start) as u32;
        let scattering = self.scattering.filter(|it| index < it.all && !visitor);
        let index = scattering.map_or(index, |it| it.place(index));
        PlayerId { space, region: self.region as u8, visitor, index }
    }

    fn slice(&self, part: Part) -> Population {
        let [residents, visitors, cold, new_players] =
            [&self.residents, &self.visitors, &self.cold, &self.new_players]
                .map(|all| part.slice(all.clone()));
        Population {
            share: self.share / f64::from(part.of),
            residents,
            visitors,
            cold,
            new_players,
            ..*self
        }
    }
}

/// Permutes the numbers below `all`. Active players who lay together in the store would share its
/// blocks and files, which would flatter its caches and compaction.
#[derive(Clone, Copy, Debug)]
struct Scattering {
    all: u32,
    stride: u32,
}

impl Scattering {
    fn new(all: u32) -> Scattering {
        fn gcd(a: u32, b: u32) -> u32 {
            if b == 0 { a } else { gcd(b, a % b) }
        }
        // Steps of the golden ratio spread any first few evenly.
        let mut strides = (f64::from(all) * 0.618_033_988_75) as u32..;
        Scattering { all, stride: strides.find(|&it| gcd(it, all) == 1).expect("all - 1 is one") }
    }

    fn place(self, index: u32) -> u32 {
        (u64::from(index) * u64::from(self.stride) % u64::from(self.all)) as u32
    }
}

pub(super) struct Plan {
    pub cluster: Cluster,
    pub load: Load,
    /// Makes this run's data differ from every other's.
    pub run: u32,
    seed: u64,
    /// For each thread, one population for each region that this generator drives.
    pub threads: Vec<Vec<Population>>,
    /// By region.
    pub gateways: Vec<Vec<SocketAddr>>,
    /// By region. Filled in only under `--routing cluster`.
    pub slot_maps: Vec<SlotMap>,
    /// By Redis address: the HTTP address of each node that is asked, and its last answer.
    pub health_checks: BTreeMap<SocketAddr, (SocketAddr, Readiness)>,
    pub standby: Option<SocketAddr>,
    connections: Option<u32>,
    /// The cluster's setting `local_reads` is on.
    pub has_local_reads: bool,
}

impl Plan {
    /// The generator for one `purpose` of this population.
    pub fn rng(&self, purpose: &str, population: &Population) -> SmallRng {
        let whose = (population.region, &population.residents, &population.visitors);
        SmallRng::seed_from_u64(FixedState::with_seed(self.seed).hash_one((purpose, whose)))
    }

    pub fn new(cluster: Cluster, load: Load, share: &Share) -> Result<Plan> {
        load.validate()?;
        let topology = &cluster.topology;
        let run = share.run();
        let resident_space = load.preloaded.as_ref().map_or(run, |name| {
            name.bytes().fold(0, |hash, byte| scramble(hash ^ u64::from(byte))) as u32
        });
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
            every => {
                f64::from(load.rate) * f64::from(load.warmup + load.seconds) / f64::from(every)
            }
        } * load.shape.most_regulars();
        let population = |&region: &usize| {
            let portion = |count: f64| (count * shares[region]).ceil() as u32;
            let residents = 0..portion(load.player_count().into()).max(MIN_PLAYERS_PER_REGION);
            // Moves come at random, so there are spare visitors.
            let visitors = 0..if moves > 0.0 { portion(moves * 1.2) + 64 } else { 0 };
            let all_kept = f64::from(load.player_count()) + f64::from(load.shape.cold_players);
            let cold = residents.end..portion(all_kept).max(residents.end);
            // As many for each write a second as there are residents.
            let new_players = cold.end
                ..cold.end + (f64::from(residents.end) * load.shape.most_new_players()) as u32;
            let (share_of_load, run_space) = (shares[region], run);
            Population {
                region,
                share: share_of_load,
                residents,
                visitors,
                scattering: (!cold.is_empty()).then(|| Scattering::new(cold.end)),
                cold,
                new_players,
                resident_space,
                run_space,
            }
            .slice(share.part)
        };
        let populations: Vec<Population> = regions.iter().map(population).collect();

        let requests = requests_per_second(&load)
            * populations.iter().map(|population| population.share).sum::<f64>();
        let of = share.threads.unwrap_or((requests / REQUESTS_PER_THREAD).ceil() as u32);
        ensure!(
            populations.iter().all(|population| population.residents.len() >= 2 * of as usize),
            "too few players for so many threads"
        );
        let has_enough = |population: &Population| {
            (load.shape.cold_players == 0 || population.cold.len() >= of as usize)
                && (load.shape.most_new_players() == 0.0
                    || population.new_players.len() >= of as usize)
        };
        ensure!(
            populations.iter().all(has_enough),
            "too few cold or new players for so many threads"
        );
        let threads = (0..of)
            .map(|index| {
                populations.iter().map(|population| population.slice(Part { index, of })).collect()
            })
            .collect();

        let resolve = |address: &String| {
            address
                .to_socket_addrs()
                .ok()
                .and_then(|mut found| found.next())
                .with_context(|| format!("cannot resolve {address}"))
        };
        let gateways = topology.regions.iter().map(|region| {
            let addresses = cluster
                .nodes_in(region)
                .map(|node| resolve(&node.resp))
                .collect::<Result<Vec<_>>>()?;
            ensure!(!addresses.is_empty(), "the cluster file lists no node in {region}");
            Ok(addresses)
        });
        let gateways = gateways.collect::<Result<_>>()?;
        let slot_maps = topology.regions.iter().map(|_| SlotMap::new()).collect();
        let asked = cluster.nodes.iter().filter(|it| share.health_checks && !it.http.is_empty());
        let health_checks = asked
            .map(|node| Ok((resolve(&node.resp)?, (resolve(&node.http)?, Readiness::default()))))
            .collect::<Result<_>>()?;
        Ok(Plan {
            health_checks,
            standby: share.standby.as_ref().map(resolve).transpose()?,
            cluster,
            load,
            run,
            seed: share.own_seed(),
            threads,
            gateways,
            slot_maps,
            has_local_reads: false,
            connections: share.connections,
        })
    }

    pub fn populations(&self) -> impl Iterator<Item = &Population> {
        self.threads.iter().flatten()
    }

    /// Under `--routing cluster`, asks each region that requests come from for its slot map.
    pub fn refresh_slot_maps(&self) -> Result<()> {
        let is_driven =
            |region: usize| self.threads[0].iter().any(|population| population.region == region);
        let regions = (0..self.gateways.len())
            .filter(|&region| is_driven(region) || self.load.uneven.writes() > 0.0);
        let regions = regions.filter(|_| self.load.routing == Routing::Cluster);
        regions
            .map(|region| self.slot_maps[region].refresh(&self.gateways[region]))
            .fold(Ok(()), Result::and)
    }

    /// Under `--routing proxy`, starts one for each region, which takes its gateways' place.
    pub fn start_proxies(&mut self) -> Result<Vec<Proxy>> {
        let regions = self.cluster.topology.regions.iter().zip(&mut self.gateways);
        let start = |(region, gateways): (&String, &mut Vec<SocketAddr>)| {
            let proxy =
                Proxy::for_region(&self.cluster, region, tempfile::NamedTempFile::new()?.path())?;
            *gateways = vec![proxy.address.parse()?];
            Ok(proxy)
        };
        regions.filter(|_| self.load.routing == Routing::Proxy).map(start).collect()
    }

    /// The standby, and then the gateways of the other regions, nearest first.
    pub fn fallback(&self, region: usize) -> Vec<SocketAddr> {
        let rtt = &self.cluster.topology.rtt_ms[region];
        let mut others: Vec<usize> = (0..rtt.len()).filter(|&other| other != region).collect();
        others.sort_by(|&a, &b| rtt[a].total_cmp(&rtt[b]));
        let others = others.iter().flat_map(|&other| self.gateways[other].iter().copied());
        self.standby.into_iter().chain(others).collect()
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

    /// Connections for ordinary traffic from one population to each of its gateways. By default
    /// there is one for every 50 requests a second, so that a reply must be 20 ms late to hold up
    /// the next.
    pub fn connections_per_gateway(&self, population: &Population) -> usize {
        let threads = self.threads.len();
        let requests = requests_per_second(&self.load) * population.share * threads as f64;
        let per_region = self
            .connections
            .map_or((requests as usize / 50).clamp(32, 512), |count| count as usize);
        per_region.div_ceil(threads * self.gateways[population.region].len())
    }
}

/// At the peak.
fn requests_per_second(load: &Load) -> f64 {
    f64::from(load.rate)
        * (load.shape.most_regulars() + load.shape.most_new_players())
        * (1.0 + load.reads_per_write + load.uneven.pair_reads)
        + f64::from(load.hot_rate)
        + f64::from(load.hot_read_rate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_players_are_spread_over_all_and_no_two_meet() {
        for all in [1_000, 65_536, 600_000] {
            let scattering = Scattering::new(all);
            let mut places = Vec::from_iter((0..all).map(|index| scattering.place(index)));
            let active = &places[..all as usize / 10];
            let in_first_half = active.iter().filter(|&&place| place < all / 2).count();
            assert!(in_first_half.abs_diff(active.len() / 2) < active.len() / 10, "{all}");
            places.sort_unstable();
            assert!(places.into_iter().eq(0..all));
        }
    }
}
