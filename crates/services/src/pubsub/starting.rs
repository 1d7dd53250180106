//! How a node that has just started learns of the others' subscribers, before it publishes.
//!
//! A peer that has had a subscriber dials us unasked, and ends its interests with a `Sync`. One
//! that has had none would say nothing, so each is sent [`QUESTION`] on a line that is then closed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_protocol::ids::NodeId;
use onetrip_transport::BoxFuture;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{LONGEST_SYNC, PubSub};
use crate::line::Line;
use crate::message::Message;

/// The number of a `Sync` that asks whether its receiver has had a subscriber. Others begin at 1.
const QUESTION: u64 = 0;
/// The number of a `Synced` that says no.
pub(super) const NO_SUBSCRIBERS: u64 = u64::MAX;
const ASK_EVERY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct Start {
    /// The peers that have told us all their interests, or that they have none.
    pub heard: BTreeSet<NodeId>,
    /// The peers that are not up, and could not be dialed.
    down: BTreeSet<NodeId>,
    is_over: watch::Sender<bool>,
}

impl Start {
    /// Whether the peer may be running, though none of its heartbeats has come yet.
    pub fn may_be_up(&self, peer: NodeId) -> bool {
        !*self.is_over.borrow() && !self.down.contains(&peer)
    }
}

impl PubSub {
    /// What to wait for before subscribers are counted, if this node has only just started.
    pub fn wait_for_peers(&self) -> Option<BoxFuture<()>> {
        let start = &self.state.lock().start;
        let is_over = *start.is_over.borrow();
        let mut is_over = (!is_over).then(|| start.is_over.subscribe())?;
        Some(Box::pin(async move { _ = timeout(LONGEST_SYNC, is_over.wait_for(|&it| it)).await }))
    }

    pub(crate) async fn learn_interests(self: Arc<Self>) {
        let (mut lines, mut leased_at) = (BTreeMap::new(), None);
        loop {
            // Until the node has its lease, its map may lack peers, and nobody publishes here.
            leased_at = leased_at.or_else(|| self.node.host.has_lease().then(Instant::now));
            let has_all = self.ask_peers(&mut lines);
            if leased_at.is_some_and(|at| has_all || at.elapsed() > LONGEST_SYNC) {
                break;
            }
            sleep(ASK_EVERY).await;
        }
        self.state.lock().start.is_over.send_replace(true);
        lines.values().for_each(|line| line.close());
    }

    /// True if no peer is left to wait for.
    fn ask_peers(&self, lines: &mut BTreeMap<NodeId, Arc<Line>>) -> bool {
        let (map, up) = (self.node.client.map(), self.node.host.nodes_up());
        let Start { heard, down, .. } = &mut self.state.lock().start;
        down.extend(lines.extract_if(.., |_, line| line.is_closed()).map(|(peer, _)| peer));
        down.retain(|peer| !up.contains(peer));
        let mut has_all = true;
        for peer in map.present().map(|it| it.id).filter(|&it| it != self.node.identity.node) {
            if !heard.contains(&peer) {
                let line = lines.entry(peer).or_insert_with(|| self.node.dial(peer));
                line.send(&Message::Sync(QUESTION));
            }
            has_all &= heard.contains(&peer) && up.contains(&peer) || down.contains(&peer);
        }
        has_all
    }

    pub(crate) fn handle_sync(&self, line: &Line, number: u64) {
        let state = &mut *self.state.lock();
        if number != QUESTION {
            state.start.heard.insert(line.peer);
        } else if state.last_sync == 0
            // Otherwise our first subscription could be confirmed before that node has heard of it.
            && self.node.client.map().node(line.peer).is_some()
            && self.node.host.nodes_up().contains(&line.peer)
        {
            return line.send(&Message::Synced(NO_SUBSCRIBERS));
        }
        line.send(&Message::Synced(number));
    }
}
