//! Both ends of a leader's [inquiry](onetrip_commands::inquiries) into the elements that are out.

use std::collections::HashMap;
use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::Key;
use onetrip_commands::custody::Custody;
use onetrip_commands::inquiries::{Doubt, Inquiry};
use onetrip_driver::Uptime;
use onetrip_protocol::ids::NodeId;
use onetrip_protocol::version::Version;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::insisting::redeem;
use super::waiters::{RETRY_AFTER, Waiters};
use crate::line::Line;
use crate::message::{Answer, Message};
use crate::node::Node;

/// After how long an inquiry is late, and how long its answer is kept.
const INQUIRY_LASTS: Duration = Duration::from_secs(3);
/// How long a [`Message::Returning`] is in force.
const NOTICE_LASTS: Duration = Duration::from_secs(1);
/// A GIVEUP takes two writes, unless it is stuck behind one that waits for it.
const RETURN_IS_LATE_AFTER: Duration = Duration::from_millis(1500);

/// A pop's keys, and a time after which it may have taken from them.
type Owed = (Arc<[Key]>, Uptime);

/// This node's pops that may have taken elements, by their serial numbers.
#[derive(Default)]
pub struct Debts(Mutex<HashMap<u64, Owed>>);

/// One pop's entry in [`Debts`], which goes with it.
pub(super) struct Debt {
    debts: Arc<Debts>,
    serial: u64,
    keys: Arc<[Key]>,
}

impl Debts {
    pub(super) fn entry(self: &Arc<Self>, serial: u64, keys: &[Key]) -> Debt {
        Debt { debts: self.clone(), serial, keys: keys.into() }
    }

    /// Answers a [`Message::Settle`].
    pub(crate) async fn answer(self: Arc<Self>, line: Arc<Line>, number: u64, key: Key) {
        let asked = Uptime::now();
        // A receipt knows only its pop's tag.
        let is_meant = |it: &Key| *it == key || key.is_token() && it.tag() == key.tag();
        let is_owed = |(keys, after): &Owed| *after <= asked && keys.iter().any(is_meant);
        while self.0.lock().values().any(is_owed) {
            if asked.elapsed() >= INQUIRY_LASTS {
                return line.send(&Message::Answer(number, Answer::Elsewhere(None)));
            }
            sleep(RETRY_AFTER).await;
        }
        line.send(&Message::Answer(number, Answer::Clear));
    }
}

impl Debt {
    /// Says after what time the pop may have taken something, or that it has taken nothing.
    pub fn set(&self, taken_after: Option<Uptime>) {
        let debts = &mut *self.debts.0.lock();
        _ = match taken_after {
            Some(after) => debts.insert(self.serial, (self.keys.clone(), after)),
            None => debts.remove(&self.serial),
        };
    }
}

impl Drop for Debt {
    fn drop(&mut self) {
        self.set(None);
    }
}

impl Waiters {
    /// Keeps the keys from getting another type while it is polled. No inquiry would find a GIVEUP,
    /// which may come through any node, and after that has answered.
    pub(super) async fn announce_return(&self, keys: &[Key]) -> Infallible {
        let (client, began) = (&self.node.client, Uptime::now());
        while client.version().has(Version::V0_7) {
            let (map, is_late) = (client.map(), began.elapsed() >= RETURN_IS_LATE_AFTER);
            for key in keys {
                let shard = key.shard(map.shards());
                let mut nodes = map.owners(shard).to_vec();
                // While a shard moves, the map may not name its leader.
                let leader = *self.leaders[usize::from(shard)].borrow();
                nodes.extend((!nodes.contains(&leader)).then_some(leader));
                for line in nodes.into_iter().map(|node| self.node.line_to(node)) {
                    if !line.is_congested() {
                        line.send(&Message::Returning(key.clone(), is_late));
                    }
                }
            }
            sleep(NOTICE_LASTS / 4).await;
        }
        pending().await
    }

    pub(crate) fn handle_returning(&self, key: Key, is_late: bool) {
        let (node, doubt) =
            (self.node.clone(), if is_late { Doubt::Lasting } else { Doubt::Brief });
        node.host.awaited().inquiries.begin_return(key.clone(), doubt);
        tokio::spawn(async move {
            sleep(NOTICE_LASTS).await;
            node.host.awaited().inquiries.end_return(key, doubt);
        });
    }
}

/// Puts the questions of this node's leaders to the borrowers.
pub async fn keep_inquiring(node: Arc<Node>) {
    loop {
        let inquiry = poll_fn(|cx| node.host.awaited().inquiries.poll_next(cx)).await;
        tokio::spawn(inquire(node.clone(), inquiry));
    }
}

async fn inquire(node: Arc<Node>, inquiry: Inquiry) {
    let inquiries = &node.host.awaited().inquiries;
    let is_repaid = match Custody::of(&inquiry.key) {
        Some(Custody::Deposit) => redeem(&node, &inquiry.key).await,
        _ => ask_borrowers(&node, &inquiry).await,
    };
    if is_repaid {
        inquiries.note_repaid(&inquiry)
    } else {
        inquiries.note_late(&inquiry)
    }
    sleep(INQUIRY_LASTS).await;
    inquiries.close(&inquiry);
}

/// Returns whether all have said in good time that they have nothing out.
async fn ask_borrowers(node: &Arc<Node>, inquiry: &Inquiry) -> bool {
    let (map, mut answers) = (node.client.map(), JoinSet::new());
    for peer in map.present().filter(|peer| inquiry.concerns(peer.id)) {
        answers.spawn(wait_until_settled(node.clone(), peer.id, inquiry.key.clone()));
    }
    let mut answers = pin!(answers.join_all());
    if timeout(INQUIRY_LASTS, &mut answers).await.is_ok() {
        return true;
    }
    node.host.awaited().inquiries.note_late(inquiry);
    timeout(2 * INQUIRY_LASTS, answers).await.is_ok()
}

async fn wait_until_settled(node: Arc<Node>, peer: NodeId, key: Key) {
    while !is_settled(&node, peer, key.clone()).await {
        sleep(RETRY_AFTER).await;
    }
}

async fn is_settled(node: &Node, peer: NodeId, key: Key) -> bool {
    let line = node.line_to(peer);
    line.wait_for_room().await;
    matches!(line.request(|number| Message::Settle(number, key)).next().await, Some(Answer::Clear))
}
