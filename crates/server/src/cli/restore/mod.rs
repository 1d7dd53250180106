//! `onetrip restore`. It reads the backup twice: to check all of it, and then to write it.

mod erased;
mod fitting;
mod matching;
mod writing;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use indicatif::HumanCount;
use onetrip_commands::restore::GateState;
use onetrip_gateway::LibrariesCopies;
use onetrip_protocol::version::Version;

use self::matching::Matches;
use super::choosing::{KEEP_TRYING, for_up_to};
use super::connection::{Connection, Rejection, Target};
use super::progress::Notice;
use super::stored::{Checked, READ_TWICE, Wanted};
use super::upgrade::active_version;
use super::{settings, signals, starting, times};
use crate::backup::{Begun, Readiness, Request};

/// A replica learns that its gate is open a moment after its leader.
const READY_WITHIN: Duration = Duration::from_secs(5);
/// By then no gateway uses a copy of the libraries that it fetched before the gates were shut.
const LIBRARIES_RENEWED_AFTER: Duration = Duration::from_millis(2_100);
const RETRY_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A file, a folder or s3://BUCKET/PREFIX/, written by `onetrip backup`
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    /// Only checks the backup, and needs no cluster
    #[arg(long)]
    check: bool,
    /// Deletes all that the cluster holds, and restores the backup in its place. Users are kept out
    /// meanwhile
    #[arg(long, conflicts_with = "check")]
    replace: bool,
    /// Of a folder that `backup --follow` has kept current, takes the last moment up to this time,
    /// such as 2027-01-08T14:05:00Z. Without it, the very last is taken
    #[arg(long, value_name = "TIME", value_parser = times::parse)]
    until: Option<u64>,
    /// Puts back only the keys that match this pattern, as in SCAN, while the cluster serves. Keys
    /// that match and that the backup lacks are deleted. It may be given several times
    #[arg(long = "match", value_name = "PATTERN", conflicts_with = "replace")]
    patterns: Vec<String>,
    /// Leaves out erased players. Each line of the file is a tag such as {ada}, which stands for
    /// all its keys, or the name of a key with no tag
    #[arg(long, value_name = "FILE")]
    leave_out: Option<PathBuf>,
    /// Goes on although this node does not answer. If only it has noted that a password of the
    /// configs was revoked, that password is valid again. It may be given several times
    #[arg(long, value_name = "NODE", conflicts_with_all = ["check", "patterns"])]
    without: Vec<String>,
    #[command(flatten)]
    confirmation: starting::Confirmation,
}

