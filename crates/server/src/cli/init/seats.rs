//! Dividing a new cluster's nodes among its seats, each of which holds one copy of the data.
//!
//! A region that the operator names is one seat. If those are too few or an even number, some are
//! split, and their names become those of [places](crate::places).

use std::collections::BTreeSet;

use anyhow::ensure;
use onetrip_protocol::ids::MAX_REGIONS;

use super::Machine;
use crate::places::best_seat;

/// Gives a seat to each node of a region that is split.
pub(super) fn assign(nodes: &mut [Machine], copies: Option<usize>) -> anyhow::Result<()> {
    let mut regions: Vec<String> = Vec::new();
    for node in &*nodes {
        if !regions.contains(&node.region) {
            regions.push(node.region.clone());
        }
    }
    let is_too_small = regions.len() == 1 && nodes.len() < 3;
    let copies = copies.unwrap_or(if is_too_small { 1 } else { regions.len().max(3) | 1 });
    ensure!(
        copies % 2 == 1 && (regions.len()..=MAX_REGIONS).contains(&copies),
        "a cluster keeps 1, 3, 5 or 7 copies, and at least one in each of its regions, which are \
         {} here; nothing was written",
        regions.len()
    );
    ensure!(
        copies <= nodes.len(),
        "{} nodes cannot hold {copies} copies, and an even number of copies survives no more \
         failures than one fewer; nothing was written. Give at least {copies} nodes",
        nodes.len()
    );
    for (region, seats) in regions.iter().zip(seats_of(&regions, nodes, copies)) {
        if seats > 1 {
            split(Vec::from_iter(nodes.iter_mut().filter(|it| it.region == *region)), seats);
        }
    }
    for seat in nodes.iter().filter_map(|node| node.seat.as_ref()) {
        ensure!(!regions.contains(seat), "another region needs the name {seat}; rename that one");
    }
    Ok(())
}

/// As evenly as their machines, and then their nodes, allow.
fn seats_of(regions: &[String], nodes: &[Machine], copies: usize) -> Vec<usize> {
    let size = |region: &String| {
        let hosts = nodes.iter().filter(|it| it.region == *region).map(|it| &it.host);
        (BTreeSet::from_iter(hosts.clone()).len(), hosts.count())
    };
    let sizes = Vec::from_iter(regions.iter().map(size));
    let mut seats = vec![1; regions.len()];
    for _ in regions.len()..copies {
        let roomy = (0..seats.len()).filter(|&at| seats[at] < sizes[at].1);
        let next = roomy
            .min_by_key(|&at| (seats[at] >= sizes[at].0, seats[at], std::cmp::Reverse(sizes[at])));
        seats[next.expect("there are as many nodes as copies")] += 1;
    }
    seats
}

fn split(nodes: Vec<&mut Machine>, seats: usize) {
    let has_enough_hosts = BTreeSet::from_iter(nodes.iter().map(|it| &it.host)).len() >= seats;
    let mut taken = Vec::new();
    for Machine { name, region, host, seat, .. } in nodes {
        // Otherwise some seat would stay empty.
        let machine: &str = if has_enough_hosts { host } else { name };
        let letter = best_seat(('a'..).take(seats), &taken, machine).expect("there are several");
        taken.push((letter, machine));
        *seat = Some(format!("{region}-{letter}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each node is a letter for its region and a digit for its host.
    fn seats(nodes: &str, copies: Option<usize>) -> Result<String, String> {
        let machine = |(number, node): (usize, &str)| Machine {
            name: number.to_string(),
            region: node[..1].into(),
            seat: None,
            host: node[1..].into(),
            redis_port: 1,
        };
        let mut nodes = Vec::from_iter(nodes.split(' ').enumerate().map(machine));
        assign(&mut nodes, copies).map_err(|error| error.to_string())?;
        Ok(Vec::from_iter(nodes.iter().map(Machine::seat)).join(" "))
    }

    #[test]
    fn regions_are_split_until_there_is_an_odd_number_of_three_copies_or_more() {
        for (nodes, copies, expected) in [
            ("u1", None, "u"),
            ("u1 u2", None, "u u"),
            ("u1 u2 u3", None, "u-a u-b u-c"),
            ("u1 u2 u3 u4 u5", None, "u-a u-b u-c u-a u-b"),
            ("u1 u2 u3 u4 u5", Some(5), "u-a u-b u-c u-d u-e"),
            ("u1 u2 u3", Some(1), "u u u"),
            ("u1 u1 u2 u2 u3 u3", None, "u-a u-a u-b u-b u-c u-c"),
            ("u1 u1 u1", None, "u-a u-b u-c"),
            ("u1 e2 e3", None, "u e-a e-b"),
            ("u1 u1 u1 e2 e3", None, "u u u e-a e-b"),
            ("u1 u2 e3 e4 s5 s6", None, "u u e e s s"),
            ("u1 u2 u3 e4 e5 s6", Some(5), "u-a u-b u-a e-a e-b s"),
            ("u1 e2 s3 a4 a5", None, "u e s a-a a-b"),
        ] {
            assert_eq!(seats(nodes, copies).as_deref(), Ok(expected));
        }
    }

    #[test]
    fn copies_that_the_nodes_cannot_hold_are_refused() {
        for (nodes, copies, complaint) in [
            ("u1 e2", None, "at least 3 nodes"),
            ("u1 e2 s3 a4", None, "at least 5 nodes"),
            ("u1 u2 u3 u4", Some(4), "1, 3, 5 or 7"),
            ("u1 e2 s3", Some(1), "one in each"),
        ] {
            assert!(seats(nodes, copies).unwrap_err().contains(complaint), "{nodes}");
        }
    }
}
