//! Reading and changing the [libraries of functions](onetrip_commands::functions).

use onetrip_commands::Reply;
use onetrip_commands::functions::{Current, Libraries};
use onetrip_driver::{Client, Sent};

use crate::replies::{invites_repeat, reply_of};
use crate::shared::Shared;

/// So much of a change's offers is under way at a time.
const OFFERED_BYTES: usize = 16 << 20;

/// Changes the libraries, or says why not.
pub type Edit = Box<dyn Fn(&mut Libraries) -> Result<(), Reply> + Send + Sync>;

/// The cluster's libraries at one instant.
pub async fn fetch(client: &Client, sent: Sent) -> Result<Current, Reply> {
    Current::from_reply(reply_of(client.submit_sent_at(Current::fetch(), sent).await))
}

/// Applies `edit` at one instant in all shards. If that changes nothing, it only reads.
pub async fn change(
    shared: &Shared,
    client: &Client,
    sent: Sent,
    edit: &Edit,
) -> Result<(), Reply> {
    loop {
        client.check_deadline(sent)?;
        let current = fetch(client, sent).await.map_err(unchanged)?;
        let mut next = current.libraries.clone();
        edit(&mut next)?;
        if next == current.libraries {
            return Ok(());
        }
        next.check_size_in_place_of(&current.libraries)?;
        // Only one change of an edition can win, and each would lock every shard. Those that have
        // waited read again side by side, since a fleet that starts loads the same library.
        let Ok(_turn) = shared.change_of_libraries.try_lock() else {
            drop(shared.change_of_libraries.lock().await);
            continue;
        };
        if replace(client, sent, &current, &next).await? {
            return Ok(());
        }
    }
}

/// False if another change has come first.
pub async fn replace(
    client: &Client,
    sent: Sent,
    current: &Current,
    next: &Libraries,
) -> Result<bool, Reply> {
    let change = current.replacement(next, client.map().shards(), rand::random());
    // A shard that does not serve ends the change here, before it has locked any other.
    for offers in change.offers.chunks(OFFERED_BYTES.div_ceil(change.offers[0].program.len())) {
        for answer in
            Vec::from_iter(offers.iter().map(|it| client.submit_sent_at(it.clone(), sent)))
        {
            if let error @ Reply::Error(_) = reply_of(answer.await) {
                return Err(unchanged(error));
            }
        }
    }
    match reply_of(client.submit_sent_at(change.switch, sent).await) {
        error @ Reply::Error(_) => Err(error),
        reply => Ok(reply == Reply::OK),
    }
}

/// For the failure of a step before the switch, which no call can see whatever became of it.
pub fn unchanged(failure: Reply) -> Reply {
    match &failure {
        Reply::Error(text) if invites_repeat(&failure) => {
            Reply::error(format!("TRYAGAIN {}", text.split_once(' ').unwrap_or_default().1))
        }
        _ => failure,
    }
}
