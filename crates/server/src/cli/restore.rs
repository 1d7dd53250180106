//! `onetrip restore`. It reads the file twice: to check all of it, and then to write it.

use std::fs::File;
use std::io::BufReader;
use std::mem;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use indicatif::HumanCount;
use onetrip_commands::restore::{self, GateState, Plan, Survey};
use onetrip_protocol::ids::ShardId;

use super::choosing::{as_passing, for_up_to};
use super::connection::{Rejection, Target};
use super::progress::{Notice, bytes_bar};
use super::starting;
use crate::backup::file::{Reader, Summary};
use crate::backup::{Begun, OVERTAKEN, Readiness, Request};
use crate::shards::chunks::{self, Chunk};

/// A chunk ends with the cell that takes it past this. If that makes its request long, it goes in
/// parts.
const CHUNK_BYTES: usize = 256 << 10;
const REQUEST_BYTES: usize = 2 << 20;
const REQUESTS_AT_ONCE: usize = 8;
pub(super) const KEEP_TRYING: Duration = Duration::from_secs(120);
/// A replica learns that its gate is open a moment after its leader.
const READY_WITHIN: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const READ_TWICE: &str = "a backup is read twice, so save it in a file first";
pub(super) const CHANGED: &str =
    "another backup has taken the file's place; put the first one back";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// A file written by `onetrip backup`
    #[arg(long, value_name = "FILE")]
    from: PathBuf,
    /// Only checks the file, and needs no cluster
    #[arg(long)]
    check: bool,
    /// Deletes all that the cluster holds, and restores the backup in its place. Users are kept out
    /// meanwhile
    #[arg(long, conflicts_with = "check")]
    replace: bool,
    #[command(flatten)]
    confirmation: starting::Confirmation,
}

pub fn run(Args { target, from, check, replace, confirmation }: Args) -> Result<()> {
    ensure!(from != Path::new("-"), READ_TWICE);
    let (plan, file) = survey(&from).with_context(|| {
        format!("nothing was changed, because {} cannot be restored", from.display())
    })?;
    let contents = format!(
        "{} keys; {} transactions were under way",
        HumanCount(plan.keys),
        plan.transactions
    );
    if check {
        println!("{} is whole, and holds {contents}", from.display());
        return Ok(());
    }

    // A pipe must fail here, and not once the old data has been deleted.
    let again = file.reopen(&from).context(format!("nothing was changed; {READ_TWICE}"))?;
    // A wrong address or password is told at once.
    target.ask(|_| Ok(()))?;
    starting::create(&target, for_up_to(KEEP_TRYING), &["RESTORE"], &confirmation)?;
    let ready: Readiness =
        target.keep_asking(for_up_to(KEEP_TRYING), |node| node.backup(&Request::Prepare))?;
    load(&target, &ready, replace, file.checksum, |wave| {
        super::settings::follow_backup(&target, &file.summary)?;
        write(again, &plan, &file, wave)
    })?;
    let may_wait = for_up_to(READY_WITHIN);
    while may_wait() && target.status().is_ok_and(|status| status.restoring) {
        std::thread::sleep(RETRY_AFTER);
    }
    println!("restored {contents}");
    Ok(())
}

