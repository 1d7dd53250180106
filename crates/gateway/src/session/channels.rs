//! PUBSUB, which describes the whole cluster's subscriptions.

use std::time::Instant;

use bytes::Bytes;
use onetrip_commands::{Reply, glob, limits};
use onetrip_services::{PubSub, Topic, TopicKind};

use super::pubsub::PATTERN_BYTES;
use super::state::Session;
use super::verbs::unknown_subcommand;

impl Session {
    pub(super) fn describe_pubsub(
        &self,
        args: Vec<Bytes>,
    ) -> impl Future<Output = Result<Reply, Reply>> + use<> {
        let (pubsub, account) = (self.shared.services.pubsub.clone(), self.account());
        let half_timeout = self.shared.client.request_timeout() / 2;
        let peers = pubsub.wait_for_peers().filter(|_| self.has_lease);
        async move {
            if let Some(peers) = peers {
                peers.await;
            }
            let subcommand = args[0].to_ascii_uppercase();
            let (kind, subcommand) = match subcommand.strip_prefix(b"SHARD") {
                Some(rest) => (TopicKind::ShardChannel, rest),
                None => (TopicKind::Channel, &subcommand[..]),
            };
            let reply = match (subcommand, &args[1..]) {
                (b"CHANNELS", pattern @ ([] | [_])) => {
                    let pattern = pattern.first().cloned().unwrap_or("*".into());
                    limits::check("the pattern's size in bytes", pattern.len(), PATTERN_BYTES)?;
                    let list =
                        move || matching(&pubsub, kind, &pattern, Instant::now() + half_timeout);
                    account.run_aside(half_timeout, list).await??
                }
                (b"NUMSUB", names) => {
                    let count =
                        |name: &Bytes| pubsub.subscribers(&Topic { kind, name: name.clone() });
                    let pairs =
                        names.iter().map(|it| [Reply::bulk(it), Reply::Int(count(it) as i64)]);
                    Reply::Array(pairs.flatten().collect())
                }
                (b"NUMPAT", []) if kind == TopicKind::Channel => {
                    Reply::Int(pubsub.count(TopicKind::Pattern) as i64)
                }
                _ => {
                    let supported = "CHANNELS, NUMSUB, NUMPAT, SHARDCHANNELS and SHARDNUMSUB";
                    return Err(unknown_subcommand("PUBSUB", &args[0], supported));
                }
            };
            limits::check("the reply's size in bytes", reply.size(), limits::REPLY_BYTES)?;
            Ok(reply)
        }
    }
}

fn matching(
    pubsub: &PubSub,
    kind: TopicKind,
    pattern: &[u8],
    deadline: Instant,
) -> Result<Reply, Reply> {
    let mut found = Vec::new();
    for name in pubsub.names(kind) {
        if Instant::now() > deadline {
            return Err(Reply::error(
                "ERR matching all channels is over the limit of half of request_timeout_ms; use a \
                 shorter pattern",
            ));
        }
        found.extend(glob::matches(pattern, &name).then_some(Reply::Bulk(name)));
    }
    Ok(Reply::Array(found))
}
