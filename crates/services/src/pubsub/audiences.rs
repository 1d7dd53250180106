//! Who subscribes to what, on this node and on the others.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use onetrip_commands::glob;
use onetrip_commands::published::Publication;
use onetrip_driver::Uptime;
use onetrip_protocol::ids::NodeId;

use super::backlog::Arrival;
use super::mailbox::Mailbox;
use crate::{Topic, TopicKind};

/// What one of this node's connections is to a topic.
#[derive(Clone, Copy, PartialEq)]
pub enum Membership {
    In,
    /// It is no longer counted, but gets the messages of nodes that have yet to hear of that.
    Leaving,
    Out,
}

/// The subscribers of one topic.
#[derive(Default)]
pub struct Audience {
    /// In the order of their connections' ids, each with the [position](Arrival::position) at which
    /// it came, and the time.
    pub here: Vec<(Arc<Mailbox>, u64, Uptime)>,
    /// By id, the positions at which some have begun to leave.
    leaving: BTreeMap<u64, u64>,
    /// The other nodes that have any, and how many.
    pub elsewhere: Vec<(NodeId, u32)>,
}

impl Audience {
    pub fn size(&self) -> usize {
        self.count_here() as usize
            + self.elsewhere.iter().map(|&(_, count)| count as usize).sum::<usize>()
    }

    pub fn count_here(&self) -> u32 {
        (self.here.len() - self.leaving.len()) as u32
    }

    fn is_empty(&self) -> bool {
        self.here.is_empty() && self.elsewhere.is_empty()
    }

    fn set_count(&mut self, node: NodeId, count: u32) {
        self.elsewhere.retain(|&(other, _)| other != node);
        self.elsewhere.extend((count > 0).then_some((node, count)));
    }
}

/// What follows a pattern's first `*` is tried at each byte of a channel, which has about so many.
const WEIGHT_BEHIND_A_STAR: usize = 32;

fn weight(pattern: &Bytes) -> usize {
    let tail = pattern.splitn(2, |&byte| byte == b'*').nth(1).map_or(0, <[u8]>::len);
    pattern.len() - tail + tail * WEIGHT_BEHIND_A_STAR
}

#[derive(Default)]
pub struct Audiences {
    /// By kind and name. Invariant: no audience is empty.
    by_kind: [HashMap<Bytes, Audience>; TopicKind::ALL.len()],
    weight_of_patterns: usize,
}

impl Audiences {
    /// Adds or removes one of this node's connections, for the messages from that position and time
    /// on. Returns how many of those the topic now has.
    pub fn set_member(
        &mut self,
        topic: &Topic,
        mailbox: &Arc<Mailbox>,
        to: Membership,
        (from, since): (u64, Uptime),
    ) -> u32 {
        self.change(topic, |audience| {
            let Audience { here, leaving, .. } = audience;
            leaving.remove(&mailbox.connection);
            match (here.binary_search_by_key(&mailbox.connection, |it| it.0.connection), to) {
                (Err(position), Membership::In) => {
                    here.insert(position, (mailbox.clone(), from, since))
                }
                (Ok(_), Membership::Leaving) => _ = leaving.insert(mailbox.connection, from),
                (Ok(position), Membership::Out) => drop(here.remove(position)),
                _ => {}
            }
            audience.count_here()
        })
    }

    pub fn set_count(&mut self, topic: &Topic, node: NodeId, count: u32) {
        self.change(topic, |audience| audience.set_count(node, count));
    }

    pub fn forget(&mut self, node: NodeId) {
        for by_name in &mut self.by_kind {
            by_name.retain(|_, audience| {
                audience.set_count(node, 0);
                !audience.is_empty()
            });
        }
        self.weight_of_patterns = self.of_kind(TopicKind::Pattern).keys().map(weight).sum();
    }

    pub fn weight_of_patterns_with(&self, patterns: &[Bytes]) -> usize {
        let new = patterns.iter().filter(|it| !self.of_kind(TopicKind::Pattern).contains_key(*it));
        self.weight_of_patterns + new.map(weight).sum::<usize>()
    }

    fn change<T>(&mut self, topic: &Topic, change: impl FnOnce(&mut Audience) -> T) -> T {
        let by_name = &mut self.by_kind[topic.kind as usize];
        let weight = if topic.kind == TopicKind::Pattern { weight(&topic.name) } else { 0 };
        let audience = by_name.entry(topic.name.clone()).or_insert_with(|| {
            self.weight_of_patterns += weight;
            Audience::default()
        });
        let result = change(audience);
        if audience.is_empty() {
            by_name.remove(&topic.name);
            self.weight_of_patterns -= weight;
        }
        result
    }

    pub fn of_kind(&self, kind: TopicKind) -> &HashMap<Bytes, Audience> {
        &self.by_kind[kind as usize]
    }

    /// The topics that this node's connections subscribe to.
    pub fn own(&self) -> impl Iterator<Item = Topic> {
        TopicKind::ALL.into_iter().flat_map(|kind| {
            let own = self.of_kind(kind).iter().filter(|(_, audience)| !audience.here.is_empty());
            own.map(move |(name, _)| Topic { kind, name: name.clone() })
        })
    }

    /// Each comes once for each of its topics.
    pub fn mailboxes(&self) -> impl Iterator<Item = &Mailbox> {
        self.by_kind.iter().flat_map(HashMap::values).flat_map(|it| &it.here).map(|it| &*it.0)
    }

    /// Who gets the message. This node's own go to just those that they counted.
    ///
    /// Nobody gets one that was on its way before it came. A subscriber that a proxy has moved here
    /// may have had that already, or later ones.
    pub fn receivers<'a>(
        &'a self,
        arrival: &'a Arrival,
    ) -> impl Iterator<Item = (&'a Topic, &'a Mailbox)> {
        let position = arrival.position;
        let audience = |topic: &'a Topic| Some((topic, self.of_kind(topic.kind).get(&topic.name)?));
        arrival.topics.iter().filter_map(audience).flat_map(move |(topic, audience)| {
            audience.here.iter().filter_map(move |(mailbox, came, since)| {
                let left = audience
                    .leaving
                    .get(&mailbox.connection)
                    .filter(|_| arrival.sent_after.is_none());
                let is_new = *came <= position && arrival.sent_after.is_none_or(|at| at >= *since);
                (is_new && left.is_none_or(|&left| position < left)).then_some((topic, &**mailbox))
            })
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
