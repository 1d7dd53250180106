//! What the operator can tell nodes that will not start by themselves.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use onetrip_commands::Reply;
use onetrip_driver::Sent;
use onetrip_gateway::{Starting, Users};
use onetrip_protocol::node::{
    Bootstrap, BootstrapRequest, ClusterId, ClusterMap, LostData, Member,
};
use onetrip_transport::BoxFuture;

use crate::config::ClusterConfig;
use crate::node::{Answer, Question, Server, Start, ask_each};

/// Longer than it takes to find a node down, and well within the time for which the tool waits.
const ASK_FOR: Duration = Duration::from_secs(4);
/// A running node knows of a command's arrival to within this.
const ARRIVAL_ERROR: Duration = Duration::from_secs(1);

/// What the Redis port has to say while the node knows of no cluster.
pub struct Unformed(pub Arc<Server>);

impl Starting for Unformed {
    fn users(&self) -> Option<&Users> {
        Some(&self.0.in_force.users)
    }

    fn waiting_for(&self) -> String {
        let mut why = self.0.node_state().waiting_for.clone().unwrap_or_default();
        if self.0.config.is_standalone && !self.0.config.creates_its_cluster_unasked() {
            why = format!(
                "it has had data before, so check that its disk is mounted. If that data is gone for good: {why}"
            );
        }
        match self.0.config.check_suits(&self.0.cluster_config().users) {
            Ok(()) => why,
            Err(error) => format!("{why} It can only join a cluster that has users, since {error}"),
        }
    }

    fn bootstrap(&self, options: &[Bytes]) -> BoxFuture<Reply> {
        let (server, request) = (self.0.clone(), parse_bootstrap(options));
        Box::pin(async move {
            let request = match request {
                Ok(request) => request,
                Err(error) => return Reply::error(format!("ERR {error}")),
            };
            match server.request_bootstrap(request).await {
                Bootstrap::Done => Reply::OK,
                Bootstrap::Waiting(why) => Reply::error(format!("TRYAGAIN {why}")),
                Bootstrap::Unconfirmed(id) => Reply::error(format!(
                    "ERR no cluster was created yet. All its nodes are empty, but so are machines \
                     that were built anew while their cluster lives on elsewhere. If it is new, or \
                     every node of the old one has been stopped for good, repeat the command with \
                     --confirm {id:016x}"
                )),
                Bootstrap::Refused(why) => {
                    Reply::error(format!("ERR no cluster was created: {why}"))
                }
            }
        })
    }
}

/// Says that no restore is to come before the first read. See [`ClusterConfig::is_unused`].
pub async fn begin_empty(server: &Server) -> anyhow::Result<()> {
    if server.cluster_config().is_unused {
        let change = async |map: ClusterMap| {
            let config = ClusterConfig { is_unused: false, ..ClusterConfig::agreed_in(&map)? };
            Ok(map.with_config(config.encode()))
        };
        super::map::update(server, Sent::own_work(), change).await?;
    }
    Ok(())
}

/// `options` are the words after `ONETRIP BOOTSTRAP`.
pub fn parse_bootstrap(options: &[Bytes]) -> anyhow::Result<BootstrapRequest> {
    let is = |word: &Bytes, name: &str| word.eq_ignore_ascii_case(name.as_bytes());
    let awaits_restore = options.first().is_some_and(|word| is(word, "RESTORE"));
    let confirmed = match &options[usize::from(awaits_restore)..] {
        [] => None,
        [word, id] if is(word, "CONFIRM") => {
            let id = str::from_utf8(id).ok().and_then(|id| ClusterId::from_str_radix(id, 16).ok());
            Some(id.context("that is no id to confirm; run the command without one to get it")?)
        }
        _ => anyhow::bail!("expected BOOTSTRAP [RESTORE] [CONFIRM id]"),
    };
    Ok(BootstrapRequest { awaits_restore, confirmed })
}

/// Tells those nodes, or all that are up, that their disks are current. Returns the names of those
/// that waited, and fails if one may not have heard.
///
/// The operator speaks of the starts that there have been so far. A later one may be on a copy.
pub async fn trust_disks(
    server: &Server,
    sent: Sent,
    date_ms: Option<u64>,
    mut names: &[&str],
) -> anyhow::Result<Vec<String>> {
    let node_state = server.node_state();
    let map = node_state.map.as_ref().context("this node has not joined its cluster yet")?;
    let up = || map.present().filter(|node| node_state.up.contains(&node.id));
    let mut lost = Vec::new();
    while let ["LOST", name, rest @ ..] = names {
        // A node that has been removed may still be the custodian of a clean stop.
        let node = map.nodes.iter().rfind(|node| node.name == *name);
        let node = node.with_context(|| format!("no node is named {name}; nothing was changed"))?;
        let is_up = node_state.up.contains(&node.id);
        let new_disk = node_state.starts.get(&node.id).filter(|_| is_up).map(|start| start.disk);
        let data = LostData { node: node.id, new_disk };
        let mut voters = server.shards.statuses().into_iter().flat_map(|it| it.status.voters);
        ensure!(
            !is_up || new_disk.is_some() && voters.any(|id| data.had(id)),
            "{name} is up; nothing was changed. To give up its data, stop it and run this again"
        );
        lost.push(data);
        names = rest;
    }
    for name in names {
        ensure!(
            up().any(|node| node.name == *name),
            "no node named {name} is up; nothing was changed"
        );
    }
    let mut unanswered: Vec<_> =
        up().filter(|node| names.is_empty() || names.contains(&&*node.name)).collect();
    let start_of = |node: &Member| node_state.starts.get(&node.id);
    for node in &unanswered {
        ensure!(
            start_of(node).is_none_or(|it| it.first_heard < sent.time() + ARRIVAL_ERROR),
            "{} may have started since this command was given; nothing was changed. If its disk is \
             still no copy, run this again",
            node.name
        );
    }
    let question = |node: &Member| match start_of(node) {
        _ if node.id == server.id => {
            let boot = server.endpoint.identity().boot;
            Question::TrustDiskOf { boot, date_ms, lost: lost.clone() }
        }
        Some(&Start { boot, .. }) => Question::TrustDiskOf { boot, date_ms, lost: lost.clone() },
        _ => Question::TrustDisk { date_ms },
    };
    let (deadline, mut waited) = (Instant::now() + ASK_FOR, Vec::new());
    while !unanswered.is_empty() {
        ensure!(
            Instant::now() < deadline,
            "{} did not answer, and may still wait; any others have been told. Run this again",
            unanswered[0].name
        );
        server.wait_for_client().await.check_deadline(sent)?;
        let questions = unanswered.iter().map(|node| (node.id, question(node)));
        let answers = ask_each(server, questions.collect()).await;
        let has_heard =
            |node: &mut &Member| matches!(answers.get(&node.id), Some(Answer::TrustedDisk(_)));
        for node in unanswered.extract_if(.., has_heard) {
            if matches!(answers[&node.id], Answer::TrustedDisk(true)) {
                waited.push(node.name.clone());
            }
        }
        // One that was not named may turn out to be among those that are gone.
        unanswered.retain(|node| !names.is_empty() || server.node_state().up.contains(&node.id));
    }
    Ok(waited)
}
