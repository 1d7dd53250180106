//! Machines that are frozen with both their clocks stopped.
//!
//! A frozen leader that nobody has replaced is a known issue, with tests of its own that are
//! expected to fail. The checks excuse just its two effects, and only for the requests that it may
//! have touched: it goes by its old date until it learns better, and deadlines pass late by the
//! length of the freeze.

use std::ops::Range;

use onetrip_protocol::ids::NodeId;

use super::{Host, World};
use crate::coverage::Stat;

/// A freeze of a node that still led a shard when it woke.
pub(super) struct LeadersFreeze {
    node: NodeId,
    span_us: Range<u64>,
    /// When it was first seen to have given its old date up.
    noticed_us: Option<u64>,
}

impl World<'_> {
    /// Pauses a running node with both its clocks stopped, until it is resumed.
    pub fn freeze(&mut self, node: NodeId) {
        self.pause(node);
        let started_us = self.clock_of(Host::Node(node)).started_us;
        self.frozen.entry(node).or_insert((started_us, self.env.now_us));
    }

    pub(super) fn thaw(&mut self, node: NodeId) {
        let (host, now_us) = (Host::Node(node), self.env.now_us);
        // It may have been restarted meanwhile.
        if let Some((started_us, since_us)) = self.frozen.remove(&node)
            && self.clock_of(host).started_us == started_us
        {
            self.env.coverage.count(Stat::Freezes);
            let clock = self.clock_of(host);
            clock.started_us += now_us - since_us;
            let error_ms = clock.wall_error_ms - (now_us - since_us) as i64 / 1000;
            self.set_wall_error(host, error_ms);
            if (0..self.env.setup.shards).any(|it| self.leader(it).is_some_and(|it| it.0 == node)) {
                let span_us = since_us..now_us;
                self.leaders_freezes.push(LeadersFreeze { node, span_us, noticed_us: None });
            }
        }
    }

    /// The spans of true time that some leader's clock has not counted, in order.
    pub fn uncounted_us(&self) -> Vec<Range<u64>> {
        self.leaders_freezes.iter().map(|freeze| freeze.span_us.clone()).collect()
    }

    /// The true time of the oldest date by which a leader may run what was sent at `sent_us`.
    pub fn oldest_date_us(&mut self, sent_us: u64) -> u64 {
        let now_us = self.env.now_us;
        let least_ms = *self.clocks_since(now_us).start();
        for freeze in self.leaders_freezes.iter_mut().filter(|it| it.noticed_us.is_none()) {
            let machine = &self.machines[usize::from(freeze.node)];
            let has_noticed = machine.backlog.is_none()
                && machine.date_ms(now_us).is_none_or(|date_ms| date_ms >= least_ms);
            freeze.noticed_us = has_noticed.then_some(now_us);
        }
        let is_in_force = |it: &&LeadersFreeze| it.noticed_us.is_none_or(|us| us >= sent_us);
        let freezes = self.leaders_freezes.iter().filter(is_in_force);
        freezes.map(|it| it.span_us.start).fold(sent_us, u64::min)
    }
}
