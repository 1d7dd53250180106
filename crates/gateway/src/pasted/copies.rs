//! This gateway's copies of the libraries of functions.
//!
//! Invariant: once a change of the libraries has been answered, no call takes effect by an earlier
//! copy. A copy starts calls only for [`COPY_LIFE`] after it was asked for, and is *in use* until
//! they have their outcomes. Their deadlines lie within the copy's [reach](LibrariesCopies::reach).
//! A change is answered once no node uses an earlier copy, or else after that time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use onetrip_commands::Reply;
use onetrip_commands::functions::pasted::{Pasted, Stage};
use onetrip_driver::{Client, Sent, Uptime, outlast};
use onetrip_pacing::time_awake;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::libraries::{self, Edit};
use crate::replies::reply_of;
use crate::shared::Shared;

pub const COPY_LIFE: Duration = Duration::from_secs(2);
/// A call may lose this much of its timeout, and no more than a third. With the default timeout, a
/// change is then answered in time though it has to outlast a silent node's calls.
const LONGEST_CUT: Duration = Duration::from_millis(3_300);
const POLL: Duration = Duration::from_millis(100);

/// One node's copies of the libraries of functions.
pub struct LibrariesCopies {
    started: Uptime,
    /// The node has begun its cluster, and so has had no earlier run.
    is_first_run: AtomicBool,
    /// The latest that it has seen.
    stage: Mutex<Stage>,
    pub(super) was_fetched: Notify,
    newest: Mutex<Option<Fetched>>,
    /// When each was asked for that may still be in use, or on its way.
    asked: Mutex<Vec<(Uptime, Weak<Duration>)>>,
    /// No node uses a copy from before this [`time_awake`]. Whoever holds it asks the nodes.
    unused_before: tokio::sync::Mutex<Duration>,
}

#[derive(Clone)]
pub struct LibrariesCopy {
    pub pasted: Arc<Pasted>,
    /// The copy is in use for as long as any clone of this is kept. It says how long after the
    /// node's start the copy's reach ends.
    pub in_use: Arc<Duration>,
}

struct Fetched {
    copy: LibrariesCopy,
    asked_at: Uptime,
    is_being_renewed: bool,
}

impl Default for LibrariesCopies {
    fn default() -> LibrariesCopies {
        LibrariesCopies {
            started: Uptime::now(),
            is_first_run: AtomicBool::new(false),
            stage: Mutex::default(),
            was_fetched: Notify::new(),
            newest: Mutex::default(),
            unused_before: tokio::sync::Mutex::default(),
            asked: Mutex::default(),
        }
    }
}

impl LibrariesCopies {
    pub(crate) fn stage(&self) -> Stage {
        *self.stage.lock()
    }

    pub(crate) fn note_stage(&self, seen: Stage) {
        let mut stage = self.stage.lock();
        *stage = seen.max(*stage);
    }

    /// While calls are made, it is renewed in time.
    pub(crate) fn current(self: &Arc<Self>, client: &Client) -> Option<LibrariesCopy> {
        let mut fetched = self.newest.lock();
        let fetched = fetched.as_mut().filter(|it| it.asked_at.elapsed() < COPY_LIFE)?;
        if fetched.asked_at.elapsed() > COPY_LIFE / 2
            && !std::mem::replace(&mut fetched.is_being_renewed, true)
        {
            tokio::spawn(self.clone().fetch(client.clone(), Sent::own_work()));
        }
        Some(fetched.copy.clone())
    }

    pub(crate) async fn fetch(
        self: Arc<Self>,
        client: Client,
        sent: Sent,
    ) -> Result<LibrariesCopy, Reply> {
        let asked_at = Uptime::now();
        let reach = LibrariesCopies::reach(client.request_timeout());
        let in_use = Arc::new(asked_at - self.started + reach);
        self.asked.lock().retain(|(_, in_use)| in_use.strong_count() > 0);
        self.asked.lock().push((asked_at, Arc::downgrade(&in_use)));
        let stored = reply_of(client.submit_sent_at(Pasted::fetch(), sent).await);
        let copy = LibrariesCopy { pasted: Arc::new(Pasted::from_reply(stored)?), in_use };
        self.note_stage(copy.pasted.stage);
        self.was_fetched.notify_one();
        let fetched = Fetched { copy: copy.clone(), asked_at, is_being_renewed: false };
        *self.newest.lock() = Some(fetched);
        Ok(copy)
    }

