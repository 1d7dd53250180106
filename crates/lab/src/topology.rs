//! Regions, the round trips between them, and what each way of completing a write must cost there.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onetrip_protocol::ids::MAX_REGIONS;
use serde::{Deserialize, Serialize};

/// The files of `topologies/`, so that the binary works away from the repository.
const BUILT_IN: [(&str, &str); 7] = [
    ("five-regions", include_str!("../../../topologies/five-regions.toml")),
    ("all-100ms", include_str!("../../../topologies/all-100ms.toml")),
    ("three-regions", include_str!("../../../topologies/three-regions.toml")),
    ("single-node", include_str!("../../../topologies/single-node.toml")),
    ("eurasia", include_str!("../../../topologies/eurasia.toml")),
    ("two-gateways", include_str!("../../../topologies/two-gateways.toml")),
    ("pacific", include_str!("../../../topologies/pacific.toml")),
];

/// Regions are named by their index in `regions` throughout the lab.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    pub regions: Vec<String>,
    /// Those of `regions` that hold no data, and do not vote.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways_only: Vec<String>,
    pub rtt_ms: Vec<Vec<f64>>,
}

impl Topology {
    /// The topology on which every figure of the project is quoted.
    pub fn reference() -> Topology {
        Topology::parse(BUILT_IN[0].1).expect("the reference topology is valid")
    }

    /// Reads a topology file, or takes the built-in topology of that name, such as `three-regions`.
    pub fn load(path: impl AsRef<Path>) -> Result<Topology> {
        let path = path.as_ref();
        let text = match BUILT_IN.iter().find(|(name, _)| path == Path::new(name)) {
            Some((_, text)) => text.to_string(),
            None => onetrip_transport::read_text_file(path).with_context(|| {
                let names = BUILT_IN.map(|(name, _)| name).join(", ");
                format!(
                    "cannot read the topology {}; give a file, or one of {names}",
                    path.display()
                )
            })?,
        };
        Topology::parse(&text)
            .with_context(|| format!("{} is not a valid topology", path.display()))
    }

    fn parse(text: &str) -> Result<Topology> {
        let topology: Topology = toml::from_str(text)?;
        topology.validate()?;
        Ok(topology.with_voters_first())
    }

    /// That is how a cluster numbers its regions, and the delay proxies go by those numbers.
    fn with_voters_first(self) -> Topology {
        let mut order = Vec::from_iter(0..self.regions.len());
        order.sort_by_key(|&region| !self.votes(region));
        let row = |&from: &usize| order.iter().map(|&to| self.rtt_ms[from][to]).collect();
        let rtt_ms = order.iter().map(row).collect();
        let regions = order.iter().map(|&region| self.regions[region].clone()).collect();
        Topology { regions, rtt_ms, ..self }
    }

    pub fn votes(&self, region: usize) -> bool {
        !self.gateways_only.contains(&self.regions[region])
    }

    /// The regions that hold the data.
    pub fn voters(&self) -> impl Iterator<Item = usize> {
        (0..self.regions.len()).filter(|&region| self.votes(region))
    }

    pub fn voters_names(&self) -> Vec<String> {
        self.voters().map(|region| self.regions[region].clone()).collect()
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let count = self.regions.len();
        ensure!((1..=32).contains(&count), "`regions` must name between 1 and 32 regions");
        for (index, name) in self.regions.iter().enumerate() {
            let plain = name.chars().all(|c| c.is_ascii_alphanumeric() || c == '-' || c == '_');
            ensure!(
                plain && !name.is_empty(),
                "region {name:?} must be made of letters, digits, - and _"
            );
            ensure!(!self.regions[..index].contains(name), "region {name} is listed twice");
        }
        for name in &self.gateways_only {
            self.region(name).context("in `gateways_only`")?;
        }
        ensure!(self.voters().next().is_some(), "`gateways_only` leaves no region for the data");
        ensure!(
            self.gateways_only.is_empty() || count <= MAX_REGIONS,
            "a cluster has at most {MAX_REGIONS} regions, counting those with only gateways"
        );
        ensure!(
            self.rtt_ms.len() == count && self.rtt_ms.iter().all(|row| row.len() == count),
            "`rtt_ms` must have {count} rows of {count} numbers, one for each region"
        );
        for (a, b) in (0..count).flat_map(|a| (0..count).map(move |b| (a, b))) {
            let (from, to, rtt) = (&self.regions[a], &self.regions[b], self.rtt_ms[a][b]);
            ensure!(
                (0.0..=60_000.0).contains(&rtt),
                "{from} to {to} must be between 0 and 60000 ms"
            );
            ensure!(rtt == self.rtt_ms[b][a], "{from} to {to} differs from {to} to {from}");
        }
        Ok(())
    }

