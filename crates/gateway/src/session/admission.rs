//! Keeps commands from starting, and data from leaving, under a password that has been revoked or
//! may have been.

use std::pin::Pin;
use std::sync::Arc;
use std::task::Context;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Reply, is_option};
use onetrip_driver::Uptime;
use onetrip_transport::BoxFuture;
use tokio::time::{Sleep, sleep, timeout};

use super::state::{Handled, Session};
use super::verbs::{InBlock, Verb};
use crate::shared::Shared;

pub(super) const OUT_OF_TOUCH: &str = "this node has not heard from a majority of regions lately";

/// A node that has just started, or woken, has its [lease](crate::lease) within a few round trips.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

fn patience(shared: &Shared) -> Duration {
    LONGEST_WAIT.min(shared.client.request_timeout() / 2)
}

/// It may end without the lease.
pub(super) async fn wait_for_lease(shared: Arc<Shared>) {
    _ = timeout(patience(&shared), shared.lease.wait()).await;
}

/// What wakes a connection whose data is held back.
pub(super) struct Lapse {
    renewal: BoxFuture<()>,
    patience: Pin<Box<Sleep>>,
}

/// What a command does on a node that has no lease.
#[derive(PartialEq)]
enum Need {
    /// It touches no data, and may be how the operator finds out what is wrong.
    Nothing,
    /// It waits, and then goes on. Whatever it submits is refused.
    Wait,
    /// It waits, and is then refused, since it reaches data in other ways than by submitting.
    Lease,
}

impl Need {
    fn of(words: &[Bytes], may_repair: bool) -> Need {
        let is = |name| words.get(1).is_some_and(|word| is_option(word, name));
        match Verb::named(&words[0]) {
            // Once a majority is lost for good, only the feed has the writes since the last backup.
            Some(Verb::Feed) if may_repair && is("read") => Need::Wait,
            None | Some(Verb::Auth | Verb::Hello) => Need::Wait,
            Some(Verb::Onetrip) if is("status") || is("bootstrap") => Need::Nothing,
            Some(Verb::Onetrip) if may_repair && is("trust-disks") => Need::Nothing,
            Some(verb) => match verb.about().in_block {
                InBlock::Queued => Need::Nothing,
                InBlock::Immediate => Need::Wait,
                InBlock::Refused => Need::Lease,
            },
        }
    }
}

fn is_login_or_status(words: &[Bytes]) -> bool {
    match Verb::named(&words[0]) {
        Some(Verb::Onetrip) => words.get(1).is_some_and(|word| is_option(word, "status")),
        verb => matches!(verb, Some(Verb::Auth | Verb::Hello)),
    }
}

impl Session {
    /// Runs a command that has been read, unless the connection has lost its right to.
    pub(super) fn admit(&mut self, words: Vec<Bytes>) -> Handled {
        // In this order: the node takes up new users before it renews its lease.
        self.has_lease = self.shared.lease.holds_at(self.now);
        if self.is_revoked() {
            // Nor may this command set off what a batch has gathered.
            (self.closing, self.has_lease) = (true, false);
            return Ok(());
        }
        self.is_changing_users = false;
        if self.has_lease {
            self.has_waited_for_lease = false;
            if self.login.as_ref().is_some_and(|login| login.is_for_repairs()) {
                self.has_lease = false;
                if !is_login_or_status(&words) {
                    return Err(Reply::error(
                        "NOPERM a majority answers this node, so log in as a user of the cluster",
                    ));
                }
            }
            if self.shared.admin.is_unused() {
                return self.dispatch_before_first_write(words);
            }
            return self.dispatch(words);
        }
        let may_repair = self.login.as_ref().is_some_and(|it| !it.has_clusters_password());
        let need = Need::of(&words, may_repair);
        // Only one command waits, or a pipeline would take the sum of their waits.
        if need != Need::Nothing && !std::mem::replace(&mut self.has_waited_for_lease, true) {
            let wait = wait_for_lease(self.shared.clone());
            return self.after(wait, |session, ()| session.admit(words));
        }
        if need == Need::Lease && self.is_logged_in() {
            // Libraries subscribe again only on a new connection.
            let verb = Verb::named(&words[0]);
            self.closing |=
                matches!(verb, Some(Verb::Subscribe | Verb::PSubscribe | Verb::SSubscribe));
            return Err(Reply::error(format!("TRYAGAIN {OUT_OF_TOUCH}")));
        }
        self.dispatch(words)
    }

    /// Also after a CLIENT KILL.
    pub fn is_revoked(&self) -> bool {
        self.card.is_killed() || self.login.as_ref().is_some_and(|login| login.is_revoked())
    }

    /// Whether data that is at hand may be given to the client.
    pub(super) fn may_get_data(&self) -> bool {
        self.has_right_at(Uptime::now())
    }

    /// Whether its password is known not to have been revoked by then. A command that has waited
    /// must ask again before it starts.
    pub(super) fn has_right_at(&self, now: Uptime) -> bool {
        self.shared.lease.holds_at(now) && !self.is_revoked()
    }

    pub(super) fn check_may_get_data(&self) -> Result<(), Reply> {
        let refusal = || Reply::error(format!("TRYAGAIN {OUT_OF_TOUCH}"));
        self.may_get_data().then_some(()).ok_or_else(refusal)
    }

    /// As [`Session::answer_in_turn`], for a reply that shows keys, and may have taken long.
    pub(super) fn answer_with_keys(
        &mut self,
        work: impl Future<Output = Result<Reply, Reply>> + Send + 'static,
    ) -> Handled {
        self.in_turn(work, |session, reply| {
            session.check_may_get_data()?;
            session.answer(reply)
        })
    }

    /// Has the connection woken when the lease is renewed. False once no reply should wait longer.
    pub(super) fn await_lease(&mut self, cx: &mut Context) -> bool {
        let lapse = self.lapse.get_or_insert_with(|| {
            let (shared, patience) = (self.shared.clone(), Box::pin(sleep(patience(&self.shared))));
            Box::new(Lapse {
                renewal: Box::pin(async move { shared.lease.wait().await }),
                patience,
            })
        });
        if lapse.renewal.as_mut().poll(cx).is_pending() {
            return lapse.patience.as_mut().poll(cx).is_pending();
        }
        self.lapse = None;
        cx.waker().wake_by_ref();
        true
    }

    /// Takes no more commands or messages. True if the connection must first be given the reply to
    /// a change of users that has begun, since an admin who changes their own password needs to
    /// hear that it worked.
    pub fn end_as_revoked(&mut self) -> bool {
        (self.closing, self.subscriber, self.caching) = (true, None, None);
        let has_begun = self.suspended.as_ref().is_none_or(|it| !it.behind_earlier);
        self.is_changing_users && has_begun && self.is_waiting()
    }
}