    /// For how long after a copy was asked for its calls may take effect.
    pub fn reach(request_timeout: Duration) -> Duration {
        COPY_LIFE + request_timeout - LONGEST_CUT.min(request_timeout / 3)
    }

    /// The latest deadline that a call by this copy may have.
    pub(crate) fn latest_deadline(&self, in_use: &Duration) -> Uptime {
        self.started + *in_use
    }

    /// Call this if the node takes part in creating its cluster.
    pub fn note_first_run(&self) {
        self.is_first_run.store(true, Relaxed);
    }

    /// Whether a call may still run by a copy that was asked for so long ago. A node knows nothing
    /// of its last run's calls, so those count for their whole `reach`.
    pub fn uses_one_older_than(&self, age: Duration, reach: Duration) -> bool {
        self.newest.lock().take_if(|it| it.asked_at.elapsed() >= COPY_LIFE);
        let is_such =
            |(at, in_use): &(Uptime, Weak<_>)| at.elapsed() >= age && in_use.strong_count() > 0;
        self.started.elapsed() < reach + margin(reach) && !self.is_first_run.load(Relaxed)
            || self.asked.lock().iter().any(is_such)
    }
}

/// Returns once no node starts a call with code from before this time, which it uses for `life`.
pub async fn outlast_old_code(changed_at: Uptime, life: Duration) {
    outlast((life + margin(life)).saturating_sub(changed_at.elapsed())).await;
}

/// For clocks that run at different rates.
fn margin(time: Duration) -> Duration {
    time / 100
}

/// Returns once no call can take effect by the libraries as they were before now.
pub async fn outlast_earlier_calls(shared: &Shared) {
    let began = time_awake();
    let until_none_is_in_use = async {
        outlast_old_code(Uptime::now(), COPY_LIFE).await;
        let mut unused_before = shared.libraries.unused_before.lock().await;
        // This covers all the others who have come so far, and so they need not ask.
        let cutoff = began.max(time_awake().saturating_sub(COPY_LIFE));
        let age = |waited| waited - margin(waited);
        while *unused_before < began {
            match shared.admin.may_use_libraries_older_than(age(time_awake() - cutoff)).await {
                true => sleep(POLL).await,
                false => *unused_before = cutoff,
            }
        }
    };
    let outlast_reach = || {
        let longest = LibrariesCopies::reach(shared.admin.longest_request_timeout());
        outlast((began + longest + margin(longest)).saturating_sub(time_awake()))
    };
    let until_all_are_overdue = async {
        outlast_reach().await;
        // Another node may have heard of a longer timeout before this one did.
        outlast_reach().await;
    };
    tokio::select! {
        () = until_none_is_in_use => {}
        () = until_all_are_overdue => {}
    }
}

/// Applies `edit` to the cluster's libraries, and gives its result. That must wait for
/// [`outlast_earlier_calls`] even if it is a refusal, which may tell of another change.
pub async fn change(
    shared: &Arc<Shared>,
    client: &Client,
    sent: Sent,
    edit: &Edit,
) -> Result<Result<(), Reply>, Reply> {
    let began = Uptime::now();
    while began.elapsed() < client.request_timeout() / 2 {
        let before = Pasted::from_reply(reply_of(client.submit(Pasted::fetch()).await))?;
        // This node has yet to hear that the upgrade is finalized.
        if before.stage > Stage::Unmoved {
            super::finish_move(shared).await.map_err(libraries::unchanged)?;
            return libraries::change(shared, client, sent, edit).await.map(Ok);
        }
        let mut after = before.libraries.clone();
        if let refusal @ Err(_) = edit(&mut after) {
            return Ok(refusal);
        }
        let stored = match after == before.libraries {
            true => Reply::OK,
            false => reply_of(client.submit_sent_at(before.store(&after)?, sent).await),
        };
        if stored.is_error() {
            return Err(stored);
        } else if stored == Reply::OK {
            return Ok(Ok(()));
        }
    }
    Err(Reply::error("TRYAGAIN too many others are changing the libraries"))
}
