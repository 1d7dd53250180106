//! This gateway's copies of the libraries of functions.
//!
//! Invariant: once a change of the libraries has been answered, no call takes effect by an earlier
//! copy. A copy starts calls only for [`COPY_LIFE`] after it was asked for, and is *in use* until
//! they have their outcomes. A change is answered once no node uses an earlier copy, or else once
//! all such calls are past their deadlines.

use std::sync::{Arc, Weak};
use std::time::Duration;

use onetrip_commands::Reply;
use onetrip_commands::functions::Libraries;
use onetrip_driver::{Client, Sent, Uptime, outlast};
use onetrip_pacing::time_awake;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::replies::reply_of;
use crate::shared::Shared;

const COPY_LIFE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(100);

/// One node's copies of the libraries of functions.
pub struct LibrariesCopies {
    started: Uptime,
    newest: Mutex<Option<Fetched>>,
    /// When each was asked for that may still be in use, or on its way.
    asked: Mutex<Vec<(Uptime, Weak<()>)>>,
}

#[derive(Clone)]
pub struct LibrariesCopy {
    pub libraries: Arc<Libraries>,
    /// The copy is in use for as long as any clone of this is kept.
    pub in_use: Arc<()>,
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
            newest: Mutex::default(),
            asked: Mutex::default(),
        }
    }
}

impl LibrariesCopies {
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
        let (asked_at, in_use) = (Uptime::now(), Arc::new(()));
        self.asked.lock().retain(|(_, in_use)| in_use.strong_count() > 0);
        self.asked.lock().push((asked_at, Arc::downgrade(&in_use)));
        let stored = reply_of(client.submit_sent_at(Libraries::fetch(), sent).await);
        let copy = LibrariesCopy { libraries: Arc::new(Libraries::from_reply(stored)?), in_use };
        let fetched = Fetched { copy: copy.clone(), asked_at, is_being_renewed: false };
        *self.newest.lock() = Some(fetched);
        Ok(copy)
    }

    /// For how long after a copy was asked for its calls may take effect.
    pub fn reach(client: &Client) -> Duration {
        COPY_LIFE + client.request_timeout()
    }

    /// Whether a call may still run by a copy that was asked for so long ago. A node that has
    /// started since then knows nothing of its last run's calls.
    pub fn uses_one_older_than(&self, age: Duration) -> bool {
        self.newest.lock().take_if(|it| it.asked_at.elapsed() >= COPY_LIFE);
        let is_such =
            |(at, in_use): &(Uptime, Weak<()>)| at.elapsed() >= age && in_use.strong_count() > 0;
        self.started.elapsed() < age || self.asked.lock().iter().any(is_such)
    }
}

/// Returns once no node starts a call by a copy from before this time.
pub async fn outlast_earlier_copies(changed_at: Uptime) {
    outlast((COPY_LIFE + margin(COPY_LIFE)).saturating_sub(changed_at.elapsed())).await;
}

/// For clocks that run at different rates.
fn margin(time: Duration) -> Duration {
    time / 20
}

/// Returns once no call can take effect by the libraries as they were before now.
pub async fn outlast_earlier_calls(shared: &Shared) {
    let began = time_awake();
    let until_none_is_in_use = async {
        outlast_earlier_copies(Uptime::now()).await;
        let age = |waited| waited - margin(waited);
        while shared.admin.may_use_libraries_older_than(age(time_awake() - began)).await {
            sleep(POLL).await;
        }
    };
    let longest = LibrariesCopies::reach(&shared.client);
    tokio::select! {
        () = until_none_is_in_use => {}
        () = outlast(longest + margin(longest)) => {}
    }
}

/// Applies `edit` to the cluster's libraries. Its answer must wait for [`outlast_earlier_calls`].
pub async fn change(
    client: &Client,
    sent: Sent,
    edit: impl Fn(&mut Libraries) -> Result<(), Reply>,
) -> Result<(), Reply> {
    let began = Uptime::now();
    while began.elapsed() < client.request_timeout() / 2 {
        let fetched = reply_of(client.submit(Libraries::fetch()).await);
        let before = Libraries::from_reply(fetched.clone())?;
        let mut after = before.clone();
        edit(&mut after)?;
        let stored = match after == before {
            true => Reply::OK,
            false => reply_of(client.submit_sent_at(after.store(&fetched)?, sent).await),
        };
        if stored.is_error() {
            return Err(stored);
        } else if stored == Reply::OK {
            return Ok(());
        }
    }
    Err(Reply::error("TRYAGAIN too many others are changing the libraries"))
}
