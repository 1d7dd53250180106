//! `onetrip verify`.
//!
//! Each leader logs an entry at which every replica hashes its cells, so writes need not stop. All
//! nodes hash at once, and go on if the tool is interrupted, so the next run takes up their work.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use onetrip_protocol::ids::{Index, ShardId};

use super::choosing::{for_up_to, keep_trying};
use super::connection::Target;
use super::progress::{progress_bar, with_lines};
use crate::admin::ShardStatus;
use crate::node::DigestReport;

/// At first. A long run polls up to ten times more seldom.
const POLL_EVERY: Duration = Duration::from_millis(100);
/// How long a shard may lack a leader or a replica before it is given up. Long enough for an
/// election.
const ABSENT_TIMEOUT: Duration = Duration::from_secs(3);
/// A replica that restarts or takes a snapshot skips the entry, so after this long without news a
/// new one is logged. It doubles each time, so that the retries end.
const FIRST_RETRY: Duration = Duration::from_secs(8);
const ASK_PROGRESS_AFTER: Duration = Duration::from_secs(1);
/// A log that has entries to commit, and commits none for this long, is stalled.
const STALLED_AFTER: Duration = Duration::from_secs(2);
/// With no news for this long, the operator is told what is missing.
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Gives up when no replica has got on with its hashing for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    patience: u64,
}

#[derive(Debug, PartialEq)]
enum Finding {
    Alike {
        cells: u64,
    },
    Differ(String),
    /// Running replicas have yet to answer.
    Hashing(String),
    /// All that run have answered, but that is not all.
    Absent(String),
}

/// Returns the exit code.
pub fn run(args: Args) -> anyhow::Result<u8> {
    let target = &args.target;
    let mut status = target.status()?;
    let mut open: Vec<ShardId> = status.shards.iter().map(|shard| shard.shard).collect();
    let mut findings = BTreeMap::new();
    let bar = progress_bar(open.len(), "shards compared");
    let bar =
        with_lines(bar, |done, total| format!("verifying: {done} of {total} shards compared"));
    let unfinished: Option<u64> = target.ask(|node| node.poll(&["HASHING"]))?;
    if unfinished.is_some() {
        bar.suspend(|| eprintln!("resuming the comparison that the nodes are still working on"));
    }
    let mut id = unfinished.unwrap_or_else(rand::random);
    let (mut most_answers, mut retry_after) = (0, FIRST_RETRY);
    let full_patience = Duration::from_secs(args.patience);
    // If such a shard comes to lack a replica, that node is probably just restarting.
    let was_complete = Vec::from_iter(status.shards.iter().map(|shard| {
        shard.leader.is_some() && shard.voters.iter().all(|voter| voter.committed.is_some())
    }));
    let (mut last_news, mut last_retry) = (Instant::now(), Instant::now());
    let (mut stalls, mut last_explained) = (Stalls::default(), Instant::now());
    let mut progress = 0;
    loop {
        let words: Vec<String> = ["DIGESTS".into(), id.to_string()]
            .into_iter()
            .chain(open.iter().map(ToString::to_string))
            .collect();
        let words = Vec::from_iter(words.iter().map(String::as_str));
        let digests: Vec<DigestReport> =
            target.keep_asking(for_up_to(full_patience), |node| node.poll(&words))?;
        if digests.len() > most_answers {
            most_answers = digests.len();
            last_retry = Instant::now();
            last_news = if retry_after == FIRST_RETRY { last_retry } else { last_news };
        }
        // A large shard takes minutes, and asking again would only queue more work behind it.
        if last_retry.elapsed() > ASK_PROGRESS_AFTER {
            let now: u64 = target.keep_asking(for_up_to(full_patience), |node| {
                node.poll(&["HASHING", &id.to_string()])
            })?;
            if std::mem::replace(&mut progress, now) != now && now > 0 {
                (last_news, last_retry) = (Instant::now(), Instant::now());
            }
        }
        let before = open.len();
        open.retain(|&shard| {
            let state = &status.shards[usize::from(shard)];
            let finding = match (compare(state, &digests), stalls.check(state)) {
                (Finding::Hashing(_), Some(stall)) => Finding::Hashing(stall),
                (finding, _) => finding,
            };
            let is_open = matches!(finding, Finding::Hashing(_) | Finding::Absent(_));
            findings.insert(shard, finding);
            is_open
        });
        last_news = if open.len() < before { Instant::now() } else { last_news };
        bar.set_position((findings.len() - open.len()) as u64);
        let is_hashing = findings.values().any(|finding| matches!(finding, Finding::Hashing(_)));
        let may_return = open.iter().any(|&shard| was_complete[usize::from(shard)]);
        let patience = if is_hashing || may_return { full_patience } else { ABSENT_TIMEOUT };
        if open.is_empty() || last_news.elapsed() > patience {
            break;
        }
        if last_news.max(last_explained).elapsed() > EXPLAIN_EVERY {
            last_explained = Instant::now();
            let left_s = patience.saturating_sub(last_news.elapsed()).as_secs();
            for (why, shards) in uncompared(&findings) {
                bar.suspend(|| {
                    eprintln!("waiting up to {left_s} s more for {} shards: {why}", shards.len())
                });
            }
        }
        if is_hashing && last_retry.elapsed() > retry_after {
            (id, most_answers, retry_after, last_retry) =
                (rand::random(), 0, retry_after * 2, Instant::now());
        }
        std::thread::sleep((bar.elapsed() / 50).clamp(POLL_EVERY, 10 * POLL_EVERY));
        status = keep_trying(for_up_to(full_patience), || target.status())?;
    }
    bar.finish_and_clear();
    if let Some(caveat) = status.caveat() {
        println!("{caveat}");
    }
    Ok(conclude(&findings))
}