    /// The index of the region of this name.
    pub fn region(&self, name: &str) -> Result<usize> {
        self.regions.iter().position(|region| region == name).with_context(|| {
            format!("there is no region {name}; the regions are {}", self.regions.join(", "))
        })
    }

    pub fn one_way(&self, from: usize, to: usize) -> Duration {
        Duration::from_secs_f64(self.rtt_ms[from][to] / 2000.0)
    }

    pub fn majority(&self) -> usize {
        self.voters().count() / 2 + 1
    }

    /// The round trip to the nearest majority: no durable write is acknowledged sooner.
    pub fn floor_ms(&self, client: usize) -> f64 {
        self.costs(client, client, &[]).floor
    }

    /// What a write costs from link delays alone, while the regions in `down` answer nothing.
    /// A path that cannot complete costs infinity.
    pub fn costs(&self, client: usize, leader: usize, down: &[usize]) -> Costs {
        let rtt = &self.rtt_ms;
        let nth = |count: usize, delay: &dyn Fn(usize) -> f64| {
            let mut delays: Vec<f64> =
                self.voters().filter(|r| !down.contains(r)).map(delay).collect();
            delays.sort_by(f64::total_cmp);
            delays.get(count - 1).copied().unwrap_or(f64::INFINITY)
        };
        let faults = self.majority() - 1;
        let to_leader = rtt[client][leader];
        let floor = nth(self.majority(), &|r| rtt[client][r]);
        Costs {
            floor,
            raft: to_leader + nth(self.majority(), &|r| rtt[leader][r]),
            superquorum: to_leader.max(nth(faults + faults.div_ceil(2) + 1, &|r| rtt[client][r])),
            direct: nth(self.majority(), &|r| (to_leader + rtt[leader][r] + rtt[r][client]) / 2.0),
            named: to_leader.max(floor),
        }
    }

    /// The live voter whose leadership gives the lowest mean of `cost` over the live voters.
    pub fn best_leader(&self, down: &[usize], cost: impl Fn(&Costs) -> f64) -> usize {
        let live = || self.voters().filter(|region| !down.contains(region));
        let total = |leader: usize| {
            live().map(|client| cost(&self.costs(client, leader, down))).sum::<f64>()
        };
        live().min_by(|&a, &b| total(a).total_cmp(&total(b))).unwrap_or(0)
    }
}

/// Milliseconds to complete a write on each path, for one client region and one leader region.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    pub floor: f64,
    pub raft: f64,
    pub superquorum: f64,
    pub direct: f64,
    pub named: f64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reference_costs_match_the_design() {
        let topology = Topology::reference();
        let row = |cost: fn(Costs) -> f64| {
            (0..5).map(|r| cost(topology.costs(r, 0, &[]))).collect::<Vec<_>>()
        };
        assert_eq!(row(|c| c.floor), [90.0, 100.0, 140.0, 150.0, 175.0]);
        assert_eq!(row(|c| c.raft), [90.0, 160.0, 180.0, 240.0, 205.0]);
        assert_eq!(row(|c| c.superquorum), [115.0, 140.0, 200.0, 220.0, 200.0]);
        assert_eq!(row(|c| c.direct), [90.0, 150.0, 150.0, 160.0, 180.0]);
        assert_eq!(row(|c| c.named), row(|c| c.floor));
    }

    #[test]
    fn regions_with_only_gateways_come_last_and_make_no_majority() {
        let topology = Topology::load("two-gateways").unwrap();
        assert_eq!([3, 5, 6].map(|region| topology.floor_ms(region)), [150.0, 200.0, 190.0]);
        let text = "regions = ['far', 'a']\nrtt_ms = [[1, 9], [9, 0]]\ngateways_only = ";
        let topology = Topology::parse(&format!("{text}['far']")).unwrap();
        assert_eq!(topology.regions, ["a", "far"]);
        assert_eq!(topology.rtt_ms, [[0.0, 9.0], [9.0, 1.0]]);
        for wrong in ["['near']", "['far', 'a']"] {
            assert!(Topology::parse(&format!("{text}{wrong}")).is_err());
        }
    }

    #[test]
    fn built_in_topologies_are_valid_and_a_lopsided_one_is_not() {
        for (name, _) in BUILT_IN {
            Topology::load(name).unwrap();
        }
        assert!(Topology::parse("regions = ['a', 'b']\nrtt_ms = [[0, 1], [2, 0]]").is_err());
    }
}
