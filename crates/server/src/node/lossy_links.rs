//! Which links lose packets, for `onetrip status` and for the placement of leaders and witnesses.
//!
//! Only a sender knows its losses. So a node with a lossy link keeps telling the others, and all
//! hold the same opinion of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use onetrip_protocol::health::{Load, LossWait, NodeHealth};
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::version::Version;
use onetrip_transport::Losses;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{NodeMessage, Server};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const HEARD_FOR: Duration = Duration::from_secs(5);
/// From this share on, a link is named. TCP's p99 leaves the floor there.
const NAMED_SHARE: f64 = 0.000_03;
/// From these on, many of its messages wait: for resends on TCP, for parity on QUIC, and for
/// resends there too.
const RESENDS_SHARE_ON_TCP: f64 = 0.000_3;
const PARITY_SHARE_ON_QUIC: f64 = 0.005;
const RESENDS_SHARE_ON_QUIC: f64 = 0.025;
/// In how many of the last 32 looks it must have lost such a share. One outage is not enough.
const NAMED_LOOKS: usize = 4;
const COSTLY_LOOKS: usize = 12;
/// A link that is avoided carries too little to show its losses, so it is tried again after this.
const AVOIDED_FOR: Duration = Duration::from_secs(600);

/// One direction of a link, as its sender sees it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossyLink {
    pub to: NodeId,
    /// Of its recent packets, or of those that made it be avoided.
    pub lost_per_million: u32,
    pub is_on_quic: bool,
    /// If it is set, leaders and witnesses avoid the link where another way is quicker.
    pub wait: Option<LossWait>,
}

#[derive(Default)]
pub struct LossyLinks(Mutex<BTreeMap<NodeId, (Instant, Vec<LossyLink>)>>);

impl LossyLinks {
    pub fn hear(&self, from: NodeId, links: Vec<LossyLink>) {
        self.0.lock().insert(from, (Instant::now(), links));
    }

    /// Each with its sender.
    pub fn all(&self) -> Vec<(NodeId, LossyLink)> {
        let mut heard = self.0.lock();
        heard.retain(|_, (at, _)| at.elapsed() < HEARD_FOR);
        heard
            .iter()
            .flat_map(|(&from, (_, links))| links.iter().map(move |&it| (from, it)))
            .collect()
    }

    /// Runs for ever.
    pub async fn keep_watching(server: Arc<Server>) {
        let mut histories = BTreeMap::<NodeId, History>::new();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let node_state = server.node_state();
            let mut links = Vec::new();
            for (to, losses) in server.endpoint.losses() {
                let is_measured = losses.is_long && node_state.up.contains(&to);
                let history = histories.entry(to).or_default();
                if [server.id, to].iter().any(|&it| drops_packets(node_state.health.of(it))) {
                    history.excused_looks = history.shares.len();
                }
                links.extend(history.judge(Instant::now(), to, losses, is_measured));
            }
            if !links.is_empty() && server.version.has(Version::V0_7) {
                server.lossy_links.hear(server.id, links.clone());
                server.tell_others(&NodeMessage::LossyLinks(links));
            }
        }
    }
}

/// Whether the node is short of cores. It then loses packets on whichever links carry the most, so
/// the loss would follow the leaders wherever they went.
fn drops_packets(health: &NodeHealth) -> bool {
    health.load == Load::Full || health.delays_requests()
}

#[derive(Default)]
struct History {
    /// As of the last look.
    losses: Losses,
    /// The share that was lost between each two of the last looks, newest first.
    shares: [f64; 32],
    /// So many of those are from before one end last [dropped packets](drops_packets).
    excused_looks: usize,
    /// When it was last found costly, and how it was then.
    avoided: Option<(Instant, LossyLink)>,
}

