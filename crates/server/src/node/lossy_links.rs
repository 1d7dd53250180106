//! Which links lose packets, for `onetrip status` and for the placement of leaders and witnesses.
//!
//! Only a sender knows its losses. So a node with a lossy link keeps telling the others, and all
//! hold the same opinion of it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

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
/// From these on, it holds up most writes on TCP, and many on QUIC.
const COSTLY_SHARE_ON_TCP: f64 = 0.000_3;
const COSTLY_SHARE_ON_QUIC: f64 = 0.005;
/// In how many of the last 32 looks it must have lost something. One outage is not enough.
const NAMED_LOOKS: u32 = 4;
const COSTLY_LOOKS: u32 = 12;
/// A link that is avoided carries too little to show its losses, so it is tried again after this.
const AVOIDED_FOR: Duration = Duration::from_secs(600);

/// One direction of a link, as its sender sees it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossyLink {
    pub to: NodeId,
    /// Of its recent packets, or of those that made it be avoided.
    pub lost_per_million: u32,
    pub is_on_quic: bool,
    /// Leaders and witnesses should keep off it.
    pub is_avoided: bool,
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
                links.extend(history.judge(Instant::now(), to, losses, is_measured));
            }
            if !links.is_empty() && server.version.has(Version::V0_6) {
                server.lossy_links.hear(server.id, links.clone());
                server.tell_others(&NodeMessage::LossyLinks(links));
            }
        }
    }
}

#[derive(Default)]
struct History {
    resent_packets: u64,
    /// A bit for each look, which is set if something had been lost since the one before.
    looks: u32,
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
        let Losses { resent_packets, recent_share, is_on_quic, .. } = losses;
        let has_lost = std::mem::replace(&mut self.resent_packets, resent_packets) < resent_packets;
        self.looks = if is_measured { self.looks << 1 | u32::from(has_lost) } else { 0 };
        let costly_share = if is_on_quic { COSTLY_SHARE_ON_QUIC } else { COSTLY_SHARE_ON_TCP };
        let is_avoided = self.looks.count_ones() >= COSTLY_LOOKS && recent_share >= costly_share;
        let lost_per_million = (recent_share * 1e6) as u32;
        let link = LossyLink { to, lost_per_million, is_on_quic, is_avoided };
        if is_avoided {
            self.avoided = Some((now, link));
        }
        let avoided = self.avoided.filter(|&(at, _)| now - at < AVOIDED_FOR).map(|it| it.1);
        let is_named = self.looks.count_ones() >= NAMED_LOOKS && recent_share >= NAMED_SHARE;
        avoided.or(is_named.then_some(link))
    }
}

#[test]
fn a_link_is_avoided_only_for_lasting_loss_that_its_carrier_cannot_hide() {
    // For each look, whether the link was named, and if so whether it was avoided.
    let judge = |recent_share, is_on_quic, lossy_looks: u32| {
        let (mut history, began) = (History::default(), Instant::now());
        Vec::from_iter((1..700).map(|look: u32| {
            let resent_packets = u64::from(look.min(lossy_looks)) * 100;
            let losses = Losses { resent_packets, recent_share, is_on_quic, ..Losses::default() };
            history.judge(began + LOOK_EVERY * look, 1, losses, true).map(|it| it.is_avoided)
        }))
    };
    assert!(judge(0.5, false, 3).iter().all(Option::is_none));
    assert!(judge(0.000_01, false, 999).iter().all(Option::is_none));
    assert!(judge(0.001, true, 999)[3..].iter().all(|&it| it == Some(false)));
    for looks in [judge(0.001, false, 20), judge(0.01, true, 20)] {
        let seen = [2, 3, 10, 11, 600, 698].map(|look| looks[look]);
        assert_eq!(seen, [None, Some(false), Some(false), Some(true), Some(true), None]);
    }
}