/// By shard: the highest index seen committed, and since when its log has waited to get beyond
/// that.
#[derive(Default)]
struct Stalls(BTreeMap<ShardId, (Option<Index>, Instant)>);

impl Stalls {
    /// No replica hashes before the request is committed, so a stall is the cause if there is one.
    fn check(&mut self, shard: &ShardStatus) -> Option<String> {
        let committed = shard.voters.iter().filter_map(|voter| voter.committed).max();
        let seen = self.0.entry(shard.shard).or_insert((committed, Instant::now()));
        if shard.lag == 0 || seen.0 != committed {
            *seen = (committed, Instant::now());
        }
        let leader = shard.leader.as_ref().filter(|_| seen.1.elapsed() > STALLED_AFTER)?;
        Some(format!(
            "the log from {leader} is stalled; look at its links and at the followers' disks"
        ))
    }
}

fn compare(shard: &ShardStatus, digests: &[DigestReport]) -> Finding {
    if shard.leader.is_none() {
        return Finding::Absent("it has no leader".into());
    }
    let answers = shard.voters.iter().filter_map(|voter| {
        Some((
            voter,
            digests
                .iter()
                .find(|digest| (digest.shard, digest.replica) == (shard.shard, voter.replica))?,
        ))
    });
    // A new leader logs the request again, and only hashes of one index can be compared.
    let newest = answers.clone().map(|(_, digest)| digest.index).max();
    let answers: Vec<_> = answers.filter(|(_, digest)| Some(digest.index) == newest).collect();
    if answers.iter().any(|(_, digest)| digest.hash != answers[0].1.hash) {
        let lines = answers.iter().map(|(voter, digest)| {
            format!("\n  {} {:>10} cells  {}", digest.hash, digest.cells, voter.node)
        });
        return Finding::Differ(format!(
            "at index {}{}",
            answers[0].1.index,
            lines.collect::<String>()
        ));
    }
    let silent: Vec<_> = shard
        .voters
        .iter()
        .filter(|voter| answers.iter().all(|(other, _)| other.replica != voter.replica))
        .collect();
    let why = format!(
        "no hash from {}",
        silent.iter().map(|voter| &*voter.node).collect::<Vec<_>>().join(", ")
    );
    let running = shard.voters.iter().filter(|voter| voter.committed.is_some()).count();
    match answers.first() {
        Some((_, digest)) if silent.is_empty() => Finding::Alike { cells: digest.cells },
        _ if running * 2 > shard.voters.len()
            && silent.iter().any(|voter| voter.committed.is_some()) =>
        {
            Finding::Hashing(why)
        }
        _ => Finding::Absent(why),
    }
}

fn uncompared(findings: &BTreeMap<ShardId, Finding>) -> BTreeMap<&str, Vec<ShardId>> {
    let mut by_reason: BTreeMap<&str, Vec<ShardId>> = BTreeMap::new();
    for (&shard, finding) in findings {
        if let Finding::Hashing(why) | Finding::Absent(why) = finding {
            by_reason.entry(why).or_default().push(shard);
        }
    }
    by_reason
}

fn conclude(findings: &BTreeMap<ShardId, Finding>) -> u8 {
    let (mut alike, mut differing, mut all_cells) = (0, 0, 0);
    let uncompared = uncompared(findings);
    for (&shard, finding) in findings {
        match finding {
            Finding::Alike { cells } => (alike, all_cells) = (alike + 1, all_cells + cells),
            Finding::Differ(how) => {
                differing += 1;
                println!("shard {shard} DIFFERS {how}");
            }
            Finding::Hashing(_) | Finding::Absent(_) => {}
        }
    }
    for (why, shards) in &uncompared {
        println!("could not compare shards {shards:?}: {why}");
    }
    println!(
        "{alike} of {} shards are alike on all their replicas ({all_cells} cells)",
        findings.len()
    );
    if differing > 0 {
        println!(
            "{differing} differ. Stop each node that is the odd one out, and start it with an \
             empty data folder"
        );
        return 1;
    }
    if uncompared.is_empty() { 0 } else { 2 }
}

#[cfg(test)]
mod tests {
    use onetrip_protocol::ids::ReplicaId;

    use super::*;
    use crate::admin::VoterStatus;

    /// Each of three voters is running or not, and has answered (index, hash) or not.
    fn finding(voters: [(bool, Option<(u64, &str)>); 3]) -> Finding {
        let mut shard = ShardStatus { leader: Some("n0".into()), ..ShardStatus::default() };
        let mut digests = Vec::new();
        for (node, (running, answer)) in (0..).zip(voters) {
            let replica = ReplicaId::new(node, node as u8, 1);
            shard.voters.push(VoterStatus {
                node: format!("n{node}"),
                replica,
                committed: running.then_some(9),
            });
            digests.extend(answer.map(|(index, hash)| DigestReport {
                shard: 0,
                replica,
                index,
                hash: hash.into(),
                cells: 4,
            }));
        }
        compare(&shard, &digests)
    }

    #[test]
    fn alike_needs_every_voter_at_one_index() {
        let same = (true, Some((7, "a")));
        assert_eq!(finding([same, same, same]), Finding::Alike { cells: 4 });
        assert!(matches!(finding([same, same, (true, None)]), Finding::Hashing(_)));
        assert!(matches!(finding([same, same, (true, Some((5, "b")))]), Finding::Hashing(_)));
        assert!(matches!(finding([same, same, (false, None)]), Finding::Absent(_)));
    }

    #[test]
    fn a_difference_is_reported_even_with_a_voter_down() {
        let found = finding([(true, Some((7, "a"))), (true, Some((7, "b"))), (false, None)]);
        assert!(matches!(found, Finding::Differ(_)));
    }
}