impl History {
    fn judge(
        &mut self,
        now: Instant,
        to: NodeId,
        losses: Losses,
        is_measured: bool,
    ) -> Option<LossyLink> {
        let Losses { recent_share, is_on_quic, .. } = losses;
        let old = std::mem::replace(&mut self.losses, losses);
        let sent = (losses.sent_packets - old.sent_packets).max(1);
        self.shares.rotate_right(1);
        self.shares[0] = (losses.resent_packets - old.resent_packets) as f64 / sent as f64;
        if !is_measured {
            self.shares.fill(0.0);
        }
        let loses = |share, looks| {
            recent_share >= share && self.shares.iter().filter(|&&it| it >= share).count() >= looks
        };
        let resends_share = if is_on_quic { RESENDS_SHARE_ON_QUIC } else { RESENDS_SHARE_ON_TCP };
        let wait = [(resends_share, LossWait::Resend), (PARITY_SHARE_ON_QUIC, LossWait::Parity)]
            .into_iter()
            .find_map(|(share, wait)| loses(share, COSTLY_LOOKS).then_some(wait))
            .filter(|_| self.excused_looks == 0);
        self.excused_looks = self.excused_looks.saturating_sub(1);
        let is_named = loses(NAMED_SHARE, NAMED_LOOKS);
        let lost_per_million = (recent_share * 1e6) as u32;
        let link = LossyLink { to, lost_per_million, is_on_quic, wait };
        self.avoided.take_if(|(at, _)| now - *at >= AVOIDED_FOR);
        // A share that lies at a threshold must not move leaders back and forth.
        if wait.is_some() && wait >= self.avoided.and_then(|(_, link)| link.wait) {
            self.avoided = Some((now, link));
        }
        self.avoided.map(|(_, link)| link).or(is_named.then_some(link))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each look, whether the link was named, and if so what it was taken to wait for.
    fn judge(is_on_quic: bool, share_at: impl Fn(u32) -> f64) -> Vec<Option<Option<LossWait>>> {
        let (mut history, began) = (History::default(), Instant::now());
        let mut losses = Losses { is_on_quic, ..Losses::default() };
        Vec::from_iter((0..700).map(|look| {
            losses.sent_packets += 100_000;
            losses.resent_packets += (share_at(look) * 1e5) as u64;
            losses.recent_share = share_at(look).max(losses.recent_share * 0.97);
            history.judge(began + LOOK_EVERY * look, 1, losses, true).map(|it| it.wait)
        }))
    }

    #[test]
    fn loss_at_a_node_that_lacks_cores_is_named_but_moves_nothing() {
        let mut history = History { excused_looks: 32, ..History::default() };
        let mut losses = Losses { recent_share: 0.02, ..Losses::default() };
        let looks = Vec::from_iter((0..33).map(|_| {
            losses.sent_packets += 100_000;
            losses.resent_packets += 2_000;
            history.judge(Instant::now(), 1, losses, true).map(|it| it.wait)
        }));
        assert_eq!(looks[31..], [Some(None), Some(Some(LossWait::Resend))]);
    }

    #[test]
    fn outages_and_slight_loss_move_nothing() {
        let beside_outages = |share| move |look| if look % 20 == 10 { 0.5 } else { share };
        assert!(judge(false, beside_outages(0.000_01)).iter().all(Option::is_none));
        assert!(judge(true, beside_outages(0.001))[3..].iter().all(|&it| it == Some(None)));
    }

    #[test]
    fn lasting_loss_counts_by_what_its_carrier_cannot_hide_and_long_after_its_end() {
        use LossWait::{Parity, Resend};
        for (share, is_on_quic, wait) in
            [(0.001, false, Resend), (0.01, true, Parity), (0.03, true, Resend)]
        {
            let looks = judge(is_on_quic, |look| if look < 20 { share } else { 0.0 });
            let (named, avoided) = (Some(None), Some(Some(wait)));
            let seen = [2, 3, 10, 11, 600, 698].map(|look| looks[look]);
            assert_eq!(seen, [None, named, named, avoided, avoided, None]);
        }
    }
}
