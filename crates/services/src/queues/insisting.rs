//! Repeats the writes by which a pop learns what it has taken, and puts that back.
//!
//! A node that has been removed reaches no shard, and may wake with such writes still to make. So
//! its peers run them for it. That is all that its lines are good for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use onetrip_commands::{Command, Key, Reply, blocking, custody};
use onetrip_driver::{Sent, Uptime};
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::waiters::{PERSISTENCE, RETRY_AFTER, final_reply};
use crate::line::Line;
use crate::message::{Answer, Message};
use crate::node::Node;

const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(1);

/// Repeats a write that is right however late it runs, and whose token outlasts `until`.
pub async fn insist(node: &Node, command: Command, until: Uptime) -> Option<Bytes> {
    let by_itself = async {
        let mut pause = RETRY_AFTER;
        loop {
            let sent = Some(Sent::own_work()).filter(|now| now.time() < until)?;
            if let Some(reply) = submit(node, command.clone(), sent).await {
                return Some(reply);
            }
            sleep(pause).await;
            pause = LONGEST_RETRY_AFTER.min(2 * pause);
        }
    };
    tokio::select! {
        biased;
        reply = by_itself => reply,
        Some(reply) = relay_if_removed(node, &command, until) => Some(reply),
    }
}

/// For a pop that this node has run for the waiter at the other end of `line`, which began at
/// `since`. That one's node may stay out of reach for longer than the token is kept.
pub async fn leave_receipt(
    node: &Node,
    line: &Line,
    (attempt, since): (&Command, (u64, u64)),
    reply: &Bytes,
) {
    if !line.is_all_received().await {
        let receipt = custody::receipt(attempt, line.peer, since, &Reply::decode(reply));
        insist(node, receipt, Uptime::now() + PERSISTENCE).await;
    }
}

pub fn unless_error(reply: Bytes) -> Result<Bytes, Reply> {
    Some(Reply::decode(&reply)).filter(Reply::is_error).map_or(Ok(reply), Err)
}

/// Has the parts of a put-back `run` in turn. Gives those for which the key has no room.
pub async fn put_back<F: Future<Output = Result<Bytes, Reply>>>(
    parts: &[Command],
    run: impl Fn(Command) -> F,
) -> Result<&[Command], Reply> {
    for (done, part) in parts.iter().enumerate() {
        if run(part.clone()).await? == blocking::OCCUPIED.encode() {
            return Ok(&parts[done..]);
        }
    }
    Ok(&[])
}

/// Tries once to put a deposit back. Returns whether nothing of it is left.
pub async fn redeem(node: &Node, deposit: &Key) -> bool {
    let run = |command| async move {
        unless_error(submit(node, command, Sent::own_work()).await.ok_or(Reply::Nil)?)
    };
    let found = final_reply(node.client.submit(custody::fetch(deposit)).await);
    let Some(parts) = found.as_ref().and_then(custody::deposited) else { return false };
    put_back(&parts, run).await.is_ok_and(<[_]>::is_empty)
}

async fn submit(node: &Node, command: Command, sent: Sent) -> Option<Bytes> {
    final_reply(node.client.submit_despite_full_disks(command, sent).await)
}

async fn relay_if_removed(node: &Node, command: &Command, until: Uptime) -> Option<Bytes> {
    loop {
        sleep(if node.is_removed.load(Relaxed) { RETRY_AFTER } else { LONGEST_RETRY_AFTER }).await;
        let map = Some(node.client.map()).filter(|_| Uptime::now() < until)?;
        let peers = map.present().filter(|peer| peer.id != node.identity.node);
        // Dialing is also how it learns of its removal.
        let line = node.line_to(peers.choose(&mut rand::rng())?.id);
        if node.is_removed.load(Relaxed) {
            line.wait_for_room().await;
            let mut asked = line.request(|number| Message::Relay(number, command.clone()));
            if let Some(Answer::Served(reply)) = asked.next().await {
                return Some(reply);
            }
        }
    }
}

/// Answers a [`Message::Relay`].
pub async fn run_relayed(node: Arc<Node>, line: Arc<Line>, number: u64, command: Command) {
    let reply = submit(&node, command, Sent::own_work()).await;
    line.send(&Message::Answer(number, reply.map_or(Answer::Elsewhere(None), Answer::Served)));
}
