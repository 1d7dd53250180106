//! Both ends of a leader's [inquiry](onetrip_commands::inquiries) into the elements that are out.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::Key;
use onetrip_commands::inquiries::Inquiry;
use onetrip_driver::Uptime;
use onetrip_protocol::ids::NodeId;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::waiters::RETRY_AFTER;
use crate::line::Line;
use crate::message::{Answer, Message};
use crate::node::Node;

/// How long an inquiry goes on, and how long its answer is then kept.
const INQUIRY_LASTS: Duration = Duration::from_secs(3);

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
        let is_owed = |(keys, after): &Owed| *after <= asked && keys.contains(&key);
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

/// Puts the questions of this node's leaders to the borrowers.
pub async fn keep_inquiring(node: Arc<Node>) {
    loop {
        let inquiry = poll_fn(|cx| node.host.awaited().inquiries.poll_next(cx)).await;
        tokio::spawn(inquire(node.clone(), inquiry));
    }
}

async fn inquire(node: Arc<Node>, inquiry: Inquiry) {
    let (map, mut answers) = (node.client.map(), JoinSet::new());
    for peer in map.present().filter(|peer| inquiry.concerns(peer.id)) {
        answers.spawn(is_settled(node.clone(), peer.id, inquiry.key.clone()));
    }
    let inquiries = &node.host.awaited().inquiries;
    if timeout(2 * INQUIRY_LASTS, answers.join_all()).await.is_ok_and(|it| !it.contains(&false)) {
        inquiries.note_repaid(&inquiry);
        sleep(INQUIRY_LASTS).await;
    }
    inquiries.close(&inquiry);
}

async fn is_settled(node: Arc<Node>, peer: NodeId, key: Key) -> bool {
    let line = node.line_to(peer);
    line.wait_for_room().await;
    matches!(line.request(|number| Message::Settle(number, key)).next().await, Some(Answer::Clear))
}
