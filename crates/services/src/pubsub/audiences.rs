//! Who subscribes to what, on this node and on the others.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::glob;
use onetrip_commands::published::Publication;
use onetrip_protocol::ids::NodeId;

use super::mailbox::Mailbox;
use crate::{Topic, TopicKind};

/// The subscribers of one topic.
#[derive(Default)]
pub struct Audience {
    /// In the order of their connections' ids.
    pub here: Vec<Arc<Mailbox>>,
    /// The other nodes that have any, and how many.
    pub elsewhere: Vec<(NodeId, u32)>,
}

impl Audience {
    pub fn size(&self) -> usize {
        self.here.len() + self.elsewhere.iter().map(|&(_, count)| count as usize).sum::<usize>()
    }

    fn set_count(&mut self, node: NodeId, count: u32) {
        self.elsewhere.retain(|&(other, _)| other != node);
        self.elsewhere.extend((count > 0).then_some((node, count)));
    }
}

/// By kind and name. Invariant: no audience is empty.
#[derive(Default)]
pub struct Audiences([HashMap<Bytes, Audience>; TopicKind::ALL.len()]);

impl Audiences {
    /// Adds or removes one of this node's connections. Returns how many of those the topic now has.
    pub fn set_member(&mut self, topic: &Topic, mailbox: &Arc<Mailbox>, is_member: bool) -> u32 {
        self.change(topic, |Audience { here, .. }| {
            match here.binary_search_by_key(&mailbox.connection, |other| other.connection) {
                Err(position) if is_member => here.insert(position, mailbox.clone()),
                Ok(position) if !is_member => drop(here.remove(position)),
                _ => {}
            }
            here.len() as u32
        })
    }

    pub fn set_count(&mut self, topic: &Topic, node: NodeId, count: u32) {
        self.change(topic, |audience| audience.set_count(node, count));
    }

    pub fn forget(&mut self, node: NodeId) {
        for by_name in &mut self.0 {
            by_name.retain(|_, audience| {
                audience.set_count(node, 0);
                audience.size() > 0
            });
        }
    }

    fn change<T>(&mut self, topic: &Topic, change: impl FnOnce(&mut Audience) -> T) -> T {
        let by_name = &mut self.0[topic.kind as usize];
        let audience = by_name.entry(topic.name.clone()).or_default();
        let result = change(audience);
        if audience.size() == 0 {
            by_name.remove(&topic.name);
        }
        result
    }

    pub fn of_kind(&self, kind: TopicKind) -> &HashMap<Bytes, Audience> {
        &self.0[kind as usize]
    }

    /// The topics that this node's connections subscribe to, each with their number.
    pub fn own(&self) -> impl Iterator<Item = (Topic, u32)> {
        TopicKind::ALL.into_iter().flat_map(|kind| {
            let own = self.of_kind(kind).iter().filter(|(_, audience)| !audience.here.is_empty());
            own.map(move |(name, it)| (Topic { kind, name: name.clone() }, it.here.len() as u32))
        })
    }

    /// The channel's own audience, and then those of the patterns that match it.
    pub fn of(&self, publication: &Publication) -> impl Iterator<Item = (Topic, &Audience)> {
        let Publication { is_sharded, channel, .. } = publication;
        let kind = if *is_sharded { TopicKind::ShardChannel } else { TopicKind::Channel };
        let exact = self.of_kind(kind).get_key_value(channel).map(|entry| (kind, entry));
        let patterns =
            (!is_sharded).then(|| self.of_kind(TopicKind::Pattern)).into_iter().flatten();
        let matching = patterns.filter(|(pattern, _)| glob::matches(pattern, channel));
        (exact.into_iter().chain(matching.map(|entry| (TopicKind::Pattern, entry))))
            .map(|(kind, (name, audience))| (Topic { kind, name: name.clone() }, audience))
    }
}
