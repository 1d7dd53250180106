//! This gateway's copy of the libraries of functions.
//!
//! Invariant: once a change of the libraries has been answered, no gateway starts a call by an
//! earlier copy. A copy is used only for [`COPY_LIFE`] after it was asked for, and a change is
//! answered only when that long has passed.

use std::sync::Arc;
use std::time::Duration;

use onetrip_commands::Reply;
use onetrip_commands::functions::Libraries;
use onetrip_driver::{Client, Sent, Uptime};
use parking_lot::Mutex;

use crate::replies::reply_of;

const COPY_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct LibrariesCopy(Mutex<Option<Fetched>>);

struct Fetched {
    libraries: Arc<Libraries>,
    asked_at: Uptime,
    is_being_renewed: bool,
}

impl LibrariesCopy {
    /// While it is in use, it is renewed in time.
    pub fn current(self: &Arc<Self>, client: &Client) -> Option<Arc<Libraries>> {
        let mut fetched = self.0.lock();
        let fetched = fetched.as_mut().filter(|it| it.asked_at.elapsed() < COPY_LIFE)?;
        if fetched.asked_at.elapsed() > COPY_LIFE / 2
            && !std::mem::replace(&mut fetched.is_being_renewed, true)
        {
            tokio::spawn(self.clone().fetch(client.clone()));
        }
        Some(fetched.libraries.clone())
    }

    pub async fn fetch(self: Arc<Self>, client: Client) -> Result<Arc<Libraries>, Reply> {
        let asked_at = Uptime::now();
        let libraries =
            Arc::new(Libraries::from_reply(reply_of(client.submit(Libraries::fetch()).await))?);
        *self.0.lock() =
            Some(Fetched { libraries: libraries.clone(), asked_at, is_being_renewed: false });
        Ok(libraries)
    }
}

/// Applies `edit` to the cluster's libraries.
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
            // Even if nothing has changed, since this may repeat a change that was made just now.
            // The margin is for clocks that run at different rates.
            onetrip_driver::outlast(COPY_LIFE + COPY_LIFE / 20).await;
            return Ok(());
        }
    }
    Err(Reply::error("TRYAGAIN too many others are changing the libraries"))
}
