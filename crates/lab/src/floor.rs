//! The check that no median of writes beats the floor.
//!
//! No durable write can, so such a report is wrong: either the links are shorter than the topology
//! says, or writes were acknowledged before a majority had them.

use std::fmt::{self, Display, Formatter};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;
use crate::topology::Topology;

/// For round trips that were rounded, and for the proxies' clock.
const MARGIN_MS: f64 = 1.0;
/// Connections between two real regions take routes of different lengths.
const MARGIN_OF_REAL_LINKS: f64 = 0.1;

/// How well the round trips of a cluster's topology are known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RoundTrips {
    /// The lab's proxies impose them.
    Imposed,
    /// Whoever described the machines gave them.
    Stated,
    /// Nobody gave any, so they are the reference topology's. Beating its floor proves nothing.
    #[default]
    Assumed,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FloorCheck {
    pub round_trips: RoundTrips,
    /// A sentence for each median that beat the floor.
    pub beaten: Vec<String>,
}

impl FloorCheck {
    pub fn new(round_trips: RoundTrips) -> FloorCheck {
        FloorCheck { round_trips, beaten: Vec::new() }
    }

    /// For writes that were all sent to nodes of the client's own region, with times by region.
    pub fn check_regions(&mut self, topology: &Topology, what: &str, times: &[Histogram]) {
        for (region, times) in times.iter().enumerate() {
            let what = format!("{what} from {}", topology.regions[region]);
            self.check(topology, &what, Some(region), times);
        }
    }

    /// `through` is the region whose nodes these writes were sent to, or None if that may have been
    /// any. The lab does not delay a client's own connection, so it is that region's floor that
    /// counts.
    pub fn check(
        &mut self,
        topology: &Topology,
        what: &str,
        through: Option<usize>,
        times: &Histogram,
    ) {
        let shortest = with_detours(topology);
        let regions = through.map_or(0..topology.regions.len(), |region| region..region + 1);
        let floor_ms = regions.map(|region| shortest.floor_ms(region)).fold(f64::MAX, f64::min);
        let margin_ms = match self.round_trips {
            RoundTrips::Imposed => MARGIN_MS,
            _ => MARGIN_MS + MARGIN_OF_REAL_LINKS * floor_ms,
        };
        let median_ms = times.percentile_ms(50.0);
        if times.count() > 0 && median_ms < floor_ms - margin_ms {
            self.beaten.push(format!(
                "{what} took {median_ms:.1} ms at the median, where the floor is {floor_ms:.1} ms"
            ));
        }
    }

    pub fn verdict(&self) -> Result<()> {
        ensure!(
            self.beaten.is_empty() || self.round_trips == RoundTrips::Assumed,
            "{}. Either the links are shorter than the topology says, or writes were acknowledged \
             before a majority had them",
            self.beaten[0]
        );
        Ok(())
    }
}

impl Display for FloorCheck {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.round_trips {
            RoundTrips::Assumed if !self.beaten.is_empty() => writeln!(
                f,
                "THE FLOOR IS NOT THIS CLUSTER'S: writes beat it, and the cluster file gives no \
                 round trips; make it with `cluster-file --topology`"
            ),
            _ => self.beaten.iter().try_for_each(|why| writeln!(f, "BELOW THE FLOOR: {why}")),
        }
    }
}

/// The round trips by the shortest routes. A write travels by way of its leader, which in some
/// topologies is quicker than the direct link.
fn with_detours(topology: &Topology) -> Topology {
    let mut shortest = topology.clone();
    let rtt = &mut shortest.rtt_ms;
    let count = rtt.len();
    for via in 0..count {
        // A region's only node needs no link to reach itself.
        rtt[via][via] = 0.0;
        for (from, to) in (0..count).flat_map(|from| (0..count).map(move |to| (from, to))) {
            rtt[from][to] = rtt[from][to].min(rtt[from][via] + rtt[via][to]);
        }
    }
    shortest
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::RoundTrips::*;
    use super::*;

    const SA: Option<usize> = Some(4);

    fn passes(topology: &Topology, known: RoundTrips, through: Option<usize>, ms: &[u64]) -> bool {
        let (mut check, mut times) = (FloorCheck::new(known), Histogram::default());
        ms.iter().for_each(|&ms| times.record(Duration::from_millis(ms)));
        check.check(topology, "writes", through, &times);
        check.verdict().is_ok()
    }

    #[test]
    fn a_median_below_the_floor_of_the_region_that_was_asked_fails() {
        let topology = &Topology::reference();
        assert!(passes(topology, Imposed, SA, &[175]));
        assert!(passes(topology, Imposed, SA, &[]));
        assert!(!passes(topology, Imposed, SA, &[173, 173, 900]));
        assert!(passes(topology, Imposed, None, &[90]));
        assert!(!passes(topology, Imposed, None, &[88]));
    }

    #[test]
    fn real_links_get_a_margin_and_assumed_ones_fail_nothing() {
        let topology = &Topology::reference();
        assert!(passes(topology, Stated, SA, &[160]));
        assert!(!passes(topology, Stated, SA, &[150]));
        assert!(passes(topology, Assumed, SA, &[1]));
    }

    #[test]
    fn one_region_no_delay_and_a_detour_are_no_failures() {
        let of = |rtt_ms: Vec<Vec<f64>>| Topology {
            regions: (0..rtt_ms.len()).map(|region| region.to_string()).collect(),
            gateways_only: Vec::new(),
            rtt_ms,
        };
        assert!(passes(&of(vec![vec![5.0]]), Imposed, Some(0), &[0]));
        assert!(passes(&of(vec![vec![0.0; 3]; 3]), Imposed, Some(0), &[0]));
        // Region 0 is far from all but region 1, which is near to all.
        let rtt = |a, b| match (a, b) {
            _ if a == b => 0.0,
            (1, _) | (_, 1) => 10.0,
            _ => 200.0,
        };
        let hub = of((0..5).map(|a| (0..5).map(|b| rtt(a, b)).collect()).collect());
        assert!(passes(&hub, Imposed, Some(0), &[20]));
        assert!(!passes(&hub, Imposed, Some(0), &[18]));
    }
}
