//! Moves the libraries into the shards, one [`Stage`] at a time, while calls go on.
//!
//! Nodes hear of the raised version at different times, so the old key itself says how far the move
//! has got. Any node may take the next step, and several may take it at once. The libraries are the
//! same in both places throughout, so a call may go by either.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use onetrip_commands::Reply;
use onetrip_commands::functions::pasted::{Pasted, Stage};
use onetrip_driver::{Client, Sent};
use onetrip_protocol::version::Version;
use tokio::time::sleep;

use super::{LibrariesCopy, outlast_earlier_calls};
use crate::libraries;
use crate::replies::reply_of;
use crate::shared::Shared;

const POLL: Duration = Duration::from_millis(500);

/// Runs from the gateway's start until it knows that the libraries have moved. A cluster that has
/// never had any is not written to until functions are used.
pub async fn move_once_finalized(gateway: Weak<Shared>) {
    while let Some(shared) = gateway.upgrade().filter(|it| !it.draining.load(Relaxed)) {
        let copies = shared.libraries.clone();
        if shared.client.version().has(Version::V0_7) {
            match fetch(&shared).await.map(|pasted| pasted.was_never_stored()) {
                Ok(true) => {
                    drop(shared);
                    copies.was_fetched.notified().await;
                }
                Ok(false) if finish_move(&shared).await.is_ok() => return,
                _ => {}
            }
        }
        sleep(POLL).await;
    }
}

/// If so, the key says nothing of the libraries, since a restore writes them only to the shards.
pub fn has_nothing_to_move(pasted: &Pasted, client: &Client) -> bool {
    pasted.was_never_stored() && client.version().has(Version::V0_7)
}

/// A new copy for a call. In a finalized cluster without any library, the call need not go by it.
pub async fn fetch_copy(
    shared: Arc<Shared>,
    client: Client,
    sent: Sent,
) -> Result<LibrariesCopy, Reply> {
    let copy = shared.libraries.clone().fetch(client.clone(), sent).await?;
    if !has_nothing_to_move(&copy.pasted, &client) {
        return Ok(copy);
    }
    let advance = shared.client.submit_sent_at(copy.pasted.advance_to(Stage::Moved), sent);
    let advanced = reply_of(advance.await);
    let copy = shared.libraries.clone().fetch(client, sent).await?;
    if copy.pasted.was_never_stored() { Err(advanced) } else { Ok(copy) }
}

/// Call only once the cluster is finalized. The shards' libraries may be changed from then on.
pub async fn finish_move(shared: &Arc<Shared>) -> Result<(), Reply> {
    let (client, copies) = (&shared.client, &shared.libraries);
    while copies.stage() < Stage::Moved {
        let pasted = fetch(shared).await?;
        let next = match pasted.stage {
            Stage::Unmoved if pasted.was_never_stored() => Stage::Moved,
            Stage::Unmoved => Stage::Sealed,
            Stage::Sealed => {
                // The key is still sealed after this read, so no user's change came before it, and
                // one that comes later makes the replacement fail.
                let current = libraries::fetch(client, Sent::own_work()).await?;
                let next = current.libraries.clone().over(pasted.libraries.clone());
                if fetch(shared).await?.stage != Stage::Sealed
                    || next != current.libraries
                        && !libraries::replace(client, Sent::own_work(), &current, &next).await?
                {
                    continue;
                }
                Stage::Copied
            }
            Stage::Copied => {
                outlast_earlier_calls(shared).await;
                Stage::Moved
            }
            Stage::Moved => break,
        };
        let advance = client.submit_sent_at(pasted.advance_to(next), Sent::own_work());
        if let error @ Reply::Error(_) = reply_of(advance.await) {
            return Err(error);
        }
    }
    Ok(())
}

async fn fetch(shared: &Shared) -> Result<Pasted, Reply> {
    let stored = shared.client.submit_sent_at(Pasted::fetch(), Sent::own_work());
    let pasted = Pasted::from_reply(reply_of(stored.await))?;
    shared.libraries.note_stage(pasted.stage);
    Ok(pasted)
}