pub fn run(args: Args) -> Result<()> {
    let Args { target, from, check, replace, until, patterns, leave_out, without, confirmation } =
        args;
    ensure!(from != Path::new("-"), READ_TWICE);
    signals::tidy_on_signals();
    let erased = leave_out.as_deref().map(erased::read).transpose()?.unwrap_or_default();
    // A restore that broke off can be finished only with the same list.
    let (erased_count, erased_hash) = (erased::count(&erased), erased::hash(&erased));
    let wanted = match until {
        Some(until_ms) => Wanted::Until(until_ms),
        None if check || replace || !patterns.is_empty() => Wanted::Last,
        // The folder may have gained points since an earlier run broke off.
        None => begun_restore(&target).map_or(Wanted::Last, |it| Wanted::Begun(it ^ erased_hash)),
    };
    let mut backup = Checked::at(&from, wanted).with_context(|| {
        format!("nothing was changed, because {} cannot be restored", from.display())
    })?;
    backup.plan.erase(erased);
    eprintln!("this is the cluster as it was at {}", times::show(backup.summary.taken_ms));
    if backup.summary.is_salvaged() {
        eprintln!("it was salvaged, so some shards may be older; see the salvage's report");
    }
    if !patterns.is_empty() {
        backup.reopen()?;
        let matches = Matches::find(&backup, &patterns).context("nothing was changed")?;
        if check {
            println!("{} is whole, and {} keys match", from.display(), HumanCount(matches.keys()));
            return Ok(());
        }
        return matches.put_back(&target);
    }
    let contents = format!(
        "{} keys{}; {} transactions were under way",
        HumanCount(backup.plan.keys),
        leave_out.map_or(String::new(), |_| format!(
            ", less those of {} erased tags and keys",
            HumanCount(erased_count)
        )),
        backup.plan.transactions
    );
    if check {
        println!("{} is whole, and holds {contents}", from.display());
        return Ok(());
    }

    // A pipe must fail here, and not once the old data has been deleted.
    backup.reopen().context("nothing was changed")?;
    // A wrong address or password is told at once.
    target.ask(|_| Ok(()))?;
    starting::create(&target, for_up_to(KEEP_TRYING), &["RESTORE"], &confirmation)?;
    check_version(&target, backup.summary.version())?;
    let ready = target.keep_asking(for_up_to(KEEP_TRYING), prepare)?;
    let change = settings::change_for_restore(&backup.summary, without)?;
    // Once a restore has begun, the old data is gone, and nothing is lost by trying.
    let needs = match ready.first_gate.under_way() {
        Some(_) => Default::default(),
        None => settings::try_out(&target, &change)
            .and_then(|()| fitting::check_backup(&target, &backup))
            .context("no key was changed")?,
    };
    let quiet_time = quiet_time(&ready, replace, !backup.plan.libraries.0.is_empty());
    let replaces = replace.then_some(ready.first_gate);
    load(&target, replaces, backup.checksum ^ erased_hash, quiet_time, |restore| {
        needs.wait_for_room(&target);
        settings::follow_backup(&target, &backup.summary, &change)?;
        writing::write(&target, restore, &backup, active_version(&target)?)
    })?;
    let may_wait = for_up_to(READY_WITHIN);
    while may_wait() && target.status().is_ok_and(|status| status.restoring) {
        std::thread::sleep(RETRY_AFTER);
    }
    println!("restored {contents}");
    Ok(())
}

fn prepare(node: &mut Connection) -> Result<Readiness> {
    node.backup(&Request::PrepareFinalized)
}

/// A backup may have cells that the nodes of an earlier version would misread.
fn check_version(target: &Target, needed: Version) -> Result<()> {
    // A node hears of a new cluster's version, or of a raised one, a moment late.
    let may_wait = for_up_to(READY_WITHIN);
    while active_version(target)? < needed {
        ensure!(
            may_wait(),
            "the backup is of a cluster at version {needed}, and this one is older; no key was \
             changed. Upgrade its nodes, and run `onetrip upgrade --finalize` first"
        );
        std::thread::sleep(RETRY_AFTER);
    }
    Ok(())
}

/// The checksum of the backup of which the cluster has a part. Empty nodes have no answer to that.
fn begun_restore(target: &Target) -> Option<u64> {
    target.status().ok()?;
    // The first gate may have opened before the others.
    let gates: Vec<GateState> = target.ask(|node| node.backup(&Request::Gates)).ok()?;
    gates.into_iter().find_map(GateState::under_way).map(|(_, file)| file)
}

/// Shuts the gates, has the cells written, and opens the gates.
fn load(
    target: &Target,
    replaces: Option<GateState>,
    file: u64,
    quiet_time: Duration,
    write: impl FnOnce(u64) -> Result<()>,
) -> Result<()> {
    const AGAIN: &str = "run the restore again, without --replace";
    let begin = Request::BeginRestore { file, replaces };
    let mut notice = Notice::default();
    let restore = loop {
        let begun = target.keep_asking(for_up_to(KEEP_TRYING), |node| node.backup(&begin));
        match begun.map_err(|error| match error.is::<Rejection>() {
            true => error,
            false => error.context("users may be kept out until you run the restore again"),
        })? {
            Begun::NotYet => notice.show(&anyhow!("the old data is being cleared away")),
            Begun::Write { restore } => {
                let open_at = Instant::now() + quiet_time;
                write(restore).with_context(|| {
                    format!("the restore broke off, and users are kept out until you {AGAIN}")
                })?;
                if Instant::now() < open_at {
                    notice.show(&anyhow!("requests from before the restore have yet to time out"));
                    std::thread::sleep(open_at - Instant::now());
                }
                break restore;
            }
            Begun::Finish { restore } => break restore,
        }
        std::thread::sleep(RETRY_AFTER);
    };
    writing::keep_trying(target, &Request::FinishRestore { id: restore, file })
        .with_context(|| format!("the restore broke off, and users may be kept out; {AGAIN}"))
}

