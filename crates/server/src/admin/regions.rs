//! Opening, moving and renaming regions.

use std::collections::BTreeSet;
use std::future::ready;

use anyhow::{Context, bail, ensure};
use onetrip_protocol::ids::majority;
use onetrip_protocol::node::{ClusterMap, MapChange};
use onetrip_protocol::version::Version;

use super::map::{Asked, update_as_asked};
use super::membership::{confirm_may_have_peers, confirm_new_addresses};
use crate::config::{ClusterConfig, check_address, check_name};
use crate::node::Server;

/// Opens a region with only gateways. Returns the version of the map that has it.
pub async fn open(server: &Server, asked: Asked, name: &str) -> anyhow::Result<u64> {
    check_name(name).context("in the region's name")?;
    let change = |map: ClusterMap| {
        let config = ClusterConfig::agreed_in(&map)?;
        // An earlier release would count the region as a voter, and discard its writes.
        ensure!(
            config.versions.active >= Version::V0_7,
            "a region can be added only after `onetrip upgrade --finalize`; nothing was changed"
        );
        let next = map.changed(&MapChange::OpenRegion { name: name.into() })?;
        ensure!(
            next == map || map.present().all(|node| config.places.of(&map, node) != name),
            "{name} is the place of some nodes that hold data; choose another name"
        );
        Ok(next)
    };
    let version = update_as_asked(server, asked, |map| ready(change(map))).await?.version;
    tracing::info!(name, version, "opened a region with only gateways");
    Ok(version)
}

/// An operator's wish for a region to be on other nodes, in some place.
pub struct Move<'a> {
    region: &'a str,
    place: &'a str,
    /// The name and the peer address of each.
    nodes: &'a [[&'a str; 2]],
    /// Even if that place then has a majority of the copies.
    insists: bool,
}

impl<'a> Move<'a> {
    pub fn parse(words: &'a [&'a str], insists: bool) -> anyhow::Result<Move<'a>> {
        let [region, place, rest @ ..] = words else { bail!("expected a region and a place") };
        let (nodes @ [_, ..], []) = rest.as_chunks() else {
            bail!("expected the name and the address of each new node")
        };
        check_name(place).context("in the place's name")?;
        let mut names = BTreeSet::new();
        for [name, address] in nodes {
            check_name(name).context("in a new node's name")?;
            check_address(address).with_context(|| format!("in the address of {name}"))?;
            ensure!(names.insert(name), "{name} is named twice");
        }
        Ok(Move { region, place, nodes, insists })
    }

    pub fn change(&self) -> MapChange {
        let nodes = self.nodes.iter().map(|&[name, address]| (name.into(), address.into()));
        MapChange::MoveRegion { region: self.region.into(), nodes: nodes.collect() }
    }

    /// Returns the version of the map that has the change. The shards then move by themselves.
    pub async fn begin(&self, server: &Server, asked: Asked) -> anyhow::Result<u64> {
        confirm_may_have_peers(server)?;
        let change = |map: ClusterMap| async move {
            let next = self.applied_to(&map)?;
            confirm_new_addresses(server, &map, &next).await?;
            Ok(next)
        };
        let version = update_as_asked(server, asked, change).await?.version;
        tracing::info!(self.region, self.place, version, "moving a region");
        Ok(version)
    }

    fn applied_to(&self, map: &ClusterMap) -> anyhow::Result<ClusterMap> {
        let Move { region, place, nodes, insists } = *self;
        let mut config = ClusterConfig::agreed_in(map)?;
        ensure!(
            config.versions.active >= Version::V0_7,
            "a region can be moved only after `onetrip upgrade --finalize`; nothing was changed"
        );
        let (mut next, before) = (map.changed(&self.change())?, config.places.seats_in(map, place));
        for node in nodes.iter().filter_map(|[name, _]| next.node_named(name)) {
            config.places.set(&next, node, place);
        }
        let (after, copies) = (config.places.seats_in(&next, place), map.copies());
        ensure!(
            insists || after == before || copies == 1 || after.len() < majority(copies),
            "moving {region} would put {} of the {copies} copies in {place}, and the cluster would \
             not survive the loss of that place; nothing was changed. Choose another place, or add \
             --insist",
            after.len()
        );
        next.config = config.encode();
        Ok(next.following(map))
    }
}

/// Returns the version of the map that has the change.
pub async fn rename(server: &Server, asked: Asked, old: &str, new: &str) -> anyhow::Result<u64> {
    check_name(new).context("in the region's new name")?;
    let change = |map: ClusterMap| {
        let mut config = ClusterConfig::agreed_in(&map)?;
        let mut next =
            map.changed(&MapChange::RenameRegion { old: old.into(), new: new.into() })?;
        config.settings.rename_region(old, new);
        next.config = config.encode();
        Ok(next)
    };
    let version = update_as_asked(server, asked, |map| ready(change(map))).await?.version;
    tracing::info!(old, new, version, "renamed a region");
    Ok(version)
}
