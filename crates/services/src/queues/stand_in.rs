//! Holds a pop's places in line from its `still waiting` until its repeat has joined.
//!
//! A stand-in accepts no offer, so it takes nothing. When it leaves, the repeat gets the offer.

use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::Key;
use onetrip_protocol::version::Version;
use tokio::sync::oneshot;
use tokio::time::{Sleep, sleep, timeout};

use super::waiters::Call;
use crate::message::{Message, Wait};

/// A repeat may go to another node, or never come.
const LONGEST_STAY: Duration = Duration::from_secs(1);
/// A pop's places are taken by tasks of their own.
const TIME_TO_JOIN: Duration = Duration::from_millis(10);

/// It leaves when this is dropped.
pub(super) type StandIn = oneshot::Sender<()>;

impl Call {
    fn token_key(&self) -> &Key {
        self.attempt.keys.last().expect("a try has a token")
    }

    /// The one that an earlier send has left at this node.
    pub(super) fn take_stand_in(&self) -> Option<StandIn> {
        self.waiters.stand_ins.lock().remove(self.token_key())
    }

    /// Poll it while the pop is in line. It dismisses the `earlier` stand-in, and ends once it is
    /// time to repeat and another is in place.
    pub(super) fn until_relieved(
        &self,
        earlier: Option<StandIn>,
        time_to_repeat: Sleep,
    ) -> impl Future<Output = ()> + use<> {
        let is_needed =
            self.request.batch_age.is_some() && self.client().version().has(Version::V0_5);
        let waits = is_needed.then(|| {
            let attempt = Arc::new(self.attempt.clone());
            let wait = |source| Wait { source, since: self.since, attempt: attempt.clone() };
            Vec::from_iter(self.request.pop.sources().map(wait))
        });
        let (waiters, token) = (self.waiters.clone(), self.token_key().clone());
        async move {
            if let Some(_earlier) = earlier {
                sleep(TIME_TO_JOIN).await;
            }
            time_to_repeat.await;
            let Some(waits) = waits else { return };
            let ((stand_in, dismissal), (joined, has_joined)) =
                (oneshot::channel(), oneshot::channel());
            waiters.stand_ins.lock().insert(token.clone(), stand_in);
            tokio::spawn(async move {
                let leaders =
                    waits.iter().map(|it| waiters.leader_of(waiters.shard_of(&it.source)));
                let lines = Vec::from_iter(leaders.map(|leader| waiters.node.line_to(leader)));
                let mut places = Vec::new();
                for (line, wait) in lines.iter().zip(waits) {
                    places.push(line.request(|number| Message::Join(number, wait)));
                }
                _ = joined.send(());
                _ = timeout(LONGEST_STAY, dismissal).await;
                drop(places);
                waiters.stand_ins.lock().remove(&token);
            });
            _ = has_joined.await;
        }
    }
}