/// How long the gates must stay shut. A send from before the restore may still be on its way, and
/// would run on the restored data, even if a repeat under its token has run on the old. Until an
/// upgrade has moved the libraries, gateways also call functions by copies of the earlier ones.
fn quiet_time(ready: &Readiness, replace: bool, has_libraries: bool) -> Duration {
    let may_have_served = replace || ready.has_tokens || ready.first_gate.under_way().is_some();
    let timeout = Duration::from_millis(ready.request_timeout_ms);
    match (may_have_served, has_libraries) {
        _ if ready.first_gate == GateState::Awaiting => Duration::ZERO,
        (true, true) => timeout.max(LibrariesCopies::reach(timeout) + RETRY_AFTER),
        (true, false) => timeout,
        (false, true) => LIBRARIES_RENEWED_AFTER,
        (false, false) => Duration::ZERO,
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use clap::Parser;
    use onetrip_commands::{Key, header_cell};
    use onetrip_protocol::codec;

    use super::*;
    use crate::backup::OVERTAKEN;
    use crate::backup::file::{Summary, Writer};
    use crate::cli::stored::CHANGED;
    use crate::shards::chunks::Chunk;

    #[derive(Parser)]
    struct Program {
        #[command(flatten)]
        target: Target,
    }

    pub fn node_answering(answers: [Vec<u8>; 3]) -> Target {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let at = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            let mut answers = answers.into_iter();
            for mut connection in listener.incoming().flatten() {
                while connection.read(&mut [0; 1000]).is_ok_and(|bytes| bytes > 0) {
                    connection.write_all(&answers.next().unwrap()).unwrap();
                }
            }
        });
        Program::parse_from(["", "--at", &at]).target
    }

    /// The node gives these answers in turn, and the restore has only to be finished.
    fn finish(answers: impl FnOnce(Vec<u8>, Vec<u8>) -> [Vec<u8>; 3]) -> Result<()> {
        let bulk = |it: &[u8]| [format!("${}\r\n", it.len()).as_bytes(), it, b"\r\n"].concat();
        let begun = codec::encode(&Begun::Finish { restore: 1 });
        let target = node_answering(answers(bulk(&begun), bulk(b"")));
        load(&target, None, 1, Duration::ZERO, |_| panic!("all the cells are written"))
    }

    #[test]
    fn a_restore_goes_on_when_a_node_cannot_tell_whether_it_has_shut_the_gates() {
        finish(|begun, done| [b"-UNKNOWN no confirmation\r\n".to_vec(), begun, done]).unwrap();
    }

    #[test]
    fn a_restore_that_another_has_overtaken_does_not_try_again() {
        finish(|begun, done| [begun, format!("-ERR {OVERTAKEN}\r\n").into(), done]).unwrap_err();
    }

    #[test]
    fn no_cell_is_restored_from_a_backup_that_has_taken_the_files_place() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("latest");
        let take = |taken_ms, chunk: Chunk| {
            let summary = Summary {
                cluster: 1,
                shards: 1,
                taken_ms,
                indexes: vec![1],
                histories: vec![0],
                config: Default::default(),
            };
            let mut writer = Writer::new(File::create(&path).unwrap(), &summary).unwrap();
            writer.add(&chunk.bytes).unwrap();
            writer.finish().unwrap();
        };
        take(1, Chunk::default());
        let file = Checked::at(&path, Wanted::Last).unwrap();
        let mut chunk = Chunk::default();
        chunk.push(&header_cell(&Key::user(b"newer")), b"");
        take(2, chunk);
        assert!(file.reopen().is_err_and(|why| why.to_string() == CHANGED));
    }
}