/// Shuts the gates, has the cells written, and opens the gates.
fn load(
    target: &Target,
    ready: &Readiness,
    replace: bool,
    file: u64,
    write: impl FnOnce(Wave) -> Result<()>,
) -> Result<()> {
    const AGAIN: &str = "run the restore again, without --replace";
    let begin = Request::BeginRestore { file, replaces: replace.then_some(ready.first_gate) };
    let mut notice = Notice::default();
    let restore = loop {
        let begun = target.keep_asking(for_up_to(KEEP_TRYING), |node| node.backup(&begin));
        match begun.map_err(|error| match error.is::<Rejection>() {
            true => error,
            false => error.context("users may be kept out until you run the restore again"),
        })? {
            Begun::NotYet => notice.show(&anyhow!("the old data is being cleared away")),
            Begun::Write { restore, shards } => {
                let open_at = Instant::now() + quiet_time(ready, replace);
                let send = |requests| send_at_once(target, restore, requests);
                write(Wave::new(shards, &send)).with_context(|| {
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
    keep_trying(target, &Request::FinishRestore { id: restore, file })
        .with_context(|| format!("the restore broke off, and users may be kept out; {AGAIN}"))
}

/// How long the gates must stay shut. A send from before the restore may still be on its way, and
/// would run on the restored data, even if a repeat under its token has run on the old.
fn quiet_time(ready: &Readiness, replace: bool) -> Duration {
    let may_have_served = replace || ready.has_tokens || ready.first_gate.under_way().is_some();
    match may_have_served && ready.first_gate != GateState::Awaiting {
        true => Duration::from_millis(ready.request_timeout_ms),
        false => Duration::ZERO,
    }
}

fn write(again: Opened, plan: &Plan, file: &Surveyed, mut wave: Wave) -> Result<()> {
    read_again(again, file, "restoring", |cells| {
        for (name, value) in cells {
            plan.copy(name, value, |name, value| wave.add(name, value));
            wave.send_if_full()?;
        }
        Ok(())
    })?;
    for (name, value) in &plan.settled_cells {
        wave.add(name, value);
        wave.send_if_full()?;
    }
    wave.send()
}

/// What tells a file that has been checked from any other.
pub(super) struct Surveyed {
    pub summary: Summary,
    checksum: u64,
}

/// A file whose cells are yet to be read.
pub(super) struct Opened {
    reader: Reader<BufReader<File>>,
    summary: Summary,
    bytes: u64,
}

impl Opened {
    fn at(path: &Path) -> Result<Opened> {
        let file = File::open(path)?;
        let bytes = file.metadata()?.len();
        let (reader, summary) = Reader::new(BufReader::new(file))?;
        Ok(Opened { reader, summary, bytes })
    }
}

impl Surveyed {
    /// A newer backup may have taken the name since the survey.
    pub fn reopen(&self, path: &Path) -> Result<Opened> {
        let again = Opened::at(path)?;
        // Each record's checksum covers the summary too, so all that follows is of the same backup.
        ensure!(again.summary == self.summary, CHANGED);
        Ok(again)
    }
}

/// Checks the whole file, and finds what to write.
pub(super) fn survey(path: &Path) -> Result<(Plan, Surveyed)> {
    const NOT_VALID: &str = "it holds a cell that is not valid";
    let mut survey = Survey::default();
    let file = read_file(Opened::at(path)?, "checking", |cells| {
        cells.iter().try_for_each(|&(name, value)| survey.note(name, value)).context(NOT_VALID)
    })?;
    Ok((survey.settle().context(NOT_VALID)?, file))
}

pub(super) fn read_again(
    again: Opened,
    file: &Surveyed,
    doing: &str,
    visit: impl FnMut(&[chunks::NamedValue]) -> Result<()>,
) -> Result<()> {
    let again = read_file(again, doing, visit)?;
    ensure!(again.checksum == file.checksum, CHANGED);
    Ok(())
}

fn read_file(
    Opened { mut reader, summary, bytes }: Opened,
    doing: &str,
    mut visit: impl FnMut(&[chunks::NamedValue]) -> Result<()>,
) -> Result<Surveyed> {
    let bar = bytes_bar(bytes, doing);
    while let Some(chunk) = reader.next_chunk()? {
        visit(&chunks::parse(&chunk)?)?;
        bar.set_position(reader.offset());
    }
    bar.finish_and_clear();
    Ok(Surveyed { summary, checksum: reader.checksum() })
}

/// Cells that are written together. The new cluster may have another number of shards.
struct Wave<'a> {
    send_requests: &'a dyn Fn(Vec<Chunks>) -> Result<()>,
    by_shard: Vec<Vec<Chunk>>,
    bytes: usize,
}

/// What one request holds.
type Chunks = Vec<(ShardId, Bytes)>;

impl Wave<'_> {
    fn new(shards: u16, send_requests: &dyn Fn(Vec<Chunks>) -> Result<()>) -> Wave<'_> {
        Wave { send_requests, by_shard: (0..shards).map(|_| Vec::new()).collect(), bytes: 0 }
    }

    fn add(&mut self, name: &[u8], value: &[u8]) {
        let shard = restore::shard_of(name, self.by_shard.len() as u16).expect("the survey saw it");
        let chunks = &mut self.by_shard[usize::from(shard)];
        if chunks.last().is_none_or(|chunk| chunk.bytes.len() >= CHUNK_BYTES) {
            chunks.push(Chunk::default());
        }
        chunks.last_mut().expect("one is open").push(name, value);
        self.bytes += name.len() + value.len();
    }

    /// A wave's requests go all at once, and too many would crowd each other out of one shard.
    fn send_if_full(&mut self) -> Result<()> {
        if self.bytes >= REQUESTS_AT_ONCE * REQUEST_BYTES { self.send() } else { Ok(()) }
    }

    fn send(&mut self) -> Result<()> {
        self.bytes = 0;
        (self.send_requests)(pack(&mut self.by_shard))
    }
}

fn send_at_once(target: &Target, id: u64, requests: Vec<Chunks>) -> Result<()> {
    std::thread::scope(|scope| {
        let send =
            |chunks| scope.spawn(move || keep_trying(target, &Request::Restore { id, chunks }));
        let senders: Vec<_> = requests.into_iter().map(send).collect();
        senders.into_iter().try_for_each(|sender| sender.join().expect("sending does not panic"))
    })
}

/// Empties the chunks into requests.
fn pack(by_shard: &mut [Vec<Chunk>]) -> Vec<Chunks> {
    let mut requests: Vec<Vec<_>> = Vec::new();
    let mut room = 0;
    for (shard, chunks) in (0..).zip(by_shard) {
        for chunk in mem::take(chunks) {
            if chunk.bytes.len() > room {
                requests.push(Vec::new());
                room = REQUEST_BYTES;
            }
            room = room.saturating_sub(chunk.bytes.len());
            requests.last_mut().expect("one is open").push((shard, chunk.bytes.into()));
        }
    }
    requests
}

/// Rides out elections and restarts. The requests of a restore may all be repeated.
fn keep_trying(target: &Target, request: &Request) -> Result<()> {
    let judge = |error: anyhow::Error| match error.to_string() == OVERTAKEN {
        true => error,
        false => as_passing(error),
    };
    target.keep_asking(for_up_to(KEEP_TRYING), |node| node.backup(request).map_err(judge))
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use clap::Parser;
    use onetrip_commands::{Key, header_cell};
    use onetrip_protocol::codec;

    use super::*;
    use crate::backup::file::Writer;

    #[derive(Parser)]
    struct Program {
        #[command(flatten)]
        target: Target,
    }

    /// The node gives these answers in turn, and the restore has only to be finished.
    fn finish(answers: impl FnOnce(Vec<u8>, Vec<u8>) -> [Vec<u8>; 3]) -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let at = listener.local_addr().unwrap().to_string();
        let bulk = |it: &[u8]| [format!("${}\r\n", it.len()).as_bytes(), it, b"\r\n"].concat();
        let begun = codec::encode(&Begun::Finish { restore: 1 });
        let answers = answers(bulk(&begun), bulk(b""));
        std::thread::spawn(move || {
            let mut answers = answers.into_iter();
            for mut connection in listener.incoming().flatten() {
                while connection.read(&mut [0; 1000]).is_ok_and(|bytes| bytes > 0) {
                    connection.write_all(&answers.next().unwrap()).unwrap();
                }
            }
        });
        let target = Program::parse_from(["", "--at", &at]).target;
        let ready =
            Readiness { first_gate: GateState::Unused, has_tokens: false, request_timeout_ms: 0 };
        load(&target, &ready, false, 1, |_| panic!("all the cells are written"))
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
        let (_, file) = survey(&path).unwrap();
        let mut chunk = Chunk::default();
        chunk.push(&header_cell(&Key::user(b"newer")), b"");
        take(2, chunk);
        assert!(file.reopen(&path).is_err_and(|why| why.to_string() == CHANGED));
    }

    #[test]
    fn the_cells_of_a_large_locked_key_are_restored_in_bounded_waves() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("backup");
        let summary = Summary {
            cluster: 1,
            shards: 1,
            taken_ms: 0,
            indexes: vec![1],
            histories: vec![0],
            config: Default::default(),
        };
        Writer::new(File::create(&path).unwrap(), &summary).unwrap().finish().unwrap();
        let (mut plan, file) = survey(&path).unwrap();
        let (header, value) = (header_cell(&Key::user(b"items")), Bytes::from(vec![7; 100_000]));
        let field =
            |field: u16| ([&header[..], &[1], &field.to_be_bytes()].concat(), value.clone());
        plan.settled_cells.extend((0..600).map(field));

        let waves = RefCell::new(Vec::new());
        let note = |requests: Vec<Chunks>| {
            let cells = requests.iter().flatten().map(|(_, it)| chunks::parse(it).unwrap().len());
            waves.borrow_mut().push((requests.len(), cells.sum::<usize>()));
            Ok(())
        };
        write(file.reopen(&path).unwrap(), &plan, &file, Wave::new(4, &note)).unwrap();
        let waves = waves.into_inner();
        assert!(waves.iter().all(|&(requests, _)| requests < 2 * REQUESTS_AT_ONCE), "{waves:?}");
        assert_eq!(waves.iter().map(|&(_, cells)| cells).sum::<usize>(), 600);
    }
}
